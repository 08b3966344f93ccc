//! Converts ranked rows to the keys of a codec. A value is looked up once, not once for each row.

use std::ops::Range;

use super::{Column, RankedRows, RowFormat, RowSorter};
use crate::dictionary::{Dictionary, DictionaryScratch};
use crate::{Codec, Rows};

/// The values that are interned together.
const BATCH_LENGTH: usize = 256;

pub fn has_columns(codec: &Codec, format: &RowFormat) -> bool {
    (codec.list_dictionaries().map(|(bits, _)| bits)).eq(format.ranked_bits.iter().cloned())
}

/// Appends the key of each of `states` to `rows`, each followed by the rest of its row.
pub fn encode_rows(codec: &Codec, states: Rows<&[u64]>, rows: &mut Vec<u64>) {
    let (word_count, column_count) = (codec.get_word_count(), codec.get_column_count());
    let stride = column_count + states.stride - word_count;
    let (mut hashes, mut scratch) = Default::default();
    for states in states.split_batches(word_count) {
        let start = rows.len();
        rows.resize(start + states.get_row_count() * stride, 0);
        let keys = Rows::new(&mut rows[start..], stride);
        codec.encode_states(states, keys, &mut hashes, &mut scratch);
        let sources = states.words.chunks_exact(states.stride);
        for (row, source) in rows[start..].chunks_exact_mut(stride).zip(sources) {
            row[column_count..].copy_from_slice(&source[word_count..]);
        }
    }
}

/// Returns the id in `dictionary` of each value of `column`.
fn intern_values(column: &Column, dictionary: &Dictionary) -> Vec<u32> {
    let (words, values) = (column.get_words(), column.view_values());
    let (mut ids, mut scratch) = (Vec::new(), DictionaryScratch::default());
    let batch_length = BATCH_LENGTH.min(values.get_row_count()).max(1);
    let (mut states, mut hashes) = (vec![0; batch_length * words.end], vec![0; batch_length]);
    for values in values.words.chunks(batch_length * words.len()) {
        let values = values.chunks_exact(words.len());
        let (states, hashes) = (
            &mut states[..values.len() * words.end],
            &mut hashes[..values.len()],
        );
        for (state, value) in states.chunks_exact_mut(words.end).zip(values) {
            (state[words.start..].iter_mut().rev().zip(value)).for_each(|(word, it)| *word = *it);
        }
        dictionary.intern_values(states, words.end, hashes, &mut scratch);
        ids.extend_from_slice(&scratch.ids[..hashes.len()]);
    }
    ids
}

impl RankedRows {
    /// Writes the payload of each row in `range` to the end of a row of `rows`.
    fn write_payloads(&self, range: Range<usize>, rows: Rows<&mut [u64]>) {
        for (words, index) in self
            .payloads
            .iter()
            .zip(rows.stride - self.payloads.len()..)
        {
            let targets = rows.words.chunks_exact_mut(rows.stride);
            (targets.zip(&words[range.clone()])).for_each(|(row, word)| row[index] = *word);
        }
    }

    fn iterate_batch_ranges(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let row_count = self.get_row_count();
        let starts = (0..row_count).step_by(BATCH_LENGTH);
        starts.map(move |start| start..row_count.min(start + BATCH_LENGTH))
    }

    /// Iterates over batches of states, each followed by `payload_length` words that end in its payload.
    fn iterate_states(&self, payload_length: usize) -> impl Iterator<Item = Vec<u64>> {
        let stride = self.format.word_count + payload_length;
        self.iterate_batch_ranges().map(move |range| {
            let mut states = vec![0; range.len() * stride];
            self.write_states(range.clone(), Rows::new(&mut states, stride));
            self.write_payloads(range, Rows::new(&mut states, stride));
            states
        })
    }

    /// Like [`Self::append_keys`], for the rows with `indexes` and without their payloads. It interns only their values.
    pub fn append_selected_keys(
        &self,
        indexes: &[usize],
        codec: &Codec,
        payload_length: usize,
        rows: &mut Vec<u64>,
    ) {
        let stride = self.format.word_count + payload_length;
        let mut states = vec![0; indexes.len() * stride];
        for (state, &index) in states.chunks_exact_mut(stride).zip(indexes) {
            self.write_states(index..index + 1, Rows::new(state, stride));
        }
        encode_rows(codec, Rows::new(&states, stride), rows);
    }

    /// Returns the same rows with the columns of `format`.
    pub(super) fn convert_columns(self, format: &RowFormat) -> Self {
        if self.format.ranked_bits == format.ranked_bits {
            return self;
        }
        let payload_length = self.format.payload_length;
        let format = RowFormat {
            payload_length,
            ..format.clone()
        };
        let codec = Codec::new(&[], format.word_count);
        let mut sorter = RowSorter::with_format(&codec, format, self.get_row_count());
        (self.iterate_states(payload_length)).for_each(|states| sorter.append_rows(&states));
        sorter.into_ranked_rows()
    }

    /// Appends to `rows` the key in `codec` of each row, followed by `payload_length` words. These are its
    /// payload, or 0 if it has none.
    pub fn append_keys(&self, codec: &Codec, payload_length: usize, rows: &mut Vec<u64>) {
        let stride = codec.get_column_count() + payload_length;
        rows.reserve(self.get_row_count() * stride);
        if !has_columns(codec, &self.format) {
            let stride = self.format.word_count + payload_length;
            return (self.iterate_states(payload_length))
                .for_each(|states| encode_rows(codec, Rows::new(&states, stride), rows));
        }
        let columns = self.columns.iter().rev().zip(&codec.parts);
        let columns = Vec::from_iter(columns.map(|(column, part)| {
            let ids = (part.dictionary.as_ref()).map(|it| intern_values(column, it));
            (column, ids)
        }));
        for range in self.iterate_batch_ranges() {
            let start = rows.len();
            rows.resize(start + range.len() * stride, 0);
            for (index, (column, ids)) in columns.iter().enumerate() {
                let codes = column.iterate_codes((self, range.clone()));
                let pairs = rows[start..].chunks_exact_mut(stride).zip(codes);
                match ids {
                    None => pairs.for_each(|(row, code)| row[index] = code),
                    Some(ids) => {
                        pairs.for_each(|(row, code)| row[index] = ids[code as usize].into())
                    }
                }
            }
            self.write_payloads(range, Rows::new(&mut rows[start..], stride));
        }
    }
}
