//! The state machine that decides the properties one after another. It does no I/O, and every
//! member runs its own copy on the same merged reports.

mod cycle;
pub(crate) mod fixpoint;
mod goal;
mod path;
pub(crate) mod pattern;
mod progress;
mod query;
mod schedule;
mod trace;

use serde::{Deserialize, Serialize};

use self::goal::GoalCheck;
pub use self::progress::{Progress, Violation, ViolationKind};
use self::query::QueryCheck;
use crate::operation::{GraphReport, Operation, Report};
use crate::{Error, Problem, Result};

/// What follows a round of a part of the check.
pub(crate) enum Next<T> {
    Run(Vec<Operation>),
    Finished(T),
}

impl<T> From<Operation> for Next<T> {
    fn from(operation: Operation) -> Self {
        Self::Run(vec![operation])
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Phase {
    Graph,
    Goal(GoalCheck),
    Query(Box<QueryCheck>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    /// What the members do in the next round.
    pub operations: Vec<Operation>,
    phase: Phase,
    graph: GraphReport,
    /// Whether the nodes are representatives of orbits.
    has_orbits: bool,
    /// The work of the earlier rounds of a repeated operation.
    repeated_work: u64,
}

impl Check {
    /// `state_count` is the number of states that the graph must have. If it `has_orbits`, the
    /// check ends before the cycle queries.
    pub fn new(state_count: u128, has_orbits: bool) -> Self {
        Self {
            operations: vec![Operation::Link],
            phase: Phase::Graph,
            graph: GraphReport {
                state_count,
                ..GraphReport::default()
            },
            has_orbits,
            repeated_work: 0,
        }
    }

    pub fn is_building_graph(&self) -> bool {
        matches!(self.phase, Phase::Graph)
    }

    pub fn is_constructing_counterexample(&self) -> bool {
        match &self.phase {
            Phase::Graph => false,
            Phase::Goal(goal) => goal.is_constructing_counterexample(),
            Phase::Query(query) => query.is_constructing_counterexample(),
        }
    }

    /// Whether `progress` has every property that this check can decide.
    pub fn is_finished(&self, progress: &Progress, problem: &Problem) -> bool {
        progress.is_finished(problem)
            || self.has_orbits && progress.decided_count >= problem.get_description().liveness.len()
    }

    /// Selects the next operations, unless the check becomes finished. `report` is that of all
    /// members, and `has_traffic` tells whether any of them has sent a batch.
    pub fn advance(
        &mut self,
        mut report: Report,
        has_traffic: bool,
        progress: &mut Progress,
        problem: &Problem,
    ) -> Result {
        let mut operation = self.operations.pop().expect("a round has an operation");
        tracing::trace!(progress.decided_count, ?operation, "finished a round");
        if let Operation::Close { is_first, .. } | Operation::Trim { is_first, .. } = &mut operation
            && has_traffic
            && report.has_states
        {
            *is_first = false;
            self.repeated_work += report.work;
            self.operations = vec![operation];
            return Ok(());
        }
        report.work += std::mem::take(&mut self.repeated_work);
        let next = match &mut self.phase {
            Phase::Graph if report.graph.state_count != self.graph.state_count => {
                return Err(Error::Internal(format!(
                    "ledger imbalance: the search found {} states, but the liveness graph has {}",
                    self.graph.state_count, report.graph.state_count
                )));
            }
            Phase::Graph => {
                self.graph = report.graph;
                Next::Run(self.start_property(progress, problem))
            }
            Phase::Goal(goal) => goal.advance(report, progress)?,
            Phase::Query(query) => query.advance(&operation, report, progress, problem)?,
        };
        self.operations = match next {
            Next::Run(operations) => operations,
            Next::Finished(violation) => {
                progress.record_result(violation, problem);
                if self.is_finished(progress, problem) {
                    return Ok(());
                }
                self.start_property(progress, problem)
            }
        };
        Ok(())
    }

    fn start_property(&mut self, progress: &Progress, problem: &Problem) -> Vec<Operation> {
        let goal_count = problem.get_description().liveness.len();
        match progress.decided_count.checked_sub(goal_count) {
            None => {
                let (goal, operations) = GoalCheck::start(progress.decided_count);
                self.phase = Phase::Goal(goal);
                operations
            }
            Some(index) => {
                let (query, operations) = QueryCheck::start(index, &self.graph, problem);
                self.phase = Phase::Query(query.into());
                operations
            }
        }
    }
}
