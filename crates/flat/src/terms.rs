//! Computes the checksum of a set of states from their keys.

use fleetcheck_model::{add_checksums, multiply_checksums};

use crate::{Codec, Rows, create_mask};

/// A column without a dictionary has one table per this many bits.
const PIECE_WIDTH: u32 = 12;
/// With more tables than this plus one per word, it is faster to decode the states.
const MAX_TABLE_COUNT: usize = 6;
/// A table of a piece takes up to 64 KiB, so further words allow no more tables.
const MAX_COUNTED_WORDS: usize = 128;

/// The term of a state is the product of one tabulated factor per dictionary, and per piece of the
/// other columns. That needs a checksum in which each bit has its own factor: one without symmetry.
pub struct TermTables {
    tables: Vec<TermTable>,
    /// Per column, a bound on the values that the tables cover.
    max_values: Vec<u64>,
}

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
    /// Tabulates the current entries of the dictionaries. Returns `None` if tables would not pay.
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
        let (mut tables, mut max_values) = (Vec::new(), Vec::new());
        for (column, (part, width)) in codec.parts.iter().zip(widths).enumerate() {
            let mut state = vec![0; codec.get_word_count()];
            if let Some(dictionary) = &part.dictionary {
                let max_id = dictionary.get_entry_count() as u64;
                let terms = (0..=max_id).map(|id| {
                    dictionary.resolve_ids([id].into_iter(), &mut state, codec.get_word_count());
                    compute_term(&state)
                });
                tables.push(TermTable {
                    column,
                    shift: 0,
                    mask: u64::MAX,
                    terms: terms.collect(),
                });
                max_values.push(max_id);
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
            max_values.push(create_mask(width));
        }
        Some(Self { tables, max_values })
    }

    /// Returns the checksum of the states of `keys`, or `None` if the tables do not cover a key.
    pub fn compute_checksum(&self, keys: Rows<&[u64]>) -> Option<u128> {
        let is_covered =
            |(column, max): (usize, &u64)| keys.iterate_column(column).all(|value| value <= *max);
        if !self.max_values.iter().enumerate().all(is_covered) {
            return None;
        }
        // Table by table, consecutive multiplications are independent.
        let mut terms = Vec::from_iter(self.tables[0].iterate_factors(keys));
        for table in &self.tables[1..] {
            for (term, factor) in terms.iter_mut().zip(table.iterate_factors(keys)) {
                *term = multiply_checksums(*term, factor);
            }
        }
        Some(terms.into_iter().fold(0, add_checksums))
    }
}
