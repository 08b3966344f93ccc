//! The nodes of a cluster on this machine, and its membership.

use std::fs;
use std::ops::RangeInclusive;
use std::path::{self, Path};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use rustix::process::Signal;

use crate::campaign::{Campaign, Scenario};
use crate::client::COMPLETION_TIMEOUT;
use crate::command::{COMMAND_TIMEOUT, Program, format_cluster_option, format_path};
use crate::disk::{CLUSTER_FILE, DATA_DIRECTORY, Disk};
use crate::history::{Event, Recorder};
use crate::network::Network;
use crate::node::{NodeProcess, Role};
use crate::status::Status;

/// A change of the membership waits for a leader through the faults of an episode.
const ADMIN_TIMEOUT_OPTION: &str = "--timeout=240s";

/// The nodes that found a cluster.
#[derive(Clone, Copy)]
pub struct Topology {
    coordinator_count: usize,
    worker_count: usize,
    has_voting_workers: bool,
    thread_count: usize,
}

impl Topology {
    pub fn generate(rng: &mut Rng, worker_counts: RangeInclusive<usize>) -> Self {
        let coordinator_count = if rng.u8(..4) == 0 { 1 } else { 3 };
        Self {
            coordinator_count,
            worker_count: rng.usize(worker_counts),
            has_voting_workers: coordinator_count == 1 || rng.u8(..4) != 0,
            thread_count: rng.usize(1..=2),
        }
    }
}

pub struct Cluster<'a> {
    /// By index in the cluster file, which keeps the removed nodes.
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
    directory: &'a Path,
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
        let roles = [
            vec![Role::Coordinator; topology.coordinator_count],
            vec![Role::Worker; topology.worker_count],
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
            if topology.has_voting_workers {
                "--voters=all"
            } else {
                "--voters=coordinators"
            },
        ])?;
        (self.nodes.iter().enumerate())
            .try_for_each(|(index, node)| node.disk.install_configuration(self.directory, index))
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
            Network::format_address(index)
        } else {
            let port = fastrand::u16(7401..8000);
            format!("{}.{}:{port}", self.loopback_subnet, index + 1)
        };
        let mut command = binary.build_command();
        let thread_option = format!("--threads={}", self.topology.thread_count);
        match role {
            Role::Coordinator => command.arg("coordinator"),
            Role::Worker => command.args(["worker", &thread_option]),
        };
        command.arg(format!("--node={index}"));
        command.arg("--cluster").arg(directory.join(CLUSTER_FILE));
        command
            .arg("--data-dir")
            .arg(directory.join(DATA_DIRECTORY));
        let node = NodeProcess::new(role, disk, command, directory.with_extension("log"))?;
        self.nodes.push(node);
        Ok(address)
    }

    /// Appends a node to the cluster file, and starts it.
    pub fn add_node(&mut self, role: Role) -> Result<usize> {
        let (index, address) = (self.nodes.len(), self.create_node(role)?);
        let mut arguments = vec![
            "cluster",
            "add",
            &address,
            ADMIN_TIMEOUT_OPTION,
            &self.cluster_option,
        ];
        arguments.extend((role == Role::Coordinator).then_some("--coordinator"));
        self.client_binary.run_checked(&arguments)?;
        self.nodes[index]
            .disk
            .install_configuration(self.directory, index)?;
        self.nodes[index].resume()?;
        Ok(index)
    }

    /// Removes a node from the membership. Its process is left as it is, and is never restarted.
    pub fn remove_node(&mut self, index: usize) -> Result<()> {
        self.record_exits()?;
        self.nodes[index].is_removed = true;
        let node = index.to_string();
        let arguments = [
            "cluster",
            "remove",
            &node,
            ADMIN_TIMEOUT_OPTION,
            &self.cluster_option,
        ];
        self.client_binary.run_checked(&arguments)
    }

    /// Returns the indices of the nodes that have not been removed.
    pub fn list_members(&self) -> Vec<usize> {
        (0..self.nodes.len())
            .filter(|&index| !self.nodes[index].is_removed)
            .collect()
    }

    pub fn list_voters(&self) -> Vec<usize> {
        let mut members = self.list_members();
        members.retain(|&index| self.is_voting_role(self.nodes[index].role));
        members
    }

    pub fn is_voting_role(&self, role: Role) -> bool {
        role == Role::Coordinator || self.topology.has_voting_workers
    }

    /// Records each member that has ended without being killed.
    pub fn record_exits(&mut self) -> Result<()> {
        for node in self.list_members() {
            if let Some(status) = self.nodes[node].take_exit_status()? {
                let status = status.to_string();
                self.recorder
                    .record_event(Event::NodeExited { node, status })?;
            }
        }
        Ok(())
    }

    /// Starts the members that are down, continues those that are paused, and kills removed nodes.
    pub fn resume_nodes(&mut self) -> Result<()> {
        self.record_exits()?;
        self.nodes.iter_mut().try_for_each(|node| {
            if node.is_removed {
                node.kill()
            } else {
                node.resume()
            }
        })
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

    /// Waits until no node counts among the failed third, and no removed node is a member.
    /// Records a timeout and returns false.
    pub fn wait_until_recovered(&mut self) -> Result<bool> {
        let (start, voters) = (Instant::now(), self.list_voters());
        loop {
            thread::sleep(Duration::from_millis(200));
            self.record_exits()?;
            let elapsed = start.elapsed();
            let status = self.get_status()?;
            let has_removed_member = (0..self.nodes.len())
                .any(|node| self.nodes[node].is_removed && status.get_member(node).is_some());
            if !has_removed_member
                && voters
                    .iter()
                    .all(|&node| status.is_recovered(node, elapsed))
            {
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
