//! Breadth-first searches of whole states within fixed bounds. Their outcomes depend only on the problem
//! and the bounds, so they may decide a verdict.

use std::sync::Arc;

use fleetcheck_engine::Counterexample;
use fleetcheck_model::{
    CancellationToken, CycleQuery, Outcome, PropertyKind, Stage, StateCondition,
};

use crate::search_tree::SearchTree;
use crate::stepper::{Ending, Stepper};
use crate::{WalkContext, WalkProblem};

/// The work of an evaluation depends on the size of the caches, so this does not follow the memory limit.
const MEMORY_BYTES: u64 = 8 << 20;
/// Bounds the time and the memory of one evaluation, in nodes and elements.
const MAX_EVALUATION_WORK: u64 = 1 << 22;

#[derive(Clone, Copy, Debug)]
pub struct SearchBounds {
    pub state_count: usize,
    /// Of the visited states together.
    pub word_count: usize,
    /// Of all evaluations, in nodes and elements. Each generated successor counts as one node.
    pub work: u64,
}

#[derive(Debug)]
pub enum SearchOutcome {
    /// None of so many states has a safety violation, and there are no others.
    Complete(usize),
    /// It ends in an overflow only if [`WalkProblem::reports_overflows`].
    Violation(Counterexample),
    Undecided,
}

pub struct BoundedSearch {
    stepper: Stepper,
    bounds: SearchBounds,
    successor_count: u64,
}

impl BoundedSearch {
    /// After `stop` is cancelled, no outcome is valid.
    pub fn new(problem: &Arc<WalkProblem>, bounds: SearchBounds, stop: CancellationToken) -> Self {
        let mut context = WalkContext::new(MEMORY_BYTES, 1, stop);
        context.max_evaluation_work = Some(MAX_EVALUATION_WORK);
        Self {
            stepper: Stepper::new(problem, &context),
            bounds,
            successor_count: 0,
        }
    }

    /// Returns the tree of the start states, and whether a constraint has excluded none.
    fn create_tree(&self) -> (SearchTree, bool) {
        let (model, description) = (&self.stepper.problem.model, self.stepper.get_description());
        let (mut tree, mut has_all) = (SearchTree::default(), true);
        let mut covers = vec![0; description.covers.len()];
        for index in 0..description.start_states.len() {
            let mut state = vec![0; description.word_count];
            match model.run_start_state(index, &mut state, &mut covers) {
                Outcome::Fired => _ = tree.insert_state(&state, None, index as u32),
                Outcome::Disabled => {}
                Outcome::Pruned | Outcome::Failed(_) => has_all = false,
            }
            if !self.is_within_bounds(&tree) {
                break;
            }
        }
        (tree, has_all)
    }

    fn is_within_bounds(&self, tree: &SearchTree) -> bool {
        let max_state_count = self.bounds.word_count / self.stepper.get_description().word_count;
        tree.count_states() <= self.bounds.state_count.min(max_state_count)
            && self.stepper.total_work + self.successor_count <= self.bounds.work
            && self.stepper.check_stop().is_ok()
    }

    /// Inserts the successors of the state at `parent`, which the stepper has just expanded.
    fn insert_successors(&mut self, tree: &mut SearchTree, parent: usize) {
        for (rule, successor) in self.stepper.list_steps(tree.get_state(parent)) {
            tree.insert_state(&successor, Some(parent), rule);
            self.successor_count += 1;
        }
    }

    /// Checks the safety properties through the `max_depth` of the problem, without identifying any
    /// states. An engine must have checked the start states that a constraint excludes.
    pub fn check_safety(&mut self) -> SearchOutcome {
        let (mut tree, problem) = (self.create_tree().0, self.stepper.problem.clone());
        let mut is_complete = true;
        while self.is_within_bounds(&tree) {
            let Some(index) = tree.dequeue_state() else {
                return match is_complete {
                    true => SearchOutcome::Complete(tree.count_states()),
                    false => SearchOutcome::Undecided,
                };
            };
            let Err(ending) = self.visit_state(&mut tree, index) else {
                continue;
            };
            let path = tree.create_path(index, ending);
            let failure = self.stepper.get_failure(&path);
            let failures = &problem.model.get_description().failures;
            let is_ignored = failure.is_some_and(|id| match problem.overflows.contains(&id) {
                true => !problem.reports_overflows,
                false => failures[id as usize].is_limit,
            });
            if !is_ignored && self.stepper.check_stop().is_ok() {
                return SearchOutcome::Violation(path);
            }
            is_complete = false;
        }
        SearchOutcome::Undecided
    }

    /// See [`fleetcheck_model::Expander::take_remarks`].
    pub fn take_remarks(&mut self) -> Vec<String> {
        self.stepper.expander.take_remarks()
    }

    fn visit_state(&mut self, tree: &mut SearchTree, index: usize) -> Result<(), Ending> {
        let state = tree.get_state(index);
        self.stepper.check_state(state)?;
        if tree.get_depth(index) < self.stepper.problem.options.max_depth as usize {
            self.stepper.expand_state(state)?;
            self.stepper.check_deadlock(state)?;
            self.insert_successors(tree, index);
        }
        Ok(())
    }

    /// Whether no behaviour that leaves the constraints matches `query`. False if that is undecided.
    pub fn has_all_matches(&mut self, query: &CycleQuery) -> bool {
        // Such a query requires `suffix` from the start state on. Any other can match after any path.
        let has_no_prefix = (query.stages.iter()).all(|stage| matches!(stage, Stage::Test(_)));
        let (mut tree, has_all_start_states) = self.create_tree();
        while has_all_start_states && self.is_within_bounds(&tree) {
            let Some(index) = tree.dequeue_state() else {
                return true;
            };
            let state = tree.get_state(index);
            if has_no_prefix && self.test_condition(&query.suffix.source, state) == Some(false) {
                continue;
            }
            if self.stepper.expand_state(state).is_err()
                || !self.stepper.expansion.pruned.is_empty()
            {
                break;
            }
            self.insert_successors(&mut tree, index);
        }
        false
    }

    fn test_condition(&mut self, condition: &StateCondition, state: &[u64]) -> Option<bool> {
        let mut test_atom = |atom: &StateCondition| match *atom {
            StateCondition::Predicate(index) => {
                ((self.stepper).test_condition(PropertyKind::Predicate, index, state)).map_err(drop)
            }
            _ => Err(()),
        };
        condition.evaluate(&mut test_atom).ok()
    }
}
