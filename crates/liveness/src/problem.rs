//! The model of a check.

use std::sync::Arc;

use fleetcheck_model::{
    CancellationToken, Canonicalizer, CycleQuery, Description, MemoryTracker, Model, Obligation,
    Outcome, StateCondition, StepClass, StubbornSets,
};

use crate::{Error, Result};

/// What to check. Identical on every member.
#[derive(Clone)]
pub struct Problem {
    pub model: Arc<dyn Model>,
    /// The flat space then holds representatives, whose edges decide no cycle query: a cycle of
    /// orbits does not tell which rule instances it takes.
    pub canonicalizer: Option<Arc<dyn Canonicalizer>>,
    /// Whether every permutation fixes each cycle query. Then the states of an orbit have the same facts.
    pub has_fixed_queries: bool,
    /// The reduction under which the states were found. It must be `None` if there are cycle queries.
    pub stubborn_sets: Option<Arc<dyn StubbornSets>>,
    pub stop: CancellationToken,
    /// The run to which the caches of evaluators are charged.
    pub memory: Option<Arc<dyn MemoryTracker>>,
    pub planted_fault: Option<PlantedFault>,
}

/// Shows that tests notice a wrong fixpoint. Without the feature `planted-faults`, it has no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedFault {
    #[cfg(feature = "planted-faults")]
    WeakenFairness,
    /// The pruning decides a component that reaches an unexpanded state.
    #[cfg(feature = "planted-faults")]
    IgnoreUnexpandedStates,
    /// The pruning drops a component in which a strong obligation is due and not met, instead of the due states.
    #[cfg(feature = "planted-faults")]
    SkipRefinement,
    /// The pruning propagates no candidate within a component.
    #[cfg(feature = "planted-faults")]
    SkipPropagation,
    /// Many states of the pruning are ambiguous, which must not change a result.
    #[cfg(feature = "planted-faults")]
    ShortenTags,
    /// The same states share their facts.
    #[cfg(feature = "planted-faults")]
    IgnoreAmbiguity,
    /// The pruning follows the steps between representatives.
    #[cfg(feature = "planted-faults")]
    FollowOrbits,
}

impl Problem {
    pub fn get_description(&self) -> &Description {
        self.model.get_description()
    }

    pub fn has_cycle_queries(&self) -> bool {
        !self.get_description().cycle_queries.is_empty()
    }

    /// Returns the number of cycle queries that the pruning can decide.
    pub(crate) fn count_pruned_queries(&self) -> usize {
        self.get_description().cycle_queries.len() * usize::from(self.has_fixed_queries)
    }

    /// Returns the number of cycle queries that the edges of the flat space can decide.
    pub(crate) fn count_flat_queries(&self) -> usize {
        match self.canonicalizer {
            Some(_) => 0,
            None => self.get_description().cycle_queries.len(),
        }
    }

    /// Lists what every fair loop of `query` must do, beginning with the fairness constraints.
    pub(crate) fn list_obligations(&self, query: &CycleQuery) -> Vec<Obligation> {
        let fairness = self.get_description().fairness.iter().enumerate();
        let fairness = fairness.map(|(index, fairness)| Obligation {
            kind: match self.planted_fault {
                #[cfg(feature = "planted-faults")]
                Some(PlantedFault::WeakenFairness) => fleetcheck_model::FairnessKind::Weak,
                _ => fairness.kind,
            },
            due: (fairness.enabled)
                .map_or(StateCondition::Enabled(index), StateCondition::Predicate),
            action: Some((fairness.taken).map_or(StepClass::Fairness(index), StepClass::Predicate)),
        });
        fairness.chain(query.obligations.iter().cloned()).collect()
    }

    pub(crate) fn check_stop(&self) -> Result {
        match self.stop.is_cancelled() {
            true => Err(Error::Stopped),
            false => Ok(()),
        }
    }

    #[inline]
    pub(crate) fn canonicalize_state(&self, state: &mut [u64]) {
        if let Some(canonicalizer) = &self.canonicalizer {
            canonicalizer.canonicalize_state(state);
        }
    }

    pub(crate) fn list_start_states(&self) -> Result<Vec<Vec<u64>>> {
        let description = self.get_description();
        let (mut states, mut covers) = (Vec::new(), vec![0; description.covers.len()]);
        for index in 0..description.start_states.len() {
            self.check_stop()?;
            let mut state = vec![0; description.word_count];
            if self.model.run_start_state(index, &mut state, &mut covers) == Outcome::Fired {
                states.push(state);
            }
        }
        Ok(states)
    }
}
