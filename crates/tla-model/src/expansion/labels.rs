//! Evaluates the step predicates on the steps of a batch.
//!
//! Pairs of states rarely recur, so tables cannot answer a predicate on them. But the action of a fairness
//! constraint can run like a rule, and its predicate then holds on the steps that it generates.

use fleetcheck_model::{FailureId, Transition};

use super::mixed_kinds::KindChecker;
use crate::fault::Fallible;
use crate::layout::Halt;
use crate::memo::UpdateCache;
use crate::tables::{RowBatch, TableContext, TaskKind, TaskTables};
use crate::tasks::{TaskRunner, Tasks};

/// Ends a list of generated steps.
const NO_STEP: u32 = u32::MAX;

/// Sets the bit in `labels` of each step predicate that holds on the loaded pair of states. `find_known`
/// may supply the value of a predicate.
pub fn label_step(
    runner: &mut TaskRunner,
    labels: &mut [u64],
    find_known: impl Fn(usize) -> Option<bool>,
) -> Fallible<()> {
    for (index, task) in runner.tasks.step_predicates.clone().enumerate() {
        let holds = find_known(index).map_or_else(|| runner.test_predicates(task..task + 1), Ok)?;
        labels[index / 64] |= u64::from(holds) << (index % 64);
    }
    Ok(())
}

#[derive(Clone)]
pub struct StepLabeler {
    generators: TaskTables,
    update_cache: UpdateCache,
    /// By step predicate.
    is_generated: Vec<bool>,
    /// The generated steps of a batch.
    transitions: Vec<Transition>,
    rows: Vec<u64>,
    /// By source its first generated step, and by step the next one of its source.
    first_steps: Vec<u32>,
    next_steps: Vec<u32>,
    /// By source, whether a generator has failed. An action that assigns only some variables does.
    has_failed: Vec<bool>,
}

impl StepLabeler {
    pub fn new(tasks: &Tasks) -> Self {
        let mut is_generated = vec![false; tasks.step_predicates.len()];
        (tasks.generated_predicates.iter()).for_each(|&index| is_generated[index] = true);
        Self {
            generators: TaskTables::new(tasks.generators.clone(), TaskKind::Actions),
            update_cache: UpdateCache::default(),
            is_generated,
            transitions: Vec::new(),
            rows: Vec::new(),
            first_steps: Vec::new(),
            next_steps: Vec::new(),
            has_failed: Vec::new(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.generators.count_bytes()
            + self.update_cache.count_bytes()
            + 8 * self.rows.capacity()
            + 12 * self.transitions.capacity()
    }

    fn generate_steps(
        &mut self,
        context: &mut TableContext,
        sources: RowBatch,
    ) -> Result<(), Halt> {
        self.transitions.clear();
        self.has_failed.clear();
        self.has_failed.resize(sources.count_rows(), false);
        self.generators
            .visit_firings(context, sources, |context, firings| {
                let start = self.transitions.len();
                (self.transitions).resize(start + firings.len(), Transition::default());
                self.rows.resize(self.transitions.len() * sources.stride, 0);
                let (transitions, rows) = (
                    &mut self.transitions[start..],
                    &mut self.rows[start * sources.stride..],
                );
                for (index, _) in context.apply_firings(
                    firings,
                    sources,
                    &mut self.update_cache,
                    transitions,
                    rows,
                )? {
                    self.has_failed[firings[index].row as usize] = true;
                }
                Ok(())
            })?;
        self.first_steps.clear();
        self.first_steps.resize(sources.count_rows(), NO_STEP);
        self.next_steps.clear();
        for (transition, step) in self.transitions.iter().zip(0..) {
            let first = &mut self.first_steps[transition.source as usize];
            self.next_steps.push(std::mem::replace(first, step));
        }
        Ok(())
    }

    /// See [`fleetcheck_model::Expander::label_steps`]. `successors` has one row per transition.
    pub fn label_steps(
        &mut self,
        context: &mut TableContext,
        (sources, successors): (RowBatch, RowBatch),
        transitions: &[Transition],
        kind_checker: &mut KindChecker,
        labels: &mut [u64],
    ) -> Result<Vec<(usize, FailureId)>, Halt> {
        self.generate_steps(context, sources)?;
        // A step that differs from the generated ones may then be incomparable with them.
        if !self.transitions.is_empty()
            && kind_checker.has_mixed_kinds(&context.runner.evaluator.reader.inputs.codec)
        {
            (self.transitions.iter()).for_each(|it| self.has_failed[it.source as usize] = true);
        }
        let (tasks, length) = (
            context.runner.tasks.clone(),
            self.is_generated.len().div_ceil(64),
        );
        let (are_all_generated, stride) = (!self.is_generated.contains(&false), sources.stride);
        let (generated, mut failures) = (
            RowBatch {
                words: &self.rows,
                stride,
            },
            Vec::new(),
        );
        let (mut pair, mut known) = (Vec::new(), Vec::<u64>::new());
        labels.fill(0);
        let steps = transitions
            .iter()
            .zip(successors.iterate_rows())
            .zip(labels.chunks_exact_mut(length));
        for (index, ((transition, successor), labels)) in steps.enumerate() {
            let (source, has_failed) = (
                sources.get_row(transition.source),
                self.has_failed[transition.source as usize],
            );
            if source.iter().eq(successor) {
                continue;
            }
            let mut step = self.first_steps[transition.source as usize];
            while step != NO_STEP {
                let generator =
                    self.transitions[step as usize].rule as usize - tasks.generators.start;
                let predicate = tasks.generated_predicates[generator];

                let is_same = generated.get_row(step).iter().eq(successor);
                labels[predicate / 64] |= u64::from(is_same) << (predicate % 64);
                step = self.next_steps[step as usize];
            }
            if are_all_generated && !has_failed {
                continue;
            }
            pair.clear();

            pair.extend(source.iter().chain(successor));
            context.load_inputs(&pair);
            labels.clone_into(&mut known);
            labels.fill(0);
            let find_known = |index: usize| {
                (self.is_generated[index] && !has_failed)
                    .then(|| known[index / 64] >> (index % 64) & 1 == 1)
            };
            if let Err(fault) = label_step(context.runner, labels, find_known) {
                failures.push((index, fault as FailureId));
            }
        }
        Ok(failures)
    }
}
