//! Packing the leaf bits of a state into one word, and back.

use crate::cpu::BitShuffler;

pub struct Split {
    pub leaf_mask: Vec<u64>,
    /// Width of a packed leaf; at most 64.
    pub leaf_bits: u32,
    /// For each word of a state: its leaf bits, and their position in the packed leaf.
    words: Vec<(u64, u32)>,
    shuffler: BitShuffler,
}

impl Split {
    pub fn new(leaf_mask: &[u64]) -> Self {
        let mut leaf_bits = 0;
        let words = Vec::from_iter(leaf_mask.iter().map(|&mask| {
            leaf_bits += mask.count_ones();
            (mask, leaf_bits - mask.count_ones())
        }));
        assert!(leaf_bits <= 64, "the leaf mask has {leaf_bits} bits");
        Self {
            leaf_mask: leaf_mask.to_vec(),
            leaf_bits,
            words,
            shuffler: BitShuffler::detect(),
        }
    }

    /// Returns the packed leaf of `state`, and leaves its core in `state`.
    #[inline(always)]
    pub fn take_leaf(&self, state: &mut [u64]) -> u64 {
        let (words, mut leaf) = (&self.words[..state.len()], 0);
        for (word, &(mask, shift)) in state.iter_mut().zip(words) {
            leaf |= self.shuffler.gather_bits(*word, mask).wrapping_shl(shift);
            *word &= !mask;
        }
        leaf
    }

    /// Overwrites `state` with the state that has `core` and the packed `leaf`.
    #[inline(always)]
    pub fn join_state(&self, core: &[u64], leaf: u64, state: &mut [u64]) {
        let (words, state) = (&self.words[..core.len()], &mut state[..core.len()]);
        for ((word, core), &(mask, shift)) in state.iter_mut().zip(core).zip(words) {
            *word = core | self.shuffler.scatter_bits(leaf.wrapping_shr(shift), mask);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splitting_and_joining_is_lossless() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            let mask = [0; 3].map(|_| random.u64(..) & random.u64(..) & random.u64(..));
            for mask in [mask, [0, u64::MAX, 0], [1 << 63, 1, 0], [0; 3]] {
                let split = Split::new(&mask);
                let original = [0; 3].map(|_| random.u64(..));
                let mut state = original;
                let leaf = split.take_leaf(&mut state);
                assert!(u64::BITS - leaf.leading_zeros() <= split.leaf_bits);
                assert!(!crate::bits::intersects(&state, &mask));
                split.join_state(&state.clone(), leaf, &mut state);
                assert_eq!(state, original);
            }
        }
    }
}
