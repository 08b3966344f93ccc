//! The union and the difference of sorted streams of rows, in memory that does not depend on their lengths.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::ops::Range;

use fleetcheck_model::iterate_bits;
use wide::u8x16;

use super::order::{SortOrder, compare_keys, gallop, rank_values, sort_rows};
use super::{Column, RankedRows, RowFormat, Slice};
use crate::{Rows, create_mask, get_width};

/// The translation of a value that the other rows lack.
const ABSENT: u32 = u32::MAX;
/// The bounds of a block have the most significant words of a state, up to this many.
const MAX_BOUND_WORDS: usize = 8;

/// The leading words of the first and of the last state of a block.
pub struct BlockBounds([Box<[u64]>; 2]);

impl BlockBounds {
    /// `rows` is not empty.
    pub fn new(rows: &RankedRows) -> Self {
        Self([0, rows.get_row_count() - 1].map(|index| {
            (rows
                .get_reversed_state(index)
                .into_iter()
                .take(MAX_BOUND_WORDS))
            .collect()
        }))
    }
}

/// A block that is not empty. A merge need not decode an excluded one if it knows its bounds.
pub trait SortedBlock {
    type Error;
    fn get_bounds(&self) -> Option<&BlockBounds>;
    fn decode_rows(self) -> Result<RankedRows, Self::Error>;
}

/// Returns the codes of the ranked column `index` that `slice` has, ascending.
fn list_used_codes(index: usize, slice: Slice) -> Vec<u32> {
    let column = &slice.0.columns[index];
    let mut is_used = vec![0_u8; column.get_value_count().next_multiple_of(64)];
    (column.iterate_codes(slice)).for_each(|code| is_used[code as usize] = u8::MAX);
    let mut codes = Vec::new();
    for (flags, start) in is_used.as_chunks::<64>().0.iter().zip((0..).step_by(64)) {
        let lanes = flags.as_chunks().0.iter();
        let mask = lanes.rfold(0, |mask, &it| {
            mask << 16 | u64::from(u8x16::from_array(it).to_bitmask())
        });
        codes.extend(iterate_bits(mask).map(|bit| start + bit as u32));
    }
    codes
}

/// Gives `column`, which has `index`, the values that `slices` use. Returns for each slice the new code by its old one.
fn unite_values(column: &mut Column, index: usize, slices: &[Slice]) -> Vec<Vec<u32>> {
    let used_codes = Vec::from_iter(slices.iter().map(|it| list_used_codes(index, it.clone())));
    let used_count = used_codes.iter().map(Vec::len).sum::<usize>();
    let length = column.get_words().len();
    let mut values = Vec::with_capacity(used_count * length);
    for ((rows, _), codes) in slices.iter().zip(&used_codes) {
        (rows.columns[index].view_values()).gather_rows(codes, &mut values);
    }
    let (values, new_codes) = match slices.len() {
        1 => (values, Vec::from_iter(0..used_count as u32)),
        _ => rank_values(Rows::new(&values, length), true),
    };
    column.set_values(values);
    let mut new_codes = new_codes.into_iter();
    Vec::from_iter(slices.iter().zip(used_codes).map(|((rows, _), codes)| {
        let mut translation = vec![0; rows.columns[index].get_value_count()];
        (codes.into_iter().zip(&mut new_codes))
            .for_each(|(old, new)| translation[old as usize] = new);
        translation
    }))
}

