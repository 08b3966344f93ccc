//! Runs tasks on a member's threads.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::slice::ParallelSliceMut;
use rayon::{Scope, ThreadPool, ThreadPoolBuilder};

use super::batch_sizer::BatchSizer;
use super::frontier::Frontier;
use super::router::{Destinations, MessageRouter};
use super::sampler::Sampler;
use super::wire;
use crate::error::{RoundError, RoundResult};
use crate::search::findings::Findings;
use crate::search::load::Costs;
use crate::search::merge::Merge;
use crate::space::StateSpace;
use crate::{EngineError, Hook, catch_panic};

/// With less work than this in a round, waking a thread and warming its caches does not pay.
/// It must be well above the cost of a wake-up, about 40 µs, which counts as work too.
const MIN_WORK_PER_THREAD: Duration = Duration::from_micros(200);

/// The caches, buffers and results of one thread. The alignment keeps them on cache lines of
/// their own.
#[repr(align(128))]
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
            task_count: 0,
            findings: Findings::new(space.get_compiled().get_description()),
        }
    }

    /// Passes the messages of another member's `batch` to their shards.
    pub fn insert_batch(&mut self, batch: &[u8], destinations: &Destinations<S>) -> RoundResult {
        let (context, start) = (&mut self.context, Instant::now());
        self.router.received += wire::checksum_batch(batch);
        let (channel, messages) = wire::decode_batch(destinations.space, context, batch)?;
        let message_count =
            (self.router).receive_messages(channel, &messages, context, destinations)?;
        self.costs.received_count += message_count;
        self.costs.reception_nanos += start.elapsed().as_nanos() as u64;
        Ok(())
    }
}

pub struct Threads<S: StateSpace> {
    /// The first belongs to the calling thread. Threads and their states are created when they are
    /// first needed, so a small search starts none.
    states: Vec<Mutex<Option<ThreadState<S>>>>,
    pool: Option<ThreadPool>,
    /// The busy time of all threads in recent calls, which predicts that of the next.
    expected_work: Duration,
}

impl<S: StateSpace> Threads<S> {
    pub fn new(thread_count: usize) -> Self {
        Self {
            states: (0..thread_count).map(|_| Mutex::default()).collect(),
            pool: None,
            expected_work: Duration::ZERO,
        }
    }

    pub fn get_thread_count(&self) -> usize {
        self.states.len()
    }

    /// Returns the state of the calling thread.
    pub fn get_first_state(&mut self, space: &S) -> &mut ThreadState<S> {
        (self.states[0].get_mut()).get_or_insert_with(|| ThreadState::new(space, 0))
    }

    /// Sorts `values`, on the other threads if they have started.
    pub fn sort_values<T: Ord + Send>(&self, values: &mut [T]) {
        match &self.pool {
            Some(pool) => pool.install(|| values.par_sort_unstable()),
            None => values.sort_unstable(),
        }
    }

    /// Ends the other threads until tasks need them again. An idle thread keeps the free memory
    /// that it caches, and no other can release it.
    pub fn stop_threads(&mut self) {
        self.pool = None;
    }

    pub fn iterate_states(&mut self) -> impl Iterator<Item = &mut ThreadState<S>> {
        (self.states.iter_mut()).filter_map(|state| state.get_mut().as_mut())
    }

