//! The directory of one member's files for one run, and its disk limit.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, io};

use foldhash::HashMap;
use parking_lot::Mutex;

/// This much of the disk is left to the replicated log, whose data cannot be recomputed.
const RESERVED_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Importance {
    /// The data only speeds up a recovery. It is written while under half of the limit is used.
    Optional,
    /// The data does not fit in memory.
    Required,
}

pub struct RunDirectory {
    pub path: PathBuf,
    pub limit: u64,
    file_sizes: Mutex<HashMap<PathBuf, u64>>,
    used_bytes: AtomicU64,
    /// Deletes optional data.
    reclaimer: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

fn get_free_bytes(path: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

impl RunDirectory {
    /// Creates the directory if needed. The default `limit` is half of the space that is free, or
    /// that its files hold. A failure shows only when a file is written.
    pub fn open(path: PathBuf, limit: Option<u64>) -> Self {
        if let Err(error) = fs::create_dir_all(&path) {
            tracing::warn!("cannot create {}: {error}", path.display());
        }
        let entries = fs::read_dir(&path).into_iter().flatten().flatten();
        let sizes = entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len())));
        let file_sizes = HashMap::from_iter(sizes);
        let used_bytes = file_sizes.values().sum();
        Self {
            limit: limit.unwrap_or_else(|| (get_free_bytes(&path).unwrap_or(0) + used_bytes) / 2),
            path,
            file_sizes: Mutex::new(file_sizes),
            used_bytes: AtomicU64::new(used_bytes),
            reclaimer: OnceLock::new(),
        }
    }

    /// `reclaimer` is called when required data lacks space.
    pub fn set_reclaimer(&self, reclaimer: Box<dyn Fn() + Send + Sync>) {
        self.reclaimer.get_or_init(|| reclaimer);
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// Copies beyond the first two leave room for those.
    pub fn has_room_for_spare_copies(&self) -> bool {
        self.get_used_bytes() <= self.limit / 4
    }

    /// Creates the directory again if `operation` does not find it. The lost files show when they are read.
    pub fn run_in_directory<T>(&self, operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
        match operation() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                fs::create_dir_all(&self.path).and_then(|()| operation())
            }
            result => result,
        }
    }

    /// Accounts for the growth of the file at `path` to `size`, or refuses it.
    pub fn reserve_space(&self, path: &Path, size: u64, importance: Importance) -> io::Result<()> {
        let result = self.try_reserve_space(path, size, importance);
        match self.reclaimer.get() {
            Some(reclaim) if result.is_err() && importance == Importance::Required => {
                reclaim();
                self.try_reserve_space(path, size, importance)
            }
            _ => result,
        }
    }

    fn try_reserve_space(&self, path: &Path, size: u64, importance: Importance) -> io::Result<()> {
        let free_bytes = self.run_in_directory(|| get_free_bytes(&self.path))?;
        let mut file_sizes = self.file_sizes.lock();
        let growth = size.saturating_sub(file_sizes.get(path).copied().unwrap_or(0));
        let used_bytes = self.get_used_bytes() + growth;
        // Optional data leaves as much room as is used, on a disk that others fill too.
        let slack = if importance == Importance::Optional {
            used_bytes
        } else {
            0
        };
        if used_bytes + slack > self.limit {
            let message = format!(
                "the files need {used_bytes} bytes, and the disk limit is {} bytes (--disk-limit)",
                self.limit
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        if free_bytes < RESERVED_BYTES + growth + slack {
            let message = format!(
                "the files need {used_bytes} bytes, and only {free_bytes} more are free, of which {RESERVED_BYTES} are reserved"
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        *file_sizes.entry(path.into()).or_default() += growth;
        self.used_bytes.store(used_bytes, Relaxed);
        Ok(())
    }

    /// A file that stays behind is harmless, so a failure is ignored.
    pub fn remove_file(&self, path: &Path) {
        let _ = fs::remove_file(path);
        let mut file_sizes = self.file_sizes.lock();
        (self.used_bytes).fetch_sub(file_sizes.remove(path).unwrap_or(0), Relaxed);
    }

    pub fn list_file_names(&self) -> Vec<String> {
        let file_sizes = self.file_sizes.lock();
        let names = file_sizes.keys().filter_map(|path| path.file_name());
        names.map(|name| name.to_string_lossy().into()).collect()
    }

    /// Removes the files whose names satisfy `predicate`.
    pub fn remove_files(&self, predicate: impl Fn(&str) -> bool) {
        for name in self.list_file_names().iter().filter(|name| predicate(name)) {
            self.remove_file(&self.path.join(name));
        }
    }
}
