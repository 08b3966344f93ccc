//! Finds states in the old levels of a history, which the visited set no longer holds.
//!
//! A deep search with small levels has one shard, and cannot scan its closed levels for each
//! level. So it empties the set whenever that is large, and indexes those blocks as a *generation*: a
//! Bloom filter in memory, and a hash table on disk that names the block of each state.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use fastbloom::BloomFilter;
use fleetcheck_flat::{RankedRows, RowFormat};
use foldhash::HashSet;

use super::block::{Block, Section};
use super::directory::Importance;
use super::encoding::decode_ranked_rows;
use super::memory::describe_spill_error;
use super::record_file::RecordFile;
use crate::error::RoundResult;
use crate::space::{KeyForm, StateSpace};

/// A search of fewer levels scans them instead.
pub const MIN_ARCHIVED_LEVEL: u32 = 256;
const FILTER_BITS_PER_ENTRY: usize = 10;
const MEAN_PAGE_LENGTH: usize = 256;
/// A page is allocated with this many slots, which it rarely exceeds.
const PAGE_CAPACITY: usize = MEAN_PAGE_LENGTH / 4 * 5;

/// Successive levels tend to return to the same old blocks, so the last ones stay decoded, up to this many words of states.
const MAX_CACHED_WORDS: usize = 1 << 17;

/// The low bits of a state's hash, and the index of its block.
type PageSlot = [u32; 2];

struct Generation {
    /// `None` once newer filters have needed its memory. Every lookup then reads a page.
    filter: Option<BloomFilter>,
    /// The offset of each page's record. The high bits of a hash select the page.
    page_offsets: Vec<u64>,
}

fn select_page(hash: u64, page_count: usize) -> usize {
    ((u128::from(hash) * page_count as u128) >> 64) as usize
}

/// The states of a block, which need no codec, and their hashes.
struct DecodedBlock {
    index: usize,
    rows: RankedRows,
    hashes: Vec<u64>,
}

fn get_key_form(space: &impl StateSpace) -> KeyForm<'_> {
    (space.get_key_form()).expect("only flat states are archived")
}

fn decode_states(block: &Block, form: KeyForm) -> RoundResult<RankedRows> {
    decode_ranked_rows(block, &RowFormat::new(form.codec, 0))
}

/// The generations cover the first sections of a history.
pub struct Archive {
    file: RecordFile,
    generations: Vec<Generation>,
    section_count: usize,
    blocks: Vec<Arc<Block>>,
    /// The most recently used is the last.
    cache: VecDeque<DecodedBlock>,
}

impl Drop for Archive {
    fn drop(&mut self) {
        self.file.remove();
    }
}

impl Archive {
    pub fn new(file: RecordFile) -> Self {
        Self {
            file,
            generations: Vec::new(),
            section_count: 0,
            blocks: Vec::new(),
            cache: VecDeque::new(),
        }
    }

    /// Whether a generation of `entry_count` entries needs less memory than `table_bytes`.
    pub fn saves_memory(entry_count: u64, table_bytes: usize) -> bool {
        (1..8 * table_bytes / FILTER_BITS_PER_ENTRY).contains(&(entry_count as usize))
    }

    pub fn get_section_count(&self) -> usize {
        self.section_count
    }

    pub fn get_byte_count(&self) -> usize {
        let count_bytes = |generation: &Generation| {
            generation.filter.as_ref().map_or(0, |it| it.num_bits() / 8)
                + size_of_val(&generation.page_offsets[..])
        };
        self.generations.iter().map(count_bytes).sum()
    }

