//! Additions and removals of nodes. Each is safe to repeat, and returns once it is settled.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep, timeout};

use super::MembershipManager;
use crate::config::{ClusterConfig, NodeConfig, VoterPolicy};
use crate::log::{ProposeError, RequestError};
use crate::net::RevocationList;
use crate::raft::lost_removals::replace_forked_log;
use crate::raft::messages::{Generations, Reply, Request};
use crate::raft::types::Payload;
use crate::raft::voter_poll::RECOVERY_GRACE;
use crate::{Generation, NodeId};

impl MembershipManager {
    /// Adds `nodes` as learners. Returns the generation that includes them.
    pub async fn add_nodes(
        &self,
        nodes: BTreeMap<NodeId, NodeConfig>,
    ) -> Result<Generation, RequestError> {
        self.replica.confirm_leadership().await?;
        let conflict = (nodes.iter()).find_map(|(&id, node)| self.describe_conflict(id, node));
        if let Some(conflict) = conflict {
            let message = format!("{conflict}; use the current cluster file");
            return Err(RequestError::Invalid(message));
        }
        self.check_removed_addresses(&nodes)?;
        let change = ChangeMembers::AddNodes(nodes.clone());
        let result = self.replica.raft.change_membership(change, true).await;
        let membership = result.ok().and_then(|response| response.membership);
        // A concurrent request may have taken one of the ids.
        let membership = membership.filter(|membership| {
            (nodes.iter()).all(|(id, node)| membership.get_node(id) == Some(node))
        });
        membership.ok_or(ProposeError::NotLeader)?;
        self.wait_for_settled_generation(|| true).await
    }

    /// Refuses the addresses of removed nodes, which only the cluster file keeps.
    fn check_removed_addresses(
        &self,
        nodes: &BTreeMap<NodeId, NodeConfig>,
    ) -> Result<(), RequestError> {
        let (config, retired_nodes) = (
            ClusterConfig::load(&self.replica.config.path),
            self.list_retired_nodes(),
        );
        for (id, NodeConfig { address, .. }) in
            config.as_ref().unwrap_or(&self.replica.config).iter_nodes()
        {
            if retired_nodes.contains(&id) && nodes.values().any(|node| node.address == *address) {
                return Err(RequestError::Invalid(format!(
                    "the address {address} belonged to node {id}, and cannot be used again"
                )));
            }
        }
        Ok(())
    }

    /// Bars `node` from the cluster for good. Returns the generation that lacks it.
    pub async fn remove_node(&self, node: NodeId) -> Result<Generation, RequestError> {
        self.replica.confirm_leadership().await?;
        let lock = self.removal_lock.lock().await;
        if !self.list_retired_nodes().contains(&node) {
            self.validate_removal(node)?;
            let result = self
                .replica
                .raft
                .client_write(Payload::RetireNode(node))
                .await;
            result.map_err(|_| ProposeError::NotLeader)?;
        }
        drop(lock);
        let is_removed = || self.replica.get_membership().get_node(&node).is_none();
        self.wait_for_settled_generation(is_removed).await
    }

    /// Adds each removed node to `revocations`.
    pub async fn revoke_removed_nodes(self: Arc<Self>, revocations: RevocationList) {
        let (mut retired_nodes, mut metrics) = (
            self.retired_nodes.clone(),
            self.replica.raft.server_metrics(),
        );
        loop {
            (self.list_removed_nodes().into_iter()).for_each(|node| revocations.revoke_node(node));
            tokio::select! {
                Ok(()) = retired_nodes.changed() => {}
                Ok(()) = metrics.changed() => {}
                else => return,
            }
        }
    }

    /// Returns once the log, the cluster file or other nodes show that this node is removed.
    pub(in crate::raft) async fn wait_for_own_removal(&self) -> anyhow::Error {
        let node_id = self.replica.node_id;
        let removed_nodes = self.replica.config.read_removed_nodes().unwrap_or_default();
        if !removed_nodes.contains(&node_id) {
            // A third of the nodes may have missed the restore of a backup from before the removal.
            let nodes =
                (self.replica.config.iter_nodes()).filter(|(id, _)| !removed_nodes.contains(id));
            let peer_count = nodes.count() / 3 + 1;
            tokio::select! {
                () = self.builds.wait_for_refusals(peer_count) => {}
                () = self.wait_for_unanimous_refusal() => {}
                () = self.wait_for_own_retirement() => {}
            }
        }
        anyhow::anyhow!("node {node_id} was removed from the cluster")
    }

