//! The directory from which a run on this machine resumes.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fleetcheck_job::RunSpec;

use crate::console::print_stderr;
use crate::exit::CommandError;

/// The directory of one run's segments. Its name depends only on the command, so the same command
/// finds it again. It is locked while the run is alive.
pub struct RunDirectory {
    pub path: PathBuf,
    pub identity: [u8; 32],
    _lock: File,
}

impl RunDirectory {
    /// Locks the first directory for `spec` and `target` that no other process holds. Runs with
    /// different values of `target` cannot resume each other.
    pub fn acquire(data_directory: &Path, spec: &RunSpec, target: &str) -> Result<Self> {
        let mut index = 0;
        loop {
            let identity = spec.compute_identity(&format!("{target}-{index}"));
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
