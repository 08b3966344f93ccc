//! What the sessions of workers mean for their runs.

use super::context::{SchedulerContext, SchedulerOutput};
use super::epochs::Phase;
use super::fallback_workers::{is_fallback_needed, list_unneeded_fallback_workers};
use super::run::{ActiveRun, Runs};
use crate::Timeouts;
use crate::message::{Heartbeat, Hello, LeaderMessage, Role, WorkerId};
use crate::status::{EvictionCause, WorkerMetrics};

pub fn connect_worker(runs: &mut Runs, context: &mut SchedulerContext, hello: Hello) {
    let worker = hello.peer.id;
    let previous = (context.registry.entries.get(&worker.node)).map(|entry| entry.hello.peer.id);
    // A session without acknowledgments times out, and the coordinator then asks again.
    if context.coordinators.contains(&worker.node)
        && !is_fallback_needed(runs, context, worker.node)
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
        let is_in_epoch = hello.runs.get(&run.record.run) == Some(&Some(run.epochs.run_epoch));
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
            || run.epochs.phase == Phase::Resuming && epoch == Some(run.epochs.run_epoch);
        if epoch.is_some() && !is_member {
            run.assign_standby(worker, context);
        }
    }
    context.registry.connect_worker(hello, context.now);
}

pub fn close_session(
    runs: &mut Runs,
    context: &mut SchedulerContext,
    worker: WorkerId,
    cause: EvictionCause,
) {
    (context.outputs).push(SchedulerOutput::CloseSession(worker));
    disconnect_worker(runs, context, worker, cause);
}

pub fn disconnect_worker(
    runs: &mut Runs,
    context: &mut SchedulerContext,
    worker: WorkerId,
    cause: EvictionCause,
) {
    let Some(entry) = context.registry.find_connected(worker) else {
        return;
    };
    let mut is_evicted = entry.is_suspected;
    if entry.is_token_worker() {
        let is_silent = cause == EvictionCause::HeartbeatTimeout;
        let detection_time = (context.now - entry.last_received_at) * is_silent.into();
        context.turnover.record_loss(detection_time);
    }
    for run in runs.values_mut() {
        is_evicted |= run.evict_worker(worker, cause, context);
        run.holders.remove(&worker);
    }
    if is_evicted {
        context.registry.record_eviction(worker, cause, context.now);
    }
    context.registry.disconnect_worker(worker, context.now);
}

/// A worker keeps the heartbeat interval that it was last told, although the worker count has fallen.
pub fn close_silent_sessions(runs: &mut Runs, context: &mut SchedulerContext) {
    let (now, timeout) = (context.now, context.get_timeouts().session);
    for worker in context.registry.list_workers(|entry| {
        entry.is_connected && now >= entry.last_received_at + timeout.max(entry.timeouts.session)
    }) {
        close_session(runs, context, worker, EvictionCause::HeartbeatTimeout);
    }
}

/// Continues each run without its silent members, before their sessions time out.
pub fn evict_silent_members(runs: &mut Runs, context: &mut SchedulerContext) {
    // After the exploration, a loss repeats more than a piece.
    let is_exploring =
        |run: &ActiveRun| run.epochs.outcome.is_none() && !run.status.progress.is_safety_complete;
    for run in runs.values_mut().filter(|run| is_exploring(run)) {
        let survivors = &run.epochs.survivors;
        for worker in (context.suspicion).list_suspects(survivors, &context.registry, context.now) {
            if run.evict_worker(worker, EvictionCause::HeartbeatTimeout, context) {
                run.assign_standby(worker, context);
                if let Some(entry) = context.registry.find_connected(worker) {
                    entry.is_suspected = true;
                }
            }
        }
    }
}

pub fn release_fallback_workers(runs: &mut Runs, context: &mut SchedulerContext) {
    for worker in list_unneeded_fallback_workers(context) {
        close_session(runs, context, worker, EvictionCause::ConnectionClosed);
    }
}

/// Takes the workers that are about to exit out of their shares, so that they are drained, and closes the
/// sessions of those that are in no epoch, or that no other worker can replace.
pub fn release_leaving_workers(runs: &mut Runs, context: &mut SchedulerContext) {
    let leaving = (context.registry).list_workers(|entry| entry.is_connected && entry.is_leaving);
    for run in runs.values_mut() {
        (leaving.iter()).for_each(|&worker| run.claim.remove_worker(worker));
    }
    for worker in leaving {
        // A run whose whole share leaves gets another one in the next allocation.
        let has_candidates = !context.registry.list_candidates(context.now).is_empty();
        let is_draining = |run: &ActiveRun| {
            let epochs = &run.epochs;
            matches!(epochs.phase, Phase::Running | Phase::Failed { .. })
                && epochs.outcome.is_none()
                && epochs.survivors.contains(&worker)
                && (!run.claim.workers.is_empty() || has_candidates)
        };
        if !runs.values().any(is_draining) {
            close_session(runs, context, worker, EvictionCause::Shutdown);
        }
    }
}

pub fn receive_heartbeat(
    runs: &mut Runs,
    context: &mut SchedulerContext,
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
    context.suspicion.record_message(entry, now);
    entry.metrics.cpu_time = heartbeat.cpu_time;
    entry.metrics.memory_bytes = heartbeat.memory_bytes;
    entry.metrics.round_trip_time = heartbeat.round_trip_time;
    entry.timeouts = Timeouts::for_worker_count(worker_count);
    (entry.memory_bytes, entry.disk_bytes) = (0, 0);
    // The oldest run is last, so that its counters represent the worker.
    for sample in heartbeat.runs.into_iter().rev() {
        entry.metrics = WorkerMetrics {
            cpu_time: heartbeat.cpu_time,
            round_trip_time: heartbeat.round_trip_time,
            ..sample.metrics
        };
        entry.memory_bytes = entry.memory_bytes.max(entry.metrics.memory_bytes);
        entry.disk_bytes = entry.disk_bytes.saturating_add(entry.metrics.disk_bytes);
        let run = runs.get_mut(&sample.run_epoch.run);
        let Some(run) = run.filter(|run| run.record.checksum == sample.run_epoch.checksum) else {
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
