//! Function application, which evaluates a function constructor only at the applied key.

use std::slice;

use super::binders::evaluate_bounds;
use super::evaluator::Environment;
use super::expressions::{apply_update, evaluate, test_all};
use super::sets::{contains_value, enter_selection, evaluate_at};
use super::validation::validate_set;
use crate::operators::report_missing_key;
use crate::{
    Binder, Bound, Builtin, Diagnostic, ErrorKind, Expr, ExprKind, Result, Value, test_equality,
};

/// Receives the expression that an application selects, and the keys that remain to be applied.
pub type ItemVisitor<'a, T> = &'a mut dyn FnMut(&Expr, &[Value], Environment) -> Result<T>;

/// `function[keys[0]][keys[1]]...`.
pub fn apply_lazily(function: &Expr, keys: &[Value], environment: Environment) -> Result<Value> {
    if keys.is_empty() {
        return evaluate(function, environment);
    }
    if let [key] = keys
        && let Some(Some(item)) =
            environment.read_known_value(function, |it| it.apply_function(key).cloned())
    {
        return Ok(item);
    }
    let apply_pointwise = || {
        (environment.evaluator).run_nested(function.span, || {
            enter_item(function, keys, environment, &mut apply_lazily).transpose()
        })
    };
    let is_cached = is_cached(function, environment);
    if !is_cached && let Some(item) = apply_pointwise()? {
        return Ok(item);
    }
    match (evaluate(function, environment), &function.kind) {
        (Ok(whole), _) => apply_keys(whole, keys),
        (Err(error), _) if error.kind == ErrorKind::Exhausted => {
            let evaluator = environment.evaluator;
            if !evaluator.can_retry_application() {
                return Err(error);
            }
            let item = apply_pointwise().inspect_err(|it| {
                (evaluator.exhausted_application_count)
                    .update(|count| count + usize::from(it.kind == error.kind));
            });
            item?.ok_or(error)
        }
        // If the base has a value, the error is one of an update.
        (Err(_), ExprKind::Except(base, updates)) if evaluate(base, environment).is_err() => {
            let mut item = apply_lazily(base, &keys[..1], environment)?;
            for update in updates {
                if test_equality(&evaluate(&update.path[0], environment)?, &keys[0])? {
                    item = apply_update(item, &update.path[1..], update, environment)?;
                }
            }
            apply_keys(item, &keys[1..])
        }
        (Err(error), _) => apply_pointwise()?.ok_or(error),
    }
}

fn apply_keys(function: Value, keys: &[Value]) -> Result<Value> {
    keys.iter().try_fold(function, |function, key| {
        match function.apply_function(key) {
            Some(item) => Ok(item.clone()),
            None => Err(report_missing_key(key, function.expect_domain()?)),
        }
    })
}

/// Returns the bounds of `function` and their environment, if it names a recursive function definition.
pub fn find_recursive_bounds<'a>(
    function: &'a Expr,
    environment: Environment<'a>,
) -> Option<(&'a [Bound], Environment<'a>)> {
    let (callee, []) = environment.find_callee(function)? else {
        return None;
    };
    let inner = environment.with_scope(callee.scope);
    match &callee.body.kind {
        _ if !callee.is_recursive => find_recursive_bounds(callee.body, inner),
        ExprKind::Binder(Binder::Function, bounds, _)
            if (inner.evaluator.specification).is_function_definition(callee.body) =>
        {
            Some((bounds, inner))
        }
        _ => None,
    }
}

/// Returns the domain of `function` if that names a recursive function definition, whose items may use it.
pub fn find_recursive_domain(function: &Expr, environment: Environment) -> Option<Result<Value>> {
    let (bounds, inner) = find_recursive_bounds(function, environment)?;
    Some(multiply_bounds(bounds, inner))
}

fn multiply_bounds(bounds: &[Bound], environment: Environment) -> Result<Value> {
    let sets = evaluate_bounds(bounds, environment)?;
    match &Vec::from_iter(sets.into_iter().map(Value::Set))[..] {
        [set] => Ok(set.clone()),
        sets => environment.evaluator.apply_builtin(Builtin::Product, sets),
    }
}

/// `DOMAIN function`. As in TLC, a function constructor needs no values if it is an item of a tuple or record
/// within the left operand of `[key]`, which `is_selected` tells.
pub fn evaluate_domain(
    function: &Expr,
    is_selected: bool,
    environment: Environment,
) -> Result<Value> {
    let evaluator = environment.evaluator;
    let error = match evaluate(function, environment) {
        Ok(value) => return evaluator.apply_builtin(Builtin::Domain, &[value]),
        Err(error) if error.is_limit() => return Err(error),
        Err(error) => error,
    };
    let keys = match &function.kind {
        ExprKind::Binder(Binder::Function, bounds, _) if is_selected => {
            return multiply_bounds(bounds, environment);
        }
        ExprKind::Record(fields) if is_selected => {
            Vec::from_iter(fields.iter().map(|(name, _)| Value::String(name.clone())))
        }
        ExprKind::Builtin(Builtin::Tuple, items) if is_selected => {
            Vec::from_iter((1..=items.len() as i32).map(Value::Int))
        }
        _ => {
            if let Some((record, _)) = function.split_field_selection() {
                evaluate_domain(record, is_selected, environment)?;
            }
            return enter_applied_item(function, environment, &|it, container, inner| {
                let is_body = matches!(container.kind, ExprKind::Binder(..));
                evaluate_domain(it, is_selected || !is_body, inner)
            })
            .or_else(|| {
                enter_selection(function, environment, |it, inner| {
                    evaluate_domain(it, is_selected, inner)
                })
            })
            .unwrap_or(Err(error));
        }
    };
    check_item(function, environment).map(|()| Value::create_set(keys))
}

