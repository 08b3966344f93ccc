//! Supersets of the values that an expression can have.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use itertools::Itertools;

use super::integers::Integers;
use crate::limits::grow_stack;
use crate::{Value, ValueKind};

/// A function with more keys has one type for all of its items.
const MAX_FIELD_COUNT: usize = 32;
/// [`Type::list_values`] lists no larger range.
const MAX_LISTED_COUNT: i64 = 1 << 12;
/// Parts of a stored value that are nested deeper may have any value.
const MAX_DEPTH: usize = 10;

/// The union of its fields. The default has no value.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Type {
    /// Every value. The other fields are then empty.
    pub is_any: bool,
    pub integers: Option<Integers>,
    /// Booleans, strings and model values.
    pub atoms: Rc<BTreeSet<Value>>,
    pub has_all_strings: bool,
    /// The sets of such elements.
    pub elements: Option<Rc<Type>>,
    /// By domain, the type of each item, or one type for all.
    pub records: BTreeMap<Arc<[Value]>, Rc<[Type]>>,
    /// The sequences of such items.
    pub sequences: Option<Rc<Type>>,
    /// The functions with such keys and items.
    pub maps: Option<Rc<[Type; 2]>>,
}

fn merge_options<T: Clone>(
    left: &Option<T>,
    right: &Option<T>,
    merge: impl FnOnce(&T, &T) -> T,
) -> Option<T> {
    match (left, right) {
        (Some(left), Some(right)) => Some(merge(left, right)),
        _ => left.clone().or_else(|| right.clone()),
    }
}

/// `items` is a value of [`Type::records`].
pub fn get_item(items: &[Type], index: usize) -> &Type {
    &items[index.min(items.len() - 1)]
}

impl Type {
    pub fn create_any() -> Self {
        Self {
            is_any: true,
            ..Self::default()
        }
    }

    /// Whether the type has finitely many values.
    pub fn is_finite(&self) -> bool {
        let records = self.records.values().flat_map(|it| it.iter());
        let maps = self.maps.iter().flat_map(|it| it.iter());
        !self.is_any
            && !self.has_all_strings
            && self.sequences.is_none()
            && matches!(self.integers, None | Some(Integers::Range(..)))
            && (records.chain(maps).chain(self.elements.as_deref())).all(Self::is_finite)
    }

    pub fn create_boolean() -> Self {
        Self {
            atoms: Rc::new([false, true].map(Value::Bool).into()),
            ..Self::default()
        }
    }

    pub fn create_string() -> Self {
        Self {
            has_all_strings: true,
            ..Self::default()
        }
    }

    pub fn from_integers(integers: Option<Integers>) -> Self {
        Self {
            integers,
            ..Self::default()
        }
    }

    pub fn create_set(elements: Self) -> Self {
        Self {
            elements: Some(elements.into()),
            ..Self::default()
        }
    }

    pub fn create_sequence(items: Self) -> Self {
        Self {
            sequences: Some(items.into()),
            ..Self::default()
        }
    }

    pub fn create_map(keys: Self, items: Self) -> Self {
        Self {
            maps: Some([keys, items].into()),
            ..Self::default()
        }
    }

    /// `keys` are sorted. `items` has one type per key, or one for all.
    pub fn create_record(keys: Arc<[Value]>, items: Vec<Self>) -> Self {
        let items = match items.len() {
            _ if keys.is_empty() => [Self::default()].into(),
            1..=MAX_FIELD_COUNT => items.into(),
            _ => [Self::join_all(items)].into(),
        };
        Self {
            records: [(keys, items)].into(),
            ..Self::default()
        }
    }

    pub fn create_tuple(items: Vec<Self>) -> Self {
        Self::create_record((1..=items.len() as i32).map(Value::Int).collect(), items)
    }

    pub fn from_value(value: &Value) -> Self {
        grow_stack(|| match value {
            &Value::Int(it) => Self::from_integers(Some(Integers::Range(it.into(), it.into()))),
            Value::Bool(_) | Value::String(_) | Value::Model(_) => Self {
                atoms: Rc::new([value.clone()].into()),
                ..Self::default()
            },
            Value::Set(elements) => Self::create_set(Self::from_values(elements)),
            Value::Tuple(items) => Self::create_tuple(items.iter().map(Self::from_value).collect()),
            Value::Function(function) => {
                let items = function.values.iter().map(Self::from_value);
                Self::create_record(function.keys.clone(), items.collect())
            }
        })
    }

    fn from_values(values: &[Value]) -> Self {
        Self::join_all(values.iter().map(Self::from_value))
    }

    pub fn join_all(types: impl IntoIterator<Item = Self>) -> Self {
        (types
            .into_iter()
            .tree_reduce(|left, right| left.join(&right)))
        .unwrap_or_default()
    }

    pub fn join(&self, other: &Self) -> Self {
        self.merge(other, Integers::join)
    }

