//! Decides from a run's share of the memory what a member moves to disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use fleetcheck_model::MemoryTracker;
use fleetcheck_model::memory_shares::{self, Share};
use parking_lot::{Condvar, Mutex};

use crate::error::RoundError;
use crate::{EngineError, MemoryLease, Resources};

const GRANULE_DIVISOR: u64 = 1 << 16;
const MAX_GRANULE_BYTES: u64 = 16 << 10;
/// Huge pages speed up a large search, but they slow down a small one. More threads need them
/// sooner: each touches pages of its own, which then stay small.
const MIN_HUGE_PAGE_USAGE: u64 = 1 << 20;
/// The buffers that unpack, encode and write a level add this multiple to a small workspace.
const BUFFER_FACTOR: u64 = 3;
const MAX_BUFFER_BYTES: u64 = 4 << 20;
/// The uncharged memory of a thread that spills: its buffers, and its pages in the allocator. All
/// threads reach it within milliseconds, so it is set aside before it is measured.
const THREAD_BYTES: u64 = 8 << 20;
/// A run has at most one thread for this much memory.
pub const MIN_THREAD_BYTES: u64 = 12 << 20;
/// Entries wait in blocks, each of which is packed and written as a whole.
const MAX_BLOCK_BYTES: u64 = 128 << 10;
/// The sizes of the deltas are halved whenever they cover this many rows.
const MAX_RECENT_ROW_COUNT: usize = 1 << 22;
/// Holds a few entries, whatever the spill threshold is.
const MIN_WORKING_SET_BYTES: u64 = 256;

/// What must move to disk. Each level includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    None,
    History,
    Tables,
    Inboxes,
}

pub struct MemoryBudget {
    pub lease: Arc<MemoryLease>,
    /// Replaces the available bytes in the decision to spill.
    spill_threshold: Option<u64>,
    memory_limit: u64,
    can_spill: bool,
    /// The threads of the current search.
    thread_count: AtomicU64,
    shard_count: AtomicU64,
    /// In the closed levels of all owned shards.
    entry_count: AtomicU64,
    has_flushed_table: AtomicBool,
    has_cleared_dictionaries: AtomicBool,
    /// The bytes of the distinct values and the rows, each summed over the recent deltas.
    delta_sizes: Mutex<(usize, usize)>,
    /// Charges are rounded to 2 to this power, which keeps most updates away from the shared counter.
    granule_shift: u32,
    /// The workspace that all threads would need for shards of the size that was seen last.
    expected_workspace_bytes: AtomicU64,
    reserved_workspace_bytes: Mutex<u64>,
    workspace_released: Condvar,
}

pub type MemoryAccount = fleetcheck_model::MemoryAccount<MemoryBudget>;

/// A reservation of memory for the temporary copies that work on one shard makes.
pub struct Workspace {
    budget: Arc<MemoryBudget>,
    bytes: u64,
}

impl MemoryBudget {
    pub fn new(resources: &Resources, spill_threshold: Option<u64>) -> Self {
        let create_lease = || Arc::new(MemoryLease::create_unmonitored(resources.memory_limit));
        let scale = spill_threshold.unwrap_or(resources.memory_limit);
        Self {
            memory_limit: resources.memory_limit,
            lease: resources.memory_lease.clone().unwrap_or_else(create_lease),
            spill_threshold,
            can_spill: resources.directory.is_some(),
            thread_count: AtomicU64::new(resources.thread_count as u64),
            shard_count: AtomicU64::new(1),
            entry_count: AtomicU64::new(0),
            has_flushed_table: AtomicBool::new(false),
            has_cleared_dictionaries: AtomicBool::new(false),
            delta_sizes: Mutex::default(),
            granule_shift: (scale / GRANULE_DIVISOR)
                .clamp(1, MAX_GRANULE_BYTES)
                .ilog2(),
            expected_workspace_bytes: AtomicU64::new(0),
            reserved_workspace_bytes: Mutex::new(0),
            workspace_released: Condvar::new(),
        }
    }

    pub fn get_memory_limit(&self) -> u64 {
        self.memory_limit
    }

    pub fn get_thread_count(&self) -> u64 {
        self.thread_count.load(Relaxed)
    }

    /// Returns how many of the threads fit beside `fixed_bytes`, and at least 1.
    pub fn count_fitting_threads(&self, fixed_bytes: u64) -> u64 {
        (self.memory_limit.saturating_sub(fixed_bytes) / MIN_THREAD_BYTES)
            .min(self.get_thread_count())
            .max(1)
    }

    pub fn set_thread_count(&self, thread_count: u64) {
        self.thread_count.store(thread_count, Relaxed);
    }

    pub fn get_shard_count(&self) -> u64 {
        self.shard_count.load(Relaxed)
    }

    pub fn set_shard_count(&self, shard_count: usize) {
        self.shard_count.store(shard_count.max(1) as u64, Relaxed);
    }

