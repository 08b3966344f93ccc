//! One member of a search.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::error::describe_error;
use crate::plan::Plan;
use crate::search::{Capacity, Context, Report, Search, Step};
use crate::space::Space;
use crate::store::{
    Checkpointer, Inbox, Manifest, MemoryBudget, RunDirectory, Storage, get_resident_bytes,
};
use crate::work::{ChunkQueue, Link, Member};
use crate::{
    Advance, EngineError, LedgerUpdate, Outbox, Participant, Problem, Progress, Resources,
    StealReply, Tally,
};

/// The [`Participant`] that searches a [`Problem`].
pub struct Node {
    /// Held by the computing thread. Everything else is for other threads too.
    state: Mutex<NodeState>,
    /// Batches by the round in which they were sent.
    batches: Mutex<BTreeMap<u64, Inbox<u8>>>,
    storage: Storage,
    chunks: ChunkQueue,
    progress: Mutex<Progress>,
    is_aborted: AtomicBool,
    is_stealing: AtomicBool,
}

struct NodeState {
    /// First, so that its writer stops before the shards are dropped.
    checkpointer: Option<Checkpointer>,
    has_unsaved_levels: bool,
    search: Search,
    member: Member,
    round: u64,
    committed: Vec<Tally>,
    /// The levels that are committed or were returned by `advance_round`.
    published_count: usize,
    /// The report of rounds that were run alone.
    solo_report: Option<Report>,
}

impl Node {
    /// Plans the search and compiles its filters. A checkpoint in `resources.directory` with the
    /// same identity is loaded in the first round.
    pub fn new(problem: Problem, resources: Resources) -> Result<Self, EngineError> {
        let thread_count = resources.thread_count.max(1);
        let plan = Plan::derive(&problem, thread_count)?;
        let directory = resources.directory.map(|path| {
            if let Err(error) = std::fs::create_dir_all(&path) {
                tracing::warn!("cannot create {}: {error}", path.display());
            }
            RunDirectory {
                path,
                identity: resources.identity,
                plan_fingerprint: plan.fingerprint,
                written_bytes: Arc::default(),
            }
        });
        let last_generation = plan.leaf_masks.len() as u32 - 1;
        let mut search = Search::default();
        if problem.tuning.whole_state_placement {
            search.generation = last_generation;
        }
        let manifest = directory.as_ref().and_then(Manifest::read);
        let manifest = manifest
            .filter(|saved| (search.generation..=last_generation).contains(&saved.generation));
        if let Some(manifest) = &manifest {
            search.generation = manifest.generation;
            search.ledger = manifest.ledger.clone();
        }
        let interval_ms = problem.tuning.checkpoint_interval_ms;
        let checkpointer = directory
            .clone()
            .map(|directory| Checkpointer::new(directory, interval_ms));
        let space = Space::new(&problem, &plan, search.generation)?;
        let budget = Arc::new(MemoryBudget::new(
            resources.memory_limit,
            problem.tuning.spill_threshold,
            directory.is_some(),
            thread_count,
        ));
        let capacity = Capacity {
            thread_count: thread_count as u32,
            memory_limit: resources.memory_limit,
        };
        let storage = Storage { budget, directory };
        let mut member = Member::new(space, storage.clone(), capacity);
        member.manifest = manifest;
        Ok(Self {
            state: Mutex::new(NodeState {
                checkpointer,
                has_unsaved_levels: false,
                search,
                member,
                round: 0,
                committed: Vec::new(),
                published_count: 0,
                solo_report: None,
            }),
            batches: Mutex::default(),
            storage,
            chunks: ChunkQueue::new(resources.memory_limit),
            progress: Mutex::default(),
            is_aborted: AtomicBool::new(false),
            is_stealing: AtomicBool::new(false),
        })
    }

    /// Saves the closed levels now, so that a later node with the same resources resumes there.
    pub fn save_checkpoint(&self) {
        let state = &mut *self.state.lock();
        state.start_checkpoint();
        state
            .checkpointer
            .iter_mut()
            .for_each(Checkpointer::wait_for_writer);
    }

