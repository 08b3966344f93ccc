//! Additions and removals of nodes, and disks that are older than those changes.

use std::ops::Range;
use std::time::Duration;

use fleetcheck_cluster::client::Client;
use fleetcheck_cluster::config::Role;
use fleetcheck_cluster::log::{Run, Selection};
use rustix::process::Signal;

use crate::local_cluster::{CLUSTER, TestCluster};
use crate::replicated_log::{assert_history, copy_log, save_run, wait_for_voters};
use crate::support::{COUNTER, Sandbox, assert_contains, wait_until};

const FOUNDERS: Range<usize> = 0..4;
const ADDED_NODES: Range<usize> = 4..12;

pub fn copy_cluster_files(sandbox: &Sandbox, directory: &str) {
    std::fs::create_dir(sandbox.get_path(directory)).unwrap();
    let entries = sandbox.get_path("cluster").read_dir().unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    for name in names.filter(|name| name == "cluster.toml" || name.ends_with(".pem")) {
        let content = sandbox.read_file(&format!("cluster/{name}"));
        sandbox.write_file(&format!("{directory}/{name}"), content);
    }
}

/// Waits until no node has a renamed log whose runs are not imported.
pub fn wait_for_imports(cluster: &TestCluster) {
    wait_until(|| {
        let mut files = cluster
            .nodes
            .iter()
            .flat_map(|node| node.data_dir.read_dir().unwrap());
        !files.any(|file| {
            file.unwrap()
                .file_name()
                .to_string_lossy()
                .starts_with("import-pending-")
        })
    });
}

/// A cluster that has grown from 4 nodes to 12, with a result from before and one from after.
///
/// The operator's cluster file is in `current`, and is never copied to the founders, whose file is
/// in `cluster`. `old` keeps the first file.
struct GrownCluster<'a> {
    sandbox: &'a Sandbox,
    cluster: TestCluster<'a>,
    client: Client,
    history: Vec<Run>,
    logs_before_addition: Vec<Vec<u8>>,
    logs_before_promotion: Vec<Vec<u8>>,
}

impl<'a> GrownCluster<'a> {
    fn start(sandbox: &'a Sandbox) -> Self {
        let mut cluster = TestCluster::start(sandbox, 1);
        copy_cluster_files(sandbox, "old");
        copy_cluster_files(sandbox, "current");
        let mut history = vec![save_run(&mut cluster.create_client())];
        let logs_before_addition = FOUNDERS.map(|node| copy_log(&cluster, node)).collect();
        ADDED_NODES.for_each(|_| _ = cluster.add_node(Role::Worker, "current"));
        let logs_before_promotion = FOUNDERS.map(|node| copy_log(&cluster, node)).collect();
        ADDED_NODES.for_each(|node| cluster.restart_node_with_options(node, "--cluster current"));
        let mut client = cluster.create_client_in("current");
        wait_for_voters(&mut client, 12);
        history.push(save_run(&mut client));
        Self {
            sandbox,
            cluster,
            client,
            history,
            logs_before_addition,
            logs_before_promotion,
        }
    }

    /// Restarts the founders on `logs`, or else wiped, with the cluster file in `directory`.
    fn restart_founders(&mut self, logs: &[Vec<u8>], directory: &str) {
        FOUNDERS.for_each(|node| self.cluster.kill_node(node));
        for node in FOUNDERS {
            let path = self.cluster.get_log_path(node);
            match logs.get(node) {
                Some(log) => std::fs::write(path, log).unwrap(),
                None => std::fs::remove_file(path).unwrap(),
            }
            (self.cluster).restart_node_with_options(node, &format!("--cluster {directory}"));
        }
    }

    fn signal_added_nodes(&self, signal: Signal) {
        ADDED_NODES.for_each(|node| self.cluster.signal_node(node, signal));
    }

    /// Pauses the added nodes, and restarts the founders with their first logs and cluster file.
    fn isolate_restored_images(&mut self) {
        self.signal_added_nodes(Signal::STOP);
        self.restart_founders(&self.logs_before_addition.clone(), "old");
    }

