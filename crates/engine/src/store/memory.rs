//! The memory budget of a member.

use std::io;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use crate::EngineError;
use crate::allocator::{release_code_pages, release_free_memory};

/// The resident size is read again after this share of the limit has been allocated.
const MEASUREMENT_DIVISOR: u64 = 128;
const GRANULE_DIVISOR: u64 = 1 << 16;
const MAX_GRANULE_BYTES: u64 = 16 << 10;
/// Huge pages speed up a large search, but they slow down a small one and blur a small limit.
/// More threads need them sooner: each touches pages of its own, which then stay small.
const MIN_HUGE_PAGE_USAGE: u64 = 1 << 20;
const MIN_HUGE_PAGE_LIMIT: u64 = 2 << 30;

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
    available: u64,
    can_spill: bool,
    used: AtomicU64,
    allocated_since_measurement: AtomicU64,
    is_nearly_full: AtomicBool,
    huge_page_threshold: u64,
    huge_pages: Once,
}

pub fn get_resident_bytes() -> u64 {
    memory_stats::memory_stats().map_or(0, |statistics| statistics.physical_mem as u64)
}

/// Sets whether this process may get transparent huge pages. A search allows them once it is
/// large, so a program that disallows them at its start stays small until then.
pub fn allow_huge_pages(is_allowed: bool) {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_allowed) {
        tracing::debug!("cannot configure huge pages: {error}");
    }
}

impl MemoryBudget {
    pub fn new(limit: u64, available: Option<u64>, can_spill: bool, thread_count: usize) -> Self {
        // Neither an earlier search nor the compiler may count against this limit.
        release_free_memory(false);
        release_code_pages();
        let resident_bytes = get_resident_bytes();
        tracing::debug!(limit, resident_bytes, "created the memory budget");
        Self {
            limit,
            available: available.unwrap_or(limit.saturating_sub(resident_bytes).max(limit / 8)),
            can_spill,
            used: AtomicU64::new(0),
            allocated_since_measurement: AtomicU64::new(0),
            is_nearly_full: AtomicBool::new(false),
            huge_page_threshold: MIN_HUGE_PAGE_USAGE / thread_count as u64,
            huge_pages: Once::new(),
        }
    }

    /// Records that an allocation changed from `*accounted` to `bytes`.
    pub fn update_usage(&self, accounted: &mut usize, bytes: usize) {
        // Rounding keeps most updates away from the counters that all threads share.
        let granule = (self.available / GRANULE_DIVISOR).clamp(1, MAX_GRANULE_BYTES);
        let round = |bytes: usize| (bytes as u64 + granule / 2) / granule * granule;
        let (previous, bytes) = (round(std::mem::replace(accounted, bytes)), round(bytes));
        if bytes == previous {
            return;
        }
        let used = self.used.fetch_add(bytes.wrapping_sub(previous), Relaxed);
        (self.allocated_since_measurement).fetch_add(bytes.saturating_sub(previous), Relaxed);
        if used > self.huge_page_threshold && self.limit >= MIN_HUGE_PAGE_LIMIT {
            self.huge_pages.call_once(|| allow_huge_pages(true));
        }
    }

    pub fn get_used_percentage(&self) -> u64 {
        100 * self.used.load(Relaxed) / self.available.max(1)
    }

    pub fn get_pressure(&self) -> Result<Pressure, EngineError> {
        if self.allocated_since_measurement.load(Relaxed) > self.limit / MEASUREMENT_DIVISOR {
            self.allocated_since_measurement.store(0, Relaxed);
            self.measure_process()?;
        }
        Ok(match self.get_used_percentage() {
            _ if !self.can_spill => Pressure::None,
            _ if self.is_nearly_full.load(Relaxed) => Pressure::Inboxes,
            0..45 => Pressure::None,
            45..55 => Pressure::History,
            55..65 => Pressure::Tables,
            65.. => Pressure::Inboxes,
        })
    }

    fn measure_process(&self) -> Result<(), EngineError> {
        let mut resident = get_resident_bytes();
        if resident > self.limit / 2 {
            release_free_memory(true);
            resident = get_resident_bytes();
        }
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

impl Drop for MemoryBudget {
    fn drop(&mut self) {
        release_free_memory(false);
        release_code_pages();
        if self.huge_pages.is_completed() {
            allow_huge_pages(false);
        }
    }
}

pub fn describe_spill_error(error: io::Error) -> EngineError {
    EngineError::Exhausted(format!(
        "out of disk space: memory is at its limit and spilling to disk failed: {error}"
    ))
}
