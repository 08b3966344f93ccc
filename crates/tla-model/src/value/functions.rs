//! Operators on functions and sequences.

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
pub fn permute_value(store: &mut Store, permutation: Value, value: Value) -> Value {
    let start = store.stack.len();
    grow_stack(|| match store.get_kind(value) {
        Kind::Model => store.apply_function(permutation, value).unwrap_or(value),
        Kind::Set => {
            for index in 0..store.get_items(value).len() {
                let image = permute_value(store, permutation, store.get_items(value)[index]);
                store.stack.push(image);
            }
            store.finish_set(start)
        }
        Kind::Function => {
            let domain = store.get_domain(value).expect("the value is a function");
            let length = store.get_items(value).len();
            // Permuting a key twice would take exponential time on nested keys.
            let keys: smallvec::SmallVec<[Value; 8]> = (0..length)
                .map(|index| permute_value(store, permutation, store.get_items(domain)[index]))
                .collect();
            store.stack.extend_from_slice(&keys);
            let new_domain = store.finish_set(start);
            store.stack.resize(start + length, Value::NONE);
            for (index, key) in keys.into_iter().enumerate() {
                let item = permute_value(store, permutation, store.get_items(value)[index]);
                let new_index = store.find_element(new_domain, key);
                store.stack[start + new_index.expect("the image has the key")] = item;
            }
            store.finish_function(new_domain, start)
        }
        Kind::Boolean | Kind::Integer | Kind::String => value,
    })
}

/// `key :> item @@ function`.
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
    if let Some(index) = store.find_element(domain, key) {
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
