//! One thread's evaluation of rules and properties on encoded states.

use fleetcheck_model::{Expansion, Exponent, FailureId};

use super::converter::Converter;
use super::labels::{StepLabeler, label_step};
use super::mixed_kinds::KindChecker;
use super::successors::SuccessorBuilder;
use crate::digest::Digest;
use crate::digest::image_ranks::ImageRanks;
use crate::fault::{Fallible, Fault};
use crate::layout::{Halt, ValueCodec};
use crate::symmetry::Canonicalizer;
use crate::tables::{Effects, Firings, RowBatch, RowOrigin, TableContext, TaskKind, TaskTables};
use crate::tasks::TaskRunner;
use crate::value::Value;

/// Everything that depends on the layout of rows.
#[derive(Clone)]
struct Tables {
    rules: TaskTables,
    builder: SuccessorBuilder,
    labeler: StepLabeler,
    /// One per state predicate.
    predicates: Vec<TaskTables>,
    effects: Effects,
}

impl Tables {
    fn new(runner: &TaskRunner) -> Self {
        let (tasks, layout) = (&runner.tasks, runner.evaluator.reader.get_layout());
        let predicates = tasks.state_predicates.clone();
        let kind = match layout.has_hidden_words() {
            true => TaskKind::OrderedActions,
            false => TaskKind::Actions,
        };
        Self {
            rules: TaskTables::new(tasks.rules.clone(), kind),
            builder: SuccessorBuilder::new(tasks),
            labeler: StepLabeler::new(tasks),
            predicates: predicates
                .map(|task| TaskTables::new(task..task + 1, TaskKind::Predicates))
                .collect(),
            effects: Effects::default(),
        }
    }

    fn count_bytes(&self) -> usize {
        let tables = self.predicates.iter().chain([&self.rules]);
        tables.map(TaskTables::count_bytes).sum::<usize>()
            + self.builder.count_bytes()
            + self.labeler.count_bytes()
            + self.effects.count_bytes()
    }
}

/// Borrows the parts of a machine that its tables use, and its loaded rows.
macro_rules! borrow_context {
    ($machine:ident) => {
        (
            &mut TableContext {
                runner: &mut $machine.runner,
                layout: &$machine.converter.layout,
                effects: &mut $machine.tables.effects,
            },
            RowBatch {
                words: &$machine.rows,
                stride: $machine.converter.layout.word_count,
            },
        )
    };
}

#[derive(Clone)]
pub struct Machine {
    pub runner: TaskRunner,
    converter: Converter,
    tables: Tables,
    /// The loaded states, and their rows.
    states: Vec<u64>,
    rows: Vec<u64>,
    results: Vec<Fallible<bool>>,
    firings: Firings,
    kind_checker: KindChecker,
    /// The successors so far that were too long for the overflow areas.
    long_successor_count: usize,
    pub(super) image_ranks: ImageRanks,
}

impl Machine {
    pub fn new(mut runner: TaskRunner, canonicalizer: Option<Canonicalizer>) -> Self {
        Self {
            converter: Converter::new(&mut runner.evaluator.reader.inputs.codec, canonicalizer),
            tables: Tables::new(&runner),
            states: Vec::new(),
            rows: Vec::new(),
            results: Vec::new(),
            firings: Firings::default(),
            kind_checker: KindChecker::default(),
            long_successor_count: 0,
            image_ranks: ImageRanks::default(),
            runner,
        }
    }

    #[inline]
    pub fn get_codec(&mut self) -> &mut ValueCodec {
        &mut self.runner.evaluator.reader.inputs.codec
    }

    /// Estimates the memory of the caches.
    pub fn count_bytes(&self) -> usize {
        self.runner.evaluator.count_bytes()
            + self.runner.comparability.count_bytes()
            + self.converter.count_bytes()
            + self.firings.count_bytes()
            + self.kind_checker.count_bytes()
            + self.tables.count_bytes()
    }

    /// Repeats `operation` with wider rows until all codes fit. It reports faults in its result.
    #[inline(always)]
    fn run_widening<T>(&mut self, mut operation: impl FnMut(&mut Self) -> Result<T, Halt>) -> T {
        loop {
            match operation(self) {
                Ok(result) => return result,
                Err(halt) => assert_eq!(halt, Halt::Narrow),
            }
            self.widen_rows();
        }
    }

    /// Keeps the loaded states.
    #[cold]
    fn widen_rows(&mut self) {
        let codec = &mut self.runner.evaluator.reader.inputs.codec;
        self.converter.widen_rows(codec);
        while (self.converter)
            .decode_states(codec, &self.states, &mut self.rows)
            .is_err()
        {
            self.converter.widen_rows(codec);
        }
        self.tables = Tables::new(&self.runner);
    }

