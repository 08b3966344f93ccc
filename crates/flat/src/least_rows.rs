//! A list of rows that keeps, for each key, the row with the least rank.

use std::borrow::Cow;

use fleetcheck_model::iterate_bits;
use wide::u32x8;

use crate::byte_rows::ByteRows;
use crate::hash::hash_words;
use crate::planted::PlantedFault;
use crate::processor::prefetch_single_use;
use crate::{RowTally, Rows, create_mask, get_width};

const BUCKET_LENGTH: usize = 8;
/// The mean number of rows per bucket, at most and after the index has grown.
const MAX_BUCKET_LOAD: usize = 6;
const MIN_BUCKET_LOAD: usize = 3;
/// The first index has room for this percentage of the expected rows.
const EXPECTED_CAPACITY_PERCENT: usize = 140;
/// So many rows are prefetched together when they enter the index.
const INDEXING_BATCH_LENGTH: usize = 128;

/// A hash table of the indexes of rows. A row whose bucket is full goes to the next one.
#[derive(Default)]
struct RowIndex {
    /// A slot is 0, or has 1 plus an index under `index_mask`, and bits of the hash above it. A bucket fills from its start.
    buckets: Vec<u32x8>,
    index_mask: u32,
    row_count: usize,
}

impl RowIndex {
    fn new(row_count: usize) -> Self {
        let bucket_count = row_count.div_ceil(MIN_BUCKET_LOAD);
        let width = get_width((MAX_BUCKET_LOAD * bucket_count) as u64);
        assert!(
            row_count < u32::MAX as usize,
            "a shard has {row_count} new states in one level; the limit is 2^32"
        );
        Self {
            buckets: bytemuck::zeroed_vec(bucket_count),
            index_mask: create_mask(width) as u32,
            row_count: 0,
        }
    }

    fn get_capacity(&self) -> usize {
        (MAX_BUCKET_LOAD * self.buckets.len()).min(self.index_mask as usize)
    }

