//! Gives each shard to a member that holds the most of it, at the start of an epoch.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use foldhash::HashMap;

use super::balance::Balancer;
use super::ledger::Ledger;
use super::numbering::RankSources;
use super::placement::{compute_weights, scale};
use super::position::Position;
use super::report::MemberInventory;
use super::shard_map::{Assignment, ChainId, HASH_LIMIT, ShardMap, Sharding};
use super::shard_report::ShardSize;

/// The length of a shard's range has the inverse of this as its weight in the shard's expected work.
const RANGE_DIVISOR: u64 = 16;

#[derive(Clone, Copy)]
struct Holder {
    member: u32,
    position: Position,
    is_owner: bool,
    size: ShardSize,
}

/// A shard with the members that hold any of its levels.
struct Candidates {
    id: ChainId,
    holders: Vec<Holder>,
    greatest_position: Position,
    /// Its expected share of the work, in units of `1 / HASH_LIMIT`.
    work: u64,
}

impl Candidates {
    fn get_range_length(&self) -> u64 {
        self.id.range.end - self.id.range.start
    }

    /// Returns the size of the longest chain, if there is any.
    fn get_size(&self) -> Option<ShardSize> {
        let longest = (self.holders.iter()).max_by_key(|it| (it.position, it.is_owner));
        longest.map(|holder| holder.size)
    }

    /// Iterates over the holders that add no round to a replay from `least_position`, and no level to the shard.
    fn iterate_best_holders(&self, least_position: Position) -> impl Iterator<Item = Holder> {
        let level_start = Position::from_level_count(self.greatest_position.level_count);
        let holders = self.holders.iter().copied();
        holders.filter(move |holder| holder.position >= least_position.max(level_start))
    }
}

fn list_candidates(
    sharding: &Sharding,
    ledger: &Ledger,
    holders: &HashMap<&ChainId, Vec<Holder>>,
) -> Vec<Candidates> {
    let boundaries = sharding.compute_boundary_digest();
    let create_candidates = |id: ChainId| {
        let mut holders = holders.get(&id).cloned().unwrap_or_default();
        for holder in &mut holders {
            holder.position = holder.position.restrict_to_boundaries(boundaries);
        }
        let positions = holders.iter().map(|holder| holder.position);
        Candidates {
            greatest_position: positions.max().unwrap_or_default(),
            work: id.range.end - id.range.start,
            id,
            holders,
        }
    };
    let ids = sharding.list_chains(&ledger.strategy).into_iter();
    ids.map(create_candidates).collect()
}

/// Divides most of the work of the shards that have a chain by their recent levels. Under an ownership key, equal
/// ranges can differ a hundredfold.
fn estimate_work(shards: &mut [Candidates]) {
    let count_recent = |shard: &Candidates| Some(shard.get_size()?.recent_entry_count);
    let recent_count: u64 = shards.iter().filter_map(count_recent).sum();
    let held_shards = shards.iter().filter(|shard| !shard.holders.is_empty());
    let held_work: u64 = held_shards.map(|shard| shard.work).sum();
    for shard in shards.iter_mut().filter(|_| recent_count > 0) {
        if let Some(count) = count_recent(shard) {
            let measured_work = scale(held_work, count, recent_count);
            shard.work = (shard.work + (RANGE_DIVISOR - 1) * measured_work) / RANGE_DIVISOR;
        }
    }
}

/// The result of an inventory.
pub struct RecoveredMap {
    pub map: ShardMap,
    /// By index in `map`: the expected share of the work, and whether the owner has yet to build the visited set.
    pub work: Vec<(u64, bool)>,
}

