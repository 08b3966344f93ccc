//! The *width* of a search: how many members it uses, or 0 while it has a single shard.

use std::collections::BTreeSet;

use super::balance::Balancer;
use super::ledger::Ledger;
use super::load::Load;
use super::placement;
use super::report::Traffic;
use super::shard_map::{Assignment, HASH_LIMIT, ShardMap};
use crate::{Problem, Tuning};

/// Below this, a level of whole states is cheaper on one shard.
const MIN_WIDE_LEVEL: u64 = 4096;
/// A search takes more members once a level takes this long, which is several barriers.
const MIN_WIDENING_MICROS: u64 = 20_000;
/// Levels that are shorter than this on average are faster on one shard than on several threads.
const MIN_SHARED_LEVEL_MICROS: u64 = 500;
/// It also takes more once each member stores this many entries.
const MAX_NARROW_ENTRIES: u64 = 1 << 22;
/// A single shard cannot spill in parts. But narrow levels are much faster on one, so they stay there
/// while a member has this much memory per entry.
const NARROW_ENTRY_BYTES: u64 = 512;
/// Each widening moves all entries, so there are few of them.
const WIDENING_FACTOR: usize = 16;
/// After a long level, the search takes enough members to leave each this much of it.
const MIN_MEMBER_MICROS: u64 = 5_000;

/// Returns the entries in a level from which a search leaves its single shard.
pub fn get_widening_threshold(tuning: &Tuning) -> u64 {
    tuning.widening_threshold.unwrap_or(MIN_WIDE_LEVEL)
}

/// Returns the width after the last level of `ledger`, which has sent `in_flight`, if it exceeds the
/// current one.
pub fn request_width(
    load: Load,
    in_flight: Traffic,
    ledger: &Ledger,
    balancer: &Balancer,
    tuning: &Tuning,
) -> Option<usize> {
    let entry_count = ledger.levels.last()?.entry_count;
    let is_wide = entry_count >= get_widening_threshold(tuning);
    let is_large = ledger.entry_count > MAX_NARROW_ENTRIES * balancer.used_count;
    // A single core can keep a member busy, so the next level need have only a few.
    let is_divisible = match ledger.strategy.plan {
        Some(_) => in_flight.count > balancer.used_count,
        None => entry_count >= WIDENING_FACTOR as u64 * balancer.used_count,
    };
    let is_slow = load.max_busy_micros >= MIN_WIDENING_MICROS && is_divisible;
    // A round on a single shard runs many levels.
    let has_slow_levels =
        load.max_effort_micros >= MIN_SHARED_LEVEL_MICROS * ledger.levels.len() as u64;
    let needs_shards = (balancer.capacities.iter())
        .any(|capacity| ledger.entry_count > capacity.memory_limit / NARROW_ENTRY_BYTES);
    let width = match ledger.width {
        _ if tuning.widening_threshold.is_some() => is_wide.then_some(usize::MAX),
        0 => (is_wide || is_slow && has_slow_levels || is_large && needs_shards).then_some(1),
        width => (is_large || is_slow).then(|| {
            let by_time = (load.total_busy_micros / MIN_MEMBER_MICROS) as usize;
            width.saturating_mul(WIDENING_FACTOR).max(by_time)
        }),
    };
    width.filter(|_| ledger.width == 0 || balancer.has_spare_member())
}

/// Makes a map of the ledger's width that keeps what it can of `survivors`, and selects its members.
pub fn create_map(
    mut survivors: Vec<Assignment>,
    ledger: &mut Ledger,
    balancer: &mut Balancer,
    problem: &Problem,
) -> ShardMap {
    // A few cores already keep several threads busy, and a shard has one thread at a time.
    let min_width = match problem.full_width {
        true => usize::MAX,
        false => usize::from(ledger.strategy.plan.is_some()),
    };
    ledger.width = ledger.width.max(min_width);
    survivors.retain(|shard| (shard.range == (0..HASH_LIMIT)) == (ledger.width == 0));
    if ledger.width == 0 {
        let best = (survivors.into_iter()).max_by_key(|shard| (shard.level_count, shard.owner));
        let first_member = (0..).find(|&member| !balancer.is_leaving(member as usize));
        survivors = vec![best.unwrap_or(Assignment {
            range: 0..HASH_LIMIT,
            owner: first_member.expect("a member stays"),
            level_count: 0,
        })];
    }
    let owners = BTreeSet::from_iter(survivors.iter().map(|shard| shard.owner as usize));
    placement::assign_shards(survivors, &balancer.select_members(ledger.width, owners))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::ledger::Level;
    use crate::search::placement::Capacity;

    #[test]
    fn a_search_takes_members_only_as_its_levels_get_long() {
        let capacity = Capacity {
            thread_count: 1,
            memory_limit: 1 << 32,
        };
        let mut balancer = Balancer::new(vec![capacity; 600]);
        balancer.select_members(1, BTreeSet::new());
        let level = Level {
            entry_count: 100_000,
            ..Level::default()
        };
        let ledger = Ledger {
            levels: vec![level],
            width: 1,
            ..Ledger::default()
        };
        let widths = [10_000, 30_000, 2_000_000].map(|micros| {
            let load = Load {
                max_busy_micros: micros,
                total_busy_micros: micros,
                ..Load::default()
            };
            request_width(
                load,
                Traffic::default(),
                &ledger,
                &balancer,
                &Tuning::default(),
            )
        });
        assert_eq!(widths, [None, Some(16), Some(400)]);
    }
}
