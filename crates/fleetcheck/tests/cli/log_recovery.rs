//! Restores, second formations, and changes of the nodes that are repeated or missed.

use std::process::{Command, Stdio};
use std::time::Duration;

use fleetcheck_cluster::config::Role;
use fleetcheck_cluster::log::Run;
use fleetcheck_cluster::net::{BuildCheck, Network, Principal, Service};

use crate::local_cluster::{CLUSTER, TestCluster};
use crate::node_changes::{copy_cluster_files, wait_for_imports};
use crate::replicated_log::{assert_history, copy_log, save_run, wait_for_voters};
use crate::support::{
    COUNTER, ChildGuard, Sandbox, assert_contains, read_after_marker, wait_until,
};

fn wait_for_log_line(sandbox: &Sandbox, node: usize, text: &str) {
    wait_until(|| (sandbox.read_file(&format!("cluster/node-{node}/node.log"))).contains(text));
}

/// Kills all 4 nodes, and lets all but the leader form a new cluster. Returns the old leader.
fn form_without_leader(cluster: &mut TestCluster) -> usize {
    let leader = cluster.get_status().leader.node_id as usize;
    (0..4).for_each(|node| cluster.kill_node(node));
    for node in (0..4).filter(|&node| node != leader) {
        std::fs::remove_file(cluster.get_log_path(node)).unwrap();
        cluster.restart_node(node);
    }
    assert_history(&mut cluster.create_client(), &[]);
    leader
}

#[test]
fn a_backup_is_restored_after_the_wiped_nodes_have_formed_a_cluster() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    let mut client = cluster.create_client();
    let run = save_run(&mut client);
    let backup_node = form_without_leader(&mut cluster);
    cluster.restart_node(backup_node);
    wait_for_voters(&mut client, 4);
    assert_history(&mut client, &[run]);
}

#[test]
fn a_backup_that_conflicts_with_new_runs_is_kept_and_can_still_be_restored() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    let mut client = cluster.create_client();
    let run = save_run(&mut client);
    let backup_node = form_without_leader(&mut cluster);
    assert_eq!(cluster.submit_run(""), 1);
    cluster.restart_node(backup_node);
    wait_for_log_line(
        &sandbox,
        backup_node,
        "committed entries that the cluster lacks",
    );
    wait_for_voters(&mut client, 4);

    for node in 0..4 {
        cluster.kill_node(node);
        std::fs::remove_file(cluster.get_log_path(node)).unwrap();
    }
    let files = cluster.nodes[backup_node].data_dir.read_dir().unwrap();
    let mut paths = files.map(|file| file.unwrap().path());
    let kept_path = paths.find(|path| path.to_string_lossy().contains("log.outdated-"));
    std::fs::rename(kept_path.unwrap(), cluster.get_log_path(backup_node)).unwrap();
    (0..4).for_each(|node| cluster.restart_node(node));
    wait_for_voters(&mut client, 4);
    assert_history(&mut client, &[run]);
}

#[test]
fn a_late_log_keeps_its_runs_after_a_new_cluster_has_accepted_one() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    let mut client = cluster.create_client();
    let run = save_run(&mut client);
    let handle = run.get_handle();
    let late_node = form_without_leader(&mut cluster);
    cluster.submit_run("");
    cluster.restart_node(late_node);
    wait_for_voters(&mut client, 4);
    wait_for_imports(&cluster);
    let status = client.wait_for_run(handle, Duration::ZERO);
    assert_eq!(
        status.expect("the run of the late node is lost").run,
        Run { id: 2, ..run }
    );
    for expected in ["deleted run 2", "deleted 0 runs"] {
        let output = sandbox.run_command(&format!("delete {handle} {CLUSTER}"), 0);
        assert_contains(&output.stdout, expected);
    }
    cluster.wait_for_result(1, 0);
}

