//! Signals and deadlines that end a run early.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use fleetcheck_job::StopFlag;
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::exit::ExitStatus;

const FORWARDING_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct StopCondition {
    is_interrupted: Arc<AtomicBool>,
    deadline: Option<Instant>,
    /// The end of the time slice of a run that continues later.
    slice_end: Option<Instant>,
    /// Set by a signal, and at the deadline.
    flag: StopFlag,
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
        let flag = StopFlag::default();
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, is_interrupted.clone())?;
            signal_hook::flag::register(signal, flag.clone())?;
        }
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        if let Some(timeout) = timeout {
            let flag = flag.clone();
            std::thread::spawn(move || {
                std::thread::sleep(timeout);
                flag.store(true, Ordering::Relaxed);
            });
        }
        Ok(Self {
            is_interrupted,
            deadline,
            slice_end: None,
            flag,
        })
    }

    /// Returns a condition that also ends a search after `duration`. Compilation may take longer.
    pub fn add_time_slice(self, duration: Duration) -> Self {
        Self {
            slice_end: Some(Instant::now() + duration),
            ..self
        }
    }

    /// Whether the caller continues a run that ends as incomplete now.
    pub fn will_resume(&self) -> bool {
        self.slice_end.is_some()
            && !self.flag.load(Ordering::Relaxed)
            && (self.get_reason()).is_none_or(|reason| reason == StopReason::TimeSlice)
    }

    /// Returns a flag that is set by a signal and at the deadline.
    pub fn get_flag(&self) -> StopFlag {
        self.flag.clone()
    }

    /// Returns a flag that follows [`Self::get_flag`], and that one run may set for itself.
    pub fn create_run_flag(&self) -> StopFlag {
        let (flag, run_flag) = (self.get_flag(), StopFlag::default());
        let weak_flag = Arc::downgrade(&run_flag);
        std::thread::spawn(move || {
            while let Some(run_flag) = weak_flag.upgrade() {
                run_flag.fetch_or(flag.load(Ordering::Relaxed), Ordering::Relaxed);
                std::thread::sleep(FORWARDING_INTERVAL);
            }
        });
        run_flag
    }

    pub fn get_reason(&self) -> Option<StopReason> {
        if self.is_interrupted.load(Ordering::Relaxed) {
            return Some(StopReason::Interrupt);
        }
        let has_expired = self
            .deadline
            .is_some_and(|deadline| Instant::now() >= deadline);
        let has_slice_ended = self.slice_end.is_some_and(|end| Instant::now() >= end);
        (has_expired.then_some(StopReason::Deadline))
            .or(has_slice_ended.then_some(StopReason::TimeSlice))
    }
}
