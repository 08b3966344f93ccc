//! Converts between ranked rows and the keys of a codec. A value is looked up once, not once for each row.

use std::borrow::Cow;
use std::ops::Range;

use super::order::{NumberSet, sort_indexes};
use super::{Column, RankedRows, RowFormat};
use crate::dictionary::{Dictionary, DictionaryScratch};
use crate::{Codec, Rows, get_width};

/// The values that are interned together.
const BATCH_LENGTH: usize = 256;

fn has_columns(codec: &Codec, format: &RowFormat) -> bool {
    (codec.list_dictionaries().map(|(bits, _)| bits)).eq(format.ranked_bits.iter().cloned())
}

/// Appends the key of each of `states` to `rows`, each followed by the rest of its row.
fn encode_rows(codec: &Codec, states: Rows<&[u64]>, rows: &mut Vec<u64>) {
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
    /// Sorts `rows`, which are keys of `codec` followed by payloads. Also returns the former index of each row.
    pub fn sort_keys(codec: &Codec, rows: Rows<&[u64]>) -> (Self, Vec<u32>) {
        let format = RowFormat::new(codec, rows.stride - codec.get_column_count());
        let mut ranked = match has_columns(codec, &format) {
            true => Self::rank_keys(codec, rows, format),
            false => Self::rank_states(rows.split_batches(1).map(|it| it.words.into()), format),
        };
        let indexes = sort_indexes(Rows::new(&ranked.keys, ranked.key_length));
        ranked.select_rows(&indexes);
        (ranked, indexes)
    }

    /// Keeps the order of `batches` of states with payloads.
    fn rank_states<'a>(batches: impl Iterator<Item = Cow<'a, [u64]>>, format: RowFormat) -> Self {
        let codec = Codec::new(&[], format.word_count).derive_codec(&format.ranked_bits);
        let (mut rows, payload_length) = (Vec::new(), format.payload_length);
        for states in batches {
            let states = Rows::new(&states[..], format.word_count + payload_length);
            encode_rows(&codec, states, &mut rows);
        }
        let rows = Rows::new(&rows[..], codec.get_column_count() + payload_length);
        Self::rank_keys(&codec, rows, format)
    }

    /// Keeps the order of `rows`. `codec` has the columns of `format`.
    fn rank_keys(codec: &Codec, rows: Rows<&[u64]>, format: RowFormat) -> Self {
        let mut columns = format.list_columns();
        let mut translations = Vec::new();
        for (column, (index, part)) in columns.iter_mut().zip(codec.parts.iter().enumerate().rev())
        {
            let Some(dictionary) = &part.dictionary else {
                column.width = get_width(rows.iterate_column(index).fold(0, |bits, it| bits | it));
                translations.push((index, None));
                continue;
            };
            let ids = NumberSet::new(rows.iterate_column(index), dictionary.get_entry_count() + 1);
            let (mut values, mut sorted_values) = (Vec::new(), Vec::new());
            dictionary.append_reversed_values(&ids.list_members(), &mut values);
            let values = Rows::new(&values[..], column.get_words().len());
            let (order, mut codes) = (sort_indexes(values), vec![0_u32; values.get_row_count()]);
            (order.iter().zip(0..)).for_each(|(&index, code)| codes[index as usize] = code);
            values.gather_rows(&order, &mut sorted_values);
            column.set_values(sorted_values);
            translations.push((index, Some((ids, codes))));
        }
        let mut ranked = Self::new(format, columns, rows.get_row_count());
        // A batch stays in the cache for all its columns.
        let (key_length, mut remaining_keys) = (ranked.key_length, &mut ranked.keys[..]);
        for rows in rows.split_batches(rows.stride) {
            let keys = remaining_keys.split_off_mut(..rows.get_row_count() * key_length);
            let keys = keys.expect("every row has a key");
            for (column, (index, translation)) in ranked.columns.iter().zip(&translations) {
                let (keys, values) = (
                    Rows::new(&mut *keys, key_length),
                    rows.iterate_column(*index),
                );
                match translation {
                    None => column.insert_codes(keys, values),
                    Some((ids, codes)) => {
                        let get_code = |id| codes[ids.count_members_below(id)].into();
                        column.insert_codes(keys, values.map(get_code));
                    }
                }
            }
            if rows.stride > codec.get_column_count() {
                for row in rows.words.chunks_exact(rows.stride) {
                    ranked.payloads.extend(&row[codec.get_column_count()..]);
                }
            }
        }
        ranked
    }

    /// Writes the payload of each row in `range` to the end of a row of `rows`.
    fn write_payloads(&self, range: Range<usize>, rows: Rows<&mut [u64]>) {
        let (payloads, length) = (self.get_payloads(range), self.format.payload_length);
        for offset in 0..length {
            let targets = rows.words.chunks_exact_mut(rows.stride);
            for (row, payload) in targets.zip(payloads.chunks_exact(length)) {
                row[rows.stride - length + offset] = payload[offset];
            }
        }
    }

    fn iterate_batch_ranges(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let row_count = self.get_row_count();
        let starts = (0..row_count).step_by(BATCH_LENGTH);
        starts.map(move |start| start..row_count.min(start + BATCH_LENGTH))
    }

    /// Iterates over batches of states, each followed by `payload_length` words that end in its payload.
    fn iterate_states(&self, payload_length: usize) -> impl Iterator<Item = Cow<'_, [u64]>> {
        let stride = self.format.word_count + payload_length;
        self.iterate_batch_ranges().map(move |range| {
            let mut states = vec![0; range.len() * stride];
            self.write_states(range.clone(), Rows::new(&mut states, stride));
            self.write_payloads(range, Rows::new(&mut states, stride));
            states.into()
        })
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
        Self::rank_states(self.iterate_states(payload_length), format)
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
                let codes = column.iterate_codes(self.view_keys(range.clone()));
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
