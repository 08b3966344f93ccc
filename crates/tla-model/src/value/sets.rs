//! Operators that test or build finite sets.

use fleetcheck_model::CancellationToken;
use itertools::Itertools;

use super::{Store, Value};
use crate::fault::{Fallible, Fault, MAX_SET_SIZE};

/// The number of built elements between two checks of the load of the store's table.
const GROWTH_INTERVAL: usize = 1 << 12;

fn check_size(size: Option<usize>) -> Fallible<usize> {
    size.filter(|&size| size <= MAX_SET_SIZE)
        .ok_or(Fault::SetSize)
}

/// Runs before each element of a set that may take seconds to build.
#[inline]
fn poll_stop(store: &mut Store, stop: &CancellationToken) -> Fallible<()> {
    if store.stack.len().is_multiple_of(GROWTH_INTERVAL) {
        store.grow_large_table(stop);
    }
    match stop.is_cancelled() {
        true => Err(Fault::Stopped),
        false => Ok(()),
    }
}

/// Fails if `element` is incomparable with an element of `set`.
#[inline]
pub fn test_membership(store: &Store, element: Value, set: Value) -> Fallible<bool> {
    store.get_elements(set)?;
    Ok(store.find_element(set, element).is_some()
        || check_absent(store, element, set).map(|()| false)?)
}

/// Fails if `element`, which is not in `set`, is incomparable with an element of `set`.
pub fn check_absent(store: &Store, element: Value, set: Value) -> Fallible<()> {
    store.comparable_pairs.check_pair(element, set, || {
        let elements = store.get_items(set);
        let index = elements.partition_point(|&other| store.compare_values(other, element).is_lt());
        check_insertion(store, element, elements, index)
    })
}

fn check_insertion(
    store: &Store,
    element: Value,
    elements: &[Value],
    index: usize,
) -> Fallible<()> {
    store.check_neighbors(element, elements[..index].iter().rev())?;
    store.check_neighbors(element, &elements[index..])
}

/// Fails if an element of `left` is incomparable with one of `right`.
pub fn check_sets(store: &Store, left: Value, right: Value) -> Fallible<()> {
    let (elements, mut index) = (store.get_elements(right)?, 0);
    for &element in store.get_elements(left)? {
        if elements.get(index) != Some(&element) {
            index +=
                elements[index..].partition_point(|&it| store.compare_values(it, element).is_lt());
        }
        match elements.get(index) == Some(&element) {
            true => index += 1,
            false => check_insertion(store, element, elements, index)?,
        }
    }
    Ok(())
}

/// Like [`Store::finish_set`], but fails if two of the items are incomparable.
pub fn finish_checked_set(store: &mut Store, start: usize) -> Fallible<Value> {
    let set = store.finish_set(start);
    store.comparable_pairs.check_pair(Value::NONE, set, || {
        store.check_sorted_values(store.get_items(set))
    })?;
    Ok(set)
}

pub fn create_singleton(store: &mut Store, element: Value) -> Value {
    store.stack.push(element);
    store.finish_sorted_set(store.stack.len() - 1)
}

pub fn unite_sets(store: &mut Store, left: Value, right: Value) -> Fallible<Value> {
    let left_length = store.get_elements(left)?.len();
    let right_length = store.get_elements(right)?.len();
    if left == right || right_length == 0 {
        return Ok(left);
    }
    if left_length == 0 {
        return Ok(right);
    }
    let start = store.stack.len();
    let mut left_index = 0;
    for right_index in 0..right_length {
        let element = store.get_items(right)[right_index];
        let remaining = &store.get_items(left)[left_index..];
        if let Err(smaller_count) =
            remaining.binary_search_by(|&other| store.compare_values(other, element))
        {
            check_insertion(
                store,
                element,
                store.get_items(left),
                left_index + smaller_count,
            )?;
            store.push_items(left, left_index..left_index + smaller_count);
            left_index += smaller_count;
            store.stack.push(element);
        }
    }
    store.push_items(left, left_index..left_length);
    Ok(store.finish_sorted_set(start))
}

