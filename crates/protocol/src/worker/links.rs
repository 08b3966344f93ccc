//! Sequence numbers and failure detection on one member's links, for one epoch.

use std::time::Duration;

use super::effects::{Effects, WorkerOutput};
use crate::Timeouts;
use crate::message::{Envelope, Item, LinkFailure, Peer, RunEpoch, WorkerId, WorkerMessage};

struct Link {
    peer: WorkerId,
    sent_count: u64,
    received_count: u64,
    last_sent_at: Duration,
    last_received_at: Duration,
    /// A failed link carries nothing more in this epoch.
    failure: Option<LinkFailure>,
}

/// Links are indexed as in [`Grid::list_neighbors`](crate::Grid::list_neighbors).
pub struct Links {
    run_epoch: RunEpoch,
    timeouts: Timeouts,
    links: Vec<Link>,
}

/// Returns the bytes of batches, chunks and copies in `items`.
fn count_payload_bytes(items: &[Item]) -> u64 {
    let sizes = items.iter().map(|item| match item {
        Item::Batch(batch) => batch.data.len() as u64,
        Item::StealReply { chunk: Some(chunk) } => chunk.len() as u64,
        Item::Copy(message) => message.data.len() as u64,
        _ => 0,
    });
    sizes.sum()
}

impl Links {
    pub fn new(run_epoch: RunEpoch, timeouts: Timeouts, peers: &[Peer], now: Duration) -> Self {
        let links = peers.iter().map(|peer| Link {
            peer: peer.id,
            sent_count: 0,
            received_count: 0,
            last_sent_at: now,
            last_received_at: now,
            failure: None,
        });
        Self {
            run_epoch,
            timeouts,
            links: links.collect(),
        }
    }

    pub fn find_link(&self, peer: WorkerId) -> Option<usize> {
        self.links.iter().position(|link| link.peer == peer)
    }

    pub fn send_items(
        &mut self,
        index: usize,
        credit: u64,
        items: Vec<Item>,
        effects: &mut Effects,
    ) {
        let link = &mut self.links[index];
        if link.failure.is_some() {
            return;
        }
        effects.metrics.sent_bytes += count_payload_bytes(&items);
        effects.metrics.sent_message_count += 1;
        let envelope = Envelope {
            run_epoch: self.run_epoch,
            sequence: link.sent_count,
            credit,
            items,
        };
        effects
            .outputs
            .push(WorkerOutput::SendToPeer(link.peer, envelope));
        link.sent_count += 1;
        link.last_sent_at = effects.now;
    }

    /// Returns whether `envelope` is the next message of its link. Otherwise the link fails.
    pub fn accept_envelope(
        &mut self,
        index: usize,
        envelope: &Envelope,
        effects: &mut Effects,
    ) -> bool {
        let link = &mut self.links[index];
        if link.failure.is_some() || envelope.sequence != link.received_count {
            self.fail_link(index, LinkFailure::Closed, effects);
            return false;
        }
        link.received_count += 1;
        link.last_received_at = effects.now;
        effects.metrics.received_bytes += count_payload_bytes(&envelope.items);
        true
    }

    pub fn fail_link(&mut self, index: usize, cause: LinkFailure, effects: &mut Effects) {
        if self.links[index].failure.is_none() {
            self.links[index].failure = Some(cause);
            self.report_failure(index, effects);
        }
    }

    /// Reports every failed link again, for a new session.
    pub fn report_failures(&self, effects: &mut Effects) {
        (0..self.links.len()).for_each(|index| self.report_failure(index, effects));
    }

    fn report_failure(&self, index: usize, effects: &mut Effects) {
        let Link { peer, failure, .. } = self.links[index];
        if let Some(cause) = failure {
            effects.send_to_leader(WorkerMessage::LinkFailed {
                run_epoch: self.run_epoch,
                peer,
                cause,
            });
        }
    }

    /// Sends keepalives on links that carried nothing for an interval, and fails silent links.
    /// Returns the peers of those.
    pub fn check_links(&mut self, effects: &mut Effects) -> Vec<WorkerId> {
        let mut silent_peers = Vec::new();
        for index in 0..self.links.len() {
            let link = &self.links[index];
            if link.failure.is_some() {
                continue;
            }
            if effects.now >= link.last_received_at + self.timeouts.link {
                silent_peers.push(link.peer);
                self.fail_link(index, LinkFailure::Timeout, effects);
            } else if effects.now >= link.last_sent_at + self.timeouts.heartbeat_interval {
                self.send_items(index, 0, Vec::new(), effects);
            }
        }
        silent_peers
    }
}
