//! Membership in sets that are infinite or too large to enumerate.

use std::slice;

use itertools::Itertools;

use super::binders::{evaluate_bounds, visit_bindings};
use super::environment::Frame;
use super::evaluator::Environment;
use super::expressions::{
    evaluate, evaluate_bool, evaluate_set, select_arm, select_branch, test_all, test_any,
};
use super::functions::{enter_applied_item, find_recursive_bounds};
use super::validation::{is_listed, validate_set};
use crate::{
    Binder, Bound, Builtin, ErrorKind, Expr, ExprKind, Result, Value, test_equality,
    test_membership,
};

/// The number of nodes that `is_symbolic` inspects.
const INSPECTED_NODE_LIMIT: usize = 256;

/// Whether `set` is built from a constructor whose members are cheaper to test than to list.
pub fn is_symbolic(set: &Expr, environment: Environment, node_count: &mut usize) -> bool {
    *node_count += 1;
    if *node_count > INSPECTED_NODE_LIMIT {
        return false;
    }
    let mut test = |operand: &Expr| is_symbolic(operand, environment, node_count);
    match &set.kind {
        ExprKind::RecordSet(_) => true,
        ExprKind::Builtin(builtin, operands) => match builtin {
            Builtin::Nat
            | Builtin::Int
            | Builtin::StringSet
            | Builtin::AnySet
            | Builtin::SeqSet
            | Builtin::PowerSet
            | Builtin::FunctionSet
            | Builtin::Product
            | Builtin::Range => true,
            Builtin::Union | Builtin::Intersection | Builtin::BigUnion | Builtin::SetLiteral => {
                operands.iter().any(test)
            }
            Builtin::Difference => test(&operands[0]),
            Builtin::Domain
                if let Some(([bound], inner)) =
                    find_recursive_bounds(&operands[0], environment) =>
            {
                is_symbolic(&bound.set, inner, node_count)
            }
            Builtin::If => operands[1..].iter().any(test),
            _ => false,
        },
        ExprKind::Case(arms, other) => arms
            .iter()
            .map(|arm| &arm.1)
            .chain(other.as_deref())
            .any(test),
        ExprKind::Binder(Binder::Filter, bounds, _) => test(&bounds[0].set),
        ExprKind::Binder(Binder::Map, bounds, body) => {
            // The values of the bound variables do not affect the shape of `body`.
            let locals = Vec::from_iter(
                bounds
                    .iter()
                    .flat_map(|it| it.pattern.get_locals())
                    .copied(),
            );
            let values = vec![Value::Bool(false); locals.len()];
            let frame = Frame::bind_values(environment.scope, &locals, &values);
            is_symbolic(body, environment.with_frame(&frame), node_count)
        }
        _ => match environment.find_callee(set) {
            Some((callee, _)) if callee.is_recursive => false,
            Some((callee, [])) => is_symbolic(
                callee.body,
                environment.with_scope(callee.scope),
                node_count,
            ),
            None if matches!(set.kind, ExprKind::Local(..)) => false,
            _ => {
                let visit =
                    |body: &Expr, inner: Environment| Ok(is_symbolic(body, inner, node_count));
                matches!(environment.enter_body(set, visit), Some(Ok(true)))
            }
        },
    }
}

/// Runs `visit` on the expression that `expression` selects or refers to, if it does.
pub fn enter_selection<T>(
    expression: &Expr,
    environment: Environment,
    visit: impl FnOnce(&Expr, Environment) -> Result<T>,
) -> Option<Result<T>> {
    let selected = match &expression.kind {
        ExprKind::Builtin(Builtin::If, operands) => select_branch(operands, environment),
        ExprKind::Case(arms, other) => select_arm(arms, other, environment),
        ExprKind::Builtin(Builtin::Prime, operands) => {
            let primed = environment.context.prime();
            return Some(visit(&operands[0], environment.with_context(&primed)));
        }
        ExprKind::Builtin(Builtin::Domain, operands)
            if let Some(([bound], inner)) = find_recursive_bounds(&operands[0], environment) =>
        {
            return Some(visit(&bound.set, inner));
        }
        _ => return environment.enter_body(expression, visit),
    };
    Some(selected.and_then(|selected| visit(selected, environment)))
}

/// `value \in set`.
pub fn contains_value(set: &Expr, value: &Value, environment: Environment) -> Result<bool> {
    contains_all(set, slice::from_ref(value), environment)
}

