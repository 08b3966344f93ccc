//! The computing thread of a member: it runs each step of the search in the space that the
//! strategy selects.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::error::{Interruption, describe_error};
use crate::planner::MemberPlanner;
use crate::search::Search;
use crate::search::ledger::{Ledger, LoggedLedger};
use crate::search::progress::{describe_coverage, describe_progress};
use crate::search::report::{Report, StepResult};
use crate::search::step::RoundStep;
use crate::space::CompiledProblem;
use crate::store::Storage;
use crate::store::batch_store::RoundBatches;
use crate::store::checkpoint::{Checkpointer, Manifest, SavedShard};
use crate::strategies::Strategies;
use crate::work::executor::{Executor, RoundInput};
use crate::work::stealing::ChunkQueue;
use crate::{
    Advance, Coverage, EngineError, LedgerEntry, Outbox, Progress, Resources, SearchOrder, Strategy,
};

/// The segments of one checkpoint are written for at most this long. The rest waits for the next.
const MAX_CHECKPOINT_TIME: Duration = Duration::from_secs(1);
/// The same for members that also write while they wait for each other.
const MAX_SHARED_CHECKPOINT_TIME: Duration = Duration::from_millis(100);
/// A waiting member writes for this long at a time.
const IDLE_WRITE_TIME: Duration = Duration::from_millis(2);

pub struct Driver {
    /// First, so that its writer stops before the shards are dropped.
    pub checkpointer: Option<Checkpointer>,
    has_unsaved_levels: bool,
    compiled: Arc<CompiledProblem>,
    strategies: Strategies,
    planner: MemberPlanner,
    /// The strategy of `executor`, `saved_shards` and the checkpoint.
    strategy: Arc<Strategy>,
    /// `None` until this member has a part in the strategy.
    executor: Option<Box<dyn Executor>>,
    saved_shards: Vec<SavedShard>,
    pub search: Search,
    logged: LoggedLedger,
    member: u32,
    pub round: u64,
    report: Report,
    /// The time that all checkpoints have taken this thread.
    write_time: Duration,
    /// This member has advanced `search` by itself in the current round.
    has_run_solo_rounds: bool,
    pub is_leaving: Arc<AtomicBool>,
    chunks: Arc<ChunkQueue>,
    pub progress: Arc<Mutex<Progress>>,
}

impl Driver {
    pub fn new(
        compiled: &Arc<CompiledProblem>,
        resources: &Resources,
        storage: &Storage,
        chunks: &Arc<ChunkQueue>,
    ) -> Self {
        let interval_ms = compiled.problem.tuning.checkpoint_interval_ms;
        let checkpointer = (storage.directory.clone())
            .map(|directory| Checkpointer::new(directory, compiled.fingerprint, interval_ms));
        let manifest = checkpointer.as_ref().and_then(Checkpointer::read_manifest);
        let manifest = manifest.unwrap_or_else(|| Manifest {
            ledger: Ledger::new(Arc::new(Strategy {
                order: SearchOrder::Levels,
                fingerprint: compiled.fingerprint,
                ..Strategy::default()
            })),
            shards: Vec::new(),
        });
        let mut search = Search::default();
        search.ledger = manifest.ledger;
        Self {
            checkpointer,
            has_unsaved_levels: false,
            compiled: Arc::clone(compiled),
            strategies: Strategies::new(compiled, resources, storage),
            planner: MemberPlanner::new(compiled, resources, &storage.budget),
            strategy: Arc::clone(&search.ledger.strategy),
            executor: None,
            saved_shards: manifest.shards,
            search,
            logged: LoggedLedger::default(),
            member: 0,
            round: 0,
            report: Report::default(),
            write_time: Duration::ZERO,
            has_run_solo_rounds: false,
            is_leaving: Arc::default(),
            chunks: Arc::clone(chunks),
            progress: Arc::default(),
        }
    }

    pub fn begin_epoch(&mut self, member: u32, committed: &[LedgerEntry]) {
        self.planner.cancel_screening();
        self.logged = LoggedLedger::new(committed);
        if let Some(strategy) = &self.logged.strategy
            && strategy.fingerprint == self.compiled.fingerprint
            && *strategy > self.search.ledger.strategy
        {
            self.search.ledger = Ledger::new(Arc::clone(strategy));
        }
        (self.member, self.round, self.search.step) = (member, 0, RoundStep::Inventory);
        (self.report, self.has_run_solo_rounds) = (Report::default(), false);
        self.publish_progress();
    }

