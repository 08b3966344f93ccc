//! Runs tasks on a member's threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::Worker;
use super::router::Destinations;
use crate::EngineError;
use crate::catch_panic;
use crate::error::{RoundError, RoundResult};
use crate::search::Report;
use crate::space::Space;

/// A search starts on at most this many threads, and takes more as its rounds grow.
const INITIAL_THREAD_LIMIT: usize = 4;
/// With less work than this in a round, waking a thread and warming its caches does not pay.
const MIN_WORK_PER_THREAD: Duration = Duration::from_micros(250);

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
    thread_limit: usize,
}

impl Threads {
    pub fn new(space: &Arc<Space>, thread_count: usize) -> Self {
        Self {
            space: Arc::clone(space),
            workers: (0..thread_count).map(|_| WorkerCell::default()).collect(),
            pool: None,
            thread_limit: INITIAL_THREAD_LIMIT,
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
        let thread_count = max_threads.min(self.workers.len()).min(self.thread_limit);
        if thread_count > 1 && self.pool.is_none() {
            let builder = ThreadPoolBuilder::new().num_threads(self.workers.len() - 1);
            let pool = builder.stack_size(crate::STACK_SIZE).build();
            self.pool = Some(pool.map_err(|error| {
                EngineError::Exhausted(format!("cannot start threads: {error}"))
            })?);
        }
        let start = Instant::now();
        let has_failed = AtomicBool::new(false);
        let errors = Mutex::new(Vec::new());
        let work = |cell: &WorkerCell| {
            let mut slot = cell.0.lock();
            let worker = slot.get_or_insert_with(|| Worker::new(&self.space));
            worker.router.reset(destinations);
            worker.expander.reset();
            let result = catch_panic(|| {
                while let Some(result) = (!has_failed.load(Relaxed))
                    .then(|| run_next(worker))
                    .flatten()
                {
                    result?;
                    destinations.check_abort()?;
                }
                worker.router.flush_buffers(destinations)
            });
            if let Err(error) = result {
                has_failed.store(true, Relaxed);
                errors.lock().push(error);
            }
        };
        match (&self.workers[..thread_count], &self.pool) {
            ([first, others @ ..], Some(pool)) => pool.in_place_scope(|scope| {
                others.iter().for_each(|cell| scope.spawn(|_| work(cell)));
                work(first);
            }),
            (cells, _) => cells.iter().for_each(work),
        }
        let useful_count =
            thread_count as f64 * start.elapsed().div_duration_f64(MIN_WORK_PER_THREAD);
        self.thread_limit = self.thread_limit.max(useful_count as usize);
        for cell in &mut self.workers[..thread_count] {
            cell.0
                .get_mut()
                .iter_mut()
                .for_each(|worker| worker.drain_results(report));
        }
        let errors = errors.into_inner().into_iter();
        errors
            .max_by_key(|error| matches!(error, RoundError::Fatal(_)))
            .map_or(Ok(()), Err)
    }
}
