//! Records the decision trees from which a search on sets derives its rules.

mod export;
pub mod novelty;
mod reached;
mod speculation;

use std::ops::Range;
use std::time::{Duration, Instant};

use fleetcheck_model::{
    CancellationToken, DecisionTree, DecisionTrees, Learner, LearningError, SharedTree, poll_memory,
};
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use self::export::{Exporter, FieldTable, SharedTreeMask, TreeInterner, compute_mask};
use self::reached::ReachedCodes;
use self::speculation::{CutOff, Speculator, speculate_on_task};
use crate::fault::{Fallible, Fault};
use crate::layout::ShapeKind;
use crate::memo::Stop;
use crate::tasks::{TaskRunner, Tasks};
use novelty::Frontier;

/// An exploration ends once this many states in a row teach nothing, or after this much work, in evaluated nodes and
/// tree traversals.
const QUIET_STATE_COUNT: usize = 1 << 8;
const MAX_EXPLORATION_WORK: u64 = 1 << 21;
/// The trees of the first version may take the least of these sizes. The limit then grows with the learner's age.
const FOREST_BYTE_LIMITS: (usize, usize) = (32 << 20, 256 << 20);
const FOREST_BYTES_PER_SECOND: usize = 128 << 10;
/// The table of the exported cells grows by this many between two checks of the memory limit.
const CELLS_PER_POLL: usize = 1 << 15;
/// Bound on the states that are kept for a later run.
const MAX_LEARNED_WORD_COUNT: usize = 1 << 20;

/// Returns the tasks of each list of [`DecisionTrees`].
fn list_exported_tasks(tasks: &Tasks) -> [Range<usize>; 4] {
    [
        &tasks.rules,
        &tasks.invariants,
        &tasks.state_predicates,
        &tasks.constraints,
    ]
    .map(Range::clone)
}

/// `age` is the time since the first version.
fn compute_forest_byte_limit(age: Duration) -> usize {
    let (min_bytes, max_bytes) = FOREST_BYTE_LIMITS;
    (min_bytes + FOREST_BYTES_PER_SECOND * age.as_secs() as usize).min(max_bytes)
}

pub struct TreeLearner {
    /// Without trees.
    template: TaskRunner,
    runner: TaskRunner,
    fields: FieldTable,
    /// See [`Exporter::exported`].
    exported: Vec<Option<SharedTree>>,
    masks: FxHashMap<usize, SharedTreeMask>,
    /// By task, the concatenated states on which its tree has grown since the last export.
    growth_states: Vec<Vec<u64>>,
    interner: TreeInterner,
    growth_count: u64,
    /// By task.
    evaluation_counts: Vec<usize>,
    traversal_count: u64,
    steps: Vec<u32>,
    frontier: Frontier,
    /// Concatenated reachable states, which the first call also learns.
    seeds: Vec<u64>,
    reached: ReachedCodes,
    speculator: Option<Speculator>,
    /// By rule or invariant. Until it fails in a state that was no speculation, its exits count as unknown.
    has_failed: Vec<bool>,
    /// See [`Learner::list_learned_states`].
    learned_states: Vec<u64>,
    first_export_time: Option<Instant>,
}

impl TreeLearner {
    /// `runner` has a closed layout, and no trees yet.
    pub fn new(mut runner: TaskRunner, seeds: Vec<u64>) -> Self {
        runner.evaluator.reader.reads_single_slots = true;
        let (fields, task_count) = (
            FieldTable::new(&runner.evaluator.reader.inputs.codec),
            runner.tasks.invariants.end,
        );
        // Few combinations of a message's payload with the other fields are reachable.
        let has_shared_cells = (runner.evaluator.reader.get_layout().shapes.iter()).any(|shape| {
            matches!(&shape.kind, ShapeKind::Cells(map) if map.cell_keys.iter().any(|it| it.len() > 1))
        });
        Self {
            speculator: (!has_shared_cells).then(|| Speculator::new(task_count)),
            has_failed: vec![false; task_count],
            reached: ReachedCodes::new(&fields),
            fields,
            seeds,
            exported: Vec::new(),
            masks: FxHashMap::default(),
            growth_states: vec![Vec::new(); runner.task_work.len()],
            evaluation_counts: vec![0; runner.task_work.len()],
            interner: TreeInterner::default(),
            frontier: Frontier::new(runner.evaluator.reader.inputs.codec.layout.clone()),
            template: runner.clone(),
            runner,
            growth_count: 0,
            traversal_count: 0,
            learned_states: Vec::new(),
            first_export_time: None,
            steps: Vec::new(),
        }
    }

