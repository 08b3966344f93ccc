//! The status of a cluster in the OpenMetrics text format.

use std::sync::atomic::AtomicU64;
use std::time::UNIX_EPOCH;

use fleetcheck_cluster::RunId;
use fleetcheck_cluster::api::ClusterStatus;
use fleetcheck_cluster::log::{RunPhase, RunSummary};
use fleetcheck_protocol::status::{LevelTiming, RunStatus, WorkerState, WorkerStatus};
use itertools::Itertools;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::progress::get_simulation_progress;

/// The name of a gauge, its help text, and its value for one item.
type Metric<T> = (&'static str, &'static str, fn(&T) -> f64);
type Labels = Vec<(&'static str, String)>;

#[rustfmt::skip]
const CLUSTER_METRICS: &[Metric<ClusterStatus>] = &[
    ("leader_node", "Id of the leader", |status| status.leader.node_id as f64),
    ("leader_term", "Term of the leader", |status| status.leader.term as f64),
    ("nodes", "Members of the log", |status| status.members.len() as f64),
    ("nodes_up", "Members that answer the leader", |status| status.members.iter().filter(|member| member.is_up).count() as f64),
    ("token_workers", "Token workers that are connected to the leader", |status| status.live.iterate_token_workers().count() as f64),
    ("usable_workers", "Workers that the queued and running runs could use", |status| status.live.usable_worker_count as f64),
    ("paused", "1 while no further run starts", |status| status.is_paused.into()),
    ("unfinished_runs", "Runs that are queued or running", |status| status.queue.len() as f64),
];

#[rustfmt::skip]
const RUN_METRICS: &[Metric<RunStatus>] = &[
    ("run_id", "Id of an active run, or of the last one", |run| run.run as f64),
    ("run_active", "1 while the run is active", |run| run.is_active.into()),
    ("run_elapsed_seconds", "Time since the submission", |run| run.elapsed.as_secs_f64()),
    ("run_depth", "Last complete level", |run| run.progress.depth.into()),
    ("run_states", "Distinct states", |run| run.progress.state_count as f64),
    ("run_queued_states", "Successors or sets of them that were sent for the next level, with duplicates", |run| run.progress.queued_count as f64),
    ("run_transitions", "Rule firings, or NaN until they are counted", |run| run.progress.transition_count.map_or(f64::NAN, |count| count as f64)),
    ("run_walks", "Random walks of a simulation", |run| get_simulation_progress(&run.progress).map_or(0.0, |walks| walks.walk_count as f64)),
    ("run_steps", "Steps of a simulation", |run| get_simulation_progress(&run.progress).map_or(0.0, |walks| walks.step_count as f64)),
    ("run_epochs", "Epochs under this leader", |run| run.epoch_count.into()),
    ("run_evictions", "Workers evicted under this leader", |run| run.eviction_count.into()),
];

#[rustfmt::skip]
const CONNECTION_METRICS: &[Metric<WorkerStatus>] = &[
    ("worker_connected", "1 if connected to the leader", |worker| (worker.state != WorkerState::Disconnected).into()),
];

/// Only connected workers have these, because the values of any other are out of date.
#[rustfmt::skip]
const WORKER_METRICS: &[Metric<WorkerStatus>] = &[
    ("worker_states", "Owned states", |worker| worker.metrics.owned_state_count as f64),
    ("worker_memory_bytes", "Resident memory", |worker| worker.metrics.memory_bytes as f64),
    ("worker_memory_limit_bytes", "Memory limit", |worker| worker.memory_limit as f64),
    ("worker_disk_bytes", "Bytes written in this run", |worker| worker.metrics.disk_bytes as f64),
    ("worker_sent_bytes", "Bytes sent in this run", |worker| worker.metrics.sent_bytes as f64),
    ("worker_received_bytes", "Bytes received in this run", |worker| worker.metrics.received_bytes as f64),
    ("worker_sent_messages", "Messages sent in this run", |worker| worker.metrics.sent_message_count as f64),
    ("worker_stolen_chunks", "Chunks expanded for others in this run", |worker| worker.metrics.stolen_chunk_count as f64),
    ("worker_compute_seconds", "Computation time in this run", |worker| worker.metrics.compute_time.as_secs_f64()),
    ("worker_wait_seconds", "Time spent waiting for others in this run", |worker| worker.metrics.wait_time.as_secs_f64()),
];

#[rustfmt::skip]
const LEVEL_METRICS: &[Metric<(RunId, LevelTiming)>] = &[
    ("level_wall_seconds", "Wall time of a recent level", |(_, level)| level.wall_time.as_secs_f64()),
    ("level_max_compute_seconds", "Computation time of the slowest worker", |(_, level)| level.max_compute_time.as_secs_f64()),
    ("level_mean_compute_seconds", "Mean computation time of the workers", |(_, level)| level.mean_compute_time.as_secs_f64()),
    ("level_batch_bytes", "Bytes that the workers produced for each other", |(_, level)| level.batch_bytes as f64),
];

#[rustfmt::skip]
const OUTCOME_METRICS: &[Metric<(RunPhase, usize)>] = &[
    ("recent_runs", "Runs that have ended within 24 hours", |(_, count)| *count as f64),
];
const RECENT_MS: u64 = 24 * 60 * 60 * 1000;

/// `recent_runs` are the latest submissions.
pub fn format_metrics(status: &ClusterStatus, recent_runs: &[RunSummary]) -> String {
    let mut registry = Registry::with_prefix("fleetcheck");
    let live = &status.live;
    register_gauges(&mut registry, CLUSTER_METRICS, [status], |_| vec![]);
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let ended = recent_runs
        .iter()
        .filter(|run| run.ended_at_ms.is_some_and(|it| it + RECENT_MS > now_ms));
    let counts = {
        use RunPhase::*;
        [Verified, Violation, Witness, Incomplete, Failed, Cancelled].map(|phase| {
            (
                phase,
                ended.clone().filter(|run| run.phase == phase).count(),
            )
        })
    };
    register_gauges(&mut registry, OUTCOME_METRICS, &counts, |(phase, _)| {
        vec![("outcome", phase.to_string())]
    });
    let runs = live.runs.iter().chain(&live.run).unique_by(|run| run.run);
    register_gauges(&mut registry, RUN_METRICS, runs.clone(), |run| {
        vec![("run", run.run.to_string())]
    });
    let get_labels = |worker: &WorkerStatus| vec![("node", worker.node.to_string())];
    register_gauges(&mut registry, CONNECTION_METRICS, &live.workers, get_labels);
    let connected =
        (live.workers.iter()).filter(|worker| worker.state != WorkerState::Disconnected);
    register_gauges(&mut registry, WORKER_METRICS, connected, get_labels);
    let levels = runs.flat_map(|run| run.levels.iter().map(|level| (run.run, level.clone())));
    register_gauges(
        &mut registry,
        LEVEL_METRICS,
        &levels.collect_vec(),
        |(run, level)| {
            vec![
                ("run", run.to_string()),
                ("phase", level.phase.clone()),
                ("depth", level.depth.to_string()),
            ]
        },
    );
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a string succeeds");
    text
}

fn register_gauges<'a, T: 'a>(
    registry: &mut Registry,
    metrics: &[Metric<T>],
    items: impl IntoIterator<Item = &'a T> + Clone,
    get_labels: fn(&T) -> Labels,
) {
    for (name, help, get_value) in metrics {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for item in items.clone() {
            family
                .get_or_create(&get_labels(item))
                .inc_by(get_value(item));
        }
        registry.register(*name, *help, family);
    }
}
