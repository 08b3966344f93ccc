//! Measurements on which the balancer decides.

use serde::{Deserialize, Serialize};

/// How evenly entries and work are spread.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The most entries that a member holds above its share, and the greatest such percentage.
    pub excess: u64,
    pub excess_percentage: u64,
    /// The most entries that a member holds below half of its share.
    pub shortfall: u64,
    /// The entries of the largest shard that keeps its member's other threads idle.
    pub oversized_shard: u64,
    /// The memory that is charged to the run on all members.
    pub stored_bytes: u64,
    pub pending_count: u64,
    pub max_pending_count: u64,
    pub max_busy_micros: u64,
    pub total_busy_micros: u64,
    /// The same if no entry had been stolen, by estimate.
    pub max_unshared_micros: u64,
    pub total_unshared_micros: u64,
    /// The latter over all new levels under the current map. Noise in single levels cancels here.
    pub max_effort_micros: u64,
    pub total_effort_micros: u64,
}

/// The new entries that a member explored under the current map, and the time that they took.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    pub entry_count: u64,
    pub micros: u64,
}

impl Load {
    pub fn merge(&mut self, other: Self) {
        self.excess = self.excess.max(other.excess);
        self.excess_percentage = self.excess_percentage.max(other.excess_percentage);
        self.shortfall = self.shortfall.max(other.shortfall);
        self.oversized_shard = self.oversized_shard.max(other.oversized_shard);
        self.max_busy_micros = self.max_busy_micros.max(other.max_busy_micros);
        self.stored_bytes += other.stored_bytes;
        self.pending_count += other.pending_count;
        self.max_pending_count = self.max_pending_count.max(other.pending_count.min(other.max_pending_count));
        self.total_busy_micros += other.total_busy_micros;
        self.max_unshared_micros = self.max_unshared_micros.max(other.max_unshared_micros);
        self.total_unshared_micros += other.total_unshared_micros;
        self.max_effort_micros = self.max_effort_micros.max(other.max_effort_micros);
        self.total_effort_micros += other.total_effort_micros;
    }
}
