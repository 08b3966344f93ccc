//! The thread that executes the worker's tasks.

use std::sync::Arc;

use fleetcheck_engine::{EngineError, Outbox};
use fleetcheck_job::MODEL_STACK_BYTES;
use fleetcheck_protocol::message::RunEpoch;
use fleetcheck_protocol::{Backend, BatchRefusal};

use super::Driver;

/// Lets the network threads preempt computation, so that a busy node still forwards batches and
/// sends heartbeats. The engine's threads inherit it.
const COMPUTE_NICE_INCREMENT: i32 = 5;

pub(super) fn spawn_compute_thread(driver: Arc<Driver>, backend: impl Backend + Send + 'static) {
    std::thread::Builder::new()
        .name("compute".into())
        .stack_size(MODEL_STACK_BYTES)
        .spawn(move || execute_tasks(&driver, &backend))
        .expect("a starting node can create a thread");
}

fn execute_tasks(driver: &Arc<Driver>, backend: &dyn Backend) {
    if let Err(error) = rustix::process::nice(COMPUTE_NICE_INCREMENT) {
        tracing::warn!(%error, "cannot lower the priority of the compute thread");
    }
    let mut state = driver.state.lock();
    loop {
        let Some(task) =
            driver.handle_input_locked(&mut state, |state, now| state.machine.poll_task(now))
        else {
            driver.task_available.wait(&mut state);
            continue;
        };
        let outbox = BlockingOutbox {
            driver,
            run_epoch: task.get_run_epoch(),
        };
        let result =
            parking_lot::MutexGuard::unlocked(&mut state, || task.execute(backend, &outbox));
        driver.handle_input_locked(&mut state, |state, now| {
            state.machine.complete_task(now, result)
        });
    }
}

struct BlockingOutbox<'a> {
    driver: &'a Arc<Driver>,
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
            self.driver.credit_available.wait(&mut state);
        }
    }
}
