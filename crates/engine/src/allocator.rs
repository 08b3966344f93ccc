//! The calls to mimalloc and to the kernel with which a [`MemoryPool`](crate::MemoryPool) measures
//! and manages the pages of the process.
#![allow(unsafe_code)]

/// Turns transparent huge pages off, so that the process stays small until a search is large.
pub fn configure_process() {
    allow_huge_pages(false);
}

pub fn allow_huge_pages(is_allowed: bool) {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_allowed) {
        tracing::debug!("cannot configure huge pages: {error}");
    }
}

/// Returns the free memory of the arenas and of the calling thread to the system. By itself,
/// mimalloc keeps it for a second, in which a search that spills frees many times its limit.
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
