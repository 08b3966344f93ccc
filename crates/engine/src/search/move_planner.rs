//! Decides at each commit which shards should move, and how many of them now. See `journal/design/copies.md`.

use std::collections::{BTreeMap, BinaryHeap};

use serde::{Deserialize, Serialize};

use super::Search;
use super::balance::MIN_GROWTH_FOR_MOVES;
use super::forecast::estimate_growth;
use super::load::Effort;
use super::pieces::JOIN_PIECE_DIVISOR;
use super::position::WHOLE;
use super::shard_report::{ShardReport, ShardSize};
use super::step::LevelStep;
use crate::Tuning;

/// No shard moves for a smaller excess over a member's share, unless another lacks this much of its own.
const TOLERATED_EXCESS: f64 = 0.06;
const TOLERATED_DEFICIT: f64 = 0.25;
/// With more than these, as after a join, shards move at once.
const URGENT_EXCESS: f64 = 1.0;
const URGENT_DEFICIT: f64 = 0.7;
/// A round of moves delays the members by about this long.
const MOVE_NANOS: f64 = 1e8;
/// Among more members than this, one nearly always seems overloaded by chance. See `journal/design/fleet-throughput.md`.
const MAX_UNTHROTTLED_MEMBER_COUNT: u64 = 16;
/// So the next plan waits until the threads have worked this long for each entry that the last one moves.
/// Copying and loading an entry takes about a thirtieth of that.
const PAUSE_NANOS_PER_MOVED_ENTRY: f64 = 1e5;
/// After a move, ranking a level again takes this share of its time.
const RANKING_SHARE: f64 = 0.1;
/// Until a member has measured it, it needs this long to insert an entry of a cold shard into its visited set.
const DEFAULT_WARMING_NANOS: f64 = 80.0;
const MIN_WARMED_COUNT: u64 = 100_000;
/// A target takes the shards that it can load in its idle time of this many pieces.
const WARMING_PIECE_COUNT: f64 = 2.0;
/// Even a member with its full share waits for the others for this share of a piece.
const MIN_IDLE_SHARE: f64 = 0.1;
/// The speed of a member in one piece is noisy, so it has this weight in the estimate.
const PIECE_WEIGHT: f64 = 0.12;
/// The weight if the speed differs from the estimate by over 1.5 times. With over 4 times, it replaces the estimate.
const CHANGE_WEIGHT: f64 = 0.3;
/// The estimate for a member that finishes too early to be timed grows by this, up to 1.
const IDLE_SPEED_GROWTH: f64 = 1.2;
/// Speeds drift, and each move has to be loaded. So a member with the second share of the median speed has a full share
/// of the work, and only one below the first has a share in proportion to its speed.
const SLOW_SPEED_RANGE: (f64, f64) = (0.6, 0.88);
/// Unless most members have expanded for this long, one stall looks like a slow member.
const MIN_TIMED_MICROS: u64 = 50_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MovePlanner {
    /// The estimate of each member's share of the median speed.
    speeds: Vec<f64>,
    /// The time that an even load would have saved since it last was even.
    lost_nanos: f64,
    /// The time of the pieces that must pass before the next plan.
    pause_nanos: f64,
    /// Whether a target of moves lacks most of its share.
    has_idle_target: bool,
}

impl MovePlanner {
    /// Whether a commit of this epoch has timed the members.
    pub fn is_active(&self) -> bool {
        !self.speeds.is_empty()
    }

    pub fn has_idle_target(&self) -> bool {
        self.has_idle_target
    }

    /// Records a plan that moves `entries_per_thread`, counted over the threads of all members.
    fn pause_plans(&mut self, entries_per_thread: f64, member_count: u64) {
        if member_count > MAX_UNTHROTTLED_MEMBER_COUNT {
            self.pause_nanos += PAUSE_NANOS_PER_MOVED_ENTRY * entries_per_thread;
        }
    }

    /// Records a piece, and returns whether plans are still paused.
    fn advance_pause(&mut self, piece_nanos: f64) -> bool {
        self.pause_nanos = (self.pause_nanos - piece_nanos).max(0.0);
        self.pause_nanos > 0.0
    }
}

