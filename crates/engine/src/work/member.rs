//! Executes the search's steps on one member's shards.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use super::ChunkQueue;
use super::holdings::Holdings;
use super::predecessor::PredecessorFilter;
use super::round::Round;
use super::router::Destinations;
use super::threads::Threads;
use crate::error::{Interruption, RoundError, RoundResult};
use crate::search::{Capacity, Effort, Inventory, LevelStep, Load, Report, Search, Step};
use crate::space::Space;
use crate::store::{Inbox, Manifest, OwnedShard, SenderLog, Storage};
use crate::{EngineError, Outbox};

/// After this many recoveries from unreadable files, a member ends the run.
const MAX_DATA_LOSS_COUNT: u32 = 8;

/// A member's connection to the others in a round.
#[derive(Clone, Copy)]
pub struct Link<'a> {
    pub outbox: &'a dyn Outbox,
    pub chunks: &'a ChunkQueue,
    pub is_aborted: &'a AtomicBool,
}

pub struct Member {
    pub index: u32,
    pub space: Arc<Space>,
    pub storage: Storage,
    pub holdings: Holdings,
    /// A checkpoint that the next inventory loads.
    pub manifest: Option<Manifest>,
    capacity: Capacity,
    threads: Threads,
    log: SenderLog,
    /// The index of the inboxes that the current round fills.
    inbox: usize,
    report: Report,
    effort: Effort,
    data_loss_count: u32,
    /// A planted fault for tests: the states of an aborted level stay in the store.
    pub skips_rollback: bool,
}

impl Member {
    pub fn new(space: Space, storage: Storage, capacity: Capacity) -> Self {
        let space = Arc::new(space);
        Self {
            index: 0,
            threads: Threads::new(&space, capacity.thread_count as usize),
            log: storage.create_sender_log(&space),
            space,
            storage,
            holdings: Holdings::default(),
            manifest: None,
            capacity,
            inbox: 0,
            report: Report::default(),
            effort: Effort::default(),
            data_loss_count: 0,
            skips_rollback: false,
        }
    }

    /// Runs the search's current step. `batches` is what other members sent in the previous round.
    pub fn run_step(
        &mut self,
        search: &Search,
        batches: Option<Inbox<u8>>,
        link: Link,
    ) -> Result<(), EngineError> {
        self.report = Report::default();
        self.inbox = 1 - self.inbox;
        let start = Instant::now();
        let result = self.dispatch_step(search, batches, link);
        link.chunks.mark_complete();
        match search.step {
            Step::Level(step) => self.measure_load(search, step, start.elapsed()),
            _ => self.report.statistics.rule_counts.clear(),
        }
        if matches!(search.step, Step::Survey { .. }) {
            self.report.efforts.push((self.index, self.effort));
        }
        self.record_interruption(result)
    }

    fn measure_load(&mut self, search: &Search, step: LevelStep, busy_time: Duration) {
        let (state_count, micros) = (self.report.inserted.count, busy_time.as_micros() as u64);
        if !step.is_replay && !step.is_stealing {
            self.effort.state_count += state_count;
            self.effort.micros += micros;
        }
        let (sizes, total) = (self.holdings.get_shard_sizes(), search.ledger.total.count);
        self.report.load = Load {
            max_busy_micros: micros,
            total_busy_micros: micros,
            max_effort_micros: self.effort.micros,
            total_effort_micros: self.effort.micros,
            ..(search.balancer).measure_load(self.index as usize, &sizes, state_count, total)
        };
    }

    pub fn run_chunk(
        &mut self,
        search: &Search,
        bytes: &[u8],
        link: Link,
    ) -> Result<(), EngineError> {
        let Step::Level(step) = search.step else {
            return Err(EngineError::Internal(
                "a chunk was stolen outside a level".into(),
            ));
        };
        let mut round = self.create_round(search, link);
        let destinations = round.destinations;
        let result = round.run_tasks(&[bytes], |worker, bytes| {
            let mut chunk = Vec::new();
            worker.decode_runs(bytes, &mut chunk)?;
            worker.report.stolen_chunk_count += 1;
            worker.expand_chunk(&chunk, step, &destinations)
        });
        self.record_interruption(result)
    }

    pub fn take_report(&mut self) -> Report {
        std::mem::take(&mut self.report)
    }

    fn record_interruption(&mut self, result: RoundResult) -> Result<(), EngineError> {
        match result {
            Ok(()) => {}
            Err(RoundError::Fatal(error)) => return Err(*error),
            Err(RoundError::Interrupted(interruption)) => {
                if interruption == Interruption::DataLoss {
                    self.discard_shards()?;
                }
                self.report.interruption = self.report.interruption.max(Some(interruption));
            }
        }
        Ok(())
    }

    /// Empties every shard after a failed read. Other files are then likely to be lost too, and
    /// finding them one by one would cost a recovery each.
    fn discard_shards(&mut self) -> Result<(), EngineError> {
        self.holdings.clear_shards();
        self.data_loss_count += 1;
        if self.data_loss_count > MAX_DATA_LOSS_COUNT {
            return Err(EngineError::Exhausted(format!(
                "the disk is unreliable: spilled states were unreadable {} times",
                self.data_loss_count
            )));
        }
        Ok(())
    }

