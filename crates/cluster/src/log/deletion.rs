//! Selects the runs that a user deletes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{RequestError, RunHandle};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Selection {
    /// Each run must have ended. One that is already deleted is skipped.
    Runs(Vec<RunHandle>),
    /// The ended runs that were submitted more than this long ago.
    OlderThan(Duration),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SelectionError {
    #[error("the log has no run {0}")]
    UnknownRun(RunHandle),
    #[error("run {0} has not ended; cancel it first")]
    UnfinishedRun(RunHandle),
}

impl From<SelectionError> for RequestError {
    fn from(error: SelectionError) -> Self {
        match error {
            SelectionError::UnknownRun(handle) => Self::UnknownRun(handle),
            SelectionError::UnfinishedRun(_) => Self::Invalid(error.to_string()),
        }
    }
}
