//! Runs, nodes and progress as tables.

use std::collections::HashMap;
use std::time::{Duration, UNIX_EPOCH};

use comfy_table::Table;
use fleetcheck_cluster::api::{ClusterStatus, MemberStatus, RunStatus};
use fleetcheck_cluster::log::RunSummary;
use fleetcheck_engine::count_ledger_levels;
use fleetcheck_protocol::status::{LevelTiming, LiveStatus, WorkerState, WorkerStatus};
use indicatif::HumanBytes;
use itertools::Itertools;

use super::values::format_overrides;

use crate::console::HumanCount;
use crate::progress::{format_extent, get_causes};

/// The number of recent levels and of recent events that are shown.
const RECENT_COUNT: usize = 10;
const WORKER_HEADER: [&str; 7] = [
    "WORK", "STATES", "MEMORY", "SENT", "STEALS", "COMPUTE", "WAIT",
];

pub fn format_table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_preset(comfy_table::presets::NOTHING);
    table.set_header(header).add_rows(rows);
    table
        .column_iter_mut()
        .for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

pub fn format_run_table(runs: &[RunSummary]) -> String {
    let rows = runs.iter().map(|run| {
        let submitted_at = UNIX_EPOCH + Duration::from_millis(run.submitted_at_ms);
        vec![
            run.handle.to_string(),
            run.phase.to_string(),
            HumanCount(run.states).to_string(),
            humantime::format_rfc3339_seconds(submitted_at).to_string(),
            run.queue_position
                .map_or_else(String::new, |position| position.to_string()),
            run.queued_ms
                .map_or_else(String::new, |time| format!("{:.1} s", time as f64 / 1e3)),
            run.submitter.clone(),
            run.priority.to_string(),
            run.model_file.clone(),
            format_overrides(&run.constants).join(" "),
        ]
    });
    format_table(
        &[
            "RUN",
            "PHASE",
            "STATES",
            "SUBMITTED",
            "POSITION",
            "QUEUED",
            "SUBMITTER",
            "PRIORITY",
            "MODEL",
            "CONSTANTS",
        ],
        rows,
    )
}

/// Describes a run that has not ended.
pub fn format_live_run(status: &RunStatus) -> String {
    let (RunStatus { run, live }, summary) = (status, status.create_summary());
    let mut sections = vec![format!(
        "run {} is {}: incomplete, with {} levels in the log",
        summary.handle,
        summary.phase,
        count_ledger_levels(&run.ledger)
    )];
    sections.push(format_run_table(&[summary]));
    if let Some(status) = live.run.as_ref().filter(|status| status.run == run.id) {
        let progress = &status.progress;
        sections.push(format!(
            "{}, workers: {} in the run, {} lost",
            format_extent(progress),
            status.member_count,
            status.eviction_count
        ));
        sections.extend(
            get_causes(progress)
                .iter()
                .map(|cause| format!("note: {cause}")),
        );
        sections.extend(crate::progress::list_unsettled_doubts(progress));
        sections.push(format_levels(&status.levels));
        let rows = (live.workers.iter())
            .map(|worker| [vec![worker.node.to_string()], format_worker(worker)].concat());
        sections.push(format_table(
            &[&["NODE"], &WORKER_HEADER[..]].concat(),
            rows,
        ));
    }
    sections.extend(format_events(live));
    sections.join("\n\n")
}

