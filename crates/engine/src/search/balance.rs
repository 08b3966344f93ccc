//! Decides which members a search uses, when shards split or move, and when members steal.

use std::collections::BTreeSet;

use fleetcheck_model::memory_shares;
use serde::{Deserialize, Serialize};

use super::forecast::estimate_growth;
use super::ledger::Ledger;
use super::load::{Costs, Effort, Load};
use super::placement::{Capacity, compute_weights};
use super::step::MeasureShardsStep;
use crate::Tuning;

const DEFAULT_REBALANCE_THRESHOLD: u64 = 500_000;
const MAX_EXCESS_PERCENTAGE: u64 = 12;
/// Speed raises a member's share by at most this. Together with `MAX_EXCESS_PERCENTAGE`, the
/// fullest member then stays within 1.25 times its share by capacity. A larger bonus turned the fast
/// members into stragglers; see `journal/design/flat-scale-out.md`.
const MAX_SPEED_BONUS: f64 = 1.1;
/// The members' speeds are known once the average one has explored for this long.
const MIN_TIMED_MICROS: u64 = 60_000;
/// Shards move for the speeds alone only once the slowest has explored for this long.
const MIN_STRAGGLER_MICROS: u64 = 400_000;
/// The share of its time for which the average member waits however the shards are sized, and
/// its increase with each doubling of the members: the slowest of many is slower by chance alone.
const UNAVOIDABLE_WAIT_SHARE: f64 = 0.15;
const WAIT_SHARE_PER_DOUBLING: f64 = 0.03;
/// Resizing shards costs this share of exploring all stored entries.
const RESIZING_COST: f64 = 0.05;
/// Shards move to idle members only if the rest of the search is this large, relative to the ledger.
pub const MIN_GROWTH_FOR_MOVES: f64 = 0.05;
const MIN_GROWTH_FOR_SPLITS: f64 = 0.5;
/// Speeds are noisy, so shards are resized again only once the search has grown by this factor, or for
/// this gain.
const RESIZING_GROWTH_FACTOR: u64 = 5;
const URGENT_RESIZING_GAIN: f64 = 0.3;
/// Cores differ in cost so much that fewer than these per member say nothing about its speed.
const MIN_TIMED_CORE_COUNT: u64 = 10_000;
/// Stealing must save a victim this share of an expansion. With less it stays the straggler, while the
/// thieves add work; see `journal/design/flat-scale-out.md`.
const MIN_STEALING_GAIN: f64 = 0.35;
const MIN_STEALING_GAIN_MICROS: u64 = 20_000;
/// In a shorter level, the round trips of the thieves take longer than the work.
const MIN_STEALING_LEVEL_MICROS: u64 = 20_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Balancer {
    /// Of every member, in use or not.
    pub capacities: Vec<Capacity>,
    /// 0 for the members that are not in use.
    pub weights: Vec<u64>,
    total_weight: u64,
    pub used_count: u64,
    /// The search must grow by a quarter between two attempts to rebalance.
    entries_at_last_attempt: u64,
    /// The next measurement sizes the shards by the members' speeds.
    has_straggler: bool,
    /// Those of the last measurement or sample, until they are adopted.
    efforts: Vec<(u32, Effort)>,
    /// Per member, its share by speed divided by its share by capacity.
    pub speed_factors: Vec<f64>,
    pub fastest_member: u32,
    /// Of the search since it was last moved.
    pub costs: Costs,
}

impl Balancer {
    /// Takes the capacity and the speed factor of each member.
    pub fn new(members: impl IntoIterator<Item = (Capacity, f64)>) -> Self {
        let (capacities, mut speed_factors): (_, Vec<_>) = members.into_iter().unzip();
        let mean = speed_factors.iter().sum::<f64>() / speed_factors.len() as f64;
        speed_factors.iter_mut().for_each(|factor| *factor /= mean);
        Self {
            capacities,
            speed_factors,
            ..Self::default()
        }
    }

    /// Whether `member` is known to be slower than its capacity suggests. Some member never is.
    pub fn is_slow(&self, member: usize) -> bool {
        (self.speed_factors.get(member)).is_some_and(|&factor| factor < 0.99)
    }

    pub fn has_spare_member(&self) -> bool {
        (self.used_count as usize) < self.capacities.len()
    }

