//! The union and the difference of sorted streams of rows, in memory that does not depend on their lengths.

use std::collections::VecDeque;
use std::ops::Range;

use super::order::{NumberSet, gallop, sort_indexes};
use super::{Column, RankedRows, RowFormat};
use crate::{Rows, create_mask, get_width, specialize_constant};

/// The translation of a value that the other rows lack.
const ABSENT: u32 = u32::MAX;

type Slice<'a> = (&'a RankedRows, Range<usize>);

/// Gives `column`, which has `index`, the values that `slices` use. Returns for each slice the new code by its old one.
fn unite_values(column: &mut Column, index: usize, slices: &[Slice]) -> Vec<Vec<u32>> {
    let (mut translations, mut used) = (Vec::new(), Vec::new());
    for (slice_index, (rows, range)) in slices.iter().enumerate() {
        let source = &rows.columns[index];
        let value_count = source.view_values().get_row_count();
        let codes = source.iterate_codes(rows.view_keys(range.clone()));
        let codes = NumberSet::new(codes, value_count).list_members();
        used.extend(
            (codes.into_iter()).map(|code| (source.get_value(code as usize), slice_index, code)),
        );
        translations.push(vec![ABSENT; value_count]);
    }
    // A stable sort merges the ascending values of the slices.
    used.sort_by_key(|&(value, ..)| value);
    let mut values = Vec::new();
    for (equal, new_code) in used.chunk_by(|left, right| left.0 == right.0).zip(0..) {
        values.extend_from_slice(equal[0].0);
        for &(_, slice_index, code) in equal {
            translations[slice_index][code as usize] = new_code;
        }
    }
    column.set_values(values);
    translations
}

impl RankedRows {
    /// Returns the rows of `slices`, which have `format`, one slice after the other and without unused values.
    pub(super) fn concatenate(slices: &[Slice], format: &RowFormat) -> Self {
        let (mut columns, mut translations) = (format.list_columns(), Vec::new());
        for (index, column) in columns.iter_mut().enumerate() {
            if column.is_ranked {
                translations.push(unite_values(column, index, slices));
                continue;
            }
            let codes = (slices.iter()).flat_map(|(rows, range)| {
                rows.columns[index].iterate_codes(rows.view_keys(range.clone()))
            });
            column.width = get_width(codes.fold(0, |bits, code| bits | code));
            translations.push(Vec::new());
        }
        let row_count = slices.iter().map(|(_, range)| range.len()).sum();
        let (mut result, mut start) = (Self::new(format.clone(), columns, row_count), 0);
        for (slice_index, (rows, range)) in slices.iter().enumerate() {
            for (index, column) in result.columns.iter().enumerate() {
                let codes = rows.columns[index].iterate_codes(rows.view_keys(range.clone()));
                let keys = Rows::new(&mut result.keys[start..], result.key_length);
                match translations[index].get(slice_index) {
                    None => column.insert_codes(keys, codes),
                    Some(new) => column.insert_codes(keys, codes.map(|it| new[it as usize].into())),
                }
            }
            result.payloads.extend(rows.get_payloads(range.clone()));
            start += range.len() * result.key_length;
        }
        result
    }

    /// Sorts the rows. Of equal states it keeps the row whose last `rank_length` words are least.
    fn remove_duplicates(&mut self, rank_length: usize) {
        let mut indexes = sort_indexes(Rows::new(&self.keys, self.key_length));
        let get_rank = |index: u32| {
            let end = (index as usize + 1) * self.format.payload_length;
            &self.payloads[end - rank_length..end]
        };
        specialize_constant!(self.key_length, LENGTH in 1 | 2 => {
            let length = if LENGTH == 0 { self.key_length } else { LENGTH };
            let get_key = |index: u32| &self.keys[index as usize * length..][..length];
            indexes.dedup_by(|index, kept| {
                let is_equal = get_key(*index).iter().eq(get_key(*kept));
                if rank_length > 0 && is_equal && get_rank(*index) < get_rank(*kept) {
                    *kept = *index;
                }
                is_equal
            });
        });
        self.select_rows(&indexes);
    }

