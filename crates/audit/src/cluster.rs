//! The members and token workers of a cluster on this machine.

use std::fs;
use std::path::{self, Path};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fastrand::Rng;
use rustix::process::Signal;
use serde_json::Value;

use crate::campaign::{Campaign, Scenario};
use crate::client::COMPLETION_TIMEOUT;
use crate::command::{COMMAND_TIMEOUT, Program, format_cluster_option, format_path};
use crate::disk::{CLUSTER_FILE, DATA_DIRECTORY, Disk, TOKEN_FILE};
use crate::history::{Event, Recorder};
use crate::network::Network;
use crate::node::{NodeProcess, Role};
use crate::status::Status;

/// An operator's command waits for a leader through the faults of an episode.
pub const ADMIN_TIMEOUT_OPTION: &str = "--timeout=240s";
/// Of every node in a network namespace.
const PORT: u16 = 7400;

/// The nodes that found a cluster.
#[derive(Clone, Copy)]
pub struct Topology {
    coordinator_count: usize,
    worker_count: usize,
    /// The cluster file then lists only the coordinators.
    has_token_workers: bool,
    thread_count: usize,
}

impl Topology {
    pub fn generate(rng: &mut Rng) -> Self {
        let coordinator_count = if rng.u8(..4) == 0 { 1 } else { 3 };
        Self {
            coordinator_count,
            worker_count: rng.usize(3..=6),
            has_token_workers: coordinator_count != 1 && rng.u8(..4) == 0,
            thread_count: rng.usize(1..=2),
        }
    }
}

pub struct Cluster<'a> {
    /// The members by index, followed by the token workers.
    pub nodes: Vec<NodeProcess>,
    pub network: Option<Network>,
    /// The binary, in the namespace of the clients.
    pub client_binary: Program,
    /// `--cluster=FILE`, with the clients' copy of the cluster file.
    pub cluster_option: String,
    pub recorder: &'a Recorder,
    pub campaign: &'a Campaign,
    topology: Topology,
    /// With its own loopback subnet, a cluster keeps the addresses of its killed nodes.
    loopback_subnet: String,
    pub directory: &'a Path,
}

