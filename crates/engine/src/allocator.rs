//! Returns memory to the system: that of mimalloc, the allocator of the `fleetcheck` binary, and the
//! pages of the executable.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use rustix::mm::{Advice, madvise};

/// `mi_option_purge_delay` in `mimalloc.h`; the bindings do not export it.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const DEFAULT_PURGE_DELAY_MS: std::ffi::c_long = 1000;

/// The number of calls of [`release_free_memory`].
static RELEASE_COUNT: AtomicU64 = AtomicU64::new(0);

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
    RELEASE_COUNT.fetch_add(1, Relaxed);
}

/// Releases the free memory that the calling thread caches, if a search has asked for memory since
/// the last call. No other thread can release it, so a thread that allocates batches and outlives
/// the search must call this regularly.
pub fn release_thread_memory() {
    thread_local!(static SEEN_COUNT: Cell<u64> = const { Cell::new(0) });
    let release_count = RELEASE_COUNT.load(Relaxed);
    if SEEN_COUNT.replace(release_count) != release_count {
        // SAFETY: It takes no pointer and affects no block that is in use.
        unsafe { mi_collect(true) };
    }
}

/// Unmaps the resident pages of the executable's code. Most of them belong to the compiler, which a
/// search does not need. The others fault back in from the page cache.
pub fn release_code_pages() {
    unsafe extern "C" {
        /// The linker defines these at the start of the executable and at the end of its code.
        static __executable_start: u8;
        static etext: u8;
    }
    let start = &raw const __executable_start;
    let length = (&raw const etext).addr() - start.addr();
    let length = length - length % rustix::param::page_size();
    // SAFETY: The range holds only read-only segments, so its pages always equal the file's.
    if let Err(error) = unsafe { madvise(start.cast_mut().cast(), length, Advice::LinuxDontNeed) } {
        tracing::debug!("cannot release the executable's pages: {error}");
    }
}
