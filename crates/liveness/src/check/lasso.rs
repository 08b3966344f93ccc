//! Constructs a fair lasso from shortest paths.
//!
//! The prefix leads to a premise state and on into the fair states. There a candidate loop grows
//! by a path to the nearest state that meets its first unmet obligation, and at last by a path back
//! to its start. If a path does not exist, the candidate has left its strongly connected component,
//! and a new one starts in the lower component. That ends at the latest in a bottom component.

use fleetcheck_model::{CycleQuery, PropertyKind};
use serde::{Deserialize, Serialize};

use super::Next;
use super::fixpoint::Obligation;
use super::path::{Path, PathSearch};
use crate::operation::{Action, Operation, Report, Scope, Search, Sources, Steps, Target};
use crate::problem::Evaluator;
use crate::{Problem, Result, create_internal_error};

/// The purpose of the running path search.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Segment {
    Premise,
    Cycles,
    /// To a state that meets the obligation with this index, or that can take its action.
    Obligation(usize),
    /// The step that takes the action.
    Step,
    Return,
    /// From the premise state to the start of the finished loop, without the abandoned candidates.
    Shortcut,
}

/// What the candidate loop has done about one obligation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Status {
    is_enabled: bool,
    is_met: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lasso {
    query: usize,
    segment: Segment,
    search: PathSearch,
    /// Ends in the premise state.
    prefix: Path,
    /// Begins where the prefix ends.
    candidate: Path,
    obligations: Vec<(Obligation, Status)>,
    /// The states of `candidate` that `obligations` reflect.
    evaluated_count: usize,
}

impl Lasso {
    /// The closed states of the region must be those that have a matching path. `prefix` is empty,
    /// or ends in a state that satisfies the precondition and leads to a premise state among them.
    pub fn start(problem: &Problem, index: usize, mut prefix: Path) -> (Self, Operation) {
        let query = &problem.get_description().cycle_queries[index];
        let search = create_search(Scope::All, Steps::default(), Target::Closed(query.premise));
        let (sources, max_level) = match prefix.pop() {
            Some(state) => (Sources::States(vec![state]), usize::MAX),
            None if query.is_initial => (Sources::StartStates, 0),
            None => (Sources::StartStates, usize::MAX),
        };
        let (search, operation) = PathSearch::start(sources, search, max_level);
        let obligations = Obligation::list_obligations(problem, query).into_iter();
        let lasso = Self {
            query: index,
            segment: Segment::Premise,
            search,
            prefix,
            candidate: Vec::new(),
            obligations: obligations
                .map(|obligation| (obligation, Status::default()))
                .collect(),
            evaluated_count: 0,
        };
        (lasso, operation)
    }

    /// The result is the states of the lasso and the index of the one that the last repeats. It is
    /// `None` if the premise state must be a start state, and none is.
    pub fn advance(
        &mut self,
        report: Report,
        problem: &Problem,
    ) -> Result<Next<Option<(Path, usize)>>> {
        let query = &problem.get_description().cycle_queries[self.query];
        let path = match self.search.advance(report)? {
            Next::Run(operation) => return Ok(Next::Run(operation)),
            Next::Finished(path) => path,
        };
        match (self.segment, path) {
            (Segment::Premise, None) if query.is_initial && query.precondition.is_none() => {
                return Ok(Next::Finished(None));
            }
            (Segment::Premise, Some(path)) => {
                self.prefix.extend(path);
                return Ok(Next::Run(
                    self.extend_prefix(Segment::Cycles, Target::Cycles),
                ));
            }
            (Segment::Shortcut, Some(path)) => {
                self.prefix.extend_from_slice(&path[1..]);
                let loop_start = self.prefix.len() - 1;
                let states = [&self.prefix, &self.candidate[1..]].concat();
                return Ok(Next::Finished(Some((states, loop_start))));
            }
            (Segment::Cycles, Some(path)) => self.restart_candidate(path),
            (Segment::Step, Some(path)) => self.candidate.extend(path),
            (Segment::Obligation(_) | Segment::Return, Some(path)) => {
                self.candidate.extend_from_slice(&path[1..]);
            }
            (Segment::Obligation(_) | Segment::Return, None) if self.candidate.len() > 1 => {
                let candidate = std::mem::take(&mut self.candidate);
                self.restart_candidate(candidate);
                self.segment = Segment::Cycles;
            }
            (segment, None) => {
                return Err(create_internal_error(&format!(
                    "the lasso lacks the path {segment:?}"
                )));
            }
        }
        self.extend_candidate(problem, query).map(Next::Run)
    }

