//! Finds the slots of a closed layout that are about one key of a set, such as one document, and those that name a key.

use std::cmp::Reverse;

use fleetcheck_model::{KeyGrouping, KeyReference};
use itertools::Itertools;

use crate::layout::{ShapeKind, ValueCodec};
use crate::value::{Kind, Store, Value};

/// A larger set is rather an index than a set of entities.
const MAX_KEY_COUNT: usize = 32;
const MAX_GROUPING_COUNT: usize = 3;

/// A slot with bits.
struct FieldFacts {
    variable: usize,
    /// The domain and the key of each function that encloses it, the outermost first.
    path: Vec<(Value, Value)>,
    /// By code. The values of a flag are its element, and `Value::NONE` stands for an absent element.
    values: Vec<Value>,
    /// It holds the whole value at `path`.
    is_scalar: bool,
    width: u32,
}

/// Appends the facts of the slots of `shape`, in their order.
fn collect_facts(
    codec: &ValueCodec,
    (variable, shape): (usize, usize),
    path: &[(Value, Value)],
    fields: &mut Vec<FieldFacts>,
) {
    let (layout, store) = (&codec.layout, &codec.store);
    let (kind, slots) = (&layout.shapes[shape].kind, &layout.shapes[shape].slots);
    let elements = match kind {
        ShapeKind::Function { domain, children } => {
            for (&key, &child) in store.get_items(*domain).iter().zip(children) {
                let path = [path, &[(*domain, key)]].concat();
                collect_facts(codec, (variable, child), &path, fields);
            }
            return;
        }
        &ShapeKind::Set { universe, .. } => store.get_items(universe),
        _ => &[],
    };
    let slots = layout.slots[slots.clone()].iter().enumerate();
    for (index, slot) in slots.filter(|it| it.1.bits.width > 0) {
        let dictionary = &codec.dictionaries[slot.dictionary];
        let mut values =
            Vec::from_iter((0..dictionary.size).map(|code| dictionary.get_value(code)));
        if let Some(&element) = elements.get(index) {
            values = vec![Value::NONE, element];
        } else if let ShapeKind::Cells(_) = kind {
            values[0] = Value::NONE;
        }
        fields.push(FieldFacts {
            variable,
            path: path.to_vec(),
            values,
            is_scalar: matches!(kind, ShapeKind::Scalar),
            width: slot.bits.width,
        });
    }
}

/// Returns the set of the indexes of those `keys` that occur in `value`. An integer counts as a number instead.
fn list_named_keys(store: &Store, keys: Value, value: Value) -> u64 {
    match store.get_kind(value) {
        Kind::Set | Kind::Function => {
            let parts = store.get_items(value).iter().copied();
            (parts.chain(store.get_domain(value))).fold(0, |named, part| {
                named | crate::fault::grow_stack(|| list_named_keys(store, keys, part))
            })
        }
        Kind::Integer => 0,
        _ => store
            .find_element(keys, value)
            .map_or(0, |index| 1 << index),
    }
}

/// Returns the number of the only member of the set `named`, or 0 if it is empty.
fn find_only_key(named: u64) -> Option<u32> {
    (named.count_ones() <= 1).then(|| u64::BITS - named.leading_zeros())
}

impl FieldFacts {
    /// Returns the number of the key of `keys` that the slot is about, or 0.
    fn find_key(&self, store: &Store, keys: Value) -> u32 {
        let mut in_path = self.path.iter().map(|&(domain, key)| match domain == keys {
            true => store.find_element(keys, key).map_or(0, |index| 1 << index),
            // The name of a field is no key.
            false if store.get_kind(key) == Kind::String => 0,
            false => list_named_keys(store, keys, key),
        });
        let in_values = || {
            let values = self.values.iter().filter(|&&it| it != Value::NONE);
            values.fold(0, |named, &it| named | list_named_keys(store, keys, it))
        };
        find_only_key(in_path.find(|&named| named != 0).unwrap_or_else(in_values)).unwrap_or(0)
    }