    /// Returns if a node refuses this one as removed, and for `RECOVERY_GRACE` only nodes answer that
    /// are refused too. The other nodes of its cluster file may have been removed as well.
    async fn wait_for_unanimous_refusal(&self) {
        self.builds.wait_for_refusals(1).await;
        self.replica.is_refused.store(true, Ordering::Relaxed);
        let refused_at = Instant::now();
        let mut accepted_at = refused_at;
        while accepted_at.elapsed() < RECOVERY_GRACE {
            sleep(self.replica.timing.lease).await;
            if self.has_accepting_peer().await {
                accepted_at = Instant::now();
            }
            if self.replica.leadership.get_contact().heard_at > refused_at {
                return std::future::pending().await;
            }
        }
    }

    /// Whether a node answers that no peer has refused as removed.
    async fn has_accepting_peer(&self) -> bool {
        let peers =
            (self.replica.config.iter_nodes()).filter(|&(id, _)| id != self.replica.node_id);
        let calls = Vec::from_iter(peers.map(|(id, node)| {
            let request = Request::Poll {
                candidate_log: None,
            };
            self.replica.call_directly(id, &node.address, request)
        }));
        let mut replies = join_all(calls).await.into_iter().flatten();
        replies.any(|reply| !matches!(reply, Reply::Position(position) if position.is_refused))
    }

    /// Returns once this node is retired, has no vote, and has lost its connection to the leader.
    async fn wait_for_own_retirement(&self) {
        let mut retired_nodes = self.retired_nodes.clone();
        if (retired_nodes
            .wait_for(|nodes| nodes.contains(&self.replica.node_id))
            .await)
            .is_err()
        {
            return std::future::pending().await;
        }
        while self.replica.has_vote()
            || self.replica.get_position().leader.is_some()
            || self.replica.is_leader()
            || self.has_conflicting_log()
        {
            sleep(self.replica.timing.heartbeat).await;
        }
        if replace_forked_log(&self.replica).await {
            std::future::pending().await
        }
    }

    fn validate_removal(&self, node: NodeId) -> Result<(), RequestError> {
        if self.replica.get_membership().get_node(&node).is_none() {
            let message = format!("the cluster has no node {node}");
            return Err(RequestError::Invalid(message));
        }
        let mut voters = self.list_members();
        let retired_nodes = self.list_retired_nodes();
        voters.retain(|member| member.node_id != node && !retired_nodes.contains(&member.node_id));
        let node_count = voters.len();
        voters.retain(|member| member.is_voter);
        let current_count = voters.iter().filter(|voter| voter.is_current()).count();
        if current_count <= voters.len() / 2 {
            return Err(RequestError::Invalid(format!(
                "without node {node}, only {current_count} of {} voters would be up",
                voters.len()
            )));
        }
        let is_voter = (self.replica.get_membership().voter_ids()).any(|voter| voter == node);
        let policy = self.replica.config.voters;
        if is_voter && policy == VoterPolicy::All && voters.len() / 2 < node_count / 3 {
            return Err(RequestError::Invalid(format!(
                "without node {node}, only {} of {node_count} nodes would vote; start or remove the \
                 nodes that are down first",
                voters.len()
            )));
        }
        Ok(())
    }

    async fn wait_for_settled_generation(
        &self,
        is_changed: impl Fn() -> bool,
    ) -> Result<Generation, RequestError> {
        let mut generations = self.replica.transport.generations.subscribe();
        while self.replica.is_leader() {
            let is_changed = is_changed();
            let Generations {
                stored, settled, ..
            } = self.replica.get_generations();
            if is_changed && settled.includes(&stored) {
                return Ok(stored);
            }
            _ = timeout(self.replica.timing.heartbeat / 4, generations.changed()).await;
        }
        Err(ProposeError::NotLeader.into())
    }

    /// Describes why the cluster cannot have `node` under `node_id`.
    fn describe_conflict(&self, node_id: NodeId, node: &NodeConfig) -> Option<String> {
        if self.list_retired_nodes().contains(&node_id) {
            return Some(format!("node {node_id} was removed from the cluster"));
        }
        let membership = self.replica.get_membership();
        let (id, NodeConfig { role, address }) =
            membership
                .membership()
                .nodes()
                .find(|&(&id, known)| match id == node_id {
                    true => known != node,
                    false => known.address == node.address,
                })?;
        Some(format!("node {id} is the {role} at {address}"))
    }

    pub(in crate::raft) async fn answer_announcement(
        &self,
        node_id: NodeId,
        node: &NodeConfig,
    ) -> Reply {
        if !self.replica.is_leader() {
            return Reply::Done;
        }
        if let Some(conflict) = self.describe_conflict(node_id, node) {
            return Reply::Refused(conflict);
        }
        if self.replica.get_membership().get_node(&node_id).is_none() {
            return Reply::Refused(format!("node {node_id} was not added with `cluster add`"));
        }
        _ = self.replica.raft.trigger().reset_backoff([node_id]).await;
        Reply::Done
    }
}
