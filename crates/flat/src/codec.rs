//! Converts states to keys and back.

use std::ops::Range;
use std::sync::Arc;

use fleetcheck_model::Field;

use crate::dictionary::{Dictionary, DictionaryScratch};
use crate::hash::{add_linear_hashes, compute_linear_hash, create_word_keys, scramble_linear_hash};
use crate::{Rows, create_mask, get_width, specialize_constant};

/// An injective map from states to keys. Keys are meaningful only to the codec that made them.
pub struct Codec {
    fields: Arc<[Field]>,
    /// Per word of a state, the number of low bits that its fields use.
    word_widths: Vec<u32>,
    word_keys: Vec<u64>,
    /// One per column of a key. Together they cover every bit of the state.
    pub(crate) parts: Vec<Part>,
}

/// Without a dictionary, the bits lie in one word and are the column.
#[derive(Clone)]
pub(crate) struct Part {
    pub bits: Range<usize>,
    pub dictionary: Option<Arc<Dictionary>>,
}

/// Splits a range of bit positions at the starts of words.
pub fn split_at_words(bits: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let words = bits.start / 64..bits.end.div_ceil(64);
    let pieces = words.map(move |word| bits.start.max(64 * word)..bits.end.min(64 * word + 64));
    pieces.filter(|piece| !piece.is_empty())
}

fn create_raw_parts(bits: Range<usize>) -> impl Iterator<Item = Part> {
    split_at_words(bits).map(|bits| Part {
        bits,
        dictionary: None,
    })
}

impl Codec {
    /// Creates the codec whose keys are the states. `fields` guide compression, but a state may use
    /// other bits too.
    pub fn new(fields: &[Field], word_count: usize) -> Self {
        let mut word_widths = vec![0; word_count];
        fields
            .iter()
            .for_each(|field| word_widths[field.word] = field.shift + field.width);
        Self {
            fields: fields.into(),
            word_widths,
            word_keys: create_word_keys(word_count),
            parts: create_raw_parts(0..64 * word_count).collect(),
        }
    }

    /// Creates a codec that interns `ranges` of bits, which are ascending, disjoint and not empty.
    /// It shares the dictionaries that `self` has for the same ranges.
    pub fn derive_codec(&self, ranges: &[Range<usize>]) -> Self {
        let (mut parts, mut end) = (Vec::new(), 0);
        for range in ranges {
            parts.extend(create_raw_parts(end..range.start));
            let existing = self
                .parts
                .iter()
                .find(|part| part.bits == *range && part.dictionary.is_some());
            parts.push(existing.cloned().unwrap_or_else(|| {
                let masks = split_at_words(range.clone())
                    .map(|bits| create_mask(bits.len() as u32) << (bits.start % 64));
                let dictionary =
                    Dictionary::new(range.start / 64, masks.collect(), &self.word_keys);
                Part {
                    bits: range.clone(),
                    dictionary: Some(Arc::new(dictionary)),
                }
            }));
            end = range.end;
        }
        parts.extend(create_raw_parts(end..64 * self.get_word_count()));
        Self {
            fields: self.fields.clone(),
            word_widths: self.word_widths.clone(),
            word_keys: self.word_keys.clone(),
            parts,
        }
    }

    pub fn get_word_count(&self) -> usize {
        self.word_widths.len()
    }

    pub fn get_column_count(&self) -> usize {
        self.parts.len()
    }

    /// Whether a key is its state.
    #[inline]
    pub fn is_identity(&self) -> bool {
        self.parts.iter().all(|part| part.dictionary.is_none())
    }

    pub(crate) fn get_fields(&self) -> &[Field] {
        &self.fields
    }

    /// Returns how many of `bits`, which lie in one word, the fields use.
    pub(crate) fn get_raw_width(&self, bits: &Range<usize>) -> u32 {
        (self.word_widths[bits.start / 64].saturating_sub(bits.start as u32 % 64))
            .min(bits.len() as u32)
    }

    /// Lists the bits and the entry count of each dictionary.
    pub fn list_dictionaries(&self) -> impl Iterator<Item = (Range<usize>, usize)> {
        (self.parts.iter()).filter_map(|part| {
            Some((
                part.bits.clone(),
                part.dictionary.as_ref()?.get_entry_count(),
            ))
        })
    }

    /// Empties the dictionaries, which invalidates all keys of the codecs that share them.
    pub fn clear_dictionaries(&self) {
        let dictionaries = self.parts.iter().filter_map(|it| it.dictionary.as_ref());
        dictionaries.for_each(|dictionary| dictionary.clear_entries());
    }

