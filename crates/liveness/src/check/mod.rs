//! The state machine that decides the properties one after another. It does no I/O, and every
//! member runs its own copy on the same merged reports.

mod fixpoint;
mod lasso;
mod path;
mod precondition;
mod progress;
mod schedule;

use serde::{Deserialize, Serialize};

use self::fixpoint::Fixpoint;
use self::lasso::Lasso;
use self::path::{Path, PathSearch};
use self::precondition::Precondition;
pub use self::progress::{Progress, Violation, ViolationKind};
use crate::operation::{Operation, Report, Scope, Search, Sources, Steps, Target};
use crate::{Error, Problem, Result};

/// What follows a round of a part of the check.
enum Next<T> {
    Run(Operation),
    Finished(T),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
enum Phase {
    #[default]
    Graph,
    /// Finds the states that cannot reach the goal of a liveness instance.
    Goal,
    Path(PathSearch),
    Fixpoint(Fixpoint),
    /// Finds the states that lead to a fair cycle, and tests the premise in them.
    Suffix,
    Precondition(Precondition),
    Lasso(Box<Lasso>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Check {
    /// What the members do next.
    pub operation: Operation,
    phase: Phase,
    /// The result of [`Phase::Precondition`], after which the query starts again.
    precondition_path: Path,
    state_count: u128,
    fairness_depths: Vec<usize>,
    /// The work of the earlier rounds of a repeated operation.
    repeated_work: u64,
}

impl Check {
    /// `state_count` is the number of states that the graph must have.
    pub fn new(state_count: u128) -> Self {
        Self {
            state_count,
            ..Self::default()
        }
    }

    pub fn is_constructing_counterexample(&self) -> bool {
        matches!(self.phase, Phase::Path(_) | Phase::Lasso(_))
    }

    /// Selects the next operation, unless `progress` becomes finished. `report` is that of all
    /// members, and `has_traffic` tells whether any of them has sent a batch.
    pub fn advance(
        &mut self,
        mut report: Report,
        has_traffic: bool,
        progress: &mut Progress,
        problem: &Problem,
    ) -> Result {
        if let Operation::Close { is_first, .. } | Operation::Trim { is_first, .. } =
            &mut self.operation
            && has_traffic
        {
            *is_first = false;
            self.repeated_work += report.work;
            return Ok(());
        }
        report.work += std::mem::take(&mut self.repeated_work);
        let description = problem.get_description();
        let next = match progress
            .decided_count
            .checked_sub(description.liveness.len())
        {
            _ if matches!(self.operation, Operation::Distribute) => Next::Run(Operation::Link),
            _ if matches!(self.operation, Operation::Link) => {
                if report.state_count != self.state_count {
                    return Err(Error::Internal(format!(
                        "ledger imbalance: the search found {} states, but the liveness graph has {}",
                        self.state_count, report.state_count
                    )));
                }
                self.fairness_depths = report.fairness_depths;
                Next::Run(self.start_property(progress, problem))
            }
            None => self.advance_goal(report, progress)?,
            Some(query) => self.advance_query(report, query, progress, problem)?,
        };
        self.operation = match next {
            Next::Run(operation) => operation,
            Next::Finished(violation) => {
                progress.record_result(violation, problem);
                if progress.is_finished(problem) {
                    return Ok(());
                }
                self.start_property(progress, problem)
            }
        };
        Ok(())
    }

    fn start_property(&mut self, progress: &Progress, problem: &Problem) -> Operation {
        let description = problem.get_description();
        let mut predicates = Vec::new();
        self.phase = match progress
            .decided_count
            .checked_sub(description.liveness.len())
        {
            None => Phase::Goal,
            Some(index) => {
                let query = &description.cycle_queries[index];
                predicates.extend(query.suffix.into_iter().chain(query.loop_invariant));
                Phase::Fixpoint(Fixpoint::new(problem, query, &self.fairness_depths))
            }
        };
        Operation::Restrict {
            predicates,
            saves_cycles: false,
        }
    }

    fn advance_goal(
        &mut self,
        report: Report,
        progress: &Progress,
    ) -> Result<Next<Option<Violation>>> {
        let (index, steps) = (progress.decided_count, Steps::default());
        if let Phase::Path(search) = &mut self.phase {
            return match search.advance(report)? {
                Next::Run(operation) => Ok(Next::Run(operation)),
                Next::Finished(None) if progress.violation.is_none() => Err(
                    crate::create_internal_error("no start state leads to a violating state"),
                ),
                Next::Finished(path) => {
                    let kind = ViolationKind::Unreachable(index);
                    Ok(Next::Finished(
                        path.map(|states| Violation { kind, states }),
                    ))
                }
            };
        }
        Ok(Next::Run(match self.operation {
            _ if !report.has_states => return Ok(Next::Finished(None)),
            Operation::Restrict { .. } => Operation::Open {
                target: Target::Goal(index),
                steps,
            },
            Operation::Open { .. } => Operation::Close {
                steps,
                is_first: true,
            },
            _ => {
                let search = Search {
                    scope: Scope::All,
                    steps,
                    target: Target::Open,
                    is_symmetric: true,
                };
                let max_level =
                    (progress.violation.as_ref()).map_or(usize::MAX, |best| best.states.len() - 1);
                let (search, operation) =
                    PathSearch::start(Sources::StartStates, search, max_level);
                self.phase = Phase::Path(search);
                operation
            }
        }))
    }

    fn advance_query(
        &mut self,
        report: Report,
        index: usize,
        progress: &mut Progress,
        problem: &Problem,
    ) -> Result<Next<Option<Violation>>> {
        let (query, steps) = (
            &problem.get_description().cycle_queries[index],
            Steps::default(),
        );
        Ok(Next::Run(match (&mut self.phase, &self.operation) {
            (Phase::Fixpoint(fixpoint), operation) => match fixpoint.advance(operation, &report) {
                Next::Run(operation) => operation,
                Next::Finished(false) => return Ok(Next::Finished(None)),
                Next::Finished(true) if query.is_fairness_witness => {
                    progress.has_fair_behaviour = true;
                    return Ok(Next::Finished(None));
                }
                Next::Finished(true) => {
                    self.phase = Phase::Suffix;
                    let predicates = Vec::from_iter(query.suffix);
                    Operation::Restrict {
                        predicates,
                        saves_cycles: true,
                    }
                }
            },
            (Phase::Precondition(precondition), _) => match precondition.advance(report, query)? {
                Next::Run(operation) => operation,
                Next::Finished(None) => return Ok(Next::Finished(None)),
                Next::Finished(Some(path)) => {
                    self.precondition_path = path;
                    self.start_property(progress, problem)
                }
            },
            (Phase::Lasso(lasso), _) => match lasso.advance(report, problem)? {
                Next::Run(operation) => operation,
                Next::Finished(lasso) => {
                    return Ok(Next::Finished(lasso.map(|(states, loop_start)| {
                        Violation {
                            kind: ViolationKind::FairCycle {
                                query: index,
                                loop_start,
                            },
                            states,
                        }
                    })));
                }
            },
            (_, Operation::Restrict { .. }) => Operation::Open {
                target: Target::Cycles,
                steps,
            },
            (_, Operation::Open { .. }) => Operation::Close {
                steps,
                is_first: true,
            },
            (_, Operation::Close { .. }) => Operation::Test {
                target: Target::Closed(query.premise),
            },
            _ if !report.has_states => return Ok(Next::Finished(None)),
            _ if query.precondition.is_some() && self.precondition_path.is_empty() => {
                self.phase = Phase::Precondition(Precondition::default());
                return self.advance_query(report, index, progress, problem);
            }
            _ => {
                let prefix = std::mem::take(&mut self.precondition_path);
                let (lasso, operation) = Lasso::start(problem, index, prefix);
                self.phase = Phase::Lasso(lasso.into());
                operation
            }
        }))
    }
}
