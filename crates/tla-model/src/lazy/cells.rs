//! Operations on sets and functions that are stored as [cells](crate::layout::CellMap).

use std::sync::Arc;

use super::edits::list_edits;
use super::{LazyValue, StateReader};
use crate::fault::{Fallible, Fault};
use crate::layout::{CellMap, ShapeKind, create_entry, get_keys};
use crate::memo::{Query, Stamp};
use crate::planted::PlantedFault;
use crate::value::Value;

/// A part with cells, or a lazy value that replaces some of them.
#[derive(Clone, Copy)]
pub struct Cells {
    pub shape: usize,
    pub is_set: bool,
    /// The lazy content of each cell starts at this index of `StateReader::lazy value_items`.
    start: Option<usize>,
}

#[inline]
pub fn find_cells(reader: &StateReader, value: Value) -> Option<Cells> {
    if let Some(shape) = value.to_part()
        && let ShapeKind::Cells(map) = &reader.get_layout().shapes[shape].kind
    {
        return Some(Cells {
            shape,
            is_set: map.is_set(),
            start: None,
        });
    }
    match reader.lazy_values[value.to_lazy_value()?] {
        LazyValue::Cells(cells) => Some(cells),
        _ => None,
    }
}

#[inline]
pub fn find_function_cells(reader: &StateReader, function: Value) -> Option<Cells> {
    find_cells(reader, function).filter(|cells| !cells.is_set)
}

/// Returns the cells whose keys are the elements of the lazy `set`.
#[inline]
pub fn find_key_cells(reader: &StateReader, set: Value) -> Option<Cells> {
    match set
        .to_lazy_value()
        .map(|lazy_value| reader.lazy_values[lazy_value])
    {
        Some(LazyValue::Keys(function)) => find_cells(reader, function),
        _ => find_cells(reader, set).filter(|cells| cells.is_set),
    }
}

/// Returns the cells of `function` if it is a bag.
#[inline]
pub fn find_bag_cells(reader: &StateReader, function: Value) -> Option<Cells> {
    find_cells(reader, function).filter(|cells| cells.get_map(reader).is_bag)
}

impl Cells {
    pub fn get_map(self, reader: &StateReader) -> &Arc<CellMap> {
        match &reader.get_layout().shapes[self.shape].kind {
            ShapeKind::Cells(map) => map,
            _ => unreachable!("shape {} has cells", self.shape),
        }
    }

    pub fn count_cells(self, reader: &StateReader) -> usize {
        reader.get_layout().shapes[self.shape].slots.len()
    }

    /// The shapes of the cells precede that of the whole.
    pub fn get_cell_shape(self, reader: &StateReader, index: usize) -> usize {
        self.shape - self.count_cells(reader) + index
    }

    /// Returns the content of cell `index`, which is lazy unless the current path knows it.
    pub fn get_cell(self, reader: &StateReader, index: usize) -> Value {
        let cell = self.get_lazy_cell(reader, index);
        (cell
            .to_part()
            .and_then(|shape| reader.find_forced_part(shape)))
        .unwrap_or(cell)
    }

    pub(super) fn get_lazy_cell(self, reader: &StateReader, index: usize) -> Value {
        match self.start {
            Some(start) => reader.lazy_items[start + index],
            None => Value::from_part(self.get_cell_shape(reader, index)),
        }
    }

    pub fn list_cells(self, reader: &StateReader) -> Vec<Value> {
        Vec::from_iter((0..self.count_cells(reader)).map(|index| self.get_cell(reader, index)))
    }

    pub fn read_cell(self, reader: &mut StateReader, index: usize) -> Fallible<Value> {
        reader.force_value(self.get_lazy_cell(reader, index))
    }

    pub fn find_cell(self, reader: &StateReader, key: Value) -> Option<usize> {
        self.get_map(reader)
            .find_cell(&reader.inputs.codec.store, key)
    }

    /// Returns the lazy value in which cell `index` has `content`. That may have several keys.
    pub fn replace_cell(self, reader: &mut StateReader, index: usize, content: Value) -> Self {
        let start = reader.lazy_items.len();
        for index in 0..self.count_cells(reader) {
            reader.lazy_items.push(self.get_lazy_cell(reader, index));
        }
        reader.lazy_items[start + index] = content;
        Self {
            start: Some(start),
            ..self
        }
    }

    pub fn into_value(self, reader: &mut StateReader) -> Value {
        reader.add_lazy_value(LazyValue::Cells(self))
    }

    pub(super) fn force_value(self, reader: &mut StateReader) -> Fallible<Value> {
        let cells = (0..self.count_cells(reader)).map(|index| self.read_cell(reader, index));
        let cells = cells.collect::<Fallible<Vec<_>>>()?;
        self.record_whole_read(reader);
        Ok(Arc::clone(self.get_map(reader)).merge_cells(reader.get_store(), &cells))
    }

