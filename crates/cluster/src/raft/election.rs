//! What a node does without a leader: a voter campaigns, and any other node looks for one.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::election_timer::ElectionTimer;
use super::membership::Membership;
use super::messages::{Position, Reply, Request};
use super::replica::Replica;
use super::voter_poll::{Decision, VoterPoll};
use crate::NodeId;
use crate::config::{NodeConfig, Role};
use crate::log::Leader;

/// The number of nodes that a node without a vote asks for the leader at a time.
const SAMPLE_SIZE: usize = 3;

pub struct Elections {
    replica: Arc<Replica>,
    campaign_requested: Notify,
}

impl Elections {
    pub fn new(replica: Arc<Replica>) -> Self {
        Self {
            replica,
            campaign_requested: Notify::new(),
        }
    }

    /// Makes this node campaign without waiting for its timer, unless it hears a leader.
    pub fn request_campaign(&self) {
        self.campaign_requested.notify_one();
    }

    /// Looks for a leader or campaigns whenever none is heard. Returns if this node must stop.
    pub async fn run_elections(&self) -> anyhow::Error {
        let mut timer = ElectionTimer::new(&self.replica);
        loop {
            tokio::select! {
                biased;
                () = timer.wait_for_turn() => {}
                () = self.campaign_requested.notified() => {}
            }
            if self.replica.get_position().leader.is_none() {
                let leader = match self.get_candidate_membership() {
                    Some(membership) => self.campaign(membership).await,
                    None => self.sample_leader().await,
                };
                if let Some(leader) = leader
                    && let Err(error) = self.announce(&leader).await
                {
                    return error;
                }
            }
            timer.record_attempt();
        }
    }

    /// Returns the membership for a campaign, if this node may be a candidate.
    fn get_candidate_membership(&self) -> Option<Membership> {
        let generations = self.replica.get_generations();
        if generations.is_outdated_by(&generations) {
            tracing::info!(?generations, "the log is outdated; waiting for a leader");
            return None;
        }
        let metrics = self.replica.raft.server_metrics().borrow_watched().clone();
        let stored = &metrics.membership_config;
        let mut voters =
            (stored.voter_ids()).chain(metrics.committed_membership_config.voter_ids());
        if stored.log_id().is_some() {
            let is_voter = voters.any(|node| node == self.replica.node_id);
            return is_voter.then(|| stored.membership().clone());
        }
        let nodes = self.replica.config.iter_nodes();
        let nodes: BTreeMap<_, _> = nodes.map(|(id, node)| (id, node.clone())).collect();
        let voters = self.replica.config.voters.select_nodes(&nodes);
        (self.replica.get_own_node().role == Role::Coordinator)
            .then(|| Membership::new(voters, nodes))
    }

    /// Polls the voters and acts on the result. Returns a leader that one of them hears.
    async fn campaign(&self, membership: Membership) -> Option<Leader> {
        let poll = self.poll_voters(&membership).await;
        let decision = poll.decide();
        tracing::info!(
            ?decision,
            answer_count = poll.positions.len(),
            voter_count = membership.voter_ids().count(),
            "polled the voters"
        );
        match decision {
            Decision::Elect => self.start_election(&poll, membership, false).await,
            Decision::Recover => self.start_election(&poll, membership, true).await,
            Decision::Defer(node_id) => {
                let address = &membership.get_node(&node_id)?.address;
                self.replica
                    .call_directly(node_id, address, Request::Campaign)
                    .await;
            }
            Decision::Wait => {
                let leaders = poll
                    .positions
                    .into_values()
                    .filter_map(|voter| voter.leader);
                return leaders.max_by_key(|leader| leader.term);
            }
        }
        None
    }

