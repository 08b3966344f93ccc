//! Spreads a round's tasks over a member's threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fleetcheck_model::Outcome;

use fleetcheck_liveness::LeastState;
use parking_lot::Mutex;

use super::router::Destinations;
use super::threads::{ThreadState, Threads};
use super::wire;
use crate::ViolationKind;
use crate::error::RoundResult;
use crate::search::numbering::ORIGIN_WORD_COUNT;
use crate::search::report::{Merge, SeedReport};
use crate::space::{Form, StateSpace};
use crate::store::OwnedShard;
use crate::store::batch_store::RoundBatches;
use crate::store::history::{ChunkSlice, ChunkSource};
use crate::store::inbox::Channel;

/// Short tasks at the end of a level let the threads finish together.
const TASKS_PER_THREAD: usize = 16;

/// The parts of a member that run tasks.
pub struct Round<'a, S: StateSpace> {
    pub threads: &'a mut Threads<S>,
    pub destinations: &'a Destinations<'a, S>,
}

impl<S: StateSpace> Round<'_, S> {
    /// Calls `run` on each of `tasks`, in order but concurrently, and merges the results.
    pub fn run_tasks<T: Sync, R: Merge>(
        &mut self,
        tasks: &[T],
        run: impl Fn(&mut ThreadState<S>, &T) -> RoundResult<R> + Sync,
    ) -> RoundResult<R> {
        let (next_index, compiled) = (AtomicUsize::new(0), self.destinations.space.get_compiled());
        (self.threads).run_until_idle(tasks.len(), self.destinations, |state| {
            let task = tasks.get(next_index.fetch_add(1, Relaxed))?;
            Some(
                compiled
                    .check_abort()
                    .map_err(Into::into)
                    .and_then(|()| run(state, task)),
            )
        })
    }

    pub fn visit_shards<R: Merge>(
        &mut self,
        visit: impl Fn(&mut ThreadState<S>, &OwnedShard<S>) -> RoundResult<R> + Sync,
    ) -> RoundResult<R> {
        self.run_tasks(&self.destinations.shards.owned, |state, shard| {
            visit(state, shard)
        })
    }

    /// Cuts `chunks` so that every thread gets several.
    pub fn split_chunks(&self, chunks: Vec<ChunkSlice>) -> Vec<ChunkSlice> {
        let entry_count: usize = chunks.iter().map(|chunk| chunk.range.len()).sum();
        let task_count = TASKS_PER_THREAD * self.threads.get_thread_count();
        let task_length = (entry_count / task_count).clamp(S::MIN_TASK_LENGTH, S::MAX_TASK_LENGTH);
        let mut slices = Vec::new();
        for ChunkSlice { source, range } in chunks {
            let is_saved = matches!(source, ChunkSource::Saved(..));
            let length = if is_saved { range.len() } else { task_length };
            slices.extend(range.clone().step_by(length).map(|start| ChunkSlice {
                source: source.clone(),
                range: start..range.end.min(start + length),
            }));
        }
        slices
    }

    /// Passes the messages of other members to their shards.
    pub fn insert_batches(&mut self, batches: &[Arc<RoundBatches>]) -> RoundResult {
        let destinations = self.destinations;
        for batches in batches {
            self.run_tasks(&vec![(); batches.count_batches()], |state, ()| {
                (batches.pop_batch()?)
                    .map_or(Ok(()), |batch| state.insert_batch(&batch, destinations))
            })?;
        }
        Ok(())
    }

    /// Returns the decompressed contents of `batches`, which hold no entries.
    pub fn receive_opaque_batches(
        &mut self,
        batches: &[Arc<RoundBatches>],
    ) -> RoundResult<Vec<Vec<u8>>> {
        let (space, mut contents) = (self.destinations.space, Vec::new());
        let router = &mut self.threads.get_first_state(space).router;
        for round_batches in batches {
            while let Some(batch) = round_batches.pop_batch()? {
                router.received += wire::tally_opaque_batch(&batch);
                contents.push(wire::decompress_batch(space, &batch)?.into_owned());
            }
        }
        Ok(contents)
    }

    pub fn send_start_states(&mut self) -> RoundResult<SeedReport> {
        let (destinations, space) = (self.destinations, self.destinations.space);
        let compiled = space.get_compiled();
        let description = compiled.get_description();
        let mut reports = self.run_tasks(
            &[()],
            |ThreadState {
                 context, router, ..
             },
             ()| {
                let mut report = SeedReport {
                    covers: vec![0; description.covers.len()],
                    failed_start_state: None,
                };
                let mut state = vec![0; description.word_count];
                for index in 0..description.start_states.len() {
                    compiled.check_abort()?;
                    match (compiled.problem.model).run_start_state(
                        index,
                        &mut state,
                        &mut report.covers,
                    ) {
                        Outcome::Disabled | Outcome::Pruned => {}
                        Outcome::Failed(failure) => {
                            report.failed_start_state =
                                Some((index as u32, ViolationKind::StepFailed(failure)));
                            break;
                        }
                        Outcome::Fired => {
                            let mut entry = space.create_entry(context, &state)?;
                            if description.key_word_count.is_some() {
                                let parent_word = entry.len() - ORIGIN_WORD_COUNT;
                                entry[parent_word] = index as u64;
                            }
                            router.send_rows(
                                Channel::Successors(0),
                                (&entry, Form::Entries),
                                context,
                                destinations,
                            )?;
                        }
                    }
                }
                Ok(vec![report])
            },
        )?;
        Ok(reports.remove(0))
    }

    /// Returns the least state of `level` from which a rule leads to `target`.
    pub fn find_predecessor(&mut self, level: u32, target: &[u64]) -> RoundResult<LeastState> {
        let (space, shards) = (self.destinations.space, &self.destinations.shards.owned);
        let chunks = shards
            .iter()
            .flat_map(|shard| shard.states.lock().history.list_chunks(level));
        let slices = self.split_chunks(chunks.collect());
        let least = Mutex::new(LeastState::default());
        self.run_tasks(&slices, |ThreadState { context, pacer, .. }, slice| {
            let mut entries = Vec::new();
            slice.read_entries(space, context, &mut entries)?;
            pacer.run_batches(space, &entries, |batch| {
                space.find_predecessor(context, batch, target, &least)
            })
        })?;
        Ok(least.into_inner())
    }
}
