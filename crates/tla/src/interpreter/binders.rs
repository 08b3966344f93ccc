//! Quantifiers, `CHOOSE`, and the constructors of sets and functions.

use std::slice;
use std::sync::Arc;

use itertools::Itertools;

use super::environment::Frame;
use super::evaluator::Environment;
use super::expressions::{evaluate, evaluate_bool, evaluate_set, test_any};
use super::sets::{enter_selection, evaluate_at, is_symbolic};
use crate::{
    Binder, Bound, Builtin, Diagnostic, Expr, ExprKind, Result, Value, check_set_size,
    create_checked_set, list_combinations,
};

/// Calls `visit` for each binding of `bounds` to elements of `sets`, until it returns true.
pub fn visit_bindings(
    bounds: &[Bound],
    sets: &[Arc<[Value]>],
    environment: Environment,
    visit: &mut dyn FnMut(Environment) -> Result<bool>,
) -> Result<bool> {
    let Some((bound, other_bounds)) = bounds.split_first() else {
        return visit(environment);
    };
    test_any(sets[0].iter(), |element| {
        let (locals, values) = bound.pattern.match_value(element, bound.set.span)?;
        let frame = Frame::bind_values(environment.scope, locals, values);
        visit_bindings(
            other_bounds,
            &sets[1..],
            environment.with_frame(&frame),
            visit,
        )
    })
}

pub fn evaluate_bounds(bounds: &[Bound], environment: Environment) -> Result<Vec<Arc<[Value]>>> {
    bounds
        .iter()
        .map(|bound| evaluate_set(&bound.set, environment))
        .collect()
}

pub fn evaluate_binder(
    binder: Binder,
    bounds: &[Bound],
    body: &Expr,
    environment: Environment,
) -> Result<Value> {
    if let (Binder::Choose | Binder::Exists | Binder::Forall, [bound]) = (binder, bounds)
        && let Some(base) = find_power_set_base(&bound.set, environment)?
    {
        return search_subsets(binder, bound, &base, body, environment);
    }
    let sets = evaluate_bounds(bounds, environment)?;
    let visit = |visit: &mut dyn FnMut(Environment) -> Result<bool>| {
        visit_bindings(bounds, &sets, environment, visit)
    };
    let mut results = Vec::new();
    match binder {
        Binder::Exists => return visit(&mut |inner| evaluate_bool(body, inner)).map(Value::Bool),
        Binder::Forall => {
            let has_exception = visit(&mut |inner| Ok(!evaluate_bool(body, inner)?))?;
            return Ok(Value::Bool(!has_exception));
        }
        Binder::Choose | Binder::Filter => {
            let mut elements = sets[0].iter();
            visit(&mut |inner| {
                let (element, is_selected) = (elements.next(), evaluate_bool(body, inner)?);
                results.extend(element.filter(|_| is_selected).cloned());
                Ok(is_selected && binder == Binder::Choose)
            })?
        }
        Binder::Map | Binder::Function => {
            check_set_size(sets.iter().map(|set| set.len() as f64).product())?;
            visit(&mut |inner| {
                results.push(evaluate(body, inner)?);
                Ok(false)
            })?
        }
    };
    Ok(match (binder, sets.as_slice()) {
        (Binder::Choose, _) => results.pop().ok_or_else(|| {
            let set = Value::Set(sets[0].clone()).abbreviate();
            Diagnostic::invalid(None, format!("no element of {set} satisfies this CHOOSE"))
        })?,
        (Binder::Filter, _) => Value::Set(results.into()),
        (Binder::Map, _) => create_checked_set(results)?,
        (_, [keys]) => Value::create_function(keys.clone(), results),
        _ => {
            let keys = list_combinations(&sets)?.map(|it| Value::Tuple(it.into()));
            Value::create_function(keys.collect(), results)
        }
    })
}

/// Returns the elements of `S` if `set` is `SUBSET S`.
fn find_power_set_base(set: &Expr, environment: Environment) -> Result<Option<Arc<[Value]>>> {
    match &set.kind {
        ExprKind::Builtin(Builtin::PowerSet, base) => evaluate_set(&base[0], environment).map(Some),
        _ if !is_symbolic(set, environment, &mut 0) => Ok(None),
        _ => enter_selection(set, environment, find_power_set_base).unwrap_or(Ok(None)),
    }
}

/// Evaluates `CHOOSE` or a quantifier over the subsets of `base`, which it creates one at a time.
fn search_subsets(
    binder: Binder,
    bound: &Bound,
    base: &[Value],
    body: &Expr,
    environment: Environment,
) -> Result<Value> {
    let is_universal = binder == Binder::Forall;
    for (count, subset) in base.iter().cloned().powerset().enumerate() {
        check_set_size(count as f64 + 1.0)?;
        let subset = [Value::Set(subset.into())];
        let test = &mut |inner: Environment| evaluate_bool(body, inner);
        if evaluate_at(slice::from_ref(bound), &subset, environment, test)? != is_universal {
            return Ok(match binder {
                Binder::Choose => subset[0].clone(),
                _ => Value::Bool(!is_universal),
            });
        }
    }
    if binder == Binder::Choose {
        let base = Value::Set(base.into()).abbreviate();
        let message = format!("no subset of {base} satisfies this CHOOSE");
        return Err(Diagnostic::invalid(None, message));
    }
    Ok(Value::Bool(is_universal))
}