#[test]
fn a_cluster_that_has_grown_forms_again_after_every_disk_is_lost() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    cluster.add_node(Role::Worker, "cluster");
    for node in 0..4 {
        cluster.kill_node(node);
        std::fs::remove_file(cluster.get_log_path(node)).unwrap();
    }
    (0..5).for_each(|node| cluster.restart_node(node));
    assert_eq!(save_run(&mut cluster.create_client()).id, 1);
}

#[test]
fn coordinators_that_are_a_third_of_the_nodes_confirm_no_run_alone() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.run_command(
        "cluster init cluster --coordinators 1 --workers 2 --voters coordinators",
        0,
    );
    let mut cluster = TestCluster::start(&sandbox, 2);
    let old_log = copy_log(&cluster, 0);
    (1..3).for_each(|node| cluster.kill_node(node));
    let submit = format!("submit model.m --key nightly {CLUSTER}");
    wait_until(|| {
        let output = sandbox.run_command(&format!("{submit} --timeout 3s"), 3);
        output.stderr.contains("only 1 of 3 nodes")
    });
    cluster.restart_node(1);
    let expected = cluster.wait_for_result(1, 0);

    cluster.kill_node(0);
    std::fs::write(cluster.get_log_path(0), old_log).unwrap();
    [2, 0]
        .into_iter()
        .for_each(|node| cluster.restart_node(node));
    assert_eq!(cluster.wait_for_result(1, 0), expected);
}

/// Whether the node at `address` serves its log to the credential of `node`.
fn is_credential_accepted(sandbox: &Sandbox, node: u64, address: &str) -> bool {
    let mut network =
        Network::load(&sandbox.get_path("cluster"), Principal::SingleNode(node)).unwrap();
    network.builds = BuildCheck::new(env!("FLEETCHECK_BUILD_ID")).into();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    (runtime.block_on(network.connect(address, Service::Log))).is_ok()
}

#[test]
fn a_node_that_missed_its_removal_exits_and_is_refused_without_a_leader() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    copy_cluster_files(&sandbox, "old");
    copy_cluster_files(&sandbox, "removed");
    wait_for_voters(&mut cluster.create_client(), 4);
    cluster.kill_node(3);
    wait_until(|| cluster.create_client().remove_node(3).is_ok());
    let leader = cluster.get_status().leader.node_id as usize;
    (0..3).for_each(|node| cluster.kill_node(node));
    // With this cluster file, only the log shows the removal.
    cluster.restart_node_with_options(leader, "--cluster old");
    let is_accepted = |node| is_credential_accepted(&sandbox, node, cluster.get_address(leader));
    wait_for_log_line(&sandbox, leader, "started");
    assert!(is_accepted(0) && !is_accepted(3));
    cluster.restart_node_with_options(3, "--cluster removed");
    wait_for_log_line(&sandbox, 3, "node 3 was removed");
}

#[test]
fn removed_nodes_that_answer_each_other_exit_after_one_refusal() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 2);
    copy_cluster_files(&sandbox, "removed");
    wait_for_voters(&mut cluster.create_client(), 5);
    (3..5).for_each(|node| cluster.kill_node(node));
    (3..5).for_each(|node| wait_until(|| cluster.create_client().remove_node(node).is_ok()));
    (1..3).for_each(|node| cluster.kill_node(node));
    for node in 3..5 {
        cluster.restart_node_with_options(node, "--cluster removed");
    }
    for node in 3..5 {
        wait_for_log_line(&sandbox, node, &format!("node {node} was removed"));
    }
}

#[test]
fn concurrent_removals_keep_a_quorum() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    let mut client = cluster.create_client();
    wait_for_voters(&mut client, 4);
    cluster.kill_node(3);
    wait_until(|| !client.get_status().unwrap().members[3].is_up);
    let removals = [1, 2].map(|node| {
        let mut client = cluster.create_client();
        client.set_timeout(Duration::from_secs(60));
        std::thread::spawn(move || client.remove_node(node).err())
    });
    let errors = removals.map(|removal| removal.join().unwrap());
    assert_contains(&format!("{errors:?}"), "voters would be up");
    assert!(client.get_status().unwrap().members.len() >= 3);
}

