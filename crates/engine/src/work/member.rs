//! Executes the search's steps on one member's shards.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fleetcheck_liveness::Operation;

use super::dictionary_bound::{DictionaryGrowth, compute_max_dictionary_bytes};
use super::executor::{Executor, RoundInput};
use super::level;
use super::liveness::{self, LivenessGraph, RetainedFacts};
use super::owned_shards::OwnedShards;
use super::ranking::Ranking;
use super::round::Round;
use super::router::{Destinations, RoutingTable};
use super::steps::run_step;
use super::threads::Threads;
use crate::alone::NoPeers;
use crate::error::{Interruption, RoundError, RoundResult, describe_error};
use crate::search::findings::Findings;
use crate::search::level_report::LevelReport;
use crate::search::load::{Effort, Load};
use crate::search::placement::Capacity;
use crate::search::position::{Position, WHOLE};
use crate::search::report::{InventoryReport, MemberInventory, Report, StepResult};
use crate::search::shard_map::Assignment;
use crate::search::step::{LevelStep, RoundStep};
use crate::space::StateSpace;
use crate::store::memory::MemoryAccount;
use crate::store::{OwnedShard, Storage};
use crate::{EngineError, Hook, catch_panic};

/// After this many recoveries from unreadable files, a member leaves the run.
const MAX_DATA_LOSS_COUNT: u32 = 8;
/// The effort of a member reflects about this many intervals between two saves.
const EFFORT_SAVE_COUNT: u64 = 6;
/// A member whose entries were stolen would have taken at most this many times as long without that.
const MAX_UNSHARED_RATIO: f64 = 3.0;

pub struct ShardExecutor<S: StateSpace> {
    shards: OwnedShards<S>,
    capacity: Capacity,
    /// That of the current map. The next epoch has other indexes, so each member reports its own.
    speed_factor: f64,
    threads: Threads<S>,
    liveness_graph: Option<LivenessGraph<S>>,
    liveness_facts: Option<RetainedFacts>,
    ranking: Ranking,
    dictionary_growth: DictionaryGrowth,
    shared_memory: MemoryAccount,
    effort: Effort,
    /// Of the expansion in the last piece.
    piece_effort: Effort,
    /// The entries of the shards that were warmed in idle time, and the time of a thread for them.
    warming_effort: Effort,
    /// Of the batches that were inserted before the step that consumes them.
    early_report: Report,
    /// The last step has failed, so a shard may lack the level whose successors arrive.
    has_failed: bool,
    data_loss_count: u32,
}

impl<S: StateSpace> ShardExecutor<S> {
    pub fn new(space: S, storage: &Storage, capacity: Capacity) -> Self {
        Self {
            shards: OwnedShards::new(Arc::new(space), storage.clone()),
            liveness_graph: None,
            liveness_facts: None,
            ranking: Ranking::default(),
            dictionary_growth: DictionaryGrowth::default(),
            capacity,
            speed_factor: 1.0,
            threads: Threads::new(storage.budget.get_thread_count() as usize),
            shared_memory: MemoryAccount::new(&storage.budget),
            effort: Effort::default(),
            piece_effort: Effort::default(),
            warming_effort: Effort::default(),
            early_report: Report::default(),
            has_failed: false,
            data_loss_count: 0,
        }
    }

    /// Calls `run` with a round in which the shards that have reached `end` get no messages.
    fn open_round<R>(
        &mut self,
        input: Option<RoundInput>,
        end: Option<Position>,
        run: impl FnOnce(&mut Round<S>) -> RoundResult<R>,
    ) -> RoundResult<R> {
        let member_count = input.map_or(0, |input| input.search.balancer.capacities.len());
        let destinations = &Destinations {
            space: &*self.shards.space,
            shards: &self.shards,
            table: RoutingTable::new(&self.shards, member_count, end),
            outbox: input.map_or(&NoPeers, |input| input.outbox),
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
            self.early_report.received += std::mem::take(&mut state.early_traffic);
            if result.is_err() {
                state.expanded_count = 0;
                Findings::default().drain_from(&mut state.findings);
            }
        }
        (self.shared_memory).set_bytes(self.shards.space.get_shared_bytes());
        self.has_failed |= result.is_err();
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
        self.shards.recover_shards();
        self.data_loss_count += 1;
        if self.data_loss_count > MAX_DATA_LOSS_COUNT {
            return Err(EngineError::UnreliableDisk(format!(
                "the disk is unreliable: spilled states were unreadable {} times",
                self.data_loss_count
            )));
        }
        Ok(())
    }