    #[inline(always)]
    fn get_home(&self, hash: u64) -> usize {
        (((hash >> 32) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn get_next_bucket(&self, bucket: usize) -> usize {
        (bucket + 1) * usize::from(bucket + 1 < self.buckets.len())
    }

    #[inline(always)]
    fn push_row(&mut self, hash: u64) {
        let mut bucket = self.get_home(hash);
        while self.buckets[bucket].as_array()[BUCKET_LENGTH - 1] != 0 {
            bucket = self.get_next_bucket(bucket);
        }
        let free_slots = self.buckets[bucket].simd_eq(u32x8::ZERO).to_bitmask();
        self.row_count += 1;
        self.buckets[bucket].as_mut_array()[free_slots.trailing_zeros() as usize] =
            hash as u32 & !self.index_mask | self.row_count as u32;
    }

    /// Calls `visit` on the index of each row that may have `hash`.
    #[inline(always)]
    fn visit_matches(&self, hash: u64, mut visit: impl FnMut(usize)) {
        let (mut bucket, tag_mask) = (self.get_home(hash), u32x8::splat(!self.index_mask));
        loop {
            let slots = self.buckets[bucket];
            let is_match = ((slots ^ u32x8::splat(hash as u32)) & tag_mask).simd_eq(u32x8::ZERO);
            let free_slots = slots.simd_eq(u32x8::ZERO).to_bitmask();
            for position in iterate_bits((is_match.to_bitmask() & !free_slots).into()) {
                visit((slots.as_array()[position] & self.index_mask) as usize - 1);
            }
            if free_slots != 0 {
                return;
            }
            bucket = self.get_next_bucket(bucket);
        }
    }
}

#[derive(Default)]
pub struct LeastRowScratch {
    used_bits: Vec<u64>,
    /// By row of a batch, whether it needs no further lookup.
    is_resolved: Vec<bool>,
    /// The indexes of the other rows.
    unresolved_rows: Vec<u32>,
    hashes: Vec<u64>,
    /// Rows of a batch, each with a stored row that may have its key.
    matches: Vec<(u32, u32)>,
}

impl LeastRowScratch {
    /// Starts a batch of `row_count` rows, in which only `resolved_rows` are resolved.
    fn select_unresolved_rows(&mut self, row_count: usize, resolved_rows: &[u32]) {
        self.is_resolved.clear();
        self.is_resolved.resize(row_count, false);
        (resolved_rows.iter()).for_each(|&index| self.is_resolved[index as usize] = true);
        self.list_unresolved_rows();
    }

    /// Overwrites `unresolved_rows`, without a branch on `is_resolved`.
    fn list_unresolved_rows(&mut self) {
        self.unresolved_rows.resize(self.is_resolved.len(), 0);
        let mut count = 0;
        for (&is_resolved, index) in self.is_resolved.iter().zip(0..) {
            self.unresolved_rows[count] = index;
            count += usize::from(!is_resolved);
        }
        self.unresolved_rows.truncate(count);
    }
}

/// A key is the start of a row. Its *rank* is its last `RANK_LENGTH` words.
#[derive(Default)]
pub struct LeastRows<const RANK_LENGTH: usize> {
    rows: ByteRows,
    /// Rows enter it only once a batch is out of order.
    index: RowIndex,
    expected_count: usize,
    /// No row has a greater rank.
    max_rank: Option<[u64; RANK_LENGTH]>,
    /// The rows at the last call of `mark_rows_unchanged`, and a bit for each that was replaced since.
    marked_count: usize,
    replaced_bits: Vec<u64>,
}

impl<const RANK_LENGTH: usize> LeastRows<RANK_LENGTH> {
    /// Creates an empty list whose index, if it needs one, is not rebuilt on the way to about `expected_count` rows.
    pub fn new(expected_count: usize) -> Self {
        Self {
            expected_count,
            ..Self::default()
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.get_row_count()
    }

    pub fn get_used_bytes(&self) -> usize {
        self.rows.get_used_bytes()
            + size_of_val(&self.index.buckets[..])
            + size_of_val(&self.replaced_bits[..])
    }

    pub fn is_empty(&self) -> bool {
        self.rows.get_row_count() == 0
    }

    pub fn into_words(self) -> Vec<u64> {
        drop(self.index);
        let mut words = Vec::new();
        self.rows
            .read_rows(0..self.rows.get_row_count(), &mut words);
        words
    }

    /// Returns the rows that were added or replaced since [`Self::mark_rows_unchanged`].
    pub fn list_changed_rows(&self) -> Vec<u64> {
        let replaced = (self.replaced_bits.iter().enumerate())
            .flat_map(|(word, &bits)| iterate_bits(bits).map(move |bit| 64 * word + bit));
        let indexes =
            Vec::from_iter((self.marked_count..self.rows.get_row_count()).chain(replaced));
        let mut words = Vec::new();
        self.rows.read_rows(indexes.into_iter(), &mut words);
        words
    }

    pub fn mark_rows_unchanged(&mut self) {
        self.marked_count = self.rows.get_row_count();
        self.replaced_bits = vec![0; self.marked_count.div_ceil(64)];
    }

    /// Does the work of [`Self::merge_rows`] for those of `rows` whose key the index has, which spares their lookup in the
    /// visited set. Returns the other rows, which may be in `buffer`.
    pub fn merge_indexed_rows<'a>(
        &mut self,
        rows: Rows<&'a [u64]>,
        key_length: usize,
        tally: &mut RowTally,
        (scratch, buffer): (&mut LeastRowScratch, &'a mut Vec<u64>),
    ) -> Rows<&'a [u64]> {
        if self.index.row_count == 0 {
            return rows;
        }
        self.rows.reserve_columns(rows, &mut scratch.used_bits);
        scratch.select_unresolved_rows(rows.get_row_count(), &[]);
        self.replace_greater_rows(rows, key_length, tally, scratch);
        scratch.list_unresolved_rows();
        buffer.clear();
        rows.gather_rows(&scratch.unresolved_rows, buffer);
        Rows::new(buffer, rows.stride)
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
        scratch: &mut LeastRowScratch,
    ) {
        let stride = rows.stride;
        let get_row = |index: u32| &rows.words[index as usize * stride..][..stride];
        let get_rank = |row: &[u64]| row.last_chunk::<RANK_LENGTH>().copied();
        let ranks = rows.words.chunks_exact(stride).map(get_rank);
        let is_ordered = [self.max_rank].into_iter().chain(ranks).is_sorted();
        // Rows that stay in order keep their successors in order.
        let mut new_rows = Cow::from(new_rows);
        if is_ordered && !new_rows.is_sorted() {
            new_rows.to_mut().sort_unstable();
        }
        self.rows.reserve_columns(rows, &mut scratch.used_bits);
        for &index in &*new_rows {
            self.rows.push_row(get_row(index));
            self.max_rank = self.max_rank.max(get_rank(get_row(index)));
        }
        if is_ordered || self.is_empty() {
            return;
        }
        self.update_index(key_length, &mut scratch.hashes);
        scratch.select_unresolved_rows(rows.get_row_count(), &new_rows);
        self.replace_greater_rows(rows, key_length, tally, scratch);
    }

    /// Resolves each unresolved one of `rows` whose key the index has. It replaces the stored row if that has a greater rank.
    fn replace_greater_rows(
        &mut self,
        rows: Rows<&[u64]>,
        key_length: usize,
        tally: &mut RowTally,
        scratch: &mut LeastRowScratch,
    ) {
        let get_row = |index: u32| &rows.words[index as usize * rows.stride..][..rows.stride];
        let LeastRowScratch {
            is_resolved,
            unresolved_rows,
            hashes,
            matches,
            ..
        } = scratch;
        hashes.clear();
        hashes.extend(unresolved_rows.iter().map(|&index| {
            let hash = hash_words(get_row(index)[..key_length].iter().copied());
            prefetch_single_use(&self.index.buckets, self.index.get_home(hash));
            hash
        }));
        matches.clear();
        for (&index, &hash) in unresolved_rows.iter().zip(&*hashes) {
            self.index.visit_matches(hash, |stored_index| {
                self.rows.prefetch_row(stored_index);
                matches.push((index, stored_index as u32));
            });
        }
        for &(index, stored_index) in &*matches {
            let (row, stored_index) = (get_row(index), stored_index as usize);
            let pairs = (self.rows.iterate_values(stored_index, 0..key_length)).zip(row);
            if pairs.fold(0, |difference, (stored, word)| difference | stored ^ word) == 0
                || PlantedFault::UncomparedKey.is_planted()
            {
                is_resolved[index as usize] = true;
                self.replace_greater_row(stored_index, row, tally);
            }
        }
    }

    /// Replaces the row with `index`, which has the key of `row`, if it has a greater rank.
    #[inline(always)]
    fn replace_greater_row(&mut self, index: usize, row: &[u64], tally: &mut RowTally) {
        let rank_start = row.len() - RANK_LENGTH;
        let rank = self.rows.iterate_values(index, rank_start..row.len());
        if rank.le(row[rank_start..].iter().copied()) {
            return;
        }
        if index >= self.marked_count || self.replaced_bits[index / 64] >> (index % 64) & 1 == 1 {
            tally.remove_row(self.rows.iterate_values(index, 0..row.len()));
        }
        tally.add_row(row.iter().copied());
        self.rows.replace_row(index, row);
        if index < self.marked_count {
            self.replaced_bits[index / 64] |= 1 << (index % 64);
        }
    }

    /// Adds the rows that the index lacks.
    fn update_index(&mut self, key_length: usize, hashes: &mut Vec<u64>) {
        let row_count = self.rows.get_row_count();
        if row_count > self.index.get_capacity() {
            // The old index is freed first.
            self.index = RowIndex::default();
            let expected_capacity = self.expected_count * EXPECTED_CAPACITY_PERCENT / 100;
            let min_count = expected_capacity * MIN_BUCKET_LOAD / MAX_BUCKET_LOAD;
            self.index = RowIndex::new(row_count.max(min_count));
        }
        for start in (self.index.row_count..row_count).step_by(INDEXING_BATCH_LENGTH) {
            let indexes = start..row_count.min(start + INDEXING_BATCH_LENGTH);
            hashes.clear();
            hashes.extend(indexes.map(|index| {
                let hash = hash_words(self.rows.iterate_values(index, 0..key_length));
                prefetch_single_use(&self.index.buckets, self.index.get_home(hash));
                hash
            }));
            (hashes.iter()).for_each(|&hash| self.index.push_row(hash));
        }
    }
}
