//! Binary operators.

use super::Checker;
use crate::error::{Diagnostic, Result};
use crate::syntax::ast::Operator;
use crate::typed::{BinaryOperator, Expression, ExpressionKind, TypeId};

impl Checker<'_> {
    pub(super) fn check_operator(
        &mut self,
        operator: Operator,
        left: Expression,
        right: Expression,
    ) -> Result<Expression> {
        let operator = match (operator, left.type_id) {
            (Operator::Binary(BinaryOperator::BitAnd), TypeId::BOOLEAN) => Operator::And,
            (Operator::Binary(BinaryOperator::BitOr), TypeId::BOOLEAN) => Operator::Or,
            _ => operator,
        };
        let (operand_type, result_type) = get_signature(operator, left.type_id);
        let span = left.span.extend_to(right.span);
        if self.model.types[operand_type].has_multiset {
            let message = "values that contain a multiset cannot be compared; use `MultisetCount`";
            return Err(Diagnostic::new(span, message));
        }
        let operand_type = self.unify_types(operand_type, right.type_id, span)?;
        let mut left = self.convert_expression(operand_type, left)?;
        let right = self.convert_expression(operand_type, right)?;
        let kind = match (operator, &mut left.kind) {
            (Operator::And, ExpressionKind::And(operands))
            | (Operator::Or, ExpressionKind::Or(operands)) => {
                let height = left.height.max(right.height + 1);
                operands.push(right);
                return Ok(Expression {
                    span,
                    height,
                    ..left
                });
            }
            (Operator::And, _) => ExpressionKind::And(vec![left, right]),
            (Operator::Or, _) => ExpressionKind::Or(vec![left, right]),
            (Operator::Implies, _) => ExpressionKind::Implies(left.into(), right.into()),
            (Operator::Binary(operator), _) => {
                ExpressionKind::Binary(operator, left.into(), right.into())
            }
        };
        Ok(Expression::new(kind, result_type, span))
    }
}

/// Returns the type of the operands and the type of the result.
fn get_signature(operator: Operator, left_type: TypeId) -> (TypeId, TypeId) {
    use BinaryOperator::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
    match operator {
        Operator::And | Operator::Or | Operator::Implies => (TypeId::BOOLEAN, TypeId::BOOLEAN),
        Operator::Binary(Equal | NotEqual) => (left_type, TypeId::BOOLEAN),
        Operator::Binary(Less | LessOrEqual | Greater | GreaterOrEqual) => {
            (TypeId::INTEGER, TypeId::BOOLEAN)
        }
        Operator::Binary(_) => (TypeId::INTEGER, TypeId::INTEGER),
    }
}
