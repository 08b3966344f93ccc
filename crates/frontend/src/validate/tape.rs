//! A JSON value of a log line in one allocation. Parsing it into a tree takes most of the time of a
//! validation.

use std::borrow::Cow;
use std::fmt::{self, Display, Formatter};

use itertools::Itertools;
use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Unexpected, Visitor};

use crate::Value;

/// The key and the value of the entry that marks an object as partial.
const PARTIAL_MARKER: &str = "...";

/// The nodes of a value in preorder.
pub(super) struct Tape<'a>(Vec<Node<'a>>);

#[derive(PartialEq)]
struct Node<'a> {
    /// Empty unless the parent is an object.
    key: Cow<'a, str>,
    kind: Kind<'a>,
    descendant_count: usize,
}

#[derive(PartialEq)]
pub(super) enum Kind<'a> {
    Null,
    Boolean(bool),
    Integer(i64),
    Text(Cow<'a, str>),
    Array,
    Object {
        /// It had the entry `"...": "..."`, which is not among its children.
        is_partial: bool,
    },
}

/// A node with its descendants.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Pattern<'a>(&'a [Node<'a>]);

impl Tape<'_> {
    pub fn get_root(&self) -> Pattern<'_> {
        Pattern(&self.0)
    }
}

impl<'a> Pattern<'a> {
    pub fn get_key(self) -> &'a str {
        &self.0[0].key
    }

    pub fn get_kind(self) -> &'a Kind<'a> {
        &self.0[0].kind
    }

    /// See [`LoggedArguments`](crate::LoggedArguments).
    pub fn convert_value(self) -> Value {
        let convert_entry = |child: Self| {
            let key = child.get_key();
            (
                key.parse()
                    .map_or(Value::String(key.into()), Value::Integer),
                child.convert_value(),
            )
        };
        match self.get_kind() {
            Kind::Null => Value::Undefined,
            Kind::Boolean(value) => Value::Boolean(*value),
            Kind::Integer(value) => Value::Integer(*value),
            Kind::Text(text) => Value::String((**text).into()),
            Kind::Array => Value::Sequence(self.list_children().map(Self::convert_value).collect()),
            Kind::Object { .. } => Value::Map(self.list_children().map(convert_entry).collect()),
        }
    }

    pub fn list_children(self) -> impl Iterator<Item = Self> + Clone {
        let mut rest = &self.0[1..];
        std::iter::from_fn(move || {
            let length = rest.first()?.descendant_count + 1;
            rest.split_off(..length).map(Self)
        })
    }
}

impl Display for Pattern<'_> {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        match self.get_kind() {
            Kind::Null => formatter.write_str("null"),
            Kind::Boolean(value) => value.fmt(formatter),
            Kind::Integer(value) => value.fmt(formatter),
            Kind::Text(text) => write!(formatter, "{text:?}"),
            Kind::Array => write!(formatter, "[{}]", self.list_children().format(", ")),
            Kind::Object { is_partial } => {
                let entries =
                    (self.list_children()).map(|child| format!("{:?}: {child}", child.get_key()));
                let marker = is_partial.then(|| format!("{PARTIAL_MARKER:?}: {PARTIAL_MARKER:?}"));
                write!(formatter, "{{{}}}", entries.chain(marker).format(", "))
            }
        }
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Tape<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut nodes = Vec::new();
        Writer::append_node(&mut nodes, "".into()).deserialize(deserializer)?;
        Ok(Self(nodes))
    }
}

/// Fills in the last node, and appends its descendants.
struct Writer<'t, 'de>(&'t mut Vec<Node<'de>>);

#[derive(Deserialize)]
pub(super) struct Key<'a>(#[serde(borrow)] pub Cow<'a, str>);

impl<'t, 'de> Writer<'t, 'de> {
    fn append_node(nodes: &'t mut Vec<Node<'de>>, key: Cow<'de, str>) -> Self {
        nodes.push(Node {
            key,
            kind: Kind::Null,
            descendant_count: 0,
        });
        Self(nodes)
    }

    /// Completes the node that was the last one when there were `length`.
    fn complete_node<E>(self, length: usize, kind: Kind<'de>) -> Result<(), E> {
        self.0[length - 1].descendant_count = self.0.len() - length;
        self.0[length - 1].kind = kind;
        Ok(())
    }

    fn complete_leaf<E>(self, kind: Kind<'de>) -> Result<(), E> {
        let length = self.0.len();
        self.complete_node(length, kind)
    }
}

impl<'de> DeserializeSeed<'de> for Writer<'_, 'de> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Writer<'_, 'de> {
    type Value = ();

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("a value whose numbers are 64-bit integers")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_bool<E>(self, value: bool) -> Result<(), E> {
        self.complete_leaf(Kind::Boolean(value))
    }

    fn visit_i64<E>(self, value: i64) -> Result<(), E> {
        self.complete_leaf(Kind::Integer(value))
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<(), E> {
        match value.try_into() {
            Ok(value) => self.visit_i64(value),
            Err(_) => Err(E::invalid_value(Unexpected::Unsigned(value), &self)),
        }
    }

    fn visit_f64<E: Error>(self, value: f64) -> Result<(), E> {
        match value.fract() == 0.0 && value.abs() < (1u64 << f64::MANTISSA_DIGITS) as f64 {
            true => self.visit_i64(value as i64),
            false => Err(E::invalid_value(Unexpected::Float(value), &self)),
        }
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<(), E> {
        self.complete_leaf(Kind::Text(text.into()))
    }

    fn visit_str<E>(self, text: &str) -> Result<(), E> {
        self.complete_leaf(Kind::Text(text.to_owned().into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        let length = self.0.len();
        while (elements.next_element_seed(Writer::append_node(self.0, "".into())))?.is_some() {}
        self.0.pop();
        self.complete_node(length, Kind::Array)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<(), A::Error> {
        let length = self.0.len();
        let mut is_partial = false;
        while let Some(Key(key)) = entries.next_key()? {
            let index = self.0.len();
            entries.next_value_seed(Writer::append_node(self.0, key))?;
            let entry = &self.0[index];
            if entry.key == PARTIAL_MARKER && entry.kind == Kind::Text(PARTIAL_MARKER.into()) {
                self.0.pop();
                is_partial = true;
            }
        }
        self.complete_node(length, Kind::Object { is_partial })
    }
}
