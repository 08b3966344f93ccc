//! Executes the search's steps on one member's shards.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use fleetcheck_liveness::Operation;
use xxhash_rust::xxh3::xxh3_64;

use super::executor::{Executor, RoundInput};
use super::liveness::{self, LivenessGraph};
use super::owned_shards::OwnedShards;
use super::ranking::LevelNumbers;
use super::round::Round;
use super::router::{Destinations, RoutingTable};
use super::steps::run_step;
use super::threads::Threads;
use super::{level, persistence};
use crate::alone::NoPeers;
use crate::error::{Interruption, RoundError, RoundResult, describe_error};
use crate::search::findings::Findings;
use crate::search::level_report::LevelReport;
use crate::search::load::{Effort, Load};
use crate::search::placement::Capacity;
use crate::search::report::{InventoryReport, MemberInventory, Report, StepResult};
use crate::search::shard_map::OwnershipKey;
use crate::search::step::{LevelStep, RoundStep};
use crate::space::StateSpace;
use crate::store::Storage;
use crate::store::checkpoint::SavedShard;
use crate::store::memory::MemoryAccount;
use crate::store::sender_log::SenderLog;
use crate::{EngineError, Strategy, catch_panic};

/// After this many recoveries from unreadable files, a member ends the run.
const MAX_DATA_LOSS_COUNT: u32 = 8;
/// A member whose entries were stolen would have taken at most this many times as long without that.
const MAX_UNSHARED_RATIO: f64 = 3.0;

pub struct ShardExecutor<S: StateSpace> {
    shards: OwnedShards<S>,
    /// A checkpoint that the next inventory loads.
    saved_shards: Vec<SavedShard>,
    capacity: Capacity,
    /// That of the current map. The next epoch has other indexes, so each member reports its own.
    speed_factor: f64,
    threads: Threads<S>,
    log: SenderLog,
    liveness_graph: Option<LivenessGraph<S>>,
    /// What the ranking rounds of a level have computed so far.
    numbers: LevelNumbers,
    shared_memory: MemoryAccount,
    effort: Effort,
    /// Of the batches that were inserted before the step that consumes them.
    early_report: Report,
    data_loss_count: u32,
}

impl<S: StateSpace> ShardExecutor<S> {
    pub fn new(
        space: S,
        strategy: &Strategy,
        storage: &Storage,
        capacity: Capacity,
        saved_shards: Vec<SavedShard>,
    ) -> Self {
        let identity = xxh3_64(&postcard::to_stdvec(strategy).expect("a strategy is serializable"));
        Self {
            log: storage.create_sender_log(!space.get_compiled().problem.tuning.no_sender_log),
            shards: OwnedShards::new(Arc::new(space), storage.clone(), identity),
            liveness_graph: None,
            numbers: LevelNumbers::default(),
            saved_shards,
            capacity,
            speed_factor: 1.0,
            threads: Threads::new(storage.budget.get_thread_count() as usize),
            shared_memory: MemoryAccount::new(&storage.budget),
            effort: Effort::default(),
            early_report: Report::default(),
            data_loss_count: 0,
        }
    }

    /// Calls `run` with a round in which the shards that hold `level` get no messages.
    fn open_round<R>(
        &mut self,
        input: Option<RoundInput>,
        level: Option<u32>,
        run: impl FnOnce(&mut Round<S>) -> RoundResult<R>,
    ) -> RoundResult<R> {
        let member_count = input.map_or(0, |input| input.search.balancer.capacities.len());
        let destinations = &Destinations {
            space: &*self.shards.space,
            shards: &self.shards,
            table: RoutingTable::new(&self.shards, member_count, level),
            outbox: input.map_or(&NoPeers, |input| input.outbox),
            log: &self.log,
            budget: &self.shards.storage.budget,
        };
        let threads = &mut self.threads;
        catch_panic(|| {
            run(&mut Round {
                threads,
                destinations,
            })
        })
    }

