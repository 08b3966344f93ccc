//! Makes shard maps: at the start of an epoch, and when the load is uneven.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::shard_map::{Assignment, HASH_LIMIT, MAX_SHARD_COUNT, ShardMap};

const SHARDS_PER_THREAD: u64 = 8;
/// Lost ranges are cut until the map has this many times the shards of a new one.
const MAX_FRAGMENTATION: u64 = 4;
/// With fewer members, filling a replacement later costs more than rebuilding together saves.
/// See `journal/bugs/engine/many-losses-drop-healthy-shards.md`.
const MIN_SHARING_MEMBER_COUNT: usize = 17;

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

/// How the ranges without a surviving shard are divided.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GapPolicy {
    /// Among the members that own less than their share, so that no other grows.
    FillDeficits,
    /// Among all members, so that they rebuild the states together.
    ShareEvenly,
}

/// Returns the policy of a recovery. `is_short_of_space` has an element for each member.
pub fn select_gap_policy(is_short_of_space: &[bool]) -> GapPolicy {
    match is_short_of_space.len() < MIN_SHARING_MEMBER_COUNT || is_short_of_space.contains(&true) {
        true => GapPolicy::FillDeficits,
        false => GapPolicy::ShareEvenly,
    }
}

/// Keeps the surviving shards that hold the most levels without overlapping. The rest of the hash
/// space becomes empty shards. No cut leaves a shard below a fixed size, which bounds their number.
pub fn assign_shards(
    mut survivors: Vec<Assignment>,
    capacities: &[Capacity],
    weights: &[u64],
    policy: GapPolicy,
) -> ShardMap {
    survivors.sort_by_key(|shard| (Reverse(shard.level_count), shard.owner, shard.range.start));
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
    let portions = match policy {
        GapPolicy::FillDeficits => &deficits,
        GapPolicy::ShareEvenly => &targets,
    };
    let total_portion = portions.iter().sum();
    let mut members = Vec::from_iter((0..weights.len()).filter(|&member| portions[member] > 0));
    // The shards may be too few for all members.
    members.sort_by_key(|&member| Reverse(deficits[member]));
    let count_shards = |member: usize| count_member_shards(capacities[member], member_count);
    let used_members = (0..weights.len()).filter(|&member| weights[member] > 0);
    let max_count = MAX_FRAGMENTATION * used_members.map(count_shards).sum::<u64>();
    let min_size = HASH_LIMIT / max_count.min(MAX_SHARD_COUNT as u64 / 2);
    let mut excess = 0;
    for member in members {
        let quota = scale(gap_size, portions[member], total_portion).saturating_sub(excess) + 1;
        // A member rebuilds with all its threads, if its quota has enough shards.
        let shard_size = (targets[member].div_ceil(count_shards(member)) + 1)
            .min(quota.div_ceil(capacities[member].thread_count.into()));
        let mut assigned_size = 0;
        while let Some(gap) = gaps.last_mut().filter(|_| assigned_size < quota) {
            let size = (quota - assigned_size).min(shard_size).max(min_size);
            let start = match gap.end - gap.start >= size + min_size {
                true => gap.end - size,
                false => gap.start,
            };
            shards.push(Assignment {
                range: start..gap.end,
                owner: member as u32,
                level_count: 0,
            });
            assigned_size += gap.end - start;
            gap.end = start;
            gaps.pop_if(|gap| gap.is_empty());
        }
        excess = assigned_size.saturating_sub(quota);
    }
    ShardMap::new(shards)
}

