//! Attributes a member's waiting to the neighbors that cause it.

use std::time::Duration;

use crate::grid::Neighbor;
use crate::message::{NeighborWait, Peer};

#[derive(Clone, Default)]
struct LinkWait {
    /// The rounds whose marker has arrived.
    marker_count: u64,
    is_steal_reply_due: bool,
    time: Duration,
}

/// What a member waits for.
pub enum Cause<'a> {
    Markers {
        round: u64,
        stage: usize,
    },
    StealReplies,
    /// The function says whether a link has no credit.
    Credit(&'a dyn Fn(usize) -> bool),
}

/// Links are indexed as in [`Grid::list_neighbors`](crate::Grid::list_neighbors).
pub struct Waits {
    links: Vec<LinkWait>,
}

impl Waits {
    pub fn new(link_count: usize) -> Self {
        Self {
            links: vec![LinkWait::default(); link_count],
        }
    }

    pub fn record_marker(&mut self, link: usize) {
        self.links[link].marker_count += 1;
    }

    pub fn set_steal_reply_due(&mut self, link: usize, is_due: bool) {
        self.links[link].is_steal_reply_due = is_due;
    }

    /// Charges `time` to the links that are late, unless more than a third of the awaited ones are.
    pub fn record_wait(&mut self, cause: Cause, time: Duration, neighbors: &[Neighbor]) {
        let is_awaited = |&link: &usize| match cause {
            Cause::Markers { stage, .. } => {
                neighbors[link].stage == stage && neighbors[link].is_source
            }
            Cause::StealReplies | Cause::Credit(_) => true,
        };
        let is_late = |link, wait: &LinkWait| match cause {
            Cause::Markers { round, .. } => wait.marker_count <= round,
            Cause::StealReplies => wait.is_steal_reply_due,
            Cause::Credit(is_blocked) => is_blocked(link),
        };
        let awaited = (0..self.links.len()).filter(is_awaited);
        let late_count = (awaited
            .clone()
            .filter(|&link| is_late(link, &self.links[link])))
        .count();
        if (1..=awaited.clone().count().div_ceil(3)).contains(&late_count) {
            for link in awaited {
                if is_late(link, &self.links[link]) {
                    self.links[link].time += time;
                }
            }
        }
    }

    /// Returns what was charged since the last call.
    pub fn take_report(&mut self, neighbors: &[Neighbor], peers: &[Peer]) -> Vec<NeighborWait> {
        let links = self.links.iter_mut().zip(neighbors).zip(peers);
        let waits = links.map(|((wait, neighbor), peer)| NeighborWait {
            node: peer.id.node,
            stage: neighbor.stage,
            time: std::mem::take(&mut wait.time),
        });
        waits.collect()
    }
}
