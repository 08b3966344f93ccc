//! The value of an expression.

use std::slice;
use std::sync::Arc;

use itertools::Itertools;

use super::AppliedKey;
use super::binders::evaluate_binder;
use super::enabled::{is_enabled, is_step_possible};
use super::environment::{Frame, Operator, Referent, find_local};
use super::evaluator::Environment;
use super::functions::{apply_lazily, evaluate_domain, find_recursive_domain};
use super::random::draw_randomly;
use super::registers::{read_register, write_register};
use super::sets::{contains_all, contains_value, is_finite_set, select_elements};
use super::text::{evaluate_message, format_expression, print_message};
use crate::{
    Builtin, Diagnostic, ErrorKind, Expr, ExprKind, Result, Symbol, Update, Value, collect_set,
    find_element, list_combinations, list_factors, test_equality,
};

pub fn evaluate(expression: &Expr, environment: Environment) -> Result<Value> {
    if let ExprKind::Local(local, _) = expression.kind
        && let Referent::Value(value) = find_local(environment.scope, local)
    {
        return Ok(value.clone());
    }
    let evaluate_node = || match &expression.kind {
        ExprKind::Constant(value) => Ok(value.clone()),
        ExprKind::Variable(variable) => environment.read_variable(*variable),
        ExprKind::Local(..) | ExprKind::Call(..) | ExprKind::Let(..) => {
            environment.evaluate_reference(expression)
        }
        ExprKind::Builtin(builtin, operands) => {
            evaluate_builtin(expression, *builtin, operands, environment)
        }
        ExprKind::Case(arms, other) => evaluate(select_arm(arms, other, environment)?, environment),
        ExprKind::Binder(binder, bounds, body) => {
            evaluate_binder(*binder, bounds, body, environment)
        }
        ExprKind::Record(fields) => {
            let (keys, values) = evaluate_fields(fields, environment)?;
            Ok(Value::create_function(keys, values))
        }
        ExprKind::RecordSet(fields) => {
            let (keys, sets) = evaluate_fields(fields, environment)?;
            let sets = list_factors(&sets)?;
            let records = list_combinations(&sets)?;
            collect_set(
                records.map(|it| Value::create_function(keys.clone(), it)),
                &environment.evaluator.interpreter.stop,
            )
        }
        ExprKind::Except(function, updates) => (updates.iter())
            .try_fold(evaluate(function, environment)?, |function, update| {
                apply_update(function, &update.path, update, environment)
            }),
        ExprKind::Lambda(..) => unreachable!("an operator is only an argument"),
    };
    environment
        .evaluator
        .run_nested(expression.span, evaluate_node)
}

/// Converts the value of `expression`, and reports a failure at `expression`.
fn evaluate_as<T>(
    expression: &Expr,
    environment: Environment,
    convert: impl FnOnce(&Value) -> Result<T>,
) -> Result<T> {
    convert(&evaluate(expression, environment)?).map_err(|mut error| {
        error.span = Some(expression.span);
        error
    })
}

pub fn evaluate_bool(expression: &Expr, environment: Environment) -> Result<bool> {
    if let ExprKind::Builtin(builtin @ (Builtin::And | Builtin::Or | Builtin::Equal), operands) =
        &expression.kind
    {
        let test = || test_builtin(*builtin, operands, environment);
        return environment.evaluator.run_nested(expression.span, test);
    }
    evaluate_as(expression, environment, Value::expect_bool)
}

/// Evaluates a conjunction, a disjunction or an equation.
fn test_builtin(builtin: Builtin, operands: &[Expr], environment: Environment) -> Result<bool> {
    let test = |operand| evaluate_bool(operand, environment);
    match (builtin, operands) {
        (Builtin::And, _) => test_all(operands, test),
        (Builtin::Or, _) => test_any(operands, test),
        (Builtin::Equal, [left, right]) => test_equality(
            &evaluate_operand(left, environment)?,
            &evaluate_operand(right, environment)?,
        ),
        _ => unreachable!("{builtin:?} is no conjunction, disjunction or equation"),
    }
}

/// Like [`evaluate`], but leaves the check of the limits to the caller if the value is known.
#[inline(always)]
fn evaluate_operand(operand: &Expr, environment: Environment) -> Result<Value> {
    match environment.read_known_value(operand, Value::clone) {
        Some(value) => Ok(value),
        None => evaluate(operand, environment),
    }
}

pub fn evaluate_set(expression: &Expr, environment: Environment) -> Result<Arc<[Value]>> {
    match environment.read_known_value(expression, |value| value.expect_set().cloned()) {
        Some(Ok(elements)) => Ok(elements),
        _ => evaluate_as(expression, environment, |value| value.expect_set().cloned()),
    }
}

