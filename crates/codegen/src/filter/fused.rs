//! The guards of all rules, and all invariants and cover declarations, as few routines.

use fleetcheck_model::analysis::Analysis;
use fleetcheck_model::ir::{Command, Condition, Effects, Program};
use fleetcheck_model::{CompileError, FailureId};
use indexmap::IndexSet;
use rayon::prelude::*;
use rustc_hash::FxBuildHasher;

use super::SetFilter;
use crate::emit::Status;
use crate::filter_plan::{Guard, can_fail, create_checks};
use crate::native::{Compiler, NativeCheck, NativeCondition};

/// A guard conjunct with more nodes than this is left to the rule, which evaluates it lazily.
const MAX_CONJUNCT_SIZE: usize = 1_000;

pub struct FusedFilters {
    guards: SetFilter,
    checks: Vec<NativeCheck>,
    /// The conditions with a `value_on_failure`. They are not fused, since a failure ends a routine.
    separate_invariants: Vec<NativeCondition>,
    separate_covers: Vec<(usize, NativeCondition)>,
    /// The rules whose guard is not constantly false. Rule sets hold indexes into this list.
    pub live_rules: Vec<usize>,
    /// Per live rule, whether it is never disabled where the filter finds it possible.
    pub is_exact: Vec<bool>,
}

impl FusedFilters {
    pub fn compile(
        compiler: &Compiler,
        analysis: &Analysis,
        program: &Program,
    ) -> Result<Self, CompileError> {
        let is_live = |&rule: &usize| program.rules[rule].guard.get_constant() != Some(0);
        let live_rules = Vec::from_iter((0..program.rules.len()).filter(is_live));
        let selections = live_rules
            .par_iter()
            .map(|&rule| select_conjuncts(analysis, &program.rules[rule]));
        let (guards, is_exact): (Vec<_>, _) = selections.unzip();
        let is_fused = |condition: &Condition| condition.value_on_failure.is_none();
        let separate_invariants = Vec::from_iter(
            program
                .invariants
                .iter()
                .filter(|it| !is_fused(it))
                .cloned(),
        );
        let (cover_indexes, separate_covers): (Vec<_>, Vec<_>) = (program
            .cover_conditions
            .iter()
            .filter(|it| !is_fused(&it.1))
            .cloned())
        .unzip();
        let separate_covers = compiler.compile_conditions(analysis, &separate_covers)?;
        let clauses = program
            .invariants
            .iter()
            .filter(|invariant| is_fused(invariant))
            .flat_map(|invariant| analysis.list_clauses(&invariant.value));
        let clauses = IndexSet::<_, FxBuildHasher>::from_iter(clauses)
            .into_iter()
            .collect();
        let covers = program
            .cover_conditions
            .iter()
            .filter(|(_, cover)| is_fused(cover))
            .map(|(index, cover)| (*index, &cover.value));
        let checks = create_checks(program.layout.get_fields(), clauses, covers.collect());
        let (guards, checks) = rayon::join(
            || SetFilter::compile(compiler, program, &guards),
            || compiler.compile_checks(analysis, checks),
        );
        Ok(Self {
            guards: guards?,
            checks: checks?,
            separate_invariants: compiler.compile_conditions(analysis, &separate_invariants)?,
            separate_covers: cover_indexes.into_iter().zip(separate_covers).collect(),
            live_rules,
            is_exact,
        })
    }

    /// Overwrites two rule sets. A rule outside both is disabled and hits no cover; `failing` holds
    /// those whose guard may fail.
    #[inline]
    pub fn filter_rules(&self, state: &[u64], possible: &mut [u64], failing: &mut [u64]) {
        self.guards.run_filter(state, possible, failing);
    }

    #[inline]
    pub fn check_state(&self, state: &[u64], covers: &mut [u8]) -> Result<bool, FailureId> {
        for invariant in &self.separate_invariants {
            if !invariant.evaluate_condition(state).into_truth()? {
                return Ok(false);
            }
        }
        let mut statuses = self
            .checks
            .iter()
            .map(|check| check.run_check(state, covers));
        if let Some(status) = statuses.find(|status| *status != Status::True) {
            return status.into_truth();
        }
        for (index, cover) in &self.separate_covers {
            covers[*index] |= u8::from(cover.evaluate_condition(state).into_truth()?);
        }
        Ok(true)
    }
}

/// Returns what the filter evaluates of the guard of `rule`, and whether that decides the rule.
///
/// A false conjunct disables the rule only if all before it complete without an effect. So the
/// selection ends at the first conjunct with an effect, and at the first one that may fail without
/// the filter noticing.
fn select_conjuncts(analysis: &Analysis, rule: &Command) -> (Guard, bool) {
    let mut conjuncts = Vec::new();
    for (index, conjunct) in rule.guard.get_conjuncts().iter().enumerate() {
        let footprint = analysis.get_footprint(conjunct);
        // A loop may run up to its limit where an earlier conjunct is false.
        let is_cheap = conjunct.get_size() <= MAX_CONJUNCT_SIZE
            && (index == 0 || !footprint.effects.contains(Effects::REPEAT));
        if footprint.is_pure() && is_cheap {
            conjuncts.push(conjunct.clone());
        } else if !footprint.is_pure() || can_fail(conjunct) {
            break;
        }
    }
    let is_exact = conjuncts.len() == rule.guard.get_conjuncts().len()
        && !analysis
            .get_footprint(&rule.body)
            .effects
            .contains(Effects::ABANDON);
    (Guard { conjuncts }, is_exact)
}
