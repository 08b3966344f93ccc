//! The nodes of the cluster on the live page.

use std::cmp::Reverse;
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
use crate::progress::format_usage;

/// A larger cluster shows a summary, and only so many nodes: those with a fault, and then the fullest.
const MAX_SHOWN_NODE_COUNT: usize = 48;
const MAX_NAMED_NODE_COUNT: usize = 12;

struct Node<'a> {
    id: NodeId,
    name: String,
    address: &'a str,
    is_up: bool,
    worker: Option<&'a WorkerStatus>,
}

impl Node<'_> {
    /// Returns the CSS class, and the state.
    fn describe_state(&self) -> (&'static str, &'static str) {
        match self.worker.map(|worker| worker.state) {
            None if self.is_up => ("muted", "up"),
            None => ("failure", "down"),
            Some(WorkerState::Idle) => ("muted", "idle"),
            Some(WorkerState::Active) => ("success", "active"),
            Some(WorkerState::Quarantined) => ("warning", "quarantined"),
            Some(WorkerState::Leaving) => ("warning", "leaving"),
            Some(WorkerState::Disconnected) => ("failure", "disconnected"),
        }
    }

    /// Returns the greater of the used percentages of its memory and its disk limit.
    fn compute_fullness(&self) -> u64 {
        let usages = self.worker.into_iter().flat_map(|it| {
            [
                (it.metrics.memory_bytes, it.get_effective_memory_limit()),
                (it.metrics.disk_bytes, it.metrics.disk_limit),
            ]
        });
        usages
            .filter_map(|(bytes, limit)| (100 * bytes).checked_div(limit))
            .max()
            .unwrap_or(0)
    }
}

fn format_names(names: &[String]) -> String {
    let (shown, others) = names.split_at(names.len().min(MAX_NAMED_NODE_COUNT));
    match others.len() {
        0 => shown.join(", "),
        count => format!("{} and {count} more", shown.join(", ")),
    }
}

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
            @if !down_names.is_empty() { " " b.failure { "Down: " (format_names(&down_names)) "." } }
        }
    }
}

/// Renders why the cluster is unavailable, and the names of the nodes that do not answer.
pub fn render_outage(outage: &Outage, has_status: bool) -> Markup {
    let names = (outage.silent_nodes.iter())
        .map(|(id, node)| format!("{} {id} at {}", node.role, node.address));
    html! {
        h1.failure { "The cluster is unavailable" }
        p #health {
            @if !outage.silent_nodes.is_empty() { b.failure { "Down: " (format_names(&names.collect_vec())) "." } " " }
            @if has_status { "The figures below are the last that a leader reported. " }
            span.muted { "Cause: " (outage.error) }
        }
    }
}

pub fn render_nodes(status: &ClusterStatus, outage: Option<&Outage>) -> Markup {
    let workers = status.live.workers.iter().filter(|_| outage.is_none());
    let workers: HashMap<_, _> = workers.map(|worker| (worker.node, worker)).collect();
    let members = status.members.iter().map(|member| {
        let is_answering = |outage: &Outage| {
            outage
                .silent_nodes
                .iter()
                .all(|(id, _)| *id != member.node_id)
        };
        let is_up = outage.map_or(member.is_up, is_answering);
        Node {
            id: member.node_id,
            name: format_name(member),
            address: &member.address,
            is_up,
            worker: workers.get(&member.node_id).copied().filter(|_| is_up),
        }
    });
    let token_workers = status
        .live
        .iterate_token_workers()
        .filter(|_| outage.is_none());
    let token_workers = token_workers.map(|worker| Node {
        id: worker.node,
        name: format!("token worker {}", worker.node),
        address: &worker.address,
        is_up: true,
        worker: Some(worker),
    });
    render_node_list(members.chain(token_workers).collect())
}

fn render_node_list(mut nodes: Vec<Node>) -> Markup {
    let counts = nodes.iter().map(|it| it.describe_state().1).counts();
    let counts = counts
        .iter()
        .sorted()
        .map(|(state, count)| format!("{} {state}", HumanCount(*count as u64)));
    let summary = (nodes.len() > MAX_SHOWN_NODE_COUNT).then(|| counts.collect_vec().join(", "));
    nodes.sort_by_cached_key(|it| {
        (
            !matches!(it.describe_state().0, "failure" | "warning"),
            Reverse(it.compute_fullness()),
        )
    });
    nodes.truncate(MAX_SHOWN_NODE_COUNT);
    nodes.sort_by_key(|it| it.id);
    html! {
        section #nodes {
            h2 { "Nodes" }
            @if let Some(summary) = summary {
                p #node-summary { (summary) ". These " (nodes.len()) " have a fault, or are the fullest." }
            }
            p.muted { "Load is the share of its run that a worker spent computing instead of waiting." }
            div.nodes { @for node in &nodes { (render_node(node)) } }
        }
    }
}

fn format_name(member: &MemberStatus) -> String {
    format!("{} {}", member.role, member.node_id)
}

fn render_usage(name: &str, bytes: u64, limit: u64) -> Markup {
    html! {
        div data-key=(name) { (name) " " (format_usage(bytes, limit)) }
        @if limit > 0 { (render_bar(bytes, limit)) }
    }
}

fn render_node(node: &Node) -> Markup {
    let (class, state) = node.describe_state();
    html! {
        div.node id={ "node-" (node.id) } {
            b { (node.name) } " " span class=(class) { (state) }
            div.muted { (node.address) }
            @if let Some(worker) = node.worker.filter(|worker| worker.state != WorkerState::Disconnected) {
                (render_usage("memory", worker.metrics.memory_bytes, worker.get_effective_memory_limit()))
                // The counters of any other worker belong to a run that it has left.
                @if worker.state == WorkerState::Active {
                    (render_usage("disk", worker.metrics.disk_bytes, worker.metrics.disk_limit))
                    (render_work(worker))
                }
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

#[cfg(test)]
mod tests {
    use fleetcheck_protocol::status::WorkerMetrics;

    use super::*;

    #[test]
    fn a_large_cluster_shows_its_counts_its_faults_and_its_fullest_workers() {
        let workers = Vec::from_iter((0..2000).map(|node| WorkerStatus {
            node,
            address: String::new(),
            token: None,
            state: if node == 700 {
                WorkerState::Disconnected
            } else {
                WorkerState::Active
            },
            runs: Vec::new(),
            thread_count: 1,
            memory_limit: 1000,
            metrics: WorkerMetrics {
                memory_bytes: 100,
                memory_limit: if node == 1500 { 120 } else { 0 },
                ..WorkerMetrics::default()
            },
        }));
        let nodes = workers.iter().map(|worker| Node {
            id: worker.node,
            name: String::new(),
            address: "",
            is_up: true,
            worker: Some(worker),
        });
        let page = render_node_list(nodes.collect()).into_string();
        assert_eq!(page.matches("id=\"node-").count(), MAX_SHOWN_NODE_COUNT + 1);
        for expected in [
            "1,999 active, 1 disconnected",
            "node-700",
            "node-1500",
            "100 B of 120 B",
        ] {
            assert!(page.contains(expected), "{expected} is missing from {page}");
        }
    }
}