    fn create_report(&mut self, result: RoundResult<StepResult>) -> Result<Report, EngineError> {
        let compiled = self.shards.space.get_compiled();
        // A stopped canonicalizer leaves states as they are, so no result of the round is valid.
        let result = match compiled.check_abort() {
            Err(error) if compiled.canonicalizer.is_some() => Err(error.into()),
            _ => result,
        };
        let mut report = Report::default();
        for state in self.threads.pool.iterate_states() {
            let remote_count = std::mem::take(&mut state.router.remote_count);
            state.costs.local_count = state.router.sent.count.saturating_sub(remote_count);
            report.costs.merge(std::mem::take(&mut state.costs));
            report.sent += std::mem::take(&mut state.router.sent);
            report.received += std::mem::take(&mut state.router.received);
            (report.new_values).merge(self.shards.space.take_new_values(&mut state.context));
            if result.is_err() {
                Findings::default().drain_from(&mut state.findings);
            }
        }
        (self.shared_memory).set_bytes(self.shards.space.get_shared_bytes());
        if !self.shards.storage.has_room_for_optional_data() {
            self.log.discard_levels();
        }
        match result {
            Ok(result) => report.result = result,
            Err(RoundError::Fatal(error)) => return Err(*error),
            Err(RoundError::Interrupted(interruption)) => {
                self.handle_interruption(interruption)?;
                report.interruption = Some(interruption);
            }
        }
        Ok(report)
    }

    fn handle_interruption(&mut self, interruption: Interruption) -> Result<(), EngineError> {
        if interruption != Interruption::DataLoss {
            let context = &mut self.threads.get_first_state(&self.shards.space).context;
            self.shards.collect_garbage(context);
            return Ok(());
        }
        // After a failed read other files are likely to be lost too, and finding them one by one
        // would cost a recovery each.
        self.shards.clear_all_shards();
        self.data_loss_count += 1;
        if self.data_loss_count > MAX_DATA_LOSS_COUNT {
            return Err(EngineError::Exhausted(format!(
                "the disk is unreliable: spilled states were unreadable {} times",
                self.data_loss_count
            )));
        }
        Ok(())
    }

    fn dispatch_step(&mut self, input: RoundInput) -> RoundResult<StepResult> {
        let (step, start) = (&input.search.step, Instant::now());
        (self.shards.space).adopt_distribution(&input.search.ledger.key.bits, &input.search.wire);
        if let RoundStep::Liveness(check) = step {
            return self.run_liveness_round(input, &check.operations);
        }
        self.discard_liveness_graph();
        if matches!(step, RoundStep::Inventory) {
            return self.take_inventory(input).map(StepResult::Inventory);
        }
        self.prepare_shards(input)?;
        if input.search.receives_entries() && !input.batches.is_empty() {
            self.open_round(Some(input), None, |round| {
                round.insert_batches(input.batches)
            })?;
        }
        let level = match step {
            RoundStep::Seed if input.search.map.shards[0].owner != input.member => {
                return Ok(StepResult::None);
            }
            RoundStep::Seed => Some(0),
            RoundStep::Level(step) => Some(step.level + 1),
            _ => None,
        };
        let (effort, mut numbers) = (self.effort, std::mem::take(&mut self.numbers));
        let mut result = self.open_round(Some(input), level, |round| {
            run_step(round, input, effort, &mut numbers)
        })?;
        self.numbers = numbers;
        if let (RoundStep::Level(step), StepResult::Level(report)) = (step, &mut result) {
            self.measure_load(input, *step, start, report);
        }
        self.shards.clear_retired_shards();
        Ok(result)
    }

    fn run_liveness_round(
        &mut self,
        input: RoundInput,
        operations: &[Operation],
    ) -> RoundResult<StepResult> {
        let mut graph = self.liveness_graph.take();
        let result = self.open_round(Some(input), None, |round| {
            liveness::run_operations(round, input, operations, &mut graph)
        });
        self.liveness_graph = graph;
        result
            .map(StepResult::Liveness)
            .inspect_err(|_| self.discard_liveness_graph())
    }

