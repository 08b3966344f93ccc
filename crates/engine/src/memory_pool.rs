//! The memory of a process, which its runs share.
//!
//! Runs charge their large structures to a lease, and spill by that figure. A monitor thread
//! measures the process, which covers everything else, and stops a run before a limit is exceeded.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use fleetcheck_model::{
    CancellationToken, MemoryMonitor, WeakCancellationToken, add_memory_monitor, memory_shares,
};
use parking_lot::{Condvar, Mutex, RwLock};

use crate::allocator::{allow_huge_pages, measure_anonymous_bytes, release_free_memory};

/// The process is measured again before it can reach a limit at this rate, in bytes per second.
const MAX_GROWTH_RATE: f64 = 16e9;
const MEASUREMENT_INTERVALS: (Duration, Duration) =
    (Duration::from_millis(2), Duration::from_millis(200));
/// Free memory is returned to the system above this percentage of a limit.
const RELEASE_PERCENT: u64 = 85;
/// Above this percentage, work that only speeds a run up is cancelled.
const OPTIONAL_WORK_PERCENT: u64 = 97;
/// Far below the limit, it is returned once it may exceed this share of the charged memory, and a minimum.
const RETAINED_DIVISOR: u64 = 4;
const MIN_RETAINED_BYTES: u64 = 32 << 20;
/// A release splits huge pages. Beyond this much charged memory that slows a search, so the process retains as much as it
/// has charged.
const MIN_LARGE_CHARGED_BYTES: u64 = 1 << 30;
/// A process whose memory is largely charged may pass into the margin for this long, in which its
/// threads finish and spill the shards that they have loaded.
const OVERDRAFT_TIMEOUT: Duration = Duration::from_millis(200);
/// The time that a stopped run has to free its memory, before another run is stopped or starts.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest wait for the releases of other threads, which may have a low priority.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// Huge pages blur a limit below this.
const MIN_HUGE_PAGE_LIMIT: u64 = 2 << 30;

