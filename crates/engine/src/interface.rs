//! What the engine returns, and how a cluster drives it.
//!
//! A search is a sequence of bulk-synchronous *rounds* on a fixed list of members. In a round,
//! every member computes, sends opaque batches to other members and produces a report. Once a
//! member holds all of the round's batches and the merge of all members' reports, it advances.
//! Every member runs the same deterministic state machine on the merged reports, so all agree on
//! the next round without a coordinator. Any failure ends the *epoch*: the survivors begin a new
//! one, whose first rounds find out what they still hold and rebuild the rest.

use std::time::Duration;

use fleetcheck_model::{CompileError, FailureId};
use serde::{Deserialize, Serialize};

use crate::{CountChecksum, LedgerEntry, LedgerTail, LedgerUpdate, Space};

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
    /// A fair behaviour matches the cycle query. The state after the last rule equals the one after
    /// `loop_start` rules, and stutters forever if that is the same position.
    FairCycle {
        query: u32,
        loop_start: u32,
    },
}

/// A concrete path from a start state; it is valid without any reduction. For
/// `Description::overflow_failure`, it may have only its last state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counterexample {
    pub kind: ViolationKind,
    /// Index into `Description::start_states`.
    pub start_state: u32,
    /// Indexes into `Description::rules`.
    pub rules: Vec<u32>,
    /// The state after the start state and after each rule. A failing last step has none.
    pub states: Vec<Vec<u64>>,
}

/// How a search runs. It depends on timing, and no result depends on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Execution {
    pub space: Space,
    pub workers_used: usize,
    pub workers_available: usize,
    pub planning_ms: u64,
    /// Why it does not use sets or more workers, and the variable or formula that slows it.
    pub causes: Vec<String>,
}

/// The result of a finished search.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub counterexample: Option<Counterexample>,
    /// States per non-empty level. `None` in closure order, unless safety is violated.
    pub level_counts: Option<Vec<u128>>,
    /// All states; the checksum is the state digest.
    pub states: CountChecksum,
    /// The sum of orbit sizes; equal to `states.count` without symmetry.
    pub concrete_state_count: u128,
    /// Firings per rule instance; their sum is the transition count. Under symmetry the least
    /// instance of an orbit has the firings of all.
    pub rule_counts: Vec<u128>,
    pub covers_hit: Vec<bool>,
    /// What the expanders have noticed, in ascending order.
    pub remarks: Vec<String>,
    /// Remarks of a search on sets that a flat one may not have, such as one beyond `max_depth`. None is in `remarks`.
    pub unconfirmed_remarks: Vec<String>,
    /// The search stopped at `max_depth` with a non-empty level.
    pub reached_depth_bound: bool,
    /// The search had more than [`Self::DEEP_LEVEL_COUNT`] levels, in either order.
    pub is_deep: bool,
    /// The cycle queries are undecided, because the search has stored only the representatives of
    /// orbits. They need a search without symmetry.
    pub needs_concrete_states: bool,
    /// No behaviour satisfies the fairness conditions, so every temporal property holds vacuously.
    pub lacks_fair_behaviour: bool,
    /// States owned by each member at the end.
    pub member_states: Vec<u128>,
    /// Chunks that a member expanded for another.
    pub stolen_chunk_count: u64,
    pub execution: Option<Execution>,
}

impl Summary {
    pub const DEEP_LEVEL_COUNT: u32 = 1 << 24;
}