    async fn poll_voters(&self, membership: &Membership) -> VoterPoll {
        let mut poll = VoterPoll {
            candidate: self.replica.node_id,
            voter_sets: membership.get_joint_config().clone(),
            node_count: membership.nodes().count(),
            eligible_nodes: self.replica.config.voters.select_nodes(membership.nodes()),
            positions: BTreeMap::from([(self.replica.node_id, self.replica.get_position())]),
        };
        if poll.positions[&self.replica.node_id].last_log_id.is_none() {
            // The voters may all be wiped while learners hold the log.
            (poll.voter_sets).push(membership.nodes().map(|(&id, _)| id).collect());
        }
        let nodes = membership
            .nodes()
            .filter(|&(&id, _)| id != self.replica.node_id);
        let message =
            &(self.replica.transport).create_message(Request::Poll { is_candidate: true });
        let ask_voter = async |(&node_id, NodeConfig { address, .. }): (&NodeId, &NodeConfig)| {
            let target = self.replica.transport.create_target(node_id, address);
            let router = &self.replica.transport.router;
            match (router.call(
                target,
                message.clone(),
                self.replica.timing.get_failure_timeout(),
            ))
            .await
            {
                Some(Reply::Position(position)) => Some((node_id, position)),
                _ => None,
            }
        };
        let answers: FuturesUnordered<_> = nodes.map(ask_voter).collect();
        let mut answers = answers.ready_chunks(poll.node_count);
        while let Some(chunk) = answers.next().await {
            poll.positions.extend(chunk.into_iter().flatten());
            if poll.can_elect() {
                break;
            }
        }
        poll
    }

    async fn start_election(&self, poll: &VoterPoll, membership: Membership, admits_voters: bool) {
        let own = &poll.positions[&self.replica.node_id];
        let max_term = poll.positions.values().map(|voter| voter.term).max();
        let max_term = max_term.unwrap_or_default();
        let current = self.replica.get_position();
        if (current.term, current.last_log_id) != (own.term, own.last_log_id)
            || current.leader.is_some()
        {
            return;
        }
        if own.last_log_id.is_some() && own.term < max_term {
            // A voter with an old disk has forgotten terms that only the others remember.
            self.replica.abandon_term(max_term).await;
            let term = self
                .replica
                .raft
                .with_raft_state(|state| state.vote_ref().leader_id.term);
            if !term.await.is_ok_and(|term| term >= max_term) {
                return;
            }
        }
        self.replica.leadership.record_vote();
        let issuer = &self.replica.transport.issuer;
        issuer.revoke_all();
        if admits_voters {
            let voters = poll.iter_voters();
            let incarnations = voters.map(|(&node, voter)| (node, voter.incarnation));
            issuer.issue(incarnations, own.last_log_id);
        }
        if own.last_log_id.is_some() {
            _ = self.replica.raft.trigger().elect(false).await;
        } else if let Err(error) = self.replica.raft.initialize(membership).await {
            tracing::warn!(%error, "cannot form the cluster");
            return;
        }
        self.wait_for_election(max_term).await;
    }

    /// Waits for the end of this node's election.
    async fn wait_for_election(&self, last_term: u64) {
        let is_new = |leader: &Option<Leader>| {
            leader
                .as_ref()
                .is_some_and(|leader| leader.term > last_term)
        };
        let mut leader = self.replica.leadership.leader.subscribe();
        _ = timeout(
            self.replica.timing.get_failure_timeout(),
            leader.wait_for(is_new),
        )
        .await;
    }

    /// Asks a few nodes for the leader.
    async fn sample_leader(&self) -> Option<Leader> {
        let others =
            || (self.replica.config.iter_nodes()).filter(|&(id, _)| id != self.replica.node_id);
        let coordinators = others().filter(|(_, node)| node.role == Role::Coordinator);
        let mut sample = fastrand::choose_multiple(others(), SAMPLE_SIZE - 1);
        sample.extend(fastrand::choose_multiple(coordinators, 1));
        let ask_node = async |(node_id, node): (NodeId, &NodeConfig)| {
            let request = Request::Poll {
                is_candidate: false,
            };
            self.replica
                .call_directly(node_id, &node.address, request)
                .await
        };
        let mut answers: FuturesUnordered<_> = sample.into_iter().map(ask_node).collect();
        while let Some(answer) = answers.next().await {
            if let Some(Reply::Position(Position { leader, .. })) = answer
                && leader.is_some()
            {
                return leader;
            }
        }
        None
    }

    async fn announce(&self, leader: &Leader) -> Result<()> {
        let request = Request::Announce(self.replica.node_id, self.replica.get_own_node().clone());
        match (self
            .replica
            .call_directly(leader.node_id, &leader.address, request))
        .await
        {
            Some(Reply::Refused(reason)) => bail!("the leader refused this node: {reason}"),
            _ => Ok(()),
        }
    }
}
