//! Quantifiers, `CHOOSE`, and the constructors of sets and functions.

use std::slice;
use std::sync::Arc;

use itertools::Itertools;

use super::environment::Frame;
use super::evaluator::Environment;
use super::expressions::{evaluate, evaluate_bool, evaluate_set, test_any};
use super::reuse::{Site, reuse_result, search_bindings};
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

/// Like [`visit_bindings`], in TLC's order for quantifiers: the first bound varies fastest.
pub fn visit_quantifier_bindings(
    bounds: &[Bound],
    sets: &[Arc<[Value]>],
    environment: Environment,
    visit: &mut dyn FnMut(Environment) -> Result<bool>,
) -> Result<bool> {
    let Some(last) = bounds.len().checked_sub(1) else {
        return visit(environment);
    };
    if sets.iter().any(|it| it.is_empty()) {
        return Ok(false);
    }
    visit_bindings(&bounds[last..], &sets[last..], environment, &mut |inner| {
        visit_quantifier_bindings(&bounds[..last], &sets[..last], inner, visit)
    })
}

/// Whether `test` holds for a binding of the `bounds` of a quantifier. `body` is given if `test` is the
/// test of that predicate in [`evaluate_binder`].
pub fn test_any_binding(
    bounds: &[Bound],
    environment: Environment,
    body: Option<&Expr>,
    test: &mut dyn FnMut(Environment) -> Result<bool>,
) -> Result<bool> {
    if let [bound] = bounds
        && let Some(base) = find_power_set_base(&bound.set, environment)?
    {
        return Ok(find_subset(bound, list_subsets(&base), environment, test)?.is_some());
    }
    let sets = evaluate_bounds(bounds, environment)?;
    let mut search = || search_bindings(bounds, &sets, environment, test);
    match body {
        Some(body) => {
            let site = Site::Quantifier(bounds, &sets, body);
            reuse_result(site, environment, || search().map(Value::Bool))?.expect_bool()
        }
        None => search(),
    }
}

pub fn evaluate_bounds(bounds: &[Bound], environment: Environment) -> Result<Vec<Arc<[Value]>>> {
    let evaluate_bound = |bound: &Bound| {
        let set = evaluate_set(&bound.set, environment)?;
        if let Some(sets) = &environment.evaluator.interpreter.recorded_sets
            && let Some(values) = sets.lock().get_mut(&bound.set.span)
        {
            values.insert(set.clone());
        }
        Ok(set)
    };
    bounds.iter().map(evaluate_bound).collect()
}

pub fn evaluate_binder(
    binder: Binder,
    bounds: &[Bound],
    body: &Expr,
    environment: Environment,
) -> Result<Value> {
    if let Binder::Exists | Binder::Forall = binder {
        let is_universal = binder == Binder::Forall;
        let test = &mut |inner: Environment| Ok(evaluate_bool(body, inner)? != is_universal);
        let is_found = test_any_binding(bounds, environment, Some(body), test)?;
        return Ok(Value::Bool(is_found != is_universal));
    }
    if binder == Binder::Choose
        && let Some(base) = find_power_set_base(&bounds[0].set, environment)?
    {
        let test = &mut |inner: Environment| evaluate_bool(body, inner);
        let subset = find_subset(&bounds[0], list_subsets(&base), environment, test)?;
        return subset.ok_or_else(|| {
            let base = Value::Set(base).abbreviate();
            Diagnostic::invalid(None, format!("no subset of {base} satisfies this CHOOSE"))
        });
    }
    let sets = evaluate_bounds(bounds, environment)?;
    let visit = |visit: &mut dyn FnMut(Environment) -> Result<bool>| {
        visit_bindings(bounds, &sets, environment, visit)
    };
    let mut results = Vec::new();
    match binder {
        Binder::Choose | Binder::Filter => {
            let mut elements = sets[0].iter();
            visit(&mut |inner| {
                let (element, is_selected) = (elements.next(), evaluate_bool(body, inner)?);
                results.extend(element.filter(|_| is_selected).cloned());
                Ok(is_selected && binder == Binder::Choose)
            })?
        }
        _ => {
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
pub fn find_power_set_base(set: &Expr, environment: Environment) -> Result<Option<Arc<[Value]>>> {
    match &set.kind {
        ExprKind::Builtin(Builtin::PowerSet, base) => evaluate_set(&base[0], environment).map(Some),
        _ if !is_symbolic(set, environment, &mut 0) => Ok(None),
        _ => enter_selection(set, environment, find_power_set_base).unwrap_or(Ok(None)),
    }
}

/// Lists the subsets of `base` in ascending order, and creates them one at a time.
fn list_subsets(base: &[Value]) -> impl Iterator<Item = Vec<Value>> {
    base.iter().cloned().powerset()
}

/// Lists the subsets of `base` in the order of a universal quantifier in an action: the empty one,
/// and then the others in descending order, which are the complements of the ascending ones.
pub fn list_subsets_for_action(base: &[Value]) -> impl Iterator<Item = Vec<Value>> {
    let complements = list_subsets(base).map(|subset| {
        let elements = base.iter().filter(|it| subset.binary_search(it).is_err());
        elements.cloned().collect_vec()
    });
    std::iter::once(Vec::new()).chain(complements.filter(|it| !it.is_empty()))
}

/// Returns the first of `subsets` that satisfies `test`.
pub fn find_subset(
    bound: &Bound,
    subsets: impl Iterator<Item = Vec<Value>>,
    environment: Environment,
    test: &mut dyn FnMut(Environment) -> Result<bool>,
) -> Result<Option<Value>> {
    for (count, subset) in subsets.enumerate() {
        check_set_size(count as f64 + 1.0)?;
        let subset = Value::Set(subset.into());
        let (bounds, keys) = (slice::from_ref(bound), slice::from_ref(&subset));
        if evaluate_at(bounds, keys, environment, &mut *test)? {
            return Ok(Some(subset));
        }
    }
    Ok(None)
}
