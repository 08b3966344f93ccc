//! Processor instructions that safe Rust does not offer: prefetching, and moving scattered bits.
#![allow(unsafe_code)]

use crate::bits::iterate_word;

/// Starts loading the cache line of `slice[index]`. An index past the end is harmless.
#[inline]
pub fn prefetch_element<T>(slice: &[T], index: usize) {
    let address = slice.as_ptr().wrapping_add(index);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch never faults or changes memory.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Runs a BMI2 instruction if `$shuffler` has detected it, and returns from the function.
macro_rules! return_instruction {
    ($shuffler:expr, $instruction:literal, $value:expr, $mask:expr) => {
        #[cfg(target_arch = "x86_64")]
        if $shuffler.has_bmi2 {
            let result;
            // SAFETY: `has_bmi2` is true only if the processor has the instruction, which reads
            // and writes registers only. Unlike an intrinsic, this inlines into portable code.
            unsafe {
                std::arch::asm!(
                    concat!($instruction, " {}, {}, {}"),
                    lateout(reg) result,
                    in(reg) $value,
                    in(reg) $mask,
                    options(nomem, nostack, preserves_flags),
                );
            }
            return result;
        }
    };
}

/// Gathers and scatters the bits under a mask, with the instructions that this processor has.
#[derive(Clone, Copy)]
pub struct BitShuffler {
    #[cfg(target_arch = "x86_64")]
    has_bmi2: bool,
}

impl BitShuffler {
    pub fn detect() -> Self {
        Self {
            #[cfg(target_arch = "x86_64")]
            has_bmi2: is_x86_feature_detected!("bmi2"),
        }
    }

    /// Moves the bits of `value` under `mask` to the low end.
    #[inline(always)]
    pub fn gather_bits(self, value: u64, mask: u64) -> u64 {
        return_instruction!(self, "pext", value, mask);
        gather_portably(value, mask)
    }

    /// Moves the low bits of `value` under `mask`.
    #[inline(always)]
    pub fn scatter_bits(self, value: u64, mask: u64) -> u64 {
        return_instruction!(self, "pdep", value, mask);
        scatter_portably(value, mask)
    }
}

#[inline(never)]
fn gather_portably(value: u64, mask: u64) -> u64 {
    let positions = iterate_word(mask).enumerate();
    positions.fold(0, |result, (low, high)| result | (value >> high & 1) << low)
}

#[inline(never)]
fn scatter_portably(value: u64, mask: u64) -> u64 {
    let positions = iterate_word(mask).enumerate();
    positions.fold(0, |result, (low, high)| result | (value >> low & 1) << high)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_portable_code_agrees_with_the_instructions() {
        let (shuffler, mut random) = (BitShuffler::detect(), fastrand::Rng::with_seed(3));
        for _ in 0..1000 {
            let (value, mask) = (random.u64(..), random.u64(..));
            assert_eq!(
                shuffler.gather_bits(value, mask),
                gather_portably(value, mask)
            );
            assert_eq!(
                shuffler.scatter_bits(value, mask),
                scatter_portably(value, mask)
            );
        }
    }
}
