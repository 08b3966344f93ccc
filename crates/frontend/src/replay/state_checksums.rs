//! The checksums by which a schedule identifies its steps independently of their rules.
//!
//! They depend on no order of fields or elements, and ignore the variables and record fields that
//! [`Schedule::field_names`](crate::Schedule::field_names) lacks.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::value::grow_stack;
use crate::{Interpreter, Notation, Value};

/// Returns `state` as a record of its variables.
pub(super) fn create_state_record<I: Interpreter>(interpreter: &I, state: &I::State) -> Value {
    let names = interpreter.get_outline().variables.iter();
    let names = names.map(|name| name[..].into());
    Value::Record(names.zip(interpreter.describe_state(state)).collect())
}

/// Adds the names of all record fields in `value` to `field_names`.
pub(super) fn collect_field_names(value: &Value, field_names: &mut BTreeSet<String>) {
    if let Value::Record(fields) = value {
        for (name, _) in fields {
            if !field_names.contains(&**name) {
                field_names.insert(name.to_string());
            }
        }
    }
    for child in list_children(value) {
        grow_stack(|| collect_field_names(child, field_names));
    }
}

/// Computes checksums of the results of [`create_state_record`].
pub(super) struct StateHasher<'a> {
    pub field_names: &'a BTreeSet<String>,
}

impl StateHasher<'_> {
    /// Returns [`Reference::state_checksum`](crate::Reference::state_checksum).
    pub fn compute_state_checksum(&self, state: &Value) -> String {
        format!("{:08x}", self.hash_value(state))
    }

    /// Returns [`Reference::fields_checksum`](crate::Reference::fields_checksum). `previous` is
    /// `None` for a start state.
    pub fn compute_fields_checksum(&self, previous: Option<&Value>, state: &Value) -> String {
        let hash = match previous {
            Some(previous) => self.hash_changed_paths(previous, state).unwrap_or_default(),
            None => self.hash_structure(state),
        };
        format!("{hash:08x}")
    }

    fn hash_value(&self, value: &Value) -> u32 {
        grow_stack(|| match value {
            Value::Record(fields) => self.hash_fields(fields, |it| self.hash_value(it)),
            Value::Sequence(items) => hash_sequence(items.iter().map(|it| self.hash_value(it))),
            Value::Set(items) => hash_set(items.iter().map(|it| self.hash_value(it))),
            Value::Map(entries) => {
                hash_set((entries.iter()).map(|(key, value)| {
                    hash_sequence([self.hash_value(key), self.hash_value(value)])
                }))
            }
            scalar => crc32fast::hash(scalar.format_text(Notation::Tla).as_bytes()),
        })
    }

    fn hash_structure(&self, value: &Value) -> u32 {
        grow_stack(|| match value {
            Value::Record(fields) => self.hash_fields(fields, |it| self.hash_structure(it)),
            // A key is part of a field's path. Unlike an integer, a name may be changed by an edit.
            Value::Map(entries) => hash_set(entries.iter().map(|(key, value)| {
                let key_hash = match key {
                    Value::Integer(_) => 0,
                    _ => self.hash_value(key),
                };
                hash_sequence([key_hash, self.hash_structure(value)])
            })),
            _ => hash_set(
                list_children(value)
                    .iter()
                    .map(|it| self.hash_structure(it)),
            ),
        })
    }

    /// Returns `None` if no field differs between `before` and `after`.
    fn hash_changed_paths(&self, before: &Value, after: &Value) -> Option<u32> {
        let hash_child = |key_hash: &dyn Fn() -> Option<u32>, before, after| {
            let hash = grow_stack(|| self.hash_changed_paths(before, after))?;
            Some(hash_sequence([key_hash()?, hash]))
        };
        let hashes: Vec<u32> = match (before, after) {
            (Value::Record(before), Value::Record(after)) if has_equal_keys(before, after) => {
                (before.iter().zip(after))
                    .filter_map(|(old, new)| hash_child(&|| self.hash_name(&old.0), &old.1, &new.1))
                    .collect()
            }
            (Value::Map(before), Value::Map(after)) if has_equal_keys(before, after) => (before
                .iter()
                .zip(after))
            .filter_map(|(old, new)| hash_child(&|| Some(self.hash_value(&old.0)), &old.1, &new.1))
            .collect(),
            (Value::Sequence(before), Value::Sequence(after)) if before.len() == after.len() => {
                (before.iter().zip(after).zip(0..))
                    .filter_map(|((old, new), index)| hash_child(&|| Some(index), old, new))
                    .collect()
            }
            _ => return (before != after).then_some(0),
        };
        (!hashes.is_empty()).then(|| hash_set(hashes))
    }

    fn hash_fields(
        &self,
        fields: &[(std::sync::Arc<str>, Value)],
        hash_field: impl Fn(&Value) -> u32,
    ) -> u32 {
        hash_set(fields.iter().filter_map(|(name, value)| {
            Some(hash_sequence([self.hash_name(name)?, hash_field(value)]))
        }))
    }

    /// Returns `None` if the field `name` is ignored.
    fn hash_name(&self, name: &str) -> Option<u32> {
        (self.field_names.contains(name)).then(|| crc32fast::hash(name.as_bytes()))
    }
}

fn list_children(value: &Value) -> Vec<&Value> {
    match value {
        Value::Record(fields) => fields.iter().map(|(_, value)| value).collect(),
        Value::Sequence(items) | Value::Set(items) => items.iter().collect(),
        Value::Map(entries) => entries.iter().flat_map(|it| [&it.0, &it.1]).collect(),
        _ => Vec::new(),
    }
}

fn has_equal_keys<Key: Eq>(left: &[(Key, Value)], right: &[(Key, Value)]) -> bool {
    (left.iter().map(|it| &it.0)).eq(right.iter().map(|it| &it.0))
}

/// CRC-32 is linear, so nested checksums of raw bytes would cancel. Their decimal digits do not.
fn hash_sequence(hashes: impl IntoIterator<Item = u32>) -> u32 {
    crc32fast::hash(format!("[{}]", hashes.into_iter().format(",")).as_bytes())
}

fn hash_set(hashes: impl IntoIterator<Item = u32>) -> u32 {
    hash_sequence(hashes.into_iter().sorted_unstable().dedup())
}
