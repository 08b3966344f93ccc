//! Operators on functions and sequences.

use super::{Kind, Store, Value, sets};
use crate::fault::{Fallible, Fault};

#[inline]
pub fn apply_function(store: &Store, function: Value, key: Value) -> Fallible<Value> {
    let index = store.find_element(store.get_domain(function)?, key);
    Ok(store.get_items(function)[index.ok_or(Fault::Evaluation)?])
}

/// `left @@ right`.
pub fn merge_functions(store: &mut Store, left: Value, right: Value) -> Fallible<Value> {
    let domain = sets::unite_sets(store, store.get_domain(left)?, store.get_domain(right)?)?;
    let start = store.stack.len();
    for index in 0..store.get_items(domain).len() {
        let key = store.get_items(domain)[index];
        let item =
            apply_function(store, left, key).or_else(|_| apply_function(store, right, key))?;
        store.stack.push(item);
    }
    Ok(store.finish_function(domain, start))
}

/// Replaces each model value in the domain of `permutation` by its image.
pub fn permute_value(store: &mut Store, permutation: Value, value: Value) -> Value {
    let start = store.stack.len();
    match store.get_kind(value) {
        Kind::Model => apply_function(store, permutation, value).unwrap_or(value),
        Kind::Set => {
            for index in 0..store.get_items(value).len() {
                let image = permute_value(store, permutation, store.get_items(value)[index]);
                store.stack.push(image);
            }
            store.finish_set(start)
        }
        Kind::Function => {
            let domain = store.get_domain(value).expect("the value is a function");
            let new_domain = permute_value(store, permutation, domain);
            let length = store.get_items(value).len();
            store.stack.resize(start + length, Value::NONE);
            for index in 0..length {
                let key = permute_value(store, permutation, store.get_items(domain)[index]);
                let item = permute_value(store, permutation, store.get_items(value)[index]);
                let new_index = store.find_element(new_domain, key);
                store.stack[start + new_index.expect("the image has the key")] = item;
            }
            store.finish_function(new_domain, start)
        }
        Kind::Boolean | Kind::Integer | Kind::String => value,
    }
}
