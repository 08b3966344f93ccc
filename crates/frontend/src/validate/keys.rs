//! The keys of a line of a log.

use std::borrow::Cow;
use std::fmt::{self, Formatter};

use serde::de::{Error, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::tape::{Key, Tape};

/// Each key that has a meaning, with the greatest edit distance of a misspelling of it.
const KEYS: [(&str, usize); 3] = [("rule", 1), ("parameters", 4), ("state", 2)];

#[derive(Default)]
pub(super) struct Line<'a> {
    pub rule: Option<Tape<'a>>,
    pub parameters: Option<Tape<'a>>,
    pub state: Option<Tape<'a>>,
    pub ignored_keys: Vec<Cow<'a, str>>,
    /// An ignored key, the key that it resembles, and its value.
    pub similar_keys: Vec<(Cow<'a, str>, &'static str, Tape<'a>)>,
}

fn find_similar_key(key: &str) -> Option<&'static str> {
    let mut keys = KEYS.into_iter();
    let similar = keys.find(|&(name, max_distance)| {
        name.len().abs_diff(key.len()) <= max_distance
            && strsim::osa_distance(&key.to_ascii_lowercase(), name) <= max_distance
    });
    similar.map(|(name, _)| name)
}

struct LineVisitor;

impl<'a> Visitor<'a> for LineVisitor {
    type Value = Line<'a>;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut map: A) -> Result<Line<'a>, A::Error> {
        let mut line = Line::default();
        while let Some(Key(key)) = map.next_key()? {
            let field = match &*key {
                "rule" => &mut line.rule,
                "parameters" => &mut line.parameters,
                "state" => &mut line.state,
                _ => {
                    match find_similar_key(&key) {
                        Some(name) => {
                            line.similar_keys
                                .push((key.clone(), name, map.next_value()?))
                        }
                        None => _ = map.next_value::<IgnoredAny>()?,
                    }
                    line.ignored_keys.push(key);
                    continue;
                }
            };
            if field.is_some() {
                return Err(Error::custom(format_args!("duplicate field `{key}`")));
            }
            *field = map.next_value()?;
        }
        Ok(line)
    }
}

impl<'a> Deserialize<'a> for Line<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(LineVisitor)
    }
}
