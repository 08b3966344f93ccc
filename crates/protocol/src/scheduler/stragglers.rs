//! Detects members that answer heartbeats but delay every round.
//!
//! Being busy while others wait is no fault: the member may own a hot shard, or search narrow
//! levels alone. A straggler also gets almost no CPU time, or has a far slower network than the rest.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::WorkerId;
use crate::status::WorkerMetrics;

/// A member must be slow throughout one window of this length.
const WINDOW: Duration = Duration::from_secs(15);
/// Busy members that get less than this share of one core are starved.
const MIN_CPU_SHARE: f64 = 0.08;
/// Round-trip times below this are never slow.
const MIN_SLOW_ROUND_TRIP_TIME: Duration = Duration::from_millis(300);
const SLOW_ROUND_TRIP_FACTOR: f64 = 20.0;

struct Samples {
    first: WorkerMetrics,
    last: WorkerMetrics,
    min_round_trip_time: Duration,
}

impl Samples {
    fn compute_busy_share(&self) -> f64 {
        let wait_time = self.last.wait_time.saturating_sub(self.first.wait_time);
        let compute_time = self.get_compute_time();
        compute_time.div_duration_f64(compute_time.saturating_add(wait_time).max(WINDOW / 2))
    }

    fn is_starved(&self) -> bool {
        let cpu_time = self.last.cpu_time.saturating_sub(self.first.cpu_time);
        self.compute_busy_share() > 0.6 && cpu_time < self.get_compute_time().mul_f64(MIN_CPU_SHARE)
    }

    fn get_compute_time(&self) -> Duration {
        self.last
            .compute_time
            .saturating_sub(self.first.compute_time)
    }
}

/// The heartbeats of one epoch's members in the current window.
pub struct StragglerDetector {
    window_started_at: Duration,
    samples: BTreeMap<WorkerId, Samples>,
}

impl StragglerDetector {
    pub fn new(now: Duration) -> Self {
        Self {
            window_started_at: now,
            samples: BTreeMap::new(),
        }
    }

    pub fn record_heartbeat(&mut self, worker: WorkerId, metrics: &WorkerMetrics) {
        let samples = self.samples.entry(worker).or_insert_with(|| Samples {
            first: metrics.clone(),
            last: metrics.clone(),
            min_round_trip_time: Duration::MAX,
        });
        samples.last = metrics.clone();
        samples.min_round_trip_time = samples.min_round_trip_time.min(metrics.round_trip_time);
    }

    /// Returns the stragglers of the window, if it has ended. There are none unless at least half
    /// of the members mostly wait, so a machine that is overloaded as a whole evicts nobody.
    pub fn select_evictions(&mut self, now: Duration) -> Vec<WorkerId> {
        if now < self.window_started_at + WINDOW {
            return Vec::new();
        }
        let samples = std::mem::replace(self, Self::new(now)).samples;
        if samples.len() < 2 {
            return Vec::new();
        }
        let busy_share = find_median(samples.values().map(Samples::compute_busy_share));
        let round_trip_time = find_median(
            samples
                .values()
                .map(|samples| samples.min_round_trip_time.as_secs_f64()),
        );
        let slow_round_trip_time =
            Duration::try_from_secs_f64(round_trip_time * SLOW_ROUND_TRIP_FACTOR)
                .unwrap_or(Duration::MAX)
                .max(MIN_SLOW_ROUND_TRIP_TIME);
        let stragglers = samples.iter().filter(|(_, samples)| {
            (busy_share < 0.15 && samples.is_starved())
                || (busy_share < 0.5 && samples.min_round_trip_time > slow_round_trip_time)
        });
        stragglers
            .map(|(&worker, _)| worker)
            .take(samples.len().div_ceil(3))
            .collect()
    }
}

/// Returns the lower median of `values`, which must not be empty.
fn find_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values[(values.len() - 1) / 2]
}
