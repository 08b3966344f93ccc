//! Ordered connections between hosts, with partitions and delays.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use fleetcheck_protocol::message::{Envelope, Item, LeaderMessage, WorkerId, WorkerMessage};

/// Worker hosts are numbered by node id, and coordinator hosts follow them.
pub type Host = usize;

/// Each process of a token worker has another node id, whose low half is its host.
pub fn get_host(worker: WorkerId) -> Host {
    worker.node as u32 as Host
}

pub fn is_token_worker(worker: WorkerId) -> bool {
    worker.node > u32::MAX.into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Endpoint {
    Worker(WorkerId),
    /// The leader's end of one session.
    Leader {
        term: u64,
        session: u64,
    },
}

/// One direction of a connection: the sender and the receiver.
pub type Channel = (Endpoint, Endpoint);

#[derive(Debug)]
pub enum Frame {
    Peer(Envelope),
    FromWorker(WorkerMessage),
    FromLeader(LeaderMessage),
    Closed,
}

impl Frame {
    fn count_batch_bytes(&self) -> usize {
        let Self::Peer(envelope) = self else { return 0 };
        envelope
            .items
            .iter()
            .map(|item| {
                if let Item::Batch(batch) = item {
                    batch.data.len()
                } else {
                    0
                }
            })
            .sum()
    }
}

/// Blocks what `senders` send to `receivers`.
#[derive(Clone, Debug, PartialEq)]
pub struct Partition {
    pub senders: BTreeSet<Host>,
    pub receivers: BTreeSet<Host>,
}

#[derive(Default)]
pub struct Network {
    channels: BTreeMap<Channel, VecDeque<Frame>>,
    pub partitions: Vec<Partition>,
    /// The most bytes of batches that were in transit on one channel.
    pub max_channel_bytes: usize,
}

impl Network {
    pub fn push_frame(&mut self, channel: Channel, frame: Frame) {
        let frames = self.channels.entry(channel).or_default();
        frames.push_back(frame);
        self.max_channel_bytes = self
            .max_channel_bytes
            .max(frames.iter().map(Frame::count_batch_bytes).sum());
    }

    pub fn pop_frame(&mut self, channel: Channel) -> Option<Frame> {
        let frames = self.channels.get_mut(&channel)?;
        let frame = frames.pop_front();
        if frames.is_empty() {
            self.channels.remove(&channel);
        }
        frame
    }

    pub fn discard_frames(&mut self, channel: Channel) {
        self.channels.remove(&channel);
    }

    pub fn is_blocked(&self, sender: Host, receiver: Host) -> bool {
        let mut partitions = self.partitions.iter();
        partitions.any(|partition| {
            partition.senders.contains(&sender) && partition.receivers.contains(&receiver)
        })
    }
}
