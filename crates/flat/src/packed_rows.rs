//! Immutable lists of rows, packed column by column.
//!
//! A value is stored as its distance from the least of its column, in as few bits as the column
//! needs. The words are the row count; per column its least value, its width and its bits; and one
//! word of padding, which lets every access touch two words.

use std::ops::Range;

use crate::{Rows, create_mask, get_width};

const HEADER_LENGTH: usize = 2;

fn get_column_length(row_count: usize, width: u32) -> usize {
    (row_count * width as usize).div_ceil(64)
}

/// Returns `prefix` followed by the packed `rows`.
pub fn pack_rows(prefix: &[u64], rows: Rows<&[u64]>) -> Box<[u64]> {
    let row_count = rows.get_row_count();
    let find_range = |column| {
        let (low, high) = (rows.iterate_column(column))
            .fold((u64::MAX, 0), |(low, high), value| {
                (value.min(low), value.max(high))
            });
        (low, get_width(high.saturating_sub(low)))
    };
    let ranges: Vec<_> = (0..rows.stride).map(find_range).collect();
    let lengths = ranges
        .iter()
        .map(|range| HEADER_LENGTH + get_column_length(row_count, range.1));
    let mut words = vec![0; prefix.len() + lengths.sum::<usize>() + 2];
    words[..prefix.len()].copy_from_slice(prefix);
    words[prefix.len()] = row_count as u64;
    let mut start = prefix.len() + 1;
    for (column, (low, width)) in ranges.into_iter().enumerate() {
        words[start..][..HEADER_LENGTH].copy_from_slice(&[low, width.into()]);
        start += HEADER_LENGTH;
        let (mut position, mut pending) = (64 * start, 0);
        for value in rows.iterate_column(column) {
            let shift = position as u32 % 64;
            pending |= (value - low) << shift;
            words[position / 64] = pending;
            let carry = (value - low) >> 1 >> (63 - shift);
            pending = std::hint::select_unpredictable(shift + width >= 64, carry, pending);
            position += width as usize;
        }
        words[position / 64] = pending;
        start += get_column_length(row_count, width);
    }
    words.into()
}

/// Returns the row count of untrusted `packed`, if all its rows can be unpacked.
pub fn validate_packed_rows(packed: &[u64], stride: usize, max_row_count: usize) -> Option<usize> {
    let row_count = *packed
        .first()
        .filter(|&&count| count <= max_row_count as u64)? as usize;
    let end = (0..stride).try_fold(1, |start, _| {
        let width = *packed.get(start + 1).filter(|&&width| width <= 64)?;
        Some(start + HEADER_LENGTH + get_column_length(row_count, width as u32))
    })?;
    (end + 1 == packed.len()).then_some(row_count)
}

/// Appends the rows with an index in `range` to `rows`. `packed` is a result of [`pack_rows`] for
/// `stride`, without its prefix.
pub fn unpack_rows(packed: &[u64], stride: usize, range: Range<usize>, rows: &mut Vec<u64>) {
    let (first, mut start) = (rows.len(), 1);
    rows.resize(first + range.len() * stride, 0);
    for column in 0..stride {
        let (low, width) = (packed[start], packed[start + 1] as u32);
        start += HEADER_LENGTH;
        let (mask, mut position) = (
            create_mask(width),
            64 * start + range.start * width as usize,
        );
        start += get_column_length(packed[0] as usize, width);
        let values = rows[first..]
            .chunks_exact_mut(stride)
            .map(|row| &mut row[column]);
        if width == 0 {
            values.for_each(|value| *value = low);
            continue;
        }
        for value in values {
            let pair = &packed[position / 64..position / 64 + 2];
            let bits = (u128::from(pair[1]) << 64 | u128::from(pair[0])) >> (position % 64);
            *value = low.wrapping_add(bits as u64 & mask);
            position += width as usize;
        }
    }
}