    #[track_caller]
    fn assert_no_leader(&self, directory: &str) {
        let command = format!("status 2 --cluster {directory} --timeout 8s");
        let output = self.sandbox.run_command(&command, 3);
        assert_contains(&output.stderr, "no leader with a quorum");
    }

    /// Asserts that every node catches up, and that a founder then serves the whole history.
    fn assert_recovery(&mut self) {
        assert_history(&mut self.client, &self.history);
        wait_for_voters(&mut self.client, 12);
        wait_until(|| self.client.get_status().unwrap().leader.node_id < 3);
        assert_history(&mut self.client, &self.history);
    }

    /// Waits until the founders have rejoined, and appends their `runs` to the expected history.
    fn expect_imports(&mut self, runs: &[Run]) {
        wait_for_voters(&mut self.client, 12);
        wait_for_imports(&self.cluster);
        for run in runs {
            let id = self.history.len() as u64 + 1;
            self.history.push(Run { id, ..run.clone() });
        }
    }

    /// No client finds a leader while the founders cannot reach the added nodes.
    fn assert_isolated_founders_wait(&mut self, logs: &[Vec<u8>]) {
        self.signal_added_nodes(Signal::STOP);
        self.restart_founders(logs, "cluster");
        self.assert_no_leader("old");
        self.signal_added_nodes(Signal::CONT);
        self.assert_recovery();
    }
}

#[test]
fn founders_rolled_back_to_before_later_nodes_joined_keep_the_later_results() {
    let sandbox = Sandbox::new(COUNTER);
    let mut grown = GrownCluster::start(&sandbox);
    grown.restart_founders(&grown.logs_before_addition.clone(), "current");
    grown.assert_recovery();
}

#[test]
fn isolated_founders_rolled_back_to_before_an_addition_elect_no_leader() {
    let sandbox = Sandbox::new(COUNTER);
    let mut grown = GrownCluster::start(&sandbox);
    grown.assert_isolated_founders_wait(&grown.logs_before_addition.clone());
}

#[test]
fn isolated_founders_rolled_back_to_before_a_promotion_elect_no_leader() {
    let sandbox = Sandbox::new(COUNTER);
    let mut grown = GrownCluster::start(&sandbox);
    grown.assert_isolated_founders_wait(&grown.logs_before_promotion.clone());
}

#[test]
fn isolated_founders_that_are_wiped_form_no_second_cluster() {
    let sandbox = Sandbox::new(COUNTER);
    GrownCluster::start(&sandbox).assert_isolated_founders_wait(&[]);
}

/// With the old cluster file too, the founders cannot tell this from a power loss before the addition.
#[test]
fn a_leader_of_restored_machine_images_changes_no_saved_result() {
    let sandbox = Sandbox::new(COUNTER);
    let mut grown = GrownCluster::start(&sandbox);
    grown.isolate_restored_images();
    let mut old_client = grown.cluster.create_client_in("old");
    let first_run = save_run(&mut old_client);
    // A second restart raises the term of the founders further above that of the added nodes.
    let logs = Vec::from_iter(FOUNDERS.map(|node| copy_log(&grown.cluster, node)));
    grown.restart_founders(&logs, "old");
    let second_run = save_run(&mut old_client);
    assert_eq!([first_run.id, second_run.id], [2, 3]);
    grown.assert_no_leader("current");

    grown.signal_added_nodes(Signal::CONT);
    grown.client = grown.cluster.create_client_in("current");
    grown.expect_imports(&[first_run, second_run]);
    grown.assert_recovery();
    assert_history(&mut old_client, &grown.history);
    for node in FOUNDERS {
        let files = std::fs::read_dir(&grown.cluster.nodes[node].data_dir).unwrap();
        let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
        let renamed_count = names.filter(|name| name.contains("outdated")).count();
        assert_eq!(renamed_count, 1, "node {node} joined the old cluster again");
    }
}

