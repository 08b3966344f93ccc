//! The chunks of a level's frontier, which this member's threads and thieves take from one queue.
//!
//! Nothing tracks a stolen chunk: the thief counts its states as expanded, so the level cannot
//! close without them.

use std::sync::Arc;

use parking_lot::Mutex;

use super::wire;
use crate::StealReply;
use crate::space::{LeafTable, Space};
use crate::store::{Frontier, GroupTable, Run, iterate_runs};

const MIN_CHUNK_STATES: usize = 64;
const MAX_CHUNK_WORDS: usize = 1 << 15;
const CHUNKS_PER_SHARD: usize = 8;
/// A thief takes up to this share of the queue at once, to save round trips.
const STOLEN_DIVISOR: usize = 8;
/// The queue takes no more frontiers once it holds this share of the memory limit.
const MEMORY_DIVISOR: u64 = 16;

#[derive(Default)]
struct Queue {
    chunks: Vec<Vec<u64>>,
    byte_limit: u64,
    round: u64,
    /// Every chunk of the round has been pushed.
    is_complete: bool,
    encoder: Option<(Arc<Space>, LeafTable)>,
    /// For the simulator: only thieves take chunks.
    is_deferred: bool,
}

pub struct ChunkQueue(Mutex<Queue>);

impl ChunkQueue {
    pub fn new(memory_limit: u64) -> Self {
        Self(Mutex::new(Queue {
            byte_limit: memory_limit / MEMORY_DIVISOR,
            ..Queue::default()
        }))
    }

    /// Whether another frontier may be pushed. Otherwise its owner expands it at once.
    pub fn has_room(&self) -> bool {
        let queue = self.0.lock();
        let word_count: usize = queue.chunks.iter().map(Vec::capacity).sum();
        8 * (word_count as u64) < queue.byte_limit
    }

    /// Empties the queue. Thieves are told to wait until it is complete.
    pub fn open_round(&self, round: u64) {
        let mut queue = self.0.lock();
        queue.chunks.clear();
        queue.round = round;
        queue.is_complete = false;
    }

    pub fn set_space(&self, space: &Arc<Space>) {
        self.0.lock().encoder = Some((Arc::clone(space), LeafTable::new(Arc::clone(space))));
    }

    pub fn mark_complete(&self) {
        self.0.lock().is_complete = true;
    }

    pub fn push_frontier(&self, table: &GroupTable, frontier: &Frontier) {
        let chunk_states =
            (frontier.entries.len() / CHUNKS_PER_SHARD).clamp(MIN_CHUNK_STATES, MAX_CHUNK_WORDS);
        let mut chunk = Vec::new();
        let mut state_count = 0;
        for (group, entries) in frontier.iterate_groups() {
            for entries in entries.chunks(chunk_states) {
                if state_count >= chunk_states || chunk.len() >= MAX_CHUNK_WORDS {
                    self.0.lock().chunks.push(std::mem::take(&mut chunk));
                    state_count = 0;
                }
                Run {
                    core: table.get_core(group),
                    key: 0,
                    entries,
                }
                .append_to(&mut chunk);
                state_count += entries.len();
            }
        }
        self.0.lock().chunks.push(chunk);
    }

    pub fn pop_chunk(&self) -> Option<Vec<u64>> {
        let queue = &mut *self.0.lock();
        queue.chunks.pop_if(|_| !queue.is_deferred)
    }

    #[cfg(feature = "planted-faults")]
    pub fn defer_chunks(&self) {
        self.0.lock().is_deferred = true;
    }

    pub fn steal_chunk(&self, round: u64) -> StealReply {
        let queue = &mut *self.0.lock();
        if round > queue.round
            || round == queue.round && !queue.is_complete && queue.chunks.is_empty()
        {
            return StealReply::NotYet;
        }
        let is_available = round == queue.round && !queue.chunks.is_empty();
        let Some((space, leaves)) = queue.encoder.as_mut().filter(|_| is_available) else {
            return StealReply::Empty;
        };
        let mut bytes = Vec::new();
        let kept_count = queue.chunks.len() - queue.chunks.len().div_ceil(STOLEN_DIVISOR);
        while queue.chunks.len() > kept_count && bytes.len() < 8 * MAX_CHUNK_WORDS {
            for run in iterate_runs(&queue.chunks.pop().unwrap_or_default(), space.word_count) {
                wire::encode_run(space, leaves, 0, run, &mut bytes);
            }
        }
        StealReply::Chunk(wire::seal_batch(space, &bytes))
    }
}
