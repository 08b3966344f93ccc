//! Scalar expressions.

use fleetcheck_model::ir::{Expr, Operator};

use super::Lowerer;
use super::constructors::{attach_prelude, compare_constant};
use super::loops::LoopKind;
use super::storage::{Capture, LoweredBinding, evaluate_indexes};
use crate::typed::{BinaryOperator, Expression, ExpressionKind, Span, UnaryOperator};

/// The IR's operator has the same meaning, except for shift counts outside `0..64`.
impl From<BinaryOperator> for Operator {
    fn from(operator: BinaryOperator) -> Self {
        match operator {
            BinaryOperator::Add => Self::Add,
            BinaryOperator::Subtract => Self::Subtract,
            BinaryOperator::Multiply => Self::Multiply,
            BinaryOperator::Divide => Self::Divide,
            BinaryOperator::Remainder => Self::Remainder,
            BinaryOperator::ShiftLeft => Self::ShiftLeft,
            BinaryOperator::ShiftRight => Self::ShiftRight,
            BinaryOperator::BitAnd => Self::BitAnd,
            BinaryOperator::BitOr => Self::BitOr,
            BinaryOperator::BitXor => Self::BitXor,
            BinaryOperator::Equal => Self::Equal,
            BinaryOperator::NotEqual => Self::NotEqual,
            BinaryOperator::Less => Self::Less,
            BinaryOperator::LessOrEqual => Self::LessEqual,
            BinaryOperator::Greater => Self::Greater,
            BinaryOperator::GreaterOrEqual => Self::GreaterEqual,
        }
    }
}

