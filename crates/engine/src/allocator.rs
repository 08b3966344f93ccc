//! The calls to mimalloc and to the kernel with which a [`MemoryPool`](crate::MemoryPool) measures
//! and manages the pages of the process.
#![allow(unsafe_code)]

use libmimalloc_sys::{mi_option_set, mi_option_t, mi_option_use_numa_nodes};

/// The bindings lack this option, which precedes another in mimalloc's enumeration.
const PURGE_DELAY_OPTION: mi_option_t = mi_option_use_numa_nodes - 1;
/// With mimalloc's one second, the buffers of each level are unmapped before the next needs them.
const PURGE_DELAY_MILLISECONDS: i64 = 10_000;

/// Turns transparent huge pages off, so that the process stays small until a search is large.
/// It must be called before other threads start.
pub fn configure_process() {
    // SAFETY: No other thread reads the options yet.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MILLISECONDS) };
    allow_huge_pages(false);
}

pub fn allow_huge_pages(is_allowed: bool) {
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
    #[test]
    fn the_purge_delay_option_has_its_documented_default() {
        // SAFETY: No test of this process sets an option.
        let delay = unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY_OPTION) };
        assert_eq!(delay, 1000);
    }
}
