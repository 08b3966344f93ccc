//! Sorted rows that need no codec. See `journal/design/sorted-runs.md`.
//!
//! States are ordered as little-endian integers. A state is cut into *columns* of adjacent bits. A column is either
//! *raw*, or has the sorted list of its values, and then the *code* of a value is its rank in that list. So the codes,
//! packed into a *key* of one or two words, order the rows as their states do, wherever the cuts are.

mod bit_selector;
mod block;
mod conversion;
mod merge;
mod order;
mod sorter;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::ops::Range;

pub use block::BlockCodec;
pub use merge::{BlockBounds, Merger, SortedBlock};
pub use sorter::RowSorter;

use crate::codec::split_at_words;
use crate::hash::{add_linear_hashes, compute_linear_hash, create_word_keys, scramble_linear_hash};
use crate::{Codec, Rows, create_mask, get_width, run_vectorized};

/// A state with more words is unlikely to fit into a short key, unless each word is ranked.
const MAX_RAW_WORD_COUNT: usize = 2;

/// The form of rows: a state, and a payload that takes no part in their order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowFormat {
    pub word_count: usize,
    pub payload_length: usize,
    /// The bits of the ranked columns, ascending and disjoint. The other bits of each word are raw columns.
    pub ranked_bits: Vec<Range<usize>>,
}

impl RowFormat {
    /// Returns the format that converts fastest to and from the keys of `codec`.
    pub fn new(codec: &Codec, payload_length: usize) -> Self {
        let word_count = codec.get_word_count();
        Self {
            word_count,
            payload_length,
            ranked_bits: match Self::ranks_each_word(codec) {
                true => split_at_words(0..64 * word_count).collect(),
                false => codec.list_dictionaries().map(|(bits, _)| bits).collect(),
            },
        }
    }

    /// Whether the format of `codec` has ranked columns although `codec` has no dictionary.
    pub fn ranks_each_word(codec: &Codec) -> bool {
        codec.get_word_count() > MAX_RAW_WORD_COUNT && codec.is_identity()
    }

    /// Lists the columns without values, from the most significant.
    fn list_columns(&self) -> Vec<Column> {
        let (mut columns, mut end) = (Vec::new(), 0);
        for bits in &self.ranked_bits {
            columns.extend(split_at_words(end..bits.start).map(|bits| Column::new(bits, false)));
            columns.push(Column::new(bits.clone(), true));
            end = bits.end;
        }
        let last_bits = split_at_words(end..64 * self.word_count);
        columns.extend(last_bits.map(|bits| Column::new(bits, false)));
        columns.reverse();
        columns
    }
}

#[derive(Clone, Debug)]
struct Column {
    bits: Range<usize>,
    is_ranked: bool,
    /// Ascending. A value has the words of the state that hold `bits`, from the last to the first.
    values: Vec<u64>,
    /// The position of the code in a key.
    word: usize,
    shift: u32,
    width: u32,
}

impl Column {
    fn new(bits: Range<usize>, is_ranked: bool) -> Self {
        Self {
            bits,
            is_ranked,
            values: Vec::new(),
            word: 0,
            shift: 0,
            width: 0,
        }
    }

    /// Returns the indexes of the words of a state that hold the column.
    fn get_words(&self) -> Range<usize> {
        self.bits.start / 64..self.bits.end.div_ceil(64)
    }

    /// Iterates over the bits of the column in each word of a value.
    fn iterate_masks(&self) -> impl Iterator<Item = u64> + use<> {
        let Range { start, end } = self.bits;
        self.get_words().rev().map(move |word| {
            let count_below = |bit: usize| bit.saturating_sub(64 * word).min(64) as u32;
            create_mask(count_below(end)) & !create_mask(count_below(start))
        })
    }

    fn view_values(&self) -> Rows<&[u64]> {
        Rows::new(&self.values, self.get_words().len())
    }

    fn get_value(&self, code: usize) -> &[u64] {
        let length = self.get_words().len();
        &self.values[code * length..][..length]
    }

    fn set_values(&mut self, values: Vec<u64>) {
        self.values = values;
        self.width = get_width(self.get_value_count().saturating_sub(1) as u64);
    }

    fn get_value_count(&self) -> usize {
        self.view_values().get_row_count()
    }

    #[inline(always)]
    fn iterate_codes<'a>(&self, (rows, range): Slice<'a>) -> impl Iterator<Item = u64> + use<'a> {
        let (shift, mask) = (self.shift, create_mask(self.width));
        (rows.keys[self.word][range].iter()).map(move |key| key >> shift & mask)
    }

    /// Adds `codes` to the `keys` from `start` on, in which the column is 0.
    #[inline(always)]
    fn insert_codes(&self, keys: &mut [Vec<u64>], start: usize, codes: impl Iterator<Item = u64>) {
        let shift = self.shift;
        let pairs = keys[self.word][start..].iter_mut().zip(codes);
        run_vectorized(
            #[inline(always)]
            || pairs.for_each(|(key, code)| *key |= code << shift),
        );
    }
}

type Slice<'a> = (&'a RankedRows, Range<usize>);

