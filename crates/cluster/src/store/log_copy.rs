//! Reads the runs of a backup file, or of the database of any release, and leaves that file unchanged.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tempfile::TempDir;

use super::backup_file::{MAGIC, load_backup};
use super::replay::replay_log;
use super::{ForeignLog, LOCAL_OWNER, Store};
use crate::RunId;
use crate::log::{Command, LogState, Outcome, RestoreAction, RestoredRun, Run, RunHandle, UsedIds};

const BACKUP_OWNER: &str = "backup";
const REDB_MAGIC: &[u8] = b"redb";

/// A temporary database with the runs of a file. A database cannot be opened without a write.
pub struct LogCopy {
    /// The node and the cluster of a database.
    pub owner: String,
    store: Store,
    state: LogState,
    /// By the id of their run.
    aliases: HashMap<RunId, Vec<RunHandle>>,
    _directory: TempDir,
}

impl LogCopy {
    /// Copies and verifies the whole file at `path`. The copy is in `scratch_directory` until the drop.
    pub fn open(path: &Path, scratch_directory: &Path) -> Result<Self> {
        let directory = (tempfile::Builder::new().prefix("fleetcheck-log-copy-"))
            .tempdir_in(scratch_directory)?;
        let (store, state) = copy_file(path, &directory.path().join("copy.redb"))
            .with_context(|| format!("cannot read the runs of {}", path.display()))?;
        let mut aliases = HashMap::<_, Vec<_>>::new();
        for (alias, target) in state.ids.iter_aliases() {
            aliases.entry(target.id).or_default().push(alias);
        }
        Ok(Self {
            owner: store.read_owner()?,
            store,
            state,
            aliases,
            _directory: directory,
        })
    }

    pub fn get_store(&self) -> &Store {
        &self.store
    }

    pub fn list_used_ids(&self) -> UsedIds {
        self.state.list_used_ids()
    }

    /// Lists only the rows that the state has reached. Others may stem from a lost history.
    pub fn list_ended_ids(&self) -> Result<Vec<RunId>> {
        self.store.list_stored_ids(&self.state)
    }

    pub fn list_unfinished_ids(&self) -> Vec<RunId> {
        self.state.queue.iter().map(|run| run.id).collect()
    }

    pub fn read_run(&self, id: RunId) -> Result<RestoredRun> {
        let run = self.store.find_run(&self.state, id)?;
        let mut run: Run = run.with_context(|| format!("the row of run {id} is missing"))?;
        if let Some(Outcome::Result(result)) = &mut run.outcome
            && crate::log::has_deep_value(result)
        {
            Arc::make_mut(result).remove_trace();
        }
        let aliases = self.aliases.get(&id).cloned().unwrap_or_default();
        Ok(RestoredRun { run, aliases })
    }

    pub fn is_backup(&self) -> bool {
        self.owner == BACKUP_OWNER
    }

    /// Lists the runs whose outcome `later` lacks, although it has not deleted them.
    pub fn list_runs_missing_from(&self, later: &Self) -> Result<Vec<RunHandle>> {
        let mut handles = Vec::new();
        for id in [self.list_ended_ids()?, self.list_unfinished_ids()].concat() {
            let run = self.read_run(id)?;
            let handle = run.run.get_handle();
            let target = later.state.ids.find_target(handle).unwrap_or(handle);
            let is_kept = later.state.is_deleted(target)
                || later.store.plan_restore(&later.state, &run)?.action == RestoreAction::Skipped;
            handles.extend((!is_kept).then_some(handle));
        }
        Ok(handles)
    }

    /// Yields the commands with which an empty log continues this one. Each of them can be repeated.
    pub fn into_migration(self, build_id: &str) -> impl Iterator<Item = Result<Command>> + use<> {
        let (ids, reservation) = match self.list_ended_ids() {
            Ok(ids) => {
                let (ids_in_use, time_ms) = (self.list_used_ids().into(), None);
                let command = Command::ReserveIds {
                    ids: ids_in_use,
                    time_ms,
                };
                ([ids, self.list_unfinished_ids()].concat(), Ok(command))
            }
            Err(error) => (Vec::new(), Err(error)),
        };
        let build_id = build_id.to_owned();
        let restores = ids.into_iter().map(move |id| {
            let mut run = self.read_run(id)?;
            run.reset_search(&build_id);
            let (run, time_ms) = (run.into(), None);
            Ok(Command::RestoreRun { run, time_ms })
        });
        std::iter::once(reservation).chain(restores)
    }
}

fn copy_file(path: &Path, copy_path: &Path) -> Result<(Store, LogState)> {
    let (mut input, mut prefix) = (BufReader::new(File::open(path)?), Vec::new());
    (input.by_ref().take(MAGIC.len() as u64)).read_to_end(&mut prefix)?;
    if prefix == MAGIC {
        let store = Store::open(copy_path, BACKUP_OWNER)?;
        let state = load_backup(input, &store)?;
        return Ok((store, state));
    }
    if MAGIC.starts_with(&prefix) {
        bail!("it is truncated: it has only {} bytes", prefix.len());
    }
    if !prefix.starts_with(REDB_MAGIC) {
        bail!("it is neither a backup nor a log");
    }
    io::copy(&mut prefix.chain(input), &mut File::create(copy_path)?)
        .with_context(|| format!("cannot copy it to {}", copy_path.display()))?;
    let store =
        Store::open_database(copy_path, None).map_err(|error| match error.is::<ForeignLog>() {
            true => error,
            false => error.context("it is truncated or damaged"),
        })?;
    let state = match store.read_owner()?.as_str() {
        LOCAL_OWNER => store.read_local_state()?,
        _ => replay_log(&store)?,
    };
    Ok((store, state))
}