impl Lowerer<'_> {
    /// Lowers an expression of a scalar type to its value. An undefined one fails, unless its type is nullable.
    pub(super) fn lower_scalar(&mut self, expression: &Expression) -> Expr {
        let span = expression.span;
        match &expression.kind {
            ExpressionKind::Constant(value) => Expr::constant(*value),
            ExpressionKind::Variable(_)
            | ExpressionKind::Field { .. }
            | ExpressionKind::Index { .. } => match self.lower_designator(expression) {
                LoweredBinding::Value(value) => value,
                binding if self.model.is_nullable(expression.type_id) => {
                    self.load_code(binding, expression.type_id).add_constant(-1)
                }
                binding => {
                    let code = self.load_code(binding, expression.type_id);
                    let failure = self.intern_violation(span);
                    self.model
                        .types
                        .get_domain(expression.type_id)
                        .decode_value(code, failure)
                }
            },
            ExpressionKind::IsUndefined(operand) => match self.lower_designator(operand) {
                LoweredBinding::Value(_) => Expr::boolean(false),
                binding => compare_constant(
                    Operator::Equal,
                    &self.load_code(binding, operand.type_id),
                    0,
                ),
            },
            ExpressionKind::Unary(operator, operand) => {
                let operand = self.lower_scalar(operand);
                match operator {
                    UnaryOperator::Not => !operand,
                    UnaryOperator::BitNot => {
                        Expr::binary(Operator::BitXor, operand, Expr::constant(-1))
                    }
                    UnaryOperator::Negate => {
                        self.apply_arithmetic(Operator::Subtract, Expr::constant(0), operand, span)
                    }
                }
            }
            ExpressionKind::Binary(operator, left, right) => {
                self.lower_binary(*operator, left, right, span)
            }
            ExpressionKind::And(operands) => {
                Expr::all(operands.iter().map(|operand| self.lower_scalar(operand)))
            }
            ExpressionKind::Or(operands) => {
                Expr::any(operands.iter().map(|operand| self.lower_scalar(operand)))
            }
            ExpressionKind::Implies(premise, conclusion) => {
                let premise = self.lower_scalar(premise);
                Expr::any(
                    [!premise]
                        .into_iter()
                        .chain(std::iter::once_with(|| self.lower_scalar(conclusion))),
                )
            }
            ExpressionKind::Conditional(operands) => {
                let [condition, if_true, if_false] = operands
                    .each_ref()
                    .map(|operand| self.lower_scalar(operand));
                Expr::branch(condition, if_true, if_false)
            }
            ExpressionKind::Forall(quantifier, body) | ExpressionKind::Exists(quantifier, body) => {
                let is_forall = matches!(expression.kind, ExpressionKind::Forall(..));
                let kind = if is_forall {
                    LoopKind::Forall
                } else {
                    LoopKind::Exists
                };
                let size = self.summaries.summarize_expression(body).size;
                self.lower_quantifier(kind, quantifier, size, |lowerer| lowerer.lower_scalar(body))
            }
            ExpressionKind::Call(call) => self.lower_call(call, None, span),
            ExpressionKind::Undefined => unreachable!("`UNDEFINED` is only an argument"),
            ExpressionKind::Convert(operand) => {
                let (value, target) = (self.lower_scalar(operand), expression.type_id);
                self.convert_value(value, operand, target, self.model.is_nullable(target))
            }
            ExpressionKind::IsMember(operand, member) => self.lower_is_member(operand, *member),
            ExpressionKind::Count(quantifier, predicate) => {
                let summary = self.summaries.summarize_expression(predicate);
                self.lower_selection(LoopKind::Count, quantifier, summary, |lowerer| {
                    lowerer.lower_scalar(predicate)
                })
            }
            &ExpressionKind::SameEntry(left, right) => self.compare_entries(left, right),
        }
    }

    pub(super) fn apply_arithmetic(
        &mut self,
        operator: Operator,
        left: Expr,
        right: Expr,
        span: Span,
    ) -> Expr {
        Expr::arithmetic(operator, left, right, self.intern_violation(span))
    }

    fn lower_binary(
        &mut self,
        operator: BinaryOperator,
        left: &Expression,
        right: &Expression,
        span: Span,
    ) -> Expr {
        use Operator::{Add, Divide, Multiply, Remainder, ShiftLeft, ShiftRight, Subtract};
        if !self.model.types.is_scalar(left.type_id) {
            let is_equal = self.compare_aggregates(left, right);
            return if operator == BinaryOperator::Equal {
                is_equal
            } else {
                !is_equal
            };
        }
        let (left, right) = (self.lower_scalar(left), self.lower_scalar(right));
        match Operator::from(operator) {
            ShiftLeft => self.apply_shift([ShiftLeft, ShiftRight], left, right, span),
            ShiftRight => self.apply_shift([ShiftRight, ShiftLeft], left, right, span),
            operator @ (Add | Subtract | Multiply | Divide | Remainder) => {
                self.apply_arithmetic(operator, left, right, span)
            }
            operator => Expr::binary(operator, left, right),
        }
    }

    /// Shifts with `forward`, or with `backward` if `count` is negative.
    fn apply_shift(
        &mut self,
        [forward, backward]: [Operator; 2],
        value: Expr,
        count: Expr,
        span: Span,
    ) -> Expr {
        let mut prelude = Vec::new();
        let [value, count] =
            [value, count].map(|operand| self.capture_value(operand, Capture::Store, &mut prelude));
        let negated_count =
            self.apply_arithmetic(Operator::Subtract, Expr::constant(0), count.clone(), span);
        let is_effective = Expr::all([
            compare_constant(Operator::Greater, &count, -64),
            compare_constant(Operator::Less, &count, 64),
        ]);
        let shifted = Expr::branch(
            compare_constant(Operator::Less, &count, 0),
            Expr::binary(backward, value.clone(), negated_count),
            Expr::binary(forward, value, count),
        );
        attach_prelude(
            prelude,
            Expr::branch(is_effective, shifted, Expr::constant(0)),
        )
    }

    fn compare_aggregates(&mut self, left: &Expression, right: &Expression) -> Expr {
        let length = self.count_slots(left.type_id);
        let may_change = self.summaries.summarize_expression(right).has_writes;
        let mut prelude = Vec::new();
        let left = self.capture_aggregate(left, may_change, Capture::Store, &mut prelude);
        let right = self.lower_aggregate(right, &mut prelude);
        let is_equal = match length {
            0 => evaluate_indexes([left, right], Expr::boolean(true)),
            _ => Expr::compare(left, right, length),
        };
        attach_prelude(prelude, is_equal)
    }
}
