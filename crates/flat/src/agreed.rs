//! A compact form of states for the network: ids of parts, on which all members have agreed.
//!
//! The bits of a state are cut into *parts* that have few values. A state with a value that has no id
//! yet travels in the self-contained form, and its sender reports the value for the next round.

use std::collections::BTreeSet;
use std::ops::Range;

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

use crate::codec::split_at_words;
use crate::hash::hash_words;
use crate::packed_rows::validate_packed_rows;
use crate::portable::MAX_WORD_COUNT;
use crate::{
    Rows, create_mask, pack_rows, read_rows, specialize_constant, unpack_rows, write_rows,
};

/// The values of all parts take at most this many words, since every member receives and holds them.
const MAX_VALUE_WORDS: usize = 1 << 18;
/// A round agrees on at most this many values.
const MAX_NEW_VALUE_COUNT: usize = 4096;
/// A part ends before it has more distinct values than this share of a sample.
const SAMPLE_DIVISOR: usize = 24;
/// Ids are used if they take at most this share of the self-contained form of a batch.
const MAX_SIZE_RATIO: f64 = 0.9;
const TYPICAL_BATCH_LENGTH: usize = 512;
const NO_ID: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Part {
    first_word: usize,
    masks: Vec<u64>,
    /// By id, one word per mask.
    values: Vec<u64>,
}

impl Part {
    fn new(bits: Range<usize>) -> Self {
        let get_mask = |bits: Range<usize>| create_mask(bits.len() as u32) << (bits.start % 64);
        Self {
            first_word: bits.start / 64,
            masks: split_at_words(bits).map(get_mask).collect(),
            values: Vec::new(),
        }
    }

    #[inline(always)]
    fn select_words<'a>(&'a self, row: &'a [u64]) -> impl Iterator<Item = u64> + 'a {
        (row[self.first_word..].iter().zip(&self.masks)).map(|(word, mask)| word & mask)
    }

    #[inline(always)]
    fn get_value(&self, id: u32) -> &[u64] {
        &self.values[id as usize * self.masks.len()..][..self.masks.len()]
    }

    /// Writes the id of the value of each of `rows`, or `NO_ID`.
    fn find_ids<'a>(
        &self,
        ids: &HashTable<u32>,
        rows: Rows<&[u64]>,
        targets: impl Iterator<Item = &'a mut u64>,
    ) {
        specialize_constant!(self.masks.len(), LENGTH in 1 | 2 | 3 | 4 | 5 | 6 => {
            let length = if LENGTH == 0 { self.masks.len() } else { LENGTH };
            let masks = &self.masks[..length];
            for (row, target) in rows.words.chunks_exact(rows.stride).zip(targets) {
                let words = &row[self.first_word..][..length];
                let get_word = |index: usize| words[index] & masks[index];
                let is_equal = |&id: &u32| {
                    let value = &self.values[id as usize * length..][..length];
                    (0..length).fold(0, |bits, index| bits | value[index] ^ get_word(index)) == 0
                };
                let id = ids.find(hash_value((0..length).map(get_word)), is_equal);
                *target = id.map_or(NO_ID, |&id| id.into());
            }
        });
    }

    /// Adds the value of each of `ids` to its row. Returns `None` if an id has none.
    fn resolve_ids(&self, ids: impl Iterator<Item = u64>, rows: Rows<&mut [u64]>) -> Option<()> {
        let value_count = self.count_values() as u64;
        specialize_constant!(self.masks.len(), LENGTH in 1 | 2 | 3 | 4 | 5 | 6 => {
            let length = if LENGTH == 0 { self.masks.len() } else { LENGTH };
            for (row, id) in rows.words.chunks_exact_mut(rows.stride).zip(ids) {
                let value = (id < value_count).then(|| &self.values[id as usize * length..][..length])?;
                let words = &mut row[self.first_word..][..length];
                (0..length).for_each(|index| words[index] |= value[index]);
            }
        });
        Some(())
    }

    fn count_values(&self) -> usize {
        self.values.len() / self.masks.len()
    }
}

/// The parts and their values. It only grows, so an id keeps its meaning. The default has no parts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgreedParts {
    /// The words of a row that the parts cover. Further words travel as they are.
    word_count: usize,
    parts: Vec<Part>,
}

/// Values without an id, each with the index of its part. Only the least ones are kept.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NewValues(BTreeSet<(u32, Vec<u64>)>);

