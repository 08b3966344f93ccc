//! The entries of a shard by level.
//!
//! A level that has just been closed is *resident*: packed, in any order. It is sorted and *encoded* into a section
//! only when it is saved, cut into pieces or evicted, so a short search never does that.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use fleetcheck_flat::Rows;
use parking_lot::Mutex;

use super::block::{BlockMemory, Section};
use super::chunk::{ChunkSlice, ChunkSource, SharedBlock};
use super::encoding::{encode_blocks, get_chunk_length};
use super::level_table::{LevelTable, Totals, encode_level_table, sort_rows_by_level};
use crate::CountChecksum;
use crate::error::RoundResult;
use crate::space::StateSpace;

/// The memory of a resident chunk besides its words.
const CHUNK_BYTES: usize = size_of::<ResidentChunk>() + 16;
/// The memory of a section and of each of its blocks, besides their bytes.
const SECTION_BYTES: usize = 200;
const BLOCK_BYTES: usize = 180;

struct ResidentChunk {
    level: u32,
    entry_count: usize,
    packed: Arc<[u64]>,
    /// Of the levels through `level`.
    totals: Totals,
}

impl ResidentChunk {
    fn get_byte_count(&self) -> usize {
        CHUNK_BYTES + size_of_val(&*self.packed)
    }
}

fn count_index_bytes(section: &Section) -> usize {
    SECTION_BYTES + BLOCK_BYTES * section.blocks.len()
}

pub struct History {
    /// The encoded levels that are not empty, each section with the totals through it.
    sections: Vec<(Arc<Section>, Totals)>,
    /// The last levels. Sets stay here after they are encoded, in sorted order, since decoding them is slow.
    resident: VecDeque<ResidentChunk>,
    resident_bytes: usize,
    index_bytes: usize,
    chunk_length: usize,
    /// The index and the table of the last section of several levels that was read.
    last_table: Mutex<Option<(usize, Arc<LevelTable>)>>,
}

impl History {
    pub fn new(space: &impl StateSpace) -> Self {
        Self {
            sections: Vec::new(),
            resident: VecDeque::new(),
            resident_bytes: 0,
            index_bytes: 0,
            chunk_length: get_chunk_length(space),
            last_table: Mutex::new(None),
        }
    }

    pub fn get_resident_bytes(&self) -> usize {
        self.resident_bytes
    }

    /// Excludes the bytes of the blocks.
    pub fn get_byte_count(&self) -> usize {
        self.resident_bytes + self.index_bytes
    }

    fn get_encoded_totals(&self, section_count: usize) -> Totals {
        (self.sections[..section_count].last()).map_or_else(Totals::default, |it| it.1)
    }

    fn get_totals(&self) -> Totals {
        let last_totals = self.resident.back().map(|chunk| chunk.totals);
        last_totals.unwrap_or_else(|| self.get_encoded_totals(self.sections.len()))
    }

    /// Returns the states of all levels.
    pub fn get_total(&self) -> CountChecksum {
        self.get_totals().tally
    }

    pub fn get_entry_count(&self) -> u64 {
        self.get_totals().entry_count
    }

    fn count_resident_below(&self, level: u32) -> usize {
        self.resident.partition_point(|chunk| chunk.level < level)
    }

    /// Returns the number of sections that have only levels below `level`.
    pub fn count_sections_below(&self, level: u32) -> usize {
        (self.sections).partition_point(|(section, _)| section.levels.end <= level)
    }

    pub fn get_section_count(&self) -> usize {
        self.sections.len()
    }

    /// Iterates over the sections from `first_index` on.
    pub fn iterate_sections(&self, first_index: usize) -> impl Iterator<Item = &Arc<Section>> {
        self.sections[first_index..].iter().map(|it| &it.0)
    }

    /// Returns the table of the section with `index`, if that has `level` and others.
    fn read_table(&self, index: usize, level: u32) -> io::Result<Option<Arc<LevelTable>>> {
        let section = self.sections.get(index).map(|it| &it.0);
        let Some(section) = section.filter(|it| it.levels.len() > 1 && it.levels.contains(&level))
        else {
            return Ok(None);
        };
        let mut last_table = self.last_table.lock();
        if last_table.as_ref().is_none_or(|it| it.0 != index) {
            *last_table = Some((index, Arc::new(LevelTable::read(section)?)));
        }
        Ok(last_table.as_ref().map(|it| Arc::clone(&it.1)))
    }

    fn get_totals_below(&self, level: u32) -> io::Result<Totals> {
        if let Some(index) = self.count_resident_below(level).checked_sub(1) {
            return Ok(self.resident[index].totals);
        }
        let index = self.count_sections_below(level);
        let table = self.read_table(index, level)?;
        let partial = table.map_or_else(Totals::default, |table| table.get_totals_below(level));
        Ok(self.get_encoded_totals(index) + partial)
    }

    /// Returns the states of the levels below `level`.
    pub fn get_total_below(&self, level: u32) -> io::Result<CountChecksum> {
        Ok(self.get_totals_below(level)?.tally)
    }

