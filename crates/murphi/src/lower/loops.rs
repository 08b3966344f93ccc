//! `for`, `forall` and `exists`: unrolled within the budget, and otherwise run-time loops.

use fleetcheck_model::ir::{Expr, Interval, Operator};
use itertools::Itertools;

use super::Lowerer;
use super::constructors::{attach_prelude, compare_constant};
use super::failures::Cause;
use super::storage::LoweredBinding;
use crate::typed::{Domain, Quantifier, Span, count_interval};

/// Beyond this many locals, the iterations of an unrolled loop reuse theirs. Below it they do not,
/// because the optimizer keeps every store to a local that is read anywhere.
const MAX_UNSHARED_LOCAL_COUNT: usize = 1 << 12;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LoopKind {
    For,
    Forall,
    Exists,
    /// The sum of the iterations, each of which is 0 or 1.
    Count,
}

/// Expressions without effects whose values do not change while the loop runs.
struct Bounds {
    from: Expr,
    to: Expr,
    step: Expr,
}

impl Bounds {
    /// Returns whether the step, which is not 0, leads away from the bound.
    fn test_emptiness(&self) -> Expr {
        let compare_bounds = |operator| Expr::binary(operator, self.from.clone(), self.to.clone());
        Expr::branch(
            compare_constant(Operator::Greater, &self.step, 0),
            compare_bounds(Operator::Greater),
            compare_bounds(Operator::Less),
        )
    }

    /// Returns the first value, the step and the number of iterations, if they are known.
    fn get_constants(&self) -> Option<(i64, i64, u64)> {
        let (from, step) = (self.from.get_constant()?, self.step.get_constant()?);
        Some((
            from,
            step,
            count_interval(from, self.to.get_constant()?, step)?,
        ))
    }
}

