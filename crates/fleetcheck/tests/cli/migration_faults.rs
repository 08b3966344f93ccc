//! Upgrades of a cluster with lagging and wiped members, and with outdated cluster files.
//!
//! Each fixture has added node 3 and removed node 1. Its `backup` is from node 2, before both changes.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::local_cluster::{CLUSTER, TestCluster};
use crate::node_changes::{copy_cluster_files, wait_for_log_line};
use crate::releases::{Expected, assert_runs, move_to_own_host, unpack_fixture};
use crate::replicated_log::wait_for_voters;
use crate::support::{Sandbox, assert_contains, wait_until};

const MEMBERS: [usize; 3] = [0, 2, 3];
/// Its cluster file does not list the removed node.
const VERSION_1_FIXTURE: &str = "e242e8c-all";
const VERSION_2_FIXTURE: &str = "9e36f78-all";

fn prepare_fixture(name: &str) -> (Sandbox, Expected) {
    let (sandbox, expected) = unpack_fixture(name);
    move_to_own_host(&sandbox);
    (sandbox, expected)
}

fn wipe_node(sandbox: &Sandbox, node: usize) {
    fs::remove_dir_all(sandbox.get_path(&format!("cluster/node-{node}"))).unwrap();
}

/// Gives node 2 its log from before the changes, and returns the later one.
fn roll_back_node(sandbox: &Sandbox) -> Vec<u8> {
    let path = sandbox.get_path("cluster/node-2/log.redb");
    let later_log = fs::read(&path).unwrap();
    fs::copy(sandbox.get_path("backup/log.redb"), path).unwrap();
    later_log
}

/// Writes the cluster file from before the changes into the directory `outdated`.
fn write_outdated_file(sandbox: &Sandbox) {
    copy_cluster_files(sandbox, "outdated");
    let current = sandbox.read_file("cluster/cluster.toml");
    let (host, _) = current[current.find("127.").unwrap()..]
        .split_once(':')
        .unwrap();
    let text = sandbox
        .read_file("backup/cluster.toml")
        .replace("127.0.0.1", host);
    sandbox.write_file("outdated/cluster.toml", text);
}

/// The coordinator is elected, and must hand over to the worker.
#[test]
fn the_latest_log_is_migrated_beside_a_wiped_and_a_lagging_member() {
    for name in [VERSION_1_FIXTURE, VERSION_2_FIXTURE] {
        let (sandbox, expected) = prepare_fixture(name);
        wipe_node(&sandbox, 0);
        roll_back_node(&sandbox);
        assert_runs(&TestCluster::start_members(&sandbox, &MEMBERS), &expected);
    }
}

#[test]
fn removed_nodes_stay_removed_after_every_disk_is_replaced() {
    let (sandbox, expected) = prepare_fixture(VERSION_1_FIXTURE);
    let mut cluster = TestCluster::start_members(&sandbox, &MEMBERS);
    let mut client = cluster.create_client();
    wait_for_voters(&mut client, 3);
    for node in MEMBERS {
        cluster.kill_node(node);
        wait_until(|| {
            client
                .get_status()
                .unwrap()
                .members
                .iter()
                .any(|member| !member.is_up)
        });
        wipe_node(&sandbox, node);
        cluster.restart_node(node);
        wait_for_voters(&mut client, 3);
    }
    MEMBERS.into_iter().for_each(|node| cluster.kill_node(node));
    MEMBERS
        .into_iter()
        .for_each(|node| cluster.restart_node(node));
    wait_for_voters(&mut client, 3);
    assert_runs(&cluster, &expected);
}

