//! Equality of lazy values.

use std::ops::Range;

use super::cells::find_cells;
use super::sets::{self, SetPart};
use super::{StateReader, bags, test_value};
use crate::fault::{Fallible, Fault};
use crate::memo::Query;
use crate::value::sets::update_set;
use crate::value::{Kind, Value};

pub fn test_equality(reader: &mut StateReader, left: Value, right: Value) -> Fallible<bool> {
    if left == right {
        return Ok(true);
    }
    if !left.is_lazy() {
        return match right.is_lazy() {
            true => test_equality(reader, right, left),
            false => reader.get_store().test_equality(left, right),
        };
    }
    let shape_count = reader.get_layout().count_shapes();
    if let (Some(left), Some(right)) = (left.to_part(), right.to_part())
        && left.abs_diff(right) == shape_count
    {
        let slots = reader.get_layout().shapes[left.min(right)].slots.clone();
        if let Some(is_unchanged) = compare_slots(reader, slots)? {
            return Ok(is_unchanged);
        }
    }
    if let Some(cells) = find_cells(reader, left)
        && let Some(is_equal) = cells.test_equality(reader, right)?
    {
        return Ok(is_equal);
    }
    if let Some(is_equal) = bags::compare_edits(reader, left, right)? {
        return Ok(is_equal);
    }
    if let Some(domain) = reader.find_domain(left)
        && reader.find_domain(right) == Some(domain)
    {
        return test_items(reader, [left, right], domain);
    }
    if let Some(successor) = sets::find_set_part(reader, left).filter(|set| !set.is_updated())
        && let Some(update) = sets::find_set_part(reader, right)
        && successor.shape == update.shape + shape_count
        && is_update_comparable(reader, successor, update)?
    {
        return test_update(reader, update);
    }
    let right = reader.force_value(right)?;
    if has_other_size(reader, left, right)? {
        return Ok(false);
    }
    match sets::find_set_part(reader, left).filter(|set| !set.is_updated()) {
        Some(set)
            if reader.get_store().get_kind(right) == Kind::Set
                && (set.universe == Value::EMPTY_SET
                    || sets::are_comparable(reader, set, right)?) =>
        {
            match_set(reader, set, right)
        }
        _ => test_value(reader, left, |reader, left| {
            reader.get_store().test_equality(left, right)
        }),
    }
}

/// Compares two lazy `functions` on `domain`.
fn test_items(reader: &mut StateReader, functions: [Value; 2], domain: Value) -> Fallible<bool> {
    let test_item = |reader: &mut StateReader, index| {
        let [left, right] = functions.map(|function| reader.get_item(function, index));
        test_equality(reader, left, right)
    };
    let mut indexes = 0..reader.get_store().get_items(domain).len();
    while let Some(index) = indexes.next() {
        if test_item(reader, index)? {
            continue;
        }
        let store = reader.get_store();
        if store.strict_mode.is_enabled && store.is_reorderable(domain) {
            (indexes.try_for_each(|index| test_item(reader, index).map(drop))).inspect_err(
                |&fault| {
                    if fault == Fault::Evaluation {
                        reader.get_store().strict_mode.record_failure();
                    }
                },
            )?;
        }
        return Ok(false);
    }
    Ok(true)
}

/// Returns true only if `left` is a bag or its domain, and `right` has its kind but another number of keys.
fn has_other_size(reader: &mut StateReader, left: Value, right: Value) -> Fallible<bool> {
    let bag = match reader.get_store().get_kind(right) {
        Kind::Function => bags::find_bag(reader, left).map(|_| left),
        Kind::Set => bags::find_key_bag(reader, left),
        _ => None,
    };
    let size = bag.map(|bag| bags::measure_bag(reader, bag, false));
    let size = size.transpose()?.flatten();
    Ok(size.is_some_and(|size| size as usize != reader.get_store().get_items(right).len()))
}

/// Returns `None` if the values in `slots` may be incomparable with those of the successor.
fn compare_slots(reader: &mut StateReader, slots: Range<usize>) -> Fallible<Option<bool>> {
    if !slots.is_empty() {
        reader.record_query(Query::Unchanged(slots.start, slots.end))?;
    }
    Ok(reader.inputs.compare_slots(slots).ok())
}

fn test_unchanged(reader: &mut StateReader, slots: Range<usize>) -> Fallible<bool> {
    Ok(compare_slots(reader, slots)? == Some(true))
}

/// Returns true only if `successor = update` is no error.
fn is_update_comparable(
    reader: &mut StateReader,
    successor: SetPart,
    update: SetPart,
) -> Fallible<bool> {
    let end = reader.get_layout().shapes[update.shape].slots.end;
    Ok(
        (update.universe != Value::EMPTY_SET && !reader.get_layout().is_open
            || compare_slots(reader, end - 1..end)?.is_some())
            && sets::are_comparable(reader, successor, update.added)?,
    )
}

fn match_set(reader: &mut StateReader, set: SetPart, expected: Value) -> Fallible<bool> {
    for run_index in 0..sets::get_runs(reader, set.shape).len() {
        let run = sets::get_runs(reader, set.shape)[run_index];
        let flags = sets::select_flags(reader, run, set.universe, expected);
        if !sets::match_flags(reader, run.bits, u32::MAX >> (32 - run.bits.width), flags)? {
            return Ok(false);
        }
    }
    let remainder = update_set(reader.get_store(), expected, Value::EMPTY_SET, set.universe);
    test_value(reader, sets::get_remainder(set.shape), |reader, actual| {
        reader.get_store().test_equality(actual, remainder)
    })
}

/// Tests whether the successor has the value `update` in the shape of `update`.
fn test_update(reader: &mut StateReader, update: SetPart) -> Fallible<bool> {
    let successor_shape = update.shape + reader.get_layout().count_shapes();
    let slots = reader.get_layout().shapes[update.shape].slots.clone();
    let store = reader.get_store();
    let written = update_set(store, update.added, update.removed, Value::EMPTY_SET);
    let mut next_slot = slots.start;
    for element_index in 0..store.get_items(written).len() {
        let store = reader.get_store();
        let element = store.get_items(written)[element_index];
        let Some(flag) = store.find_element(update.universe, element) else {
            continue;
        };
        let is_added = store.find_element(update.added, element).is_some();
        if sets::test_membership(reader, element, Value::from_part(successor_shape))? != is_added
            || !test_unchanged(reader, next_slot..slots.start + flag)?
        {
            return Ok(false);
        }
        next_slot = slots.start + flag + 1;
    }
    let store = reader.get_store();
    if update_set(store, written, Value::EMPTY_SET, update.universe) == Value::EMPTY_SET {
        return test_unchanged(reader, next_slot..slots.end);
    }
    let added = update_set(store, update.added, Value::EMPTY_SET, update.universe);
    if !test_unchanged(reader, next_slot..slots.end - 1)? {
        return Ok(false);
    }
    let old_remainder = reader.force_value(sets::get_remainder(update.shape))?;
    let expected = update_set(reader.get_store(), old_remainder, added, update.removed);
    Ok(reader.force_value(sets::get_remainder(successor_shape))? == expected)
}
