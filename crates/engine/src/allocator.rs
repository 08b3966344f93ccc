//! The memory policy of the process: mimalloc's free memory, huge pages, and the pages of the
//! executable. A search changes the last two only in a program that calls [`configure_process`].
#![allow(unsafe_code)]

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use libmimalloc_sys::mi_collect;
use rustix::mm::{Advice, madvise};

static IS_CONFIGURED: AtomicBool = AtomicBool::new(false);
/// The number of calls of [`release_free_memory`].
static RELEASE_COUNT: AtomicU64 = AtomicU64::new(0);
static HUGE_PAGE_REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Lets searches manage the pages of this process. It gets transparent huge pages only while a
/// search is large, so it stays small otherwise.
pub fn configure_process() {
    IS_CONFIGURED.store(true, Relaxed);
    allow_huge_pages(false);
}

fn allow_huge_pages(is_allowed: bool) {
    if IS_CONFIGURED.load(Relaxed)
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_allowed)
    {
        tracing::debug!("cannot configure huge pages: {error}");
    }
}

/// Huge pages are allowed while a value of this type exists.
pub struct HugePageRequest(());

impl HugePageRequest {
    pub fn new() -> Self {
        HUGE_PAGE_REQUEST_COUNT.fetch_add(1, Relaxed);
        allow_huge_pages(true);
        Self(())
    }
}

impl Drop for HugePageRequest {
    fn drop(&mut self) {
        allow_huge_pages(HUGE_PAGE_REQUEST_COUNT.fetch_sub(1, Relaxed) > 1);
    }
}

/// Returns free memory to the system. By itself, mimalloc keeps it for a second, in which a search
/// that spills frees many times its limit.
pub fn release_free_memory() {
    RELEASE_COUNT.fetch_add(1, Relaxed);
    release_thread_memory();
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
    if !IS_CONFIGURED.load(Relaxed) {
        return;
    }
    let start = &raw const __executable_start;
    let length = (&raw const etext).addr() - start.addr();
    let length = length - length % rustix::param::page_size();
    // SAFETY: The range holds only read-only segments, so its pages always equal the file's.
    if let Err(error) = unsafe { madvise(start.cast_mut().cast(), length, Advice::LinuxDontNeed) } {
        tracing::debug!("cannot release the executable's pages: {error}");
    }
}
