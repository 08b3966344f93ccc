//! Instructions that safe Rust does not offer.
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

/// Calls a copy of `body` that is compiled for AVX-512 or AVX2, if the processor has either. The copy covers
/// only what is inlined, so `body` needs `#[inline(always)]`.
#[inline(always)]
pub fn run_vectorized<T>(body: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,bmi1,bmi2")]
        fn run_with_avx512<T>(body: impl FnOnce() -> T) -> T {
            body()
        }
        #[target_feature(enable = "avx2,bmi1,bmi2")]
        fn run_with_avx2<T>(body: impl FnOnce() -> T) -> T {
            body()
        }
        let is_allowed = cfg_select! {
            feature = "planted-faults" => ALLOWS_AVX512.get(),
            _ => true,
        };
        if is_allowed && *HAS_AVX512 {
            // SAFETY: The processor has every feature that the function enables.
            return unsafe { run_with_avx512(body) };
        } else if *HAS_AVX2 {
            // SAFETY: Likewise.
            return unsafe { run_with_avx2(body) };
        }
    }
    body()
}

#[cfg(target_arch = "x86_64")]
static HAS_AVX512: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
    *HAS_AVX2
        && is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
});

#[cfg(target_arch = "x86_64")]
static HAS_AVX2: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
});

#[cfg(feature = "planted-faults")]
thread_local! {
    /// A test clears it to run the next best copy of [`run_vectorized`] on its thread.
    pub static ALLOWS_AVX512: std::cell::Cell<bool> = const { std::cell::Cell::new(true) };
}
