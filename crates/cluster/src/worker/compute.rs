//! The threads that execute the worker's tasks. Each run has one that computes, and one for its copies.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fleetcheck_engine::{EngineError, Outbox};
use fleetcheck_job::MODEL_STACK_BYTES;
use fleetcheck_protocol::BatchRefusal;
use fleetcheck_protocol::message::RunEpoch;
use parking_lot::Condvar;

use super::timeline::{Timeline, enter_run_span};
use super::{Driver, disk_probe};
use crate::RunId;

/// Lets the network threads preempt computation, so that a busy node still forwards batches and
/// sends heartbeats. The engine's threads inherit it.
const COMPUTE_NICE_INCREMENT: i32 = 5;
/// A release waits for an idle copy task for at most this long.
const COPY_WAIT_TIME: Duration = Duration::from_millis(100);

/// What the threads of one run wait for.
#[derive(Default)]
pub(super) struct Signals {
    pub task_available: Condvar,
    pub credit_available: Condvar,
    pub copy_task_available: Condvar,
}

/// The thread ends when the run is released, which returns its cached memory too.
pub(super) fn spawn_compute_thread(
    driver: Arc<Driver>,
    run: RunId,
) -> std::io::Result<Arc<Signals>> {
    let signals = Arc::<Signals>::default();
    let thread_signals = signals.clone();
    std::thread::Builder::new()
        .name("compute".into())
        .stack_size(MODEL_STACK_BYTES)
        .spawn(move || execute_tasks(&driver, run, &thread_signals))?;
    Ok(signals)
}

fn execute_tasks(driver: &Arc<Driver>, run: RunId, signals: &Arc<Signals>) {
    if let Err(error) = rustix::process::nice(COMPUTE_NICE_INCREMENT) {
        tracing::warn!(%error, "cannot lower the priority of the compute thread");
    }
    let (timeline, _span) = (Timeline::new(), enter_run_span(run));
    let (mut state, mut has_copy_thread) = (driver.state.lock(), false);
    while state.machine.iterate_active_runs().any(|it| it == run) {
        if !has_copy_thread && state.machine.has_copy_task(run) {
            let (driver, signals) = (driver.clone(), signals.clone());
            let builder = std::thread::Builder::new().name("copies".into());
            has_copy_thread = (builder.spawn(move || execute_copy_tasks(&driver, run, &signals)))
                .inspect_err(|error| tracing::warn!(%error, "cannot start a copy thread yet"))
                .is_ok();
        }
        let Some(task) =
            driver.handle_input_locked(&mut state, |state, now| state.machine.poll_task(now, run))
        else {
            signals.task_available.wait(&mut state);
            continue;
        };
        let outbox = BlockingOutbox {
            driver,
            signals,
            timeline: &timeline,
            run_epoch: task.get_run_epoch(),
        };
        let execute = || {
            if task.is_round_boundary() {
                timeline.log_counters("start", outbox.run_epoch);
            }
            let result = task.execute(&driver.backend, &outbox);
            if result.is_report() {
                timeline.log_counters("finish", outbox.run_epoch);
            }
            // The leader decides on a retry when it gets the outcome, so it needs the current figure.
            if result.is_exhausted() {
                let free_bytes = disk_probe::probe_directory(&driver.context.segment_directory);
                disk_probe::report_free_space(driver, free_bytes);
            }
            result
        };
        let result = parking_lot::MutexGuard::unlocked(&mut state, execute);
        driver.handle_input_locked(&mut state, |state, now| {
            state.machine.complete_task(now, result)
        });
    }
    state.threads.remove(&run);
    signals.copy_task_available.notify_one();
}

/// Ends with the compute thread that has the same `signals`.
fn execute_copy_tasks(driver: &Arc<Driver>, run: RunId, signals: &Arc<Signals>) {
    let (_span, mut state) = (enter_run_span(run), driver.state.lock());
    while (state.threads.get(&run)).is_some_and(|it| Arc::ptr_eq(it, signals)) {
        let Some(task) = state.machine.poll_copy_task(run) else {
            signals.copy_task_available.wait(&mut state);
            continue;
        };
        let result = parking_lot::MutexGuard::unlocked(&mut state, || task.execute(COPY_WAIT_TIME));
        driver.handle_input_locked(&mut state, |state, now| {
            state.machine.complete_copy_task(now, run, result)
        });
    }
}

struct BlockingOutbox<'a> {
    driver: &'a Arc<Driver>,
    signals: &'a Signals,
    timeline: &'a Timeline,
    run_epoch: Option<RunEpoch>,
}

impl Outbox for BlockingOutbox<'_> {
    fn send_batch(&self, member: usize, mut batch: Vec<u8>) -> Result<(), EngineError> {
        let run_epoch = self.run_epoch.ok_or(EngineError::Aborted)?;
        let mut state = self.driver.state.lock();
        loop {
            let result = self.driver.handle_input_locked(&mut state, |state, now| {
                state.machine.send_batch(now, run_epoch, member, batch)
            });
            match result {
                Ok(()) => return Ok(()),
                Err(BatchRefusal::EpochEnded) => return Err(EngineError::Aborted),
                Err(BatchRefusal::NoCredit(refused_batch)) => batch = refused_batch,
            }
            let start = Instant::now();
            self.signals.credit_available.wait(&mut state);
            self.timeline.record_credit_wait(start.elapsed());
        }
    }
}
