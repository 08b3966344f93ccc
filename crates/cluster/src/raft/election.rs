//! What a node does without a leader: a voter campaigns, and any other node looks for one, unless a
//! candidate finds that it has the longest log, or it finds a voter whose log is outdated.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, bail};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::election_timer::ElectionTimer;
use super::membership::Membership;
use super::messages::{Announcement, Position, Reply, Request};
use super::replica::Replica;
use super::term::Term;
use super::types::{Entry, LogId, Vote};
use super::voter_poll::{Decision, RECOVERY_GRACE, VoterPoll, WaitCause};
use crate::NodeId;
use crate::config::{NodeConfig, Role};
use crate::log::Leader;

/// The number of nodes that a node without a vote asks for the leader at a time.
const SAMPLE_SIZE: usize = 3;
/// A node without a vote leaves the election to the voters for this many failure timeouts.
const LEARNER_DELAY_FACTOR: u32 = 4;

pub struct Elections {
    replica: Arc<Replica>,
    campaign_requested: Notify,
    warned_at: Mutex<Option<Instant>>,
}

impl Elections {
    pub fn new(replica: Arc<Replica>) -> Self {
        Self {
            replica,
            campaign_requested: Notify::new(),
            warned_at: Mutex::default(),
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
            let is_requested = tokio::select! {
                biased;
                () = self.campaign_requested.notified() => true,
                () = timer.wait_for_turn() => false,
            };
            if self.replica.get_position().leader.is_none() && !self.replica.is_disk_stalled() {
                let leader = match self.get_candidate_membership(is_requested) {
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
    fn get_candidate_membership(&self, is_requested: bool) -> Option<Membership> {
        let (config, stored) = (&self.replica.config, self.replica.get_membership());
        if stored.log_id().is_some() {
            if self.replica.is_outdated() {
                self.report_wait(WaitCause::OutdatedLog, &[]);
            }
            let is_candidate = self.replica.may_lead() && (is_requested || self.replica.has_vote());
            return is_candidate.then(|| stored.membership().clone());
        }
        let generation = self.replica.get_generations().settled;
        if !generation.fits_node_count(config.nodes.len()) {
            self.report_wait(WaitCause::IncompleteFile, &[]);
            return None;
        }
        let removed_nodes = config.read_removed_nodes().unwrap_or_default();
        let nodes = (config.iter_nodes()).filter(|(id, _)| !removed_nodes.contains(id));
        let nodes: BTreeMap<_, _> = nodes.map(|(id, node)| (id, node.clone())).collect();
        let role = nodes.get(&self.replica.node_id)?.role;
        let has_coordinator = nodes.values().any(|node| node.role == Role::Coordinator);
        if role != Role::Coordinator && (has_coordinator || !config.voters.includes(role)) {
            return None;
        }
        let mut membership = Membership::new(config.voters.select_nodes(&nodes), nodes);
        membership.generation = generation;
        Some(membership)
    }

    /// Logs `cause` once per `RECOVERY_GRACE` without a leader.
    fn report_wait(&self, cause: WaitCause, missing_nodes: &[NodeId]) {
        let mut warned_at = self.warned_at.lock();
        let heard_at = self.replica.leadership.get_contact().heard_at;
        let since = warned_at.map_or(heard_at, |time| time.max(heard_at));
        if since.elapsed() > RECOVERY_GRACE + self.replica.timing.lease {
            *warned_at = Some(Instant::now());
            tracing::warn!(?missing_nodes, "cannot elect a leader: {cause}");
        }
    }

    /// Polls the voters and acts on the result. Returns a leader that one of them hears.
    async fn campaign(&self, membership: Membership) -> Option<Leader> {
        let poll = self.poll_voters(&membership).await?;
        let decision = poll.decide();
        (self.replica.leadership).set_isolated(decision != Decision::Elect && poll.is_isolated());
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
                // Nodes with different views may defer to each other.
                sleep(self.replica.timing.heartbeat).await;
            }
            Decision::Replace(nodes) => {
                let calls = nodes.into_iter().filter_map(|node| {
                    let request = Request::ReplaceLog(poll.positions[&node].incarnation);
                    let address = &membership.get_node(&node)?.address;
                    Some(self.replica.call_directly(node, address, request))
                });
                join_all(Vec::from_iter(calls)).await;
            }
            Decision::Wait(cause) => {
                // The missing nodes can start only once a cluster file lists them.
                if cause == WaitCause::TooFewLogs && poll.is_settled_on_lagging_node() {
                    self.replica.settle_generation(&poll.generation);
                }
                let is_missing = |node: &NodeId| !poll.positions.contains_key(node);
                let missing_nodes = poll.nodes.iter().copied().filter(is_missing);
                self.report_wait(cause, &Vec::from_iter(missing_nodes));
                let leaders = poll
                    .positions
                    .into_values()
                    .filter_map(|voter| voter.leader);
                return leaders.max_by_key(|leader| leader.term);
            }
        }
        None
    }

    async fn poll_voters(&self, membership: &Membership) -> Option<VoterPoll> {
        let own = self.replica.get_position();
        let log = self.replica.read_summary().await?;
        if log.history.get_last_log_id() != own.last_log_id {
            return None;
        }
        let config = &self.replica.config;
        let removed_nodes = config.read_removed_nodes().unwrap_or_default();
        let listed_nodes = (config.iter_nodes()).filter(|(id, _)| !removed_nodes.contains(id));
        let mut poll = VoterPoll {
            candidate: self.replica.node_id,
            voter_sets: membership.get_joint_config().clone(),
            nodes: membership.nodes().map(|(&id, _)| id).collect(),
            listed_node_count: listed_nodes.count(),
            generation: membership.generation.clone(),
            eligible_nodes: self.replica.config.voters.select_nodes(membership.nodes()),
            positions: BTreeMap::from([(self.replica.node_id, own)]),
            has_loading_node: false,
            is_backup: self.replica.is_backup(),
        };
        let nodes = membership
            .nodes()
            .filter(|&(&id, _)| id != self.replica.node_id);
        let message = &(self.replica.transport).create_message(Request::Poll {
            candidate_log: Some(log),
        });
        let ask_voter = async |(&node_id, NodeConfig { address, .. }): (&NodeId, &NodeConfig)| {
            let target = self.replica.transport.create_target(node_id, address);
            let router = &self.replica.transport.router;
            let call_timeout = self.replica.timing.get_failure_timeout();
            (
                node_id,
                router.call(target, message.clone(), call_timeout).await,
            )
        };
        let answers: FuturesUnordered<_> = nodes.map(ask_voter).collect();
        let mut answers = answers.ready_chunks(poll.nodes.len());
        while let Some(chunk) = answers.next().await {
            for (node_id, reply) in chunk {
                match reply {
                    Some(Reply::Position(position)) => poll.insert_position(node_id, position),
                    Some(Reply::Loading) => poll.has_loading_node = true,
                    _ => {}
                }
            }
            if poll.can_elect() {
                break;
            }
        }
        Some(poll)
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
        if own.last_log_id.is_none() {
            if !self.store_first_entry(membership, max_term).await {
                return;
            }
        } else if own.term.get_counter() < max_term.get_counter() {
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
            let voters = (poll.list_supporters().into_iter()).filter(|&node| poll.is_voter(node));
            let incarnations = voters.map(|node| (node, poll.positions[&node].incarnation));
            issuer.issue(incarnations, own.last_log_id);
        }
        (self.replica.is_restore_pending).fetch_or(poll.is_restore(), Ordering::Relaxed);
        _ = self.replica.raft.trigger().elect(false).await;
        self.wait_for_election(max_term.get_counter()).await;
    }

    /// Stores `membership` under a unique log id, and returns whether the log was still empty.
    /// openraft's `initialize` gives every formation the same log id, and refuses a node that has voted.
    async fn store_first_entry(&self, membership: Membership, max_term: Term) -> bool {
        let Replica { raft, node_id, .. } = &*self.replica;
        let first_term = Term::create_unique(0);
        let vote = Vote::new_committed(first_term.max(max_term), NodeId::MAX);
        // From here on, only a leader that outranks `vote` can append entries.
        self.replica.abandon_term(vote.leader_id.term).await;
        let is_empty = raft.with_raft_state(move |state| {
            state.vote_ref().leader_id == vote.leader_id && state.log_ids.last().is_none()
        });
        if !is_empty.await.unwrap_or(false) {
            return false;
        }
        let request = AppendEntriesRequest {
            vote,
            prev_log_id: None,
            entries: vec![Entry {
                log_id: LogId::new(Vote::new(first_term, *node_id).leader_id, 0),
                payload: EntryPayload::Membership(membership),
            }],
            leader_commit: None,
        };
        let is_stored = matches!(raft.append_entries(request).await, Ok(Ok(_)));
        // The metrics are current once openraft has handled one more request.
        _ = raft.with_raft_state(|_| ()).await;
        self.replica.publish_stored_generation();
        is_stored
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
                candidate_log: None,
            };
            let call = self.replica.call_directly(node_id, &node.address, request);
            (node.role, call.await)
        };
        let mut answers: FuturesUnordered<_> = sample.into_iter().map(ask_node).collect();
        let own = self.replica.get_position();
        let mut has_outdated_voter = false;
        while let Some((role, answer)) = answers.next().await {
            if let Some(Reply::Position(Position {
                leader,
                generations,
                ..
            })) = answer
            {
                let is_outdated = generations.is_outdated_by(&own.generations);
                if leader.is_some() {
                    if is_outdated {
                        self.report_wait(WaitCause::OutdatedLeader, &[]);
                    }
                    return leader;
                }
                has_outdated_voter |= is_outdated && self.replica.config.voters.includes(role);
            }
        }
        // A voter with an outdated log never polls, so it would never ask this node to campaign.
        let delay = LEARNER_DELAY_FACTOR * self.replica.timing.get_failure_timeout();
        if has_outdated_voter && own.may_lead && own.leaderless_time > delay {
            self.request_campaign();
        }
        None
    }

    async fn announce(&self, leader: &Leader) -> Result<()> {
        let stored = self.replica.get_membership();
        let node_ids = 0..stored.membership().generation.get_node_count() as NodeId;
        let request = Request::Announce(Announcement {
            node_id: self.replica.node_id,
            node: self.replica.get_own_node().clone(),
            history: (self.replica.read_summary().await)
                .unwrap_or_default()
                .history,
            removed_nodes: node_ids
                .filter(|id| stored.get_node(id).is_none())
                .collect(),
        });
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
