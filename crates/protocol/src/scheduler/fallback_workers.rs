//! Lets coordinators search while every worker is down. They ask for a session only in a cluster whose
//! file has at most a third of workers. Token workers count as workers while they are connected.

use std::time::Duration;

use super::context::SchedulerContext;
use super::epochs::Phase;
use super::registry::Entry;
use super::run::{ActiveRun, Runs};
use crate::NodeId;
use crate::message::WorkerId;

/// Workers that start or restart within this time are not replaced.
const FALLBACK_DELAY: Duration = Duration::from_secs(60);
/// The coordinators stop once a worker has been connected for this long.
const RELEASE_DELAY: Duration = Duration::from_secs(10);

fn iterate_workers(context: &SchedulerContext) -> impl Iterator<Item = &Entry> {
    let entries = context.registry.entries.iter();
    entries.filter_map(|(node, entry)| (!context.coordinators.contains(node)).then_some(entry))
}

/// A worker that keeps reconnecting is evicted from its runs, so its backoff soon exceeds its sessions.
pub fn update_worker_availability(context: &mut SchedulerContext) {
    let is_available = |entry: &&Entry| {
        entry.is_eligible(context.now)
            || entry.last_received_at >= entry.connected_at + FALLBACK_DELAY
    };
    let times = (iterate_workers(context).filter(is_available)).map(|entry| entry.last_received_at);
    context.worker_available_at = times.fold(context.worker_available_at, Duration::max);
}

/// Whether the session of the coordinator `node` is accepted.
pub fn is_fallback_needed(runs: &Runs, context: &SchedulerContext, node: NodeId) -> bool {
    let available_at = context.worker_available_at.max(context.elected_at);
    let has_member = |run: &ActiveRun| match run.epochs.phase {
        Phase::Resuming => run.record.members.contains(&node),
        _ => run.epochs.survivors.iter().any(|it| it.node == node),
    };
    context.now >= available_at + FALLBACK_DELAY || runs.values().any(has_member)
}

/// Returns the coordinators whose sessions are to close. Their next attempt to open one releases their searches.
pub fn list_unneeded_fallback_workers(context: &SchedulerContext) -> Vec<WorkerId> {
    let entries =
        (context.coordinators.iter()).filter_map(|node| context.registry.entries.get(node));
    let connected = entries.filter(|entry| entry.is_connected);
    let mut workers = Vec::from_iter(connected.map(|entry| entry.hello.peer.id));
    let is_stable = |entry: &Entry| {
        entry.is_eligible(context.now) && context.now >= entry.connected_at + RELEASE_DELAY
    };
    workers.retain(|_| iterate_workers(context).any(is_stable));
    workers
}