    /// Indexes the next `sections`. The pages under construction take at most `max_bytes`
    /// of memory, and all filters together twice that.
    pub fn add_generation(
        &mut self,
        space: &impl StateSpace,
        sections: &[&Arc<Section>],
        max_bytes: usize,
    ) -> RoundResult {
        let first_index = self.blocks.len();
        self.section_count += sections.len();
        (self.blocks).extend(
            sections
                .iter()
                .flat_map(|it| it.iterate_row_blocks().cloned()),
        );
        let entry_count = sections.iter().map(|it| it.count_rows()).sum::<u64>() as usize;
        let page_count = entry_count.div_ceil(MEAN_PAGE_LENGTH);
        let mut filter = BloomFilter::with_num_bits(entry_count * FILTER_BITS_PER_ENTRY)
            .expected_items(entry_count);
        let mut page_offsets = Vec::new();
        let pass_length = (max_bytes / size_of::<[PageSlot; PAGE_CAPACITY]>()).max(1);
        while page_offsets.len() < page_count {
            let indexes = page_offsets.len()..page_count.min(page_offsets.len() + pass_length);
            let mut pages =
                Vec::from_iter(indexes.clone().map(|_| Vec::with_capacity(PAGE_CAPACITY)));
            for (index, block) in self.blocks.iter().enumerate().skip(first_index) {
                space.get_compiled().check_abort()?;
                let mut hashes = decode_states(block, get_key_form(space))?.hash_states();
                hashes.retain(|&hash| indexes.contains(&select_page(hash, page_count)));
                for &hash in &hashes {
                    let slot: PageSlot = [hash as u32, index as u32];
                    pages[select_page(hash, page_count) - indexes.start].push(slot);
                    filter.insert_hash(hash);
                }
            }
            let records = Vec::from_iter(pages.iter().map(|it| bytemuck::cast_slice::<_, u8>(it)));
            let offsets = self.file.append_records(&records, Importance::Required);
            page_offsets.extend(offsets.map_err(describe_spill_error)?);
        }
        tracing::debug!(entry_count, "archived a visited set");
        self.generations.push(Generation {
            filter: Some(filter),
            page_offsets,
        });
        for index in 0..self.generations.len() {
            if self.get_byte_count() > 2 * max_bytes {
                self.generations[index].filter = None;
            }
        }
        Ok(())
    }

    /// Returns the blocks that may hold a state with one of `hashes`.
    fn find_blocks(&self, hashes: &HashSet<u64>) -> RoundResult<BTreeSet<usize>> {
        let mut blocks = BTreeSet::new();
        let reader = self.file.open_reader()?;
        for Generation {
            filter,
            page_offsets,
        } in &self.generations
        {
            for &hash in hashes {
                if filter.as_ref().is_none_or(|it| it.contains_hash(hash)) {
                    let mut offset = page_offsets[select_page(hash, page_offsets.len())];
                    let page = reader.read_record(&mut offset)?;
                    let slots = page.chunks_exact(size_of::<PageSlot>());
                    let slots = slots.map(bytemuck::pod_read_unaligned::<PageSlot>);
                    blocks.extend(
                        slots
                            .filter(|it| it[0] == hash as u32)
                            .map(|it| it[1] as usize),
                    );
                }
            }
        }
        Ok(blocks)
    }

    fn load_block(&mut self, index: usize, form: KeyForm) -> RoundResult<&DecodedBlock> {
        let position = self.cache.iter().rposition(|block| block.index == index);
        let block = match position.and_then(|position| self.cache.remove(position)) {
            Some(block) => block,
            None => {
                let rows = decode_states(&self.blocks[index], form)?;
                let hashes = rows.hash_states();
                DecodedBlock {
                    index,
                    rows,
                    hashes,
                }
            }
        };
        let max_count = MAX_CACHED_WORDS / (form.codec.get_word_count() + 1);
        let mut row_count: usize = self
            .cache
            .iter()
            .chain([&block])
            .map(|it| it.hashes.len())
            .sum();
        while let Some(oldest) = self.cache.pop_front_if(|_| row_count > max_count) {
            row_count -= oldest.hashes.len();
        }
        self.cache.push_back(block);
        Ok(self.cache.back().expect("it was just added"))
    }

    /// Returns those of `entries` whose states no generation holds, or `None` if that is all of them.
    pub fn select_new_entries<S: StateSpace>(
        &mut self,
        (space, context): (&S, &mut S::Context),
        entries: &[u64],
    ) -> RoundResult<Option<Vec<u64>>> {
        let (mut hashes, mut archived) = (Vec::new(), Vec::new());
        space.hash_states(context, entries, &mut hashes);
        let searched_hashes = HashSet::from_iter(hashes.iter().copied());
        let blocks = self.find_blocks(&searched_hashes)?;
        if blocks.is_empty() {
            return Ok(None);
        }
        // Hashes only select the candidates. A visited set of those decides.
        let (mut table, form) = (space.create_table(), get_key_form(space));
        for index in blocks {
            space.get_compiled().check_abort()?;
            let block = self.load_block(index, form)?;
            let rows = (0..)
                .zip(&block.hashes)
                .filter(|(_, hash)| searched_hashes.contains(*hash));
            let indexes = Vec::from_iter(rows.map(|(row, _)| row));
            archived.clear();
            block.rows.append_selected_keys(
                &indexes,
                form.codec,
                form.payload_length,
                &mut archived,
            );
            space.insert_entries(context, &mut table, &archived)?;
        }
        space.close_level(context, &mut table, true)?;
        space.insert_entries(context, &mut table, entries)?;
        space.close_level(context, &mut table, true).map(Some)
    }
}
