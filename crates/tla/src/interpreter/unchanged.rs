//! `UNCHANGED` and the subscripts of actions.

use super::actions::{Continuation, assign_variable};
use super::evaluator::Environment;
use super::expressions::{evaluate, is_unchanged, test_any};
use crate::{Builtin, Expr, ExprKind, Result};

pub fn solve_unchanged(
    expression: &Expr,
    environment: Environment,
    proceed: Continuation,
) -> Result<bool> {
    let context = environment.context;
    match &expression.kind {
        _ if let Some(variable) = environment.find_next_variable(expression)
            && context.next.is_unassigned(variable) =>
        {
            assign_variable(
                variable,
                evaluate(expression, environment)?,
                environment,
                proceed,
            )
        }
        ExprKind::Builtin(Builtin::Tuple, elements) => {
            solve_all_unchanged(elements, environment, proceed)
        }
        _ => environment
            .enter_body(expression, |body, inner| {
                solve_unchanged(body, inner, proceed)
            })
            .unwrap_or_else(|| Ok(is_unchanged(expression, environment)? && proceed(context)?)),
    }
}

fn solve_all_unchanged(
    elements: &[Expr],
    environment: Environment,
    proceed: Continuation,
) -> Result<bool> {
    let Some((first, rest)) = elements.split_first() else {
        return proceed(environment.context);
    };
    environment.evaluator.run_nested(first.span, || {
        solve_unchanged(first, environment, &mut |context| {
            solve_all_unchanged(rest, environment.with_context(context), proceed)
        })
    })
}

/// Whether `subscript` changes. Under `ENABLED`, a variable that the action leaves open can.
pub fn can_change(subscript: &Expr, environment: Environment) -> Result<bool> {
    let next = environment.context.next;
    match &subscript.kind {
        ExprKind::Variable(variable) if next.is_unassigned(*variable) => Ok(true),
        ExprKind::Builtin(Builtin::Tuple, elements) => {
            test_any(elements, |it| can_change(it, environment))
        }
        _ => environment
            .enter_body(subscript, can_change)
            .unwrap_or_else(|| Ok(!is_unchanged(subscript, environment)?)),
    }
}
