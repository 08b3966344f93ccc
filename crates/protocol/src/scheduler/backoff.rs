//! The time for which an evicted worker must stay connected before it is a member again.

use std::time::Duration;

use crate::status::EvictionCause;

pub const MAX_BACKOFF: Duration = Duration::from_secs(600);

/// Returns the time after which a member has contributed more than its loss costs. That stalls all
/// `member_count` members for about 2 s.
pub fn compute_min_service_time(member_count: usize) -> Duration {
    Duration::from_secs((2 * member_count as u64).max(60))
}

#[derive(Clone, Copy, Default)]
pub struct Backoff {
    /// `None` before the first eviction.
    duration: Option<Duration>,
    /// An earlier session has lasted for `duration`.
    was_served: bool,
    evicted_at: Duration,
}

impl Backoff {
    pub fn get_duration(self) -> Option<Duration> {
        self.duration
    }

    /// Whether a session that began at `connected_at` has served the backoff.
    pub fn is_served(self, connected_at: Duration, now: Duration) -> bool {
        self.was_served
            || now >= connected_at.max(self.evicted_at) + self.duration.unwrap_or_default()
            || now >= self.evicted_at + 2 * MAX_BACKOFF
    }

    /// Returns the backoff after a session from `connected_at` to `ended_at`.
    pub fn end_session(self, connected_at: Duration, ended_at: Duration) -> Self {
        let was_served = self.is_served(connected_at, ended_at);
        Self { was_served, ..self }
    }

    /// Doubles the backoff. A worker without an eviction in twice `MAX_BACKOFF` starts over.
    pub fn record_eviction(&mut self, cause: EvictionCause, now: Duration) {
        let min_duration = match cause {
            // Reconnecting shows that the fault is over.
            EvictionCause::ConnectionClosed | EvictionCause::HeartbeatTimeout => Duration::ZERO,
            // Only another epoch can show it, and that epoch costs a timeout if the fault remains.
            EvictionCause::LinkFailure => Duration::from_secs(20),
            EvictionCause::Straggler | EvictionCause::UnreliableDisk => Duration::from_secs(60),
            EvictionCause::Shutdown | EvictionCause::WidthLimit => return,
        };
        let previous = (self.duration).filter(|_| now < self.evicted_at + 2 * MAX_BACKOFF);
        let doubled = previous.map_or(Duration::ZERO, |it| 2 * it + Duration::from_secs(4));
        self.duration = Some(doubled.clamp(min_duration, MAX_BACKOFF));
        (self.evicted_at, self.was_served) = (now, false);
    }
}
