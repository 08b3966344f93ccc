//! The bijection between keys and records.

use super::MAX_QUOTIENTED_TAIL_BYTES;
use super::records::RecordShape;
use crate::hash::{Mixer, hash_words};
use crate::{Rows, create_mask, get_width, specialize_constant};

/// A hash has at least this many bits, so that it can choose both a bucket and a tag.
const MIN_HASH_WIDTH: u32 = 16;

const MAX_PACKED_WIDTH: u32 = 64 + 8 * MAX_QUOTIENTED_TAIL_BYTES as u32;

pub struct KeyLayout {
    widths: Vec<u32>,
    shape: RecordShape,
}

impl KeyLayout {
    pub fn new(mut widths: Vec<u32>) -> Self {
        let mut width: u32 = widths.iter().sum();
        // Long keys are not worth packing if that saves no word.
        if width > MAX_PACKED_WIDTH && width.div_ceil(64) as usize == widths.len() {
            widths.fill(64);
            width = width.next_multiple_of(64);
        }
        let shape = RecordShape {
            mixer: Mixer::new(width.clamp(MIN_HASH_WIDTH, 64)),
            tail_bytes: width.saturating_sub(64).div_ceil(8) as usize,
        };
        Self { widths, shape }
    }

    pub fn get_shape(&self) -> RecordShape {
        self.shape
    }

    pub fn get_column_count(&self) -> usize {
        self.widths.len()
    }

    /// Lists the index, the first bit and the width of each column.
    fn list_columns(&self) -> impl Iterator<Item = (usize, u32, u32)> {
        self.widths
            .iter()
            .enumerate()
            .scan(0, |end, (column, &width)| {
                *end += width;
                Some((column, if width == 0 { 0 } else { *end - width }, width))
            })
    }

    /// Returns widths that hold `keys` too.
    pub fn widen_columns(&self, keys: Rows<&[u64]>, hints: impl Iterator<Item = u32>) -> Vec<u32> {
        let widen = |((column, _, width), hint): ((usize, u32, u32), u32)| {
            let bits = keys
                .iterate_column(column)
                .fold(0, |bits, value| bits | value);
            get_width(bits).max(width).max(hint)
        };
        self.list_columns().zip(hints).map(widen).collect()
    }

    /// Overwrites `records`, and returns whether every key fits the widths.
    pub fn encode_keys(&self, keys: Rows<&[u64]>, records: &mut Vec<u64>) -> bool {
        let (length, mixer) = (self.shape.get_length(), self.shape.mixer);
        records.clear();
        if length == 1 && self.widths.len() <= 5 {
            return specialize_constant!(self.widths.len(), COLUMNS in 1 | 2 | 3 | 4 | 5 => {
                self.encode_short_keys::<COLUMNS>(keys, records)
            });
        }
        records.resize(keys.get_row_count() * length, 0);
        let (mut excess, is_unpacked) = (0, self.widths.iter().all(|&width| width == 64));
        if is_unpacked {
            Rows::new(&mut records[..], length).copy_columns(keys, length);
        }
        for (column, position, width) in self.list_columns().filter(|_| !is_unpacked) {
            let (word, shift, mut bits) = (position as usize / 64, position % 64, 0);
            let values = keys.iterate_column(column);
            let values = values.inspect(|value| bits |= value);
            if shift + width <= 64 {
                for (record, value) in records.chunks_exact_mut(length).zip(values) {
                    record[word] |= value << shift;
                }
            } else {
                for (record, value) in records.chunks_exact_mut(length).zip(values) {
                    record[word] |= value << shift;
                    record[word + 1] = value >> (64 - shift);
                }
            }
            excess |= bits & !create_mask(width);
        }
        if length == 1 {
            records
                .iter_mut()
                .for_each(|head| *head = mixer.mix_value(*head));
        } else {
            for record in records.chunks_exact_mut(length) {
                record[0] = mixer.mix_value(record[0] ^ hash_words(record[1..].iter().copied()));
            }
        }
        excess == 0
    }

    /// `encode_keys` in one pass, for keys without a tail.
    fn encode_short_keys<const COLUMNS: usize>(
        &self,
        keys: Rows<&[u64]>,
        records: &mut Vec<u64>,
    ) -> bool {
        let (mut shifts, mut used_bits, mixer) = ([0; COLUMNS], [0; COLUMNS], self.shape.mixer);
        self.list_columns()
            .for_each(|(column, position, _)| shifts[column] = position);
        records.resize(keys.get_row_count(), 0);
        for (record, key) in records.iter_mut().zip(keys.words.chunks_exact(keys.stride)) {
            let mut head = 0;
            for (column, value) in key[..COLUMNS].iter().enumerate() {
                used_bits[column] |= value;
                head |= value << shifts[column];
            }
            *record = mixer.mix_value(head);
        }
        (used_bits.iter().zip(&self.widths)).all(|(&bits, &width)| get_width(bits) <= width)
    }

    /// Overwrites `keys`, and destroys `records`.
    pub fn decode_records(&self, records: &mut [u64], keys: &mut Vec<u64>) {
        let length = self.shape.get_length();
        for record in records.chunks_exact_mut(length) {
            let tail_hash = if length == 1 {
                0
            } else {
                hash_words(record[1..].iter().copied())
            };
            record[0] = self.shape.mixer.unmix_value(record[0]) ^ tail_hash;
        }
        keys.resize(records.len() / length * self.widths.len(), 0);
        for (column, position, width) in self.list_columns() {
            let (word, shift, mask) = (position as usize / 64, position % 64, create_mask(width));
            for (key, record) in keys
                .chunks_exact_mut(self.widths.len())
                .zip(records.chunks_exact(length))
            {
                let high = if shift + width > 64 {
                    record[word + 1] << (64 - shift)
                } else {
                    0
                };
                key[column] = (record[word] >> shift | high) & mask;
            }
        }
    }
}
