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
    pub max_busy_micros: u64,
    pub total_busy_micros: u64,
    /// The part of the former that went to saves.
    pub max_save_micros: u64,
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

/// The time that threads spent on each kind of work, and its amount.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Costs {
    pub expansion_nanos: u64,
    pub expanded_count: u64,
    /// The successors that stayed on their member.
    pub local_count: u64,
    /// Decoding and inserting the messages of other members.
    pub reception_nanos: u64,
    pub received_count: u64,
}

/// Encoding an entry for a thief costs as much as receiving this many messages.
const CHUNK_ENCODING_COST: f64 = 1.5;

impl Costs {
    pub fn merge(&mut self, other: Self) {
        self.expansion_nanos += other.expansion_nanos;
        self.expanded_count += other.expanded_count;
        self.local_count += other.local_count;
        self.reception_nanos += other.reception_nanos;
        self.received_count += other.received_count;
    }

    /// Keeps the ratios until newer measurements outweigh them. The first level after a move receives nothing, so
    /// it alone would make stealing seem free.
    pub fn halve_weight(&mut self) {
        self.expansion_nanos /= 2;
        self.expanded_count /= 2;
        self.local_count /= 2;
        self.reception_nanos /= 2;
        self.received_count /= 2;
    }

    /// Returns the time that one thread needs to expand `entry_count` entries, if any have been expanded.
    pub fn estimate_expansion_micros(self, entry_count: u64) -> Option<u64> {
        let nanos_per_entry = self.expansion_nanos.checked_div(self.expanded_count)?;
        Some(nanos_per_entry * entry_count / 1000)
    }

    /// Returns the share of an entry's expansion that its owner saves if a thief takes it. The owner must
    /// encode the entry, and receive the successors that would have been local.
    pub fn estimate_stealing_gain(self) -> f64 {
        let message_count =
            CHUNK_ENCODING_COST * self.expanded_count as f64 + self.local_count as f64;
        let message_nanos = self.reception_nanos as f64 / self.received_count.max(1) as f64;
        1.0 - message_count * message_nanos / self.expansion_nanos.max(1) as f64
    }
}

impl Load {
    /// Returns the load of a level whose pieces had this load and then `next`.
    pub fn append_piece(self, next: Self) -> Self {
        Self {
            max_busy_micros: self.max_busy_micros + next.max_busy_micros,
            total_busy_micros: self.total_busy_micros + next.total_busy_micros,
            max_unshared_micros: self.max_unshared_micros + next.max_unshared_micros,
            total_unshared_micros: self.total_unshared_micros + next.total_unshared_micros,
            ..next
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.excess = self.excess.max(other.excess);
        self.excess_percentage = self.excess_percentage.max(other.excess_percentage);
        self.shortfall = self.shortfall.max(other.shortfall);
        self.oversized_shard = self.oversized_shard.max(other.oversized_shard);
        self.max_busy_micros = self.max_busy_micros.max(other.max_busy_micros);
        self.max_save_micros = self.max_save_micros.max(other.max_save_micros);
        self.stored_bytes += other.stored_bytes;
        self.total_busy_micros += other.total_busy_micros;
        self.max_unshared_micros = self.max_unshared_micros.max(other.max_unshared_micros);
        self.total_unshared_micros += other.total_unshared_micros;
        self.max_effort_micros = self.max_effort_micros.max(other.max_effort_micros);
        self.total_effort_micros += other.total_effort_micros;
    }
}
