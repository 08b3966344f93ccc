//! Decides when a search widens, when shards split or move, and when members steal.

use serde::{Deserialize, Serialize};

use super::placement::{Capacity, compute_weights};
use super::report::Load;
use crate::Tuning;

/// Below this, a level is cheaper on one thread than with a barrier.
const MIN_WIDE_LEVEL: u64 = 4096;
const WIDE_LEVEL_PER_MEMBER: u64 = 256;
const DEFAULT_REBALANCE_THRESHOLD: u64 = 500_000;
const MAX_EXCESS_PERCENTAGE: u64 = 12;
/// A stolen state crosses the network twice. That pays only if expanding it costs more.
const MIN_STEALING_NANOS_PER_STATE: u64 = 1000;
const MIN_STEALING_GAIN_MICROS: u64 = 20_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Balancer {
    pub capacities: Vec<Capacity>,
    pub weights: Vec<u64>,
    total_weight: u64,
    /// The search must grow by a quarter between two attempts to rebalance.
    states_at_last_attempt: u64,
}

impl Balancer {
    pub fn new(capacities: Vec<Capacity>) -> Self {
        let weights = compute_weights(&capacities);
        Self {
            total_weight: weights.iter().sum(),
            weights,
            capacities,
            states_at_last_attempt: 0,
        }
    }

    fn get_member_count(&self) -> u64 {
        self.capacities.len() as u64
    }

    pub fn is_level_wide(&self, state_count: u64, tuning: &Tuning) -> bool {
        let threshold = MIN_WIDE_LEVEL.max(WIDE_LEVEL_PER_MEMBER * self.get_member_count());
        state_count >= tuning.widening_threshold.unwrap_or(threshold)
    }

    /// Compares a member's shards with its share of the `total` states of the closed levels. The
    /// shards also hold `open_count` states of the current level.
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

    /// Returns the size of the pieces into which shards should be cut, if they should move now.
    pub fn request_pieces(&mut self, load: Load, total: u64, tuning: &Tuning) -> Option<u64> {
        let threshold = tuning
            .rebalance_threshold
            .unwrap_or(DEFAULT_REBALANCE_THRESHOLD);
        let is_uneven = load.excess_percentage > MAX_EXCESS_PERCENTAGE && load.excess > threshold
            || load.shortfall > threshold / 8
            || load.oversized_shard > 4 * threshold;
        let may_retry = total > self.states_at_last_attempt + self.states_at_last_attempt / 4;
        (is_uneven && may_retry).then(|| {
            self.states_at_last_attempt = total;
            let thread_count: u64 = self
                .capacities
                .iter()
                .map(|c| u64::from(c.thread_count))
                .sum();
            (total / (12 * thread_count)).max(1)
        })
    }

    /// Decides from the previous level, which had `state_count` states, whether to steal.
    pub fn should_steal(&self, load: Load, state_count: u64, tuning: &Tuning) -> bool {
        let mean_micros = load.total_busy_micros / self.get_member_count();
        let is_profitable = 1000 * load.total_busy_micros
            > MIN_STEALING_NANOS_PER_STATE * state_count
            && load.max_busy_micros > mean_micros + (mean_micros / 2).max(MIN_STEALING_GAIN_MICROS);
        self.get_member_count() > 1 && tuning.stealing.unwrap_or(is_profitable)
    }
}
