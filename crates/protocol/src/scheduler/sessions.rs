//! What the sessions of workers mean for their runs.

use super::context::{Context, SchedulerOutput};
use super::epochs::Phase;
use super::run::Runs;
use super::substitutes::is_substitute_needed;
use crate::message::{Heartbeat, Hello, LeaderMessage, Role, RunEpoch, WorkerId};
use crate::status::{EvictionCause, WorkerMetrics};

pub fn connect_worker(runs: &mut Runs, context: &mut Context, hello: Hello) {
    let worker = hello.peer.id;
    let previous = (context.registry.entries.get(&worker.node)).map(|entry| entry.hello.peer.id);
    // A session without acknowledgments times out, and the coordinator then asks again.
    if context.coordinators.contains(&worker.node)
        && !is_substitute_needed(runs, context, worker.node)
    {
        if let Some(previous) = previous {
            disconnect_worker(runs, context, previous, EvictionCause::ConnectionClosed);
        }
        for &id in hello.runs.keys() {
            context.assign_role(worker, id, Role::Release { keeps_files: false });
        }
        return;
    }
    let mut is_evicted = false;
    for run in runs.values_mut() {
        let RunEpoch { run: id, epoch } = run.epochs.run_epoch;
        let is_in_epoch = hello.runs.get(&id) == Some(&Some(epoch));
        if let Some(previous) = previous.filter(|&previous| previous != worker || !is_in_epoch) {
            is_evicted |= run.evict_worker(previous, EvictionCause::ConnectionClosed, context);
            run.holders.remove(&previous);
        }
    }
    if is_evicted {
        (context.registry).record_eviction(worker, EvictionCause::ConnectionClosed, context.now);
    }
    for (&id, &epoch) in &hello.runs {
        let Some(run) = runs.get_mut(&id) else {
            context.assign_role(worker, id, Role::Release { keeps_files: false });
            continue;
        };
        run.holders.insert(worker);
        let is_member = run.epochs.survivors.contains(&worker)
            || run.epochs.phase == Phase::Resuming && epoch == Some(run.epochs.run_epoch.epoch);
        if epoch.is_some() && !is_member {
            run.assign_standby(worker, context);
        }
    }
    context.registry.connect_worker(hello, context.now);
}

pub fn close_session(
    runs: &mut Runs,
    context: &mut Context,
    worker: WorkerId,
    cause: EvictionCause,
) {
    (context.outputs).push(SchedulerOutput::CloseSession(worker));
    disconnect_worker(runs, context, worker, cause);
}

pub fn disconnect_worker(
    runs: &mut Runs,
    context: &mut Context,
    worker: WorkerId,
    cause: EvictionCause,
) {
    let Some(entry) = context.registry.find_connected(worker) else {
        return;
    };
    entry.is_connected = false;
    context.registry.changed_at = context.now;
    let mut is_evicted = false;
    for run in runs.values_mut() {
        is_evicted |= run.evict_worker(worker, cause, context);
        run.holders.remove(&worker);
    }
    if is_evicted {
        context.registry.record_eviction(worker, cause, context.now);
    }
}

pub fn receive_heartbeat(
    runs: &mut Runs,
    context: &mut Context,
    worker: WorkerId,
    heartbeat: Heartbeat,
) {
    let (now, worker_count) = (context.now, context.registry.get_worker_count());
    let Some(entry) = context.registry.find_connected(worker) else {
        return;
    };
    let acknowledgment = LeaderMessage::Acknowledgment {
        sent_at: heartbeat.sent_at,
        worker_count,
    };
    (context.outputs).push(SchedulerOutput::Send(worker, acknowledgment));
    (entry.last_received_at, entry.metrics.cpu_time) = (now, heartbeat.cpu_time);
    entry.metrics.round_trip_time = heartbeat.round_trip_time;
    entry.memory_bytes = 0;
    // The oldest run is last, so that its counters represent the worker.
    for sample in heartbeat.runs.into_iter().rev() {
        entry.metrics = WorkerMetrics {
            cpu_time: heartbeat.cpu_time,
            round_trip_time: heartbeat.round_trip_time,
            ..sample.metrics
        };
        entry.memory_bytes = entry.memory_bytes.max(entry.metrics.memory_bytes);
        let Some(run) = runs.get_mut(&sample.run_epoch.run) else {
            continue;
        };
        if entry.hello.runs.contains_key(&sample.run_epoch.run) {
            run.epochs.inherit_elapsed_time(&entry.metrics, now);
        }
        if run.epochs.survivors.contains(&worker) {
            (run.epochs.stragglers).record_heartbeat(worker, &entry.metrics, &sample.waits);
            run.member_metrics
                .insert(worker.node, entry.metrics.clone());
        }
    }
}
