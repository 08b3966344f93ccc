//! Operations on [bags](crate::layout::BagMap), and on their [edits](super::edits::Edit).

use std::sync::Arc;

use smallvec::SmallVec;

use super::StateReader;
use super::cells::find_bag_cells;
use super::edits::{find_edit, find_keys, list_edits, read_projection};
use crate::fault::{Fallible, Fault, require};
use crate::layout::{BAG_SCALAR_COUNT, BagMap, Bits, Layout, ShapeKind, get_keys, list_bits};
use crate::memo::{INCOMPARABLE_KEY, Query, StepBuilder, Update};
use crate::planted::PlantedFault;
use crate::value::functions::create_function;
use crate::value::{Value, sets};

/// Returns the shape of `value` if it is a bag part.
#[inline]
pub fn find_bag_part(reader: &StateReader, value: Value) -> Option<usize> {
    let shapes = &reader.get_layout().shapes;
    (value.to_part()).filter(|&shape| matches!(shapes[shape].kind, ShapeKind::Bag { .. }))
}

/// Returns the shape of the bag part of which `value` is an edit, or which it is.
#[inline]
pub fn find_bag(reader: &StateReader, value: Value) -> Option<usize> {
    find_bag_part(reader, remove_edits(reader, value))
}

#[inline]
fn remove_edits(reader: &StateReader, mut value: Value) -> Value {
    while let Some(edit) = find_edit(reader, value) {
        value = edit.base;
    }
    value
}

/// Whether `value` is a bag with flags or with cells, or an edit of one.
#[inline]
pub fn is_bag(reader: &StateReader, value: Value) -> bool {
    let base = remove_edits(reader, value);
    find_bag_part(reader, base).is_some() || find_bag_cells(reader, base).is_some()
}

/// Returns the bag whose domain the lazy `set` is.
#[inline]
pub fn find_key_bag(reader: &StateReader, set: Value) -> Option<Value> {
    find_keys(reader, set).filter(|&function| is_bag(reader, function))
}

/// Returns the shape of the bag part whose domain `set` is, if the current path has not read it.
#[inline]
pub fn find_unread_keys(reader: &StateReader, set: Value) -> Option<usize> {
    find_bag_part(reader, find_keys(reader, set)?)
        .filter(|&shape| reader.recorder.is_recording() && reader.find_forced_part(shape).is_none())
}

#[inline]
pub fn get_map(layout: &Layout, shape: usize) -> &Arc<BagMap> {
    match &layout.shapes[shape].kind {
        ShapeKind::Bag { map, .. } => map,
        _ => unreachable!("shape {shape} is a bag"),
    }
}

/// Tells the current branch of a fork over the keys of `shape` that `flag` is set.
pub fn assume_flag(reader: &mut StateReader, shape: usize, flag: usize) {
    let (key, count) = get_map(reader.get_layout(), shape).entries[flag];
    add_known_count(reader, shape, key, count);
}

/// Reads the count of `key` if the remainder of `shape` has it. At the start of the branch of that key, a fork answers
/// this query itself. A later read would put the whole remainder into the key of a table.
pub fn read_other_count(reader: &mut StateReader, shape: usize, key: Value) -> Fallible<()> {
    if get_map(reader.get_layout(), shape)
        .find_key_flags(key)
        .is_none()
    {
        read_projection(reader, shape - 1, key)?;
    }
    Ok(())
}

fn add_known_count(reader: &mut StateReader, shape: usize, key: Value, count: Value) {
    find_known_count(reader, shape, key);
    let stamp = reader.recorder.get_path_stamp();
    reader.known_counts.push((shape, key, count, stamp));
}

fn find_known_count(reader: &mut StateReader, shape: usize, key: Value) -> Option<Value> {
    let (counts, recorder) = (&mut reader.known_counts, &reader.recorder);
    // The entries of the branches that have ended are the last ones.
    while counts.pop_if(|it| !recorder.is_active(it.3)).is_some() {}
    let mut entries = counts.iter().rev();
    Some(entries.find(|it| (it.0, it.1) == (shape, key))?.2)
}

/// Returns the count of `key` in the part `shape`, or `Value::NONE`. Fails if `key` is incomparable with
/// one of its keys.
pub fn read_count(reader: &mut StateReader, shape: usize, key: Value) -> Fallible<Value> {
    if let Some(count) = find_known_count(reader, shape, key) {
        return Ok(count);
    }
    let (map, store) = (
        get_map(reader.get_layout(), shape),
        &reader.inputs.codec.store,
    );
    let count = if let Some(flags) = map.find_key_flags(key) {
        match read_flags(reader, shape, flags)? {
            Some(flag) => get_map(reader.get_layout(), shape).entries[flag].1,
            None if PlantedFault::IgnoredRareCount.is_planted() => Value::NONE,
            None => read_scalar(reader, shape - BAG_SCALAR_COUNT, key)?,
        }
    } else if sets::check_absent(store, key, map.keys).is_ok() {
        read_scalar(reader, shape - 1, key)?
    } else {
        let bag = reader.force_value(Value::from_part(shape))?;
        let store = reader.get_store();
        sets::check_absent(store, key, store.get_domain(bag)?)?;
        Value::NONE
    };
    add_known_count(reader, shape, key, count);
    Ok(count)
}

