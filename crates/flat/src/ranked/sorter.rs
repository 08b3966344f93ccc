//! Turns the keys of a codec into ranked rows. A value is looked up once, not once for each row.

use super::conversion::{encode_rows, has_columns};
use super::order::{rank_values, sort_rows};
use super::{Column, RankedRows, RowFormat};
use crate::dictionary::Dictionary;
use crate::{Codec, Rows, get_width};

/// One column of the keys of all rows.
enum KeyColumn {
    Raw(Vec<u64>),
    Ids(Vec<u32>),
}

/// Gives `column` the values of `ids` in `dictionary`. Replaces each id by a number, and returns the code of each number.
fn rank_ids(column: &mut Column, dictionary: &Dictionary, ids: &mut [u32]) -> Vec<u32> {
    // A hash table of ids and their numbers. Ids are dense and not 0, so those of a small dictionary never collide.
    let slot_count = (dictionary.get_entry_count() + 1).min(2 * ids.len());
    let mut slots = vec![(0_u32, 0_u32); slot_count.next_power_of_two()];
    let (mask, mut distinct_ids) = (slots.len() - 1, Vec::new());
    let step = (mask as f64 * 0.618) as usize | 1;
    for id in ids {
        let mut index = *id as usize & mask;
        while slots[index].0 != *id {
            if slots[index].0 == 0 {
                slots[index] = (*id, distinct_ids.len() as u32);
                distinct_ids.push(*id);
            } else {
                index = (index + step) & mask;
            }
        }
        *id = slots[index].1;
    }
    drop(slots);
    let mut values = Vec::new();
    dictionary.append_reversed_values(&distinct_ids, &mut values);
    let (values, codes) = rank_values(Rows::new(&values, column.get_words().len()), false);
    column.set_values(values);
    codes
}

/// Collects batches of rows by column, so that they need not be in memory at once.
pub struct RowSorter<'a> {
    codec: &'a Codec,
    /// Has the columns of `format`, if `codec` does not. The keys of `codec` are then the states.
    converted_codec: Option<Codec>,
    format: RowFormat,
    columns: Vec<KeyColumn>,
    payloads: Vec<Vec<u64>>,
    row_count: usize,
}

impl<'a> RowSorter<'a> {
    /// The rows will be keys of `codec`, each followed by `payload_length` words. There is room for `capacity` rows.
    pub fn new(codec: &'a Codec, payload_length: usize, capacity: usize) -> Self {
        Self::with_format(codec, RowFormat::new(codec, payload_length), capacity)
    }

    /// `codec` has the columns of `format`, or no dictionary.
    pub(super) fn with_format(codec: &'a Codec, format: RowFormat, capacity: usize) -> Self {
        let converted_codec =
            (!has_columns(codec, &format)).then(|| codec.derive_codec(&format.ranked_bits));
        let parts = converted_codec.as_ref().unwrap_or(codec).parts.iter();
        let columns = Vec::from_iter(parts.map(|part| match part.dictionary {
            Some(_) => KeyColumn::Ids(Vec::with_capacity(capacity)),
            None => KeyColumn::Raw(Vec::with_capacity(capacity)),
        }));
        let payloads = (0..format.payload_length).map(|_| Vec::with_capacity(capacity));
        Self {
            codec,
            converted_codec,
            payloads: payloads.collect(),
            format,
            columns,
            row_count: 0,
        }
    }

    pub fn append_rows(&mut self, rows: &[u64]) {
        let (payload_length, mut converted) = (self.payloads.len(), Vec::new());
        let rows = Rows::new(rows, self.codec.get_column_count() + payload_length);
        self.row_count += rows.get_row_count();
        for mut rows in rows.split_batches(rows.stride) {
            if let Some(codec) = &self.converted_codec {
                converted.clear();
                encode_rows(codec, rows, &mut converted);
                rows = Rows::new(&converted[..], codec.get_column_count() + payload_length);
            }
            for (index, column) in self.columns.iter_mut().enumerate() {
                match column {
                    KeyColumn::Raw(words) => words.extend(rows.iterate_column(index)),
                    KeyColumn::Ids(ids) => {
                        ids.extend(rows.iterate_column(index).map(|id| id as u32))
                    }
                }
            }
            for (words, index) in self.payloads.iter_mut().zip(self.columns.len()..) {
                words.extend(rows.iterate_column(index));
            }
        }
    }

    /// Returns the rows in the order in which they were appended.
    pub(super) fn into_ranked_rows(mut self) -> RankedRows {
        let (mut columns, mut translations) = (self.format.list_columns(), Vec::new());
        let parts = &self.converted_codec.as_ref().unwrap_or(self.codec).parts;
        let sources = self.columns.iter_mut().zip(parts).rev();
        for (column, (source, part)) in columns.iter_mut().zip(sources) {
            translations.push(match (source, &part.dictionary) {
                (KeyColumn::Ids(ids), Some(dictionary)) => rank_ids(column, dictionary, ids),
                (KeyColumn::Raw(words), _) => {
                    column.width = get_width(words.iter().fold(0, |bits, word| bits | word));
                    Vec::new()
                }
                (KeyColumn::Ids(_), None) => unreachable!("ids have a dictionary"),
            });
        }
        let mut rows = RankedRows::new(self.format, columns, self.row_count);
        let sources = self.columns.into_iter().rev().zip(translations);
        for (column, (source, codes)) in rows.columns.iter().zip(sources) {
            match source {
                KeyColumn::Raw(words) => column.insert_codes(&mut rows.keys, 0, words.into_iter()),
                KeyColumn::Ids(numbers) => {
                    let codes = numbers.iter().map(|&number| codes[number as usize].into());
                    column.insert_codes(&mut rows.keys, 0, codes);
                }
            }
        }
        rows.payloads = self.payloads;
        rows
    }

    /// Returns one row of each state, in ascending order: that whose last `rank_length` words are least. Also returns
    /// how many rows each stands for.
    pub fn sort_distinct_rows(self, rank_length: usize) -> (RankedRows, Vec<u32>) {
        let mut rows = self.into_ranked_rows();
        let is_repeated = rows.remove_duplicates(rank_length, false);
        let (mut counts, mut end) = (vec![0; rows.get_row_count()], 0);
        for is_repeated in is_repeated {
            end += usize::from(!is_repeated);
            counts[end - 1] += 1;
        }
        (rows, counts)
    }
}

impl RankedRows {
    /// Sorts `rows`, which are keys of `codec` followed by payloads. Also returns the former index of each row.
    pub fn sort_keys(codec: &Codec, rows: Rows<&[u64]>) -> (Self, Vec<u32>) {
        let payload_length = rows.stride - codec.get_column_count();
        let mut sorter = RowSorter::new(codec, payload_length, rows.get_row_count());
        sorter.append_rows(rows.words);
        let mut ranked = sorter.into_ranked_rows();
        let (widths, row_count) = (ranked.list_key_widths(), ranked.get_row_count());
        let indexes = sort_rows(&ranked.keys, &widths, row_count, false).indexes;
        ranked.select_rows(&indexes);
        (ranked, indexes)
    }
}
