//! The levels of a section that has several. Its rows are in the order of their states, like all others.

use std::io;
use std::ops::{Add, Range};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::block::{Block, BlockMemory, Section};
use super::chunk::{ChunkSlice, ChunkSource, SharedBlock};
use crate::CountChecksum;

/// The size of some levels.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub tally: CountChecksum,
    pub entry_count: u64,
}

impl Add for Totals {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        self.tally += other.tally;
        self.entry_count += other.entry_count;
        self
    }
}

/// Returns the indexes of the rows whose levels are `level_indexes`, by ascending level.
pub fn sort_rows_by_level(level_indexes: &[u16]) -> Vec<u32> {
    let mut rows = Vec::from_iter(0..level_indexes.len() as u32);
    rows.sort_by_key(|&row| level_indexes[row as usize]);
    rows
}

/// `levels` has the levels that are not empty, and `level_indexes` the index into it of each row.
pub fn encode_level_table(
    levels: &[(u32, Totals)],
    level_indexes: &[u16],
    memory: &Arc<BlockMemory>,
) -> Arc<Block> {
    let bytes = postcard::to_stdvec(&(levels, level_indexes)).expect("a table is serializable");
    Block::new(0, &lz4_flex::compress_prepend_size(&bytes), memory)
}

pub struct LevelTable {
    /// Each level that is not empty, with the totals of the section through it.
    levels: Vec<(u32, Totals)>,
    rows: Arc<SharedBlock>,
}

impl LevelTable {
    pub fn read(section: &Section) -> io::Result<Self> {
        let [table, rows] = &section.blocks[..] else {
            return Err(io::Error::other(
                "a section of several levels lacks its table",
            ));
        };
        let bytes = lz4_flex::decompress_size_prepended(&table.read_bytes()?);
        let (mut levels, level_indexes): (Vec<(u32, Totals)>, Vec<u16>) =
            postcard::from_bytes(&bytes.map_err(io::Error::other)?).map_err(io::Error::other)?;
        for index in 1..levels.len() {
            levels[index].1 = levels[index - 1].1 + levels[index].1;
        }
        let rows = SharedBlock::with_order(rows, sort_rows_by_level(&level_indexes));
        Ok(Self { levels, rows })
    }

    fn count_levels_below(&self, level: u32) -> usize {
        self.levels.partition_point(|&(other, _)| other < level)
    }

    pub fn get_totals_below(&self, level: u32) -> Totals {
        let levels = &self.levels[..self.count_levels_below(level)];
        levels.last().map_or_else(Totals::default, |it| it.1)
    }

    /// Returns the first level from `level` on that is not empty.
    pub fn find_next_level(&self, level: u32) -> Option<u32> {
        Some(self.levels.get(self.count_levels_below(level))?.0)
    }

    /// Returns the entries of `level` with the indexes `rows`.
    pub fn get_slice(&self, level: u32, rows: Range<u64>) -> ChunkSlice {
        let [start, end] = [level, level + 1].map(|it| self.get_totals_below(it).entry_count);
        let [start, end] = [rows.start, rows.end].map(|it| start.saturating_add(it).min(end));
        ChunkSlice {
            source: ChunkSource::Saved(Arc::clone(&self.rows)),
            range: start as usize..end as usize,
        }
    }
}
