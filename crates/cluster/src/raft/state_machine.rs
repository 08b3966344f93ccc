//! Applies committed entries, and builds and installs snapshots.
//!
//! A snapshot holds the runs that have not ended. The others are in the store, and are sent to a
//! follower before its snapshot.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder};
use redb::Durability;
use tokio::sync::watch;

use super::disk::Disk;
use super::membership::Membership;
use super::term::LogId;
use super::types::{Applied, Payload, Snapshot, SnapshotMeta, StoredMembership, Types};
use crate::RunId;
use crate::log::{Command, LogState, Rejection};
use crate::store::{Store, remove_runs, write_record};

const SNAPSHOT_RECORD: &str = "snapshot";

pub type Raft = openraft::Raft<Types, StateMachine>;

pub struct StateMachine {
    disk: Disk,
    meta: SnapshotMeta,
    pub runs: watch::Sender<Arc<LogState>>,
}

impl StateMachine {
    /// Starts from the stored snapshot, with `membership` in place of its own.
    pub fn load(disk: Disk, membership: Membership) -> io::Result<Self> {
        let (mut meta, applied) = read_snapshot(&disk.store)?.unwrap_or_default();
        meta.last_membership = StoredMembership::new(None, membership);
        let mut state_machine = Self {
            disk,
            meta: SnapshotMeta::default(),
            runs: watch::Sender::default(),
        };
        state_machine.restore_snapshot(meta, applied);
        Ok(state_machine)
    }

    fn restore_snapshot(&mut self, meta: SnapshotMeta, applied: Applied) {
        let tracker = &self.disk.history;
        tracker.record_commit(meta.last_log_id.next_index());
        *tracker.applied.lock() = applied.history;
        tracker
            .is_migrated
            .store(applied.is_migrated, Ordering::Relaxed);
        self.meta = meta;
        self.runs.send_replace(applied.runs);
    }

    /// Applies `commands` in one transaction and publishes one state.
    async fn apply_commands(
        &self,
        commands: Vec<Command>,
    ) -> io::Result<Vec<Result<RunId, Rejection>>> {
        if commands.is_empty() {
            return Ok(Vec::new());
        }
        let mut state = LogState::clone(&self.runs.borrow());
        let apply = move |store: &Store| Ok((store.apply_commands(&mut state, commands)?, state));
        let (responses, state) = self.disk.run_task(apply).await?;
        self.runs.send_replace(Arc::new(state));
        Ok(responses)
    }
}

pub fn read_snapshot(store: &Store) -> io::Result<Option<(SnapshotMeta, Applied)>> {
    store.read_record(SNAPSHOT_RECORD).map_err(io::Error::other)
}

/// Stores a snapshot, unless a later one was installed while this one was being built.
async fn save_snapshot(disk: &Disk, meta: SnapshotMeta, applied: Applied) -> io::Result<()> {
    disk.run_task(move |store| {
        if read_snapshot(store)?.is_some_and(|(stored, _)| stored.last_log_id > meta.last_log_id) {
            return Ok(());
        }
        store.write(Durability::Immediate, |transaction| {
            remove_runs(transaction, &applied.runs.deleted_runs)?;
            write_record(transaction, SNAPSHOT_RECORD, &(meta, applied))
        })
    })
    .await
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Applied;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<Entries>(&mut self, mut entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (mut commands, mut responders, mut is_migrated) = (Vec::new(), Vec::new(), false);
        while let Some((entry, responder)) = entries.try_next().await? {
            responders.push((
                responder,
                matches!(entry.payload, EntryPayload::Normal(Payload::Run(_))),
            ));
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(Payload::Run(command)) => {
                    commands.push(command);
                }
                EntryPayload::Normal(Payload::CompleteMigration(_)) => {
                    is_migrated = true;
                }
                EntryPayload::Membership(membership) => {
                    self.meta.last_membership =
                        StoredMembership::new(Some(entry.log_id), membership);
                }
            }
            self.meta.last_log_id = Some(entry.log_id);
            (self.disk.history.applied.lock()).insert_log_id(entry.log_id);
        }
        let mut responses = self.apply_commands(commands).await?.into_iter();
        (self.disk.history.is_migrated).fetch_or(is_migrated, Ordering::Relaxed);
        for (responder, is_command) in responders {
            let response = is_command.then(|| responses.next()).flatten();
            if let Some(responder) = responder {
                responder.send(response);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        SnapshotBuilder {
            disk: self.disk.clone(),
            snapshot: Snapshot {
                meta: self.meta.clone(),
                snapshot: Applied {
                    runs: self.runs.borrow().clone(),
                    is_migrated: self.disk.history.is_migrated.load(Ordering::Relaxed),
                    history: self.disk.history.applied.lock().clone(),
                },
            },
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, applied: Applied) -> io::Result<()> {
        save_snapshot(&self.disk, meta.clone(), applied.clone()).await?;
        self.restore_snapshot(meta.clone(), applied);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let stored = (self.disk.run_task(|store| Ok(read_snapshot(store)?))).await?;
        Ok(stored.map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

pub struct SnapshotBuilder {
    disk: Disk,
    snapshot: Snapshot,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = Applied;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let Snapshot { meta, snapshot } = self.snapshot.clone();
        save_snapshot(&self.disk, meta, snapshot).await?;
        Ok(self.snapshot.clone())
    }
}

#[cfg(test)]
mod tests {
    use openraft::StorageError;
    use openraft::testing::log::{StoreBuilder, Suite};
    use tempfile::TempDir;

    use super::*;
    use crate::raft::log_store::LogStore;

    struct Builder;

    impl StoreBuilder<Types, LogStore, StateMachine, TempDir> for Builder {
        async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<Types>> {
            let directory = tempfile::tempdir().unwrap();
            let store = Store::open(&directory.path().join("log.redb"), "test").unwrap();
            let disk = Disk::start(store).unwrap();
            let state_machine = StateMachine::load(disk.clone(), Membership::default()).unwrap();
            Ok((directory, LogStore::load(disk).unwrap(), state_machine))
        }
    }

    #[tokio::test]
    async fn passes_the_storage_suite_of_openraft() {
        Suite::test_all(Builder).await.unwrap();
    }
}
