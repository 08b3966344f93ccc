//! The state machine that decides each round. It does no I/O, and every member runs its own copy
//! on the same merged reports.
//!
//! A level's round inserts the successors that the previous round sent, and expands the new
//! states. Recovery uses the same rounds: it repeats closed levels, in which the shards that
//! already hold a level re-expand it and send only to the shards that lack the next.

mod balance;
mod counterexample;
mod ledger;
mod liveness;
mod placement;
mod report;
mod shard_map;
mod step;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use counterexample::find_violated_invariant;
pub use ledger::Ledger;
pub use liveness::SweepStep;
pub use placement::{Capacity, Piece};
use report::Candidate;
pub use report::{Effort, Inventory, Load, Priority, Report, Statistics, keep_least};
pub use shard_map::{Assignment, ShardMap};
pub use step::{LevelStep, Step};

use crate::checksum::HASH_LIMIT;
use crate::error::{Interruption, ensure};
use crate::plan::Plan;
use crate::{Counterexample, EngineError, Problem, Summary, Tally, ViolationKind};

/// What a search knows besides its own state.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub problem: &'a Problem,
    pub plan: &'a Plan,
    /// The ledger in the replicated log.
    pub committed: &'a [Tally],
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Search {
    pub step: Step,
    pub generation: u32,
    pub map: Arc<ShardMap>,
    pub ledger: Ledger,
    pub balancer: balance::Balancer,
    /// What the previous round sent.
    pub in_flight: Tally,
    liveness: liveness::Liveness,
    /// The counterexample so far, from the violation backwards.
    trace: Option<(ViolationKind, Vec<Vec<u64>>)>,
    member_states: Vec<u64>,
    stolen_chunk_count: u64,
}

impl Search {
    /// Returns the member that runs the next rounds alone, while the search is narrow.
    pub fn get_solo_member(&self) -> Option<u32> {
        let involves_all = matches!(self.step, Step::Inventory | Step::Finished(_));
        (self.map.get_sole_owner()).filter(|_| !involves_all && self.balancer.capacities.len() > 1)
    }

    pub fn advance(&mut self, report: Report, context: Context) -> Result<(), EngineError> {
        if let Some(search) = report.search {
            *self = *search;
            return Ok(());
        }
        let step = std::mem::take(&mut self.step);
        if let Some(interruption) = report.interruption {
            tracing::info!(?interruption, self.generation, "rebuilding shards");
            self.generation += u32::from(interruption == Interruption::LeafOverflow);
            return Ok(());
        }
        let expected = std::mem::replace(&mut self.in_flight, report.sent);
        ensure!(
            !step.consumes_traffic() || report.received == expected,
            "ledger imbalance before {step:?}: sent {expected:?}, but received {:?}",
            report.received
        );
        self.step = match step {
            Step::Inventory => {
                let fingerprint = context.plan.fingerprint;
                ensure!(
                    (report.inventories.iter()).all(|held| held.plan_fingerprint == fingerprint),
                    "the members derived different plans; all nodes must run the same build"
                );
                self.recover_shards(report, context)
            }
            Step::Seed => match report.failed_start_state {
                Some((start_state, kind)) => {
                    let counterexample = Counterexample {
                        kind,
                        start_state,
                        rules: Vec::new(),
                    };
                    self.finish(Some(counterexample), context)
                }
                None => {
                    // No later round need report the covers that the start states hit.
                    self.ledger.statistics.merge(&report.statistics);
                    self.create_level_step(0, false, context)
                }
            },
            Step::Level(level) => self.close_level(level, report, context)?,
            Step::Survey { .. } => {
                self.balancer.apply_speeds(&report.efforts);
                if report.pieces.len() <= shard_map::MAX_SHARD_COUNT {
                    self.map =
                        placement::balance_pieces(report.pieces, &self.balancer.weights).into();
                }
                Step::Transfer
            }
            Step::Transfer => Step::Install,
            Step::Install => {
                self.create_level_step(self.ledger.get_level_count() - 1, false, context)
            }
            Step::Audit => self.close_audit(report, context)?,
            Step::Sweep(sweep) => {
                let property_count = count_liveness_properties(context.problem);
                let next = self
                    .liveness
                    .advance(&sweep, report, property_count, &self.ledger)?;
                self.continue_liveness(next, context)?
            }
            Step::FindPredecessor { level, .. } => {
                let (Some(predecessor), Some((_, path))) = (report.predecessor, &mut self.trace)
                else {
                    return Err(EngineError::Internal(format!(
                        "no predecessor at level {level}"
                    )));
                };
                path.push(predecessor);
                self.continue_trace(level, context)?
            }
            Step::Finished(_) => {
                return Err(EngineError::Internal("the search has finished".into()));
            }
        };
        Ok(())
    }

