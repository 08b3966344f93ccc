//! The JSON value of a log line, as a partial description of a model's value.

use std::borrow::Cow;
use std::fmt::{self, Display, Formatter};

use itertools::Itertools;
use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Unexpected, Visitor};

use crate::{Notation, Value};

/// It borrows its text from the line, which `serde_json::Value` cannot.
#[derive(Debug)]
pub(super) enum Pattern<'a> {
    Null,
    Boolean(bool),
    Integer(i64),
    Text(Cow<'a, str>),
    Array(Vec<Pattern<'a>>),
    Object(Vec<(Cow<'a, str>, Pattern<'a>)>),
}

/// Where a value differs from a pattern.
pub(super) struct Mismatch<'a> {
    /// The value and the child index of each level above, innermost first.
    pub parents: Vec<(&'a Value, usize)>,
    pub actual: &'a Value,
    pub expected: Expectation<'a>,
}

pub(super) enum Expectation<'a> {
    Pattern(&'a Pattern<'a>),
    /// A field name or an index.
    Component(&'a str),
}

impl Pattern<'_> {
    pub fn matches_value(&self, value: &Value, notation: Notation) -> bool {
        self.compare_at("", value, notation).is_ok()
    }

    /// Compares the pattern with the part of `value` at `path`, such as `[1].phase`.
    pub fn compare_at<'a>(
        &'a self,
        path: &'a str,
        value: &'a Value,
        notation: Notation,
    ) -> Result<(), Mismatch<'a>> {
        if !path.is_empty() {
            let (component, rest) = match path.strip_prefix('[') {
                Some(path) => path.split_once(']').unwrap_or((path, "")),
                None => split_name(path.trim_start_matches('.')),
            };
            return self.compare_component(component, rest, value, 0, notation);
        }
        let is_match = match (self, value) {
            (Self::Object(entries), Value::Record(_) | Value::Map(_) | Value::Sequence(_)) => {
                return (entries.iter().enumerate()).try_for_each(|(hint, (key, pattern))| {
                    pattern.compare_component(key, "", value, hint, notation)
                });
            }
            (Self::Array(patterns), Value::Map(_) | Value::Sequence(_))
                if patterns.len() == value.count_children() =>
            {
                return (patterns.iter().enumerate()).try_for_each(|(index, pattern)| {
                    pattern.compare_child("", value, index, notation)
                });
            }
            (Self::Array(patterns), Value::Set(elements)) => {
                let is_match = |pattern: &Self, element| pattern.matches_value(element, notation);
                patterns.len() == elements.len()
                    && (patterns.iter())
                        .all(|pattern| elements.iter().any(|element| is_match(pattern, element)))
                    && (elements.iter())
                        .all(|element| patterns.iter().any(|pattern| is_match(pattern, element)))
            }
            (Self::Null, Value::Undefined) => true,
            (Self::Boolean(expected), Value::Boolean(actual)) => expected == actual,
            (Self::Integer(expected), Value::Integer(actual)) => expected == actual,
            (Self::Integer(expected), Value::Symbol(name)) => {
                get_scalarset_index(name).and_then(|text| text.parse().ok()) == Some(*expected)
            }
            (Self::Text(text), _) => has_text(value, text, notation),
            _ => false,
        };
        is_match.then_some(()).ok_or(Mismatch {
            parents: Vec::new(),
            actual: value,
            expected: Expectation::Pattern(self),
        })
    }

    /// The search for `component` starts at child `hint`, because logs mostly keep the order.
    fn compare_component<'a>(
        &'a self,
        component: &'a str,
        rest: &'a str,
        value: &'a Value,
        hint: usize,
        notation: Notation,
    ) -> Result<(), Mismatch<'a>> {
        let count = value.count_children();
        let index = (hint..count)
            .chain(0..hint.min(count))
            .find(|&index| match value {
                Value::Record(fields) => *fields[index].0 == *component,
                Value::Map(entries) => has_text(&entries[index].0, component, notation),
                _ => component.parse() == Ok(index + 1),
            });
        let index = index.ok_or(Mismatch {
            parents: Vec::new(),
            actual: value,
            expected: Expectation::Component(component),
        })?;
        self.compare_child(rest, value, index, notation)
    }

    fn compare_child<'a>(
        &'a self,
        path: &'a str,
        value: &'a Value,
        index: usize,
        notation: Notation,
    ) -> Result<(), Mismatch<'a>> {
        (self.compare_at(path, value.get_child(index), notation)).map_err(|mut mismatch| {
            mismatch.parents.push((value, index));
            mismatch
        })
    }
}

