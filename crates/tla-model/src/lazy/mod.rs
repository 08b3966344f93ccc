//! Lazy values, which make evaluation read as little of a state as it can.
//!
//! A *part* denotes the value of one shape of the loaded states. A *lazy value* is a value that is
//! built from parts, such as a record with lazy items, or a set part with an added element. A slot is read, and the query
//! recorded, only when a lazy value is *forced* or tested.

pub mod bags;
pub mod cells;
pub mod edits;
mod equality;
pub mod projection;
pub mod sets;
mod writes;

pub use equality::test_equality;
pub use writes::record_writes;

use std::sync::Arc;

use crate::fault::{Fallible, Fault};
use crate::layout::{Layout, ShapeKind};
use crate::memo::{Inputs, MAX_DENSE_WIDTH, Query, Recorder, Stamp};
use crate::value::{Store, Value};

#[derive(Clone, Copy)]
enum LazyValue {
    /// The items start at an index of `StateReader::lazy value_items`.
    Function {
        domain: Value,
        start: usize,
    },
    Set(sets::SetPart),
    Cells(cells::Cells),
    /// The item in the occupied cell with this shape.
    CellItem(usize),
    Edit(edits::Edit),
    /// The domain of a projected function.
    Keys(Value),
    /// Stands for every value in a speculation, which ends if it is forced.
    Opaque,
}

#[derive(Clone, Default)]
pub struct StateReader {
    pub inputs: Inputs,
    pub recorder: Recorder,
    /// Makes every query read one slot, so that trees can be lowered.
    pub reads_single_slots: bool,
    /// Makes the domain and the items of a scalar part separate queries.
    pub is_projecting: bool,
    /// The part that an evaluation has last begun to read.
    pub requested_shape: Option<usize>,
    /// The shape of a bag with cells, if a path of a tree has read all of them.
    pub whole_bag: Option<usize>,
    /// The slots and keys of the projections that have been read.
    projections: Vec<(usize, Value, Stamp)>,
    /// The shapes, keys and counts of the bags that have been read.
    known_counts: Vec<(usize, Value, Value, Stamp)>,
    /// One query has read the codes of all slots of the part that is being forced.
    is_span_recorded: bool,
    /// By shape.
    forced_parts: Vec<(Value, Stamp)>,
    lazy_values: Vec<LazyValue>,
    lazy_items: Vec<Value>,
}

/// [`Query::Class`] has room for this many codes.
const MAX_CLASS_WIDTH: u32 = 5;

impl StateReader {
    pub fn replace_inputs(&mut self, inputs: Inputs) {
        self.forced_parts = vec![(Value::NONE, Stamp::default()); inputs.codec.layout.shapes.len()];
        self.inputs = inputs;
    }

    #[inline]
    pub fn get_store(&mut self) -> &mut Store {
        &mut self.inputs.codec.store
    }

    #[inline]
    pub fn get_layout(&self) -> &Layout {
        &self.inputs.codec.layout
    }

    pub fn begin_evaluation(&mut self, root: Option<usize>) {
        self.recorder.begin_evaluation(root);
        self.projections.clear();
        self.known_counts.clear();
        self.lazy_values.clear();
        self.lazy_items.clear();
        self.get_store().stack.clear();
    }

    #[inline]
    fn record_query(&mut self, query: Query) -> Fallible<()> {
        if self.is_span_recorded && matches!(query, Query::Code(..)) {
            return Ok(());
        }
        self.recorder.record_query(query, &self.inputs)
    }

    fn read_slot(&mut self, slot_index: usize) -> Fallible<Value> {
        let slot = self.get_layout().slots[slot_index];
        let is_wide = slot.bits.width > MAX_DENSE_WIDTH && !self.is_span_recorded;
        if !is_wide && slot.bits.width > 0 {
            self.record_query(Query::Code(slot.bits, u32::MAX))?;
        }
        if is_wide || slot.bits.read_code(&self.inputs.words) == slot.escape_code {
            self.record_query(Query::Slot(slot_index))?;
        }
        Ok(self.inputs.get_value(slot_index))
    }