#[test]
fn a_node_with_an_outdated_cluster_file_serves_no_current_client() {
    for name in [VERSION_1_FIXTURE, VERSION_2_FIXTURE] {
        let (sandbox, expected) = prepare_fixture(name);
        write_outdated_file(&sandbox);
        let output = sandbox.run_command(
            "worker --node 2 --data-dir cluster/node-2 --cluster outdated",
            2,
        );
        assert_contains(&output.stderr, "the cluster file is outdated");

        // With an old disk too, only another node can show that.
        fs::remove_file(sandbox.get_path("cluster/node-2/log.legacy.redb")).unwrap();
        roll_back_node(&sandbox);
        let mut cluster = TestCluster::start_members(&sandbox, &[]);
        cluster.restart_node_with_options(2, "--cluster outdated");
        wait_for_log_line(&sandbox, 2, "started");
        let output = sandbox.run_command(&format!("runs {CLUSTER} --timeout 2s"), 3);
        assert!(!output.stderr.contains("is up"), "{output:?}");
        [0, 3]
            .into_iter()
            .for_each(|node| cluster.restart_node(node));
        wait_for_log_line(&sandbox, 2, "give both the current file");
        cluster.kill_node(2);
        cluster.restart_node(2);
        assert_runs(&cluster, &expected);
    }
}

/// The two nodes of the outdated file are a third of the current members.
#[test]
fn a_node_exits_once_it_learns_that_the_cluster_has_outgrown_its_file() {
    let sandbox = Sandbox::new("");
    sandbox.run_command("cluster init cluster --coordinators 2 --workers 4", 0);
    fs::remove_file(sandbox.get_path("cluster/bootstrap")).unwrap();
    copy_cluster_files(&sandbox, "outdated");
    let text = sandbox.read_file("cluster/cluster.toml");
    let create_file = |generation| {
        text.replace(
            "version = 3",
            &format!("version = 2\nvoters = 'all'\ngeneration = {generation}"),
        )
    };
    sandbox.write_file("cluster/cluster.toml", create_file("[7]"));
    let outdated = create_file("[]").replace("node_count = 6", "node_count = 2");
    sandbox.write_file(
        "outdated/cluster.toml",
        Vec::from_iter(outdated.split("[[nodes]]").take(3)).join("[[nodes]]"),
    );
    let _cluster = TestCluster::start_members(&sandbox, &[1]);
    let output = sandbox.run_command("coordinator --node 0 --data-dir node --cluster outdated", 4);
    assert_contains(&output.stderr, "the cluster file of this node is outdated");
}

/// The later log appears after the migration.
#[test]
fn the_status_names_an_old_log_whose_runs_were_not_migrated() {
    let (sandbox, _) = prepare_fixture(VERSION_2_FIXTURE);
    let later_log = roll_back_node(&sandbox);
    [0, 3]
        .into_iter()
        .for_each(|node| wipe_node(&sandbox, node));
    let mut cluster = TestCluster::start_members(&sandbox, &MEMBERS);
    wait_for_voters(&mut cluster.create_client(), 3);
    let read_status = || {
        sandbox
            .run_command(&format!("cluster status {CLUSTER}"), 0)
            .stdout
    };
    assert!(!read_status().contains("cluster restore"));

    cluster.kill_node(2);
    let legacy_path = cluster.get_log_path(2).with_file_name("log.legacy.redb");
    fs::remove_file(&legacy_path).unwrap();
    fs::write(cluster.get_log_path(2), later_log).unwrap();
    cluster.restart_node(2);
    let command = format!("cluster restore {}", legacy_path.display());
    wait_until(|| read_status().contains(&command));
    assert_ne!(cluster.run_command(&command, 0)["added_count"], 0);
    wait_until(|| !read_status().contains("cluster restore"));
}

#[test]
fn a_restore_refuses_a_log_whose_migration_is_incomplete() {
    let (sandbox, _) = prepare_fixture(VERSION_2_FIXTURE);
    assert_restore_is_refused(&sandbox, "started");
}

#[test]
fn a_restore_refuses_the_log_of_a_node_that_could_not_copy_its_old_log() {
    let (sandbox, _) = prepare_fixture(VERSION_2_FIXTURE);
    sandbox.write_file("cluster/node-0/log-copy", "");
    assert_restore_is_refused(&sandbox, "File exists");
}