#[test]
fn a_run_that_restored_machine_images_confirm_is_kept() {
    let sandbox = Sandbox::new(COUNTER);
    let mut grown = GrownCluster::start(&sandbox);
    grown
        .client
        .delete_runs(Selection::Runs(vec![1.into(), 2.into()]))
        .unwrap();
    grown.isolate_restored_images();
    let run = save_run(&mut grown.cluster.create_client_in("old"));
    grown.signal_added_nodes(Signal::CONT);
    let mut client = grown.cluster.create_client_in("current");
    wait_for_voters(&mut client, 12);
    wait_for_imports(&grown.cluster);
    let status = client.wait_for_run(run.get_handle(), Duration::ZERO);
    let expected = Run { id: 3, ..run };
    assert_eq!(status.expect("the confirmed run is lost").run, expected);
    assert_history(&mut client, &[expected]);
}

#[test]
#[should_panic(expected = "the id selects another run")]
fn known_issue_a_run_that_restored_machine_images_confirm_keeps_its_id() {
    let sandbox = Sandbox::new(COUNTER);
    let mut grown = GrownCluster::start(&sandbox);
    grown.isolate_restored_images();
    let run = save_run(&mut grown.cluster.create_client_in("old"));
    grown.signal_added_nodes(Signal::CONT);
    let mut client = grown.cluster.create_client_in("current");
    wait_for_voters(&mut client, 12);
    wait_for_imports(&grown.cluster);
    let status = client.wait_for_run(run.id.into(), Duration::ZERO).unwrap();
    assert_eq!(status.run, run, "the id selects another run");
}

/// The founders make more changes than the cluster has, so only the ids tell the generations apart.
#[test]
fn restored_machine_images_that_change_their_nodes_replace_no_current_log() {
    let sandbox = Sandbox::new(COUNTER);
    let mut grown = GrownCluster::start(&sandbox);
    grown.isolate_restored_images();
    let addresses = ADDED_NODES.map(|node| grown.cluster.nodes[node].address.clone());
    for address in addresses.chain(["127.0.2.1".to_owned()]) {
        sandbox.run_command(&format!("cluster add {address} --cluster old"), 0);
    }
    let mut old_client = grown.cluster.create_client_in("old");
    let fork_history = [grown.history[0].clone(), save_run(&mut old_client)];

    grown.signal_added_nodes(Signal::CONT);
    for node in [FOUNDERS.start, ADDED_NODES.start] {
        let path = format!("cluster/node-{node}/node.log");
        wait_until(|| sandbox.read_file(&path).contains("conflicting generation"));
    }
    grown.client = grown.cluster.create_client_in("current");
    grown.history.push(save_run(&mut grown.client));
    assert_history(&mut grown.client, &grown.history);
    assert_history(&mut old_client, &fork_history);
    let workers = old_client.get_status().unwrap().live.workers;
    assert_eq!(workers.len(), 1, "a current worker joined the founders");

    let logs = Vec::from_iter(FOUNDERS.map(|node| copy_log(&grown.cluster, node)));
    grown.restart_founders(&logs, "current");
    grown.expect_imports(&fork_history[1..]);
    grown.assert_recovery();
}

