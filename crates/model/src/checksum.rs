//! The checksum of a set of states, which factors over any split of the state.
//!
//! Every bit of a state has a random key in the field of integers modulo 2^61 - 1. The *term* of a
//! state is the product of the keys of its set bits, and the checksum of a set is the sum of its
//! terms. Distinct states are distinct monomials of degree at most the state's width `n`, so two
//! different sets collide with a probability of at most `n / 2^44` in each of two lanes.
//!
//! A key is a power of one generator, so a term is one addition per byte and one exponentiation.
//! A field whose codes stand for arbitrary values has one key per code instead.

use std::sync::{Arc, LazyLock};

use crate::{Field, FieldValues, ScalarsetLayout};

const MODULUS: u64 = (1 << 61) - 1;
/// A primitive root of `MODULUS`.
const GENERATOR: u64 = 37;
/// The width of a key's exponent. The sum over the bits of a state stays below 2^63.
const EXPONENT_BITS: u32 = 44;

/// One signed value for each lane, in two's complement.
pub type Exponent = [u64; 2];

/// Entry `[i][b]` is `GENERATOR` to the power of `b << 8 * i`.
static POWERS: LazyLock<[[u64; 256]; 8]> = LazyLock::new(|| {
    let mut base = GENERATOR;
    std::array::from_fn(|_| {
        let mut power = 1;
        let row = std::array::from_fn(|_| {
            let next = multiply_elements(power, base);
            std::mem::replace(&mut power, next)
        });
        base = power;
        row
    })
});

/// An exponent of small magnitude has four digits of this width, and a signed rest. Their tables fit the first cache.
const DIGIT_BITS: u32 = 10;
const REST_BIAS: i64 = 1 << (DIGIT_BITS - 1);
/// The sum of this many unreduced terms fits 128 bits.
const MAX_UNREDUCED_TERM_COUNT: usize = 8;

/// The powers of `GENERATOR` for the values of each digit, and for the rest plus `REST_BIAS`. The tables with an even
/// index hold first operands of [`multiply_unreduced`].
static DIGIT_POWERS: LazyLock<[[u64; 1 << DIGIT_BITS]; 5]> = LazyLock::new(|| {
    std::array::from_fn(|digit| {
        let first = if digit == 4 { -REST_BIAS } else { 0 };
        let [mut power, factor] = [first, 1]
            .map(|it| raise_generator([(it << (digit as u32 * DIGIT_BITS)) as u64; 2]) as u64);
        std::array::from_fn(|_| {
            let next = multiply_elements(power, factor);
            std::mem::replace(&mut power, next) << if digit % 2 == 0 { 3 } else { 0 }
        })
    })
});

/// The byte tables of a word take 32 KiB, so a wide state has them only for its first words.
const MAX_TABULATED_WORD_COUNT: usize = 128;

/// Computes the terms of the states of one model.
pub struct StateChecksum {
    /// Per byte of the first words, the exponent of each of its values.
    byte_exponents: Vec<[Exponent; 256]>,
    /// The exponent of each bit of the other words.
    bit_exponents: Vec<Exponent>,
    /// The fields that hold permuted values. They count only as defined or undefined.
    scalarset_fields: Vec<(Field, Exponent)>,
    /// The fields that have one key per code, unless they lie within a byte: the word, the shift, the
    /// mask and the keys.
    coded_fields: Vec<(usize, u32, u64, Arc<[Exponent]>)>,
}

impl StateChecksum {
    /// With `scalarsets`, all states of an orbit have the same term.
    pub fn new(fields: &[Field], scalarsets: Option<&ScalarsetLayout>) -> Self {
        let word_count = fields.last().map_or(1, |last| last.word + 1);
        let mut bit_exponents = vec![[0; 2]; 64 * word_count];
        let (mut scalarset_fields, mut coded_fields) = (Vec::new(), Vec::new());
        for (index, field) in fields.iter().enumerate() {
            let orbit = scalarsets.map_or(index, |layout| layout.get_field_orbit(index));
            let mut random = fastrand::Rng::with_seed(orbit as u64);
            let mut draw_exponent = || [0; 2].map(|_| random.u64(..) >> (64 - EXPONENT_BITS));
            let first_bit = 64 * field.word + field.shift as usize;
            if let Some(exponents) = &field.code_exponents {
                match exponents[..] {
                    [_, exponent] if field.width == 1 => bit_exponents[first_bit] = exponent,
                    [] => {}
                    _ => coded_fields.push((
                        field.word,
                        field.shift,
                        u64::MAX >> (64 - field.width),
                        Arc::clone(exponents),
                    )),
                }
            } else if scalarsets
                .is_some_and(|layout| layout.field_values[index] != FieldValues::None)
            {
                scalarset_fields.push((field.clone(), draw_exponent()));
            } else {
                bit_exponents[first_bit..][..field.width as usize].fill_with(draw_exponent);
            }
        }
        let create_table = |bits: &[Exponent]| {
            let mut table = [[0; 2]; 256];
            for byte in 1..256_usize {
                let lowest = bits[byte.trailing_zeros() as usize];
                table[byte] = add_exponents(table[byte & (byte - 1)], lowest);
            }
            table
        };
        let tabulated_word_count = word_count.min(MAX_TABULATED_WORD_COUNT);
        let untabulated_exponents = bit_exponents.split_off(64 * tabulated_word_count);
        let mut byte_exponents = Vec::from_iter(bit_exponents.chunks(8).map(create_table));
        coded_fields.retain(|(word, shift, mask, keys)| {
            if *word >= tabulated_word_count || mask << (shift % 8) >= 256 || keys[0] != [0; 2] {
                return true;
            }
            let table = &mut byte_exponents[8 * word + *shift as usize / 8];
            for (exponent, byte) in table.iter_mut().zip(0..) {
                let key = keys.get((byte >> (shift % 8) & mask) as usize);
                *exponent = add_exponents(*exponent, key.copied().unwrap_or_default());
            }
            false
        });
        Self {
            byte_exponents,
            bit_exponents: untabulated_exponents,
            scalarset_fields,
            coded_fields,
        }
    }

