//! Entries of a closed level that any thread can read without the lock of their shard.

use std::ops::Range;
use std::sync::Arc;

use fleetcheck_flat::Rows;
use parking_lot::Mutex;

use super::block::Block;
use super::encoding::decode_entries;
use crate::error::RoundResult;
use crate::space::StateSpace;

/// A block that the tasks which read it decode only once, if its entries survive a garbage collection.
pub struct SharedBlock {
    block: Arc<Block>,
    /// The indexes of its rows in the order in which they are read, unless that is theirs.
    order: Option<Vec<u32>>,
    /// The packed entries are freed once this many have been read.
    read_count: usize,
    /// With the number that is still to be read.
    packed: Mutex<Option<(Arc<[u64]>, usize)>>,
}

impl SharedBlock {
    pub fn new(block: &Arc<Block>, order: Option<Vec<u32>>, read_count: usize) -> Arc<Self> {
        Arc::new(Self {
            block: Arc::clone(block),
            order,
            read_count,
            packed: Mutex::new(None),
        })
    }

    pub fn has_block(&self, block: &Arc<Block>) -> bool {
        Arc::ptr_eq(&self.block, block)
    }

    /// Returns the packed entries, of which the caller reads `entry_count`.
    fn load_entries<S: StateSpace>(
        &self,
        (space, context): (&S, &mut S::Context),
        entry_count: usize,
    ) -> RoundResult<Arc<[u64]>> {
        let mut cache = self.packed.lock();
        let (packed, unread_count) = match cache.take() {
            Some(cached) => cached,
            None => {
                let mut entries = Vec::new();
                decode_entries((space, context), &self.block, true, &mut entries)?;
                if let Some(order) = &self.order {
                    let rows = std::mem::take(&mut entries);
                    Rows::new(&rows[..], space.get_entry_length()).gather_rows(order, &mut entries);
                }
                (
                    space.pack_entries(context, &entries).into(),
                    self.read_count,
                )
            }
        };
        if S::CAN_SPILL_PACKED && unread_count > entry_count {
            *cache = Some((Arc::clone(&packed), unread_count - entry_count));
        }
        Ok(packed)
    }
}

#[derive(Clone)]
pub enum ChunkSource {
    Packed(Arc<[u64]>),
    Saved(Arc<SharedBlock>),
}

/// Some entries of a source.
#[derive(Clone)]
pub struct ChunkSlice {
    pub source: ChunkSource,
    pub range: Range<usize>,
}

impl ChunkSlice {
    /// Overwrites `entries`.
    pub fn read_entries<S: StateSpace>(
        &self,
        space: &S,
        context: &mut S::Context,
        entries: &mut Vec<u64>,
    ) -> RoundResult {
        let packed = match &self.source {
            ChunkSource::Packed(packed) => packed,
            ChunkSource::Saved(block) => &block.load_entries((space, context), self.range.len())?,
        };
        entries.clear();
        space.unpack_entries(context, packed, self.range.clone(), entries);
        Ok(())
    }

    /// Whether both slices need one decoded block.
    pub fn shares_block(&self, other: &Self) -> bool {
        matches!((&self.source, &other.source), (ChunkSource::Saved(left), ChunkSource::Saved(right)) if Arc::ptr_eq(left, right))
    }

    /// Cuts the slice into ones of at most `length` entries.
    pub fn split_slice(self, length: usize) -> impl Iterator<Item = Self> {
        (self.range.clone().step_by(length)).map(move |start| Self {
            source: self.source.clone(),
            range: start..self.range.end.min(start.saturating_add(length)),
        })
    }
}