    /// Adopts the longest ledger and the best surviving shards, and goes back to the last level
    /// that every shard holds.
    fn recover_shards(&mut self, mut report: Report, context: Context) -> Step {
        report.inventories.sort_by_key(|inventory| inventory.member);
        let inventories = report.inventories;
        let generations = inventories.iter().map(|inventory| inventory.generation);
        let capacities = inventories.iter().map(|inventory| inventory.capacity);
        *self = Self {
            generation: generations.fold(self.generation, u32::max),
            ledger: *report.ledger.unwrap_or_default(),
            balancer: balance::Balancer::new(capacities.collect()),
            stolen_chunk_count: self.stolen_chunk_count,
            ..Self::default()
        };
        let current = inventories
            .into_iter()
            .filter(|held| held.generation == self.generation);
        let mut survivors = Vec::from_iter(current.flat_map(|inventory| inventory.shards));
        for shard in &mut survivors {
            shard.level_count = shard.level_count.min(self.ledger.get_level_count());
        }
        survivors.retain(|shard| shard.level_count > 0);

        let is_whole = |shard: &Assignment| shard.range == (0..HASH_LIMIT);
        let tuning = &context.problem.tuning;
        let is_wide = |level: &Tally| self.balancer.is_level_wide(level.count, tuning);
        self.map = Arc::new(
            if context.problem.full_width || self.ledger.levels.iter().any(is_wide) {
                survivors.retain(|shard| !is_whole(shard));
                placement::assign_shards(survivors, &self.balancer.capacities)
            } else {
                let best = survivors
                    .into_iter()
                    .filter(is_whole)
                    .max_by_key(|shard| shard.level_count);
                let empty = Assignment {
                    range: 0..HASH_LIMIT,
                    owner: 0,
                    level_count: 0,
                };
                ShardMap::new(vec![best.unwrap_or(empty)])
            },
        );
        match self.map.get_least_level_count() {
            0 => Step::Seed,
            level_count => self.create_level_step(level_count - 1, false, context),
        }
    }

    fn create_level_step(&self, level: u32, may_steal: bool, context: Context) -> Step {
        let is_replay = level < self.ledger.get_level_count();
        Step::Level(LevelStep {
            level,
            is_replay,
            is_expanded: context.problem.max_depth != Some(level),
            is_stealing: may_steal && !is_replay && self.map.get_sole_owner().is_none(),
        })
    }

    fn close_level(
        &mut self,
        step: LevelStep,
        report: Report,
        context: Context,
    ) -> Result<Step, EngineError> {
        let (load, state_count) = (report.load, report.inserted.count);
        let tuning = &context.problem.tuning;
        self.stolen_chunk_count += report.stolen_chunk_count;
        (self.ledger).close_level(step.level, step.is_expanded, report, context.committed)?;
        let level_count = self.ledger.get_level_count();
        let is_latest = step.level + 1 >= level_count;
        if is_latest && (self.ledger.violation.is_some() || self.in_flight.count == 0) {
            return Ok(Step::Audit);
        }
        if !step.is_replay && self.map.get_sole_owner().is_some() {
            if self.balancer.is_level_wide(state_count, tuning) {
                let mut map = placement::assign_shards(Vec::new(), &self.balancer.capacities);
                map.shards
                    .iter_mut()
                    .for_each(|shard| shard.level_count = level_count);
                self.map = Arc::new(map);
                return Ok(Step::Transfer);
            }
        } else if !step.is_replay
            && let Some(piece_size) = self.balancer.request_pieces(load, &self.ledger, tuning)
        {
            tracing::info!(?load, step.level, "rebalancing shards");
            return Ok(Step::Survey { piece_size });
        }
        let may_steal = self.balancer.should_steal(load, state_count, tuning);
        Ok(self.create_level_step(step.level + 1, may_steal, context))
    }

