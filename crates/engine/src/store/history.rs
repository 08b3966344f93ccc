//! The states of a shard by level, in memory or in the shard's segment file.
//!
//! A segment holds three records per block: its header, the cores of the groups that the level
//! created, and its packed frontier.

use std::io;

use serde::{Deserialize, Serialize};

use super::record_file::RecordFile;
use super::{Frontier, GroupTable};
use crate::Tally;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BlockHeader {
    pub level: u32,
    /// The number of groups in the shard at the end of the level.
    pub group_count: u32,
    pub tally: Tally,
}

/// One non-empty level of a shard.
struct Block {
    header: BlockHeader,
    /// `None` once evicted.
    packed: Option<Box<[u8]>>,
    /// The offsets of the header record and of the frontier record, once saved.
    offsets: (u64, u64),
}

pub struct History {
    blocks: Vec<Block>,
    saved_count: usize,
    evicted_count: usize,
    packed_bytes: usize,
    total: Tally,
    pub segment: Option<RecordFile>,
}

impl History {
    pub fn new(segment: Option<RecordFile>) -> Self {
        Self {
            blocks: Vec::new(),
            saved_count: 0,
            evicted_count: 0,
            packed_bytes: 0,
            total: Tally::default(),
            segment,
        }
    }

    pub fn get_total(&self) -> Tally {
        self.total
    }

    pub fn get_byte_count(&self) -> usize {
        self.packed_bytes + self.blocks.capacity() * size_of::<Block>()
    }

    pub fn iterate_headers(&self) -> impl DoubleEndedIterator<Item = BlockHeader> {
        self.blocks.iter().map(|block| block.header)
    }

    pub fn push_block(&mut self, header: BlockHeader, packed: Box<[u8]>) {
        self.packed_bytes += packed.len();
        self.total += header.tally;
        self.blocks.push(Block {
            header,
            packed: Some(packed),
            offsets: (0, 0),
        });
    }

    /// Removes the last block.
    pub fn pop_block(&mut self) {
        let Some(block) = self.blocks.pop() else {
            return;
        };
        self.packed_bytes -= block.packed.map_or(0, |packed| packed.len());
        self.total -= block.header.tally;
        self.evicted_count = self.evicted_count.min(self.blocks.len());
        if let Some(segment) = self
            .segment
            .as_mut()
            .filter(|_| self.saved_count > self.blocks.len())
        {
            self.saved_count = self.blocks.len();
            segment.length = block.offsets.0;
        }
    }

    /// Returns the number of groups that were created by the levels below `level`.
    pub fn count_groups_below(&self, level: u32) -> u32 {
        let count = self
            .blocks
            .partition_point(|block| block.header.level < level);
        self.blocks[..count]
            .last()
            .map_or(0, |block| block.header.group_count)
    }

    fn find_block(&self, level: u32) -> Option<&Block> {
        let index = (self.blocks).binary_search_by_key(&level, |block| block.header.level);
        Some(&self.blocks[index.ok()?])
    }

    pub fn get_level_tally(&self, level: u32) -> Tally {
        (self.find_block(level)).map_or(Tally::default(), |block| block.header.tally)
    }

    /// Overwrites `frontier` with the states of `level`, and returns their recorded tally.
    pub fn read_level(&self, level: u32, frontier: &mut Frontier) -> io::Result<Tally> {
        let Some(block) = self.find_block(level) else {
            frontier.clear();
            return Ok(Tally::default());
        };
        if let Some(packed) = &block.packed {
            frontier.unpack(packed);
        } else {
            let segment = self
                .segment
                .as_ref()
                .expect("an evicted block has a segment");
            frontier.unpack(&segment.read_record(&mut block.offsets.1.clone())?);
        }
        Ok(block.header.tally)
    }

    /// Appends the unsaved blocks to the segment. After an error they stay unsaved.
    pub fn save_blocks(&mut self, table: &GroupTable) -> io::Result<()> {
        while let Some(segment) = self
            .segment
            .as_mut()
            .filter(|_| self.saved_count < self.blocks.len())
        {
            let previous = self.blocks[..self.saved_count].last();
            let first_group = previous.map_or(0, |block| block.header.group_count);
            let block = &mut self.blocks[self.saved_count];
            let cores =
                (first_group..block.header.group_count).flat_map(|group| table.get_core(group));
            let header = postcard::to_stdvec(&block.header).map_err(io::Error::other)?;
            let mut extended = segment.clone();
            let header_offset = extended.append_record(&header)?;
            extended.append_record(&Vec::from_iter(cores.copied()))?;
            let packed = block
                .packed
                .as_ref()
                .expect("an unsaved block is in memory");
            block.offsets = (header_offset, extended.append_record(packed)?);
            *segment = extended;
            self.saved_count += 1;
        }
        Ok(())
    }

    /// Frees the memory of the saved blocks.
    pub fn evict_blocks(&mut self) {
        for block in &mut self.blocks[self.evicted_count..self.saved_count] {
            self.packed_bytes -= block.packed.take().map_or(0, |packed| packed.len());
        }
        self.evicted_count = self.saved_count;
    }

    /// Adopts the next block of the segment. Returns its header and the cores that it created.
    pub fn load_block(&mut self) -> io::Result<(BlockHeader, Vec<u64>)> {
        let segment = self.segment.as_mut().ok_or(io::ErrorKind::NotFound)?;
        let mut offset = segment.length;
        let header = segment.read_record(&mut offset)?;
        let header: BlockHeader = postcard::from_bytes(&header).map_err(io::Error::other)?;
        let cores = segment.read_record(&mut offset)?;
        let offsets = (segment.length, offset);
        let packed = segment.read_record(&mut offset)?;
        segment.length = offset;
        self.push_block(header, packed.into());
        self.blocks[self.saved_count].offsets = offsets;
        self.saved_count += 1;
        Ok((header, cores))
    }
}
