//! What the driver asks of a member's shards, without their state space.

use std::sync::Arc;
use std::time::Instant;

use super::stealing::ChunkQueue;
use crate::search::Search;
use crate::search::report::Report;
use crate::search::shard_map::OwnershipKey;
use crate::store::batch_store::RoundBatches;
use crate::store::checkpoint::SavedShard;
use crate::{EngineError, Outbox};

/// What a member knows of the current round.
#[derive(Clone, Copy)]
pub struct RoundInput<'a> {
    pub search: &'a Search,
    pub member: u32,
    pub outbox: &'a dyn Outbox,
    pub chunks: &'a ChunkQueue,
    /// What other members have sent since the last round that consumed or discarded traffic.
    pub batches: &'a [Arc<RoundBatches>],
}

/// A member's shards under one strategy, in whichever state space that selects.
pub trait Executor: Send {
    fn run_step(&mut self, input: RoundInput) -> Result<Report, EngineError>;
    fn run_chunk(&mut self, input: RoundInput, chunk: &[u8]) -> Result<Report, EngineError>;
    /// Inserts `batches` of the open round. The report of the next step counts them as received.
    fn insert_early_batches(&mut self, batches: &[Vec<u8>]) -> Result<(), EngineError>;
    /// Records that every shard holds the levels below `level_count`.
    fn complete_levels(&mut self, level_count: u32);
    /// Returns the states that this member stores, which are concrete in the layered space.
    fn count_stored_states(&self) -> u128;
    /// Writes segments until `deadline`. Returns `None` if no new manifest with `key` should describe
    /// them.
    fn save_shards(
        &mut self,
        key: &OwnershipKey,
        deadline: Option<Instant>,
    ) -> Option<Vec<SavedShard>>;
    /// Empties the shards and deletes their files.
    fn clear_shards(&mut self);
}
