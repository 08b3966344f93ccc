//! A member of the replicated log, built on openraft.

mod admission;
mod compaction;
mod disk;
mod election;
mod election_timer;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod generation;
mod handover;
mod leadership;
mod link;
mod log_store;
mod maintenance;
mod membership;
mod messages;
mod node_changes;
mod router;
mod service;
#[cfg(test)]
mod simulation;
mod state_machine;
mod survey;
mod timing;
mod transport;
mod types;

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Once};

use anyhow::Result;
use openraft::async_runtime::WatchReceiver;
use openraft::{ReadPolicy, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use self::admission::{Gate, Issuer};
pub use self::disk::Disk;
pub use self::generation::{Generations, OutdatedLog};
use self::leadership::Leadership;
use self::link::{Connector, Links};
use self::log_store::LogStore;
use self::messages::{Position, Reply, Request};
use self::router::Router;
use self::state_machine::StateMachine;
use self::timing::Timing;
use self::transport::Transport;
use self::types::{LogId, Payload, Raft, StoredMembership};
use crate::config::{ClusterConfig, NodeConfig};
use crate::log::{Command, Leader, LogState, ProposeError};
use crate::net::BuildCheck;
use crate::store::Store;
use crate::{Generation, NodeId, RunId};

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

pub struct Member {
    node_id: NodeId,
    config: ClusterConfig,
    builds: Arc<BuildCheck>,
    timing: Arc<Timing>,
    raft: Raft,
    disk: Disk,
    transport: Arc<Transport>,
    gate: Gate,
    leadership: Leadership,
    campaign_requested: Notify,
    /// The settled generation that this process learned while its log was empty.
    joined_generation: Mutex<Generation>,
    conflict_warning: Once,
    log_outdated: Notify,
    /// When the last successful confirmation of this node's leadership began.
    confirmed_at: tokio::sync::Mutex<Option<Instant>>,
    runs: watch::Receiver<Arc<LogState>>,
    retired_nodes: watch::Receiver<BTreeSet<NodeId>>,
}

impl Member {
    /// Loads the log from `disk`. `config` must list `node_id`.
    pub async fn load(
        node_id: NodeId,
        config: ClusterConfig,
        disk: Disk,
        network: Arc<dyn Connector>,
        builds: Arc<BuildCheck>,
    ) -> Result<Arc<Self>> {
        let host = config.nodes[node_id as usize].get_host();
        let local_nodes = config.nodes.iter().filter(|node| node.get_host() == host);
        let nodes_per_core = local_nodes.count() / fleetcheck_job::get_default_thread_count();
        let timing = Arc::new(Timing::new(config.nodes.len(), nodes_per_core));
        let transport = Arc::new(Transport {
            own_address: config.nodes[node_id as usize].address.clone(),
            router: Router::start(Links::new(network)),
            issuer: Issuer::default(),
            generations: watch::Sender::new(Generations {
                stored: Generation::default(),
                settled: config.generation.clone(),
            }),
            low_disk_nodes: Mutex::default(),
            disk: disk.clone(),
            timing: timing.clone(),
        });
        transport.router.set_node_count(config.nodes.len());
        let state_machine = StateMachine::load(disk.clone())?;
        let runs = state_machine.runs.subscribe();
        let retired_nodes = state_machine.retired_nodes.subscribe();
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
        Ok(Arc::new(Self {
            node_id,
            config,
            builds,
            raft,
            disk,
            transport,
            gate: Gate::new(),
            leadership: Leadership::new(timing.lease),
            timing,
            campaign_requested: Notify::new(),
            joined_generation: Mutex::default(),
            conflict_warning: Once::new(),
            log_outdated: Notify::new(),
            confirmed_at: None.into(),
            runs,
            retired_nodes,
        }))
    }

    /// Takes part in the log until this node must stop, and returns the cause.
    pub async fn run(&self) -> anyhow::Error {
        tokio::select! {
            biased;
            error = self.disk.wait_for_failure() => error,
            error = self.track_generations() => error,
            error = self.track_leadership() => error,
            error = self.run_elections() => error,
            error = self.admit_nodes() => error,
            error = self.maintain_membership() => error,
            error = self.compact_log() => error,
            error = self.wait_for_own_removal() => error,
            error = self.hand_over_leadership() => error,
        }
    }

    /// Calls `read` on a thread that may block. An error stops the node.
    pub async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let store = self.disk.store.clone();
        let result = tokio::task::spawn_blocking(move || read(&store)).await?;
        result.map_err(|error| self.disk.report_failure(error))
    }

    pub fn list_retired_nodes(&self) -> BTreeSet<NodeId> {
        self.retired_nodes.borrow().clone()
    }

    pub fn get_build_id(&self) -> &str {
        self.builds.get_build_id()
    }

    pub fn get_cluster_config(&self) -> &ClusterConfig {
        &self.config
    }

    /// Commits and applies `command`, and returns the id of its run. On return, the state shows
    /// the command's effect. Waits for as long as this node leads without a quorum.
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

    /// The state that this node has applied. It is current while this node is the leader.
    pub fn watch_state(&self) -> watch::Receiver<Arc<LogState>> {
        self.runs.clone()
    }

    /// Names this node itself only once it has applied the entries of all earlier terms, and only
    /// while a quorum answers it. Names another node only while that node is heard from.
    pub fn watch_leader(&self) -> watch::Receiver<Option<Leader>> {
        self.leadership.leader.subscribe()
    }

    pub fn is_leader(&self) -> bool {
        self.is_self(&self.leadership.leader.borrow())
    }

    /// Returns once the applied state holds every entry that was committed before the call.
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

    /// Returns the nodes whose disks are nearly full, if the log could not survive their loss and
    /// one more.
    pub fn find_disk_shortage(&self) -> Option<Vec<NodeId>> {
        let mut nodes = self.transport.low_disk_nodes.lock().clone();
        nodes.remove(&self.node_id);
        nodes.extend(self.disk.store.is_disk_low().then_some(self.node_id));
        let voters = BTreeSet::from_iter(self.get_membership().voter_ids());
        let nodes = Vec::from_iter(&nodes & &voters);
        (3 * nodes.len() >= voters.len()).then_some(nodes)
    }

    pub fn is_self(&self, leader: &Option<Leader>) -> bool {
        (leader.as_ref()).is_some_and(|leader| leader.node_id == self.node_id)
    }

    fn get_own_node(&self) -> &NodeConfig {
        &self.config.nodes[self.node_id as usize]
    }

    fn get_last_log_id(&self) -> Option<LogId> {
        self.raft.data_metrics().borrow_watched().last_log
    }

    fn get_membership(&self) -> Arc<StoredMembership> {
        let metrics = self.raft.server_metrics();
        metrics.borrow_watched().membership_config.clone()
    }

    fn is_confirmed(&self) -> bool {
        self.gate.is_confirmed(self.get_last_log_id())
    }

    fn get_position(&self) -> Position {
        let last_log_id = self.get_last_log_id();
        let contact = self.leadership.get_contact();
        let leaderless_time = contact.heard_at.elapsed();
        let leader = self.leadership.leader.borrow().clone();
        Position {
            incarnation: self.gate.incarnation,
            is_confirmed: self.gate.is_confirmed(last_log_id),
            is_voter: (self.get_membership().voter_ids()).any(|node| node == self.node_id),
            generations: self.get_generations(),
            term: self.raft.metrics().borrow_watched().current_term,
            last_log_id,
            leader: leader.filter(|_| leaderless_time < self.timing.lease),
            is_electing: (contact.voted_at).is_some_and(|time| time.elapsed() < self.timing.lease),
            leaderless_time,
        }
    }

    async fn call_directly(&self, node: NodeId, address: &str, request: Request) -> Option<Reply> {
        let target = self.transport.create_target(node, address);
        let links = &self.transport.router.links;
        let message = self.transport.create_message(request);
        (links.call_directly(target, message, self.timing.lease)).await
    }
}
