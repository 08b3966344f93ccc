//! The threads of a member, for the search and for the liveness check. Each has a state of its own, and
//! all can pause between tasks, so that the caller collects garbage.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use rayon::slice::ParallelSliceMut;
use rayon::{Scope, ThreadPoolBuilder};

use crate::{Error, Result};

/// With less work than this in a call, waking a thread and warming its caches does not pay.
/// It must be well above the cost of a wake-up, about 40 µs, which counts as work too.
pub const MIN_WORK_PER_THREAD: Duration = Duration::from_micros(200);

type Slot<State> = CachePadded<Mutex<Option<State>>>;

pub struct ThreadPool<State> {
    /// The first belongs to the calling thread. Threads and their states are created when they are
    /// first needed, so a small search starts none.
    slots: Vec<Slot<State>>,
    other_threads: Option<rayon::ThreadPool>,
    stack_bytes: usize,
    /// The busy time of all threads in recent calls, which predicts that of the next.
    expected_work: Duration,
}

/// What a thread knows of the running call of [`ThreadPool::run_threads`].
pub struct ThreadControl<'a> {
    pub thread_index: usize,
    is_paused: &'a AtomicBool,
    spawn_threads: &'a dyn Fn(),
}

impl ThreadControl<'_> {
    /// Must precede each task. It starts more threads if the work pays for them.
    #[inline]
    pub fn should_continue(&self) -> bool {
        let is_running = !self.is_paused.load(Relaxed);
        if is_running {
            (self.spawn_threads)();
        }
        is_running
    }

    /// Makes every thread return after its current task.
    pub fn pause_threads(&self) {
        self.is_paused.store(true, Relaxed);
    }
}

/// The result of each thread that has run, and whether they have paused.
pub struct ThreadResults<R> {
    pub results: Vec<R>,
    pub is_paused: bool,
}

impl<State: Send> ThreadPool<State> {
    pub fn new(thread_count: usize, stack_bytes: usize) -> Self {
        Self {
            slots: (0..thread_count).map(|_| Slot::default()).collect(),
            other_threads: None,
            stack_bytes,
            expected_work: Duration::ZERO,
        }
    }

    pub fn get_thread_count(&self) -> usize {
        self.slots.len()
    }

    /// Returns the state of the calling thread, if it has one.
    pub fn get_first_slot(&mut self) -> &mut Option<State> {
        self.slots[0].get_mut()
    }

    pub fn iterate_states(&mut self) -> impl Iterator<Item = &mut State> {
        (self.slots.iter_mut()).filter_map(|slot| slot.get_mut().as_mut())
    }

    /// Returns the other threads, if the pool may have any.
    pub fn start_threads(&mut self) -> Result<Option<&rayon::ThreadPool>> {
        if self.slots.len() > 1 && self.other_threads.is_none() {
            let builder = ThreadPoolBuilder::new().num_threads(self.slots.len() - 1);
            let threads = (builder.stack_size(self.stack_bytes).build())
                .map_err(|error| Error::Exhausted(format!("cannot start threads: {error}")))?;
            self.other_threads = Some(threads);
        }
        Ok(self.other_threads.as_ref())
    }

    /// Ends the other threads until tasks need them again, and drops all states with their unreported results.
    /// An idle thread keeps the free memory that it caches, and no other can release it. Each buffer of a state
    /// keeps a page of the allocator resident, which can be many times as large.
    pub fn discard_states(&mut self) {
        self.slots.fill_with(Slot::default);
        self.other_threads = None;
    }

    /// Sorts `values`, on the other threads if they have started.
    pub fn sort_values<T: Ord + Send>(&self, values: &mut [T]) {
        match &self.other_threads {
            Some(threads) => threads.install(|| values.par_sort_unstable()),
            None => values.sort_unstable(),
        }
    }

    /// Makes the next call start all its threads before its first task, which may be long.
    pub fn expect_long_tasks(&mut self) {
        self.expected_work = self
            .expected_work
            .max(MIN_WORK_PER_THREAD * self.slots.len() as u32);
    }

    /// Calls `run` on the calling thread, and on up to `max_thread_count` threads in all.
    pub fn run_threads<R: Send>(
        &mut self,
        max_thread_count: usize,
        run: impl Fn(&mut Option<State>, &ThreadControl) -> R + Sync,
    ) -> Result<ThreadResults<R>> {
        let thread_count = max_thread_count.min(self.slots.len());
        if thread_count > 1 {
            self.start_threads()?;
        }
        let execution = Execution {
            slots: &self.slots[..thread_count],
            run,
            start: Instant::now(),
            expected_work: self.expected_work,
            started_count: AtomicUsize::new(1),
            is_paused: AtomicBool::new(false),
            results: Mutex::default(),
        };
        match (thread_count, &self.other_threads) {
            (0, _) => {}
            (2.., Some(threads)) => {
                threads.in_place_scope(|scope| execution.run_thread(0, Some(scope)))
            }
            _ => execution.run_thread(0, None),
        }
        let (results, busy_times): (_, Vec<_>) = execution.results.into_inner().into_iter().unzip();
        self.expected_work = (self.expected_work / 2).max(busy_times.iter().sum());
        Ok(ThreadResults {
            results,
            is_paused: execution.is_paused.into_inner(),
        })
    }
}

/// What the threads share until they are idle or pause.
struct Execution<'a, State, R, F> {
    slots: &'a [Slot<State>],
    run: F,
    start: Instant,
    expected_work: Duration,
    /// The length of the prefix of `slots` that has been started.
    started_count: AtomicUsize,
    is_paused: AtomicBool,
    /// The result and busy time of each thread that has finished.
    results: Mutex<Vec<(R, Duration)>>,
}

impl<State: Send, R: Send, F> Execution<'_, State, R, F>
where
    F: Fn(&mut Option<State>, &ThreadControl) -> R + Sync,
{
    fn run_thread<'scope>(&'scope self, thread_index: usize, scope: Option<&Scope<'scope>>) {
        let start = Instant::now();
        let control = ThreadControl {
            thread_index,
            is_paused: &self.is_paused,
            spawn_threads: &|| {
                scope
                    .into_iter()
                    .for_each(|scope| self.spawn_threads(scope))
            },
        };
        let result = (self.run)(&mut self.slots[thread_index].lock(), &control);
        self.results.lock().push((result, start.elapsed()));
    }

    /// Starts more threads if the expected work or the elapsed time pays for them.
    fn spawn_threads<'scope>(&'scope self, scope: &Scope<'scope>) {
        if self.started_count.load(Relaxed) == self.slots.len() {
            return;
        }
        let work = self.expected_work.max(self.start.elapsed());
        let limit =
            ((work.as_nanos() / MIN_WORK_PER_THREAD.as_nanos()) as usize).min(self.slots.len());
        let increment = |count| (count < limit).then_some(count + 1);
        let claim_index = || (self.started_count.try_update(Relaxed, Relaxed, increment)).ok();
        for index in std::iter::from_fn(claim_index) {
            scope.spawn(move |scope| self.run_thread(index, Some(scope)));
        }
    }
}
