//! Ends evaluations of the interpreter that exceed a timeout. It memoizes nothing, so it can be
//! exponentially slower than compiled code.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use fleetcheck_frontend::StopFlag;

use crate::stop::POLL_INTERVAL;

pub(super) struct Watchdog {
    /// The stop flag of the watched interpreter. It is cleared once no evaluation is active.
    pub flag: StopFlag,
    job_stop: StopFlag,
    state: Mutex<WatchdogState>,
}

#[derive(Default)]
struct WatchdogState {
    /// One per active evaluation.
    deadlines: Vec<Instant>,
    has_thread: bool,
}

impl Watchdog {
    pub fn new(job_stop: StopFlag) -> Arc<Self> {
        Arc::new(Self {
            flag: StopFlag::default(),
            job_stop,
            state: Mutex::default(),
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, WatchdogState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns `None` if `flag` was set meanwhile, by a stop of the job or the timeout of any evaluation.
    pub fn run_evaluation<T>(
        self: &Arc<Self>,
        timeout: Duration,
        evaluate: impl FnOnce() -> T,
    ) -> Option<T> {
        let (deadline, mut state) = (Instant::now() + timeout, self.lock_state());
        if !state.has_thread {
            let watchdog = Arc::clone(self);
            std::thread::Builder::new()
                .spawn(move || watchdog.poll_deadlines())
                .ok()?;
            state.has_thread = true;
        }
        state.deadlines.push(deadline);
        drop(state);
        let result = evaluate();
        let deadlines = &mut self.lock_state().deadlines;
        let index = deadlines.iter().position(|&it| it == deadline);
        deadlines.swap_remove(index.expect("the evaluation is active"));
        let was_stopped = self.flag.fetch_and(!deadlines.is_empty(), Relaxed);
        (!was_stopped).then_some(result)
    }

    /// Runs until no evaluation is active.
    fn poll_deadlines(&self) {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let mut state = self.lock_state();
            let Some(&deadline) = state.deadlines.iter().min() else {
                state.has_thread = false;
                return;
            };
            let must_stop = deadline <= Instant::now() || self.job_stop.load(Relaxed);
            self.flag.fetch_or(must_stop, Relaxed);
        }
    }
}