/// Fails if `key` is incomparable with a key of the part `shape`.
pub fn check_key(reader: &mut StateReader, shape: usize, key: Value) -> Fallible<()> {
    match get_map(reader.get_layout(), shape).find_key_flags(key) {
        Some(_) => Ok(()),
        None => read_count(reader, shape, key).map(drop),
    }
}

fn read_scalar(reader: &mut StateReader, shape: usize, key: Value) -> Fallible<Value> {
    if !reader.get_layout().is_open {
        return Ok(Value::NONE);
    }
    let count = read_projection(reader, shape, key)?;
    require(count != INCOMPARABLE_KEY).map(|()| count)
}

/// Returns the first of `flags` that is set.
fn read_flags(
    reader: &mut StateReader,
    shape: usize,
    mut flags: std::ops::Range<usize>,
) -> Fallible<Option<usize>> {
    while !flags.is_empty() {
        let layout = reader.get_layout();
        let first = layout.slots[layout.shapes[shape].slots.start + flags.start].bits;
        let max_width = if reader.reads_single_slots {
            1
        } else {
            64 - first.shift
        };
        let width = max_width.min(flags.len() as u32);
        let bits = Bits { width, ..first };
        reader.record_query(Query::Code(bits, u32::MAX))?;
        if let Some(bit) = list_bits(bits.read_code(&reader.inputs.words)).next() {
            return Ok(Some(flags.start + bit));
        }
        flags.start += width as usize;
    }
    Ok(None)
}

pub(super) fn force_part(reader: &mut StateReader, shape: usize) -> Fallible<Value> {
    if reader.reads_single_slots {
        for flag in 0..get_map(reader.get_layout(), shape).entries.len() {
            read_flags(reader, shape, flag..flag + 1)?;
        }
    } else {
        reader.record_query(Query::Bag(shape))?;
    }
    let (inputs, map) = (&reader.inputs, get_map(reader.get_layout(), shape));
    let mut entries: SmallVec<[_; 32]> = inputs
        .list_flags(shape)
        .map(|flag| map.entries[flag])
        .collect();
    let last_slot = reader.get_layout().shapes[shape].slots.end - 1;
    let scalars = [last_slot - 1, last_slot].map(|slot| inputs.get_value(slot));
    let store = reader.get_store();
    for scalar in scalars {
        for (&key, &count) in get_keys(store, scalar).iter().zip(store.get_items(scalar)) {
            let index = entries.partition_point(|it| store.compare_values(it.0, key).is_lt());
            entries.insert(index, (key, count));
        }
    }
    Ok(create_function(store, &entries))
}

/// Returns the sum of the counts of `bag` if `is_weighted`, and otherwise the number of its keys. Returns `None`
/// if no query can tell, as for a count that is not positive.
pub fn measure_bag(
    reader: &mut StateReader,
    bag: Value,
    is_weighted: bool,
) -> Fallible<Option<u32>> {
    let Some(shape) = find_bag(reader, bag) else {
        return match find_bag_cells(reader, bag) {
            Some(cells) if is_weighted => cells.sum_items(reader),
            _ => Ok(None),
        };
    };
    if is_weighted && !has_positive_counts(reader, bag) {
        return Ok(None);
    }
    reader.record_query(Query::BagSize(shape, is_weighted))?;
    let mut size = reader.inputs.measure_bag(shape, is_weighted).map(i64::from);
    let Some(changes) = read_changes(reader, shape, bag)? else {
        return Ok(None);
    };
    for (_, old, new) in changes {
        let get_weight = |count| match count {
            Value::NONE => Ok(0),
            _ if is_weighted => reader.inputs.codec.store.get_integer(count).map(i64::from),
            _ => Ok(1),
        };
        let difference = get_weight(new)? - get_weight(old)?;
        size = size.map(|size| size + difference);
    }
    Ok(size
        .and_then(|size| u16::try_from(size).ok())
        .map(u32::from))
}

/// Returns true only if each count of `bag` is a positive integer.
pub fn has_positive_counts(reader: &StateReader, bag: Value) -> bool {
    let store = &reader.inputs.codec.store;
    let is_positive =
        |count| count == Value::NONE || store.get_integer(count).is_ok_and(|it| it > 0);
    let cells = find_bag_cells(reader, remove_edits(reader, bag));
    (find_bag(reader, bag).is_some_and(|shape| get_map(reader.get_layout(), shape).is_positive)
        || cells.is_some_and(|it| it.has_positive_items(reader)))
        && list_edits(reader, bag).iter().all(|it| is_positive(it.1))
}

