//! One member of a search, as a cluster drives it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fleetcheck_model::memory_shares;
use parking_lot::Mutex;

use crate::allocator::measure_anonymous_bytes;
use crate::driver::Driver;
use crate::error::describe_error;
use crate::replication::StopRequest;
use crate::search::report::Report;
use crate::search::step::RoundStep;
use crate::space::CompiledProblem;
use crate::store::Storage;
use crate::store::batch_store::BatchStore;
use crate::store::copies::Copier;
use crate::store::directory::RunDirectory;
use crate::store::memory::{MIN_THREAD_BYTES, MemoryBudget};
use crate::work::stealing::ChunkQueue;
use crate::{
    Advance, CopyStream, EngineError, Hook, LedgerEntry, MemoryLease, Outbox, Participant, Problem,
    Progress, Resources, StealReply,
};

/// The [`Participant`] that searches a [`Problem`].
pub struct Engine {
    /// Held by the computing thread. Everything else is for other threads too.
    driver: Mutex<Driver>,
    compiled: Arc<CompiledProblem>,
    memory: Arc<MemoryLease>,
    memory_limit: u64,
    batches: Arc<BatchStore>,
    directory: Option<Arc<RunDirectory>>,
    chunks: Arc<ChunkQueue>,
    progress: Arc<Mutex<Progress>>,
    is_stealing: AtomicBool,
    copier: Arc<Copier>,
    stop_request: StopRequest,
}

impl Engine {
    /// A checkpoint in `resources.directory` with the same identity is loaded in the first round.
    pub fn new(problem: Problem, mut resources: Resources) -> Result<Self, EngineError> {
        #[cfg(feature = "planted-faults")]
        let problem = crate::breakpoint::apply_fixed_plan(problem);
        if resources.memory_lease.is_some() {
            let expander_bytes = problem.model.count_expander_bytes() as u64;
            let expander_limit = memory_shares::EXPANDERS.compute_bytes(resources.memory_limit);
            let max_thread_count = (resources.memory_limit / MIN_THREAD_BYTES)
                .min(expander_limit / expander_bytes.max(1))
                as usize;
            resources.thread_count = resources.thread_count.min(max_thread_count);
        }
        resources.thread_count = resources.thread_count.max(1);
        let open_directory = |path| Arc::new(RunDirectory::open(path, resources.disk_limit));
        let directory = resources.directory.clone().map(open_directory);
        let budget = MemoryBudget::new(&resources, problem.hooks.get_spill_threshold());
        let storage = Storage::new(budget, directory.clone());
        let is_synchronous = problem.hooks.contains(Hook::WriteSynchronously);
        storage.chains.is_synchronous.store(is_synchronous, Relaxed);
        let compiled = CompiledProblem::new(problem, resources.identity, storage.budget.clone());
        let compiled = Arc::new(compiled?);
        storage.budget.lease.attach_search(&compiled.stop);
        let defers_chunks = compiled.problem.hooks.contains(Hook::DeferChunks);
        let chunks = Arc::new(ChunkQueue::new(resources.memory_limit, defers_chunks));
        let batches = BatchStore::new(storage.clone());
        let driver = Driver::new(&compiled, &resources, &storage, &batches, &chunks);
        Ok(Self {
            progress: Arc::clone(&driver.progress),
            copier: Arc::clone(&driver.replication.copier),
            stop_request: Arc::clone(&driver.replication.stop_request),
            driver: Mutex::new(driver),
            compiled,
            memory: Arc::clone(&storage.budget.lease),
            batches,
            directory,
            chunks,
            memory_limit: resources.memory_limit,
            is_stealing: AtomicBool::new(false),
        })
    }

    /// Saves the committed pieces now, so that a later engine with the same resources resumes there.
    pub fn save_checkpoint(&self) {
        self.driver.lock().save_checkpoint();
    }

    /// Whether the next round leaves this member without shards, while others have some.
    pub fn is_idle(&self) -> bool {
        self.progress.lock().is_handed_over && !self.is_stealing.load(Relaxed)
    }

    /// Returns the number of states in the closed levels of a flat search, and 0 on sets.
    pub fn count_flat_states(&self) -> u128 {
        let progress = self.progress.lock();
        let is_on_sets =
            (progress.execution.as_ref()).is_some_and(|it| it.space == crate::Space::Sets);
        if is_on_sets { 0 } else { progress.state_count }
    }

    /// Returns the coverage of the closed levels, if it is known. Waits for a running round.
    pub fn describe_coverage(&self) -> Option<crate::Coverage> {
        self.driver.lock().describe_coverage()
    }

    /// Replaces `result` if the pool has stopped the run, which looks like an abort to a round. Logs
    /// any exhaustion.
    fn check_resources<T>(&self, result: Result<T, EngineError>) -> Result<T, EngineError> {
        let result = (self.memory.describe_exhaustion())
            .map_or(result, |reason| Err(EngineError::Exhausted(reason)));
        if let Err(EngineError::Exhausted(reason)) = &result {
            let Progress {
                memory_bytes,
                disk_bytes,
                ..
            } = self.get_progress();
            let charged_bytes = self.memory.get_charged_bytes();
            tracing::warn!(
                memory_bytes,
                charged_bytes,
                disk_bytes,
                "the search has exhausted a resource: {reason}"
            );
        }
        result
    }

    /// Takes a chunk of the current round, for this member's own `run_chunk`.
    #[cfg(feature = "planted-faults")]
    pub fn take_deferred_chunk(&self) -> StealReply {
        self.take_chunk(self.driver.lock().round)
    }

