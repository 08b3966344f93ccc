//! Decides one cycle query backwards: first the fair cycles, and then, from the last stage to the
//! first, the states from which a behaviour matches the rest of the query.

use fleetcheck_model::{FailureId, QueryKind};
use serde::{Deserialize, Serialize};

use super::fixpoint::Fixpoint;
use super::pattern::Pattern;
use super::trace::Trace;
use super::{Next, Progress, Violation, ViolationKind};
use crate::operation::{GraphReport, Operation, Register, Report};
use crate::{Problem, Result};

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Phase {
    /// Without the state machine, the members run their own in one round.
    Fixpoint(Option<Fixpoint>),
    /// The rounds that remain, from the last to the next.
    Stages(Vec<Vec<Operation>>),
    Trace(Trace),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueryCheck {
    index: usize,
    failure: Option<FailureId>,
    phase: Phase,
}

impl QueryCheck {
    pub fn start(index: usize, graph: &GraphReport, problem: &Problem) -> (Self, Vec<Operation>) {
        let pattern = Pattern::new(problem, index, graph.failure);
        let query = &pattern.query;
        let (phase, operations) = if query.kind == QueryKind::FinitePrefix {
            start_stages(&pattern, None)
        } else {
            let restriction = Operation::Restrict {
                scope: Register::Candidates(index),
                condition: query.suffix.conjoin(&query.loop_invariant).source,
                included: None,
            };
            let create_fixpoint = || Fixpoint::new(problem, query, &graph.fairness_depths);
            match graph.has_remote_cyclic_edges {
                true => (Phase::Fixpoint(Some(create_fixpoint())), vec![restriction]),
                false => (
                    Phase::Fixpoint(None),
                    vec![restriction, Operation::Solve(index)],
                ),
            }
        };
        let failure = graph.failure;
        (
            Self {
                index,
                failure,
                phase,
            },
            operations,
        )
    }

    pub fn is_constructing_counterexample(&self) -> bool {
        matches!(self.phase, Phase::Trace(_))
    }

    /// `report` is that of `operation`.
    pub fn advance(
        &mut self,
        operation: &Operation,
        report: Report,
        progress: &mut Progress,
        problem: &Problem,
    ) -> Result<Next<Option<Violation>>> {
        let create_pattern = || Pattern::new(problem, self.index, self.failure);
        let operations;
        (self.phase, operations) = match &mut self.phase {
            Phase::Fixpoint(fixpoint) => {
                let next = match fixpoint {
                    Some(fixpoint) => fixpoint.advance(operation, &report),
                    None => Next::Finished(report.has_states),
                };
                match next {
                    Next::Run(operations) => return Ok(Next::Run(operations)),
                    Next::Finished(false) => return Ok(Next::Finished(None)),
                    Next::Finished(true) => {}
                }
                let pattern = create_pattern();
                if pattern.is_unconstrained_witness() {
                    progress.has_fair_behaviour = true;
                    return Ok(Next::Finished(None));
                }
                start_stages(&pattern, Some(Operation::Save(Register::Cycles)))
            }
            Phase::Stages(_)
                if !report.has_states && matches!(operation, Operation::Restrict { .. }) =>
            {
                return Ok(Next::Finished(None));
            }
            Phase::Stages(rounds) => match rounds.pop() {
                Some(operations) => return Ok(Next::Run(operations)),
                None => {
                    let (trace, operation) = Trace::start(&create_pattern());
                    (Phase::Trace(trace), vec![operation])
                }
            },
            Phase::Trace(trace) => {
                return Ok(match trace.advance(report, &create_pattern, problem)? {
                    Next::Run(operations) => Next::Run(operations),
                    Next::Finished(Some(_))
                        if create_pattern().query.kind == QueryKind::FairnessWitness =>
                    {
                        progress.has_fair_behaviour = true;
                        Next::Finished(None)
                    }
                    Next::Finished(lasso) => Next::Finished(lasso.map(|(states, loop_start)| {
                        let query = self.index;
                        let kind = ViolationKind::FairCycle { query, loop_start };
                        Violation {
                            kind: self
                                .failure
                                .map_or(kind, ViolationKind::StepPredicateFailed),
                            states,
                        }
                    })),
                });
            }
        };
        Ok(Next::Run(operations))
    }
}

fn start_stages(pattern: &Pattern, first: Option<Operation>) -> (Phase, Vec<Operation>) {
    let mut rounds = pattern.list_rounds();
    let operations = first.into_iter().chain(rounds.remove(0)).collect();
    rounds.reverse();
    (Phase::Stages(rounds), operations)
}
