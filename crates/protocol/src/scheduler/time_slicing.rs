//! Lets the large runs that have no share take turns, one on each worker. Those that have computed
//! least come first, so no run waits for a much longer one to end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::context::SchedulerContext;
use super::run::{ActiveRun, Runs};
use super::shares::compute_weight;
use super::small_runs::Load;
use crate::message::WorkerId;
use crate::{NodeId, RunId};

/// At this age a small run frees its slot for the next one, and is time-sliced.
pub const MAX_SMALL_RUN_AGE: Duration = Duration::from_secs(3);
/// A time-sliced run yields to a run whose rank is this many times lower. A suspended run may lose its
/// work, so its turns grow geometrically.
pub const PREEMPTION_FACTOR: f64 = 4.0;

/// Returns the computing time of `run` per weight. The lowest rank has the next turn.
pub fn compute_rank(run: &ActiveRun, now: Duration) -> f64 {
    let seconds = (run.get_service_time(now).max(MAX_SMALL_RUN_AGE)).as_secs_f64();
    let factor = if run.claim.is_time_sliced {
        PREEMPTION_FACTOR
    } else {
        1.0
    };
    seconds / compute_weight(run.record.options.priority) / factor
}

/// `ids` are the large runs that get no share now.
pub fn rotate_time_sliced_runs(
    runs: &mut Runs,
    mut ids: Vec<RunId>,
    loads: &BTreeMap<NodeId, Load>,
    context: &mut SchedulerContext,
) {
    let now = context.now;
    ids.retain(|id| {
        let run = &runs[id];
        let is_small_run = run.is_computing()
            && !(run.claim.is_time_sliced || run.claim.needs_share)
            && now < run.claim.started_at + MAX_SMALL_RUN_AGE;
        !run.claim.has_share && run.epochs.outcome.is_none() && !is_small_run
    });
    if ids.is_empty() {
        return;
    }
    ids.sort_by(|left, right| {
        compute_rank(&runs[left], now).total_cmp(&compute_rank(&runs[right], now))
    });
    let mut hosts = context.registry.list_candidates(now);
    for run in runs
        .values()
        .filter(|run| run.exhaustion.excludes_time_sliced_runs())
    {
        hosts.retain(|host| !run.claim.workers.contains(host));
    }
    // A host that leaves is drained to the next one.
    let registry = &context.registry;
    let leaving = BTreeSet::from_iter(registry.list_workers(|entry| entry.is_leaving));
    let get_host = |run: &ActiveRun| {
        let survivors = &run.epochs.survivors - &leaving;
        let host = survivors.first().or(run.claim.workers.first()).copied();
        host.filter(|_| survivors.len() <= 1)
    };
    for id in &ids {
        let run = runs.get_mut(id).expect("the ids name runs");
        run.claim.needs_share |= run.epochs.survivors.difference(&leaving).count() > 1;
    }
    let is_eligible = |id: &RunId| !runs[id].claim.needs_share;
    let selected = Vec::from_iter(ids.iter().copied().filter(is_eligible).take(hosts.len()));
    let mut unplaced = Vec::new();
    for id in ids {
        let run = runs.get_mut(&id).expect("the ids name runs");
        let host_index = get_host(run).and_then(|host| hosts.iter().position(|&free| free == host));
        match host_index.filter(|_| selected.contains(&id)) {
            Some(index) => place_run(run, hosts.remove(index)),
            None => {
                let is_draining =
                    selected.contains(&id) && !run.epochs.survivors.is_disjoint(&leaving);
                if run.is_computing() && !is_draining {
                    run.suspend_run(true, context);
                }
                unplaced.extend(selected.contains(&id).then_some(id));
            }
        }
    }
    for id in unplaced {
        let run = runs.get_mut(&id).expect("the ids name runs");
        // A holder has the run's checkpoint.
        let get_key = |&index: &usize| {
            let run_count = loads
                .get(&hosts[index].node)
                .map_or(0, |load| load.run_count);
            (!run.holders.contains(&hosts[index]), run_count)
        };
        let index = (0..hosts.len()).min_by_key(get_key);
        place_run(
            run,
            hosts.remove(index.expect("each selected run has a host")),
        );
    }
}

fn place_run(run: &mut ActiveRun, host: WorkerId) {
    (run.claim.workers, run.claim.is_time_sliced) = ([host].into(), true);
}