    fn close_audit(&mut self, report: Report, context: Context) -> Result<Step, EngineError> {
        self.ledger.check_audit(report.inserted)?;
        ensure!(
            self.ledger.levels.len() >= context.committed.len(),
            "the search ended after {} levels, but the log holds {}",
            self.ledger.levels.len(),
            context.committed.len()
        );
        self.member_states = vec![0; self.balancer.capacities.len()];
        for (member, state_count) in report.member_states {
            self.member_states[member as usize] = state_count;
        }
        if let Some(violation) = self.ledger.violation.clone() {
            return self.start_trace(self.ledger.get_level_count() - 1, violation, context);
        }
        let property_count = count_liveness_properties(context.problem);
        let sweep = self.liveness.start_batch(property_count, &self.ledger);
        self.continue_liveness(sweep, context)
    }

    fn continue_liveness(
        &mut self,
        sweep: Option<SweepStep>,
        context: Context,
    ) -> Result<Step, EngineError> {
        match (sweep, self.liveness.stranded.clone()) {
            (Some(sweep), _) => Ok(Step::Sweep(sweep)),
            (None, Some((level, violation))) => self.start_trace(level, violation, context),
            (None, None) => Ok(self.finish(None, context)),
        }
    }

    fn start_trace(
        &mut self,
        level: u32,
        violation: Candidate,
        context: Context,
    ) -> Result<Step, EngineError> {
        self.trace = Some((violation.kind, vec![violation.state]));
        self.continue_trace(level, context)
    }

    /// Continues from the end of the trace, which is at `level`.
    fn continue_trace(&mut self, level: u32, context: Context) -> Result<Step, EngineError> {
        let (kind, path) = self.trace.as_mut().expect("a trace was started");
        if let Some(level) = level.checked_sub(1) {
            let target = path[path.len() - 1].clone();
            return Ok(Step::FindPredecessor { level, target });
        }
        path.reverse();
        let model = &*context.problem.model;
        let found = counterexample::build_counterexample(model, context.plan, path, *kind)?;
        Ok(self.finish(Some(found), context))
    }

    fn finish(&self, counterexample: Option<Counterexample>, context: Context) -> Step {
        let description = context.problem.model.get_description();
        let mut statistics = self.ledger.statistics.clone();
        statistics.rule_counts.resize(description.rules.len(), 0);
        statistics.covers.resize(description.covers.len(), 0);
        let mut member_states = self.member_states.clone();
        member_states.resize(self.balancer.capacities.len(), 0);
        let last_level = self.ledger.get_level_count().checked_sub(1);
        Step::Finished(Box::new(Summary {
            counterexample,
            level_counts: self.ledger.levels.iter().map(|level| level.count).collect(),
            states: self.ledger.total,
            concrete_state_count: statistics.concrete_state_count,
            rule_counts: statistics.rule_counts,
            covers_hit: statistics.covers.iter().map(|&hit| hit != 0).collect(),
            reached_depth_bound: last_level.is_some() && last_level == context.problem.max_depth,
            member_states,
            stolen_chunk_count: self.stolen_chunk_count,
        }))
    }
}

fn count_liveness_properties(problem: &Problem) -> usize {
    usize::from(problem.check_liveness) * problem.model.get_description().liveness.len()
}
