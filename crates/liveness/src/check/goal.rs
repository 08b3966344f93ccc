//! Finds the states that cannot reach the goal of a liveness instance, and a shortest path to one.

use serde::{Deserialize, Serialize};

use super::path::PathSearch;
use super::{Next, Progress, Violation, ViolationKind};
use crate::operation::{Operation, Register, Report, Search, Sources, Steps, Target};
use crate::{Result, create_internal_error};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GoalCheck {
    index: usize,
    search: Option<PathSearch>,
}

impl GoalCheck {
    pub fn start(index: usize) -> (Self, Vec<Operation>) {
        let operations = vec![
            Operation::load_register(Register::States),
            Operation::Open {
                target: Target::Goal(index),
                steps: Steps::default(),
            },
            Operation::start_closure(&Steps::default()),
        ];
        (
            Self {
                index,
                search: None,
            },
            operations,
        )
    }

    pub fn is_constructing_counterexample(&self) -> bool {
        self.search.is_some()
    }

    pub fn advance(
        &mut self,
        report: Report,
        progress: &Progress,
    ) -> Result<Next<Option<Violation>>> {
        let Some(search) = &mut self.search else {
            if !report.has_states {
                return Ok(Next::Finished(None));
            }
            let search = Search {
                scope: Register::States,
                steps: Steps::default(),
                target: Target::In(Register::Open),
                is_symmetric: true,
            };
            let max_level =
                (progress.violation.as_ref()).map_or(usize::MAX, |best| best.states.len() - 1);
            let (search, operation) = PathSearch::start(Sources::StartStates, search, max_level);
            self.search = Some(search);
            return Ok(operation.into());
        };
        match search.advance(report)? {
            Next::Run(operations) => Ok(Next::Run(operations)),
            Next::Finished(None) if progress.violation.is_none() => Err(create_internal_error(
                "no start state leads to a violating state",
            )),
            Next::Finished(path) => {
                let kind = ViolationKind::Unreachable(self.index);
                Ok(Next::Finished(
                    path.map(|states| Violation { kind, states }),
                ))
            }
        }
    }
}