    /// Loads one or more concatenated states.
    #[inline]
    pub fn load_states(&mut self, states: &[u64]) {
        if self.states != states {
            states.clone_into(&mut self.states);
            self.tables.builder.forget_sources();
            let codec = &mut self.runner.evaluator.reader.inputs.codec;
            if (self.converter)
                .decode_states(codec, states, &mut self.rows)
                .is_err()
            {
                self.widen_rows();
            }
        }
    }

    /// Makes `state` the input of the runner.
    fn load_inputs(&mut self, state: &[u64]) {
        self.load_states(state);
        (self.runner.evaluator.reader.inputs).load_rows(&self.converter.layout, &self.rows);
    }

    /// Returns the value of each variable in `state`.
    pub fn decode_state(&mut self, state: &[u64]) -> Vec<Value> {
        self.load_inputs(state);
        let evaluator = &mut self.runner.evaluator;
        evaluator.begin_evaluation(None, &[]);
        let read_variable = |variable: usize| {
            let part = Value::from_part(evaluator.reader.get_layout().roots[variable]);
            evaluator
                .reader
                .force_value(part)
                .expect("an unrecorded read does not fail")
        };
        (0..evaluator.variables.len()).map(read_variable).collect()
    }

    /// Returns the canonical encoding of the values of the variables and the derived variables.
    pub fn encode_state(&mut self, values: &[Value]) -> Fallible<Vec<u64>> {
        let codec = self.get_codec();
        let (codes, mut state) = (
            codec.split_values(values)?,
            vec![0; codec.layout.word_count],
        );
        let overflows = self.run_widening(|machine| {
            let mut row = vec![0; machine.converter.layout.word_count];
            for (slot, &code) in machine.converter.layout.slots.iter().zip(&codes) {
                slot.set_code(&mut row, code)?;
            }
            let codec = &mut machine.runner.evaluator.reader.inputs.codec;
            machine.converter.encode_rows(codec, &mut row, &mut state)
        });
        overflows.is_empty().then_some(state).ok_or(Fault::Overflow)
    }

    /// Returns the checksum of the orbits of the concatenated `keys`.
    pub fn compute_checksum(&mut self, digest: &Digest, keys: &[u64]) -> u128 {
        self.run_widening(|machine| {
            let codec = &mut machine.runner.evaluator.reader.inputs.codec;
            machine.converter.compute_checksum(codec, digest, keys)
        })
    }

    pub fn compute_rank_exponent(&mut self, digest: &Digest, state: &[u64]) -> Exponent {
        let codec = &mut self.runner.evaluator.reader.inputs.codec;
        self.converter.compute_rank_exponent(codec, digest, state)
    }

    /// Returns whether all invariants hold in all loaded states.
    pub fn check_invariants(&mut self) -> bool {
        let (context, batch) = borrow_context!(self);
        self.tables.builder.check_invariants(context, batch)
    }

    pub fn test_invariant(&mut self, index: usize, state: &[u64]) -> Fallible<bool> {
        self.load_inputs(state);
        let task = self.runner.tasks.invariants.start + index;
        self.runner.test_predicates(task..task + 1)
    }

    /// Returns the value of a state predicate in each loaded state.
    pub fn test_state_predicate(&mut self, index: usize) -> &[Fallible<bool>] {
        let (context, batch) = borrow_context!(self);
        self.tables.predicates[index].test_predicates(
            context,
            batch,
            RowOrigin::Unknown,
            &mut self.results,
        );
        &self.results
    }

    /// Sets the bit in `labels` of each step predicate that holds on the two loaded states.
    pub fn label_step(&mut self, labels: &mut [u64]) -> Fallible<()> {
        let runner = &mut self.runner;
        (runner.evaluator.reader.inputs).load_rows(&self.converter.layout, &self.rows);
        label_step(runner, labels, |_| None)
    }

    /// See [`fleetcheck_model::Expander::label_steps`], for an `expansion` of the loaded states.
    pub fn label_steps(
        &mut self,
        expansion: &Expansion,
        labels: &mut [u64],
    ) -> Vec<(usize, FailureId)> {
        let mut rows = Vec::new();
        self.run_widening(|machine| {
            let codec = &mut machine.runner.evaluator.reader.inputs.codec;
            (machine.converter).decode_states(codec, expansion.get_successors(), &mut rows)?;
            machine.tables.effects.discard_temporary_effects();
            let (context, sources) = borrow_context!(machine);
            let batches = (
                sources,
                RowBatch {
                    words: &rows,
                    ..sources
                },
            );
            (machine.tables.labeler).label_steps(
                context,
                batches,
                expansion.get_transitions(),
                &mut machine.kind_checker,
                labels,
            )
        })
    }

    /// Adds the firings of `rule` in the first loaded state to `expansion`.
    pub fn fire_rule(&mut self, rule: usize, expansion: &mut Expansion) {
        self.fire_enabled_rule(&mut std::iter::once(rule), expansion);
    }