    fn count_work(&self) -> u64 {
        self.runner.evaluator.step_count + self.traversal_count
    }

    fn load_state(&mut self, state: &[u64]) {
        let words = &mut self.runner.evaluator.reader.inputs.words;
        words[..state.len()].copy_from_slice(state);
    }

    fn traverse_tree(&mut self, task: usize) -> Result<(), Stop> {
        let root = self.runner.get_root(task);
        let reader = &mut self.runner.evaluator.reader;
        self.steps.clear();
        self.traversal_count += 1;
        reader
            .recorder
            .forest
            .traverse(root, &reader.inputs, &mut self.steps)
    }

    fn get_forest_byte_limit(&self) -> usize {
        compute_forest_byte_limit(
            (self.first_export_time).map_or(Duration::ZERO, |it| it.elapsed()),
        )
    }

    /// Hints and exploration must leave room for the states that the search needs.
    fn has_room_for_speculation(&self) -> bool {
        self.compute_tree_utilization() <= 0.5
    }

    /// Records that the tree of `task` grows on the loaded state.
    fn record_growth(&mut self, task: usize) {
        let reader = &self.runner.evaluator.reader;
        let state = &reader.inputs.words[..reader.get_layout().word_count];
        self.growth_states[task].extend(state);
        self.growth_count += 1;
        if self.learned_states.len() < MAX_LEARNED_WORD_COUNT
            && !self.learned_states.ends_with(state)
        {
            self.learned_states.extend(state);
        }
    }

    /// Extends the trees that a search would run on `state`.
    fn speculate_on_state(&mut self, state: &[u64]) -> Result<(), CutOff> {
        let tasks = self.runner.tasks.clone();
        self.load_state(state);
        let speculate = |learner: &mut Self, tasks: &Range<usize>| {
            tasks.clone().try_for_each(|task| {
                let has_grown = learner.traverse_tree(task) == Err(Stop::Unknown)
                    && speculate_on_task(&mut learner.runner, task)?;
                if has_grown {
                    learner.record_growth(task);
                    (learner.speculator.iter_mut()).for_each(|it| it.extend_budget(task));
                }
                Ok(())
            })
        };
        speculate(self, &tasks.constraints)?;
        speculate(self, &tasks.invariants)?;
        if tasks
            .constraints
            .clone()
            .all(|task| self.traverse_tree(task).is_ok())
        {
            self.reached.add_state(&self.fields, state);
            speculate(self, &tasks.state_predicates)?;
            speculate(self, &tasks.rules)?;
        }
        Ok(())
    }

    /// Leaves the steps of `task` in `self.steps`.
    fn run_task(&mut self, task: usize) -> Fallible<()> {
        let mut result = self.traverse_tree(task);
        if result == Err(Stop::Unknown) {
            self.record_growth(task);
            // The tree records the outcome.
            let _ = self.runner.extend_tree(task);
            result = self.traverse_tree(task);
            self.speculator
                .iter_mut()
                .for_each(|it| it.extend_budget(task));
        }
        if result.is_err() && self.has_failed.get(task) == Some(&false) {
            self.has_failed[task] = true;
            self.growth_count += 1;
            self.exported.clear();
        }
        result.map_err(|stop| match stop {
            Stop::Fault(fault) => fault,
            Stop::Unknown => Fault::Stopped,
        })
    }