    /// Returns the union, in which `merge_integers` combines the bounds.
    pub fn merge(&self, other: &Self, merge_integers: fn(Integers, Integers) -> Integers) -> Self {
        if self.is_any || other.is_any {
            return Self::create_any();
        }
        let merge = |left: &Self, right: &Self| grow_stack(|| left.merge(right, merge_integers));
        let merge_shared = |left: &Rc<Self>, right: &Rc<Self>| match Rc::ptr_eq(left, right) {
            true => left.clone(),
            false => merge(left, right).into(),
        };
        let mut records = self.records.clone();
        for (keys, right) in &other.records {
            let left = records.entry(keys.clone()).or_insert_with(|| right.clone());
            if !Rc::ptr_eq(left, right) {
                let indexes = 0..left.len().max(right.len());
                *left =
                    (indexes.map(|it| merge(get_item(left, it), get_item(right, it)))).collect();
            }
        }
        Self {
            is_any: false,
            integers: merge_options(&self.integers, &other.integers, |&left, &right| {
                merge_integers(left, right)
            }),
            atoms: match other.atoms.is_subset(&self.atoms) {
                true => self.atoms.clone(),
                false => Rc::new(&*self.atoms | &*other.atoms),
            },
            has_all_strings: self.has_all_strings || other.has_all_strings,
            elements: merge_options(&self.elements, &other.elements, merge_shared),
            records,
            sequences: merge_options(&self.sequences, &other.sequences, merge_shared),
            maps: merge_options(&self.maps, &other.maps, |left, right| {
                [0, 1].map(|it| merge(&left[it], &right[it])).into()
            }),
        }
    }

    /// Applies `convert` to every bound, and limits the depth.
    pub fn map_integers(&self, convert: fn(Integers) -> Integers) -> Self {
        self.map_parts(convert, MAX_DEPTH)
    }

    fn map_parts(&self, convert: fn(Integers) -> Integers, depth: usize) -> Self {
        if depth == 0 {
            return Self::create_any();
        }
        let map_part = |part: &Self| part.map_parts(convert, depth - 1);
        let records = self.records.iter();
        Self {
            integers: self.integers.map(convert),
            atoms: self.atoms.clone(),
            elements: self.elements.as_deref().map(|it| map_part(it).into()),
            records: (records.map(|it| (it.0.clone(), it.1.iter().map(map_part).collect())))
                .collect(),
            sequences: self.sequences.as_deref().map(|it| map_part(it).into()),
            maps: (self.maps.as_deref()).map(|it| it.each_ref().map(map_part).into()),
            ..*self
        }
    }

    /// Counts the nodes of the type as a tree, up to about `limit`.
    pub fn count_nodes(&self, limit: usize) -> usize {
        let (mut count, mut pending) = (0, vec![self]);
        while let Some(node) = pending.pop().filter(|_| count < limit) {
            count += 1;
            pending.extend(node.elements.as_deref());
            pending.extend(node.list_item_types());
            pending.extend(node.maps.iter().map(|it| &it[0]));
        }
        count
    }

    /// Whether a value may have a part that satisfies `predicate`, which is false for all but model values.
    pub fn may_contain_atom(&self, predicate: &impl Fn(&Value) -> bool) -> bool {
        let mut parts = (self.elements.as_deref().into_iter())
            .chain(self.list_item_types())
            .chain(self.maps.iter().map(|it| &it[0]));
        self.is_any
            || self.atoms.iter().any(predicate)
            || (self.records.keys()).any(|keys| Self::from_values(keys).may_contain_atom(predicate))
            || parts.any(|it| it.may_contain_atom(predicate))
    }

    fn list_kinds(&self) -> impl Iterator<Item = ValueKind> {
        let has_functions = self.list_item_types().next().is_some();
        let kinds = [
            (self.integers.is_some(), ValueKind::Int),
            (self.has_all_strings, ValueKind::String),
            (self.elements.is_some(), ValueKind::Set),
            (has_functions, ValueKind::Function),
        ];
        (kinds.into_iter().filter(|it| it.0).map(|it| it.1))
            .chain(self.atoms.iter().map(Value::get_kind))
    }

    /// Whether every value has `kind`.
    pub fn is_kind(&self, kind: ValueKind) -> bool {
        !self.is_any && self.list_kinds().all(|it| it == kind)
    }

    pub fn may_have_kind(&self, kind: ValueKind) -> bool {
        self.is_any || self.list_kinds().any(|it| it == kind)
    }

    /// Whether every value is a sequence.
    pub fn is_sequence(&self) -> bool {
        let is_index = |(key, index): (&Value, i32)| *key == Value::Int(index);
        self.is_kind(ValueKind::Function)
            && self.maps.is_none()
            && (self.records.keys()).all(|keys| keys.iter().zip(1..).all(is_index))
    }

    /// Whether all values are functions with the same domain.
    pub fn has_fixed_domain(&self) -> bool {
        self.is_kind(ValueKind::Function) && !self.has_unlisted_domain() && self.records.len() < 2
    }

    fn has_unlisted_domain(&self) -> bool {
        self.sequences.is_some() || self.maps.is_some()
    }

