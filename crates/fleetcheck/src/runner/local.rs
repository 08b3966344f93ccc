//! A search in this process.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};

use anyhow::{Context, Result};
use fleetcheck_engine::{EngineError, Node, Participant, Resources, Summary, Tally, run_alone};
use fleetcheck_job::{
    MODEL_STACK_BYTES, RunResult, RunSpec, get_default_memory_limit, get_default_thread_count,
};

use super::{POLL_INTERVAL, StopCondition};
use crate::exit::CommandError;
use crate::output::print_stderr;
use crate::progress::ProgressDisplay;

/// The directory of one run's segments. Its name depends only on the specification, so the same
/// command finds it again. It is locked while the run is alive.
pub struct SegmentDirectory {
    path: PathBuf,
    identity: [u8; 32],
    _lock: File,
}

impl SegmentDirectory {
    /// Locks the first directory for `spec` that no other process holds.
    pub fn acquire(data_directory: &Path, spec: &RunSpec) -> Result<Self> {
        let mut index = 0;
        loop {
            let identity = spec.compute_identity(&format!("local-{index}"));
            let path = data_directory
                .join("segments")
                .join(hex::encode(&identity[..12]));
            let lock = lock_directory(&path)
                .with_context(|| CommandError::Invalid(format!("cannot use {}", path.display())))?;
            match lock {
                Some(lock) => {
                    return Ok(Self {
                        path,
                        identity,
                        _lock: lock,
                    });
                }
                None => index += 1,
            }
        }
    }

    /// Removes the directory. A failure only wastes disk space, so it is a warning.
    pub fn remove(self) {
        if let Err(error) = fs::remove_dir_all(&self.path) {
            print_stderr(&format!(
                "warning: cannot remove {}: {error}",
                self.path.display()
            ));
        }
    }
}

/// Creates and locks `path`. Returns `None` if another process holds it or has just removed it.
fn lock_directory(path: &Path) -> std::io::Result<Option<File>> {
    fs::create_dir_all(path)?;
    let directory = match File::open(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        outcome => outcome?,
    };
    match directory.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => return Ok(None),
        Err(TryLockError::Error(error)) => return Err(error),
    }
    let locked = same_file::Handle::from_file(directory.try_clone()?)?;
    let is_current = same_file::Handle::from_path(path).is_ok_and(|current| current == locked);
    Ok(is_current.then_some(directory))
}

/// Searches until there is a verdict, a resource is exhausted, or `stop` applies.
pub fn search_locally(
    spec: &RunSpec,
    segments: &SegmentDirectory,
    stop: &StopCondition,
) -> Result<RunResult> {
    let job = fleetcheck_job::prepare(spec)?;
    let resources = Resources {
        thread_count: spec
            .options
            .thread_count
            .unwrap_or_else(get_default_thread_count),
        memory_limit: spec
            .options
            .memory_limit
            .unwrap_or_else(get_default_memory_limit),
        directory: Some(segments.path.join("engine")),
        identity: segments.identity,
    };
    let mut ledger = Vec::new();
    let outcome = Node::new(job.get_problem(), resources)
        .and_then(|node| supervise_search(&node, &mut ledger, stop));
    let reason = match (outcome, stop.get_reason()) {
        (Ok(summary), _) => return Ok(job.finish(summary)?),
        (Err(EngineError::Aborted), Some(reason)) => reason.to_string(),
        (Err(EngineError::Exhausted(message)), _) => message,
        (Err(error), _) => return Err(error.into()),
    };
    print_stderr(&format!(
        "To resume, run the same command again. To discard the run, delete {}",
        segments.path.display()
    ));
    Ok(job.create_incomplete(&ledger, reason))
}

/// Runs the search on another thread. This one shows progress and watches `stop`.
fn supervise_search(
    node: &Node,
    ledger: &mut Vec<Tally>,
    stop: &StopCondition,
) -> Result<Summary, EngineError> {
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        let run_search = move || {
            let outcome = run_alone(node, &[], |update| {
                ledger.truncate(update.first_level as usize);
                ledger.extend(update.levels);
            });
            if matches!(outcome, Err(EngineError::Aborted)) {
                node.save_checkpoint();
            }
            sender
                .send(outcome)
                .expect("the receiver outlives the search");
        };
        (std::thread::Builder::new().stack_size(MODEL_STACK_BYTES))
            .spawn_scoped(scope, run_search)
            .map_err(|error| EngineError::Exhausted(format!("cannot start a thread: {error}")))?;
        let mut display = ProgressDisplay::new();
        loop {
            match receiver.recv_timeout(POLL_INTERVAL) {
                Ok(outcome) => return outcome,
                Err(RecvTimeoutError::Timeout) if stop.get_reason().is_some() => node.abort_epoch(),
                Err(RecvTimeoutError::Timeout) => display.update(&node.get_progress(), None),
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(EngineError::Internal(
                        "the search thread panicked".to_owned(),
                    ));
                }
            }
        }
    })
}
