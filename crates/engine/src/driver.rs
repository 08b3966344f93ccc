//! The computing thread of a member: it runs each step of the search in the space that the
//! strategy selects.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::error::{Interruption, describe_error, ensure};
use crate::planner::MemberPlanner;
use crate::replication::Replication;
use crate::search::Search;
use crate::search::holders::Location;
use crate::search::ledger::{Ledger, LoggedLedger};
use crate::search::parts_delivery::compute_parts_digest;
use crate::search::progress::{describe_coverage, describe_progress};
use crate::search::report::{Report, StepResult};
use crate::search::shard_map::Sharding;
use crate::search::step::RoundStep;
use crate::space::CompiledProblem;
use crate::store::Storage;
use crate::store::batch_store::{BatchStore, RoundBatches};
use crate::store::checkpoint::Checkpointer;
use crate::strategies::Strategies;
use crate::work::executor::{Executor, RoundInput};
use crate::work::stealing::ChunkQueue;
use crate::{
    Advance, Coverage, EngineError, LedgerEntry, Outbox, Progress, Resources, SearchOrder, Strategy,
};

/// A member that runs rounds alone lets the others have its ledger after this time.
const MAX_SOLO_TIME: Duration = Duration::from_secs(2);

pub struct Driver {
    checkpointer: Option<Checkpointer>,
    /// Every round saves, whatever the search has scheduled.
    pub is_always_saving: bool,
    compiled: Arc<CompiledProblem>,
    storage: Storage,
    strategies: Strategies,
    planner: MemberPlanner,
    /// The strategy of `executor`.
    strategy: Arc<Strategy>,
    /// `None` while this member has no part in the strategy.
    executor: Option<Box<dyn Executor>>,
    /// The strategy and the shardings whose chains the member has kept.
    retained: Option<(Arc<Strategy>, Sharding, Option<Sharding>)>,
    pub search: Search,
    pub replication: Replication,
    location: Location,
    logged: LoggedLedger,
    member: u32,
    pub round: u64,
    report: Report,
    /// This member has advanced `search` by itself in the current round.
    has_run_solo_rounds: bool,
    batches: Arc<BatchStore>,
    chunks: Arc<ChunkQueue>,
    pub progress: Arc<Mutex<Progress>>,
}

impl Driver {
    pub fn new(
        compiled: &Arc<CompiledProblem>,
        resources: &Resources,
        storage: &Storage,
        batches: &Arc<BatchStore>,
        chunks: &Arc<ChunkQueue>,
    ) -> Self {
        let checkpointer = (storage.directory.clone())
            .map(|directory| Checkpointer::new(directory, compiled.fingerprint));
        let ledger = checkpointer.as_ref().and_then(Checkpointer::read_manifest);
        storage.chains.load_files();
        let mut search = Search::default();
        search.ledger = ledger.unwrap_or_else(|| {
            Ledger::new(Arc::new(Strategy {
                order: SearchOrder::Levels,
                fingerprint: compiled.fingerprint,
                ..Strategy::default()
            }))
        });
        Self {
            checkpointer,
            is_always_saving: false,
            compiled: Arc::clone(compiled),
            storage: storage.clone(),
            strategies: Strategies::new(compiled, resources, storage),
            planner: MemberPlanner::new(compiled, resources, &storage.budget),
            strategy: Arc::clone(&search.ledger.strategy),
            executor: None,
            retained: None,
            search,
            replication: Replication::new(storage),
            location: Location::new(resources.zone.as_deref()),
            logged: LoggedLedger::default(),
            member: 0,
            round: 0,
            report: Report::default(),
            has_run_solo_rounds: false,
            batches: Arc::clone(batches),
            chunks: Arc::clone(chunks),
            progress: Arc::default(),
        }
    }

