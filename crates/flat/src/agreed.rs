//! A compact form of states for the network: ids of parts, on which all members have agreed.
//!
//! The bits of a state are cut into *parts* that have few values. A state with a value that has no id
//! yet travels in the self-contained form, and its sender reports the value for the next round.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::codec::split_at_words;
use crate::dictionary::{Dictionary, DictionaryScratch};
use crate::hash::create_word_keys;
use crate::portable::MAX_WORD_COUNT;
use crate::sorted_rows::{read_sorted_rows, write_sorted_rows};
use crate::{Rows, create_mask, read_rows, write_rows};

/// The values of all parts take at most this many words, since every member receives and holds them.
const MAX_VALUE_WORDS: usize = 1 << 18;
/// A round agrees on at most this many values.
const MAX_NEW_VALUE_COUNT: usize = 4096;
/// A part ends before it has more distinct values than this share of a sample. Smaller parts need fewer
/// agreements, so the first divisor that makes batches smaller wins.
const SAMPLE_DIVISORS: [usize; 2] = [24, 12];
/// Ids are used if they take at most this share of the self-contained form of a batch.
const MAX_SIZE_RATIO: f64 = 0.9;
const TYPICAL_BATCH_LENGTH: usize = 512;
/// The ids of this many rows are looked up together, while the rows are in the first cache.
const BLOCK_LENGTH: usize = 128;
const NO_ID: u64 = 0;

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
        let mut divisors = SAMPLE_DIVISORS.into_iter();
        (divisors.find_map(|divisor| Self::cut_sample(sample, word_count, divisor)))
            .unwrap_or_default()
    }

    fn cut_sample(sample: Rows<&[u64]>, word_count: usize, divisor: usize) -> Option<Self> {
        let parts = cut_parts(sample, word_count, divisor)
            .into_iter()
            .map(|bits| {
                let mut part = Part::new(bits);
                let rows = sample.words.chunks_exact(sample.stride);
                let values = rows.map(|row| Vec::from_iter(part.select_words(row)));
                part.values = BTreeSet::from_iter(values).into_iter().flatten().collect();
                part
            });
        let agreed = Self {
            word_count,
            parts: parts.collect(),
        };
        let mut codec = WireCodec::default();
        codec.add_values(&agreed);
        let length = sample.words.len().min(TYPICAL_BATCH_LENGTH * sample.stride);
        let batch = Rows::new(&sample.words[..length], sample.stride);
        let (mut with_ids, mut without_ids) = (Vec::new(), Vec::new());
        codec.write_rows(batch, &mut with_ids, &mut NewValues::default());
        write_rows(batch, &mut without_ids);
        (with_ids.len() as f64 <= MAX_SIZE_RATIO * without_ids.len() as f64).then_some(agreed)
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
fn cut_parts(sample: Rows<&[u64]>, word_count: usize, divisor: usize) -> Vec<Range<usize>> {
    let max_class_count = (sample.get_row_count() / divisor).max(2);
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

/// One member's copy of [`AgreedParts`]. All members insert the same values in the same order, so their
/// dictionaries give the same ids.
#[derive(Default)]
pub struct WireCodec {
    /// Without values, which are in `dictionaries`.
    agreed: AgreedParts,
    /// Per part, the words of its values that have been adopted.
    adopted_lengths: Vec<usize>,
    is_full: bool,
    dictionaries: Vec<Dictionary>,
}

impl WireCodec {
    /// Adopts the values that `agreed` has gained since the last call.
    pub fn add_values(&mut self, agreed: &AgreedParts) {
        if self.dictionaries.is_empty() {
            let word_keys = create_word_keys(agreed.word_count);
            self.agreed = agreed.clone();
            for part in &mut self.agreed.parts {
                part.values = Vec::new();
                self.adopted_lengths.push(0);
                self.dictionaries.push(Dictionary::new(
                    part.first_word,
                    part.masks.clone(),
                    &word_keys,
                ));
            }
        }
        let (mut row, mut scratch) = (vec![0; agreed.word_count], DictionaryScratch::default());
        self.is_full = agreed.is_full();
        let parts = agreed.parts.iter().zip(&self.dictionaries);
        for ((part, dictionary), adopted_length) in parts.zip(&mut self.adopted_lengths) {
            let start = std::mem::replace(adopted_length, part.values.len());
            for value in part.values[start..].chunks_exact(part.masks.len()) {
                row[part.first_word..][..value.len()].copy_from_slice(value);
                dictionary.intern_values(&row, row.len(), &mut [0], &mut scratch);
            }
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        (self.dictionaries.iter().map(Dictionary::get_used_bytes)).sum()
    }

    fn get_coded_stride(&self, stride: usize) -> usize {
        self.agreed.parts.len() + stride - self.agreed.word_count
    }

    /// Appends `rows` in any order: the rows of ids, and then the other rows in the self-contained form.
    pub fn write_rows(&self, rows: Rows<&[u64]>, bytes: &mut Vec<u8>, new_values: &mut NewValues) {
        let AgreedParts { word_count, parts } = &self.agreed;
        if parts.is_empty() {
            return write_rows(rows, bytes);
        }
        let stride = self.get_coded_stride(rows.stride);
        let mut coded = vec![0; rows.get_row_count() * stride];
        let mut scratch = DictionaryScratch::default();
        let blocks = rows.words.chunks(BLOCK_LENGTH * rows.stride);
        for (block, coded) in blocks.zip(coded.chunks_mut(BLOCK_LENGTH * stride)) {
            for (index, dictionary) in self.dictionaries.iter().enumerate() {
                let hashes = &mut [0; BLOCK_LENGTH][..block.len() / rows.stride];
                dictionary.find_ids(block, rows.stride, hashes, &mut scratch);
                (coded.chunks_exact_mut(stride).zip(&scratch.ids))
                    .for_each(|(row, &id)| row[index] = id.into());
            }
        }
        let (mut others, mut length) = (Vec::new(), 0);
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
                if !self.is_full && new_values.0.len() < MAX_NEW_VALUE_COUNT {
                    (new_values.0).insert((index as u32, parts[index].select_words(row).collect()));
                }
            }
        }
        coded.truncate(length);
        write_sorted_rows(Rows::new(&coded, stride), bytes);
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
        let coded_stride = self.get_coded_stride(stride);
        let max_row_count = MAX_WORD_COUNT / stride.max(coded_stride);
        let (coded, others) = read_sorted_rows(bytes, coded_stride, max_row_count)?;
        let coded = Rows::new(&coded[..], coded_stride);
        let mut rows = vec![0; coded.get_row_count() * stride];
        for (index, dictionary) in self.dictionaries.iter().enumerate() {
            let ids = coded.words.chunks_exact(coded_stride).map(|row| row[index]);
            if ids.clone().fold(0, u64::max) > dictionary.get_entry_count() as u64 {
                return None;
            }
            dictionary.resolve_ids(ids, &mut rows, stride);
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
