//! Bounds the evaluations that the specification does not ask for, such as a predicate on an element
//! that is not in its set. They need not terminate.
//!
//! Whether one exceeds its budget depends on caches, so a tree cannot record that outcome. The
//! evaluation instead disables the optimization and fails, and its task starts a new tree.

use super::Evaluator;
use crate::fault::{Fallible, Fault, MAX_CALL_DEPTH};

/// The budget of one speculation, in evaluated nodes and enumerated elements.
const MAX_SPECULATION_WORK: u64 = 1 << 20;
/// The same for a [probe](super::probes).
const MAX_PROBE_WORK: u64 = 1 << 10;
/// The calls that may be active in a bounded evaluation.
const MAX_BOUNDED_CALL_DEPTH: usize = 1 << 10;

/// The optional parts of a recorded evaluation. Each changes the queries that it makes.
#[derive(Clone, Copy)]
pub(super) enum Optimization {
    /// A condition has a nested tree, after which evaluation cannot recover from a limit.
    NestedTrees,
    /// A predicate is tested on values that the state may lack, or in another order than TLC's.
    AbsentValues,
    /// The arguments of a shared tree are evaluated before its expression, which may not need them.
    SharedTrees,
}

/// One bit per [`Optimization`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct OptimizationSet(u8);

impl OptimizationSet {
    #[inline]
    pub(super) fn contains(self, optimization: Optimization) -> bool {
        self.0 >> optimization as u8 & 1 != 0
    }

    pub(super) fn insert(&mut self, optimization: Optimization) {
        self.0 |= 1 << optimization as u8;
    }
}

/// Beyond these limits, a bounded evaluation fails with [`Fault::Stopped`].
#[derive(Clone, Copy)]
pub(super) struct Budget {
    step_limit: u64,
    depth_limit: usize,
    purpose: BudgetPurpose,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BudgetPurpose {
    /// A random walk, whose trees no search uses.
    Walk,
    /// An evaluation in a state that may be unreachable.
    HypotheticalState,
    /// See [`Evaluator::run_speculation`].
    Optimization,
}

impl Evaluator {
    /// Limits evaluation to `max_work` nodes and elements, until [`Self::end_budget`].
    pub fn begin_budget(&mut self, max_work: u64, purpose: BudgetPurpose) {
        assert!(self.budget.is_none(), "budgets do not nest");
        self.budget = Some(Budget {
            step_limit: self.step_count + max_work,
            depth_limit: MAX_CALL_DEPTH.min(self.calls.get_depth() + MAX_BOUNDED_CALL_DEPTH),
            purpose,
        });
    }

    /// Returns whether the budget was exceeded.
    pub fn end_budget(&mut self) -> bool {
        let is_exceeded = self.is_over_budget();
        self.budget = None;
        is_exceeded
    }

    pub(super) fn is_over_budget(&self) -> bool {
        (self.budget).is_some_and(|budget| self.step_count >= budget.step_limit)
    }

    /// Charges a bounded evaluation for a call or an enumeration, before that begins.
    #[inline]
    pub(super) fn charge_budget(&mut self, count_work: impl FnOnce(&Self) -> u64) -> Fallible<()> {
        if self.budget.is_none() && self.element_allowance.is_none() {
            return Ok(());
        }
        let work = count_work(self);
        if let Some(allowance) = self.element_allowance {
            self.element_allowance = Some(allowance.saturating_sub(work));
            if work > allowance {
                return Err(Fault::Stopped);
            }
        }
        let Some(budget) = self.budget else {
            return Ok(());
        };
        let step_count = self.step_count.saturating_add(work);
        if step_count < budget.step_limit && self.calls.get_depth() < budget.depth_limit {
            self.step_count = step_count;
            return Ok(());
        }
        self.budget = Some(Budget {
            step_limit: 0,
            ..budget
        });
        Err(Fault::Stopped)
    }

    /// Fails unless the current budget is that of a walk, so that the search repeats the evaluation where the
    /// specification asks for it.
    pub(super) fn abandon_speculation(&mut self) -> Fallible<()> {
        let Some(budget) = self
            .budget
            .as_mut()
            .filter(|it| it.purpose != BudgetPurpose::Walk)
        else {
            return Ok(());
        };
        if budget.purpose == BudgetPurpose::Optimization {
            budget.step_limit = 0;
        }
        Err(Fault::Stopped)
    }

    /// Returns false in an evaluation whose own budget must pay for all of its work.
    pub(super) fn may_probe(&self) -> bool {
        (self.budget)
            .is_none_or(|it| it.purpose == BudgetPurpose::Optimization && it.step_limit > 0)
    }

    /// Runs `body`, which makes no query, within a budget of its own. No tree depends on whether it exceeds that.
    pub(super) fn run_probe(
        &mut self,
        body: impl FnOnce(&mut Self) -> Fallible<()>,
    ) -> Fallible<()> {
        let (outer_budget, first_step) = (self.budget.take(), self.step_count);
        self.begin_budget(MAX_PROBE_WORK, BudgetPurpose::Optimization);
        let result = body(self);
        self.budget = outer_budget.map(|budget| Budget {
            step_limit: budget.step_limit + (self.step_count - first_step),
            ..budget
        });
        result
    }

    /// Runs `body` within a budget. Returns `None` if the caller must do without `optimization`.
    pub(super) fn run_speculation<T>(
        &mut self,
        optimization: Optimization,
        body: impl FnOnce(&mut Self) -> Fallible<T>,
    ) -> Option<Fallible<T>> {
        if self.disabled_optimizations.contains(optimization) {
            return None;
        }
        if self.budget.is_some() {
            return Some(self.attempt_evaluation(body));
        }
        self.begin_budget(MAX_SPECULATION_WORK, BudgetPurpose::Optimization);
        let result = self.attempt_evaluation(body);
        if self.end_budget() && matches!(result, Err(Fault::Stopped)) {
            self.reader.recorder.is_recording().then_some(())?;
            self.disabled_optimizations.insert(optimization);
        }
        Some(result)
    }
}
