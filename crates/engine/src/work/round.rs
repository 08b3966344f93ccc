//! Spreads a round's tasks over a member's threads.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use fleetcheck_liveness::LeastState;
use parking_lot::Mutex;

use super::executor::RoundInput;
use super::frontier::TaskQueues;
use super::router::Destinations;
use super::threads::{ThreadState, Threads};
use super::wire;
use crate::error::RoundResult;
use crate::search::merge::Merge;
use crate::space::StateSpace;
use crate::store::OwnedShard;
use crate::store::batch_store::RoundBatches;
use crate::store::chunk::{ChunkSlice, ChunkSource};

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
        let next_index = AtomicUsize::new(0);
        let take_task = || Ok(tasks.get(next_index.fetch_add(1, Relaxed)));
        self.run_task_stream(tasks.len(), take_task, run)
    }

    /// Like [`Self::run_tasks`], for the at most `max_task_count` tasks that `take_task` returns.
    pub fn run_task_stream<T, R: Merge>(
        &mut self,
        max_task_count: usize,
        take_task: impl Fn() -> RoundResult<Option<T>> + Sync,
        run: impl Fn(&mut ThreadState<S>, T) -> RoundResult<R> + Sync,
    ) -> RoundResult<R> {
        let compiled = self.destinations.space.get_compiled();
        (self.threads).run_until_idle(max_task_count, self.destinations, |state| {
            Some(take_task().transpose()?.and_then(|task| {
                compiled.check_abort()?;
                run(state, task)
            }))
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

    /// Appends what the shards have committed to their chains. It also runs after an abort.
    pub fn save_shards(&mut self) -> RoundResult {
        let (shards, next_index) = (&self.destinations.shards.owned, AtomicUsize::new(0));
        let start = Instant::now();
        let result = (self.threads).run_until_idle(shards.len(), self.destinations, |state| {
            let shard = shards.get(next_index.fetch_add(1, Relaxed))?;
            Some(shard.states.lock().save(&mut state.context))
        });
        self.threads.save_time += start.elapsed();
        result
    }

    pub fn save_shards_if_due(&mut self, input: RoundInput) -> RoundResult {
        match input.is_save_due {
            true => self.save_shards(),
            false => Ok(()),
        }
    }

    /// Returns the chunks of the piece `fractions` of `level`, in the order of the shards.
    pub fn list_piece(
        &mut self,
        level: u32,
        fractions: Range<u32>,
    ) -> RoundResult<Vec<ChunkSlice>> {
        let shards = Vec::from_iter(self.destinations.shards.owned.iter().enumerate());
        let mut lists = self.run_tasks(&shards, |state, &(index, shard)| {
            let mut states = shard.states.lock();
            Ok(vec![(
                index,
                states.list_piece(&mut state.context, level, fractions.clone())?,
            )])
        })?;
        lists.sort_unstable_by_key(|list| list.0);
        Ok(lists.into_iter().flat_map(|list| list.1).collect())
    }

    /// Cuts `chunks` so that every thread gets several.
    pub fn split_chunks(&self, chunks: Vec<ChunkSlice>) -> Vec<ChunkSlice> {
        let entry_count: usize = chunks.iter().map(|chunk| chunk.range.len()).sum();
        let task_count = TASKS_PER_THREAD * self.threads.pool.get_thread_count();
        let task_length = (entry_count / task_count).clamp(S::MIN_TASK_LENGTH, S::MAX_TASK_LENGTH);
        let split_chunk = |chunk: ChunkSlice| {
            // Each task of saved sets decodes its block.
            let is_whole = !S::CAN_SPILL_PACKED && matches!(chunk.source, ChunkSource::Saved(_));
            chunk.split_slice(if is_whole { usize::MAX } else { task_length })
        };
        chunks.into_iter().flat_map(split_chunk).collect()
    }

    /// Calls `run` on each of `slices`, with the number that remain after it. A thread takes adjacent flat slices:
    /// they share a decoded block, and most of their successors go to one shard, for which threads would compete.
    pub fn run_slices<T: Sync, R: Merge>(
        &mut self,
        slices: &[T],
        run: impl Fn(&mut ThreadState<S>, &T, usize) -> RoundResult<R> + Sync,
    ) -> RoundResult<R> {
        let remaining_count = AtomicUsize::new(slices.len());
        let run =
            |state: &mut _, slice: &_| run(state, slice, remaining_count.fetch_sub(1, Relaxed) - 1);
        if !S::CAN_SPILL_PACKED {
            return self.run_tasks(slices, run);
        }
        let thread_count = self.threads.pool.get_thread_count();
        let get_start = |index: usize| index * slices.len() / thread_count;
        let lists =
            (0..thread_count).map(|it| Vec::from_iter(&slices[get_start(it)..get_start(it + 1)]));
        let (queues, compiled) = (
            TaskQueues::new(lists),
            self.destinations.space.get_compiled(),
        );
        (self.threads).run_until_idle(slices.len(), self.destinations, |state| {
            let slice = queues.pop_task(state.index)?;
            Some((compiled.check_abort().map_err(Into::into)).and_then(|()| run(state, slice)))
        })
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
                router.received += wire::checksum_opaque_batch(&batch);
                contents.push(wire::decompress_batch(space, &batch)?.into_owned());
            }
        }
        Ok(contents)
    }

    /// Returns the least state in the piece `fractions` of `level` from which a rule leads to `target`.
    pub fn find_predecessor(
        &mut self,
        level: u32,
        fractions: Range<u32>,
        target: &[u64],
    ) -> RoundResult<LeastState> {
        let space = self.destinations.space;
        let chunks = self.list_piece(level, fractions)?;
        let slices = self.split_chunks(chunks);
        let least = Mutex::new(LeastState::default());
        self.run_slices(
            &slices,
            |ThreadState {
                 context,
                 batch_sizer,
                 ..
             },
             slice,
             _| {
                let mut entries = Vec::new();
                slice.read_entries(space, context, &mut entries)?;
                batch_sizer.run_batches(space, &entries, |batch| {
                    space.find_predecessor(context, batch, target, &least)
                })
            },
        )?;
        Ok(least.into_inner())
    }
}
