//! Imports the runs of a log that this node has renamed, because a client may have had them confirmed.
//!
//! A marker file stays beside the renamed log until the cluster holds all its runs. Imports are
//! idempotent, so they survive crashes, and any number of nodes may hold copies of one diverged log.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use openraft::{EntryPayload, LogIdOptionExt};
use redb::ReadableTable;
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::copies::wait_for_copies;
use super::membership_manager::MembershipManager;
use super::messages::{Reply, Request};
use super::replica::Replica;
use super::state_machine::read_snapshot;
use super::types::{Entry, Payload};
use crate::log::{Command, LogState, Run, get_unix_time_ms};
use crate::store::{ENTRIES, Store, decode_row};

const MARKER_PREFIX: &str = "import-pending-";
const BATCH_BYTES: usize = 1 << 20;
const IMPORT_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns the paths of the log that was renamed at `time`, and of its marker file.
fn create_paths(log_path: &Path, time: &str) -> (PathBuf, PathBuf) {
    (
        log_path.with_extension(format!("outdated-{time}.redb")),
        log_path.with_file_name(format!("{MARKER_PREFIX}{time}")),
    )
}

/// Renames the log at `log_path` and marks it for import. Returns its new path.
pub fn rename_outdated_log(log_path: &Path) -> io::Result<PathBuf> {
    let (new_path, marker_path) = create_paths(log_path, &get_unix_time_ms().to_string());
    let directory = File::open(log_path.with_file_name("."))?;
    File::create(marker_path)?;
    directory.sync_all()?;
    std::fs::rename(log_path, &new_path)?;
    directory.sync_all()?;
    Ok(new_path)
}

/// Returns each marked log beside `log_path` with its marker file, oldest first.
pub fn list_markers(log_path: &Path) -> io::Result<Vec<(PathBuf, PathBuf)>> {
    let mut paths = Vec::new();
    for entry in log_path.with_file_name(".").read_dir()? {
        let name = entry?.file_name();
        let time = name
            .to_str()
            .and_then(|name| name.strip_prefix(MARKER_PREFIX));
        paths.extend(time.map(|time| create_paths(log_path, time)));
    }
    paths.sort();
    Ok(paths)
}

/// Applies all entries of `store`, because its commit index is only a lower bound.
fn replay_log(store: &Store) -> Result<LogState> {
    let (meta, applied) = read_snapshot(store)?.unwrap_or_default();
    let mut state = Arc::unwrap_or_clone(applied.runs);
    let entries = store.begin_read()?.open_table(ENTRIES)?;
    for row in entries.range(meta.last_log_id.next_index()..)? {
        let entry: Entry = decode_row(row?.1.value())?;
        if let EntryPayload::Normal(Payload::Run(command)) = entry.payload {
            store.apply_commands(&mut state, vec![command])?;
        }
    }
    Ok(state)
}

pub struct RunImporter {
    replica: Arc<Replica>,
    membership: Arc<MembershipManager>,
    runs: watch::Receiver<Arc<LogState>>,
    /// Held while a batch is committed, so that the equal batches of other nodes cause no entries.
    commit_lock: Mutex<()>,
}

impl RunImporter {
    pub fn new(
        replica: Arc<Replica>,
        membership: Arc<MembershipManager>,
        runs: watch::Receiver<Arc<LogState>>,
    ) -> Self {
        Self {
            replica,
            membership,
            runs,
            commit_lock: Mutex::default(),
        }
    }

    /// Imports each marked log, and never returns. An unreadable one keeps its marker for the next start.
    pub async fn import_renamed_logs(&self, build_id: &str) -> anyhow::Error {
        let markers = list_markers(self.replica.disk.store.get_path());
        let markers =
            markers.inspect_err(|error| tracing::warn!(%error, "cannot list the renamed logs"));
        for (path, marker_path) in markers.unwrap_or_default() {
            let result = self.import_log(path.clone(), build_id.to_owned()).await;
            let path = path.display();
            match result.and_then(|()| Ok(std::fs::remove_file(marker_path)?)) {
                Ok(()) => tracing::info!(%path, "completed the import of a renamed log"),
                Err(error) => tracing::warn!(%path, "cannot import a renamed log: {error:#}"),
            }
        }
        std::future::pending().await
    }

