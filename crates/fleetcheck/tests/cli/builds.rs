//! Nodes of different builds never search together, and share a log only if they have one log schema.

use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::local_cluster::{CLUSTER, TestCluster};
use crate::support::{COUNTER, ChildGuard, Sandbox, assert_contains, wait_until};

pub const OTHER_BUILD_ID: &str = "0123456789abcdef";

/// Copies the binary to `other-build`, with another build id.
pub fn create_other_build(sandbox: &Sandbox) {
    replace_ids(sandbox, &[env!("FLEETCHECK_BUILD_ID")]);
}

fn replace_ids(sandbox: &Sandbox, ids: &[&str]) {
    let mut bytes = std::fs::read(env!("CARGO_BIN_EXE_fleetcheck")).unwrap();
    for id in ids {
        for offset in Vec::from_iter(memchr::memmem::find_iter(&bytes, id)) {
            bytes[offset..][..id.len()].copy_from_slice(OTHER_BUILD_ID.as_bytes());
        }
    }
    sandbox.write_file("other-build", bytes);
    let permissions = PermissionsExt::from_mode(0o700);
    std::fs::set_permissions(sandbox.get_path("other-build"), permissions).unwrap();
}

#[test]
fn a_node_of_another_log_schema_is_refused_and_both_sides_name_the_mismatch() {
    let ids = [
        env!("FLEETCHECK_BUILD_ID"),
        env!("FLEETCHECK_LOG_SCHEMA_ID"),
    ];
    assert_other_build_is_idle(&ids, false);
}

#[test]
fn a_node_of_another_build_holds_the_log_but_does_not_search() {
    assert_other_build_is_idle(&[env!("FLEETCHECK_BUILD_ID")], true);
}

fn assert_other_build_is_idle(replaced_ids: &[&str], holds_log: bool) {
    let sandbox = Sandbox::new(COUNTER);
    replace_ids(&sandbox, replaced_ids);
    let mut cluster = TestCluster::start(&sandbox, 2);
    cluster.kill_node(4);
    let mut command = Command::new(sandbox.get_path("other-build"));
    command
        .args("worker --node 4 --cluster cluster --data-dir cluster/node-4".split(' '))
        .current_dir(sandbox.get_path(""))
        .stderr(std::fs::File::create(sandbox.get_path("other.log")).unwrap());
    let other_node = ChildGuard(command.spawn().unwrap());

    let own_id = env!("FLEETCHECK_BUILD_ID");
    let warning = format!("it runs build {own_id}, but this node runs build {OTHER_BUILD_ID}");
    wait_until(|| sandbox.read_file("other.log").contains(&warning));
    wait_until(|| cluster.get_status().members[4].other_build.is_some());
    wait_until(|| cluster.get_status().members[4].is_current() == holds_log);
    let status = sandbox.run_command(&format!("cluster status {CLUSTER}"), 0);
    assert_contains(&status.stdout, &format!("runs build {OTHER_BUILD_ID}"));
    let result = cluster.run_command("check model.m --full-width", 0);
    assert_eq!(result["worker_states"].as_array().unwrap().len(), 1);

    drop(other_node);
    wait_until(|| !cluster.get_status().members[4].is_current());
    cluster.restart_node(4);
    wait_until(|| cluster.get_status().members[4].is_current());
    assert_eq!(cluster.get_status().members[4].other_build, None);
}

#[test]
fn a_process_that_starts_through_an_exe_link_has_the_name_of_its_program() {
    let sandbox = Sandbox::new("");
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_fleetcheck"), sandbox.get_path("exe")).unwrap();
    let mut command = Command::new(sandbox.get_path("exe"));
    let process = ChildGuard(
        command
            .arg0("bin/fleetcheck")
            .arg("--version")
            .spawn()
            .unwrap(),
    );
    let read_status = || std::fs::read_to_string(format!("/proc/{}/stat", process.0.id())).unwrap();
    wait_until(|| read_status().contains(") Z "));
    assert_contains(&read_status(), "(fleetcheck)");
}
