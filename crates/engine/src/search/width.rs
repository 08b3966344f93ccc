//! The *width* of a search: how many members it uses, or 0 while it has a single shard.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use fleetcheck_model::memory_shares;

use super::Search;
use super::load::Load;
use super::placement;
use super::planning::decode_plan;
use super::position::Position;
use super::shard_map::{Assignment, HASH_LIMIT, ShardMap};
use crate::{Hook, Problem, Tuning};

/// Below this, a level of whole states is cheaper on one shard, unless it takes the longer time.
const MIN_WIDE_LEVEL: u64 = 4096;
const MIN_SHARED_LEVEL_MICROS: u64 = 2000;
/// A level on one shard takes at most about this multiple of its expansion.
const LEVEL_EXPANSION_RATIO: u64 = 3;
/// A level with this many successors per entry is no measure of the next one.
const MIN_FAN_OUT: u64 = 64;
/// A search takes more members once a level takes this long, which is several barriers.
const MIN_WIDENING_MICROS: u64 = 20_000;
/// Each widening moves all entries, so there are few of them.
const WIDENING_FACTOR: usize = 16;
/// Every member takes part in a barrier anyway, so a level with this many entries for each uses all.
const MIN_ENTRIES_PER_MEMBER: u64 = 256;
/// After another long level, the search takes enough members to leave each this much of it.
const MIN_MEMBER_MICROS: u64 = 5_000;
/// A barrier between members takes at least this long, and the part for each of them.
const BARRIER_MICROS: u64 = 2000;
const BARRIER_MICROS_PER_MEMBER: u64 = 40;
/// Sets leave their first member once they have run as long as this many barriers.
const SET_BARRIER_COUNT: u64 = 40;
/// Members repeat each other's work on sets, so all must have this many times the threads of the best.
const MIN_SET_THREAD_RATIO: u64 = 3;
/// The cost of moving a search.
const MOVE_NANOS_PER_ENTRY: u64 = 50;
const MOVE_MICROS_PER_LEVEL: u64 = 100;
/// A narrow search of more levels than this has stalls, in which a table grows. So one round decides nothing.
const MAX_SHALLOW_LEVEL_COUNT: usize = 256;
/// Widening gains more than narrowing, which therefore waits this many times as long.
const NARROWING_DELAY_FACTOR: u64 = 4;
/// Each level reads all spilled visited sets, so a narrow search of more levels would never end. It
/// keeps its single shard, which looks old states up on disk.
const MAX_SPILLED_LEVEL_COUNT: u64 = 4096;
/// A sole member gains no memory by widening. So if its memory fills, levels below this length still count as
/// narrow, in a search of more than this many.
const MAX_ARCHIVED_LEVEL_LENGTH: u64 = 8 * MIN_WIDE_LEVEL;
const MIN_ARCHIVED_LEVEL_COUNT: u64 = 2048;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Storage {
    #[default]
    Flat,
    /// More members only repeat the work of one.
    SetsWithoutKey,
    SetsWithKey,
}

#[derive(Clone, Copy, Debug, Default)]
struct Observation {
    storage: Storage,
    width: usize,
    member_count: u64,
    /// The threads of all members, divided by those of the best one.
    thread_ratio: u64,
    /// The search has one member, and that has one thread.
    is_sequential: bool,
    /// The charged memory of all members, and the limit of the smallest.
    stored_bytes: u64,
    memory_limit: u64,
    /// The entries of the last level, and those that it has sent.
    entry_count: u64,
    sent_count: u64,
    /// The mean time of a level in the last round: of the slowest member, and of all together.
    level_micros: u64,
    total_level_micros: u64,
    /// The time that one thread would need to expand the last level, if it has been measured.
    expansion_micros: Option<u64>,
    search_micros: u64,
    level_count: u64,
    mean_entry_count: u64,
}

pub fn estimate_barrier_micros(member_count: u64) -> u64 {
    BARRIER_MICROS + BARRIER_MICROS_PER_MEMBER * member_count
}

