//! What the engine takes, what it returns, and how a cluster drives it.
//!
//! A search is a sequence of bulk-synchronous *rounds* on a fixed list of members. In a round,
//! every member computes, sends opaque batches to other members and produces a report. Once a
//! member holds all of the round's batches and the merge of all members' reports, it advances.
//! Every member runs the same deterministic state machine on the merged reports, so all agree on
//! the next round without a coordinator. Any failure ends the *epoch*: the survivors begin a new
//! one, whose first rounds find out what they still hold and rebuild the rest.

use std::path::PathBuf;
use std::sync::Arc;

use fleetcheck_model::{CompileError, FailureId, Model, StubbornSets, Symmetry};
use serde::{Deserialize, Serialize};

pub use fleetcheck_model::DeadlockMode;

/// The transition-level reduction of a search.
#[derive(Clone)]
pub enum Reduction {
    None,
    EdgeLean,
    Stubborn(Arc<dyn StubbornSets>),
}

/// What to search. Identical on every member.
#[derive(Clone)]
pub struct Problem {
    pub model: Arc<dyn Model>,
    pub reduction: Reduction,
    pub symmetry: Option<Arc<dyn Symmetry>>,
    pub deadlock: DeadlockMode,
    /// Must be false if `max_depth` is set.
    pub check_liveness: bool,
    /// Check the states through this level, and expand those below it.
    pub max_depth: Option<u32>,
    /// Spread over every member from level 0, instead of starting on one.
    pub full_width: bool,
    pub tuning: Tuning,
}

/// Settings that change cost but never a result. Identical on every member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Tuning {
    /// Place states by their whole value instead of by their core.
    pub whole_state_placement: bool,
    /// Whether idle members take expansion work from busy ones. `None` decides per level from
    /// the measured cost of a state.
    pub stealing: Option<bool>,
    /// Map most states into one narrow hash range, to test shard splitting.
    pub skewed_hash: bool,
    /// Send batches uncompressed. That saves a few percent of the processor time on loopback and
    /// multiplies the traffic, so it suits only a network faster than LZ4. See
    /// `journal/locality.md`.
    pub uncompressed_batches: bool,
    /// Do not log sent batches on disk. That saves one write of each batch, but every recovery
    /// then re-expands all surviving states, so it suits only very slow disks. See
    /// `journal/recovery.md`.
    pub no_sender_log: bool,
    /// Never resize shards by the measured speed of their members. A simulation needs this to be
    /// deterministic. See `journal/balancing.md`.
    pub ignore_speeds: bool,
    /// Milliseconds between checkpoints; 10,000 by default. With 0, every level is saved before
    /// the next begins.
    pub checkpoint_interval_ms: Option<u64>,
    /// The excess of states on one member or shard from which shards split and move.
    pub rebalance_threshold: Option<u64>,
    /// The level size from which a search leaves its first, single shard.
    pub widening_threshold: Option<u64>,
    /// The bytes that shards and inboxes may use, instead of what the memory limit leaves. Tests
    /// use it to spill regardless of the resident size.
    pub spill_threshold: Option<u64>,
    /// A lower capacity for the leaf dictionary, to test its overflow.
    pub leaf_limit: Option<usize>,
    /// Choose the leaf at random, to test splits that the planner would not choose. Unlike the
    /// other settings, this changes the transition count and the digest under symmetry.
    pub random_leaf_seed: Option<u64>,
}

/// The resources of one member.
#[derive(Clone, Debug)]
pub struct Resources {
    /// At least 1. With 1, all computation happens on the calling thread.
    pub thread_count: usize,
    /// Bound on the memory of the process, in bytes.
    pub memory_limit: u64,
    /// Directory for this run's segments and spill files; `None` keeps everything in memory.
    pub directory: Option<PathBuf>,
    /// Identifies the run, model, options and checker version. Segments that carry another
    /// identity are ignored.
    pub identity: [u8; 32],
}

/// A count and an order-independent checksum of a multiset of states.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    pub checksum: u128,
}

/// Consecutive ledger entries: the states of levels `first_level..first_level + levels.len()`.
/// They are a function of the problem alone, so entries of different epochs must be equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerUpdate {
    pub first_level: u32,
    pub levels: Vec<Tally>,
}

/// Why a state is the end of a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ViolationKind {
    /// The last step, a start state or a rule, fails.
    StepFailed(FailureId),
    /// The invariant instance is false, or fails, in the last state.
    Invariant(u32),
    /// A cover declaration or a liveness predicate fails in the last state.
    PropertyFailed(FailureId),
    Deadlock,
    /// No state that satisfies the liveness instance is reachable from the last state.
    Liveness(u32),
}

/// A concrete path from a start state; it is valid without any reduction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counterexample {
    pub kind: ViolationKind,
    /// Index into `Description::start_states`.
    pub start_state: u32,
    /// Indexes into `Description::rules`.
    pub rules: Vec<u32>,
}

