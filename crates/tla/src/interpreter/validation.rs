//! Finds the errors in a set that is not enumerated. As in TLC, they do not depend on which
//! elements are tested.

use super::binders::{evaluate_bounds, visit_bindings};
use super::evaluator::Environment;
use super::expressions::{evaluate, test_all, test_any};
use super::sets::{enter_selection, is_symbolic};
use crate::{Binder, Builtin, ErrorKind, Expr, ExprKind, Result};

/// Evaluates the operands of the constructors of `set`, if it is symbolic, which it returns.
pub fn validate_set(set: &Expr, environment: Environment) -> Result<bool> {
    let is_symbolic = is_symbolic(set, environment, &mut 0);
    if is_symbolic {
        validate_structure(set, environment)?;
    }
    Ok(is_symbolic)
}

/// Whether TLC holds `set` as a list of elements or an interval. A union tests such an operand first.
pub fn is_listed(set: &Expr, environment: Environment) -> Result<bool> {
    if !is_symbolic(set, environment, &mut 0) {
        return Ok(true);
    }
    let test = |operand| is_listed(operand, environment);
    enter_selection(set, environment, is_listed).unwrap_or_else(|| match &set.kind {
        ExprKind::Builtin(Builtin::Range, _) => Ok(true),
        ExprKind::Builtin(Builtin::Union, operands) => test_all(operands.iter().rev(), test),
        ExprKind::Builtin(Builtin::Intersection, operands) => test_any(operands, test),
        ExprKind::Builtin(Builtin::Difference, operands) => test(&operands[0]),
        ExprKind::Binder(Binder::Filter, bounds, _) => test(&bounds[0].set),
        _ => Ok(false),
    })
}

/// Returns whether TLC lists the elements of `set`, and so applies a filter to all of them.
fn validate_operand(set: &Expr, environment: Environment) -> Result<bool> {
    match is_symbolic(set, environment, &mut 0) {
        true => validate_structure(set, environment),
        false => validate_value(set, environment),
    }
}

fn validate_structure(set: &Expr, environment: Environment) -> Result<bool> {
    if let Some(result) = enter_selection(set, environment, validate_operand) {
        return result;
    }
    let validate = |operand| validate_operand(operand, environment);
    match &set.kind {
        ExprKind::Builtin(builtin, operands) => match (builtin, operands.as_slice()) {
            (Builtin::Range, [low, high]) => {
                evaluate(low, environment)?.expect_int()?;
                evaluate(high, environment)?.expect_int().map(|_| true)
            }
            (Builtin::Union | Builtin::Intersection | Builtin::Difference, [left, right]) => {
                match (builtin, validate(left)?, validate(right)?) {
                    // TLC tests every listed element against the other operand.
                    (Builtin::Union, true, true)
                    | (Builtin::Intersection, false, true)
                    | (Builtin::Intersection | Builtin::Difference, true, false) => {
                        validate_value(set, environment)
                    }
                    (_, is_left_listed, is_right_listed) => Ok(is_left_listed && is_right_listed),
                }
            }
            _ => validate_all(operands, environment),
        },
        ExprKind::RecordSet(fields) => validate_all(fields.iter().map(|it| &it.1), environment),
        ExprKind::Binder(Binder::Filter, bounds, _) => {
            Ok(validate(&bounds[0].set)? && validate_value(set, environment)?)
        }
        ExprKind::Binder(Binder::Map, bounds, body) => {
            let sets = evaluate_bounds(bounds, environment)?;
            visit_bindings(bounds, &sets, environment, &mut |inner| {
                validate_operand(body, inner).map(|_| false)
            })
        }
        _ => validate_value(set, environment),
    }
}

fn validate_all<'a>(
    operands: impl IntoIterator<Item = &'a Expr>,
    environment: Environment,
) -> Result<bool> {
    for operand in operands {
        validate_operand(operand, environment)?;
    }
    Ok(false)
}

/// Evaluates `expression`. It may exceed a limit of the checker, or be a literal such as `{1, "a"}`.
fn validate_value(expression: &Expr, environment: Environment) -> Result<bool> {
    match evaluate(expression, environment) {
        Ok(_) => Ok(true),
        Err(error) if error.kind == ErrorKind::Unsupported => Ok(false),
        Err(error) if error.is_limit() => Err(error),
        Err(error) => validate_literal(expression, environment).unwrap_or(Err(error)),
    }
}

/// Validates the members of `set`, if it is a literal or refers to one.
fn validate_literal(set: &Expr, environment: Environment) -> Option<Result<bool>> {
    if let ExprKind::Builtin(Builtin::SetLiteral, members) = &set.kind {
        return Some(validate_all(members, environment));
    }
    if (environment.find_callee(set)).is_some_and(|(it, _)| it.is_recursive) {
        return None;
    }
    let visit = |body: &Expr, inner: Environment| validate_literal(body, inner).transpose();
    enter_selection(set, environment, visit)?.transpose()
}
