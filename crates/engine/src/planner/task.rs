//! A computation on a thread of its own, for which its owner need not wait.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use fleetcheck_model::CancellationToken;

use crate::error::describe_error;
use crate::{EngineError, STACK_SIZE, catch_panic};

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Dropping it cancels the computation, and does not wait for the thread.
pub struct BackgroundTask<T> {
    receiver: Receiver<Result<T, EngineError>>,
    stop: CancellationToken,
}

impl<T: Send + 'static> BackgroundTask<T> {
    /// Starts `compute`, which receives its cancellation token.
    pub fn spawn(
        compute: impl FnOnce(&CancellationToken) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<Self, EngineError> {
        let ((sender, receiver), stop) = (mpsc::channel(), CancellationToken::default());
        let thread_stop = stop.clone();
        (std::thread::Builder::new().stack_size(STACK_SIZE))
            .spawn(move || sender.send(catch_panic(|| compute(&thread_stop))).ok())
            .map_err(describe_error("cannot start the thread of the planner"))?;
        Ok(Self { receiver, stop })
    }

    /// Returns the result, once, or `None` after `timeout`. Fails if `abort` is set while it waits.
    pub fn wait_for_result(
        &self,
        timeout: Duration,
        abort: &CancellationToken,
    ) -> Result<Option<T>, EngineError> {
        let start = Instant::now();
        loop {
            fleetcheck_model::poll_memory();
            let remaining = timeout.saturating_sub(start.elapsed());
            match self.receiver.recv_timeout(remaining.min(POLL_INTERVAL)) {
                Ok(result) => return result.map(Some),
                Err(RecvTimeoutError::Disconnected) => {
                    let message = "the result of the planner was requested twice";
                    return Err(EngineError::Internal(message.into()));
                }
                Err(_) if remaining <= POLL_INTERVAL => return Ok(None),
                Err(_) if abort.is_cancelled() => return Err(EngineError::Aborted),
                Err(_) => {}
            }
        }
    }
}

impl<T> Drop for BackgroundTask<T> {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_ends_with_the_result_the_timeout_or_an_abort() {
        let (sender, receiver) = mpsc::channel();
        let task = BackgroundTask::spawn(move |_| Ok(receiver.recv().unwrap())).unwrap();
        let wait_for_result = |timeout, is_aborted| {
            let abort = CancellationToken::default();
            abort.set_aborted(is_aborted);
            task.wait_for_result(timeout, &abort)
        };
        assert!(matches!(wait_for_result(Duration::ZERO, false), Ok(None)));
        assert!(matches!(
            wait_for_result(Duration::MAX, true),
            Err(EngineError::Aborted)
        ));
        sender.send(7).unwrap();
        assert!(matches!(wait_for_result(Duration::MAX, false), Ok(Some(7))));
    }

    #[test]
    fn dropping_a_task_cancels_its_token() {
        let task = BackgroundTask::spawn(|stop| Ok(stop.clone())).unwrap();
        let stop = task.wait_for_result(Duration::MAX, &CancellationToken::default());
        let stop = stop.unwrap().unwrap();
        assert!(!stop.is_cancelled());
        drop(task);
        assert!(stop.is_cancelled());
    }
}