/// Adds the writes that give the part `shape` the `value`, which is not lazy, to `step`.
pub(super) fn record_value(
    reader: &mut StateReader,
    layout: &Layout,
    shape: usize,
    value: Value,
    step: &mut StepBuilder,
) -> Fallible<()> {
    let codec = &mut reader.inputs.codec;
    let (flags, scalars) = get_map(layout, shape).split_value(&mut codec.store, value)?;
    (layout.shapes[shape].kind.get_runs().iter()).for_each(|run| step.set_bits(run.bits, 0));
    for flag in flags {
        step.set_code(layout, layout.shapes[shape].slots.start + flag, 1);
    }
    for (scalar, shape) in scalars.into_iter().zip(shape - BAG_SCALAR_COUNT..) {
        codec.split_value(layout, shape, scalar, &mut |slot, code| {
            step.set_code(layout, slot, code)
        })?;
    }
    Ok(())
}

/// A key, and its old and its new count.
type Changes = SmallVec<[(Value, Value, Value); 4]>;

/// Lists how `bag` differs from the part `shape`. Returns `None` if a new key is incomparable with a removed one.
fn read_changes(reader: &mut StateReader, shape: usize, bag: Value) -> Fallible<Option<Changes>> {
    let mut changes = Changes::new();
    for (key, new) in list_edits(reader, bag) {
        match read_count(reader, shape, key) {
            Err(Fault::Evaluation) => return Ok(None),
            old => changes.push((key, old?, new)),
        }
    }
    changes.retain(|change| change.1 != change.2);
    Ok(Some(changes))
}

/// Returns whether `left` equals `right`, if both are edits of one bag part and their edited keys decide that without an error.
pub(super) fn compare_edits(
    reader: &mut StateReader,
    left: Value,
    right: Value,
) -> Fallible<Option<bool>> {
    let Some(shape) = find_bag(reader, left).filter(|&it| find_bag(reader, right) == Some(it))
    else {
        return Ok(None);
    };
    let (Some(left), Some(right)) = (
        read_changes(reader, shape, left)?,
        read_changes(reader, shape, right)?,
    ) else {
        return Ok(None);
    };
    let list_differences = |changes: &Changes, others: &Changes| -> Changes {
        let changes = changes.iter().copied();
        changes.filter(|change| !others.contains(change)).collect()
    };
    let differences = [
        list_differences(&left, &right),
        list_differences(&right, &left),
    ];
    let count_added_keys = |changes: &Changes| -> i32 {
        let is_present = |count| i32::from(count != Value::NONE);
        (changes.iter().map(|it| is_present(it.2) - is_present(it.1))).sum()
    };
    // Functions of different sizes are comparable, and so are those with one domain that differ only in integers.
    let store = &reader.inputs.codec.store;
    let is_integer = |count| count != Value::NONE && store.get_integer(count).is_ok();
    let is_comparable = count_added_keys(&differences[0]) != count_added_keys(&differences[1])
        || (differences.iter().flatten()).all(|it| is_integer(it.1) && is_integer(it.2));
    let compared_count = 2 - usize::from(PlantedFault::UncomparedEdits.is_planted());
    Ok(is_comparable.then(|| differences[..compared_count].iter().all(|it| it.is_empty())))
}

/// Adds the writes of the edits in `bag`, which are those of the part `shape`, to `step`. Returns false, and adds
/// nothing, if `bag` must be written as a whole.
pub(super) fn record_edits(
    reader: &mut StateReader,
    layout: &Layout,
    shape: usize,
    bag: Value,
    step: &mut StepBuilder,
) -> Fallible<bool> {
    let (map, slots) = (get_map(layout, shape), &layout.shapes[shape].slots);
    let Some(changes) = read_changes(reader, shape, bag)? else {
        return Ok(false);
    };
    for (key, old, new) in changes {
        if new != Value::NONE && !map.accepts_entry(reader.get_store(), key, new) {
            return Err(Fault::Overflow);
        }
        let [old_scalar, new_scalar] = [(old, 0), (new, 1)].map(|(count, code)| {
            let flag = map.find_flag(key, count);
            (flag.into_iter()).for_each(|flag| step.set_code(layout, slots.start + flag, code));
            flag.map_or(count, |_| Value::NONE)
        });
        if old_scalar != new_scalar {
            layout.is_open.then_some(()).ok_or(Fault::Overflow)?;
            let slot = slots.end - 1 - usize::from(map.find_key_flags(key).is_some());
            step.add_update(slot, Update::Item(key, new_scalar));
        }
    }
    Ok(true)
}