/// Returns the width that suits the last level, whatever the move would cost.
fn select_width(observation: Observation) -> usize {
    let Observation {
        width,
        entry_count,
        level_micros,
        stored_bytes,
        ..
    } = observation;
    let used_count = (width as u64).clamp(1, observation.member_count);
    let capacity = memory_shares::WIDENING.compute_bytes(observation.memory_limit);
    // Hundreds of shards and their threads can take longer than that by themselves, so the work counts too.
    let narrow_micros = (observation.expansion_micros).map_or(level_micros, |micros| {
        level_micros.min(LEVEL_EXPANSION_RATIO * micros)
    });
    let is_quick = narrow_micros < MIN_SHARED_LEVEL_MICROS / 2 && stored_bytes < capacity / 2;
    let is_divisible = entry_count >= WIDENING_FACTOR as u64 * used_count;
    let wider = width.saturating_mul(WIDENING_FACTOR).max(1);
    let barrier_micros = estimate_barrier_micros(observation.member_count);
    // Only a single shard can look old states up on disk. Several scan them in every level.
    let needs_archive = observation.member_count == 1
        && observation.level_count > MAX_SHALLOW_LEVEL_COUNT as u64
        && observation.mean_entry_count.max(entry_count) < MIN_WIDE_LEVEL
        && stored_bytes >= capacity / 2;
    match observation.storage {
        Storage::SetsWithKey
            if observation.thread_ratio >= MIN_SET_THREAD_RATIO
                && observation.search_micros >= SET_BARRIER_COUNT * barrier_micros
                && observation.sent_count > entry_count =>
        {
            usize::MAX
        }
        Storage::SetsWithKey | Storage::SetsWithoutKey => width,
        Storage::Flat if needs_archive => 0,
        Storage::Flat
            if width == 0
                && observation.member_count == 1
                && (MIN_WIDE_LEVEL..MAX_ARCHIVED_LEVEL_LENGTH).contains(&entry_count)
                && observation.level_count > MIN_ARCHIVED_LEVEL_COUNT
                && stored_bytes >= capacity / 2 =>
        {
            0
        }
        // Moving a deep search costs time for each of its levels, and its levels gain nothing.
        Storage::Flat
            if width == 0
                && entry_count < MIN_WIDE_LEVEL
                && observation.level_count > MAX_SHALLOW_LEVEL_COUNT as u64 =>
        {
            // One stall raises the mean for many levels.
            let mean_micros = observation.search_micros / observation.level_count;
            let is_slow = mean_micros.min(level_micros) >= MIN_SHARED_LEVEL_MICROS / 2;
            let should_spill =
                stored_bytes > 2 * capacity && observation.level_count <= MAX_SPILLED_LEVEL_COUNT;
            // Lookups on disk make a search slow too, but its levels would not fit through the inboxes.
            let can_move =
                observation.level_count <= MAX_SPILLED_LEVEL_COUNT || stored_bytes < capacity / 2;
            usize::from(is_slow && is_divisible && can_move || should_spill)
        }
        Storage::Flat if stored_bytes / used_count > capacity => wider,
        Storage::Flat
            if width == 0
                && observation.is_sequential
                && stored_bytes
                    < memory_shares::SEQUENTIAL_WIDENING
                        .compute_bytes(observation.memory_limit) =>
        {
            0
        }
        Storage::Flat if width == 0 => usize::from(
            entry_count >= MIN_WIDE_LEVEL
                || predicts_wide_level(entry_count, observation.sent_count)
                || is_divisible && level_micros >= MIN_SHARED_LEVEL_MICROS,
        ),
        Storage::Flat
            if level_micros >= MIN_WIDENING_MICROS
                && entry_count >= MIN_ENTRIES_PER_MEMBER * observation.member_count =>
        {
            usize::MAX
        }
        Storage::Flat if is_divisible && level_micros >= MIN_WIDENING_MICROS => {
            wider.max((observation.total_level_micros / MIN_MEMBER_MICROS) as usize)
        }
        Storage::Flat if is_quick && entry_count < MIN_WIDE_LEVEL / 2 => 0,
        Storage::Flat if is_quick && entry_count < 4 * MIN_WIDE_LEVEL => 1,
        Storage::Flat => width,
    }
}