/// Whether the whole value of `function` is kept for further applications.
fn is_cached(function: &Expr, environment: Environment) -> bool {
    environment
        .find_callee(function)
        .is_some_and(|(callee, _)| match callee.body.kind {
            _ if callee.is_recursive || !callee.parameters.is_empty() => false,
            ExprKind::Local(..) | ExprKind::Call(..) => {
                let inner = environment.with_scope(callee.scope);
                inner
                    .find_callee(callee.body)
                    .is_none_or(|(inner_callee, _)| {
                        !inner_callee.parameters.is_empty() || is_cached(callee.body, inner)
                    })
            }
            _ => true,
        })
}

/// Runs `visit` on the expression that `application` selects and its constructor, if constructors lead to one.
/// So the item of a function or record may be an infinite set.
pub fn enter_applied_item<T>(
    application: &Expr,
    environment: Environment,
    visit: &dyn Fn(&Expr, &Expr, Environment) -> Result<T>,
) -> Option<Result<T>> {
    fn descend<T>(
        function: &Expr,
        keys: &[Value],
        environment: Environment,
        visit: &dyn Fn(&Expr, &Expr, Environment) -> Result<T>,
    ) -> Result<Option<T>> {
        let visit_item = &mut |item: &Expr, keys: &[Value], inner: Environment| {
            inner.evaluator.run_nested(item.span, || match keys {
                [] => visit(item, function, inner).map(Some),
                _ => descend(item, keys, inner, visit),
            })
        };
        enter_item(function, keys, environment, visit_item).unwrap_or(Ok(None))
    }
    matches!(application.kind, ExprKind::Builtin(Builtin::Apply, _))
        .then(|| descend(application, &[], environment, visit).transpose())?
}

/// Moves one step from `function` towards the expression of its item at `keys`. Returns `None` if
/// `function` is no constructor and leads to none.
pub fn enter_item<T>(
    function: &Expr,
    keys: &[Value],
    environment: Environment,
    visit: ItemVisitor<T>,
) -> Option<Result<T>> {
    let (items, index): (Vec<&Expr>, _) = match (&function.kind, keys) {
        (ExprKind::Builtin(Builtin::Apply, operands), _) => {
            return Some(evaluate(&operands[1], environment).and_then(|key| {
                let keys = [slice::from_ref(&key), keys].concat();
                visit(&operands[0], &keys, environment)
            }));
        }
        (ExprKind::Binder(Binder::Function, bounds, body), [key, other_keys @ ..]) => {
            return Some(split_key(bounds, key, environment).and_then(|values| {
                evaluate_at(bounds, values, environment, &mut |inner| {
                    visit(body, other_keys, inner)
                })
            }));
        }
        (ExprKind::Record(fields), [Value::String(key), ..]) => (
            fields.iter().map(|(_, item)| item).collect(),
            fields.iter().position(|(name, _)| name == key)?,
        ),
        (ExprKind::Builtin(Builtin::Tuple, items), [Value::Int(key), ..]) => (
            items.iter().collect(),
            (1..=items.len() as i32).position(|index| index == *key)?,
        ),
        _ => return enter_selection(function, environment, |body, it| visit(body, keys, it)),
    };
    let mut others = items
        .iter()
        .enumerate()
        .filter(|(other, _)| *other != index);
    let checked = others.try_for_each(|(_, item)| check_item(item, environment));
    Some(checked.and_then(|()| visit(items[index], &keys[1..], environment)))
}

/// Evaluates an item of a record or tuple, except for its function constructors and infinite sets.
fn check_item(item: &Expr, environment: Environment) -> Result<()> {
    let check = |item| check_item(item, environment);
    match &item.kind {
        ExprKind::Binder(Binder::Function, ..) => Ok(()),
        ExprKind::Record(fields) => fields.iter().try_for_each(|(_, item)| check(item)),
        ExprKind::Builtin(Builtin::Tuple, items) => items.iter().try_for_each(check),
        _ => match evaluate(item, environment) {
            Err(error)
                if error.kind == ErrorKind::Unsupported && validate_set(item, environment)? =>
            {
                Ok(())
            }
            Err(error) if error.kind != ErrorKind::Exhausted => {
                enter_selection(item, environment, check_item).unwrap_or(Err(error))
            }
            result => result.map(drop),
        },
    }
}

/// Returns the value of each of `bounds` at `key`. Fails if `key` is not in their domain.
fn split_key<'a>(
    bounds: &[Bound],
    key: &'a Value,
    environment: Environment,
) -> Result<&'a [Value]> {
    let values = match key {
        Value::Tuple(values) if bounds.len() > 1 => values,
        _ => slice::from_ref(key),
    };
    let is_in_domain = values.len() == bounds.len()
        && test_all(bounds.iter().zip(values), |(bound, value)| {
            contains_value(&bound.set, value, environment)
        })?;
    is_in_domain.then_some(values).ok_or_else(|| {
        let message = format!("{} is not in the function's domain", key.abbreviate());
        Diagnostic::invalid(None, message)
    })
}
