//! What the expansion of states reveals besides their successors.

use std::collections::BTreeSet;

use fleetcheck_liveness::OrbitFallback;
use fleetcheck_model::{Description, Expander};
use serde::{Deserialize, Serialize};

use super::weight::Weight;
use crate::{CountChecksum, ViolationKind};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// The orbits among the expanded states, times the space's weight divisor.
    pub state_weight: Weight,
    /// The concrete states with their digest, unless the space counts them in the audit.
    pub concrete: CountChecksum,
    /// The most successors of one state, if entries have origins.
    pub max_successor_count: u64,
    pub statistics: Statistics,
    pub violation: Option<Candidate>,
    /// Replaces `violation` if a level on sets has too many violating states to enumerate.
    pub fallback: OrbitFallback<(Priority, Vec<u64>), Candidate>,
}

impl Findings {
    /// Creates findings with a counter for each rule and cover.
    pub fn new(description: &Description) -> Self {
        let statistics = Statistics {
            rule_weights: vec![Weight::default(); description.rules.len()],
            covers: vec![0; description.covers.len()],
            remarks: BTreeSet::new(),
            learned_remarks: BTreeSet::new(),
        };
        Self {
            statistics,
            ..Self::default()
        }
    }

    #[cold]
    pub fn record_violation(
        &mut self,
        priority: Priority,
        kind: ViolationKind,
        state: &[u64],
        expander: &mut dyn Expander,
    ) {
        let (rank, state) =
            (expander.find_least_image(state, None)).unwrap_or_else(|| (0, state.to_vec()));
        let candidate = Candidate {
            priority,
            rank,
            state,
            kind,
        };
        keep_least(&mut self.violation, Some(candidate));
    }

    /// Moves the contents of `other` into `self`. The covers and the remarks stay in `other` too, because
    /// a memoized evaluation reports them only once, and the round may be lost.
    pub fn drain_from(&mut self, other: &mut Self) {
        self.state_weight += std::mem::take(&mut other.state_weight);
        self.concrete += std::mem::take(&mut other.concrete);
        let successor_count = std::mem::take(&mut other.max_successor_count);
        self.max_successor_count = self.max_successor_count.max(successor_count);
        self.statistics.merge(&other.statistics);
        other.statistics.rule_weights.fill(Weight::default());
        keep_least(&mut self.violation, other.violation.take());
        self.fallback.merge(std::mem::take(&mut other.fallback));
    }
}

pub fn keep_least<T: Ord>(least: &mut Option<T>, other: Option<T>) {
    *least = least.take().into_iter().chain(other).min();
}

/// A violation in a level. The least one is reported.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Candidate {
    pub priority: Priority,
    /// See [`Expander::compute_rank`].
    pub rank: i64,
    /// A representative under symmetry.
    pub state: Vec<u64>,
    pub kind: ViolationKind,
}

/// Properties rank by declaration. A failing rule adds a step to the schedule, so it comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    Property { declaration: u32 },
    PropertyFailed,
    Deadlock,
    StepFailed,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    /// The firings of each rule, times the space's weight divisor.
    pub rule_weights: Vec<Weight>,
    pub covers: Vec<u8>,
    /// See [`Expander::take_remarks`](fleetcheck_model::Expander::take_remarks).
    pub remarks: BTreeSet<String>,
    /// Those of a learner. A flat search may lack the ones that are not in `remarks`.
    pub learned_remarks: BTreeSet<String>,
}

impl Statistics {
    pub fn merge(&mut self, other: &Self) {
        let weights = &mut self.rule_weights;
        combine_elements(weights, &other.rule_weights, |a, b| *a += b);
        combine_elements(&mut self.covers, &other.covers, |a, b| *a |= b);
        self.remarks.extend(other.remarks.iter().cloned());
        (self.learned_remarks).extend(other.learned_remarks.iter().cloned());
    }

    pub fn sum_rule_weights(&self) -> Weight {
        self.rule_weights.iter().copied().sum()
    }
}

fn combine_elements<T: Copy + Default>(
    target: &mut Vec<T>,
    other: &[T],
    combine: impl Fn(&mut T, T),
) {
    target.resize(target.len().max(other.len()), T::default());
    for (target, &other) in target.iter_mut().zip(other) {
        combine(target, other);
    }
}
