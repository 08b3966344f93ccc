//! The *manifest*: a member's ledger on disk, with which its chains outlive the process.
//!
//! It is derived data. One that fails, lags or is damaged costs only recomputation.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{fs, io};

use super::chain::is_chain_file;
use super::directory::{Importance, RunDirectory};
use super::record_file::RecordFile;
use crate::search::ledger::Ledger;

const MANIFEST_NAME: &str = "manifest";
/// Each manifest needs an `fsync`.
const MIN_INTERVAL: Duration = Duration::from_secs(1);

pub struct Checkpointer {
    directory: Arc<RunDirectory>,
    fingerprint: u64,
    last_start: Instant,
    writer: Option<JoinHandle<()>>,
}

impl Checkpointer {
    pub fn new(directory: Arc<RunDirectory>, fingerprint: u64) -> Self {
        Self {
            directory,
            fingerprint,
            last_start: Instant::now(),
            writer: None,
        }
    }

    fn create_manifest_view(&self) -> RecordFile {
        RecordFile::new(&self.directory, MANIFEST_NAME, self.fingerprint)
    }

    /// Returns the ledger of an earlier process, and deletes its temporary files.
    pub fn read_manifest(&self) -> Option<Ledger> {
        (self.directory).remove_files(|name| name != MANIFEST_NAME && !is_chain_file(name));
        let bytes = self.create_manifest_view().read_record(&mut 0).ok()?;
        postcard::from_bytes(&bytes).ok()
    }

    /// Writes `ledger` in the background, unless the last manifest is recent or unfinished. If it
    /// `is_urgent`, it is written at once: that survives the process, but perhaps not a power loss.
    pub fn write_manifest(&mut self, ledger: &Ledger, is_urgent: bool) {
        let is_idle = self.writer.as_ref().is_none_or(JoinHandle::is_finished);
        if !is_urgent && (!is_idle || self.last_start.elapsed() < MIN_INTERVAL) {
            return;
        }
        self.join_writer();
        self.last_start = Instant::now();
        let (ledger, mut file) = (ledger.clone(), self.create_manifest_view());
        let mut write_file = move || -> io::Result<()> {
            let final_path = file.path.clone();
            file.path.set_extension("new");
            let bytes = postcard::to_stdvec(&ledger).map_err(io::Error::other)?;
            file.append_record(&bytes, Importance::Required)?;
            if !is_urgent {
                file.synchronize()?;
            }
            fs::rename(&file.path, final_path)
        };
        let mut write = move || {
            if let Err(error) = write_file() {
                tracing::warn!("a checkpoint failed: {error}");
            }
        };
        if is_urgent {
            write();
        } else {
            self.writer = Some(std::thread::spawn(write));
        }
    }

    fn join_writer(&mut self) {
        if let Some(Err(panic)) = self.writer.take().map(JoinHandle::join) {
            tracing::warn!("the checkpoint thread panicked: {panic:?}");
        }
    }
}

impl Drop for Checkpointer {
    fn drop(&mut self) {
        self.join_writer();
    }
}