/// Whether `test` holds for every item. Stops at the first one for which it does not.
pub fn test_all<T>(
    items: impl IntoIterator<Item = T>,
    test: impl FnMut(T) -> Result<bool>,
) -> Result<bool> {
    let mut results = items.into_iter().map(test);
    results
        .find(|result| !matches!(result, Ok(true)))
        .unwrap_or(Ok(true))
}

pub fn test_any<T>(
    items: impl IntoIterator<Item = T>,
    mut test: impl FnMut(T) -> Result<bool>,
) -> Result<bool> {
    Ok(!test_all(items, |item| Ok(!test(item)?))?)
}

pub fn select_arm<'a>(
    arms: &'a [(Expr, Expr)],
    other: &'a Option<Box<Expr>>,
    environment: Environment,
) -> Result<&'a Expr> {
    for (condition, value) in arms {
        if evaluate_bool(condition, environment)? {
            return Ok(value);
        }
    }
    other
        .as_deref()
        .ok_or_else(|| Diagnostic::invalid(None, "no CASE condition is true"))
}

/// Returns the selected branch of `IF`.
pub fn select_branch<'a>(operands: &'a [Expr], environment: Environment) -> Result<&'a Expr> {
    Ok(&operands[if evaluate_bool(&operands[0], environment)? {
        1
    } else {
        2
    }])
}

/// Returns the sorted keys and their values.
fn evaluate_fields(
    fields: &[(Symbol, Expr)],
    environment: Environment,
) -> Result<(Arc<[Value]>, Vec<Value>)> {
    let pairs = fields
        .iter()
        .map(|(name, value)| Ok((name, evaluate(value, environment)?)));
    let mut pairs = pairs.collect::<Result<Vec<_>>>()?;
    pairs.sort_by_key(|(name, _)| *name);
    let keys = pairs
        .iter()
        .map(|(name, _)| Value::String((*name).clone()))
        .collect();
    Ok((keys, pairs.into_iter().map(|(_, value)| value).collect()))
}

pub fn apply_update(
    old_value: Value,
    path: &[Expr],
    update: &Update,
    environment: Environment,
) -> Result<Value> {
    let Some((key, path)) = path.split_first() else {
        let locals = slice::from_ref(&update.old_value);
        let frame = Frame::bind_values(environment.scope, locals, slice::from_ref(&old_value));
        return evaluate(&update.value, environment.with_frame(&frame));
    };
    let values = old_value.get_function_values();
    let mut values = values
        .ok_or_else(|| old_value.report_expected("a function"))?
        .to_vec();
    let Some(index) = find_element(&evaluate(key, environment)?, &old_value.expect_domain()?)?
    else {
        return Ok(old_value);
    };
    values[index] = apply_update(values[index].clone(), path, update, environment)?;
    Ok(match &old_value {
        Value::Function(function) => Value::create_function(function.keys.clone(), values),
        _ => Value::Tuple(values.into()),
    })
}

pub fn evaluate_primed(expression: &Expr, environment: Environment) -> Result<Value> {
    evaluate(
        expression,
        environment.with_context(&environment.context.prime()),
    )
}

pub fn is_unchanged(expression: &Expr, environment: Environment) -> Result<bool> {
    let (old, new) = (
        evaluate(expression, environment)?,
        evaluate_primed(expression, environment)?,
    );
    test_equality(&old, &new)
}

/// Applies an operator argument to values.
fn apply_operator(operator: &Expr, values: &[Value], environment: Environment) -> Result<Value> {
    let operator = Operator::from_argument(operator, environment.scope, None);
    let frame = Frame::bind_values(operator.scope, operator.parameters, values);
    evaluate(operator.body, environment.with_frame(&frame))
}

