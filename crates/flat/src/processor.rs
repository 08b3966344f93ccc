//! Instructions that safe Rust does not offer.
#![allow(unsafe_code)]

/// Starts loading the cache line of `slice[index]`. An index past the end is harmless.
#[inline(always)]
pub fn prefetch_element<T>(slice: &[T], index: usize) {
    prefetch_line::<false>(slice.as_ptr().wrapping_add(index).cast());
}

/// Like [`prefetch_element`], for a line that is not used again soon, and so should evict no other from the outer caches.
#[inline(always)]
pub fn prefetch_single_use<T>(slice: &[T], index: usize) {
    prefetch_line::<true>(slice.as_ptr().wrapping_add(index).cast());
}

#[inline(always)]
fn prefetch_line<const IS_NON_TEMPORAL: bool>(address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch never faults or changes memory.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_NTA, _MM_HINT_T0, _mm_prefetch};
        match IS_NON_TEMPORAL {
            true => _mm_prefetch::<_MM_HINT_NTA>(address),
            false => _mm_prefetch::<_MM_HINT_T0>(address),
        }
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
