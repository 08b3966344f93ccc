//! Describes the log that an earlier release has left in a member's data directory. Nothing writes to it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use openraft::LogIdOptionExt;
use redb::{Durability, ReadableTable};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::history::{History, LegacySummary, LogSummary};
use super::term::LogId;
use crate::NodeId;
use crate::log::{LogState, RunHandle};
use crate::store::{ENTRIES, ForeignLog, LogCopy, Store, decode_row, write_record};

/// An earlier release kept such a file until it had imported `log.outdated-SUFFIX.redb`.
const IMPORT_MARKER_PREFIX: &str = "import-pending-";
const LEGACY_LOG_RECORD: &str = "legacy_log";
const SCRATCH_DIRECTORY_NAME: &str = "log-copy";

/// The current log holds it, so that only the first start reads the legacy log.
#[derive(Serialize, Deserialize)]
struct Description {
    summary: LegacySummary,
    /// The generation and the nodes of the last membership.
    generation: Vec<u64>,
    nodes: BTreeSet<NodeId>,
}

pub struct LegacyLog {
    pub path: PathBuf,
    description: Description,
    /// Logs that the earlier release had renamed, and not imported yet.
    pending_imports: Vec<PathBuf>,
    /// The migration is complete, and the current log lacks a run of this one.
    pub has_missing_runs: AtomicBool,
}

impl LegacyLog {
    /// Returns `None` unless `path` holds a log with entries. It must belong to `owner`.
    pub fn load(path: &Path, owner: &str, store: &Store) -> Result<Option<Self>> {
        if !path.try_exists()? {
            return Ok(None);
        }
        let description = match store.read_record(LEGACY_LOG_RECORD)? {
            Some(description) => description,
            None => {
                let copy = copy_log(path)?;
                let message = format!(
                    "{} belongs to {}, not to {owner}",
                    path.display(),
                    copy.owner
                );
                ensure!(copy.owner == owner, ForeignLog(message));
                let description = describe_log(&copy)?;
                store.write(Durability::Immediate, |transaction| {
                    write_record(transaction, LEGACY_LOG_RECORD, &description)
                })?;
                description
            }
        };
        let mut pending_imports = Vec::new();
        for entry in path.with_file_name(".").read_dir()? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            let create_path = |suffix| path.with_file_name(format!("log.outdated-{suffix}.redb"));
            pending_imports.extend(name.strip_prefix(IMPORT_MARKER_PREFIX).map(create_path));
        }
        Ok(Some(Self {
            path: path.to_owned(),
            description,
            pending_imports,
            has_missing_runs: false.into(),
        }))
    }

    /// Returns `None` if the log has no entry.
    pub fn get_summary(&self) -> Option<&LegacySummary> {
        Some(&self.description.summary).filter(|it| it.log.history.get_last_log_id().is_some())
    }

    /// Returns the generation and the nodes of the last membership.
    pub fn get_membership(&self) -> (&[u64], &BTreeSet<NodeId>) {
        (&self.description.generation, &self.description.nodes)
    }

    pub fn get_handles(&self) -> &[RunHandle] {
        &self.description.summary.handles
    }

    /// Returns the files that may hold runs which the current log lacks.
    pub fn list_unrestored_logs(&self) -> Vec<String> {
        let has_missing_runs = self.has_missing_runs.load(Ordering::Relaxed);
        let paths =
            (has_missing_runs.then_some(&self.path).into_iter()).chain(&self.pending_imports);
        let paths = paths.filter(|path| path.exists());
        paths.map(|path| path.display().to_string()).collect()
    }
}

/// Reads the log at `path` through a temporary copy beside it, and removes the copy that a crash has left.
pub fn copy_log(path: &Path) -> Result<LogCopy> {
    let directory = path.with_file_name(SCRATCH_DIRECTORY_NAME);
    _ = std::fs::remove_dir_all(&directory);
    std::fs::create_dir_all(&directory)?;
    LogCopy::open(path, &directory)
}

/// Returns the `handles` whose runs `state` neither has nor has deleted.
pub fn list_missing_runs(
    store: &Store,
    state: &LogState,
    handles: Vec<RunHandle>,
) -> Result<Vec<RunHandle>> {
    let mut missing = Vec::new();
    for handle in handles {
        let target = state.ids.resolve_handle(handle)?;
        if !state.is_deleted(target) && store.find_handle(state, target.id)? != Some(target) {
            missing.push(handle);
        }
    }
    Ok(missing)
}

fn describe_log(copy: &LogCopy) -> Result<Description> {
    let ids = BTreeSet::from_iter([copy.list_ended_ids()?, copy.list_unfinished_ids()].concat());
    let handles = ids
        .into_iter()
        .map(|id| Ok(copy.read_run(id)?.run.get_handle()));
    let (handles, store) = (handles.collect::<Result<Vec<_>>>()?, copy.get_store());
    let (meta, applied): (SnapshotMeta, Applied) =
        store.read_record("snapshot")?.unwrap_or_default();
    let (mut history, mut membership) = (applied.history, meta.last_membership.membership);
    (meta.last_log_id.into_iter()).for_each(|log_id| history.insert_log_id(log_id));
    let snapshot_length = meta.last_log_id.next_index();
    let entries = store.begin_read()?.open_table(ENTRIES)?;
    for row in entries.iter()? {
        let entry: Entry = decode_row(row?.1.value())?;
        if entry.log_id.index >= snapshot_length {
            history.insert_log_id(entry.log_id);
            if let EntryPayload::Membership(later) = entry.payload {
                membership = later;
            }
        }
    }
    // Log formats 1 and 2 have no such record.
    let committed_length = store.read_record("committed_length")?.unwrap_or(0);
    Ok(Description {
        summary: LegacySummary {
            log: LogSummary {
                history,
                committed_length: snapshot_length.max(committed_length),
            },
            handles,
        },
        generation: membership.generation,
        nodes: membership.members.nodes.into_keys().collect(),
    })
}

// The parts of the rows of log formats 1 to 3 that describe the log rather than its runs.

#[derive(Deserialize)]
struct Entry {
    log_id: LogId,
    payload: EntryPayload,
}

#[derive(Deserialize)]
enum EntryPayload {
    Blank,
    Normal(IgnoredAny),
    Membership(Membership),
}

#[derive(Default, Deserialize)]
struct Membership {
    members: Members,
    generation: Vec<u64>,
}

#[derive(Default, Deserialize)]
struct Members {
    nodes: BTreeMap<NodeId, IgnoredAny>,
}

#[derive(Default, Deserialize)]
struct SnapshotMeta {
    last_log_id: Option<LogId>,
    last_membership: StoredMembership,
}

#[derive(Default, Deserialize)]
struct StoredMembership {
    membership: Membership,
}

#[derive(Default, Deserialize)]
struct Applied {
    #[serde(default)]
    history: History,
}
