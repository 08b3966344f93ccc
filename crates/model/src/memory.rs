//! The interface through which a crate charges memory to a run and learns the run's share.

use std::sync::Arc;

/// The memory budget of one run on one worker. Its answers choose speed, never a result. They
/// change while the run is active, because runs share a process, so callers do not store them.
pub trait MemoryTracker: Send + Sync {
    /// Records that an allocation changed from `previous_bytes` to `bytes`.
    fn update_usage(&self, previous_bytes: usize, bytes: usize);

    /// Returns the bytes that all accounts of the run may hold together.
    fn get_available_bytes(&self) -> u64;

    /// Returns the bytes that all caches of the run may hold together.
    fn get_cache_limit(&self) -> u64;

    /// Returns the part of [`Self::get_cache_limit`] for the caches of one thread.
    fn get_thread_cache_limit(&self) -> u64;

    /// Whether data that can move to disk should move there now.
    fn should_spill(&self) -> bool;
}

/// The memory of one owner, which is charged to a run until the account is dropped.
pub struct MemoryAccount<T: MemoryTracker + ?Sized = dyn MemoryTracker> {
    pub budget: Arc<T>,
    bytes: usize,
}

impl<T: MemoryTracker + ?Sized> MemoryAccount<T> {
    pub fn new(budget: &Arc<T>) -> Self {
        Self {
            budget: Arc::clone(budget),
            bytes: 0,
        }
    }

    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub fn set_bytes(&mut self, bytes: usize) {
        if bytes != self.bytes {
            (self.budget).update_usage(std::mem::replace(&mut self.bytes, bytes), bytes);
        }
    }
}

impl<T: MemoryTracker + ?Sized> Drop for MemoryAccount<T> {
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}
