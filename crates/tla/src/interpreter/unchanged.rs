//! `UNCHANGED` and the subscripts of actions.

use super::actions::{Continuation, assign_variable};
use super::environment::StateView;
use super::evaluator::Environment;
use super::expressions::{evaluate, is_unchanged, test_any};
use crate::{Builtin, Expr, ExprKind, Result, VariableId};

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
            // A variable without a value in an intermediate state may have any value there.
            if let StateView::Intermediate(values) = context.current
                && values.get(variable) == Some(&None)
            {
                return proceed(context);
            }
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
            .enter_expansion(expression, |body, inner| {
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

/// Whether `subscript` can change in `ENABLED <<A>>_v`, as a variable that `A` leaves unassigned can.
/// A component that changes does not hide an error in another.
pub fn can_change(subscript: &Expr, environment: Environment) -> Result<bool> {
    validate_components(subscript, environment)?;
    has_changing_component(subscript, environment)
}

/// Evaluates the components of `subscript` that are no variables.
fn validate_components(subscript: &Expr, environment: Environment) -> Result<()> {
    match &subscript.kind {
        _ if environment.find_next_variable(subscript).is_some() => Ok(()),
        ExprKind::Builtin(Builtin::Tuple, elements) => {
            (elements.iter()).try_for_each(|it| validate_components(it, environment))
        }
        _ => (environment.enter_expansion(subscript, validate_components))
            .unwrap_or_else(|| evaluate(subscript, environment).map(drop)),
    }
}

/// Returns the variable that `expression` denotes in the current state.
fn find_current_variable(
    expression: &Expr,
    environment: Environment,
) -> Result<Option<VariableId>> {
    match &expression.kind {
        ExprKind::Variable(variable) => Ok(Some(*variable)),
        ExprKind::Builtin(Builtin::MappedVariable, operands) => {
            find_current_variable(&operands[0], environment)
        }
        _ => (environment.enter_expansion(expression, find_current_variable)).unwrap_or(Ok(None)),
    }
}

fn has_changing_component(subscript: &Expr, environment: Environment) -> Result<bool> {
    let next = environment.context.next;
    match &subscript.kind {
        _ if let Some(variable) = environment.find_next_variable(subscript)
            && next.is_unassigned(variable)
            && find_current_variable(subscript, environment)? == Some(variable) =>
        {
            environment.read_variable(variable).map(|_| true)
        }
        ExprKind::Builtin(Builtin::Tuple, elements) => {
            test_any(elements, |it| has_changing_component(it, environment))
        }
        _ => environment
            .enter_expansion(subscript, has_changing_component)
            .unwrap_or_else(|| Ok(!is_unchanged(subscript, environment)?)),
    }
}
