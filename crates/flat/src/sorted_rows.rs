//! A form for rows whose order does not matter. The columns with the fewest values are concatenated into a
//! *prefix*, by which the rows are sorted. Only the differences between prefixes are written, and then the
//! other columns, packed.

use crate::packed_rows::validate_packed_rows;
use crate::{Rows, create_mask, get_width, pack_rows, unpack_rows};

/// The values of a column are counted in this many rows.
const SAMPLE_LENGTH: usize = 48;

/// The index and the width of each column of the prefix, most significant first.
type PrefixColumns = Vec<(usize, u32)>;

/// Returns an estimate of the bits that the values of `column` need.
fn estimate_entropy(rows: Rows<&[u64]>, column: usize) -> f64 {
    let interval = rows.get_row_count().div_ceil(SAMPLE_LENGTH).max(1);
    let values = rows
        .words
        .iter()
        .skip(column)
        .step_by(interval * rows.stride);
    let mut sample = Vec::from_iter(values.copied());
    let length = sample.len();
    sample.sort_unstable();
    sample.dedup();
    ((sample.len() * length) as f64 / (length - sample.len()) as f64).log2()
}

fn select_prefix_columns(rows: Rows<&[u64]>, mut free_width: u32) -> PrefixColumns {
    let mut columns = Vec::from_iter((0..rows.stride).map(|column| {
        let width = get_width(rows.iterate_column(column).fold(0, |bits, it| bits | it));
        (
            estimate_entropy(rows, column) / f64::from(width.max(1)),
            column,
            width,
        )
    }));
    columns.sort_by(|left, right| left.0.total_cmp(&right.0));
    let fitting = columns.into_iter().filter_map(|(_, column, width)| {
        free_width = free_width.checked_sub(width)?;
        Some((column, width))
    });
    fitting.collect()
}

fn list_other_columns(prefix_columns: &PrefixColumns, stride: usize) -> Vec<usize> {
    let is_other = |column: &usize| prefix_columns.iter().all(|(other, _)| other != column);
    (0..stride).filter(is_other).collect()
}

pub fn write_sorted_rows(rows: Rows<&[u64]>, bytes: &mut Vec<u8>) {
    let index_width = get_width(rows.get_row_count() as u64).max(1);
    let prefix_columns = select_prefix_columns(rows, 64 - index_width);
    // A key is the prefix of a row, followed by its index.
    let (mut keys, mut shift) = (Vec::from_iter(0..rows.get_row_count() as u64), index_width);
    for &(column, width) in prefix_columns.iter().rev().filter(|(_, width)| *width > 0) {
        (keys.iter_mut().zip(rows.iterate_column(column)))
            .for_each(|(key, value)| *key |= value << shift);
        shift += width;
    }
    keys.sort_unstable();

    let other_columns = list_other_columns(&prefix_columns, rows.stride);
    let mut others = vec![0; keys.len() * other_columns.len()];
    for (offset, column) in other_columns.iter().enumerate() {
        for (row, key) in others.chunks_exact_mut(other_columns.len()).zip(&keys) {
            row[offset] =
                rows.words[(key & create_mask(index_width)) as usize * rows.stride + column];
        }
    }
    let packed = match others.is_empty() {
        true => Box::default(),
        false => pack_rows(&[], Rows::new(&others, other_columns.len())),
    };
    let mut previous = 0;
    for key in &mut keys {
        let prefix = *key >> index_width;
        *key = prefix - std::mem::replace(&mut previous, prefix);
    }
    postcard::to_io(&(prefix_columns, keys, packed.len()), bytes)
        .expect("a vector accepts every write")
        .extend(bytemuck::cast_slice(&packed));
}

/// The inverse of [`write_sorted_rows`], up to the order. Returns the rows and the remaining bytes, or `None`
/// if `bytes` is malformed.
pub fn read_sorted_rows(
    bytes: &[u8],
    stride: usize,
    max_row_count: usize,
) -> Option<(Vec<u64>, &[u8])> {
    let ((prefix_columns, mut prefixes, packed_length), bytes) =
        postcard::take_from_bytes::<(PrefixColumns, Vec<u64>, usize)>(bytes).ok()?;
    let (packed, rest) = bytes.split_at_checked(packed_length.checked_mul(8)?)?;
    let is_valid = |&(column, width): &(usize, u32)| column < stride && width < 64;
    if prefixes.len() > max_row_count
        || prefix_columns.len() > stride
        || !prefix_columns.iter().all(is_valid)
    {
        return None;
    }
    let (mut rows, mut sum) = (vec![0; prefixes.len() * stride], 0u64);
    for prefix in &mut prefixes {
        sum = sum.wrapping_add(*prefix);
        *prefix = sum;
    }
    for &(column, width) in prefix_columns.iter().rev() {
        for (row, prefix) in rows.chunks_exact_mut(stride).zip(&mut prefixes) {
            (row[column], *prefix) = (*prefix & create_mask(width), *prefix >> width);
        }
    }
    let other_columns = list_other_columns(&prefix_columns, stride);
    if !other_columns.is_empty() && !rows.is_empty() {
        let (packed, mut others): (Vec<u64>, _) =
            (bytemuck::pod_collect_to_vec(packed), Vec::new());
        validate_packed_rows(&packed, other_columns.len(), max_row_count)
            .filter(|&count| count == prefixes.len())?;
        unpack_rows(&packed, other_columns.len(), 0..prefixes.len(), &mut others);
        let others = Rows::new(&others[..], other_columns.len());
        for (offset, &column) in other_columns.iter().enumerate() {
            (rows
                .chunks_exact_mut(stride)
                .zip(others.iterate_column(offset)))
            .for_each(|(row, value)| row[column] = value);
        }
    }
    Some((rows, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_any_widths_survive_and_damaged_bytes_do_not_panic() {
        let mut random = fastrand::Rng::with_seed(0);
        for _ in 0..2000 {
            let widths = Vec::from_iter(
                (0..random.usize(1..9)).map(|_| random.u32(..=64) >> random.u8(..4)),
            );
            let (stride, row_count) = (widths.len(), random.usize(..200) >> random.u8(..8));
            let cells = widths.iter().cycle().take(stride * row_count);
            let rows = Vec::from_iter(cells.map(|&width| random.u64(..) & create_mask(width)));
            let mut bytes = Vec::new();
            write_sorted_rows(Rows::new(&rows, stride), &mut bytes);
            let (actual, rest) = read_sorted_rows(&bytes, stride, row_count).unwrap();
            let [mut actual, mut expected] =
                [&actual, &rows].map(|it| Vec::from_iter(it.chunks(stride)));
            actual.sort_unstable();
            expected.sort_unstable();
            assert_eq!((actual, rest), (expected, &[][..]));
            assert_eq!(
                read_sorted_rows(&bytes[..bytes.len() - 1], stride, row_count),
                None
            );
            let index = random.usize(..bytes.len()) >> random.u8(..8);
            bytes[index] = random.u8(..);
            if let Some((damaged, _)) = read_sorted_rows(&bytes, stride, row_count) {
                assert!(damaged.len() <= rows.len());
            }
        }
    }
}
