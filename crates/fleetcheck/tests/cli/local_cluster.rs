//! A cluster of real processes in a sandbox, and faults for its nodes.

use std::collections::BTreeMap;
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use fleetcheck_cluster::api::ClusterStatus;
use fleetcheck_cluster::client::Client;
use fleetcheck_cluster::config::{ClusterConfig, Role};
use fleetcheck_cluster::launcher::LaunchedNode;
use fleetcheck_cluster::log::RunHandle;
use fleetcheck_protocol::status::{EventKind, EvictionCause, RunStatus, WorkerState};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{ChildGuard, Sandbox, wait_until};

pub const CLUSTER: &str = "--cluster cluster/cluster.toml";

pub struct TestCluster<'a> {
    sandbox: &'a Sandbox,
    /// By node id.
    pub nodes: Vec<LaunchedNode>,
    /// The node ids of the workers.
    pub workers: Vec<usize>,
    /// The launcher, whose nodes end with it, and the restarted nodes.
    processes: Vec<ChildGuard>,
}

impl<'a> TestCluster<'a> {
    /// Starts 3 coordinators and `worker_count` workers with one thread each.
    pub fn start(sandbox: &'a Sandbox, worker_count: usize) -> Self {
        Self::start_with_options(sandbox, &format!("--workers {worker_count}"))
    }

    /// `options` are those of `cluster up`.
    pub fn start_with_options(sandbox: &'a Sandbox, options: &str) -> Self {
        let arguments = format!("cluster up --data-dir cluster --threads 1 {options}");
        let mut launcher = ChildGuard(
            sandbox
                .create_command(&arguments)
                .stdout(Stdio::null())
                .spawn()
                .unwrap(),
        );
        wait_until(|| {
            assert_eq!(launcher.0.try_wait().unwrap(), None, "the launcher exited");
            sandbox.get_path("cluster/nodes.json").exists()
        });
        let nodes: Vec<LaunchedNode> =
            serde_json::from_str(&sandbox.read_file("cluster/nodes.json")).unwrap();
        let workers = (0..nodes.len())
            .filter(|&node| nodes[node].role == Role::Worker)
            .collect();
        Self {
            sandbox,
            nodes,
            workers,
            processes: vec![launcher],
        }
    }

    /// Starts only `members` of the existing cluster file, without a launcher.
    pub fn start_members(sandbox: &'a Sandbox, members: &[usize]) -> Self {
        let config = ClusterConfig::load(&sandbox.get_path("cluster")).unwrap();
        let nodes = config.nodes.into_iter().enumerate();
        let nodes = nodes.map(|(index, node)| LaunchedNode {
            role: node.role,
            pid: 0,
            data_dir: sandbox.get_path(&format!("cluster/node-{index}")),
            address: node.address,
        });
        let mut cluster = Self {
            sandbox,
            nodes: nodes.collect(),
            workers: Vec::new(),
            processes: Vec::new(),
        };
        members.iter().for_each(|&node| cluster.restart_node(node));
        cluster
    }

    /// Runs a command on this cluster with `--json`, asserts its exit code and returns its output.
    #[track_caller]
    pub fn run_command(&self, arguments: &str, expected_exit_code: i32) -> Value {
        self.sandbox
            .run_command(&format!("{arguments} {CLUSTER} --json"), expected_exit_code)
            .parse_json()
    }

    /// Submits `model.m` with `--full-width`, and returns the id of the run. The run keeps the worker
    /// that [`Self::step_run_until`] slows down.
    pub fn submit_run(&self, options: &str) -> u64 {
        self.submit_model(&format!("model.m {options}"))
    }

    /// The same for `arguments` that name the model.
    pub fn submit_model(&self, arguments: &str) -> u64 {
        let output = self.sandbox.run_command(
            &format!("submit {arguments} --full-width --keep-slow-workers {CLUSTER}"),
            0,
        );
        output.stdout.trim().parse::<RunHandle>().unwrap().id
    }

    #[track_caller]
    pub fn wait_for_result(&self, run: u64, expected_exit_code: i32) -> Value {
        self.run_command(&format!("wait {run} --timeout 10m"), expected_exit_code)
    }

    pub fn cancel_run(&self, run: u64) {
        self.sandbox
            .run_command(&format!("cancel {run} {CLUSTER}"), 0);
    }

    pub fn get_status(&self) -> ClusterStatus {
        serde_json::from_value(self.run_command("cluster status", 0)).unwrap()
    }

    pub fn list_evictions(&self) -> Vec<(usize, EvictionCause)> {
        let evictions = self
            .get_status()
            .live
            .events
            .into_iter()
            .filter_map(|event| match event.kind {
                EventKind::WorkerEvicted { node, cause } => Some((node as usize, cause)),
                _ => None,
            });
        evictions.collect()
    }