/// Returns the intersection if `is_kept`, and otherwise the difference.
pub fn restrict_set(
    store: &mut Store,
    left: Value,
    right: Value,
    is_kept: bool,
) -> Fallible<Value> {
    check_sets(store, left, right)?;
    Ok(select_elements(store, left, |store, element| {
        store.find_element(right, element).is_some() == is_kept
    }))
}

/// `UNION sets`.
pub fn flatten_sets(store: &mut Store, sets: Value) -> Fallible<Value> {
    let start = store.stack.len();
    for index in 0..store.get_elements(sets)?.len() {
        let set = store.get_items(sets)[index];
        store.push_items(set, 0..store.get_elements(set)?.len());
    }
    finish_checked_set(store, start)
}

pub fn create_range(store: &mut Store, low: i32, high: i32) -> Fallible<Value> {
    let size = check_size(Some((i64::from(high) - i64::from(low) + 1).max(0) as usize))?;
    if low == 1 {
        return Ok(store.get_index_set(size));
    }
    let start = store.stack.len();
    for integer in low..=high {
        let element = store.create_integer(integer);
        store.stack.push(element);
    }
    Ok(store.finish_sorted_set(start))
}

pub fn create_power_set(
    store: &mut Store,
    set: Value,
    stop: &CancellationToken,
) -> Fallible<Value> {
    let elements = store.get_elements(set)?.to_vec();
    check_size(1usize.checked_shl(elements.len() as u32))?;
    let start = store.stack.len();
    for subset in elements.into_iter().powerset() {
        poll_stop(store, stop)?;
        let subset_start = store.stack.len();
        store.stack.extend(subset);
        let subset = store.finish_sorted_set(subset_start);
        store.stack.push(subset);
    }
    Ok(store.finish_sorted_set(start))
}

/// Returns the functions on `domain` whose item at each index is an element of that factor.
pub fn create_product(
    store: &mut Store,
    domain: Value,
    factors: &[Value],
    stop: &CancellationToken,
) -> Fallible<Value> {
    let mut size = Some(1usize);
    for &factor in factors {
        let length = store.get_elements(factor)?.len();
        if length == 0 {
            return Ok(Value::EMPTY_SET);
        }
        size = size.and_then(|size| size.checked_mul(length));
    }
    let start = store.stack.len();
    for mut number in 0..check_size(size)? {
        poll_stop(store, stop)?;
        let function_start = store.stack.len();
        for &factor in factors.iter().rev() {
            let elements = store.get_items(factor);
            let item = elements[number % elements.len()];
            number /= elements.len();
            store.stack.push(item);
        }
        store.stack[function_start..].reverse();
        let function = store.finish_function(domain, function_start);
        store.stack.push(function);
    }
    Ok(store.finish_sorted_set(start))
}

/// Returns the elements of `set` that satisfy `is_kept`.
pub fn select_elements(
    store: &mut Store,
    set: Value,
    is_kept: impl Fn(&Store, Value) -> bool,
) -> Value {
    let start = store.stack.len();
    for index in 0..store.get_items(set).len() {
        if is_kept(store, store.get_items(set)[index]) {
            store.push_items(set, index..index + 1);
        }
    }
    store.finish_sorted_set(start)
}

/// Returns `(set \ removed) \cup added`.
pub fn update_set(store: &mut Store, set: Value, added: Value, removed: Value) -> Value {
    if added == Value::EMPTY_SET && removed == Value::EMPTY_SET {
        return set;
    }
    let start = store.stack.len();
    for index in 0..store.get_items(set).len() {
        if store
            .find_element(removed, store.get_items(set)[index])
            .is_none()
        {
            store.push_items(set, index..index + 1);
        }
    }
    for index in 0..store.get_items(added).len() {
        let element = store.get_items(added)[index];
        let found =
            store.stack[start..].binary_search_by(|&other| store.compare_values(other, element));
        if let Err(index) = found {
            store.stack.insert(start + index, element);
        }
    }
    store.finish_sorted_set(start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stop_flag_ends_the_construction_of_a_set() {
        let (store, stop) = (&mut Store::default(), &CancellationToken::default());
        stop.cancel();
        let set = store.get_index_set(3);
        assert_eq!(create_power_set(store, set, stop), Err(Fault::Stopped));
        assert_eq!(
            create_product(store, set, &[set; 3], stop),
            Err(Fault::Stopped)
        );
    }
}