    /// Returns the value of `shape` if the current path has read it.
    #[inline]
    fn find_forced_part(&self, shape: usize) -> Option<Value> {
        let (value, stamp) = self.forced_parts[shape];
        self.recorder.is_active(stamp).then_some(value)
    }

    /// Returns the value that `value` denotes, which is not lazy.
    #[inline]
    pub fn force_value(&mut self, value: Value) -> Fallible<Value> {
        if value.is_lazy() {
            self.force_lazy_value(value)
        } else {
            Ok(value)
        }
    }

    pub fn create_opaque_value(&mut self) -> Value {
        self.add_lazy_value(LazyValue::Opaque)
    }

    #[inline]
    pub fn force_unless_opaque(&mut self, value: Value) -> Fallible<Value> {
        match value.to_lazy_value().map(|index| self.lazy_values[index]) {
            Some(LazyValue::Opaque) => Ok(value),
            _ => self.force_value(value),
        }
    }

    fn force_lazy_value(&mut self, value: Value) -> Fallible<Value> {
        let Some(shape) = value.to_part() else {
            return match self.lazy_values[value.to_lazy_value().expect("the value is lazy")] {
                LazyValue::Function { domain, .. } => self.force_function(value, domain),
                LazyValue::Set(set) => sets::force_update(self, set),
                LazyValue::Cells(cells) => cells.force_value(self),
                LazyValue::CellItem(shape) => {
                    let cell = self.force_value(Value::from_part(shape))?;
                    Ok(self.get_store().get_items(cell)[0])
                }
                LazyValue::Edit(edit) => projection::force_edit(self, edit),
                LazyValue::Opaque => Err(Fault::UnknownInput),
                LazyValue::Keys(function) => projection::read_domain(self, function),
            };
        };
        if let Some(forced) = self.find_forced_part(shape) {
            return Ok(forced);
        }
        self.requested_shape = Some(shape);
        let span = self.get_layout().shapes[shape]
            .span
            .filter(|_| !self.is_span_recorded && !self.reads_single_slots);
        if let Some(span) = span {
            self.record_query(Query::Code(span, u32::MAX))?;
            self.is_span_recorded = true;
        }
        let forced = match self.get_layout().shapes[shape].kind {
            ShapeKind::Scalar => self.read_slot(self.get_layout().shapes[shape].slots.start),
            ShapeKind::Function { domain, .. } => self.force_function(value, domain),
            ShapeKind::Set { .. } => sets::read_elements(self, shape, |_| u32::MAX),
            ShapeKind::Bag { .. } => bags::force_part(self, shape),
            ShapeKind::Cells(_) => cells::find_cells(self, value)
                .expect("the shape has cells")
                .force_value(self),
        };
        self.is_span_recorded &= span.is_none();
        let forced = forced?;
        self.forced_parts[shape] = (forced, self.recorder.get_path_stamp());
        Ok(forced)
    }

    /// Makes the current path of a probe take a sampled value for that of the part `shape`, and returns that value.
    pub fn assume_part(&mut self, shape: usize, random: &mut fastrand::Rng) -> Option<Value> {
        let value = match self.get_layout().shapes[shape].kind.clone() {
            ShapeKind::Scalar => {
                let slot = self.inputs.get_slots(shape)[0];
                let dictionary = &self.inputs.codec.dictionaries[slot.dictionary];
                dictionary.get_value(random.choice(0..dictionary.size)?)
            }
            ShapeKind::Function { domain, children } => {
                let items = children.iter().map(|&it| self.assume_part(it, random));
                let items = items.collect::<Option<Vec<_>>>()?;
                let store = self.get_store();
                store.stack.extend(&items);
                store.finish_function(domain, store.stack.len() - items.len())
            }
            ShapeKind::Set { universe, .. } => universe,
            ShapeKind::Bag { .. } | ShapeKind::Cells(_) => return None,
        };
        self.forced_parts[shape] = (value, self.recorder.get_path_stamp());
        Some(value)
    }