    pub fn create_client(&self) -> Client {
        self.create_client_in("cluster")
    }

    /// Uses the cluster file in `directory`.
    pub fn create_client_in(&self, directory: &str) -> Client {
        let config = ClusterConfig::load(&self.sandbox.get_path(directory)).unwrap();
        let mut client = Client::new(&config).unwrap();
        client.set_timeout(Duration::from_secs(300));
        client
    }

    /// Waits until `node` has been asked to stop a run at its next commit.
    pub fn wait_for_stop_request(&self, node: usize) {
        let path = self.nodes[node].data_dir.join("node.log");
        let read_log = || std::fs::read_to_string(&path).unwrap();
        wait_until(|| read_log().contains("stopping at the next commit"));
    }

    pub fn get_log_path(&self, node: usize) -> PathBuf {
        self.nodes[node].data_dir.join("log.redb")
    }

    pub fn get_address(&self, node: usize) -> &str {
        &self.nodes[node].address
    }

    pub fn wait_for_worker_state(&self, node: usize, is_expected: impl Fn(WorkerState) -> bool) {
        wait_until(|| {
            let mut workers = self.get_status().live.workers.into_iter();
            workers.any(|worker| worker.node == node as u64 && is_expected(worker.state))
        });
    }

    pub fn get_segment_directory(&self, node: usize) -> PathBuf {
        self.nodes[node].data_dir.join("segments")
    }

    pub fn signal_node(&self, node: usize, signal: Signal) {
        kill_process(Pid::from_raw(self.nodes[node].pid as i32).unwrap(), signal).unwrap();
    }

    /// Kills `node`, and returns once its port is free.
    pub fn kill_node(&self, node: usize) {
        self.signal_node(node, Signal::KILL);
        wait_until(|| TcpStream::connect(&self.nodes[node].address).is_err());
    }

    /// Starts a new process for a node that was killed.
    pub fn restart_node(&mut self, node: usize) {
        self.restart_node_with_options(node, CLUSTER);
    }

    /// `options` must include `--cluster`.
    pub fn restart_node_with_options(&mut self, node: usize, options: &str) {
        let role = self.nodes[node].role;
        let arguments = format!("{role} --node {node} --threads 1 {options}");
        let mut command = self.sandbox.create_command(&arguments);
        let data_directory = &self.nodes[node].data_dir;
        std::fs::create_dir_all(data_directory).unwrap();
        let log = std::fs::File::create(data_directory.join("node.log")).unwrap();
        command.arg("--data-dir").arg(data_directory).stderr(log);
        let process = ChildGuard(command.spawn().unwrap());
        self.nodes[node].pid = process.0.id();
        self.processes.push(process);
    }

    /// Waits until `worker_count` workers are held at the sandbox's breakpoint, and returns the level
    /// of each by its process id.
    #[track_caller]
    pub fn wait_for_hits(&self, worker_count: usize) -> BTreeMap<u32, u32> {
        (self.sandbox).wait_for_hits(worker_count, || self.get_status().queue.is_empty())
    }

    /// Lets the active run advance in short steps until `condition` holds, and returns with
    /// `worker` stopped. Every round waits for `worker`, so even a fast machine cannot finish first.
    pub fn step_run_until(
        &self,
        worker: usize,
        condition: impl Fn(&RunStatus) -> bool,
    ) -> ClusterStatus {
        let mut status = None;
        wait_until(|| {
            self.signal_node(worker, Signal::CONT);
            std::thread::sleep(Duration::from_millis(25));
            self.signal_node(worker, Signal::STOP);
            std::thread::sleep(Duration::from_millis(75));
            let status = status.insert(self.get_status());
            assert!(
                !status.queue.is_empty(),
                "the run ended before the condition held"
            );
            status
                .live
                .run
                .as_ref()
                .is_some_and(|run| run.is_active && condition(run))
        });
        status.unwrap()
    }
}

/// Asserts that `result` is saved, agrees with `expected`, and that every worker owned states.
#[track_caller]
pub fn assert_same_result(result: &Value, expected: &Value) {
    assert_eq!(result["saved"], true);
    for field in [
        "verdict",
        "states",
        "transitions",
        "level_counts",
        "state_digest",
        "violation",
    ] {
        assert_eq!(result[field], expected[field], "{field}");
    }
    let worker_states = list_worker_states(result);
    assert!(!worker_states.contains(&0), "{worker_states:?}");
    assert_eq!(worker_states.iter().sum::<u64>(), result["states"]);
}

pub fn list_worker_states(result: &Value) -> Vec<u64> {
    serde_json::from_value(result["worker_states"].clone()).unwrap()
}