    pub(super) fn record_whole_read(self, reader: &mut StateReader) {
        if self.get_map(reader).is_bag && reader.recorder.is_recording() {
            reader.whole_bag = Some(self.shape % reader.get_layout().count_shapes());
        }
    }

    /// Tests whether the lazy `cell` has a key, without reading which.
    fn test_occupancy(self, reader: &mut StateReader, cell: Value) -> Fallible<bool> {
        let empty = self.get_map(reader).empty;
        let Some(shape) = cell.to_part() else {
            return Ok(cell != empty);
        };
        // Replacing an active stamp would make the cell unread after the current branch.
        if let Some(content) = reader.find_forced_part(shape) {
            return Ok(content != empty);
        }
        let is_occupied = reader.read_occupancy(shape)? > 0;
        if !is_occupied {
            reader.forced_parts[shape] = (empty, reader.recorder.get_path_stamp());
        }
        Ok(is_occupied)
    }

    /// Returns the lazy item of cell `index`, which has only one key, or `Value::NONE`.
    pub(super) fn find_item(self, reader: &mut StateReader, index: usize) -> Fallible<Value> {
        let cell = self.get_cell(reader, index);
        Ok(match cell.to_part() {
            _ if !self.test_occupancy(reader, cell)? => Value::NONE,
            Some(shape) => reader.add_lazy_value(LazyValue::CellItem(shape)),
            None => reader.get_store().get_items(cell)[0],
        })
    }

    /// Returns the lazy content that the lazy `value` gives each cell.
    pub(super) fn split_value(
        self,
        reader: &mut StateReader,
        value: Value,
    ) -> Fallible<Vec<Value>> {
        if let Some(cells) = find_cells(reader, value).filter(|it| it.shape == self.shape) {
            return Ok(cells.list_cells(reader));
        }
        let map = Arc::clone(self.get_map(reader));
        // A key without a cell stays an edit. That overflows whatever the cells hold.
        let is_added = |&(key, item): &(Value, Value)| {
            item != Value::NONE && map.find_cell(&reader.inputs.codec.store, key).is_none()
        };
        if list_edits(reader, value).iter().any(is_added) {
            return Err(Fault::Overflow);
        }
        let Some(domain) = reader.find_domain(value).filter(|_| !self.is_set) else {
            let value = reader.force_value(value)?;
            return map.split_value(reader.get_store(), value);
        };
        let mut cells = vec![map.empty; map.cell_keys.len()];
        for (index, key) in reader
            .get_store()
            .get_items(domain)
            .to_vec()
            .into_iter()
            .enumerate()
        {
            let cell = map.find_free_cell(reader.get_store(), key, &cells)?;
            let (item, shape) = (
                reader.get_item(value, index),
                self.get_cell_shape(reader, cell),
            );
            cells[cell] = match item
                .to_lazy_value()
                .map(|lazy_value| reader.lazy_values[lazy_value])
            {
                Some(LazyValue::CellItem(source)) if source == shape => self.get_cell(reader, cell),
                _ => {
                    let item = reader.force_value(item)?;
                    create_entry(reader.get_store(), key, Some(item))
                }
            };
        }
        Ok(cells)
    }

