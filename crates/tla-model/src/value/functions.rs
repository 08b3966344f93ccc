//! Operators on functions and sequences.

use smallvec::SmallVec;

use super::{Kind, Store, Value, sets};
use crate::fault::{Fallible, grow_stack};

/// `left @@ right`.
pub fn merge_functions(store: &mut Store, left: Value, right: Value) -> Fallible<Value> {
    let domain = sets::unite_sets(store, store.get_domain(left)?, store.get_domain(right)?)?;
    let start = store.stack.len();
    for index in 0..store.get_items(domain).len() {
        let key = store.get_items(domain)[index];
        let item = store
            .apply_function(left, key)
            .or_else(|_| store.apply_function(right, key))?;
        store.stack.push(item);
    }
    Ok(store.finish_function(domain, start))
}

/// Replaces each model value in the domain of `permutation` by its image.
#[inline]
pub fn permute_value(store: &mut Store, permutation: Value, value: Value) -> Value {
    match store.get_kind(value) {
        Kind::Model => store.apply_function(permutation, value).unwrap_or(value),
        Kind::Set | Kind::Function => (store.images.find_image(permutation.0, value.0).map(Value))
            .unwrap_or_else(|| {
                let image = grow_stack(|| permute_items(store, permutation, value));
                store.images.insert_image(permutation.0, value.0, image.0);
                image
            }),
        Kind::Boolean | Kind::Integer | Kind::String => value,
    }
}

#[inline(never)]
fn permute_items(store: &mut Store, permutation: Value, value: Value) -> Value {
    let (start, length) = (store.stack.len(), store.get_items(value).len());
    for index in 0..length {
        let image = permute_value(store, permutation, store.get_items(value)[index]);
        store.stack.push(image);
    }
    let has_same_items = store.stack[start..] == *store.get_items(value);
    let domain = store.get_domain(value).ok();
    if let Some(domain) = domain.filter(|&it| !store.is_indexed(it)) {
        // Permuting a key twice would take exponential time on nested keys.
        let keys: SmallVec<[Value; 16]> = (0..length)
            .map(|index| permute_value(store, permutation, store.get_items(domain)[index]))
            .collect();
        if keys[..] != *store.get_items(domain) {
            let mut pairs: SmallVec<[_; 16]> =
                keys.into_iter().zip(store.stack.drain(start..)).collect();
            pairs.sort_unstable_by(|left, right| store.compare_values(left.0, right.0));
            store.stack.extend(pairs.iter().map(|pair| pair.0));
            let new_domain = store.finish_sorted_set(start);
            store.stack.extend(pairs.iter().map(|pair| pair.1));
            return store.finish_function(new_domain, start);
        }
    }
    match domain {
        _ if has_same_items => {
            store.stack.truncate(start);
            value
        }
        Some(domain) => store.finish_function(domain, start),
        None => store.finish_set(start),
    }
}

/// `entries` are pairs of a key and an item, in the order of the keys.
pub fn create_function(store: &mut Store, entries: &[(Value, Value)]) -> Value {
    let start = store.stack.len();
    store.stack.extend(entries.iter().map(|entry| entry.0));
    let domain = store.finish_sorted_set(start);
    store.stack.extend(entries.iter().map(|entry| entry.1));
    store.finish_function(domain, start)
}

/// As the key of an edit of a sequence, the index after its last one.
pub const END_KEY: Value = Value::NONE;

/// `key :> item @@ function`, or `function` without `key` if `item` is `Value::NONE`. `key` may be [`END_KEY`].
pub fn set_item(store: &mut Store, function: Value, key: Value, item: Value) -> Value {
    let start = store.stack.len();
    let domain = push_edited_items(store, function, key, item);
    store.finish_function(domain, start)
}

/// Starts the lookup of the result of [`set_item`].
pub fn prefetch_edit(store: &mut Store, function: Value, key: Value, item: Value) {
    let start = store.stack.len();
    let domain = push_edited_items(store, function, key, item);
    store.prefetch_function(domain, start);
}

/// Pushes the items of `key :> item @@ function`, and returns its domain.
fn push_edited_items(store: &mut Store, function: Value, key: Value, item: Value) -> Value {
    let mut domain = store.get_domain(function).expect("the value is a function");
    let (start, length) = (store.stack.len(), store.get_items(function).len());
    store.push_items(function, 0..length);
    if key == END_KEY {
        store.stack.push(item);
        domain = store.get_index_set(length + 1);
    } else if item == Value::NONE {
        if let Some(index) = store.find_element(domain, key) {
            store.stack.remove(start + index);
            domain = sets::select_elements(store, domain, |_, other| other != key);
        }
    } else if let Some(index) = store.find_element(domain, key) {
        store.stack[start + index] = item;
    } else if store.is_indexed(domain) && store.get_integer(key) == Ok(length as i32 + 1) {
        store.stack.push(item);
        domain = store.get_index_set(length + 1);
    } else {
        let index = (store.get_items(domain))
            .partition_point(|&other| store.compare_values(other, key).is_lt());
        store.stack.insert(start + index, item);
        store.push_items(domain, 0..length);
        store.stack.insert(start + length + 1 + index, key);
        domain = store.finish_sorted_set(start + length + 1);
    }
    domain
}