    pub fn run_round(
        &mut self,
        outbox: &dyn Outbox,
        batches: &[Arc<RoundBatches>],
    ) -> Result<(), EngineError> {
        self.report = Report::default();
        match self.search.get_solo_member() {
            None => self.report = self.run_step(outbox, batches)?,
            Some(member) if member != self.member => {
                self.planner.cancel_screening();
                self.discard_shards();
            }
            Some(member) => {
                while self.search.get_solo_member() == Some(member) {
                    let report = self.run_step(outbox, &[])?;
                    self.advance_search(report)?;
                }
                let search = postcard::to_stdvec(&self.search).expect("a search is serializable");
                // The log may hold the published levels already, so a new strategy must follow them.
                let is_abandoned = matches!(self.search.step, RoundStep::Inventory)
                    || self.logged.strategy.as_ref() != Some(&self.search.ledger.strategy);
                let entries = is_abandoned.then(|| self.logged.list_tail_entries());
                self.report.result = StepResult::Solo(search, entries.unwrap_or_default());
                self.has_run_solo_rounds = true;
            }
        }
        Ok(())
    }

    fn run_step(
        &mut self,
        outbox: &dyn Outbox,
        batches: &[Arc<RoundBatches>],
    ) -> Result<Report, EngineError> {
        let strategy = Arc::clone(&self.search.ledger.strategy);
        if self.strategy != strategy {
            self.discard_shards();
            self.strategy = strategy;
        }
        if matches!(self.search.step, RoundStep::Plan { .. }) {
            let report = self.planner.run_round(&self.search, self.member)?;
            return Ok(Report {
                result: StepResult::Plan(report),
                ..Report::default()
            });
        }
        self.planner.update_screening(&self.search, self.member)?;
        if matches!(self.search.step, RoundStep::Audit) {
            self.planner.remember_plan(&self.strategy);
        }
        let executor = match &mut self.executor {
            Some(executor) => executor,
            empty => {
                let executor =
                    (self.strategies).create_executor(&self.strategy, &mut self.saved_shards)?;
                empty.insert(executor)
            }
        };
        let (search, problem) = (&self.search, &self.compiled.problem);
        let input = RoundInput {
            search,
            member: self.member,
            outbox,
            chunks: &self.chunks,
            batches,
        };
        let is_new_level = matches!(search.step, RoundStep::Level(step) if !step.is_replay);
        let timeout = search.planning.get_level_timeout(&search.ledger, problem);
        let (result, has_timed_out) = match timeout.filter(|_| is_new_level) {
            None => (executor.run_step(input), false),
            Some(timeout) => (self.compiled.stop)
                .run_with_timeout(timeout, || executor.run_step(input))
                .map_err(describe_error("cannot start the timer thread"))?,
        };
        let mut report = match result {
            Err(EngineError::Aborted) if has_timed_out => Report {
                interruption: Some(Interruption::Overrun),
                ..Report::default()
            },
            result => result?,
        };
        #[cfg(feature = "planted-faults")]
        crate::breakpoint::wait_at_breakpoint(search, &self.compiled)?;
        report.screening = self.planner.take_screening_report()?.map(Box::new);
        (report.leaving_members).extend(self.is_leaving.load(Relaxed).then_some(self.member));
        Ok(report)
    }

    pub fn run_chunk(&mut self, chunk: &[u8], outbox: &dyn Outbox) -> Result<(), EngineError> {
        let describe_misuse =
            || EngineError::Internal("a chunk was stolen before its round".into());
        let input = RoundInput {
            search: &self.search,
            member: self.member,
            outbox,
            chunks: &self.chunks,
            batches: &[],
        };
        let executor = self.executor.as_mut().ok_or_else(describe_misuse)?;
        self.report.merge(executor.run_chunk(input, chunk)?)
    }

    /// Returns this member's report of the round, and logs its work for `benches/src/bin/timeline`.
    pub fn take_report(&mut self) -> Report {
        let levels = match &self.report.result {
            StepResult::Level(report) => &report.levels[..],
            _ => &[],
        };
        tracing::trace!(
            target: "timeline",
            round = self.round,
            step = self.search.step.get_name(),
            expanded = levels.iter().map(|level| level.1.count).sum::<u128>(),
            write = self.write_time.as_micros(),
            "work"
        );
        std::mem::take(&mut self.report)
    }

    pub fn insert_early_batches(&mut self, batches: &[Vec<u8>]) -> Result<(), EngineError> {
        match &mut self.executor {
            Some(executor) => executor.insert_early_batches(batches),
            None => Err(EngineError::Internal(
                "a member without shards received entries".into(),
            )),
        }
    }

    /// Writes a little of what the next checkpoint needs, unless the search is too young to have one.
    /// Returns whether more remains.
    pub fn write_segments(&mut self) -> bool {
        let ledger = &self.search.ledger;
        let is_due = |checkpointer: &Checkpointer| {
            !checkpointer.interval.is_zero()
                && Duration::from_micros(2 * ledger.elapsed_micros) >= checkpointer.interval
        };
        let is_due = matches!(self.search.step, RoundStep::Level(_))
            && self.checkpointer.as_ref().is_some_and(is_due);
        let start = Instant::now();
        let deadline = start + IDLE_WRITE_TIME;
        let executor = self.executor.as_mut().filter(|_| is_due);
        let shards = executor.and_then(|it| it.save_shards(&ledger.key, Some(deadline)));
        self.write_time += start.elapsed();
        shards.is_some() && Instant::now() >= deadline
    }