/// Splits `path` into its leading name and the rest.
pub(super) fn split_name(path: &str) -> (&str, &str) {
    path.split_at(path.find(['.', '[']).unwrap_or(path.len()))
}

fn get_scalarset_index(name: &str) -> Option<&str> {
    let (_, index) = name.rsplit_once('_')?;
    index
        .bytes()
        .all(|byte| byte.is_ascii_digit())
        .then_some(index)
}

fn has_text(value: &Value, text: &str, notation: Notation) -> bool {
    match value {
        Value::Symbol(name) => **name == *text || get_scalarset_index(name) == Some(text),
        Value::String(content) => {
            **content == *text
                || text
                    .strip_prefix('"')
                    .and_then(|text| text.strip_suffix('"'))
                    == Some(content)
        }
        Value::Integer(value) => text.parse() == Ok(*value),
        Value::Boolean(value) => text.eq_ignore_ascii_case(if *value { "true" } else { "false" }),
        _ => value.format_text(notation) == text,
    }
}

impl Display for Pattern<'_> {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        match self {
            Self::Null => formatter.write_str("null"),
            Self::Boolean(value) => value.fmt(formatter),
            Self::Integer(value) => value.fmt(formatter),
            Self::Text(text) => write!(formatter, "{text:?}"),
            Self::Array(patterns) => write!(formatter, "[{}]", patterns.iter().format(", ")),
            Self::Object(entries) => {
                let entries = entries
                    .iter()
                    .map(|(key, pattern)| format!("{key:?}: {pattern}"));
                write!(formatter, "{{{}}}", entries.format(", "))
            }
        }
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Pattern<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(PatternVisitor)
    }
}

struct PatternVisitor;

impl<'de> Visitor<'de> for PatternVisitor {
    type Value = Pattern<'de>;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("a value whose numbers are 64-bit integers")
    }

    fn visit_unit<E>(self) -> Result<Self::Value, E> {
        Ok(Pattern::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Self::Value, E> {
        Ok(Pattern::Boolean(value))
    }

    fn visit_i64<E>(self, value: i64) -> Result<Self::Value, E> {
        Ok(Pattern::Integer(value))
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<Self::Value, E> {
        (value.try_into().map(Pattern::Integer))
            .map_err(|_| E::invalid_value(Unexpected::Unsigned(value), &self))
    }

    fn visit_f64<E: Error>(self, value: f64) -> Result<Self::Value, E> {
        match value.fract() == 0.0 && value.abs() < (1u64 << f64::MANTISSA_DIGITS) as f64 {
            true => Ok(Pattern::Integer(value as i64)),
            false => Err(E::invalid_value(Unexpected::Float(value), &self)),
        }
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Self::Value, E> {
        Ok(Pattern::Text(text.into()))
    }

    fn visit_str<E>(self, text: &str) -> Result<Self::Value, E> {
        Ok(Pattern::Text(text.to_owned().into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| elements.next_element().transpose())
            .try_collect()
            .map(Pattern::Array)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut entries = Vec::new();
        while let Some((Pattern::Text(key), pattern)) = map.next_entry()? {
            entries.push((key, pattern));
        }
        Ok(Pattern::Object(entries))
    }
}