    pub fn count_entries_below(&self, level: u32) -> io::Result<u64> {
        Ok(self.get_totals_below(level)?.entry_count)
    }

    /// Returns the first level from `level` on that is not empty.
    pub fn find_next_level(&self, level: u32) -> io::Result<Option<u32>> {
        let index = self.count_sections_below(level);
        let chunk = self.resident.get(self.count_resident_below(level));
        let is_resident = self.resident.front().is_some_and(|it| it.level <= level);
        let Some((section, _)) = self.sections.get(index).filter(|_| !is_resident) else {
            return Ok(chunk.map(|chunk| chunk.level));
        };
        Ok(match self.read_table(index, level)? {
            Some(table) => table.find_next_level(level),
            None => Some(section.levels.start),
        })
    }

    pub fn list_chunks(&self, level: u32) -> io::Result<Vec<ChunkSlice>> {
        self.list_rows(level, 0..u64::MAX)
    }

    /// Lists the entries of `level` with the indexes `rows`. They are sorted if the level is encoded.
    pub fn list_rows(&self, level: u32, rows: Range<u64>) -> io::Result<Vec<ChunkSlice>> {
        let mut offset = 0;
        let mut select_overlap = |length: usize| {
            let overlap = [rows.start, rows.end].map(|it| it.saturating_sub(offset));
            offset += length as u64;
            let [start, end] = overlap.map(|it| it.min(length as u64) as usize);
            (start < end).then_some(start..end)
        };
        let chunks = self.count_resident_below(level)..self.count_resident_below(level + 1);
        if !chunks.is_empty() {
            let select_slice = |chunk: &ResidentChunk| {
                let source = ChunkSource::Packed(Arc::clone(&chunk.packed));
                select_overlap(chunk.entry_count).map(|range| ChunkSlice { source, range })
            };
            return Ok(self
                .resident
                .range(chunks)
                .filter_map(select_slice)
                .collect());
        }
        let index = self.count_sections_below(level);
        let mut slices = Vec::new();
        if let Some(table) = self.read_table(index, level)? {
            slices.push(table.get_slice(level, rows));
        } else if let Some((section, _)) = self.sections.get(index)
            && section.levels.start == level
        {
            slices.extend(section.blocks.iter().filter_map(|block| {
                let range = select_overlap(block.get_row_count())?;
                let source = ChunkSource::Saved(SharedBlock::new(block, range.clone()));
                Some(ChunkSlice { source, range })
            }));
        }
        let slices = slices.into_iter();
        Ok((slices.flat_map(|slice| slice.split_slice(self.chunk_length))).collect())
    }

    /// Iterates over the resident chunks, each with its entry count.
    pub fn iterate_resident_chunks(&self) -> impl Iterator<Item = (&[u64], usize)> {
        (self.resident.iter()).map(|chunk| (&*chunk.packed, chunk.entry_count))
    }

    /// Appends the new `level`, whose states have `tally`.
    pub fn push_level<S: StateSpace>(
        &mut self,
        (space, context): (&S, &mut S::Context),
        level: u32,
        entries: &[u64],
        tally: CountChecksum,
    ) {
        let length = space.get_entry_length();
        let entry_count = (entries.len() / length) as u64;
        let totals = self.get_totals() + Totals { tally, entry_count };
        for entries in entries.chunks(self.chunk_length * length) {
            let chunk = ResidentChunk {
                level,
                entry_count: entries.len() / length,
                packed: space.pack_entries(context, entries).into(),
                totals,
            };
            self.resident_bytes += chunk.get_byte_count();
            self.resident.push_back(chunk);
        }
    }

    /// Appends `section`. All earlier levels must be encoded.
    pub fn push_section(&mut self, section: Arc<Section>) {
        let (tally, entry_count) = (section.tally, section.count_rows());
        let totals = self.get_encoded_totals(self.sections.len()) + Totals { tally, entry_count };
        self.index_bytes += count_index_bytes(&section);
        self.sections.push((section, totals));
    }

    fn remove_resident(&mut self, indexes: Range<usize>) {
        let removed = self.resident.drain(indexes);
        self.resident_bytes -= removed.map(|it| it.get_byte_count()).sum::<usize>();
        self.resident.shrink_to(2 * self.resident.len());
    }

    fn count_encoded_resident(&self) -> usize {
        self.count_resident_below(self.sections.last().map_or(0, |it| it.0.levels.end))
    }

    pub fn count_unencoded_entries(&self) -> u64 {
        self.get_entry_count() - self.get_encoded_totals(self.sections.len()).entry_count
    }

    /// Frees the resident copies of encoded levels.
    pub fn evict_encoded_levels(&mut self) {
        self.remove_resident(0..self.count_encoded_resident());
    }

    /// Frees the decoded rows that it keeps for later reads.
    pub fn clear_cache(&mut self) {
        *self.last_table.get_mut() = None;
    }