    /// Runs all of `tasks`, and returns the first fault.
    fn test_predicates(&mut self, tasks: Range<usize>) -> Fallible<()> {
        let mut result = Ok(());
        for task in tasks {
            self.runner.evaluator.mistakes.is_unneeded = result.is_err();
            result = result.and(self.run_task(task));
        }
        self.runner.evaluator.mistakes.is_unneeded = false;
        result
    }

    /// Returns the successors that `self.steps` give `state`.
    fn list_successors(&self, state: &[u64]) -> Vec<Vec<u64>> {
        let forest = self.runner.get_forest();
        let steps = self.steps.split_inclusive(|&node| forest.is_step(node));
        Vec::from_iter(steps.map(|nodes| {
            let mut successor = state.to_vec();
            (nodes.iter()).for_each(|&node| forest.get_step(node).patch_words(&mut successor));
            successor
        }))
    }

    /// Returns the outcome of `task` on the loaded state, if its exported tree would have one.
    fn find_outcome(&mut self, task: usize) -> Option<Fallible<()>> {
        match self.traverse_tree(task) {
            Ok(()) => Some(Ok(())),
            Err(Stop::Fault(fault)) if self.has_failed.get(task) != Some(&false) => {
                Some(Err(fault))
            }
            Err(_) => None,
        }
    }

    /// Whether the constraints are known on `successor`, and the invariants too if those exclude it or if its step `is_excluded`.
    fn is_successor_known(&mut self, successor: &[u64], is_excluded: bool) -> bool {
        self.load_state(successor);
        let tasks = &self.runner.tasks;
        let (mut constraints, mut invariants) =
            (tasks.constraints.clone(), tasks.invariants.clone());
        let is_known = constraints.all(|task| match self.find_outcome(task) {
            Some(Err(Fault::Refuted)) => invariants.all(|task| self.find_outcome(task).is_some()),
            outcome => outcome.is_some(),
        });
        is_known && (!is_excluded || invariants.all(|task| self.find_outcome(task).is_some()))
    }

    /// Makes all trees known on `state`. Returns the successors that a search would go on with.
    fn learn_state(&mut self, state: &[u64]) -> Vec<Vec<u64>> {
        let (tasks, mut successors) = (self.runner.tasks.clone(), Vec::new());
        self.load_state(state);
        let is_safe = self.test_predicates(tasks.invariants.clone()).is_ok();
        let _ = self.test_predicates(tasks.state_predicates.clone());
        let _ = self.test_predicates(tasks.constraints.clone());
        for rule in tasks.rules.clone() {
            if self.run_task(rule).is_ok() {
                let is_excluded = tasks.excluded_rules.contains(&rule);
                successors.extend(
                    self.list_successors(state)
                        .into_iter()
                        .map(|it| (it, is_excluded)),
                );
            }
        }
        successors.retain(|(successor, is_excluded)| {
            self.load_state(successor);
            let result = (self.test_predicates(tasks.constraints.clone())).and(if *is_excluded {
                Err(Fault::Refuted)
            } else {
                Ok(())
            });
            if result == Err(Fault::Refuted) {
                let _ = self.test_predicates(tasks.invariants.clone());
            }
            result.is_ok() && is_safe
        });
        successors.into_iter().map(|it| it.0).collect()
    }

