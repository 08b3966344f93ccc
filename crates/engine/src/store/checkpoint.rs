//! Saves shards in the background, and loads them after a restart.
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

use super::{OwnedShard, RunDirectory, Storage};
use crate::search::Ledger;
use crate::space::{LeafTable, Space};

const MANIFEST_NAME: &str = "manifest";
const DEFAULT_INTERVAL_MS: u64 = 10_000;

#[derive(Serialize, Deserialize)]
struct SavedShard {
    range: Range<u64>,
    level_count: u32,
    state_count: u64,
}

/// The root of a checkpoint. It replaces the previous one after the segments are durable.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub generation: u32,
    pub ledger: Ledger,
    dictionary: Vec<u64>,
    shards: Vec<SavedShard>,
}

impl Manifest {
    fn describe(space: &Space, shards: &[Arc<OwnedShard>], ledger: &Ledger) -> Self {
        let shards = shards.iter().map(|shard| {
            let level_count = shard.level_count.load(Relaxed);
            let states = shard.states.lock();
            let headers = states.history.iterate_headers();
            let complete = headers.filter(|header| header.level < level_count);
            SavedShard {
                range: shard.range.clone(),
                level_count,
                state_count: complete.map(|header| header.tally.count).sum(),
            }
        });
        Self {
            generation: space.generation,
            ledger: ledger.clone(),
            dictionary: space.dictionary.read().clone(),
            shards: shards.collect(),
        }
    }

    pub fn read(directory: &RunDirectory) -> Option<Self> {
        let bytes = directory.get_file(MANIFEST_NAME, 0).read_record(&mut 0);
        postcard::from_bytes(&bytes.ok()?).ok()
    }

    fn write(&self, directory: &RunDirectory) -> io::Result<()> {
        let mut file = directory.get_file(MANIFEST_NAME, 0);
        let final_path = file.path.clone();
        file.path.set_extension("new");
        file.append_record(&postcard::to_stdvec(self).map_err(io::Error::other)?)?;
        file.synchronize()?;
        fs::rename(&file.path, final_path)
    }

    /// Returns the shards, still empty, and gives a fresh `space` the saved dictionary.
    pub fn create_shards(&self, storage: &Storage, space: &Arc<Space>) -> Vec<Arc<OwnedShard>> {
        space.dictionary.write().clone_from(&self.dictionary);
        let ranges = self.shards.iter().map(|saved| saved.range.clone());
        ranges
            .map(|range| storage.create_shard(space, range))
            .collect()
    }

    /// Loads as much of shard `index` as is intact.
    pub fn restore_shard(&self, index: usize, shard: &OwnedShard, leaves: &mut LeafTable) {
        let saved = &self.shards[index];
        let restored = (shard.states.lock()).restore(saved.level_count, saved.state_count, leaves);
        match restored {
            Ok(level_count) => shard.level_count.store(level_count, Relaxed),
            Err(error) => {
                tracing::warn!("shard {:x?} will be recomputed: {error}", shard.range);
                shard.clear();
            }
        }
    }
}

pub struct Checkpointer {
    directory: RunDirectory,
    interval: Duration,
    last_start: Instant,
    writer: Option<JoinHandle<()>>,
    is_cancelled: Arc<AtomicBool>,
}

impl Checkpointer {
    pub fn new(directory: RunDirectory, interval_ms: Option<u64>) -> Self {
        Self {
            directory,
            interval: Duration::from_millis(interval_ms.unwrap_or(DEFAULT_INTERVAL_MS)),
            last_start: Instant::now(),
            writer: None,
            is_cancelled: Arc::default(),
        }
    }

    pub fn is_due(&self) -> bool {
        self.last_start.elapsed() >= self.interval
            && self.writer.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Starts a checkpoint. Call it between rounds.
    pub fn start_checkpoint(
        &mut self,
        space: &Space,
        shards: Vec<Arc<OwnedShard>>,
        ledger: &Ledger,
    ) {
        self.wait_for_writer();
        self.last_start = Instant::now();
        let manifest = Manifest::describe(space, &shards, ledger);
        let (directory, is_cancelled) = (self.directory.clone(), Arc::clone(&self.is_cancelled));
        let write = move || {
            let saved =
                save_shards(&shards, &is_cancelled).and_then(|()| manifest.write(&directory));
            if let Err(error) = saved
                && !is_cancelled.load(Relaxed)
            {
                tracing::warn!("checkpoint in {} failed: {error}", directory.path.display());
            }
        };
        if self.interval.is_zero() {
            write();
        } else {
            self.writer = Some(std::thread::spawn(write));
        }
    }

    pub fn wait_for_writer(&mut self) {
        if let Some(Err(panic)) = self.writer.take().map(JoinHandle::join) {
            tracing::warn!("the checkpoint thread panicked: {panic:?}");
        }
    }
}

impl Drop for Checkpointer {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Relaxed);
        self.wait_for_writer();
    }
}

fn save_shards(shards: &[Arc<OwnedShard>], is_cancelled: &AtomicBool) -> io::Result<()> {
    for shard in shards {
        if is_cancelled.load(Relaxed) {
            return Err(io::ErrorKind::Interrupted.into());
        }
        let mut states = shard.states.lock();
        states.save_history()?;
        let segment = states
            .history
            .segment
            .clone()
            .filter(|file| file.length > 0);
        drop(states);
        segment.map_or(Ok(()), |file| file.synchronize())?;
    }
    Ok(())
}
