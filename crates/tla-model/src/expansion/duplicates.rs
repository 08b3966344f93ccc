//! Finds the rows of a batch that repeat earlier ones. Neighbors in a level share many successors, and a comparison
//! here costs far less than a canonical form, an encoding and a lookup in the visited set.

use std::hint::select_unpredictable;

use fleetcheck_flat::{prefetch_element, run_vectorized, specialize_constant};

use crate::buffer::reserve_buffer;
use crate::tables::RowBatch;

const INDEX_WIDTH: u32 = 13;
/// The rows that [`RecentRows`] holds have at most this many words in all.
const MAX_RECENT_WORD_COUNT: usize = 1 << 14;
/// The share of repeated rows is measured over this many. If it is too low, a filter pauses for the second count.
const TRIAL_LENGTH: usize = 1 << 13;
const PAUSE_LENGTH: usize = 1 << 18;
const MIN_ROWS_PER_REPEAT: usize = 8;

/// Pauses a filter that finds few repeats.
#[derive(Clone, Default)]
pub struct FilterPolicy {
    row_count: usize,
    repeat_count: usize,
    remaining_pause: usize,
}

impl FilterPolicy {
    pub fn should_filter(&mut self, row_count: usize) -> bool {
        self.remaining_pause = self.remaining_pause.saturating_sub(row_count);
        self.remaining_pause == 0
    }

    pub fn count_repeats(&mut self, row_count: usize, new_count: usize) {
        self.row_count += row_count;
        self.repeat_count += row_count - new_count;
        if self.row_count >= TRIAL_LENGTH {
            let is_paused = self.repeat_count * MIN_ROWS_PER_REPEAT < self.row_count;
            *self = Self {
                remaining_pause: PAUSE_LENGTH * usize::from(is_paused),
                ..Self::default()
            };
        }
    }
}

/// The products do not depend on each other. Only the high bits of the result depend on all bits.
#[inline(always)]
fn hash_row(words: impl Iterator<Item = u64>) -> u64 {
    let sum = words
        .zip(0..)
        .fold(0_u64, |sum, (word, index): (u64, u64)| {
            let factor = index
                .wrapping_mul(0x3c6e_f372_fe94_f82a)
                .wrapping_add(0x9e37_79b9_7f4a_7c15);
            sum.wrapping_add((word ^ word >> 29).wrapping_mul(factor))
        });
    (sum ^ sum >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

/// Drops the rows of one batch that have the key of an earlier one.
#[derive(Clone, Default)]
pub struct KeyFilter {
    /// By hash, the index of a kept row. One from an earlier batch is harmless, since rows are compared.
    indexes: Vec<u32>,
    pub policy: FilterPolicy,
}

impl KeyFilter {
    /// Keeps those of the indexes `order` whose row in `batch` differs from the earlier ones within `key_mask`, and some
    /// others. Writes their rows to `output`, which has room for all.
    pub fn filter_rows(
        &mut self,
        batch: RowBatch,
        key_mask: &[u64],
        order: &mut Vec<u32>,
        output: &mut [u64],
    ) {
        let indexes = reserve_buffer(&mut self.indexes, 1 << INDEX_WIDTH);
        let count = run_vectorized(
            #[inline(always)]
            || {
                specialize_constant!(batch.stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 => {
                    let (stride, mut count) = (if STRIDE == 0 { batch.stride } else { STRIDE }, 0);
                    let key_mask = &key_mask[..stride];
                    for position in 0..order.len() {
                        let row = &batch.words[order[position] as usize * stride..][..stride];
                        let hash = hash_row(row.iter().zip(key_mask).map(|(word, mask)| word & mask));
                        let index = &mut indexes[(hash >> (64 - INDEX_WIDTH)) as usize];
                        let is_earlier = (*index as usize) < count;
                        let other = &output[select_unpredictable(is_earlier, *index as usize, 0) * stride..][..stride];
                        let pairs = row.iter().zip(other).zip(key_mask);
                        let is_new = !is_earlier | (pairs.fold(0, |bits, ((left, right), mask)| bits | (left ^ right) & mask) != 0);
                        *index = select_unpredictable(is_new, count as u32, *index);
                        output[count * stride..][..stride].copy_from_slice(row);
                        order[count] = order[position];
                        count += usize::from(is_new);
                    }
                    count
                })
            },
        );
        self.policy.count_repeats(order.len(), count);
        order.truncate(count);
    }
}

/// A direct-mapped set of rows.
#[derive(Clone, Default)]
pub struct RecentRows {
    /// Each entry holds a row that was inserted, unless there are no entries.
    words: Vec<u64>,
    /// By row of a batch, the index of its entry in `words`.
    starts: Vec<usize>,
    pub policy: FilterPolicy,
}

impl RecentRows {
    pub fn clear(&mut self) {
        self.words.clear();
    }

    /// Inserts the rows of `batch`. Returns those that were absent, in `buffer`.
    pub fn insert_rows<'a>(&mut self, batch: RowBatch, buffer: &'a mut Vec<u64>) -> RowBatch<'a> {
        let (stride, output) = (batch.stride, reserve_buffer(buffer, batch.words.len()));
        let width = (MAX_RECENT_WORD_COUNT / stride).max(2).ilog2();
        let mut count = 0;
        if self.words.is_empty() {
            self.words = batch.get_row(0).repeat(1 << width);
            output[..stride].copy_from_slice(batch.get_row(0));
            count = 1;
        }
        let (words, first_row) = (&mut self.words[..], count);
        let starts = reserve_buffer(&mut self.starts, batch.count_rows());
        run_vectorized(
            #[inline(always)]
            || {
                specialize_constant!(stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 => {
                    let stride = if STRIDE == 0 { stride } else { STRIDE };
                    let rows = batch.words[first_row * stride..].chunks_exact(stride);
                    for (row, start) in rows.clone().zip(&mut *starts) {
                        *start = (hash_row(row.iter().copied()) >> (64 - width)) as usize * stride;
                        prefetch_element(words, *start);
                        prefetch_element(words, *start + stride - 1);
                    }
                    for (row, &start) in rows.zip(&*starts) {
                        let entry = &mut words[start..][..stride];
                        let difference = row.iter().zip(&*entry).fold(0, |bits, (left, right)| bits | left ^ right);
                        entry.copy_from_slice(row);
                        output[count * stride..][..stride].copy_from_slice(row);
                        count += usize::from(difference != 0);
                    }
                })
            },
        );
        self.policy.count_repeats(batch.count_rows(), count);
        RowBatch {
            words: &output[..count * stride],
            stride,
        }
    }
}
