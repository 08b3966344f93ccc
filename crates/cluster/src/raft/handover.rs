//! Passes the leadership from a worker to a coordinator, which has its core to itself.

use std::time::Duration;

use tokio::time::sleep;

use super::Member;
use crate::NodeId;
use crate::config::Role;

/// A worker leads for at least this long before each attempt.
const HANDOVER_DELAY: Duration = Duration::from_secs(5);

impl Member {
    /// Hands over when the oldest run ends, so that an unreliable coordinator disturbs a run at most once.
    pub(super) async fn hand_over_leadership(&self) -> anyhow::Error {
        let mut leader = self.watch_leader();
        loop {
            let is_worker = self.get_own_node().role == Role::Worker;
            _ = (leader.wait_for(|leader| is_worker && self.is_self(leader))).await;
            sleep(HANDOVER_DELAY).await;
            while self.is_leader() && self.find_successor().is_none() {
                sleep(self.timing.heartbeat).await;
            }
            let mut states = self.watch_state();
            let active_run = states.borrow().queue.front().map(|run| run.id);
            if let Some(run) = active_run {
                _ = states.wait_for(|state| state.get_run(run).is_none()).await;
            }
            if let Some(successor) = self.find_successor() {
                _ = self.raft.trigger().transfer_leader(successor).await;
            }
        }
    }

    /// Returns `None` unless this node leads.
    fn find_successor(&self) -> Option<NodeId> {
        let successor = self.list_members().into_iter().find(|member| {
            member.role == Role::Coordinator && member.is_voter && member.is_current()
        });
        successor.map(|member| member.node_id)
    }
}