    /// Plants a fault, for tests of the ledger: an aborted level's states stay in the store.
    #[cfg(feature = "planted-faults")]
    pub fn skip_rollback(&self) {
        self.state.lock().member.skips_rollback = true;
    }

    /// Makes `run_round` leave its chunks in the queue, so that a single-threaded simulator can
    /// interleave thieves with [`Node::take_deferred_chunk`].
    #[cfg(feature = "planted-faults")]
    pub fn defer_chunks(&self) {
        self.chunks.defer_chunks();
    }

    /// Takes a chunk of the current round, for this member's own `run_chunk`.
    #[cfg(feature = "planted-faults")]
    pub fn take_deferred_chunk(&self) -> StealReply {
        self.take_chunk(self.state.lock().round)
    }

    /// Makes a checkpoint due in every further round, so that a test does not depend on the clock.
    #[cfg(feature = "planted-faults")]
    pub fn clear_checkpoint_interval(&self) {
        let directory = self.storage.directory.clone();
        self.state.lock().checkpointer =
            directory.map(|directory| Checkpointer::new(directory, Some(0)));
    }

    fn create_link<'a>(&'a self, outbox: &'a dyn Outbox) -> Link<'a> {
        Link {
            outbox,
            chunks: &self.chunks,
            is_aborted: &self.is_aborted,
        }
    }

    fn advance_search(&self, state: &mut NodeState, report: Report) -> Result<(), EngineError> {
        let is_void = report.interruption.is_some() || report.search.is_some();
        let level_count = match state.search.step {
            Step::Level(step) if !is_void => Some(step.level + 1),
            Step::Install if !is_void => Some(state.search.ledger.get_level_count()),
            _ => None,
        };
        let space = Arc::clone(&state.member.space);
        let context = Context {
            problem: &space.problem,
            plan: &space.plan,
            committed: &state.committed,
        };
        state.search.advance(report, context)?;
        tracing::trace!(next = ?state.search.step, "closed a round");
        if let Some(level_count) = level_count {
            (state.member.holdings)
                .complete_levels(level_count.min(state.search.ledger.get_level_count()));
            state.has_unsaved_levels = true;
        }
        // The last levels are saved during liveness, which can take longer than the exploration.
        let is_consistent = level_count.is_some() || matches!(state.search.step, Step::Sweep(_));
        let is_due = (state.checkpointer.as_ref()).is_some_and(Checkpointer::is_due);
        if is_consistent && is_due && state.has_unsaved_levels {
            state.start_checkpoint();
        }
        self.publish_progress(state);
        Ok(())
    }

    fn publish_progress(&self, state: &NodeState) {
        let ledger = &state.search.ledger;
        *self.progress.lock() = Progress {
            phase: state.search.step.get_phase().into(),
            depth: ledger.get_level_count().saturating_sub(1),
            state_count: ledger.total.count,
            queued_count: state.search.in_flight.count,
            transition_count: ledger.statistics.rule_counts.iter().sum(),
            owned_state_count: state.member.holdings.get_shard_sizes().iter().sum(),
            ..Progress::default()
        };
    }
}

impl NodeState {
    fn start_checkpoint(&mut self) {
        // A checkpoint that has not been loaded yet is better than the empty shards.
        if let Some(checkpointer) = self
            .checkpointer
            .as_mut()
            .filter(|_| self.member.manifest.is_none())
        {
            let shards = self.member.holdings.iterate_shards().cloned().collect();
            checkpointer.start_checkpoint(&self.member.space, shards, &self.search.ledger);
            self.has_unsaved_levels = false;
        }
    }
}

fn encode_report(report: &Report) -> Vec<u8> {
    postcard::to_stdvec(report).expect("a report is serializable")
}

fn decode_report(bytes: &[u8]) -> Result<Report, EngineError> {
    postcard::from_bytes(bytes).map_err(describe_error("malformed report"))
}

