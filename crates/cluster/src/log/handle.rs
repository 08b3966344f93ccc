//! Names a run in a request.

use std::fmt;
use std::str::FromStr;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use super::{Run, Submission};
use crate::RunId;

/// Written as `ID-CHECKSUM`, or as `ID` for the run that has that id.
///
/// Every log counts from 1, so an id alone can select the verdict of another model in another log.
/// The checksum of the submission's key and request id prevents that.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RunHandle {
    pub id: RunId,
    pub(crate) key_checksum: Option<u32>,
}

impl RunHandle {
    pub(crate) fn new(id: RunId, submission: &Submission) -> Self {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(submission.key.as_bytes());
        if let Some(request_id) = submission.request_id {
            hasher.update(&request_id.to_le_bytes());
        }
        let key_checksum = Some(hasher.finalize());
        Self { id, key_checksum }
    }

    pub fn has_checksum(self) -> bool {
        self.key_checksum.is_some()
    }

    pub fn matches(self, run: &Run) -> bool {
        self.selects_handle(run.get_handle())
    }

    /// Whether this names the run whose handle is `actual`.
    pub(crate) fn selects_handle(self, actual: Self) -> bool {
        self == actual.id.into() || self == actual
    }
}

impl From<RunId> for RunHandle {
    fn from(id: RunId) -> Self {
        let key_checksum = None;
        Self { id, key_checksum }
    }
}

impl fmt::Display for RunHandle {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.key_checksum {
            Some(checksum) => write!(formatter, "{}-{checksum:08x}", self.id),
            None => write!(formatter, "{}", self.id),
        }
    }
}

/// Serializes a handle as users write it.
pub(super) mod text {
    use serde::{Deserialize, Deserializer, Serializer, de};

    use super::RunHandle;

    pub fn serialize<S: Serializer>(handle: &RunHandle, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(handle)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<RunHandle, D::Error> {
        (String::deserialize(deserializer)?.parse()).map_err(de::Error::custom)
    }
}

impl FromStr for RunHandle {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let Some((id, checksum)) = text.split_once('-') else {
            return Ok(text.parse::<RunId>()?.into());
        };
        ensure!(
            checksum.len() == 8,
            "the checksum after the hyphen must have 8 digits"
        );
        Ok(Self {
            id: id.parse()?,
            key_checksum: Some(u32::from_str_radix(checksum, 16)?),
        })
    }
}
