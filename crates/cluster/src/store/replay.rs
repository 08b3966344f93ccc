//! Computes the state of a node's log, of any format, without starting the node.

use anyhow::{Context, Result, bail, ensure};
use redb::ReadableTable;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use super::legacy::{Importer, LegacyCommand, LegacyState};
use super::tables::ENTRIES;
use super::{MEMBER_OWNER_PREFIX, Store, UPGRADE_RECORD, decode_row};
use crate::config::LEGACY_LOG_FILE_NAME;
use crate::log::{Command, LogState};

// These types are the parts of those of `raft` that all formats share.

#[derive(Deserialize)]
struct LogId {
    index: u64,
}

#[derive(Deserialize)]
struct SnapshotMeta {
    last_log_id: Option<LogId>,
}

#[derive(Deserialize)]
struct Applied<State> {
    runs: State,
    #[serde(default)]
    is_migrated: bool,
}

#[derive(Deserialize)]
struct Entry<C> {
    payload: EntryPayload<C>,
}

#[derive(Deserialize)]
enum EntryPayload<C> {
    Blank,
    Normal(Payload<C>),
    Membership(IgnoredAny),
}

/// Every variant of the payload is an object with one field.
#[derive(Deserialize)]
struct Payload<C> {
    #[serde(rename = "Run")]
    command: Option<C>,
    #[serde(rename = "CompleteMigration")]
    migration: Option<IgnoredAny>,
}

fn decode_command<C: DeserializeOwned>(row: &[u8]) -> Result<Option<C>> {
    Ok(match decode_row::<Entry<C>>(row)?.payload {
        EntryPayload::Normal(payload) => payload.command,
        _ => None,
    })
}

/// Returns the state of the snapshot, and the index of the first entry after it.
fn read_snapshot<State: DeserializeOwned + Default>(store: &Store) -> Result<(State, u64)> {
    Ok(match store.read_record("snapshot")? {
        Some((SnapshotMeta { last_log_id }, Applied { runs, .. })) => {
            (runs, last_log_id.map_or(0, |id| id.index + 1))
        }
        None => Default::default(),
    })
}

fn apply_entry(importer: &mut Importer, state: &mut LogState, row: &[u8]) -> Result<()> {
    let legacy_command = match decode_command(row) {
        Ok(Some(LegacyCommand::ImportRun(run))) => return importer.import_run(state, *run),
        Ok(Some(LegacyCommand::ImportDeletions(deletions))) => {
            return importer.import_deletions(state, deletions);
        }
        other => other,
    };
    let (commands, next_id) = (decode_command::<Command>(row)?, state.last_run_id + 1);
    (importer.store).apply_commands(state, Vec::from_iter(commands))?;
    if let Ok(Some(LegacyCommand::Submit { term })) = legacy_command
        && state.last_run_id == next_id
    {
        importer.origins.insert_submission(next_id, term);
    }
    Ok(())
}

/// Fails if a member's log is empty, or is to continue that of an earlier release but may still lack its runs.
fn check_migration(store: &Store) -> Result<()> {
    let snapshot: Option<(IgnoredAny, Applied<IgnoredAny>)> = store.read_record("snapshot")?;
    let entries = store.begin_read()?.open_table(ENTRIES)?;
    // The first start can end before it has written `UPGRADE_RECORD`.
    let is_empty = snapshot.is_none() && entries.first()?.is_none();
    ensure!(
        !(is_empty && store.read_owner()?.starts_with(MEMBER_OWNER_PREFIX)),
        "it has no entry; use the log of another node, or {LEGACY_LOG_FILE_NAME} during an upgrade"
    );
    if store.read_record::<IgnoredAny>(UPGRADE_RECORD)?.is_none()
        || snapshot.is_some_and(|(_, applied)| applied.is_migrated)
    {
        return Ok(());
    }
    for row in entries.iter()? {
        let entry: Entry<IgnoredAny> = decode_row(row?.1.value())?;
        if matches!(entry.payload, EntryPayload::Normal(payload) if payload.migration.is_some()) {
            return Ok(());
        }
    }
    bail!(
        "its node has not completed the upgrade; the runs are in the nodes' {LEGACY_LOG_FILE_NAME}"
    )
}

/// Applies all entries of `store`, because its commit index is only a lower bound.
pub(super) fn replay_log(store: &Store) -> Result<LogState> {
    check_migration(store)?;
    let (mut state, first_index) = read_snapshot(store)?;
    let LegacyState { origins } = read_snapshot(store)?.0;
    let mut importer = Importer { store, origins };
    let entries = store.begin_read()?.open_table(ENTRIES)?;
    for row in entries.range(first_index..)? {
        let (index, row) = row?;
        apply_entry(&mut importer, &mut state, row.value())
            .with_context(|| format!("cannot apply entry {}", index.value()))?;
    }
    importer.convert_imports(&mut state)?;
    Ok(state)
}
