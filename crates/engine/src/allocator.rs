//! Control over mimalloc, the allocator of the `fleetcheck` binary.
#![allow(unsafe_code)]

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};

/// `mi_option_purge_delay` in `mimalloc.h`; the bindings do not export it.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const DEFAULT_PURGE_DELAY_MS: std::ffi::c_long = 1000;

/// Returns free memory to the system, and sets whether memory that is freed later returns at once.
/// By default it stays resident for a second, which is faster, but a search that spills frees many
/// times its limit in that time.
pub fn release_free_memory(is_later_release_immediate: bool) {
    // SAFETY: Neither function takes a pointer or affects a block that is in use. The option is one
    // aligned word, and a thread that reads its old value only releases memory earlier or later.
    unsafe {
        // With a delay of 0, a collection skips the memory that is already waiting for release.
        mi_option_set(PURGE_DELAY_OPTION, DEFAULT_PURGE_DELAY_MS);
        mi_collect(true);
        if is_later_release_immediate {
            mi_option_set(PURGE_DELAY_OPTION, 0);
        }
    }
}