pub fn format_cluster_status(status: &ClusterStatus) -> String {
    let members = &status.members;
    let mut sections = vec![format!(
        "node {} leads in term {}; {} of {} nodes are up",
        status.leader.node_id,
        status.leader.term,
        members.iter().filter(|member| member.is_up).count(),
        members.len(),
    )];
    sections.extend(
        status
            .is_paused
            .then(|| "the queue is paused; run `fleetcheck cluster resume`".to_owned()),
    );
    sections.extend(members.iter().filter_map(|member| {
        Some(format!(
            "node {} {}: it runs {}, but the leader runs build {}",
            member.node_id,
            if member.is_up {
                "only holds the log"
            } else {
                "is refused"
            },
            member.other_build.as_ref()?,
            status.build_id
        ))
    }));
    for MemberStatus {
        node_id,
        unrestored_logs,
        ..
    } in members
    {
        sections.extend(unrestored_logs.iter().map(|path| {
            format!(
                "node {node_id} has a log of an earlier release whose runs the cluster may lack; run \
                 `fleetcheck cluster restore {path}`, and then move that file away"
            )
        }));
    }
    if !status.queue.is_empty() {
        sections.push(format_run_table(&status.queue));
    }
    let workers = status.live.workers.iter();
    let workers: HashMap<_, _> = workers.map(|worker| (worker.node, worker)).collect();
    let rows = members.iter().map(|member| {
        let health = match (member.is_up, member.is_caught_up) {
            (false, _) => "down",
            (true, false) => "catching up",
            (true, true) => "voter",
        };
        let (id, role) = (member.node_id.to_string(), member.role.to_string());
        let mut row = vec![id, role, member.address.clone(), health.to_owned()];
        row.extend(
            workers
                .get(&member.node_id)
                .into_iter()
                .flat_map(|worker| format_worker(worker)),
        );
        row
    });
    let header = [&["NODE", "ROLE", "ADDRESS", "LOG"], &WORKER_HEADER[..]].concat();
    sections.push(format_table(&header, rows));
    sections.extend(format_token_workers(&status.live));
    sections.extend(format_events(&status.live));
    sections.join("\n\n")
}

fn format_token_workers(live: &LiveStatus) -> Option<String> {
    let count = live.iterate_token_workers().count();
    let rows = live.iterate_token_workers().map(|worker| {
        let token = worker.token.clone().unwrap_or_default();
        let row = vec![worker.node.to_string(), token, worker.address.clone()];
        [row, format_worker(worker)].concat()
    });
    let header = [&["WORKER", "TOKEN", "ADDRESS"], &WORKER_HEADER[..]].concat();
    (count > 0).then(|| format!("token workers: {count}\n{}", format_table(&header, rows)))
}

fn format_worker(worker: &WorkerStatus) -> Vec<String> {
    let metrics = &worker.metrics;
    let state = format!("{:?}", worker.state).to_lowercase();
    if worker.state == WorkerState::Disconnected {
        return vec![state];
    }
    vec![
        state,
        HumanCount(metrics.owned_state_count).to_string(),
        HumanBytes(metrics.memory_bytes).to_string(),
        HumanBytes(metrics.sent_bytes).to_string(),
        metrics.stolen_chunk_count.to_string(),
        format!("{:.1?}", metrics.compute_time),
        format!("{:.1?}", metrics.wait_time),
    ]
}

fn format_levels(levels: &[LevelTiming]) -> String {
    let recent = &levels[levels.len().saturating_sub(RECENT_COUNT)..];
    let rows = recent.iter().map(|level| {
        vec![
            level.depth.to_string(),
            level.phase.clone(),
            format!("{:.1?}", level.mean_compute_time),
            format!("{:.1?}", level.get_imbalance_time()),
            format!("{:.1?}", level.get_communication_time()),
            HumanBytes(level.batch_bytes).to_string(),
        ]
    });
    let header = [
        "LEVEL",
        "PHASE",
        "COMPUTE",
        "IMBALANCE",
        "COMMUNICATION",
        "SENT",
    ];
    format_table(&header, rows)
}

fn format_events(live: &LiveStatus) -> Option<String> {
    let recent = &live.events[live.events.len().saturating_sub(RECENT_COUNT)..];
    let rows = recent.iter().map(|event| {
        let age = humantime::format_duration(Duration::from_secs(event.age.as_secs()));
        vec![age.to_string(), event.to_string()]
    });
    (!recent.is_empty()).then(|| format_table(&["AGE", "EVENT"], rows))
}
