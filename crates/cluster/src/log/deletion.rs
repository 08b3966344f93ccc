//! Selects the runs that a user deletes, and recognizes their handles afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{RequestError, RunHandle};
use crate::RunId;

/// Every snapshot holds the tombstones.
const MAX_TOMBSTONE_COUNT: usize = 1 << 14;

/// The checksums of the deleted runs with the highest ids. A diverged log has other runs with those ids.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tombstones(Arc<BTreeMap<RunId, u32>>);

impl Tombstones {
    pub(super) fn insert_handles(&mut self, handles: &[RunHandle]) {
        let checksums = Arc::make_mut(&mut self.0);
        checksums.extend(
            handles
                .iter()
                .filter_map(|it| Some((it.id, it.key_checksum?))),
        );
        while checksums.len() > MAX_TOMBSTONE_COUNT {
            checksums.pop_first();
        }
    }

    pub(crate) fn iter_handles(&self) -> impl Iterator<Item = RunHandle> {
        self.0.iter().map(|(&id, &checksum)| RunHandle {
            id,
            key_checksum: Some(checksum),
        })
    }

    pub(crate) fn get_checksum(&self, id: RunId) -> Option<u32> {
        self.0.get(&id).copied()
    }

    /// Returns `false` if the deleted run with the id of `handle` is known to be another one.
    pub(super) fn may_match_handle(&self, handle: RunHandle) -> bool {
        (self.0.get(&handle.id).zip(handle.key_checksum)).is_none_or(|(&kept, given)| kept == given)
    }
}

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
    #[error(
        "the id {0} is ambiguous, because a restored log may have given it to another run; pass the \
         handle, which `fleetcheck runs` lists"
    )]
    AmbiguousId(RunId),
}

impl From<SelectionError> for RequestError {
    fn from(error: SelectionError) -> Self {
        match error {
            SelectionError::UnknownRun(handle) => Self::UnknownRun(handle),
            _ => Self::Invalid(error.to_string()),
        }
    }
}