    /// Adds the firings of the first of `rules` that has any in the first loaded state to `expansion`.
    /// Returns false if none has. For one state, the trees are faster than the tables.
    pub fn fire_enabled_rule(
        &mut self,
        rules: &mut dyn Iterator<Item = usize>,
        expansion: &mut Expansion,
    ) -> bool {
        let mut current_rule = rules.next();
        self.add_firings(expansion, false, |machine, expansion| {
            let ((context, batch), firings) = (borrow_context!(machine), &mut machine.firings);
            firings.truncate(0);
            context.load_inputs(batch.get_row(0));
            while let Some(rule) = current_rule {
                context.run_loaded_task(rule as u32, 0, firings)?;
                if !firings.get_slice().is_empty() {
                    break;
                }
                current_rule = rules.next();
            }
            let builder = &mut machine.tables.builder;
            builder.add_successors(context, batch, firings.get_slice(), expansion)?;
            builder.derive_values(context, expansion)
        });
        current_rule.is_some()
    }

    /// Adds the firings of all rules in the loaded states to `expansion`. For `omits_repeats`, see
    /// [`fleetcheck_model::Expander::expand_without_repeats`], and for `numbers`, which needs that,
    /// [`fleetcheck_model::Expander::expand_numbered_states`].
    pub fn fire_rules(
        &mut self,
        expansion: &mut Expansion,
        omits_repeats: bool,
        numbers: Option<&[u64]>,
    ) {
        self.add_firings(expansion, omits_repeats, |machine, expansion| {
            let ((context, batch), builder) =
                (borrow_context!(machine), &mut machine.tables.builder);
            builder.test_constraints(context, batch);
            (machine.tables.rules).visit_firings(context, batch, |context, firings| {
                builder.add_successors(context, batch, firings, expansion)
            })?;
            let successors = [&builder.kept, &builder.excluded];
            (machine.kind_checker).check_steps(context, batch, successors, expansion);
            builder.derive_values(context, expansion)?;
            if context
                .runner
                .evaluator
                .reader
                .get_layout()
                .has_hidden_words()
            {
                builder.sort_successors(context.layout, batch, numbers, expansion);
            }
            Ok(())
        });
    }

    /// Counts the successors of the last expansion whose view says that an invariant is false or fails.
    pub fn count_refuted_views(&self) -> usize {
        self.tables.builder.refuted_view_count
    }

    /// Whether a successor of `state` has the shape of the layout, but is too long for its overflow areas.
    pub fn has_long_successor(&mut self, state: &[u64]) -> bool {
        let (previous_count, mut expansion) = (self.long_successor_count, Expansion::default());
        expansion.reset(state.len());
        self.load_states(state);
        self.fire_rules(&mut expansion, false, None);
        self.long_successor_count > previous_count
    }

    #[inline(always)]
    fn add_firings(
        &mut self,
        expansion: &mut Expansion,
        omits_repeats: bool,
        mut add_successors: impl FnMut(&mut Self, &mut Expansion) -> Result<(), Halt>,
    ) {
        let lengths = (expansion.pruned.len(), expansion.failures.len());
        self.run_widening(|machine| {
            expansion.pruned.truncate(lengths.0);
            expansion.failures.truncate(lengths.1);
            expansion.skipped_counts.clear();
            expansion.moving_sources.clear();
            (machine.tables.builder)
                .begin_expansion(machine.converter.layout.word_count, omits_repeats);
            machine.tables.effects.discard_temporary_effects();
            add_successors(machine, expansion)?;
            machine.encode_successors(expansion)
        });
    }

    fn encode_successors(&mut self, expansion: &mut Expansion) -> Result<(), Halt> {
        let (context, _) = borrow_context!(self);
        self.tables.builder.report_omissions(expansion);
        let (kept, rows) = self.tables.builder.kept.get_suffix(0);
        if kept.is_empty() {
            return Ok(());
        }
        if let Err(fault) = context.announce_growth(expansion.count_missing_bytes(kept.len())) {
            expansion.failures.push((kept[0], fault as FailureId));
            return Ok(());
        }
        let codec = &mut self.runner.evaluator.reader.inputs.codec;
        let (transitions, states) = expansion.reserve_successors(kept.len());
        transitions.copy_from_slice(kept);
        let overflows = self.converter.encode_rows(codec, rows, states)?;
        self.long_successor_count += overflows.len();
        let (length, mut count) = (
            codec.layout.word_count,
            *overflows.first().unwrap_or(&transitions.len()),
        );
        for index in (count..transitions.len()).filter(|it| overflows.binary_search(it).is_err()) {
            transitions[count] = transitions[index];
            states.copy_within(index * length..(index + 1) * length, count * length);
            count += 1;
        }
        expansion.commit_successors(count);
        let create_failure = |&index: &usize| (kept[index], Fault::Overflow as FailureId);
        expansion
            .failures
            .extend(overflows.iter().map(create_failure));
        Ok(())
    }
}
