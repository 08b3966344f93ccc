//! Converts between the scalars of a state and structured values.

use std::sync::Arc;

use fleetcheck_frontend::{Encoding, Value};
use fleetcheck_model::Layout;

use crate::TypedModel;
use crate::interpreter::{Slot, State, normalize_multisets};
use crate::typed::{Entries, TypeId, TypeKind, Types, VariableKind};

/// The size up to which the values of a scalarset are named in advance.
const MAX_LISTED_SIZE: i64 = 256;

/// A type, with the names that its values hold.
pub(super) enum Schema {
    Boolean,
    Integer {
        low: i64,
        high: i64,
    },
    Symbols(Vec<Arc<str>>),
    Scalarset {
        prefix: String,
        size: i64,
    },
    Record(Vec<(Arc<str>, Schema)>),
    Array(Vec<Value>, Box<Schema>),
    /// Its value is a set in which an element may occur several times.
    Multiset(Entries, Box<Schema>),
}

impl Schema {
    pub fn new(types: &Types, type_id: TypeId) -> Self {
        let (low, high) = types.get_bounds(type_id).unwrap_or_default();
        match (&types[type_id].kind, &types[type_id].name) {
            _ if types[type_id].scalar_count == 0 => Self::Record(Vec::new()),
            (TypeKind::Boolean, _) => Self::Boolean,
            (&TypeKind::Scalarset { size }, Some(name)) if size > MAX_LISTED_SIZE => {
                let prefix = format!("{name}_");
                Self::Scalarset { prefix, size }
            }
            (TypeKind::Enum { .. } | TypeKind::Union { .. }, _)
            | (TypeKind::Scalarset { .. }, Some(_)) => {
                let names = (low..=high).map(|value| types.format_value(type_id, value).into());
                Self::Symbols(names.collect())
            }
            (TypeKind::Record { fields }, _) => {
                let fields = (fields.iter())
                    .map(|field| (field.name[..].into(), Self::new(types, field.type_id)));
                Self::Record(fields.collect())
            }
            (&TypeKind::Array { index, element }, _) => {
                let (low, high) = types.get_bounds(index).expect("an index type is scalar");
                let index = Self::new(types, index);
                let keys = (low..=high).map(|value| index.describe_scalar(value));
                Self::Array(keys.collect(), Self::new(types, element).into())
            }
            (&TypeKind::Multiset { element, .. }, _) => {
                Self::Multiset(types.get_entries(type_id), Self::new(types, element).into())
            }
            _ => Self::Integer { low, high },
        }
    }

    pub fn describe_scalar(&self, value: i64) -> Value {
        match self {
            Self::Boolean => Value::Boolean(value != 0),
            Self::Symbols(names) => Value::Symbol(names[value as usize].clone()),
            Self::Scalarset { prefix, .. } => Value::Symbol(format!("{prefix}{value}").into()),
            _ => Value::Integer(value),
        }
    }

    /// The inverse of `describe_scalar`.
    pub fn find_scalar(&self, value: &Value) -> Option<i64> {
        match (self, value) {
            (Self::Boolean, &Value::Boolean(value)) => Some(value.into()),
            (Self::Integer { low, high }, Value::Integer(value)) => {
                (low..=high).contains(&value).then_some(*value)
            }
            (Self::Symbols(names), Value::Symbol(name)) => {
                Some(names.iter().position(|other| other == name)? as i64)
            }
            (Self::Scalarset { prefix, size }, Value::Symbol(name)) => {
                let value = name.strip_prefix(prefix)?.parse().ok();
                value.filter(|value| (0..*size).contains(value))
            }
            _ => None,
        }
    }