    /// Returns the keys that the rows of `slice` would have in `self`, without those that have an absent value.
    fn translate_keys(&self, (rows, range): Slice) -> Vec<u64> {
        let (length, sources) = (self.key_length, rows.view_keys(range.clone()));
        let (mut keys, mut is_absent) = (vec![0; range.len() * length], vec![false; range.len()]);
        for (column, source) in self.columns.iter().zip(&rows.columns) {
            let codes = source.iterate_codes(sources).zip(&mut is_absent);
            let (keys, mask) = (Rows::new(&mut keys[..], length), create_mask(column.width));
            if !column.is_ranked {
                let codes = codes.map(|(code, is_absent)| {
                    *is_absent |= code > mask;
                    code & mask
                });
                column.insert_codes(keys, codes);
                continue;
            }
            let (values, value_count) =
                (source.view_values(), column.view_values().get_row_count());
            let mut position = 0;
            let new_codes = Vec::from_iter(values.words.chunks_exact(values.stride).map(|value| {
                position = gallop(position, value_count, |code| column.get_value(code) < value);
                let is_present =
                    position < value_count && column.get_value(position).iter().eq(value);
                if is_present { position as u32 } else { ABSENT }
            }));
            let codes = codes.map(|(code, is_absent)| {
                let code = new_codes[code as usize];
                *is_absent |= code == ABSENT;
                u64::from(code) & mask
            });
            column.insert_codes(keys, codes);
        }
        let mut end = 0;
        specialize_constant!(length, LENGTH in 1 | 2 => {
            let length = if LENGTH == 0 { length } else { LENGTH };
            for (index, is_absent) in is_absent.into_iter().enumerate() {
                keys.copy_within(index * length..(index + 1) * length, end);
                end += length * usize::from(!is_absent);
            }
        });
        keys.truncate(end);
        keys
    }

    /// Sets the flag in `is_excluded` of each row whose state `slice` has too.
    fn mark_common_rows(&self, slice: Slice, is_excluded: &mut [bool]) {
        let (keys, row_count, mut position) = (self.translate_keys(slice), self.get_row_count(), 0);
        specialize_constant!(self.key_length, LENGTH in 1 | 2 => {
            let length = if LENGTH == 0 { self.key_length } else { LENGTH };
            let get_key = |index: usize| &self.keys[index * length..][..length];
            for key in keys.chunks_exact(length) {
                position = gallop(position, row_count, |index| get_key(index) < key);
                if position < row_count && get_key(position).iter().eq(key) {
                    is_excluded[position] = true;
                }
            }
        });
    }

    /// Returns the first index from `start` on whose state exceeds `bound`, which is reversed.
    fn find_first_above(&self, start: usize, bound: &[u64]) -> usize {
        let is_before = |index| self.get_reversed_state(index)[..] <= *bound;
        match is_before(self.get_row_count() - 1) {
            true => self.get_row_count(),
            false => gallop(start, self.get_row_count(), is_before),
        }
    }
}

/// A stream of blocks that are not empty, and whose rows ascend.
struct Input<I> {
    /// `None` after the last block.
    remaining: Option<I>,
    loaded: VecDeque<RankedRows>,
    /// The rows of the first loaded block that have been used.
    start: usize,
}

impl<I: Iterator<Item = Result<RankedRows, E>>, E> Input<I> {
    fn new(blocks: I) -> Self {
        Self {
            remaining: Some(blocks),
            loaded: VecDeque::new(),
            start: 0,
        }
    }

    /// Loads blocks until `min_count` rows are unused, or none remains.
    fn load_rows(&mut self, min_count: usize, format: &RowFormat) -> Result<(), E> {
        let mut row_count: usize = self.loaded.iter().map(RankedRows::get_row_count).sum();
        while row_count - self.start < min_count
            && let Some(remaining) = &mut self.remaining
        {
            match remaining.next().transpose()? {
                None => self.remaining = None,
                Some(block) => {
                    row_count += block.get_row_count();
                    self.loaded.push_back(block.convert_columns(format));
                }
            }
        }
        Ok(())
    }