    /// Records that a visited set did not fit in memory.
    pub fn record_flushed_table(&self) {
        self.has_flushed_table.store(true, Relaxed);
    }

    pub fn record_cleared_dictionaries(&self) {
        self.has_cleared_dictionaries.store(true, Relaxed);
    }

    /// Whether reading the closed levels can add all their values to the dictionaries.
    pub fn has_cleared_dictionaries(&self) -> bool {
        self.has_cleared_dictionaries.load(Relaxed)
    }

    /// Records that the distinct values in a delta of `row_count` rows have `value_bytes`.
    pub fn record_delta(&self, value_bytes: usize, row_count: usize) {
        let sizes = &mut *self.delta_sizes.lock();
        let shift = u32::from(sizes.1 > MAX_RECENT_ROW_COUNT);
        *sizes = (
            (sizes.0 >> shift) + value_bytes,
            (sizes.1 >> shift) + row_count,
        );
    }

    /// Returns the mean over the recent deltas, or 0. It is the size of a state if no value recurs.
    pub fn get_value_bytes_per_row(&self) -> usize {
        let (value_bytes, row_count) = *self.delta_sizes.lock();
        value_bytes / row_count.max(1)
    }

    /// Returns the charged bytes. A flush frees most of them, so the memory counts as half full after the first.
    pub fn estimate_needed_bytes(&self) -> u64 {
        let min_bytes = u64::from(self.has_flushed_table.load(Relaxed)) * (self.memory_limit / 2);
        self.lease.get_charged_bytes().max(min_bytes)
    }

    pub fn set_entry_count(&self, entry_count: u64) {
        self.entry_count.store(entry_count, Relaxed);
    }

    /// Returns the part of `bytes` for a shard of `entry_count` entries: in proportion to those, but at least an equal one.
    pub fn compute_shard_share(&self, bytes: u64, entry_count: u64) -> u64 {
        let total_count = self.entry_count.load(Relaxed).max(entry_count).max(1);
        let share = u128::from(bytes) * u128::from(entry_count) / u128::from(total_count);
        (share as u64).max(bytes / self.get_shard_count())
    }

    pub fn get_available_bytes(&self) -> u64 {
        self.lease.get_available_bytes()
    }

    /// Returns the available bytes that no account holds.
    pub fn get_free_bytes(&self) -> u64 {
        (self.get_available_bytes()).saturating_sub(self.lease.get_charged_bytes())
    }

    /// Returns the bytes that shards and inboxes divide among themselves.
    pub fn get_spill_threshold(&self) -> u64 {
        let thread_bytes = (THREAD_BYTES * self.get_thread_count())
            .min(memory_shares::THREAD_BUFFERS.compute_bytes(self.memory_limit));
        (self.spill_threshold).unwrap_or_else(|| {
            self.get_available_bytes()
                .min(self.memory_limit - thread_bytes)
        })
    }

    pub fn get_block_bytes(&self) -> u64 {
        memory_shares::INBOX_BLOCK
            .compute_bytes(self.get_spill_threshold())
            .min(MAX_BLOCK_BYTES)
    }

    /// Other runs can lower the spill threshold to 0, which must not cut the work into single entries.
    fn get_guaranteed_bytes(&self) -> u64 {
        let min_threshold = self.spill_threshold.unwrap_or(self.memory_limit / 4);
        self.get_spill_threshold().max(min_threshold)
    }

    /// Returns the bytes of states that one task may hold, however full the memory is.
    pub fn get_working_set_bytes(&self) -> u64 {
        (memory_shares::WORKING_SET.compute_bytes(self.get_guaranteed_bytes()))
            .max(MIN_WORKING_SET_BYTES)
    }

    /// Returns the memory of one merge of sorted sections.
    pub fn get_merge_bytes(&self) -> u64 {
        let min_bytes = memory_shares::MIN_MERGES.compute_bytes(self.get_guaranteed_bytes());
        (memory_shares::MERGES.compute_bytes(self.get_spill_threshold())).max(min_bytes)
            / self.get_thread_count()
    }

    /// Returns the size below which a visited set stays in memory under any pressure.
    pub fn get_min_flushed_bytes(&self) -> u64 {
        memory_shares::UNFLUSHED_TABLES.compute_bytes(self.get_guaranteed_bytes())
            / self.get_shard_count()
    }

    /// Returns the bytes of states that a task may hold if it starts now.
    pub fn get_undivided_bytes(&self) -> u64 {
        if !self.can_spill {
            return u64::MAX;
        }
        let free_bytes =
            (self.get_spill_threshold()).saturating_sub(self.lease.get_charged_bytes());
        memory_shares::UNDIVIDED_WORKING_SET
            .compute_bytes(free_bytes)
            .max(self.get_working_set_bytes())
    }

