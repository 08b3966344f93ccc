//! Detects members that answer heartbeats, but without which the run would be faster.
//!
//! Members report how long they waited for each neighbor. The share of the time that a member's
//! neighbors waited for it is its effect on the run. Two parts of that are no fault: what it waited
//! for other late members itself, and what its higher CPU time explains. It may own a hot shard, search narrow
//! levels alone, or host a small run.
//!
//! The rest is wasted time. A member is evicted only once it has wasted more than its eviction
//! costs. Until then the engine can shrink its share, and a stall can end.

use std::collections::BTreeMap;
use std::time::Duration;

use super::forecast::Forecast;
use crate::NodeId;
use crate::message::{NeighborWait, WorkerId};
use crate::status::WorkerMetrics;

/// A window lasts this many heartbeat intervals.
const WINDOW_HEARTBEAT_COUNT: u32 = 3;
/// A member may waste this share of the time for ever. A smaller share reduces its debt, twice as fast.
const TOLERATED_SHARE: f64 = 0.1;
/// The debt that a member may have however cheap its eviction is, so that a stall evicts nobody.
const TOLERATED_SECONDS: f64 = 3.0;
/// The successor of an evicted owner of most states may have this multiple of its debt. The other members were idle, so
/// nothing showed that they are faster, and a successor that is slow too shows that all machines are overloaded.
const SUCCESSOR_DEBT_FACTOR: f64 = 10.0;
/// A member that computes for less than this share of the time spends its CPU time on random walks.
const MIN_COMPUTE_SHARE: f64 = 0.05;
/// An idle member that uses this share of a core takes walks, which show what share it would get for the search.
const MIN_WALKING_CORES: f64 = 0.02;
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

    /// Returns the cores that the member has used for walks, if it was idle.
    fn count_idle_cores(&self) -> Option<f64> {
        let is_idle = self.compute_growth(|metrics| metrics.compute_time)? < MIN_COMPUTE_SHARE;
        (self.compute_growth(|metrics| metrics.cpu_time)).filter(|_| is_idle)
    }

    fn count_search_cores(&self) -> Option<f64> {
        let cores = self.compute_growth(|metrics| metrics.cpu_time)?;
        Some(cores - self.count_idle_cores().unwrap_or(0.0))
    }

    fn compute_growth(&self, select: fn(&WorkerMetrics) -> Duration) -> Option<f64> {
        self.compute_share(select(&self.last).saturating_sub(select(&self.first)))
    }
}

/// The heartbeats of one epoch's members.
pub struct StragglerDetector {
    window_started_at: Duration,
    samples: BTreeMap<WorkerId, Samples>,
    /// The seconds that each member has wasted beyond `TOLERATED_SHARE`.
    debts: BTreeMap<WorkerId, f64>,
    /// The debt of the last owner of most states that was selected, in any epoch.
    owner_debt: f64,
}

impl StragglerDetector {
    pub fn new(now: Duration) -> Self {
        Self {
            window_started_at: now,
            samples: BTreeMap::new(),
            debts: BTreeMap::new(),
            owner_debt: 0.0,
        }
    }

