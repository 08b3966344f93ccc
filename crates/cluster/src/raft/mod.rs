//! A member of the replicated log, built on openraft.

mod admission;
mod compaction;
mod disk;
mod election;
mod election_timer;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod handover;
mod history;
mod history_guard;
mod leader_exit;
mod leader_monitor;
mod leadership;
mod legacy_log;
mod link;
mod log_store;
mod member_status;
mod membership;
mod messages;
mod migration;
mod poll;
mod quorum;
mod reachability;
mod recovery;
mod recovery_rounds;
mod replica;
mod router;
mod service;
#[cfg(test)]
mod simulation;
mod state_machine;
mod term;
mod timing;
mod transport;
mod types;

use std::io;
use std::sync::Arc;

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::Instant;

use self::compaction::compact_log;
pub use self::disk::Disk;
use self::election::run_elections;
use self::handover::{hand_over_if_partitioned, hand_over_leadership};
use self::leader_monitor::track_leadership;
pub use self::legacy_log::LegacyLog;
use self::link::Connector;
pub use self::log_store::has_entries;
use self::migration::migrate_log;
use self::replica::Replica;
use self::service::LogService;
use crate::api::MemberStatus;
use crate::config::ClusterConfig;
use crate::log::{Command, Leader, LogState, ProposeError};
use crate::net::BuildCheck;
use crate::store::Store;
use crate::{NodeId, RunId};

/// This node's handle of the log. It owns the components, and `run` drives their tasks.
pub struct LogMember {
    pub service: Arc<LogService>,
    replica: Arc<Replica>,
}

impl LogMember {
    /// Loads the log from `disk`. `config` must list `node_id`.
    pub async fn load(
        node_id: NodeId,
        config: ClusterConfig,
        disk: Disk,
        network: Arc<dyn Connector>,
        builds: Arc<BuildCheck>,
        legacy_log: Option<LegacyLog>,
    ) -> Result<Arc<Self>> {
        let replica = Replica::start(node_id, config, disk, network, builds, legacy_log);
        let replica = Arc::new(replica.await?);
        let service = Arc::new(LogService::new(replica.clone()));
        Ok(Arc::new(Self { service, replica }))
    }

    /// Takes part in the log until this node must stop, and returns the cause.
    pub async fn run(&self) -> anyhow::Error {
        let replica = &*self.replica;
        tokio::select! {
            biased;
            error = replica.disk.wait_for_failure() => error,
            error = replica.builds.wait_for_outdated_file() => error,
            error = track_leadership(replica) => error,
            error = run_elections(replica) => error,
            error = replica.transport.issuer.admit_nodes(&replica.raft) => error,
            error = migrate_log(replica) => error,
            error = compact_log(&replica.raft, &replica.disk, self.watch_state()) => error,
            error = hand_over_leadership(replica, self.watch_state()) => error,
            error = hand_over_if_partitioned(replica) => error,
        }
    }

    /// Calls `read` on a thread that may block. An error stops the node.
    pub async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let store = self.replica.disk.store.clone();
        let result = tokio::task::spawn_blocking(move || read(&store)).await?;
        result.map_err(|error| self.replica.disk.report_failure(error))
    }

    pub fn get_build_id(&self) -> &str {
        self.replica.builds.get_build_id()
    }

    pub fn get_cluster_config(&self) -> &ClusterConfig {
        &self.replica.config
    }

    /// Commits and applies `command`, and returns the id of its run. On return, the state shows
    /// the command's effect. Waits for as long as this node leads without a quorum.
    pub async fn propose_command(&self, command: Command) -> Result<RunId, ProposeError> {
        self.replica.propose_command(command).await
    }

    /// The state that this node has applied. It is current while this node is the leader.
    pub fn watch_state(&self) -> watch::Receiver<Arc<LogState>> {
        self.replica.runs.clone()
    }

    /// Names this node itself only once it has applied the entries of all earlier terms, and only
    /// while a quorum answers it. Names another node only while that node is heard from.
    pub fn watch_leader(&self) -> watch::Receiver<Option<Leader>> {
        self.replica.watch_leader()
    }

    /// Whether this incarnation has caught up, and hears from a leader.
    pub fn is_voting(&self) -> bool {
        self.replica.create_poll_response().is_confirmed && self.watch_leader().borrow().is_some()
    }

    pub fn is_leader(&self) -> bool {
        self.replica.is_leader()
    }

    /// Returns once the applied state holds every entry that was committed before the call.
    pub async fn confirm_leadership(&self) -> Result<(), ProposeError> {
        self.replica.confirm_leadership().await
    }

    /// Returns the members as this node sees them, which is accurate only while it leads.
    pub async fn probe_members(&self) -> Vec<MemberStatus> {
        member_status::probe_members(&self.replica).await
    }

    /// Whether this node has an entry, in its own log or in that of an earlier release.
    pub fn has_log(&self) -> bool {
        self.replica.has_log()
    }

    /// Lets empty members create the log within the next seconds.
    pub fn request_bootstrap(&self) {
        let is_new = self.replica.find_formation().is_none();
        *self.replica.bootstrap_requested_at.lock() = Some(Instant::now());
        // The other coordinators wait for their turn.
        if is_new && self.replica.node_id == 0 {
            self.replica.campaign_requested.notify_one();
        }
    }

    /// Records the workers that have a session with this node's scheduler.
    pub fn set_connected_workers(&self, workers: Vec<NodeId>) {
        *self.replica.connected_workers.lock() = workers;
    }

    /// Asks the leader to hand over to this node, if it has the address that a client cannot reach.
    pub fn request_leadership(&self, unreachable_address: &str) {
        let own = self.replica.create_poll_response();
        if !self.is_leader()
            && (own.leader).is_some_and(|leader| leader.address == unreachable_address)
        {
            *self.replica.leadership_request.lock() = Some((own.term, Instant::now()));
        }
    }

    /// Returns the nodes whose disks are nearly full, if the log could not survive their loss and
    /// one more.
    pub fn find_disk_shortage(&self) -> Option<Vec<NodeId>> {
        self.replica.find_disk_shortage()
    }

    pub fn is_self(&self, leader: &Option<Leader>) -> bool {
        self.replica.is_self(leader)
    }
}
