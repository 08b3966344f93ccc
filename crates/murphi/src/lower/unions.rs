//! Scalars that may be undefined, and conversion between the types that share a member.

use fleetcheck_model::ir::{Expr, Interval, Operator};

use super::Lowerer;
use super::constructors::{attach_prelude, compare_constant};
use super::storage::{Capture, LoweredBinding};
use crate::typed::{Expression, ExpressionKind, NULL_VALUE, TypeId};

fn test_interval(value: &Expr, interval: Interval) -> Expr {
    Expr::all([
        compare_constant(Operator::GreaterEqual, value, interval.low),
        compare_constant(Operator::LessEqual, value, interval.high),
    ])
}

impl Lowerer<'_> {
    /// Returns the values that an expression of the scalar `type_id` may have.
    pub(super) fn get_value_range(&self, type_id: TypeId) -> Interval {
        let values = self.model.types.get_domain(type_id).get_values();
        match self.model.is_nullable(type_id) {
            true => Interval::new(NULL_VALUE, values.high),
            false => values,
        }
    }

    /// Returns what the computed `value` of `type_id` denotes.
    pub(super) fn bind_scalar(&self, value: Expr, type_id: TypeId) -> LoweredBinding {
        match self.model.is_nullable(type_id) {
            true => LoweredBinding::Code(value.add_constant(1)),
            false => LoweredBinding::Value(value),
        }
    }

    /// Lowers a scalar in a context in which a designator may be undefined. The result is no location.
    pub(super) fn lower_optional(&mut self, expression: &Expression) -> LoweredBinding {
        match &expression.kind {
            ExpressionKind::Undefined => LoweredBinding::Code(Expr::constant(0)),
            ExpressionKind::Convert(operand) => {
                let value = match self.lower_optional(operand) {
                    LoweredBinding::Value(value) => value,
                    binding => self.load_code(binding, operand.type_id).add_constant(-1),
                };
                let value = self.convert_value(value, operand, expression.type_id, true);
                LoweredBinding::Code(value.add_constant(1))
            }
            _ if expression.is_designator() => match self.lower_designator(expression) {
                value @ LoweredBinding::Value(_) => value,
                binding => LoweredBinding::Code(self.load_code(binding, expression.type_id)),
            },
            _ => {
                let value = self.lower_scalar(expression);
                self.bind_scalar(value, expression.type_id)
            }
        }
    }

    /// Converts `value`, that of `operand`. [`NULL_VALUE`] stays if `keeps_null`, and otherwise fails.
    pub(super) fn convert_value(
        &mut self,
        value: Expr,
        operand: &Expression,
        target: TypeId,
        keeps_null: bool,
    ) -> Expr {
        let types = &self.model.types;
        // The intervals of source values that convert, each with the amount to add.
        let mut shifts =
            Vec::from_iter(keeps_null.then_some((Interval::from_value(NULL_VALUE), 0)));
        for (member, values) in types.list_members(operand.type_id) {
            let Some(images) = types.find_member(target, member) else {
                continue;
            };
            let shift = images.start - values.start;
            match shifts.last_mut() {
                Some((last, amount)) if *amount == shift && last.high + 1 == values.start => {
                    last.high = values.end - 1;
                }
                _ => shifts.push((Interval::new(values.start, values.end - 1), shift)),
            }
        }
        let failure = self.intern_violation(operand.span);
        let mut prelude = Vec::new();
        let value = match shifts.len() {
            1 => value,
            _ => self.capture_value(value, Capture::Substitute, &mut prelude),
        };
        let apply_shift = |(values, amount)| {
            value
                .clone()
                .check_range(values, failure)
                .add_constant(amount)
        };
        let last = apply_shift(shifts.pop().expect("the types share a member"));
        let converted = shifts.into_iter().rfold(last, |rest, shift| {
            Expr::branch(test_interval(&value, shift.0), apply_shift(shift), rest)
        });
        attach_prelude(prelude, converted)
    }

    pub(super) fn lower_is_member(&mut self, operand: &Expression, member: TypeId) -> Expr {
        let values = self.model.types.find_member(operand.type_id, member);
        let values = values.expect("the type checker requires a member");
        let (value, mut prelude) = (self.lower_scalar(operand), Vec::new());
        let value = self.capture_value(value, Capture::Substitute, &mut prelude);
        attach_prelude(
            prelude,
            test_interval(&value, Interval::new(values.start, values.end - 1)),
        )
    }
}
