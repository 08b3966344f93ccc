//! Runs tasks on a member's threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::{Scope, ThreadPool, ThreadPoolBuilder};

use super::Worker;
use super::router::Destinations;
use crate::EngineError;
use crate::catch_panic;
use crate::error::{RoundError, RoundResult};
use crate::search::Report;
use crate::space::Space;

/// With less work than this in a round, waking a thread and warming its caches does not pay.
/// It must be well above the cost of a wake-up, about 40 µs, which counts as work too.
const MIN_WORK_PER_THREAD: Duration = Duration::from_micros(500);

/// Keeps each worker's frequently written fields on cache lines of their own.
#[derive(Default)]
#[repr(align(128))]
struct WorkerCell(Mutex<Option<Worker>>);

pub struct Threads {
    space: Arc<Space>,
    /// The first worker belongs to the calling thread. Threads and workers are created when they
    /// are first needed, so a small search starts none.
    workers: Vec<WorkerCell>,
    pool: Option<ThreadPool>,
    /// The busy time of all threads in recent rounds, which predicts that of the next.
    expected_work: Duration,
}

impl Threads {
    pub fn new(space: &Arc<Space>, thread_count: usize) -> Self {
        Self {
            space: Arc::clone(space),
            workers: (0..thread_count).map(|_| WorkerCell::default()).collect(),
            pool: None,
            expected_work: Duration::ZERO,
        }
    }

    pub fn get_space(&self) -> &Space {
        &self.space
    }

    pub fn get_thread_count(&self) -> usize {
        self.workers.len()
    }

    /// Calls `run` on each of `tasks`, in order but concurrently.
    pub fn run_tasks<T: Sync>(
        &mut self,
        tasks: &[T],
        destinations: &Destinations,
        report: &mut Report,
        run: impl Fn(&mut Worker, &T) -> RoundResult + Sync,
    ) -> RoundResult {
        let next_index = AtomicUsize::new(0);
        self.run_until_idle(tasks.len(), destinations, report, |worker| {
            let task = tasks.get(next_index.fetch_add(1, Relaxed));
            task.map(|task| run(worker, task))
        })
    }

    /// Calls `run_next` on up to `max_threads` threads until it returns `None` or fails. Then all
    /// runs have been sent, and the results are in `report`.
    pub fn run_until_idle(
        &mut self,
        max_threads: usize,
        destinations: &Destinations,
        report: &mut Report,
        run_next: impl Fn(&mut Worker) -> Option<RoundResult> + Sync,
    ) -> RoundResult {
        let thread_count = max_threads.min(self.workers.len());
        if thread_count > 1 && self.pool.is_none() {
            let builder = ThreadPoolBuilder::new().num_threads(self.workers.len() - 1);
            let pool = builder.stack_size(crate::STACK_SIZE).build();
            self.pool = Some(pool.map_err(|error| {
                EngineError::Exhausted(format!("cannot start threads: {error}"))
            })?);
        }
        let execution = Execution {
            space: &self.space,
            workers: &self.workers[..thread_count],
            destinations,
            run_next,
            start: Instant::now(),
            expected_work: self.expected_work,
            started_count: AtomicUsize::new(thread_count.min(1)),
            has_failed: AtomicBool::new(false),
            work: Mutex::default(),
            errors: Mutex::default(),
        };
        match (execution.workers, &self.pool) {
            ([first, _, ..], Some(pool)) => {
                pool.in_place_scope(|scope| execution.run_worker(first, Some(scope)));
            }
            (cells, _) => (cells.iter()).for_each(|cell| execution.run_worker(cell, None)),
        }
        self.expected_work = execution.work.into_inner().max(self.expected_work / 2);
        for cell in &execution.workers[..execution.started_count.into_inner()] {
            (cell.0.lock().iter_mut()).for_each(|worker| worker.drain_results(report));
        }
        let errors = execution.errors.into_inner().into_iter();
        errors
            .max_by_key(|error| matches!(error, RoundError::Fatal(_)))
            .map_or(Ok(()), Err)
    }
}

/// The state that the threads share in one call of [`Threads::run_until_idle`].
struct Execution<'a, F> {
    space: &'a Arc<Space>,
    workers: &'a [WorkerCell],
    destinations: &'a Destinations<'a>,
    run_next: F,
    start: Instant,
    expected_work: Duration,
    /// The length of the prefix of `workers` that has been started.
    started_count: AtomicUsize,
    has_failed: AtomicBool,
    /// The busy time of the threads that have finished.
    work: Mutex<Duration>,
    errors: Mutex<Vec<RoundError>>,
}

impl<F: Fn(&mut Worker) -> Option<RoundResult> + Sync> Execution<'_, F> {
    fn run_worker<'scope>(&'scope self, cell: &WorkerCell, scope: Option<&Scope<'scope>>) {
        let start = Instant::now();
        let mut slot = cell.0.lock();
        let worker = slot.get_or_insert_with(|| Worker::new(self.space));
        worker.router.reset(self.destinations);
        worker.expander.reset();
        let result = catch_panic(|| {
            while !self.has_failed.load(Relaxed) {
                if let Some(scope) = scope {
                    self.spawn_workers(scope);
                }
                let Some(result) = (self.run_next)(worker) else {
                    break;
                };
                result?;
                self.destinations.check_abort()?;
            }
            worker.router.flush_buffers(self.destinations)
        });
        if let Err(error) = result {
            self.has_failed.store(true, Relaxed);
            self.errors.lock().push(error);
        }
        *self.work.lock() += start.elapsed();
    }

    /// Starts more workers if the expected work or the elapsed time pays for them.
    fn spawn_workers<'scope>(&'scope self, scope: &Scope<'scope>) {
        let work = self.expected_work.max(self.start.elapsed());
        let limit = (work.div_duration_f64(MIN_WORK_PER_THREAD) as usize).min(self.workers.len());
        let increment = |count| (count < limit).then_some(count + 1);
        let claim_index = || {
            self.started_count
                .try_update(Relaxed, Relaxed, increment)
                .ok()
        };
        for index in std::iter::from_fn(claim_index) {
            scope.spawn(move |scope| self.run_worker(&self.workers[index], Some(scope)));
        }
    }
}
