//! The leader's duties towards the members: generations and the voter set.

mod node_changes;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::messages::Generations;
use super::replica::Replica;
use crate::NodeId;
use crate::api::MemberStatus;
use crate::config::{NodeConfig, VoterPolicy};
use crate::net::BuildCheck;

/// A voter that is silent for this long becomes a learner, if enough voters remain.
const DEMOTION_TIMEOUT: Duration = Duration::from_secs(60);
/// A member that lacks more entries than this is not caught up.
const MAX_LAG: u64 = 2;

pub struct MembershipManager {
    replica: Arc<Replica>,
    builds: Arc<BuildCheck>,
    pub(super) retired_nodes: watch::Receiver<BTreeSet<NodeId>>,
    /// The nodes that the log or the cluster file had removed when this process started.
    initially_removed_nodes: BTreeSet<NodeId>,
    /// Held from the validation of a removal until it is applied.
    removal_lock: tokio::sync::Mutex<()>,
}

impl MembershipManager {
    pub(super) fn new(
        replica: Arc<Replica>,
        builds: Arc<BuildCheck>,
        retired_nodes: watch::Receiver<BTreeSet<NodeId>>,
        mut unapplied_retirements: BTreeSet<NodeId>,
    ) -> Self {
        // A node leaves the membership only after its retirement is committed.
        let membership = replica.get_membership();
        // A log that was formed again lacks the earlier retirements.
        unapplied_retirements.extend(replica.config.read_removed_nodes().unwrap_or_default());
        unapplied_retirements.retain(|node| membership.get_node(node).is_none());
        Self {
            replica,
            builds,
            retired_nodes,
            initially_removed_nodes: unapplied_retirements,
            removal_lock: Default::default(),
        }
    }

    pub fn list_retired_nodes(&self) -> BTreeSet<NodeId> {
        &*self.retired_nodes.borrow() | &self.initially_removed_nodes
    }

    /// Returns the retired nodes that have left the membership. Until then, the change of the voters
    /// may need their votes.
    pub fn list_removed_nodes(&self) -> BTreeSet<NodeId> {
        if self.has_conflicting_log() {
            return BTreeSet::new();
        }
        let (mut nodes, membership) = (self.list_retired_nodes(), self.replica.get_membership());
        nodes.retain(|node| membership.get_node(node).is_none());
        nodes
    }

    /// Whether the log's generation conflicts with that of the cluster file. Its removals then belong to a
    /// lost history, and only those of the file hold, which the node has revoked at its start.
    fn has_conflicting_log(&self) -> bool {
        let generations = self.replica.get_generations();
        generations.stored.conflicts_with(&generations.settled)
    }

    /// Returns the members as the leader sees them.
    pub fn list_members(&self) -> Vec<MemberStatus> {
        let metrics = self.replica.raft.metrics().borrow_watched().clone();
        let voters: BTreeSet<NodeId> = metrics.membership_config.voter_ids().collect();
        let acknowledged_at = metrics.heartbeat.unwrap_or_default();
        let matched = metrics.replication.unwrap_or_default();
        let committed_index = metrics.local_committed.map_or(0, |log_id| log_id.index);
        let describe_member = |(&node_id, node): (&NodeId, &NodeConfig)| {
            let silence = match acknowledged_at.get(&node_id) {
                _ if node_id == self.replica.node_id => Some(Duration::ZERO),
                Some(Some(time)) => Some(openraft::Instant::elapsed(&**time)),
                _ => None,
            };
            let matched = matched.get(&node_id).copied().flatten();
            let admission = self.replica.transport.issuer.get_admission(node_id);
            let is_confirmed = matched >= admission.and_then(|admission| admission.catch_up_log_id);
            MemberStatus {
                node_id,
                role: node.role,
                address: node.address.clone(),
                is_voter: voters.contains(&node_id),
                is_up: silence.is_some_and(|silence| silence < self.replica.timing.lease),
                is_caught_up: is_confirmed
                    && matched.is_some_and(|id| id.index + MAX_LAG >= committed_index),
                silence,
                other_build: self.builds.find_mismatch(&node.address),
            }
        };
        let nodes = metrics.membership_config.membership().nodes();
        nodes.map(describe_member).collect()
    }

    /// Keeps the membership current while this node leads.
    pub(super) async fn maintain_membership(&self) -> anyhow::Error {
        let mut leader = self.replica.leadership.leader.subscribe();
        loop {
            _ = leader.wait_for(|leader| self.replica.is_self(leader)).await;
            let elected_at = Instant::now();
            let mut settled_at = elected_at;
            while self.replica.is_leader() {
                let (members, tenure) = (self.list_members(), elected_at.elapsed());
                let Generations {
                    stored, settled, ..
                } = self.replica.get_generations();
                if !settled.includes(&stored) {
                    self.settle_stored_generation(&members, settled_at.elapsed());
                } else {
                    settled_at = Instant::now();
                    if let Some(change) = self.plan_change(&members, tenure) {
                        let result = self.replica.raft.change_membership(change, true).await;
                        tracing::info!(error = ?result.err(), "changed the membership");
                    }
                }
                sleep(self.replica.timing.heartbeat).await;
            }
        }
    }