/// The cluster file in `old` is that of a command which did not get the leader's response.
#[test]
fn an_interrupted_addition_can_be_undone_and_a_completed_one_repeated() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    copy_cluster_files(&sandbox, "old");
    cluster.add_node(Role::Worker, "cluster");
    wait_until(|| cluster.create_client().remove_node(4).is_ok());
    let command = format!("cluster add {} --cluster old", cluster.get_address(4));
    assert_contains(
        &sandbox.run_command(&command, 2).stderr,
        "belonged to node 4",
    );
    let node = cluster.add_node(Role::Worker, "old");
    let command = format!("cluster add {} --cluster old", cluster.get_address(node));
    assert_contains(
        &sandbox.run_command(&command, 0).stdout,
        "node 5 is the worker",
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
fn a_removed_node_stays_removed_after_the_cluster_has_formed_again() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    wait_until(|| cluster.create_client().remove_node(3).is_ok());
    (0..3).for_each(|node| cluster.kill_node(node));
    (0..3).for_each(|node| std::fs::remove_file(cluster.get_log_path(node)).unwrap());
    (0..3).for_each(|node| cluster.restart_node(node));
    let command = format!(
        "cluster add {} {CLUSTER} --timeout 5m",
        cluster.get_address(3)
    );
    assert_contains(
        &sandbox.run_command(&command, 2).stderr,
        "node 3 was removed",
    );
}

#[test]
fn a_host_name_still_selects_its_worker_after_another_is_added_on_that_host() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    let (host, _) = cluster.get_address(3).split_once(':').unwrap();
    let added_node = std::net::TcpListener::bind((host, 0)).unwrap();
    sandbox.run_command(
        &format!("cluster add {} {CLUSTER}", added_node.local_addr().unwrap()),
        0,
    );
    cluster.kill_node(3);
    let mut command = sandbox.create_command(&format!(
        "worker --node {host} --data-dir cluster/node-3 {CLUSTER}"
    ));
    // The second start has no log.
    for _ in 0..2 {
        let mut worker = ChildGuard(command.stderr(Stdio::piped()).spawn().unwrap());
        let line = read_after_marker(worker.0.stderr.take().unwrap(), "started");
        assert_contains(&line, "node_id=3");
        drop(worker);
        std::fs::remove_file(cluster.get_log_path(3)).unwrap();
    }
}

#[test]
fn a_host_name_does_not_select_a_removed_worker() {
    let sandbox = Sandbox::new("");
    sandbox.run_command("cluster init cluster --workers 2", 0);
    let text = sandbox.read_file("cluster/cluster.toml");
    sandbox.write_file(
        "cluster/cluster.toml",
        text.replace("removed_nodes = []", "removed_nodes = [3]"),
    );
    let config =
        fleetcheck_cluster::config::ClusterConfig::load(&sandbox.get_path("cluster")).unwrap();
    let host = config.nodes[4].get_host().unwrap();
    let mut command = sandbox.create_command(&format!(
        "worker --node {host} --listen 127.0.0.1:0 --data-dir node {CLUSTER}"
    ));
    let mut worker = ChildGuard(command.stderr(Stdio::piped()).spawn().unwrap());
    let line = read_after_marker(worker.0.stderr.take().unwrap(), "started");
    assert_contains(&line, "node_id=4");
}

