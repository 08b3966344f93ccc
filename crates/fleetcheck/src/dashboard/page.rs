//! The live page. It has no script; the browser reloads it.

use std::time::Duration;

use fleetcheck_cluster::api::ClusterStatus;
use fleetcheck_cluster::client::ClientError;
use fleetcheck_protocol::status::{
    Event, EventKind, LevelTiming, RunStatus, WorkerState, WorkerStatus,
};
use indicatif::{HumanBytes, HumanCount};
use maud::{Markup, html};

use crate::output::facts::Fact;
use crate::output::html::{format_percent, render_bar, render_facts, render_page};

const RELOAD_SECONDS: u32 = 2;
const SHOWN_LEVEL_COUNT: usize = 12;

fn render_live_page(body: &Markup) -> Markup {
    render_page(
        "fleetcheck",
        &html! { meta http-equiv="refresh" content=(RELOAD_SECONDS); },
        body,
    )
}

pub fn render_error(error: &ClientError) -> Markup {
    render_live_page(&html! { h1.failure { "The cluster is unavailable" } p { (error) } })
}

pub fn render_status(status: &ClusterStatus) -> Markup {
    let live = &status.live;
    render_live_page(&html! {
        @match status.queue.first() {
            Some(run) => h1 { "Run " (run.id) " is " (run.phase) ": " (run.model_file) },
            None => h1 { "No run is active" },
        }
        div.columns {
            div {
                (render_summary(status))
                @if let Some(run) = &live.run { (render_levels(&run.levels)) }
            }
            (render_events(&live.events))
        }
        section #workers {
            h2 { "Workers" }
            p.muted { "Load is the share of the run that a worker spent computing instead of waiting." }
            div.nodes { @for worker in &live.workers { (render_worker(worker)) } }
        }
    })
}

fn render_summary(status: &ClusterStatus) -> Markup {
    let up_count = status.members.iter().filter(|member| member.is_up).count();
    let leader = &status.leader;
    let nodes = format!("{up_count} of {} are up", status.members.len());
    let leader = format!(
        "node {} at {}, term {}",
        leader.node_id, leader.address, leader.term
    );
    let queue = (status.queue.iter().skip(1)).map(|run| format!("{}: {}", run.id, run.model_file));
    let mut facts = Vec::from_iter(status.live.run.iter().flat_map(list_run_facts));
    facts.extend([
        ("nodes", vec![nodes]),
        ("leader", vec![leader]),
        ("queued runs", queue.collect()),
    ]);
    html! { section #progress { h2 { "Progress" } (render_facts(&facts)) } }
}

fn list_run_facts(run: &RunStatus) -> Vec<Fact> {
    let progress = &run.progress;
    let phase = if run.is_active {
        &progress.phase
    } else {
        "ended"
    };
    let rate = progress.state_count as f64 / run.elapsed.as_secs_f64().max(0.001);
    let (states, rate) = (HumanCount(progress.state_count), HumanCount(rate as u64));
    let queued = HumanCount(progress.queued_count);
    let (members, lost) = (run.member_count, run.eviction_count);
    [
        ("run", format!("{}, {phase}, {:.0?}", run.run, run.elapsed)),
        ("depth", progress.depth.to_string()),
        ("distinct states", format!("{states} ({rate} per second)")),
        ("queued states", queued.to_string()),
        ("workers", format!("{members} in the run, {lost} lost")),
    ]
    .map(|(label, value)| (label, vec![value]))
    .into()
}

fn render_worker(worker: &WorkerStatus) -> Markup {
    let metrics = &worker.metrics;
    let compute_ms = metrics.compute_time.as_millis() as u64;
    let total_ms = compute_ms + metrics.wait_time.as_millis() as u64;
    let (class, state) = match worker.state {
        WorkerState::Idle => ("muted", "idle"),
        WorkerState::Active => ("success", "active"),
        WorkerState::Quarantined => ("warning", "quarantined"),
        WorkerState::Disconnected => ("failure", "disconnected"),
    };
    let tooltip = format!(
        "{}: sent {}, received {}, {} chunks stolen",
        worker.address,
        HumanBytes(metrics.sent_bytes),
        HumanBytes(metrics.received_bytes),
        metrics.stolen_chunk_count
    );
    html! {
        div.node title=(tooltip) {
            b { "node " (worker.node) } " " span class=(class) { (state) }
            div { (HumanCount(metrics.owned_state_count)) " states" }
            div { "memory " (HumanBytes(metrics.memory_bytes)) }
            (render_bar(metrics.memory_bytes, worker.memory_limit))
            div { "load " (format_percent(compute_ms, total_ms)) }
            (render_bar(compute_ms, total_ms))
        }
    }
}

fn render_levels(levels: &[LevelTiming]) -> Markup {
    let render_time =
        |time: Duration| html! { td.number { (HumanCount(time.as_millis() as u64)) " ms" } };
    html! {
        section #levels {
            h2 { "Recent levels" }
            table {
                thead { tr {
                    th { "Phase" }
                    @for title in ["Depth", "Wall time", "Computation", "Imbalance", "Communication", "Traffic"] {
                        th.number { (title) }
                    }
                } }
                @for level in levels.iter().rev().take(SHOWN_LEVEL_COUNT) {
                    tr {
                        td { (level.phase) }
                        td.number { (level.depth) }
                        (render_time(level.wall_time))
                        (render_time(level.mean_compute_time))
                        (render_time(level.get_imbalance_time()))
                        (render_time(level.get_communication_time()))
                        td.number { (HumanBytes(level.batch_bytes)) }
                    }
                }
            }
        }
    }
}

fn render_events(events: &[Event]) -> Markup {
    html! {
        section #events {
            h2 { "Faults and recovery" }
            div.events { table {
                @for event in events.iter().rev() {
                    tr.failure[matches!(event.kind, EventKind::WorkerEvicted { .. })] {
                        td.number { (event.age.as_secs()) " s ago" }
                        td { (event) }
                    }
                }
            } }
        }
    }
}
