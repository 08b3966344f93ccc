//! Merges sections of flat states, in memory that does not depend on their sizes or their number.

use std::collections::VecDeque;
use std::sync::Arc;

use fleetcheck_flat::{BlockBounds, Merger, RankedRows, RowFormat, SortedBlock};

use super::Storage;
use super::block::{Block, Section};
use super::encoding::{
    MAX_DELTA_DIVISOR, decode_ranked_rows, encode_ranked_rows, estimate_row_bytes, get_block_length,
};
use crate::error::{RoundError, RoundResult, ensure};
use crate::space::flat::checksum_hashes;
use crate::space::{KeyForm, StateSpace};
use crate::{CountChecksum, Hook};

/// More sections are merged in several passes. More fit if their blocks are as short as those of deltas.
const MAX_INCLUDED_COUNT: usize = 8;
/// The memory of a window with its copies, as a multiple of that of its rows.
const WINDOW_FACTOR: usize = 5;
const MIN_WINDOW_LENGTH: usize = 128;
/// A longer window leaves the processor's cache.
const MAX_WINDOW_LENGTH: usize = 1 << 17;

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
        let lengths = included
            .iter()
            .flat_map(|it| &it.blocks)
            .map(|it| it.get_row_count());
        let block_length = get_block_length(self.space, &self.storage.budget);
        let factor = (block_length / lengths.max().unwrap_or(1).max(1)).clamp(1, MAX_DELTA_DIVISOR);
        let (max_count, max_length) = (MAX_INCLUDED_COUNT * factor, block_length / factor);
        while included.len() > max_count {
            let count = (included.len() - max_count + 1).min(max_count);
            let union = self.write_union(&Vec::from_iter(included.drain(..count)), max_length)?;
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
        let row_bytes = WINDOW_FACTOR * estimate_row_bytes(&self.format);
        let window_length = self.storage.budget.get_merge_bytes() as usize / row_bytes;
        let window_length = window_length.clamp(MIN_WINDOW_LENGTH, MAX_WINDOW_LENGTH);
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
