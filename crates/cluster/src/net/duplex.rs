//! A connection on which both sides send messages at any time.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};

use super::{FrameReader, FrameWriter};

/// The sending end of a queue. Dropping it closes the connection, even during a blocked write.
pub struct MessageSender<T> {
    messages: mpsc::UnboundedSender<T>,
    _close_on_drop: oneshot::Sender<()>,
}

/// Holds messages until a connection sends them. The protocol's flow control bounds its length.
pub struct MessageQueue<T> {
    messages: mpsc::UnboundedReceiver<T>,
    closed: oneshot::Receiver<()>,
}

pub fn create_message_queue<T>() -> (MessageSender<T>, MessageQueue<T>) {
    let (sender, messages) = mpsc::unbounded_channel();
    let (_close_on_drop, closed) = oneshot::channel();
    (
        MessageSender {
            messages: sender,
            _close_on_drop,
        },
        MessageQueue { messages, closed },
    )
}

impl<T> MessageSender<T> {
    /// Discards `message` if the connection has closed, which its task reports separately.
    pub fn send_message(&self, message: T) {
        let _ = self.messages.send(message);
    }
}

impl<T: Serialize> MessageQueue<T> {
    /// Waits for `connection`, then sends the queued messages and passes received ones to
    /// `handle_message`. Returns why the connection ended.
    pub async fn exchange_messages<R: DeserializeOwned>(
        mut self,
        connection: impl Future<Output = io::Result<(FrameReader, FrameWriter)>>,
        mut handle_message: impl FnMut(R),
    ) -> io::Error {
        let exchange = async {
            let (mut reader, mut writer) = connection.await?;
            let read_messages = async {
                loop {
                    handle_message(reader.receive_message().await?);
                }
            };
            let write_messages = async {
                loop {
                    let message = self
                        .messages
                        .recv()
                        .await
                        .ok_or(io::ErrorKind::ConnectionAborted)?;
                    writer.queue_message(&message).await?;
                    if self.messages.is_empty() {
                        writer.flush().await?;
                    }
                }
            };
            tokio::select! {
                result = read_messages => result,
                result = write_messages => result,
            }
        };
        let result: io::Result<std::convert::Infallible> = tokio::select! {
            biased;
            _ = self.closed => Err(io::ErrorKind::ConnectionAborted.into()),
            result = exchange => result,
        };
        let Err(error) = result;
        error
    }
}
