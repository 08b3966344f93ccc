//! The node processes of a cluster on this machine.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fastrand::Rng;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;

use crate::client::COMPLETION_TIMEOUT;
use crate::command::{COMMAND_TIMEOUT, Program, format_path};
use crate::disk::Disk;
use crate::history::{Event, Recorder};
use crate::network::Network;

#[derive(Clone, Copy, Debug)]
pub struct Topology {
    pub coordinator_count: usize,
    pub node_count: usize,
    /// The voters are the first nodes: the coordinators, or all.
    pub voter_count: usize,
    pub thread_count: usize,
}

impl Topology {
    pub fn generate(rng: &mut Rng) -> Self {
        let coordinator_count = if rng.u8(..4) == 0 { 1 } else { 3 };
        let node_count = coordinator_count + rng.usize(3..=6);
        let has_voting_workers = coordinator_count == 1 || rng.u8(..4) != 0;
        let voter_count = if has_voting_workers {
            node_count
        } else {
            coordinator_count
        };
        Self {
            coordinator_count,
            node_count,
            voter_count,
            thread_count: rng.usize(1..=2),
        }
    }
}

pub struct Cluster<'a> {
    pub topology: Topology,
    pub network: Option<Network>,
    /// The binary, in the namespace of the clients.
    pub binary: Program,
    pub cluster_file: PathBuf,
    directory: &'a Path,
    recorder: &'a Recorder,
    processes: Vec<Option<Child>>,
}

impl<'a> Cluster<'a> {
    /// Writes the configuration into `directory` and starts every node.
    pub fn start(
        binary: &Program,
        topology: Topology,
        has_partitions: bool,
        directory: &'a Path,
        recorder: &'a Recorder,
    ) -> Result<Self> {
        let network = has_partitions
            .then(|| Network::create(topology.node_count))
            .transpose()?;
        let mut cluster = Self {
            topology,
            binary: binary.with_namespace(network.as_ref().map(Network::get_client_namespace)),
            network,
            cluster_file: directory.join("cluster.toml"),
            directory,
            recorder,
            processes: (0..topology.node_count).map(|_| None).collect(),
        };
        cluster.write_configuration()?;
        cluster.resume_nodes()?;
        Ok(cluster)
    }

