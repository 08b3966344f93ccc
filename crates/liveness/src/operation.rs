//! What the members do in one round, and what they report.
//!
//! Each node has a set of states per [`Register`]. The *region* holds the states that a path may
//! use. Its subset *open* holds those that are not yet known to reach a target.

use std::ops::Range;

use fleetcheck_model::{FailureId, Obligation, StateCondition, StepClass, StepPredicateId};
use serde::{Deserialize, Serialize};

use crate::Problem;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Register {
    /// The reachable states. It is empty in a replica, and if another node has the same core.
    States,
    /// A superset of the states that reach a fair cycle of the query with this index by steps of its suffix. It is only read.
    Candidates(usize),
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
            Self::States | Self::Candidates(_) => 0,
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
    /// Only in the flat space.
    Prune(PruningOperation),
    /// Replaces the edges and replicas, and counts the states.
    Link(LinkScope),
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

/// One round of a pass of the pruning. `members` are those that have states.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PruningOperation {
    /// Counts the states, and tells whether a table of facts exists or fits.
    Survey {
        first_property: usize,
        state_count: u128,
    },
    /// Adds a part of the own states to all tables.
    InsertStates {
        piece: usize,
        piece_count: usize,
        members: Vec<u32>,
    },
    /// Gives the table that `sender` has from an earlier epoch to the members that lack one.
    CopyFacts { sender: u32, receivers: Vec<u32> },
    /// Decides the states of the remaining blocks from `min_position` on.
    DecideStates {
        min_position: u64,
        members: Vec<u32>,
    },
    /// Receives the last facts, and tests the start states.
    Finish,
}

/// What the decided states of a pass have shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PruningFindings {
    /// The bits of the queries with a candidate that satisfies their entry condition.
    pub entered_queries: u16,
    /// A state does not reach a state that satisfies all goals of a group.
    pub misses_goals: bool,
    pub is_abandoned: bool,
}

/// The work of the pruning.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PruningCounts {
    /// A state counts once for each task that has expanded it.
    pub expanded_count: u64,
    /// The decided components with several states.
    pub component_count: u64,
    /// The expanded states that a decomposition has left undecided, because they reach an unexpanded one.
    pub postponed_count: u64,
    /// The insertions that have met their tag.
    pub ambiguous_count: u64,
    /// The tasks whose undecided states have exceeded their memory.
    pub overflow_count: u64,
}

impl PruningCounts {
    pub fn merge(&mut self, other: Self) {
        self.expanded_count += other.expanded_count;
        self.component_count += other.component_count;
        self.postponed_count += other.postponed_count;
        self.ambiguous_count += other.ambiguous_count;
        self.overflow_count += other.overflow_count;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PruningReport {
    /// After a survey: each member that has states, and whether it has the table of the pass.
    pub members: Vec<(u32, bool)>,
    /// After a survey: the table does not fit a member.
    pub lacks_memory: bool,
    /// The `min_position` of the next round, unless every block has been taken.
    pub next_position: Option<u64>,
    /// The states of the blocks that the round has taken.
    pub taken_count: u64,
    pub findings: PruningFindings,
    pub counts: PruningCounts,
}

impl PruningReport {
    fn merge(&mut self, other: Self) {
        self.members.extend(other.members);
        self.taken_count += other.taken_count;
        self.lacks_memory |= other.lacks_memory;
        self.next_position = self.next_position.max(other.next_position);
        self.findings.entered_queries |= other.findings.entered_queries;
        self.findings.misses_goals |= other.findings.misses_goals;
        self.findings.is_abandoned |= other.findings.is_abandoned;
        self.counts.merge(other.counts);
    }
}

/// The properties for which a graph gets edges. They index the liveness instances, and then the cycle queries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkScope {
    pub properties: Range<usize>,
    /// Those of `properties` that the pruning has shown to have no violation or match.
    pub verified_properties: Vec<usize>,
    /// A fairness witness that the pruning has matched.
    pub matched_witness: Option<usize>,
    /// The step predicates are known not to fail on any step.
    pub has_tested_steps: bool,
}

impl LinkScope {
    /// Has all properties from `first_property` on.
    pub(crate) fn create_unpruned(problem: &Problem, first_property: usize) -> Self {
        let description = problem.get_description();
        Self {
            properties: first_property
                ..description.liveness.len() + description.cycle_queries.len(),
            ..Self::default()
        }
    }

    pub(crate) fn needs_edges(&self, property: usize) -> bool {
        self.properties.contains(&property)
            && !self.verified_properties.contains(&property)
            && self.matched_witness != Some(property)
    }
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
    pub pruning: PruningReport,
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
        self.pruning.merge(other.pruning);
        self.work = self.work.saturating_add(other.work);
        self.has_states |= other.has_states;
        self.has_removed |= other.has_removed;
        self.is_due |= other.is_due;
        self.is_taken |= other.is_taken;
        self.least_state.merge(other.least_state);
    }
}