    fn dispatch_step(&mut self, input: RoundInput) -> RoundResult<StepResult> {
        let (step, start) = (&input.search.step, Instant::now());
        (self.shards.space)
            .adopt_distribution(&input.search.ledger.sharding.key.bits, &input.search.wire);
        if let RoundStep::Liveness(check) = step {
            return self.run_liveness_round(input, &check.operations);
        }
        self.discard_liveness_graph();
        if matches!(step, RoundStep::Inventory) {
            return Ok(StepResult::Inventory(self.take_inventory(input)?.into()));
        }
        self.prepare_shards(input)?;
        if input.is_save_due && !matches!(step, RoundStep::Level(_)) {
            self.open_round(None, None, |round| round.save_shards())?;
        }
        if input.search.receives_entries() && !input.batches.is_empty() {
            self.open_round(Some(input), None, |round| {
                round.insert_batches(input.batches)
            })?;
        }
        let end = match step {
            RoundStep::Seed if input.search.map.shards[0].owner != input.member => {
                return Ok(StepResult::None);
            }
            RoundStep::Seed => Some(Position::new(0, WHOLE, 0)),
            RoundStep::Level(step) => Some(input.search.get_piece_end(*step)),
            _ => None,
        };
        let previous_save_time = self.threads.save_time;
        let (effort, mut ranking) = (self.effort, std::mem::take(&mut self.ranking));
        let mut growth = std::mem::take(&mut self.dictionary_growth);
        let result = self.open_round(Some(input), end, |round| {
            run_step(round, input, effort, &mut ranking, &mut growth)
        });
        // The ranks outlast an aborted round.
        (self.ranking, self.dictionary_growth) = (ranking, growth);
        let mut result = result?;
        if let (RoundStep::Level(step), StepResult::Level(report)) = (step, &mut result) {
            self.measure_load(input, *step, start, report);
            let save_time = self.threads.save_time - previous_save_time;
            report.load.max_save_micros = save_time.as_micros() as u64;
        }
        self.shards.retired.clear();
        Ok(result)
    }

    fn run_liveness_round(
        &mut self,
        input: RoundInput,
        operations: &[Operation],
    ) -> RoundResult<StepResult> {
        let (mut graph, mut facts) = (self.liveness_graph.take(), self.liveness_facts.take());
        let result = self.open_round(Some(input), None, |round| {
            round.save_shards_if_due(input)?;
            liveness::run_operations(round, input, operations, &mut graph, &mut facts)
        });
        (self.liveness_graph, self.liveness_facts) = (graph, facts);
        result
            .map(StepResult::Liveness)
            .inspect_err(|_| self.discard_liveness_graph())
    }

    fn discard_liveness_graph(&mut self) {
        if let Some(graph) = self.liveness_graph.take() {
            self.liveness_facts = graph.into_facts(&self.shards.storage.budget);
        }
        *self.shards.has_liveness_graph.get_mut() = false;
    }

