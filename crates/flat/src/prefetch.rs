//! The prefetch instruction, which safe Rust does not offer.
#![allow(unsafe_code)]

/// Starts loading the cache line of `slice[index]`. An index past the end is harmless.
#[inline(always)]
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