/// The founders assign id 2 again, and the current log has a verified run 2.
#[test]
fn a_client_of_restored_machine_images_never_gets_the_verdict_of_another_run() {
    let sandbox = Sandbox::new(COUNTER);
    let mut grown = GrownCluster::start(&sandbox);
    grown.isolate_restored_images();
    // Without their only worker, the founders cannot finish a run.
    grown.cluster.kill_node(3);
    let mut old_client = grown.cluster.create_client_in("old");
    sandbox.write_file(
        "violation.m",
        format!("{COUNTER}\ninvariant \"violated\" false;"),
    );
    let handle = std::thread::scope(|scope| {
        let check = scope.spawn(|| sandbox.run_command("check violation.m --cluster old", 1));
        wait_until(|| old_client.list_runs(9).is_ok_and(|runs| runs.len() == 2));
        let handle = sandbox
            .run_command("submit violation.m --submitter image --cluster old", 0)
            .stdout;
        grown.signal_added_nodes(Signal::CONT);
        check.join().unwrap();
        handle
    });

    (grown.cluster).restart_node_with_options(3, "--cluster current");
    wait_for_voters(&mut grown.cluster.create_client_in("current"), 12);
    wait_for_imports(&grown.cluster);
    assert!(handle.starts_with("3-"));
    let output = sandbox.run_command(&format!("wait {handle} --cluster old --json"), 1);
    let result: serde_json::Value = serde_json::from_str(&output.stdout).unwrap();
    assert_eq!(result["submitter"], "image");
    assert_eq!(result["run_id"], 4);
    // No run has had both the id 3 and the checksum of the verified run 2.
    let verified_handle = grown.history[1].get_handle().to_string();
    let handle = verified_handle.replacen("2-", "3-", 1);
    for command in ["wait", "status", "cancel", "report"] {
        let output = sandbox.run_command(&format!("{command} {handle} --cluster old"), 3);
        assert_contains(&output.stderr, "log has no run 3-");
    }
    sandbox.run_command(&format!("wait {verified_handle} --cluster old"), 0);
}

#[test]
fn a_new_node_replaces_the_leader() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    let mut client = cluster.create_client();
    let run = save_run(&mut client);
    let node = cluster.add_node(Role::Coordinator, "cluster");
    cluster.restart_node(node);
    wait_for_voters(&mut client, 5);

    sandbox.run_command(&format!("cluster remove 0 {CLUSTER}"), 0);
    wait_for_voters(&mut client, 4);
    wait_until(|| (sandbox.read_file("cluster/node-0/node.log")).contains("node 0 was removed"));
    cluster.kill_node(1);
    assert_history(&mut client, &[run]);
}

#[test]
fn a_cluster_that_has_shrunk_recovers_from_a_crash_of_every_node() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 6);
    let mut client = cluster.create_client();
    let run = save_run(&mut client);
    for node in 4..9 {
        sandbox.run_command(&format!("cluster remove {node} {CLUSTER}"), 0);
    }
    FOUNDERS.for_each(|node| cluster.kill_node(node));
    FOUNDERS.for_each(|node| cluster.restart_node(node));
    assert_history(&mut client, &[run]);
}

#[test]
fn changes_that_contradict_the_cluster_are_refused() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    copy_cluster_files(&sandbox, "old");
    cluster.add_node(Role::Worker, "cluster");
    let conflict = format!("node 4 is the worker at {}", cluster.nodes[4].address);
    for (command, cause) in [
        ("add 127.0.2.1", conflict.as_str()),
        ("remove 5", "no node 5"),
    ] {
        let output = sandbox.run_command(&format!("cluster {command} --cluster old"), 2);
        assert_contains(&output.stderr, cause);
    }
}

/// That leader may have been suspended during the restore of a backup from before the addition.
#[test]
fn a_leader_without_a_quorum_does_not_change_the_cluster_file_of_a_client() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    copy_cluster_files(&sandbox, "old");
    let expected = sandbox.read_file("old/cluster.toml");
    cluster.add_node(Role::Worker, "cluster");
    let leader = cluster.create_client().get_status().unwrap().leader.node_id as usize;
    let followers = || FOUNDERS.filter(|&node| node != leader);
    followers().for_each(|node| cluster.signal_node(node, Signal::STOP));
    sandbox.run_command("runs --cluster old --timeout 3s", 3);
    assert_eq!(sandbox.read_file("old/cluster.toml"), expected);

    followers().for_each(|node| cluster.signal_node(node, Signal::CONT));
    sandbox.run_command("runs --cluster old", 0);
    assert_ne!(sandbox.read_file("old/cluster.toml"), expected);
}