    /// Learns `state`, and adds its successors to the frontier, unless it `is_given` by the caller and
    /// teaches nothing. Returns whether it has taught something.
    fn explore_state(&mut self, state: &[u64], is_given: bool) -> Result<bool, LearningError> {
        poll_memory();
        let previous_count = self.growth_count;
        let successors = self.learn_state(state);
        if self.runner.evaluator.was_stopped {
            // A stopped evaluation may have cached its fault.
            self.discard_trees();
            return Err(LearningError::Stopped);
        }
        if self.runner.get_forest().count_bytes() > self.get_forest_byte_limit() {
            return Err(LearningError::TooLarge);
        }
        let is_novel = is_given && self.reached.add_state(&self.fields, state);
        let has_grown = is_novel || self.growth_count > previous_count;
        if is_given && !has_grown {
            return Ok(false);
        }
        self.frontier.set_source(state);
        for successor in successors {
            if self.frontier.push_state(&successor, has_grown) {
                self.reached.add_state(&self.fields, &successor);
            }
        }
        Ok(has_grown)
    }
}

impl Learner for TreeLearner {
    fn compute_tree_utilization(&self) -> f64 {
        self.runner.get_forest().count_bytes() as f64 / self.get_forest_byte_limit() as f64
    }

    fn list_code_counts(&self) -> Vec<u32> {
        self.fields.fields.iter().map(|field| field.1).collect()
    }

    fn learn_states(
        &mut self,
        states: &[u64],
        stop: &CancellationToken,
    ) -> Result<bool, LearningError> {
        self.runner.evaluator.stop = stop.clone();
        let word_count = self.runner.evaluator.reader.get_layout().word_count;
        let mut has_grown = false;
        for state in [states, &std::mem::take(&mut self.seeds)]
            .concat()
            .chunks(word_count)
        {
            has_grown |= self.explore_state(state, true)?;
        }
        Ok(has_grown)
    }

    fn is_state_known(&mut self, state: &[u64], trees: Range<usize>) -> bool {
        let tasks = self.runner.tasks.clone();
        let exported = list_exported_tasks(&tasks).into_iter().flatten();
        self.reached.contains_state(&self.fields, state)
            && exported.take(trees.end).skip(trees.start).all(|task| {
                self.load_state(state);
                match self.find_outcome(task) {
                    Some(Ok(())) => (self.list_successors(state).iter()).all(|it| {
                        self.is_successor_known(it, tasks.excluded_rules.contains(&task))
                    }),
                    outcome => outcome.is_some(),
                }
            })
    }

    fn explore_states(&mut self, stop: &CancellationToken) -> Result<(), LearningError> {
        self.runner.evaluator.stop = stop.clone();
        let work_limit = self.count_work() + MAX_EXPLORATION_WORK;
        let (mut state, mut quiet_count) = (Vec::new(), 0);
        while quiet_count < QUIET_STATE_COUNT
            && self.count_work() < work_limit
            && self.has_room_for_speculation()
            && self.frontier.pop_states(1, &mut state) > 0
        {
            quiet_count = if self.explore_state(&state, false)? {
                0
            } else {
                quiet_count + 1
            };
        }
        Ok(())
    }

    fn list_learned_states(&self) -> Vec<u64> {
        self.learned_states.clone()
    }

    fn learn_hypothetical_states(&mut self, states: &[u64], stop: &CancellationToken) {
        self.runner.evaluator.stop = stop.clone();
        for state in states.chunks(self.runner.evaluator.reader.get_layout().word_count) {
            if self.speculate_on_state(state).is_err() || self.runner.evaluator.was_stopped {
                return self.discard_trees();
            }
            if !self.has_room_for_speculation() {
                return;
            }
        }
    }

    fn discard_trees(&mut self) {
        (self.runner, self.exported) = (self.template.clone(), Vec::new());
    }

    /// Without a new code, this completes only the rules that have grown since their export.
    fn complete_trees(&mut self) {
        let has_new_codes = std::mem::take(&mut self.reached.has_grown);
        let result = (self.speculator.as_mut()).map(|speculator| {
            speculator.completed_cells.clear();
            (0..self.has_failed.len()).try_for_each(|rule| {
                let states = &mut self.growth_states[rule];
                if has_new_codes || !states.is_empty() {
                    let (fields, codes) = (&self.fields, &self.reached.codes);
                    states.extend(speculator.complete_tree(
                        &mut self.runner,
                        fields,
                        codes,
                        rule,
                    )?);
                }
                Ok(())
            })
        });
        if let Some(Err(CutOff)) = result {
            self.speculator = None;
            self.discard_trees();
        }
    }