impl Lowerer<'_> {
    /// `lower_iteration` lowers the body, which has `body_size` syntax nodes.
    pub(super) fn lower_quantifier(
        &mut self,
        kind: LoopKind,
        quantifier: &Quantifier,
        body_size: usize,
        lower_iteration: impl Fn(&mut Self) -> Expr,
    ) -> Expr {
        let mut prelude = Vec::new();
        let bounds = self.lower_bounds(quantifier, &mut prelude);
        if prelude.iter().any(Expr::is_divergent) {
            return Expr::sequence(prelude);
        }
        // `lower_bounds` has rejected an empty interval without `by`.
        let is_empty = match &quantifier.domain {
            Domain::Interval { step: Some(_), .. } => bounds.test_emptiness(),
            _ => Expr::boolean(false),
        };
        let value = match bounds.get_constants() {
            _ if is_empty.get_constant() == Some(1) => Expr::skip(),
            Some((from, step, count)) if self.reserve_unrolling(count, body_size) => {
                let iterations = (0..count as i64).map(|index| {
                    let value = from.wrapping_add(index.wrapping_mul(step));
                    self.bindings[quantifier.variable] =
                        LoweredBinding::Value(Expr::constant(value));
                    let local_count = self.routine.local_count;
                    let iteration = lower_iteration(self);
                    if self.routine.local_count > MAX_UNSHARED_LOCAL_COUNT {
                        self.routine.local_count = local_count;
                    }
                    iteration
                });
                match kind {
                    LoopKind::For => Expr::sequence(iterations),
                    LoopKind::Forall => Expr::all(iterations),
                    LoopKind::Exists => Expr::any(iterations),
                    LoopKind::Count => iterations
                        .tree_reduce(|left, right| Expr::binary(Operator::Add, left, right))
                        .unwrap_or_else(Expr::skip),
                }
            }
            Some((_, _, count)) if kind == LoopKind::Count => {
                let local = self.allocate_locals(1);
                let sum = Expr::load(local.clone(), Interval::new(0, count as i64));
                let iterations = self.create_loop(kind, quantifier, &bounds, |lowerer| {
                    let increment = Expr::store(local.clone(), sum.clone().add_constant(1));
                    Expr::branch(lower_iteration(lowerer), increment, Expr::skip())
                });
                Expr::sequence([Expr::store(local, Expr::constant(0)), iterations, sum])
            }
            _ => self.create_loop(kind, quantifier, &bounds, lower_iteration),
        };
        let empty_value = Expr::boolean(kind == LoopKind::Forall);
        attach_prelude(prelude, Expr::branch(is_empty, empty_value, value))
    }

    fn reserve_unrolling(&mut self, count: u64, body_size: usize) -> bool {
        let cost = (count as usize - 1).saturating_mul(body_size + 1);
        let remaining = self.routine.unroll_budget.checked_sub(cost);
        remaining
            .inspect(|&remaining| self.routine.unroll_budget = remaining)
            .is_some()
    }

    fn lower_bounds(&mut self, quantifier: &Quantifier, prelude: &mut Vec<Expr>) -> Bounds {
        let Domain::Interval { from, to, step } = &quantifier.domain else {
            let type_id = self.model.variables[quantifier.variable].type_id;
            let values = self.model.types.get_domain(type_id).get_values();
            let [from, to, step] = [values.low, values.high, 1].map(Expr::constant);
            return Bounds { from, to, step };
        };
        let (from, to) = (
            self.store_scalar(from, prelude),
            self.store_scalar(to, prelude),
        );
        let is_ascending = Expr::binary(Operator::LessEqual, from.clone(), to.clone());
        let (step, is_valid) = match step {
            Some(step) => {
                let step = self.store_scalar(step, prelude);
                (step.clone(), compare_constant(Operator::NotEqual, &step, 0))
            }
            None => (Expr::constant(1), is_ascending),
        };
        let failure = self.intern_violation(quantifier.span);
        prelude.push(Expr::branch(is_valid, Expr::skip(), Expr::fail(failure)));
        Bounds { from, to, step }
    }

    /// The interval is not empty, so the loop tests its bound after the body.
    fn create_loop(
        &mut self,
        kind: LoopKind,
        quantifier: &Quantifier,
        bounds: &Bounds,
        lower_iteration: impl Fn(&mut Self) -> Expr,
    ) -> Expr {
        let (label, counter) = (self.create_label(), self.allocate_locals(1));
        let value = Expr::load(
            counter.clone(),
            bounds.from.get_range().join(bounds.to.get_range()),
        );
        self.bindings[quantifier.variable] = LoweredBinding::Value(value.clone());
        let exit_with = |result| Expr::exit(label, Expr::boolean(result));
        let body = lower_iteration(self);
        let body = match kind {
            LoopKind::For | LoopKind::Count => body,
            LoopKind::Forall => Expr::branch(body, Expr::skip(), exit_with(false)),
            LoopKind::Exists => Expr::branch(body, exit_with(true), Expr::skip()),
        };
        let (has_next, next) = self.advance_counter(&value, bounds, quantifier.span);
        let advance = Expr::branch(
            has_next,
            Expr::store(counter.clone(), next),
            exit_with(kind == LoopKind::Forall),
        );
        let limit = self.intern_failure(Cause::LoopLimit, quantifier.span);
        Expr::sequence([
            Expr::store(counter, bounds.from.clone()),
            Expr::block(label, Expr::repeat(Expr::sequence([body, advance]), limit)),
        ])
    }

    /// Returns whether `value + step` is within the bounds, and that sum. The test never overflows.
    fn advance_counter(&mut self, value: &Expr, bounds: &Bounds, span: Span) -> (Expr, Expr) {
        let next = self.apply_arithmetic(Operator::Add, value.clone(), bounds.step.clone(), span);
        let mut test_direction = |within: Operator, extreme: i64| {
            let last_safe = self.apply_arithmetic(
                Operator::Subtract,
                Expr::constant(extreme),
                bounds.step.clone(),
                span,
            );
            Expr::all([
                Expr::binary(within, value.clone(), last_safe),
                Expr::binary(within, next.clone(), bounds.to.clone()),
            ])
        };
        let has_next = Expr::branch(
            compare_constant(Operator::Greater, &bounds.step, 0),
            test_direction(Operator::LessEqual, i64::MAX),
            test_direction(Operator::GreaterEqual, i64::MIN),
        );
        (has_next, next)
    }
}
