//! A member's shards, in memory and on disk.

mod archive;
pub mod batch_store;
pub mod block;
pub mod chain;
pub mod chain_store;
pub mod checkpoint;
pub mod chunk;
pub mod copied_run;
pub mod copies;
pub mod directory;
pub mod encoding;
pub mod history;
pub mod inbox;
mod level_table;
pub mod memory;
mod merge;
pub mod record_file;
mod run;
pub mod shard;
mod summaries;

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use block::{Block, BlockMemory};
use chain_store::ChainStore;
use directory::RunDirectory;
use inbox::Inbox;
use memory::{MemoryBudget, describe_write_error};
use record_file::RecordFile;
use shard::Shard;

use crate::error::RoundResult;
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
    block_memory: Arc<BlockMemory>,
}

impl Storage {
    pub fn new(budget: MemoryBudget, directory: Option<Arc<RunDirectory>>) -> Self {
        let budget = Arc::new(budget);
        Self {
            block_memory: BlockMemory::new(&budget),
            chains: ChainStore::new(directory.clone()),
            budget,
            directory,
        }
    }

    pub fn create_temporary_file(&self, name: &str) -> Option<RecordFile> {
        Some(RecordFile::create_temporary(self.directory.as_ref()?, name))
    }

    /// Moves `blocks` out of memory, unless the run has no directory.
    fn spill_blocks<'a>(&self, blocks: impl IntoIterator<Item = &'a Arc<Block>>) -> RoundResult {
        let directory = self.directory.as_ref();
        (directory.map_or(Ok(()), |it| block::spill_blocks(blocks, it)))
            .map_err(describe_write_error)
    }

    /// Takes the ownership of the chain `id`. After the shard is dropped, the member holds the chain as a copy.
    pub fn open_shard<S: StateSpace>(&self, space: &Arc<S>, id: ChainId) -> Arc<OwnedShard<S>> {
        let (chain, is_sole) = (self.chains.acquire_chain(&id), id.range == (0..HASH_LIMIT));
        let inbox_file = self.create_temporary_file(&format!("{:016x}.inbox", fastrand::u64(..)));
        Arc::new(OwnedShard {
            states: Mutex::new(Shard::new(space, self, chain, is_sole)),
            inbox: Mutex::new(Inbox::new(inbox_file, &self.budget)),
            range: id.range,
        })
    }
}
