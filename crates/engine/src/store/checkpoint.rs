//! Makes saved shards durable in the background, and finds them after a restart.
//!
//! Everything here is derived data. A checkpoint that fails, lags or is damaged costs only
//! recomputation.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::directory::{Importance, RunDirectory};
use super::format_segment_name;
use super::record_file::RecordFile;
use crate::CountChecksum;
use crate::search::ledger::Ledger;

const MANIFEST_NAME: &str = "manifest";
const DEFAULT_INTERVAL_MS: u64 = 10_000;

/// The levels of a shard that its segment holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedShard {
    pub range: Range<u64>,
    pub level_count: u32,
    pub total: CountChecksum,
}

/// The root of a checkpoint. It replaces the previous one after the segments are written.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub ledger: Ledger,
    pub shards: Vec<SavedShard>,
}

impl Manifest {
    /// Iterates over the segments that hold states.
    fn iterate_segment_names(&self) -> impl Iterator<Item = String> {
        let shards = self.shards.iter().filter(|shard| shard.total.count > 0);
        shards.map(|shard| format_segment_name(&shard.range, self.ledger.key.sequence))
    }
}

pub struct Checkpointer {
    directory: Arc<RunDirectory>,
    fingerprint: u64,
    pub interval: Duration,
    last_start: Instant,
    last_shared_time: Duration,
    writer: Option<JoinHandle<()>>,
    is_cancelled: Arc<AtomicBool>,
}

impl Checkpointer {
    pub fn new(directory: Arc<RunDirectory>, fingerprint: u64, interval_ms: Option<u64>) -> Self {
        Self {
            directory,
            fingerprint,
            interval: Duration::from_millis(interval_ms.unwrap_or(DEFAULT_INTERVAL_MS)),
            last_start: Instant::now(),
            last_shared_time: Duration::ZERO,
            writer: None,
            is_cancelled: Arc::default(),
        }
    }

    fn create_manifest_view(&self) -> RecordFile {
        RecordFile::new(&self.directory, MANIFEST_NAME, self.fingerprint)
    }

    /// Returns the checkpoint of an earlier process, and deletes every file that it does not name.
    pub fn read_manifest(&self) -> Option<Manifest> {
        let bytes = self.create_manifest_view().read_record(&mut 0).ok();
        let manifest = bytes.and_then(|bytes| postcard::from_bytes::<Manifest>(&bytes).ok());
        let names = manifest.iter().flat_map(Manifest::iterate_segment_names);
        let names = foldhash::HashSet::from_iter(names);
        (self.directory).remove_files(|name| name != MANIFEST_NAME && !names.contains(name));
        manifest
    }

    /// Deletes the checkpoint, which belongs to an earlier strategy.
    pub fn remove_checkpoint(&mut self) {
        self.cancel_writer();
        (self.directory).remove_files(|name| name == MANIFEST_NAME || name.ends_with(".segment"));
    }

    /// The members of a search that is `shared_time` old save in the same round, so that they wait for
    /// each other only once.
    pub fn is_due(&self, shared_time: Option<Duration>) -> bool {
        let count_intervals =
            |time: Duration| time.as_micros().checked_div(self.interval.as_micros());
        let has_elapsed = match shared_time.and_then(count_intervals) {
            // That time does not count barriers and rebuilt levels.
            Some(count) => {
                Some(count) != count_intervals(self.last_shared_time)
                    || self.last_start.elapsed() / 2 >= self.interval
            }
            None => self.last_start.elapsed() >= self.interval,
        };
        has_elapsed && self.writer.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Writes `manifest` once its segments are durable. If it `is_urgent`, it is written at once:
    /// that survives the process, and the checksums tell what survives a power loss.
    pub fn write_manifest(&mut self, manifest: Manifest, is_urgent: bool) {
        self.cancel_writer();
        self.last_start = Instant::now();
        self.last_shared_time = Duration::from_micros(manifest.ledger.elapsed_micros);
        let (directory, mut file) = (Arc::clone(&self.directory), self.create_manifest_view());
        let is_cancelled = Arc::clone(&self.is_cancelled);
        let is_urgent = is_urgent || self.interval.is_zero();
        let mut write_files = move || -> io::Result<()> {
            for name in manifest.iterate_segment_names().filter(|_| !is_urgent) {
                if is_cancelled.load(Relaxed) {
                    return Ok(());
                }
                RecordFile::new(&directory, &name, 0).synchronize()?;
            }
            let final_path = file.path.clone();
            file.path.set_extension("new");
            let bytes = postcard::to_stdvec(&manifest).map_err(io::Error::other)?;
            file.append_record(&bytes, Importance::Required)?;
            if !is_urgent {
                file.synchronize()?;
            }
            fs::rename(&file.path, final_path)
        };
        let mut write = move || {
            if let Err(error) = write_files() {
                tracing::warn!("a checkpoint failed: {error}");
            }
        };
        if is_urgent {
            write();
        } else {
            self.writer = Some(std::thread::spawn(write));
        }
    }

    fn cancel_writer(&mut self) {
        self.is_cancelled.store(true, Relaxed);
        if let Some(Err(panic)) = self.writer.take().map(JoinHandle::join) {
            tracing::warn!("the checkpoint thread panicked: {panic:?}");
        }
        self.is_cancelled.store(false, Relaxed);
    }
}

impl Drop for Checkpointer {
    fn drop(&mut self) {
        self.cancel_writer();
    }
}
