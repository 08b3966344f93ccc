//! Control over mimalloc, the allocator of the `fleetcheck` binary.
#![allow(unsafe_code)]

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};

/// `mi_option_purge_delay` in `mimalloc.h`; the bindings do not export it.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const DEFAULT_PURGE_DELAY_MS: std::ffi::c_long = 1000;

/// Sets whether freed memory returns to the system at once. By default it stays resident for a
/// second, which is faster, but a search that spills frees many times its limit in that time.
pub fn set_immediate_release(is_immediate: bool) {
    let delay_ms = if is_immediate {
        0
    } else {
        DEFAULT_PURGE_DELAY_MS
    };
    // SAFETY: Neither function takes a pointer or affects a block that is in use. The option is one
    // aligned word, and a thread that reads its old value only releases memory later.
    unsafe {
        mi_option_set(PURGE_DELAY_OPTION, delay_ms);
        mi_collect(is_immediate);
    }
}
