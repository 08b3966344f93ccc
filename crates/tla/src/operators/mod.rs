//! The strict first-order operators on values, with TLC's errors. The errors have no span.

mod conversions;
mod sequences;

use std::sync::Arc;

use itertools::Itertools;

use self::sequences::{apply_sequence_operator, apply_string_operator};
use crate::{Builtin, Diagnostic, Result, SET_SIZE_LIMIT, SymbolTable, Value};

/// `left = right`. Fails if the first difference is between values of different kinds, unless one
/// of them is a model value.
pub fn test_equality(left: &Value, right: &Value) -> Result<bool> {
    let test_all = |left: &[Value], right: &[Value]| {
        if left.len() != right.len() {
            return Ok(false);
        }
        let mut results = left
            .iter()
            .zip(right)
            .map(|(left, right)| test_equality(left, right));
        results
            .find(|result| !matches!(result, Ok(true)))
            .unwrap_or(Ok(true))
    };
    match (left, right) {
        (Value::Set(left), Value::Set(right)) | (Value::Tuple(left), Value::Tuple(right)) => {
            test_all(left, right)
        }
        _ if let (Some(left_keys), Some(right_keys)) = (left.get_domain(), right.get_domain()) => {
            let [left, right] =
                [left, right].map(|it| it.get_function_values().unwrap_or_default());
            Ok(test_all(&left_keys, &right_keys)? && test_all(left, right)?)
        }
        (Value::Model(_), _) | (_, Value::Model(_)) => Ok(left == right),
        _ if left.get_kind() == right.get_kind() => Ok(left == right),
        _ => {
            let message = format!(
                "cannot compare {} with {}",
                left.abbreviate(),
                right.abbreviate()
            );
            Err(Diagnostic::invalid(None, message))
        }
    }
}

/// `value \in elements`. Fails if `value` is no model value and has another kind than all elements,
/// of which one is no model value.
pub fn test_membership(value: &Value, elements: &[Value]) -> Result<bool> {
    let Err(index) = elements.binary_search(value) else {
        return Ok(true);
    };
    let neighbors = &elements[index.saturating_sub(1)..elements.len().min(index + 1)];
    match neighbors.last() {
        Some(last) if neighbors.iter().all(|it| it.get_kind() != value.get_kind()) => {
            test_equality(value, last)
        }
        _ => Ok(false),
    }
}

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

/// Applies any `builtin` that evaluates all of its operands to values and has no operator argument.
pub fn apply_builtin(builtin: Builtin, operands: &[Value], symbols: &SymbolTable) -> Result<Value> {
    use Builtin::*;
    let get_set = |index: usize| operands[index].expect_set();
    Ok(match (builtin, operands) {
        (Not, [operand]) => Value::Bool(!operand.expect_bool()?),
        (Equivalent, [left, right]) => Value::Bool(left.expect_bool()? == right.expect_bool()?),
        (Equal, [left, right]) => Value::Bool(test_equality(left, right)?),
        (NotEqual, [left, right]) => Value::Bool(!test_equality(left, right)?),
        (In, [value, _]) => Value::Bool(test_membership(value, get_set(1)?)?),
        (NotIn, [value, _]) => Value::Bool(!test_membership(value, get_set(1)?)?),
        (SubsetEq, _) => Value::Bool(get_set(0)?.iter().all({
            let superset = get_set(1)?;
            |element| superset.binary_search(element).is_ok()
        })),
        (SetLiteral, _) => Value::create_set(operands.iter().cloned()),
        (Union, _) => {
            let elements = get_set(0)?.iter().merge(get_set(1)?.iter());
            Value::Set(elements.dedup().cloned().collect())
        }
        (Intersection | Difference, _) => {
            let other = get_set(1)?;
            let is_kept =
                |it: &&Value| other.binary_search(it).is_ok() == (builtin == Intersection);
            Value::Set(get_set(0)?.iter().filter(is_kept).cloned().collect())
        }
        (PowerSet, _) => {
            check_set_size((get_set(0)?.len() as f64).exp2())?;
            let subsets = get_set(0)?.iter().cloned().powerset();
            Value::Set(subsets.map(|it| Value::Set(it.into())).collect())
        }
        (BigUnion, _) => {
            let sets: Vec<_> = get_set(0)?.iter().map(Value::expect_set).try_collect()?;
            Value::create_set(sets.into_iter().flat_map(|set| set.iter().cloned()))
        }
        (Product, _) => {
            let sets: Vec<_> = (0..operands.len())
                .map(|it| get_set(it).cloned())
                .try_collect()?;
            Value::Set(
                list_combinations(&sets)?
                    .map(|it| Value::Tuple(it.into()))
                    .collect(),
            )
        }
        (FunctionSet, _) => {
            let keys = get_set(0)?;
            let sets = vec![get_set(1)?.clone(); keys.len()];
            let functions = list_combinations(&sets)?;
            Value::Set(
                functions
                    .map(|it| Value::create_function(keys.clone(), it))
                    .collect(),
            )
        }
        (Permutations, _) => {
            let keys = get_set(0)?;
            check_set_size((1..=keys.len()).map(|factor| factor as f64).product())?;
            let images = keys.iter().cloned().permutations(keys.len());
            Value::Set(
                images
                    .map(|it| Value::create_function(keys.clone(), it))
                    .collect(),
            )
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
            Value::from_pairs(pairs)
        }
        (ToString, [value]) => Value::String(symbols.get_symbol(&value.to_string())),
        (Len | Concat | Tail | SubSeq, [Value::String(_), ..]) => {
            apply_string_operator(builtin, operands, symbols)?
        }
        (Len | Concat | Append | Head | Tail | SubSeq, _) => {
            apply_sequence_operator(builtin, operands)?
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
        None => report(format!("{left} {symbol} {right} overflows 32 bits")),
    }
}