    fn measure_load(
        &mut self,
        input: RoundInput,
        step: LevelStep,
        start: Instant,
        report: &mut LevelReport,
    ) {
        let (entry_count, micros) = (
            report.listed_entry_count,
            start.elapsed().as_micros() as u64,
        );
        self.piece_effort = Effort {
            entry_count: report.expanded_entry_count,
            micros: report.expansion_micros,
        };
        tracing::trace!(step.level, entry_count, micros, "explored a piece");
        let unshared_micros = match step.is_stealing {
            true => {
                let stolen_count = entry_count.saturating_sub(report.expanded_entry_count);
                let stolen_share = stolen_count as f64 / entry_count.max(1) as f64;
                let gain = input.search.balancer.costs.estimate_stealing_gain();
                let ratio = 1.0 / (1.0 - stolen_share * gain.max(0.0));
                (micros as f64 * ratio.min(MAX_UNSHARED_RATIO)) as u64
            }
            false => micros,
        };
        // All members forget at the same time, so that their efforts stay comparable.
        if input.is_save_due {
            self.effort.entry_count -= self.effort.entry_count / EFFORT_SAVE_COUNT;
            self.effort.micros -= self.effort.micros / EFFORT_SAVE_COUNT;
        }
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
            stored_bytes: self.shards.storage.budget.estimate_needed_bytes(),
            max_busy_micros: micros,
            total_busy_micros: micros,
            max_unshared_micros: unshared_micros,
            total_unshared_micros: unshared_micros,
            max_effort_micros: self.effort.micros,
            total_effort_micros: self.effort.micros,
            ..(input.search.balancer).measure_load(
                input.member as usize,
                &sizes,
                report.levels.iter().map(|level| level.0.entry_count).sum(),
                total,
            )
        };
    }

    fn take_inventory(&mut self, input: RoundInput) -> RoundResult<InventoryReport> {
        self.shards.retired.clear();
        // A loss that shows only later would cost another recovery.
        if (self.shards.owned.iter()).any(|shard| shard.states.lock().has_lost_file()) {
            self.shards.recover_shards();
        }
        let hooks = &self.shards.space.get_compiled().problem.hooks;
        let discards_open_levels = hooks.contains(Hook::DiscardOpenLevels);
        self.discard_traffic();
        self.open_round(None, None, |round| {
            round.visit_shards(|state, shard| {
                let mut states = shard.states.lock();
                let _workspace = states.reserve_workspace();
                states.discard_uncommitted_levels(&mut state.context)?;
                if discards_open_levels {
                    states.discard_open_level(&mut state.context);
                }
                states.spill_if_over_budget(&mut state.context)
            })
        })?;
        let ledger = &input.search.ledger;
        let shardings = ledger.previous_sharding.iter().chain([&ledger.sharding]);
        let wire = input.search.wire.summarize_agreement();
        let parts_digest = wire.parts_digest;
        Ok(InventoryReport {
            ledger: ledger.clone(),
            planning: input.search.planning.clone().into(),
            wire,
            estimates: input.search.get_estimates(),
            shardings: shardings.cloned().collect(),
            members: vec![MemberInventory {
                index: input.member,
                capacity: self.capacity,
                location: Default::default(),
                speed_factor: self.speed_factor,
                chains: self.shards.list_chains(),
                ranked_shards: self.ranking.list_ranked_shards(),
                parts_digest,
                fingerprint: self.shards.space.get_compiled().fingerprint,
            }],
        })
    }

    /// Forgets the messages that no round will check. Those that a shard has inserted stay there.
    fn discard_traffic(&self) {
        if (self.shards.space.get_compiled().problem.hooks).contains(Hook::KeepCounters) {
            return;
        }
        for shard in &self.shards.owned {
            shard.inbox.lock().clear();
            shard.states.lock().take_inserted_count();
        }
    }

    /// Adopts a new map, and discards the traffic that the step does not consume.
    fn prepare_shards(&mut self, input: RoundInput) -> RoundResult {
        let search = input.search;
        if !search.step.consumes_traffic() {
            self.discard_traffic();
        }
        if Arc::ptr_eq(&search.map, &self.shards.map) {
            // The sample before this round has closed the level.
            if matches!(search.step, RoundStep::Distribute { .. }) {
                self.adopt_codec(input);
            }
            return Ok(());
        }
        self.effort = Effort::default();
        self.speed_factor = search.balancer.speed_factors[input.member as usize];
        let layout = (search.ledger.sharding).compute_layout(&search.ledger.strategy);
        let opened = self.shards.apply_map(&search.map, layout, input.member);
        self.adopt_codec(input);
        if matches!(search.step, RoundStep::Transfer) {
            // The transfer sends all levels, so an earlier copy would have them twice.
            opened.iter().for_each(|shard| shard.clear());
            return Ok(());
        }
        self.shards.retired.clear();
        self.check_positions(input, &opened)
    }

    /// Offers the codec of the ledger to the space, unless a shard holds entries of the current one.
    fn adopt_codec(&self, input: RoundInput) {
        let mut shards = self.shards.owned.iter().chain(&self.shards.retired);
        // The dictionaries of a member with more memory would be cleared all the time.
        let available_bytes = self.shards.storage.budget.get_available_bytes();
        if let Some(summary) = &input.search.ledger.codec
            && summary.used_bytes <= compute_max_dictionary_bytes(available_bytes)
            && !shards.any(|shard| shard.states.lock().has_open_entries())
        {
            self.shards.space.adopt_codec(summary);
        }
    }

    /// Checks that the owned shards, of which some were just `opened`, have the positions of the map.
    fn check_positions(&mut self, input: RoundInput, opened: &[Arc<OwnedShard<S>>]) -> RoundResult {
        let is_opened = |shard: &_| opened.iter().any(|other| Arc::ptr_eq(shard, other));
        let assignments = (input.search.map.shards.iter()).filter(|it| it.owner == input.member);
        // A late copy may have added a level since the inventory.
        let is_expected = |(shard, assignment): (&Arc<OwnedShard<S>>, &Assignment)| {
            let position = shard.states.lock().get_position();
            position >= assignment.position
                && (position.level_count == assignment.position.level_count || !is_opened(shard))
        };
        match self.shards.owned.iter().zip(assignments).all(is_expected) {
            true => Ok(()),
            false => Err(Interruption::ChangedChain.into()),
        }
    }
}

