//! Converts between the states that the engine stores and the rows of one thread.

use fleetcheck_model::{Exponent, add_checksums, multiply_checksums, raise_generator};

use crate::digest::{Digest, EscapeExponents, OrbitTerms};
use crate::layout::{Escape, EscapeWriter, Halt, RowLayout, ValueCodec};
use crate::planted::PlantedFault;
use crate::symmetry::Canonicalizer;
use crate::tables::RowBatch;

/// Under a symmetry, a row is the state that the search reached, and not its canonical form.
#[derive(Clone)]
pub struct Converter {
    pub layout: RowLayout,
    canonicalizer: Option<Canonicalizer>,
    /// One per row of a batch.
    permutations: Vec<u32>,
    /// Under a symmetry, the keys of the states that were decoded last, and their rows. Their checksum usually follows.
    decoded_keys: Vec<u64>,
    key_rows: Vec<u64>,
    escapes: Vec<Escape>,
    escape_writer: EscapeWriter,
    escape_exponents: EscapeExponents,
    orbit_terms: OrbitTerms,
    /// For [`Digest::rank_digest`].
    rank_exponents: EscapeExponents,
}

impl Converter {
    pub fn new(codec: &mut ValueCodec, canonicalizer: Option<Canonicalizer>) -> Self {
        let mut converter = Self {
            layout: RowLayout::new(codec),
            canonicalizer,
            permutations: Vec::new(),
            decoded_keys: Vec::new(),
            key_rows: Vec::new(),
            escapes: Vec::new(),
            escape_writer: EscapeWriter::default(),
            escape_exponents: EscapeExponents::default(),
            orbit_terms: OrbitTerms::default(),
            rank_exponents: EscapeExponents::default(),
        };
        converter.widen_rows(codec);
        converter
    }

    /// Makes room for all codes of `codec`, which invalidates all rows.
    pub fn widen_rows(&mut self, codec: &mut ValueCodec) {
        self.layout = RowLayout::new(codec);
        (self.decoded_keys, self.key_rows) = Default::default();
        if let Some(canonicalizer) = &mut self.canonicalizer {
            canonicalizer.adopt_layout(&self.layout, codec);
        }
    }

    pub fn count_bytes(&self) -> usize {
        let symmetry_bytes = self.canonicalizer.as_ref().map(Canonicalizer::count_bytes);
        self.escape_exponents.count_bytes()
            + self.rank_exponents.count_bytes()
            + self.orbit_terms.count_bytes()
            + symmetry_bytes.unwrap_or(0)
    }

    /// Overwrites `rows` with those of the concatenated `states`.
    pub fn decode_states(
        &mut self,
        codec: &mut ValueCodec,
        states: &[u64],
        rows: &mut Vec<u64>,
    ) -> Result<(), Halt> {
        let (layout, length) = (&self.layout, codec.layout.word_count);
        codec.decode_escapes(states, length, &mut self.escapes);
        layout.write_rows(states, length, &self.escapes, rows)?;
        let Some(canonicalizer) = &mut self.canonicalizer else {
            return Ok(());
        };
        let word = codec.layout.count_key_words();
        self.decoded_keys.clear();
        (states.chunks_exact(length)).for_each(|it| self.decoded_keys.extend(&it[..word]));
        self.key_rows.clone_from(rows);
        if word + 1 < length && !PlantedFault::HiddenKeyRows.is_planted() {
            for row in self.key_rows.chunks_exact_mut(layout.word_count) {
                (row.iter_mut().zip(&layout.key_mask)).for_each(|(bits, mask)| *bits &= mask);
            }
        }
        self.permutations.clear();
        (self.permutations).extend(states.chunks_exact(length).map(|state| state[word] as u32));
        (canonicalizer.permuter).permute_rows(layout, codec, &self.permutations, rows)
    }

    /// Makes `rows` canonical, and overwrites `states`. Returns the indexes of the rows that do not fit
    /// the layout.
    pub fn encode_rows(
        &mut self,
        codec: &mut ValueCodec,
        rows: &mut [u64],
        states: &mut [u64],
    ) -> Result<Vec<usize>, Halt> {
        let (layout, stride, length) = (
            &self.layout,
            self.layout.word_count,
            codec.layout.word_count,
        );
        if length > layout.state_words.len() {
            states.fill(0);
        }
        if let Some(canonicalizer) = &mut self.canonicalizer {
            canonicalizer.find_cosets(
                layout,
                codec,
                RowBatch {
                    words: rows,
                    stride,
                },
            );
            self.permutations.clear();
            let word = codec.layout.count_key_words();
            for (row, state) in states.chunks_exact_mut(length).enumerate() {
                let (permutation, _) = canonicalizer.get_permutations(row);
                state[word] = canonicalizer.permuter.maps.list[permutation].inverse as u64;
                self.permutations.push(permutation as u32);
            }
            (canonicalizer.permuter).permute_rows(layout, codec, &self.permutations, rows)?;
        }
        Ok(layout.write_states(codec, rows, &mut self.escape_writer, states))
    }

    /// Returns the exponent of each of the concatenated `keys`.
    pub fn compute_exponents(
        &mut self,
        codec: &mut ValueCodec,
        digest: &Digest,
        keys: &[u64],
    ) -> Vec<Exponent> {
        codec.find_escapes(keys, codec.layout.count_key_words(), &mut self.escapes);
        digest.compute_exponents(codec, keys, &self.escapes, &mut self.escape_exponents)
    }

    /// Returns the exponent that gives the rank of `state`, which has no hidden words.
    pub fn compute_rank_exponent(
        &mut self,
        codec: &mut ValueCodec,
        digest: &Digest,
        state: &[u64],
    ) -> Exponent {
        let Some(digest) = &digest.rank_digest else {
            return self.compute_exponents(codec, digest, state)[0];
        };
        codec.find_escapes(state, state.len(), &mut self.escapes);
        digest.compute_exponents(codec, state, &self.escapes, &mut self.rank_exponents)[0]
    }

    /// Returns the checksum of the orbits of the concatenated `keys`.
    pub fn compute_checksum(
        &mut self,
        codec: &mut ValueCodec,
        digest: &Digest,
        keys: &[u64],
    ) -> Result<u128, Halt> {
        let Some(canonicalizer) = &mut self.canonicalizer else {
            let exponents = self.compute_exponents(codec, digest, keys).into_iter();
            return Ok(exponents.map(raise_generator).fold(0, add_checksums));
        };
        let (layout, stride) = (&self.layout, self.layout.word_count);
        if self.decoded_keys == keys {
            if PlantedFault::MissingKeyRow.is_planted() {
                self.key_rows.truncate(self.key_rows.len() - stride);
            }
        } else {
            let length = codec.layout.count_key_words();
            keys.clone_into(&mut self.decoded_keys);
            codec.decode_escapes(keys, length, &mut self.escapes);
            layout.write_rows(keys, length, &self.escapes, &mut self.key_rows)?;
        }
        let batch = RowBatch {
            words: &self.key_rows,
            stride,
        };
        canonicalizer.find_cosets(layout, codec, batch);
        let order = canonicalizer.permuter.maps.list.len();
        let orbit_sizes =
            (0..batch.count_rows()).map(|row| order / canonicalizer.get_permutations(row).1);
        let checksum = (self.orbit_terms).sum_terms((layout, codec), digest, batch, orbit_sizes);
        Ok(multiply_checksums(checksum, digest.marking_share))
    }
}
