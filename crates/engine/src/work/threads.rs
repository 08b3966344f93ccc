//! Runs tasks on a member's threads.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use fleetcheck_liveness::{ThreadControl, ThreadPool};

use super::batch_sizer::BatchSizer;
use super::frontier::Frontier;
use super::router::{Destinations, MessageRouter};
use super::sampler::Sampler;
use super::wire;
use crate::error::{RoundError, RoundResult};
use crate::search::findings::Findings;
use crate::search::load::Costs;
use crate::search::merge::Merge;
use crate::search::report::Traffic;
use crate::space::StateSpace;
use crate::{Hook, catch_panic};

/// The caches, buffers and results of one thread.
pub struct ThreadState<S: StateSpace> {
    pub index: usize,
    pub context: S::Context,
    pub router: MessageRouter,
    /// What the router has recorded in the last level.
    pub frontier: Option<Frontier>,
    pub batch_sizer: BatchSizer,
    pub sampler: Sampler,
    pub findings: Findings,
    pub costs: Costs,
    /// The entries that it has expanded since the last report.
    pub expanded_count: u64,
    /// The batches of the running round that it has inserted. The next round reports them.
    pub early_traffic: Traffic,
    task_count: u64,
}

impl<S: StateSpace> ThreadState<S> {
    fn new(space: &S, index: usize) -> Self {
        Self {
            index,
            context: space.create_context(),
            router: MessageRouter::default(),
            frontier: None,
            batch_sizer: BatchSizer::new(),
            sampler: Sampler::new(index == 0),
            costs: Costs::default(),
            expanded_count: 0,
            early_traffic: Traffic::default(),
            task_count: 0,
            findings: Findings::new(space.get_compiled().get_description()),
        }
    }

    /// Like [`Self::insert_batch`], for a batch of the running round.
    pub fn insert_early_batch(
        &mut self,
        batch: &[u8],
        destinations: &Destinations<S>,
    ) -> RoundResult {
        self.early_traffic += wire::checksum_batch(batch);
        self.insert_messages(batch, destinations)
    }

    /// Passes the messages of another member's `batch` to their shards.
    pub fn insert_batch(&mut self, batch: &[u8], destinations: &Destinations<S>) -> RoundResult {
        self.router.received += wire::checksum_batch(batch);
        self.insert_messages(batch, destinations)
    }

    fn insert_messages(&mut self, batch: &[u8], destinations: &Destinations<S>) -> RoundResult {
        let (context, start) = (&mut self.context, Instant::now());
        let (channel, messages) = wire::decode_batch(destinations.space, context, batch)?;
        let message_count =
            (self.router).receive_messages(channel, &messages, context, destinations)?;
        self.costs.received_count += message_count;
        self.costs.reception_nanos += start.elapsed().as_nanos() as u64;
        Ok(())
    }
}

pub struct Threads<S: StateSpace> {
    pub pool: ThreadPool<ThreadState<S>>,
    pub save_time: Duration,
}

impl<S: StateSpace> Threads<S> {
    pub fn new(thread_count: usize) -> Self {
        Self {
            pool: ThreadPool::new(thread_count, crate::STACK_SIZE),
            save_time: Duration::ZERO,
        }
    }

    /// Returns the state of the calling thread.
    pub fn get_first_state(&mut self, space: &S) -> &mut ThreadState<S> {
        (self.pool.get_first_slot()).get_or_insert_with(|| ThreadState::new(space, 0))
    }

    /// Calls `run_next` on up to `max_threads` threads until it returns `None` or fails, and merges
    /// its results. Then all messages have been sent. Garbage is collected between calls.
    pub fn run_until_idle<R: Merge>(
        &mut self,
        max_threads: usize,
        destinations: &Destinations<S>,
        run_next: impl Fn(&mut ThreadState<S>) -> Option<RoundResult<R>> + Sync,
    ) -> RoundResult<R> {
        let space = destinations.space;
        let screening_count = (space.get_compiled().screening_thread_count).load(Relaxed);
        let thread_count = max_threads.min(
            self.pool
                .get_thread_count()
                .saturating_sub(screening_count)
                .max(1),
        );
        let mut merged = R::default();
        loop {
            let mut outcome = self.pool.run_threads(thread_count, |slot, control| {
                let result = catch_panic(|| {
                    let state =
                        slot.get_or_insert_with(|| ThreadState::new(space, control.thread_index));
                    run_thread(state, control, destinations, &run_next)
                });
                result.inspect_err(|_| control.pause_threads())
            })?;
            (outcome.results).sort_by_key(|result| !matches!(result, Err(RoundError::Fatal(_))));
            for result in outcome.results {
                merged.merge(result?);
            }
            if !outcome.is_paused {
                return Ok(merged);
            }
            (destinations.shards).collect_garbage(&mut self.get_first_state(space).context);
        }
    }
}

/// Calls `run_next` until it returns `None` or fails, or the threads pause.
fn run_thread<S: StateSpace, R: Merge>(
    state: &mut ThreadState<S>,
    control: &ThreadControl,
    destinations: &Destinations<S>,
    run_next: impl Fn(&mut ThreadState<S>) -> Option<RoundResult<R>>,
) -> RoundResult<R> {
    let (space, mut merged) = (destinations.space, R::default());
    let collects_often = (space.get_compiled().problem.hooks).contains(Hook::CollectGarbage);
    state.router.reset();
    while control.should_continue()
        && let Some(result) = run_next(state)
    {
        merged.merge(result?);
        state.task_count += 1;
        if collects_often && state.task_count.is_multiple_of(61) || space.should_collect_garbage() {
            control.pause_threads();
        }
    }
    (state.router).flush_all_buffers(&mut state.context, destinations)?;
    Ok(merged)
}