/// Updates the `estimates` of the members' shares of the median speed after a piece with `efforts`.
fn update_speeds(estimates: &mut [f64], efforts: &[(u32, Effort)], thread_counts: &[f64]) {
    let iterate_efforts = || efforts.iter().map(|it| it.1);
    let long_efforts = iterate_efforts().filter(|it| it.micros >= MIN_TIMED_MICROS);
    if 2 * long_efforts.count() <= efforts.len() {
        return;
    }
    let max_micros = iterate_efforts().map(|it| it.micros).max().unwrap_or(0);
    let max_count = iterate_efforts().map(|it| it.entry_count).max();
    let mut speeds = Vec::new();
    for &(member, effort) in efforts.iter().filter(|it| it.1.entry_count > 0) {
        let (member, estimate) = (member as usize, &mut estimates[member as usize]);
        // Fixed costs dominate the time of a member with few entries, so it counts as slow only if it is among the last.
        if 3 * effort.micros > 2 * max_micros || Some(2 * effort.entry_count) > max_count {
            let thread_micros = effort.micros.max(1) as f64 * thread_counts[member];
            speeds.push((member, effort.entry_count as f64 / thread_micros));
        } else {
            *estimate = estimate.max((*estimate * IDLE_SPEED_GROWTH).min(1.0));
        }
    }
    speeds.sort_by(|left, right| left.1.total_cmp(&right.1));
    let median = speeds.get(speeds.len() / 2).map_or(1.0, |it| it.1);
    for (member, speed) in speeds {
        let (estimate, share) = (&mut estimates[member], (speed / median).min(1.5));
        let weight = match (share / *estimate).max(*estimate / share) {
            ..1.5 => PIECE_WEIGHT,
            ..4.0 => CHANGE_WEIGHT,
            _ => 1.0,
        };
        *estimate += weight * (share - *estimate);
    }
}

/// Returns the factor by which a member's share of the median `speed` scales its share of the work.
fn compute_speed_factor(speed: f64, is_memory_scarce: bool) -> f64 {
    let (low, high) = SLOW_SPEED_RANGE;
    match speed <= low {
        true => speed,
        // A small gain of speed is not worth the memory of the faster members.
        false if is_memory_scarce => 1.0,
        false => (low + (1.0 - low) * (speed - low) / (high - low)).min(1.0),
    }
}

/// The work of each shard, and what each member should and does have.
#[derive(Clone)]
struct Loads {
    sizes: Vec<f64>,
    shares: Vec<f64>,
    deficits: Vec<f64>,
}

impl Loads {
    fn new(sizes: Vec<f64>, search: &Search) -> Self {
        let weights = &search.balancer.weights;
        let unit = sizes.iter().sum::<f64>() / weights.iter().sum::<u64>() as f64;
        let shares = Vec::from_iter(weights.iter().map(|&weight| unit * weight as f64));
        let mut deficits = shares.clone();
        for (shard, size) in search.map.shards.iter().zip(&sizes) {
            deficits[shard.owner as usize] -= size;
        }
        Self {
            sizes,
            shares,
            deficits,
        }
    }

    /// Returns the loads after the moves to `targets`.
    fn apply_moves(&self, search: &Search, targets: &BTreeMap<u32, u32>) -> Self {
        let mut loads = self.clone();
        for (&shard, &target) in targets {
            let size = self.sizes[shard as usize];
            loads.deficits[search.map.shards[shard as usize].owner as usize] += size;
            loads.deficits[target as usize] -= size;
        }
        loads
    }

    /// Returns the greatest excess of a member and the greatest deficit, as shares of what each should have.
    fn measure_imbalance(&self) -> (f64, f64) {
        let ratios = self
            .deficits
            .iter()
            .zip(&self.shares)
            .map(|(deficit, share)| deficit / share);
        ratios.fold((0.0, 0.0), |(excess, deficit), ratio| {
            (excess.max(-ratio), deficit.max(ratio))
        })
    }
}