    /// Returns the resident levels below `level_count` that the next section gets, each with its own totals.
    fn select_next_levels(&self, level_count: u32, max_shared_length: usize) -> Vec<(u32, Totals)> {
        let mut previous = self.get_encoded_totals(self.sections.len());
        let max_count = previous.entry_count + max_shared_length as u64;
        let mut levels: Vec<(u32, Totals)> = Vec::new();
        for chunk in self.resident.range(self.count_encoded_resident()..) {
            if levels.last().is_some_and(|it| it.0 == chunk.level) {
                continue;
            }
            if chunk.level >= level_count
                || chunk.totals.entry_count > max_count && !levels.is_empty()
            {
                break;
            }
            let mut totals = chunk.totals;
            totals.tally -= previous.tally;
            totals.entry_count -= previous.entry_count;
            levels.push((chunk.level, totals));
            previous = chunk.totals;
        }
        levels
    }

    /// Encodes the levels below `level_count`, in blocks of at most `block_length` rows.
    pub fn encode_levels<S: StateSpace>(
        &mut self,
        (space, context): (&S, &mut S::Context),
        level_count: u32,
        block_length: usize,
        memory: &Arc<BlockMemory>,
    ) -> RoundResult {
        // Reading one level of a section decodes all.
        let max_shared_length = self.chunk_length.min(S::MAX_TASK_LENGTH);
        loop {
            let levels = self.select_next_levels(level_count, max_shared_length);
            let (Some(&(first_level, _)), Some(&(last_level, _))) = (levels.first(), levels.last())
            else {
                return Ok(());
            };
            let chunks =
                self.count_resident_below(first_level)..self.count_resident_below(last_level + 1);
            let totals = levels.iter().fold(Totals::default(), |sum, it| sum + it.1);
            let length = space.get_entry_length();
            let mut entries = Vec::with_capacity(totals.entry_count as usize * length);
            for chunk in self.resident.range(chunks.clone()) {
                space.unpack_entries(context, &chunk.packed, 0..chunk.entry_count, &mut entries);
            }
            let block_length = if levels.len() > 1 {
                max_shared_length
            } else {
                block_length
            };
            let (mut blocks, mut order) =
                encode_blocks((space, context), &entries, block_length, memory)?;
            if levels.len() > 1 {
                let repeat_index = |(index, (_, totals)): (u16, &(u32, Totals))| {
                    std::iter::repeat_n(index, totals.entry_count as usize)
                };
                let indexes = Vec::from_iter((0..).zip(&levels).flat_map(repeat_index));
                let indexes = Vec::from_iter(order.iter().map(|&row| indexes[row as usize]));
                blocks.insert(0, encode_level_table(&levels, &indexes, memory));
                let rows = sort_rows_by_level(&indexes).into_iter();
                order = rows.map(|row| order[row as usize]).collect();
            }
            self.push_section(Arc::new(Section {
                levels: first_level..last_level + 1,
                tally: totals.tally,
                blocks,
            }));
            if S::CAN_SPILL_PACKED {
                self.evict_encoded_levels();
                continue;
            }
            let mut order = &order[..];
            for chunk in self.resident.range_mut(chunks) {
                let indexes = order
                    .split_off(..chunk.entry_count)
                    .expect("all rows are sorted");
                let mut sorted = Vec::new();
                Rows::new(&entries[..], length).gather_rows(indexes, &mut sorted);
                chunk.packed = space.pack_entries(context, &sorted).into();
            }
        }
    }

    /// Removes the levels from `level_count` on.
    pub fn truncate_levels<S: StateSpace>(
        &mut self,
        (space, context): (&S, &mut S::Context),
        level_count: u32,
    ) -> RoundResult {
        // The first levels of a section that is cut become resident again.
        let section_count = self.count_sections_below(level_count);
        let (mut kept_levels, mut next_level) = (Vec::new(), level_count);
        if let Some((section, _)) = self.sections.get(section_count) {
            next_level = section.levels.start;
        }
        let first_level = next_level.min(level_count);
        while let Some(level) = self
            .find_next_level(next_level)?
            .filter(|&it| it < level_count)
        {
            let (mut entries, mut chunk_entries) = (Vec::new(), Vec::new());
            for chunk in self.list_chunks(level)? {
                chunk.read_entries(space, context, &mut chunk_entries)?;
                entries.append(&mut chunk_entries);
            }
            let mut tally = self.get_total_below(level + 1)?;
            tally -= self.get_total_below(level)?;
            kept_levels.push((level, entries, tally));
            next_level = level + 1;
        }
        self.remove_resident(self.count_resident_below(first_level)..self.resident.len());
        let removed = self.sections.drain(section_count..);
        self.index_bytes -= removed.map(|it| count_index_bytes(&it.0)).sum::<usize>();
        self.clear_cache();
        for (level, entries, tally) in kept_levels {
            self.push_level((space, context), level, &entries, tally);
        }
        Ok(())
    }
}
