//! What the driver asks of a member's shards, without their state space.

use std::sync::Arc;
use std::time::Duration;

use super::stealing::ChunkQueue;
use crate::search::Search;
use crate::search::position::Position;
use crate::search::report::Report;
use crate::store::batch_store::RoundBatches;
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
    /// Removes and returns some of the batches that have arrived in this round.
    pub take_early_batches: &'a (dyn Fn() -> Vec<Vec<u8>> + Sync),
    pub is_save_due: bool,
}

/// A member's shards under one strategy, in whichever state space that selects.
pub trait Executor: Send {
    fn run_step(&mut self, input: RoundInput) -> Result<Report, EngineError>;
    fn run_chunk(&mut self, input: RoundInput, chunk: &[u8]) -> Result<Report, EngineError>;
    /// Inserts `batches` of the open round. The report of the next step counts them as received.
    fn insert_early_batches(&mut self, batches: &[Vec<u8>]) -> Result<(), EngineError>;
    /// Builds a part of the visited sets of a few restored shards, which all members would otherwise wait for at the end
    /// of the level. Returns whether there were any.
    fn warm_shards(&mut self) -> Result<bool, EngineError>;
    /// Records that every shard has reached `position`.
    fn commit_position(&mut self, position: Position);
    /// Returns the states that this member stores, which are concrete in the layered space.
    fn count_stored_states(&self) -> u128;
    /// Appends what the shards have committed to their chains. It also runs after an abort.
    fn save_shards(&mut self);
    /// Returns the time that all saves have taken.
    fn get_save_time(&self) -> Duration;
}
