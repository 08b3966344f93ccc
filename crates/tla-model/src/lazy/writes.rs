//! From the lazy value of a primed variable to the slots that a step writes.

use super::cells::find_cells;
use super::edits::find_edit;
use super::sets::{SetPart, find_set_part};
use super::{StateReader, bags};
use crate::fault::{Fallible, Fault};
use crate::layout::{Layout, ShapeKind};
use crate::memo::{StepBuilder, Update};
use crate::value::{Value, sets};

/// Adds the writes that give `shape` the value `value` to `step`.
pub fn record_writes(
    reader: &mut StateReader,
    layout: &Layout,
    shape: usize,
    value: Value,
    step: &mut StepBuilder,
) -> Fallible<()> {
    if value == Value::from_part(shape) {
        return Ok(());
    }
    if let ShapeKind::Function { domain, children } = &layout.shapes[shape].kind
        && reader.find_domain(value) == Some(*domain)
    {
        return children.iter().enumerate().try_for_each(|(index, &child)| {
            record_writes(reader, layout, child, reader.get_item(value, index), step)
        });
    }
    if let Some(set) = find_set_part(reader, value)
        && set.shape == shape
        && (layout.is_open || set.universe != Value::EMPTY_SET)
    {
        return record_update(reader, layout, set, step);
    }
    if let Some(old) = find_cells(reader, Value::from_part(shape)) {
        let cells = old.split_value(reader, value)?;
        for (index, cell) in cells.into_iter().enumerate() {
            if cell != old.get_cell(reader, index) {
                record_writes(
                    reader,
                    layout,
                    old.get_cell_shape(reader, index),
                    cell,
                    step,
                )?;
            }
        }
        return Ok(());
    }
    let is_recorded = match bags::find_bag(reader, value) {
        Some(base) => base == shape && bags::record_edits(reader, layout, shape, value, step)?,
        None => record_edits(reader, layout, shape, value, step),
    };
    if is_recorded {
        return Ok(());
    }
    let value = reader.force_value(value)?;
    if let ShapeKind::Bag { .. } = layout.shapes[shape].kind {
        return bags::record_value(reader, layout, shape, value, step);
    }
    (reader.inputs.codec).split_value(layout, shape, value, &mut |slot, code| {
        step.set_code(layout, slot, code);
    })
}

/// Returns false, and records nothing, unless `value` is the part `shape` with some edits.
fn record_edits(
    reader: &StateReader,
    layout: &Layout,
    shape: usize,
    value: Value,
    step: &mut StepBuilder,
) -> bool {
    let Some(edit) = find_edit(reader, value).filter(|_| layout.is_open) else {
        return value == Value::from_part(shape);
    };
    let is_same_shape = record_edits(reader, layout, shape, edit.base, step);
    if is_same_shape {
        step.add_update(
            layout.shapes[shape].slots.start,
            Update::Item(edit.key, edit.item),
        );
    }
    is_same_shape
}

fn record_update(
    reader: &mut StateReader,
    layout: &Layout,
    set: SetPart,
    step: &mut StepBuilder,
) -> Fallible<()> {
    let slots = &layout.shapes[set.shape].slots;
    let store = reader.get_store();
    let [removed, added] = [(set.removed, 0), (set.added, 1)].map(|(elements, code)| {
        for &element in store.get_items(elements) {
            if let Some(flag) = store.find_element(set.universe, element) {
                step.set_code(layout, slots.start + flag, code);
            }
        }
        sets::update_set(store, elements, Value::EMPTY_SET, set.universe)
    });
    if !layout.is_open && added != Value::EMPTY_SET {
        return Err(Fault::Overflow);
    }
    if layout.is_open && (added, removed) != (Value::EMPTY_SET, Value::EMPTY_SET) {
        step.add_update(slots.end - 1, Update::Elements(added, removed));
    }
    Ok(())
}
