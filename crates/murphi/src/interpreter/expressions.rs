//! Evaluation of expressions.

use std::ops::ControlFlow;

use super::Slot;
use super::evaluation::{Address, Evaluated, Evaluation, fail_at};
use crate::ensure_stack;
use crate::typed::{
    BinaryOperator, Expression, ExpressionKind, NULL_VALUE, Quantifier, TypeId, TypeKind,
    UnaryOperator,
};

impl Evaluation<'_> {
    pub fn evaluate_condition(&mut self, expression: &Expression) -> Evaluated<bool> {
        Ok(self.evaluate_scalar(expression)? != 0)
    }

    /// Evaluates an expression of a scalar type. An undefined value fails, unless its type is nullable.
    pub fn evaluate_scalar(&mut self, expression: &Expression) -> Evaluated<i64> {
        ensure_stack(|| match &expression.kind {
            ExpressionKind::Constant(value) => Ok(*value),
            ExpressionKind::Variable(_)
            | ExpressionKind::Field { .. }
            | ExpressionKind::Index { .. } => {
                let address = self.locate_designator(expression)?;
                self.require_defined(self.read_slots(address, 1)[0], expression)
            }
            ExpressionKind::Unary(operator, operand) => {
                let value = self.evaluate_scalar(operand)?;
                match operator {
                    UnaryOperator::Not => Ok((value == 0).into()),
                    UnaryOperator::BitNot => Ok(!value),
                    UnaryOperator::Negate => {
                        self.require_no_overflow(value.checked_neg(), expression)
                    }
                }
            }
            ExpressionKind::Binary(operator, left, right) => {
                self.evaluate_binary(*operator, left, right, expression)
            }
            ExpressionKind::And(operands) => Ok((!self.find_operand(operands, false)?).into()),
            ExpressionKind::Or(operands) => Ok(self.find_operand(operands, true)?.into()),
            ExpressionKind::Implies(premise, conclusion) => Ok((!self
                .evaluate_condition(premise)?
                || self.evaluate_condition(conclusion)?)
            .into()),
            ExpressionKind::Conditional(operands) => {
                let branch = self.select_branch(operands)?;
                self.evaluate_scalar(branch)
            }
            ExpressionKind::Forall(quantifier, body) => {
                Ok((!self.find_witness(quantifier, body, false)?).into())
            }
            ExpressionKind::Exists(quantifier, body) => {
                Ok(self.find_witness(quantifier, body, true)?.into())
            }
            ExpressionKind::Call(call) => {
                let result = self.call_function(call, expression.span)?;
                self.require_defined(result[0], expression)
            }
            ExpressionKind::IsUndefined(operand) => {
                let address = self.locate_designator(operand)?;
                Ok(self.read_slots(address, 1)[0].is_none().into())
            }
            ExpressionKind::Undefined => self.require_defined(None, expression),
            ExpressionKind::Convert(operand) => {
                let slot = self.evaluate_nullable(operand)?;
                self.require_defined(
                    self.convert_slot(slot, operand, expression.type_id)?,
                    expression,
                )
            }
            ExpressionKind::IsMember(operand, member) => {
                let slot = self.evaluate_nullable(operand)?;
                let resolve = |value| self.model.types.resolve_member(operand.type_id, value).0;
                Ok((slot.map(resolve) == Some(*member)).into())
            }
            ExpressionKind::Count(quantifier, predicate) => {
                let mut count = 0;
                let _ = self.iterate_quantifier(quantifier, |evaluation| {
                    count += evaluation.evaluate_scalar(predicate)?;
                    Ok(ControlFlow::<()>::Continue(()))
                })?;
                Ok(count)
            }
            &ExpressionKind::SameEntry(left, right) => {
                Ok((self.locate_entry(left) == self.locate_entry(right)).into())
            }
        })
    }

    /// Like `evaluate_scalar`, but the undefined value of a nullable type is `None`.
    pub fn evaluate_nullable(&mut self, expression: &Expression) -> Evaluated<Slot> {
        let value = self.evaluate_scalar(expression)?;
        Ok((value != NULL_VALUE || !self.model.is_nullable(expression.type_id)).then_some(value))
    }

    /// Converts `slot`, the value of `operand`.
    fn convert_slot(&self, slot: Slot, operand: &Expression, target: TypeId) -> Evaluated<Slot> {
        let (types, Some(value)) = (&self.model.types, slot) else {
            return Ok(None);
        };
        if let Some(converted) = types.convert_value(value, operand.type_id, target) {
            return Ok(Some(converted));
        }
        let value = types.format_value(operand.type_id, value);
        let target = types[target].name.as_deref().unwrap_or("the required type");
        self.fail_with_source(
            &format!("value {value} is not a member of {target} in"),
            operand,
        )
    }

    /// Evaluates an expression of any type. A designator may be undefined in any part.
    pub fn evaluate_slots(&mut self, expression: &Expression) -> Evaluated<Vec<Slot>> {
        ensure_stack(|| match &expression.kind {
            _ if expression.is_designator() => {
                let address = self.locate_designator(expression)?;
                Ok(self
                    .read_slots(address, self.count_slots(expression.type_id))
                    .to_vec())
            }
            ExpressionKind::Undefined => Ok(vec![None; self.count_slots(expression.type_id)]),
            ExpressionKind::Convert(operand) => {
                let slot = self.evaluate_slots(operand)?[0];
                Ok(vec![self.convert_slot(
                    slot,
                    operand,
                    expression.type_id,
                )?])
            }
            _ if self.model.types.is_scalar(expression.type_id) => {
                Ok(vec![self.evaluate_nullable(expression)?])
            }
            ExpressionKind::Conditional(operands) => {
                let branch = self.select_branch(operands)?;
                self.evaluate_slots(branch)
            }
            ExpressionKind::Call(call) => self.call_function(call, expression.span),
            _ => unreachable!("no other expression has a record or array type"),
        })
    }

    pub fn locate_designator(&mut self, designator: &Expression) -> Evaluated<Address> {
        let types = &self.model.types;
        match &designator.kind {
            _ if let Some((multiset, index)) = self.model.match_element(designator) => {
                ensure_stack(|| self.locate_element(multiset, index, designator.span))
            }
            ExpressionKind::Variable(variable) => Ok(self.locate_variable(*variable)),
            ExpressionKind::Field { record, field } => {
                let TypeKind::Record { fields } = &types[record.type_id].kind else {
                    unreachable!("the operand of a field access is a record")
                };
                Ok(ensure_stack(|| self.locate_designator(record))? + fields[*field].offset)
            }
            ExpressionKind::Index { array, index } => {
                let TypeKind::Array {
                    index: index_type,
                    element,
                } = types[array.type_id].kind
                else {
                    unreachable!("the operand of an index is an array")
                };
                let base = ensure_stack(|| self.locate_designator(array))?;
                let Some(value) = self.evaluate_nullable(index)? else {
                    return self.fail_with_source("read of undefined value", index);
                };
                let offset = self.check_range(value, index_type, "index", designator)?;
                Ok(base + offset as usize * self.count_slots(element))
            }
            _ => unreachable!("the type checker requires a designator"),
        }
    }

    /// Returns the offset of `value` in the scalar type `type_id`. `role` and `context` describe
    /// the value in the failure message.
    pub fn check_range(
        &self,
        value: i64,
        type_id: TypeId,
        role: &str,
        context: &Expression,
    ) -> Evaluated<u64> {
        let (low, high) = self
            .model
            .types
            .get_bounds(type_id)
            .expect("the type is scalar");
        if (low..=high).contains(&value) {
            return Ok(value.abs_diff(low));
        }
        let prefix = format!("{role} {value} is outside the range {low}..{high} in");
        self.fail_with_source(&prefix, context)
    }

    fn require_defined(&self, slot: Slot, expression: &Expression) -> Evaluated<i64> {
        let null = self
            .model
            .is_nullable(expression.type_id)
            .then_some(NULL_VALUE);
        slot.or(null).map_or_else(
            || self.fail_with_source("read of undefined value", expression),
            Ok,
        )
    }

    fn require_no_overflow(&self, result: Option<i64>, expression: &Expression) -> Evaluated<i64> {
        result.map_or_else(
            || self.fail_with_source("integer overflow in", expression),
            Ok,
        )
    }

    /// Fails with a message of `prefix` and the source text of `expression`.
    fn fail_with_source<T>(&self, prefix: &str, expression: &Expression) -> Evaluated<T> {
        let source = self.quote_source(expression.span);
        fail_at(expression.span, format!("{prefix} {source}"))
    }

    fn select_branch<'e>(
        &mut self,
        [condition, if_true, if_false]: &'e [Expression; 3],
    ) -> Evaluated<&'e Expression> {
        Ok(if self.evaluate_condition(condition)? {
            if_true
        } else {
            if_false
        })
    }

    /// Evaluates `operands` until one equals `expected`, and returns whether one does.
    fn find_operand(&mut self, operands: &[Expression], expected: bool) -> Evaluated<bool> {
        for operand in operands {
            if self.evaluate_condition(operand)? == expected {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Evaluates `body` per value of `quantifier` until it equals `expected`, and returns whether it does.
    fn find_witness(
        &mut self,
        quantifier: &Quantifier,
        body: &Expression,
        expected: bool,
    ) -> Evaluated<bool> {
        let flow = self.iterate_quantifier(quantifier, |evaluation| {
            let is_witness = evaluation.evaluate_condition(body)? == expected;
            Ok(if is_witness {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            })
        })?;
        Ok(flow.is_break())
    }

    fn evaluate_binary(
        &mut self,
        operator: BinaryOperator,
        left: &Expression,
        right: &Expression,
        whole: &Expression,
    ) -> Evaluated<i64> {
        if !self.model.types.is_scalar(left.type_id) {
            let is_equal = self.evaluate_slots(left)? == self.evaluate_slots(right)?;
            return Ok((is_equal == (operator == BinaryOperator::Equal)).into());
        }
        let (left, right) = (self.evaluate_scalar(left)?, self.evaluate_scalar(right)?);
        match apply_operator(operator, left, right) {
            None if right == 0 => self.fail_with_source("division by zero in", whole),
            result => self.require_no_overflow(result, whole),
        }
    }
}

/// Returns `None` on overflow or division by zero.
pub fn apply_operator(operator: BinaryOperator, left: i64, right: i64) -> Option<i64> {
    match operator {
        BinaryOperator::Add => left.checked_add(right),
        BinaryOperator::Subtract => left.checked_sub(right),
        BinaryOperator::Multiply => left.checked_mul(right),
        BinaryOperator::Divide => left.checked_div(right),
        BinaryOperator::Remainder => left.checked_rem(right),
        BinaryOperator::ShiftLeft => Some(shift_left(left, right)),
        BinaryOperator::ShiftRight => Some(shift_left(left, right.saturating_neg())),
        BinaryOperator::BitAnd => Some(left & right),
        BinaryOperator::BitOr => Some(left | right),
        BinaryOperator::BitXor => Some(left ^ right),
        BinaryOperator::Equal => Some((left == right).into()),
        BinaryOperator::NotEqual => Some((left != right).into()),
        BinaryOperator::Less => Some((left < right).into()),
        BinaryOperator::LessOrEqual => Some((left <= right).into()),
        BinaryOperator::Greater => Some((left > right).into()),
        BinaryOperator::GreaterOrEqual => Some((left >= right).into()),
    }
}

/// A negative `count` shifts right.
fn shift_left(value: i64, count: i64) -> i64 {
    match count {
        0..64 => value << count,
        -63..0 => value >> -count,
        _ => 0,
    }
}
