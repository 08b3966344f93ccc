//! The strict first-order operators on values, with TLC's errors. The errors have no span.

mod comparison;
mod conversions;
mod sequences;

use std::sync::Arc;

use fleetcheck_model::{CancellationToken, announce_allocation};
use itertools::Itertools;

pub use self::comparison::*;
pub use self::conversions::{abbreviate_text, format_value};
use self::sequences::{apply_sequence_operator, apply_string_operator};
use crate::{Builtin, Diagnostic, ErrorKind, Result, SET_SIZE_LIMIT, SymbolTable, Value};

/// Refuses to enumerate a set of `size` elements if that exceeds the limit.
pub fn check_set_size(size: f64) -> Result<()> {
    if size <= SET_SIZE_LIMIT as f64 {
        return Ok(());
    }
    let feature = format!("enumerating a set of more than {SET_SIZE_LIMIT} elements");
    Err(Diagnostic::unsupported(None, feature))
}

/// Lists all ways to pick one element of each of `sets`, in ascending order.
pub fn list_combinations(sets: &[Arc<[Value]>]) -> Result<impl Iterator<Item = Vec<Value>>> {
    if sets.iter().all(|set| !set.is_empty()) {
        check_set_size(sets.iter().map(|set| set.len() as f64).product())?;
    }
    Ok(sets
        .iter()
        .map(|set| set.iter().cloned())
        .multi_cartesian_product())
}

/// Returns the elements of each of the `factors` of a product. As in TLC, the factors after an
/// empty one need not be sets, and are omitted.
pub(crate) fn list_factors(factors: &[Value]) -> Result<Vec<Arc<[Value]>>> {
    let sets = factors.iter().map(|it| it.expect_set().cloned());
    (sets.take_while_inclusive(|it| it.as_ref().is_ok_and(|set| !set.is_empty()))).collect()
}

/// Fails once `stop` is cancelled.
#[inline]
pub(crate) fn check_stop(stop: &CancellationToken) -> Result<()> {
    match stop.is_cancelled() {
        true => Err(Diagnostic::create(ErrorKind::Exhausted, None, "stopped")),
        false => Ok(()),
    }
}

/// Returns the set of `elements`, which are ascending, unless `stop` is cancelled meanwhile.
pub(crate) fn collect_set(
    elements: impl Iterator<Item = Value>,
    stop: &CancellationToken,
) -> Result<Value> {
    let elements = elements.map(|element| check_stop(stop).map(|()| element));
    Ok(Value::Set(elements.try_collect()?))
}

/// Estimates how many elements `builtin` copies at once, if that can far exceed the size of an operand.
fn count_copied_elements(builtin: Builtin, operands: &[Value]) -> usize {
    let count_items = |values: &[Value]| -> usize {
        let lengths = values.iter().map(|value| match value {
            Value::Set(elements) => elements.len(),
            Value::String(text) => text.as_str().len(),
            _ => value.get_function_values().map_or(0, <[_]>::len),
        });
        lengths.sum()
    };
    match (builtin, operands) {
        (Builtin::Range, [Value::Int(low), Value::Int(high)]) => {
            let size = usize::try_from(i64::from(*high) - i64::from(*low));
            size.ok().filter(|&size| size < SET_SIZE_LIMIT).unwrap_or(0)
        }
        (Builtin::BigUnion, [Value::Set(sets)]) => 2 * count_items(sets),
        (Builtin::Concat, [Value::String(_), _]) => 3 * count_items(operands),
        (Builtin::Union | Builtin::Concat, _) => 2 * count_items(operands),
        (Builtin::MergeFunctions, _) => 5 * count_items(operands),
        _ => 0,
    }
}

