//! Reads what earlier log formats have stored.
//!
//! These rules never change. A later entry names a run by its id, so a replay must assign every id as
//! the release that wrote the log did.

mod imports;
mod origins;
#[cfg(test)]
mod tests;
mod version1;

use serde::Deserialize;

pub use self::imports::Importer;
use self::origins::{Deletions, ExportedRun, RunOrigins};
pub use self::version1::migrate_version1_rows;

/// The commands and the fields of log format 3 that [`crate::log::Command`] lacks.
#[derive(Deserialize)]
pub enum LegacyCommand {
    Submit {
        #[serde(default)]
        term: u64,
    },
    ImportRun(Box<ExportedRun>),
    ImportDeletions(Deletions),
}

/// The field of log format 3 that [`crate::log::LogState`] lacks.
#[derive(Default, Deserialize)]
pub struct LegacyState {
    #[serde(default)]
    pub origins: RunOrigins,
}
