//! Constant expressions and overrides.

use super::Checker;
use crate::error::{Diagnostic, Result};
use crate::interpreter::apply_operator;
use crate::syntax::{ast, parse_integer};
use crate::typed::{Expression, ExpressionKind, TypeId, TypeKind, UnaryOperator};

/// Whether `expression` consists only of literals, constants and operators.
pub fn is_constant(expression: &Expression) -> bool {
    use ExpressionKind::{Call, Exists, Forall, Variable};
    !matches!(
        expression.kind,
        Variable(_) | Call(_) | Forall(..) | Exists(..)
    ) && expression.kind.list_operands().into_iter().all(is_constant)
}

pub fn evaluate_constant(expression: &Expression) -> Result<i64> {
    let create_error = |message: &str| Diagnostic::new(expression.span, message);
    let create_overflow = || create_error("the constant expression overflows 64 bits");
    match &expression.kind {
        ExpressionKind::Constant(value) => Ok(*value),
        ExpressionKind::Unary(operator, operand) => {
            let value = evaluate_constant(operand)?;
            match operator {
                UnaryOperator::Not => Ok(value ^ 1),
                UnaryOperator::Negate => value.checked_neg().ok_or_else(create_overflow),
                UnaryOperator::BitNot => Ok(!value),
            }
        }
        ExpressionKind::Binary(operator, left, right) => {
            let (left, right) = (evaluate_constant(left)?, evaluate_constant(right)?);
            apply_operator(*operator, left, right).ok_or_else(|| match right {
                0 => create_error("the constant expression divides by zero"),
                _ => create_overflow(),
            })
        }
        ExpressionKind::And(operands) | ExpressionKind::Or(operands) => {
            let deciding_value = matches!(expression.kind, ExpressionKind::Or(_)).into();
            for operand in operands {
                if evaluate_constant(operand)? == deciding_value {
                    return Ok(deciding_value);
                }
            }
            Ok(deciding_value ^ 1)
        }
        ExpressionKind::Implies(premise, conclusion) => match evaluate_constant(premise)? {
            0 => Ok(1),
            _ => evaluate_constant(conclusion),
        },
        ExpressionKind::Conditional(operands) => match evaluate_constant(&operands[0])? {
            0 => evaluate_constant(&operands[2]),
            _ => evaluate_constant(&operands[1]),
        },
        _ => Err(create_error("expected a constant expression")),
    }
}

impl Checker<'_> {
    pub(super) fn check_integer_constant(&mut self, syntax: &ast::Expression) -> Result<i64> {
        evaluate_constant(&self.check_expression_as(TypeId::INTEGER, syntax)?)
    }

    /// Returns the value of the constant `name`, which is declared as `declared`. The last
    /// override of a top-level constant takes precedence.
    pub(super) fn resolve_constant(&self, name: &ast::Name, declared: &Expression) -> Result<i64> {
        if !is_constant(declared) {
            let message = format!(
                "the value of constant `{}` is not a constant expression",
                name.node
            );
            return Err(Diagnostic::new(declared.span, message));
        }
        match self
            .overrides
            .iter()
            .rfind(|(target, _)| *target == name.node)
        {
            Some((_, text)) if self.scopes.is_global() => self
                .parse_override(declared.type_id, text.trim())
                .map_err(|reason| {
                    Diagnostic::new(
                        name.span,
                        format!("cannot override `{}`: {reason}", name.node),
                    )
                }),
            _ => evaluate_constant(declared),
        }
    }

    fn parse_override(&self, type_id: TypeId, text: &str) -> std::result::Result<i64, String> {
        match &self.model.types[type_id].kind {
            TypeKind::Boolean => match text.to_ascii_lowercase().parse::<bool>() {
                Ok(value) => Ok(value.into()),
                Err(_) => Err(format!("expected true or false, found `{text}`")),
            },
            TypeKind::Enum { members } => match members.iter().position(|member| member == text) {
                Some(index) => Ok(index as i64),
                None => Err(format!(
                    "expected one of {}, found `{text}`",
                    members.join(", ")
                )),
            },
            _ => match text.strip_prefix('-') {
                Some(magnitude) => parse_integer(magnitude).map(|value| -value),
                None => parse_integer(text),
            },
        }
    }
}
