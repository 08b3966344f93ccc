//! Selects the state through which a counterexample leads, so that no plan or cluster affects it.
//!
//! Under symmetry that is the least representative, which only an enumeration of the sets finds. Among
//! too many states it is the representative of the least state instead.

use std::ops::ControlFlow;

use fleetcheck_model::Canonicalizer;
use fleetcheck_sets::{SetContext, SetError, SetId};
use serde::{Deserialize, Serialize};

use crate::operation::merge_least;

/// Bounds the sum over all cores and members, which does not depend on how the states are divided.
const MAX_ENUMERATED_STATES: u128 = 1 << 24;

/// The selection among states that are too many to enumerate: the value with the least key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrbitFallback<K, V> {
    /// The concrete states from which one is selected.
    pub state_count: u128,
    pub least: Option<(K, V)>,
}

impl<K, V> Default for OrbitFallback<K, V> {
    fn default() -> Self {
        Self {
            state_count: 0,
            least: None,
        }
    }
}

impl<K: Ord, V: Ord> OrbitFallback<K, V> {
    pub fn add_states(&mut self, state_count: u128) {
        self.state_count = self.state_count.saturating_add(state_count);
    }

    pub fn merge(&mut self, other: Self) {
        self.add_states(other.state_count);
        merge_least(&mut self.least, other.least);
    }

    pub fn is_required(&self) -> bool {
        self.state_count > MAX_ENUMERATED_STATES
    }

    /// Returns the selected value, after all parts have been merged.
    pub fn select_value(self, enumerated: Option<V>) -> Option<V> {
        match self.is_required() {
            true => self.least.map(|(_, value)| value),
            false => enumerated,
        }
    }
}

/// The least of some states, after its [rank](fleetcheck_model::Expander::compute_rank).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeastState {
    enumerated: Option<(i64, Vec<u64>)>,
    fallback: OrbitFallback<Vec<u64>, Vec<u64>>,
}

impl LeastState {
    pub fn new(ranked_state: Option<(i64, Vec<u64>)>) -> Self {
        Self {
            enumerated: ranked_state,
            ..Self::default()
        }
    }

    /// Searches the non-empty `set`. `previous_count` is at most the sum of [`Self::get_state_count`]
    /// over the values with which the result will be merged.
    pub fn find_in_set(
        sets: &mut SetContext,
        (core, set): (&[u64], SetId),
        canonicalizer: Option<&dyn Canonicalizer>,
        previous_count: u128,
    ) -> Result<Self, SetError> {
        let (rank, least_state) = sets.find_least_ranked_state(core, set)?;
        let Some(canonicalizer) = canonicalizer else {
            return Ok(Self::new(Some((rank, least_state))));
        };
        let mut least = least_state.clone();
        canonicalizer.canonicalize_state(&mut least);
        let fallback = OrbitFallback {
            state_count: sets.count_states(set)?,
            least: Some((least_state, least.clone())),
        };
        if previous_count.saturating_add(fallback.state_count) <= MAX_ENUMERATED_STATES {
            let mut representative = least.clone();
            sets.visit_states(core, set, |state| {
                representative.copy_from_slice(state);
                canonicalizer.canonicalize_state(&mut representative);
                if representative < least {
                    least.copy_from_slice(&representative);
                }
                ControlFlow::Continue(())
            })?;
        }
        Ok(Self {
            enumerated: Some((rank, least)),
            fallback,
        })
    }

    pub fn merge(&mut self, other: Self) {
        merge_least(&mut self.enumerated, other.enumerated);
        self.fallback.merge(other.fallback);
    }

    pub fn has_state(&self) -> bool {
        self.enumerated.is_some()
    }

    /// Returns the number of states in the sets that were searched under symmetry.
    pub fn get_state_count(&self) -> u128 {
        self.fallback.state_count
    }

    pub fn into_state(self) -> Option<Vec<u64>> {
        (self.fallback).select_value(self.enumerated.map(|(_, state)| state))
    }
}