/// Returns the keys that the rows of `slice` would have in `target`, and whether each has a value that `target` lacks.
fn translate_keys(slice: Slice, target: &RankedRows) -> (Vec<Vec<u64>>, Vec<bool>) {
    let row_count = slice.1.len();
    let (mut keys, mut is_absent) = (
        vec![vec![0; row_count]; target.keys.len()],
        vec![false; row_count],
    );
    for (index, (column, source)) in target.columns.iter().zip(&slice.0.columns).enumerate() {
        let (codes, mask) = (
            source.iterate_codes(slice.clone()),
            create_mask(column.width),
        );
        let mark_code = |(code, is_absent): (u64, &mut bool)| {
            *is_absent |= code > mask;
            code & mask
        };
        if !column.is_ranked {
            column.insert_codes(&mut keys, 0, codes.zip(&mut is_absent).map(mark_code));
            continue;
        }
        let (mut new_codes, mut position) = (vec![ABSENT; source.get_value_count()], 0);
        let value_count = column.get_value_count();
        for code in list_used_codes(index, slice.clone()) {
            let value = source.get_value(code as usize);
            position = gallop(position, value_count, |it| column.get_value(it) < value);
            if position < value_count && column.get_value(position).iter().eq(value) {
                new_codes[code as usize] = position as u32;
            }
        }
        let codes = codes.map(|code| u64::from(new_codes[code as usize]));
        column.insert_codes(&mut keys, 0, codes.zip(&mut is_absent).map(mark_code));
    }
    (keys, is_absent)
}

/// Calls `visit` with the indexes in both slices of each state that both have. The time is that of the `shorter` one.
fn visit_common_rows(shorter: Slice, (longer, range): Slice, mut visit: impl FnMut(usize, usize)) {
    let ((keys, is_absent), mut position) = (translate_keys(shorter.clone(), longer), range.start);
    for index in (0..is_absent.len()).filter(|&index| !is_absent[index]) {
        let (first_words, first_word) = (&longer.keys[0][..range.end], keys[0][index]);
        position = gallop(position, range.end, |it| first_words[it] < first_word);
        if first_words.get(position) == Some(&first_word) {
            let compare_row = |it| compare_keys((&longer.keys, it), (&keys, index));
            position = gallop(position, range.end, |it| compare_row(it).is_lt());
            if position < range.end && compare_row(position).is_eq() {
                visit(shorter.1.start + index, position);
            }
        }
    }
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
            let codes =
                (slices.iter()).flat_map(|it| it.0.columns[index].iterate_codes(it.clone()));
            column.width = get_width(codes.fold(0, |bits, code| bits | code));
            translations.push(Vec::new());
        }
        let (mut result, mut start) = (Self::new(format.clone(), columns, count_rows(slices)), 0);
        for (slice_index, slice) in slices.iter().enumerate() {
            for (index, column) in result.columns.iter().enumerate() {
                let (keys, codes) = (
                    &mut result.keys,
                    slice.0.columns[index].iterate_codes(slice.clone()),
                );
                match translations[index].get(slice_index).map(Vec::as_slice) {
                    None => column.insert_codes(keys, start, codes),
                    Some(new) => {
                        column.insert_codes(keys, start, codes.map(|it| new[it as usize].into()))
                    }
                }
            }
            for (words, source) in result.payloads.iter_mut().zip(&slice.0.payloads) {
                words.extend_from_slice(&source[slice.1.clone()]);
            }
            start += slice.1.len();
        }
        result
    }

    /// Returns the rows in `range`, with only their values.
    pub fn into_range(self, range: Range<usize>) -> Self {
        match range.len() == self.get_row_count() {
            true => self,
            false => Self::concatenate(&[(&self, range)], &self.format),
        }
    }

    /// Sorts the rows, and of equal states keeps the row whose last `rank_length` words are least. Returns
    /// [`SortOrder::is_repeated`] of all rows. See [`sort_rows`] for `has_runs`.
    pub(super) fn remove_duplicates(&mut self, rank_length: usize, has_runs: bool) -> Vec<bool> {
        let (widths, row_count) = (self.list_key_widths(), self.get_row_count());
        let SortOrder {
            mut indexes,
            is_repeated,
        } = sort_rows(&self.keys, &widths, row_count, has_runs);
        let (ranks, mut count) = (&self.payloads[self.payloads.len() - rank_length..], 0);
        for (position, &is_repeated) in is_repeated.iter().enumerate() {
            let index = indexes[position];
            if rank_length > 0
                && is_repeated
                && compare_keys(
                    (ranks, index as usize),
                    (ranks, indexes[count - 1] as usize),
                )
                .is_lt()
            {
                indexes[count - 1] = index;
            }
            indexes[count] = index;
            count += usize::from(!is_repeated);
        }
        self.select_rows(&indexes[..count]);
        is_repeated
    }

    /// Sets the flag in `is_excluded` of each row from `start` on whose state `slice` has too. Returns the first row
    /// that follows all of `slice`.
    fn mark_common_rows(&self, start: usize, slice: Slice, is_excluded: &mut [bool]) -> usize {
        let end = self.find_first_above(start, &slice.0.get_reversed_state(slice.1.end - 1));
        let rows = (self, start..end);
        match rows.1.len() <= slice.1.len() {
            true => visit_common_rows(rows, slice, |index, _| is_excluded[index] = true),
            false => visit_common_rows(slice, rows, |_, index| is_excluded[index] = true),
        }
        end
    }

    /// Returns the first index from `start` on whose state exceeds `bound`, which is reversed.
    fn find_first_above(&self, start: usize, bound: &[u64]) -> usize {
        let is_before = |index| self.compare_state(index, bound).is_le();
        match is_before(self.get_row_count() - 1) {
            true => self.get_row_count(),
            false => gallop(start, self.get_row_count(), is_before),
        }
    }
}

