//! A member's shards, in memory and on disk.

pub mod archive;
pub mod batch_store;
pub mod block;
pub mod chain;
pub mod chain_store;
pub mod checkpoint;
mod chunk_index;
pub mod copied_run;
pub mod copies;
pub mod directory;
pub mod history;
pub mod inbox;
pub mod memory;
mod partitions;
pub mod record_file;
mod run;
pub mod shard;

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use archive::Archive;
use chain_store::ChainStore;
use directory::RunDirectory;
use history::History;
use inbox::Inbox;
use memory::MemoryBudget;
use record_file::RecordFile;
use shard::Shard;

use crate::search::position::Position;
use crate::search::shard_map::{ChainId, HASH_LIMIT};
use crate::space::StateSpace;

/// A shard with everything that belongs to it on its owner.
pub struct OwnedShard<S: StateSpace> {
    pub range: Range<u64>,
    pub states: Mutex<Shard<S>>,
    pub inbox: Mutex<Inbox>,
}

impl<S: StateSpace> OwnedShard<S> {
    /// Empties the shard and deletes its files.
    pub fn clear(&self) {
        self.states.lock().clear();
        self.inbox.lock().clear();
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

    pub fn list_chain_positions(&self) -> Vec<(ChainId, Position)> {
        Vec::new()
    }

    pub fn remove_chains(&self, _is_obsolete: impl Fn(&ChainId) -> bool) {}

    pub fn open_shard<S: StateSpace>(&self, space: &Arc<S>, id: ChainId) -> Arc<OwnedShard<S>> {
        let ChainId {
            layout: identity,
            range,
        } = id;
        let name = format!(
            "{:012x}-{:012x}-{identity:x}.segment",
            range.start, range.end
        );
        let segment =
            (self.directory.as_ref()).map(|directory| RecordFile::new(directory, &name, identity));
        let create_file =
            |extension| self.create_temporary_file(&name.replace("segment", extension));
        let is_sole = range == (0..HASH_LIMIT);
        Arc::new(OwnedShard {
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

impl<S: StateSpace> Drop for OwnedShard<S> {
    fn drop(&mut self) {
        self.clear();
    }
}