/// The result of a finished search.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub counterexample: Option<Counterexample>,
    /// States per non-empty level.
    pub level_counts: Vec<u64>,
    /// All states; the checksum is the state digest.
    pub states: Tally,
    /// The sum of orbit sizes; equal to `states.count` without symmetry.
    pub concrete_state_count: u128,
    /// Firings per rule instance; their sum is the transition count. Under symmetry only the sum
    /// over an orbit of instances is meaningful.
    pub rule_counts: Vec<u64>,
    pub covers_hit: Vec<bool>,
    /// The search stopped at `max_depth` with a non-empty level.
    pub reached_depth_bound: bool,
    /// States owned by each member at the end.
    pub member_states: Vec<u64>,
    /// Chunks that a member expanded for another.
    pub stolen_chunk_count: u64,
}

/// A snapshot of one member's view of the search.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Such as `exploring`, `rebuilding`, `liveness` or `counterexample`.
    pub phase: String,
    /// The last complete level of the whole search.
    pub depth: u32,
    /// Distinct states of the whole search.
    pub state_count: u64,
    /// Successors that wait for the next level, in the whole search.
    pub queued_count: u64,
    pub transition_count: u64,
    /// States owned by this member.
    pub owned_state_count: u64,
    /// Resident memory of this process.
    pub memory_bytes: u64,
    /// Bytes that this member wrote to disk.
    pub disk_bytes: u64,
}

/// What follows a round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advance {
    /// Run another round. The update holds the levels that this round closed, if any.
    Continue(LedgerUpdate),
    Finished(Box<Summary>),
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum EngineError {
    /// `Participant::abort_epoch` was called, or the outbox closed.
    #[error("the epoch was aborted")]
    Aborted,
    /// The run is incomplete; the message names the resource.
    #[error("{0}")]
    Exhausted(String),
    /// A broken invariant, such as a ledger that does not balance. Never a verdict.
    #[error("internal error: {0}")]
    Internal(String),
    #[error(transparent)]
    Compile(#[from] CompileError),
}

/// Carries a round's batches to other members. Called from several threads.
pub trait Outbox: Sync {
    /// Queues `batch` for `member`, which is never the caller. Blocks while flow control has no
    /// credit, and returns [`EngineError::Aborted`] once the epoch has ended.
    fn send_batch(&self, member: usize, batch: Vec<u8>) -> Result<(), EngineError>;
}

/// One member of a search. It lives for a run, across epochs.
///
/// One thread calls `begin_epoch` and then, per round: `run_round`, any number of `run_chunk`,
/// `take_report` and `advance_round`. The other methods may be called from any thread at any time
/// after `begin_epoch` has returned. Rounds count from 0 in each epoch.
pub trait Participant: Send + Sync {
    /// Starts an epoch as `member` of `member_count`, and discards all batches of earlier epochs.
    /// `committed` is the ledger in the replicated log; recomputed levels must match it.
    fn begin_epoch(
        &self,
        member: usize,
        member_count: usize,
        committed: &[Tally],
    ) -> Result<(), EngineError>;

    /// Makes a running `run_round` or `run_chunk` return [`EngineError::Aborted`] soon.
    fn abort_epoch(&self);

    /// Does this member's work for the current round. All batches are sent on return.
    fn run_round(&self, outbox: &dyn Outbox) -> Result<(), EngineError>;

    /// Stores a batch that was sent in `round` of this epoch, which is the current round or the
    /// next. Each batch is delivered exactly once, in any order. Does not wait for computation.
    fn deliver_batch(&self, round: u64, batch: Vec<u8>) -> Result<(), EngineError>;

    /// Whether members should steal in the current round. The same on every member.
    fn is_stealing_enabled(&self) -> bool;

    /// Removes a chunk of `round` from this member's queue for a thief.
    fn take_chunk(&self, round: u64) -> StealReply;

    /// Expands a stolen chunk. All batches are sent on return.
    fn run_chunk(&self, chunk: &[u8], outbox: &dyn Outbox) -> Result<(), EngineError>;

    /// Returns this member's report of the current round, stolen chunks included.
    fn take_report(&self) -> Vec<u8>;

    /// Merges the reports of disjoint sets of members. Associative and commutative.
    fn merge_reports(&self, reports: &[Vec<u8>]) -> Result<Vec<u8>, EngineError>;

    /// Closes the current round with the merge of every member's report. Every batch of the
    /// round for this member must have been delivered.
    fn advance_round(&self, merged_report: &[u8]) -> Result<Advance, EngineError>;

    fn get_progress(&self) -> Progress;
}

/// The answer to a thief.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StealReply {
    Chunk(Vec<u8>),
    /// The victim has not built its queue for the round yet.
    NotYet,
    /// The victim has nothing more to give in the round.
    Empty,
}
