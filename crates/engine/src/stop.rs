//! Stops the computation of a member: when its epoch is aborted, its memory is exhausted, or a round
//! overruns.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;

use parking_lot::Mutex;

#[derive(Default)]
struct Causes {
    is_aborted: bool,
    is_exhausted: bool,
    /// The number of the timeout that is running.
    timer: Option<u64>,
    has_timed_out: bool,
    resumption_count: u64,
}

#[derive(Default)]
pub struct StopSignal {
    /// Set while there is any cause. Computations poll it.
    pub flag: Arc<AtomicBool>,
    causes: Mutex<Causes>,
}

impl StopSignal {
    fn update_causes<T>(&self, update: impl FnOnce(&mut Causes) -> T) -> T {
        let causes = &mut *self.causes.lock();
        let result = update(causes);
        let is_stopped = causes.is_aborted || causes.is_exhausted || causes.has_timed_out;
        let was_stopped = self.flag.swap(is_stopped, SeqCst);
        causes.resumption_count += u64::from(was_stopped && !is_stopped);
        result
    }

    /// Returns the result of a call of `compute` during which the flag was never set, or `None` if it is
    /// set now. A thread that outlives its round needs this, since the next epoch clears the flag.
    pub fn compute_without_stop<T>(&self, mut compute: impl FnMut() -> T) -> Option<T> {
        loop {
            let previous_count = self.causes.lock().resumption_count;
            let result = compute();
            if self.flag.load(SeqCst) {
                return None;
            } else if self.causes.lock().resumption_count == previous_count {
                return Some(result);
            }
        }
    }

    /// Stops the member for good, because it is out of memory.
    pub fn set_exhausted(&self) {
        self.update_causes(|causes| causes.is_exhausted = true);
    }

    pub fn set_aborted(&self, is_aborted: bool) {
        self.update_causes(|causes| causes.is_aborted = is_aborted);
    }
}

/// A thread that sets a [`StopSignal`] after a timeout. It ends when this is dropped.
pub struct Watchdog {
    signal: Arc<StopSignal>,
    timeouts: Sender<(u64, Duration)>,
    timer_count: u64,
}

impl Watchdog {
    pub fn new(signal: &Arc<StopSignal>) -> Self {
        let (timeouts, receiver) = mpsc::channel();
        let thread_signal = Arc::clone(signal);
        std::thread::spawn(move || {
            let (mut timer, mut timeout) = (0, Duration::MAX);
            loop {
                (timer, timeout) = match receiver.recv_timeout(timeout) {
                    Ok(next) => next,
                    Err(RecvTimeoutError::Disconnected) => return,
                    Err(RecvTimeoutError::Timeout) => thread_signal.update_causes(|causes| {
                        causes.has_timed_out = causes.timer == Some(timer);
                        (timer, Duration::MAX)
                    }),
                };
            }
        });
        Self {
            signal: Arc::clone(signal),
            timeouts,
            timer_count: 0,
        }
    }

    /// Runs `operation`, and also returns whether only `timeout` has set the signal meanwhile.
    pub fn run_with_timeout<T>(
        &mut self,
        timeout: Duration,
        operation: impl FnOnce() -> T,
    ) -> (T, bool) {
        self.timer_count += 1;
        (self.signal).update_causes(|causes| causes.timer = Some(self.timer_count));
        let sent = self.timeouts.send((self.timer_count, timeout));
        sent.expect("the thread outlives the sender");
        let result = operation();
        self.signal.update_causes(|causes| {
            causes.timer = None;
            (
                result,
                std::mem::take(&mut causes.has_timed_out) && !causes.is_aborted,
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_computation_that_saw_a_cleared_stop_is_repeated() {
        let (signal, mut aborts) = (StopSignal::default(), [true, false].into_iter());
        let was_stopped = signal.compute_without_stop(|| {
            signal.set_aborted(aborts.next().unwrap());
            let was_stopped = signal.flag.load(SeqCst);
            signal.set_aborted(false);
            was_stopped
        });
        assert_eq!(was_stopped, Some(false));
        assert_eq!(
            signal.compute_without_stop(|| signal.set_aborted(true)),
            None
        );
    }
}
