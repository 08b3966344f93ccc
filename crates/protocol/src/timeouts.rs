//! The timeouts of failure detection, and the clock that they are measured on.

use std::time::Duration;

/// Failure detection settings for a cluster size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// Interval of heartbeats to the leader, and of keepalives on an otherwise silent link.
    pub heartbeat_interval: Duration,
    /// Silence after which either side closes a session with the leader.
    pub session: Duration,
    /// Silence after which a worker may have failed together with one that has been evicted.
    pub overdue: Duration,
    /// Silence after which a member reports a link. Longer than `session`, so that the leader
    /// evicts a paused node before its neighbors report it.
    pub link: Duration,
    /// Time without a further failure before the next epoch starts.
    pub debounce: Duration,
    /// Interval of ledger commits, each of which is a message to every voter.
    pub ledger_interval: Duration,
}

impl Timeouts {
    /// The leader receives at most 500 heartbeats per second for any `worker_count`.
    pub fn for_worker_count(worker_count: u32) -> Self {
        let heartbeat_interval =
            (Duration::from_millis(2) * worker_count).max(Duration::from_millis(500));
        let session = Duration::from_millis(2500) + 2 * heartbeat_interval;
        Self {
            heartbeat_interval,
            session,
            overdue: heartbeat_interval + Duration::from_millis(500),
            link: session + heartbeat_interval + Duration::from_secs(1),
            ledger_interval: 4 * heartbeat_interval,
            debounce: Duration::from_millis(40) + Duration::from_micros(250) * worker_count,
        }
    }
}

/// Monotonic time without the stalls of the local process.
///
/// A process that resumes after a pause has not read its sockets, so it must not count the pause
/// as silence of its peers.
#[derive(Clone, Copy, Debug, Default)]
pub struct StallFreeClock {
    last_reading: Duration,
    now: Duration,
}

impl StallFreeClock {
    /// The clock advances by at most this much per reading. Drivers read it more often.
    const MAX_STEP: Duration = Duration::from_millis(500);

    /// Returns the time that corresponds to `monotonic_time`.
    pub fn read_time(&mut self, monotonic_time: Duration) -> Duration {
        self.now += monotonic_time
            .saturating_sub(self.last_reading)
            .min(Self::MAX_STEP);
        self.last_reading = self.last_reading.max(monotonic_time);
        self.now
    }
}