    /// Returns the term of `state`. The term of the union of two states without a common field is
    /// the product of their terms.
    #[inline]
    pub fn compute_term(&self, state: &[u64]) -> u128 {
        raise_generator(self.compute_exponent(state))
    }

    /// Returns the logarithm of the term of `state`.
    #[inline]
    pub fn compute_exponent(&self, state: &[u64]) -> Exponent {
        let mut exponent = [0; 2];
        for (word, tables) in state.iter().zip(self.byte_exponents.as_chunks::<8>().0) {
            if *word != 0 {
                for (byte, table) in word.to_le_bytes().into_iter().zip(tables) {
                    exponent = add_exponents(exponent, table[usize::from(byte)]);
                }
            }
        }
        let other_words = state.iter().skip(MAX_TABULATED_WORD_COUNT);
        for (&word, exponents) in other_words.zip(self.bit_exponents.as_chunks::<64>().0) {
            for bit in crate::iterate_bits(word) {
                exponent = add_exponents(exponent, exponents[bit]);
            }
        }
        for (field, key) in &self.scalarset_fields {
            if field.get_code(state) != 0 {
                exponent = add_exponents(exponent, *key);
            }
        }
        for (word, shift, mask, keys) in &self.coded_fields {
            let key = keys.get((state[*word] >> shift & mask) as usize);
            exponent = add_exponents(exponent, key.copied().unwrap_or_default());
        }
        exponent
    }
}

/// Returns the *rank* of the state with `exponent`. The ranks of states without a common field add.
pub fn convert_to_rank(exponent: Exponent) -> i64 {
    (exponent[0] as i64).wrapping_neg()
}

/// Returns the term with the logarithm `exponent`.
#[inline]
pub fn raise_generator(exponent: Exponent) -> u128 {
    let powers = &*POWERS;
    pack_lanes(exponent.map(|exponent| {
        // The order of the generator makes a negative exponent positive.
        let bytes = exponent
            .wrapping_add((exponent >> 63) * (MODULUS - 1))
            .to_le_bytes();
        let multiply_pair = |index: usize| {
            let [low, high] = [index, index + 1].map(|i| powers[i][usize::from(bytes[i])]);
            multiply_elements(low, high)
        };
        multiply_elements(
            multiply_elements(multiply_pair(0), multiply_pair(2)),
            multiply_elements(multiply_pair(4), multiply_pair(6)),
        )
    }))
}

/// Returns the sum of the terms with the logarithms `exponents`. Each takes 4 multiplications instead of 7, and no
/// reduction, if its magnitude is below 2^49.
#[inline(always)]
pub fn sum_terms(exponents: &[Exponent]) -> u128 {
    let powers = &*DIGIT_POWERS;
    let compute_term = |lane: u64| {
        let get_power = |digit: u32| {
            powers[digit as usize][(lane >> (digit * DIGIT_BITS)) as usize % (1 << DIGIT_BITS)]
        };
        match powers[4].get(((lane as i64 >> (4 * DIGIT_BITS)) + REST_BIAS) as usize) {
            Some(&rest) => {
                let [low, high] =
                    [0, 2].map(|it| multiply_unreduced(get_power(it), get_power(it + 1)));
                u128::from(low) * u128::from(multiply_unreduced(rest, high))
            }
            None => {
                std::hint::cold_path();
                raise_generator([lane, 0]) & u128::from(MODULUS)
            }
        }
    };
    let mut totals = [0; 2];
    for exponents in exponents.chunks(MAX_UNREDUCED_TERM_COUNT) {
        let mut sums = [0_u128; 2];
        for &[first, second] in exponents {
            sums = [
                sums[0] + compute_term(first),
                sums[1] + compute_term(second),
            ];
        }
        for (total, sum) in totals.iter_mut().zip(sums) {
            let folded = *total
                + (sum as u64 & MODULUS)
                + ((sum >> 61) as u64 & MODULUS)
                + (sum >> 122) as u64;
            *total = reduce_element((folded & MODULUS) + (folded >> 61));
        }
    }
    pack_lanes(totals)
}

