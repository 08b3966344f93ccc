//! Converts between entries and blocks.
//!
//! The rows of a block are in an order that depends only on their states. Flat states are
//! [ranked rows](RankedRows). Sets are in the order of their cores, and a block has the nodes of its sets.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use fleetcheck_flat::{BlockCodec, RankedRows, RowFormat, Rows};

use super::block::{Block, BlockMemory};
use super::memory::MemoryBudget;
use crate::EngineError;
use crate::error::{RoundResult, describe_error};
use crate::space::StateSpace;

const MIN_BLOCK_LENGTH: usize = 32;
/// Longer blocks are hardly smaller per row.
const MAX_BLOCK_LENGTH: usize = 1 << 15;
/// Blocks of candidates are shorter by up to this factor, but not below the length.
const MAX_DELTA_DIVISOR: usize = 8;
const MIN_DELTA_BLOCK_LENGTH: usize = 1536;
/// The factor grows by 1 after this many deltas.
const DELTAS_PER_DIVISOR: usize = 2;
/// Bounds the values of a block of large states.
const MAX_BLOCK_WORDS: usize = 1 << 20;
/// A merge has room for this many blocks.
const BLOCKS_PER_MERGE: usize = 32;
const MAX_CHUNK_WORDS: usize = 1 << 13;
/// Bounds the words of a chunk's states, which can be far more than those of its entries.
const MAX_UNPACKED_WORDS: usize = 1 << 17;

thread_local! {
    static BLOCK_CODEC: RefCell<BlockCodec> = RefCell::default();
}

/// Returns the most entries that a task reads at once.
pub fn get_chunk_length(space: &impl StateSpace) -> usize {
    let word_count = space.get_compiled().get_description().word_count;
    (MAX_CHUNK_WORDS.div_ceil(space.get_entry_length()))
        .min(MAX_UNPACKED_WORDS.div_ceil(word_count))
}

/// Returns the memory of a typical decoded row, with its share of the values.
pub fn estimate_row_bytes(format: &RowFormat, budget: &MemoryBudget) -> usize {
    16 + 8 * format.payload_length + budget.get_value_bytes_per_row().max(format.word_count / 2)
}

/// Returns the most rows of a new block.
pub fn get_block_length(space: &impl StateSpace, budget: &MemoryBudget) -> usize {
    let Some(format) = space.get_key_form().map(|form| form.get_format()) else {
        return get_chunk_length(space);
    };
    (budget.get_merge_bytes() as usize / (BLOCKS_PER_MERGE * estimate_row_bytes(&format, budget)))
        .min(MAX_BLOCK_WORDS / (format.word_count + format.payload_length))
        .clamp(MIN_BLOCK_LENGTH, MAX_BLOCK_LENGTH)
}

/// Returns the most rows of a block of a delta that follows `delta_count` others of its level. A merge holds one block of
/// each, so the later deltas have shorter ones.
pub fn get_delta_block_length<S: StateSpace>(
    space: &S,
    budget: &MemoryBudget,
    delta_count: usize,
) -> usize {
    let length = get_block_length(space, budget);
    let max_divisor = (length / MIN_DELTA_BLOCK_LENGTH).clamp(1, MAX_DELTA_DIVISOR);
    match S::CAN_SPILL_PACKED {
        true => length / (1 + delta_count / DELTAS_PER_DIVISOR).min(max_divisor),
        false => length,
    }
}

/// Cuts `rows` into blocks of equal lengths, of at most `max_length`.
pub fn encode_ranked_rows(
    rows: &RankedRows,
    max_length: usize,
    memory: &Arc<BlockMemory>,
) -> impl Iterator<Item = Arc<Block>> {
    let row_count = rows.get_row_count();
    let block_count = row_count.div_ceil(max_length);
    (0..block_count).map(move |index| {
        let range = index * row_count / block_count..(index + 1) * row_count / block_count;
        let bytes = BLOCK_CODEC.with_borrow_mut(|codec| codec.encode_block(rows, range.clone()));
        let state_length = BlockCodec::measure_states(&bytes).expect("it was just encoded");
        Block::with_payloads(range.len(), &bytes, state_length, memory)
    })
}

/// Skips the payloads if `format` has none.
pub fn decode_ranked_rows(block: &Block, format: &RowFormat) -> RoundResult<RankedRows> {
    let bytes = match format.payload_length {
        0 => block.read_states()?,
        _ => block.read_bytes()?,
    };
    let rows =
        BLOCK_CODEC.with_borrow_mut(|it| it.decode_block(&bytes, block.get_row_count(), format));
    Ok(rows.ok_or_else(|| EngineError::Internal("malformed block of states".into()))?)
}

/// Sorts `entries` into blocks of at most `max_length` rows. Also returns the former index of each row.
pub fn encode_blocks<S: StateSpace>(
    (space, context): (&S, &mut S::Context),
    entries: &[u64],
    max_length: usize,
    memory: &Arc<BlockMemory>,
) -> RoundResult<(Vec<Arc<Block>>, Vec<u32>)> {
    let entries = Rows::new(entries, space.get_entry_length());
    if let Some(form) = space.get_key_form() {
        let (rows, order) = RankedRows::sort_keys(form.codec, entries);
        let blocks = encode_ranked_rows(&rows, max_length, memory).collect();
        return Ok((blocks, order));
    }
    let mut order = Vec::from_iter(0..entries.get_row_count() as u32);
    order.sort_by_key(|&it| &entries.words[it as usize * entries.stride..][..entries.stride - 1]);
    let encode_block = |indexes: &[u32]| {
        let (mut rows, mut bytes) = (Vec::new(), Vec::new());
        entries.gather_rows(indexes, &mut rows);
        space.encode_entries(context, &rows, &mut bytes)?;
        let bytes = lz4_flex::compress_prepend_size(&bytes);
        Ok(Block::new(indexes.len(), &bytes, memory))
    };
    let blocks = order.chunks(max_length).map(encode_block);
    Ok((blocks.collect::<RoundResult<_>>()?, order))
}

/// Overwrites `entries` with the rows of `block`. Unless it `needs_payloads`, those of flat states are 0.
pub fn decode_entries<S: StateSpace>(
    (space, context): (&S, &mut S::Context),
    block: &Block,
    needs_payloads: bool,
    entries: &mut Vec<u64>,
) -> RoundResult {
    let rows = (block, 0..block.get_row_count());
    decode_entry_range((space, context), rows, needs_payloads, entries)
}

/// Like [`decode_entries`], for the rows in `range`.
pub fn decode_entry_range<S: StateSpace>(
    (space, context): (&S, &mut S::Context),
    (block, range): (&Block, Range<usize>),
    needs_payloads: bool,
    entries: &mut Vec<u64>,
) -> RoundResult {
    entries.clear();
    let Some(form) = space.get_key_form() else {
        let bytes = lz4_flex::decompress_size_prepended(&block.read_bytes()?);
        let bytes = bytes.map_err(describe_error("malformed block of sets"))?;
        space.decode_entries(context, &bytes, entries)?;
        entries.truncate(range.end * space.get_entry_length());
        entries.drain(..entries.len().min(range.start * space.get_entry_length()));
        return Ok(());
    };
    let mut format = form.get_format();
    format.payload_length *= usize::from(needs_payloads);
    let rows = decode_ranked_rows(block, &format)?.into_range(range);
    rows.append_keys(form.codec, form.payload_length, entries);
    Ok(())
}