/// Returns the map that needs the shortest replay, gives `ledger` its sharding, and selects its members.
/// Returns `None` if `members` hold nothing of `shardings`.
pub fn recover_map(
    shardings: BTreeSet<Sharding>,
    members: &[MemberInventory],
    ledger: &mut Ledger,
    balancer: &mut Balancer,
) -> Option<RecoveredMap> {
    let mut holders = HashMap::<_, Vec<_>>::default();
    for member in members {
        for chain in (member.chains.iter()).filter(|chain| chain.position.level_count > 0) {
            holders.entry(&chain.id).or_default().push(Holder {
                member: member.index,
                position: chain.position,
                is_owner: chain.is_owner,
                size: chain.size,
            });
        }
    }
    let (sharding, mut shards) = (shardings.into_iter())
        .map(|sharding| {
            let shards = list_candidates(&sharding, ledger, &holders);
            (sharding, shards)
        })
        .filter(|(_, shards)| shards.iter().any(|shard| !shard.holders.is_empty()))
        .max_by_key(|(sharding, shards)| {
            let get_level_count = |shard: &Candidates| shard.greatest_position.level_count;
            let volumes = (shards.iter()).map(|shard| {
                u128::from(shard.get_range_length()) * u128::from(get_level_count(shard))
            });
            let least_count = shards.iter().map(get_level_count).min();
            (
                least_count,
                volumes.sum::<u128>(),
                *sharding == ledger.sharding,
            )
        })?;
    if sharding != ledger.sharding {
        ledger.discard_fractions();
        ledger.previous_sharding = None;
        ledger.sharding = sharding;
    }
    // If most members are new, the search widens to them as to any others, with a new key.
    let sharding = &mut ledger.sharding;
    if 2 * sharding.member_count <= members.len() {
        sharding.width = sharding.width.min(sharding.member_count);
    }
    // The entries of a set say little about its work.
    if ledger.strategy.plan.is_none() {
        estimate_work(&mut shards);
    }
    let describe_work = |shard: &Candidates| {
        let is_warming = shard.get_size().is_none_or(|size| size.is_warming);
        (shard.work, is_warming)
    };
    Some(RecoveredMap {
        map: assign_owners(&shards, sharding.width, balancer),
        work: shards.iter().map(describe_work).collect(),
    })
}

/// Returns a member with the ranks of `level` for each shard of `map`, if none is lost. It prefers the owner.
pub fn find_rank_sources(
    level: u32,
    map: &ShardMap,
    members: &[MemberInventory],
    ledger: &Ledger,
) -> Option<RankSources> {
    let mut sources = HashMap::<_, Vec<_>>::default();
    for member in members {
        let lists = member.ranked_shards.iter().filter(|it| it.0 == level);
        for id in lists.flat_map(|it| &it.1) {
            sources.entry(id).or_default().push(member.index);
        }
    }
    let ids = ledger.sharding.list_chains(&ledger.strategy);
    let members = ids.iter().zip(&map.shards).map(|(id, shard)| {
        let members = sources.get(id)?.iter().copied();
        members.max_by_key(|&member| member == shard.owner)
    });
    let members = members.collect::<Option<_>>()?;
    Some(RankSources { level, members })
}

