//! Guards and properties, fused by the part of the state that they read.

mod plan;
mod table;

pub use plan::{Column, Plan, RuleWord, Test};
pub use table::Table;

use fleetcheck_model::analysis::{Analysis, Footprint, merge_masks};
use fleetcheck_model::ir::{Effects, Expr, Program};
use fleetcheck_model::{CompileError, FailureId, Filters, Part};
use rustc_hash::FxHashSet;

use crate::native::{Compiler, NativeCondition, NativeFilter};
use crate::parallel::map_in_parallel;

/// A guard conjunct with more nodes than this is left to the rule, which evaluates it lazily.
const MAX_CONJUNCT_SIZE: usize = 1_000;

/// Invariant conjuncts are fused into routines of about this many nodes.
const MAX_CHECK_SIZE: usize = 4_000;

/// Evaluates one list of conjuncts per bit of a set.
struct SetFilter(Vec<NativeFilter>);

impl SetFilter {
    fn compile(
        compiler: &Compiler,
        program: &Program,
        guards: &[Vec<&Expr>],
    ) -> Result<Self, CompileError> {
        let create_plan = |words: &std::ops::Range<usize>| {
            plan::create_plan(program.layout.get_fields(), guards, words.clone())
        };
        let plans = map_in_parallel(
            &plan::partition_words(guards),
            compiler.get_thread_count(),
            create_plan,
        );
        compiler.compile_filters(plans).map(Self)
    }

    #[inline]
    fn run(&self, state: &[u64], possible: &mut [u64], failing: &mut [u64]) {
        self.0
            .iter()
            .for_each(|filter| filter.run(state, possible, failing));
    }
}

/// Pure conditions that are evaluated independently of each other.
pub struct Predicates {
    filter: SetFilter,
    count: usize,
}

impl Predicates {
    pub(crate) fn compile(
        compiler: &Compiler,
        program: &Program,
        predicates: &[Expr],
    ) -> Result<Self, CompileError> {
        let analysis = Analysis::new(program);
        assert!(
            predicates
                .iter()
                .all(|predicate| analysis.get_footprint(predicate).is_pure()),
            "a predicate has side effects"
        );
        let guards: Vec<_> = predicates.iter().map(|predicate| vec![predicate]).collect();
        Ok(Self {
            filter: SetFilter::compile(compiler, program, &guards)?,
            count: predicates.len(),
        })
    }

    /// Overwrites two disjoint bit sets: the predicates that are false, and those that fail.
    pub fn evaluate(&self, state: &[u64], false_set: &mut [u64], failing_set: &mut [u64]) {
        self.filter.run(state, false_set, failing_set);
        for word in 0..self.count.div_ceil(64) {
            false_set[word] =
                plan::get_word_mask(self.count, word) & !(false_set[word] | failing_set[word]);
        }
    }
}

/// The invariant conjuncts and cover declarations of one part.
struct StateCheck {
    invariants: Vec<NativeCondition>,
    covers: Vec<(usize, NativeCondition)>,
}

pub struct SplitFilters {
    /// Indexed by [`Part`].
    guards: Vec<SetFilter>,
    /// Indexed by [`Part`].
    checks: Vec<StateCheck>,
    mixed_read_mask: Vec<u64>,
}

impl SplitFilters {
    pub fn compile(
        compiler: &Compiler,
        program: &Program,
        leaf_mask: &[u64],
    ) -> Result<Self, CompileError> {
        let split = Split {
            compiler,
            program,
            analysis: Analysis::new(program),
            leaf_mask,
        };
        let selected = map_in_parallel(&program.rules, compiler.get_thread_count(), |rule| {
            split.select_conjuncts(&rule.guard)
        });
        let (core, leaf): (Vec<_>, Vec<_>) = selected.into_iter().map(<(_, _)>::from).unzip();
        let guards = [core, leaf]
            .iter()
            .map(|guards| SetFilter::compile(compiler, program, guards))
            .collect::<Result<_, _>>()?;
        let mut checks = Vec::new();
        let mut mixed_read_mask = Vec::new();
        for part in [Part::Core, Part::Leaf, Part::Mixed] {
            let (check, read_mask) = split.compile_check(part)?;
            checks.push(check);
            mixed_read_mask = read_mask;
        }
        Ok(Self {
            guards,
            checks,
            mixed_read_mask,
        })
    }
}

impl Filters for SplitFilters {
    fn filter_rules(&self, part: Part, state: &[u64], possible: &mut [u64], failing: &mut [u64]) {
        self.guards[part as usize].run(state, possible, failing);
    }

