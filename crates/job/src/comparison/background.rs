//! Compares the first states of a search on further threads. A small search leaves those idle. Also confirms the first
//! violation that a search finds, so that it can be shown while its level finishes.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use fleetcheck_engine::{EngineError, catch_panic};
use fleetcheck_model::{CancellationToken, Oracle};
use parking_lot::{Condvar, Mutex};

use super::Comparison;
use crate::{JobError, MODEL_STACK_BYTES};

/// More threads would wait for the locks of the comparison.
const MAX_THREAD_COUNT: usize = 6;
/// So many waiting states justify one more thread.
const STATES_PER_THREAD: usize = 4;

#[derive(Default)]
struct Queue {
    states: VecDeque<Vec<u64>>,
    /// It is 0 on a member that does not wait for the queue.
    max_thread_count: usize,
    running_count: usize,
    difference: Option<String>,
}

struct Shared {
    comparison: Comparison,
    stop: CancellationToken,
    queue: Mutex<Queue>,
    thread_ended: Condvar,
}

pub(crate) struct BackgroundComparison {
    shared: Arc<Shared>,
    thread_count: usize,
    has_reported_state: AtomicBool,
    /// See [`fleetcheck_engine::Progress::first_violation`].
    pub first_violation: OnceLock<String>,
}

impl Shared {
    fn compare_queued_states(&self) {
        let mut queue = self.queue.lock();
        while let Some(state) = queue.states.pop_front() {
            drop(queue);
            let result =
                catch_panic(|| Ok::<_, EngineError>(self.comparison.compare_first_state(&state)));
            let result = result.unwrap_or_else(|error| Err(error.to_string()));
            queue = self.queue.lock();
            if result.is_err() || self.stop.is_cancelled() {
                queue.states.clear();
                queue.difference = queue.difference.take().or(result.err());
            }
        }
        queue.running_count -= 1;
        self.thread_ended.notify_all();
    }

    /// A cancellation ends evaluations, which is no difference.
    fn check_result(&self, result: Result<(), String>) -> Result<(), String> {
        result.or_else(|difference| self.stop.is_cancelled().then_some(()).ok_or(difference))
    }
}

impl BackgroundComparison {
    /// The search has `thread_count` threads. Until [`Self::set_member`], they compare all states themselves.
    pub fn new(comparison: Comparison, stop: CancellationToken, thread_count: usize) -> Self {
        let shared = Arc::new(Shared {
            comparison,
            stop,
            queue: Mutex::default(),
            thread_ended: Condvar::new(),
        });
        Self {
            shared,
            thread_count,
            has_reported_state: AtomicBool::new(false),
            first_violation: OnceLock::new(),
        }
    }

    /// Only member 0 creates the result, and so calls [`Self::finish_comparisons`].
    pub fn set_member(&self, member: usize) {
        let count = MAX_THREAD_COUNT.min(self.thread_count - 1);
        self.shared.queue.lock().max_thread_count = if member == 0 { count } else { 0 };
    }

    /// Waits for the queued states, and fails if one has a difference.
    pub fn finish_comparisons(&self) -> Result<(), JobError> {
        let shared = self.shared.clone();
        if shared.queue.lock().running_count > 0 {
            self.shared
                .stop
                .run_until_cancelled(MODEL_STACK_BYTES, move |_| {
                    shared.queue.lock().running_count += 1;
                    shared.compare_queued_states();
                    (shared.thread_ended)
                        .wait_while(&mut shared.queue.lock(), |it| it.running_count > 0);
                    Ok::<_, JobError>(())
                })?;
        }
        let difference = self.shared.queue.lock().difference.clone();
        (self.shared.check_result(difference.map_or(Ok(()), Err))).map_err(JobError::Internal)
    }

    /// Returns false if no thread would take `state`.
    fn enqueue_state(&self, queue: &mut Queue, state: &[u64]) -> bool {
        let needed_count = (queue.states.len() / STATES_PER_THREAD + 1).min(queue.max_thread_count);
        if queue.running_count < needed_count {
            let (shared, builder) = (self.shared.clone(), std::thread::Builder::new());
            let builder = builder
                .name("comparison".to_owned())
                .stack_size(MODEL_STACK_BYTES);
            let thread = builder.spawn(move || shared.compare_queued_states());
            queue.running_count += usize::from(thread.is_ok());
        }
        let is_queued = needed_count.min(queue.running_count) > 0;
        queue.states.extend(is_queued.then(|| state.to_vec()));
        is_queued
    }
}

impl Oracle for BackgroundComparison {
    fn compare_state(&self, state: &[u64]) -> Result<(), String> {
        let (comparison, mut queue) = (&self.shared.comparison, self.shared.queue.lock());
        let result = match queue.difference.clone() {
            Some(difference) => Err(difference),
            None if comparison.is_exhaustive() && self.enqueue_state(&mut queue, state) => Ok(()),
            None => {
                drop(queue);
                comparison.compare_state(state)
            }
        };
        self.shared.check_result(result)
    }

    fn report_violation(&self, state: &[u64]) {
        if !self.has_reported_state.swap(true, Relaxed)
            && let Some(description) = self.shared.comparison.describe_violation(state)
        {
            _ = self.first_violation.set(description);
        }
    }

    fn reserve_comparisons(&self, state_count: u128) -> bool {
        self.shared.comparison.reserve_comparisons(state_count)
    }
}

impl Drop for BackgroundComparison {
    fn drop(&mut self) {
        self.shared.queue.lock().states.clear();
    }
}
