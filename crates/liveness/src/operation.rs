//! What the members do in one round, and what they report.
//!
//! Each node has a set of states per [`Register`]. The *region* holds the states that a path may
//! use. Its subset *open* holds those that are not yet known to reach a target.

use fleetcheck_model::{FailureId, Obligation, StateCondition, StepClass, StepPredicateId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Register {
    /// The reachable states. It is empty in a replica, and if another node has the same core.
    States,
    Region,
    Open,
    /// The states in the levels of the running path search.
    Visited,
    /// The candidates for its next level.
    Received,
    /// The result of the fairness fixpoint: every state in it has a fair path that stays in it.
    Cycles,
    /// The states from which a behaviour matches the running query from this stage on.
    Stage(usize),
}

impl Register {
    #[inline]
    pub(crate) fn get_index(self) -> usize {
        match self {
            Self::States => 0,
            Self::Region => 1,
            Self::Open => 2,
            Self::Visited => 3,
            Self::Received => 4,
            Self::Cycles => 5,
            Self::Stage(stage) => 6 + stage,
        }
    }
}

/// A round runs a list of these. Replicas get the region and the open states between rounds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// Creates the edges and replicas, and counts the states.
    Link,
    /// Makes the region the states of `scope` that satisfy `condition`, and those of `included`.
    /// The regions of the replicas are empty for the rest of the round.
    Restrict {
        scope: Register,
        condition: StateCondition,
        included: Option<Register>,
    },
    /// Copies the region, of the replicas too.
    Save(Register),
    /// Opens the states of the region that do not meet `target`.
    Open { target: Target, steps: Steps },
    /// Removes from open the states with a successor in the region that is not open. It is repeated
    /// until no member sends an update.
    Close { steps: Steps, is_first: bool },
    /// Removes the open states that satisfy the condition from the region.
    Remove(StateCondition),
    /// Removes the states without a successor in the region that satisfy `must_move`. It is
    /// repeated like `Close`.
    Trim {
        steps: Steps,
        must_move: StateCondition,
        is_first: bool,
    },
    /// Runs the whole fairness fixpoint of the query with this index. No cyclic step may lead to a
    /// replica.
    Solve(usize),
    /// Visits one level of a breadth-first search, which starts anew if it has `sources`.
    Visit {
        sources: Option<Sources>,
        search: Search,
    },
    /// Finds the least state of `level`.
    FindLeastState { level: usize, search: Search },
    /// Finds the least state of `level` with the successor `state`.
    FindPredecessor {
        level: usize,
        state: Vec<u64>,
        search: Search,
    },
}

impl Operation {
    /// Makes the region the states of `scope`.
    pub(crate) fn load_register(scope: Register) -> Self {
        Self::Restrict {
            scope,
            condition: StateCondition::TRUE,
            included: None,
        }
    }

    /// Returns the register that [`Report::has_states`] tells about.
    pub(crate) fn get_result_register(&self) -> Register {
        match self {
            Self::Open { .. } | Self::Close { .. } => Register::Open,
            _ => Register::Region,
        }
    }

    pub(crate) fn start_closure(steps: &Steps) -> Self {
        Self::Close {
            steps: steps.clone(),
            is_first: true,
        }
    }
}

/// The steps that a path may take.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Steps {
    /// Whether a fixpoint follows only the steps that may lie on a cycle.
    pub is_cyclic: bool,
    pub forbidden: Vec<StepPredicateId>,
}

/// A condition on a state. The register of a target is where its steps must lead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    State(Vec<u64>),
    /// The condition of a liveness instance holds.
    Goal(usize),
    In(Register),
    /// It has a step that belongs to all of the classes.
    Takes(Vec<StepClass>, Register),
    /// The obligation is not due in it, or it has a step of its action.
    Satisfies(Obligation, Register),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sources {
    StartStates,
    States(Vec<Vec<u64>>),
}

/// The parameters of a breadth-first search.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    /// The states that a path may use.
    pub scope: Register,
    /// The search follows steps that are not cyclic too.
    pub steps: Steps,
    pub target: Target,
    /// Whether a state is reported as the representative of its orbit.
    pub is_symmetric: bool,
}

/// What [`Operation::Link`] finds out about the graph.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GraphReport {
    pub state_count: u128,
    /// Whether a cyclic step changes the core.
    pub(crate) has_cyclic_edges: bool,
    /// Whether one leads to another member.
    pub has_remote_cyclic_edges: bool,
    /// The least failure of a step predicate.
    pub failure: Option<FailureId>,
    /// In the layered space: the highest layer that each fairness constraint reads.
    pub fairness_depths: Vec<usize>,
}

/// The result of the last operation of a round. Merging is associative and commutative.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub graph: GraphReport,
    /// Whether the set that the operation changes or visits is not empty.
    pub has_states: bool,
    /// Whether the region has shrunk.
    pub has_removed: bool,
    /// After [`Operation::Open`]: whether the obligation is due in a state.
    pub is_due: bool,
    /// After [`Operation::Open`]: whether such a state takes its action.
    pub is_taken: bool,
    /// A deterministic measure of the time spent on sets.
    pub work: u64,
    pub least_state: crate::LeastState,
}

pub(crate) fn merge_least<T: Ord>(least: &mut Option<T>, other: Option<T>) {
    *least = least.take().into_iter().chain(other).min();
}

impl Report {
    pub fn merge(&mut self, other: Self) {
        let graph = &mut self.graph;
        graph.state_count = graph.state_count.saturating_add(other.graph.state_count);
        graph.has_cyclic_edges |= other.graph.has_cyclic_edges;
        graph.has_remote_cyclic_edges |= other.graph.has_remote_cyclic_edges;
        merge_least(&mut graph.failure, other.graph.failure);
        graph.fairness_depths =
            std::mem::take(&mut graph.fairness_depths).max(other.graph.fairness_depths);
        self.work = self.work.saturating_add(other.work);
        self.has_states |= other.has_states;
        self.has_removed |= other.has_removed;
        self.is_due |= other.is_due;
        self.is_taken |= other.is_taken;
        self.least_state.merge(other.least_state);
    }
}
