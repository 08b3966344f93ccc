//! Reads JSON that a model takes as input.

use std::fmt::{self, Formatter};

use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Unexpected, Visitor};

use crate::Value;

/// Parses the value in `text` or, with `is_line_delimited`, the sequence of those in its lines. An array becomes a sequence,
/// and an object a record with its keys in their order, duplicates included. An error has the line and the column.
///
/// Numbers must be 32-bit integers, except under a key that `is_key_used` rejects, where they are truncated to those.
pub fn parse_json(
    text: &str,
    is_line_delimited: bool,
    is_key_used: &dyn Fn(&str) -> bool,
) -> Result<Value, String> {
    let parse_value = |text: &str| {
        let mut deserializer = serde_json::Deserializer::from_str(text);
        let value = ValueVisitor {
            is_key_used,
            is_exact: true,
        }
        .deserialize(&mut deserializer)?;
        deserializer.end().map(|()| value)
    };
    let text = text.trim_start_matches('\u{feff}');
    if !is_line_delimited {
        return parse_value(text).map_err(|error| error.to_string());
    }
    let lines = text.lines().zip(1..).filter(|it| !it.0.trim().is_empty());
    let values = lines.map(|(line, number)| {
        parse_value(line).map_err(|it| {
            it.to_string()
                .replace(" at line 1 ", &format!(" at line {number} "))
        })
    });
    values.collect::<Result<_, _>>().map(Value::Sequence)
}

#[derive(Clone, Copy)]
struct ValueVisitor<'a> {
    is_key_used: &'a dyn Fn(&str) -> bool,
    is_exact: bool,
}

impl ValueVisitor<'_> {
    fn convert_number<E: Error>(
        self,
        truncated: i32,
        is_equal: bool,
        number: Unexpected,
    ) -> Result<Value, E> {
        match is_equal || !self.is_exact {
            true => Ok(Value::Integer(truncated.into())),
            false => Err(E::invalid_value(number, &self)),
        }
    }
}

impl<'de> DeserializeSeed<'de> for ValueVisitor<'_> {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for ValueVisitor<'_> {
    type Value = Value;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("a Boolean, 32-bit integer, string, array or object")
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(Value::Boolean(value))
    }

    fn visit_i64<E: Error>(self, value: i64) -> Result<Value, E> {
        self.convert_number(
            value as i32,
            i32::try_from(value).is_ok(),
            Unexpected::Signed(value),
        )
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<Value, E> {
        self.convert_number(
            value as i32,
            i32::try_from(value).is_ok(),
            Unexpected::Unsigned(value),
        )
    }

    fn visit_f64<E: Error>(self, value: f64) -> Result<Value, E> {
        self.convert_number(
            value as i64 as i32,
            f64::from(value as i32) == value,
            Unexpected::Float(value),
        )
    }

    fn visit_str<E>(self, text: &str) -> Result<Value, E> {
        Ok(Value::String(text.into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Value, A::Error> {
        let mut items = Vec::new();
        while let Some(item) = elements.next_element_seed(self)? {
            items.push(item);
        }
        Ok(Value::Sequence(items))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value, A::Error> {
        let mut fields = Vec::new();
        while let Some(key) = entries.next_key::<String>()? {
            let is_exact = (self.is_key_used)(&key);
            let value = entries.next_value_seed(Self { is_exact, ..self })?;
            fields.push((key.into(), value));
        }
        Ok(Value::Record(fields))
    }
}
