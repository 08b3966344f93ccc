//! Ends an epoch at a commit, so that the next one repeats nothing.

use serde::{Deserialize, Serialize};

/// Counts the members that could stop now: they have the request, and if they leave, others hold their chains.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StopReport {
    ready_count: usize,
    /// The least number of leaving members in their requests.
    leaving_count: Option<usize>,
}

impl StopReport {
    pub fn create_ready(leaving_count: usize) -> Self {
        Self {
            ready_count: 1,
            leaving_count: Some(leaving_count),
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.ready_count += other.ready_count;
        self.leaving_count = self
            .leaving_count
            .into_iter()
            .chain(other.leaving_count)
            .min();
    }

    /// Returns the number of leaving members, if all `member_count` members of the round are ready.
    pub fn get_leaving_count(self, member_count: usize) -> Option<usize> {
        self.leaving_count
            .filter(|_| self.ready_count == member_count)
    }
}
