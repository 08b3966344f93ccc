//! A violation that random walks have found before their run has ended.

use std::sync::Arc;

use fleetcheck_engine::WalkProgress;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::{RunResult, decode_json};

/// The result that the run has if it ends without a violation of its own. It has no trace.
#[derive(Clone, Debug, PartialEq)]
pub struct EarlyViolation(Arc<RunResult>);

/// No number of a result is NaN.
impl Eq for EarlyViolation {}

impl EarlyViolation {
    /// Returns `None` if `result` has no violation.
    pub fn from_result(mut result: RunResult) -> Option<Self> {
        result.remove_trace();
        result.violation.is_some().then(|| Self(result.into()))
    }

    /// Returns `None` if `walks` have no violation.
    pub fn from_progress(walks: &WalkProgress) -> Option<Self> {
        walks.violation.as_ref()?;
        Self::from_result(RunResult::from_walk_progress(walks)?)
    }

    pub fn to_result(&self) -> RunResult {
        RunResult::clone(&self.0)
    }
}

/// Logs hold the JSON of the result as one string.
impl Serialize for EarlyViolation {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let json = serde_json::to_string(&*self.0).map_err(ser::Error::custom)?;
        json.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for EarlyViolation {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = String::deserialize(deserializer)?;
        (decode_json(json.as_bytes()).map(Self)).map_err(de::Error::custom)
    }
}
