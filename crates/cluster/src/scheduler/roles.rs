//! The roles of the current members of the cluster.

use std::collections::BTreeSet;

use crate::NodeId;
use crate::config::Role;
use crate::raft::LogMember;

/// Returns the workers and the coordinators. A node's cluster file lacks the nodes that were added later.
pub(crate) fn list_nodes_by_role(log: &LogMember) -> (BTreeSet<NodeId>, BTreeSet<NodeId>) {
    let (members, retired_nodes) = (
        log.membership.list_members(),
        log.membership.list_retired_nodes(),
    );
    let list_nodes = |role| {
        let members = members.iter().filter(|member| member.role == role);
        &BTreeSet::from_iter(members.map(|member| member.node_id)) - &retired_nodes
    };
    (list_nodes(Role::Worker), list_nodes(Role::Coordinator))
}

/// Whether a failed third of the members can hold every worker, so that coordinators are fallback workers.
pub(crate) fn can_lose_every_worker(worker_count: usize, coordinator_count: usize) -> bool {
    2 * worker_count <= coordinator_count
}
