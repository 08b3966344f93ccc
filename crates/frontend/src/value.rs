//! The values of variables and parameters, in any language.

use std::fmt::{self, Display, Formatter};
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::json;

/// A front end gives each of its values one form, so that equal values compare equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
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

    /// Converts the value to the Informal Trace Format (ITF) of Apalache and Quint.
    pub fn to_itf(&self) -> serde_json::Value {
        let convert_all = |values: &[Self]| values.iter().map(Self::to_itf).collect_vec();
        match self {
            Self::Undefined => json!({"#unserializable": "undefined"}),
            Self::Boolean(value) => json!(value),
            Self::Integer(value) => json!({"#bigint": value.to_string()}),
            Self::String(text) | Self::Symbol(text) => json!(text),
            Self::Sequence(elements) => convert_all(elements).into(),
            Self::Set(elements) => json!({"#set": convert_all(elements)}),
            Self::Record(fields) => (fields.iter())
                .map(|(name, value)| (&**name, value.to_itf()))
                .collect(),
            Self::Map(entries) => {
                let pairs = (entries.iter()).map(|(key, value)| [key.to_itf(), value.to_itf()]);
                json!({"#map": pairs.collect_vec()})
            }
        }
    }
}

struct Notated<'a>(&'a Value, Notation);

impl Display for Notated<'_> {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let notate = |value| Notated(value, self.1);
        match (self.0, self.1) {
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
        }
    }
}