    /// Drops the shards and the checkpoint, which the search no longer uses.
    fn discard_shards(&mut self) {
        (self.checkpointer.iter_mut()).for_each(Checkpointer::remove_checkpoint);
        (self.executor.take().iter_mut()).for_each(|executor| executor.clear_shards());
        self.saved_shards.clear();
    }

    pub fn advance_round(&mut self, report: Report) -> Result<Advance, EngineError> {
        let mut update = self.logged.create_empty_update();
        match report.result {
            StepResult::Solo(search, entries) => {
                update = self.logged.append_entries(entries);
                if !std::mem::take(&mut self.has_run_solo_rounds) {
                    self.search = postcard::from_bytes(&search)
                        .map_err(describe_error("malformed report"))?;
                    self.publish_progress();
                }
            }
            _ => self.advance_search(report)?,
        }
        self.round += 1;
        // Until an inventory has succeeded, the members may hold different ledgers.
        if matches!(self.search.step, RoundStep::Inventory) {
            return Ok(Advance::Continue(update));
        }
        let is_finished = matches!(self.search.step, RoundStep::Finished(_));
        (update.levels).extend(self.logged.extend(&self.search.ledger, is_finished)?.levels);
        Ok(match &self.search.step {
            RoundStep::Finished(summary) => Advance::Finished(summary.clone()),
            _ => Advance::Continue(update),
        })
    }

    fn advance_search(&mut self, report: Report) -> Result<(), EngineError> {
        let level_count = match (&self.search.step, &report.result) {
            _ if report.interruption.is_some() => None,
            (RoundStep::Level(step), StepResult::Level(closed)) => {
                Some(step.level + closed.levels.len() as u32)
            }
            (RoundStep::Install, _) => Some(u32::MAX),
            _ => None,
        };
        let compiled = self.compiled.select_problem(&self.search.ledger.strategy)?;
        self.search.advance(report, &compiled)?;
        tracing::trace!(next = ?self.search.step, "closed a round");
        let ledger = &self.search.ledger;
        if let (Some(level_count), Some(executor)) = (level_count, &mut self.executor)
            && self.strategy == ledger.strategy
        {
            executor.complete_levels(level_count.min(ledger.get_level_count()));
            self.has_unsaved_levels = true;
        }
        // The last levels are saved during liveness, which can take longer than the exploration.
        let is_consistent =
            level_count.is_some() || matches!(self.search.step, RoundStep::Liveness(_));
        let is_shared = level_count.is_some() && self.search.map.get_sole_owner().is_none();
        let shared_time = is_shared.then(|| Duration::from_micros(ledger.elapsed_micros));
        let is_due = (self.checkpointer.as_ref()).is_some_and(|it| it.is_due(shared_time));
        if is_consistent && is_due && self.has_unsaved_levels {
            self.save_checkpoint(false);
        }
        self.publish_progress();
        Ok(())
    }

    /// See [`Checkpointer::write_manifest`] for `is_urgent`.
    pub fn save_checkpoint(&mut self, is_urgent: bool) {
        let (Some(checkpointer), Some(executor)) = (&mut self.checkpointer, &mut self.executor)
        else {
            return;
        };
        let is_timed = is_urgent || !checkpointer.interval.is_zero();
        let is_shared =
            self.search.sends_flat_entries() && self.search.map.get_sole_owner().is_none();
        let max_time = match is_shared && !is_urgent {
            true => MAX_SHARED_CHECKPOINT_TIME,
            false => MAX_CHECKPOINT_TIME,
        };
        let start = Instant::now();
        let deadline = is_timed.then(|| start + max_time);
        if self.strategy == self.search.ledger.strategy
            && let Some(shards) = executor.save_shards(&self.search.ledger.key, deadline)
        {
            self.has_unsaved_levels = deadline.is_some_and(|deadline| Instant::now() >= deadline);
            let ledger = self.search.ledger.clone();
            checkpointer.write_manifest(Manifest { ledger, shards }, is_urgent);
        }
        self.write_time += start.elapsed();
    }

    pub fn describe_coverage(&self) -> Option<Coverage> {
        describe_coverage(&self.search, &self.compiled)
    }

    fn publish_progress(&mut self) {
        let ledger = &self.search.ledger;
        let executor = self
            .executor
            .as_ref()
            .filter(|_| self.strategy == ledger.strategy);
        let stored_count = executor.map_or(0, |executor| executor.count_stored_states());
        *self.compiled.round_orbit_count.lock() = 0;
        self.compiled.audited_count.store(0, Relaxed);
        let has_tail = self.compiled.problem.order == SearchOrder::Levels
            && !matches!(self.search.step, RoundStep::Inventory);
        let ledger_tail = has_tail.then(|| self.logged.get_tail(ledger)).flatten();
        *self.progress.lock() = Progress {
            ledger_tail,
            owned_state_count: ledger.scale_stored_count(stored_count),
            is_handed_over: self.search.is_dispensable(self.member),
            ..describe_progress(&self.search, &self.compiled)
        };
    }
}