    fn export_trees(&mut self, stop: &CancellationToken) -> DecisionTrees {
        self.first_export_time.get_or_insert_with(Instant::now);
        let forest = &mut self.runner.evaluator.reader.recorder.forest;
        let grown_cells = FxHashSet::from_iter(forest.shared_trees.grown_cells.drain(..));
        let (runner, tasks) = (&self.runner, &self.runner.tasks);
        self.interner.remove_unused_trees();
        let is_first = self.exported.is_empty();
        let cell_count = runner.get_forest().count_cells();
        // An announcement of the whole table would stop the run, although a cancelled preparation never fills it.
        self.exported.reserve(cell_count - self.exported.len());
        while self.exported.len() < cell_count && !stop.is_cancelled() {
            (self.exported).resize(cell_count.min(self.exported.len() + CELLS_PER_POLL), None);
            poll_memory();
        }
        if stop.is_cancelled() {
            // An empty list would say that the model has no step.
            let [rules, invariants, predicates, constraints] =
                list_exported_tasks(tasks).map(|list| {
                    list.map(|_| SharedTree(DecisionTree::Unknown.into()))
                        .collect()
                });
            return DecisionTrees {
                rules,
                invariants,
                predicates,
                constraints,
                excluded_rules: tasks.excluded_rules.clone(),
                ..DecisionTrees::default()
            };
        }
        let word_count = runner.evaluator.reader.get_layout().word_count;
        let mut exporter = Exporter {
            exported: &mut self.exported,
            masks: &mut self.masks,
            grown_mask: (grown_cells.iter())
                .fold(0, |mask, &it| mask | compute_mask(runner.get_forest(), it)),
            grown_cells,
            current_cells: FxHashSet::default(),
            visited_mask: 0,
            ignores_exports: false,
            fields: &self.fields,
            forest: runner.get_forest(),
            inputs: &runner.evaluator.reader.inputs,
            interner: &mut self.interner,
            stop,
        };
        let [rules, invariants, predicates, constraints] = list_exported_tasks(tasks).map(|list| {
            let export_task = |task: usize| {
                let hides_exits = self.has_failed.get(task) == Some(&false);
                let states = std::mem::take(&mut self.growth_states[task]);
                self.evaluation_counts[task] += states.len() / word_count;
                let states = Vec::from_iter(states.chunks(word_count).filter(|_| !is_first));
                exporter.export_tree(runner.get_root(task), hides_exits, &states)
            };
            list.map(export_task).collect()
        });
        tracing::trace!(
            counts = ?(self.evaluation_counts.iter().enumerate())
                .map(|(task, &count)| (tasks.profile.get_task_label(task), count))
                .into_grouping_map()
                .sum()
                .into_iter()
                .k_largest_by_key(8, |it| it.1)
                .collect_vec(),
            "exported the trees, of which these formulas have needed the most evaluations"
        );
        // No path leads to these at present.
        let (grown_cells, excluded_rules) = (exporter.grown_cells, tasks.excluded_rules.clone());
        let forest = &mut self.runner.evaluator.reader.recorder.forest;
        forest.shared_trees.grown_cells.extend(grown_cells);
        DecisionTrees {
            rules,
            invariants,
            predicates,
            constraints,
            excluded_rules,
            reached_codes: self.reached.codes.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_size_limit_of_the_trees_grows_with_their_age_up_to_a_bound() {
        let limits =
            [0, 256, 1792, 1 << 20].map(|it| compute_forest_byte_limit(Duration::from_secs(it)));
        assert_eq!(limits.map(|bytes| bytes >> 20), [32, 64, 256, 256]);
    }
}
