//! The binary form of specifications and results: a tag, then JSON. Postcard is not
//! self-describing, so this is what lets a field with a default be added without a migration.

use std::fmt::{self, Formatter};
use std::marker::PhantomData;

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

use super::version1;
use crate::{Adjustments, LivenessKind, PropertyKind, RunResult, RunSpec};

/// Version 1 began with its `format_version`, which was 1.
const JSON_TAG: u32 = 2;

/// Parses JSON that may hold a result. The values of a trace limit their own depth, so the parser does not.
pub fn decode_json<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    let mut deserializer = serde_json::Deserializer::from_slice(json);
    deserializer.disable_recursion_limit();
    let value = T::deserialize(&mut deserializer)?;
    deserializer.end()?;
    Ok(value)
}

macro_rules! implement_envelope {
    ($type:ident) => {
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    return $type::serialize(self, serializer);
                }
                let json = serde_json::to_string(self).map_err(ser::Error::custom)?;
                (JSON_TAG, json).serialize(serializer)
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    return $type::deserialize(deserializer).map(Self::upgrade_version1);
                }
                let visitor = EnvelopeVisitor::<Self, version1::$type>(PhantomData);
                deserializer.deserialize_tuple(2, visitor)
            }
        }
    };
}

implement_envelope!(RunSpec);
implement_envelope!(RunResult);

impl RunSpec {
    fn upgrade_version1(self) -> Self {
        self
    }
}

impl RunResult {
    /// Fills in the fields that version 1 lacks and that follow from its other fields.
    fn upgrade_version1(mut self) -> Self {
        if self.incomplete_reason.as_deref() == Some(version1::UNDECIDED_SYMMETRY_REASON) {
            self.restart.get_or_insert(Adjustments {
                is_symmetry_undecided: true,
                ..Adjustments::default()
            });
        }
        for property in &mut self.properties_checked {
            if property.kind == PropertyKind::Liveness {
                property
                    .liveness_kind
                    .get_or_insert(LivenessKind::StaysPossible);
            }
        }
        let steps = self
            .violation
            .iter_mut()
            .flat_map(|violation| &mut violation.trace);
        steps.for_each(version1::add_structured_values);
        self
    }
}

struct EnvelopeVisitor<Current, Version1>(PhantomData<(Current, Version1)>);

impl<'de, Current, Version1> Visitor<'de> for EnvelopeVisitor<Current, Version1>
where
    Current: DeserializeOwned,
    Version1: DeserializeOwned + Serialize,
{
    type Value = Current;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("a format tag and a record")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Current, A::Error> {
        #[derive(Serialize)]
        struct Versioned<T> {
            format_version: u32,
            #[serde(flatten)]
            record: T,
        }

        let json = match fields.next_element()? {
            Some(JSON_TAG) => fields.next_element::<String>()?,
            Some(format_version @ 1) => (fields.next_element::<Version1>()?)
                .map(|record| {
                    serde_json::to_string(&Versioned {
                        format_version,
                        record,
                    })
                })
                .transpose()
                .map_err(Error::custom)?,
            tag => return Err(Error::custom(format!("unknown format tag {tag:?}"))),
        };
        let json = json.ok_or_else(|| Error::invalid_length(1, &self))?;
        decode_json(json.as_bytes()).map_err(Error::custom)
    }
}
