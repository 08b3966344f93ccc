//! The order and the equality of values. A value whose parts recur can be exponentially larger as a
//! tree than in memory, so a comparison does not repeat large parts.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use super::Value;
use crate::limits::grow_stack;

/// Equal lists of items are remembered if their comparison visited more values than this.
const MAX_REPEATED_VISIT_COUNT: usize = 1 << 10;

/// Lives for one comparison, during which the addresses of all parts stay valid.
#[derive(Default)]
struct Comparator {
    visit_count: usize,
    equal_lists: BTreeSet<(*const Value, *const Value)>,
}

impl Comparator {
    #[inline]
    fn compare_values(&mut self, left: &Value, right: &Value) -> Ordering {
        compare_atoms(left, right)
            .unwrap_or_else(|| grow_stack(|| self.compare_collections(left, right)))
    }

    fn compare_collections(&mut self, left: &Value, right: &Value) -> Ordering {
        match (left, right) {
            (Value::Set(left), Value::Set(right)) | (Value::Tuple(left), Value::Tuple(right)) => {
                self.compare_items(left, right)
            }
            (Value::Function(left), Value::Function(right)) => self
                .compare_items(&left.keys, &right.keys)
                .then_with(|| self.compare_items(&left.values, &right.values)),
            _ => match (left.get_function_values(), right.get_function_values()) {
                // Only one is a tuple, so the domains differ.
                (Some(left_items), Some(right_items)) => (left_items.len().cmp(&right_items.len()))
                    .then_with(|| left.get_domain().cmp(&right.get_domain())),
                _ => left.get_kind().cmp(&right.get_kind()),
            },
        }
    }

    fn compare_items(&mut self, left: &[Value], right: &[Value]) -> Ordering {
        let addresses = (left.as_ptr(), right.as_ptr());
        if left.len() != right.len()
            || addresses.0 == addresses.1
            || self.equal_lists.contains(&addresses)
        {
            return left.len().cmp(&right.len());
        }
        let first_count = self.visit_count;
        self.visit_count += left.len();
        for (left, right) in left.iter().zip(right) {
            let order = self.compare_values(left, right);
            if order.is_ne() {
                return order;
            }
        }
        if self.visit_count - first_count > MAX_REPEATED_VISIT_COUNT {
            self.equal_lists.insert(addresses);
        }
        Ordering::Equal
    }
}

/// Returns `None` unless both values are atoms of one kind.
#[inline]
fn compare_atoms(left: &Value, right: &Value) -> Option<Ordering> {
    match (left, right) {
        (Value::Model(left), Value::Model(right)) | (Value::String(left), Value::String(right)) => {
            Some(left.cmp(right))
        }
        (Value::Bool(left), Value::Bool(right)) => Some(left.cmp(right)),
        (Value::Int(left), Value::Int(right)) => Some(left.cmp(right)),
        _ => None,
    }
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        compare_atoms(self, other)
            .unwrap_or_else(|| Comparator::default().compare_collections(self, other))
    }
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_comparison_does_not_repeat_recurring_parts() {
        let constructors: [fn(Value) -> Value; 3] = [
            |it| Value::Tuple([it.clone(), it].into()),
            |it| Value::from_pairs([(it.clone(), it)]),
            |it| Value::create_set([Value::Tuple([it.clone()].into()), it]),
        ];
        for construct in constructors {
            let nest_value = |leaf| (0..24).fold(Value::Int(leaf), |it, _| construct(it));
            let mut comparator = Comparator::default();
            assert!(
                comparator
                    .compare_values(&nest_value(1), &nest_value(1))
                    .is_eq()
            );
            assert!(comparator.visit_count < 1 << 16);
            assert!(nest_value(0) < nest_value(1));
        }
    }
}