impl Participant for Node {
    fn begin_epoch(
        &self,
        member: usize,
        _member_count: usize,
        committed: &[Tally],
    ) -> Result<(), EngineError> {
        let state = &mut *self.state.lock();
        state.member.index = member as u32;
        state.search.step = Step::Inventory;
        state.round = 0;
        state.committed = committed.to_vec();
        state.published_count = committed.len();
        state.solo_report = None;
        self.batches.lock().clear();
        self.chunks.open_round(0);
        self.is_stealing.store(false, Relaxed);
        self.is_aborted.store(false, Relaxed);
        self.publish_progress(state);
        Ok(())
    }

    fn abort_epoch(&self) {
        self.is_aborted.store(true, Relaxed);
    }

    fn run_round(&self, outbox: &dyn Outbox) -> Result<(), EngineError> {
        let state = &mut *self.state.lock();
        let link = self.create_link(outbox);
        let batches = self.batches.lock().remove(&state.round.wrapping_sub(1));
        let Some(solo_member) = state.search.get_solo_member() else {
            return state.member.run_step(&state.search, batches, link);
        };
        let mut solo_report = Report::default();
        while state.search.get_solo_member() == Some(state.member.index) {
            state.member.run_step(&state.search, None, link)?;
            let report = state.member.take_report();
            self.advance_search(state, report)?;
        }
        if solo_member == state.member.index {
            solo_report.search = Some(Box::new(state.search.clone()));
        }
        state.solo_report = Some(solo_report);
        Ok(())
    }

    fn deliver_batch(&self, round: u64, batch: Vec<u8>) -> Result<(), EngineError> {
        let mut batches = self.batches.lock();
        let create_inbox = || self.storage.create_batch_inbox(round);
        batches
            .entry(round)
            .or_insert_with(create_inbox)
            .push_buffer(batch)
    }

    fn is_stealing_enabled(&self) -> bool {
        self.is_stealing.load(Relaxed)
    }

    fn take_chunk(&self, round: u64) -> StealReply {
        self.chunks.steal_chunk(round)
    }

    fn run_chunk(&self, chunk: &[u8], outbox: &dyn Outbox) -> Result<(), EngineError> {
        let state = &mut *self.state.lock();
        state
            .member
            .run_chunk(&state.search, chunk, self.create_link(outbox))
    }

    fn take_report(&self) -> Vec<u8> {
        let state = &mut *self.state.lock();
        encode_report(
            &state
                .solo_report
                .take()
                .unwrap_or_else(|| state.member.take_report()),
        )
    }

    fn merge_reports(&self, reports: &[Vec<u8>]) -> Result<Vec<u8>, EngineError> {
        let mut merged = Report::default();
        for report in reports {
            merged.merge(decode_report(report)?);
        }
        Ok(encode_report(&merged))
    }

    fn advance_round(&self, merged_report: &[u8]) -> Result<Advance, EngineError> {
        let state = &mut *self.state.lock();
        self.advance_search(state, decode_report(merged_report)?)?;
        state.round += 1;
        self.chunks.open_round(state.round);
        let is_stealing = matches!(state.search.step, Step::Level(step) if step.is_stealing);
        self.is_stealing.store(is_stealing, Relaxed);
        if let Step::Finished(summary) = &state.search.step {
            return Ok(Advance::Finished(summary.clone()));
        }
        let levels = state.search.ledger.levels.get(state.published_count..);
        let update = LedgerUpdate {
            first_level: state.published_count as u32,
            levels: levels.unwrap_or_default().to_vec(),
        };
        state.published_count += update.levels.len();
        Ok(Advance::Continue(update))
    }

    fn get_progress(&self) -> Progress {
        Progress {
            memory_bytes: get_resident_bytes(),
            disk_bytes: (self.storage.directory.as_ref())
                .map_or(0, |directory| directory.written_bytes.load(Relaxed)),
            ..self.progress.lock().clone()
        }
    }
}
