//! Keeps token workers that restart in a loop out of a run.
//!
//! Each of their processes has a new id, and thus no backoff. So the run itself has one, which every
//! token worker must serve with its current session. See `journal/bugs/scheduler/token-crash-loop.md`.

use std::time::Duration;

use super::backoff::{MAX_BACKOFF, compute_min_service_time};
use super::registry::Entry;

#[derive(Default)]
pub struct CrashLoops {
    first_loss_at: Option<Duration>,
    min_session_age: Duration,
}

impl CrashLoops {
    /// Records the loss of a member that was a token worker with a session since `connected_at`.
    pub fn record_loss(&mut self, connected_at: Duration, member_count: usize, now: Duration) {
        let is_replacement = connected_at >= *self.first_loss_at.get_or_insert(now);
        let session_age = now - connected_at;
        if session_age >= self.min_session_age + compute_min_service_time(member_count) {
            self.min_session_age /= 2;
        } else if is_replacement {
            self.min_session_age = (2 * session_age).clamp(self.min_session_age, MAX_BACKOFF);
        }
    }

    pub fn may_admit(&self, entry: &Entry, now: Duration) -> bool {
        !entry.is_token_worker() || now >= entry.connected_at + self.min_session_age
    }
}
