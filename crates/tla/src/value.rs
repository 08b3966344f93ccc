//! Finite TLA+ values in normal form.

mod order;

use std::fmt;
use std::sync::Arc;

use itertools::Itertools;

use crate::Symbol;
use crate::limits::grow_stack;

/// A finite value. Equal values have equal representations.
///
/// `Ord` is total, and is TLC's order wherever TLC can compare: `CHOOSE` yields the least element.
#[derive(Clone, Debug, Eq, Hash)]
#[allow(clippy::derived_hash_with_manual_eq, reason = "equality is structural")]
pub enum Value {
    Model(Symbol),
    Bool(bool),
    Int(i32),
    String(Symbol),
    /// Sorted, without duplicates.
    Set(Arc<[Value]>),
    /// Every function whose domain is `1..n`, including the empty function.
    Tuple(Arc<[Value]>),
    /// Every other function, including records.
    Function(Arc<Function>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Function {
    /// Sorted, without duplicates, and not `1..n`.
    pub keys: Arc<[Value]>,
    pub values: Box<[Value]>,
}

impl Value {
    pub fn create_set(elements: impl IntoIterator<Item = Value>) -> Self {
        let mut elements = Vec::from_iter(elements);
        elements.sort();
        elements.dedup();
        Self::Set(elements.into())
    }

    /// `keys` must be sorted, without duplicates, and as many as `values`.
    pub fn create_function(keys: Arc<[Value]>, values: Vec<Value>) -> Self {
        let mut indexed_keys = keys.iter().zip(1..);
        if indexed_keys.all(|(key, index)| matches!(key, Self::Int(key) if *key == index)) {
            return Self::Tuple(values.into());
        }
        let values = values.into();
        Self::Function(Arc::new(Function { keys, values }))
    }

    /// Of several pairs with the same key, the first is used.
    pub fn from_pairs(pairs: impl IntoIterator<Item = (Value, Value)>) -> Self {
        let mut pairs = Vec::from_iter(pairs);
        pairs.sort_by(|left, right| left.0.cmp(&right.0));
        pairs.dedup_by(|left, right| left.0 == right.0);
        let (keys, values): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
        Self::create_function(keys.into(), values)
    }

    /// The sorted domain, if `self` is a function.
    pub fn get_domain(&self) -> Option<Arc<[Value]>> {
        match self {
            Self::Tuple(values) => Some((1..=values.len() as i32).map(Self::Int).collect()),
            Self::Function(function) => Some(function.keys.clone()),
            _ => None,
        }
    }

    /// The values in the order of the domain, if `self` is a function.
    pub fn get_function_values(&self) -> Option<&[Value]> {
        match self {
            Self::Tuple(values) => Some(values),
            Self::Function(function) => Some(&function.values),
            _ => None,
        }
    }

    /// The index of `key` in the domain, if `self` is a function that is defined on `key`.
    pub fn find_key(&self, key: &Value) -> Option<usize> {
        match (self, key) {
            (Self::Tuple(values), Self::Int(key)) => {
                (*key >= 1 && *key as usize <= values.len()).then(|| *key as usize - 1)
            }
            (Self::Function(function), _) => function.keys.binary_search(key).ok(),
            _ => None,
        }
    }

    /// `self[key]`.
    pub fn apply_function(&self, key: &Value) -> Option<&Value> {
        Some(&self.get_function_values()?[self.find_key(key)?])
    }

    /// Replaces every model value by its image under `rename`, which must be injective.
    pub fn rename_model_values(&self, rename: &impl Fn(Symbol) -> Symbol) -> Self {
        let visit = |value: &Value| grow_stack(|| value.rename_model_values(rename));
        match self {
            Self::Model(name) => Self::Model(rename(name.clone())),
            Self::Bool(_) | Self::Int(_) | Self::String(_) => self.clone(),
            Self::Set(elements) => Self::create_set(elements.iter().map(visit)),
            Self::Tuple(values) => Self::Tuple(values.iter().map(visit).collect()),
            Self::Function(function) => {
                let keys = function.keys.iter().map(visit);
                Self::from_pairs(keys.zip(function.values.iter().map(visit)))
            }
        }
    }

    /// Values of different kinds are incomparable in TLC, unless one is a model value.
    pub fn get_kind(&self) -> ValueKind {
        match self {
            Self::Model(_) => ValueKind::Model,
            Self::Bool(_) => ValueKind::Bool,
            Self::Int(_) => ValueKind::Int,
            Self::String(_) => ValueKind::String,
            Self::Set(_) => ValueKind::Set,
            Self::Tuple(_) | Self::Function(_) => ValueKind::Function,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ValueKind {
    Model,
    Bool,
    Int,
    String,
    Set,
    Function,
}

/// The derived recursion would overflow the stack on a deeply nested value.
impl Drop for Value {
    #[inline]
    fn drop(&mut self) {
        if let Self::Set(items) | Self::Tuple(items) = self {
            drop_shared_items(items);
        }
    }
}

impl Drop for Function {
    fn drop(&mut self) {
        drop_shared_items(&mut self.keys);
        drop_items(&mut self.values);
    }
}

#[inline]
fn drop_shared_items(items: &mut Arc<[Value]>) {
    if Arc::strong_count(items) == 1
        && let Some(items) = Arc::get_mut(items)
    {
        drop_items(items);
    }
}

fn drop_items(items: &mut [Value]) {
    for item in items
        .iter_mut()
        .filter(|it| it.get_kind() >= ValueKind::Set)
    {
        grow_stack(|| *item = Value::Bool(false));
    }
}

impl Function {
    /// The field names, if every key is a string that can be written as a record field.
    pub fn get_field_names(&self) -> Option<Vec<&str>> {
        let is_name = |text: &str| {
            text.bytes().any(|byte| byte.is_ascii_alphabetic())
                && (text.bytes()).all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
        };
        let names = self.keys.iter().map(|key| match key {
            Value::String(name) if is_name(name.as_str()) => Some(name.as_str()),
            _ => None,
        });
        names.collect()
    }
}

/// TLA+ syntax, as TLC prints it.
impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        grow_stack(|| match self {
            Self::Model(name) => formatter.write_str(name.as_str()),
            Self::Bool(true) => formatter.write_str("TRUE"),
            Self::Bool(false) => formatter.write_str("FALSE"),
            Self::Int(value) => write!(formatter, "{value}"),
            Self::String(text) => write!(formatter, "{text:?}"),
            Self::Set(elements) => write!(formatter, "{{{}}}", elements.iter().format(", ")),
            Self::Tuple(values) => write!(formatter, "<<{}>>", values.iter().format(", ")),
            Self::Function(function) => {
                if let Some(names) = function.get_field_names() {
                    let fields = names.iter().zip(&function.values);
                    let fields = fields.format_with(", ", |(name, value), write| {
                        write(&format_args!("{name} |-> {value}"))
                    });
                    return write!(formatter, "[{fields}]");
                }
                let pairs = function.keys.iter().zip(&function.values);
                let pairs = pairs.format_with(" @@ ", |(key, value), write| {
                    write(&format_args!("{key} :> {value}"))
                });
                write!(formatter, "({pairs})")
            }
        })
    }
}
