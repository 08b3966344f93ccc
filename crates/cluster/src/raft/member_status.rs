//! The members as the leader sees them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::timeout;

use super::messages::{Reply, Request};
use super::replica::Replica;
use crate::NodeId;
use crate::api::MemberStatus;
use crate::config::NodeConfig;

/// A member that lacks more entries than this is not caught up.
const MAX_LAG: u64 = 2;

/// Like [`list_members`], but a member whose process has exited or restarted since its last heartbeat is
/// not caught up. A silent member keeps its state until its lease ends.
pub async fn probe_members(replica: &Replica) -> Vec<MemberStatus> {
    let message = &replica.transport.create_message(Request::Poll(None));
    let probe_member = async |node| {
        let call = replica.call(node, message.clone(), replica.timing.lease);
        match timeout(replica.timing.heartbeat, call).await {
            Ok(Some(Reply::Poll(response))) if response.is_confirmed => None,
            Ok(_) => Some(node),
            Err(_) => None,
        }
    };
    let peers = (list_members(replica).into_iter())
        .filter(|member| member.is_current() && member.node_id != replica.node_id);
    let probes = Vec::from_iter(peers.map(|member| probe_member(member.node_id)));
    let stale_nodes = BTreeSet::from_iter(join_all(probes).await.into_iter().flatten());
    let mut members = list_members(replica);
    for member in &mut members {
        member.is_caught_up &= !stale_nodes.contains(&member.node_id);
    }
    members
}

/// Unless `replica` leads, no other member is up.
pub fn list_members(replica: &Replica) -> Vec<MemberStatus> {
    let metrics = replica.raft.metrics().borrow_watched().clone();
    let acknowledged_at = metrics.heartbeat.unwrap_or_default();
    let matched = metrics.replication.unwrap_or_default();
    let committed_index = metrics.local_committed.map_or(0, |log_id| log_id.index);
    let mut reports = replica.transport.reports.lock().clone();
    reports.insert(replica.node_id, replica.create_report());
    let describe_member = |(node_id, node): (NodeId, &NodeConfig)| {
        let silence = match acknowledged_at.get(&node_id) {
            _ if node_id == replica.node_id => Some(Duration::ZERO),
            Some(Some(time)) => Some(openraft::Instant::elapsed(&**time)),
            _ => None,
        };
        let matched = matched.get(&node_id).copied().flatten();
        let admission = replica.transport.issuer.get_admission(node_id);
        let is_confirmed = matched >= admission.and_then(|admission| admission.catch_up_log_id);
        // A member whose last request has failed may have restarted with an empty disk.
        let report = reports.remove(&node_id);
        MemberStatus {
            node_id,
            role: node.role,
            address: node.address.clone(),
            is_voter: true,
            is_up: silence.is_some_and(|silence| silence < replica.timing.lease),
            is_caught_up: is_confirmed
                && report.is_some()
                && matched.is_some_and(|id| id.index + MAX_LAG >= committed_index),
            silence,
            other_build: replica.builds.find_mismatch(&node.address),
            unrestored_logs: report.unwrap_or_default().unrestored_logs,
        }
    };
    replica.config.iter_nodes().map(describe_member).collect()
}