/// Returns the targets that bring the deficits near 0. It takes the shards in `order`, and prefers the members
/// that hold the most of each.
fn select_targets(search: &Search, loads: &Loads, order: &[usize]) -> BTreeMap<u32, u32> {
    let (mut targets, mut deficits) = (BTreeMap::new(), loads.deficits.clone());
    for &member in search.moves.get_refusers() {
        deficits[member as usize] = deficits[member as usize].min(0.0);
    }
    // A member keeps a shard, so that its speed is measured again.
    let mut shard_counts = vec![0; deficits.len()];
    (search.map.shards.iter()).for_each(|shard| shard_counts[shard.owner as usize] += 1);
    let mut try_move = |deficits: &mut [f64], shard: usize, target: u32, min_deficit: f64| {
        let (size, owner) = (loads.sizes[shard], search.map.shards[shard].owner as usize);
        let (excess, deficit) = (-deficits[owner], deficits[target as usize]);
        let is_useful = size > 0.0
            && shard_counts[owner] > 1
            && 2.0 * excess > size
            && deficit > min_deficit * size
            && deficit + excess > 1.25 * size
            && !targets.contains_key(&(shard as u32));
        if is_useful {
            shard_counts[owner] -= 1;
            deficits[owner] += size;
            deficits[target as usize] -= size;
            targets.insert(shard as u32, target);
        }
    };
    for &shard in order {
        (search.moves.get_target(shard).iter())
            .for_each(|&it| try_move(&mut deficits, shard, it, 0.5));
    }
    for &shard in order {
        let assignment = &search.map.shards[shard];
        if deficits[assignment.owner as usize] < 0.0 {
            let holders =
                (search.ring).select_holders(assignment.range.start, assignment.owner, &[]);
            let holders = holders.full.into_iter().chain(holders.of_levels);
            holders.for_each(|holder| try_move(&mut deficits, shard, holder, 0.5));
        }
    }
    let get_key = |deficits: &[f64], member: u32| (deficits[member as usize] as i64, member);
    let mut receivers =
        BinaryHeap::from_iter((0..deficits.len() as u32).map(|it| get_key(&deficits, it)));
    for &shard in order {
        let mut receiver = receivers.peek_mut().expect("an epoch has a member");
        try_move(&mut deficits, shard, receiver.1, 0.0);
        *receiver = get_key(&deficits, receiver.1);
    }
    targets
}

impl Search {
    /// Whether the members report their shards in a commit. The work of a set says little about its next level.
    pub fn is_planning_moves(&self) -> bool {
        self.balancer.used_count > 1 && self.ledger.strategy.plan.is_none()
    }

    /// Gives the members that lack much of their share their targets at the start of an epoch, so that the first commit
    /// can move some shards. It takes [`RecoveredMap::work`](super::recovery::RecoveredMap::work).
    pub(super) fn plan_first_moves(&mut self, work: &[(u64, bool)]) {
        if !self.is_planning_moves() {
            return;
        }
        let mut loads = Loads::new(work.iter().map(|it| it.0 as f64).collect(), self);
        for (deficit, share) in loads.deficits.iter_mut().zip(&loads.shares) {
            if *deficit < URGENT_DEFICIT * share {
                *deficit = deficit.min(0.0);
            }
        }
        // The shards that have just been restored need not be loaded twice.
        let mut order = Vec::from_iter(0..work.len());
        order.sort_by_key(|&shard| !work[shard].1);
        self.moves.set_targets(select_targets(self, &loads, &order));
        self.move_planner.has_idle_target = !self.moves.is_empty();
    }

