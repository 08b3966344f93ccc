//! Sorts and searches.

use std::cmp::Ordering;

use super::bit_selector::BitSelector;
use crate::{Rows, create_mask, get_width, run_vectorized};

/// Compares the row `left.1` of the words `left.0` with another.
#[inline(always)]
pub fn compare_keys(left: (&[Vec<u64>], usize), right: (&[Vec<u64>], usize)) -> Ordering {
    let words = left.0.iter().zip(right.0);
    let mut orderings = words.map(|(first, second)| first[left.1].cmp(&second[right.1]));
    orderings.find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
}

/// The result of a sort. Equal rows keep their order.
pub struct SortOrder {
    /// The former index of each row.
    pub indexes: Vec<u32>,
    /// Whether each row equals the one before it.
    pub is_repeated: Vec<bool>,
}

/// Cuts keys into *digits*, from the most significant. Each is an integer, followed by the index of its row.
struct DigitReader<'a> {
    keys: &'a [Vec<u64>],
    widths: &'a [u32],
    /// The bits of the first word of `keys` that earlier digits have.
    used_width: u32,
    index_width: u32,
}

impl DigitReader<'_> {
    /// Overwrites `digits` with the next digit of each row. Returns false if the keys have no further bit.
    fn read_digits(&mut self, digits: &mut [u64]) -> bool {
        let mut shift = u64::BITS;
        while let Some(remaining_width) = self.widths.first().map(|it| it - self.used_width)
            && shift > self.index_width
        {
            let width = remaining_width.min(shift - self.index_width);
            let (is_first, mask) = (shift == u64::BITS, create_mask(width));
            let (rows, offset) = (
                digits.iter_mut().zip(&self.keys[0]),
                remaining_width - width,
            );
            shift -= width;
            if width > 0 {
                run_vectorized(
                    #[inline(always)]
                    || {
                        for (index, (digit, word)) in rows.enumerate() {
                            let earlier = if is_first { index as u64 } else { *digit };
                            *digit = earlier | (word >> offset & mask) << shift;
                        }
                    },
                );
            }
            self.used_width += width;
            if offset == 0 {
                (self.keys, self.widths, self.used_width) = (&self.keys[1..], &self.widths[1..], 0);
            }
        }
        shift < u64::BITS
    }
}

/// Sorts each group of `digits` whose rows are tied, as `is_repeated` says.
fn sort_ties(digits: &mut [u64], is_repeated: &[bool]) {
    let mut position = 1;
    while position < digits.len() {
        if is_repeated[position] & (digits[position] < digits[position - 1]) {
            let start = (is_repeated[..position].iter().rposition(|it| !it)).unwrap_or(0);
            position += is_repeated[position..].iter().take_while(|it| **it).count();
            digits[start..position].sort_unstable();
        }
        position += 1;
    }
}

/// Sorts the `row_count` rows of `keys`, whose words have `widths` bits. It is faster if they are known to consist of a
/// few ascending runs.
pub fn sort_rows(keys: &[Vec<u64>], widths: &[u32], row_count: usize, has_runs: bool) -> SortOrder {
    let max_index = u32::try_from(row_count).expect("a sort has under 2^32 rows");
    let index_width = get_width(max_index.into()).max(1);
    let mut reader = DigitReader {
        keys,
        widths,
        used_width: 0,
        index_width,
    };
    let (mut sorted, mut digits) = (Vec::from_iter(0..row_count as u64), Vec::new());
    let mut is_repeated = Vec::from_iter((0..row_count).map(|index| index > 0));
    reader.read_digits(&mut sorted);
    match has_runs {
        true => sorted.sort(),
        false => sorted.sort_unstable(),
    }
    let get_index = |digit: u64| (digit & create_mask(index_width)) as u32;
    while let Some((_, following)) = is_repeated.split_first_mut() {
        let rows = following.iter_mut().zip(sorted.iter().zip(&sorted[1..]));
        let has_ties = run_vectorized(
            #[inline(always)]
            || {
                rows.fold(false, |has_ties, (is_repeated, (left, right))| {
                    *is_repeated &= (left ^ right) >> index_width == 0;
                    has_ties | *is_repeated
                })
            },
        );
        if !has_ties || reader.widths.is_empty() {
            break;
        }
        digits.resize(row_count, 0);
        if !reader.read_digits(&mut digits) {
            break;
        }
        (sorted.iter_mut()).for_each(|digit| *digit = digits[get_index(*digit) as usize]);
        sort_ties(&mut sorted, &is_repeated);
    }
    drop(digits);
    SortOrder {
        indexes: sorted.iter().map(|&digit| get_index(digit)).collect(),
        is_repeated,
    }
}

/// Returns the distinct `values` in ascending order, and the rank of each among those. See [`sort_rows`] for `has_runs`.
pub fn rank_values(values: Rows<&[u64]>, has_runs: bool) -> (Vec<u64>, Vec<u32>) {
    let (mut keys, mut widths, mut words) = (Vec::new(), Vec::new(), Vec::new());
    for index in 0..values.stride {
        words.clear();
        words.extend(values.iterate_column(index));
        let width = compress_varying_bits(&mut words).get_width();
        if width > 0 {
            keys.push(std::mem::take(&mut words));
            widths.push(width);
        }
    }
    let SortOrder {
        mut indexes,
        is_repeated,
    } = sort_rows(&keys, &widths, values.get_row_count(), has_runs);
    let (mut ranks, mut count) = (vec![0; indexes.len()], 0);
    for (position, is_repeated) in is_repeated.into_iter().enumerate() {
        count += usize::from(!is_repeated);
        indexes[count - 1] = indexes[position];
        ranks[indexes[position] as usize] = count as u32 - 1;
    }
    let mut distinct = Vec::new();
    values.gather_rows(&indexes[..count], &mut distinct);
    (distinct, ranks)
}

/// Replaces each of `words` by its bits in which they differ from each other.
pub fn compress_varying_bits(words: &mut [u64]) -> BitSelector {
    run_vectorized(
        #[inline(always)]
        || {
            let selector = BitSelector::from_varying_bits(words);
            (words.iter_mut()).for_each(|word| *word = selector.compress_word(*word));
            selector
        },
    )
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