/// Applies any `builtin` that evaluates all of its operands to values and has no operator argument.
pub fn apply_builtin(
    builtin: Builtin,
    operands: &[Value],
    symbols: &SymbolTable,
    stop: &CancellationToken,
) -> Result<Value> {
    use Builtin::*;
    announce_allocation(count_copied_elements(builtin, operands) * size_of::<Value>());
    check_stop(stop)?;
    let get_set = |index: usize| operands[index].expect_set();
    Ok(match (builtin, operands) {
        (Not, [operand]) => Value::Bool(!operand.expect_bool()?),
        (Equivalent, [left, right]) => Value::Bool(left.expect_bool()? == right.expect_bool()?),
        (Equal, [left, right]) => Value::Bool(test_equality(left, right)?),
        (NotEqual, [left, right]) => Value::Bool(!test_equality(left, right)?),
        (SetLiteral, _) => create_checked_set(operands.iter().cloned())?,
        (Union, _) => create_checked_set(get_set(0)?.iter().merge(get_set(1)?.iter()).cloned())?,
        (PowerSet, _) => {
            check_set_size((get_set(0)?.len() as f64).exp2())?;
            let subsets = get_set(0)?.iter().cloned().powerset();
            collect_set(subsets.map(|it| Value::Set(it.into())), stop)?
        }
        (BigUnion, _) => {
            let sets: Vec<_> = get_set(0)?.iter().map(Value::expect_set).try_collect()?;
            create_checked_set(sets.into_iter().flat_map(|set| set.iter().cloned()))?
        }
        (Product, _) => {
            let sets = list_factors(operands)?;
            collect_set(
                list_combinations(&sets)?.map(|it| Value::Tuple(it.into())),
                stop,
            )?
        }
        (FunctionSet, _) => {
            let keys = get_set(0)?;
            let sets = list_factors(&vec![operands[1].clone(); keys.len()])?;
            let functions = list_combinations(&sets)?;
            collect_set(
                functions.map(|it| Value::create_function(keys.clone(), it)),
                stop,
            )?
        }
        (Permutations, _) => {
            let keys = get_set(0)?;
            check_set_size((1..=keys.len()).map(|factor| factor as f64).product())?;
            let images = keys.iter().cloned().permutations(keys.len());
            collect_set(
                images.map(|it| Value::create_function(keys.clone(), it)),
                stop,
            )?
        }
        (Range, [low, high]) => {
            let (low, high) = (low.expect_int()?, high.expect_int()?);
            check_set_size(f64::from(high) - f64::from(low) + 1.0)?;
            Value::Set((low..=high).map(Value::Int).collect())
        }
        (Nat | Int | StringSet | SeqSet | AnySet, _) => match operands {
            [Value::Set(elements)] if elements.is_empty() => {
                Value::create_set([Value::Tuple([].into())])
            }
            _ => return Err(Diagnostic::unsupported(None, "enumerating an infinite set")),
        },
        (Cardinality, _) => Value::Int(get_set(0)?.len() as i32),
        (IsFiniteSet, _) => get_set(0).map(|_| Value::Bool(true))?,
        (SetToSeq, _) => Value::Tuple(get_set(0)?.clone()),
        (Tuple, _) => Value::Tuple(operands.into()),
        (Apply, [function, key]) => match function.apply_function(key) {
            Some(value) => value.clone(),
            None => return Err(report_missing_key(key, function.expect_domain()?)),
        },
        (Domain, [function]) => Value::Set(function.expect_domain()?),
        (SingletonFunction, [key, value]) => Value::from_pairs([(key.clone(), value.clone())]),
        (MergeFunctions, _) => {
            let mut pairs = Vec::new();
            for function in operands {
                let values = function.get_function_values().unwrap_or_default();
                pairs.extend(
                    function
                        .expect_domain()?
                        .iter()
                        .cloned()
                        .zip(values.iter().cloned()),
                );
            }
            create_checked_set(pairs.iter().map(|(key, _)| key.clone()))?;
            Value::from_pairs(pairs)
        }
        (Len | Concat | Tail | SubSeq, [Value::String(_), ..]) => {
            apply_string_operator(builtin, operands, symbols)?
        }
        (Len | Concat | Append | Head | Tail | SubSeq, _) => {
            apply_sequence_operator(builtin, operands)?
        }
        (HashText, [Value::String(text)]) => {
            Value::Int(crc32fast::hash(text.as_str().as_bytes()) as i32)
        }
        (Negate, [operand]) => apply_integer_operator(Subtract, 0, operand.expect_int()?)?,
        (_, [left, right]) => {
            apply_integer_operator(builtin, left.expect_int()?, right.expect_int()?)?
        }
        _ => unreachable!("{builtin:?} is not strict and first-order"),
    })
}

pub(crate) fn report_missing_key(key: &Value, domain: Arc<[Value]>) -> Box<Diagnostic> {
    let (key, domain) = (key.abbreviate(), Value::Set(domain).abbreviate());
    Diagnostic::invalid(
        None,
        format!("{key} is not in the function's domain {domain}"),
    )
}

fn apply_integer_operator(builtin: Builtin, left: i32, right: i32) -> Result<Value> {
    let report = |message: String| Err(Diagnostic::invalid(None, message));
    let (symbol, result) = match builtin {
        Builtin::Less => return Ok(Value::Bool(left < right)),
        Builtin::LessEqual => return Ok(Value::Bool(left <= right)),
        Builtin::Greater => return Ok(Value::Bool(left > right)),
        Builtin::GreaterEqual => return Ok(Value::Bool(left >= right)),
        Builtin::Divide | Builtin::Modulo if right <= 0 => {
            return report(format!("the divisor {right} is not positive"));
        }
        Builtin::Power if right < 0 || (left, right) == (0, 0) => {
            return report(format!("{left} ^ {right} is undefined"));
        }
        Builtin::Add => ("+", left.checked_add(right)),
        Builtin::Subtract => ("-", left.checked_sub(right)),
        Builtin::Multiply => ("*", left.checked_mul(right)),
        Builtin::Power => ("^", left.checked_pow(right as u32)),
        Builtin::Divide => return Ok(Value::Int(left.div_euclid(right))),
        Builtin::Modulo => return Ok(Value::Int(left.rem_euclid(right))),
        Builtin::BitAnd => return Ok(Value::Int(left & right)),
        Builtin::BitOr => return Ok(Value::Int(left | right)),
        Builtin::BitXor => return Ok(Value::Int(left ^ right)),
        _ => unreachable!("{builtin:?} is not strict and first-order"),
    };
    match result {
        Some(value) => Ok(Value::Int(value)),
        None => report(format!(
            "{left} {symbol} {right} {INTEGER_OVERFLOW_MESSAGE}"
        )),
    }
}

/// Ends the message of an operation whose result is no 32-bit integer.
pub const INTEGER_OVERFLOW_MESSAGE: &str = "overflows 32 bits";
