//! Finds the type conflicts that a comparison does not reach, because it ends at an earlier difference.
//!
//! A permutation of model values reorders the elements of a set and the keys of a function, so the
//! same comparison may reach such a conflict in another state of the orbit.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use smallvec::SmallVec;

use super::{Kind, Store, Value};
use crate::fault::{Fallible, Fault, grow_stack};

type Values = SmallVec<[Value; 8]>;

/// While `is_enabled`, a comparison fails if it may fail after a permutation.
#[derive(Default)]
pub struct StrictMode {
    pub is_enabled: bool,
    /// It is atomic only so that a comparison needs no exclusive borrow.
    has_failed: AtomicBool,
}

impl Clone for StrictMode {
    fn clone(&self) -> Self {
        Self {
            is_enabled: self.is_enabled,
            has_failed: self.has_failed().into(),
        }
    }
}

impl StrictMode {
    /// Whether a comparison has failed that may succeed in TLC's order. Caches may hold that failure.
    #[inline]
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    pub fn record_failure(&self) {
        self.has_failed.store(true, Relaxed);
    }
}

impl Store {
    /// Fails if two of `values` may be incomparable after a permutation.
    pub fn check_masked_conflicts(&self, values: impl IntoIterator<Item = Value>) -> Fallible<()> {
        if !self.has_conflict(values.into_iter().collect()) {
            return Ok(());
        }
        self.strict_mode.record_failure();
        Err(Fault::Evaluation)
    }

    /// Whether [`Self::check_masked_conflicts`] fails on `values`.
    pub fn has_masked_conflict(&self, values: &[Value]) -> bool {
        self.has_conflict(values.into())
    }

    /// Whether a permutation may reorder the elements of `set`.
    pub fn is_reorderable(&self, set: Value) -> bool {
        self.get_items(set).len() > 1 && self.has_model_value(set)
    }

    fn has_model_value(&self, value: Value) -> bool {
        match self.get_kind(value) {
            Kind::Model => true,
            Kind::Set | Kind::Function => grow_stack(|| {
                let items = self.get_items(value).iter().copied();
                (items.chain(self.get_domain(value))).any(|it| self.has_model_value(it))
            }),
            _ => false,
        }
    }

    fn has_conflict(&self, mut values: Values) -> bool {
        values.retain(|value| self.get_type(*value).is_some());
        values.sort_unstable();
        values.dedup();
        let [first, _, ..] = values[..] else {
            return false;
        };
        if (values.iter()).any(|&it| self.get_type(it) != self.get_type(first)) {
            return true;
        }
        if self.get_kind(first) < Kind::Set {
            return false;
        }
        // Sizes and domains are compared before items, in every order.
        let get_shape = |&it: &Value| (self.get_items(it).len(), self.get_domain(it).ok());
        values.sort_unstable_by_key(get_shape);
        let mut groups = values.chunk_by_mut(|left, right| get_shape(left).0 == get_shape(right).0);
        grow_stack(|| {
            groups.any(|group| match self.get_kind(first) {
                _ if group.len() == 1 => false,
                Kind::Set => self.has_element_conflict(group),
                _ => {
                    let domains = group.iter().flat_map(|&it| self.get_domain(it));
                    self.has_conflict(domains.collect())
                        || (group.chunk_by_mut(|left, right| get_shape(left) == get_shape(right)))
                            .any(|functions| self.has_item_conflict(functions))
                }
            })
        })
    }

    /// `sets` have equal sizes.
    fn has_element_conflict(&self, sets: &mut [Value]) -> bool {
        if !sets.iter().any(|&set| self.is_reorderable(set)) {
            return self.has_ordered_conflict(sets, 0);
        }
        let elements = sets.iter().flat_map(|&set| self.get_items(set));
        self.has_conflict(elements.copied().collect())
    }

    /// `functions` have equal domains.
    fn has_item_conflict(&self, functions: &mut [Value]) -> bool {
        let domain = self.get_domain(functions[0]).expect("it is a function");
        match functions.len() > 1 && self.is_reorderable(domain) {
            true => (0..self.get_items(domain).len())
                .any(|index| self.has_conflict(self.list_items_at(functions, index))),
            false => self.has_ordered_conflict(functions, 0),
        }
    }