/// The same for a `set` that has passed [`validate_set`], or is an operand of one that has.
fn contains_validated(set: &Expr, value: &Value, environment: Environment) -> Result<bool> {
    match is_symbolic(set, environment, &mut 0) {
        true => contains_symbolically(set, value, environment),
        false => contains_explicitly(set, value, environment),
    }
}

fn contains_explicitly(set: &Expr, value: &Value, environment: Environment) -> Result<bool> {
    contains_all_explicitly(set, slice::from_ref(value), environment)
}

/// A literal such as `{1, "a"}` has no value. As in TLC, its members are compared from left to right.
fn contains_all_explicitly(set: &Expr, values: &[Value], environment: Environment) -> Result<bool> {
    match evaluate_set(set, environment) {
        Ok(elements) => test_all(values, |it| test_membership(it, &elements)),
        Err(error) if !error.is_limit() && are_listed(set, values, environment)? => Ok(true),
        Err(error) if error.kind == ErrorKind::Unsupported => {
            let visit =
                |item: &Expr, _: &Expr, inner: Environment| contains_all(item, values, inner);
            enter_applied_item(set, environment, &visit).unwrap_or(Err(error))
        }
        Err(error) => Err(error),
    }
}

fn are_listed(set: &Expr, values: &[Value], environment: Environment) -> Result<bool> {
    if let ExprKind::Builtin(Builtin::SetLiteral, members) = &set.kind {
        let members = members.iter().map(|member| evaluate(member, environment));
        let members: Vec<_> = members.try_collect()?;
        return test_all(values, |value| {
            test_any(&members, |member| test_equality(value, member))
        });
    }
    let is_recursive = (environment.find_callee(set)).is_some_and(|(it, _)| it.is_recursive);
    let visit = |body: &Expr, inner: Environment| are_listed(body, values, inner);
    Ok(!is_recursive && enter_selection(set, environment, visit).unwrap_or(Ok(false))?)
}

/// `elements \subseteq set`. An error in `set` is reported even if `elements` is empty.
pub fn contains_all(set: &Expr, elements: &[Value], environment: Environment) -> Result<bool> {
    if validate_set(set, environment)? {
        return test_all(elements, |it| contains_symbolically(set, it, environment));
    }
    contains_all_explicitly(set, elements, environment)
}

fn contains_symbolically(set: &Expr, value: &Value, environment: Environment) -> Result<bool> {
    let contains = |set: &Expr, value: &Value| contains_validated(set, value, environment);
    let reject_kind = |expected| match value {
        Value::Model(name) if name.get_model_type().is_none() => Ok(false),
        _ => Err(value.report_expected(expected)),
    };
    let visit = |body: &Expr, inner: Environment| contains_validated(body, value, inner);
    if let Some(result) = enter_selection(set, environment, visit) {
        return result;
    }
    let has_domain = |expected| test_equality(&Value::Set(value.expect_domain()?), &expected);
    let function_values = value.get_function_values();
    match &set.kind {
        ExprKind::RecordSet(fields) => match function_values {
            Some(_) => {
                Ok(has_domain(Value::create_set(
                    fields.iter().map(|it| Value::String(it.0.clone())),
                ))? && test_all(fields.iter().sorted_by_key(|it| &it.0), |(name, set)| {
                    let field = value.apply_function(&Value::String(name.clone()));
                    field.map_or(Ok(false), |field| contains(set, field))
                })?)
            }
            None => reject_kind("a record"),
        },
        ExprKind::Binder(Binder::Filter, bounds, predicate) => Ok(contains(&bounds[0].set, value)?
            && evaluate_at(bounds, slice::from_ref(value), environment, &mut |inner| {
                evaluate_bool(predicate, inner)
            })?),
        ExprKind::Builtin(builtin, operands) => match (builtin, operands.as_slice(), value) {
            (Builtin::AnySet, ..)
            | (Builtin::Int, _, Value::Int(_))
            | (Builtin::StringSet, _, Value::String(_)) => Ok(true),
            (Builtin::Nat, _, Value::Int(number)) => Ok(*number >= 0),
            (Builtin::Nat | Builtin::Int, ..) => reject_kind("an integer"),
            (Builtin::StringSet, ..) => reject_kind("a string"),
            (Builtin::Range, [low, high], _) => {
                let low = evaluate(low, environment)?.expect_int()?;
                let range = low..=evaluate(high, environment)?.expect_int()?;
                match value {
                    Value::Int(number) => Ok(range.contains(number)),
                    _ if range.is_empty() => Ok(false),
                    _ => reject_kind("an integer"),
                }
            }
            (Builtin::PowerSet, [set], Value::Set(elements)) => {
                contains_all(set, elements, environment)
            }
            (Builtin::SeqSet, [set], Value::Tuple(elements)) => {
                test_all(elements.iter(), |element| contains(set, element))
            }
            (Builtin::PowerSet, ..) => reject_kind("a set"),
            (Builtin::Product, _, Value::Tuple(elements)) => Ok(elements.len() == operands.len()
                && test_all(operands.iter().zip(elements.iter()), |(set, it)| {
                    contains(set, it)
                })?),
            (Builtin::SeqSet | Builtin::Product, _, Value::Function(function)) => {
                let length = match builtin {
                    Builtin::SeqSet => function.keys.len(),
                    _ => operands.len(),
                };
                has_domain(Value::create_set((1..=length as i32).map(Value::Int)))
            }
            (Builtin::SeqSet | Builtin::Product, ..) => reject_kind("a sequence"),
            (Builtin::FunctionSet, [domain, range], _) => match function_values {
                Some(values) => Ok(has_domain(Value::Set(evaluate_set(domain, environment)?))?
                    && test_all(values, |it| contains(range, it))?),
                None => reject_kind("a function"),
            },
            (Builtin::Union, [left, right], _) => {
                match is_listed(right, environment)? && !is_listed(left, environment)? {
                    true => test_any([right, left], |set| contains(set, value)),
                    false => test_any([left, right], |set| contains(set, value)),
                }
            }
            (Builtin::Intersection, ..) => test_all(operands, |set| contains(set, value)),
            (Builtin::Difference, [left, right], _) => {
                Ok(contains(left, value)? && !contains(right, value)?)
            }
            (Builtin::BigUnion, [sets], _) => is_in_some_member(sets, value, environment),
            _ => contains_explicitly(set, value, environment),
        },
        _ => contains_explicitly(set, value, environment),
    }
}

