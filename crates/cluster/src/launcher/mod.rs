//! Starts all nodes of a cluster as processes on this machine.

mod commands;
mod processes;

use std::net::TcpListener;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use fleetcheck_protocol::status::WorkerState;
use serde::{Deserialize, Serialize};

use self::commands::CommandFactory;
use self::processes::ProcessGroup;
pub use self::processes::bind_to_parent;
use crate::api::ClusterStatus;
use crate::atomic_file::write_file_atomically;
use crate::client::{self, Client};
use crate::config::{ClusterConfig, LEGACY_LOG_FILE_NAME, LOG_FILE_NAME, NodeConfig, Role};
use crate::node::{bind_listener, raise_file_limit};

pub const DEFAULT_COORDINATOR_COUNT: usize = 3;
const START_TIMEOUT: Duration = Duration::from_secs(180);
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
const OUTPUT_FILE_NAME: &str = "node.log";

#[derive(Clone, Debug, Default)]
pub struct LaunchOptions {
    /// Receives `nodes.json`.
    pub data_directory: PathBuf,
    /// Receives the directories of the nodes.
    pub nodes_directory: PathBuf,
    /// Per worker. The default divides the cores among the workers.
    pub thread_count: Option<usize>,
    /// Per worker, in bytes. The default divides the memory among the workers.
    pub memory_limit: Option<u64>,
}

/// One entry of `nodes.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaunchedNode {
    pub role: Role,
    pub pid: u32,
    pub data_dir: PathBuf,
    pub address: String,
}

/// The nodes of a killed launcher release their ports only after it has ended.
fn rebind_listener(address: &str) -> Result<TcpListener> {
    let started_at = Instant::now();
    loop {
        let result = bind_listener(address);
        let error =
            (result.as_ref().err()).and_then(|error| error.downcast_ref::<std::io::Error>());
        if error.is_none_or(|error| error.kind() != std::io::ErrorKind::AddrInUse)
            || started_at.elapsed() >= PORT_RELEASE_TIMEOUT
        {
            return result;
        }
        std::thread::sleep(PORT_RELEASE_TIMEOUT / 100);
    }
}

/// Running nodes. They are killed when this is dropped or this process ends, and never restarted.
pub struct LocalCluster {
    pub config: ClusterConfig,
    pub client: Client,
    /// In the order of their ids.
    pub nodes: Vec<LaunchedNode>,
    processes: ProcessGroup,
}

impl LocalCluster {
    /// Starts a new cluster of `worker_count` workers on free loopback ports, and waits for all of
    /// them. The cluster file is written to `options.nodes_directory`.
    pub fn create(worker_count: usize, options: &LaunchOptions) -> Result<Self> {
        raise_file_limit();
        let mut listeners = Vec::new();
        let mut nodes = Vec::new();
        for role in list_roles(DEFAULT_COORDINATOR_COUNT, worker_count) {
            let listener = bind_listener("127.0.0.1:0")?;
            let address = listener.local_addr()?.to_string();
            nodes.push(NodeConfig { role, address });
            listeners.push(listener);
        }
        let config = ClusterConfig::create(&options.nodes_directory, nodes, true)?;
        Self::start_nodes(config, listeners, options)
    }

    /// Starts the nodes of `config` on their stored logs, if any, and waits for all of them.
    pub fn start(config: ClusterConfig, options: &LaunchOptions) -> Result<Self> {
        raise_file_limit();
        let listeners = config
            .iter_nodes()
            .map(|(_, node)| rebind_listener(&node.address));
        let listeners = listeners.collect::<Result<_>>()?;
        Self::start_nodes(config, listeners, options)
    }

