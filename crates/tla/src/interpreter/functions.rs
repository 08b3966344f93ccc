//! Function application, which evaluates a function constructor only at the applied key.

use std::slice;

use super::AppliedKey;
use super::binders::{evaluate_bounds, visit_bindings};
use super::evaluator::Environment;
use super::expressions::{apply_update, evaluate, test_all};
use super::sets::{contains_value, enter_selection, evaluate_at};
use super::validation::{is_listed, validate_set};
use crate::operators::report_missing_key;
use crate::{
    Binder, Bound, Builtin, Diagnostic, ErrorKind, Expr, ExprKind, Result, Value, test_equality,
};

pub type Key = AppliedKey<Value>;

/// Receives the expression that an application selects, and the keys that remain to be applied.
pub type ItemVisitor<'a, T> = &'a mut dyn FnMut(&Expr, &[Key], Environment) -> Result<T>;

/// `function[keys[0]][keys[1]]...`.
pub fn apply_lazily(function: &Expr, keys: &[Key], environment: Environment) -> Result<Value> {
    if keys.is_empty() {
        return evaluate(function, environment);
    }
    if let [key] = keys
        && let Some(Some(item)) =
            environment.read_known_value(function, |it| it.apply_function(&key.value).cloned())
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
        (Err(_), ExprKind::Except(base, _)) if evaluate(base, environment).is_err() => {
            let item = read_updated_items(function, &keys[..1], environment)?
                .pop()
                .flatten();
            apply_keys(
                item.ok_or_else(|| report_foreign_key(&keys[0].value))?,
                &keys[1..],
            )
        }
        (Err(error), _) => apply_pointwise()?.ok_or(error),
    }
}

/// Returns the items of `function` at `keys`, or `None` for a key outside its domain. As in TLC, every update of
/// an `EXCEPT` is evaluated, and so is the item that it replaces.
fn read_updated_items(
    function: &Expr,
    keys: &[Key],
    environment: Environment,
) -> Result<Vec<Option<Value>>> {
    let read_items = |function: &Expr, keys: &[Key], inner: Environment| {
        (inner.evaluator).run_nested(function.span, || read_updated_items(function, keys, inner))
    };
    let ExprKind::Except(base, updates) = &function.kind else {
        let read_item = |key: &Key| match &function.kind {
            ExprKind::Binder(Binder::Function, bounds, _)
                if !is_in_domain(bounds, &key.value, environment)? =>
            {
                Ok(None)
            }
            _ => apply_lazily(function, slice::from_ref(key), environment).map(Some),
        };
        return enter_selection(function, environment, |it, inner| {
            read_items(it, keys, inner)
        })
        .unwrap_or_else(|| keys.iter().map(read_item).collect());
    };
    let mut all_keys = keys.to_vec();
    for update in updates {
        all_keys.push(Key::new(
            evaluate(&update.path[0], environment)?,
            false,
            &[],
        ));
    }
    let mut items = read_items(base, &all_keys, environment)?;
    for (update, index) in updates.iter().zip(keys.len()..) {
        let Some(old_item) = items[index].clone() else {
            continue;
        };
        let new_item = apply_update(old_item, &update.path[1..], update, environment)?;
        for (key, item) in all_keys.iter().zip(&mut items) {
            if test_equality(&key.value, &all_keys[index].value)? {
                *item = Some(new_item.clone());
            }
        }
    }
    items.truncate(keys.len());
    Ok(items)
}

