//! Signals and deadlines that end a run early.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use fleetcheck_engine::is_timer_held;
use fleetcheck_job::CancellationToken;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::exit::ExitStatus;

#[derive(Clone)]
pub struct StopCondition {
    is_interrupted: Arc<AtomicBool>,
    deadline: Option<Instant>,
    /// The end of the time slice of a run that continues later.
    slice_end: Option<Instant>,
    /// Cancelled by a signal, and at the deadline.
    token: CancellationToken,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StopReason {
    #[error("interrupted")]
    Interrupt,
    #[error("the deadline passed")]
    Deadline,
    #[error("the time slice ended")]
    TimeSlice,
}

impl StopCondition {
    /// Handles SIGINT and SIGTERM from now on. SIGINT after either ends the process at once.
    pub fn new(timeout: Option<Duration>) -> Result<Self> {
        let is_interrupted = Arc::new(AtomicBool::new(false));
        let status = ExitStatus::Incomplete as i32;
        signal_hook::flag::register_conditional_shutdown(SIGINT, status, is_interrupted.clone())?;
        let token = CancellationToken::default();
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, is_interrupted.clone())?;
        }
        let (mut signals, signal_token) = (Signals::new([SIGINT, SIGTERM])?, token.clone());
        std::thread::spawn(move || signals.forever().for_each(|_| signal_token.cancel()));
        let condition = Self {
            is_interrupted,
            deadline: None,
            slice_end: None,
            token,
        };
        Ok(timeout.map_or(condition.clone(), |timeout| condition.add_timeout(timeout)))
    }

    /// Returns a condition whose deadline is at most `timeout` from now.
    pub fn add_timeout(&self, timeout: Duration) -> Self {
        let deadline = Instant::now()
            .checked_add(timeout)
            .into_iter()
            .chain(self.deadline)
            .min();
        let token = self.token.create_child();
        let weak_token = token.downgrade();
        std::thread::spawn(move || {
            std::thread::sleep(timeout);
            while is_timer_held("deadline") {
                std::thread::sleep(Duration::from_millis(2));
            }
            weak_token.upgrade().inspect(|token| token.cancel());
        });
        Self {
            deadline,
            token,
            ..self.clone()
        }
    }

    /// Returns a condition that also ends a search after `duration`. Compilation may take longer.
    pub fn add_time_slice(self, duration: Duration) -> Self {
        Self {
            slice_end: Some(Instant::now() + duration),
            ..self
        }
    }

    pub fn get_remaining_time(&self) -> Option<Duration> {
        Some(self.deadline?.saturating_duration_since(Instant::now()))
    }

    /// Whether the caller continues a run that ends as incomplete now.
    pub fn will_resume(&self) -> bool {
        self.slice_end.is_some()
            && !self.token.is_cancelled()
            && (self.get_reason()).is_none_or(|reason| reason == StopReason::TimeSlice)
    }

    /// Returns a token that is cancelled by a signal and at the deadline.
    pub fn get_token(&self) -> CancellationToken {
        self.token.clone()
    }

    /// Returns a token that follows [`Self::get_token`], and that one run may cancel for itself.
    pub fn create_run_token(&self) -> CancellationToken {
        self.token.create_child()
    }

    pub fn get_reason(&self) -> Option<StopReason> {
        if self.is_interrupted.load(Ordering::Relaxed) {
            return Some(StopReason::Interrupt);
        }
        let has_expired = self
            .deadline
            .is_some_and(|deadline| Instant::now() >= deadline && !is_timer_held("deadline"));
        let has_slice_ended = self.slice_end.is_some_and(|end| Instant::now() >= end);
        (has_expired.then_some(StopReason::Deadline))
            .or(has_slice_ended.then_some(StopReason::TimeSlice))
    }
}