impl<'a> Cluster<'a> {
    /// Writes the configuration into `directory` and starts every node.
    pub fn start(
        campaign: &'a Campaign,
        topology: Topology,
        directory: &'a Path,
        recorder: &'a Recorder,
    ) -> Result<Self> {
        let network = campaign.has_partitions.then(Network::create).transpose()?;
        let mut cluster = Self {
            nodes: Vec::new(),
            client_binary: match &network {
                Some(network) => network.clients.wrap_program(&campaign.binary),
                None => campaign.binary.clone(),
            },
            network,
            cluster_option: format_cluster_option(&directory.join(CLUSTER_FILE))?,
            recorder,
            campaign,
            topology,
            loopback_subnet: format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(..)),
            directory,
        };
        cluster.create_founders()?;
        cluster.resume_nodes()?;
        Ok(cluster)
    }

    fn create_founders(&mut self) -> Result<()> {
        let topology = self.topology;
        let token_worker_count = topology.worker_count * usize::from(topology.has_token_workers);
        let roles = [
            vec![Role::Coordinator; topology.coordinator_count],
            vec![Role::Worker; topology.worker_count - token_worker_count],
        ];
        let addresses = roles
            .concat()
            .into_iter()
            .map(|role| self.create_node(role))
            .collect::<Result<Vec<_>>>()?;
        let hosts_file = self.directory.join("hosts.txt");
        fs::write(&hosts_file, addresses.join("\n"))?;
        self.client_binary.run_checked(&[
            "cluster",
            "init",
            format_path(self.directory)?,
            &format!("--hosts={}", format_path(&hosts_file)?),
            &format!("--coordinators={}", topology.coordinator_count),
        ])?;
        for (index, node) in self.nodes.iter().enumerate() {
            let names = [CLUSTER_FILE, "ca.pem", &format!("node-{index}.pem")];
            node.disk.install_configuration(self.directory, &names)?;
        }
        (0..token_worker_count).try_for_each(|_| self.add_token_worker().map(drop))
    }

    /// Appends a node that is not running, and returns its address.
    fn create_node(&mut self, role: Role) -> Result<String> {
        let index = self.nodes.len();
        let directory = path::absolute(self.directory.join(format!("node-{index}")))?;
        let disk = Disk::create(&directory, self.campaign.scenario == Scenario::FullDisk)?;
        let mut binary = self.campaign.binary.clone();
        if let Some(namespace) = &disk.mount_namespace {
            binary = namespace.wrap_program(&binary);
        }
        let address = if let Some(network) = &mut self.network {
            binary = network.add_node()?.wrap_program(&binary);
            format!("{}:{PORT}", Network::format_address(index))
        } else {
            let port = fastrand::u16(7401..8000);
            format!("{}.{}:{port}", self.loopback_subnet, index + 1)
        };
        let mut command = binary.build_command();
        let thread_option = format!("--threads={}", self.topology.thread_count);
        match role {
            Role::Coordinator => command.arg("coordinator"),
            Role::Worker | Role::TokenWorker => command.args(["worker", &thread_option]),
        };
        if role == Role::TokenWorker {
            // In its own network namespace, it must find its address as a pod does.
            let any_address = self.network.as_ref().map(|_| format!("0.0.0.0:{PORT}"));
            command.args(["--listen", any_address.as_ref().unwrap_or(&address)]);
            command.arg("--token-file").arg(directory.join(TOKEN_FILE));
        } else {
            command.arg(format!("--node={index}"));
            command.arg("--cluster").arg(directory.join(CLUSTER_FILE));
        }
        command
            .arg("--data-dir")
            .arg(directory.join(DATA_DIRECTORY));
        let log_path = directory.with_extension("log");
        (self.nodes).push(NodeProcess::new(
            role,
            address.clone(),
            disk,
            command,
            log_path,
        )?);
        Ok(address)
    }

    /// Runs `fleetcheck cluster` with `arguments`, which must succeed, and returns its output.
    pub fn run_cluster_command(&self, arguments: &[&str]) -> Result<Value> {
        let arguments = [&["cluster"], arguments, &[&self.cluster_option]].concat();
        self.client_binary.run_checked(&arguments)
    }

    /// Starts a worker with a token of its own.
    pub fn add_token_worker(&mut self) -> Result<usize> {
        let index = self.nodes.len();
        self.create_node(Role::TokenWorker)?;
        let directory = self.directory.join(format!("token-{index}"));
        fs::create_dir(&directory)?;
        self.run_cluster_command(&["token", format_path(&directory.join(TOKEN_FILE))?])?;
        (self.nodes[index].disk).install_configuration(&directory, &[TOKEN_FILE])?;
        self.nodes[index].resume()?;
        Ok(index)
    }

    pub fn revoke_token(&self, index: usize) -> Result<()> {
        let path = self.directory.join(format!("token-{index}/{TOKEN_FILE}"));
        self.run_cluster_command(&["revoke-token", format_path(&path)?, ADMIN_TIMEOUT_OPTION])?;
        Ok(())
    }

    /// Replaces the machine of member `index` by one with an empty disk and a new credential, and revokes
    /// the previous credential in every cluster file.
    pub fn replace_member(&mut self, index: usize) -> Result<()> {
        self.kill_nodes(&[index])?;
        let output = self.run_cluster_command(&["credential", &index.to_string()])?;
        let fingerprint = output.as_str().and_then(|text| text.split('"').nth(1));
        let path = self.directory.join(CLUSTER_FILE);
        let mut file: toml::Table = fs::read_to_string(&path)?.parse()?;
        let revoked = file
            .entry("revoked_credentials")
            .or_insert(toml::Value::Array(Vec::new()));
        (revoked
            .as_array_mut()
            .context("revoked_credentials is no array")?)
        .push(fingerprint.context("the output has no fingerprint")?.into());
        let temporary_path = path.with_extension("new");
        fs::write(&temporary_path, file.to_string())?;
        fs::rename(temporary_path, path)?;
        for member in self.list_voters() {
            (self.nodes[member].disk).update_file(self.directory, CLUSTER_FILE, false)?;
        }
        let node = &mut self.nodes[index];
        (node.disk).update_file(self.directory, &format!("node-{index}.pem"), true)?;
        node.disk.remove_data()?;
        node.resume()
    }

    /// Returns the indices of the nodes that have not been removed.
    pub fn list_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len())
            .filter(|&index| !self.nodes[index].is_removed)
            .collect()
    }

    pub fn list_voters(&self) -> Vec<usize> {
        let mut nodes = self.list_nodes();
        nodes.retain(|&index| self.nodes[index].role != Role::TokenWorker);
        nodes
    }

    /// Records each node that has ended without being killed.
    pub fn record_exits(&mut self) -> Result<()> {
        for node in self.list_nodes() {
            if let Some(status) = self.nodes[node].take_exit_status()? {
                let status = status.to_string();
                self.recorder
                    .record_event(Event::NodeExited { node, status })?;
            }
        }
        Ok(())
    }

    /// Starts the nodes that are down, and continues those that are paused. Removed ones stay as they are.
    pub fn resume_nodes(&mut self) -> Result<()> {
        self.record_exits()?;
        (self.list_nodes().into_iter()).try_for_each(|node| self.nodes[node].resume())
    }

    /// Sends SIGKILL to all of `indices` before it waits for any of them.
    pub fn kill_nodes(&mut self, indices: &[usize]) -> Result<()> {
        self.record_exits()?;
        self.signal_nodes(indices, Signal::KILL)?;
        indices
            .iter()
            .try_for_each(|&index| self.nodes[index].kill())
    }

    pub fn signal_nodes(&self, indices: &[usize], signal: Signal) -> Result<()> {
        indices
            .iter()
            .try_for_each(|&index| self.nodes[index].send_signal(signal))
    }

    pub fn get_status(&self) -> Result<Status> {
        let arguments = [
            "cluster",
            "status",
            "--json",
            "--timeout=2s",
            &self.cluster_option,
        ];
        let response = self
            .client_binary
            .run_command(&arguments, COMMAND_TIMEOUT)?;
        Ok(Status(response.output))
    }

    /// Waits until no node counts among the failed third, and exactly the current token workers are listed.
    /// Records a timeout and returns false.
    pub fn wait_until_recovered(&mut self) -> Result<bool> {
        let start = Instant::now();
        loop {
            thread::sleep(Duration::from_millis(200));
            self.record_exits()?;
            let elapsed = start.elapsed();
            let status = self.get_status()?;
            let is_recovered = |(index, node): (usize, &NodeProcess)| match node.role {
                Role::TokenWorker => status.find_worker(&node.address).is_none() == node.is_removed,
                _ => status.is_recovered(index, elapsed),
            };
            if self.nodes.iter().enumerate().all(is_recovered) {
                return Ok(true);
            }
            if elapsed > COMPLETION_TIMEOUT {
                self.recorder.record_event(Event::RecoveryTimedOut {
                    last_status: status.0,
                })?;
                return Ok(false);
            }
        }
    }
}