impl NewValues {
    /// Whether there were probably more values than a round agrees on.
    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_NEW_VALUE_COUNT
    }

    pub fn merge(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
        while self.0.len() > MAX_NEW_VALUE_COUNT {
            self.0.pop_last();
        }
    }
}

impl AgreedParts {
    /// Cuts the first `word_count` words of `sample` into parts, which get the values of the sample.
    /// Returns no parts if the self-contained form is about as small.
    pub fn from_sample(sample: Rows<&[u64]>, word_count: usize) -> Self {
        let parts = cut_parts(sample, word_count).into_iter().map(|bits| {
            let mut part = Part::new(bits);
            let rows = sample.words.chunks_exact(sample.stride);
            let values = rows.map(|row| Vec::from_iter(part.select_words(row)));
            part.values = BTreeSet::from_iter(values).into_iter().flatten().collect();
            part
        });
        let mut codec = WireCodec::default();
        codec.add_values(&Self {
            word_count,
            parts: parts.collect(),
        });
        let length = sample.words.len().min(TYPICAL_BATCH_LENGTH * sample.stride);
        let batch = Rows::new(&sample.words[..length], sample.stride);
        let (mut with_ids, mut without_ids) = (Vec::new(), Vec::new());
        codec.write_rows(batch, &mut with_ids, &mut NewValues::default());
        write_rows(batch, &mut without_ids);
        match with_ids.len() as f64 <= MAX_SIZE_RATIO * without_ids.len() as f64 {
            true => codec.agreed,
            false => Self::default(),
        }
    }

    /// Gives ids to `new_values`, as far as there is room.
    pub fn add_values(&mut self, new_values: NewValues) {
        let mut word_count = self.count_value_words();
        for (index, value) in new_values.0 {
            if let Some(part) = self.parts.get_mut(index as usize)
                && value.len() == part.masks.len()
                && word_count < MAX_VALUE_WORDS
            {
                word_count += value.len();
                part.values.extend(value);
            }
        }
    }

    /// Whether new values get no ids.
    pub fn is_full(&self) -> bool {
        self.count_value_words() >= MAX_VALUE_WORDS
    }

    fn count_value_words(&self) -> usize {
        self.parts.iter().map(|part| part.values.len()).sum()
    }

    pub fn list_value_counts(&self) -> Vec<usize> {
        self.parts.iter().map(Part::count_values).collect()
    }
}

/// Returns consecutive ranges of bits, each as long as its distinct values in `sample` allow.
fn cut_parts(sample: Rows<&[u64]>, word_count: usize) -> Vec<Range<usize>> {
    let max_class_count = (sample.get_row_count() / SAMPLE_DIVISOR).max(2);
    // Rows have the same class if they agree in the bits of the open part.
    let (mut classes, mut class_count) = (vec![0; sample.get_row_count()], 1);
    let (mut parts, mut start, mut refined) = (Vec::new(), 0, Vec::new());
    for word in 0..word_count {
        let column = Vec::from_iter(sample.iterate_column(word));
        let varying_bits = (column.iter()).fold(0, |bits, value| bits | value ^ column[0]);
        for shift in fleetcheck_model::iterate_bits(varying_bits) {
            refined.clear();
            refined.resize(2 * class_count, usize::MAX);
            class_count = 0;
            for (class, value) in classes.iter_mut().zip(&column) {
                let refined = &mut refined[2 * *class + (value >> shift & 1) as usize];
                if *refined == usize::MAX {
                    (*refined, class_count) = (class_count, class_count + 1);
                }
                *class = *refined;
            }
            if class_count > max_class_count {
                parts.push(start..64 * word + shift);
                (start, class_count) = (64 * word + shift, 2);
                (classes.iter_mut().zip(&column))
                    .for_each(|(class, value)| *class = (value >> shift & 1) as usize);
            }
        }
    }
    parts.push(start..64 * word_count);
    parts
}

/// One member's copy of [`AgreedParts`], with an index from values to ids.
#[derive(Default)]
pub struct WireCodec {
    agreed: AgreedParts,
    ids: Vec<HashTable<u32>>,
}

