//! Finds a shortest path to a state that satisfies the precondition of a query, and that leads to a
//! premise state with a matching path.

use fleetcheck_model::CycleQuery;
use serde::{Deserialize, Serialize};

use super::Next;
use super::path::{Path, PathSearch};
use crate::Result;
use crate::operation::{Operation, Report, Scope, Search, Sources, Steps, Target};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Precondition {
    /// The number of operations of the backward search that have started.
    operation_count: usize,
    search: Option<PathSearch>,
}

impl Precondition {
    /// At first, the closed states of the region must be those that have a matching path. The
    /// operations overwrite the region and the result of the fairness fixpoint.
    pub fn advance(&mut self, report: Report, query: &CycleQuery) -> Result<Next<Option<Path>>> {
        if let Some(search) = &mut self.search {
            return search.advance(report);
        }
        let steps = Steps::default();
        self.operation_count += 1;
        Ok(Next::Run(match self.operation_count {
            1 | 3 => Operation::Remove { fairness: None },
            2 => Operation::Open {
                target: query.premise.map_or(Target::Any, Target::Predicate),
                steps,
            },
            4 => Operation::Restrict {
                predicates: Vec::new(),
                saves_cycles: true,
            },
            5 => Operation::Open {
                target: Target::Cycles,
                steps,
            },
            6 => Operation::Close {
                steps,
                is_first: true,
            },
            7 => Operation::Test {
                target: Target::Closed(query.precondition),
            },
            _ if !report.has_states => return Ok(Next::Finished(None)),
            _ => {
                let search = Search {
                    scope: Scope::All,
                    steps,
                    target: Target::Closed(query.precondition),
                    is_symmetric: false,
                };
                let max_level = if query.is_initial { 0 } else { usize::MAX };
                let (search, operation) =
                    PathSearch::start(Sources::StartStates, search, max_level);
                self.search = Some(search);
                operation
            }
        }))
    }
}
