//! A list of rows that keeps, for each key, the row with the least rank.

use std::borrow::Cow;

use fleetcheck_model::iterate_bits;

use crate::hash::hash_words;
use crate::processor::prefetch_element;
use crate::slots::{HASH_MASK, find_slot, get_home, reserve_slots};
use crate::{RowTally, Rows};

const MIN_SLOT_COUNT: usize = 16;

/// A key is the start of a row. Its *rank* is its last `RANK_LENGTH` words.
#[derive(Default)]
pub struct LeastRows<const RANK_LENGTH: usize> {
    words: Vec<u64>,
    /// At most half are used. Rows are added only once a batch is out of order.
    slots: Vec<u64>,
    indexed_count: usize,
    /// No row has a greater rank.
    max_rank: Option<[u64; RANK_LENGTH]>,
    /// The index and the hash of each row of a batch that is in use.
    candidates: Vec<(u32, u64)>,
    /// The rows at the last call of `mark_rows_unchanged`, and a bit for each that was replaced since.
    marked_count: usize,
    replaced_bits: Vec<u64>,
}

impl<const RANK_LENGTH: usize> LeastRows<RANK_LENGTH> {
    pub fn get_used_bytes(&self) -> usize {
        8 * (self.words.capacity() + self.slots.len() + self.replaced_bits.len())
            + size_of::<(u32, u64)>() * self.candidates.capacity()
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn into_words(self) -> Vec<u64> {
        self.words
    }

    /// Returns the rows of `stride` words that were added or replaced since [`Self::mark_rows_unchanged`].
    pub fn list_changed_rows(&self, stride: usize) -> Vec<u64> {
        let mut rows = self.words[self.marked_count * stride..].to_vec();
        for (word_index, &bits) in self.replaced_bits.iter().enumerate() {
            for bit in iterate_bits(bits) {
                rows.extend_from_slice(&self.words[(64 * word_index + bit) * stride..][..stride]);
            }
        }
        rows
    }

    pub fn mark_rows_unchanged(&mut self, stride: usize) {
        self.marked_count = self.words.len() / stride;
        self.replaced_bits = vec![0; self.marked_count.div_ceil(64)];
    }

    /// Adds the `rows` with the indexes `new_rows`, which are the first of each absent key. Each other
    /// row replaces the one with its key, if there is one and that has a greater rank. `tally` follows
    /// the replacements among the changed rows.
    pub fn merge_rows(
        &mut self,
        rows: Rows<&[u64]>,
        new_rows: &[u32],
        key_length: usize,
        tally: &mut RowTally,
    ) {
        let stride = rows.stride;
        let get_row = |index: u32| &rows.words[index as usize * stride..][..stride];
        let get_rank = |row: &[u64]| row.last_chunk::<RANK_LENGTH>().copied();
        let hash_row = |index, row: &[u64]| (index, hash_words(row[..key_length].iter().copied()));
        let ranks = rows.words.chunks_exact(stride).map(get_rank);
        let is_ordered = [self.max_rank].into_iter().chain(ranks).is_sorted();
        // Rows that stay in order keep their successors in order.
        let mut new_rows = Cow::from(new_rows);
        if is_ordered && !new_rows.is_sorted() {
            new_rows.to_mut().sort_unstable();
        }
        rows.gather_rows(&new_rows, &mut self.words);
        let new_ranks = new_rows.iter().map(|&index| get_rank(get_row(index)));
        self.max_rank = new_ranks.fold(self.max_rank, Ord::max);
        if is_ordered {
            return;
        }
        let (words, first_index) = (std::mem::take(&mut self.words), self.indexed_count);
        self.indexed_count = words.len() / stride;
        reserve_slots(
            &mut self.slots,
            (2 * self.indexed_count).max(MIN_SLOT_COUNT),
        );
        let mut numbers = first_index as u32 + 1..;
        for batch in Rows::new(&words[first_index * stride..], stride).split_batches(1) {
            let rows = batch.words.chunks_exact(stride).zip(&mut numbers);
            self.select_candidates(rows.map(|(row, number)| hash_row(number, row)));
            for &(number, hash) in &self.candidates {
                let position = find_slot(&self.slots, hash, |_| false);
                self.slots[position] = hash & HASH_MASK | u64::from(number);
            }
        }
        self.words = words;
        let (max_rank, indexes) = (self.max_rank, 0..rows.get_row_count() as u32);
        let indexes = indexes.filter(|&index| get_rank(get_row(index)) < max_rank);
        self.select_candidates(indexes.map(|index| hash_row(index, get_row(index))));
        let get_start = |slot: u64| (slot as u32 as usize - 1) * stride;
        self.candidates.retain(|&(_, hash)| {
            let slot = self.slots[find_slot(&self.slots, hash, |_| true)];
            if slot != 0 {
                prefetch_element(&self.words, get_start(slot));
                prefetch_element(&self.words, get_start(slot) + stride - 1);
            }
            slot != 0
        });
        for &(index, hash) in &self.candidates {
            let row = get_row(index);
            let has_key = |slot| {
                self.words[get_start(slot)..][..key_length]
                    .iter()
                    .eq(&row[..key_length])
            };
            let slot = self.slots[find_slot(&self.slots, hash, has_key)];
            if slot != 0 {
                let least = &mut self.words[get_start(slot)..][..stride];
                if get_rank(row) < get_rank(least) {
                    let row_index = slot as u32 as usize - 1;
                    if row_index >= self.marked_count
                        || self.replaced_bits[row_index / 64] >> (row_index % 64) & 1 == 1
                    {
                        tally.remove_row(least.iter().copied());
                    }
                    tally.add_row(row.iter().copied());
                    least.copy_from_slice(row);
                    if row_index < self.marked_count {
                        self.replaced_bits[row_index / 64] |= 1 << (row_index % 64);
                    }
                }
            }
        }
    }

    fn select_candidates(&mut self, candidates: impl Iterator<Item = (u32, u64)>) {
        let slots = &self.slots;
        self.candidates.clear();
        (self.candidates).extend(
            candidates.inspect(|&(_, hash)| prefetch_element(slots, get_home(slots, hash))),
        );
    }
}
