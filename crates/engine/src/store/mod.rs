//! A member's shards, in memory and on disk.

pub mod archive;
pub mod batch_store;
pub mod block;
pub mod chain;
pub mod chain_store;
pub mod checkpoint;
mod chunk_index;
pub mod copied_run;
pub mod directory;
pub mod history;
pub mod inbox;
pub mod memory;
mod partitions;
pub mod record_file;
mod run;
pub mod sender_log;
pub mod shard;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;

use archive::Archive;
use chain_store::ChainStore;
use directory::RunDirectory;
use history::History;
use inbox::Inbox;
use memory::{MemoryBudget, Pressure};
use record_file::RecordFile;
use sender_log::SenderLog;
use shard::Shard;

use crate::search::shard_map::HASH_LIMIT;
use crate::space::StateSpace;

/// A shard with everything that belongs to it on its owner.
pub struct OwnedShard<S: StateSpace> {
    pub range: Range<u64>,
    /// The shard holds all its states of the levels below this. It may hold more, of a round that
    /// has not closed.
    pub level_count: AtomicU32,
    pub states: Mutex<Shard<S>>,
    pub inbox: Mutex<Inbox>,
}

impl<S: StateSpace> OwnedShard<S> {
    /// Empties the shard and deletes its files.
    pub fn clear(&self) {
        self.states.lock().clear();
        self.inbox.lock().clear();
        self.level_count.store(0, Relaxed);
    }
}

/// Creates everything that has a file or counts towards the memory budget.
#[derive(Clone)]
pub struct Storage {
    pub budget: Arc<MemoryBudget>,
    pub directory: Option<Arc<RunDirectory>>,
    pub chains: Arc<ChainStore>,
}

impl Storage {
    pub fn create_temporary_file(&self, name: &str) -> Option<RecordFile> {
        Some(RecordFile::create_temporary(self.directory.as_ref()?, name))
    }

    /// Whether more states would be spilled, or the disk is too full for optional data.
    pub fn is_short_of_space(&self) -> bool {
        self.budget.get_pressure() >= Pressure::Tables || !self.has_room_for_optional_data()
    }

    pub fn has_room_for_optional_data(&self) -> bool {
        (self.directory.as_ref()).is_none_or(|directory| directory.has_room_for_optional_data())
    }

    pub fn create_sender_log(&self, is_enabled: bool) -> SenderLog {
        SenderLog::new(self.create_temporary_file("sent").filter(|_| is_enabled))
    }

    /// `identity` is that of the strategy and the key. A segment of another one reads as corrupt.
    pub fn create_shard<S: StateSpace>(
        &self,
        space: &Arc<S>,
        range: Range<u64>,
        key_sequence: u32,
        identity: u64,
    ) -> Arc<OwnedShard<S>> {
        let name = format_segment_name(&range, key_sequence);
        let segment =
            (self.directory.as_ref()).map(|directory| RecordFile::new(directory, &name, identity));
        let create_file =
            |extension| self.create_temporary_file(&name.replace("segment", extension));
        let is_sole = range == (0..HASH_LIMIT);
        Arc::new(OwnedShard {
            level_count: AtomicU32::new(0),
            states: Mutex::new(Shard::new(
                space,
                &self.budget,
                History::new(segment, create_file("index")),
                // Every level would read the visited set of a sole shard back at once.
                create_file("table").filter(|_| !is_sole),
                create_file("archive")
                    .filter(|_| is_sole && S::CAN_SPILL_PACKED)
                    .map(Archive::new),
            )),
            inbox: Mutex::new(Inbox::new(create_file("inbox"), &self.budget)),
            range,
        })
    }
}

fn format_segment_name(Range { start, end }: &Range<u64>, key_sequence: u32) -> String {
    format!("{start:012x}-{end:012x}-{key_sequence}.segment")
}
