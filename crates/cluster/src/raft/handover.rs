//! Passes the leadership from a worker to a coordinator, which has its core to itself.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use super::membership_manager::MembershipManager;
use super::replica::Replica;
use crate::NodeId;
use crate::config::Role;
use crate::log::LogState;

/// A worker leads for at least this long before each attempt.
const HANDOVER_DELAY: Duration = Duration::from_secs(5);

/// Hands over when the oldest run ends, so that an unreliable coordinator disturbs a run at most once.
pub async fn hand_over_leadership(
    replica: &Replica,
    membership: &MembershipManager,
    mut states: watch::Receiver<Arc<LogState>>,
) -> anyhow::Error {
    let mut leader = replica.watch_leader();
    loop {
        let is_worker = replica.get_own_node().role == Role::Worker;
        _ = (leader.wait_for(|leader| is_worker && replica.is_self(leader))).await;
        sleep(HANDOVER_DELAY).await;
        while replica.is_leader() && find_successor(membership).is_none() {
            sleep(replica.timing.heartbeat).await;
        }
        let active_run = states.borrow().queue.front().map(|run| run.id);
        if let Some(run) = active_run {
            _ = states.wait_for(|state| state.get_run(run).is_none()).await;
        }
        if let Some(successor) = find_successor(membership) {
            _ = replica.raft.trigger().transfer_leader(successor).await;
        }
    }
}

/// Returns `None` unless this node leads.
fn find_successor(membership: &MembershipManager) -> Option<NodeId> {
    let successor = membership
        .list_members()
        .into_iter()
        .find(|member| member.role == Role::Coordinator && member.is_voter && member.is_current());
    successor.map(|member| member.node_id)
}
