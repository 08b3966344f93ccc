//! The edits, domains and single items of a function, on which [projections](super::projection), bags and cells build.

use smallvec::SmallVec;

use super::{LazyValue, StateReader};
use crate::fault::Fallible;
use crate::memo::Query;
use crate::value::Value;

/// `key :> item @@ base`, where `base` is a scalar part, a bag part or another edit. An edit of a bag removes
/// `key` if `item` is `Value::NONE`. An edit with [`END_KEY`](crate::value::functions::END_KEY) appends `item` to a sequence whose length is not read.
#[derive(Clone, Copy)]
pub struct Edit {
    pub base: Value,
    pub key: Value,
    pub item: Value,
}

/// Distinct keys, each with its count or `Value::NONE`.
pub type Entries = SmallVec<[(Value, Value); 4]>;

#[inline]
pub fn find_edit(reader: &StateReader, value: Value) -> Option<Edit> {
    match reader.lazy_values[value.to_lazy_value()?] {
        LazyValue::Edit(edit) => Some(edit),
        _ => None,
    }
}

/// Returns the function whose domain the lazy `value` is.
#[inline]
pub fn find_keys(reader: &StateReader, value: Value) -> Option<Value> {
    match reader.lazy_values[value.to_lazy_value()?] {
        LazyValue::Keys(function) => Some(function),
        _ => None,
    }
}

/// Lists the last edit of each key of `bag`.
pub fn list_edits(reader: &StateReader, mut bag: Value) -> Entries {
    let mut entries = Entries::new();
    while let Some(edit) = find_edit(reader, bag) {
        if entries.iter().all(|entry| entry.0 != edit.key) {
            entries.push((edit.key, edit.item));
        }
        bag = edit.base;
    }
    entries
}

pub(super) fn read_projection(
    reader: &mut StateReader,
    shape: usize,
    key: Value,
) -> Fallible<Value> {
    let slot = reader.get_layout().shapes[shape].slots.start;
    // The entries of the branches that have ended are the last ones.
    while (reader
        .projections
        .pop_if(|entry| !reader.recorder.is_active(entry.2)))
    .is_some()
    {}
    if !reader
        .projections
        .iter()
        .any(|entry| (entry.0, entry.1) == (slot, key))
    {
        reader.record_query(Query::Projection(slot, key))?;
        reader
            .projections
            .push((slot, key, reader.recorder.get_path_stamp()));
    }
    reader.inputs.project_slot(slot, key)
}
