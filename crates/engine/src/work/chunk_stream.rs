//! Reads the chunks of several histories by ascending level, with memory only for one per shard.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::sync::Arc;

use crate::space::StateSpace;
use crate::store::OwnedShard;
use crate::store::history::{ChunkSlice, History};

pub struct ChunkStream<'a, S: StateSpace> {
    shards: &'a [Arc<OwnedShard<S>>],
    /// The level, the shard index and the chunk index of the next chunk of each shard.
    next_chunks: BinaryHeap<Reverse<(u32, usize, usize)>>,
    /// The chunks of all `shards`.
    pub chunk_count: usize,
}

impl<'a, S: StateSpace> ChunkStream<'a, S> {
    pub fn new(shards: &'a [Arc<OwnedShard<S>>]) -> io::Result<Self> {
        let mut stream = Self {
            shards,
            next_chunks: BinaryHeap::new(),
            chunk_count: 0,
        };
        for (shard_index, shard) in shards.iter().enumerate() {
            let history = &shard.states.lock().history;
            stream.chunk_count += history.get_chunk_count();
            stream.queue_chunk(history, shard_index, 0)?;
        }
        Ok(stream)
    }

    fn queue_chunk(
        &mut self,
        history: &History,
        shard_index: usize,
        index: usize,
    ) -> io::Result<()> {
        if index < history.get_chunk_count() {
            let level = history.get_chunk_level(index)?;
            self.next_chunks.push(Reverse((level, shard_index, index)));
        }
        Ok(())
    }

    /// Returns the next chunk with its level.
    pub fn take_chunk(&mut self) -> io::Result<Option<(u32, ChunkSlice)>> {
        let Some(Reverse((level, shard_index, index))) = self.next_chunks.pop() else {
            return Ok(None);
        };
        let history = &self.shards[shard_index].states.lock().history;
        self.queue_chunk(history, shard_index, index + 1)?;
        Ok(Some((level, history.get_chunk(index)?)))
    }
}