    /// Returns the key that each code names, if none names two, and each key has a code.
    fn list_code_keys(&self, store: &Store, keys: Value) -> Option<Vec<u32>> {
        self.is_scalar.then_some(())?;
        let find_key = |&value: &Value| find_only_key(list_named_keys(store, keys, value));
        let code_keys: Vec<u32> = self.values.iter().map(find_key).collect::<Option<_>>()?;
        let key_count = code_keys.iter().filter(|&&key| key > 0).unique().count();
        (key_count == store.get_items(keys).len()).then_some(code_keys)
    }

    /// Whether both slots belong to one process, or to one variable that is a record.
    fn has_same_owner(&self, other: &Self, key_sets: &[Value]) -> bool {
        let find_owner = |it: &Self| it.path.iter().copied().find(|it| key_sets.contains(&it.0));
        match (find_owner(self), find_owner(other)) {
            (None, None) => self.variable == other.variable,
            (own, other) => own == other,
        }
    }
}

/// Lists the domains that are no field names: they consist of model values, or several variables have them.
fn list_key_sets(store: &Store, fields: &[FieldFacts]) -> Vec<Value> {
    let uses = (fields.iter()).flat_map(|field| field.path.iter().map(|it| (it.0, field.variable)));
    let outermost = (fields.iter()).filter_map(|it| Some((it.path.first()?.0, it.variable)));
    let variable_counts = outermost.unique().counts_by(|it| it.0);
    let is_key_set = |domain: &Value| {
        let keys = store.get_items(*domain);
        keys.len() <= MAX_KEY_COUNT
            && (keys.iter().all(|&key| store.get_kind(key) == Kind::Model)
                || variable_counts.get(domain) > Some(&1))
    };
    uses.map(|it| it.0).unique().filter(is_key_set).collect()
}

fn list_references(
    store: &Store,
    fields: &[FieldFacts],
    (keys, field_keys): (Value, &[u32]),
    key_sets: &[Value],
) -> Vec<KeyReference> {
    let (mut references, mut others) = (Vec::new(), Vec::new());
    for index in field_keys.iter().positions(|&key| key == 0) {
        let Some(code_keys) = fields[index].list_code_keys(store, keys) else {
            others.push(index);
            continue;
        };
        let has_payload = !code_keys.iter().filter(|&&key| key > 0).all_unique();
        references.push(KeyReference {
            selector: index as u32,
            fields: Vec::from_iter(has_payload.then_some(index as u32)),
            code_keys,
        });
    }
    for index in others {
        let field = &fields[index];
        let names_key = |&it: &Value| it != Value::NONE && list_named_keys(store, keys, it) != 0;
        let candidates = (references.iter_mut())
            .filter(|it| field.has_same_owner(&fields[it.selector as usize], key_sets));
        let nearest =
            candidates.min_by_key(|it| fields[it.selector as usize].variable != field.variable);
        if let Some(reference) = nearest.filter(|_| !field.values.iter().any(names_key)) {
            reference.fields.push(index as u32);
        }
    }
    references.retain(|it| !it.fields.is_empty());
    references
}

/// Lists the groupings whose keys have the most bits first.
pub fn list_key_groupings(codec: &ValueCodec) -> Vec<KeyGrouping> {
    let (store, mut fields) = (&codec.store, Vec::new());
    for root in codec.layout.roots.iter().copied().enumerate() {
        collect_facts(codec, root, &[], &mut fields);
    }
    let key_sets = list_key_sets(store, &fields);
    let create_grouping = |&keys: &Value| {
        let field_keys = Vec::from_iter(fields.iter().map(|it| it.find_key(store, keys)));
        KeyGrouping {
            key_count: store.get_items(keys).len() as u32,
            references: list_references(store, &fields, (keys, &field_keys), &key_sets),
            field_keys,
        }
    };
    let count_bits = |grouping: &KeyGrouping| {
        let grouped = fields
            .iter()
            .zip(&grouping.field_keys)
            .filter(|it| *it.1 > 0);
        Reverse(grouped.map(|it| it.0.width).sum::<u32>())
    };
    let groupings = key_sets
        .iter()
        .map(create_grouping)
        .filter(|it| it.key_count > 1);
    (groupings
        .sorted_by_cached_key(count_bits)
        .take(MAX_GROUPING_COUNT))
    .collect()
}
