//! An immutable run of a chain.
//!
//! Its bytes are the length of its header (8 bytes), its checksum (8 bytes), the header and the blocks. The
//! checksum covers the chain's id and the header, which has the checksum of each block and of the preceding run.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::{Block, BlockFile, BlockHeader, Section};
use super::directory::Importance;
use crate::CountChecksum;
use crate::search::position::Position;

const PREFIX_LENGTH: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunKind {
    /// The levels that have closed since the last such run. It replaces the deltas.
    Levels,
    /// Candidates for the open level. They may repeat those of other deltas, and states of closed levels.
    Delta,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRef {
    pub checksum: u64,
    /// The checksum of the preceding level run, or for a delta that of the preceding run. 0 if there is none.
    pub previous: u64,
    pub kind: RunKind,
    pub end: Position,
    pub byte_count: u64,
}

#[derive(Serialize, Deserialize)]
struct RunHeader {
    previous: u64,
    kind: RunKind,
    end: Position,
    candidate_tally: CountChecksum,
    sections: Vec<Section<BlockHeader>>,
}

pub struct Run {
    pub reference: RunRef,
    /// Of the run in its file.
    pub offset: u64,
    /// The sum of the tallies of all candidates that the owner had encoded for the open level at `reference.end`.
    pub candidate_tally: CountChecksum,
    pub sections: Vec<Arc<Section>>,
    /// Everything before the first block.
    header_bytes: Box<[u8]>,
}

impl Run {
    /// `seed` identifies the chain.
    pub fn new(
        (kind, end, candidate_tally): (RunKind, Position, CountChecksum),
        sections: Vec<Arc<Section>>,
        previous: u64,
        offset: u64,
        seed: u64,
    ) -> Self {
        let describe_section = |section: &Arc<Section>| Section {
            levels: section.levels.clone(),
            tally: section.tally,
            blocks: section.blocks.iter().map(|block| block.header).collect(),
        };
        let header = RunHeader {
            previous,
            kind,
            end,
            candidate_tally,
            sections: sections.iter().map(describe_section).collect(),
        };
        let header = postcard::to_stdvec(&header).expect("a header is serializable");
        let checksum = xxh3_64_with_seed(&header, seed);
        let prefix = [header.len() as u64, checksum].map(u64::to_le_bytes);
        let header_bytes = [prefix.as_flattened(), &header].concat();
        let blocks = sections.iter().flat_map(|section| &section.blocks);
        let block_bytes: u64 = blocks.map(|block| block.header.length).sum();
        Self {
            reference: RunRef {
                checksum,
                previous,
                kind,
                end,
                byte_count: header_bytes.len() as u64 + block_bytes,
            },
            offset,
            candidate_tally,
            sections,
            header_bytes: header_bytes.into(),
        }
    }

    /// Reads the run at `offset` of `file`, and verifies all its checksums.
    pub fn read(file: &Arc<BlockFile>, offset: u64, seed: u64) -> io::Result<Self> {
        let prefix = file.read_bytes(offset, PREFIX_LENGTH)?;
        let [length, checksum] = [0, 1].map(|it| u64::from_le_bytes(prefix.as_chunks().0[it]));
        let header = file.read_bytes(offset + PREFIX_LENGTH, length)?;
        if xxh3_64_with_seed(&header, seed) != checksum {
            return Err(file.describe_corruption(offset));
        }
        let header: RunHeader = postcard::from_bytes(&header).map_err(io::Error::other)?;
        let mut block_offset = offset + PREFIX_LENGTH + length;
        let mut read_block = |header: &BlockHeader| {
            let block = Block::from_location(*header, file, block_offset);
            block.read_bytes()?;
            block_offset += header.length;
            Ok(block)
        };
        let mut sections = Vec::new();
        for section in header.sections {
            let blocks = section.blocks.iter().map(&mut read_block);
            sections.push(Arc::new(Section {
                levels: section.levels,
                tally: section.tally,
                blocks: blocks.collect::<io::Result<_>>()?,
            }));
        }
        let description = (header.kind, header.end, header.candidate_tally);
        Ok(Self::new(
            description,
            sections,
            header.previous,
            offset,
            seed,
        ))
    }

    pub fn get_end_offset(&self) -> u64 {
        self.offset + self.reference.byte_count
    }

    /// Iterates over the blocks, each with its offset in the run.
    pub fn iterate_blocks(&self) -> impl Iterator<Item = (u64, &Arc<Block>)> {
        let mut end = self.header_bytes.len() as u64;
        let blocks = self.sections.iter().flat_map(|section| &section.blocks);
        blocks.map(move |block| {
            end += block.header.length;
            (end - block.header.length, block)
        })
    }

    pub fn write(&self, file: &Arc<BlockFile>, importance: Importance) -> io::Result<()> {
        file.reserve_space(self.get_end_offset(), importance)?;
        let writer = file.open_writer()?;
        writer.write_all_at(&self.header_bytes, self.offset)?;
        for (offset, block) in self.iterate_blocks() {
            writer.write_all_at(&block.read_bytes()?, self.offset + offset)?;
        }
        for (offset, block) in self.iterate_blocks() {
            block.set_location(file, self.offset + offset);
        }
        Ok(())
    }

    /// Returns the bytes of the run from `start` on, and at most `max_length` of them.
    pub fn read_bytes(&self, start: u64, max_length: usize) -> io::Result<Vec<u8>> {
        let (end, mut bytes) = (start.saturating_add(max_length as u64), Vec::new());
        let mut append_overlap = |offset: u64, part: &[u8]| {
            let [start, end] =
                [start, end].map(|it| it.saturating_sub(offset).min(part.len() as u64) as usize);
            bytes.extend_from_slice(&part[start..end]);
        };
        append_overlap(0, &self.header_bytes);
        for (offset, block) in self.iterate_blocks() {
            if offset < end && start < offset + block.header.length {
                append_overlap(offset, &block.read_bytes()?);
            }
        }
        Ok(bytes)
    }

    /// Frees the memory of the blocks that a file has.
    pub fn evict_blocks(&self) {
        for (_, block) in self.iterate_blocks() {
            block.evict_bytes();
        }
    }
}
