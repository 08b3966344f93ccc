//! This node's openraft instance, with the state that all components of a member share.

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::VoteRequest;
use openraft::{LogIdOptionExt, ReadPolicy, ServerState, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::disk::Disk;
use super::history::LegacySummary;
use super::leadership::Leadership;
use super::legacy_log::LegacyLog;
use super::link::{Connector, Links};
use super::log_store::LogStore;
use super::membership::Membership;
use super::messages::{FollowerReport, Formation, Message, PollResponse, Reply, Request};
use super::quorum::RECOVERY_GRACE;
use super::router::RelayRouter;
use super::state_machine::{Raft, StateMachine};
use super::term::{LogId, Term, Vote};
use super::timing::Timing;
use super::transport::Transport;
use super::types::Payload;
use crate::config::{ClusterConfig, NodeConfig};
use crate::log::{Command, Leader, LogState, ProposeError};
use crate::net::BuildCheck;
use crate::{NodeId, RunId};

/// A client repeats its request for a bootstrap. An old one must not create a second log after a wipe.
const BOOTSTRAP_REQUEST_LIFETIME: Duration = Duration::from_secs(5);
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
    pub builds: Arc<BuildCheck>,
    pub runs: watch::Receiver<Arc<LogState>>,
    pub leadership: Leadership,
    pub legacy_log: Option<LegacyLog>,
    /// Makes this node campaign without waiting for its timer, unless it hears a leader.
    pub campaign_requested: Notify,
    /// A connection that carried the requests of a leader has closed, and all of them have been answered.
    pub leader_connection_closed: Notify,
    pub bootstrap_requested_at: Mutex<Option<Instant>>,
    warned_at: Mutex<Option<Instant>>,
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
        builds: Arc<BuildCheck>,
        legacy_log: Option<LegacyLog>,
    ) -> Result<Self> {
        let (host, member_count) = (
            config.nodes[node_id as usize].get_host(),
            config.count_members(),
        );
        let local_nodes = config
            .iter_nodes()
            .filter(|(_, node)| node.get_host() == host);
        let nodes_per_core = local_nodes.count() / fleetcheck_job::get_default_thread_count();
        let timing = Arc::new(Timing::new(member_count, nodes_per_core));
        let addresses = config
            .iter_nodes()
            .map(|(id, node)| (id, node.address.clone()));
        let router = RelayRouter::start(Links::new(network, addresses.collect()), member_count);
        let transport = Arc::new(Transport::new(router, disk.clone(), timing.clone()));
        let membership = Membership(config.iter_nodes().map(|(id, _)| id).collect());
        let state_machine = StateMachine::load(disk.clone(), membership)?;
        let runs = state_machine.runs.subscribe();
        let raft = Raft::new(
            node_id,
            Arc::new(create_raft_config(&timing, member_count)?),
            transport.clone(),
            LogStore::load(disk.clone())?,
            state_machine,
        )
        .await?;
        // The metrics describe the stored log only once openraft's task has handled a request.
        raft.with_raft_state(|_| ()).await?;
        _ = transport.raft.set(raft.clone());
        Ok(Self {
            node_id,
            config,
            raft,
            disk,
            transport,
            builds,
            runs,
            legacy_log,
            campaign_requested: Notify::new(),
            leader_connection_closed: Notify::new(),
            bootstrap_requested_at: Mutex::default(),
            warned_at: Mutex::default(),
            connected_workers: Mutex::default(),
            leadership_request: Mutex::default(),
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
        let mut nodes = self.transport.list_reporters(|report| report.is_disk_low);
        nodes.extend(self.disk.store.is_disk_low().then_some(self.node_id));
        (3 * nodes.len() >= self.config.count_members()).then(|| Vec::from_iter(nodes))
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

    /// Returns `None` if the log has stopped.
    pub async fn read_vote(&self) -> Option<Vote> {
        self.raft
            .with_raft_state(|state| *state.vote_ref())
            .await
            .ok()
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = NodeId> {
        (self.config.iter_nodes().map(|(id, _)| id)).filter(|&id| id != self.node_id)
    }

    pub fn is_confirmed(&self) -> bool {
        self.transport.gate.is_confirmed(self.get_last_log_id())
    }

    /// Whether this node has an entry, in its own log or in a legacy log.
    pub fn has_log(&self) -> bool {
        self.get_last_log_id().is_some() || self.get_legacy_summary().is_some()
    }

    pub fn get_legacy_summary(&self) -> Option<&LegacySummary> {
        self.legacy_log.as_ref()?.get_summary()
    }

    pub fn is_migration_pending(&self) -> bool {
        self.config.legacy.is_some() && !self.disk.history.is_migrated.load(Ordering::Relaxed)
    }

    /// Whether this node leads, and has applied an entry of its term.
    pub fn has_applied_own_entry(&self) -> bool {
        self.get_established_vote().is_some()
    }

    /// Returns the vote by which this node leads, once it has applied an entry of that term.
    pub fn get_established_vote(&self) -> Option<Vote> {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let is_established = metrics.state == ServerState::Leader
            && (metrics.last_applied)
                .is_some_and(|log_id| log_id.leader_id == metrics.vote.leader_id);
        is_established.then_some(metrics.vote)
    }

    /// Records a sign of life of the leader `vote`.
    pub fn record_leader(&self, vote: Vote, is_ready: bool) {
        if let Some(node) = self.config.get_node(vote.leader_id.node_id) {
            let leader = Leader {
                node_id: vote.leader_id.node_id,
                address: node.address.clone(),
                term: vote.leader_id.term.get_counter(),
            };
            self.leadership.record_contact(leader, is_ready);
        }
    }

    /// Logs `cause` once per [`RECOVERY_GRACE`] without a leader.
    pub fn report_wait(&self, cause: impl Display, missing_nodes: &[NodeId]) {
        let mut warned_at = self.warned_at.lock();
        let ready_at = self.leadership.get_contact().ready_at;
        let since = warned_at.map_or(ready_at, |time| time.max(ready_at));
        if since.elapsed() > RECOVERY_GRACE + self.timing.lease {
            *warned_at = Some(Instant::now());
            tracing::warn!(?missing_nodes, "cannot elect a leader: {cause}");
        }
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
        let times = self.transport.append_times.lock();
        let faster_times = times
            .values()
            .filter(|&&time| SLOW_DISK_FACTOR * time < own_time);
        2 * faster_times.count() > self.config.count_members()
    }

    pub fn create_report(&self) -> FollowerReport {
        FollowerReport {
            is_disk_low: self.disk.store.is_disk_low(),
            requests_leadership: false,
            unrestored_logs: (self.legacy_log.as_ref())
                .map_or_else(Vec::new, LegacyLog::list_unrestored_logs),
        }
    }

    pub fn find_formation(&self) -> Option<Formation> {
        let is_recent = |time: Instant| time.elapsed() < BOOTSTRAP_REQUEST_LIFETIME;
        let is_requested = self.bootstrap_requested_at.lock().is_some_and(is_recent);
        let migration = self.get_legacy_summary().map(|_| Formation::Migration);
        migration.or(is_requested.then_some(Formation::Bootstrap))
    }

    /// Describes this node relative to its own log.
    pub fn create_poll_response(&self) -> PollResponse {
        let (last_log_id, contact) = (self.get_last_log_id(), self.leadership.get_contact());
        let is_recent = |time: Instant| time.elapsed() < self.timing.lease;
        let leader = self.leadership.leader.borrow().clone();
        PollResponse {
            incarnation: self.transport.gate.incarnation,
            is_confirmed: self.transport.gate.is_confirmed(last_log_id),
            is_isolated: contact.is_isolated,
            formation: self.find_formation(),
            term: self.get_term(),
            last_log_id,
            committed_length: self.disk.history.get_committed_length(),
            common_length: last_log_id.next_index(),
            leader: leader.filter(|_| is_recent(contact.heard_at)),
            is_electing: contact.voted_at.is_some_and(is_recent),
            leaderless_time: contact.ready_at.elapsed(),
        }
    }

    /// Sends `message` to `node`, perhaps through a relay.
    pub async fn call(
        &self,
        node: NodeId,
        message: Arc<Message>,
        timeout: Duration,
    ) -> Option<Reply> {
        let target = self.transport.create_target(node);
        self.transport.router.call(target, message, timeout).await
    }

    pub async fn call_directly(&self, node: NodeId, request: Request) -> Option<Reply> {
        let (target, links) = (
            self.transport.create_target(node),
            &self.transport.router.links,
        );
        let message = self.transport.create_message(request);
        (links.call_directly(target, message, self.timing.lease)).await
    }

    /// Votes for a node that does not exist, which outranks every real leader of `term` and none of
    /// a later term. A leader steps down, and the next candidacy has a term above `term`.
    pub async fn abandon_term(&self, term: Term) {
        let request = VoteRequest::new(Vote::new(term, NodeId::MAX), self.get_last_log_id());
        _ = self.raft.vote(request).await;
    }
}