    fn discard_liveness_graph(&mut self) {
        self.liveness_graph = None;
        *self.shards.has_liveness_graph.get_mut() = false;
    }

    fn measure_load(
        &mut self,
        input: RoundInput,
        step: LevelStep,
        start: Instant,
        report: &mut LevelReport,
    ) {
        let entry_count = report.levels.iter().map(|level| level.0.entry_count).sum();
        let micros = start.elapsed().as_micros() as u64;
        tracing::trace!(step.level, entry_count, micros, "explored a level");
        let unshared_micros = match (step.is_stealing, &report.levels[..]) {
            (true, [(inserted, expanded)]) => {
                let stolen_share =
                    1.0 - expanded.count as f64 / inserted.count_checksum.count.max(1) as f64;
                let gain = input.search.balancer.costs.estimate_stealing_gain();
                let ratio = 1.0 / (1.0 - stolen_share * gain.max(0.0));
                (micros as f64 * ratio.min(MAX_UNSHARED_RATIO)) as u64
            }
            _ => micros,
        };
        if !step.is_replay {
            self.effort.entry_count += entry_count;
            self.effort.micros += unshared_micros;
        }
        let (sizes, total) = (
            self.shards.measure_shards().0,
            input.search.ledger.entry_count,
        );
        report.weight_divisor = self.shards.space.get_weight_divisor();
        report.codec = self.shards.space.summarize_codec();
        report.load = Load {
            stored_bytes: self.shards.storage.budget.lease.get_charged_bytes(),
            max_busy_micros: micros,
            total_busy_micros: micros,
            max_unshared_micros: unshared_micros,
            total_unshared_micros: unshared_micros,
            max_effort_micros: self.effort.micros,
            total_effort_micros: self.effort.micros,
            ..(input.search.balancer).measure_load(
                input.member as usize,
                &sizes,
                entry_count,
                total,
            )
        };
    }

    fn take_inventory(&mut self, input: RoundInput) -> RoundResult<InventoryReport> {
        let saved_shards = std::mem::take(&mut self.saved_shards);
        if !saved_shards.is_empty() {
            self.adopt_codec(input);
            self.shards.key = input.search.ledger.key.clone();
            let ranges = saved_shards.iter().map(|saved| saved.range.clone());
            self.shards.owned = ranges
                .map(|range| self.shards.create_shard(range))
                .collect();
            let result = self.open_round(None, None, |round| {
                persistence::restore_shards(round, &saved_shards)
            });
            match &result {
                // The next epoch loads them again.
                Err(RoundError::Fatal(_)) => {
                    (self.saved_shards, self.shards.owned) = (saved_shards, Vec::new())
                }
                Err(RoundError::Interrupted(_)) => self.shards.clear_all_shards(),
                Ok(()) => {}
            }
            result?;
        }
        self.shards.clear_retired_shards();
        // A loss that shows only later would cost another recovery.
        if (self.shards.owned.iter()).any(|shard| shard.states.lock().has_lost_file()) {
            self.shards.clear_all_shards();
        }
        let fingerprint = self.shards.space.get_compiled().fingerprint;
        Ok(InventoryReport {
            ledger: input.search.ledger.clone(),
            planning: input.search.planning.clone().into(),
            wire_generation: input.search.wire.generation,
            shards: [(
                self.shards.key.clone(),
                self.shards.list_assignments(input.member),
            )]
            .into(),
            members: vec![MemberInventory {
                index: input.member,
                capacity: self.capacity,
                speed_factor: self.speed_factor,
                is_short_of_space: self.shards.storage.is_short_of_space(),
                fingerprint,
            }],
        })
    }