    /// Lists the unused loaded rows whose states do not exceed `bound`.
    fn list_slices(&self, bound: Option<&[u64]>) -> Vec<Slice<'_>> {
        let starts = [self.start].into_iter().chain(std::iter::repeat(0));
        let slices = self.loaded.iter().zip(starts).map(|(block, start)| {
            let end = bound.map_or(block.get_row_count(), |it| {
                block.find_first_above(start, it)
            });
            (block, start..end)
        });
        slices.take_while(|(_, range)| !range.is_empty()).collect()
    }

    fn skip_rows(&mut self, row_count: usize) {
        self.start += row_count;
        while let Some(block) = (self.loaded).pop_front_if(|it| it.get_row_count() <= self.start) {
            self.start -= block.get_row_count();
        }
    }
}

fn count_rows(slices: &[Slice]) -> usize {
    slices.iter().map(|(_, range)| range.len()).sum()
}

/// Returns the states of some streams that other streams lack, in ascending *windows*.
pub struct Merger<I> {
    format: RowFormat,
    rank_length: usize,
    /// Each included stream has at least this many rows loaded, and at most one block more.
    min_loaded_count: usize,
    included: Vec<Input<I>>,
    excluded: Vec<Input<I>>,
}

impl<I: Iterator<Item = Result<RankedRows, E>>, E> Merger<I> {
    /// The `included` streams have the payloads of `format`. Of equal states, the row whose last `rank_length`
    /// words are least stays. A window has about `window_length` rows before rows are removed.
    pub fn new(
        format: RowFormat,
        rank_length: usize,
        window_length: usize,
        [included, excluded]: [Vec<I>; 2],
    ) -> Self {
        Self {
            format,
            rank_length,
            min_loaded_count: (window_length / included.len().max(1)).max(1),
            included: included.into_iter().map(Input::new).collect(),
            excluded: excluded.into_iter().map(Input::new).collect(),
        }
    }

    /// Returns `None` after the last window. A window may be empty.
    pub fn merge_window(&mut self) -> Result<Option<RankedRows>, E> {
        for input in &mut self.included {
            input.load_rows(self.min_loaded_count, &self.format)?;
        }
        let unfinished = self.included.iter().filter(|it| it.remaining.is_some());
        let last_blocks = unfinished.filter_map(|input| input.loaded.back());
        let bound = (last_blocks.map(|it| it.get_reversed_state(it.get_row_count() - 1))).min();
        let slices = self.included.iter();
        let slices = Vec::from_iter(slices.map(|input| input.list_slices(bound.as_deref())));
        let row_counts = Vec::from_iter(slices.iter().map(|slices| count_rows(slices)));
        let mut window = RankedRows::concatenate(&slices.concat(), &self.format);
        match row_counts.iter().filter(|&&count| count > 0).count() {
            0 => return Ok(None),
            1 => {}
            _ => window.remove_duplicates(self.rank_length),
        }
        (self.included.iter_mut().zip(row_counts)).for_each(|(input, it)| input.skip_rows(it));
        if !self.excluded.is_empty() {
            self.remove_excluded_rows(&mut window)?;
        }
        Ok(Some(window))
    }

    fn remove_excluded_rows(&mut self, window: &mut RankedRows) -> Result<(), E> {
        let bound = window.get_reversed_state(window.get_row_count() - 1);
        let mut is_excluded = vec![false; window.get_row_count()];
        for input in &mut self.excluded {
            loop {
                input.load_rows(1, &self.format)?;
                let Some(slice) = input.list_slices(Some(&bound)).pop() else {
                    break;
                };
                let row_count = slice.1.len();
                window.mark_common_rows(slice, &mut is_excluded);
                input.skip_rows(row_count);
            }
        }
        let indexes = (0..)
            .zip(is_excluded)
            .filter(|(_, is_excluded)| !is_excluded);
        window.select_rows(&Vec::from_iter(indexes.map(|(index, _)| index)));
        Ok(())
    }
}