    /// Returns the pressure, or an error if the pool has stopped the run.
    pub fn update_pressure(&self) -> Result<Pressure, EngineError> {
        self.lease.release_thread_memory();
        match self.lease.describe_exhaustion() {
            Some(reason) => Err(EngineError::Exhausted(reason)),
            None => Ok(self.get_pressure()),
        }
    }

    pub fn get_pressure(&self) -> Pressure {
        let threshold = self.get_spill_threshold();
        let workspace_bytes = (self.expected_workspace_bytes.load(Relaxed))
            .min(memory_shares::WORKSPACES.compute_bytes(threshold));
        match self.lease.get_charged_bytes() + workspace_bytes {
            _ if !self.can_spill => Pressure::None,
            bytes if bytes < memory_shares::HISTORY_SPILLING.compute_bytes(threshold) => {
                Pressure::None
            }
            bytes if bytes < memory_shares::TABLE_SPILLING.compute_bytes(threshold) => {
                Pressure::History
            }
            bytes if bytes < memory_shares::INBOX_SPILLING.compute_bytes(threshold) => {
                Pressure::Tables
            }
            _ => Pressure::Inboxes,
        }
    }

    /// Like [`Self::reserve_exact_workspace`], for `bytes` that exclude the buffers of the work.
    pub fn reserve_workspace(self: &Arc<Self>, bytes: u64) -> Option<Workspace> {
        self.reserve_exact_workspace(bytes + (BUFFER_FACTOR * bytes).min(MAX_BUFFER_BYTES))
    }

    /// Waits until `bytes` fit beside the workspaces of other threads. The caller must not wait for
    /// another thread while it holds the result.
    pub fn reserve_exact_workspace(self: &Arc<Self>, mut bytes: u64) -> Option<Workspace> {
        bytes = bytes >> self.granule_shift << self.granule_shift;
        let expected_bytes = bytes * self.get_thread_count();
        if self.expected_workspace_bytes.load(Relaxed) != expected_bytes {
            self.expected_workspace_bytes.store(expected_bytes, Relaxed);
        }
        self.reserve_within_share(bytes, memory_shares::WORKSPACES)
    }

    /// Like [`Self::reserve_exact_workspace`], for a merge. No shard grows beside it, so it adds no pressure.
    pub fn reserve_merge_workspace(self: &Arc<Self>, bytes: u64) -> Option<Workspace> {
        self.reserve_within_share(bytes, memory_shares::MERGES)
    }

    fn reserve_within_share(self: &Arc<Self>, bytes: u64, share: Share) -> Option<Workspace> {
        let get_limit = || match self.lease.is_congested() {
            true => 0,
            false => share.compute_bytes(self.get_available_bytes()),
        };
        if bytes * self.get_thread_count() <= get_limit() {
            return None;
        }
        let mut reserved_bytes = self.reserved_workspace_bytes.lock();
        while *reserved_bytes > 0 && *reserved_bytes + bytes > get_limit() {
            self.workspace_released.wait(&mut reserved_bytes);
        }
        *reserved_bytes += bytes;
        let budget = Arc::clone(self);
        Some(Workspace { budget, bytes })
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        *self.budget.reserved_workspace_bytes.lock() -= self.bytes;
        self.budget.workspace_released.notify_all();
    }
}

impl MemoryTracker for MemoryBudget {
    fn update_usage(&self, previous_bytes: usize, bytes: usize) {
        let shift = self.granule_shift;
        let round = |bytes: usize| (bytes as u64 + (1 << shift >> 1)) >> shift << shift;
        let difference = round(bytes).wrapping_sub(round(previous_bytes));
        if difference != 0 {
            let charged_bytes = self.lease.charged_bytes.fetch_add(difference, Relaxed);
            if charged_bytes * self.get_thread_count() > MIN_HUGE_PAGE_USAGE {
                self.lease.request_huge_pages();
            }
            self.lease.enforce_unmonitored_limit();
        }
    }

    fn get_available_bytes(&self) -> u64 {
        self.lease.get_available_bytes()
    }

    fn get_cache_limit(&self) -> u64 {
        memory_shares::CACHES.compute_bytes(self.lease.get_available_bytes())
    }

    fn get_thread_cache_limit(&self) -> u64 {
        self.get_cache_limit() / self.get_thread_count()
    }

    fn should_spill(&self) -> bool {
        self.get_pressure() >= Pressure::Tables
    }
}

/// Like [`describe_spill_error`], for a write of blocks that may have to be read first.
pub fn describe_write_error(error: io::Error) -> RoundError {
    match error.kind() {
        io::ErrorKind::InvalidData => error.into(),
        _ => describe_spill_error(error).into(),
    }
}

pub fn describe_spill_error(error: io::Error) -> EngineError {
    EngineError::Exhausted(format!(
        "out of disk space: memory is at its limit and spilling to disk failed: {error}"
    ))
}