    /// Adopts a new map and rolls the kept shards back to it, and discards unwanted traffic.
    fn prepare_shards(&mut self, input: RoundInput) -> RoundResult {
        let search = input.search;
        let is_new_map = !Arc::ptr_eq(&search.map, &self.shards.map);
        if is_new_map {
            self.effort = Effort::default();
            self.speed_factor = search.balancer.speed_factors[input.member as usize];
            if self.shards.key != search.ledger.key {
                self.log.forget_levels();
            }
            (self.shards).apply_map(&search.map, &search.ledger.key, input.member);
        } else if search.step.consumes_traffic() || search.in_flight.count == 0 {
            return Ok(());
        }
        if !matches!(search.step, RoundStep::Transfer) {
            self.shards.clear_retired_shards();
        }
        self.open_round(Some(input), None, |round| {
            round.visit_shards(|state, shard| {
                shard.inbox.lock().clear();
                let mut states = shard.states.lock();
                let _workspace = states.reserve_workspace();
                states.discard_open_level(&mut state.context);
                if is_new_map && !search.holds_next_level {
                    states.roll_back(&mut state.context, shard.level_count.load(Relaxed))?;
                }
                states.spill_if_over_budget(&mut state.context)
            })
        })?;
        if is_new_map {
            self.adopt_codec(input);
        }
        Ok(())
    }

    /// No shard may have an open level or an entry in its inbox.
    fn adopt_codec(&self, input: RoundInput) {
        if let Some(summary) = &input.search.ledger.codec {
            self.shards.space.adopt_codec(summary);
        }
    }
}

impl<S: StateSpace> Executor for ShardExecutor<S> {
    fn run_step(&mut self, input: RoundInput) -> Result<Report, EngineError> {
        let result = self.dispatch_step(input);
        let (mut report, early_report) = (
            self.create_report(result)?,
            std::mem::take(&mut self.early_report),
        );
        if !matches!(input.search.step, RoundStep::Inventory) {
            report.merge(early_report)?;
        }
        Ok(report)
    }

    fn insert_early_batches(&mut self, batches: &[Vec<u8>]) -> Result<(), EngineError> {
        let start = Instant::now();
        let result = self.open_round(None, None, |round| {
            let destinations = round.destinations;
            round.run_tasks(batches, |state, batch| {
                state.insert_batch(batch, destinations)
            })
        });
        self.effort.micros += start.elapsed().as_micros() as u64;
        let report = self.create_report(result.map(|()| StepResult::None))?;
        self.early_report.merge(report)
    }

    fn run_chunk(&mut self, input: RoundInput, chunk: &[u8]) -> Result<Report, EngineError> {
        let RoundStep::Level(step) = input.search.step else {
            let message = "a chunk was stolen outside a level";
            return Err(EngineError::Internal(message.into()));
        };
        let chunks: Vec<_> =
            postcard::from_bytes(chunk).map_err(describe_error("malformed chunk"))?;
        let result = self.open_round(Some(input), Some(step.level + 1), |round| {
            level::expand_stolen_chunks(round, &chunks, step)
        });
        // The costs are those of an owner.
        Ok(Report {
            costs: Default::default(),
            ..self.create_report(result.map(StepResult::Level))?
        })
    }

    fn complete_levels(&mut self, level_count: u32) {
        self.shards.complete_levels(level_count);
    }

    fn count_stored_states(&self) -> u128 {
        self.shards.measure_shards().1
    }

    fn save_shards(
        &mut self,
        key: &OwnershipKey,
        deadline: Option<Instant>,
    ) -> Option<Vec<SavedShard>> {
        // A checkpoint that has not been loaded yet is better than the empty shards.
        if !self.saved_shards.is_empty() || self.shards.key != *key {
            return None;
        }
        let result = self.open_round(None, None, |round| {
            persistence::save_shards(round, deadline)
        });
        result
            .inspect_err(|error| tracing::warn!("a checkpoint failed: {error:?}"))
            .ok()
    }

    fn clear_shards(&mut self) {
        self.shards.clear_all_shards();
    }
}
