//! Immutable lists of rows, packed.
//!
//! A value is stored without the high bits that its whole column shares. Adjacent columns are
//! concatenated into *lanes* of at most 64 bits, and a lane takes whole bytes per row.
//!
//! The words are the row count; per column the bits that all its values have, and its width; the
//! bytes of each lane; and one word of padding, which lets every access touch 8 bytes.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};

use crate::{Rows, create_mask, get_width, specialize_constant};

/// The bits that all values of a column have, and the width of what remains of them.
type ColumnHeader = [u64; 2];

/// Lists the first column, the headers and the bytes per row of each lane.
fn list_lanes(headers: &[ColumnHeader]) -> impl Iterator<Item = (usize, &[ColumnHeader], usize)> {
    const MAX_COLUMN_COUNT: usize = 6;
    let mut end = 0;
    std::iter::from_fn(move || {
        let (start, mut width) = (end, 0);
        while let Some([_, next]) = headers.get(end)
            && width + next <= 64
            && end - start < MAX_COLUMN_COUNT
        {
            (width, end) = (width + next, end + 1);
        }
        (end > start).then(|| (start, &headers[start..end], width.div_ceil(8) as usize))
    })
}

/// Returns the number of words after the headers.
fn count_data_words(headers: &[ColumnHeader], row_count: usize) -> usize {
    let row_bytes: usize = list_lanes(headers).map(|(_, _, bytes)| bytes).sum();
    (row_bytes * row_count).div_ceil(8) + 1
}

/// Returns the position of each column in its lane. That of an empty column may wrap around.
#[inline(always)]
fn compute_shifts<const COUNT: usize>(headers: &[ColumnHeader]) -> [u32; COUNT] {
    let mut end = 0;
    std::array::from_fn(|column| {
        let start = end;
        end += headers[column][1] as u32;
        start % 64
    })
}

/// `STRIDE` is that of `rows`, or 0. It reads the rows once, because wide ones may exceed the cache.
fn append_headers<const STRIDE: usize>(rows: Rows<&[u64]>, words: &mut Vec<u64>) {
    let stride = if STRIDE == 0 { rows.stride } else { STRIDE };
    let (mut common, mut used) = (vec![u64::MAX; stride], vec![0; stride]);
    for row in rows.words.chunks_exact(stride) {
        for ((common, used), value) in common.iter_mut().zip(&mut used).zip(row) {
            *common &= value;
            *used |= value;
        }
    }
    for (common, used) in common.into_iter().zip(used) {
        words.extend([common, get_width(used & !common).into()]);
    }
}

/// Returns `prefix` followed by the packed `rows`.
pub fn pack_rows(prefix: &[u64], rows: Rows<&[u64]>) -> Box<[u64]> {
    let (row_count, mut headers) = (rows.get_row_count(), Vec::with_capacity(2 * rows.stride));
    specialize_constant!(rows.stride, STRIDE in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 => {
        append_headers::<STRIDE>(rows, &mut headers)
    });
    let start = prefix.len() + 1 + headers.len();
    let length = start + count_data_words(headers.as_chunks().0, row_count);
    let mut words = Vec::with_capacity(length);
    words.extend(prefix.iter().chain(&[row_count as u64]).chain(&headers));
    words.resize(length, 0);
    let mut bytes: &mut [u8] = cast_slice_mut(&mut words[start..]);
    for (first, headers, row_bytes) in list_lanes(headers.as_chunks().0).filter(|lane| lane.2 > 0) {
        specialize_constant!(headers.len(), COUNT in 1 | 2 | 3 | 4 | 5 | 6 => {
            let shifts = compute_shifts::<COUNT>(headers);
            let common: [u64; COUNT] = std::array::from_fn(|column| headers[column][0]);
            for (index, row) in rows.words.chunks_exact(rows.stride).enumerate() {
                let columns = row[first..first + COUNT].iter().zip(common).zip(shifts);
                let lane = columns.fold(0, |lane, ((value, common), shift)| lane | (value ^ common) << shift);
                bytes[index * row_bytes..index * row_bytes + 8].copy_from_slice(&u64::to_le_bytes(lane));
            }
        });
        bytes = &mut bytes[row_count * row_bytes..];
    }
    words.into()
}

/// Returns the row count of untrusted `packed`, if all its rows can be unpacked.
pub fn validate_packed_rows(packed: &[u64], stride: usize, max_row_count: usize) -> Option<usize> {
    let (&row_count, rest) = packed.split_first()?;
    let (headers, data) = rest.split_at_checked(2 * stride)?;
    let headers = headers.as_chunks().0;
    let is_valid = row_count <= max_row_count as u64
        && headers.iter().all(|&[_, width]| width <= 64)
        && data.len() == count_data_words(headers, row_count as usize);
    is_valid.then_some(row_count as usize)
}

/// Appends the rows with an index in `range` to `rows`. `packed` is a result of [`pack_rows`] for
/// `stride`, without its prefix.
pub fn unpack_rows(packed: &[u64], stride: usize, range: Range<usize>, rows: &mut Vec<u64>) {
    let (start, row_count) = (rows.len(), packed[0] as usize);
    rows.resize(start + range.len() * stride, 0);
    let (headers, data) = packed[1..].split_at(2 * stride);
    let mut bytes: &[u8] = cast_slice(data);
    let lanes = list_lanes(headers.as_chunks().0);
    for (first, headers, row_bytes) in lanes.filter(|lane| lane.1.iter().any(|&it| it != [0, 0])) {
        specialize_constant!(headers.len(), COUNT in 1 | 2 | 3 | 4 | 5 | 6 => {
            let shifts = compute_shifts::<COUNT>(headers);
            let columns: [_; COUNT] = std::array::from_fn(|column| {
                let [common, width] = headers[column];
                (common, shifts[column], create_mask(width as u32))
            });
            for (row, index) in rows[start..].chunks_exact_mut(stride).zip(range.clone()) {
                let lane: u64 = bytemuck::pod_read_unaligned(&bytes[index * row_bytes..index * row_bytes + 8]);
                for (value, (common, shift, mask)) in row[first..first + COUNT].iter_mut().zip(columns) {
                    *value = common | lane >> shift & mask;
                }
            }
        });
        bytes = &bytes[row_count * row_bytes..];
    }
}
