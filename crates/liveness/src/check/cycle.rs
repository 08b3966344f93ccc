//! Constructs a fair cycle from shortest paths within the result of the fairness fixpoint.
//!
//! A candidate grows by a path to the nearest state that meets its first unmet obligation, and at
//! last by a path back to its start. If a path does not exist, the candidate has left its strongly
//! connected component, and a new one starts in the lower component. That ends at the latest in a
//! bottom component.

use fleetcheck_model::{
    CycleQuery, FairnessKind, Obligation, PropertyKind, StateCondition, StepClass, StepPredicateId,
};
use serde::{Deserialize, Serialize};

use super::fixpoint::{get_cyclic_steps, get_target};
use super::path::{Path, PathSearch, extend_path, select_least_state};
use crate::evaluator::{PredicateEvaluator, StepLabel};
use crate::operation::{Operation, Register, Search, Sources, Target};
use crate::{Problem, Result, create_internal_error};

/// A failed search visits every reachable state. After this many, a new candidate starts in the last level
/// of that search, and no longer at its source, which gives a shorter lasso.
const MAX_NEAR_RESTART_COUNT: usize = 16;

/// What the candidate has done about one obligation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Status {
    is_due: bool,
    is_met: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CycleSearch {
    pub candidate: Path,
    obligations: Vec<(Obligation, Status)>,
    /// The states of `candidate` that `obligations` reflect.
    evaluated_count: usize,
    /// The obligation to whose target the last path leads.
    approached: Option<usize>,
    restart_count: usize,
}

impl CycleSearch {
    pub fn new(state: Vec<u64>, obligations: Vec<Obligation>) -> Self {
        let obligations = obligations.into_iter();
        Self {
            candidate: vec![state],
            obligations: obligations.map(|it| (it, Status::default())).collect(),
            evaluated_count: 0,
            approached: None,
            restart_count: 0,
        }
    }

    /// Takes `path`, which is the result of `search`. Returns the search for the start of a new candidate,
    /// if it needs one.
    pub fn add_path(
        &mut self,
        path: Option<Path>,
        search: &PathSearch,
    ) -> Result<Option<(PathSearch, Operation)>> {
        match path {
            Some(path) => extend_path(&mut self.candidate, path),
            None if self.candidate.len() > 1 => {
                let obligations = self.obligations.drain(..).map(|entry| entry.0).collect();
                *self = Self {
                    restart_count: self.restart_count + 1,
                    ..Self::new(self.candidate.pop().expect("it has states"), obligations)
                };
                if self.restart_count > MAX_NEAR_RESTART_COUNT
                    && let Some(selection) = search.select_furthest_state()
                {
                    self.candidate.clear();
                    return Ok(Some(selection));
                }
            }
            None => return Err(create_internal_error("a fair state has no fair path")),
        }
        Ok(None)
    }

    /// Returns `None` if the candidate is a fair cycle.
    pub fn start_search(
        &mut self,
        query: &CycleQuery,
        problem: &Problem,
    ) -> Result<Option<(PathSearch, Operation)>> {
        let mut evaluator = PredicateEvaluator::new(problem);
        while self.evaluated_count < self.candidate.len() {
            self.evaluate_next_state(problem, &mut evaluator)?;
        }
        let unmet = self.obligations.iter().position(|(obligation, status)| {
            !status.is_met && (status.is_due || obligation.kind == FairnessKind::Weak)
        });
        let (first, last) = (
            &self.candidate[0],
            &self.candidate[self.candidate.len() - 1],
        );
        let steps = get_cyclic_steps(query);
        let target = match (unmet, self.approached.take()) {
            (None, _) if first == last => return Ok(None),
            (None, _) => Target::State(first.clone()),
            // The path may have made an earlier obligation due, which waits for this one.
            (Some(_), Some(index))
                if let (obligation, Status { is_met: false, .. }) = &self.obligations[index]
                    && let Some(action) = obligation.action =>
            {
                let states =
                    list_successors(problem, &mut evaluator, last, &[action], &steps.forbidden)?;
                return Ok(Some(select_least_state(
                    Sources::States(states),
                    Register::Cycles,
                )));
            }
            (Some(index), _) => {
                self.approached = Some(index);
                get_target(&self.obligations[index].0, Register::Cycles)
            }
        };
        let search = Search {
            scope: Register::Cycles,
            steps,
            target,
            is_symmetric: false,
        };
        Ok(Some(PathSearch::start(
            Sources::States(vec![last.clone()]),
            search,
            usize::MAX,
        )))
    }

    /// Records what one more state of the candidate, and the step into it, do.
    fn evaluate_next_state(
        &mut self,
        problem: &Problem,
        evaluator: &mut PredicateEvaluator,
    ) -> Result {
        let (description, index) = (problem.get_description(), self.evaluated_count);
        let state = &self.candidate[index];
        if let Some(previous) = index.checked_sub(1) {
            evaluator.visit_steps(&self.candidate[previous], |step| {
                for (obligation, status) in self
                    .obligations
                    .iter_mut()
                    .filter(|_| step.successor == state)
                {
                    status.is_met |= (obligation.action)
                        .is_some_and(|action| step.label.has_classes(description, &[action]));
                }
            })?;
        }
        let mut labels = Vec::new();
        evaluator.visit_steps(state, |step| labels.push(step.label.0.to_vec()))?;
        let mut test_atom = |atom: &StateCondition| match *atom {
            StateCondition::Predicate(index) => {
                evaluator.test_property(PropertyKind::Predicate, index, state)
            }
            StateCondition::Enabled(index) => Ok((labels.iter()).any(|label| {
                StepLabel(label).has_classes(description, &[StepClass::Fairness(index)])
            })),
            _ => unreachable!("{atom:?} is no atom"),
        };
        for (obligation, status) in &mut self.obligations {
            let is_due = obligation.due.evaluate(&mut test_atom)?;
            status.is_due |= is_due;
            status.is_met |= !is_due && obligation.kind == FairnessKind::Weak;
        }
        self.evaluated_count += 1;
        Ok(())
    }
}

/// Lists the successors of `state` by steps that belong to all of `classes`, and are not `forbidden`.
pub fn list_successors(
    problem: &Problem,
    evaluator: &mut PredicateEvaluator,
    state: &[u64],
    classes: &[StepClass],
    forbidden: &[StepPredicateId],
) -> Result<Path> {
    let mut successors = Vec::new();
    evaluator.visit_steps(state, |step| {
        if step.label.has_classes(problem.get_description(), classes)
            && !step.label.has_any_predicate(forbidden)
        {
            successors.push(step.successor.to_vec());
        }
    })?;
    Ok(successors)
}