/// If a member has none of `survivors`, removes those that a member which `is_short_of_space` has not
/// finished rebuilding, so that the empty member takes them. A finished shard lags by one level at most.
pub fn release_unfinished_shards(survivors: &mut Vec<Assignment>, is_short_of_space: &[bool]) {
    let mut level_counts = vec![0; is_short_of_space.len()];
    for shard in survivors.iter() {
        let level_count = &mut level_counts[shard.owner as usize];
        *level_count = shard.level_count.max(*level_count);
    }
    if level_counts.contains(&0) {
        survivors.retain(|shard| {
            let owner = shard.owner as usize;
            !is_short_of_space[owner] || shard.level_count + 1 >= level_counts[owner]
        });
    }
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

    const CAPACITY: Capacity = Capacity {
        thread_count: 1,
        memory_limit: 1 << 30,
    };

    /// Returns the map of `member_count` members after `map` has lost the shards of the members that
    /// satisfy `is_lost`, and the size of the ranges that each member rebuilds.
    fn lose_members(
        map: &ShardMap,
        member_count: usize,
        policy: GapPolicy,
        is_lost: impl Fn(u32) -> bool,
    ) -> (ShardMap, Vec<u64>) {
        let mut survivors = map.shards.clone();
        survivors.retain(|shard| !is_lost(shard.owner));
        survivors.iter_mut().for_each(|shard| shard.level_count = 1);
        let map = assign_shards(
            survivors.clone(),
            &vec![CAPACITY; member_count],
            &vec![1; member_count],
            policy,
        );
        assert!(
            survivors
                .iter()
                .all(|shard| map.shards[map.find_shard(shard.range.start)] == *shard)
        );
        let sizes = sum_sizes(
            map.shards.iter().filter(|shard| shard.level_count == 0),
            member_count,
        );
        (map, sizes)
    }

    fn sum_sizes<'a>(
        shards: impl Iterator<Item = &'a Assignment>,
        member_count: usize,
    ) -> Vec<u64> {
        let mut sizes = vec![0; member_count];
        shards.for_each(|shard| sizes[shard.owner as usize] += shard.range.end - shard.range.start);
        sizes
    }

    fn create_map(member_count: usize) -> ShardMap {
        lose_members(
            &ShardMap::default(),
            member_count,
            GapPolicy::ShareEvenly,
            |_| false,
        )
        .0
    }

    #[test]
    fn only_many_members_with_free_space_share_a_lost_range() {
        assert_eq!(select_gap_policy(&[false; 16]), GapPolicy::FillDeficits);
        assert_eq!(select_gap_policy(&[false; 17]), GapPolicy::ShareEvenly);
        assert_eq!(select_gap_policy(&[true; 17]), GapPolicy::FillDeficits);
    }

    #[test]
    fn repeated_losses_keep_the_hash_space_tiled_and_balanced() {
        for policy in [GapPolicy::FillDeficits, GapPolicy::ShareEvenly] {
            let mut map = create_map(600);
            for member_count in [599, 400, 24, 23, 1] {
                (map, _) = lose_members(&map, member_count, policy, |owner| {
                    owner as usize >= member_count
                });
                let mean = HASH_LIMIT / member_count as u64;
                let sizes = sum_sizes(map.shards.iter(), member_count);
                let max_size = sizes.into_iter().max().unwrap();
                assert!(
                    max_size < mean + mean / 25,
                    "{member_count} members: {max_size} exceeds {mean}"
                );
            }
        }
    }

    #[test]
    fn any_number_of_losses_keeps_healthy_shards_in_a_bounded_map() {
        // The members with equal remainders are lost together.
        for (member_count, modulus, loss_count, max_shard_count) in
            [(8, 8, 2000, 2048), (600, 100, 200, 32_768)]
        {
            let (mut map, mut random) = (create_map(member_count), fastrand::Rng::with_seed(1));
            for _ in 0..loss_count {
                let remainder = random.u32(..modulus);
                (map, _) = lose_members(&map, member_count, GapPolicy::ShareEvenly, |owner| {
                    owner % modulus == remainder
                });
                assert!(
                    map.shards.len() <= max_shard_count,
                    "{} shards",
                    map.shards.len()
                );
            }
        }
    }

    #[test]
    fn an_empty_replacement_rebuilds_the_lost_range_alone_only_to_fill_its_deficit() {
        for (member_count, min_rebuilder_count) in [(8, 8), (128, 32), (600, 32)] {
            let compute_max_size = |policy| {
                let (_, sizes) =
                    lose_members(&create_map(member_count), member_count, policy, |owner| {
                        owner == 3
                    });
                sizes.into_iter().max().unwrap()
            };
            let lost_size = HASH_LIMIT / member_count as u64;
            assert!(
                compute_max_size(GapPolicy::ShareEvenly) < lost_size / min_rebuilder_count * 9 / 8
            );
            assert!(compute_max_size(GapPolicy::FillDeficits) > lost_size / 100 * 95);
        }
    }
}
