//! What an owner and a holder send to each other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::store::chain::{ChainId, RunRef};

/// From an owner.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Asks for [`Reply::Runs`]. From now on, the holder takes the chain only from this sender.
    Open(ChainId),
    Data(RunPart),
    /// The chain has its holders, and the receiver is none of them.
    Release(ChainId),
}

#[derive(Serialize, Deserialize)]
pub struct RunPart {
    pub id: ChainId,
    pub run: RunRef,
    pub offset: u64,
    /// The holder is not one of those that get every run.
    pub is_spare: bool,
    /// The credit that the part has taken. `bytes` is empty if the owner could not read them.
    pub length: u64,
    pub bytes: ByteBuf,
}

/// From a holder.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// The checksums of the runs that it has.
    Runs(ChainId, Vec<u64>),
    /// It has verified and appended the run with this checksum.
    Stored(ChainId, u64),
    /// It has dropped a run, and takes no more of the chain until the next [`Request::Open`].
    Refused(ChainId),
    Credit(u64),
    /// It has a copy, but is no holder.
    Surplus(ChainId),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Message {
    pub requests: Vec<Request>,
    pub replies: Vec<Reply>,
}

pub fn decode_message(bytes: &[u8]) -> postcard::Result<Message> {
    postcard::from_bytes(bytes)
}

/// By destination.
#[derive(Default)]
pub struct Messages(BTreeMap<u32, Message>);

impl Messages {
    pub fn push_request(&mut self, holder: u32, request: Request) {
        self.0.entry(holder).or_default().requests.push(request);
    }

    pub fn push_reply(&mut self, owner: u32, reply: Reply) {
        self.0.entry(owner).or_default().replies.push(reply);
    }

    pub fn encode(self) -> Vec<(u32, Vec<u8>)> {
        let encode = |message| postcard::to_stdvec(&message).expect("a message is serializable");
        (self
            .0
            .into_iter()
            .map(|(member, message)| (member, encode(message))))
        .collect()
    }
}
