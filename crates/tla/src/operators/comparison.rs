//! Equality and membership, which fail on values that TLC cannot compare.
//!
//! Two values are *incomparable* if their first difference is between values of different kinds or
//! of different model types, of which neither is an untyped model value. The elements of a set are
//! pairwise comparable.

use crate::limits::grow_stack;
use crate::{Diagnostic, Result, Value};

/// Returns the first pair of distinct items, if `left` and `right` have the same length.
fn find_distinct_items<'a>(
    left: &'a [Value],
    right: &'a [Value],
) -> Option<(&'a Value, &'a Value)> {
    let mut pairs = (left.len() == right.len()).then(|| left.iter().zip(right))?;
    pairs.find(|(left, right)| left != right)
}

/// Runs `visit` on the first pair of subvalues that decides the order of two distinct values.
fn visit_difference<T>(left: &Value, right: &Value, visit: impl FnOnce(&Value, &Value) -> T) -> T {
    let domains;
    let items = match (left, right) {
        (Value::Set(left), Value::Set(right)) | (Value::Tuple(left), Value::Tuple(right)) => {
            find_distinct_items(left, right)
        }
        (Value::Tuple(_) | Value::Function(_), _) => {
            domains = left.get_domain().zip(right.get_domain());
            domains.as_ref().and_then(|(left_keys, right_keys)| {
                find_distinct_items(left_keys, right_keys).or_else(|| {
                    find_distinct_items(left.get_function_values()?, right.get_function_values()?)
                })
            })
        }
        _ => None,
    };
    match items {
        Some((left, right)) => grow_stack(|| visit_difference(left, right, visit)),
        None => visit(left, right),
    }
}

/// Fails if `value` is incomparable with one of `others`, which are distinct from it, pairwise
/// comparable and sorted by their distance from it.
fn check_neighbors<'a>(value: &Value, others: impl IntoIterator<Item = &'a Value>) -> Result<()> {
    let get_type = |value: &Value| match value {
        Value::Model(name) => Some((value.get_kind(), name.get_model_type()?)),
        _ => Some((value.get_kind(), 0)),
    };
    for other in others {
        let is_conclusive = |left: &Value, right: &Value| match (get_type(left), get_type(right)) {
            (Some(_), None) => Ok(false),
            (Some(left_type), Some(right_type)) if left_type != right_type => {
                let mut message = format!(
                    "cannot compare {} with {}",
                    left.abbreviate(),
                    right.abbreviate()
                );
                if left != value {
                    message += &format!(", in {} and {}", value.abbreviate(), other.abbreviate());
                }
                Err(Diagnostic::invalid(None, message))
            }
            _ => Ok(true),
        };
        if visit_difference(value, other, is_conclusive)? {
            break;
        }
    }
    Ok(())
}

/// `left = right`.
pub fn test_equality(left: &Value, right: &Value) -> Result<bool> {
    if let (Value::Int(left), Value::Int(right)) = (left, right) {
        return Ok(left == right);
    }
    Ok(left == right || check_neighbors(left, [right]).map(|()| false)?)
}

/// Returns the index of `value` in the sorted `elements`. Fails if it is incomparable with one.
pub fn find_element(value: &Value, elements: &[Value]) -> Result<Option<usize>> {
    elements.binary_search(value).map(Some).or_else(|index| {
        check_neighbors(value, elements[..index].iter().rev())?;
        check_neighbors(value, &elements[index..]).map(|()| None)
    })
}

/// `value \in elements`.
pub fn test_membership(value: &Value, elements: &[Value]) -> Result<bool> {
    Ok(find_element(value, elements)?.is_some())
}

/// Fails if two of `elements` are incomparable.
pub fn create_checked_set(elements: impl IntoIterator<Item = Value>) -> Result<Value> {
    let set = Value::create_set(elements);
    let elements = set.expect_set()?;
    for (index, element) in elements.iter().enumerate() {
        check_neighbors(element, &elements[index + 1..])?;
    }
    Ok(set)
}