    fn force_function(&mut self, function: Value, domain: Value) -> Fallible<Value> {
        let start = self.get_store().stack.len();
        for index in 0..self.get_store().get_items(domain).len() {
            let item = self.force_value(self.get_item(function, index))?;
            self.get_store().stack.push(item);
        }
        Ok(self.get_store().finish_function(domain, start))
    }

    /// Returns the domain of `value` if it is known to be a function without a query.
    #[inline]
    pub fn find_domain(&self, value: Value) -> Option<Value> {
        if let Some(shape) = value.to_part() {
            match self.get_layout().shapes[shape].kind {
                ShapeKind::Function { domain, .. } => Some(domain),
                _ => None,
            }
        } else if let Some(index) = value.to_lazy_value() {
            match self.lazy_values[index] {
                LazyValue::Function { domain, .. } => Some(domain),
                _ => None,
            }
        } else {
            self.inputs.codec.store.get_domain(value).ok()
        }
    }

    /// Returns a form of `function` for [`Self::get_item`], and its domain.
    #[inline]
    pub fn open_function(&mut self, function: Value) -> Fallible<(Value, Value)> {
        if let Some(domain) = self.find_domain(function) {
            return Ok((function, domain));
        }
        let function = self.force_value(function)?;
        Ok((function, self.get_store().get_domain(function)?))
    }

    /// Returns the item at `index` of a function that [`Self::find_domain`] accepts.
    #[inline]
    pub fn get_item(&self, function: Value, index: usize) -> Value {
        if let Some(shape) = function.to_part()
            && let ShapeKind::Function { children, .. } = &self.get_layout().shapes[shape].kind
        {
            Value::from_part(children[index])
        } else if let Some(lazy_value) = function.to_lazy_value()
            && let LazyValue::Function { start, .. } = self.lazy_values[lazy_value]
        {
            self.lazy_items[start + index]
        } else {
            self.inputs.codec.store.get_items(function)[index]
        }
    }

    /// Like [`Store::finish_function`], for items that may be lazy.
    pub fn finish_function(&mut self, domain: Value, start: usize) -> Value {
        let store = &mut self.inputs.codec.store;
        if !store.stack[start..].iter().any(|item| item.is_lazy()) {
            return store.finish_function(domain, start);
        }
        let first_item = self.lazy_items.len();
        self.lazy_items.extend(store.stack.drain(start..));
        self.add_lazy_value(LazyValue::Function {
            domain,
            start: first_item,
        })
    }

    /// Returns an opened `function` with `item` at `index`.
    pub fn replace_item(
        &mut self,
        function: Value,
        domain: Value,
        index: usize,
        item: Value,
    ) -> Value {
        let start = self.get_store().stack.len();
        for index in 0..self.get_store().get_items(domain).len() {
            let old_item = self.get_item(function, index);
            self.get_store().stack.push(old_item);
        }
        self.get_store().stack[start + index] = item;
        self.finish_function(domain, start)
    }

    /// Appends a prefix-free encoding of `value` that means the same in every evaluation. Returns false if it has none.
    pub fn encode_lazy_value(&self, value: Value, output: &mut Vec<Value>) -> bool {
        let Some(index) = value.to_lazy_value() else {
            output.push(value);
            return true;
        };
        let create_tag = Value::from_lazy_value;
        match self.lazy_values[index] {
            LazyValue::Function { domain, start } => {
                output.extend([create_tag(0), domain]);
                let length = self.inputs.codec.store.get_items(domain).len();
                (self.lazy_items[start..][..length].iter())
                    .all(|&item| self.encode_lazy_value(item, output))
            }
            LazyValue::Set(set) => {
                output.extend([
                    create_tag(1),
                    Value::from_part(set.shape),
                    set.added,
                    set.removed,
                ]);
                true
            }
            LazyValue::Cells(cells) => {
                output.extend([create_tag(2), Value::from_part(cells.shape)]);
                (0..cells.count_cells(self))
                    .all(|index| self.encode_lazy_value(cells.get_lazy_cell(self, index), output))
            }
            _ => false,
        }
    }