/// `value \in UNION sets`. The sets have no order, so `value` must have the kind of each.
fn is_in_some_member(sets: &Expr, value: &Value, environment: Environment) -> Result<bool> {
    let visit = |body: &Expr, inner: Environment| is_in_some_member(body, value, inner);
    if let Some(result) = enter_selection(sets, environment, visit) {
        return result;
    }
    let mut is_member = false;
    let mut add_result = |result: Result<bool>| {
        is_member |= result?;
        Ok(false)
    };
    match &sets.kind {
        ExprKind::Builtin(Builtin::SetLiteral, members) => test_any(members, |set| {
            add_result(contains_validated(set, value, environment))
        }),
        ExprKind::Binder(Binder::Map, bounds, set) => {
            let sets = evaluate_bounds(bounds, environment)?;
            visit_bindings(bounds, &sets, environment, &mut |inner| {
                add_result(contains_validated(set, value, inner))
            })
        }
        _ => test_any(evaluate_set(sets, environment)?.iter(), |set| {
            add_result(test_membership(value, set.expect_set()?))
        }),
    }?;
    Ok(is_member)
}

/// Evaluates an intersection or a difference, of which one operand may be infinite.
pub fn select_elements(
    builtin: Builtin,
    left: &Expr,
    right: &Expr,
    environment: Environment,
) -> Result<Value> {
    let is_intersection = builtin == Builtin::Intersection;
    let (elements, filter) = match evaluate_set(left, environment) {
        Err(error) if is_intersection && error.kind == ErrorKind::Unsupported => {
            (evaluate_set(right, environment)?, left)
        }
        elements => (elements?, right),
    };
    let filter_elements = match validate_set(filter, environment)? {
        true => None,
        false => Some(evaluate_set(filter, environment)?),
    };
    let mut selected = Vec::new();
    for element in elements.iter() {
        let is_member = match &filter_elements {
            Some(filter_elements) => test_membership(element, filter_elements)?,
            None => contains_symbolically(filter, element, environment)?,
        };
        if is_member == is_intersection {
            selected.push(element.clone());
        }
    }
    Ok(Value::Set(selected.into()))
}

/// Returns the number of elements of `set`, or 2 if it has more.
fn count_saturating(set: &Expr, environment: Environment) -> Result<u32> {
    let count = |operand: &Expr| count_saturating(operand, environment);
    let multiply = |product: u32, factor| count(factor).map(|it| (product * it).min(2));
    let result =
        enter_selection(set, environment, count_saturating).unwrap_or_else(|| match &set.kind {
            ExprKind::Builtin(Builtin::PowerSet, operands) => Ok(count(&operands[0])? + 1),
            ExprKind::Builtin(Builtin::FunctionSet, operands) => {
                Ok(count(&operands[1])?.pow(count(&operands[0])?))
            }
            ExprKind::Builtin(Builtin::Product, factors) => factors.iter().try_fold(1, multiply),
            ExprKind::RecordSet(fields) => fields.iter().map(|it| &it.1).try_fold(1, multiply),
            ExprKind::Builtin(Builtin::Range, _) => Ok(estimate_size(set, environment)? as u32),
            _ if !is_finite_set(set, environment)? => Ok(2),
            _ => Ok(evaluate_set(set, environment)?.len() as u32),
        });
    Ok(result?.min(2))
}

