//! Gives large runs disjoint shares of the workers. See `journal/design/concurrent-runs.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::claim::Class;
use super::context::SchedulerContext;
use super::epochs::Phase;
use super::preemption::{get_precedence, select_preempting_run};
use super::queue::compute_queue_time;
use super::run::{ActiveRun, Runs};
use super::shares::{Request, divide_workers};
use super::small_runs::{Load, measure_loads};
use super::time_slicing::{MAX_SMALL_RUN_AGE, rotate_time_sliced_runs};
use crate::message::WorkerId;
use crate::{NodeId, RunId};

/// Only a run of this age takes workers from others, and only from an epoch of this age.
const MIN_REBALANCE_AGE: Duration = Duration::from_secs(2);
/// Until `SchedulerContext::reserve_until`, one worker in this many is in no share.
const RESERVE_DIVISOR: usize = 16;

/// Moves the shares towards a fair division.
pub fn adjust_shares(runs: &mut Runs, context: &mut SchedulerContext) {
    // The members of such a run look free until it is adopted.
    let is_resuming =
        |run: &ActiveRun| run.epochs.phase == Phase::Resuming && run.record.members.len() > 1;
    if runs.values().any(is_resuming) {
        return;
    }
    record_shared_workers(runs);
    let loads = measure_loads(runs);
    let mut free = BTreeSet::from_iter(context.registry.list_candidates(context.now));
    let mut owned = BTreeSet::new();
    for run in runs.values_mut() {
        if run.claim.has_share {
            // Epochs that a new leader adopts during a hand-over overlap.
            for worker in run.claim.workers.clone() {
                free.remove(&worker);
                if !owned.insert(worker) {
                    run.claim.remove_worker(worker);
                }
            }
        }
    }
    let mut worker_count = owned.len() + free.len();
    let is_exclusive = |run: &ActiveRun| run.claim.class == Class::Exclusive;
    if context.now < context.reserve_until && !runs.values().any(is_exclusive) {
        worker_count -= worker_count / RESERVE_DIVISOR;
    }
    select_preempting_run(runs, context);
    let targets = compute_targets(runs, context, worker_count);
    let has_deficit = targets
        .iter()
        .any(|&(id, target)| count_share(&runs[&id]) < target);
    let is_any_waiting =
        (targets.iter()).any(|&(id, target)| target > 0 && !runs[&id].claim.has_share);
    let mut owned_count = owned.len();
    for &(id, target) in &targets {
        let run = runs.get_mut(&id).expect("the targets name runs");
        let is_settled = context.now >= run.epochs.started_at + MIN_REBALANCE_AGE;
        // A hand-over costs an epoch, so a share that is less than a quarter too large stays.
        let is_needed = is_any_waiting || has_deficit && 4 * target <= 3 * count_share(run);
        while is_settled && (is_needed || owned_count > worker_count) && count_share(run) > target {
            // A worker that is not a member yet has nothing to hand over.
            let get_key = |worker: &&WorkerId| {
                let is_shared = loads
                    .get(&worker.node)
                    .is_some_and(|load| load.run_count > 1);
                (!run.epochs.survivors.contains(worker), is_shared)
            };
            let worker = *run
                .claim
                .workers
                .iter()
                .max_by_key(get_key)
                .expect("the share is not empty");
            run.claim.remove_worker(worker);
            free.insert(worker);
            owned_count -= 1;
        }
    }
    let mut available_count = worker_count.saturating_sub(owned_count);
    let mut grant_workers = |runs: &mut Runs, id, target: usize| {
        let run: &mut ActiveRun = runs.get_mut(&id).expect("the targets name runs");
        let count = target.saturating_sub(count_share(run)).min(available_count);
        available_count -= count;
        extend_share(run, count, &mut free, &loads, context)
    };
    let mut grants = Vec::new();
    for &(id, target) in &targets {
        grants.push((id, grant_workers(runs, id, target)));
    }
    // Young runs take only workers that no other run asks for.
    if !runs
        .values()
        .any(|run| is_exclusive(run) && !run.exhaustion.is_waiting())
    {
        for &(id, _) in &targets {
            let demand = runs[&id].claim.get_request_count();
            grants.push((id, grant_workers(runs, id, demand)));
        }
    }
    grants.retain(|(_, workers)| !workers.is_empty());
    for (&id, run) in runs.iter_mut() {
        for (_, workers) in grants.iter().filter(|(owner, _)| *owner != id) {
            workers
                .iter()
                .for_each(|&worker| run.release_standby(worker, context));
        }
    }
    let unserved = list_unserved_runs(runs, &targets);
    rotate_time_sliced_runs(runs, unserved, &loads, context);
    record_shared_workers(runs);
}

/// Updates `has_shared_worker` and `awaits_idle_workers` of each claim.
pub fn record_shared_workers(runs: &mut Runs) {
    let loads = if runs.len() > 1 {
        measure_loads(runs)
    } else {
        BTreeMap::new()
    };
    let is_shared = |worker: &WorkerId| {
        loads
            .get(&worker.node)
            .is_some_and(|load| load.run_count > 1)
    };
    for run in runs.values_mut() {
        run.claim.has_shared_worker |= run.epochs.survivors.iter().any(is_shared);
        run.claim.awaits_idle_workers =
            run.exhaustion.excludes_time_sliced_runs() && run.claim.workers.iter().any(is_shared);
    }
}

