//! Sorts, searches and renumbers.

use crate::{Rows, create_mask, get_width};

/// Returns the indexes of `rows` in ascending order of the rows, and then of the indexes.
pub fn sort_indexes(rows: Rows<&[u64]>) -> Vec<u32> {
    let row_count = u32::try_from(rows.get_row_count()).expect("a sort has under 2^32 rows");
    let get_row = |index: u32| &rows.words[index as usize * rows.stride..][..rows.stride];
    // The leading bits that vary decide most comparisons, and fit into one word with the index.
    let index_width = get_width(row_count.into());
    let first_word = rows.words.first().copied().unwrap_or(0);
    let varying_bits = (rows.iterate_column(0)).fold(0, |bits, word| bits | word ^ first_word);
    let dropped_width = (get_width(varying_bits) + index_width).saturating_sub(64);
    let mut keys = Vec::from_iter(
        (rows.iterate_column(0).zip(0..))
            .map(|(word, index)| word >> dropped_width << index_width | index),
    );
    keys.sort_unstable();
    let mut indexes = Vec::from_iter(
        keys.iter()
            .map(|key| (key & create_mask(index_width)) as u32),
    );
    if dropped_width > 0 || rows.stride > 1 {
        let mut start = 0;
        for ties in keys.chunk_by(|left, right| (left ^ right) >> index_width == 0) {
            if ties.len() > 1 {
                indexes[start..start + ties.len()].sort_unstable_by_key(|&it| (get_row(it), it));
            }
            start += ties.len();
        }
    }
    indexes
}

/// Returns the first index in `start..end` that is not `is_before`. The time is logarithmic in its distance from `start`.
#[inline(always)]
pub fn gallop(mut start: usize, end: usize, is_before: impl Fn(usize) -> bool) -> usize {
    let mut step = 1;
    while start + step <= end && is_before(start + step - 1) {
        (start, step) = (start + step, 2 * step);
    }
    while step > 1 {
        step /= 2;
        if start + step <= end && is_before(start + step - 1) {
            start += step;
        }
    }
    start
}

/// A set of small numbers, which counts its members below a number.
pub struct NumberSet {
    bits: Vec<u64>,
    /// The members in the preceding words.
    counts: Vec<u32>,
}

impl NumberSet {
    /// All `numbers` are below `bound`.
    pub fn new(numbers: impl Iterator<Item = u64>, bound: usize) -> Self {
        let (mut bits, mut count) = (vec![0_u64; bound.div_ceil(64)], 0);
        numbers.for_each(|number| bits[number as usize / 64] |= 1 << (number % 64));
        let counts = bits.iter().map(|word| {
            count += word.count_ones();
            count - word.count_ones()
        });
        Self {
            counts: counts.collect(),
            bits,
        }
    }

    pub fn list_members(&self) -> Vec<u32> {
        let mut members = Vec::new();
        for (&word, start) in self.bits.iter().zip((0..).step_by(64)) {
            members.extend(fleetcheck_model::iterate_bits(word).map(|bit| (start + bit) as u32));
        }
        members
    }

    #[inline(always)]
    pub fn count_members_below(&self, number: u64) -> usize {
        let (index, mask) = (number as usize / 64, create_mask(number as u32 % 64));
        (self.counts[index] + (self.bits[index] & mask).count_ones()) as usize
    }
}
