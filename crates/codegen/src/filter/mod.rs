//! Guards and properties, fused by the part of the state that they read.

mod check;
mod fused;
mod plan;
mod table;

pub use check::Check;
pub use fused::FusedFilters;
pub use plan::{Column, Plan, RuleWord, Test, get_word_mask};
pub use table::Table;

use fleetcheck_model::analysis::{Analysis, Footprint, merge_masks};
use fleetcheck_model::ir::{Effects, Expr, Program};
use fleetcheck_model::{CompileError, FailureId, Filters, Part};
use rustc_hash::FxHashSet;

use self::plan::Guard;
use crate::emit::Status;
use crate::native::{Compiler, NativeCheck, NativeFilter};
use rayon::prelude::*;

/// A guard conjunct with more nodes than this is left to the rule, which evaluates it lazily.
const MAX_CONJUNCT_SIZE: usize = 1_000;

/// Evaluates one guard per bit of a set.
struct SetFilter(Vec<NativeFilter>);

impl SetFilter {
    fn compile(
        compiler: &Compiler,
        program: &Program,
        guards: &[Guard],
    ) -> Result<Self, CompileError> {
        let plans = plan::create_plans(program.layout.get_fields(), guards);
        compiler.compile_filters(plans).map(Self)
    }

    #[inline]
    fn run_filter(&self, state: &[u64], possible: &mut [u64], failing: &mut [u64]) {
        for filter in &self.0 {
            filter.run_filter(state, possible, failing);
        }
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
        let create_guard = |predicate: &Expr| {
            assert!(
                analysis.get_footprint(predicate).is_pure(),
                "a predicate has side effects"
            );
            Guard {
                conjuncts: vec![predicate.clone()],
                is_overriding: true,
            }
        };
        let guards: Vec<_> = predicates.iter().map(create_guard).collect();
        Ok(Self {
            filter: SetFilter::compile(compiler, program, &guards)?,
            count: predicates.len(),
        })
    }

    /// Overwrites two disjoint bit sets: the predicates that are false, and those that fail.
    pub fn evaluate_predicates(
        &self,
        state: &[u64],
        false_set: &mut [u64],
        failing_set: &mut [u64],
    ) {
        self.filter.run_filter(state, false_set, failing_set);
        for word in 0..self.count.div_ceil(64) {
            false_set[word] =
                get_word_mask(self.count, word) & !(false_set[word] | failing_set[word]);
        }
    }
}

pub struct SplitFilters {
    /// Indexed by [`Part`].
    guards: [SetFilter; 2],
    /// Indexed by [`Part`].
    checks: [Vec<NativeCheck>; 3],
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
        let selected = program
            .rules
            .par_iter()
            .map(|rule| split.split_guard(&rule.guard))
            .collect::<Vec<_>>();
        let (core, leaf): (Vec<_>, Vec<_>) = selected.into_iter().map(<(_, _)>::from).unzip();
        let (mixed_checks, mixed_read_mask) = split.compile_checks(Part::Mixed)?;
        Ok(Self {
            guards: [
                SetFilter::compile(compiler, program, &core)?,
                SetFilter::compile(compiler, program, &leaf)?,
            ],
            checks: [
                split.compile_checks(Part::Core)?.0,
                split.compile_checks(Part::Leaf)?.0,
                mixed_checks,
            ],
            mixed_read_mask,
        })
    }
}

impl Filters for SplitFilters {
    fn filter_rules(&self, part: Part, state: &[u64], possible: &mut [u64], failing: &mut [u64]) {
        self.guards[part as usize].run_filter(state, possible, failing);
    }

    fn check_state(&self, part: Part, state: &[u64], covers: &mut [u8]) -> Result<bool, FailureId> {
        let mut statuses = self.checks[part as usize]
            .iter()
            .map(|check| check.run_check(state, covers));
        statuses
            .find(|status| *status != Status::True)
            .map_or(Ok(true), Status::into_truth)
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

impl Split<'_> {
    fn classify_footprint(&self, footprint: &Footprint) -> Part {
        let words = || footprint.read_mask.iter().zip(self.leaf_mask);
        let reads_leaf = words().any(|(read, leaf)| read & leaf != 0);
        let reads_core = words().any(|(read, leaf)| read & !leaf != 0);
        match (reads_leaf, reads_core) {
            (false, _) => Part::Core,
            (true, false) => Part::Leaf,
            (true, true) => Part::Mixed,
        }
    }

    /// Returns what the core filter and the leaf filter evaluate of `guard`.
    ///
    /// A false conjunct disables the rule only if all before it complete without an effect. So the
    /// selection ends at the first conjunct with an effect, and at the first one that may fail
    /// without a filter noticing. A failure must override the other filter only if that one
    /// evaluates a later conjunct.
    fn split_guard(&self, guard: &Expr) -> [Guard; 2] {
        let mut guards = <[Guard; 2]>::default();
        let mut can_fail = [false; 2];
        for (index, conjunct) in guard.get_conjuncts().iter().enumerate() {
            let footprint = self.analysis.get_footprint(conjunct);
            let part = self.classify_footprint(&footprint);
            // A loop may run up to its limit where an earlier conjunct is false.
            let is_cheap = conjunct.get_size() <= MAX_CONJUNCT_SIZE
                && (index == 0 || !footprint.effects.contains(Effects::REPEAT));
            if !footprint.is_pure() {
                break;
            } else if part != Part::Mixed && is_cheap {
                let (own, other) = (part as usize, 1 - part as usize);
                guards[own].conjuncts.push(conjunct.clone());
                can_fail[own] |= plan::can_fail(conjunct);
                guards[other].is_overriding |= can_fail[other];
            } else if plan::can_fail(conjunct) {
                break;
            }
        }
        guards
    }

    /// Returns the checks of `part` and the state mask of their inputs.
    fn compile_checks(&self, part: Part) -> Result<(Vec<NativeCheck>, Vec<u64>), CompileError> {
        let mut read_mask = vec![0; self.leaf_mask.len()];
        let mut reads_part = |condition: &Expr| {
            let footprint = self.analysis.get_footprint(condition);
            let is_match = self.classify_footprint(&footprint) == part;
            if is_match {
                merge_masks(&mut read_mask, &footprint.read_mask);
            }
            is_match
        };
        let mut seen = FxHashSet::default();
        let clauses = self
            .program
            .invariants
            .iter()
            .flat_map(|invariant| self.analysis.list_clauses(&invariant.value));
        let clauses = clauses
            .filter(|clause| reads_part(clause) && seen.insert(*clause))
            .collect();
        let covers = self
            .program
            .cover_conditions
            .iter()
            .map(|(index, cover)| (*index, &cover.value));
        let covers = covers
            .filter(|(_, condition)| reads_part(condition))
            .collect();
        let checks = check::create_checks(self.program.layout.get_fields(), clauses, covers);
        Ok((
            self.compiler.compile_checks(&self.analysis, checks)?,
            read_mask,
        ))
    }
}
