//! The directory from which a run on this machine resumes.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fleetcheck_job::{Adjustments, RunResult, RunSpec};
use indicatif::HumanBytes;
use sha2::{Digest, Sha256};

use crate::console::print_stderr;
use crate::exit::CommandError;
use crate::file_replacement::replace_file;

/// The name of a run's directory begins with so many bytes of its identity, in hexadecimal.
const PREFIX_BYTES: usize = 12;
const ADJUSTMENTS_FILE_NAME: &str = "adjustments.json";

/// How a search on this machine stopped.
pub enum Attempt {
    Ended(RunResult),
    /// The same command can continue from the run's directory.
    Resumable(RunResult),
}

impl From<RunResult> for Attempt {
    /// Classifies the result of a run that was stopped.
    fn from(result: RunResult) -> Self {
        match result.is_conclusive() {
            true => Self::Ended(result),
            false => Self::Resumable(result),
        }
    }
}

/// The directory of one run's segments. Its name depends only on the command, so the same command
/// finds it again. It is locked while the run is alive.
pub struct RunDirectory {
    pub path: PathBuf,
    identity: [u8; 32],
    _lock: File,
}

impl RunDirectory {
    /// Locks a directory for `spec` and `target` that no other process holds, preferably one that
    /// exists. Runs with different values of `target` cannot resume each other.
    pub fn acquire(data_directory: &Path, spec: &RunSpec, target: &str) -> Result<Self> {
        let identity = spec.compute_identity(&format!("{target} {}", crate::build_id::BUILD_ID));
        let parent = data_directory.join("segments");
        let prefix = hex::encode(&identity[..PREFIX_BYTES]);
        let existing = list_run_directories(&parent)
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix))
            .map(|entry| entry.path());
        let numbered = (0..).map(|index: u64| parent.join(format!("{prefix}-{index}")));
        for path in existing.chain(numbered) {
            let create_error = || CommandError::Invalid(format!("cannot use {}", path.display()));
            if let Some(_lock) = lock_directory(&path).with_context(create_error)? {
                if let Ok(disk) = rustix::fs::statvfs(&parent) {
                    remove_abandoned_runs(&parent, disk.f_bavail.saturating_mul(disk.f_frsize));
                }
                return Ok(Self {
                    path,
                    identity,
                    _lock,
                });
            }
        }
        unreachable!("the sequence of paths is infinite")
    }

    pub fn get_engine_directory(&self) -> PathBuf {
        self.path.join("engine")
    }

    /// Returns the identity of the checkpoints of the search with the adjustments of `spec`.
    pub fn compute_search_identity(&self, spec: &RunSpec) -> [u8; 32] {
        spec.compute_identity(&hex::encode(self.identity))
    }

    /// Returns the adjustments of the search that an earlier command stopped in, if it had any.
    pub fn load_adjustments(&self) -> Option<Adjustments> {
        let bytes = fs::read(self.path.join(ADJUSTMENTS_FILE_NAME)).ok()?;
        let (adjustments, checksum): (_, String) = serde_json::from_slice(&bytes).ok()?;
        (checksum == compute_checksum(&adjustments)).then_some(adjustments)
    }

    /// Removes the segments of a search that asked for a restart with `adjustments`, and stores
    /// those. After a failure, a resumed run only repeats that search, so it is a warning.
    pub fn record_restart(&self, adjustments: &Adjustments) {
        _ = fs::remove_dir_all(self.get_engine_directory());
        let path = self.path.join(ADJUSTMENTS_FILE_NAME);
        let record = (adjustments, compute_checksum(adjustments));
        if let Err(error) = replace_file(&path, |it| Ok(serde_json::to_writer(it, &record)?)) {
            print_stderr(&format!(
                "warning: cannot write {}: {error}",
                path.display()
            ));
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

fn compute_checksum(adjustments: &Adjustments) -> String {
    let json = serde_json::to_vec(adjustments).expect("adjustments are serializable");
    hex::encode(Sha256::digest(json))
}

/// Returns the size of the files under `path`.
pub fn measure_directory(path: &Path) -> u64 {
    let entries = path.read_dir().into_iter().flatten().flatten();
    let sizes = entries.filter_map(|entry| match entry.metadata().ok()? {
        metadata if metadata.is_dir() => Some(measure_directory(&entry.path())),
        metadata => Some(metadata.len()),
    });
    sizes.sum()
}

/// Lists the directories in `parent` that [`RunDirectory::acquire`] has named. All other entries
/// belong to the user or to a node.
fn list_run_directories(parent: &Path) -> impl Iterator<Item = fs::DirEntry> {
    let entries = parent.read_dir().into_iter().flatten().flatten();
    entries.filter(|entry| {
        let name = entry.file_name();
        let parts = name.to_str().and_then(|name| name.split_once('-'));
        parts.is_some_and(|(prefix, index)| {
            hex::decode_to_slice(prefix, &mut [0; PREFIX_BYTES]).is_ok()
                && index.parse::<u64>().is_ok()
        }) && entry.file_type().is_ok_and(|it| it.is_dir())
    })
}

/// Removes the oldest directories of runs under `parent` that no process holds, until the others take at
/// most a quarter of the space that would be free without them.
fn remove_abandoned_runs(parent: &Path, free_bytes: u64) {
    let mut abandoned = Vec::from_iter(list_run_directories(parent).filter_map(|entry| {
        let (path, modified_at) = (entry.path(), entry.metadata().ok()?.modified().ok()?);
        Some((modified_at, measure_directory(&path), path))
    }));
    abandoned.sort();
    let mut total_bytes: u64 = abandoned.iter().map(|(_, bytes, _)| bytes).sum();
    let limit = (free_bytes + total_bytes) / 4;
    for (_, bytes, path) in abandoned {
        if total_bytes <= limit {
            break;
        }
        // A live run has its own limit.
        total_bytes -= bytes;
        if let Ok(Some(_lock)) = lock_directory(&path)
            && fs::remove_dir_all(&path).is_ok()
        {
            let (path, size) = (path.display(), HumanBytes(bytes));
            print_stderr(&format!(
                "Removed the unfinished run in {path} ({size}) to free disk space."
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_abandoned_runs_are_removed_and_live_ones_stay() {
        let parent = tempfile::tempdir().unwrap();
        let paths = [0, 1, 2, 3].map(|index| {
            let path = parent.path().join(format!("{index:024x}-0"));
            fs::create_dir_all(path.join("engine")).unwrap();
            fs::write(path.join("engine/segment"), [0; 100]).unwrap();
            let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(index);
            File::open(&path).unwrap().set_modified(time).unwrap();
            path
        });
        let _lock = lock_directory(&paths[0]).unwrap();
        remove_abandoned_runs(parent.path(), 1200);
        assert!(paths.iter().all(|path| path.exists()));
        remove_abandoned_runs(parent.path(), 400);
        assert_eq!(paths.map(|path| path.exists()), [true, false, true, true]);
    }

    #[test]
    fn damaged_adjustments_are_discarded() {
        let data_directory = tempfile::tempdir().unwrap();
        let spec = RunSpec::new("model.m", "");
        let directory = RunDirectory::acquire(data_directory.path(), &spec, "process").unwrap();
        let adjustments = Adjustments {
            orbit_count: Some(26_334),
            ..Adjustments::default()
        };
        directory.record_restart(&adjustments);
        assert_eq!(directory.load_adjustments(), Some(adjustments));
        let path = directory.path.join(ADJUSTMENTS_FILE_NAME);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replace("26334", "36334")).unwrap();
        assert_eq!(directory.load_adjustments(), None);
    }

    #[test]
    fn interrupted_run_is_found_after_a_concurrent_one_has_finished() {
        let data_directory = tempfile::tempdir().unwrap();
        let spec = RunSpec::new("model.m", "");
        let acquire = || RunDirectory::acquire(data_directory.path(), &spec, "process").unwrap();
        let (finished, interrupted) = (acquire(), acquire());
        let expected_path = interrupted.path.clone();
        assert_ne!(finished.path, expected_path);
        finished.remove();
        drop(interrupted);
        assert_eq!(acquire().path, expected_path);
    }
}