/// Restores the log that node 0 has once it has printed `log_line`.
fn assert_restore_is_refused(sandbox: &Sandbox, log_line: &str) {
    let cluster = TestCluster::start_members(sandbox, &[0]);
    wait_for_log_line(sandbox, 0, log_line);
    let log_path = cluster.get_log_path(0);
    drop(cluster);
    let new_sandbox = Sandbox::new("");
    let cluster = TestCluster::start(&new_sandbox, 1);
    let output = cluster.run_command(&format!("cluster restore {}", log_path.display()), 2);
    assert_contains(output["error"].as_str().unwrap(), "log.legacy.redb");
}

#[test]
fn a_second_upgrade_names_the_node_that_has_missed_the_downgrade() {
    let (sandbox, expected) = prepare_fixture(VERSION_2_FIXTURE);
    let mut cluster = TestCluster::start_members(&sandbox, &MEMBERS);
    wait_for_voters(&mut cluster.create_client(), 3);
    MEMBERS.into_iter().for_each(|node| cluster.kill_node(node));
    for node in [0, 3] {
        let path = cluster.get_log_path(node);
        fs::rename(path.with_file_name("log.legacy.redb"), path).unwrap();
    }
    MEMBERS
        .into_iter()
        .for_each(|node| cluster.restart_node(node));
    wait_for_log_line(&sandbox, 0, "node 2 has the log of a previous upgrade");
    cluster.kill_node(2);
    wipe_node(&sandbox, 2);
    cluster.restart_node(2);
    assert_runs(&cluster, &expected);
}

#[test]
fn a_node_refuses_two_logs_of_an_earlier_release() {
    let (sandbox, _) = prepare_fixture(VERSION_2_FIXTURE);
    let path = sandbox.get_path("cluster/node-2/log.redb");
    fs::copy(&path, path.with_file_name("log.legacy.redb")).unwrap();
    let arguments = format!("worker --node 2 --data-dir cluster/node-2 {CLUSTER}");
    assert_contains(
        &sandbox.run_command(&arguments, 2).stderr,
        "move the older one",
    );
}

/// A named pipe delays the first leader's read of its old log until that node leads again.
#[test]
fn the_migration_of_a_deposed_leader_does_not_undo_a_deletion() {
    assert!(
        (0..10).any(|_| check_deletion_during_migration()),
        "node 0 never won the first election"
    );
}

/// Returns false, having checked nothing, if a member other than node 0 wins the first election.
fn check_deletion_during_migration() -> bool {
    let (sandbox, _) = prepare_fixture(VERSION_2_FIXTURE);
    let mut cluster = TestCluster::start_members(&sandbox, &[0]);
    wait_for_log_line(&sandbox, 0, "started");
    let path = cluster.get_log_path(0).with_file_name("log.legacy.redb");
    let content = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    assert!(
        Command::new("mkfifo")
            .arg(&path)
            .status()
            .unwrap()
            .success()
    );
    [2, 3]
        .into_iter()
        .for_each(|node| cluster.restart_node(node));
    let is_copying = || {
        path.with_file_name("log-copy")
            .read_dir()
            .is_ok_and(|mut entries| entries.next().is_some())
    };
    let has_migrated = |node| {
        sandbox
            .read_file(&format!("cluster/node-{node}/node.log"))
            .contains("migrated the log")
    };
    wait_until(|| is_copying() || has_migrated(2) || has_migrated(3));
    if !is_copying() {
        return false;
    }
    cluster.signal_node(0, Signal::STOP);
    cluster.run_command("delete 1 --timeout 90s", 0);
    // An active run would delay the handover to the coordinator.
    let mut client = cluster.create_client();
    for run in client.get_status().unwrap().queue {
        client.cancel_run(run.handle).unwrap();
    }
    let list_ids = || {
        let runs = cluster.create_client().list_runs(usize::MAX).unwrap();
        Vec::from_iter(runs.iter().map(|run| run.id))
    };
    let expected_ids = list_ids();
    cluster.signal_node(0, Signal::CONT);
    wait_until(|| cluster.run_command("cluster status", 0)["leader"]["node_id"] == 0);
    fs::write(&path, content).unwrap();
    wait_until(|| !is_copying());
    assert_eq!(list_ids(), expected_ids);
    true
}
