//! The creation of the log, and the loss of more disks than it tolerates.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use fleetcheck_cluster::config::ClusterConfig;

use crate::local_cluster::{CLUSTER, TestCluster};
use crate::node_changes::{copy_cluster_files, wait_for_log_line};
use crate::replicated_log::{assert_history, copy_log, save_run, wait_for_voters};
use crate::support::{
    COUNTER, ChildGuard, Sandbox, assert_contains, read_after_marker, wait_until,
};

#[track_caller]
fn assert_no_log(sandbox: &Sandbox, directory: &str) {
    wait_until(|| {
        let output = sandbox.run_command(
            &format!("submit model.m --cluster {directory} --timeout 5s"),
            3,
        );
        output.stderr.contains("has no log")
    });
}

#[test]
fn only_a_client_in_the_directory_of_init_creates_the_log() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.run_command("cluster init cluster --coordinators 1 --workers 2", 0);
    copy_cluster_files(&sandbox, "copy");
    // Two thirds of the nodes suffice.
    let _nodes = [("coordinator", 0), ("worker", 1)].map(|(role, node)| {
        let arguments =
            format!("{role} --node {node} --threads 1 --data-dir node-{node} --cluster copy");
        ChildGuard(
            sandbox
                .create_command(&arguments)
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    });
    assert_no_log(&sandbox, "copy");
    // The nodes delete a copy of the file.
    sandbox.write_file("copy/bootstrap", "");
    sandbox.run_command(&format!("cluster status {CLUSTER} --timeout 5m"), 0);
    wait_until(|| !sandbox.get_path("copy/bootstrap").exists());
    assert!(!sandbox.get_path("cluster/bootstrap").exists());
    sandbox.run_command("check model.m --cluster copy", 0);
}

#[test]
fn wiped_nodes_form_no_second_log() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    for node in 0..4 {
        cluster.kill_node(node);
        fs::remove_dir_all(&cluster.nodes[node].data_dir).unwrap();
    }
    let output = sandbox.run_command("cluster up --data-dir cluster", 2);
    assert_contains(&output.stderr, "has no log");
    (0..4).for_each(|node| cluster.restart_node(node));
    assert_no_log(&sandbox, "cluster");
}

/// The new cluster has the addresses and the credentials of the old one, so only its id fences the old disk.
#[test]
fn a_new_cluster_refuses_an_old_disk_and_restores_its_runs() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    let run = save_run(&mut cluster.create_client());
    let old_node = cluster.get_status().leader.node_id as usize;
    let new_nodes = || (0..4).filter(|&node| node != old_node);
    copy_cluster_files(&sandbox, "new");
    let old_id = ClusterConfig::load(&sandbox.get_path("new"))
        .unwrap()
        .cluster_id;
    sandbox.write_file(
        "new/cluster.toml",
        sandbox
            .read_file("new/cluster.toml")
            .replace(&old_id, "new"),
    );
    sandbox.write_file("new/bootstrap", "");
    (0..4).for_each(|node| cluster.kill_node(node));
    for node in new_nodes() {
        fs::remove_dir_all(&cluster.nodes[node].data_dir).unwrap();
        cluster.restart_node_with_options(node, "--cluster new");
    }
    cluster.restart_node(old_node);
    let mut client = cluster.create_client_in("new");
    assert_history(&mut client, &[]);
    wait_for_log_line(&sandbox, old_node, "it belongs to cluster new");
    assert!(!client.get_status().unwrap().members[old_node].is_up);
    sandbox.run_command(&format!("submit model.m {CLUSTER} --timeout 3s"), 3);

    cluster.kill_node(old_node);
    let (role, directory) = (
        cluster.nodes[old_node].role,
        format!("cluster/node-{old_node}"),
    );
    let output = sandbox.run_command(
        &format!("{role} --node {old_node} --data-dir {directory} --cluster new"),
        2,
    );
    assert_contains(&output.stderr, &old_id);
    sandbox.run_command(
        &format!("cluster restore {directory}/log.redb --cluster new"),
        0,
    );
    assert_history(&mut client, &[run]);
}

