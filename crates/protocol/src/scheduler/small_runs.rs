//! Places each small run on one worker, whether or not that worker is in a share. So a
//! small run never waits for a large one.

use std::collections::BTreeMap;
use std::time::Duration;

use super::claim::Class;
use super::context::SchedulerContext;
use super::epochs::Phase;
use super::queue::list_queue;
use super::run::Runs;
use crate::message::WorkerId;
use crate::{NodeId, RunId};

/// A small run on a wide run's member delays every round of that run. Some workers are then kept out of
/// the shares until no small run has met a wide one for this long.
const RESERVE_TIME: Duration = Duration::from_secs(60);

/// The runs that compute on one worker.
#[derive(Clone, Copy, Default)]
pub struct Load {
    small_run_count: usize,
    pub run_count: usize,
    has_wide_run: bool,
}

pub fn measure_loads(runs: &Runs) -> BTreeMap<NodeId, Load> {
    let mut loads = BTreeMap::<NodeId, Load>::new();
    for run in runs.values().filter(|run| run.is_computing()) {
        let workers = match run.epochs.survivors.is_empty() {
            true => &run.claim.workers,
            false => &run.epochs.survivors,
        };
        for worker in workers {
            let load = loads.entry(worker.node).or_default();
            load.run_count += 1;
            load.small_run_count += usize::from(
                !run.claim.has_share && !run.claim.is_time_sliced && workers.len() == 1,
            );
            load.has_wide_run |= workers.len() > 1;
        }
    }
    loads
}

/// Returns the runs that were given a host.
pub fn assign_small_runs(runs: &mut Runs, context: &mut SchedulerContext) -> Vec<RunId> {
    let mut loads = measure_loads(runs);
    let count_vacancies = |worker: &WorkerId, load: Load| {
        let small_run_limit = context
            .registry
            .get_hello(*worker)
            .thread_count
            .div_ceil(2)
            .max(1);
        let has_owner = load.run_count > load.small_run_count;
        (small_run_limit + usize::from(!has_owner)).saturating_sub(load.small_run_count)
    };
    let mut hosts = context.registry.list_candidates(context.now);
    for run in runs.values() {
        let age = match run.epochs.phase {
            Phase::Queued => Duration::ZERO,
            _ => context.now.saturating_sub(run.claim.started_at),
        };
        if run.exhaustion.excludes_small_runs(age) {
            hosts.retain(|host| !run.claim.workers.contains(host));
        }
    }
    let get_load = |loads: &BTreeMap<_, Load>, worker: &WorkerId| {
        loads.get(&worker.node).copied().unwrap_or_default()
    };
    hosts.retain(|worker| count_vacancies(worker, get_load(&loads, worker)) > 0);
    if hosts.is_empty() {
        return Vec::new();
    }
    let has_wide_run = loads.values().any(|load| load.has_wide_run);
    let mut placed = Vec::new();
    for id in list_queue(runs, context, |class| class == Class::Small) {
        let run = runs.get_mut(&id).expect("the queue lists runs");
        let Some(&host) = hosts.iter().min_by_key(|&worker| {
            let load = get_load(&loads, worker);
            let is_full = context.registry.compute_memory_use(*worker) > 0.75;
            let cost = 2 * load.run_count + 2 * usize::from(load.has_wide_run);
            (
                is_full && load.run_count > 0,
                cost,
                !run.holders.contains(worker),
            )
        }) else {
            break;
        };
        let load = loads.entry(host.node).or_default();
        if load.has_wide_run || has_wide_run && context.now < context.reserve_until {
            context.reserve_until = context.now + RESERVE_TIME;
        }
        load.small_run_count += 1;
        load.run_count += 1;
        if count_vacancies(&host, *load) == 0 {
            hosts.retain(|&worker| worker != host);
        }
        run.claim.workers.insert(host);
        placed.push(id);
    }
    placed
}