    /// Returns the bytes of the dictionaries of `codecs`, which may share some.
    pub fn sum_used_bytes<'a>(codecs: impl Iterator<Item = &'a Self>) -> usize {
        let parts = codecs.flat_map(|codec| &codec.parts);
        let mut dictionaries = Vec::from_iter(parts.filter_map(|part| part.dictionary.as_ref()));
        dictionaries.sort_by_key(|dictionary| Arc::as_ptr(dictionary));
        dictionaries.dedup_by_key(|dictionary| Arc::as_ptr(dictionary));
        dictionaries.iter().map(|it| it.get_used_bytes()).sum()
    }

    /// Returns widths that the columns are unlikely to exceed soon.
    pub fn estimate_column_widths(&self) -> impl Iterator<Item = u32> {
        self.parts.iter().map(|part| match &part.dictionary {
            Some(dictionary) => get_width(dictionary.get_entry_count() as u64 * 5 / 4),
            None => self.get_raw_width(&part.bits),
        })
    }

    /// Writes the key of each state to the start of its row, and overwrites `hashes` as
    /// [`Self::hash_keys`] does. A state is the first words of a row of `states`.
    pub fn encode_states(
        &self,
        states: Rows<&[u64]>,
        mut rows: Rows<&mut [u64]>,
        hashes: &mut Vec<u64>,
        scratch: &mut DictionaryScratch,
    ) {
        if self.is_identity() {
            rows.copy_columns(states, self.parts.len());
            return self.hash_keys(states, hashes);
        }
        hashes.clear();
        hashes.resize(states.get_row_count(), 0);
        for (column, Part { bits, dictionary }) in self.parts.iter().enumerate() {
            let targets = rows
                .words
                .chunks_exact_mut(rows.stride)
                .map(|row| &mut row[column]);
            if let Some(dictionary) = dictionary {
                dictionary.intern_values(states.words, states.stride, hashes, scratch);
                targets
                    .zip(&scratch.ids)
                    .for_each(|(target, id)| *target = (*id).into());
                continue;
            }
            let (shift, key) = (bits.start % 64, self.word_keys[bits.start / 64]);
            let mask = create_mask(bits.len() as u32) << shift;
            for ((target, word), total) in targets
                .zip(states.iterate_column(bits.start / 64))
                .zip(&mut *hashes)
            {
                *target = (word & mask) >> shift;
                *total = add_linear_hashes(
                    *total,
                    compute_linear_hash([(word & mask, key)].into_iter()),
                );
            }
        }
        hashes
            .iter_mut()
            .for_each(|hash| *hash = scramble_linear_hash(*hash));
    }

    /// Overwrites `hashes` with a hash of the state of each key. It is the same for every codec of
    /// a model, in every process.
    pub fn hash_keys(&self, keys: Rows<&[u64]>, hashes: &mut Vec<u64>) {
        hashes.resize(keys.get_row_count(), 0);
        if self.is_identity() {
            return specialize_constant!(self.parts.len(), LENGTH in 1 | 2 | 3 | 4 | 5 | 6 => {
                let word_keys = if LENGTH == 0 { &self.word_keys[..] } else { &self.word_keys[..LENGTH] };
                for (hash, key) in hashes.iter_mut().zip(keys.words.chunks_exact(keys.stride)) {
                    let terms = key[..word_keys.len()].iter().copied().zip(word_keys.iter().copied());
                    *hash = scramble_linear_hash(compute_linear_hash(terms));
                }
            });
        }
        hashes.fill(0);
        for (column, Part { bits, dictionary }) in self.parts.iter().enumerate() {
            if let Some(dictionary) = dictionary {
                dictionary.add_hashes(keys.iterate_column(column), hashes);
                continue;
            }
            let (shift, key) = (bits.start % 64, self.word_keys[bits.start / 64]);
            for (value, total) in keys.iterate_column(column).zip(&mut *hashes) {
                *total = add_linear_hashes(
                    *total,
                    compute_linear_hash([(value << shift, key)].into_iter()),
                );
            }
        }
        hashes
            .iter_mut()
            .for_each(|hash| *hash = scramble_linear_hash(*hash));
    }

    /// Writes the state of each key to the start of its row of `states`.
    pub fn decode_keys(&self, keys: Rows<&[u64]>, mut states: Rows<&mut [u64]>) {
        if self.is_identity() {
            return states.copy_columns(keys, self.parts.len());
        }
        for (column, Part { bits, dictionary }) in self.parts.iter().enumerate() {
            let values = keys.iterate_column(column);
            if let Some(dictionary) = dictionary {
                dictionary.resolve_ids(values, states.words, states.stride);
                continue;
            }
            // The parts are in order, so later ones fill the higher bits.
            let (word, shift) = (bits.start / 64, bits.start as u32 % 64);
            for (state, value) in states.words.chunks_exact_mut(states.stride).zip(values) {
                state[word] = state[word] & create_mask(shift) | value << shift;
            }
        }
    }
}
