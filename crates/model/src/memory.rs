//! The interface through which a crate charges memory to a run and learns the run's share.

use std::cell::Cell;
use std::sync::{Arc, RwLock, Weak};
use std::time::{Duration, Instant};

/// A smaller allocation fits in the margin below a memory limit.
const MIN_ANNOUNCED_BYTES: usize = 1 << 20;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);

static MONITORS: RwLock<Vec<Weak<dyn MemoryMonitor>>> = RwLock::new(Vec::new());

/// Enforces the memory limits of the runs in a process.
pub trait MemoryMonitor: Send + Sync {
    /// Sets the cancellation token of a run if `bytes` more would take the process past a limit.
    fn check_growth(&self, bytes: u64);
}

/// Makes [`poll_memory`] and [`announce_allocation`] call `monitor` until that is dropped.
pub fn add_memory_monitor(monitor: Weak<dyn MemoryMonitor>) {
    let mut monitors = MONITORS.write().expect("a monitor does not panic");
    monitors.retain(|monitor| monitor.strong_count() > 0);
    monitors.push(monitor);
}

/// Lets the monitors stop a run although their own threads are late, and release the free memory of the
/// calling thread. A long computation calls it regularly, and then tests its cancellation token.
pub fn poll_memory() {
    thread_local!(static NEXT_POLL: Cell<Option<Instant>> = const { Cell::new(None) });
    let now = Instant::now();
    if NEXT_POLL.get().is_none_or(|time| now >= time) {
        NEXT_POLL.set(Some(now + MIN_POLL_INTERVAL));
        check_growth(0);
    }
}

#[cold]
fn check_growth(bytes: usize) {
    let monitors = MONITORS.read().expect("a monitor does not panic");
    (monitors.iter().filter_map(Weak::upgrade)).for_each(|it| it.check_growth(bytes as u64));
}

/// Precedes an operation that needs `bytes` of uncharged memory, and cannot be interrupted. The caller
/// then tests its cancellation token.
#[inline]
pub fn announce_allocation(bytes: usize) {
    if bytes >= MIN_ANNOUNCED_BYTES {
        check_growth(bytes);
    }
}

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
