//! Weighs a change of a run's members against the time that the run has left.
//! See `journal/design/failure-detection.md`.

use std::time::Duration;

use crate::status::RunStatus;

/// The time to start an epoch, in seconds: a fixed part, and the leader's message to each member.
const EPOCH_SECONDS: f64 = 0.05;
const EPOCH_SECONDS_PER_MEMBER: f64 = 0.0005;
/// The members wait about this long for the last runs of a stop, and for the inventory.
const STOP_SECONDS: f64 = 0.1;
/// A member needs about this share of the elapsed time to load the shards of another.
const LOADING_SHARE: f64 = 0.1;
/// Joins take at most this share of the time.
const MAX_JOIN_SHARE: f64 = 0.15;
/// A loss repeats the round that it interrupts, and one whose runs were not copied yet.
const REPEATED_ROUND_COUNT: f64 = 2.0;
/// After the exploration, a loss also repeats about this share of the elapsed time.
const REBUILD_SHARE: f64 = 0.1;
/// A search whose levels show no end is assumed to need this multiple of its elapsed time.
const UNKNOWN_REMAINDER_FACTOR: f64 = 2.0;
const RECENT_LEVEL_COUNT: usize = 3;

/// All times are in seconds, at the current member count.
#[derive(Clone, Copy)]
pub struct Forecast {
    member_count: f64,
    elapsed: f64,
    remaining: f64,
    /// The work that a loss repeats.
    repeated: f64,
}

impl Forecast {
    pub fn new(status: &RunStatus, elapsed: Duration) -> Self {
        let (progress, elapsed) = (&status.progress, elapsed.as_secs_f64());
        let remaining_count =
            (progress.remaining_entry_count).filter(|_| !progress.is_safety_complete);
        let factor = remaining_count.map_or(UNKNOWN_REMAINDER_FACTOR, |count| {
            count as f64 / progress.expanded_entry_count.max(1) as f64
        });
        let recent_levels = status.levels.iter().rev().take(RECENT_LEVEL_COUNT);
        let round = (recent_levels.map(|it| it.mean_compute_time / it.round_count.max(1))).max();
        let rebuild_share = f64::from(progress.is_safety_complete) * REBUILD_SHARE;
        Self {
            member_count: status.member_count as f64,
            elapsed,
            remaining: factor * elapsed,
            repeated: REPEATED_ROUND_COUNT * round.unwrap_or_default().as_secs_f64()
                + rebuild_share * elapsed,
        }
    }

    /// Whether `joiner_count` more members save more time than their epoch costs.
    pub fn is_join_profitable(self, joiner_count: usize) -> bool {
        let total_count = self.member_count + joiner_count as f64;
        // The leader does not wait long for a commit if the members at least double.
        let stop = f64::from(total_count < 2.0 * self.member_count) * STOP_SECONDS;
        self.get_useful_seconds() * joiner_count as f64 / total_count
            > stop + compute_epoch_seconds(total_count)
    }

    /// Returns the time for which a change of the members would take effect.
    fn get_useful_seconds(self) -> f64 {
        self.remaining - LOADING_SHARE * self.elapsed
    }

    /// Returns the age that an epoch needs to end for a small gain of members.
    pub fn get_min_join_interval(self) -> Duration {
        Duration::from_secs_f64(
            (STOP_SECONDS + compute_epoch_seconds(self.member_count)) / MAX_JOIN_SHARE,
        )
    }

    pub fn estimate_eviction_seconds(self) -> f64 {
        compute_epoch_seconds(self.member_count) + self.repeated
    }

    /// Returns the time that it takes to repeat `share` of the work so far, beyond what any eviction costs.
    pub fn estimate_repeated_seconds(self, share: f64) -> f64 {
        (share - 1.0 / self.member_count).max(0.0) * self.elapsed
    }

    /// Whether the eviction of a member that wastes `wasted_share` of the time saves more than it
    /// costs.
    pub fn is_eviction_profitable(self, wasted_share: f64) -> bool {
        self.get_useful_seconds() * wasted_share
            > self.estimate_eviction_seconds() * (1.0 - wasted_share)
    }
}

fn compute_epoch_seconds(member_count: f64) -> f64 {
    EPOCH_SECONDS + EPOCH_SECONDS_PER_MEMBER * member_count
}