/// Positions `columns` by their widths, and returns the words of a key. No column spans two words.
fn place_columns(columns: &mut [Column]) -> usize {
    let (mut word, mut used_width) = (0, 0);
    for column in &mut *columns {
        if used_width + column.width > 64 {
            (word, used_width) = (word + 1, 0);
        }
        column.word = word;
        used_width += column.width;
    }
    for columns in columns.chunk_by_mut(|left, right| left.word == right.word) {
        let mut shift = 0;
        for column in columns.iter_mut().rev() {
            // A column without bits may follow a full word.
            column.shift = shift % 64;
            shift += column.width;
        }
    }
    word + 1
}

/// Rows in ascending order of their states.
#[derive(Clone, Debug)]
pub struct RankedRows {
    format: RowFormat,
    columns: Vec<Column>,
    /// For each word of a key, from the most significant, that word of all rows.
    keys: Vec<Vec<u64>>,
    /// Likewise.
    payloads: Vec<Vec<u64>>,
}

impl RankedRows {
    /// Creates `row_count` keys of 0, and no payloads. `columns` have their values and widths.
    fn new(format: RowFormat, mut columns: Vec<Column>, row_count: usize) -> Self {
        let key_length = place_columns(&mut columns);
        Self {
            payloads: vec![Vec::new(); format.payload_length],
            keys: Vec::from_iter((0..key_length).map(|_| vec![0; row_count])),
            format,
            columns,
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.keys[0].len()
    }

    /// Returns the memory of the values of all ranked columns.
    pub fn count_value_bytes(&self) -> usize {
        self.columns.iter().map(|it| size_of_val(&*it.values)).sum()
    }

    /// Returns what [`Codec::hash_keys`] gives for the states of the rows.
    pub fn hash_states(&self) -> Vec<u64> {
        let word_keys = create_word_keys(self.format.word_count);
        let mut hashes = vec![0; self.get_row_count()];
        for column in &self.columns {
            let keys = &word_keys[column.get_words()];
            let pairs = (column.iterate_codes((self, 0..hashes.len()))).zip(&mut hashes);
            if column.is_ranked {
                let values = column.values.chunks_exact(keys.len());
                let terms = Vec::from_iter(values.map(|value| {
                    compute_linear_hash(value.iter().rev().copied().zip(keys.iter().copied()))
                }));
                pairs.for_each(|(code, hash)| {
                    *hash = add_linear_hashes(*hash, terms[code as usize])
                });
            } else if column.width > 0 {
                let shift = column.bits.start % 64;
                for (code, hash) in pairs {
                    let term = compute_linear_hash([(code << shift, keys[0])].into_iter());
                    *hash = add_linear_hashes(*hash, term);
                }
            }
        }
        (hashes.iter_mut()).for_each(|hash| *hash = scramble_linear_hash(*hash));
        hashes
    }

    /// Returns for each word of a key the bits that its columns take.
    fn list_key_widths(&self) -> Vec<u32> {
        let words = self.columns.chunk_by(|left, right| left.word == right.word);
        (words.map(|columns| columns.iter().map(|it| it.width).sum())).collect()
    }

    /// Keeps the rows with `indexes`, in their order.
    fn select_rows(&mut self, indexes: &[u32]) {
        for words in self.keys.iter_mut().chain(&mut self.payloads) {
            *words = indexes.iter().map(|&it| words[it as usize]).collect();
        }
    }

    /// Removes the rows whose flag in `is_removed` is set.
    fn remove_rows(&mut self, is_removed: &[bool]) {
        for words in self.keys.iter_mut().chain(&mut self.payloads) {
            let mut count = 0;
            for (index, &is_removed) in is_removed.iter().enumerate() {
                words[count] = words[index];
                count += usize::from(!is_removed);
            }
            words.truncate(count);
        }
    }

    /// Writes the state of each row in `range` to the start of a row of `states`, which is 0.
    fn write_states(&self, range: Range<usize>, states: Rows<&mut [u64]>) {
        for column in &self.columns {
            let (codes, words) = (
                column.iterate_codes((self, range.clone())),
                column.get_words(),
            );
            for (state, code) in states.words.chunks_exact_mut(states.stride).zip(codes) {
                if !column.is_ranked {
                    state[words.start] |= code << (column.bits.start % 64);
                    continue;
                }
                let values = column.get_value(code as usize).iter().rev();
                (state[words.clone()].iter_mut().zip(values)).for_each(|(word, it)| *word |= it);
            }
        }
    }

    /// Compares the state of the row `index` with `bound`, which has the leading words of a reversed state.
    fn compare_state(&self, index: usize, bound: &[u64]) -> Ordering {
        for column in &self.columns {
            let code = self.keys[column.word][index] >> column.shift & create_mask(column.width);
            let raw_value = [code << (column.bits.start % 64)];
            let value = match column.is_ranked {
                true => column.get_value(code as usize),
                false => &raw_value,
            };
            let bounds = bound
                .iter()
                .skip(self.format.word_count - column.get_words().end);
            for ((word, bound), mask) in value.iter().zip(bounds).zip(column.iterate_masks()) {
                if *word != bound & mask {
                    return word.cmp(&(bound & mask));
                }
            }
        }
        Ordering::Equal
    }

    /// Returns the words of the state of the row `index`, from the last to the first.
    fn get_reversed_state(&self, index: usize) -> Vec<u64> {
        let mut state = vec![0; self.format.word_count];
        self.write_states(
            index..index + 1,
            Rows::new(&mut state, self.format.word_count),
        );
        state.reverse();
        state
    }
}
