//! Reads the chunks of several histories by ascending level.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::sync::Arc;

use crate::space::StateSpace;
use crate::store::OwnedShard;
use crate::store::chunk::ChunkSlice;

pub struct ChunkStream<'a, S: StateSpace> {
    shards: &'a [Arc<OwnedShard<S>>],
    /// The next level of each shard, with the index of the shard.
    next_levels: BinaryHeap<Reverse<(u32, usize)>>,
    /// A level, and its remaining chunks in one shard.
    current: (u32, std::vec::IntoIter<ChunkSlice>),
}

impl<'a, S: StateSpace> ChunkStream<'a, S> {
    pub fn new(shards: &'a [Arc<OwnedShard<S>>]) -> io::Result<Self> {
        let mut next_levels = BinaryHeap::new();
        for (index, shard) in shards.iter().enumerate() {
            let level = shard.states.lock().history.find_next_level(0)?;
            next_levels.extend(level.map(|level| Reverse((level, index))));
        }
        Ok(Self {
            shards,
            next_levels,
            current: Default::default(),
        })
    }

    /// Returns the next chunk with its level.
    pub fn take_chunk(&mut self) -> io::Result<Option<(u32, ChunkSlice)>> {
        if self.current.1.len() == 0
            && let Some(Reverse((level, index))) = self.next_levels.pop()
        {
            let history = &self.shards[index].states.lock().history;
            self.current = (level, history.list_chunks(level)?.into_iter());
            let next_level = history.find_next_level(level + 1)?;
            (self.next_levels).extend(next_level.map(|level| Reverse((level, index))));
        }
        Ok(self.current.1.next().map(|chunk| (self.current.0, chunk)))
    }

    /// Like [`Self::take_chunk`], with the following chunks of the same block. Other threads would wait while one decodes it.
    pub fn take_block_chunks(&mut self) -> io::Result<Option<(u32, Vec<ChunkSlice>)>> {
        let Some((level, first)) = self.take_chunk()? else {
            return Ok(None);
        };
        let following = self.current.1.as_slice().iter();
        let count = following.take_while(|it| it.shares_block(&first)).count();
        let chunks = [first]
            .into_iter()
            .chain(self.current.1.by_ref().take(count));
        Ok(Some((level, chunks.collect())))
    }
}