    /// Returns the set of the keys in the cells `indexes`.
    pub fn read_keys(
        self,
        reader: &mut StateReader,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Fallible<Value> {
        let mut keys = Vec::new();
        for index in indexes {
            if let [key] = self.get_map(reader).cell_keys[index][..] {
                keys.extend(
                    self.test_occupancy(reader, self.get_cell(reader, index))?
                        .then_some(key),
                );
            } else {
                let cell = self.read_cell(reader, index)?;
                keys.extend(get_keys(reader.get_store(), cell));
            }
        }
        let store = reader.get_store();
        let start = store.stack.len();
        store.stack.extend(keys);
        Ok(store.finish_set(start))
    }

    /// Compares the cells with those of `other`. Returns `None` unless their dictionaries have both
    /// values, which rules out an error.
    pub(super) fn test_equality(
        self,
        reader: &mut StateReader,
        other: Value,
    ) -> Fallible<Option<bool>> {
        let shape_count = reader.get_layout().count_shapes();
        let right = match find_cells(reader, other) {
            Some(other) if other.shape % shape_count == self.shape % shape_count => {
                Ok(other.list_cells(reader))
            }
            _ => {
                let other = reader.force_value(other)?;
                Arc::clone(self.get_map(reader)).split_value(reader.get_store(), other)
            }
        };
        let (left, codec) = (self.list_cells(reader), &reader.inputs.codec);
        let has_codes = |cells: &[Value]| {
            let slots = &codec.layout.slots[codec.layout.shapes[self.shape].slots.clone()];
            (slots.iter().zip(cells)).all(|(slot, &cell)| {
                cell.is_lazy()
                    || codec.dictionaries[slot.dictionary]
                        .find_code(cell)
                        .is_some()
            })
        };
        let Some(right) = right
            .ok()
            .filter(|right| has_codes(&left) && has_codes(right))
        else {
            return Ok(None);
        };
        let empty = self.get_map(reader).empty;
        if self.get_map(reader).is_bag && right.iter().all(|&cell| cell == empty) {
            return Ok(Some(self.count_keys(reader)? == 0));
        }
        let pairs = Vec::from_iter(left.into_iter().zip(right).filter(|pair| pair.0 != pair.1));
        if pairs
            .iter()
            .any(|pair| !pair.0.is_lazy() && !pair.1.is_lazy())
        {
            return Ok(Some(false));
        }
        for (left, right) in pairs {
            let is_different = match right == empty {
                true => self.test_occupancy(reader, left)?,
                false => reader.force_value(left)? != reader.force_value(right)?,
            };
            if is_different {
                return Ok(Some(false));
            }
        }
        Ok(Some(true))
    }

    /// Returns the number of keys.
    pub(super) fn count_keys(self, reader: &mut StateReader) -> Fallible<usize> {
        let cells =
            Vec::from_iter((0..self.count_cells(reader)).map(|it| self.get_lazy_cell(reader, it)));
        if 2 * cells.iter().filter(|cell| cell.is_lazy()).count() < cells.len() {
            let count_keys = |cell: Value| match cell.is_lazy() {
                true => self.test_occupancy(reader, cell).map(usize::from),
                false => Ok(reader.get_store().get_items(cell).len()),
            };
            return cells.into_iter().map(count_keys).sum();
        }
        let (mut count, part) = (
            reader.read_occupancy(self.shape)?,
            Self {
                start: None,
                ..self
            },
        );
        for (index, cell) in cells.into_iter().enumerate() {
            if !cell.is_lazy() {
                count += reader.get_store().get_items(cell).len();
                let is_occupied = self.test_occupancy(reader, part.get_cell(reader, index))?;
                // An assumed content need not be among those counted.
                count = count.saturating_sub(is_occupied.into());
            }
        }
        Ok(count)
    }

    /// Returns true only if each item is a positive integer.
    pub fn has_positive_items(self, reader: &StateReader) -> bool {
        let store = &reader.inputs.codec.store;
        let cells = (0..self.count_cells(reader)).map(|index| self.get_lazy_cell(reader, index));
        let mut items = cells
            .filter(|it| !it.is_lazy())
            .flat_map(|it| store.get_items(it));
        self.get_map(reader).is_positive
            && items.all(|&item| store.get_integer(item).is_ok_and(|count| count > 0))
    }

    /// Returns the sum of the items, unless one is not positive or the sum is too large for a query.
    pub fn sum_items(self, reader: &mut StateReader) -> Fallible<Option<u32>> {
        if !self.has_positive_items(reader) {
            return Ok(None);
        }
        reader.record_query(Query::BagSize(self.shape, true))?;
        let Some(mut sum) = reader.inputs.measure_bag(self.shape, true).map(i64::from) else {
            return Ok(None);
        };
        for index in 0..self.count_cells(reader) {
            let new = self.get_lazy_cell(reader, index);
            if !new.is_lazy() && !PlantedFault::UnsummedEdit.is_planted() {
                let old =
                    reader.force_value(Value::from_part(self.get_cell_shape(reader, index)))?;
                let store = &reader.inputs.codec.store;
                let [old, new] = [old, new].map(|cell| {
                    let counts = store
                        .get_items(cell)
                        .iter()
                        .flat_map(|&it| store.get_integer(it));
                    counts.map(i64::from).sum::<i64>()
                });
                sum += new - old;
            }
        }
        Ok(u16::try_from(sum).ok().map(u32::from))
    }
}

impl StateReader {
    /// Gives the unread cell `shape` a `content` until the current branch ends. [`Self::forget_enclosing_parts`] must follow.
    pub fn assume_content(&mut self, shape: usize, content: Value) {
        self.forced_parts[shape] = (content, self.recorder.get_branch_stamp());
    }

    /// Makes `shape`, and the functions of which it is a part, unread.
    pub fn forget_enclosing_parts(&mut self, shape: usize) {
        let shapes = &self.inputs.codec.layout.shapes;
        for (other, part) in shapes.iter().zip(&mut self.forced_parts).skip(shape) {
            if other.slots.contains(&shapes[shape].slots.start) {
                *part = (Value::NONE, Stamp::default());
            }
        }
    }

    /// Returns the number of slots of `shape` whose code is not 0.
    pub(super) fn read_occupancy(&mut self, shape: usize) -> Fallible<usize> {
        self.record_query(Query::Occupancy(shape))?;
        Ok(self.inputs.count_occupied_slots(shape) as usize)
    }
}
