//! Selects the runs that a user deletes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::RunHandle;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Selection {
    /// Each run must have ended. One that is already deleted is skipped.
    Runs(Vec<RunHandle>),
    /// The ended runs that were submitted more than this long ago.
    OlderThan(Duration),
}
