//! The timers of a worker's session with the leader.

use std::time::Duration;

use crate::Timeouts;

pub struct Session {
    pub timeouts: Timeouts,
    /// Of the last heartbeat that was answered.
    pub round_trip_time: Duration,
    last_sent_at: Duration,
    /// When the oldest heartbeat without an answer was sent.
    unanswered_since: Option<Duration>,
}

impl Session {
    pub fn new(worker_count: u32, now: Duration) -> Self {
        Self {
            timeouts: Timeouts::for_worker_count(worker_count),
            round_trip_time: Duration::ZERO,
            last_sent_at: now,
            unanswered_since: None,
        }
    }

    pub fn record_answer(&mut self) {
        self.unanswered_since = None;
    }

    pub fn record_heartbeat(&mut self, now: Duration) {
        self.last_sent_at = now;
        self.unanswered_since.get_or_insert(now);
    }

    pub fn has_timed_out(&self, now: Duration) -> bool {
        (self.unanswered_since).is_some_and(|since| now >= since + self.timeouts.session)
    }

    pub fn is_heartbeat_due(&self, now: Duration) -> bool {
        now >= self.last_sent_at + self.timeouts.heartbeat_interval
    }
}