/// Whether a narrow level of `entry_count` entries, which has sent `sent_count`, is likely to precede a wide one.
pub fn predicts_wide_level(entry_count: u64, sent_count: u64) -> bool {
    sent_count >= MIN_WIDE_LEVEL.max(MIN_FAN_OUT * entry_count)
}

/// Returns the microseconds that a search loses before it narrows, if moving its entries takes
/// `entry_micros`. The delay must grow less with a level than the loss does, or it would never end.
fn compute_narrowing_delay(entry_micros: u64, level_count: u64) -> u64 {
    NARROWING_DELAY_FACTOR * (entry_micros + MIN_WIDENING_MICROS)
        + level_count * MOVE_MICROS_PER_LEVEL / NARROWING_DELAY_FACTOR
}

/// Returns the entries in a level from which a search leaves its single shard.
pub fn get_widening_threshold(tuning: &Tuning) -> u64 {
    tuning.widening_threshold.unwrap_or(MIN_WIDE_LEVEL)
}

/// Returns the width to which the search moves after a round of `level_count` levels, if any. It moves
/// once it has lost as much time at its width as the move costs, so a wrong guess costs at most that.
pub fn request_width(
    search: &mut Search,
    load: Load,
    level_count: u64,
    problem: &Problem,
) -> Option<usize> {
    let (ledger, balancer) = (&search.ledger, &search.balancer);
    let (width, entry_count) = (ledger.sharding.width, ledger.levels.last()?.entry_count);
    let can_widen = width == 0 || balancer.has_spare_member();
    if let Some(threshold) = problem.tuning.widening_threshold {
        return (entry_count >= threshold && can_widen).then_some(usize::MAX);
    }
    let thread_counts = (balancer.capacities.iter()).map(|member| u64::from(member.thread_count));
    let observation = Observation {
        storage: match decode_plan(&ledger.strategy) {
            None => Storage::Flat,
            Some(plan) if plan.has_key() => Storage::SetsWithKey,
            Some(_) => Storage::SetsWithoutKey,
        },
        width,
        member_count: balancer.capacities.len() as u64,
        is_sequential: thread_counts.clone().sum::<u64>() == 1,
        thread_ratio: thread_counts.clone().sum::<u64>() / thread_counts.max()?,
        stored_bytes: load.stored_bytes,
        memory_limit: (balancer.capacities.iter().map(|member| member.memory_limit)).min()?,
        entry_count,
        sent_count: search.pieces.sent_count,
        level_micros: load.max_busy_micros / level_count.max(1),
        total_level_micros: load.total_busy_micros / level_count.max(1),
        expansion_micros: balancer.costs.estimate_expansion_micros(entry_count),
        search_micros: ledger.elapsed_micros,
        level_count: ledger.levels.len() as u64,
        mean_entry_count: ledger.entry_count / ledger.levels.len() as u64,
    };
    let selected = select_width(observation);
    let entry_micros = ledger.entry_count * MOVE_NANOS_PER_ENTRY / 1000;
    let move_micros =
        entry_micros / balancer.used_count + observation.level_count * MOVE_MICROS_PER_LEVEL;
    let (lost_micros, max_lost_micros) = match balancer.used_count {
        _ if selected > width && can_widen => {
            let is_full =
                load.stored_bytes > memory_shares::WIDENING.compute_bytes(observation.memory_limit);
            let is_deep = width == 0 && ledger.levels.len() > MAX_SHALLOW_LEVEL_COUNT;
            let max_micros = if is_deep { move_micros / 8 } else { u64::MAX };
            (
                load.max_busy_micros.min(max_micros),
                if is_full { 0 } else { move_micros },
            )
        }
        used_count if selected < width.min(used_count as usize) && !problem.full_width => (
            load.max_busy_micros + if used_count > 1 { BARRIER_MICROS } else { 0 },
            compute_narrowing_delay(entry_micros, observation.level_count),
        ),
        _ => {
            search.lost_micros -= search.lost_micros.min(load.max_busy_micros);
            return None;
        }
    };
    search.lost_micros += lost_micros;
    (search.lost_micros >= max_lost_micros).then(|| {
        tracing::debug!(?observation, selected, "changing the width");
        search.lost_micros = 0;
        selected
    })
}