#[test]
fn a_node_whose_binary_was_replaced_restarts_after_renaming_its_log() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    cluster.submit_run("");
    let node = form_without_leader(&mut cluster);
    cluster.submit_run("");
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = directory.path().join("fleetcheck");
    std::fs::hard_link(env!("CARGO_BIN_EXE_fleetcheck"), &program).unwrap();
    let role = cluster.nodes[node].role;
    let arguments = format!("{role} --node {node} --data-dir cluster/node-{node} {CLUSTER}");
    let mut command = Command::new(&program);
    command
        .args(arguments.split(' '))
        .current_dir(sandbox.get_path(""));
    let mut process = ChildGuard(command.stderr(Stdio::null()).spawn().unwrap());
    std::fs::remove_file(program).unwrap();
    let mut client = cluster.create_client();
    wait_until(|| {
        assert_eq!(process.0.try_wait().unwrap(), None);
        client.get_status().unwrap().members[node].is_current()
    });
}

#[test]
fn an_old_disk_follows_a_leader_whose_removal_a_restore_has_undone() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    let run = save_run(&mut cluster.create_client());
    wait_for_voters(&mut cluster.create_client(), 4);
    copy_cluster_files(&sandbox, "restored");
    let leader = cluster.get_status().leader.node_id as usize;
    let backup = copy_log(&cluster, leader);
    wait_until(|| cluster.create_client().remove_node(leader as u64).is_ok());
    save_run(&mut cluster.create_client());
    wait_for_voters(&mut cluster.create_client(), 3);
    let old_log = copy_log(&cluster, 3);
    wait_until(|| std::net::TcpStream::connect(cluster.get_address(leader)).is_err());
    ((0..4).filter(|&node| node != leader)).for_each(|node| cluster.kill_node(node));
    (0..4).for_each(|node| std::fs::remove_file(cluster.get_log_path(node)).unwrap());
    std::fs::write(cluster.get_log_path(leader), backup).unwrap();
    (0..4).for_each(|node| cluster.restart_node_with_options(node, "--cluster restored"));
    let mut client = cluster.create_client_in("restored");
    wait_until(|| {
        client
            .wait_for_run(run.get_handle(), Duration::ZERO)
            .is_ok()
    });
    wait_for_voters(&mut client, 4);

    cluster.kill_node(3);
    std::fs::write(cluster.get_log_path(3), old_log).unwrap();
    cluster.restart_node_with_options(3, "--cluster restored");
    // The run that was saved after the backup is imported.
    wait_until(|| client.list_runs(9).unwrap().len() == 2);
    wait_for_voters(&mut client, 4);
}

/// Shrinks 4 nodes to node 0, deletes the returned run, and restores a backup from before both. The directory
/// `restored` then has the current cluster file, and `shrunk` the old file and log of node 0.
fn restore_after_removals(sandbox: &Sandbox) -> (TestCluster<'_>, Run) {
    let mut cluster = TestCluster::start(sandbox, 1);
    let run = save_run(&mut cluster.create_client());
    wait_for_voters(&mut cluster.create_client(), 4);
    copy_cluster_files(sandbox, "restored");
    let backup = copy_log(&cluster, 1);
    for node in 1..4 {
        wait_until(|| cluster.create_client().remove_node(node as u64).is_ok());
        wait_until(|| std::net::TcpStream::connect(cluster.get_address(node)).is_err());
    }
    sandbox.run_command(&format!("delete 1 {CLUSTER}"), 0);
    cluster.kill_node(0);
    copy_cluster_files(sandbox, "shrunk");
    std::fs::copy(cluster.get_log_path(0), sandbox.get_path("shrunk/log.redb")).unwrap();

    (0..4).for_each(|node| std::fs::remove_file(cluster.get_log_path(node)).unwrap());
    std::fs::remove_file(cluster.get_log_path(1).with_extension("used")).unwrap();
    std::fs::write(cluster.get_log_path(1), backup).unwrap();
    (0..4).for_each(|node| cluster.restart_node_with_options(node, "--cluster restored"));
    let mut client = cluster.create_client_in("restored");
    wait_until(|| client.list_runs(9).is_ok_and(|runs| runs.len() == 1));
    wait_for_voters(&mut client, 4);
    (cluster, run)
}