    /// The items of `values` are equal before `start`, and are compared in the order of their indexes.
    fn has_ordered_conflict(&self, values: &mut [Value], start: usize) -> bool {
        let get_item = |value: &Value, index: usize| self.get_items(*value)[index];
        let is_different = |&index: &usize| {
            (values.iter()).any(|it| get_item(it, index) != get_item(&values[0], index))
        };
        let mut indexes = start..self.get_items(values[0]).len();
        let Some(index) = (values.len() > 1)
            .then(|| indexes.find(is_different))
            .flatten()
        else {
            return false;
        };
        values.sort_unstable_by_key(|it| get_item(it, index));
        self.has_conflict(self.list_items_at(values, index))
            || (values.chunk_by_mut(|left, right| get_item(left, index) == get_item(right, index)))
                .any(|group| grow_stack(|| self.has_ordered_conflict(group, index + 1)))
    }

    fn list_items_at(&self, values: &[Value], index: usize) -> Values {
        values.iter().map(|&it| self.get_items(it)[index]).collect()
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use fleetcheck_tla::SymbolTable;
    use itertools::Itertools;

    use super::super::{functions::permute_value, sets};
    use super::*;

    /// Values with one `shape_seed` have the same nesting. Few of their atoms are strings.
    fn generate_value(store: &mut Store, nodes: Value, shape_seed: u64, random: &mut Rng) -> Value {
        let start = store.stack.len();
        if shape_seed < 4 {
            return match random.usize(0..12) {
                0 => store.create_symbol(Kind::String, &SymbolTable::default().get_symbol("x")),
                choice @ 1..4 => store.get_items(nodes)[choice - 1],
                choice => store.create_integer(choice as i32 % 2),
            };
        }
        for _ in 0..2 + usize::from(shape_seed.is_multiple_of(4)) {
            let item = generate_value(store, nodes, shape_seed / 4, random);
            store.stack.push(item);
        }
        match shape_seed % 4 {
            0 => store.finish_function(nodes, start),
            1 => store.finish_set(start),
            _ => store.finish_sequence(start),
        }
    }

    fn check_set(store: &mut Store, values: &[Value]) -> Fallible<Value> {
        store.stack.extend(values);
        sets::finish_checked_set(store, 0)
    }

    #[test]
    fn a_strict_comparison_fails_if_that_of_an_image_does() {
        let (store, random) = (&mut Store::default(), &mut Rng::with_seed(0));
        let symbols = SymbolTable::default();
        let names =
            ["a", "b", "c"].map(|it| store.create_symbol(Kind::Model, &symbols.get_symbol(it)));
        let nodes = check_set(store, &names).unwrap();
        let permutations = Vec::from_iter(names.into_iter().permutations(3).map(|images| {
            store.stack.extend(images);
            store.finish_function(nodes, 0)
        }));
        let run_operators = |store: &mut Store, values: &[Value]| {
            let set = check_set(store, &values[1..]);
            [
                store.test_equality(values[0], values[1]).is_ok(),
                set.is_ok(),
                set.is_ok_and(|set| sets::test_membership(store, values[0], set).is_ok()),
            ]
        };
        let mut masked_counts = [0; 3];
        for _ in 0..20_000 {
            let (store, shape_seed) = (&mut store.clone(), random.u64(4..128));
            let values = [(); 4].map(|()| generate_value(store, nodes, shape_seed, random));
            let results = Vec::from_iter(permutations.iter().map(|&permutation| {
                let images = values.map(|it| permute_value(store, permutation, it));
                run_operators(store, &images)
            }));
            // A strict evaluation has checked each set that it has built.
            store.enable_strict_mode();
            let mut pending = values.to_vec();
            let mut has_invalid_part = false;
            while let Some(value) = pending.pop() {
                if store.get_kind(value) == Kind::Set {
                    has_invalid_part |= store.check_sorted_values(store.get_items(value)).is_err();
                }
                if store.get_kind(value) >= Kind::Set {
                    pending.extend(store.get_items(value));
                }
            }
            if has_invalid_part {
                continue;
            }
            for (index, is_ok) in run_operators(store, &values).into_iter().enumerate() {
                let is_always_ok = results.iter().all(|it| it[index]);
                assert!(
                    !is_ok || is_always_ok,
                    "operator {index}, shape {shape_seed}"
                );
                assert!(is_ok || !results[0][index] || store.strict_mode.has_failed());
                masked_counts[index] += usize::from(results[0][index] && !is_always_ok);
            }
        }
        assert!(
            masked_counts.iter().all(|&it| it > 100),
            "{masked_counts:?}"
        );
    }
}
