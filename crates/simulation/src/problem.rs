//! What a simulation takes.

use std::sync::Arc;

use fleetcheck_model::{
    CancellationToken, DeadlockMode, FailureId, MemoryTracker, Model, memory_shares,
};
use serde::{Deserialize, Serialize};

/// The walks that share an archive, and that one thread runs in order.
pub const BATCH_WALK_COUNT: u64 = 4096;
pub const DEFAULT_MAX_DEPTH: u32 = 10_000;

/// What a user asks of a simulation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct WalkOptions {
    pub seed: u64,
    /// With `None`, the walks go on until one finds a violation.
    pub walk_count: Option<u64>,
    /// States at this depth are checked, but not left.
    pub max_depth: u32,
    pub strategy: WalkStrategy,
}

impl Default for WalkOptions {
    fn default() -> Self {
        Self {
            seed: 0,
            walk_count: None,
            max_depth: DEFAULT_MAX_DEPTH,
            strategy: WalkStrategy::default(),
        }
    }
}

impl WalkOptions {
    pub(crate) fn count_batches(&self) -> u64 {
        (self.walk_count).map_or(u64::MAX, |count| count.div_ceil(BATCH_WALK_COUNT))
    }
}

/// The first two are baselines for measurements: they miss defects that need a long run of
/// unlikely steps. See `journal/design/simulation.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum WalkStrategy {
    /// Every walk begins in a start state, and takes each enabled action with equal probability.
    Uniform,
    /// Each walk has its own weights of the actions, and prefers some values of their parameters.
    Weighted,
    /// Walks also avoid cycles, and most continue from a state in which an earlier one reached a rare value.
    #[default]
    Guided,
}

/// What to simulate. Identical on every member.
#[derive(Clone)]
pub struct WalkProblem {
    pub model: Arc<dyn Model>,
    pub deadlock: DeadlockMode,
    pub checks_liveness: bool,
    pub options: WalkOptions,
    /// The failures that only mean that a value lies outside the state layout.
    pub overflows: Vec<FailureId>,
    /// Whether an overflow is a finding. If not, it only ends its walk.
    pub reports_overflows: bool,
}

/// What the threads of one member share.
#[derive(Clone)]
pub struct WalkContext {
    pub memory: Arc<dyn MemoryTracker>,
    /// While it is set, walks end with `EngineError::Aborted`.
    pub stop: CancellationToken,
    /// If given, they also end so after an evaluation that needs this much work. See
    /// [`Expander::begin_budget`](fleetcheck_model::Expander::begin_budget).
    pub max_evaluation_work: Option<u64>,
}

impl WalkContext {
    /// The caches of `thread_count` threads get a share of `memory_limit`.
    pub fn new(memory_limit: u64, thread_count: usize, stop: CancellationToken) -> Self {
        let memory = Arc::new(CacheBudget {
            limit: memory_shares::WALK_CACHES.compute_bytes(memory_limit),
            thread_count: thread_count as u64,
        });
        Self {
            memory,
            stop,
            max_evaluation_work: None,
        }
    }
}

/// Walks hold nothing but caches and archives of a bounded size, so the shares are fixed.
struct CacheBudget {
    limit: u64,
    thread_count: u64,
}

impl MemoryTracker for CacheBudget {
    fn update_usage(&self, _previous_bytes: usize, _bytes: usize) {}

    fn get_available_bytes(&self) -> u64 {
        self.limit
    }

    fn get_cache_limit(&self) -> u64 {
        self.limit
    }

    fn get_thread_cache_limit(&self) -> u64 {
        self.limit / self.thread_count
    }

    fn should_spill(&self) -> bool {
        false
    }
}