fn evaluate_builtin(
    expression: &Expr,
    builtin: Builtin,
    operands: &[Expr],
    environment: Environment,
) -> Result<Value> {
    let test = |operand| evaluate_bool(operand, environment);
    let get_value = |operand| evaluate_operand(operand, environment);
    let get_sequence =
        |operand| evaluate_as(operand, environment, |it| it.expect_sequence().cloned());
    Ok(Value::Bool(match (builtin, operands) {
        (Builtin::And | Builtin::Or | Builtin::Equal, _) => {
            test_builtin(builtin, operands, environment)?
        }
        (Builtin::Implies, [premise, conclusion]) => !test(premise)? || test(conclusion)?,
        (Builtin::If, _) => return get_value(select_branch(operands, environment)?),
        (Builtin::In, [element, set]) => contains_value(set, &get_value(element)?, environment)?,
        (Builtin::NotIn, [element, set]) => {
            !contains_value(set, &get_value(element)?, environment)?
        }
        (Builtin::SubsetEq, [subset, set]) => {
            contains_all(set, &evaluate_set(subset, environment)?, environment)?
        }
        (Builtin::Intersection | Builtin::Difference, [left, right]) => {
            return select_elements(builtin, left, right, environment);
        }
        (Builtin::Domain, [function]) => {
            return find_recursive_domain(function, environment)
                .unwrap_or_else(|| evaluate_domain(function, false, environment));
        }
        (Builtin::IsFiniteSet, [set]) => is_finite_set(set, environment)?,
        (Builtin::Apply, [function, key]) => {
            let is_field = expression.split_field_selection().is_some();
            let key = AppliedKey::new(get_value(key)?, is_field, &[]);
            return apply_lazily(function, &[key], environment);
        }
        (Builtin::SelectSeq, [sequence, predicate]) => {
            let mut selected = Vec::new();
            for element in get_sequence(sequence)?.iter() {
                if apply_operator(predicate, slice::from_ref(element), environment)?
                    .expect_bool()?
                {
                    selected.push(element.clone());
                }
            }
            return Ok(Value::Tuple(selected.into()));
        }
        (Builtin::SortSeq, [sequence, is_less]) => {
            let mut sorted = get_sequence(sequence)?.to_vec();
            for mut index in 1..sorted.len() {
                while index > 0
                    && let pair = [sorted[index].clone(), sorted[index - 1].clone()]
                    && apply_operator(is_less, &pair, environment)?.expect_bool()?
                {
                    sorted.swap(index, index - 1);
                    index -= 1;
                }
            }
            return Ok(Value::Tuple(sorted.into()));
        }
        (Builtin::FoldLeft, [operator, base, sequence]) => {
            return get_sequence(sequence)?
                .iter()
                .try_fold(get_value(base)?, |result, element| {
                    apply_operator(operator, &[result, element.clone()], environment)
                });
        }
        (Builtin::Assert, [condition, message]) => {
            let (holds, message) = (test(condition)?, evaluate_message(message, environment)?);
            if !holds {
                let (kind, message) = (
                    ErrorKind::AssertionFailed,
                    format!("assertion failed: {}", message.abbreviate()),
                );
                return Err(Diagnostic::create(kind, None, message));
            }
            true
        }
        (Builtin::Print, [message, value]) => return print_message(message, value, environment),
        (Builtin::ToString, [operand]) => {
            let symbols = &environment.evaluator.specification.symbols;
            return Ok(Value::String(
                symbols.get_symbol(&format_expression(operand, environment)?),
            ));
        }
        (Builtin::Prime, [operand]) => return evaluate_primed(operand, environment),
        (Builtin::Unchanged, [operand]) => is_unchanged(operand, environment)?,
        (Builtin::ActionOrStutter, [action, subscript]) => {
            match is_unchanged(subscript, environment) {
                Err(error) if error.is_limit() => return Err(error),
                Ok(true) => true,
                is_stuttering => test(action)? || is_stuttering?,
            }
        }
        (Builtin::ActionAndChange, [action, subscript]) => {
            test(action)? && !is_unchanged(subscript, environment)?
        }
        (Builtin::Enabled, _) => is_enabled(operands, environment)?,
        (Builtin::MappedVariable, _) => {
            return match environment.find_next_variable(expression) {
                Some(variable) if environment.context.is_primed() => {
                    environment.read_variable(variable)
                }
                _ => get_value(&operands[0]),
            };
        }
        (Builtin::KeepVariables, [action, ..]) => test(action)?,
        (Builtin::Compose, _) => is_step_possible(operands, environment)?,
        (
            Builtin::Always
            | Builtin::Eventually
            | Builtin::LeadsTo
            | Builtin::WeakFairness
            | Builtin::StrongFairness,
            _,
        ) => {
            return Err(Diagnostic::invalid(
                None,
                "a temporal formula has no value in a state",
            ));
        }
        (Builtin::ReadRegister, [key, default @ ..]) => {
            return read_register(key, default.first(), environment);
        }
        (Builtin::WriteRegister, [key, value]) => return write_register(key, value, environment),
        (Builtin::DrawRandomly, _) => return draw_randomly(operands, environment),
        (Builtin::Unsupported, [feature]) => {
            let Value::String(feature) = &get_value(feature)? else {
                unreachable!("the operand is a string constant");
            };
            return Err(Diagnostic::unsupported(None, feature.as_str()));
        }
        (_, [operand]) => {
            return environment
                .evaluator
                .apply_builtin(builtin, &[get_value(operand)?]);
        }
        (_, [left, right]) => {
            return environment
                .evaluator
                .apply_builtin(builtin, &[get_value(left)?, get_value(right)?]);
        }
        _ => {
            let values: Vec<_> = operands.iter().map(get_value).try_collect()?;
            return environment.evaluator.apply_builtin(builtin, &values);
        }
    }))
}