    pub fn begin_epoch(&mut self, now: Duration) {
        *self = Self {
            owner_debt: self.owner_debt,
            ..Self::new(now)
        };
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
        forecast: Forecast,
    ) -> Vec<WorkerId> {
        if now < self.window_started_at + WINDOW_HEARTBEAT_COUNT * heartbeat_interval {
            return Vec::new();
        }
        let seconds = (now - std::mem::replace(&mut self.window_started_at, now)).as_secs_f64();
        let max_debt = TOLERATED_SECONDS.max(forecast.estimate_eviction_seconds());
        let count_states = |samples: &Samples| samples.last.owned_state_count as f64;
        let state_count: f64 = self.samples.values().map(count_states).sum();
        let mut stragglers = Vec::new();
        for (worker, wasted_share) in self.measure_wasted_shares() {
            let debt = self.debts.entry(worker).or_default();
            let change = (wasted_share - TOLERATED_SHARE) * seconds;
            *debt = (*debt + change.min(2.0 * change)).max(0.0);
            let owned_share = count_states(&self.samples[&worker]) / state_count.max(1.0);
            let repeated_seconds =
                forecast.estimate_repeated_seconds(owned_share * (1.0 - wasted_share));
            let is_main_owner = owned_share > 0.5;
            let min_debt = f64::from(is_main_owner) * SUCCESSOR_DEBT_FACTOR * self.owner_debt;
            if *debt > (max_debt + repeated_seconds).max(min_debt)
                && forecast.is_eviction_profitable(wasted_share)
            {
                if is_main_owner {
                    self.owner_debt = *debt;
                }
                stragglers.push(worker);
            }
        }
        (self.samples.values_mut())
            .for_each(|samples| *samples = Samples::new(samples.last.clone()));
        stragglers.truncate(self.samples.len().div_ceil(3));
        stragglers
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

    /// Returns the share of the time that the run would have saved without each member.
    fn measure_wasted_shares(&self) -> Vec<(WorkerId, f64)> {
        let member_count = self.samples.len() as f64;
        let get_cores = Samples::count_search_cores;
        let get_round_trip = |samples: &Samples| samples.min_round_trip_time.as_secs_f64();
        let all = || self.samples.values();
        let median_cores = find_median(all().filter_map(get_cores));
        let total_cores: f64 = all().filter_map(get_cores).sum();
        let wait_share = find_median(
            all().filter_map(|samples| samples.compute_growth(|metrics| metrics.wait_time)),
        );
        let slow_round_trip = (find_median(all().map(get_round_trip)) * SLOW_ROUND_TRIP_FACTOR)
            .max(MIN_SLOW_ROUND_TRIP_SECONDS);
        // A member with states takes few walks, even while it waits.
        let get_walking_cores = |samples: &Samples| {
            let has_no_states = samples.last.owned_state_count == 0;
            (samples.count_idle_cores().filter(|_| has_no_states)).unwrap_or(0.0)
        };
        let walking_cores = find_median(all().map(get_walking_cores));
        let successor_cores =
            (walking_cores >= MIN_WALKING_CORES).then_some(walking_cores.min(1.0));
        let effects = self.measure_effects();
        let measure_share = |(&worker, samples): (&WorkerId, &Samples)| {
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
            // Thieves may already do most of its work.
            let work_share = (cores / total_cores).min(1.0 / member_count);
            let time_share = (1.0 - unexplained_effect) / (1.0 - work_share);
            // On machines that are all overloaded, an idle member would search no faster.
            let time_share = time_share.max(successor_cores.map_or(0.0, |it| cores / it));
            (member_count > 1.0).then_some((worker, (1.0 - time_share).clamp(0.0, 1.0)))
        };
        self.samples.iter().filter_map(measure_share).collect()
    }
}

/// Returns the lower median of `values`, or 0 if there are none.
fn find_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    let index = values.len().saturating_sub(1) / 2;
    values.get(index).copied().unwrap_or(0.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::RunStatus;

    /// Returns whether a member that searches alone with `cores` is evicted within a minute, while the
    /// others wait for it and use `idle_cores`.
    fn is_sole_owner_evicted(cores: f64, idle_cores: f64) -> bool {
        run_sole_owner(
            &mut StragglerDetector::new(Duration::ZERO),
            cores,
            idle_cores,
        )
    }

    fn run_sole_owner(detector: &mut StragglerDetector, cores: f64, idle_cores: f64) -> bool {
        run_awaited_member(detector, cores, (idle_cores, 0))
    }

    /// Each of the other members uses `idle_cores`, and owns `state_count` states.
    fn run_awaited_member(
        detector: &mut StragglerDetector,
        cores: f64,
        (idle_cores, state_count): (f64, u128),
    ) -> bool {
        let interval = Duration::from_millis(500);
        let status = RunStatus {
            member_count: 16,
            ..RunStatus::default()
        };
        (1..=120).any(|index| {
            let now = index * interval;
            for node in 0..16 {
                let mut metrics = WorkerMetrics::default();
                let mut waits = Vec::new();
                if node == 0 {
                    (metrics.compute_time, metrics.cpu_time) = (now, now.mul_f64(cores));
                    metrics.owned_state_count = 1000;
                } else {
                    (metrics.wait_time, metrics.cpu_time) = (now, now.mul_f64(idle_cores));
                    metrics.owned_state_count = state_count;
                    waits.push(NeighborWait {
                        node: 0,
                        stage: 0,
                        time: interval,
                    });
                }
                detector.record_heartbeat(
                    WorkerId {
                        node,
                        incarnation: 0,
                    },
                    &metrics,
                    &waits,
                );
            }
            !(detector.select_evictions(now, interval, Forecast::new(&status, now))).is_empty()
        })
    }

    #[test]
    fn equally_slow_successors_of_a_sole_owner_are_not_evicted_in_turn() {
        let mut detector = StragglerDetector::new(Duration::ZERO);
        let evictions = [(); 3].map(|()| {
            detector.begin_epoch(Duration::ZERO);
            run_sole_owner(&mut detector, 0.1, 0.0)
        });
        assert!(evictions[0] && !evictions[2], "{evictions:?}");
    }

    #[test]
    fn a_member_that_searches_alone_stays_if_the_walks_of_the_others_are_as_slow() {
        for idle_cores in [0.05, 0.1, 0.12] {
            assert!(!is_sole_owner_evicted(0.1, idle_cores), "{idle_cores}");
        }
    }

    #[test]
    fn the_few_walks_of_owners_that_wait_do_not_excuse_a_slow_member() {
        let detector = &mut StragglerDetector::new(Duration::ZERO);
        assert!(run_awaited_member(detector, 0.1, (0.05, 1000)));
    }

    #[test]
    #[should_panic(expected = "an equally slow member took over")]
    fn known_issue_a_member_that_searches_alone_stays_if_all_are_overloaded_and_take_no_walks() {
        let is_evicted = is_sole_owner_evicted(0.1, 0.0);
        assert!(!is_evicted, "an equally slow member took over");
    }

    #[test]
    fn a_member_that_searches_alone_is_evicted_only_if_a_restart_pays() {
        for idle_cores in [0.0, 1.0] {
            assert!(!is_sole_owner_evicted(1.0, idle_cores));
            assert!(!is_sole_owner_evicted(0.6, idle_cores));
            assert!(is_sole_owner_evicted(0.1, idle_cores));
        }
    }
}