impl WireCodec {
    /// Adopts the values that `agreed` has gained since the last call.
    pub fn add_values(&mut self, agreed: &AgreedParts) {
        if self.ids.is_empty() {
            self.agreed = agreed.clone();
            self.ids.resize_with(agreed.parts.len(), HashTable::new);
        }
        let parts = self.agreed.parts.iter_mut().zip(&mut self.ids);
        for ((part, ids), source) in parts.zip(&agreed.parts) {
            part.values.extend(&source.values[part.values.len()..]);
            let hash_value = |&id: &u32| hash_value(part.get_value(id).iter().copied());
            for id in ids.len() as u32..part.count_values() as u32 {
                ids.insert_unique(hash_value(&id), id, hash_value);
            }
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        let index_bytes: usize = self.ids.iter().map(HashTable::allocation_size).sum();
        index_bytes + 8 * self.agreed.count_value_words()
    }

    fn get_coded_stride(&self, stride: usize) -> usize {
        self.agreed.parts.len() + stride - self.agreed.word_count
    }

    /// Appends `rows` in any order: the word count of the packed rows of ids, those rows, and the other
    /// rows in the self-contained form.
    pub fn write_rows(&self, rows: Rows<&[u64]>, bytes: &mut Vec<u8>, new_values: &mut NewValues) {
        let AgreedParts { word_count, parts } = &self.agreed;
        if parts.is_empty() {
            return write_rows(rows, bytes);
        }
        let stride = self.get_coded_stride(rows.stride);
        let mut coded = vec![0; rows.get_row_count() * stride];
        for (index, (part, ids)) in parts.iter().zip(&self.ids).enumerate() {
            let targets = coded.chunks_exact_mut(stride).map(|row| &mut row[index]);
            part.find_ids(ids, rows, targets);
        }
        let (mut others, mut length) = (Vec::new(), 0);
        let is_full = self.agreed.is_full();
        for (position, row) in rows.words.chunks_exact(rows.stride).enumerate() {
            let coded_row = &mut coded[position * stride..][..stride];
            let Some(index) = coded_row[..parts.len()].iter().position(|&id| id == NO_ID) else {
                (coded_row[parts.len()..].iter_mut().zip(&row[*word_count..]))
                    .for_each(|(target, word)| *target = *word);
                if length < position * stride {
                    coded.copy_within(position * stride..(position + 1) * stride, length);
                }
                length += stride;
                continue;
            };
            others.extend(row);
            for index in (index..parts.len()).filter(|&index| coded_row[index] == NO_ID) {
                if !is_full && new_values.0.len() < MAX_NEW_VALUE_COUNT {
                    (new_values.0).insert((index as u32, parts[index].select_words(row).collect()));
                }
            }
        }
        coded.truncate(length);
        let packed = pack_rows(&[], Rows::new(&coded, stride));
        bytes.extend((packed.len() as u32).to_le_bytes());
        bytes.extend(bytemuck::cast_slice(&packed));
        if !others.is_empty() {
            write_rows(Rows::new(&others, rows.stride), bytes);
        }
    }

    /// The inverse of [`Self::write_rows`]. Returns `None` if `bytes` is malformed.
    pub fn read_rows(&self, bytes: &[u8], stride: usize) -> Option<Vec<u64>> {
        let AgreedParts { word_count, parts } = &self.agreed;
        if parts.is_empty() {
            return read_rows(bytes, stride);
        }
        let (length, bytes) = bytes.split_first_chunk()?;
        let (packed, others) = bytes.split_at_checked(8 * u32::from_le_bytes(*length) as usize)?;
        let packed: Vec<u64> = bytemuck::pod_collect_to_vec(packed);
        let (coded_stride, mut coded) = (self.get_coded_stride(stride), Vec::new());
        let max_row_count = MAX_WORD_COUNT / stride.max(coded_stride);
        let row_count = validate_packed_rows(&packed, coded_stride, max_row_count)?;
        unpack_rows(&packed, coded_stride, 0..row_count, &mut coded);
        let mut rows = vec![0; row_count * stride];
        let coded = Rows::new(&coded[..], coded_stride);
        for (index, part) in parts.iter().enumerate() {
            part.resolve_ids(coded.iterate_column(index), Rows::new(&mut rows, stride))?;
        }
        for offset in 0..stride - word_count {
            (rows
                .chunks_exact_mut(stride)
                .zip(coded.iterate_column(parts.len() + offset)))
            .for_each(|(row, word)| row[word_count + offset] = word);
        }
        if !others.is_empty() {
            rows.extend(read_rows(others, stride)?);
        }
        Some(rows)
    }
}

/// The table takes its bucket from the low bits, which `hash_words` mixes least.
#[inline(always)]
fn hash_value(words: impl Iterator<Item = u64>) -> u64 {
    hash_words(words).rotate_left(26)
}