    /// Settles the generation once every member has stored it, except those that are down or slow.
    fn settle_stored_generation(&self, members: &[MemberStatus], unsettled_time: Duration) {
        let metrics = self.replica.raft.metrics().borrow_watched().clone();
        let membership = metrics.membership_config;
        let matched = metrics.replication.unwrap_or_default();
        let is_awaited = |member: &MemberStatus| {
            matched.get(&member.node_id) < Some(membership.log_id())
                && member.silence.unwrap_or_default().max(unsettled_time)
                    < self.replica.timing.lease
        };
        if metrics.local_committed >= *membership.log_id() && !members.iter().any(is_awaited) {
            self.replica
                .settle_generation(&membership.membership().generation);
        }
    }

    fn plan_change(
        &self,
        members: &[MemberStatus],
        tenure: Duration,
    ) -> Option<ChangeMembers<NodeId, NodeConfig>> {
        let retired_nodes = self.list_retired_nodes();
        let (retired, kept): (Vec<_>, Vec<_>) =
            (members.iter()).partition(|member| retired_nodes.contains(&member.node_id));
        let voters = select_voters(&kept, self.replica.config.voters, tenure);
        if *self
            .replica
            .get_membership()
            .membership()
            .get_joint_config()
            != [voters.clone()]
        {
            // A voter may have failed since a removal was validated.
            let is_up = |member: &&MemberStatus| member.is_up && voters.contains(&member.node_id);
            let has_quorum = members.iter().filter(is_up).count() > voters.len() / 2;
            return has_quorum.then_some(ChangeMembers::ReplaceAllVoters(voters));
        }
        let retired: BTreeSet<_> = retired.iter().map(|member| member.node_id).collect();
        (!retired.is_empty()).then_some(ChangeMembers::RemoveNodes(retired))
    }
}

/// Returns the members that should vote.
///
/// A dead voter lowers the number of further failures that the log survives, so it is demoted. But
/// a third of all members may fail at any time, so more than two thirds of them keep voting.
fn select_voters(
    members: &[&MemberStatus],
    policy: VoterPolicy,
    tenure: Duration,
) -> BTreeSet<NodeId> {
    let eligible = || members.iter().filter(|member| policy.includes(member.role));
    let min_voter_count = match policy {
        VoterPolicy::All => 2 * members.len() / 3 + 1,
        VoterPolicy::Coordinators => usize::MAX,
    };
    let (dead, alive): (Vec<&&MemberStatus>, Vec<_>) = eligible()
        .filter(|member| member.is_voter || member.is_current())
        .partition(|member| member.silence.unwrap_or(tenure) >= DEMOTION_TIMEOUT);
    let dead = dead
        .iter()
        .take(min_voter_count.saturating_sub(alive.len()));
    alive
        .iter()
        .chain(dead)
        .map(|member| member.node_id)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Role;

    /// Selects among workers, each of which is `(is_voter, is_up)`.
    fn select_workers(workers: &[(bool, bool)]) -> Vec<NodeId> {
        let members: Vec<_> = (0..)
            .zip(workers)
            .map(|(node_id, &(is_voter, is_up))| MemberStatus {
                node_id,
                role: Role::Worker,
                address: String::new(),
                is_voter,
                is_up,
                is_caught_up: is_up,
                silence: is_up.then_some(Duration::ZERO),
                other_build: None,
            })
            .collect();
        let members: Vec<_> = members.iter().collect();
        Vec::from_iter(select_voters(&members, VoterPolicy::All, DEMOTION_TIMEOUT))
    }

    #[test]
    fn promotes_only_learners_that_are_caught_up() {
        let workers = [(true, true), (false, true), (false, false)];
        assert_eq!(select_workers(&workers), [0, 1]);
    }

    #[test]
    fn demotes_dead_voters_down_to_two_thirds_plus_one() {
        let mut workers = [(true, true); 9];
        workers[8].1 = false;
        assert_eq!(select_workers(&workers), [0, 1, 2, 3, 4, 5, 6, 7]);
        workers[5..].fill((true, false));
        assert_eq!(select_workers(&workers), [0, 1, 2, 3, 4, 5, 6]);
    }

    #[test]
    fn more_than_two_thirds_of_any_number_of_nodes_keep_voting() {
        for node_count in 1..20 {
            let voter_count = select_workers(&vec![(true, false); node_count]).len();
            assert!(
                3 * voter_count > 2 * node_count,
                "{voter_count} of {node_count}"
            );
        }
    }
}
