//! Logs where a member's time goes, if `FLEETCHECK_LOG` selects `timeline=trace`.
//! `benches/src/bin/timeline` reads these lines.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fleetcheck_protocol::message::RunEpoch;
use rustix::time::{ClockId, clock_gettime};
use tracing::span::EnteredSpan;

use crate::RunId;

/// The cumulative counters of one run's compute thread.
pub(super) struct Timeline {
    start: Instant,
    credit_wait_micros: AtomicU64,
}

/// Labels the calling thread's lines of the timeline, including the engine's, with `run`.
pub(super) fn enter_run_span(run: RunId) -> EnteredSpan {
    tracing::trace_span!(target: "timeline", "run", run).entered()
}

impl Timeline {
    pub fn new() -> Self {
        Self {
            start: Instant::now(),
            credit_wait_micros: AtomicU64::new(0),
        }
    }

    pub fn record_credit_wait(&self, time: Duration) {
        (self.credit_wait_micros).fetch_add(time.as_micros() as u64, Relaxed);
    }

    /// `machine` is the first line of `/proc/stat`, in clock ticks. The other times are microseconds.
    pub fn log_counters(&self, event: &str, run_epoch: Option<RunEpoch>) {
        let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
        let read_machine_times = || {
            let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
            Vec::from_iter(text.split_whitespace().skip(1).take(8)).join(",")
        };
        tracing::trace!(
            target: "timeline",
            epoch = run_epoch.map(|it| it.epoch),
            time = self.start.elapsed().as_micros(),
            cpu = read_cpu_time().unwrap_or_default().as_micros(),
            credit = self.credit_wait_micros.load(Relaxed),
            machine = %read_machine_times(),
            "{event}"
        );
    }
}