    /// Calls `run_next` on up to `max_threads` threads until it returns `None` or fails, and merges
    /// its results. Then all messages have been sent. Garbage is collected between calls.
    pub fn run_until_idle<R: Merge>(
        &mut self,
        max_threads: usize,
        destinations: &Destinations<S>,
        run_next: impl Fn(&mut ThreadState<S>) -> Option<RoundResult<R>> + Sync,
    ) -> RoundResult<R> {
        let screening_count =
            (destinations.space.get_compiled().screening_thread_count).load(Relaxed);
        let thread_count =
            max_threads.min(self.states.len().saturating_sub(screening_count).max(1));
        if thread_count > 1 && self.pool.is_none() {
            let builder = ThreadPoolBuilder::new().num_threads(self.states.len() - 1);
            let pool = builder.stack_size(crate::STACK_SIZE).build();
            self.pool = Some(pool.map_err(|error| {
                EngineError::Exhausted(format!("cannot start threads: {error}"))
            })?);
        }
        let mut merged = R::default();
        loop {
            let execution = Execution {
                states: &self.states[..thread_count],
                destinations,
                run_next: &run_next,
                start: Instant::now(),
                expected_work: self.expected_work,
                started_count: AtomicUsize::new(thread_count.min(1)),
                is_stopping: AtomicBool::new(false),
                results: Mutex::default(),
            };
            match (execution.states, &self.pool) {
                ([_, _, ..], Some(pool)) => {
                    pool.in_place_scope(|scope| execution.run_thread(0, Some(scope)));
                }
                (states, _) => {
                    (0..states.len()).for_each(|index| execution.run_thread(index, None))
                }
            }
            let (is_paused, mut results) = (
                execution.is_stopping.into_inner(),
                execution.results.into_inner(),
            );
            let work: Duration = results.iter().map(|(_, busy_time)| *busy_time).sum();
            self.expected_work = work.max(self.expected_work / 2);
            results.sort_by_key(|(result, _)| !matches!(result, Err(RoundError::Fatal(_))));
            for (result, _) in results {
                merged.merge(result?);
            }
            if !is_paused {
                return Ok(merged);
            }
            let context = &mut self.get_first_state(destinations.space).context;
            destinations.shards.collect_garbage(context);
        }
    }
}

/// The state that the threads share until they are idle or pause for a garbage collection.
struct Execution<'a, S: StateSpace, R, F> {
    states: &'a [Mutex<Option<ThreadState<S>>>],
    destinations: &'a Destinations<'a, S>,
    run_next: F,
    start: Instant,
    expected_work: Duration,
    /// The length of the prefix of `states` that has been started.
    started_count: AtomicUsize,
    is_stopping: AtomicBool,
    /// The result and busy time of each thread that has finished.
    results: Mutex<Vec<(RoundResult<R>, Duration)>>,
}

impl<S, R, F> Execution<'_, S, R, F>
where
    S: StateSpace,
    R: Merge,
    F: Fn(&mut ThreadState<S>) -> Option<RoundResult<R>> + Sync,
{
    fn run_thread<'scope>(&'scope self, index: usize, scope: Option<&Scope<'scope>>) {
        let (start, space) = (Instant::now(), self.destinations.space);
        let collects_often = (space.get_compiled().problem.hooks).contains(Hook::CollectGarbage);
        let mut slot = self.states[index].lock();
        let result = catch_panic(|| {
            let state = slot.get_or_insert_with(|| ThreadState::new(space, index));
            state.router.reset();
            let mut merged = R::default();
            while !self.is_stopping.load(Relaxed) {
                if let Some(scope) = scope {
                    self.spawn_threads(scope);
                }
                let Some(result) = (self.run_next)(state) else {
                    break;
                };
                merged.merge(result?);
                state.task_count += 1;
                if collects_often && state.task_count.is_multiple_of(61)
                    || space.should_collect_garbage()
                {
                    self.is_stopping.store(true, Relaxed);
                }
            }
            (state.router).flush_all_buffers(&mut state.context, self.destinations)?;
            Ok(merged)
        });
        if result.is_err() {
            self.is_stopping.store(true, Relaxed);
        }
        self.results.lock().push((result, start.elapsed()));
    }

    /// Starts more threads if the expected work or the elapsed time pays for them.
    fn spawn_threads<'scope>(&'scope self, scope: &Scope<'scope>) {
        if self.started_count.load(Relaxed) == self.states.len() {
            return;
        }
        let work = self.expected_work.max(self.start.elapsed());
        let limit = (work.div_duration_f64(MIN_WORK_PER_THREAD) as usize).min(self.states.len());
        let increment = |count| (count < limit).then_some(count + 1);
        let claim_index = || (self.started_count.try_update(Relaxed, Relaxed, increment)).ok();
        for index in std::iter::from_fn(claim_index) {
            scope.spawn(move |scope| self.run_thread(index, Some(scope)));
        }
    }
}
