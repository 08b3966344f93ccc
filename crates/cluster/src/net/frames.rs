//! Length-limited frames, each of which holds one postcard message.

use std::io;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{ReadHalf, WriteHalf};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use super::Stream;

const INITIAL_BUFFER_BYTES: usize = 1024;

pub struct FrameReader(FramedRead<ReadHalf<Stream>, LengthDelimitedCodec>);

pub struct FrameWriter(FramedWrite<WriteHalf<Stream>, LengthDelimitedCodec>);

/// Splits `stream` into halves that refuse frames longer than `max_frame_bytes`.
pub fn split_into_frames(stream: Stream, max_frame_bytes: usize) -> (FrameReader, FrameWriter) {
    let codec = LengthDelimitedCodec::builder()
        .max_frame_length(max_frame_bytes)
        .new_codec();
    let (read_half, write_half) = tokio::io::split(stream);
    let reader = FramedRead::with_capacity(read_half, codec.clone(), INITIAL_BUFFER_BYTES);
    let writer = FramedWrite::new(write_half, codec);
    (FrameReader(reader), FrameWriter(writer))
}

impl FrameReader {
    pub fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.0.decoder_mut().set_max_frame_length(max_frame_bytes);
    }

    /// Returns the bytes that have arrived of the next messages.
    pub fn count_buffered_bytes(&self) -> usize {
        self.0.read_buffer().len()
    }

    /// Returns the next message. The end of the stream is an error. Cancel safe.
    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let frame = self.0.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
        postcard::from_bytes(&frame)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

impl FrameWriter {
    /// Sends `message` and all queued messages.
    pub async fn send_message<T: Serialize>(&mut self, message: &T) -> io::Result<()> {
        self.queue_message(message).await?;
        self.flush().await
    }

    /// Buffers `message`, so that several messages share one packet.
    pub async fn queue_message<T: Serialize>(&mut self, message: &T) -> io::Result<()> {
        let frame = postcard::to_stdvec(message).map_err(io::Error::other)?;
        self.0.feed(Bytes::from(frame)).await
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        SinkExt::<Bytes>::flush(&mut self.0).await
    }
}
