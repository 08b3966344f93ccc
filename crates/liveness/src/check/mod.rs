//! The state machine that decides the properties one after another. It does no I/O, and every
//! member runs its own copy on the same merged reports.

mod cycle;
pub(crate) mod fixpoint;
mod goal;
pub(crate) mod pass;
mod path;
pub(crate) mod pattern;
mod progress;
mod query;
mod schedule;
mod trace;

use serde::{Deserialize, Serialize};

use self::goal::GoalCheck;
use self::pass::PassCheck;
pub use self::progress::{Progress, Violation, ViolationKind};
use self::query::QueryCheck;
use crate::operation::{
    GraphReport, LinkScope, Operation, PruningCounts, PruningOperation, Report,
};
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
    Pruning(PassCheck),
    Graph,
    Goal(GoalCheck),
    Query(Box<QueryCheck>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    /// What the members do in the next round.
    pub operations: Vec<Operation>,
    phase: Phase,
    /// The number of states that the graph must have.
    state_count: u128,
    scope: LinkScope,
    /// `None` until the graph has the edges of `scope`.
    graph: Option<GraphReport>,
    pruning_counts: PruningCounts,
    /// Whether the nodes are representatives of orbits.
    has_orbits: bool,
    /// The work of the earlier rounds of a repeated operation.
    repeated_work: u64,
}

impl Check {
    /// `state_count` is the number of states that the graph must have. If it `is_flat` and the problem has a
    /// canonicalizer, the check ends at the first cycle query that needs edges.
    pub fn new(state_count: u128, is_flat: bool, progress: &Progress, problem: &Problem) -> Self {
        let scope = LinkScope::create_unpruned(problem, progress.decided_count);
        let mut check = Self {
            operations: vec![Operation::Link(scope.clone())],
            phase: Phase::Graph,
            state_count,
            scope,
            graph: None,
            pruning_counts: PruningCounts::default(),
            has_orbits: is_flat && problem.canonicalizer.is_some(),
            repeated_work: 0,
        };
        if is_flat {
            check.operations = check.start_pass(progress);
        }
        check
    }

    pub fn is_building_graph(&self) -> bool {
        matches!(self.phase, Phase::Graph)
            || matches!(
                self.operations[..],
                [Operation::Prune(PruningOperation::Survey { .. })]
            )
    }

    pub fn is_pruning(&self) -> bool {
        matches!(self.phase, Phase::Pruning(_))
    }

    /// Whether an epoch that ends before the next round loses little: the facts of a pass outlive it, and edges do not.
    pub fn can_stop(&self) -> bool {
        use PruningOperation::{DecideStates, Survey};
        matches!(
            self.operations[..],
            [Operation::Link(_) | Operation::Prune(Survey { .. } | DecideStates { .. })]
        )
    }

    pub fn is_constructing_counterexample(&self) -> bool {
        match &self.phase {
            Phase::Pruning(_) | Phase::Graph => false,
            Phase::Goal(goal) => goal.is_constructing_counterexample(),
            Phase::Query(query) => query.is_constructing_counterexample(),
        }
    }

    /// Whether `progress` has every property that this check can decide.
    pub fn is_finished(&self, progress: &Progress, problem: &Problem) -> bool {
        let is_query = progress.decided_count >= problem.get_description().liveness.len();
        let needs_edges = !self.is_pruning() && self.scope.needs_edges(progress.decided_count);
        progress.is_finished(problem)
            || self.has_orbits && is_query && (needs_edges || !problem.has_fixed_queries)
    }

    /// Returns how much of the running pass is done, if there is one.
    pub fn compute_percentage(&self) -> Option<u8> {
        match &self.phase {
            Phase::Pruning(pass) => Some(pass.compute_percentage()),
            _ => None,
        }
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
        let is_counted = matches!(
            operation,
            Operation::Link(_) | Operation::Prune(PruningOperation::Survey { .. })
        );
        if is_counted && report.graph.state_count != self.state_count {
            return Err(Error::Internal(format!(
                "ledger imbalance: the search found {} states, but the liveness graph has {}",
                self.state_count, report.graph.state_count
            )));
        }
        let next = match (&mut self.phase, &operation) {
            (Phase::Pruning(pass), Operation::Prune(operation)) => {
                self.pruning_counts.merge(report.pruning.counts);
                match pass.advance(operation, report.pruning, problem) {
                    Next::Run(operations) => Next::Run(operations),
                    Next::Finished(scope) => {
                        tracing::debug!(?scope, ?self.pruning_counts, "pruned the liveness graph");
                        (self.scope, self.graph, self.phase) = (scope, None, Phase::Graph);
                        Next::Run(self.start_property(progress, problem))
                    }
                }
            }
            (Phase::Pruning(_) | Phase::Graph, _) => {
                self.graph = Some(report.graph);
                Next::Run(self.start_property(progress, problem))
            }
            (Phase::Goal(goal), _) => goal.advance(report, progress)?,
            (Phase::Query(query), _) => query.advance(&operation, report, progress, problem)?,
        };
        self.operations = match next {
            Next::Run(operations) => operations,
            Next::Finished(violation) => {
                progress.record_result(violation, problem);
                self.start_property(progress, problem)
            }
        };
        Ok(())
    }

    fn start_pass(&mut self, progress: &Progress) -> Vec<Operation> {
        let (pass, operations) = PassCheck::start(progress.decided_count, self.state_count);
        self.phase = Phase::Pruning(pass);
        operations
    }

    /// Records the next properties that the pruning has decided, and returns the first operations of the one after them.
    fn start_property(&mut self, progress: &mut Progress, problem: &Problem) -> Vec<Operation> {
        let property = loop {
            match progress.decided_count {
                _ if self.is_finished(progress, problem) => return Vec::new(),
                property if property >= self.scope.properties.end => {
                    return self.start_pass(progress);
                }
                property if self.scope.needs_edges(property) => break property,
                property => {
                    progress.has_fair_behaviour |= self.scope.matched_witness == Some(property);
                    progress.record_result(None, problem);
                }
            }
        };
        let Some(graph) = &self.graph else {
            self.phase = Phase::Graph;
            return vec![Operation::Link(self.scope.clone())];
        };
        match property.checked_sub(problem.get_description().liveness.len()) {
            None => {
                let (goal, operations) = GoalCheck::start(property);
                self.phase = Phase::Goal(goal);
                operations
            }
            Some(index) => {
                let (query, operations) = QueryCheck::start(index, graph, problem);
                self.phase = Phase::Query(query.into());
                operations
            }
        }
    }
}