/// Three of four disks are rolled back, which looks like a power loss. They assign id 2 again.
#[test]
fn a_node_with_runs_that_the_leader_lacks_exits_and_its_log_restores_them() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    save_run(&mut cluster.create_client());
    let images = Vec::from_iter((0..4).map(|node| copy_log(&cluster, node)));
    let violation = cluster.run_command("check model.m --const LIMIT=6", 1);
    let status = format!("status {}", violation["handle"].as_str().unwrap());
    let late_node = cluster.get_status().leader.node_id as usize;
    (0..4).for_each(|node| cluster.kill_node(node));
    for node in (0..4).filter(|&node| node != late_node) {
        fs::write(cluster.get_log_path(node), &images[node]).unwrap();
        cluster.restart_node(node);
    }
    let mut client = cluster.create_client();
    let verified = save_run(&mut client);
    assert_eq!(violation["run_id"], verified.id);
    assert_contains(
        cluster.run_command(&status, 3)["error"].as_str().unwrap(),
        "has no run",
    );

    let (role, directory) = (
        cluster.nodes[late_node].role,
        format!("cluster/node-{late_node}"),
    );
    let output = sandbox.run_command(
        &format!("{role} --node {late_node} --data-dir {directory} {CLUSTER}"),
        4,
    );
    assert_contains(&output.stderr, "fleetcheck cluster restore");
    cluster.run_command(&format!("cluster restore {directory}/log.redb"), 0);
    fs::remove_dir_all(&cluster.nodes[late_node].data_dir).unwrap();
    cluster.restart_node(late_node);
    wait_for_voters(&mut client, 4);
    assert_eq!(
        cluster.run_command(&status, 1)["violation"],
        violation["violation"]
    );
    assert_eq!(
        client
            .wait_for_run(verified.get_handle(), Duration::ZERO)
            .unwrap()
            .run,
        verified
    );
}

#[test]
fn a_damaged_log_is_an_internal_error_and_that_of_another_node_is_invalid_usage() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    cluster.kill_node(3);
    let command = format!("worker --node 3 --data-dir cluster/node-3 {CLUSTER}");
    let mut log = std::fs::read(cluster.get_log_path(3)).unwrap();
    log[4096..].fill(0);
    for (content, exit_code) in [(log, 4), (copy_log(&cluster, 0), 2)] {
        std::fs::remove_file(cluster.get_log_path(3)).unwrap();
        std::fs::write(cluster.get_log_path(3), content).unwrap();
        assert_contains(
            &sandbox.run_command(&command, exit_code).stderr,
            "cannot use the log",
        );
    }
}

#[test]
fn a_host_name_selects_the_worker_that_is_a_member_and_has_its_credential() {
    let sandbox = Sandbox::new("");
    sandbox.run_command("cluster init cluster --workers 3", 0);
    let header = "version = 2\nvoters = 'all'\ngeneration = [7]\nremoved_nodes = [3]";
    let text = sandbox.read_file("cluster/cluster.toml");
    sandbox.write_file("cluster/cluster.toml", text.replace("version = 3", header));
    fs::remove_file(sandbox.get_path("cluster/node-4.pem")).unwrap();
    let config = ClusterConfig::load(&sandbox.get_path("cluster")).unwrap();
    let host = config.nodes[5].get_host().unwrap();
    let mut command = sandbox.create_command(&format!(
        "worker --node {host} --listen 127.0.0.1:0 --data-dir node {CLUSTER}"
    ));
    let mut worker = ChildGuard(command.stderr(Stdio::piped()).spawn().unwrap());
    let line = read_after_marker(worker.0.stderr.take().unwrap(), "started");
    assert_contains(&line, "node_id=5");
}

#[test]
fn cluster_up_waits_for_a_port_that_an_exiting_node_holds() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    cluster.kill_node(0);
    let listener = std::net::TcpListener::bind(cluster.get_address(0)).unwrap();
    drop(cluster);
    std::fs::remove_file(sandbox.get_path("cluster/nodes.json")).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(1));
        drop(listener);
    });
    save_run(&mut TestCluster::start(&sandbox, 1).create_client());
}