impl<S: StateSpace> Executor for ShardExecutor<S> {
    fn run_step(&mut self, input: RoundInput) -> Result<Report, EngineError> {
        let early_report = std::mem::take(&mut self.early_report);
        let is_inventory = matches!(input.search.step, RoundStep::Inventory);
        if early_report.interruption.is_some() && !is_inventory {
            return Ok(early_report);
        }
        self.has_failed = false;
        let result = self.dispatch_step(input);
        let mut report = self.create_report(result)?;
        if !is_inventory {
            report.merge(early_report)?;
        }
        let search = input.search;
        if matches!(search.step, RoundStep::Commit { .. }) && search.is_planning_moves() {
            report.shards.sizes = self.shards.list_sizes();
            report.shards.efforts = vec![(input.member, self.piece_effort)];
            report.shards.warming = self.warming_effort;
            self.speed_factor = search.balancer.speed_factors[input.member as usize];
        }
        Ok(report)
    }

    fn insert_early_batches(&mut self, batches: &[Vec<u8>]) -> Result<(), EngineError> {
        if self.has_failed {
            return Ok(());
        }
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

    fn warm_shards(&mut self) -> Result<bool, EngineError> {
        let shards = (self.shards.owned.iter()).filter(|shard| shard.states.lock().should_warm());
        let shards = Vec::from_iter(shards.take(self.threads.pool.get_thread_count()).cloned());
        if self.has_failed || shards.is_empty() {
            return Ok(false);
        }
        let start = Instant::now();
        let result = self.open_round(None, None, |round| {
            round.run_tasks(&shards, |state, shard| {
                let mut states = shard.states.lock();
                let _workspace = states.reserve_workspace();
                Ok(vec![states.continue_warming(&mut state.context)?])
            })
        });
        for entry_count in result.iter().flatten() {
            self.warming_effort.entry_count += entry_count;
            self.warming_effort.micros += start.elapsed().as_micros() as u64;
        }
        let report = self.create_report(result.map(|_| StepResult::None))?;
        self.early_report.merge(report).map(|()| true)
    }

    fn run_chunk(&mut self, input: RoundInput, chunk: &[u8]) -> Result<Report, EngineError> {
        let RoundStep::Level(step) = input.search.step else {
            let message = "a chunk was stolen outside a level";
            return Err(EngineError::Internal(message.into()));
        };
        let chunks: Vec<_> =
            postcard::from_bytes(chunk).map_err(describe_error("malformed chunk"))?;
        if self.has_failed {
            // The chunk is dropped, so a failure in the idle time must void this round too.
            return Ok(Report {
                interruption: self.early_report.interruption,
                ..Report::default()
            });
        }
        let end = input.search.get_piece_end(step);
        let result = self.open_round(Some(input), Some(end), |round| {
            level::expand_stolen_chunks(round, &chunks, step)
        });
        // The costs are those of an owner.
        Ok(Report {
            costs: Default::default(),
            ..self.create_report(result.map(StepResult::Level))?
        })
    }

    fn commit_position(&mut self, position: Position) {
        // An insertion that has failed since the report may have lost an open level.
        if !self.has_failed {
            self.shards.commit_position(position);
        }
    }

    fn count_stored_states(&self) -> u128 {
        self.shards.measure_shards().1
    }

    fn get_save_time(&self) -> Duration {
        self.threads.save_time
    }

    fn save_shards(&mut self) {
        if let Err(error) = self.open_round(None, None, |round| round.save_shards()) {
            tracing::warn!("a checkpoint failed: {error:?}");
        }
    }
}