/// Returns the checksum of the union of two disjoint sets. The empty set has the checksum 0.
#[inline]
pub fn add_checksums(left: u128, right: u128) -> u128 {
    combine_lanes(left, right, |left, right| reduce_element(left + right))
}

/// Returns the checksum of `left` without its subset `right`.
#[inline]
pub fn subtract_checksums(left: u128, right: u128) -> u128 {
    combine_lanes(left, right, |left, right| {
        reduce_element(left + MODULUS - right)
    })
}

/// Returns the checksum of the product of two sets that have no field in common.
#[inline]
pub fn multiply_checksums(left: u128, right: u128) -> u128 {
    combine_lanes(left, right, multiply_elements)
}

/// Returns the sum of `count` copies of `checksum`.
#[inline]
pub fn scale_checksum(checksum: u128, count: u128) -> u128 {
    let factor = (count % u128::from(MODULUS)) as u64;
    multiply_checksums(checksum, pack_lanes([factor; 2]))
}

/// The inverse of [`scale_checksum`], for a positive `count`.
pub fn divide_checksum(mut checksum: u128, count: u32) -> u128 {
    let mut power = pack_lanes([count.into(); 2]);
    for bit in 0..MODULUS.count_ones() {
        if (MODULUS - 2) >> bit & 1 == 1 {
            checksum = multiply_checksums(checksum, power);
        }
        power = multiply_checksums(power, power);
    }
    checksum
}

#[inline]
pub fn add_exponents(left: Exponent, right: Exponent) -> Exponent {
    [0, 1].map(|lane| left[lane].wrapping_add(right[lane]))
}

#[inline]
pub fn subtract_exponents(left: Exponent, right: Exponent) -> Exponent {
    [0, 1].map(|lane| left[lane].wrapping_sub(right[lane]))
}

#[inline]
fn pack_lanes([low, high]: [u64; 2]) -> u128 {
    u128::from(low) | u128::from(high) << 64
}

/// Masks its operands, because a checksum from a file or a peer may hold any bits.
#[inline]
fn combine_lanes(left: u128, right: u128, combine: impl Fn(u64, u64) -> u64) -> u128 {
    let get_lane = |checksum: u128, shift: u32| (checksum >> shift) as u64 & MODULUS;
    pack_lanes([0, 64].map(|shift| combine(get_lane(left, shift), get_lane(right, shift))))
}

/// Reduces a `value` below `2 * MODULUS`.
#[inline]
fn reduce_element(value: u64) -> u64 {
    value.min(value.wrapping_sub(MODULUS))
}

/// Returns a value below `right + 2^61` that is congruent to the product of two elements. The first is shifted left by 3 bits.
#[inline(always)]
fn multiply_unreduced(shifted_left: u64, right: u64) -> u64 {
    let product = u128::from(shifted_left) * u128::from(right);
    (product >> 64) as u64 + (product as u64 >> 3)
}

#[inline]
fn multiply_elements(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    reduce_element((product as u64 & MODULUS) + (product >> 61) as u64)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::Layout;
    use crate::ir::Domain;

    #[test]
    fn a_sum_of_terms_is_that_of_the_single_terms() {
        let random = &mut fastrand::Rng::with_seed(0);
        for count in 0..=64 {
            let exponents = Vec::from_iter(
                (0..count).map(|_| [(); 2].map(|()| (random.i64(..) >> random.u32(3..20)) as u64)),
            );
            let terms = exponents.iter().map(|&it| raise_generator(it));
            assert_eq!(sum_terms(&exponents), terms.fold(0, add_checksums));
        }
    }

    #[test]
    fn terms_factor_and_differ() {
        let mut layout = Layout::default();
        for index in 0..3 {
            layout.add_field(index.to_string(), Domain::new(0, 1 << 30).unwrap());
        }
        let checksum = StateChecksum::new(layout.get_fields(), None);
        let compute_term = |values| checksum.compute_term(&layout.pack_state(values));
        let mut terms = HashSet::new();
        for value in 0..2000 {
            let [low, high] = [Some(value % 50), Some(value / 50 * 1_000_003)];
            let term = compute_term([low, None, high]);
            let factors = [[low, None, None], [None, None, high]].map(compute_term);
            assert_eq!(term, multiply_checksums(factors[0], factors[1]));
            assert_eq!(scale_checksum(term, 2), add_checksums(term, term));
            assert_eq!(subtract_checksums(term, term), 0);
            assert!(terms.insert(term));
        }
    }
}
