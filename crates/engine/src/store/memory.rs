//! The memory budget of a member.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use fleetcheck_model::MemoryTracker;

use crate::EngineError;
use crate::allocator::{
    HugePageRequest, release_code_pages, release_free_memory, release_thread_memory,
};

/// The resident size is read again after this share of the limit has been allocated.
const MEASUREMENT_DIVISOR: u64 = 128;
const GRANULE_DIVISOR: u64 = 1 << 16;
const MAX_GRANULE_BYTES: u64 = 16 << 10;
/// Huge pages speed up a large search, but they slow down a small one and blur a small limit.
/// More threads need them sooner: each touches pages of its own, which then stay small.
const MIN_HUGE_PAGE_USAGE: u64 = 1 << 20;
const MIN_HUGE_PAGE_LIMIT: u64 = 2 << 30;

/// A search that stores less is not to blame if it has shared a full process with others.
const MIN_ACCOUNTABLE_BYTES: u64 = 64 << 20;

/// The searches of this process.
static BUDGET_COUNT: AtomicU64 = AtomicU64::new(0);
/// The same, with those that have ended.
static CREATION_COUNT: AtomicU64 = AtomicU64::new(0);

/// What must move to disk. Each level includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    None,
    History,
    Tables,
    Inboxes,
}

/// Accounts for the memory of shards and inboxes, and checks the resident size against it.
pub struct MemoryBudget {
    limit: u64,
    /// The part of the limit that was free when the search began.
    free_bytes: u64,
    /// The same, unless the tuning overrides it for spilling.
    available: u64,
    can_spill: bool,
    thread_count: usize,
    /// The value of `CREATION_COUNT` for as long as no other search has run beside this one.
    sole_creation_count: Option<u64>,
    used: AtomicU64,
    allocated_since_measurement: AtomicU64,
    is_nearly_full: AtomicBool,
    huge_page_threshold: u64,
    huge_pages: OnceLock<HugePageRequest>,
}

pub fn get_resident_bytes() -> u64 {
    memory_stats::memory_stats().map_or(0, |statistics| statistics.physical_mem as u64)
}

impl MemoryBudget {
    pub fn new(limit: u64, available: Option<u64>, can_spill: bool, thread_count: usize) -> Self {
        let resident_bytes = match get_resident_bytes() {
            // Neither an earlier search nor the compiler may count against a small limit.
            bytes if bytes > limit / 16 => {
                release_free_memory();
                release_code_pages();
                get_resident_bytes()
            }
            bytes => bytes,
        };
        let is_alone = BUDGET_COUNT.fetch_add(1, Relaxed) == 0;
        let creation_count = CREATION_COUNT.fetch_add(1, Relaxed) + 1;
        tracing::debug!(limit, resident_bytes, "created the memory budget");
        let free_bytes = limit.saturating_sub(resident_bytes).max(limit / 8);
        Self {
            limit,
            free_bytes,
            available: available.unwrap_or(free_bytes),
            can_spill,
            thread_count,
            sole_creation_count: is_alone.then_some(creation_count),
            used: AtomicU64::new(0),
            allocated_since_measurement: AtomicU64::new(0),
            is_nearly_full: AtomicBool::new(false),
            huge_page_threshold: MIN_HUGE_PAGE_USAGE / thread_count as u64,
            huge_pages: OnceLock::new(),
        }
    }

    /// Returns the part of the limit that was free when the search began.
    pub fn get_available_bytes(&self) -> u64 {
        self.free_bytes
    }

    /// Measures the process if that is due, and returns the pressure.
    pub fn update_pressure(&self) -> Result<Pressure, EngineError> {
        if self.allocated_since_measurement.load(Relaxed) > self.limit / MEASUREMENT_DIVISOR {
            self.allocated_since_measurement.store(0, Relaxed);
            self.measure_process()?;
        }
        release_thread_memory();
        Ok(self.get_pressure())
    }

    pub fn get_pressure(&self) -> Pressure {
        match 100 * self.used.load(Relaxed) / self.available.max(1) {
            _ if !self.can_spill => Pressure::None,
            _ if self.is_nearly_full.load(Relaxed) || self.available == 0 => Pressure::Inboxes,
            0..45 => Pressure::None,
            45..55 => Pressure::History,
            55..65 => Pressure::Tables,
            65.. => Pressure::Inboxes,
        }
    }

    /// Returns freed memory to the system, if the process is large enough for that to matter.
    pub fn release_freed_memory(&self) {
        if get_resident_bytes() > self.limit / 2 {
            release_free_memory();
        }
    }

    fn measure_process(&self) -> Result<(), EngineError> {
        if self.sole_creation_count != Some(CREATION_COUNT.load(Relaxed))
            && self.used.load(Relaxed) < MIN_ACCOUNTABLE_BYTES
            && self.limit >= MIN_ACCOUNTABLE_BYTES
        {
            self.is_nearly_full.store(false, Relaxed);
            return Ok(());
        }
        self.release_freed_memory();
        let mut resident = get_resident_bytes();
        self.is_nearly_full
            .store(resident > self.limit / 4 * 3, Relaxed);
        // The margin covers what is allocated before the next measurement.
        let max_resident = self.limit - self.limit / 32;
        if resident > max_resident {
            release_code_pages();
            resident = get_resident_bytes();
        }
        if resident > max_resident {
            let remedy = match self.can_spill {
                true => "even with states spilled to disk",
                false => "and there is no directory to spill to",
            };
            return Err(EngineError::Exhausted(format!(
                "out of memory: the process needs more than its memory limit of {} bytes, {remedy}",
                self.limit
            )));
        }
        Ok(())
    }
}

impl MemoryTracker for MemoryBudget {
    fn update_usage(&self, previous: usize, bytes: usize) {
        // Rounding keeps most updates away from the counters that all threads share.
        let shift = (self.available / GRANULE_DIVISOR)
            .clamp(1, MAX_GRANULE_BYTES)
            .ilog2();
        let round = |bytes: usize| (bytes as u64 + (1 << shift >> 1)) >> shift << shift;
        let (previous, bytes) = (round(previous), round(bytes));
        if bytes == previous {
            return;
        }
        let used = self.used.fetch_add(bytes.wrapping_sub(previous), Relaxed);
        (self.allocated_since_measurement).fetch_add(bytes.saturating_sub(previous), Relaxed);
        if used > self.huge_page_threshold && self.limit >= MIN_HUGE_PAGE_LIMIT {
            self.huge_pages.get_or_init(HugePageRequest::new);
        }
    }

    fn get_available_bytes(&self) -> u64 {
        self.free_bytes
    }

    fn get_cache_limit(&self) -> u64 {
        self.free_bytes / 4
    }

    fn get_thread_cache_limit(&self) -> u64 {
        self.get_cache_limit() / self.thread_count as u64
    }

    fn should_spill(&self) -> bool {
        self.get_pressure() >= Pressure::Tables
    }
}

impl Drop for MemoryBudget {
    fn drop(&mut self) {
        BUDGET_COUNT.fetch_sub(1, Relaxed);
        release_free_memory();
    }
}

pub type MemoryAccount = fleetcheck_model::MemoryAccount<MemoryBudget>;

pub fn describe_spill_error(error: io::Error) -> EngineError {
    EngineError::Exhausted(format!(
        "out of disk space: memory is at its limit and spilling to disk failed: {error}"
    ))
}
