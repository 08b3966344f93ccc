//! Which member owns which range of placement hashes.

use std::collections::BTreeSet;
use std::ops::Range;

use fleetcheck_flat::KeyBits;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::position::Position;
use crate::Strategy;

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

/// Names the states of one shard, on whichever member holds them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainId {
    /// The digest of the strategy and the ownership key.
    pub layout: u64,
    pub range: Range<u64>,
}

impl Ord for ChainId {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let get_key = |id: &Self| (id.layout, id.range.start, id.range.end);
        get_key(self).cmp(&get_key(other))
    }
}

impl PartialOrd for ChainId {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// How a search divides the states into shards. A loss changes their owners, but never this.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sharding {
    /// Selects the shard of a state in the flat space.
    pub key: OwnershipKey,
    /// The number of members that the search uses; 0 while it has a single shard.
    pub width: usize,
    /// The number of members for which the key and the shards were chosen.
    pub member_count: usize,
    /// The start of each shard, and `HASH_LIMIT`. Empty before the first map.
    pub boundaries: Vec<u64>,
}

impl Sharding {
    /// Returns the [`ChainId::layout`] of its shards.
    pub fn compute_layout(&self, strategy: &Strategy) -> u64 {
        xxh3_64(&postcard::to_stdvec(&(strategy, &self.key)).expect("a strategy is serializable"))
    }

    pub fn list_chains(&self, strategy: &Strategy) -> Vec<ChainId> {
        let layout = self.compute_layout(strategy);
        let ranges = self.boundaries.windows(2).map(|pair| pair[0]..pair[1]);
        ranges.map(|range| ChainId { layout, range }).collect()
    }

    /// Returns the [`Position::boundaries`] of its pieces.
    pub fn compute_boundary_digest(&self) -> u64 {
        xxh3_64(bytemuck::cast_slice(&self.boundaries))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub range: Range<u64>,
    pub owner: u32,
    /// What the shard held when the map was made. It gets no successors of the pieces before this.
    pub position: Position,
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

    /// Returns the [`Sharding::boundaries`] of the map.
    pub fn list_boundaries(&self) -> Vec<u64> {
        let starts = self.shards.iter().map(|shard| shard.range.start);
        starts.chain([HASH_LIMIT]).collect()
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

    pub fn find_least_position(&self) -> Position {
        let positions = self.shards.iter().map(|shard| shard.position);
        positions.min().unwrap_or_default()
    }
}
