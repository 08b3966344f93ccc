//! A thread's tasks in exploration: start states, arriving batches, shards and chunks.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use fleetcheck_model::Outcome;

use super::expand::Expansion;
use super::router::Destinations;
use super::stealing::ChunkQueue;
use super::{Worker, wire};
use crate::error::{RoundResult, ensure};
use crate::search::{LevelStep, keep_least};
use crate::space::Space;
use crate::store::{Frontier, OwnedShard, Replay, Run, Shard, iterate_runs};
use crate::{DeadlockMode, ViolationKind};

fn create_expansion<'a>(
    space: &'a Space,
    step: LevelStep,
    destinations: &'a Destinations,
) -> Expansion<'a> {
    Expansion {
        space,
        destinations,
        next_level: u64::from(step.level) + 1,
        is_crossing_only: false,
        detects_deadlock: !step.is_replay && space.problem.deadlock != DeadlockMode::Off,
    }
}

impl Worker {
    pub fn send_start_states(&mut self, destinations: &Destinations) -> RoundResult {
        let space = Arc::clone(&self.space);
        for index in 0..space.get_description().start_states.len() {
            let covers = &mut self.statistics.covers;
            match space
                .problem
                .model
                .run_start_state(index, &mut self.state, covers)
            {
                Outcome::Disabled | Outcome::Pruned => {}
                Outcome::Failed(failure) => {
                    let failed = (index as u32, ViolationKind::StepFailed(failure));
                    keep_least(&mut self.report.failed_start_state, Some(failed));
                    break;
                }
                Outcome::Fired => {
                    let tag = space.canonicalize_state(&mut self.state, None);
                    let leaf = self
                        .leaves
                        .intern_leaf(space.split.take_leaf(&mut self.state))?;
                    let entries = &[space.format.create_entry(leaf, tag)];
                    let run = Run {
                        core: &self.state,
                        key: 0,
                        entries,
                    };
                    self.router
                        .send_states::<0>(run, &mut self.leaves, destinations)?;
                }
            }
        }
        Ok(())
    }

    /// Moves the runs of another member's batch into the inboxes of their shards.
    pub fn receive_batch(&mut self, batch: &[u8], destinations: &Destinations) -> RoundResult {
        let previously_sent = std::mem::take(&mut self.router.sent);
        self.report.received +=
            wire::decode_batch(&self.space, &mut self.leaves, batch, |shard, run| {
                let is_owned = destinations.shards.get(shard).is_some_and(Option::is_some);
                ensure!(
                    is_owned,
                    "received a run for shard {shard}, which another member owns"
                );
                (self.router).send_local_run(
                    (shard, self.space.hasher.hash_core(run.core)),
                    run,
                    destinations,
                )
            })?;
        // The shards will count these runs again when they consume them.
        self.report.received -= std::mem::replace(&mut self.router.sent, previously_sent);
        Ok(())
    }

    /// Sends the logged runs of the record at `offset` to the shards that lack them.
    pub fn replay_record(
        &mut self,
        replay: &Replay,
        offset: u64,
        destinations: &Destinations,
    ) -> RoundResult {
        let mut runs = Vec::new();
        for batch in replay.read_batches(offset)? {
            self.decode_runs(&batch, &mut runs)?;
            for run in iterate_runs(&runs, self.space.word_count) {
                (self.router).send_states::<0>(run, &mut self.leaves, destinations)?;
            }
        }
        Ok(())
    }

    /// Inserts the runs of `level` into a shard, and leaves its new states in `frontier`.
    pub(super) fn insert_level(
        &mut self,
        states: &mut Shard,
        level: u32,
        buffers: &[Vec<u64>],
        is_replay: bool,
        frontier: &mut Frontier,
    ) -> RoundResult {
        Ok(states.add_level(level, frontier, |table, frontier| {
            let first_new_group = table.get_group_count();
            self.report.received +=
                self.absorber
                    .absorb_runs(&self.space, table, buffers, level, frontier);
            let inserted = self.check_frontier(table, frontier, first_new_group, is_replay);
            self.report.inserted += inserted;
            inserted
        })?)
    }

    /// Does a shard's part of a level. If members steal, its states go to `chunks` unexpanded.
    pub fn explore_shard(
        &mut self,
        shard: &OwnedShard,
        step: LevelStep,
        chunks: &ChunkQueue,
        destinations: &Destinations,
    ) -> RoundResult {
        let space = Arc::clone(&self.space);
        let level_count = shard.level_count.load(Relaxed);
        let mut states = shard.states.lock();
        let mut frontier = std::mem::take(&mut self.frontier);
        if level_count > step.level {
            self.report.inserted += states.history.read_level(step.level, &mut frontier)?;
        } else {
            let buffers = destinations.lock_arrivals(shard).take_buffers()?;
            self.insert_level(
                &mut states,
                step.level,
                &buffers,
                step.is_replay,
                &mut frontier,
            )?;
            shard.publish_state_count(&states);
        }
        if step.is_expanded && !frontier.entries.is_empty() {
            let (table, _) = states.load_table()?;
            let expansion = Expansion {
                is_crossing_only: level_count > step.level + 1,
                ..create_expansion(&space, step, destinations)
            };
            if step.is_stealing && chunks.has_room() {
                chunks.push_frontier(table, &frontier);
            } else {
                let groups = table.iterate_frontier(&frontier);
                self.expand_groups(groups.map(|(_, core, entries)| (core, entries)), &expansion)?;
            }
        }
        self.frontier = frontier;
        Ok(states.relieve_pressure()?)
    }

    pub fn expand_chunk(
        &mut self,
        chunk: &[u64],
        step: LevelStep,
        destinations: &Destinations,
    ) -> RoundResult {
        let space = Arc::clone(&self.space);
        let expansion = create_expansion(&space, step, destinations);
        let runs = iterate_runs(chunk, space.word_count);
        self.expand_groups(runs.map(|run| (run.core, run.entries)), &expansion)
    }

    /// Overwrites `runs` with those of `batch`, translated to this member's leaf ids.
    pub fn decode_runs(&mut self, batch: &[u8], runs: &mut Vec<u64>) -> RoundResult {
        runs.clear();
        wire::decode_batch(&self.space, &mut self.leaves, batch, |_, run| {
            run.append_to(runs);
            Ok(())
        })?;
        Ok(())
    }
}
