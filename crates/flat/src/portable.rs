//! A self-contained form of rows, for other processes and for files.
//!
//! A column with few distinct values is replaced by indexes into a list of them. The little-endian
//! words are, per column, the length of that list (0 for none) and the list; then the packed rows.

use rustc_hash::FxHashMap;

use crate::packed_rows::validate_packed_rows;
use crate::{Rows, get_width, pack_rows, unpack_rows};

/// Bounds the memory that a few malformed bytes can claim.
pub(crate) const MAX_WORD_COUNT: usize = 1 << 27;

pub fn write_rows(rows: Rows<&[u64]>, bytes: &mut Vec<u8>) {
    let (mut lists, mut words) = (Vec::new(), rows.words.to_vec());
    let (mut index_by_value, mut indexes) = (FxHashMap::default(), Vec::new());
    for column in 0..rows.stride {
        // A listed value takes a word, so a longer list saves less than half.
        let width = get_width(
            rows.iterate_column(column)
                .fold(0, |bits, value| bits | value),
        );
        let max_length = rows.get_row_count() * width.saturating_sub(8) as usize / 128;
        let start = lists.len();
        lists.push(0);
        index_by_value.clear();
        indexes.clear();
        // Distinct rows of one word never repeat a value.
        for value in rows.iterate_column(column).take_while(|_| rows.stride > 1) {
            indexes.push(*index_by_value.entry(value).or_insert_with(|| {
                lists.push(value);
                (lists.len() - start - 2) as u64
            }));
            if index_by_value.len() > max_length {
                lists.truncate(start + 1);
                break;
            }
        }
        lists[start] = (lists.len() - start - 1) as u64;
        if lists[start] != 0 {
            for (row, index) in words.chunks_exact_mut(rows.stride).zip(&indexes) {
                row[column] = *index;
            }
        }
    }
    bytes.extend(bytemuck::cast_slice(&pack_rows(
        &lists,
        Rows::new(&words, rows.stride),
    )));
}

/// The inverse of [`write_rows`]. Returns `None` if `bytes` is malformed.
pub fn read_rows(bytes: &[u8], stride: usize) -> Option<Vec<u64>> {
    let words: Vec<u64> = bytes
        .len()
        .is_multiple_of(8)
        .then(|| bytemuck::pod_collect_to_vec(bytes))?;
    let (mut lists, mut rest, mut rows) = (Vec::new(), &words[..], Vec::new());
    for _ in 0..stride {
        let (&length, tail) = rest.split_first()?;
        let (list, tail) = tail.split_at_checked(length.try_into().ok()?)?;
        lists.push(list);
        rest = tail;
    }
    let row_count = validate_packed_rows(rest, stride, MAX_WORD_COUNT / stride)?;
    unpack_rows(rest, stride, 0..row_count, &mut rows);
    for (column, list) in lists
        .into_iter()
        .enumerate()
        .filter(|(_, list)| !list.is_empty())
    {
        for row in rows.chunks_exact_mut(stride) {
            row[column] = *list.get(usize::try_from(row[column]).ok()?)?;
        }
    }
    Some(rows)
}
