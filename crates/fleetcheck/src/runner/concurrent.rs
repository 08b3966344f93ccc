//! Executes many runs at a time.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, Once, mpsc};
use std::time::Duration;

use anyhow::Result;
use fleetcheck_cluster::client::ClientError;
use fleetcheck_job::{MODEL_STACK_BYTES, RunResult, RunSpec};

use super::StopCondition;
use crate::console::print_stderr;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// A retry of a refused submission waits this long for each `RETRY_BYTES` of its model.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_BYTES: usize = 512 << 10;

/// Calls `execute` with each index below `count`, on one thread for each of `runners`. Calls `handle_output` on this
/// thread as soon as one has returned.
pub fn execute_concurrently<R: Send, T: Send>(
    runners: Vec<R>,
    count: usize,
    execute: impl Fn(&mut R, usize) -> T + Sync,
    mut handle_output: impl FnMut(usize, T) -> Result<()>,
) -> Result<()> {
    let next_index = AtomicUsize::new(0);
    let execute_next = |mut runner: R, sender: mpsc::Sender<_>| {
        crate::progress::hide_thread_progress();
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            if index >= count || sender.send((index, execute(&mut runner, index))).is_err() {
                return;
            }
        }
    };
    std::thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        for runner in runners {
            let sender = sender.clone();
            (std::thread::Builder::new().stack_size(MODEL_STACK_BYTES))
                .spawn_scoped(scope, || execute_next(runner, sender))?;
        }
        drop(sender);
        let mut open_count = count;
        loop {
            match receiver.recv_timeout(PROGRESS_INTERVAL) {
                Ok((index, output)) => {
                    open_count -= 1;
                    handle_output(index, output)?;
                }
                Err(mpsc::RecvTimeoutError::Timeout) => {
                    print_stderr(&format!("{open_count} runs are running or queued"));
                }
                Err(mpsc::RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    })
}

/// Calls `execute`, which submits `spec`, again while the cluster's queue is full and `stop` does not apply.
pub fn retry_submission(
    spec: &RunSpec,
    stop: &StopCondition,
    mut execute: impl FnMut() -> Result<RunResult>,
) -> Result<RunResult> {
    /// Serializes the delays of all threads, which bounds the rate of refused submissions.
    static DELAY_LOCK: Mutex<()> = Mutex::new(());
    static MESSAGE: Once = Once::new();
    loop {
        let error = match execute() {
            Err(error) if matches!(error.downcast_ref(), Some(ClientError::Overloaded(_))) => error,
            outcome => return outcome,
        };
        MESSAGE.call_once(|| print_stderr(&format!("Waiting: {error}")));
        let byte_count: usize = spec.list_texts().map(str::len).sum();
        let _guard = DELAY_LOCK.lock();
        for _ in 0..=byte_count / RETRY_BYTES {
            if stop.get_reason().is_some() {
                return Err(error);
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}