    fn check_state(&self, part: Part, state: &[u64], covers: &mut [u8]) -> Result<bool, FailureId> {
        let check = &self.checks[part as usize];
        if !check
            .invariants
            .iter()
            .all(|invariant| invariant.evaluate(state).into_truth() == Ok(true))
        {
            return Ok(false);
        }
        for (index, condition) in &check.covers {
            covers[*index] |= u8::from(condition.evaluate(state).into_truth()?);
        }
        Ok(true)
    }

    fn get_mixed_read_mask(&self) -> &[u64] {
        &self.mixed_read_mask
    }
}

/// A program together with one split of its state.
struct Split<'a> {
    compiler: &'a Compiler,
    program: &'a Program,
    analysis: Analysis<'a>,
    leaf_mask: &'a [u64],
}

impl<'a> Split<'a> {
    fn classify_footprint(&self, footprint: &Footprint) -> Part {
        let words = || footprint.read_mask.iter().zip(self.leaf_mask);
        match (
            words().any(|(read, leaf)| read & leaf != 0),
            words().any(|(read, leaf)| read & !leaf != 0),
        ) {
            (false, _) => Part::Core,
            (true, false) => Part::Leaf,
            (true, true) => Part::Mixed,
        }
    }

    /// Returns the conjuncts of `guard` that the core filter and the leaf filter evaluate.
    ///
    /// A false conjunct disables the rule only if all before it complete without an effect. So the
    /// selection ends at the first conjunct with an effect, and at the first one that may fail
    /// without a filter noticing.
    fn select_conjuncts(&self, guard: &'a Expr) -> [Vec<&'a Expr>; 2] {
        let mut selected = [Vec::new(), Vec::new()];
        for (index, conjunct) in guard.get_conjuncts().iter().enumerate() {
            let footprint = self.analysis.get_footprint(conjunct);
            let part = self.classify_footprint(&footprint);
            // A loop may run up to its limit where an earlier conjunct is false.
            let is_cheap = conjunct.get_size() <= MAX_CONJUNCT_SIZE
                && (index == 0 || !footprint.effects.contains(Effects::REPEAT));
            if !footprint.is_pure() {
                break;
            } else if part != Part::Mixed && is_cheap {
                selected[part as usize].push(conjunct);
            } else if footprint.effects.contains(Effects::FAIL) {
                break;
            }
        }
        selected
    }

    /// Returns the check of `part` and the state mask of its inputs.
    fn compile_check(&self, part: Part) -> Result<(StateCheck, Vec<u64>), CompileError> {
        let mut read_mask = vec![0; self.leaf_mask.len()];
        let mut reads_part = |condition: &Expr| {
            let footprint = self.analysis.get_footprint(condition);
            let is_match = self.classify_footprint(&footprint) == part;
            if is_match {
                merge_masks(&mut read_mask, &footprint.read_mask);
            }
            is_match
        };
        let invariants = self
            .program
            .invariants
            .iter()
            .map(|invariant| &invariant.value);
        let (pure, impure): (Vec<_>, Vec<_>) =
            invariants.partition(|value| self.analysis.get_footprint(value).is_pure());
        let mut seen = FxHashSet::default();
        let conjuncts = pure.into_iter().flat_map(Expr::get_conjuncts);
        let mut groups = group_conjuncts(
            conjuncts.filter(|conjunct| reads_part(conjunct) && seen.insert(*conjunct)),
        );
        groups.extend(
            impure
                .into_iter()
                .filter(|value| reads_part(value))
                .map(|value| vec![value.clone()]),
        );
        let groups: Vec<_> = groups.iter().map(Vec::as_slice).collect();
        let invariants = self
            .compiler
            .compile_conjunctions(&self.analysis, &groups)?;

        let covers = self
            .program
            .cover_conditions
            .iter()
            .filter(|(_, cover)| reads_part(&cover.value));
        let (indexes, covers): (Vec<_>, Vec<_>) = covers
            .map(|(index, cover)| (*index, std::slice::from_ref(&cover.value)))
            .unzip();
        let covers = indexes
            .into_iter()
            .zip(
                self.compiler
                    .compile_conjunctions(&self.analysis, &covers)?,
            )
            .collect();
        Ok((StateCheck { invariants, covers }, read_mask))
    }
}

fn group_conjuncts<'a>(conjuncts: impl Iterator<Item = &'a Expr>) -> Vec<Vec<Expr>> {
    let mut groups: Vec<Vec<Expr>> = Vec::new();
    let mut size = 0;
    for conjunct in conjuncts {
        size += conjunct.get_size();
        match groups.last_mut() {
            Some(group) if size <= MAX_CHECK_SIZE => group.push(conjunct.clone()),
            _ => {
                groups.push(vec![conjunct.clone()]);
                size = conjunct.get_size();
            }
        }
    }
    groups
}
