//! What a worker asks of its driver.

use std::time::Duration;

use crate::message::{Envelope, Peer, WorkerId, WorkerMessage};
use crate::status::WorkerMetrics;

/// What the driver must do, in order.
#[derive(Debug)]
pub enum WorkerOutput {
    /// Send reliably and in order, or else call `WorkerMachine::handle_link_closed`.
    SendToPeer(WorkerId, Envelope),
    /// Send on the current session, if there is one.
    SendToLeader(WorkerMessage),
    /// Connect to these peers, where no link exists. Links to others are no longer needed.
    SetPeers(Vec<Peer>),
    CloseLink(WorkerId),
    /// Close the session, find the leader and call `WorkerMachine::open_session`.
    CloseSession,
}

/// Why `WorkerMachine::send_batch` did not take a batch.
#[derive(Debug)]
pub enum BatchRefusal {
    /// Retry with this batch once `WorkerMachine::is_send_blocked` is false.
    NoCredit(Vec<u8>),
    EpochEnded,
}

/// The time of the current input, and what handling it produces in one run.
#[derive(Default)]
pub struct Effects {
    pub now: Duration,
    pub outputs: Vec<WorkerOutput>,
    pub metrics: WorkerMetrics,
}

impl Effects {
    pub fn send_to_leader(&mut self, message: WorkerMessage) {
        self.outputs.push(WorkerOutput::SendToLeader(message));
    }
}