thread_local! {
    /// [`MemoryPool::release_count`] at the thread's last call of [`MemoryPool::release_thread_memory`].
    static SEEN_RELEASE_COUNT: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Leaves a margin for the executable's pages, and for growth until a stop takes effect.
fn compute_usable_bytes(limit: u64) -> u64 {
    let executable_bytes = memory_shares::EXECUTABLE_MARGIN.compute_bytes(limit);
    limit - memory_shares::STOP_MARGIN.compute_bytes(limit) - executable_bytes.min(32 << 20)
}

pub struct MemoryPool {
    limit: u64,
    /// In the order of their creation.
    leases: Mutex<Vec<Weak<MemoryLease>>>,
    /// The cancellation token of each lease that has not returned its memory to the system yet.
    job_stops: Mutex<Vec<CancellationToken>>,
    lease_dropped: Condvar,
    /// The number of times that free memory was returned to the system.
    release_count: AtomicU64,
    /// Shared by the threads that are releasing memory.
    release_lock: RwLock<()>,
    /// Whether the process was near a limit even after it had returned its free memory.
    is_congested: AtomicBool,
    within_limits_at: Mutex<Instant>,
    /// Half of the bytes that remained below the nearest limit, less those announced since, and the
    /// time after which the monitor's next measurement is overdue.
    allowance: Mutex<(u64, Instant)>,
    monitor: OnceLock<std::thread::Thread>,
}

/// The claim of one run on a [`MemoryPool`], from its preparation to its result.
pub struct MemoryLease {
    limit: u64,
    pool: Option<Arc<MemoryPool>>,
    /// The sum of the run's accounts.
    pub(crate) charged_bytes: AtomicU64,
    /// What the accounts may hold, beside other runs and the memory that nobody has charged.
    available_bytes: AtomicU64,
    /// The uncharged memory of the process that other runs, present or past, may have caused.
    foreign_bytes: AtomicU64,
    /// The uncharged memory of the process, at the last measurement that excluded free memory.
    uncharged_bytes: AtomicU64,
    has_huge_pages: AtomicBool,
    job_stop: CancellationToken,
    search_stop: Mutex<WeakCancellationToken>,
    /// The cancellation token of work that only speeds the run up.
    optional_stop: Mutex<WeakCancellationToken>,
    /// When the run was stopped, and the limit that it reached.
    exhaustion: OnceLock<(Instant, u64)>,
}

impl MemoryPool {
    /// `limit` bounds the process in bytes, unless a run has a higher limit.
    pub fn new(limit: u64) -> Arc<Self> {
        let pool = Arc::new(Self {
            limit,
            leases: Mutex::default(),
            job_stops: Mutex::default(),
            lease_dropped: Condvar::new(),
            release_count: AtomicU64::new(0),
            release_lock: RwLock::default(),
            is_congested: AtomicBool::new(false),
            within_limits_at: Mutex::new(Instant::now()),
            allowance: Mutex::new((0, Instant::now())),
            monitor: OnceLock::new(),
        });
        add_memory_monitor(Arc::<Self>::downgrade(&pool));
        pool
    }

    /// Adds a run that may use `limit` bytes. `stop` is cancelled if it runs out of memory.
    pub fn create_lease(
        self: &Arc<Self>,
        limit: u64,
        stop: &CancellationToken,
    ) -> Arc<MemoryLease> {
        let mut process_bytes = measure_anonymous_bytes();
        if process_bytes > limit / 8 {
            self.wait_for_stopped_runs();
            process_bytes = self.release_memory();
        }
        let mut lease = MemoryLease::create_unmonitored(limit);
        (lease.pool, lease.job_stop) = (Some(Arc::clone(self)), stop.clone());
        lease.foreign_bytes = process_bytes.saturating_sub(limit / 8).into();
        lease.uncharged_bytes = process_bytes.into();
        let lease = Arc::new(lease);
        self.job_stops.lock().push(stop.clone());
        self.leases.lock().push(Arc::downgrade(&lease));
        self.check_limits(0);
        let pool = Arc::downgrade(self);
        let spawn_monitor = || {
            std::thread::spawn(move || run_monitor(&pool))
                .thread()
                .clone()
        };
        self.monitor.get_or_init(spawn_monitor).unpark();
        lease
    }

    /// A new run would reuse the pages of a stopped one, which would remain its `foreign_bytes`, and
    /// so exceed its limit by their size.
    fn wait_for_stopped_runs(&self) {
        self.lease_dropped.wait_while_for(
            &mut self.job_stops.lock(),
            |tokens| tokens.iter().any(CancellationToken::is_cancelled),
            STOP_TIMEOUT,
        );
    }

    /// Releases the free memory that the calling thread caches, if the pool has needed memory since
    /// the last call. No other thread can release it, so every thread that allocates batches calls
    /// this regularly.
    pub fn release_thread_memory(&self) {
        let release_count = self.release_count.load(Relaxed);
        let is_due = match SEEN_RELEASE_COUNT.replace(Some(release_count)) {
            Some(seen_count) => seen_count != release_count,
            // A release covers the whole process and splits its huge pages, and the walks often start a thread.
            None => self.is_congested.load(Relaxed),
        };
        if is_due {
            let _guard = self.release_lock.read();
            release_free_memory();
        }
    }

    /// Returns free memory to the system, and then the size of the process.
    fn release_memory(&self) -> u64 {
        SEEN_RELEASE_COUNT.set(Some(self.release_count.fetch_add(1, Relaxed)));
        self.release_thread_memory();
        measure_anonymous_bytes()
    }

    /// Completes [`Self::release_memory`], and returns the size of the process. mimalloc unmaps on one
    /// thread at a time, and the others return at once, while the free memory is still resident.
    fn complete_release(&self) -> u64 {
        let _guard = self.release_lock.try_write_for(RELEASE_TIMEOUT);
        release_free_memory();
        measure_anonymous_bytes()
    }

    fn list_leases(&self) -> Vec<Arc<MemoryLease>> {
        let mut leases = self.leases.lock();
        leases.retain(|lease| lease.strong_count() > 0);
        leases.iter().filter_map(Weak::upgrade).collect()
    }

    /// Updates the share of each run, and stops one that reaches a limit with `announced_bytes` more.
    /// Returns the time until the next measurement, or `None` if there is no run.
    fn check_limits(&self, announced_bytes: u64) -> Option<Duration> {
        let leases = self.list_leases();
        let limit = (leases.iter().map(|lease| lease.limit).max()?).max(self.limit);
        let list_usages = |measured_bytes: u64| {
            let process_bytes = measured_bytes + announced_bytes;
            let charged_bytes = leases.iter().map(|lease| lease.get_charged_bytes()).sum();
            let process = ProcessUsage {
                bytes: process_bytes,
                charged_bytes,
                limit,
                run_count: leases.len() as u64,
            };
            let usages = leases
                .iter()
                .map(|lease| (lease.estimate_bytes(process), lease.limit));
            (
                process,
                Vec::from_iter(usages.chain([(process_bytes, limit)])),
            )
        };
        let (mut process, mut usages) = list_usages(measure_anonymous_bytes());
        let known_bytes = leases[0].uncharged_bytes.load(Relaxed);
        let max_free_bytes = match process.charged_bytes {
            bytes @ MIN_LARGE_CHARGED_BYTES.. => bytes,
            bytes => MIN_RETAINED_BYTES + bytes / RETAINED_DIVISOR,
        };
        let is_above = |usages: &[(u64, u64)], percent| {
            (usages.iter())
                .any(|&(bytes, limit)| bytes > compute_usable_bytes(limit) / 100 * percent)
        };
        let is_released = is_above(&usages, RELEASE_PERCENT)
            || !is_above(&usages, 50)
                && process.get_uncharged_bytes() > known_bytes + max_free_bytes;
        if is_released {
            // A release takes milliseconds, in which many threads could use up the rest.
            (self.is_congested).store(is_above(&usages, RELEASE_PERCENT), Relaxed);
            let unreleased_bytes = process.bytes;
            (process, usages) = list_usages(self.release_memory());
            if is_above(&usages, OPTIONAL_WORK_PERCENT) {
                (process, usages) = list_usages(self.complete_release());
            }
            tracing::trace!(
                unreleased_bytes,
                process.bytes,
                process.charged_bytes,
                "released free memory"
            );
        }
        (self.is_congested).store(is_above(&usages, RELEASE_PERCENT), Relaxed);
        let mut is_cancelling = false;
        if is_above(&usages, OPTIONAL_WORK_PERCENT) {
            for stop in leases
                .iter()
                .filter_map(|lease| lease.optional_stop.lock().upgrade())
            {
                stop.cancel();
                is_cancelling = true;
            }
        }
        let within_limits_at = &mut *self.within_limits_at.lock();
        if !is_above(&usages, 100) {
            *within_limits_at = Instant::now();
        }
        let may_overdraw = within_limits_at.elapsed() < OVERDRAFT_TIMEOUT
            && (is_cancelling || 3 * process.charged_bytes > process.bytes);
        (leases.iter()).for_each(|lease| lease.update_share(process, is_released));
        // The other runs go on growing meanwhile, so they get only half of the margin.
        let is_stopping = process.bytes <= compute_usable_bytes(limit).midpoint(limit)
            && (leases.iter().filter_map(|lease| lease.exhaustion.get()))
                .any(|(time, _)| time.elapsed() < STOP_TIMEOUT);
        let mut headroom = u64::MAX;
        for (index, (bytes, limit)) in usages.into_iter().enumerate() {
            headroom = headroom.min(compute_usable_bytes(limit).saturating_sub(bytes));
            if bytes > compute_usable_bytes(limit) && !(may_overdraw && bytes <= limit) {
                // For the limit of the process, the newest run has the least work to lose.
                let is_running = |lease: &&Arc<MemoryLease>| lease.exhaustion.get().is_none();
                let newest = leases.iter().rfind(is_running).filter(|_| !is_stopping);
                if let Some(lease) = leases.get(index).or(newest) {
                    lease.stop_run(limit);
                    break;
                }
            }
        }
        let (min_interval, max_interval) = MEASUREMENT_INTERVALS;
        let interval = Duration::from_secs_f64(headroom as f64 / MAX_GROWTH_RATE);
        let interval = interval.clamp(min_interval, max_interval);
        *self.allowance.lock() = (headroom / 2, Instant::now() + 2 * interval);
        Some(interval)
    }
}

impl MemoryMonitor for MemoryPool {
    fn check_growth(&self, bytes: u64) {
        self.release_thread_memory();
        let mut allowance = self.allowance.lock();
        if bytes <= allowance.0 && Instant::now() < allowance.1 {
            allowance.0 -= bytes;
            return;
        }
        drop(allowance);
        self.check_limits(bytes);
    }
}

impl Drop for MemoryPool {
    fn drop(&mut self) {
        self.monitor.get().inspect(|monitor| monitor.unpark());
    }
}

fn run_monitor(pool: &Weak<MemoryPool>) {
    while let Some(interval) = pool.upgrade().map(|pool| pool.check_limits(0)) {
        match interval {
            Some(interval) => std::thread::park_timeout(interval),
            None => std::thread::park(),
        }
    }
}

#[derive(Clone, Copy)]
struct ProcessUsage {
    bytes: u64,
    /// The sum over all runs.
    charged_bytes: u64,
    limit: u64,
    run_count: u64,
}

impl ProcessUsage {
    fn get_uncharged_bytes(self) -> u64 {
        self.bytes.saturating_sub(self.charged_bytes)
    }
}

impl MemoryLease {
    /// Creates a lease outside any pool. It bounds only the memory that is charged to it.
    pub(crate) fn create_unmonitored(limit: u64) -> Self {
        Self {
            limit,
            pool: None,
            charged_bytes: AtomicU64::new(0),
            available_bytes: compute_usable_bytes(limit).into(),
            foreign_bytes: AtomicU64::new(0),
            uncharged_bytes: AtomicU64::new(0),
            has_huge_pages: AtomicBool::new(false),
            job_stop: CancellationToken::default(),
            search_stop: Mutex::default(),
            optional_stop: Mutex::default(),
            exhaustion: OnceLock::new(),
        }
    }

    /// Stops a run outside any pool once its charged bytes exceed `limit`.
    pub(crate) fn enforce_unmonitored_limit(&self) {
        if self.pool.is_none() && self.get_charged_bytes() > self.limit {
            self.stop_run(self.limit);
        }
    }

    pub(crate) fn get_charged_bytes(&self) -> u64 {
        self.charged_bytes.load(Relaxed)
    }

    pub(crate) fn get_available_bytes(&self) -> u64 {
        self.available_bytes.load(Relaxed)
    }

    /// Returns whether `byte_count` bytes are available, at the latest after `RELEASE_TIMEOUT`. The last measurement may
    /// include the buffers of threads that have ended since, or are ending.
    pub(crate) fn wait_for_available_bytes(&self, byte_count: u64) -> bool {
        let start = Instant::now();
        while byte_count > self.get_available_bytes()
            && byte_count <= self.limit
            && start.elapsed() < RELEASE_TIMEOUT
            && let Some(pool) = &self.pool
        {
            std::thread::sleep(MEASUREMENT_INTERVALS.0);
            pool.release_memory();
            pool.check_limits(0);
        }
        byte_count <= self.get_available_bytes()
    }

    /// Returns the reason for which the pool has stopped the run, if it has.
    pub fn describe_exhaustion(&self) -> Option<String> {
        let (_, limit) = self.exhaustion.get()?;
        Some(format!(
            "out of memory: the process needs more than its memory limit of {limit} bytes for data \
             that cannot be spilled to disk"
        ))
    }

    /// Makes the pool cancel `stop` too when it stops the run.
    pub fn attach_search(&self, stop: &CancellationToken) {
        *self.search_stop.lock() = stop.downgrade();
        if self.exhaustion.get().is_some() {
            stop.cancel();
        }
    }

    /// Makes the pool cancel `stop` before the uncharged memory of its work can end the run.
    pub(crate) fn attach_optional_work(&self, stop: &CancellationToken) {
        *self.optional_stop.lock() = stop.downgrade();
    }

    /// Allows huge pages in the process until the run ends, unless its limit is small.
    pub(crate) fn request_huge_pages(&self) {
        if self.pool.is_some()
            && self.limit >= MIN_HUGE_PAGE_LIMIT
            && !self.has_huge_pages.load(Relaxed)
        {
            self.has_huge_pages.store(true, Relaxed);
            allow_huge_pages(true);
        }
    }

    pub(crate) fn is_congested(&self) -> bool {
        (self.pool.as_ref()).is_some_and(|pool| pool.is_congested.load(Relaxed))
    }

    pub(crate) fn release_thread_memory(&self) {
        self.pool
            .as_ref()
            .inspect(|pool| pool.release_thread_memory());
    }

    /// Returns the memory of the run. Uncharged memory counts only if it appeared while the run
    /// was alone in the process.
    fn estimate_bytes(&self, process: ProcessUsage) -> u64 {
        let uncharged_bytes = process.get_uncharged_bytes();
        let foreign_bytes = match process.run_count {
            1 => self.foreign_bytes.load(Relaxed).min(uncharged_bytes),
            _ => uncharged_bytes,
        };
        self.foreign_bytes.store(foreign_bytes, Relaxed);
        // Charged memory is not resident until it is written.
        (self.get_charged_bytes() + uncharged_bytes - foreign_bytes).min(process.bytes)
    }

    /// Unless `is_released`, `process` includes free memory, so it is only an upper bound.
    fn update_share(&self, process: ProcessUsage, is_released: bool) {
        let mut uncharged_bytes = process.get_uncharged_bytes();
        if !is_released {
            uncharged_bytes = uncharged_bytes.min(self.uncharged_bytes.load(Relaxed));
        }
        self.uncharged_bytes.store(uncharged_bytes, Relaxed);
        let own_bytes = uncharged_bytes.saturating_sub(self.foreign_bytes.load(Relaxed));
        let by_run = compute_usable_bytes(self.limit).saturating_sub(own_bytes);
        let total = compute_usable_bytes(process.limit).saturating_sub(uncharged_bytes);
        let other_bytes = (process.charged_bytes).saturating_sub(self.get_charged_bytes());
        let by_pool = (total.saturating_sub(other_bytes)).max(total / process.run_count);
        (self.available_bytes).store(by_run.min(by_pool), Relaxed);
    }

    fn stop_run(&self, limit: u64) {
        if self.exhaustion.set((Instant::now(), limit)).is_ok() {
            let charged_bytes = self.get_charged_bytes();
            let resident_bytes = measure_anonymous_bytes();
            tracing::warn!(
                limit,
                resident_bytes,
                charged_bytes,
                "stopping a run that is out of memory"
            );
            self.job_stop.cancel();
            (self.search_stop.lock().upgrade()).inspect(CancellationToken::cancel);
        }
    }
}

impl Drop for MemoryLease {
    fn drop(&mut self) {
        if let Some(pool) = &self.pool {
            let leases = pool.list_leases();
            allow_huge_pages((leases.iter()).any(|lease| lease.has_huge_pages.load(Relaxed)));
            pool.release_memory();
            let tokens = &mut *pool.job_stops.lock();
            if let Some(index) = tokens.iter().position(|it| *it == self.job_stop) {
                tokens.swap_remove(index);
            }
            pool.lease_dropped.notify_all();
        }
    }
}

impl std::fmt::Debug for MemoryLease {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "MemoryLease({} bytes)", self.limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_run_is_stopped_at_once_if_the_process_passes_its_limit() {
        let (limit, stops) = (1 << 40, <[CancellationToken; 2]>::default());
        let pool = MemoryPool::new(limit);
        let _leases = stops.each_ref().map(|stop| pool.create_lease(limit, stop));
        for (bytes, expected) in [
            (compute_usable_bytes(limit), [false, true]),
            (compute_usable_bytes(limit), [false, true]),
            (limit, [true, true]),
        ] {
            pool.check_limits(bytes);
            assert_eq!(stops.each_ref().map(|stop| stop.is_cancelled()), expected);
        }
    }

    #[test]
    fn a_run_is_not_stopped_while_another_thread_releases_memory() {
        let (pool, stop) = (MemoryPool::new(1 << 40), CancellationToken::default());
        let _lease = pool.create_lease(1 << 40, &stop);
        let release_guard = pool.release_lock.read();
        std::thread::scope(|scope| {
            scope.spawn(|| pool.check_limits(1 << 40));
            while !pool.release_lock.is_locked_exclusive() {
                assert!(!stop.is_cancelled());
                std::thread::yield_now();
            }
            drop(release_guard);
        });
        assert!(stop.is_cancelled());
    }

    #[test]
    fn a_run_starts_after_a_stopped_run_has_returned_its_memory() {
        let (pool, stop) = (MemoryPool::new(1 << 40), CancellationToken::default());
        let stopped_lease = pool.create_lease(1 << 40, &stop);
        stop.cancel();
        let (weak_lease, start) = (Arc::downgrade(&stopped_lease), Instant::now());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(STOP_TIMEOUT / 10);
                drop(stopped_lease);
            });
            pool.create_lease(4096, &CancellationToken::default());
            assert!(weak_lease.strong_count() == 0 || start.elapsed() >= STOP_TIMEOUT);
        });
    }
}
