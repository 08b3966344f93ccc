//! A connection on which both sides send messages at any time.

use std::io;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};

use super::{FrameReader, FrameWriter};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(700);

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
        self,
        connection: impl Future<Output = io::Result<(FrameReader, FrameWriter)>>,
        handle_message: impl FnMut(R),
    ) -> io::Error {
        self.exchange_with_progress(connection, handle_message, None::<fn()>)
            .await
    }

    /// As [`Self::exchange_messages`]. Calls `handle_progress` regularly while parts of a message arrive.
    pub async fn exchange_with_progress<R: DeserializeOwned>(
        mut self,
        connection: impl Future<Output = io::Result<(FrameReader, FrameWriter)>>,
        mut handle_message: impl FnMut(R),
        mut handle_progress: Option<impl FnMut()>,
    ) -> io::Error {
        let exchange = async {
            let (mut reader, mut writer) = connection.await?;
            let read_messages = async {
                loop {
                    let Some(handle_progress) = &mut handle_progress else {
                        handle_message(reader.receive_message().await?);
                        continue;
                    };
                    let previous_bytes = reader.count_buffered_bytes();
                    match tokio::time::timeout(PROGRESS_INTERVAL, reader.receive_message()).await {
                        Ok(message) => handle_message(message?),
                        Err(_) if reader.count_buffered_bytes() > previous_bytes => {
                            handle_progress()
                        }
                        Err(_) => {}
                    }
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

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::net::split_into_frames;

    #[tokio::test(start_paused = true)]
    async fn progress_is_reported_only_while_bytes_of_a_message_arrive() {
        let (stream, mut peer) = tokio::io::duplex(1024);
        tokio::spawn(async move {
            peer.write_u32(100).await.unwrap();
            for _ in 0..10 {
                peer.write_u8(0).await.unwrap();
                tokio::time::sleep(3 * PROGRESS_INTERVAL).await;
            }
        });
        let ((_sender, queue), mut progress_count) = (create_message_queue::<()>(), 0);
        let connection = async { Ok(split_into_frames(Box::new(stream), 1024)) };
        queue
            .exchange_with_progress(connection, |(): ()| {}, Some(|| progress_count += 1))
            .await;
        assert_eq!(progress_count, 10);
    }
}