/// Restarts node 0 with its old log, and with the cluster file in `directory`.
fn restart_old_disk(sandbox: &Sandbox, cluster: &mut TestCluster, directory: &str) {
    cluster.kill_node(0);
    std::fs::copy(sandbox.get_path("shrunk/log.redb"), cluster.get_log_path(0)).unwrap();
    cluster.restart_node_with_options(0, &format!("--cluster {directory}"));
}

fn check_old_disk_after_undone_removals(directory: &str) {
    let sandbox = Sandbox::new(COUNTER);
    let (mut cluster, run) = restore_after_removals(&sandbox);
    restart_old_disk(&sandbox, &mut cluster, directory);
    wait_for_log_line(&sandbox, 0, "polled the voters");
    let output = sandbox.read_file("cluster/node-0/node.log");
    assert!(!output.contains("decision=Recover"), "the old disk resumes");
    assert_history(&mut cluster.create_client_in("restored"), &[run]);
}

#[test]
fn an_old_disk_with_the_restored_cluster_file_does_not_repeat_undone_removals() {
    check_old_disk_after_undone_removals("restored");
}

#[test]
#[should_panic(expected = "the old disk resumes")]
fn known_issue_an_old_disk_with_its_own_cluster_file_does_not_repeat_undone_removals() {
    check_old_disk_after_undone_removals("shrunk");
}

#[test]
#[should_panic(expected = "the old disk refuses a member")]
fn known_issue_an_old_disk_with_the_restored_cluster_file_accepts_its_members() {
    let sandbox = Sandbox::new(COUNTER);
    let (mut cluster, _) = restore_after_removals(&sandbox);
    restart_old_disk(&sandbox, &mut cluster, "restored");
    wait_for_log_line(&sandbox, 0, "started");
    assert!(
        is_credential_accepted(&sandbox, 1, cluster.get_address(0)),
        "the old disk refuses a member"
    );
}

/// The old log of node 0 has removed both other members, so no member can show it the fork.
#[test]
fn an_old_disk_accepts_the_members_of_a_conflicting_cluster_file() {
    let sandbox = Sandbox::new(COUNTER);
    let (mut cluster, run) = restore_after_removals(&sandbox);
    let mut client = cluster.create_client_in("restored");
    wait_until(|| client.remove_node(3).is_ok());
    wait_for_voters(&mut client, 3);
    restart_old_disk(&sandbox, &mut cluster, "restored");
    wait_for_log_line(&sandbox, 0, "renamed it");
    wait_for_voters(&mut client, 3);
    assert_history(&mut client, &[run]);
}

/// Of the 2 nodes that had remained of 6, node 0 has its later cluster file, and node 1 the restored one.
#[test]
fn one_later_cluster_file_does_not_make_old_disks_resume() {
    let sandbox = Sandbox::new(COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 3);
    wait_for_voters(&mut cluster.create_client(), 6);
    copy_cluster_files(&sandbox, "restored");
    let expected = sandbox.read_file("restored/cluster.toml");
    for node in 2..6 {
        wait_until(|| cluster.create_client().remove_node(node).is_ok());
    }
    (0..2).for_each(|node| cluster.kill_node(node));
    cluster.restart_node_with_options(1, "--cluster restored");
    cluster.restart_node(0);
    let read_output = |node| sandbox.read_file(&format!("cluster/node-{node}/node.log"));
    let has_logged = |node, text| read_output(node).contains(text);
    wait_until(|| {
        assert!(
            (0..2).all(|node| !has_logged(node, "decision=Recover")),
            "the old disks resume"
        );
        // Node 0 has polled node 1, and the one with the longer log has decided.
        has_logged(0, "answer_count=2") && (0..2).any(|node| has_logged(node, "RevertedFile"))
    });
    assert_eq!(sandbox.read_file("restored/cluster.toml"), expected);

    cluster.kill_node(1);
    cluster.restart_node(1);
    wait_for_voters(&mut cluster.create_client(), 2);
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
