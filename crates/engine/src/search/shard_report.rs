//! The sizes of the shards and the efforts of their owners, from which moves are planned.

use serde::{Deserialize, Serialize};

use super::load::Effort;
use super::merge::Merge;

/// The work of a shard is predicted by this many of its last levels.
pub const RECENT_LEVEL_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ShardSize {
    pub recent_entry_count: u64,
    pub entry_count: u64,
    /// Its owner has yet to build its visited set.
    pub is_warming: bool,
}

/// What the members report in a commit.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ShardReport {
    /// By index in the map.
    pub sizes: Vec<(u32, ShardSize)>,
    /// Of each member, in the last piece.
    pub efforts: Vec<(u32, Effort)>,
    /// Of all members, for the shards that they have warmed while they waited.
    pub warming: Effort,
}

impl Merge for ShardReport {
    fn merge(&mut self, other: Self) {
        self.sizes.extend(other.sizes);
        self.efforts.extend(other.efforts);
        self.warming.entry_count += other.warming.entry_count;
        self.warming.micros += other.warming.micros;
    }
}