/// A stream of blocks whose rows ascend.
struct Input<I: Iterator> {
    remaining: Peekable<I>,
    loaded: VecDeque<RankedRows>,
    /// The rows of the first loaded block that have been used.
    start: usize,
}

impl<I: Iterator<Item: SortedBlock<Error = E>>, E> Input<I> {
    fn new(blocks: I) -> Self {
        Self {
            remaining: blocks.peekable(),
            loaded: VecDeque::new(),
            start: 0,
        }
    }

    /// Loads blocks until `min_count` rows are unused, or none remains.
    fn load_rows(&mut self, min_count: usize, format: &RowFormat) -> Result<(), E> {
        let mut row_count: usize = self.loaded.iter().map(RankedRows::get_row_count).sum();
        while row_count - self.start < min_count
            && let Some(block) = self.remaining.next()
        {
            let block = block.decode_rows()?;
            row_count += block.get_row_count();
            self.loaded.push_back(block.convert_columns(format));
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

    /// Drops the next blocks as long as they lie between two rows of `window`, from `start` on. Returns false if the
    /// next block follows the window.
    fn skip_blocks(&mut self, window: &RankedRows, mut start: usize) -> bool {
        while self.loaded.is_empty()
            && let Some(BlockBounds([first, last])) =
                self.remaining.peek().and_then(|it| it.get_bounds())
        {
            start = gallop(start, window.get_row_count(), |it| {
                window.compare_state(it, first).is_lt()
            });
            if start == window.get_row_count() {
                return false;
            } else if window.compare_state(start, last).is_le() {
                break;
            }
            self.remaining.next();
        }
        true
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

/// Returns the reversed state that about two thirds of the rows of `slices` do not exceed. There are at least two.
fn get_cut_state(slices: &[Slice]) -> Vec<u64> {
    let mut rows =
        (slices.iter()).flat_map(|(rows, range)| range.clone().map(move |index| (rows, index)));
    let (rows, index) = rows
        .nth(2 * count_rows(slices) / 3 - 1)
        .expect("it is a row");
    rows.get_reversed_state(index)
}

/// Returns the states of some streams that other streams lack, in ascending *windows*.
pub struct Merger<I: Iterator> {
    format: RowFormat,
    rank_length: usize,
    /// Each included stream has at least this many rows loaded, and at most one block more.
    min_loaded_count: usize,
    max_window_length: usize,
    included: Vec<Input<I>>,
    excluded: Vec<Input<I>>,
}

impl<I: Iterator<Item: SortedBlock<Error = E>>, E> Merger<I> {
    /// The `included` streams have the payloads of `format`. Of equal states, the row whose last `rank_length`
    /// words are least stays. A window has at most `window_length` rows, or one of each stream, before rows are removed.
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
            max_window_length: window_length.max(included.len()),
            included: included.into_iter().map(Input::new).collect(),
            excluded: excluded.into_iter().map(Input::new).collect(),
        }
    }

    /// Returns `None` after the last window. A window may be empty. `visit_inputs` gets the included rows
    /// that it consumes, with their duplicates and in any order.
    pub fn merge_window(
        &mut self,
        visit_inputs: impl FnOnce(&RankedRows),
    ) -> Result<Option<RankedRows>, E> {
        for input in &mut self.included {
            input.load_rows(self.min_loaded_count, &self.format)?;
        }
        let inputs = self.included.iter_mut();
        let last_blocks =
            inputs.filter_map(|input| input.remaining.peek().and(input.loaded.back()));
        let mut bound = (last_blocks.map(|it| it.get_reversed_state(it.get_row_count() - 1))).min();
        let slices = loop {
            let slices = self
                .included
                .iter()
                .map(|it| it.list_slices(bound.as_deref()));
            let slices = Vec::from_iter(slices);
            if slices.iter().map(|it| count_rows(it)).sum::<usize>() <= self.max_window_length {
                break slices;
            }
            let longest = slices.iter().max_by_key(|it| count_rows(it));
            bound = longest.map(|slices| get_cut_state(slices));
        };
        let row_counts = Vec::from_iter(slices.iter().map(|slices| count_rows(slices)));
        let mut window = RankedRows::concatenate(&slices.concat(), &self.format);
        visit_inputs(&window);
        match row_counts.iter().filter(|&&count| count > 0).count() {
            0 => return Ok(None),
            1 => {}
            _ => _ = window.remove_duplicates(self.rank_length, true),
        }
        (self.included.iter_mut().zip(row_counts)).for_each(|(input, it)| input.skip_rows(it));
        if !self.excluded.is_empty() {
            self.remove_excluded_rows(&mut window)?;
        }
        Ok(Some(window))
    }

    /// The last streams go first. They hold the latest levels, which have most of the common states.
    fn remove_excluded_rows(&mut self, window: &mut RankedRows) -> Result<(), E> {
        let bound = window.get_reversed_state(window.get_row_count() - 1);
        let original_count = window.get_row_count();
        for input in self.excluded.iter_mut().rev() {
            if PlantedFault::SkippedLevels.is_planted() && window.get_row_count() < original_count {
                break;
            }
            let (mut start, mut is_excluded) = (0, vec![false; window.get_row_count()]);
            while window.get_row_count() > 0 && input.skip_blocks(window, start) {
                input.load_rows(1, &self.format)?;
                let Some(slice) = input.list_slices(Some(&bound)).pop() else {
                    break;
                };
                let row_count = slice.1.len();
                start = window.mark_common_rows(start, slice, &mut is_excluded);
                input.skip_rows(row_count);
            }
            if PlantedFault::UnshiftedFlags.is_planted() {
                is_excluded.rotate_right(
                    (original_count - window.get_row_count()) % window.get_row_count().max(1),
                );
            }
            window.remove_rows(&is_excluded);
        }
        Ok(())
    }
}

/// Faults that a test plants in the subtractions of its own thread, to show that it would find them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PlantedFault {
    /// Once a stream has removed a row of a window, the earlier streams are not subtracted from it.
    SkippedLevels,
    /// The indexes of common rows still count the rows that later streams have removed.
    UnshiftedFlags,
}

#[cfg(test)]
thread_local! {
    pub(super) static PLANTED_FAULT: std::cell::Cell<Option<PlantedFault>> = const { std::cell::Cell::new(None) };
}

impl PlantedFault {
    fn is_planted(self) -> bool {
        cfg_select! {
            test => PLANTED_FAULT.get() == Some(self),
            _ => false,
        }
    }
}
