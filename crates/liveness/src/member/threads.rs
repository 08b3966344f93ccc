//! Runs tasks on a member's threads, and collects garbage between them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fleetcheck_model::ir::RECURSION_STACK_BYTES;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::Round;
use super::outbox::Outbox;
use crate::thread_pool::{MIN_WORK_PER_THREAD, ThreadControl, ThreadPool};
use crate::{Error, NodeSpace, Report, Result};

const MIN_PARALLEL_LENGTH: usize = 1 << 16;

/// The caches, buffers and results of one thread.
pub struct Worker<S: NodeSpace> {
    pub context: S::Context,
    pub outbox: Outbox<S::Set>,
    pub report: Report,
    reported_work: u64,
    /// Whether a node has changed in the running sweep.
    pub has_changed: bool,
    /// The nodes that sweeps have visited.
    pub visit_count: usize,
    /// A buffer for the nodes of one block.
    pub block_nodes: Vec<u32>,
    pub received_nodes: Vec<u32>,
}

pub struct Threads<S: NodeSpace> {
    pool: ThreadPool<Worker<S>>,
    /// The duration of the longest recent task. If it is long, the next call starts all threads.
    task_duration: Duration,
    /// The value of [`Self::count_visits`] from which a fixpoint is finished by a decomposition, so
    /// that a trimming ends early.
    pub visit_limit: usize,
}

/// What the threads share while they run one list of tasks.
struct Queue {
    task_count: usize,
    next_task: AtomicUsize,
    /// The tasks that ran out of memory, which run again after a garbage collection.
    failed_tasks: Mutex<Vec<usize>>,
    max_task_nanos: AtomicUsize,
}

impl<S: NodeSpace> Threads<S> {
    pub fn new(thread_count: usize) -> Self {
        Self {
            pool: ThreadPool::new(thread_count, RECURSION_STACK_BYTES),
            visit_limit: usize::MAX,
            task_duration: if S::IS_FLAT {
                Duration::ZERO
            } else {
                4 * MIN_WORK_PER_THREAD
            },
        }
    }

    pub fn get_thread_count(&self) -> usize {
        self.pool.get_thread_count()
    }

    pub fn iterate_workers(&mut self) -> impl Iterator<Item = &mut Worker<S>> {
        self.pool.iterate_states()
    }

    pub fn count_visits(&mut self) -> usize {
        self.iterate_workers()
            .map(|worker| worker.visit_count)
            .sum()
    }

    /// Merges and resets the reports of the workers.
    pub fn take_report(&mut self, space: &S) -> Report {
        let mut report = Report::default();
        for worker in self.iterate_workers() {
            let work = space.get_work(&worker.context);
            worker.report.work =
                work.saturating_sub(std::mem::replace(&mut worker.reported_work, work));
            report.merge(std::mem::take(&mut worker.report));
        }
        report
    }

    /// Returns the other threads, if `length` elements are worth dividing among them.
    fn select_pool(&mut self, length: usize) -> Result<Option<&rayon::ThreadPool>> {
        match length >= MIN_PARALLEL_LENGTH {
            true => self.pool.start_threads(),
            false => Ok(None),
        }
    }

    /// Appends default values to `vector` until it has `length` elements.
    pub fn extend_vector<T: Default + Send>(
        &mut self,
        vector: &mut Vec<T>,
        length: usize,
    ) -> Result {
        let indexes = vector.len()..length;
        vector.reserve_exact(indexes.len());
        match self.select_pool(indexes.len())? {
            Some(pool) => {
                pool.install(|| vector.par_extend(indexes.into_par_iter().map(|_| T::default())))
            }
            None => vector.resize_with(length, T::default),
        }
        Ok(())
    }

    /// Moves the received nodes of the workers to `list`, which becomes sorted and free of
    /// duplicates.
    pub fn gather_received_nodes(&mut self, list: &mut Vec<u32>) -> Result {
        let old_length = list.len();
        for worker in self.iterate_workers() {
            list.extend(std::mem::take(&mut worker.received_nodes));
        }
        if list.len() > old_length {
            match self.select_pool(list.len())? {
                Some(pool) => pool.install(|| list.par_sort_unstable()),
                None => list.sort_unstable(),
            }
            list.dedup();
        }
        Ok(())
    }

    /// Calls `run` on each index below `task_count`, in order but concurrently, and sends what it
    /// leaves in the outboxes. A task that runs out of memory is repeated, so it must be idempotent.
    pub fn run_tasks(
        &mut self,
        round: Round<S>,
        task_count: usize,
        run: impl Fn(&mut Worker<S>, usize) -> Result + Sync,
    ) -> Result {
        let mut queue = Queue {
            task_count,
            next_task: 0.into(),
            failed_tasks: Mutex::default(),
            max_task_nanos: 0.into(),
        };
        while *queue.next_task.get_mut() < task_count {
            if self.task_duration >= MIN_WORK_PER_THREAD {
                self.pool.expect_long_tasks();
            }
            let outcome = self.pool.run_threads(task_count, |slot, control| {
                use_worker(slot, round, |worker| {
                    queue.run_worker(worker, round, control, &run)
                })
                .inspect_err(|_| control.pause_threads())
            })?;
            outcome.results.into_iter().collect::<Result>()?;
            if outcome.is_paused {
                round.host.collect_garbage(round.graph.list_sets());
            }
            for task in std::mem::take(queue.failed_tasks.get_mut()) {
                use_worker(self.pool.get_first_slot(), round, |worker| {
                    run(worker, task)
                })?;
                round.host.collect_garbage(round.graph.list_sets());
            }
        }
        let longest = Duration::from_nanos(queue.max_task_nanos.into_inner() as u64);
        self.task_duration = longest.max(self.task_duration * 7 / 8);
        Ok(())
    }
}

impl Queue {
    fn run_worker<S: NodeSpace>(
        &self,
        worker: &mut Worker<S>,
        round: Round<S>,
        control: &ThreadControl,
        run: impl Fn(&mut Worker<S>, usize) -> Result,
    ) -> Result {
        let (mut start, mut longest) = (Instant::now(), Duration::ZERO);
        while control.should_continue() {
            let task = self.next_task.fetch_add(1, Relaxed);
            if task >= self.task_count {
                break;
            }
            round.space.get_problem().check_stop()?;
            round.host.release_thread_memory();
            match run(worker, task) {
                Err(Error::OutOfMemory) => {
                    self.failed_tasks.lock().push(task);
                    control.pause_threads();
                }
                result => result?,
            }
            let end = Instant::now();
            let duration = end - std::mem::replace(&mut start, end);
            longest = longest.max(duration);
            if round.host.should_collect_garbage() {
                control.pause_threads();
            }
        }
        (self.max_task_nanos).fetch_max(longest.as_nanos() as usize, Relaxed);
        Ok(())
    }
}

/// Runs `run` and then empties the outbox, whose sets a garbage collection would not keep.
fn use_worker<S: NodeSpace>(
    slot: &mut Option<Worker<S>>,
    round: Round<S>,
    run: impl FnOnce(&mut Worker<S>) -> Result,
) -> Result {
    let worker = slot.get_or_insert_with(|| Worker {
        context: round.space.create_context(),
        outbox: Outbox::default(),
        report: Report::default(),
        reported_work: 0,
        has_changed: false,
        visit_count: 0,
        block_nodes: Vec::new(),
        received_nodes: Vec::new(),
    });
    run(worker)?;
    worker.outbox.send_all_batches(&mut worker.context, round)
}
