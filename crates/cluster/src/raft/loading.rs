//! The log service of a node that is still verifying its log.

use std::io;

use super::messages::{CallFrame, MAX_FRAME_BYTES, Reply, ReplyFrame};
use crate::net::{Stream, split_into_frames};

/// Answers each direct call on `stream` with [`Reply::Loading`], so that wiped nodes form no cluster
/// beside this node's log.
pub async fn report_loading(stream: Stream) -> io::Result<()> {
    let (mut reader, mut writer) = split_into_frames(stream, MAX_FRAME_BYTES);
    loop {
        let frame: CallFrame = reader.receive_message().await?;
        if frame.may_relay {
            // The caller selects another relay when the connection closes.
            return Ok(());
        }
        let replies = (frame.calls.iter()).map(|&(call_id, _)| (call_id, Some(Reply::Loading)));
        writer.send_message(&ReplyFrame::from_iter(replies)).await?;
    }
}