/// A snapshot of one member's view of the search.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Progress {
    /// Such as `exploring`, `rebuilding`, `liveness` or `counterexample`.
    pub phase: String,
    /// The search is restoring levels that it had closed before, so its counts are no progress.
    pub is_replaying: bool,
    /// Every state has been expanded, and none violates a safety property.
    pub is_safety_complete: bool,
    /// The search has found a violation or a witness, but has not returned it yet.
    pub has_counterexample: bool,
    /// Describes the first violation in the level that the search is finishing. The interpreter has confirmed it in its state.
    pub first_violation: Option<String>,
    pub has_symmetry: bool,
    pub execution: Option<Box<Execution>>,
    /// The search is in level order.
    pub has_levels: bool,
    /// The last complete level of the whole search, which is a round in closure order.
    pub depth: u32,
    /// Distinct states of the whole search. Under symmetry, a lower bound until the audit.
    pub state_count: u128,
    /// Entries that were sent for the next level, in the whole search; duplicates included.
    pub queued_count: u64,
    /// `None` while the firings have not been counted.
    pub transition_count: Option<u128>,
    /// The work so far. An entry is a state in the flat space, and a set in the layered one.
    pub expanded_entry_count: u64,
    /// An estimate of the work that remains, unless the levels show no end yet.
    pub remaining_entry_count: Option<u64>,
    /// How much of a rebuild, a pass of the liveness check or a counterexample is done, or of this member's part of a flat audit.
    pub phase_percentage: Option<u8>,
    /// States owned by this member.
    pub owned_state_count: u128,
    /// Resident memory of this process.
    pub memory_bytes: u64,
    /// The size of this member's files.
    pub disk_bytes: u64,
    /// The limits of the two, or 0. They are not stored with a stopped run.
    #[serde(skip)]
    pub memory_limit: u64,
    #[serde(skip)]
    pub disk_limit: u64,
    /// This member owns no shard.
    pub is_handed_over: bool,
    /// In a simulation, and in a search once random walks beside it have found a violation.
    pub walks: Option<Box<WalkProgress>>,
    /// [`Summary::remarks`] of the closed levels.
    pub remarks: Vec<String>,
    /// Present if the result of the run lists its levels.
    pub ledger_tail: Option<std::sync::Arc<LedgerTail>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WalkProgress {
    pub walk_count: u64,
    pub step_count: u64,
    /// Describes the violation, which the interpreter has replayed.
    pub violation: Option<String>,
    /// The result of the run if it ends now, as JSON.
    pub result: std::sync::Arc<str>,
}

/// The firings per rule instance and the cover instances hit, as in [`Summary`].
#[derive(Clone, Debug)]
pub struct Coverage {
    pub rule_counts: Vec<u128>,
    pub covers_hit: Vec<bool>,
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
    /// This member keeps losing files. The others can finish the run.
    #[error("{0}")]
    UnreliableDisk(String),
    /// The run is incomplete whatever its resources are, as when a count exceeds 128 bits.
    #[error("{0}")]
    LimitReached(String),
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

/// Copies a member's chains to other members, outside the rounds. It limits its own messages in transit.
/// Within an epoch, those from one member to another arrive exactly once and in order.
pub trait CopyStream: Sync {
    /// Queues a message of the member `source`, and does not wait for the disk.
    fn deliver_message(&self, source: u32, message: Vec<u8>);

    /// Reads and writes some runs, or waits up to `timeout` for that to become possible. One background
    /// thread calls it at any time, even during `begin_epoch`.
    fn run_work(&self, timeout: Duration);

    /// Returns the messages of the current epoch that are ready, with their destinations.
    fn take_messages(&self) -> Vec<(u32, Vec<u8>)>;
}

/// One member of a search. It lives for a run, across epochs.
///
/// One thread calls `begin_epoch` and then, per round: `run_round`, any number of `run_chunk`,
/// `take_report` and `advance_round`. The other methods may be called from any thread at any time
/// after `begin_epoch` has returned. Rounds count from 0 in each epoch.
pub trait Participant: Send + Sync {
    /// Starts an epoch as `member` of `member_count`, and discards all batches of earlier epochs.
    /// `committed` is the whole ledger of the run so far. Recomputed levels must match it, and the
    /// updates of this epoch extend it.
    fn begin_epoch(
        &self,
        member: usize,
        member_count: usize,
        committed: &[LedgerEntry],
    ) -> Result<(), EngineError>;

    /// Makes a running `run_round` or `run_chunk` return [`EngineError::Aborted`] soon.
    fn abort_epoch(&self);

    /// Asks the search to end this epoch at its next commit, once the other members hold the chains of
    /// `leaving_members`. Every member gets the same calls, and a later list extends an earlier one.
    fn request_stop(&self, leaving_members: &[u32]);

    /// Returns how many of the leaving members are drained, if the last `advance_round` has stopped the
    /// epoch. No round follows then, and an epoch without those members repeats nothing.
    fn get_drained_count(&self) -> Option<usize>;

    fn get_copy_stream(&self) -> Option<&dyn CopyStream> {
        None
    }

    /// Does this member's work for the current round. All batches are sent on return.
    fn run_round(&self, outbox: &dyn Outbox) -> Result<(), EngineError>;

    /// Stores a batch that was sent in `round` of this epoch, which is the current round or the
    /// next. Each batch is delivered exactly once, in any order. Does not wait for computation.
    fn deliver_batch(&self, round: u64, batch: Vec<u8>) -> Result<(), EngineError>;

    /// Inserts some of the batches that have been delivered, and returns
    /// whether more may remain. The computing thread may call it between `run_round` and `advance_round`.
    fn run_idle_work(&self) -> Result<bool, EngineError> {
        Ok(false)
    }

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
