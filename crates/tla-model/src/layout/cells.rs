//! Sets and functions that are stored as the union of *cells*.
//!
//! The *keys* of a set are its elements, and those of a function its domain. A cell is a slot for
//! some keys that never occur together, such as the requests of one client. Its dictionary has the
//! empty value as code 0, and otherwise values with one key.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::generalization::generalize_values;
use crate::fault::{Fallible, Fault};
use crate::value::functions::merge_functions;
use crate::value::sets::{check_absent, create_singleton, finish_checked_set};
use crate::value::{Kind, Store, Value};

/// For a bag, which has a cell per message, and for other values.
const MAX_CELL_COUNTS: [usize; 2] = [1024, 256];
/// Records of one type share cells only if they would otherwise need more than this many.
const MAX_UNSHARED_CELL_COUNT: usize = 12;
/// Bounds on the predicted cells and records of one type, unless the samples come close to them.
const MAX_PREDICTED_CELL_COUNT: usize = 16;
const MAX_PREDICTED_RECORD_COUNT: usize = 1 << 13;

#[derive(Debug)]
pub struct CellMap {
    /// The empty set or the empty function.
    pub empty: Value,
    /// The set of all keys. They are pairwise comparable.
    keys: Value,
    /// By index in `keys`.
    cell_indexes: Vec<usize>,
    /// By cell.
    pub cell_keys: Vec<Vec<Value>>,
    /// The keys of each cell precede those of the next.
    pub is_ordered: bool,
    /// It is a function whose keys are records or tuples.
    pub is_bag: bool,
    /// It is a function, and every item in the dictionaries is a positive integer.
    pub is_positive: bool,
}

/// Returns the keys of the set or function `value`.
pub fn get_keys(store: &Store, value: Value) -> &[Value] {
    store.get_items(store.get_domain(value).unwrap_or(value))
}

/// Returns `key :> item`, or `{key}` without an item.
pub fn create_entry(store: &mut Store, key: Value, item: Option<Value>) -> Value {
    let keys = create_singleton(store, key);
    item.map_or(keys, |item| {
        store.stack.push(item);
        store.finish_function(keys, store.stack.len() - 1)
    })
}

/// Returns the set of `values`, unless two of them are incomparable.
pub fn create_checked_set(
    store: &mut Store,
    values: impl IntoIterator<Item = Value>,
) -> Option<Value> {
    let start = store.stack.len();
    store.stack.extend(values);
    finish_checked_set(store, start).ok()
}

impl CellMap {
    /// Returns `None` if `cell_keys` has too many cells or incomparable keys.
    pub fn new(
        store: &mut Store,
        empty: Value,
        is_bag: bool,
        mut cell_keys: Vec<Vec<Value>>,
    ) -> Option<Self> {
        (1..=MAX_CELL_COUNTS[usize::from(!is_bag)])
            .contains(&cell_keys.len())
            .then_some(())?;
        let keys = create_checked_set(store, cell_keys.iter().flatten().copied())?;
        cell_keys.sort_by_cached_key(|it| store.find_element(keys, *it.first()?));
        let mut cell_indexes = vec![0; store.get_items(keys).len()];
        for (cell, own_keys) in cell_keys.iter().enumerate() {
            for &key in own_keys {
                cell_indexes[store.find_element(keys, key)?] = cell;
            }
        }
        Some(Self {
            empty,
            keys,
            is_ordered: cell_indexes.is_sorted(),
            is_bag,
            is_positive: false,
            cell_indexes,
            cell_keys,
        })
    }

    pub fn is_set(&self) -> bool {
        self.empty == Value::EMPTY_SET
    }

    pub fn find_cell(&self, store: &Store, key: Value) -> Option<usize> {
        Some(self.cell_indexes[store.find_element(self.keys, key)?])
    }

    /// Whether `key` has no cell, and is comparable with all keys that have one.
    pub fn excludes_key(&self, store: &Store, key: Value) -> bool {
        self.find_cell(store, key).is_none() && check_absent(store, key, self.keys).is_ok()
    }

    /// Returns the cell of `key`, which must be empty in `cells`.
    pub fn find_free_cell(&self, store: &Store, key: Value, cells: &[Value]) -> Fallible<usize> {
        let cell = self.find_cell(store, key);
        (cell.filter(|&cell| cells[cell] == self.empty)).ok_or(Fault::Overflow)
    }

    /// Returns the content of each cell.
    pub fn split_value(&self, store: &mut Store, value: Value) -> Fallible<Vec<Value>> {
        if store.get_kind(value) != store.get_kind(self.empty) {
            return Err(Fault::Overflow);
        }
        let mut cells = vec![self.empty; self.cell_keys.len()];
        for index in 0..store.get_items(value).len() {
            let key = get_keys(store, value)[index];
            let cell = self.find_free_cell(store, key, &cells)?;
            let item = (!self.is_set()).then(|| store.get_items(value)[index]);
            cells[cell] = create_entry(store, key, item);
        }
        Ok(cells)
    }

