//! This node's openraft instance, with the state that all components of a member share.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::VoteRequest;
use openraft::{LogIdOptionExt, ReadPolicy, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::admission::{Gate, Issuer};
use super::backup::has_marker;
use super::disk::Disk;
use super::generation::OutdatedLog;
use super::history::LogSummary;
use super::leadership::Leadership;
use super::link::{Connector, Links};
use super::log_store::LogStore;
use super::lost_removals::read_listed_removals;
use super::messages::{Generations, Position, Reply, Request};
use super::router::Router;
use super::state_machine::{Raft, StateMachine};
use super::term::Term;
use super::timing::Timing;
use super::transport::Transport;
use super::types::{LogId, Payload, StoredMembership, Vote};
use crate::config::{ClusterConfig, NodeConfig};
use crate::log::{Command, Leader, ProposeError};
use crate::{Generation, NodeId, RunId};

/// A disk that completes no task in this many failure timeouts has stalled.
const DISK_STALL_FACTOR: u32 = 4;
/// A leader with a slow disk steps down for followers that are this many times as fast.
const SLOW_DISK_FACTOR: u32 = 4;

fn create_raft_config(timing: &Timing, node_count: usize) -> Result<openraft::Config> {
    let lease_ms = timing.lease.as_millis() as u64;
    let config = openraft::Config {
        heartbeat_interval: timing.heartbeat.as_millis() as u64,
        heartbeat_min_interval: Some(timing.heartbeat.as_millis() as u64 / 2),
        election_timeout_min: lease_ms - 1,
        election_timeout_max: lease_ms,
        // The `election` module starts every election.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // The `admission` module makes a reverted log safe.
        allow_log_reversion: Some(true),
        backoff: Some("50ms 100ms ...2s".to_owned()),
        // The `compaction` module takes snapshots and purges entries.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX / 2,
        max_payload_entries: 512,
        // Each batch is a message to every node, so a large cluster collects commands for longer.
        api_batch_linger_ms: Some((node_count as u64 / 16).min(5)),
        ..Default::default()
    };
    Ok(config.validate()?)
}

pub struct Replica {
    pub node_id: NodeId,
    pub config: ClusterConfig,
    pub timing: Arc<Timing>,
    pub raft: Raft,
    pub disk: Disk,
    pub transport: Arc<Transport>,
    pub gate: Gate,
    pub leadership: Leadership,
    /// Once this is set, the member answers no request and stops.
    pub replacement_cause: watch::Sender<Option<OutdatedLog>>,
    /// This process started on a log without a marker file. See the `backup` module.
    is_restored: bool,
    /// [`Position::reverted_member_count`] when this process started.
    reverted_member_count: usize,
    /// This node has started an election from a backup, and the log does not record that restore yet.
    pub is_restore_pending: AtomicBool,
    /// A peer has refused this node's credential as that of a removed node.
    pub is_refused: AtomicBool,
    /// The workers that have a session with this node's scheduler, while it leads.
    pub connected_workers: Mutex<Vec<NodeId>>,
    /// The last term whose leader a client could not reach, and the time of its last report.
    pub leadership_request: Mutex<Option<(Term, Instant)>>,
    /// When the last successful confirmation of this node's leadership began.
    confirmed_at: tokio::sync::Mutex<Option<Instant>>,
}

impl Replica {
    /// Starts openraft on the log in `disk`. `config` must list `node_id`.
    pub async fn start(
        node_id: NodeId,
        config: ClusterConfig,
        disk: Disk,
        network: Arc<dyn Connector>,
        state_machine: StateMachine,
    ) -> Result<Self> {
        let host = config.nodes[node_id as usize].get_host();
        let local_nodes = config.nodes.iter().filter(|node| node.get_host() == host);
        let nodes_per_core = local_nodes.count() / fleetcheck_job::get_default_thread_count();
        let timing = Arc::new(Timing::new(config.nodes.len(), nodes_per_core));
        let transport = Arc::new(Transport {
            own_address: config.nodes[node_id as usize].address.clone(),
            router: Router::start(Links::new(network)),
            issuer: Issuer::default(),
            generations: watch::Sender::new(Generations {
                settled: config.generation.clone(),
                ..Generations::default()
            }),
            low_disk_nodes: Mutex::default(),
            append_times: Mutex::default(),
            failed_appends: Mutex::default(),
            leadership_requests: Mutex::default(),
            resigned_vote: Mutex::default(),
            disk: disk.clone(),
            timing: timing.clone(),
        });
        transport.router.set_node_count(config.nodes.len());
        let raft = Raft::new(
            node_id,
            Arc::new(create_raft_config(&timing, config.nodes.len())?),
            transport.clone(),
            LogStore::new(disk.clone()),
            state_machine,
        )
        .await?;
        // The metrics describe the stored log only once openraft's task has handled a request.
        raft.with_raft_state(|_| ()).await?;
        _ = disk.history.raft.set(raft.clone());
        let has_log = raft.data_metrics().borrow_watched().last_log.is_some();
        let removed_nodes = config.read_removed_nodes().unwrap_or_default();
        let is_file_reverted = !read_listed_removals(&disk.store)?.is_subset(&removed_nodes);
        Ok(Self {
            is_restored: has_log && !has_marker(&disk.store)?,
            reverted_member_count: match is_file_reverted {
                true => config.nodes.len().saturating_sub(removed_nodes.len()),
                false => 0,
            },
            node_id,
            config,
            raft,
            disk,
            transport,
            gate: Gate::new(),
            is_restore_pending: false.into(),
            is_refused: false.into(),
            connected_workers: Mutex::default(),
            leadership_request: Mutex::default(),
            replacement_cause: watch::Sender::default(),
            confirmed_at: None.into(),
            leadership: Leadership::new(timing.lease),
            timing,
        })
    }

    pub fn watch_leader(&self) -> watch::Receiver<Option<Leader>> {
        self.leadership.leader.subscribe()
    }

    pub fn is_leader(&self) -> bool {
        self.is_self(&self.leadership.leader.borrow())
    }

    pub async fn confirm_leadership(&self) -> Result<(), ProposeError> {
        // Each confirmation is a message to every voter, so concurrent calls share one.
        let called_at = Instant::now();
        let mut confirmed_at = self.confirmed_at.lock().await;
        if *confirmed_at > Some(called_at) {
            return Ok(());
        }
        let started_at = Instant::now();
        let result = self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
        result.map_err(|_| ProposeError::NotLeader)?;
        *confirmed_at = Some(started_at);
        Ok(())
    }

    pub async fn propose_command(&self, command: Command) -> Result<RunId, ProposeError> {
        let mut leader = self.watch_leader();
        tokio::select! {
            biased;
            _ = leader.wait_for(|leader| !self.is_self(leader)) => Err(ProposeError::NotLeader),
            result = self.raft.client_write(Payload::Run(command)) => {
                let response = result.ok().and_then(|response| response.data);
                Ok(response.ok_or(ProposeError::NotLeader)??)
            }
        }
    }

    pub fn find_disk_shortage(&self) -> Option<Vec<NodeId>> {
        let mut nodes = self.transport.low_disk_nodes.lock().clone();
        nodes.remove(&self.node_id);
        nodes.extend(self.disk.store.is_disk_low().then_some(self.node_id));
        let voters = BTreeSet::from_iter(self.get_membership().voter_ids());
        let nodes = Vec::from_iter(&nodes & &voters);
        (3 * nodes.len() >= voters.len()).then_some(nodes)
    }

    pub fn get_term(&self) -> Term {
        self.raft.metrics().borrow_watched().current_term
    }

    pub fn is_self(&self, leader: &Option<Leader>) -> bool {
        (leader.as_ref()).is_some_and(|leader| leader.node_id == self.node_id)
    }

    pub fn get_own_node(&self) -> &NodeConfig {
        &self.config.nodes[self.node_id as usize]
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.raft.data_metrics().borrow_watched().last_log
    }

    pub fn get_membership(&self) -> Arc<StoredMembership> {
        let metrics = self.raft.server_metrics();
        metrics.borrow_watched().membership_config.clone()
    }

    pub fn is_confirmed(&self) -> bool {
        self.gate.is_confirmed(self.get_last_log_id())
    }

    pub async fn read_summary(&self) -> Option<LogSummary> {
        self.disk.history.read_summary().await
    }

    /// Whether the log lacks a settled generation.
    pub fn is_outdated(&self) -> bool {
        let generations = self.get_generations();
        generations.is_outdated_by(&generations)
    }

    pub fn is_disk_stalled(&self) -> bool {
        self.disk.get_task_time() > DISK_STALL_FACTOR * self.timing.get_failure_timeout()
    }

    /// Whether this leader's disk is slow, and a majority of the voters stores entries much faster.
    pub fn is_disk_slower_than_quorum(&self) -> bool {
        let own_time = self.disk.get_append_time();
        if own_time <= self.timing.get_failure_timeout() {
            return false;
        }
        let membership = self.get_membership();
        let times = self.transport.append_times.lock();
        let is_faster = |node: &&NodeId| {
            times
                .get(node)
                .is_some_and(|&time| SLOW_DISK_FACTOR * time < own_time)
        };
        (membership.membership().get_joint_config().iter())
            .all(|voters| voters.iter().filter(is_faster).count() > voters.len() / 2)
    }

    /// Whether the log is a restored backup whose restore is not committed, and that follows no leader yet.
    pub fn is_backup(&self) -> bool {
        self.is_restored && !self.gate.is_admitted()
            || self.is_restore_pending.load(Ordering::Relaxed)
    }

    /// Stops the member, so that its log is renamed and replaced by an empty one.
    pub fn replace_log(&self, cause: OutdatedLog) {
        (self.replacement_cause).send_modify(|current| _ = current.get_or_insert(cause));
    }

    /// Whether this node votes in the last membership of its log, or in the last committed one.
    pub fn has_vote(&self) -> bool {
        let metrics = self.raft.server_metrics().borrow_watched().clone();
        let committed_voters = metrics.committed_membership_config.voter_ids();
        let mut voters = (metrics.membership_config.voter_ids()).chain(committed_voters);
        voters.any(|node| node == self.node_id)
    }

    pub fn may_lead(&self) -> bool {
        let is_member = self.get_membership().get_node(&self.node_id).is_some();
        (is_member || self.has_vote()) && !self.is_outdated()
    }

    /// Returns [`Position::reverted_member_count`]. The file is current once it has a later generation.
    pub fn get_reverted_member_count(&self) -> usize {
        let Generations {
            stored, settled, ..
        } = self.get_generations();
        match settled == self.config.generation && !settled.includes(&stored) {
            true => self.reverted_member_count,
            false => 0,
        }
    }

    /// Returns the position relative to this node's own log.
    pub fn get_position(&self) -> Position {
        let last_log_id = self.get_last_log_id();
        let contact = self.leadership.get_contact();
        let leaderless_time = contact.heard_at.elapsed();
        let leader = self.leadership.leader.borrow().clone();
        Position {
            incarnation: self.gate.incarnation,
            is_confirmed: self.gate.is_confirmed(last_log_id),
            is_voter: (self.get_membership().voter_ids()).any(|node| node == self.node_id),
            may_lead: self.may_lead(),
            is_isolated: contact.is_isolated,
            is_refused: self.is_refused.load(Ordering::Relaxed),
            reverted_member_count: self.get_reverted_member_count(),
            generations: self.get_generations(),
            restore_id: self.get_membership().membership().restore_id,
            term: self.get_term(),
            last_log_id,
            content: self.disk.history.get_content(),
            common_length: last_log_id.next_index(),
            leader: leader.filter(|_| leaderless_time < self.timing.lease),
            is_electing: (contact.voted_at).is_some_and(|time| time.elapsed() < self.timing.lease),
            leaderless_time,
        }
    }

    pub async fn call_directly(
        &self,
        node: NodeId,
        address: &str,
        request: Request,
    ) -> Option<Reply> {
        let target = self.transport.create_target(node, address);
        let links = &self.transport.router.links;
        let message = self.transport.create_message(request);
        (links.call_directly(target, message, self.timing.lease)).await
    }

    pub fn get_generations(&self) -> Generations {
        let stored = self.get_membership();
        Generations {
            stored: stored.membership().generation.clone(),
            settled: self.transport.generations.borrow().settled.clone(),
            restored_at_ms: stored.membership().restored_at_ms,
        }
    }

    /// Makes outgoing requests carry the generation that the log now has.
    pub fn publish_stored_generation(&self) {
        let own = self.get_generations();
        self.transport.generations.send_if_modified(|current| {
            (current.stored, current.restored_at_ms) = (own.stored, own.restored_at_ms);
            false
        });
    }

    pub fn settle_generation(&self, generation: &Generation) {
        (self.transport.generations)
            .send_if_modified(|current| current.settled.advance_to(generation));
    }

    /// Votes for a node that does not exist, which outranks every real leader of `term` and none of
    /// a later term. A leader steps down, and the next candidacy has a term above `term`.
    pub async fn abandon_term(&self, term: Term) {
        let request = VoteRequest::new(Vote::new(term, NodeId::MAX), self.get_last_log_id());
        _ = self.raft.vote(request).await;
    }
}