    /// Starts a candidate in the last state of `path`.
    fn restart_candidate(&mut self, mut path: Path) {
        self.candidate = path.split_off(path.len() - 1);
        self.evaluated_count = 0;
        (self.obligations.iter_mut()).for_each(|(_, status)| *status = Status::default());
    }

    fn start_search(&mut self, segment: Segment, sources: Path, search: Search) -> Operation {
        let operation;
        (self.search, operation) = PathSearch::start(Sources::States(sources), search, usize::MAX);
        self.segment = segment;
        operation
    }

    fn extend_prefix(&mut self, segment: Segment, target: Target) -> Operation {
        let sources = Vec::from_iter(self.prefix.last().cloned());
        self.start_search(
            segment,
            sources,
            create_search(Scope::Region, Steps::default(), target),
        )
    }

    fn extend_candidate(&mut self, problem: &Problem, query: &CycleQuery) -> Result<Operation> {
        let mut evaluator = Evaluator::new(problem);
        while self.evaluated_count < self.candidate.len() {
            self.evaluate_next_state(problem, &mut evaluator)?;
        }
        let unmet = self.obligations.iter().position(|(obligation, status)| {
            !status.is_met && (status.is_enabled || !matches!(obligation, Obligation::Strong(_)))
        });
        let (first, last) = (
            self.candidate[0].clone(),
            self.candidate[self.candidate.len() - 1].clone(),
        );
        let (segment, sources, target) = match unmet {
            None if first == last => {
                return Ok(self.extend_prefix(Segment::Shortcut, Target::State(first)));
            }
            None => (Segment::Return, vec![last], Target::State(first)),
            // The path may have enabled an earlier constraint, which waits for this one.
            Some(_)
                if let Segment::Obligation(index) = self.segment
                    && !self.obligations[index].1.is_met
                    && let Some(action) = get_action(self.obligations[index].0) =>
            {
                let mut successors = Vec::new();
                evaluator.visit_steps(&last, |_, label, successor| {
                    if label.takes_action(problem.get_description(), action)
                        && !label.is_forbidden(query.forbidden_step)
                    {
                        successors.push(successor.to_vec());
                    }
                })?;
                (Segment::Step, successors, Target::Any)
            }
            Some(index) => (
                Segment::Obligation(index),
                vec![last],
                self.obligations[index].0.get_target(),
            ),
        };
        let steps = Steps {
            is_cyclic: true,
            forbidden: query.forbidden_step,
        };
        Ok(self.start_search(
            segment,
            sources,
            create_search(Scope::Cycles, steps, target),
        ))
    }

    /// Records what one more state of the candidate, and the step into it, do.
    fn evaluate_next_state(&mut self, problem: &Problem, evaluator: &mut Evaluator) -> Result {
        let (description, index) = (problem.get_description(), self.evaluated_count);
        let state = &self.candidate[index];
        if let Some(previous) = index.checked_sub(1) {
            evaluator.visit_steps(&self.candidate[previous], |_, label, successor| {
                for (obligation, status) in
                    self.obligations.iter_mut().filter(|_| successor == state)
                {
                    status.is_met |= get_action(*obligation)
                        .is_some_and(|action| label.takes_action(description, action));
                }
            })?;
        }
        let mut enabled_rules = vec![false; description.rules.len()];
        evaluator.visit_steps(state, |_, label, _| {
            enabled_rules[label.0[0] as usize] = true
        })?;
        for (obligation, status) in &mut self.obligations {
            let mut test_predicate =
                |predicate| evaluator.test_property(PropertyKind::Predicate, predicate, state);
            match *obligation {
                Obligation::Weak(index) | Obligation::Strong(index) => {
                    let fairness = &description.fairness[index];
                    let is_enabled = match fairness.predicates {
                        Some((enabled, _)) => test_predicate(enabled)?,
                        None => fairness.rules.iter().any(|&rule| enabled_rules[rule]),
                    };
                    status.is_enabled |= is_enabled;
                    status.is_met |= !is_enabled && matches!(obligation, Obligation::Weak(_));
                }
                Obligation::Recurring(predicate) => status.is_met |= test_predicate(predicate)?,
                Obligation::RecurringStep(_) => {}
            }
        }
        self.evaluated_count += 1;
        Ok(())
    }
}

/// Returns the steps that meet `obligation`.
fn get_action(obligation: Obligation) -> Option<Action> {
    match obligation {
        Obligation::Weak(index) | Obligation::Strong(index) => Some(Action::Fairness(index)),
        Obligation::RecurringStep(predicate) => Some(Action::Predicate(predicate)),
        Obligation::Recurring(_) => None,
    }
}

fn create_search(scope: Scope, steps: Steps, target: Target) -> Search {
    Search {
        scope,
        steps,
        target,
        is_symmetric: false,
    }
}
