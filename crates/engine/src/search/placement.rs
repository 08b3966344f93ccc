//! Makes shard maps: at the start of an epoch, and when the load is uneven.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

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
pub struct Piece {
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

fn scale(value: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(value) * u128::from(numerator) / u128::from(denominator.max(1))) as u64
}

/// Keeps the surviving shards that hold the most levels without overlapping. The rest of the hash
/// space becomes empty shards of the members that own less than their share.
pub fn assign_shards(
    mut survivors: Vec<Assignment>,
    capacities: &[Capacity],
    weights: &[u64],
) -> ShardMap {
    survivors.sort_by_key(|shard| (Reverse(shard.level_count), shard.owner, shard.range.start));
    survivors.truncate(MAX_SHARD_COUNT / 3);
    let mut kept = BTreeMap::<u64, Assignment>::new();
    for shard in survivors {
        let previous = kept.range(..shard.range.end).next_back();
        if previous.is_none_or(|(_, previous)| previous.range.end <= shard.range.start) {
            kept.insert(shard.range.start, shard);
        }
    }
    let mut shards = Vec::from_iter(kept.into_values());
    let total_weight = weights.iter().sum();
    let targets = Vec::from_iter(
        weights
            .iter()
            .map(|&w| scale(HASH_LIMIT, w, total_weight) + w.min(1)),
    );
    let member_count = weights.iter().filter(|&&weight| weight > 0).count();
    let mut deficits = targets.clone();
    for shard in &shards {
        let deficit = &mut deficits[shard.owner as usize];
        *deficit = deficit.saturating_sub(shard.range.end - shard.range.start);
    }

    let mut gaps = find_gaps(&shards);
    let gap_size = gaps.iter().map(|gap| gap.end - gap.start).sum();
    let total_deficit = deficits.iter().sum();
    for (member, &deficit) in deficits
        .iter()
        .enumerate()
        .filter(|(_, deficit)| **deficit > 0)
    {
        let mut quota = scale(gap_size, deficit, total_deficit) + 1;
        // A member rebuilds with all its threads, however small its quota is.
        let shard_count = count_member_shards(capacities[member], member_count);
        let shard_size = (targets[member].div_ceil(shard_count) + 1)
            .min(quota.div_ceil(capacities[member].thread_count.into()));
        while let Some(gap) = gaps.last_mut().filter(|_| quota > 0) {
            let start = gap.end - (gap.end - gap.start).min(quota).min(shard_size);
            shards.push(Assignment {
                range: start..gap.end,
                owner: member as u32,
                level_count: 0,
            });
            quota -= gap.end - start;
            gap.end = start;
            gaps.pop_if(|gap| gap.is_empty());
        }
    }
    ShardMap::new(shards)
}

fn find_gaps(sorted_shards: &[Assignment]) -> Vec<Range<u64>> {
    let starts = [0]
        .into_iter()
        .chain(sorted_shards.iter().map(|shard| shard.range.end));
    let ends = sorted_shards
        .iter()
        .map(|shard| shard.range.start)
        .chain([HASH_LIMIT]);
    let gaps = starts.zip(ends).map(|(start, end)| start..end);
    gaps.filter(|gap| !gap.is_empty()).collect()
}

/// Moves pieces from members above their share to those below it, largest first.
pub fn balance_pieces(mut pieces: Vec<Piece>, weights: &[u64]) -> ShardMap {
    let entry_count = pieces.iter().map(|piece| piece.entry_count).sum();
    let total_weight = weights.iter().sum();
    let targets = weights
        .iter()
        .map(|&weight| scale(entry_count, weight, total_weight) as i64);
    let mut deficits = Vec::from_iter(targets);
    for piece in &pieces {
        deficits[piece.assignment.owner as usize] -= piece.entry_count as i64;
    }
    let receivers = deficits.iter().copied().zip(0_u32..);
    let mut receivers = BinaryHeap::from_iter(receivers.filter(|(deficit, _)| *deficit > 0));
    pieces.sort_by_key(|piece| (Reverse(piece.entry_count), piece.assignment.range.start));
    for piece in &mut pieces {
        let size = piece.entry_count as i64;
        let donor_deficit = &mut deficits[piece.assignment.owner as usize];
        if let Some(mut receiver) = receivers.peek_mut()
            && size > 0
            && 2 * -*donor_deficit > size
            && receiver.0 - *donor_deficit > size
        {
            *donor_deficit += size;
            receiver.0 -= size;
            piece.assignment.owner = receiver.1;
        }
    }
    ShardMap::new(pieces.into_iter().map(|piece| piece.assignment).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_losses_keep_the_hash_space_tiled_and_balanced() {
        let capacity = Capacity {
            thread_count: 1,
            memory_limit: 1 << 30,
        };
        let mut map = assign_shards(Vec::new(), &[capacity; 600], &[1; 600]);
        for member_count in [599, 400, 24, 23, 1] {
            let mut survivors = map.shards.clone();
            survivors.retain(|shard| shard.owner < member_count);
            survivors.iter_mut().for_each(|shard| shard.level_count = 1);
            map = assign_shards(
                survivors.clone(),
                &vec![capacity; member_count as usize],
                &vec![1; member_count as usize],
            );
            assert!(survivors.iter().all(|shard| {
                map.shards[map.find_shard(shard.range.start)] == *shard
                    && map.shards[map.find_shard(shard.range.end - 1)] == *shard
            }));
            let mut shares = vec![0; member_count as usize];
            for shard in &map.shards {
                shares[shard.owner as usize] += shard.range.end - shard.range.start;
            }
            let mean = HASH_LIMIT / u64::from(member_count);
            assert!(shares.iter().all(|share| share.abs_diff(mean) < mean / 100));
        }
    }
}
