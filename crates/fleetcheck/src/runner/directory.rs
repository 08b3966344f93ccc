//! The directory from which a run on this machine resumes.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fleetcheck_job::{RunResult, RunSpec};

use crate::console::print_stderr;
use crate::exit::CommandError;

/// How a search on this machine stopped.
pub enum Attempt {
    Ended(RunResult),
    /// The same command can continue from the run's directory.
    Resumable(RunResult),
}

/// The directory of one run's segments. Its name depends only on the command, so the same command
/// finds it again. It is locked while the run is alive.
pub struct RunDirectory {
    pub path: PathBuf,
    pub identity: [u8; 32],
    _lock: File,
}

impl RunDirectory {
    /// Locks a directory for `spec` and `target` that no other process holds, preferably one that
    /// exists. Runs with different values of `target` cannot resume each other.
    pub fn acquire(data_directory: &Path, spec: &RunSpec, target: &str) -> Result<Self> {
        let identity = spec.compute_identity(&format!("{target} {}", crate::build_id::BUILD_ID));
        let parent = data_directory.join("segments");
        let prefix = hex::encode(&identity[..12]);
        let existing = (parent.read_dir().into_iter().flatten().flatten())
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix))
            .map(|entry| entry.path());
        let numbered = (0..).map(|index: u64| parent.join(format!("{prefix}-{index}")));
        for path in existing.chain(numbered) {
            let create_error = || CommandError::Invalid(format!("cannot use {}", path.display()));
            if let Some(_lock) = lock_directory(&path).with_context(create_error)? {
                return Ok(Self {
                    path,
                    identity,
                    _lock,
                });
            }
        }
        unreachable!("the sequence of paths is infinite")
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

#[cfg(test)]
mod tests {
    use super::*;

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
