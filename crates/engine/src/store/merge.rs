//! Merges sections of flat states, in memory that does not depend on their sizes or their number.

use std::collections::VecDeque;
use std::sync::Arc;

use fleetcheck_flat::{BlockBounds, Merger, RankedRows, RowFormat, SortedBlock};

use super::Storage;
use super::block::{Block, Section};
use super::encoding::{
    decode_ranked_rows, encode_ranked_rows, estimate_row_bytes, get_block_length,
    get_delta_block_length,
};
use crate::error::{RoundError, RoundResult, ensure};
use crate::space::flat::checksum_hashes;
use crate::space::{KeyForm, StateSpace};
use crate::{CountChecksum, Hook};

/// One block of each included section may take this part of the memory. More sections are merged in several passes.
const INCLUDED_DIVISOR: usize = 3;
/// A pass has room for at least this many blocks of the member's own length.
const MIN_INCLUDED_BLOCK_COUNT: usize = 8;
/// It merges this many sections, however long their blocks are.
pub const MIN_INCLUDED_COUNT: usize = 2;
/// The memory of a window with its copies, as a multiple of that of its rows.
const WINDOW_FACTOR: usize = 5;
const MIN_WINDOW_LENGTH: usize = 128;
/// A longer window leaves the processor's cache. But it has a fixed cost for each section, which needs this many rows.
const MAX_WINDOW_LENGTH: usize = 1 << 17;
const MIN_SLICE_LENGTH: usize = 2048;

/// Collects the blocks of a section, and moves them to disk whenever they are large.
pub struct SectionWriter<'a> {
    storage: &'a Storage,
    block_length: usize,
    blocks: Vec<Arc<Block>>,
    spilled_count: usize,
    tally: CountChecksum,
}

impl<'a> SectionWriter<'a> {
    pub fn new(space: &impl StateSpace, storage: &'a Storage) -> Self {
        Self {
            storage,
            block_length: get_block_length(space, &storage.budget),
            blocks: Vec::new(),
            spilled_count: 0,
            tally: CountChecksum::default(),
        }
    }

    /// `rows` follow the earlier ones.
    pub fn append_rows(&mut self, rows: &RankedRows) -> RoundResult {
        let blocks = encode_ranked_rows(rows, self.block_length, &self.storage.block_memory);
        self.blocks.extend(blocks);
        self.tally += checksum_hashes(&rows.hash_states());
        let resident = &self.blocks[self.spilled_count..];
        let byte_count: u64 = resident.iter().map(|block| block.header.length).sum();
        if byte_count > self.storage.budget.get_merge_bytes() / 4 {
            self.storage.spill_blocks(resident)?;
            self.spilled_count = self.blocks.len();
        }
        Ok(())
    }

    pub fn into_section(self) -> Section {
        Section::from_blocks(self.blocks, self.tally)
    }
}

/// A block with the format in which it is decoded.
struct StoredBlock<'a>(&'a Block, &'a RowFormat);

impl SortedBlock for StoredBlock<'_> {
    type Error = RoundError;

    fn get_bounds(&self) -> Option<&BlockBounds> {
        self.0.bounds.get()
    }

    fn decode_rows(self) -> RoundResult<RankedRows> {
        let rows = decode_ranked_rows(self.0, self.1)?;
        self.0.bounds.get_or_init(|| BlockBounds::new(&rows));
        Ok(rows)
    }
}

/// Returns how many of the first `sections` one pass can merge, if it holds blocks of `max_row_count` rows in all.
fn count_fitting_sections(sections: &VecDeque<Arc<Section>>, max_row_count: usize) -> usize {
    let row_counts = sections.iter().scan(0, |row_count, section| {
        *row_count += section.get_max_block_length();
        Some(*row_count)
    });
    (row_counts
        .take_while(|&count| count <= max_row_count)
        .count())
    .max(MIN_INCLUDED_COUNT)
}

