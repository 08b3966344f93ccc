//! Hashes. They place keys and states, and identify one only where they are invertible.

use crate::{create_mask, get_width};

const MULTIPLIERS: [u64; 2] = [0x9e37_79b9_7f4a_7c15, 0xd6e8_feb8_6659_fd93];
const INVERSES: [u64; 2] = [invert_odd(MULTIPLIERS[0]), invert_odd(MULTIPLIERS[1])];

/// Returns the inverse of `value` modulo 2^64, by Newton's iteration.
const fn invert_odd(value: u64) -> u64 {
    let mut inverse = value;
    while inverse.wrapping_mul(value) != 1 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(value.wrapping_mul(inverse)));
    }
    inverse
}

#[inline(always)]
pub fn multiply_folded(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    product as u64 ^ (product >> 64) as u64
}

/// Returns the term of word `index` in a hash that is a sum over words.
#[inline(always)]
pub fn hash_word(index: usize, word: u64) -> u64 {
    multiply_folded(
        word ^ MULTIPLIERS[1].wrapping_mul(index as u64 + 1),
        MULTIPLIERS[0],
    )
}

/// Hashes a run of words.
#[inline(always)]
pub fn hash_words(words: impl IntoIterator<Item = u64>) -> u64 {
    let terms = words
        .into_iter()
        .enumerate()
        .map(|(index, word)| hash_word(index, word));
    let sum = terms.fold(0, u64::wrapping_add);
    (sum ^ sum >> 32).wrapping_mul(MULTIPLIERS[1])
}

/// Returns the multiplier of each word in the *linear hash* of a state: the sum of the products
/// modulo 2^64 - 1. It is the sum of the linear hashes of any parts of the state.
pub fn create_word_keys(word_count: usize) -> Vec<u64> {
    let mixer = Mixer::new(64);
    // The sum of the products must fit 128 bits.
    let shift = get_width(word_count as u64);
    (1..=word_count as u64)
        .map(|word| mixer.mix_value(mixer.mix_value(word)) >> shift | 1)
        .collect()
}

/// Takes each word with its key.
#[inline(always)]
pub fn compute_linear_hash(terms: impl Iterator<Item = (u64, u64)>) -> u64 {
    let sum = terms.fold(0u128, |sum, (word, key)| {
        sum + u128::from(word) * u128::from(key)
    });
    add_linear_hashes(sum as u64, (sum >> 64) as u64)
}

#[inline(always)]
pub fn add_linear_hashes(left: u64, right: u64) -> u64 {
    let (sum, carry) = left.overflowing_add(right);
    sum + u64::from(carry)
}

#[inline(always)]
pub fn scramble_linear_hash(hash: u64) -> u64 {
    multiply_folded(hash ^ MULTIPLIERS[1], MULTIPLIERS[0]).wrapping_mul(MULTIPLIERS[1])
}

/// A bijection on the integers of `width` bits.
#[derive(Clone, Copy)]
pub struct Mixer {
    pub width: u32,
    mask: u64,
}

impl Mixer {
    pub fn new(width: u32) -> Self {
        Self {
            width,
            mask: create_mask(width),
        }
    }

    #[inline(always)]
    pub fn mix_value(self, value: u64) -> u64 {
        self.apply_rounds(value, MULTIPLIERS)
    }

    #[inline(always)]
    pub fn unmix_value(self, hash: u64) -> u64 {
        self.apply_rounds(hash, [INVERSES[1], INVERSES[0]])
    }

    /// A shift by at least half the width makes the middle step its own inverse.
    #[inline(always)]
    fn apply_rounds(self, value: u64, [first, second]: [u64; 2]) -> u64 {
        let value = value.wrapping_mul(first) & self.mask;
        (value ^ value >> self.width.div_ceil(2)).wrapping_mul(second) & self.mask
    }
}