    fn write_configuration(&self) -> Result<()> {
        // With its own loopback subnet, a cluster keeps the addresses of its killed nodes.
        let subnet = format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(..));
        let hosts: Vec<_> = (0..self.topology.node_count)
            .map(|node| match self.network {
                Some(_) => Network::format_address(node),
                None => format!("{subnet}.{}:{}", node + 1, fastrand::u16(7401..8000)),
            })
            .collect();
        let hosts_file = self.directory.join("hosts.txt");
        fs::write(&hosts_file, hosts.join("\n"))?;
        let Topology {
            coordinator_count,
            node_count,
            voter_count,
            ..
        } = self.topology;
        self.binary.run_checked(&[
            "cluster",
            "init",
            format_path(self.directory)?,
            &format!("--hosts={}", format_path(&hosts_file)?),
            &format!("--coordinators={coordinator_count}"),
            if voter_count == node_count {
                "--voters=all"
            } else {
                "--voters=coordinators"
            },
        ])
    }

    pub fn get_disk(&self, node: usize) -> Disk {
        Disk {
            data_directory: self.directory.join(format!("node-{node}")),
        }
    }

    fn spawn_node(&self, node: usize) -> Result<Child> {
        let namespace = self
            .network
            .as_ref()
            .map(|network| network.get_node_namespace(node));
        let mut command = self.binary.with_namespace(namespace).build_command();
        if node < self.topology.coordinator_count {
            command.arg("coordinator");
        } else {
            command.args([
                "worker",
                "--threads",
                &self.topology.thread_count.to_string(),
            ]);
        }
        let log_path = self.directory.join(format!("node-{node}.log"));
        command
            .args([
                "--node",
                &node.to_string(),
                "--cluster",
                format_path(&self.cluster_file)?,
            ])
            .args([
                "--data-dir",
                format_path(&self.get_disk(node).data_directory)?,
            ])
            .stdin(Stdio::null())
            .stderr(File::options().create(true).append(true).open(log_path)?)
            .spawn()
            .with_context(|| format!("cannot start node {node}"))
    }

    /// Records each node that has ended without being killed.
    pub fn record_exits(&mut self) -> Result<()> {
        for (node, process) in self.processes.iter_mut().enumerate() {
            if let Some(status) = process.as_mut().map(Child::try_wait).transpose()?.flatten() {
                *process = None;
                self.recorder.record_event(Event::NodeExited {
                    node,
                    status: status.to_string(),
                })?;
            }
        }
        Ok(())
    }

    /// Starts the nodes that are down, and continues those that are paused.
    pub fn resume_nodes(&mut self) -> Result<()> {
        self.record_exits()?;
        for node in 0..self.topology.node_count {
            match self.processes[node] {
                Some(_) => self.signal_node(node, Signal::CONT)?,
                None => self.processes[node] = Some(self.spawn_node(node)?),
            }
        }
        Ok(())
    }

    pub fn signal_node(&self, node: usize, signal: Signal) -> Result<()> {
        if let Some(process) = &self.processes[node] {
            kill_process(Pid::from_child(process), signal)?;
        }
        Ok(())
    }

    /// Returns once every thread of the node has stopped.
    pub fn pause_node(&self, node: usize) -> Result<()> {
        self.signal_node(node, Signal::STOP)?;
        if let Some(process) = &self.processes[node] {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(process)), options)?;
        }
        Ok(())
    }

    pub fn kill_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        self.record_exits()?;
        let mut processes: Vec<_> = nodes
            .iter()
            .filter_map(|&node| self.processes[node].take())
            .collect();
        processes.iter_mut().try_for_each(Child::kill)?;
        for process in &mut processes {
            process.wait()?;
        }
        Ok(())
    }

    /// Copies the disk of a running node, as a crash at this moment would leave it.
    pub fn snapshot_disk(&self, node: usize) -> Result<()> {
        self.pause_node(node)?;
        self.get_disk(node).save_snapshot()?;
        self.signal_node(node, Signal::CONT)
    }

    /// Returns the output of `cluster status`, which is not an object if no leader answered.
    pub fn get_status(&self) -> Result<Value> {
        let cluster_file = format_path(&self.cluster_file)?;
        let arguments = [
            "cluster",
            "status",
            "--json",
            "--timeout=2s",
            "--cluster",
            cluster_file,
        ];
        Ok(self.binary.run_command(&arguments, COMMAND_TIMEOUT)?.output)
    }

    /// Waits until no node counts among the failed third. Records a timeout and returns false.
    pub fn wait_until_recovered(&mut self) -> Result<bool> {
        let start = Instant::now();
        loop {
            thread::sleep(Duration::from_millis(200));
            self.record_exits()?;
            let elapsed = start.elapsed();
            let status = self.get_status()?;
            if (0..self.topology.voter_count)
                .all(|node| is_recovered(&status["members"][node], elapsed))
            {
                return Ok(true);
            }
            if elapsed > COMPLETION_TIMEOUT {
                self.recorder.record_event(Event::RecoveryTimedOut {
                    last_status: status,
                })?;
                return Ok(false);
            }
        }
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        for process in self.processes.iter_mut().flatten() {
            // An error means that the process is already gone.
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

/// Returns whether `member` is a caught-up voter that the leader heard within `max_silence`.
fn is_recovered(member: &Value, max_silence: Duration) -> bool {
    let silence = serde_json::from_value::<Duration>(member["silence"].clone());
    ["is_up", "is_caught_up", "is_voter"]
        .iter()
        .all(|&field| member[field] == true)
        && silence.is_ok_and(|silence| silence < max_silence)
}
