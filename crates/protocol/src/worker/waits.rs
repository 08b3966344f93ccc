//! Attributes a member's waiting to the neighbors that cause it.

use std::time::Duration;

use crate::grid::Neighbor;

#[derive(Default)]
struct LinkWait {
    link: usize,
    /// The rounds whose marker has arrived.
    marker_count: u64,
    is_steal_reply_due: bool,
    time: Duration,
}

/// What a member waits for.
pub enum Cause<'a> {
    Markers {
        round: u64,
    },
    StealReplies,
    /// The function says whether a link has no credit.
    Credit(&'a dyn Fn(usize) -> bool),
}

/// Covers the links of the first stage. A marker of a later stage is late if any member behind it is.
pub struct Waits(Vec<LinkWait>);

impl Waits {
    pub fn new(neighbors: &[Neighbor]) -> Self {
        let links = (neighbors.iter().enumerate())
            .filter(|(_, neighbor)| neighbor.stage == 0 && neighbor.is_source);
        let create_wait = |(link, _)| LinkWait {
            link,
            ..LinkWait::default()
        };
        Self(links.map(create_wait).collect())
    }

    fn find_link(&mut self, link: usize) -> Option<&mut LinkWait> {
        let index = self.0.binary_search_by_key(&link, |wait| wait.link).ok()?;
        Some(&mut self.0[index])
    }

    pub fn record_marker(&mut self, link: usize) {
        if let Some(wait) = self.find_link(link) {
            wait.marker_count += 1;
        }
    }

    pub fn set_steal_reply_due(&mut self, link: usize, is_due: bool) {
        if let Some(wait) = self.find_link(link) {
            wait.is_steal_reply_due = is_due;
        }
    }

    /// Charges `time` to the links that are late, unless more than a third are.
    pub fn record_wait(&mut self, cause: Cause, time: Duration) {
        let is_late = |wait: &LinkWait| match cause {
            Cause::Markers { round } => wait.marker_count <= round,
            Cause::StealReplies => wait.is_steal_reply_due,
            Cause::Credit(is_blocked) => is_blocked(wait.link),
        };
        if self.0.iter().filter(|wait| is_late(wait)).count() <= self.0.len().div_ceil(3) {
            for wait in self.0.iter_mut().filter(|wait| is_late(wait)) {
                wait.time += time;
            }
        }
    }

    /// Returns the time charged to each link since the last call.
    pub fn take_times(&mut self) -> impl Iterator<Item = (usize, Duration)> {
        (self.0.iter_mut()).map(|wait| (wait.link, std::mem::take(&mut wait.time)))
    }
}