    /// The inverse of [`Self::split_value`].
    pub fn merge_cells(&self, store: &mut Store, cells: &[Value]) -> Value {
        let entries = (cells.iter().filter(|&&cell| cell != self.empty))
            .flat_map(|&cell| get_keys(store, cell).iter().zip(store.get_items(cell)))
            .sorted_by(|left, right| store.compare_values(*left.0, *right.0));
        let (keys, items): (Vec<Value>, Vec<Value>) = entries.unzip();
        let start = store.stack.len();
        store.stack.extend(keys);
        let keys = store.finish_sorted_set(start);
        if self.is_set() {
            return keys;
        }
        store.stack.extend(items);
        store.finish_function(keys, start)
    }
}

/// Returns the keys of each cell for the sampled sets or functions `values`, with predicted keys.
pub fn group_keys(store: &mut Store, values: &[Value]) -> Vec<Vec<Value>> {
    // The *type* of a record is its domain and its strings.
    let get_type = |key: Value| {
        let domain = store.get_domain(key).ok()?;
        let get_string = |&item| (store.get_kind(item) == Kind::String).then_some(item);
        Some((
            domain,
            store.get_items(key).iter().map(get_string).collect_vec(),
        ))
    };
    let mut types = BTreeMap::<_, Vec<(usize, Value)>>::new();
    for (sample, &value) in values.iter().enumerate() {
        for &key in get_keys(store, value) {
            types.entry(get_type(key)).or_default().push((sample, key));
        }
    }
    let mut cells = Vec::new();
    for (record_type, occurrences) in types {
        let keys = BTreeSet::from_iter(occurrences.iter().map(|it| it.1));
        match record_type {
            Some(_) => cells.extend(group_records(store, &keys, &occurrences)),
            None => cells.extend(
                predict_identifiers(store, &keys)
                    .into_iter()
                    .map(|it| vec![it]),
            ),
        }
    }
    cells
}

fn predict_identifiers(store: &mut Store, identifiers: &BTreeSet<Value>) -> BTreeSet<Value> {
    generalize_values(
        store,
        identifiers,
        MAX_PREDICTED_CELL_COUNT.max(2 * identifiers.len()),
    )
}

/// Splits `records` of one type into an *identifier*, which selects the cell, and a payload.
/// `occurrences` are pairs of a sample index and a record.
fn group_records(
    store: &mut Store,
    records: &BTreeSet<Value>,
    occurrences: &[(usize, Value)],
) -> Vec<Vec<Value>> {
    let select_items = |record: Value, fields: &[usize]| {
        Vec::from_iter(fields.iter().map(|&field| store.get_items(record)[field]))
    };
    let count_values = |fields: &[usize]| {
        records
            .iter()
            .map(|&it| select_items(it, fields))
            .unique()
            .count()
    };
    let fields = (0..store.get_items(occurrences[0].1).len()).collect_vec();
    let (mut identifier_fields, mut payload_fields) = (fields.clone(), Vec::new());
    // A model value usually names the sender or the receiver, so it stays in the identifier.
    let is_name =
        |field: usize| store.get_kind(store.get_items(occurrences[0].1)[field]) == Kind::Model;
    let candidates = fields.iter().filter(|&&field| count_values(&[field]) > 1);
    for &field in candidates.sorted_by_cached_key(|&&it| (is_name(it), !count_values(&[it]))) {
        let rest = Vec::from_iter(identifier_fields.iter().copied().filter(|&it| it != field));
        let mut identifiers = occurrences
            .iter()
            .map(|it| (it.0, select_items(it.1, &rest)));
        if count_values(&identifier_fields) > MAX_UNSHARED_CELL_COUNT && identifiers.all_unique() {
            identifier_fields = rest;
            payload_fields.push(field);
        }
    }
    payload_fields.sort_unstable();
    let [identifiers, payloads] = [identifier_fields, payload_fields].map(|fields| {
        BTreeSet::from_iter(records.iter().map(|&it| project_record(store, it, &fields)))
    });
    let identifiers = predict_identifiers(store, &identifiers);
    let payloads = generalize_values(
        store,
        &payloads,
        MAX_PREDICTED_RECORD_COUNT / identifiers.len(),
    );
    let list_records = |&identifier| {
        let records = payloads
            .iter()
            .map(|&it| merge_functions(store, identifier, it));
        records.flatten().collect()
    };
    identifiers.iter().map(list_records).collect()
}

/// Returns `record` with only the items at the ascending indexes `fields`.
fn project_record(store: &mut Store, record: Value, fields: &[usize]) -> Value {
    let start = store.stack.len();
    for &field in fields {
        store.stack.push(get_keys(store, record)[field]);
    }
    let domain = store.finish_sorted_set(start);
    for &field in fields {
        store.push_items(record, field..field + 1);
    }
    store.finish_function(domain, start)
}