pub struct SectionMerger<'a, S> {
    space: &'a S,
    storage: &'a Storage,
    pub format: RowFormat,
    rank_length: usize,
}

impl<'a, S: StateSpace> SectionMerger<'a, S> {
    /// Creates a merger that keeps the payloads of `form`.
    pub fn new(space: &'a S, storage: &'a Storage, form: KeyForm) -> Self {
        Self {
            space,
            storage,
            format: form.get_format(),
            rank_length: form.rank_length,
        }
    }

    pub fn without_payloads(mut self) -> Self {
        (self.format.payload_length, self.rank_length) = (0, 0);
        self
    }

    /// Calls `visit` with ascending windows of the states of `included` that `excluded` lacks. The memory grows
    /// only with the number of `excluded` sections.
    pub fn visit_difference(
        &self,
        included: &[Arc<Section>],
        excluded: &[Arc<Section>],
        mut visit: impl FnMut(&RankedRows) -> RoundResult,
    ) -> RoundResult {
        let mut included = Vec::from(included);
        included.sort_by_cached_key(|section| section.count_rows());
        let mut included = VecDeque::from(included);
        let row_capacity = self.storage.budget.get_merge_bytes() as usize
            / estimate_row_bytes(&self.format, &self.storage.budget);
        let own_length = get_block_length(self.space, &self.storage.budget);
        let max_included_count =
            (row_capacity / INCLUDED_DIVISOR).max(MIN_INCLUDED_BLOCK_COUNT * own_length);
        while let count = count_fitting_sections(&included, max_included_count)
            && count < included.len()
        {
            let block_length =
                get_delta_block_length(self.space, &self.storage.budget, included.len());
            let sections = included.drain(..count.min(included.len() - count + 1));
            let union = self.write_union(&Vec::from_iter(sections), block_length)?;
            included.push_back(union);
        }
        let key_format = RowFormat {
            payload_length: 0,
            ..self.format.clone()
        };
        let expected: CountChecksum = included.iter().map(|section| section.tally).sum();
        if (self.space.get_compiled().problem.hooks).contains(Hook::SkipMergedSection)
            && included.len() > 1
        {
            included.pop_front();
        }
        let sides = [
            (&*included.make_contiguous(), &self.format),
            (excluded, &key_format),
        ];
        let streams = sides.map(|(sections, format)| {
            Vec::from_iter(sections.iter().map(|section| {
                (section.iterate_row_blocks()).map(move |block| StoredBlock(block, format))
            }))
        });
        let max_window_length = MAX_WINDOW_LENGTH.max(MIN_SLICE_LENGTH * streams[0].len());
        let window_length =
            (row_capacity / WINDOW_FACTOR).clamp(MIN_WINDOW_LENGTH, max_window_length);
        let mut merger = Merger::new(
            self.format.clone(),
            self.rank_length,
            window_length,
            streams,
        );
        let mut merged = CountChecksum::default();
        while let Some(window) =
            merger.merge_window(|rows| merged += checksum_hashes(&rows.hash_states()))?
        {
            self.space.get_compiled().check_abort()?;
            visit(&window)?;
        }
        ensure!(
            merged == expected,
            "ledger imbalance: a merge has read {merged:?}, but its sections hold {expected:?}"
        );
        Ok(())
    }

    /// Returns the union of `sections`, on disk.
    pub fn unite_sections(&self, sections: &[Arc<Section>]) -> RoundResult<Arc<Section>> {
        self.write_union(sections, get_block_length(self.space, &self.storage.budget))
    }

    fn write_union(
        &self,
        sections: &[Arc<Section>],
        block_length: usize,
    ) -> RoundResult<Arc<Section>> {
        let mut writer = SectionWriter {
            block_length,
            ..SectionWriter::new(self.space, self.storage)
        };
        self.visit_difference(sections, &[], |rows| writer.append_rows(rows))?;
        let section = writer.into_section();
        self.storage.spill_blocks(&section.blocks)?;
        Ok(Arc::new(section))
    }
}