    fn add_lazy_value(&mut self, lazy_value: LazyValue) -> Value {
        self.lazy_values.push(lazy_value);
        Value::from_lazy_value(self.lazy_values.len() - 1)
    }

    /// Returns the slot of `value` if it is an unread scalar part with a small dictionary.
    #[inline]
    pub fn find_classifiable_slot(&self, value: Value) -> Option<usize> {
        let shape_index = value.to_part().filter(|_| self.recorder.is_recording())?;
        let shape = &self.get_layout().shapes[shape_index];
        let is_classifiable = matches!(shape.kind, ShapeKind::Scalar)
            && self.get_layout().slots[shape.slots.start].bits.width <= MAX_CLASS_WIDTH
            && self.find_forced_part(shape_index).is_none();
        is_classifiable.then_some(shape.slots.start)
    }

    /// Returns the result of a test on a classifiable slot, if that depends only on the class of its
    /// code. `results` has one bit per dictionary code, and so has `failures`.
    pub fn read_class(
        &mut self,
        slot: usize,
        results: u32,
        failures: u32,
    ) -> Fallible<Option<bool>> {
        let layout = Arc::as_ref(&self.inputs.codec.layout);
        let slot = layout.slots[slot];
        let size = self.inputs.codec.dictionaries[slot.dictionary].size;
        let get_class = |code: u32| match code >= size || failures >> code & 1 != 0 {
            true => 2,
            false => u64::from(results >> code & 1),
        };
        let mut codes = 0..size + u32::from(layout.is_open);
        let classes =
            (codes.clone()).fold(0, |classes, code| classes | get_class(code) << (2 * code));
        let class = get_class(slot.bits.read_code(&self.inputs.words));
        if codes.any(|code| get_class(code) != class) {
            self.record_query(Query::Class(slot.bits, classes))?;
        }
        Ok((class < 2).then_some(class == 1))
    }
}

/// Runs `body` as if the current path had read nothing. What `body` reads is unread again afterwards.
pub fn run_without_reads<T: AsMut<StateReader>, R>(
    owner: &mut T,
    body: impl FnOnce(&mut T) -> R,
) -> R {
    let reader = owner.as_mut();
    let (branches, forced_parts) = (
        reader.recorder.suspend_branches(),
        reader.forced_parts.clone(),
    );
    let result = body(owner);
    let reader = owner.as_mut();
    reader.recorder.restore_branches(branches);
    reader.forced_parts = forced_parts;
    result
}

/// Evaluates `test` on the value that `value` denotes. If possible, the tree branches only on the
/// result. `test` must make no query.
#[inline]
pub fn test_value<T: AsMut<StateReader>>(
    owner: &mut T,
    value: Value,
    test: impl Fn(&mut T, Value) -> Fallible<bool>,
) -> Fallible<bool> {
    if let Some(slot) = owner.as_mut().find_classifiable_slot(value) {
        let dictionary = owner.as_mut().get_layout().slots[slot].dictionary;
        let stack_length = owner.as_mut().get_store().stack.len();
        owner.as_mut().requested_shape = value.to_part();
        let (mut results, mut failures) = (0, 0);
        for code in 0..owner.as_mut().inputs.codec.dictionaries[dictionary].size {
            let candidate = owner.as_mut().inputs.codec.dictionaries[dictionary].get_value(code);
            match test(owner, candidate) {
                Ok(result) => results |= u32::from(result) << code,
                Err(Fault::Stopped) => return Err(Fault::Stopped),
                Err(_) => failures |= 1 << code,
            }
        }
        owner.as_mut().get_store().stack.truncate(stack_length);
        if let Some(result) = owner.as_mut().read_class(slot, results, failures)? {
            return Ok(result);
        }
    }
    let value = owner.as_mut().force_value(value)?;
    test(owner, value)
}

impl AsMut<StateReader> for StateReader {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}