/// Makes a map of empty shards for the ledger's width, and selects its members.
pub fn create_map(search: &mut Search, problem: &Problem) -> ShardMap {
    let (ledger, balancer) = (&mut search.ledger, &mut search.balancer);
    let start_state_count = problem.model.get_description().start_states.len() as u64;
    // A few cores already keep several threads busy, and a shard has one thread at a time.
    let min_width = match ledger.strategy.plan {
        _ if problem.full_width => usize::MAX,
        Some(_) if search.planning.shortage_count > 0 => usize::MAX,
        Some(_) => 1,
        // A change of the width repeats the last level, here that of all start states.
        None => usize::from(
            ledger.levels.is_empty()
                && start_state_count >= MIN_WIDE_LEVEL.max(get_widening_threshold(&problem.tuning)),
        ),
    };
    let sharding = &mut ledger.sharding;
    sharding.width = sharding.width.max(min_width);
    let best_member = (0..balancer.capacities.len())
        .min_by_key(|&member| Reverse(balancer.capacities[member].thread_count))
        .expect("an epoch has a member");
    let capacities = balancer.select_members(sharding.width, BTreeSet::from([best_member]));
    sharding.member_count = balancer.used_count as usize;
    match sharding.width {
        0 => ShardMap::new(vec![Assignment {
            range: 0..HASH_LIMIT,
            owner: best_member as u32,
            position: Position::default(),
        }]),
        _ if problem.hooks.contains(Hook::FewShards) => {
            placement::create_shards(&capacities, &balancer.weights, 4)
        }
        _ => placement::create_shards(&capacities, &balancer.weights, u64::MAX),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deep_search_that_widened_by_mistake_narrows_within_a_thousand_levels() {
        // A level of 100 entries takes about 200 µs on the shards of one thread.
        let is_due = |level_count: u64| {
            let entry_micros = 100 * level_count * MOVE_NANOS_PER_ENTRY / 1000;
            200 * level_count >= compute_narrowing_delay(entry_micros, level_count)
        };
        assert_eq!([100, 1000, 1_000_000].map(is_due), [false, true, true]);
    }

    #[test]
    fn a_search_that_one_stall_has_widened_narrows_although_its_shards_slow_each_level() {
        let widened = Observation {
            width: 1,
            member_count: 1,
            memory_limit: 4 << 30,
            entry_count: 100,
            level_micros: 1500,
            expansion_micros: Some(10),
            search_micros: 10_000_000,
            level_count: 1000,
            ..Observation::default()
        };
        let narrowed = Observation {
            width: 0,
            level_micros: 15,
            ..widened
        };
        let expensive = Observation {
            expansion_micros: Some(10_000),
            ..widened
        };
        assert_eq!([widened, narrowed, expensive].map(select_width), [0, 0, 1]);
    }

    fn observe_spilled_deep_search(member_count: u64) -> Observation {
        Observation {
            width: member_count as usize,
            member_count,
            stored_bytes: member_count * (20 << 20),
            memory_limit: 64 << 20,
            entry_count: 20,
            mean_entry_count: 50,
            level_micros: 5000,
            level_count: 50_000,
            ..Observation::default()
        }
    }

    #[test]
    fn a_deep_search_of_one_member_narrows_although_its_shards_are_spilled() {
        let deep = observe_spilled_deep_search(1);
        let tail_of_wide = Observation {
            mean_entry_count: 100_000,
            ..deep
        };
        assert_eq!([deep, tail_of_wide].map(select_width), [0, 1]);
    }

    #[test]
    #[should_panic(expected = "the search keeps its spilled shards")]
    fn known_issue_a_deep_search_of_several_members_narrows_although_its_shards_are_spilled() {
        let width = select_width(observe_spilled_deep_search(4));
        assert_eq!(width, 0, "the search keeps its spilled shards");
    }

    #[test]
    fn a_search_uses_only_the_members_that_help_it() {
        let observe_level = |width, entry_count, level_micros| Observation {
            width,
            member_count: 600,
            thread_ratio: 600,
            memory_limit: 4 << 30,
            entry_count,
            sent_count: 3 * entry_count,
            level_micros,
            total_level_micros: level_micros,
            search_micros: 2 * level_micros,
            ..Observation::default()
        };
        let fill_memory = |observation| Observation {
            stored_bytes: 2 << 30,
            ..observation
        };
        let keyed = Observation {
            storage: Storage::SetsWithKey,
            ..observe_level(1, 50, 1_000_000)
        };
        let sequential = Observation {
            is_sequential: true,
            ..observe_level(0, 5000, 600)
        };
        let deep = Observation {
            level_count: 50_000,
            search_micros: 3_000_000,
            ..observe_level(0, 100, 10_000)
        };
        #[rustfmt::skip]
        let cases = [
            ("narrow levels", observe_level(0, 2500, 600), 0),
            (
                "few states have many successors",
                Observation {
                    sent_count: 9600,
                    ..observe_level(0, 4, 600)
                },
                1,
            ),
            ("a wide level", observe_level(0, 5000, 600), 1),
            ("on a single thread", sequential, 0),
            ("whose memory begins to fill", Observation { stored_bytes: 400 << 20, ..sequential }, 1),
            ("expensive states", observe_level(0, 100, 5000), 1),
            ("a single expensive state", observe_level(0, 1, 5000), 0),
            ("one shard fills the memory", fill_memory(observe_level(0, 100, 20)), 1),
            ("a slow round of a deep search", deep, 0),
            ("a deep search in half of the memory", fill_memory(deep), 0),
            ("a deep search that must spill", Observation { stored_bytes: 3 << 30, level_count: 4000, ..deep }, 1),
            ("one that is too deep to spill", Observation { stored_bytes: 3 << 30, ..deep }, 0),
            ("wider levels, with other members", fill_memory(Observation { entry_count: 9000, ..deep }), 1),
            ("and without", fill_memory(Observation { entry_count: 9000, member_count: 1, ..deep }), 0),
            ("a deep search that is slow throughout", Observation { level_count: 1000, ..deep }, 1),
            ("a short level", observe_level(1, 100_000, 10_000), 1),
            ("a longer one", observe_level(1, 100_000, 30_000), 16),
            ("a very long one", observe_level(1, 100_000, 2_000_000), 400),
            ("entries for every member", observe_level(1, 200_000, 30_000), usize::MAX),
            ("levels are narrow again", observe_level(16, 100, 300), 0),
            ("one member suffices again", observe_level(16, 5000, 500), 1),
            ("but they do not fit on one", fill_memory(observe_level(16, 100, 300)), 16),
            ("sets with a key", keyed, usize::MAX),
            ("younger ones", Observation { search_micros: 500_000, ..keyed }, 1),
            ("shrinking ones", Observation { sent_count: 10, ..keyed }, 1),
            ("beside one large member", Observation { thread_ratio: 2, ..keyed }, 1),
            ("sets without a key", Observation { storage: Storage::SetsWithoutKey, ..keyed }, 1),
        ];
        for (name, observation, expected) in cases {
            assert_eq!(select_width(observation), expected, "{name}");
        }
    }
}
