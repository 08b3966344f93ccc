//! Finds a shortest path: a breadth-first search, then a walk back through its levels.
//!
//! The path ends in the least target of the first level that has one, and each state follows the
//! least of its predecessors. So it depends on no plan and no cluster.

use serde::{Deserialize, Serialize};

use super::Next;
use crate::operation::{Operation, Register, Report, Search, Sources, Steps, Target};
use crate::{Result, create_internal_error};

pub type Path = Vec<Vec<u64>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathSearch {
    search: Search,
    level: usize,
    max_level: usize,
    /// From the target backwards.
    states: Path,
}

impl PathSearch {
    pub fn start(sources: Sources, search: Search, max_level: usize) -> (Self, Operation) {
        let operation = Operation::Visit {
            sources: Some(sources),
            search: search.clone(),
        };
        let states = Vec::new();
        (
            Self {
                search,
                level: 0,
                max_level,
                states,
            },
            operation,
        )
    }

    /// After a search that has visited all reachable states, starts one whose path is only the least state
    /// of the last level. Returns `None` if no state was visited.
    pub fn select_furthest_state(&self) -> Option<(Self, Operation)> {
        let operation = Operation::FindLeastState {
            level: self.level.checked_sub(1)?,
            search: self.search.clone(),
        };
        let selection = Self {
            level: 0,
            max_level: 0,
            ..self.clone()
        };
        Some((selection, operation))
    }

    /// The result is `None` if no target lies within `max_level` steps.
    pub fn advance(&mut self, report: Report) -> Result<Next<Option<Path>>> {
        let search = self.search.clone();
        let Some(state) = report.least_state.into_state() else {
            if !self.states.is_empty() {
                return Err(create_internal_error(
                    "a state of the path has no predecessor",
                ));
            }
            if !report.has_states || self.level == self.max_level {
                return Ok(Next::Finished(None));
            }
            self.level += 1;
            return Ok(Operation::Visit {
                sources: None,
                search,
            }
            .into());
        };
        self.states.push(state.clone());
        let Some(level) = self.level.checked_sub(1) else {
            self.states.reverse();
            return Ok(Next::Finished(Some(std::mem::take(&mut self.states))));
        };
        self.level = level;
        Ok(Operation::FindPredecessor {
            level,
            state,
            search,
        }
        .into())
    }
}

/// Starts a search for the least of `sources` that lies in `register`.
pub fn select_least_state(sources: Sources, register: Register) -> (PathSearch, Operation) {
    let search = Search {
        scope: register,
        steps: Steps::default(),
        target: Target::In(register),
        is_symmetric: false,
    };
    PathSearch::start(sources, search, 0)
}

/// Appends `path`, which may begin with the last state of `states`.
pub fn extend_path(states: &mut Path, path: Path) {
    let skipped_count = usize::from(states.last() == path.first());
    states.extend(path.into_iter().skip(skipped_count));
}
