//! The values of variables and parameters, in any language.

use std::cell::Cell;
use std::fmt::{self, Display, Formatter};
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Levels of nested values in a file. Deeper ones could not be dropped without a stack overflow.
const MAX_VALUE_DEPTH: usize = 1 << 16;

/// Runs one level of a recursion over a value, on a new stack segment if the current one is nearly full.
pub(crate) fn grow_stack<T>(body: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(128 << 10, 2 << 20, body)
}

/// A front end gives each of its values one form, so that equal values compare equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(remote = "Self", rename_all = "kebab-case")]
pub enum Value {
    #[default]
    Undefined,
    Boolean(bool),
    Integer(i64),
    String(Arc<str>),
    /// An enum member, a scalarset value or a model value.
    Symbol(Arc<str>),
    Sequence(Vec<Value>),
    Set(Vec<Value>),
    Record(Vec<(Arc<str>, Value)>),
    /// An array or a function, as pairs of key and value.
    Map(Vec<(Value, Value)>),
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        grow_stack(|| Value::serialize(self, serializer))
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        thread_local!(static DEPTH: Cell<usize> = const { Cell::new(0) });
        let depth = DEPTH.get();
        if depth > MAX_VALUE_DEPTH {
            return Err(de::Error::custom(format!(
                "a value is nested more than {MAX_VALUE_DEPTH} levels deep"
            )));
        }
        DEPTH.set(depth + 1);
        let value = grow_stack(|| Value::deserialize(deserializer));
        DEPTH.set(depth);
        value
    }
}

/// The syntax in which values are shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Notation {
    #[default]
    Murphi,
    Tla,
}

impl Value {
    /// Returns the value as source text on one line.
    pub fn format_text(&self, notation: Notation) -> String {
        Notated(self, notation).to_string()
    }

    /// Whether a component lies more than `max_depth` levels below this value.
    pub fn is_deeper_than(&self, max_depth: usize) -> bool {
        let is_deep = |child: &Self| max_depth == 0 || child.is_deeper_than(max_depth - 1);
        match self {
            Self::Sequence(elements) | Self::Set(elements) => elements.iter().any(is_deep),
            Self::Record(fields) => fields.iter().any(|(_, value)| is_deep(value)),
            Self::Map(entries) => {
                (entries.iter()).any(|(key, value)| is_deep(key) || is_deep(value))
            }
            _ => false,
        }
    }
}

/// Serializes a value in the Informal Trace Format (ITF) of Apalache and Quint.
pub struct Itf<'a>(pub &'a Value);

impl Serialize for Itf<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        grow_stack(|| match self.0 {
            Value::Undefined => serializer.collect_map([("#unserializable", "undefined")]),
            Value::Boolean(value) => value.serialize(serializer),
            Value::Integer(value) => serializer.collect_map([("#bigint", format_args!("{value}"))]),
            Value::String(text) | Value::Symbol(text) => text.serialize(serializer),
            Value::Sequence(elements) => serializer.collect_seq(elements.iter().map(Itf)),
            Value::Set(elements) => {
                serializer.collect_map([("#set", elements.iter().map(Itf).collect_vec())])
            }
            Value::Record(fields) => {
                serializer.collect_map(fields.iter().map(|(name, value)| (name, Itf(value))))
            }
            Value::Map(entries) => {
                let pairs = entries.iter().map(|(key, value)| [Itf(key), Itf(value)]);
                serializer.collect_map([("#map", pairs.collect_vec())])
            }
        })
    }
}

struct Notated<'a>(&'a Value, Notation);

impl Display for Notated<'_> {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let notate = |value| Notated(value, self.1);
        grow_stack(|| match (self.0, self.1) {
            (Value::Undefined, _) => formatter.write_str("undefined"),
            (Value::Boolean(value), Notation::Murphi) => write!(formatter, "{value}"),
            (Value::Boolean(true), Notation::Tla) => formatter.write_str("TRUE"),
            (Value::Boolean(false), Notation::Tla) => formatter.write_str("FALSE"),
            (Value::Integer(value), _) => write!(formatter, "{value}"),
            (Value::String(text), _) => write!(formatter, "{text:?}"),
            (Value::Symbol(name), _) => formatter.write_str(name),
            (Value::Sequence(items), _) => {
                write!(formatter, "<<{}>>", items.iter().map(notate).format(", "))
            }
            (Value::Set(items), _) => {
                write!(formatter, "{{{}}}", items.iter().map(notate).format(", "))
            }
            (Value::Record(fields), _) => {
                let fields = fields.iter().format_with(", ", |(name, value), write| {
                    write(&format_args!("{name} |-> {}", notate(value)))
                });
                write!(formatter, "[{fields}]")
            }
            (Value::Map(entries), _) => {
                let entries = entries.iter().format_with(" @@ ", |(key, value), write| {
                    write(&format_args!("{} :> {}", notate(key), notate(value)))
                });
                write!(formatter, "({entries})")
            }
        })
    }
}