    /// Uses `width` members, or more if the `owners` of shards are more. Returns the capacities in
    /// use.
    pub fn select_members(&mut self, width: usize, owners: BTreeSet<usize>) -> Vec<Capacity> {
        let others = (0..self.capacities.len()).filter(|member| !owners.contains(member));
        let others = Vec::from_iter(others.take(width.max(1).saturating_sub(owners.len())));
        let mut capacities = vec![Capacity::default(); self.capacities.len()];
        self.used_count = 0;
        for member in owners.iter().copied().chain(others) {
            capacities[member] = self.capacities[member];
            self.used_count += 1;
        }
        self.set_weights(&capacities);
        capacities
    }

    pub fn set_speed_factors(&mut self, factors: Vec<f64>) {
        self.speed_factors = factors;
        self.set_weights(&self.list_used_capacities());
    }

    fn set_weights(&mut self, used_capacities: &[Capacity]) {
        self.weights = compute_weights(used_capacities);
        for (weight, factor) in self.weights.iter_mut().zip(&self.speed_factors) {
            *weight = (*weight as f64 * factor).ceil() as u64;
        }
        self.total_weight = self.weights.iter().sum();
    }

    fn list_used_capacities(&self) -> Vec<Capacity> {
        let members = self.capacities.iter().zip(&self.weights);
        Vec::from_iter(members.map(|(&capacity, &weight)| match weight {
            0 => Capacity::default(),
            _ => capacity,
        }))
    }

    /// Compares a member's shards with its share of the `total` entries of the closed levels. The
    /// shards also hold `open_count` entries of the current level.
    pub fn measure_load(
        &self,
        member: usize,
        shard_sizes: &[u64],
        open_count: u64,
        total: u64,
    ) -> Load {
        let share = u128::from(total) * u128::from(self.weights[member]);
        let share = (share / u128::from(self.total_weight)) as u64;
        let owned: u64 = shard_sizes.iter().sum();
        let largest = shard_sizes.iter().copied().max().unwrap_or(0);
        let thread_count = u64::from(self.capacities[member].thread_count);
        let is_oversized = largest * (2 * thread_count).max(4) > owned && shard_sizes.len() > 1;
        let owned = owned.saturating_sub(open_count);
        Load {
            excess: owned.saturating_sub(share),
            excess_percentage: 100 * owned.saturating_sub(share) / share.max(1),
            shortfall: (share / 2).saturating_sub(owned),
            oversized_shard: if is_oversized { largest } else { 0 },
            ..Load::default()
        }
    }

    fn iterate_used_capacities(&self) -> impl Iterator<Item = &Capacity> {
        let members = self.capacities.iter().zip(&self.weights);
        members.filter_map(|(capacity, &weight)| (weight > 0).then_some(capacity))
    }

    /// Whether the members should have equal shares of the stored entries, instead of the work.
    pub fn is_memory_scarce(&self, load: Load, ledger: &Ledger, tuning: &Tuning) -> bool {
        let limit = self
            .iterate_used_capacities()
            .map(|it| it.memory_limit)
            .sum();
        let final_bytes = load.stored_bytes as f64 * (1.0 + estimate_growth(ledger));
        tuning.rebalance_threshold.is_some()
            || load.stored_bytes > memory_shares::REBALANCING.compute_bytes(limit)
                && final_bytes as u64 > memory_shares::FINAL_REBALANCING.compute_bytes(limit)
    }

    /// Returns the measurement of a move of shards, if they should move now. If commits
    /// `are_planning` the moves, it only splits shards that are too large.
    pub fn request_measurement(
        &mut self,
        load: Load,
        ledger: &Ledger,
        are_planning: bool,
        tuning: &Tuning,
    ) -> Option<MeasureShardsStep> {
        let (total, is_flat) = (ledger.entry_count, ledger.strategy.plan.is_none());
        let gain = self.estimate_resizing_gain(load);
        if total <= self.entries_at_last_attempt + self.entries_at_last_attempt / 4 {
            return None;
        }
        let thread_counts = self.iterate_used_capacities().map(|it| it.thread_count);
        let thread_count: u64 = thread_counts.map(u64::from).sum();
        let is_memory_scarce = self.is_memory_scarce(load, ledger, tuning);
        let has_straggler = !tuning.ignore_speeds
            && !are_planning
            && (is_flat || total > MIN_TIMED_CORE_COUNT * self.used_count)
            && gain * estimate_growth(ledger) > RESIZING_COST
            && (gain > URGENT_RESIZING_GAIN
                || total > RESIZING_GROWTH_FACTOR * self.entries_at_last_attempt);
        let threshold = (tuning.rebalance_threshold).unwrap_or(DEFAULT_REBALANCE_THRESHOLD);
        let is_overfull = load.excess_percentage > MAX_EXCESS_PERCENTAGE && load.excess > threshold;
        // A split transfers the whole shard, and saves time only if other threads can take its parts.
        let is_divisible = thread_count > self.used_count || is_overfull && self.used_count > 1;
        let is_split_profitable =
            is_memory_scarce || is_divisible && estimate_growth(ledger) > MIN_GROWTH_FOR_SPLITS;
        let is_uneven = is_overfull && is_memory_scarce
            || !are_planning && load.shortfall > threshold / 8
            || is_split_profitable && load.oversized_shard / 4 > threshold;
        // Members that join this late would cost more than they save, and no member fills up.
        let is_nearly_finished =
            tuning.rebalance_threshold.is_none() && estimate_growth(ledger) < MIN_GROWTH_FOR_MOVES;
        if !has_straggler && (!is_uneven || is_nearly_finished) {
            return None;
        }
        self.entries_at_last_attempt = total;
        self.has_straggler = has_straggler;
        // The newest levels predict the work of a shard better than all do.
        let (first_level, entry_count) = match ledger.levels.last() {
            Some(last) if is_flat && !is_memory_scarce => {
                (ledger.levels.len() - 1, last.entry_count)
            }
            _ => (0, total),
        };
        let part_count = if first_level > 0 { 6 } else { 12 } * thread_count;
        Some(MeasureShardsStep {
            part_size: (entry_count / part_count).max(1),
            first_level: first_level as u32,
            closes_next_level: is_flat,
        })
    }

