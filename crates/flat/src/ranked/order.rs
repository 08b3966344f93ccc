//! Sorts and searches.

use std::cmp::Ordering;
use std::ops::{BitOr, Shl, Shr};

use crate::{create_mask, get_width};

/// Compares the row `left.1` of the words `left.0` with another.
#[inline(always)]
pub fn compare_keys(left: (&[Vec<u64>], usize), right: (&[Vec<u64>], usize)) -> Ordering {
    let words = left.0.iter().zip(right.0);
    let mut orderings = words.map(|(first, second)| first[left.1].cmp(&second[right.1]));
    orderings.find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
}

/// An integer that holds the leading bits of a key, followed by the index of its row.
trait SortKey:
    Copy + Ord + From<u64> + BitOr<Output = Self> + Shl<u32, Output = Self> + Shr<u32, Output = Self>
{
    const BITS: u32 = 8 * size_of::<Self>() as u32;
    fn get_low_word(self) -> u64;
}

impl SortKey for u64 {
    fn get_low_word(self) -> u64 {
        self
    }
}

impl SortKey for u128 {
    fn get_low_word(self) -> u64 {
        self as u64
    }
}

fn sort_with<Key: SortKey>(
    keys: &[Vec<u64>],
    widths: &[u32],
    index_width: u32,
    has_runs: bool,
) -> Vec<u32> {
    let mut sort_keys = Vec::from_iter((0..keys[0].len() as u64).map(Key::from));
    let (mut shift, mut is_truncated) = (Key::BITS, false);
    for (words, &width) in keys.iter().zip(widths) {
        let kept_width = width.min(shift - index_width);
        (shift, is_truncated) = (shift - kept_width, is_truncated || kept_width < width);
        for (key, word) in sort_keys.iter_mut().zip(words).filter(|_| kept_width > 0) {
            *key = *key | Key::from(word >> (width - kept_width)) << shift;
        }
    }
    match has_runs {
        true => sort_keys.sort(),
        false => sort_keys.sort_unstable(),
    }
    let get_index = |key: &Key| (key.get_low_word() & create_mask(index_width)) as u32;
    let (mut indexes, mut start) = (Vec::from_iter(sort_keys.iter().map(get_index)), 0);
    let groups = sort_keys.chunk_by(|&left, &right| left >> index_width == right >> index_width);
    for ties in groups.take_while(|_| is_truncated) {
        indexes[start..start + ties.len()]
            .sort_by(|&left, &right| compare_keys((keys, left as usize), (keys, right as usize)));
        start += ties.len();
    }
    indexes
}

/// Returns the indexes of the rows of `keys` in ascending order. Their words have `widths` bits. It is faster if they
/// are known to consist of a few ascending runs.
pub fn sort_indexes(keys: &[Vec<u64>], widths: &[u32], has_runs: bool) -> Vec<u32> {
    let row_count = u32::try_from(keys[0].len()).expect("a sort has under 2^32 rows");
    let index_width = get_width(row_count.into()).max(1);
    match widths.iter().sum::<u32>() + index_width <= u64::BITS {
        true => sort_with::<u64>(keys, widths, index_width, has_runs),
        false => sort_with::<u128>(keys, widths, index_width, has_runs),
    }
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