    fn start_nodes(
        config: ClusterConfig,
        listeners: Vec<TcpListener>,
        options: &LaunchOptions,
    ) -> Result<Self> {
        let nodes_file = options.data_directory.join("nodes.json");
        _ = std::fs::remove_file(&nodes_file);
        let factory = CommandFactory::new(&config, options)?;
        let ids = Vec::from_iter(config.iter_nodes().map(|(id, _)| id as usize));
        let directories = Vec::from_iter(ids.iter().map(|&id| factory.get_directory(id)));
        let has_log = |directory: &PathBuf| {
            [LOG_FILE_NAME, LEGACY_LOG_FILE_NAME]
                .iter()
                .any(|name| directory.join(name).exists())
        };
        ensure!(
            config.get_bootstrap_path().exists() || directories.iter().any(has_log),
            "{} has no log of the cluster {}; pass its --data-dir, or create a new cluster in an empty directory",
            options.nodes_directory.display(),
            config.path.display()
        );
        // Node 0 is the first candidate, so it starts last.
        let commands = (ids.into_iter().zip(listeners).rev())
            .map(move |(id, listener)| factory.create_command(id, listener));
        let processes = ProcessGroup::start(commands)?;
        let pids = processes.pids.iter().rev();
        let nodes = (config.iter_nodes().zip(pids).zip(directories))
            .map(|(((_, node), &pid), data_dir)| LaunchedNode {
                role: node.role,
                pid,
                data_dir,
                address: node.address.clone(),
            })
            .collect();
        let mut cluster = Self {
            client: Client::new(&config)?,
            config,
            nodes,
            processes,
        };
        cluster.wait_for_nodes()?;
        write_file_atomically(&nodes_file, &serde_json::to_vec_pretty(&cluster.nodes)?)?;
        Ok(cluster)
    }

    fn wait_for_nodes(&mut self) -> Result<()> {
        let started_at = Instant::now();
        self.client.set_timeout(Duration::from_secs(2));
        let (mut ready_count, mut member_count) = (0, self.nodes.len());
        while started_at.elapsed() < START_TIMEOUT {
            if let Some(node) = self.list_exited_nodes().first() {
                let log = std::fs::read_to_string(node.data_dir.join(OUTPUT_FILE_NAME))?;
                let last_line = log.lines().last().unwrap_or_default();
                bail!("the {} at {} exited: {last_line}", node.role, node.address);
            }
            if let Ok(status) = self.client.get_status() {
                // A cluster file of version 1 may list removed nodes.
                (ready_count, member_count) = (count_ready_nodes(&status), status.members.len());
            }
            if ready_count >= member_count {
                self.client.set_timeout(client::DEFAULT_TIMEOUT);
                return Ok(());
            }
            std::thread::sleep(started_at.elapsed() / 16);
        }
        bail!("only {ready_count} of {member_count} nodes started within {START_TIMEOUT:?}")
    }

    pub fn count_workers(&self) -> usize {
        self.config.count_nodes(Role::Worker)
    }

    pub fn has_lost_worker(&self) -> bool {
        (self.list_exited_nodes().iter()).any(|node| node.role == Role::Worker)
    }

    fn list_exited_nodes(&self) -> Vec<&LaunchedNode> {
        let indexes = self.processes.list_exited().into_iter();
        indexes
            .map(|index| &self.nodes[self.nodes.len() - 1 - index])
            .collect()
    }

    /// Describes a loss of nodes after which no run can finish, unless the nodes are restarted.
    pub fn find_fatal_loss(&self) -> Option<String> {
        let exited = self.list_exited_nodes();
        if exited
            .iter()
            .filter(|node| node.role == Role::Worker)
            .count()
            == self.count_workers()
        {
            return Some("every worker has exited".to_owned());
        }
        let (exited_count, node_count) = (exited.len(), self.nodes.len());
        (2 * exited_count >= node_count)
            .then(|| format!("{exited_count} of {node_count} nodes have exited"))
    }
}

/// Returns the roles of a new cluster's nodes, in the order of their ids.
pub fn list_roles(coordinator_count: usize, worker_count: usize) -> impl Iterator<Item = Role> {
    std::iter::repeat_n(Role::Coordinator, coordinator_count)
        .chain(std::iter::repeat_n(Role::Worker, worker_count))
}

/// Counts the nodes that hold the log and, if they are workers, are connected to the scheduler.
fn count_ready_nodes(status: &ClusterStatus) -> usize {
    let workers = status.live.workers.iter();
    let connected = workers.filter(|worker| worker.state != WorkerState::Disconnected);
    let connected: std::collections::HashSet<_> = connected.map(|worker| worker.node).collect();
    let members = status.members.iter().filter(|member| member.is_current());
    members
        .filter(|member| member.role == Role::Coordinator || connected.contains(&member.node_id))
        .count()
}
