//! The one-member log that saves the runs of a single machine.
//!
//! With one member, a commit is one fsync, so there is no election and no entry to replay. Each
//! call holds the lock of the database only while it reads or writes.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fleetcheck_job::CancellationToken;
use redb::Durability;

use crate::RunId;
use crate::config::LOG_FILE_NAME;
use crate::log::{
    Outcome, Run, RunHandle, RunIdSet, RunSummary, Selection, SelectionError, Submission,
};
use crate::store::{DELETED_RECORD, LOCAL_OWNER, Store, remove_runs, write_record};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A stopped command still saves its run if it gets the lock within this time.
const STOPPED_LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// The data directory is read-only, or is no directory.
#[derive(Debug, thiserror::Error)]
#[error("cannot write {}", .0.display())]
pub struct UnwritableLock(PathBuf);

/// One node may lag, so only its cluster can say which runs there are.
#[derive(Debug, thiserror::Error)]
#[error(
    "{} is the data directory of a node; pass --cluster instead, or list the runs of its log with \
     `fleetcheck cluster restore --dry-run`",
    .0.display()
)]
pub struct NodeDirectory(PathBuf);

pub struct LocalLog {
    pub path: PathBuf,
    stop: CancellationToken,
}

impl LocalLog {
    pub fn new(data_directory: &Path) -> Self {
        Self {
            path: data_directory.join("runs.redb"),
            stop: CancellationToken::default(),
        }
    }

    /// Once `stop` is cancelled, a call fails if another process does not release the lock.
    pub fn with_cancellation_token(self, stop: CancellationToken) -> Self {
        Self { stop, ..self }
    }

    /// Saves a run that has ended. It is durable on return.
    pub fn save_run(
        &self,
        submission: Submission,
        outcome: Outcome,
        build_id: &str,
    ) -> Result<Run> {
        self.with_store(|store| {
            let id = store.read_local_state()?.last_run_id + 1;
            let run = Run {
                epoch: 1,
                build_id: build_id.to_owned(),
                outcome: Some(outcome),
                ..Run::new(id, Arc::new(submission))
            };
            store.insert_runs(std::slice::from_ref(&run), Durability::Immediate)?;
            Ok(run)
        })
    }

    pub fn get_run(&self, id: RunId) -> Result<Option<Run>> {
        self.read_store(|store| store.read_run(id))
    }

    /// Returns the last run that `build_id` has decided, and whose request has `request_hash`.
    pub fn find_reusable_run(&self, request_hash: &str, build_id: &str) -> Result<Option<Run>> {
        self.read_store(|store| {
            store.find_reusable_run(&store.read_local_state()?, request_hash, build_id)
        })
    }

    /// Returns the last `max_count` runs, newest first.
    pub fn list_runs(&self, max_count: usize) -> Result<Vec<RunSummary>> {
        self.read_store(|store| store.read_summaries(max_count, &RunIdSet::new()))
    }

    /// Deletes the runs of `selection` and returns their handles, or else why it is invalid.
    pub fn delete_runs(
        &self,
        selection: &Selection,
    ) -> Result<Result<Vec<RunHandle>, SelectionError>> {
        self.refuse_node_directory()?;
        self.with_store(|store| {
            let mut state = store.read_local_state()?;
            let handles = store.select_runs(&state, selection)?;
            (state.deleted_runs).extend(handles.iter().flatten().map(|it| it.id..=it.id));
            store.write(Durability::Immediate, |transaction| {
                remove_runs(transaction, &state.deleted_runs)?;
                write_record(transaction, DELETED_RECORD, &state.deleted_runs)
            })?;
            store.shrink_file()?;
            Ok(handles)
        })
    }

    fn refuse_node_directory(&self) -> Result<(), NodeDirectory> {
        match !self.path.exists() && self.path.with_file_name(LOG_FILE_NAME).exists() {
            true => Err(NodeDirectory(self.path.with_file_name(""))),
            false => Ok(()),
        }
    }

    /// A log that does not exist is empty, and is not created.
    fn read_store<T: Default>(&self, read: impl FnOnce(&Store) -> Result<T>) -> Result<T> {
        self.refuse_node_directory()?;
        match self.path.try_exists() {
            Ok(false) => Ok(T::default()),
            _ => self.with_store(read),
        }
    }

    fn with_store<T>(&self, action: impl FnOnce(&Store) -> Result<T>) -> Result<T> {
        /// Orders the threads of this process, so that they never time out on each other.
        static THREAD_LOCK: Mutex<()> = Mutex::new(());
        let (start_time, _guard) = (Instant::now(), THREAD_LOCK.lock());
        let lock_path = self.path.with_extension("lock");
        let lock = std::fs::create_dir_all(self.path.with_file_name(""))
            .and_then(|()| File::create(&lock_path))
            .with_context(|| UnwritableLock(lock_path.clone()))?;
        while let Err(error) = lock.try_lock() {
            ensure!(matches!(error, TryLockError::WouldBlock), error);
            ensure!(
                !self.stop.is_cancelled() || start_time.elapsed() < STOPPED_LOCK_TIMEOUT,
                "another process holds the lock {}",
                lock_path.display()
            );
            std::thread::sleep(LOCK_POLL_INTERVAL);
        }
        let store = Store::open(&self.path, LOCAL_OWNER)?;
        action(&store).with_context(|| format!("cannot use the log {}", self.path.display()))
    }
}

#[cfg(test)]
mod tests {
    use fleetcheck_job::RunSpec;

    use super::*;

    #[test]
    fn reading_a_missing_log_creates_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let log = LocalLog::new(&directory.path().join("missing"));
        assert_eq!(log.list_runs(1).unwrap(), []);
        assert_eq!(log.get_run(1).unwrap(), None);
        assert!(!directory.path().join("missing").exists());
    }

    #[test]
    fn concurrent_writers_get_distinct_ids() {
        let directory = tempfile::tempdir().unwrap();
        let log = LocalLog::new(directory.path());
        std::thread::scope(|scope| {
            for index in 0..8 {
                let log = &log;
                scope.spawn(move || {
                    let submission = Submission::new(RunSpec::new(format!("{index}.m"), ""));
                    let run = log.save_run(submission, Outcome::Cancelled, "").unwrap();
                    assert_eq!(log.get_run(run.id).unwrap(), Some(run));
                });
            }
        });
        let summaries = log.list_runs(100).unwrap();
        assert!(summaries.iter().map(|run| run.id).eq((1..=8).rev()));
    }
}
