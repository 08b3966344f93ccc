//! State hashes. They place and checksum states, and never identify one.

use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};

use xxhash_rust::xxh3::xxh3_128;

use crate::Tally;

/// Placement hashes lie in `0..HASH_LIMIT`.
pub const HASH_LIMIT: u64 = 1 << 48;

impl Tally {
    /// Adds the state with the given prehash.
    #[inline(always)]
    pub(crate) fn add_state(&mut self, prehash: u128) {
        *self += Tally {
            count: 1,
            checksum: mix_prehash(prehash),
        };
    }
}

impl AddAssign for Tally {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        self.count = self.count.wrapping_add(other.count);
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

impl SubAssign for Tally {
    fn sub_assign(&mut self, other: Self) {
        self.count = self.count.wrapping_sub(other.count);
        self.checksum = self.checksum.wrapping_sub(other.checksum);
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        let mut total = Self::default();
        tallies.for_each(|tally| total += tally);
        total
    }
}

/// Computes *prehashes*: linear functions of a state's words.
///
/// The prehash of a state is the sum of the prehashes of its core and its leaf, so both are
/// computed once and a checksum does not depend on where the state is split.
#[derive(Clone)]
pub struct StateHasher {
    keys: Vec<u128>,
    is_skewed: bool,
}

impl StateHasher {
    pub fn new(word_count: usize, is_skewed: bool) -> Self {
        let keys = (0..word_count as u64).map(|index| xxh3_128(&index.to_le_bytes()) | 1);
        Self {
            keys: keys.collect(),
            is_skewed,
        }
    }

    #[inline(always)]
    pub fn compute_prehash(&self, words: &[u64]) -> u128 {
        words
            .iter()
            .zip(&self.keys[..words.len()])
            .fold(0, |sum, (&word, key)| {
                sum.wrapping_add(key.wrapping_mul(word.into()))
            })
    }

    #[inline(always)]
    pub fn hash_core(&self, core: &[u64]) -> CoreHash {
        CoreHash(mix_prehash(self.compute_prehash(core)))
    }

    /// Returns the position of a core in the shard map.
    #[inline(always)]
    pub fn get_placement(&self, hash: CoreHash) -> u64 {
        let folded = hash.fold();
        if self.is_skewed && !folded.is_multiple_of(16) {
            folded >> 32
        } else {
            folded >> 16
        }
    }
}

/// The hash of a core.
#[derive(Clone, Copy)]
pub struct CoreHash(pub u128);

impl CoreHash {
    #[inline(always)]
    fn fold(self) -> u64 {
        self.0 as u64 ^ (self.0 >> 64) as u64
    }

    /// Returns hash bits for a shard's table, independent of the leading placement bits.
    #[inline(always)]
    pub fn get_table_bits(self) -> u32 {
        self.fold() as u32
    }
}

/// Turns a prehash into a checksum term. Two rounds of multiplication keep sums over structured
/// sets of states from cancelling.
#[inline(always)]
pub fn mix_prehash(prehash: u128) -> u128 {
    let low = prehash as u64 ^ 0x243f_6a88_85a3_08d3;
    let high = (prehash >> 64) as u64 ^ 0x1319_8a2e_0370_7344;
    let product = u128::from(low) * u128::from(high);
    let folded = product as u64 ^ (product >> 64) as u64;
    (u128::from(folded) * u128::from(low.rotate_left(29) ^ high)) ^ product.rotate_left(32)
}
