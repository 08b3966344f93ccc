//! Packing the leaf bits of a state into one word, and back.

/// Adjacent leaf bits of one state word.
struct BitRange {
    word: usize,
    mask: u64,
    /// Rotating the masked word right by this much gives its position in the packed leaf.
    rotation: u32,
}

pub struct Split {
    pub leaf_mask: Vec<u64>,
    /// Width of a packed leaf; at most 64.
    pub leaf_bits: u32,
    ranges: Vec<BitRange>,
}

impl Split {
    pub fn new(leaf_mask: &[u64]) -> Self {
        let mut ranges = Vec::new();
        let mut leaf_bits = 0;
        for (word, mut remaining) in leaf_mask.iter().copied().enumerate() {
            while remaining != 0 {
                let shift = remaining.trailing_zeros();
                let mask = remaining & !remaining.wrapping_add(1 << shift);
                ranges.push(BitRange {
                    word,
                    mask,
                    rotation: shift.wrapping_sub(leaf_bits) % 64,
                });
                leaf_bits += mask.count_ones();
                remaining &= !mask;
            }
        }
        assert!(leaf_bits <= 64, "the leaf mask has {leaf_bits} bits");
        Self {
            leaf_mask: leaf_mask.to_vec(),
            leaf_bits,
            ranges,
        }
    }

    /// Returns the packed leaf of `state`, and leaves its core in `state`.
    #[inline]
    pub fn take_leaf(&self, state: &mut [u64]) -> u64 {
        self.ranges.iter().fold(0, |leaf, range| {
            let bits = state[range.word] & range.mask;
            state[range.word] ^= bits;
            leaf | bits.rotate_right(range.rotation)
        })
    }

    /// Overwrites `state` with the state that has `core` and the packed `leaf`.
    #[inline]
    pub fn join_state(&self, core: &[u64], leaf: u64, state: &mut [u64]) {
        state.copy_from_slice(core);
        for range in &self.ranges {
            state[range.word] |= leaf.rotate_left(range.rotation) & range.mask;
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
