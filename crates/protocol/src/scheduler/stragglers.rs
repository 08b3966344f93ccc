//! Detects members that answer heartbeats, but without which the run would be faster.
//!
//! Members report how long they waited for each neighbor. The share of the time that a member's
//! neighbors waited for it is its effect on the run. Two parts of that are no fault: what it waited
//! for other late members itself, and what its higher CPU time explains. It may own a hot shard, search narrow
//! levels alone, or host a small run.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::NodeId;
use crate::message::{NeighborWait, WorkerId};
use crate::status::WorkerMetrics;

/// A window lasts this many heartbeat intervals.
const WINDOW_HEARTBEAT_COUNT: u32 = 3;
/// A member must be slow in this many consecutive windows, so that one pause evicts nobody.
const MIN_SLOW_WINDOW_COUNT: u32 = 3;
/// The run must be predicted to take at most this share of its time without the member.
const MAX_TIME_SHARE: f64 = 0.8;
/// Round-trip times below this are never slow.
const MIN_SLOW_ROUND_TRIP_SECONDS: f64 = 0.3;
const SLOW_ROUND_TRIP_FACTOR: f64 = 20.0;

/// One member's heartbeats in a window.
struct Samples {
    first: WorkerMetrics,
    last: WorkerMetrics,
    min_round_trip_time: Duration,
    /// The time for which this member waited for each neighbor and stage, since `first`.
    waits: BTreeMap<(NodeId, usize), Duration>,
}

impl Samples {
    fn new(first: WorkerMetrics) -> Self {
        Self {
            last: first.clone(),
            first,
            min_round_trip_time: Duration::MAX,
            waits: BTreeMap::new(),
        }
    }

    /// Returns `time` as a share of the time that the samples span, if they span any.
    fn compute_share(&self, time: Duration) -> Option<f64> {
        let get_total =
            |metrics: &WorkerMetrics| metrics.compute_time.saturating_add(metrics.wait_time);
        let span = get_total(&self.last).saturating_sub(get_total(&self.first));
        (!span.is_zero()).then(|| time.div_duration_f64(span))
    }

    fn compute_growth(&self, select: fn(&WorkerMetrics) -> Duration) -> Option<f64> {
        self.compute_share(select(&self.last).saturating_sub(select(&self.first)))
    }
}

/// The heartbeats of one epoch's members.
pub struct StragglerDetector {
    window_started_at: Duration,
    samples: BTreeMap<WorkerId, Samples>,
    slow_window_counts: BTreeMap<WorkerId, u32>,
}

impl StragglerDetector {
    pub fn new(now: Duration) -> Self {
        Self {
            window_started_at: now,
            samples: BTreeMap::new(),
            slow_window_counts: BTreeMap::new(),
        }
    }

    pub fn record_heartbeat(
        &mut self,
        worker: WorkerId,
        metrics: &WorkerMetrics,
        waits: &[NeighborWait],
    ) {
        let Some(samples) = self.samples.get_mut(&worker) else {
            self.samples.insert(worker, Samples::new(metrics.clone()));
            return;
        };
        samples.last = metrics.clone();
        samples.min_round_trip_time = samples.min_round_trip_time.min(metrics.round_trip_time);
        for wait in waits {
            let total = samples.waits.entry((wait.node, wait.stage)).or_default();
            *total = total.saturating_add(wait.time);
        }
    }

    /// Returns the stragglers, at most a third of the members.
    pub fn select_evictions(
        &mut self,
        now: Duration,
        heartbeat_interval: Duration,
    ) -> Vec<WorkerId> {
        if now < self.window_started_at + WINDOW_HEARTBEAT_COUNT * heartbeat_interval {
            return Vec::new();
        }
        let get_count = |worker| self.slow_window_counts.get(&worker).unwrap_or(&0) + 1;
        let slow_members = self.list_slow_members().into_iter();
        self.slow_window_counts = slow_members
            .map(|worker| (worker, get_count(worker)))
            .collect();
        self.window_started_at = now;
        (self.samples.values_mut())
            .for_each(|samples| *samples = Samples::new(samples.last.clone()));
        let counts = self.slow_window_counts.iter();
        let stragglers = counts.filter(|(_, count)| **count >= MIN_SLOW_WINDOW_COUNT);
        let limit = self.samples.len().div_ceil(3);
        stragglers.map(|(&worker, _)| worker).take(limit).collect()
    }

    /// Returns the share of the time for which most of a node's neighbors in one stage waited for it.
    fn measure_effects(&self) -> BTreeMap<NodeId, f64> {
        let mut shares = BTreeMap::<_, Vec<f64>>::new();
        for samples in self.samples.values() {
            for (&key, &time) in &samples.waits {
                (shares.entry(key).or_default()).extend(samples.compute_share(time));
            }
        }
        let mut effects = BTreeMap::<_, f64>::new();
        for ((node, _), shares) in shares {
            let effect = effects.entry(node).or_default();
            *effect = effect.max(find_median(shares.into_iter()));
        }
        effects
    }

    fn list_slow_members(&self) -> Vec<WorkerId> {
        let member_count = self.samples.len() as f64;
        let get_cores = |samples: &Samples| samples.compute_growth(|metrics| metrics.cpu_time);
        let get_round_trip = |samples: &Samples| samples.min_round_trip_time.as_secs_f64();
        let all = || self.samples.values();
        let median_cores = find_median(all().filter_map(get_cores));
        let wait_share = find_median(
            all().filter_map(|samples| samples.compute_growth(|metrics| metrics.wait_time)),
        );
        let slow_round_trip = (find_median(all().map(get_round_trip)) * SLOW_ROUND_TRIP_FACTOR)
            .max(MIN_SLOW_ROUND_TRIP_SECONDS);
        let effects = self.measure_effects();
        let is_slow = |worker: &WorkerId, samples: &Samples| {
            // A silent member is left to the heartbeat timeout.
            let cores = get_cores(samples)?;
            let get_effect = |node: NodeId| effects.get(&node).copied().unwrap_or(0.0);
            let inherited = samples.waits.iter().filter_map(|(&(node, _), &time)| {
                Some(samples.compute_share(time)?.min(get_effect(node)))
            });
            let mut effect = get_effect(worker.node) - inherited.sum::<f64>();
            // A congested link also delays what its member receives, so that looks like a victim.
            if get_round_trip(samples) > slow_round_trip {
                effect = effect.max(wait_share);
            }
            let unexplained_effect = effect - (cores - median_cores).max(0.0);
            let time_share = (1.0 - unexplained_effect) * member_count / (member_count - 1.0);
            Some(member_count > 1.0 && time_share <= MAX_TIME_SHARE)
        };
        let slow = (self.samples.iter())
            .filter(|(worker, samples)| is_slow(worker, samples) == Some(true));
        slow.map(|(&worker, _)| worker).collect()
    }
}

/// Returns the lower median of `values`, or 0 if there are none.
fn find_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    let index = values.len().saturating_sub(1) / 2;
    values.get(index).copied().unwrap_or(0.0)
}