    /// Takes the scalars of one value from `slots`.
    fn read_value(&self, slots: &mut std::slice::Iter<Slot>) -> Value {
        match self {
            Self::Record(fields) => Value::Record(
                (fields
                    .iter()
                    .map(|(name, field)| (name.clone(), field.read_value(slots))))
                .collect(),
            ),
            Self::Array(keys, element) => Value::Map(
                (keys
                    .iter()
                    .map(|key| (key.clone(), element.read_value(slots))))
                .collect(),
            ),
            Self::Multiset(entries, element) => {
                let read_entry = |_| {
                    let flag = slots.next().copied().flatten();
                    flag.and(Some(element.read_value(slots)))
                };
                Value::Set((0..entries.count).filter_map(read_entry).collect())
            }
            _ => (slots.next().copied().flatten())
                .map_or(Value::Undefined, |value| self.describe_scalar(value)),
        }
    }

    /// Appends the scalars of `value` to `slots`. Returns `None` if it has another type.
    fn write_value(&self, value: &Value, slots: &mut State) -> Option<()> {
        match (self, value) {
            (Self::Record(fields), Value::Record(values)) if fields.len() == values.len() => {
                (fields.iter().zip(values))
                    .try_for_each(|(field, value)| field.1.write_value(&value.1, slots))
            }
            (Self::Array(keys, element), Value::Map(entries)) if keys.len() == entries.len() => {
                (entries.iter()).try_for_each(|entry| element.write_value(&entry.1, slots))
            }
            (Self::Multiset(entries, element), Value::Set(values))
                if values.len() <= entries.count =>
            {
                let start = slots.len();
                for value in values {
                    slots.push(Some(0));
                    element.write_value(value, slots)?;
                }
                slots.resize(start + entries.count_scalars(), None);
                normalize_multisets(&[(start, *entries)], slots);
                Some(())
            }
            (Self::Record(_) | Self::Array(..) | Self::Multiset(..), _) => None,
            _ => {
                slots.push(match value {
                    Value::Undefined => None,
                    _ => Some(self.find_scalar(value)?),
                });
                Some(())
            }
        }
    }
}

/// The global variables.
pub(super) struct StateSchema {
    pub names: Vec<String>,
    /// The index of each variable's first scalar, and its type.
    variables: Vec<(usize, Schema)>,
    pub layout: Layout,
}

impl StateSchema {
    pub fn new(model: &TypedModel) -> Self {
        let globals = model
            .variables
            .iter()
            .filter_map(|variable| match variable.kind {
                VariableKind::Global { offset } => Some((
                    variable.name.clone(),
                    (offset, Schema::new(&model.types, variable.type_id)),
                )),
                _ => None,
            });
        let (names, variables) = globals.unzip();
        Self {
            names,
            variables,
            layout: model.create_layout(),
        }
    }

    pub fn read_variable(&self, state: &[Slot], variable: usize) -> Value {
        let (offset, schema) = &self.variables[variable];
        schema.read_value(&mut state[*offset..].iter())
    }

    pub fn get_slots<'a>(&self, state: &'a [Slot], variable: usize) -> &'a [Slot] {
        let end = self
            .variables
            .get(variable + 1)
            .map_or(state.len(), |next| next.0);
        &state[self.variables[variable].0..end]
    }

    pub fn create_state(&self, values: &[Value]) -> Option<State> {
        let mut slots = Vec::with_capacity(self.layout.get_fields().len());
        (self.variables.iter().zip(values))
            .try_for_each(|((_, schema), value)| schema.write_value(value, &mut slots))?;
        (values.len() == self.variables.len()).then_some(slots)
    }
}

pub(super) struct StateEncoding(pub Arc<StateSchema>);

impl Encoding for StateEncoding {
    fn decode_state(&self, state: &[u64]) -> Vec<Value> {
        let slots = self.0.layout.unpack_state(state);
        (0..self.0.variables.len())
            .map(|variable| self.0.read_variable(&slots, variable))
            .collect()
    }

    fn encode_state(&self, values: &[Value]) -> Option<Vec<u64>> {
        Some(self.0.layout.pack_state(self.0.create_state(values)?))
    }

    fn has_source_instances(&self) -> bool {
        true
    }
}