fn apply_keys(function: Value, keys: &[Key]) -> Result<Value> {
    keys.iter().try_fold(function, |function, key| {
        match function.apply_function(&key.value) {
            Some(item) => Ok(item.clone()),
            None => Err(report_missing_key(&key.value, function.expect_domain()?)),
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
    check_item(function, false, environment).map(|()| Value::create_set(keys))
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
        keys: &[Key],
        environment: Environment,
        visit: &dyn Fn(&Expr, &Expr, Environment) -> Result<T>,
    ) -> Result<Option<T>> {
        let visit_item = &mut |item: &Expr, keys: &[Key], inner: Environment| {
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
    keys: &[Key],
    environment: Environment,
    visit: ItemVisitor<T>,
) -> Option<Result<T>> {
    let (items, index): (Vec<&Expr>, _) = match (&function.kind, keys) {
        (ExprKind::Builtin(Builtin::Apply, operands), _) => {
            return Some(evaluate(&operands[1], environment).and_then(|key| {
                let key = Key::new(key, function.split_field_selection().is_some(), keys);
                let keys = [slice::from_ref(&key), keys].concat();
                visit(&operands[0], &keys, environment)
            }));
        }
        (ExprKind::Binder(Binder::Function, bounds, body), [key, other_keys @ ..]) => {
            if key.is_field
                && let Err(error) = check_values(bounds, body, key.is_eager, environment)
            {
                return Some(Err(error));
            }
            return Some(
                split_key(bounds, &key.value, environment).and_then(|values| {
                    evaluate_at(bounds, values, environment, &mut |inner| {
                        visit(body, other_keys, inner)
                    })
                }),
            );
        }
        (
            ExprKind::Record(fields),
            [
                Key {
                    value: Value::String(key),
                    ..
                },
                ..,
            ],
        ) => (
            fields.iter().map(|(_, item)| item).collect(),
            fields.iter().position(|(name, _)| name == key)?,
        ),
        (
            ExprKind::Builtin(Builtin::Tuple, items),
            [
                Key {
                    value: Value::Int(key),
                    ..
                },
                ..,
            ],
        ) => (
            items.iter().collect(),
            (1..=items.len() as i32).position(|index| index == *key)?,
        ),
        _ => return enter_selection(function, environment, |body, it| visit(body, keys, it)),
    };
    let mut others = items
        .iter()
        .enumerate()
        .filter(|(other, _)| *other != index);
    let checked = others.try_for_each(|(_, item)| check_item(item, keys[0].is_eager, environment));
    let item_keys = Vec::from_iter(Key::list_item_keys(keys));
    Some(checked.and_then(|()| visit(items[index], &item_keys, environment)))
}

/// Evaluates an unused item of a record or tuple, except for its infinite sets and the values of the function
/// constructors that TLC defers. With `is_eager`, those are only the recursive ones and those on unlisted sets.
fn check_item(item: &Expr, is_eager: bool, environment: Environment) -> Result<()> {
    let check = |item| check_item(item, is_eager, environment);
    match &item.kind {
        ExprKind::Binder(Binder::Function, bounds, body) => {
            (bounds.iter()).try_for_each(|bound| check_bound(&bound.set, environment))?;
            if is_eager && test_all(bounds, |bound| is_listed(&bound.set, environment))? {
                check_values(bounds, body, true, environment)?;
            }
            Ok(())
        }
        ExprKind::Record(fields) => fields.iter().try_for_each(|(_, item)| check(item)),
        ExprKind::Builtin(Builtin::Tuple, items) => items.iter().try_for_each(check),
        _ => match evaluate(item, environment) {
            Err(error)
                if error.kind == ErrorKind::Unsupported && validate_set(item, environment)? =>
            {
                Ok(())
            }
            Err(error) if error.kind != ErrorKind::Exhausted => {
                let is_eager = is_eager && find_recursive_bounds(item, environment).is_none();
                enter_selection(item, environment, |it, inner| {
                    check_item(it, is_eager, inner)
                })
                .unwrap_or(Err(error))
            }
            result => result.map(drop),
        },
    }
}

/// Runs [`check_item`] on each value of a function constructor.
fn check_values(
    bounds: &[Bound],
    body: &Expr,
    is_eager: bool,
    environment: Environment,
) -> Result<()> {
    let sets = evaluate_bounds(bounds, environment)?;
    let check = &mut |inner: Environment| check_item(body, is_eager, inner).map(|()| false);
    visit_bindings(bounds, &sets, environment, check).map(drop)
}

/// Evaluates the set of a bound whose elements are not needed.
fn check_bound(set: &Expr, environment: Environment) -> Result<()> {
    match validate_set(set, environment)? {
        true => Ok(()),
        false => check_item(set, false, environment),
    }
}

/// Returns the values that `key` gives to `bounds`.
fn list_components<'a>(bounds: &[Bound], key: &'a Value) -> &'a [Value] {
    match key {
        Value::Tuple(values) if bounds.len() > 1 => values,
        _ => slice::from_ref(key),
    }
}

fn is_in_domain(bounds: &[Bound], key: &Value, environment: Environment) -> Result<bool> {
    let values = list_components(bounds, key);
    Ok(values.len() == bounds.len()
        && test_all(bounds.iter().zip(values), |(bound, value)| {
            contains_value(&bound.set, value, environment)
        })?)
}

/// Returns the value of each of `bounds` at `key`. Fails if `key` is not in their domain.
fn split_key<'a>(
    bounds: &[Bound],
    key: &'a Value,
    environment: Environment,
) -> Result<&'a [Value]> {
    match is_in_domain(bounds, key, environment)? {
        true => Ok(list_components(bounds, key)),
        false => Err(report_foreign_key(key)),
    }
}

fn report_foreign_key(key: &Value) -> Box<Diagnostic> {
    let message = format!("{} is not in the function's domain", key.abbreviate());
    Diagnostic::invalid(None, message)
}
