//! Moves the bits under a mask to the low end of a word, and back, in steps that vectorize on any processor.

/// A bit moves by a sum of distinct powers of two, one in each step.
const STEP_COUNT: usize = u64::BITS.ilog2() as usize;

#[derive(Clone, Copy)]
pub struct BitSelector {
    mask: u64,
    /// The bits that move in each step, at their positions before it.
    moved_bits: [u64; STEP_COUNT],
}

impl BitSelector {
    pub fn new(mask: u64) -> Self {
        let (mut moved_bits, mut remaining, mut target) = ([0; STEP_COUNT], mask, 0);
        while remaining != 0 {
            // The bits of a run move together.
            let mut run = remaining & !remaining.wrapping_add(remaining & remaining.wrapping_neg());
            let distance = run.trailing_zeros() - target;
            (remaining, target) = (remaining ^ run, target + run.count_ones());
            for (step, bits) in moved_bits.iter_mut().enumerate() {
                let shift = distance & 1 << step;
                *bits |= if shift > 0 { run } else { 0 };
                run >>= shift;
            }
        }
        Self { mask, moved_bits }
    }

    /// Selects the bits in which `words` differ from each other.
    #[inline(always)]
    pub fn from_varying_bits(words: &[u64]) -> Self {
        Self::new((words.iter()).fold(0, |bits, word| bits | word ^ words[0]))
    }

    pub fn get_mask(self) -> u64 {
        self.mask
    }

    pub fn get_width(self) -> u32 {
        self.mask.count_ones()
    }

    /// It keeps the order of words that are equal outside the mask.
    #[inline(always)]
    pub fn compress_word(self, word: u64) -> u64 {
        (0..STEP_COUNT).fold(word & self.mask, |word, step| {
            let moved = word & self.moved_bits[step];
            word ^ moved | moved >> (1 << step)
        })
    }

    /// The inverse of [`Self::compress_word`]. It ignores the bits of `word` above the width.
    #[inline(always)]
    pub fn expand_word(self, word: u64) -> u64 {
        let expanded = (0..STEP_COUNT).rfold(word, |word, step| {
            word & !self.moved_bits[step] | word << (1 << step) & self.moved_bits[step]
        });
        expanded & self.mask
    }
}

#[cfg(test)]
mod tests {
    use fleetcheck_model::iterate_bits;

    use super::*;

    #[test]
    fn the_selected_bits_keep_their_order_and_return_to_their_positions() {
        let mut random = fastrand::Rng::with_seed(0);
        for _ in 0..10_000 {
            let mask = match random.u8(..4) {
                0 => u64::MAX.unbounded_shl(random.u32(..=64)),
                1 => random.u64(..) & random.u64(..) & random.u64(..),
                2 => random.u64(..) | random.u64(..),
                _ => random.u64(..),
            };
            let (selector, word) = (BitSelector::new(mask), random.u64(..));
            let bits = iterate_bits(mask).enumerate();
            let expected = bits.fold(0, |sum, (index, bit)| sum | (word >> bit & 1) << index);
            assert_eq!(selector.compress_word(word), expected);
            let excess = random.u64(..).unbounded_shl(selector.get_width());
            assert_eq!(selector.expand_word(expected | excess), word & mask);
        }
    }
}