    /// Returns the share of the time that shards in proportion to the members' speeds would save.
    fn estimate_resizing_gain(&self, load: Load) -> f64 {
        match load.total_effort_micros / self.used_count {
            ..MIN_TIMED_MICROS => 0.0,
            _ if load.max_effort_micros < MIN_STRAGGLER_MICROS => 0.0,
            mean_micros => {
                1.0 - mean_micros as f64 / load.max_effort_micros as f64
                    - UNAVOIDABLE_WAIT_SHARE
                    - WAIT_SHARE_PER_DOUBLING * f64::from(self.used_count.ilog2())
            }
        }
    }

    pub fn record_efforts(&mut self, efforts: Vec<(u32, Effort)>) {
        let get_rank = |(member, effort): &(u32, Effort)| {
            ((effort.entry_count << 16) / effort.micros.max(1), *member)
        };
        self.fastest_member = efforts.iter().map(get_rank).max().map_or(0, |rank| rank.1);
        self.efforts = efforts;
    }

    /// Scales the weights by the members' speeds, if a straggler caused the measurement.
    pub fn resize_shares(&mut self, tuning: &Tuning) {
        if std::mem::take(&mut self.has_straggler) {
            self.adopt_speeds(tuning);
            self.set_weights(&self.list_used_capacities());
        }
    }

    /// Lets the next weights follow the recorded efforts, if those are long enough.
    pub fn adopt_speeds(&mut self, tuning: &Tuning) {
        let efforts = std::mem::take(&mut self.efforts);
        let total_micros: u64 = efforts.iter().map(|(_, effort)| effort.micros).sum();
        if tuning.ignore_speeds || total_micros < MIN_TIMED_MICROS * self.used_count {
            return;
        }
        let weights = compute_weights(&self.list_used_capacities());
        // A member that explored too little to be timed counts as fast.
        let mut speeds = vec![f64::INFINITY; weights.len()];
        for (member, effort) in efforts {
            if effort.entry_count > 0 {
                speeds[member as usize] = effort.entry_count as f64 / effort.micros as f64;
            }
        }
        // The fastest come first, so that what exceeds their bonus goes to the slower ones.
        let mut members = Vec::from_iter((0..weights.len()).filter(|&member| weights[member] > 0));
        let get_relative_speed = |member: usize| speeds[member] / weights[member] as f64;
        members.sort_by(|&left, &right| {
            get_relative_speed(right).total_cmp(&get_relative_speed(left))
        });
        let mut remaining_weight = weights.iter().sum::<u64>() as f64;
        self.speed_factors = vec![1.0; weights.len()];
        for (index, &member) in members.iter().enumerate() {
            let remaining_speed: f64 = members[index..].iter().map(|&other| speeds[other]).sum();
            let weight = weights[member] as f64;
            // `min` ignores the NaN of an infinite speed.
            let scaled =
                (remaining_weight * speeds[member] / remaining_speed).min(MAX_SPEED_BONUS * weight);
            remaining_weight -= scaled;
            self.speed_factors[member] = scaled.max(1.0) / weight;
        }
    }