    async fn import_log(&self, path: PathBuf, build_id: String) -> Result<()> {
        // The operator has moved it, or a crash preceded the rename.
        if !path.try_exists()? {
            return Ok(());
        }
        let own_store = self.replica.disk.store.clone();
        let load_log = move || -> Result<_> {
            let store = Store::open(&path, &own_store.read_owner()?)?;
            let mut state = replay_log(&store)?;
            state.apply_command(Command::ResetRuns { build_id })?;
            Ok((Arc::new(store), state))
        };
        let (store, state) = spawn_blocking(load_log).await??;
        let deletions = state.export_deletions();
        if !deletions.is_empty() {
            self.send_batch(vec![Command::ImportDeletions(deletions)])
                .await?;
        }
        let create_command = |run| Command::ImportRun(state.export_run(run).into());
        let ids = (1..=state.last_run_id).rev();
        let mut ids = Vec::from_iter(ids.filter(|&id| state.has_ended_run(id)));
        while !ids.is_empty() {
            let store = store.clone();
            let runs;
            (runs, ids) =
                spawn_blocking(move || (store.take_runs(&mut ids, BATCH_BYTES), ids)).await?;
            self.send_batch(runs?.into_iter().map(create_command).collect())
                .await?;
        }
        // These come last, because they wait while the queue is full.
        for run in &state.queue {
            let run = Run {
                announcement: run.announcement.clone(),
                ..Run::new(run.id, run.submission.clone())
            };
            self.send_batch(vec![create_command(run)]).await?;
        }
        Ok(())
    }

    /// Returns once the cluster's log has the effect of `commands`.
    async fn send_batch(&self, mut commands: Vec<Command>) -> io::Result<()> {
        loop {
            let leader = self.replica.get_position().leader;
            let Some(leader) = leader.filter(|_| self.replica.is_confirmed()) else {
                sleep(self.replica.timing.heartbeat / 4).await;
                continue;
            };
            commands = self.remove_known_runs(commands).await?;
            if commands.is_empty() {
                return Ok(());
            }
            let transport = &self.replica.transport;
            let reply = if leader.node_id == self.replica.node_id {
                self.commit_batch(commands.clone()).await
            } else {
                let target = transport.create_target(leader.node_id, &leader.address);
                let message = transport.create_message(Request::Import(commands.clone()));
                (transport
                    .router
                    .links
                    .call_directly(target, message, IMPORT_TIMEOUT))
                .await
            };
            if let Some(Reply::Done) = reply {
                return Ok(());
            }
            sleep(self.replica.timing.lease).await;
        }
    }

    /// Removes the imports that would have no effect on this node's applied state.
    async fn remove_known_runs(&self, commands: Vec<Command>) -> io::Result<Vec<Command>> {
        let runs = self.runs.clone();
        let filter_commands = move |store: &Store| {
            let (state, mut remaining) = (runs.borrow().clone(), Vec::new());
            for command in commands {
                match &command {
                    Command::ImportRun(run) if store.plan_import(&state, run)?.is_none() => {}
                    _ => remaining.push(command),
                }
            }
            Ok(remaining)
        };
        self.replica.disk.run_task(filter_commands).await
    }

    /// Commits `commands` as the leader. Returns `None` if the sender must repeat them.
    pub async fn commit_batch(&self, commands: Vec<Command>) -> Option<Reply> {
        let _lock = timeout(IMPORT_TIMEOUT, self.commit_lock.lock())
            .await
            .ok()?;
        if self.replica.find_disk_shortage().is_some() {
            return None;
        }
        let commands = self.remove_known_runs(commands).await.ok()?;
        let proposals = (commands.into_iter()).map(|mut command| {
            if let Command::ImportRun(run) = &mut command {
                Arc::make_mut(run).import_term = self.replica.get_term().into();
            }
            self.replica.propose_command(command)
        });
        if join_all(proposals).await.iter().any(Result::is_err) {
            return None;
        }
        wait_for_copies(&self.replica, &self.membership)
            .await
            .ok()?;
        Some(Reply::Done)
    }
}
