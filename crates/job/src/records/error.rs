//! The errors of a run.

use fleetcheck_model::WaitError;
use serde::{Deserialize, Serialize};

/// Why a run has no result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
pub enum JobError {
    /// The model or the options are invalid. The message is a complete diagnostic.
    #[error("{0}")]
    Invalid(String),
    /// A broken invariant of the checker.
    #[error("internal error: {0}")]
    Internal(String),
    /// The cancellation token was set.
    #[error("interrupted")]
    Stopped,
}

impl From<fleetcheck_frontend::SourceError> for JobError {
    fn from(error: fleetcheck_frontend::SourceError) -> Self {
        Self::Invalid(error.0)
    }
}

/// Refuses a serialized `kind` whose `version` is not [`FORMAT_VERSION`](crate::FORMAT_VERSION).
pub fn check_format_version(kind: &str, version: u32) -> Result<(), JobError> {
    if version == crate::FORMAT_VERSION {
        return Ok(());
    }
    Err(JobError::Invalid(format!(
        "the {kind} has format version {version}, but this checker reads only version {}",
        crate::FORMAT_VERSION
    )))
}

impl From<WaitError> for JobError {
    fn from(error: WaitError) -> Self {
        match error {
            WaitError::Cancelled => Self::Stopped,
            error => Self::Internal(error.to_string()),
        }
    }
}
