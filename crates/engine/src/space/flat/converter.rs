//! Converts between states and entries.
//!
//! An entry is a key followed by a *payload*, which takes no part in duplicate detection: the words
//! of a state outside its view and its origin, or else its edge-lean tag.

use std::ops::Range;
use std::sync::Arc;

use fleetcheck_flat::{Codec, DictionaryScratch, Rows, specialize_constant, unpack_rows};

use super::codecs::Codecs;
use super::projection::Projection;

#[derive(Default)]
pub struct Converter {
    projection: Option<Arc<Projection>>,
    stored_word_count: usize,
    payload_length: usize,
    /// Under a projection, whole states whose constant words are already in place.
    states: Vec<u64>,
    /// Stored states.
    pub stored: Vec<u64>,
    /// The results of `encode_states`.
    pub entries: Vec<u64>,
    pub hashes: Vec<u64>,
    scratch: DictionaryScratch,
}

impl Converter {
    pub fn new(
        projection: Option<Arc<Projection>>,
        stored_word_count: usize,
        payload_length: usize,
    ) -> Self {
        Self {
            projection,
            stored_word_count,
            payload_length,
            ..Self::default()
        }
    }

    #[inline]
    pub fn get_entry_length(&self, codec: &Codec) -> usize {
        codec.get_column_count() + self.payload_length
    }

    /// Overwrites `self.entries` and `self.hashes`. The tags and origins are 0.
    pub fn encode_states(&mut self, codec: &Codec, states: &[u64]) {
        let mut states = states;
        let length = self.get_entry_length(codec);
        if let Some(projection) = &self.projection {
            projection.project_states(states, &mut self.stored);
            states = &self.stored;
        }
        let stored = Rows::new(states, self.stored_word_count);
        self.entries.clear();
        self.entries.resize(stored.get_row_count() * length, 0);
        codec.encode_states(
            stored,
            Rows::new(&mut self.entries, length),
            &mut self.hashes,
            &mut self.scratch,
        );
        copy_columns(
            (stored, codec.get_word_count()),
            (
                Rows::new(&mut self.entries, length),
                codec.get_column_count(),
            ),
            stored.stride - codec.get_word_count(),
        );
    }

    /// Returns the stored states and the whole states of `entries`.
    pub fn decode_entries(&mut self, codec: &Codec, entries: &[u64]) -> (Rows<&[u64]>, &[u64]) {
        let (entries, stride) = (
            Rows::new(entries, self.get_entry_length(codec)),
            self.stored_word_count,
        );
        self.stored.resize(entries.get_row_count() * stride, 0);
        codec.decode_keys(entries, Rows::new(&mut self.stored, stride));
        copy_columns(
            (entries, codec.get_column_count()),
            (Rows::new(&mut self.stored, stride), codec.get_word_count()),
            stride - codec.get_word_count(),
        );
        let stored = Rows::new(&self.stored[..], stride);
        let Some(projection) = &self.projection else {
            return (stored, stored.words);
        };
        let length = stored.get_row_count() * projection.template.len();
        while self.states.len() < length {
            self.states.extend(&projection.template);
        }
        projection.embed_states(stored.words, &mut self.states);
        (stored, &self.states[..length])
    }

    /// Appends the entries in `range` of `packed`, whose first word is the index of their codec.
    pub fn unpack_entries(
        &mut self,
        codecs: &Codecs,
        packed: &[u64],
        range: Range<usize>,
        entries: &mut Vec<u64>,
    ) {
        let (codec_index, packed) = (packed[0] as usize, &packed[1..]);
        let source = codecs.get_codec(codec_index);
        let stride = self.get_entry_length(source);
        if codec_index == codecs.get_current_index() {
            return unpack_rows(packed, stride, range, entries);
        }
        let mut rows = Vec::new();
        unpack_rows(packed, stride, range, &mut rows);
        self.transcode_rows(
            [source, codecs.get_current()],
            Rows::new(&rows, stride),
            entries,
        );
    }

    /// Appends to `output` the rows of `source` in the form of `target`. They are keys followed by
    /// any number of other words.
    pub fn transcode_rows(
        &mut self,
        [source, target]: [&Codec; 2],
        rows: Rows<&[u64]>,
        output: &mut Vec<u64>,
    ) {
        let suffix_length = rows.stride - source.get_column_count();
        let (word_count, stride) = (
            source.get_word_count(),
            target.get_column_count() + suffix_length,
        );
        for rows in rows.split_batches(word_count) {
            let start = output.len();
            output.resize(start + rows.get_row_count() * stride, 0);
            let keys = Rows::new(&mut output[start..], stride);
            if target.is_identity() {
                source.decode_keys(rows, keys);
            } else if source.is_identity() {
                target.encode_states(rows, keys, &mut self.hashes, &mut self.scratch);
            } else {
                self.stored.resize(rows.get_row_count() * word_count, 0);
                source.decode_keys(rows, Rows::new(&mut self.stored, word_count));
                let states = Rows::new(&self.stored[..], word_count);
                target.encode_states(states, keys, &mut self.hashes, &mut self.scratch);
            }
            copy_columns(
                (rows, source.get_column_count()),
                (
                    Rows::new(&mut output[start..], stride),
                    target.get_column_count(),
                ),
                suffix_length,
            );
        }
    }
}

/// Copies `length` columns. Each side comes with the index of its first one.
fn copy_columns(
    (source, source_start): (Rows<&[u64]>, usize),
    (target, target_start): (Rows<&mut [u64]>, usize),
    length: usize,
) {
    if length > 2 {
        let rows = target
            .words
            .chunks_exact_mut(target.stride)
            .zip(source.words.chunks_exact(source.stride));
        return specialize_constant!(length, LENGTH in 3 | 4 | 5 | 6 | 7 | 8 => {
            let length = if LENGTH == 0 { length } else { LENGTH };
            rows.for_each(|(row, source)| row[target_start..][..length].copy_from_slice(&source[source_start..][..length]))
        });
    }
    for offset in 0..length {
        let values = source.iterate_column(source_start + offset);
        for (row, value) in target.words.chunks_exact_mut(target.stride).zip(values) {
            row[target_start + offset] = value;
        }
    }
}
