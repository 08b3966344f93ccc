//! The calls to mimalloc and to the kernel with which a [`MemoryPool`](crate::MemoryPool) measures
//! and manages the pages of the process.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libmimalloc_sys::{mi_option_set, mi_option_t, mi_option_use_numa_nodes};
use mimalloc::MiMalloc;
use rustix::mm::{Advice, madvise};

/// The bindings lack this option, which precedes another in mimalloc's enumeration.
const PURGE_DELAY_OPTION: mi_option_t = mi_option_use_numa_nodes - 1;
/// With mimalloc's one second, the buffers of each level are unmapped before the next needs them.
const PURGE_DELAY_MILLISECONDS: i64 = 10_000;
/// A purge splits every huge page that has a free block, and the next block there gets small pages. So while huge pages
/// are allowed, only [`release_free_memory`] purges. See `journal/design/huge-pages.md`.
const HUGE_PAGE_PURGE_DELAY_MILLISECONDS: i64 = 86_400_000;

/// A block that is moved is unmapped in aligned steps of this size, which is that of a huge page.
const STEP_BYTES: usize = 2 << 20;
const MIN_STEPWISE_BYTES: usize = 4 * STEP_BYTES;

/// Without [`configure_process`], mimalloc keeps its default options.
static IS_CONFIGURED: AtomicBool = AtomicBool::new(false);

/// mimalloc, except that a large block is never resident twice while it grows. No cancellation token can
/// interrupt that copy, so it could exceed the memory limit by the size of the block.
pub struct Allocator;

// SAFETY: Every block comes from `MiMalloc`, and returns to it.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller's contract is the same.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller's contract is the same.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: The caller's contract is the same.
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let size = layout.size();
        // SAFETY: The caller guarantees a valid new layout. Both blocks hold `size` bytes, and only
        // whole pages of the old block are discarded, after they were copied.
        unsafe {
            if size < MIN_STEPWISE_BYTES || new_size < size + size / 2 {
                return MiMalloc.realloc(block, layout, new_size);
            }
            let target =
                MiMalloc.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if target.is_null() {
                return target;
            }
            let mut start = 0;
            while start < size {
                let source = block.add(start);
                let length = (STEP_BYTES - source.addr() % STEP_BYTES).min(size - start);
                source.copy_to_nonoverlapping(target.add(start), length);
                if length == STEP_BYTES {
                    let _ = madvise(source.cast(), length, Advice::LinuxDontNeed);
                }
                start += length;
            }
            MiMalloc.dealloc(block, layout);
            target
        }
    }
}

/// Turns transparent huge pages off, so that the process stays small until a search is large.
/// It must be called before other threads start.
pub fn configure_process() {
    IS_CONFIGURED.store(true, Relaxed);
    allow_huge_pages(false);
}

/// Free memory that was retained for huge pages stays resident until [`release_free_memory`].
pub fn allow_huge_pages(is_allowed: bool) {
    let delay = match is_allowed {
        true => HUGE_PAGE_PURGE_DELAY_MILLISECONDS,
        false => PURGE_DELAY_MILLISECONDS,
    };
    if IS_CONFIGURED.load(Relaxed) {
        // SAFETY: The option is one aligned word, from which other threads only compute a deadline. Either value is valid.
        unsafe { mi_option_set(PURGE_DELAY_OPTION, delay) };
    }
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_allowed) {
        tracing::debug!("cannot configure huge pages: {error}");
    }
}

/// Returns the free memory of the arenas and of the calling thread to the system. By itself,
/// mimalloc keeps it for seconds, in which a search that spills frees many times its limit.
pub fn release_free_memory() {
    // SAFETY: It takes no pointer and affects no block that is in use.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

/// Returns the resident size without the pages of files, which the kernel can drop at any time.
pub fn measure_anonymous_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let mut page_counts = (text.split(' ').skip(1)).map_while(|count| count.parse::<u64>().ok());
    let [resident, shared] = [(); 2].map(|()| page_counts.next().unwrap_or(0));
    resident.saturating_sub(shared) * rustix::param::page_size() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_block_keeps_its_contents_when_it_grows() {
        let words = Vec::from_iter(0..(MIN_STEPWISE_BYTES / 8 + 12_345) as u64);
        let layout = Layout::for_value(&words[..]);
        // SAFETY: Each access stays within the size with which the block was last allocated.
        unsafe {
            let block = Allocator.alloc(layout);
            words.as_ptr().copy_to(block.cast(), words.len());
            let block = Allocator.realloc(block, layout, 2 * layout.size());
            assert!(std::slice::from_raw_parts(block.cast::<u64>(), words.len()) == words);
            Allocator.dealloc(block, Layout::array::<u64>(2 * words.len()).unwrap());
        }
    }

    #[test]
    fn the_purge_delay_option_has_its_documented_default() {
        // SAFETY: No test of this process sets an option.
        let delay = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(delay, 1000);
    }
}
