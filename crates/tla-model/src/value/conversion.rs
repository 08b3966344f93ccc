//! Conversion from and to the values of the front end.

use fleetcheck_model::{CancellationToken, announce_allocation};
use fleetcheck_tla::{TREE_SIZE_LIMIT, Value as SourceValue};
use rustc_hash::FxHashMap;

use super::{Kind, Store, Value};
use crate::fault::{Fallible, Fault, grow_stack};

/// A smaller tree is counted again wherever it recurs.
const MIN_CACHED_NODE_COUNT: usize = 8;
/// A copy lets the memory monitor run after this many values.
const COPY_POLL_INTERVAL: usize = 1024;

pub fn import_value(store: &mut Store, value: &SourceValue) -> Value {
    let start = store.stack.len();
    let push_items = |store: &mut Store, items: &[SourceValue]| {
        for item in items {
            let item = grow_stack(|| import_value(store, item));
            store.stack.push(item);
        }
    };
    match value {
        SourceValue::Model(name) => store.create_symbol(Kind::Model, name),
        SourceValue::String(text) => store.create_symbol(Kind::String, text),
        SourceValue::Bool(value) => Value::from_boolean(*value),
        SourceValue::Int(value) => store.create_integer(*value),
        SourceValue::Set(elements) => {
            push_items(store, elements);
            store.finish_sorted_set(start)
        }
        SourceValue::Tuple(items) => {
            push_items(store, items);
            store.finish_sequence(start)
        }
        SourceValue::Function(function) => {
            push_items(store, &function.keys);
            let domain = store.finish_sorted_set(start);
            push_items(store, &function.values);
            store.finish_function(domain, start)
        }
    }
}

/// Fails if one of `values` is deeper than `max_depth`, or too large as a tree, which it can be in
/// little memory if parts recur.
pub fn check_tree_sizes(
    store: &Store,
    values: impl IntoIterator<Item = Value>,
    max_depth: usize,
) -> Fallible<()> {
    /// Also returns the depth.
    fn count_nodes(
        store: &Store,
        value: Value,
        counts: &mut FxHashMap<Value, (usize, usize)>,
    ) -> Option<(usize, usize)> {
        if store.get_kind(value) < Kind::Set {
            return Some((1, 0));
        }
        if let Some(&count) = counts.get(&value) {
            return Some(count);
        }
        let domain = store
            .get_domain(value)
            .ok()
            .filter(|_| !store.is_indexed(value));
        let mut parts = store.get_items(value).iter().chain(&domain);
        let add_part = |(count, depth): (usize, usize), &part| {
            let (part_count, part_depth) = count_nodes(store, part, counts)?;
            Some((count + part_count, depth.max(part_depth + 1)))
                .filter(|it| it.0 <= TREE_SIZE_LIMIT)
        };
        let count = grow_stack(|| parts.try_fold((1, 1), add_part))?;
        counts.extend((count.0 >= MIN_CACHED_NODE_COUNT).then_some((value, count)));
        Some(count)
    }
    let counts = &mut FxHashMap::default();
    let check_size = |value| {
        count_nodes(store, value, counts)
            .filter(|it| it.1 <= max_depth)
            .map(drop)
    };
    values
        .into_iter()
        .try_for_each(check_size)
        .ok_or(Fault::SetSize)
}

/// Returns `value` of `source` as a value of `target`, or `None` once `stop` is cancelled. `copies` has the
/// results of earlier calls.
pub fn copy_value(
    source: &Store,
    target: &mut Store,
    value: Value,
    copies: &mut FxHashMap<Value, Value>,
    stop: &CancellationToken,
) -> Option<Value> {
    if let Some(&copy) = copies.get(&value) {
        return Some(copy);
    }
    if !matches!(source.get_kind(value), Kind::Set | Kind::Function) {
        return Some(import_value(target, &export_value(source, value)));
    }
    let domain = match source.get_domain(value) {
        Ok(domain) => Some(grow_stack(|| {
            copy_value(source, target, domain, copies, stop)
        })?),
        Err(_) => None,
    };
    let start = target.stack.len();
    for &item in source.get_items(value) {
        let item = grow_stack(|| copy_value(source, target, item, copies, stop))?;
        target.stack.push(item);
    }
    announce_allocation(size_of_val(source.get_items(value)));
    if copies.len() == copies.capacity() {
        announce_allocation(2 * copies.capacity() * size_of::<(Value, Value)>());
    }
    if copies.len().is_multiple_of(COPY_POLL_INTERVAL) {
        target.grow_large_table(stop);
    }
    if stop.is_cancelled() {
        return None;
    }
    let copy = match domain {
        Some(domain) => target.finish_function(domain, start),
        None => target.finish_sorted_set(start),
    };
    copies.insert(value, copy);
    Some(copy)
}

pub fn export_value(store: &Store, value: Value) -> SourceValue {
    let export_items = |value| {
        (store.get_items(value).iter()).map(|&item| grow_stack(|| export_value(store, item)))
    };
    if let Ok(integer) = store.get_integer(value) {
        return SourceValue::Int(integer);
    }
    if let Ok(domain) = store.get_domain(value) {
        let keys = export_items(domain).collect();
        return SourceValue::create_function(keys, export_items(value).collect());
    }
    match store.get_kind(value) {
        Kind::Model => SourceValue::Model(store.get_symbol(value).clone()),
        Kind::String => SourceValue::String(store.get_symbol(value).clone()),
        Kind::Set => SourceValue::Set(export_items(value).collect()),
        _ => SourceValue::Bool(value == Value::TRUE),
    }
}