    /// Plans the moves after a commit. Returns those of the `ready_shards` that should move now.
    pub(super) fn plan_moves(
        &mut self,
        previous: LevelStep,
        report: ShardReport,
        mut ready_shards: Vec<u32>,
        tuning: &Tuning,
    ) -> Vec<u32> {
        let was_piece_short = std::mem::take(&mut self.move_planner.has_idle_target);
        if report.sizes.len() < self.map.shards.len() {
            return ready_shards;
        }
        let mut shards = vec![ShardSize::default(); self.map.shards.len()];
        (report.sizes.into_iter()).for_each(|(index, size)| shards[index as usize] = size);
        let capacities = &self.balancer.capacities;
        let thread_counts = Vec::from_iter(capacities.iter().map(|it| f64::from(it.thread_count)));
        let is_memory_scarce =
            (self.balancer).is_memory_scarce(self.pieces.load, &self.ledger, tuning);
        if !tuning.ignore_speeds {
            let speeds = &mut self.move_planner.speeds;
            if speeds.is_empty() {
                speeds.clone_from(&self.balancer.speed_factors);
            }
            update_speeds(speeds, &report.efforts, &thread_counts);
            let factors = (speeds.iter()).map(|&it| compute_speed_factor(it, is_memory_scarce));
            self.balancer.set_speed_factors(factors.collect());
        }
        let sizes = shards.iter().map(|shard| match is_memory_scarce {
            true => shard.entry_count as f64,
            false => shard.recent_entry_count as f64,
        });
        let loads = Loads::new(sizes.collect(), self);
        let (excess, deficit) = loads.measure_imbalance();
        let piece_micros = report.efforts.iter().map(|it| it.1.micros).max();
        let mut piece_nanos = 1000.0 * piece_micros.unwrap_or(0) as f64;
        tracing::debug!(
            excess,
            deficit,
            speed_factors = ?self.balancer.speed_factors,
            efforts = ?report.efforts,
            warming = ?report.warming,
            warming_count = shards.iter().filter(|it| it.is_warming).count(),
            "measured the shards"
        );
        // Thieves absorb most of an excess.
        let lost_share = match previous.is_stealing && !is_memory_scarce {
            true => excess * (1.0 - self.balancer.costs.estimate_stealing_gain()).min(1.0),
            false => excess,
        };
        let is_paused = self.move_planner.advance_pause(piece_nanos);
        let lost_nanos = &mut self.move_planner.lost_nanos;
        *lost_nanos =
            (*lost_nanos + (lost_share.min(1.0) - TOLERATED_EXCESS) * piece_nanos).max(0.0);
        let nanos_per_entry = match report.warming.entry_count {
            ..MIN_WARMED_COUNT => DEFAULT_WARMING_NANOS,
            count => 1000.0 * report.warming.micros as f64 / count as f64,
        };
        // The keys' shares of a level drift, so shards move only once the excess has cost as much as that will.
        let entry_count: u64 = shards.iter().map(|shard| shard.entry_count).sum();
        let warming_nanos =
            nanos_per_entry * entry_count as f64 / thread_counts.iter().sum::<f64>();
        let is_plan_due = tuning.ignore_speeds
            || !is_paused
                && (excess > URGENT_EXCESS
                    || deficit > URGENT_DEFICIT
                    || *lost_nanos > MOVE_NANOS + excess * warming_nanos);
        let is_due = is_plan_due || !self.moves.is_empty();
        let is_nearly_finished =
            !is_memory_scarce && estimate_growth(&self.ledger) < MIN_GROWTH_FOR_MOVES;
        if is_nearly_finished || !is_due || excess < TOLERATED_EXCESS && deficit < TOLERATED_DEFICIT
        {
            self.moves.set_targets(BTreeMap::new());
            return Vec::new();
        }
        if is_plan_due {
            *lost_nanos = 0.0;
        }
        // A shard that is still cold loses nothing by moving again.
        let mut order = Vec::from_iter(0..shards.len());
        order.sort_by_key(|&shard| !shards[shard].is_warming);
        let mut targets = select_targets(self, &loads, &order);
        // New targets would follow the noise of each piece, and the moves would never end.
        targets.retain(|&shard, target| {
            let previous = self.moves.get_target(shard as usize);
            is_plan_due || previous.is_some_and(|it| !is_paused || it == *target)
        });
        // The shards of the slowest member may be too large to move.
        let (next_excess, _) = loads.apply_moves(self, &targets).measure_imbalance();
        if excess - next_excess < TOLERATED_EXCESS / 2.0 && deficit < TOLERATED_DEFICIT {
            targets.clear();
        }
        let moved_count: u64 = (targets.iter())
            .filter(|&(&shard, &target)| self.moves.get_target(shard as usize) != Some(target))
            .map(|(&shard, _)| shards[shard as usize].entry_count)
            .sum();
        self.move_planner.pause_plans(
            moved_count as f64 / thread_counts.iter().sum::<f64>(),
            self.balancer.used_count,
        );
        ready_shards
            .retain(|&shard| targets.get(&shard).copied() == self.moves.get_target(shard as usize));
        self.moves.set_targets(targets);
        if tuning.ignore_speeds {
            return ready_shards;
        }
        // Each target takes as many shards as it can warm while it would wait for the others.
        if self.needs_new_ranking(previous) {
            let remaining_share = 1.0 - f64::from(previous.to) / f64::from(WHOLE);
            if previous.to < WHOLE && excess * remaining_share < RANKING_SHARE {
                return Vec::new();
            }
            piece_nanos *= f64::from(WHOLE) / f64::from((previous.to - previous.from).max(1));
        }
        if was_piece_short {
            piece_nanos *= JOIN_PIECE_DIVISOR as f64;
        }
        // A shard must be warm when its level closes.
        if previous.to < WHOLE {
            piece_nanos *= WARMING_PIECE_COUNT;
        }
        let idle_shares =
            (loads.deficits.iter().zip(&loads.shares)).map(|(deficit, share)| deficit / share);
        let mut budgets =
            Vec::from_iter(idle_shares.map(|share| (share + MIN_IDLE_SHARE) * piece_nanos));
        let compute_cost = |shard: usize, member: usize| {
            shards[shard].entry_count as f64 * nanos_per_entry / thread_counts[member]
        };
        for shard in (0..shards.len()).filter(|&shard| shards[shard].is_warming) {
            let owner = self.map.shards[shard].owner as usize;
            budgets[owner] -= compute_cost(shard, owner);
        }
        ready_shards.sort_by_key(|&shard| (!shards[shard as usize].is_warming, shard));
        ready_shards.retain(|&shard| {
            let (shard, owner) = (
                shard as usize,
                self.map.shards[shard as usize].owner as usize,
            );
            let target = self.moves.get_target(shard).expect("it is ready") as usize;
            // All wait for an owner with twice its share for longer than for a cold shard.
            let has_time = budgets[target] > 0.0
                || -loads.deficits[owner] > URGENT_EXCESS * loads.shares[owner];
            budgets[target] -= compute_cost(shard, target)
                + piece_nanos * loads.sizes[shard] / loads.shares[target];
            has_time
        });
        // Further short pieces follow while the first chains are still being copied.
        self.move_planner.has_idle_target = was_piece_short
            && ready_shards.is_empty()
            && deficit > URGENT_DEFICIT
            && !self.moves.is_empty();
        ready_shards
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the estimates after `piece_count` pieces, in which members of `speeds` have shares by their estimates.
    fn simulate_pieces(mut estimates: Vec<f64>, speeds: &[f64], piece_count: usize) -> Vec<f64> {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..piece_count {
            let factors = estimates.iter().map(|&it| compute_speed_factor(it, false));
            let efforts = factors.zip(speeds).map(|(factor, speed)| Effort {
                entry_count: (1e6 * factor) as u64,
                micros: (1e6 * factor / speed * (0.9 + 0.2 * random.f64())) as u64,
            });
            let efforts = Vec::from_iter((0..).zip(efforts));
            update_speeds(&mut estimates, &efforts, &vec![1.0; speeds.len()]);
        }
        estimates
    }

    #[test]
    fn the_fixed_costs_of_a_first_small_share_do_not_count_as_slowness() {
        let create_effort = |entry_count, micros| Effort {
            entry_count,
            micros,
        };
        let estimate_speed = |micros| {
            let mut efforts = Vec::from_iter((0..8).zip([create_effort(150_000, 500_000); 8]));
            efforts[0].1 = create_effort(6000, micros);
            let mut estimates = vec![1.0; 8];
            update_speeds(&mut estimates, &efforts, &[1.0; 8]);
            estimates[0]
        };
        assert_eq!(estimate_speed(200_000), 1.0);
        assert!(estimate_speed(600_000) < 0.1);
    }

    #[test]
    fn only_many_members_pause_their_plans_and_in_proportion_to_the_moved_entries() {
        let count_paused_pieces = |entries_per_thread, member_count| {
            let mut planner = MovePlanner::default();
            planner.pause_plans(entries_per_thread, member_count);
            (0..).take_while(|_| planner.advance_pause(1e9)).count()
        };
        assert_eq!(count_paused_pieces(1e6, 8), 0);
        assert_eq!(count_paused_pieces(1e5, 128), 9);
        assert_eq!(count_paused_pieces(1e6, 128), 99);
    }

    #[test]
    fn shares_follow_lasting_differences_of_speed_but_not_noise() {
        let speeds = [1.0, 0.75, 0.5, 0.1, 1.0, 1.0, 1.0, 1.0];
        assert!(simulate_pieces(vec![1.0; 8], &speeds, 1)[3] < 0.12);
        let estimates = simulate_pieces(vec![1.0; 8], &speeds, 30);
        for (&estimate, speed) in estimates.iter().zip(speeds) {
            let factor = compute_speed_factor(estimate, false);
            let is_close = (0.9..1.2).contains(&(factor / speed));
            assert!(factor == speed || is_close && speed < 1.0, "{estimates:?}");
        }
        let recovered = simulate_pieces(estimates, &[1.0; 8], 30);
        let has_full_share = |&speed: &f64| compute_speed_factor(speed, false) == 1.0;
        assert!(recovered.iter().all(has_full_share), "{recovered:?}");
    }
}
