//! Which member owns which range of placement hashes.

use std::collections::BTreeSet;
use std::ops::Range;

use fleetcheck_flat::KeyBits;
use serde::{Deserialize, Serialize};

/// Placement hashes lie in `0..HASH_LIMIT`.
pub const HASH_LIMIT: u64 = 1 << 48;
pub const MAX_SHARD_COUNT: usize = 1 << 16;

/// Shards of different keys have nothing in common.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnershipKey {
    /// The number of earlier keys of the strategy.
    pub sequence: u32,
    pub bits: KeyBits,
}

impl OwnershipKey {
    pub fn replace_bits(&mut self, bits: KeyBits) {
        self.sequence += u32::from(bits != self.bits);
        self.bits = bits;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub range: Range<u64>,
    pub owner: u32,
    /// The levels that the shard held when the map was made. It needs no successors for them.
    pub level_count: u32,
}

/// Assignments in ascending order. Their ranges tile `0..HASH_LIMIT`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    pub shards: Vec<Assignment>,
    /// For each equal slice of the hash space, the first shard that overlaps it.
    first_shards: Vec<u32>,
    slice_shift: u32,
    sole_owner: Option<u32>,
}

impl ShardMap {
    pub fn new(mut shards: Vec<Assignment>) -> Self {
        shards.sort_by_key(|shard| shard.range.start);
        let end = shards.iter().try_fold(0, |start, shard| {
            (shard.range.start == start && !shard.range.is_empty()).then_some(shard.range.end)
        });
        assert_eq!(
            end,
            Some(HASH_LIMIT),
            "the shards do not tile the hash space"
        );
        let slice_count = (32 * shards.len().next_power_of_two()).min(2 * MAX_SHARD_COUNT) as u64;
        let slice_shift = (HASH_LIMIT / slice_count).ilog2();
        let first_shards = (0..=slice_count).map(|slice| {
            shards.partition_point(|shard| shard.range.end <= slice << slice_shift) as u32
        });
        Self {
            first_shards: first_shards.collect(),
            slice_shift,
            sole_owner: Some(shards[0].owner)
                .filter(|&owner| shards.iter().all(|shard| shard.owner == owner)),
            shards,
        }
    }

    #[inline(always)]
    pub fn find_shard(&self, placement: u64) -> usize {
        let slice = (placement >> self.slice_shift) as usize;
        let first = self.first_shards[slice] as usize;
        // Most slices lie in one shard, so this branch is predicted.
        if placement < self.shards[first].range.end {
            return first;
        }
        let last = self.first_shards[slice + 1] as usize;
        first + self.shards[first..last].partition_point(|shard| shard.range.end <= placement)
    }

    /// Iterates over the owners of the shards that overlap the non-empty `range`.
    pub fn iterate_owners(&self, range: &Range<u64>) -> impl Iterator<Item = u32> {
        let shards = &self.shards[self.find_shard(range.start)..=self.find_shard(range.end - 1)];
        shards.iter().map(|shard| shard.owner)
    }

    /// Lists the members that have a shard, in ascending order.
    pub fn list_owners(&self) -> Vec<u32> {
        let owners = BTreeSet::from_iter(self.shards.iter().map(|shard| shard.owner));
        owners.into_iter().collect()
    }

    /// Returns the owner of all shards, if one member has them.
    pub fn get_sole_owner(&self) -> Option<u32> {
        self.sole_owner
    }

    pub fn get_least_level_count(&self) -> u32 {
        let level_counts = self.shards.iter().map(|shard| shard.level_count);
        level_counts.min().unwrap_or(0)
    }
}
