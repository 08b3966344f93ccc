//! A member of the replicated log, built on openraft.

mod admission;
mod backup;
mod compaction;
mod copies;
mod disk;
mod election;
mod election_timer;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod generation;
mod handover;
mod history;
mod history_guard;
mod import;
mod leader_monitor;
mod leadership;
mod link;
mod loading;
mod log_store;
mod lost_removals;
mod membership;
mod membership_manager;
mod messages;
mod reachability;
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
mod voter_poll;

use std::io;
use std::sync::Arc;

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::Instant;

use self::compaction::compact_log;
pub use self::disk::Disk;
use self::election::Elections;
use self::generation::GenerationFence;
pub use self::generation::OutdatedLog;
use self::handover::{hand_over_if_partitioned, hand_over_leadership};
use self::history_guard::HistoryGuard;
use self::import::RunImporter;
pub use self::import::rename_outdated_log;
use self::leader_monitor::track_leadership;
use self::link::Connector;
pub use self::loading::report_loading;
use self::log_store::LogStore;
use self::membership_manager::MembershipManager;
pub use self::messages::Generations;
use self::replica::Replica;
use self::service::LogService;
use self::state_machine::StateMachine;
use crate::config::ClusterConfig;
use crate::log::{Command, Leader, LogState, ProposeError};
use crate::net::BuildCheck;
use crate::store::Store;
use crate::{NodeId, RunId};

/// This node's handle of the log. It owns the components, and `run` drives their tasks.
pub struct LogMember {
    pub membership: Arc<MembershipManager>,
    pub service: Arc<LogService>,
    replica: Arc<Replica>,
    fence: Arc<GenerationFence>,
    elections: Arc<Elections>,
    builds: Arc<BuildCheck>,
    runs: watch::Receiver<Arc<LogState>>,
}

impl LogMember {
    /// Loads the log from `disk`. `config` must list `node_id`.
    pub async fn load(
        node_id: NodeId,
        config: ClusterConfig,
        disk: Disk,
        network: Arc<dyn Connector>,
        builds: Arc<BuildCheck>,
    ) -> Result<Arc<Self>> {
        let state_machine = StateMachine::load(disk.clone())?;
        let runs = state_machine.runs.subscribe();
        let retired_nodes = state_machine.retired_nodes.subscribe();
        let unapplied_retirements = LogStore::new(disk.clone()).scan_entries().await?;
        let replica =
            Arc::new(Replica::start(node_id, config, disk, network, state_machine).await?);
        let fence = Arc::new(GenerationFence::new(replica.clone()));
        let elections = Arc::new(Elections::new(replica.clone()));
        let membership = Arc::new(MembershipManager::new(
            replica.clone(),
            builds.clone(),
            retired_nodes,
            unapplied_retirements,
        ));
        let service = Arc::new(LogService {
            replica: replica.clone(),
            fence: fence.clone(),
            guard: HistoryGuard::new(replica.clone(), fence.clone(), elections.clone()),
            elections: elections.clone(),
            membership: membership.clone(),
            importer: RunImporter::new(replica.clone(), membership.clone(), runs.clone()),
            transfer: None.into(),
        });
        Ok(Arc::new(Self {
            membership,
            service,
            replica,
            fence,
            elections,
            builds,
            runs,
        }))
    }

    /// Takes part in the log until this node must stop, and returns the cause.
    pub async fn run(&self) -> anyhow::Error {
        let replica = &*self.replica;
        tokio::select! {
            biased;
            error = replica.disk.wait_for_failure() => error,
            error = self.fence.track_generations(&self.membership) => error,
            error = track_leadership(replica) => error,
            error = backup::mark_log_as_used(replica) => error,
            error = self.elections.run_elections() => error,
            error = replica.transport.issuer.admit_nodes(&replica.raft) => error,
            error = self.membership.maintain_membership() => error,
            error = compact_log(&replica.raft, &replica.disk, self.watch_state()) => error,
            error = self.membership.wait_for_own_removal() => error,
            error = self.service.importer.import_renamed_logs(self.get_build_id()) => error,
            error = lost_removals::monitor_removals(replica, &self.membership) => error,
            error = hand_over_leadership(replica, &self.membership, self.watch_state()) => error,
            error = hand_over_if_partitioned(replica, &self.membership) => error,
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
        self.builds.get_build_id()
    }

    pub fn get_cluster_config(&self) -> &ClusterConfig {
        &self.replica.config
    }

    /// Commits and applies `command`, and returns the id of its run. On return, the state shows
    /// the command's effect. Waits for as long as this node leads without a quorum.
    pub async fn propose_command(&self, command: Command) -> Result<RunId, ProposeError> {
        self.replica.propose_command(command).await
    }

    /// Returns the current term with its nonce, which no other log of this cluster has.
    pub fn get_unique_term(&self) -> u64 {
        self.replica.get_term().into()
    }

    /// The state that this node has applied. It is current while this node is the leader.
    pub fn watch_state(&self) -> watch::Receiver<Arc<LogState>> {
        self.runs.clone()
    }

    /// Names this node itself only once it has applied the entries of all earlier terms, and only
    /// while a quorum answers it. Names another node only while that node is heard from.
    pub fn watch_leader(&self) -> watch::Receiver<Option<Leader>> {
        self.replica.watch_leader()
    }

    pub fn is_leader(&self) -> bool {
        self.replica.is_leader()
    }

    /// Returns once the applied state holds every entry that was committed before the call.
    pub async fn confirm_leadership(&self) -> Result<(), ProposeError> {
        self.replica.confirm_leadership().await
    }

    /// Waits until more than a third of all nodes hold the applied state, or else says how many do.
    pub async fn wait_for_copies(&self) -> Result<(), String> {
        copies::wait_for_copies(&self.replica, &self.membership).await
    }

    /// Records the workers that have a session with this node's scheduler.
    pub fn set_connected_workers(&self, workers: Vec<NodeId>) {
        *self.replica.connected_workers.lock() = workers;
    }

    /// Asks the leader to hand over to this node, if it has the address that a client cannot reach.
    pub fn request_leadership(&self, unreachable_address: &str) {
        let position = self.replica.get_position();
        if !self.is_leader()
            && (position.leader).is_some_and(|leader| leader.address == unreachable_address)
        {
            *self.replica.leadership_request.lock() = Some((position.term, Instant::now()));
        }
    }

    pub fn get_generations(&self) -> Generations {
        self.replica.get_generations()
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
