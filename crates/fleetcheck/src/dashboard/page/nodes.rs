//! The nodes of the cluster on the live page.

use std::collections::HashMap;

use fleetcheck_cluster::NodeId;
use fleetcheck_cluster::api::{ClusterStatus, MemberStatus};
use fleetcheck_protocol::status::{WorkerState, WorkerStatus};
use indicatif::HumanBytes;
use itertools::Itertools;
use maud::{Markup, html};

use crate::console::HumanCount;
use crate::dashboard::monitor::Outage;
use crate::output::html::{format_percent, render_bar};

/// Renders the leader, the number of nodes that are up, and the names of the others.
pub fn render_health(status: &ClusterStatus) -> Markup {
    let down_members = (status.members.iter()).filter(|member| !member.is_up);
    let down_names = down_members.map(format_name).collect_vec();
    let (leader, member_count) = (&status.leader, status.members.len());
    let token_worker_count = status.live.iterate_token_workers().count();
    html! {
        p #health {
            (member_count - down_names.len()) " of " (member_count) " nodes are up. Node "
            (leader.node_id) " at " (leader.address) " leads in term " (leader.term) "."
            @if token_worker_count > 0 { " Token workers: " (token_worker_count) "." }
            @if !down_names.is_empty() { " " b.failure { "Down: " (down_names.join(", ")) "." } }
        }
    }
}

/// Renders why the cluster is unavailable, and the names of the nodes that do not answer.
pub fn render_outage(outage: &Outage, has_status: bool) -> Markup {
    let mut names = (outage.silent_nodes.iter())
        .map(|(id, node)| format!("{} {id} at {}", node.role, node.address));
    html! {
        h1.failure { "The cluster is unavailable" }
        p #health {
            @if !outage.silent_nodes.is_empty() { b.failure { "Down: " (names.join(", ")) "." } " " }
            @if has_status { "The figures below are the last that a leader reported. " }
            span.muted { "Cause: " (outage.error) }
        }
    }
}

pub fn render_nodes(status: &ClusterStatus, outage: Option<&Outage>) -> Markup {
    let workers = status.live.workers.iter();
    let workers: HashMap<_, _> = workers.map(|worker| (worker.node, worker)).collect();
    html! {
        section #nodes {
            h2 { "Nodes" }
            p.muted { "Load is the share of its run that a worker spent computing instead of waiting." }
            div.nodes {
                @for member in &status.members {
                    @if let Some(outage) = outage {
                        @let is_up = outage.silent_nodes.iter().all(|(id, _)| *id != member.node_id);
                        (render_member(&MemberStatus { is_up, ..member.clone() }, None))
                    } @else {
                        (render_member(member, workers.get(&member.node_id).copied()))
                    }
                }
                @for worker in status.live.iterate_token_workers().filter(|_| outage.is_none()) {
                    @let name = format!("token worker {}", worker.node);
                    (render_node(worker.node, &name, &worker.address, true, Some(worker)))
                }
            }
        }
    }
}

fn format_name(member: &MemberStatus) -> String {
    format!("{} {}", member.role, member.node_id)
}

fn render_member(member: &MemberStatus, worker: Option<&WorkerStatus>) -> Markup {
    let (name, worker) = (format_name(member), worker.filter(|_| member.is_up));
    render_node(member.node_id, &name, &member.address, member.is_up, worker)
}

fn render_node(
    id: NodeId,
    name: &str,
    address: &str,
    is_up: bool,
    worker: Option<&WorkerStatus>,
) -> Markup {
    let (class, state) = match worker.map(|worker| worker.state) {
        None if is_up => ("muted", "up"),
        None => ("failure", "down"),
        Some(WorkerState::Idle) => ("muted", "idle"),
        Some(WorkerState::Active) => ("success", "active"),
        Some(WorkerState::Quarantined) => ("warning", "quarantined"),
        Some(WorkerState::Leaving) => ("warning", "leaving"),
        Some(WorkerState::Disconnected) => ("failure", "disconnected"),
    };
    html! {
        div.node id={ "node-" (id) } {
            b { (name) } " " span class=(class) { (state) }
            div.muted { (address) }
            @if let Some(worker) = worker.filter(|worker| worker.state != WorkerState::Disconnected) {
                div { "memory " (HumanBytes(worker.metrics.memory_bytes)) }
                (render_bar(worker.metrics.memory_bytes, worker.memory_limit))
                // The counters of any other worker belong to a run that it has left.
                @if worker.state == WorkerState::Active { (render_work(worker)) }
            }
        }
    }
}

fn render_work(worker: &WorkerStatus) -> Markup {
    let metrics = &worker.metrics;
    let compute_ms = metrics.compute_time.as_millis() as u64;
    let total_ms = compute_ms + metrics.wait_time.as_millis() as u64;
    let tooltip = format!(
        "sent {}, received {}, {} chunks stolen",
        HumanBytes(metrics.sent_bytes),
        HumanBytes(metrics.received_bytes),
        metrics.stolen_chunk_count
    );
    html! {
        div { "load " (format_percent(compute_ms, total_ms)) }
        (render_bar(compute_ms, total_ms))
        div title=(tooltip) {
            @if let Some(run) = worker.runs.first() {
                @if metrics.owned_state_count > 0 { (HumanCount(metrics.owned_state_count)) " states of " } @else { "in " }
                "run " (run)
            }
            @if worker.runs.len() > 1 { ", also in run " (worker.runs[1..].iter().join(", ")) }
        }
    }
}