/// Returns the runs of `targets` that get no share. A run that is not computing is left out while
/// an earlier one of its submitter and priority waits for its share, so that they start in order.
fn list_unserved_runs(runs: &Runs, targets: &[(RunId, usize)]) -> Vec<RunId> {
    let (mut unserved, mut waiting_groups) = (Vec::new(), BTreeSet::new());
    for &(id, target) in targets {
        let run = &runs[&id];
        let group = (&run.record.submitter, run.record.options.priority);
        if target == 0 && (run.is_computing() || !waiting_groups.contains(&group)) {
            unserved.push(id);
        } else if target > 0 && !run.is_computing() && run.epochs.outcome.is_none() {
            waiting_groups.insert(group);
        }
    }
    unserved
}

fn count_share(run: &ActiveRun) -> usize {
    usize::from(run.claim.has_share) * run.claim.workers.len()
}

/// Returns the large runs in queue order, each with the size that its share should have.
fn compute_targets(
    runs: &Runs,
    context: &SchedulerContext,
    worker_count: usize,
) -> Vec<(RunId, usize)> {
    let mut large: Vec<_> = (runs.values())
        .filter(|run| run.claim.class != Class::Small)
        .filter(|run| run.claim.has_share || run.is_computing() || run.is_waiting(context))
        .collect();
    // A small run that may end soon takes nothing from a run of lower priority.
    let is_lasting = |run: &ActiveRun| {
        !run.is_computing()
            || run.claim.has_share
            || run.get_service_time(context.now) >= MAX_SMALL_RUN_AGE
    };
    let find_top_priority = |is_selected: &dyn Fn(&ActiveRun) -> bool| {
        let selected = large.iter().filter(|run| is_selected(run));
        selected.map(|run| get_precedence(run)).max()
    };
    let lasting_priority = find_top_priority(&is_lasting);
    let needy_priority = find_top_priority(&|run| run.claim.needs_share);
    let is_below = |run: &ActiveRun, priority| Some(get_precedence(run)) < priority;
    large.sort_by_key(|run| (is_below(run, needy_priority), compute_queue_time(run)));
    let exclusive = (large.iter())
        .filter(|run| run.claim.class == Class::Exclusive && !is_below(run, lasting_priority))
        .min_by_key(|run| !run.claim.has_share);
    let exclusive_priority = exclusive.map(|run| get_precedence(run));
    let is_owner = |run: &&&ActiveRun| run.claim.has_share && !is_below(run, exclusive_priority);
    let owner_count = large.iter().filter(is_owner).count();
    let exclusive = exclusive.map(|run| run.record.run);
    let create_request = |run: &&'_ ActiveRun| {
        let share_count = count_share(run);
        // A smaller share must still hold the run's states, with room to grow. But the run spills
        // rather than keep every worker of a large cluster, or those of a higher priority.
        let memory_use: f64 = (run.epochs.survivors.iter())
            .map(|&worker| context.registry.compute_memory_use(worker))
            .sum();
        let min_count = match (
            is_below(run, needy_priority),
            is_below(run, lasting_priority),
        ) {
            (true, _) => 0,
            (_, true) => 1,
            _ => ((2.0 * memory_use).ceil() as usize).max(1),
        };
        let min_count = min_count.min(share_count - share_count / RESERVE_DIVISOR);
        let is_young = !run.epochs.members.is_empty()
            && context.now < run.claim.started_at + MIN_REBALANCE_AGE;
        match exclusive {
            _ if run.epochs.outcome.is_some() => (share_count, share_count),
            _ if is_below(run, exclusive_priority) => (0, 0),
            _ if run.claim.class == Class::Exclusive && is_below(run, lasting_priority) => (0, 0),
            Some(id) if id != run.record.run => (share_count, share_count),
            Some(_) if owner_count > usize::from(run.claim.has_share) => (0, 0),
            None if is_young => (min_count, share_count),
            _ => (min_count, run.claim.get_request_count()),
        }
    };
    let requests: Vec<_> = (large.iter().zip(large.iter().map(create_request)))
        .map(|(run, (min_count, max_count))| Request {
            submitter: &run.record.submitter,
            priority: run.record.options.priority,
            min_count,
            max_count,
        })
        .collect();
    let ids = large.iter().map(|run| run.record.run);
    ids.zip(divide_workers(&requests, worker_count)).collect()
}

/// Moves `count` workers from `free` into the share of `run`, and returns them. Workers that have
/// the run's states come first.
fn extend_share(
    run: &mut ActiveRun,
    count: usize,
    free: &mut BTreeSet<WorkerId>,
    loads: &BTreeMap<NodeId, Load>,
    context: &SchedulerContext,
) -> Vec<WorkerId> {
    if count == 0 {
        return Vec::new();
    }
    let mut workers = Vec::from_iter(free.iter().copied());
    let get_entry = |worker: &WorkerId| &context.registry.entries[&worker.node];
    workers.retain(|worker| run.exhaustion.may_use(get_entry(worker)));
    let is_admitted = |worker: &WorkerId| {
        run.epochs.survivors.contains(worker)
            || run.crash_loops.may_admit(get_entry(worker), context.now)
    };
    // A run that has no other worker, or that has exhausted its workers, takes any.
    if !run.exhaustion.has_failed() && (run.is_computing() || workers.iter().any(is_admitted)) {
        workers.retain(is_admitted);
    }
    if workers.is_empty() {
        return workers;
    }
    workers.sort_by_key(|worker| {
        let run_count = loads.get(&worker.node).map_or(0, |load| load.run_count);
        (
            !run.epochs.survivors.contains(worker),
            !run.holders.contains(worker),
            run_count,
        )
    });
    workers.truncate(count);
    if !std::mem::replace(&mut run.claim.has_share, true) {
        run.claim.workers.clear();
        run.claim.is_time_sliced = false;
    }
    workers.iter().for_each(|worker| _ = free.remove(worker));
    run.claim.workers.extend(&workers);
    workers
}