    /// Whether all values are functions that are defined on every value of `key`.
    pub fn is_defined_on(&self, key: &Self) -> bool {
        let has_values = |values: Vec<Value>| {
            (self.records.keys()).all(|keys| values.iter().all(|it| keys.binary_search(it).is_ok()))
        };
        self.is_kind(ValueKind::Function)
            && !self.has_unlisted_domain()
            && key.list_values().is_some_and(has_values)
    }

    /// Whether no comparison of two values fails; see `operators/comparison.rs`.
    pub fn is_comparable(&self) -> bool {
        let model_types = self.atoms.iter().filter_map(|atom| match atom {
            Value::Model(name) => Some((ValueKind::Model, name.get_model_type()?)),
            _ => None,
        });
        let kinds = self.list_kinds().filter(|&it| it != ValueKind::Model);
        let has_functions = self.list_item_types().next().is_some();
        !self.is_any
            && kinds.map(|it| (it, 0)).chain(model_types).all_equal()
            && (self.elements.as_deref()).is_none_or(Self::is_comparable)
            && (!has_functions || self.get_keys().is_comparable())
            && match self.has_unlisted_domain() {
                true => self.get_items().is_comparable(),
                // The domains decide the comparison of functions on which they differ.
                false => self.list_item_types().all(Self::is_comparable),
            }
    }

    /// Lists the values, if they are few, and neither sets nor functions.
    pub fn list_values(&self) -> Option<Vec<Value>> {
        let kinds = [ValueKind::Set, ValueKind::Function];
        if self.has_all_strings || kinds.into_iter().any(|it| self.may_have_kind(it)) {
            return None;
        }
        let (low, high) = match self.integers {
            None => (1, 0),
            Some(Integers::Range(low, high)) if high - low < MAX_LISTED_COUNT => (low, high),
            _ => return None,
        };
        let integers = (low..=high).map(|it| Value::Int(it as i32));
        Some(integers.chain(self.atoms.iter().cloned()).collect())
    }

    /// Returns `part`, unless this type has every value.
    fn select_part(&self, part: Self) -> Self {
        if self.is_any { self.clone() } else { part }
    }

    pub fn get_integers(&self) -> Option<Integers> {
        self.is_any.then_some(Integers::Any).or(self.integers)
    }

    /// Returns the elements of the values that are sets.
    pub fn get_elements(&self) -> Self {
        self.select_part(self.elements.as_deref().cloned().unwrap_or_default())
    }

    /// Returns the keys of the values that are functions.
    pub fn get_keys(&self) -> Self {
        let indexes = Integers::Range(1, crate::TREE_SIZE_LIMIT as i64);
        let keys = (self.records.keys().map(|keys| Self::from_values(keys)))
            .chain(
                self.sequences
                    .iter()
                    .map(|_| Self::from_integers(Some(indexes))),
            )
            .chain(self.maps.iter().map(|it| it[0].clone()));
        self.select_part(Self::join_all(keys))
    }

    fn list_unlisted_items(&self) -> impl Iterator<Item = &Self> {
        (self.sequences.as_deref().into_iter()).chain(self.maps.iter().map(|it| &it[1]))
    }

    fn list_item_types(&self) -> impl Iterator<Item = &Self> {
        (self.records.values().flat_map(|it| it.iter())).chain(self.list_unlisted_items())
    }

    /// Returns the items of the values that are functions.
    pub fn get_items(&self) -> Self {
        self.select_part(Self::join_all(self.list_item_types().cloned()))
    }

    /// Returns a function that tells whether this type may have a value.
    fn create_key_filter(&self) -> impl Fn(&Value) -> bool + use<> {
        let values = self.list_values();
        move |key| values.as_ref().is_none_or(|it| it.contains(key))
    }

    /// Returns the type of `self[key]`.
    pub fn select_items(&self, key: &Self) -> Self {
        let is_selected = &key.create_key_filter();
        let listed = self.records.iter().flat_map(|(keys, items)| {
            let indexes = keys.iter().positions(is_selected);
            (indexes.take(items.len())).map(|index| get_item(items, index))
        });
        self.select_part(Self::join_all(
            listed.chain(self.list_unlisted_items()).cloned(),
        ))
    }

    /// Returns the type of `[self EXCEPT ![key] = new_item]`.
    pub fn update_items(&self, key: &Self, new_item: &Self) -> Self {
        let is_selected = key.create_key_filter();
        let records = self.records.iter().map(|(keys, items)| {
            let update_item = |(index, item): (usize, &Self)| match items.len() != keys.len()
                || is_selected(&keys[index])
            {
                true => item.join(new_item),
                false => item.clone(),
            };
            let items = match keys.is_empty() {
                true => items.clone(),
                false => items.iter().enumerate().map(update_item).collect(),
            };
            (keys.clone(), items)
        });
        self.select_part(Self {
            records: records.collect(),
            sequences: self.sequences.as_ref().map(|it| it.join(new_item).into()),
            maps: (self.maps.as_ref()).map(|it| [it[0].clone(), it[1].join(new_item)].into()),
            ..Self::default()
        })
    }
}