    fn create_round<'a>(&'a mut self, search: &Search, link: Link<'a>) -> Round<'a> {
        Round {
            threads: &mut self.threads,
            report: &mut self.report,
            holdings: &self.holdings,
            chunks: link.chunks,
            destinations: Destinations {
                map: &self.holdings.map,
                shards: &self.holdings.by_index,
                owned_count: self.holdings.owned.len(),
                member_count: search.balancer.capacities.len(),
                inbox: self.inbox,
                outbox: link.outbox,
                log: &self.log,
                is_aborted: link.is_aborted,
            },
        }
    }

    fn dispatch_step(
        &mut self,
        search: &Search,
        batches: Option<Inbox<u8>>,
        link: Link,
    ) -> RoundResult {
        if !search.step.consumes_traffic() {
            self.holdings.discard_traffic();
        }
        if search.generation > self.space.generation {
            self.start_generation(search.generation)?;
        }
        if matches!(search.step, Step::Inventory) {
            return self.take_inventory(search, link);
        }
        let retired = self.follow_map(search, link)?;
        let index = self.index;
        let mut round = self.create_round(search, link);
        let destinations = &round.destinations.clone();
        if let Some(batches) = batches.filter(|_| search.step.consumes_traffic()) {
            let indexes = Vec::from_iter(0..batches.count_buffers());
            let arrivals = Destinations {
                inbox: 1 - destinations.inbox,
                ..*destinations
            };
            (round.threads).run_tasks(&indexes, &arrivals, round.report, |worker, &index| {
                worker.receive_batch(&batches.read_buffer(index)?, &arrivals)
            })?;
        }
        match &search.step {
            Step::Seed if destinations.shards[0].is_some() => {
                round.run_tasks(&[()], |worker, ()| worker.send_start_states(destinations))
            }
            Step::Level(step) => round.explore_level(*step, index),
            Step::Survey { piece_size } => round
                .visit_shards(|worker, _, shard| worker.survey_shard(shard, index, *piece_size)),
            Step::Transfer => round.run_tasks(&retired, |worker, shard| {
                worker.dissolve_shard(shard, destinations)
            }),
            Step::Install => {
                round.visit_shards(|worker, _, shard| worker.install_shard(shard, destinations))
            }
            Step::Audit => self.audit_shards(search, link),
            Step::Sweep(step) => round.visit_shards(|worker, index, shard| {
                worker.sweep_shard(index, shard, step, destinations)
            }),
            Step::FindPredecessor { level, target } => {
                let filter = PredecessorFilter::new(round.threads.get_space(), target);
                round.visit_shards(|worker, _, shard| {
                    worker.find_predecessor(shard, *level, &filter)
                })
            }
            Step::Inventory | Step::Seed | Step::Finished(_) => Ok(()),
        }
    }

    fn audit_shards(&mut self, search: &Search, link: Link) -> RoundResult {
        self.create_round(search, link)
            .visit_shards(|worker, _, shard| {
                let mut states = shard.states.lock();
                worker.report.inserted += states.scan_table(&mut worker.leaves)?;
                Ok(states.relieve_pressure()?)
            })?;
        let leaf_count = self.space.dictionary.read().len();
        tracing::debug!(leaf_count, "audited the shards");
        let state_count = self.report.inserted.count;
        self.report.member_states.push((self.index, state_count));
        Ok(())
    }

    /// Drops all shards, whose leaf ids mean nothing under another split.
    fn start_generation(&mut self, generation: u32) -> Result<(), EngineError> {
        self.holdings.clear_shards();
        self.holdings = Holdings::default();
        self.manifest = None;
        self.space = Arc::new(Space::new(
            &self.space.problem,
            &self.space.plan,
            generation,
        )?);
        self.threads = Threads::new(&self.space, self.threads.get_thread_count());
        self.log = self.storage.create_sender_log(&self.space);
        Ok(())
    }

    fn take_inventory(&mut self, search: &Search, link: Link) -> RoundResult {
        if let Some(manifest) = self.manifest.take() {
            self.holdings =
                Holdings::from_shards(manifest.create_shards(&self.storage, &self.space));
            self.create_round(search, link)
                .visit_shards(|worker, index, shard| {
                    manifest.restore_shard(index, shard, &mut worker.leaves);
                    Ok(shard.states.lock().relieve_pressure()?)
                })?;
        }
        self.report.ledger = Some(Box::new(search.ledger.clone()));
        self.report.inventories.push(Inventory {
            member: self.index,
            capacity: self.capacity,
            plan_fingerprint: self.space.plan.fingerprint,
            generation: self.space.generation,
            shards: self.holdings.list_shards(self.index),
        });
        Ok(())
    }

    /// Adopts a new map and rolls the kept shards back to it. Returns the shards to transfer.
    fn follow_map(&mut self, search: &Search, link: Link) -> RoundResult<Vec<Arc<OwnedShard>>> {
        if Arc::ptr_eq(&search.map, &self.holdings.map) {
            return Ok(Vec::new());
        }
        link.chunks.set_space(&self.space);
        self.effort = Effort::default();
        let mut retired =
            self.holdings
                .apply_map(&search.map, self.index, &self.storage, &self.space);
        if !matches!(search.step, Step::Transfer) {
            retired.drain(..).for_each(|shard| shard.clear());
        }
        let skips_rollback = self.skips_rollback;
        self.create_round(search, link)
            .visit_shards(|_, _, shard| {
                let mut states = shard.states.lock();
                if !skips_rollback {
                    states.roll_back(shard.level_count.load(Relaxed))?;
                }
                shard.publish_state_count(&states);
                Ok(states.relieve_pressure()?)
            })?;
        Ok(retired)
    }
}