pub fn is_finite_set(set: &Expr, environment: Environment) -> Result<bool> {
    validate_set(set, environment)?;
    let is_finite = |operand: &Expr| is_finite_set(operand, environment);
    let has_at_most = |operand: &Expr, count| Ok(count_saturating(operand, environment)? <= count);
    let is_finite_product = |factors: Vec<&Expr>| {
        Ok(test_all(factors.iter().copied(), is_finite)?
            || test_any(factors, |it| has_at_most(it, 0))?)
    };
    enter_selection(set, environment, is_finite_set).unwrap_or_else(|| match &set.kind {
        ExprKind::Builtin(
            Builtin::Nat | Builtin::Int | Builtin::StringSet | Builtin::AnySet,
            _,
        ) => Ok(false),
        ExprKind::Builtin(Builtin::SeqSet, operands) => has_at_most(&operands[0], 0),
        ExprKind::Builtin(Builtin::Union | Builtin::PowerSet, operands) => {
            test_all(operands, is_finite)
        }
        ExprKind::Builtin(Builtin::FunctionSet, operands) => Ok(test_all(operands, is_finite)?
            || has_at_most(&operands[0], 0)?
            || has_at_most(&operands[1], 1)?),
        ExprKind::Builtin(Builtin::Product, factors) => is_finite_product(factors.iter().collect()),
        ExprKind::RecordSet(fields) => is_finite_product(fields.iter().map(|it| &it.1).collect()),
        ExprKind::Builtin(Builtin::Difference, operands)
            if !is_finite(&operands[0])? && is_finite(&operands[1])? =>
        {
            Ok(false)
        }
        _ => evaluate_set(set, environment).map(|_| true),
    })
}

/// Returns an upper bound on the number of elements that the evaluation of `set` enumerates. Evaluates
/// only the operands that are not symbolic.
pub fn estimate_size(set: &Expr, environment: Environment) -> Result<f64> {
    let estimate = |operand: &Expr| estimate_size(operand, environment);
    let count_elements = || Ok(evaluate_set(set, environment)?.len() as f64);
    if !is_symbolic(set, environment, &mut 0) {
        return count_elements();
    }
    enter_selection(set, environment, estimate_size).unwrap_or_else(|| match &set.kind {
        ExprKind::Builtin(Builtin::PowerSet, operands) => Ok(estimate(&operands[0])?.exp2()),
        ExprKind::Builtin(Builtin::FunctionSet, operands) => {
            Ok(estimate(&operands[1])?.powf(estimate(&operands[0])?))
        }
        ExprKind::Builtin(Builtin::Range, operands) => {
            let get_bound = |index: usize| {
                evaluate(&operands[index], environment)?
                    .expect_int()
                    .map(f64::from)
            };
            Ok((get_bound(1)? - get_bound(0)? + 1.0).max(0.0))
        }
        ExprKind::Builtin(Builtin::Product, factors) => factors.iter().map(estimate).product(),
        ExprKind::RecordSet(fields) => fields.iter().map(|it| estimate(&it.1)).product(),
        ExprKind::Builtin(Builtin::Union, operands) => operands.iter().map(estimate).sum(),
        ExprKind::Builtin(Builtin::Difference | Builtin::Intersection, operands) => {
            estimate(&operands[0])
        }
        ExprKind::Binder(Binder::Filter, bounds, _) => estimate(&bounds[0].set),
        _ => count_elements(),
    })
}

/// Runs `visit` with each of `bounds` bound to one of `values`.
pub fn evaluate_at<T>(
    bounds: &[Bound],
    values: &[Value],
    environment: Environment,
    visit: &mut dyn FnMut(Environment) -> Result<T>,
) -> Result<T> {
    let Some((bound, other_bounds)) = bounds.split_first() else {
        return visit(environment);
    };
    let (locals, matched) = bound.pattern.match_value(&values[0], bound.set.span)?;
    let frame = Frame::bind_values(environment.scope, locals, matched);
    evaluate_at(
        other_bounds,
        &values[1..],
        environment.with_frame(&frame),
        visit,
    )
}
