//! Makes shard maps: for a new width, and when the load is uneven.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use serde::{Deserialize, Serialize};

use super::position::Position;
use super::shard_map::{Assignment, HASH_LIMIT, MAX_SHARD_COUNT, ShardMap};

const SHARDS_PER_THREAD: u64 = 8;

/// What a member can take on. The default is that of a member which the search does not use.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Capacity {
    pub thread_count: u32,
    pub memory_limit: u64,
}

/// A part of a shard that can move by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardPart {
    pub assignment: Assignment,
    pub entry_count: u64,
}

/// Returns each member's share of the entries: by threads, but at most twice its share of memory.
pub fn compute_weights(capacities: &[Capacity]) -> Vec<u64> {
    let total_threads: u64 = capacities.iter().map(|c| u64::from(c.thread_count)).sum();
    let total_memory: u128 = capacities.iter().map(|c| u128::from(c.memory_limit)).sum();
    let weights = capacities.iter().map(|capacity| {
        let by_memory = 2048 * u128::from(total_threads) * u128::from(capacity.memory_limit);
        let by_threads = 1024 * u64::from(capacity.thread_count);
        by_threads
            .min((by_memory / total_memory.max(1)) as u64)
            .max(by_threads.min(1))
    });
    weights.collect()
}

/// Returns how many shards a member gets. More shards balance threads and make spilling finer;
/// fewer keep the map of a large cluster small, and the buffers between threads few and full.
fn count_member_shards(capacity: Capacity, member_count: usize) -> u64 {
    let minimum = if member_count <= 64 { 64 } else { 16 };
    let maximum = (MAX_SHARD_COUNT / 4 / member_count).max(1) as u64;
    (SHARDS_PER_THREAD * u64::from(capacity.thread_count))
        .max(minimum)
        .min(maximum)
}

pub fn scale(value: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(value) * u128::from(numerator) / u128::from(denominator.max(1))) as u64
}

/// Divides the hash space into empty shards, in proportion to the `weights` of the members. None gets
/// more than `max_member_count`.
pub fn create_shards(capacities: &[Capacity], weights: &[u64], max_member_count: u64) -> ShardMap {
    let members = Vec::from_iter((0..weights.len()).filter(|&member| weights[member] > 0));
    let (total_weight, mut previous_weight) = (weights.iter().sum(), 0);
    let mut shards = Vec::new();
    for &member in &members {
        let start = scale(HASH_LIMIT, previous_weight, total_weight);
        previous_weight += weights[member];
        let size = scale(HASH_LIMIT, previous_weight, total_weight) - start;
        let count = count_member_shards(capacities[member], members.len()).min(max_member_count);
        shards.extend((0..count).map(|index| Assignment {
            range: start + scale(size, index, count)..start + scale(size, index + 1, count),
            owner: member as u32,
            position: Position::default(),
        }));
    }
    ShardMap::new(shards)
}

/// Moves parts from members above their share to those below it, largest first.
pub fn balance_parts(mut parts: Vec<ShardPart>, weights: &[u64]) -> ShardMap {
    let entry_count = parts.iter().map(|part| part.entry_count).sum();
    let total_weight = weights.iter().sum();
    let targets = weights
        .iter()
        .map(|&weight| scale(entry_count, weight, total_weight) as i64);
    let mut deficits = Vec::from_iter(targets);
    for part in &parts {
        deficits[part.assignment.owner as usize] -= part.entry_count as i64;
    }
    let receivers = deficits.iter().copied().zip(0_u32..);
    let mut receivers = BinaryHeap::from_iter(receivers.filter(|(deficit, _)| *deficit > 0));
    parts.sort_by_key(|part| (Reverse(part.entry_count), part.assignment.range.start));
    for part in &mut parts {
        let size = part.entry_count as i64;
        let donor_deficit = &mut deficits[part.assignment.owner as usize];
        if let Some(mut receiver) = receivers.peek_mut()
            && size > 0
            && 2 * -*donor_deficit > size
            && receiver.0 - *donor_deficit > size
        {
            *donor_deficit += size;
            receiver.0 -= size;
            part.assignment.owner = receiver.1;
        }
    }
    ShardMap::new(parts.into_iter().map(|part| part.assignment).collect())
}