    /// Returns the memory of the shards, blocks and dictionaries.
    #[cfg(feature = "planted-faults")]
    pub fn get_charged_bytes(&self) -> u64 {
        self.memory.get_charged_bytes()
    }

    /// Returns the name of the current round in timelines.
    #[cfg(feature = "planted-faults")]
    pub fn get_step_name(&self) -> &'static str {
        self.driver.lock().search.step.get_name()
    }

    /// Makes a checkpoint due in every further round, so that a test does not depend on the clock.
    #[cfg(feature = "planted-faults")]
    pub fn clear_checkpoint_interval(&self) {
        self.driver.lock().is_always_saving = true;
    }
}

fn encode_report(report: &Report) -> Vec<u8> {
    postcard::to_stdvec(report).expect("a report is serializable")
}

fn decode_report(bytes: &[u8]) -> Result<Report, EngineError> {
    postcard::from_bytes(bytes).map_err(describe_error("malformed report"))
}

impl Participant for Engine {
    fn begin_epoch(
        &self,
        member: usize,
        _member_count: usize,
        committed: &[LedgerEntry],
    ) -> Result<(), EngineError> {
        self.driver.lock().begin_epoch(member as u32, committed);
        if !self.compiled.problem.hooks.contains(Hook::KeepStaleBatches) {
            self.batches.take_batches_before(u64::MAX);
        }
        self.chunks.open_round(0);
        self.is_stealing.store(false, Relaxed);
        self.compiled.stop.set_aborted(false);
        Ok(())
    }

    fn abort_epoch(&self) {
        self.compiled.stop.set_aborted(true);
    }

    fn request_stop(&self, leaving_members: &[u32]) {
        tracing::info!(?leaving_members, "stopping at the next commit");
        *self.stop_request.lock() = Some(leaving_members.to_vec());
    }

    fn get_drained_count(&self) -> Option<usize> {
        match self.driver.lock().search.step {
            RoundStep::Stopped(drained_count) => Some(drained_count),
            _ => None,
        }
    }

    fn get_copy_stream(&self) -> Option<&dyn CopyStream> {
        Some(&*self.copier)
    }

    fn run_round(&self, outbox: &dyn Outbox) -> Result<(), EngineError> {
        let driver = &mut *self.driver.lock();
        let batches = match driver.search.step {
            RoundStep::Plan { .. } => Vec::new(),
            _ => self.batches.take_batches_before(driver.round),
        };
        let result = driver.run_round(outbox, &batches);
        self.chunks.mark_complete();
        self.check_resources(result)
    }

    fn deliver_batch(&self, round: u64, batch: Vec<u8>) -> Result<(), EngineError> {
        self.batches.push_batch(round, batch);
        Ok(())
    }

    fn run_idle_work(&self) -> Result<bool, EngineError> {
        let driver = &mut *self.driver.lock();
        if !driver.search.sends_flat_entries() {
            return Ok(false);
        }
        let batches = self.batches.take_early_batches(driver.round);
        if batches.is_empty() {
            return self.check_resources(driver.warm_shards());
        }
        self.check_resources(driver.insert_early_batches(&batches).map(|()| true))
    }

    fn is_stealing_enabled(&self) -> bool {
        self.is_stealing.load(Relaxed)
    }

    fn take_chunk(&self, round: u64) -> StealReply {
        self.chunks.steal_chunks(round)
    }

    fn run_chunk(&self, chunk: &[u8], outbox: &dyn Outbox) -> Result<(), EngineError> {
        self.check_resources(self.driver.lock().run_chunk(chunk, outbox))
    }

    fn take_report(&self) -> Vec<u8> {
        encode_report(&self.driver.lock().take_report())
    }

    fn merge_reports(&self, reports: &[Vec<u8>]) -> Result<Vec<u8>, EngineError> {
        let mut merged = Report::default();
        for report in reports {
            merged.merge(decode_report(report)?)?;
        }
        Ok(encode_report(&merged))
    }

    fn advance_round(&self, merged_report: &[u8]) -> Result<Advance, EngineError> {
        let driver = &mut *self.driver.lock();
        let advance = self.check_resources(driver.advance_round(decode_report(merged_report)?))?;
        self.chunks.open_round(driver.round);
        let is_stealing = matches!(driver.search.step, RoundStep::Level(step) if step.is_stealing);
        self.is_stealing.store(is_stealing, Relaxed);
        self.check_resources(self.batches.spill_if_over_budget().map(|()| advance))
    }

    fn get_progress(&self) -> Progress {
        let progress = self.progress.lock().clone();
        // A round in closure order can take most of a run.
        let round_state_count = match progress.is_replaying || progress.has_levels {
            true => 0,
            false => *self.compiled.round_orbit_count.lock(),
        };
        let audited_count = u128::from(self.compiled.audited_count.load(Relaxed));
        let percentage = (100 * audited_count / progress.owned_state_count.max(1)).min(100);
        Progress {
            phase_percentage: (progress.phase_percentage).map(|it| it.max(percentage as u8)),
            state_count: progress.state_count.saturating_add(round_state_count),
            is_handed_over: false,
            memory_bytes: measure_anonymous_bytes(),
            disk_bytes: (self.directory.as_ref()).map_or(0, |directory| directory.get_used_bytes()),
            memory_limit: self.memory_limit,
            disk_limit: (self.directory.as_ref()).map_or(0, |directory| directory.limit),
            ..progress
        }
    }
}
