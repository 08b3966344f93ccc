//! The live status that the scheduler reports.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::claim::{Class, FIRST_GROWTH_FACTOR};
use super::context::SchedulerContext;
use super::queue::list_queue;
use super::run::{ActiveRun, Runs};
use crate::status::{Event, LiveStatus, RunStatus, WorkerMetrics, WorkerState, WorkerStatus};
use crate::{NodeId, RunId};

pub fn describe_run(run: &ActiveRun, now: Duration) -> RunStatus {
    let mut status = run.status.clone();
    status.elapsed = run.epochs.get_elapsed_time(now);
    // A reader has only the committed entries.
    let committed_count = run.record.ledger.len();
    if let Some(tail) = &mut status.progress.ledger_tail
        && let Some(entries) = run
            .epochs
            .ledger
            .get(committed_count..tail.update.first_level as usize)
    {
        let update = &mut Arc::make_mut(tail).update;
        update.first_level = committed_count as u32;
        update.levels.splice(..0, entries.iter().cloned());
    }
    status
}

/// With `selected`, the status has only that run, its members and its events.
pub fn create_status(
    runs: &Runs,
    context: &SchedulerContext,
    now: Duration,
    selected: Option<RunId>,
) -> LiveStatus {
    let selected_run = selected.and_then(|id| runs.get(&id));
    let shown: Vec<_> = match selected {
        Some(_) => selected_run.into_iter().collect(),
        None => runs
            .values()
            .filter(|run| run.status.member_count > 0)
            .collect(),
    };
    let mut worker_runs = BTreeMap::<NodeId, Vec<RunId>>::new();
    for run in &shown {
        for worker in &run.epochs.survivors {
            let ids = worker_runs.entry(worker.node).or_default();
            ids.push(run.record.run);
        }
    }
    let workers = context.registry.entries.values().filter_map(|entry| {
        let peer = &entry.hello.peer;
        let first_run = (worker_runs.get(&peer.id.node)).and_then(|ids| runs.get(ids.first()?));
        let runs = worker_runs.remove(&peer.id.node);
        let state = match runs {
            None if selected.is_some() => return None,
            _ if !entry.is_connected && context.coordinators.contains(&peer.id.node) => {
                return None;
            }
            _ if !entry.is_connected => WorkerState::Disconnected,
            _ if entry.is_leaving => WorkerState::Leaving,
            Some(_) => WorkerState::Active,
            None if entry.is_eligible(now) => WorkerState::Idle,
            None => WorkerState::Quarantined,
        };
        let metrics = selected_run.map_or(Some(&entry.metrics), |run| {
            run.member_metrics.get(&peer.id.node)
        });
        Some(WorkerStatus {
            node: peer.id.node,
            address: peer.address.clone(),
            token: entry.hello.token.clone(),
            state,
            runs: runs.unwrap_or_default(),
            thread_count: entry.hello.thread_count,
            memory_limit: entry.hello.memory_limit,
            metrics: WorkerMetrics {
                // The last heartbeat may be about a run that the worker has left.
                owned_state_count: first_run
                    .map_or(metrics, |run| run.member_metrics.get(&peer.id.node))
                    .map_or(0, |it| it.owned_state_count),
                ..metrics.cloned().unwrap_or_default()
            },
        })
    });
    let events = (context.events.iter())
        .filter(|event| selected.is_none() || event.run.is_none() || event.run == selected)
        .map(|event| Event {
            age: now - event.age,
            ..event.clone()
        });
    let widest = shown.iter().rev().max_by_key(|run| run.status.member_count);
    let count_usable_workers = |run: &ActiveRun| {
        (run.claim.get_request_count()).min((2 * run.status.member_count).max(FIRST_GROWTH_FACTOR))
    };
    LiveStatus {
        usable_worker_count: runs.values().map(count_usable_workers).sum(),
        run: widest.map(|run| describe_run(run, now)),
        runs: shown.iter().map(|run| describe_run(run, now)).collect(),
        queue: list_waiting_runs(runs, context),
        workers: workers.collect(),
        events: events.collect(),
    }
}

/// Small runs start before large ones. Those that wait for workers to connect are last.
fn list_waiting_runs(runs: &Runs, context: &SchedulerContext) -> Vec<RunId> {
    let mut queue = list_queue(runs, context, |class| class == Class::Small);
    queue.extend(list_queue(runs, context, |class| class != Class::Small));
    let is_deferred = |run: &&ActiveRun| {
        run.exhaustion.is_waiting()
            || run.epochs.run_epoch.epoch == 0 && !run.is_waiting(context) && !run.is_computing()
    };
    queue.extend(runs.values().filter(is_deferred).map(|run| run.record.run));
    queue
}