    pub fn begin_epoch(&mut self, member: u32, committed: &[LedgerEntry]) {
        self.planner.cancel_screening();
        self.replication.begin_epoch(member);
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
                self.executor = None;
                self.remove_obsolete_chains();
                self.replication.follow_search(&self.search);
                self.write_manifest(false);
            }
            Some(member) => {
                let start = Instant::now();
                let is_timed = !self.compiled.problem.tuning.ignore_speeds;
                while self.search.get_solo_member() == Some(member)
                    && !(is_timed && start.elapsed() > MAX_SOLO_TIME)
                {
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
        let (strategy, start) = (Arc::clone(&self.search.ledger.strategy), Instant::now());
        if self.strategy != strategy {
            (self.executor, self.strategy) = (None, strategy);
        }
        self.remove_obsolete_chains();
        self.replication.follow_search(&self.search);
        let step = &self.search.step;
        if let RoundStep::ShareParts { delivery, .. } = step {
            for &(receiver, _) in delivery.routes.iter().filter(|it| it.1 == self.member) {
                let parts = postcard::to_stdvec(&self.search.wire.parts);
                outbox.send_batch(receiver as usize, parts.expect("parts are serializable"))?;
            }
            return Ok(Report::default());
        }
        let is_save_due = self.search.saves.is_due(step)
            || self.is_always_saving && step.may_save()
            || matches!(step, RoundStep::Stop) && self.replication.is_leaving();
        if is_save_due {
            self.write_manifest(false);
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
            self.planner.remember_plan(&self.search)?;
        }
        let executor = match &mut self.executor {
            Some(executor) => executor,
            empty => empty.insert(self.strategies.create_executor(&self.strategy)?),
        };
        let (search, problem) = (&self.search, &self.compiled.problem);
        let (store, round) = (&self.batches, self.round);
        let input = RoundInput {
            search,
            member: self.member,
            outbox,
            chunks: &self.chunks,
            batches,
            take_early_batches: &|| store.take_early_batches(round),
            is_save_due,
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
        // The round may have opened chains.
        self.progress.lock().owned_state_count =
            (search.ledger).scale_stored_count(executor.count_stored_states());
        if self.is_saving_synchronous() {
            self.storage.chains.flush();
        }
        #[cfg(feature = "planted-faults")]
        crate::breakpoint::wait_at_breakpoint(search, &self.compiled)?;
        report.screening = self.planner.take_screening_report()?.map(Box::new);
        report.busy_micros = start.elapsed().as_micros() as u64;
        self.report_copies(&mut report);
        Ok(report)
    }

    /// Adds to `report` what the search needs to know of this member's copies.
    fn report_copies(&mut self, report: &mut Report) {
        let (search, replication) = (&self.search, &mut self.replication);
        if let StepResult::Inventory(inventory) = &mut report.result {
            inventory.members[0].location = self.location;
            return;
        }
        // A member that learns within a stop that it leaves has not saved.
        if !matches!(search.step, RoundStep::Stop) {
            replication.follow_search(search);
        }
        let is_timed = !self.compiled.problem.tuning.ignore_speeds;
        match search.step {
            RoundStep::Stop if is_timed => replication.wait_until_drained(),
            RoundStep::Move { .. } => replication.copier.notify_worker(),
            _ => {}
        }
        report.stop = replication.create_stop_report();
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
            take_early_batches: &Vec::new,
            is_save_due: false,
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
            write = (self.executor.as_ref()).map_or(0, |it| it.get_save_time().as_micros()),
            "work"
        );
        std::mem::take(&mut self.report)
    }

    /// See [`Executor::warm_shards`].
    pub fn warm_shards(&mut self) -> Result<bool, EngineError> {
        let is_level = matches!(self.search.step, RoundStep::Level(_));
        let executor = self.executor.as_mut().filter(|_| is_level);
        executor.map_or(Ok(false), |it| it.warm_shards())
    }

    pub fn insert_early_batches(&mut self, batches: &[Vec<u8>]) -> Result<(), EngineError> {
        match &mut self.executor {
            Some(executor) => executor.insert_early_batches(batches),
            None => Err(EngineError::Internal(
                "a member without shards received entries".into(),
            )),
        }
    }

    /// Deletes the chains that no sharding of the ledger has, if those have changed.
    fn remove_obsolete_chains(&mut self) {
        let Ledger {
            strategy,
            sharding,
            previous_sharding: previous,
            ..
        } = &self.search.ledger;
        // Until an inventory has succeeded, the ledger may be older than the chains.
        if matches!(self.search.step, RoundStep::Inventory)
            || (self.retained.as_ref())
                .is_some_and(|it| (&it.0, &it.1, &it.2) == (strategy, sharding, previous))
        {
            return;
        }
        let shardings = previous.iter().chain([sharding]);
        let ids = BTreeSet::from_iter(shardings.flat_map(|it| it.list_chains(strategy)));
        self.storage.chains.remove_chains(|id| !ids.contains(id));
        self.retained = Some((Arc::clone(strategy), sharding.clone(), previous.clone()));
    }

    /// Whether a round ends only when its files are written, so that a test does not depend on the clock.
    fn is_saving_synchronous(&self) -> bool {
        self.is_always_saving || self.compiled.problem.tuning.checkpoint_interval_ms == Some(0)
    }

    /// See [`Checkpointer::write_manifest`] for `is_urgent`.
    fn write_manifest(&mut self, is_urgent: bool) {
        let is_urgent = is_urgent || self.is_saving_synchronous();
        if let Some(checkpointer) = &mut self.checkpointer {
            checkpointer.write_manifest(&self.search.ledger, is_urgent);
        }
    }

    /// Adopts the agreed parts, if the round that has just ended has sent them to this member.
    fn receive_parts(&mut self) -> Result<(), EngineError> {
        let RoundStep::ShareParts { delivery, .. } = &self.search.step else {
            return Ok(());
        };
        for batches in self.batches.take_batches_before(self.round + 1) {
            while let Some(batch) = batches.pop_batch().map_err(describe_error("lost parts"))? {
                self.search.wire.parts =
                    postcard::from_bytes(&batch).map_err(describe_error("malformed parts"))?;
            }
        }
        let digest = compute_parts_digest(&self.search.wire.parts);
        ensure!(
            digest == delivery.digest,
            "the agreed parts have the digest {digest:x} instead of {:x}",
            delivery.digest
        );
        Ok(())
    }

    pub fn advance_round(&mut self, report: Report) -> Result<Advance, EngineError> {
        self.receive_parts()?;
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
        let compiled = self.compiled.select_problem(&self.search.ledger.strategy)?;
        // Only these rounds have run on the shards of the map, and have checked what they received.
        let is_committed = report.interruption.is_none()
            && self.search.step.consumes_traffic()
            && !matches!(self.search.step, RoundStep::Liveness(_));
        let (map, is_inventory) = (
            Arc::clone(&self.search.map),
            matches!(self.search.step, RoundStep::Inventory) && report.interruption.is_none(),
        );
        self.search.advance(report, &compiled)?;
        if is_inventory {
            self.location.slot = self.search.ring.get_slot(self.member);
        }
        tracing::trace!(next = ?self.search.step, "closed a round");
        if let Some(executor) = &mut self.executor
            && is_committed
            && Arc::ptr_eq(&map, &self.search.map)
        {
            executor.commit_position(self.search.committed);
        }
        self.publish_progress();
        Ok(())
    }

    /// Saves what the shards have committed, so that it survives the process.
    pub fn save_checkpoint(&mut self) {
        if let Some(executor) = &mut self.executor {
            executor.save_shards();
        }
        self.storage.chains.flush();
        self.write_manifest(true);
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
            is_handed_over: !matches!(
                self.search.step,
                RoundStep::Inventory | RoundStep::Transfer | RoundStep::Install
            ) && (self.search.map.shards.iter())
                .all(|shard| shard.owner != self.member),
            ..describe_progress(&self.search, &self.compiled)
        };
    }
}
