//! The application of functions that are recursive or have an infinite domain.

use std::slice;

use super::evaluator::Environment;
use super::expressions::{evaluate, test_all};
use super::sets::{contains_value, enter_selection, evaluate_at};
use crate::operators::report_missing_key;
use crate::{Binder, Diagnostic, ErrorKind, Expr, ExprKind, Result, Value};

/// `function[key]`. A function constructor is evaluated only at `key` if it is recursive, is
/// written in place, or cannot be evaluated as a whole.
pub fn apply_lazily(function: &Expr, key: &Value, environment: Environment) -> Result<Value> {
    if !matches!(function.kind, ExprKind::Binder(Binder::Function, ..))
        && !is_recursive_function(function, environment)
    {
        match evaluate(function, environment) {
            Ok(value) => {
                return match value.apply_function(key) {
                    Some(result) => Ok(result.clone()),
                    None => Err(report_missing_key(key, value.expect_domain()?)),
                };
            }
            Err(error) if error.kind == ErrorKind::Exhausted => return Err(error),
            Err(error) => return apply_constructor(function, key, environment)?.ok_or(error),
        }
    }
    Ok(apply_constructor(function, key, environment)?.expect("the function is a constructor"))
}

fn is_recursive_function(function: &Expr, environment: Environment) -> bool {
    environment
        .find_callee(function)
        .is_some_and(|(callee, _)| match callee.body.kind {
            ExprKind::Binder(Binder::Function, ..) => {
                callee.is_recursive && callee.parameters.is_empty()
            }
            ExprKind::Local(..) | ExprKind::Call(..)
                if callee.parameters.is_empty()
                    && !callee.is_recursive
                    && callee.cache.is_some() =>
            {
                is_recursive_function(callee.body, environment.with_scope(callee.scope))
            }
            _ => false,
        })
}

/// Returns `None` if `function` does not lead to a function constructor.
fn apply_constructor(
    function: &Expr,
    key: &Value,
    environment: Environment,
) -> Result<Option<Value>> {
    let ExprKind::Binder(Binder::Function, bounds, body) = &function.kind else {
        let visit = |body: &Expr, inner: Environment| apply_constructor(body, key, inner);
        return enter_selection(function, environment, visit).unwrap_or(Ok(None));
    };
    let keys = match key {
        Value::Tuple(keys) if bounds.len() > 1 => keys,
        _ => slice::from_ref(key),
    };
    let mut pairs = bounds.iter().zip(keys);
    if keys.len() != bounds.len()
        || !test_all(&mut pairs, |(bound, key)| {
            contains_value(&bound.set, key, environment)
        })?
    {
        let message = format!("{} is not in the function's domain", key.abbreviate());
        return Err(Diagnostic::invalid(None, message));
    }
    evaluate_at(bounds, keys, environment, &mut |inner| {
        evaluate(body, inner)
    })
    .map(Some)
}
