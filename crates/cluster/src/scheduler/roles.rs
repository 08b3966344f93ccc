//! The roles of the members of the cluster.

use std::collections::BTreeSet;

use crate::NodeId;
use crate::config::Role;
use crate::raft::LogMember;

/// Returns the workers and the coordinators.
pub(crate) fn list_nodes_by_role(log: &LogMember) -> (BTreeSet<NodeId>, BTreeSet<NodeId>) {
    let list_nodes = |role| {
        let nodes = log.get_cluster_config().iter_nodes();
        nodes
            .filter(|(_, node)| node.role == role)
            .map(|(id, _)| id)
            .collect()
    };
    (list_nodes(Role::Worker), list_nodes(Role::Coordinator))
}

/// Whether a failed third of the members can hold every worker, so that coordinators are fallback workers.
pub(crate) fn can_lose_every_worker(worker_count: usize, coordinator_count: usize) -> bool {
    2 * worker_count <= coordinator_count
}