/// A shard stays with its owner, or goes to the best holder with the least load. The shards without a
/// holder go to the members that are furthest below their share.
fn assign_owners(shards: &[Candidates], width: usize, balancer: &mut Balancer) -> ShardMap {
    let positions = shards.iter().map(|shard| shard.greatest_position);
    let least_position = positions.min().unwrap_or_default();
    let weights = compute_weights(&balancer.capacities);
    let (mut sizes, mut owners) = (vec![0; weights.len()], BTreeSet::new());
    let mut shards = Vec::from_iter(shards);
    shards.sort_by_key(|shard| {
        let has_owner = (shard.iterate_best_holders(least_position)).any(|holder| holder.is_owner);
        let holder_count = shard.iterate_best_holders(least_position).count();
        (!has_owner, holder_count, Reverse(shard.work))
    });
    let (mut assignments, mut lost_shards) = (Vec::new(), Vec::new());
    for shard in shards {
        let best_holder = (shard.iterate_best_holders(least_position)).min_by_key(|holder| {
            let member = holder.member as usize;
            let exceeds_width = owners.len() >= width.max(1) && !owners.contains(&member);
            (
                !holder.is_owner,
                exceeds_width,
                sizes[member] / weights[member],
            )
        });
        let Some(holder) = best_holder else {
            lost_shards.push(shard);
            continue;
        };
        owners.insert(holder.member as usize);
        sizes[holder.member as usize] += shard.work;
        assignments.push(Assignment {
            range: shard.id.range.clone(),
            owner: holder.member,
            position: holder.position,
        });
    }
    balancer.select_members(width, owners);
    let total_weight = balancer.weights.iter().sum();
    let used_members = (0..weights.len()).filter(|&member| balancer.weights[member] > 0);
    let mut deficits = BinaryHeap::from_iter(used_members.map(|member| {
        let share = scale(HASH_LIMIT, balancer.weights[member], total_weight);
        (share as i64 - sizes[member] as i64, member as u32)
    }));
    for shard in lost_shards {
        let (deficit, owner) = &mut *deficits.peek_mut().expect("a member is in use");
        *deficit -= shard.work as i64;
        assignments.push(Assignment {
            range: shard.id.range.clone(),
            owner: *owner,
            position: Position::default(),
        });
    }
    ShardMap::new(assignments)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::placement::{Capacity, create_shards};
    use crate::search::report::ChainInventory;

    const CAPACITY: Capacity = Capacity {
        thread_count: 1,
        memory_limit: 1 << 30,
    };

    fn create_map(member_count: usize) -> (ShardMap, Ledger) {
        let map = create_shards(
            &vec![CAPACITY; member_count],
            &vec![1; member_count],
            u64::MAX,
        );
        let sharding = Sharding {
            width: usize::MAX,
            member_count,
            boundaries: map.list_boundaries(),
            ..Sharding::default()
        };
        (
            map,
            Ledger {
                sharding,
                ..Ledger::default()
            },
        )
    }

    /// `list_holders` returns the members that hold a shard, each with its level count.
    fn recover_shards(
        (map, ledger): (&ShardMap, &Ledger),
        member_count: usize,
        list_holders: impl Fn(&Assignment) -> Vec<(u32, u32)>,
    ) -> ShardMap {
        let mut members = Vec::from_iter((0..member_count as u32).map(|index| MemberInventory {
            index,
            capacity: CAPACITY,
            location: Default::default(),
            speed_factor: 1.0,
            chains: Vec::new(),
            ranked_shards: None,
            parts_digest: 0,
            fingerprint: 0,
        }));
        let ids = ledger.sharding.list_chains(&ledger.strategy);
        for (shard, id) in map.shards.iter().zip(ids) {
            for (member, level_count) in list_holders(shard) {
                members[member as usize].chains.push(ChainInventory {
                    id: id.clone(),
                    position: Position::from_level_count(level_count),
                    is_owner: member == shard.owner,
                    size: ShardSize::default(),
                });
            }
        }
        let balancer = &mut Balancer::new(vec![(CAPACITY, 1.0); member_count]);
        recover_map(
            [ledger.sharding.clone()].into(),
            &members,
            &mut ledger.clone(),
            balancer,
        )
        .unwrap()
        .map
    }

    fn count_owned_shards(map: &ShardMap, member: u32) -> usize {
        map.shards.iter().filter(|it| it.owner == member).count()
    }

    #[test]
    fn any_number_of_losses_keeps_the_boundaries_and_the_healthy_shards() {
        let ((mut map, ledger), mut random) = (create_map(600), fastrand::Rng::with_seed(1));
        for _ in 0..100 {
            let lost = random.u32(..600);
            let list_holders =
                |it: &Assignment| Vec::from_iter((it.owner != lost).then_some((it.owner, 1)));
            let next = recover_shards((&map, &ledger), 600, list_holders);
            assert_eq!(next.list_boundaries(), map.list_boundaries());
            for (shard, previous) in next.shards.iter().zip(&map.shards) {
                // The replacement has the largest deficit.
                assert_eq!(shard.owner, previous.owner);
                assert_eq!(shard.position.level_count, u32::from(shard.owner != lost));
            }
            map = next;
        }
    }

    #[test]
    fn the_survivors_share_the_shards_without_a_copy_evenly() {
        let (mut map, ledger) = create_map(600);
        for member_count in [599, 400, 24, 23, 1] {
            map = recover_shards((&map, &ledger), member_count as usize, |it| {
                Vec::from_iter((it.owner < member_count).then_some((it.owner, 1)))
            });
            let counts = (0..member_count).map(|member| count_owned_shards(&map, member));
            assert!(counts.max() <= Some(map.shards.len().div_ceil(member_count as usize)));
        }
    }

    #[test]
    fn the_longest_chain_wins_and_then_the_owner_and_then_the_least_load() {
        let (map, ledger) = create_map(4);
        for (level_counts, expected) in [
            ([5, 5, 5], [64, 64, 64]),
            ([4, 5, 5], [0, 96, 96]),
            ([0, 4, 5], [0, 64, 128]),
        ] {
            let next = recover_shards((&map, &ledger), 4, |shard| match shard.owner {
                0 => (0..).zip(level_counts).collect(),
                owner => vec![(owner, 5)],
            });
            assert_eq!([0, 1, 2].map(|it| count_owned_shards(&next, it)), expected);
            assert_eq!(next.find_least_position().level_count, 5);
        }
    }
}
