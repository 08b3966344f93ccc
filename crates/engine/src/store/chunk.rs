//! Entries of a closed level that any thread can read without the lock of their shard.

use std::ops::Range;
use std::sync::Arc;

use fleetcheck_flat::Rows;
use parking_lot::Mutex;

use super::block::Block;
use super::encoding::decode_entry_range;
use crate::error::RoundResult;
use crate::space::StateSpace;

/// A block that the tasks which read it decode only once, if its entries survive a garbage collection.
pub struct SharedBlock {
    block: Arc<Block>,
    /// Only these are decoded, since their values enter the dictionaries.
    rows: Range<usize>,
    /// The indexes of its rows in the order in which they are read, unless that is theirs.
    order: Option<Vec<u32>>,
    /// The packed entries are freed once this many have been read.
    read_count: usize,
    /// With the number that is still to be read.
    packed: Mutex<Option<(Arc<[u64]>, usize)>>,
}

impl SharedBlock {
    /// Each of `rows` is read once.
    pub fn new(block: &Arc<Block>, rows: Range<usize>) -> Arc<Self> {
        Arc::new(Self {
            block: Arc::clone(block),
            read_count: rows.len(),
            rows,
            order: None,
            packed: Mutex::new(None),
        })
    }

    /// All rows are read in `order`, any number of times.
    pub fn with_order(block: &Arc<Block>, order: Vec<u32>) -> Arc<Self> {
        Arc::new(Self {
            block: Arc::clone(block),
            rows: 0..block.get_row_count(),
            order: Some(order),
            read_count: usize::MAX,
            packed: Mutex::new(None),
        })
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
                decode_entry_range(
                    (space, context),
                    (&self.block, self.rows.clone()),
                    true,
                    &mut entries,
                )?;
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
        let (packed, first_row) = match &self.source {
            ChunkSource::Packed(packed) => (packed, 0),
            ChunkSource::Saved(block) => (
                &block.load_entries((space, context), self.range.len())?,
                block.rows.start,
            ),
        };
        entries.clear();
        space.unpack_entries(
            context,
            packed,
            self.range.start - first_row..self.range.end - first_row,
            entries,
        );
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
