//! What the members do in one round, and what they report.
//!
//! Each node has two working sets. The *region* holds the states that a path may use. Its subset
//! *open* holds those that are not yet known to reach a target.

use fleetcheck_model::{PredicateId, StepPredicateId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Operation {
    /// Sends the reachable states to the owners of their nodes.
    #[default]
    Distribute,
    /// Creates the nodes, edges and replicas, and counts the states.
    Link,
    /// Makes the region the states that satisfy `predicates`. With `saves_cycles`, the previous
    /// region becomes [`Scope::Cycles`].
    Restrict {
        predicates: Vec<PredicateId>,
        saves_cycles: bool,
    },
    /// Opens the states of the region that do not meet `target`.
    Open { target: Target, steps: Steps },
    /// Removes from open the states with a successor in the region that is not open. It is repeated
    /// until no member sends an update.
    Close { steps: Steps, is_first: bool },
    /// Removes the open states from the region; with `fairness`, only those that enable it.
    Remove { fairness: Option<usize> },
    /// Removes the states without a successor in the region, unless they `may_stutter` and enable
    /// no fairness constraint. It is repeated like `Close`.
    Trim {
        steps: Steps,
        may_stutter: bool,
        is_first: bool,
    },
    /// Reports whether a state of the region meets `target`.
    Test { target: Target },
    /// Visits one level of a breadth-first search, which starts anew if it has `sources`.
    Visit {
        sources: Option<Sources>,
        search: Search,
    },
    /// Finds the least state of `level` with the successor `state`.
    FindPredecessor {
        level: usize,
        state: Vec<u64>,
        search: Search,
    },
}

/// The steps that a path may take.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Steps {
    /// Whether a fixpoint follows only the steps that may lie on a cycle.
    pub is_cyclic: bool,
    pub forbidden: Option<StepPredicateId>,
}

/// A class of steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// The steps that take a fairness constraint.
    Fairness(usize),
    Predicate(StepPredicateId),
}

/// A condition on a state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    Any,
    State(Vec<u64>),
    /// The condition of a liveness instance holds.
    Goal(usize),
    Predicate(PredicateId),
    /// It has a step of the action into the scope.
    Takes(Action),
    /// It disables the fairness constraint, or takes it into the scope.
    Satisfies(usize),
    Open,
    /// It is in the region, is not open, and satisfies the predicate.
    Closed(Option<PredicateId>),
    Cycles,
}

/// The states that a path may use.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Scope {
    All,
    Region,
    /// The result of the fairness fixpoint: every state in it has a fair path that stays in it.
    Cycles,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sources {
    StartStates,
    States(Vec<Vec<u64>>),
}

/// The parameters of a breadth-first search.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    pub scope: Scope,
    /// The search follows steps that are not cyclic too.
    pub steps: Steps,
    pub target: Target,
    /// Whether a state is reported as the representative of its orbit.
    pub is_symmetric: bool,
}

/// The result of a round. Merging is associative and commutative.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The states of the nodes, after [`Operation::Link`].
    pub state_count: u128,
    /// Whether the set that the operation changes, tests or visits is not empty.
    pub has_states: bool,
    /// Whether the region has shrunk.
    pub has_removed: bool,
    /// After [`Operation::Open`]: whether a state enables the fairness constraint.
    pub is_enabled: bool,
    /// After [`Operation::Open`]: whether a state takes the action.
    pub is_taken: bool,
    /// After [`Operation::Link`] in the layered space: the highest layer that each fairness
    /// constraint reads.
    pub fairness_depths: Vec<usize>,
    /// A deterministic measure of the time spent on sets.
    pub work: u64,
    pub least_state: Option<Vec<u64>>,
}

impl Report {
    pub fn merge(&mut self, other: Self) {
        self.state_count = self.state_count.saturating_add(other.state_count);
        self.fairness_depths = std::mem::take(&mut self.fairness_depths).max(other.fairness_depths);
        self.work = self.work.saturating_add(other.work);
        self.has_states |= other.has_states;
        self.has_removed |= other.has_removed;
        self.is_enabled |= other.is_enabled;
        self.is_taken |= other.is_taken;
        self.least_state = self
            .least_state
            .take()
            .into_iter()
            .chain(other.least_state)
            .min();
    }
}
