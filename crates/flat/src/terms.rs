//! Computes the checksum of a set of states from their keys.

use fleetcheck_model::{add_checksums, multiply_checksums};

use crate::{Codec, Rows, create_mask};

/// A column without a dictionary has one table per this many bits.
const PIECE_WIDTH: u32 = 12;
/// With more tables than this plus one per word, it is faster to decode the states.
const MAX_TABLE_COUNT: usize = 6;
/// A table of a piece takes up to 64 KiB, so further words allow no more tables.
const MAX_COUNTED_WORDS: usize = 128;

/// A thread caches the terms of at most about this many dictionary entries.
const MAX_CACHED_COUNT: usize = 1 << 15;

/// The term of a state is the product of one cached factor per dictionary, and one tabulated factor per
/// piece of the other columns. That needs a checksum in which each bit has its own factor: one without symmetry.
pub struct TermTables {
    tables: Vec<TermTable>,
}

/// Per dictionary of one codec, a direct-mapped cache of ids with their terms.
#[derive(Default)]
pub struct TermCache(Vec<Vec<(u64, u128)>>);

struct TermTable {
    column: usize,
    shift: u32,
    mask: u64,
    terms: Vec<u128>,
}

impl TermTable {
    fn iterate_factors(&self, keys: Rows<&[u64]>) -> impl Iterator<Item = u128> {
        let (terms, column, shift, mask) = (&self.terms[..], self.column, self.shift, self.mask);
        (keys.words.chunks_exact(keys.stride))
            .map(move |key| terms[(key[column] >> shift & mask) as usize])
    }
}

impl TermTables {
    /// Tabulates the columns without a dictionary. Returns `None` if tables would not pay.
    pub fn new(codec: &Codec, mut compute_term: impl FnMut(&[u64]) -> u128) -> Option<Self> {
        let widths: Vec<_> = codec.estimate_column_widths().collect();
        let counts = codec
            .parts
            .iter()
            .zip(&widths)
            .map(|(part, width)| match part.dictionary {
                Some(_) => 1,
                None => width.div_ceil(PIECE_WIDTH) as usize,
            });
        if !(1..=MAX_TABLE_COUNT + codec.get_word_count().min(MAX_COUNTED_WORDS))
            .contains(&counts.sum())
        {
            return None;
        }
        let mut tables = Vec::new();
        for (column, (part, width)) in codec.parts.iter().zip(widths).enumerate() {
            let mut state = vec![0; codec.get_word_count()];
            if part.dictionary.is_some() {
                continue;
            }
            for shift in (0..width).step_by(PIECE_WIDTH as usize) {
                let mask = create_mask(PIECE_WIDTH.min(width - shift));
                let mut terms = Vec::new();
                for value in 0..=mask {
                    let lowest_bit = value & value.wrapping_neg();
                    state[part.bits.start / 64] = value << shift << (part.bits.start % 64);
                    terms.push(match value == lowest_bit {
                        true => compute_term(&state),
                        false => multiply_checksums(
                            terms[lowest_bit as usize],
                            terms[(value - lowest_bit) as usize],
                        ),
                    });
                }
                tables.push(TermTable {
                    column,
                    shift,
                    mask,
                    terms,
                });
            }
        }
        Some(Self { tables })
    }

    /// Returns the checksum of the states of `keys`. All calls with `cache` must have the same `codec`.
    pub fn compute_checksum(
        &self,
        (codec, cache): (&Codec, &mut TermCache),
        keys: Rows<&[u64]>,
        mut compute_term: impl FnMut(&[u64]) -> u128,
    ) -> u128 {
        // Column by column, consecutive multiplications are independent.
        let mut terms = Vec::new();
        for table in &self.tables {
            multiply_terms(&mut terms, table.iterate_factors(keys));
        }
        let parts = codec.parts.iter().enumerate();
        let dictionaries =
            parts.filter_map(|(column, part)| Some((column, part.dictionary.as_ref()?)));
        cache.0.resize(dictionaries.clone().count(), Vec::new());
        let max_length = (MAX_CACHED_COUNT / cache.0.len().max(1)).next_power_of_two();
        for ((column, dictionary), slots) in dictionaries.zip(&mut cache.0) {
            let length = (dictionary.get_entry_count() + 1)
                .next_power_of_two()
                .min(max_length);
            if slots.len() < length {
                *slots = vec![(u64::MAX, 0); length];
            }
            let (mask, mut state) = (slots.len() - 1, Vec::new());
            let factors = keys.iterate_column(column).map(|id| {
                let slot = &mut slots[id as usize & mask];
                if slot.0 != id {
                    state.clear();
                    state.resize(codec.get_word_count(), 0);
                    dictionary.resolve_ids([id].into_iter(), &mut state, codec.get_word_count());
                    *slot = (id, compute_term(&state));
                }
                slot.1
            });
            multiply_terms(&mut terms, factors);
        }
        terms.into_iter().fold(0, add_checksums)
    }
}

/// Multiplies each of `terms` by its factor. Empty `terms` become the factors.
fn multiply_terms(terms: &mut Vec<u128>, factors: impl Iterator<Item = u128>) {
    if terms.is_empty() {
        return terms.extend(factors);
    }
    for (term, factor) in terms.iter_mut().zip(factors) {
        *term = multiply_checksums(*term, factor);
    }
}
