//! The visited set of one shard, and its open level.

use fleetcheck_flat::{
    KeyTable, LeastRowScratch, LeastRows, RowTally, Rows, TableScratch, pack_rows, unpack_rows,
};

use super::codecs::Codecs;
use super::converter::Converter;
use crate::search::numbering::ORIGIN_WORD_COUNT;

/// An open level of entries with several words is packed in blocks of this many.
const BLOCK_LENGTH: usize = 256;

pub struct StateTable {
    /// The codec of `keys`. The table adopts the current one before it changes.
    pub codec_index: usize,
    pub keys: KeyTable,
    open_level: OpenLevel,
    /// See [`StateSpace::take_insertion_tally`](crate::space::StateSpace::take_insertion_tally).
    pub insertion_tally: RowTally,
}

#[derive(Default)]
struct OpenLevel {
    blocks: Vec<Box<[u64]>>,
    block_bytes: usize,
    entries: Vec<u64>,
    /// The first entries of `blocks` and then `entries`, which have been saved.
    saved_count: usize,
    /// Holds the entries instead, if they have origins.
    least_entries: LeastRows<ORIGIN_WORD_COUNT>,
}

impl StateTable {
    pub fn new(codecs: &Codecs, capacity: usize) -> Self {
        let widths = codecs.get_current().estimate_column_widths().collect();
        Self {
            codec_index: codecs.get_current_index(),
            keys: KeyTable::new(widths, capacity),
            open_level: OpenLevel::default(),
            insertion_tally: RowTally::default(),
        }
    }

    pub fn get_byte_count(&self) -> usize {
        let level = &self.open_level;
        self.keys.get_used_bytes()
            + level.block_bytes
            + 8 * level.entries.capacity()
            + level.least_entries.get_used_bytes()
    }

    /// Re-encodes the table if the codec has changed. No shard then has an open level.
    pub fn adopt_codec(
        &mut self,
        codecs: &Codecs,
        converter: &mut Converter,
        scratch: &mut TableScratch,
    ) {
        if self.codec_index == codecs.get_current_index() {
            return;
        }
        assert!(
            self.open_level.entries.is_empty()
                && self.open_level.blocks.is_empty()
                && self.open_level.least_entries.is_empty(),
            "the codec changed during a level"
        );
        let (source, target) = (codecs.get_codec(self.codec_index), codecs.get_current());
        let (table, mut rows) = (Self::new(codecs, self.keys.get_key_count()), Vec::new());
        std::mem::replace(self, table).keys.drain_keys(|keys| {
            rows.clear();
            converter.transcode_rows([source, target], keys, &mut rows);
            let keys = Rows::new(&rows[..], target.get_column_count());
            self.keys
                .insert_keys(keys, target.estimate_column_widths(), scratch);
        });
    }

    /// Adds the entries at `new_rows` to the open level.
    pub fn append_entries(&mut self, entries: Rows<&[u64]>, new_rows: &[u32]) {
        let level = &mut self.open_level;
        entries.gather_rows(new_rows, &mut level.entries);
        if entries.stride > 2 && level.entries.len() >= BLOCK_LENGTH * entries.stride {
            let block = pack_rows(&[], Rows::new(&level.entries, entries.stride));
            level.block_bytes += size_of_val(&*block);
            level.blocks.push(block);
            level.entries.clear();
        }
    }

    /// See [`LeastRows::merge_indexed_rows`].
    pub fn merge_indexed_entries<'a>(
        &mut self,
        entries: Rows<&'a [u64]>,
        key_length: usize,
        buffers: (&mut LeastRowScratch, &'a mut Vec<u64>),
    ) -> Rows<&'a [u64]> {
        let (rows, tally) = (
            &mut self.open_level.least_entries,
            &mut self.insertion_tally,
        );
        rows.merge_indexed_rows(entries, key_length, tally, buffers)
    }

    /// Like `append_entries`, but keeps the least origin for each key of the open level.
    pub fn append_least_entries(
        &mut self,
        entries: Rows<&[u64]>,
        new_rows: &[u32],
        key_length: usize,
        scratch: &mut LeastRowScratch,
    ) {
        (self.open_level.least_entries).merge_rows(
            entries,
            new_rows,
            key_length,
            &mut self.insertion_tally,
            scratch,
        );
    }

    /// Returns the entries of the open level, which have `stride` words, that are new or changed since they were saved.
    pub fn list_unsaved_entries(&self, stride: usize) -> Vec<u64> {
        let level = &self.open_level;
        let (mut entries, mut skipped_count) =
            (level.least_entries.list_changed_rows(), level.saved_count);
        let packed_count: usize = level.blocks.iter().map(|block| block[0] as usize).sum();
        entries.reserve_exact(packed_count * stride + level.entries.len() - skipped_count * stride);
        for block in &level.blocks {
            let start = skipped_count.min(block[0] as usize);
            unpack_rows(block, stride, start..block[0] as usize, &mut entries);
            skipped_count -= start;
        }
        entries.extend_from_slice(&level.entries[skipped_count * stride..]);
        entries
    }

    pub fn mark_entries_saved(&mut self, stride: usize) {
        let level = &mut self.open_level;
        let packed_count: usize = level.blocks.iter().map(|block| block[0] as usize).sum();
        level.saved_count = packed_count + level.entries.len() / stride;
        level.least_entries.mark_rows_unchanged();
    }

    /// Returns the entries of the open level, which have `stride` words, and empties it.
    pub fn close_level(&mut self, stride: usize) -> Vec<u64> {
        let OpenLevel {
            blocks,
            mut entries,
            least_entries,
            ..
        } = std::mem::take(&mut self.open_level);
        self.open_level.least_entries = LeastRows::new(least_entries.get_row_count());
        if entries.is_empty() {
            entries = least_entries.into_words();
        }
        entries.reserve_exact(blocks.iter().map(|block| block[0] as usize * stride).sum());
        for block in blocks {
            unpack_rows(&block, stride, 0..block[0] as usize, &mut entries);
        }
        entries
    }
}