    /// Decides from the `load` of the previous level whether to steal.
    pub fn should_steal(&self, load: Load, tuning: &Tuning) -> bool {
        let mean_micros = load.total_unshared_micros / self.used_count;
        let is_profitable = self.costs.estimate_stealing_gain() > MIN_STEALING_GAIN
            && mean_micros > MIN_STEALING_LEVEL_MICROS
            && load.max_unshared_micros
                > mean_micros + (mean_micros / 3).max(MIN_STEALING_GAIN_MICROS);
        self.used_count > 1 && tuning.stealing.unwrap_or(is_profitable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::levels::Level;

    fn create_ledger(level_counts: &[u64]) -> Ledger {
        let levels = level_counts.iter().map(|&entry_count| Level {
            entry_count,
            ..Level::default()
        });
        Ledger {
            entry_count: level_counts.iter().sum(),
            levels: levels.collect(),
            ..Ledger::default()
        }
    }

    /// Returns the shares, relative to the mean, after levels of `level_counts` states in which
    /// the members took `seconds` for equal work.
    fn compute_shares(seconds: &[f64], level_counts: &[u64]) -> Vec<f64> {
        let capacity = Capacity {
            thread_count: 1,
            memory_limit: 1 << 30,
        };
        let mut balancer = Balancer::new(vec![(capacity, 1.0); seconds.len()]);
        balancer.select_members(usize::MAX, BTreeSet::new());
        let ledger = create_ledger(level_counts);
        let micros = seconds.iter().map(|seconds| (1e6 * seconds) as u64);
        let load = Load {
            max_effort_micros: micros.clone().max().unwrap(),
            total_effort_micros: micros.clone().sum(),
            ..Load::default()
        };
        if balancer
            .request_measurement(load, &ledger, false, &Tuning::default())
            .is_some()
        {
            let efforts = micros.map(|micros| Effort {
                entry_count: 1000,
                micros,
            });
            balancer.record_efforts(Vec::from_iter((0..).zip(efforts)));
            balancer.resize_shares(&Tuning::default());
        }
        let mean = balancer.total_weight as f64 / seconds.len() as f64;
        let shares = balancer
            .weights
            .iter()
            .map(|&weight| (100.0 * weight as f64 / mean).round() / 100.0);
        shares.collect()
    }

    #[test]
    fn a_straggler_gets_a_share_in_proportion_to_its_speed() {
        let mut seconds = [2.0; 8];
        seconds[3] = 4.0;
        let shares = compute_shares(&seconds, &[10, 20, 40]);
        assert_eq!([shares[0], shares[3]], [1.07, 0.53]);
    }

    #[test]
    fn the_survivors_of_an_epoch_keep_the_ratios_of_their_shares() {
        let capacity = Capacity {
            thread_count: 1,
            memory_limit: 1 << 30,
        };
        let mut balancer = Balancer::new([(capacity, 0.25), (capacity, 0.75)]);
        balancer.select_members(usize::MAX, BTreeSet::new());
        assert_eq!(balancer.weights, [512, 1536]);
        assert_eq!([0, 1].map(|member| balancer.is_slow(member)), [true, false]);
    }

    #[test]
    fn a_large_shard_splits_only_for_other_threads_and_while_the_search_grows() {
        let (growing, shrinking) = (&[10, 20, 40][..], &[1, 10, 40, 90, 120, 90, 40, 10][..]);
        for (thread_count, level_counts, is_split) in [
            (4, growing, true),
            (1, growing, false),
            (4, shrinking, false),
        ] {
            let memory_limit = 1 << 30;
            let mut balancer = Balancer::new([(
                Capacity {
                    thread_count,
                    memory_limit,
                },
                1.0,
            )]);
            balancer.select_members(1, BTreeSet::new());
            let load = Load {
                oversized_shard: 1 << 30,
                ..Load::default()
            };
            let step = balancer.request_measurement(
                load,
                &create_ledger(level_counts),
                false,
                &Tuning::default(),
            );
            assert_eq!(
                step.is_some(),
                is_split,
                "{thread_count} threads, {level_counts:?}"
            );
        }
    }

    #[test]
    fn fast_members_get_at_most_the_bonus() {
        let shares = compute_shares(&[1.0, 9.0, 1.0, 9.0], &[10, 20, 40]);
        assert_eq!(shares, [1.1, 0.9, 1.1, 0.9]);
    }

    #[test]
    fn shares_stay_in_a_short_or_nearly_finished_search() {
        assert_eq!(compute_shares(&[0.05, 0.2], &[10, 20, 40]), [1.0, 1.0]);
        let bell_curve = [1, 10, 40, 90, 120, 90, 40, 10];
        assert_eq!(compute_shares(&[1.0, 4.0], &bell_curve), [1.0, 1.0]);
    }
}
