//! The logs, clusters, file backups and handles of every release open whole.

use std::collections::BTreeMap;
use std::fs;

use fleetcheck_cluster::log::RunHandle;
use serde::Deserialize;
use serde_json::Value;

use crate::compatibility::assert_includes;
use crate::local_cluster::TestCluster;
use crate::support::{Sandbox, assert_contains};

const ARCHIVE: &[u8] = include_bytes!("../fixtures/releases/data.tar.xz");

#[derive(Deserialize)]
pub struct Expected {
    /// By handle.
    reports: BTreeMap<String, Value>,
    /// By id.
    local_reports: BTreeMap<String, Value>,
    backup_handles: Vec<String>,
    deleted_handles: Vec<String>,
    /// The ids that imported runs have had.
    ambiguous_ids: Vec<u64>,
    running_handle: String,
    queued_handle: String,
}

/// Returns a sandbox with the content of the fixture `name`.
pub fn unpack_fixture(name: &str) -> (Sandbox, Expected) {
    let (sandbox, mut archive) = (Sandbox::new(""), Vec::new());
    lzma_rs::xz_decompress(&mut &*ARCHIVE, &mut archive).unwrap();
    for entry in tar::Archive::new(&archive[..]).entries().unwrap() {
        let mut entry = entry.unwrap();
        if let Ok(path) = entry.path().unwrap().into_owned().strip_prefix(name) {
            entry.unpack(sandbox.get_path("").join(path)).unwrap();
        }
    }
    let expected = serde_json::from_str(&sandbox.read_file("expected.json")).unwrap();
    (sandbox, expected)
}

#[track_caller]
fn assert_report(actual: &Value, expected: &Value, reference: &str) {
    let mut expected = expected.clone();
    // The log holds none of these for a cancelled run. The reader derives them.
    if expected["verdict"] == "incomplete" {
        let fields = expected.as_object_mut().unwrap();
        fields.retain(|name, _| {
            !["transitions", "concrete_states", "declaration_hashes"].contains(&name.as_str())
        });
    }
    assert_includes(actual, &expected, reference);
}

pub fn assert_runs(cluster: &TestCluster, expected: &Expected) {
    let running = cluster.run_command(&format!("cancel {}", expected.running_handle), 0);
    assert_eq!(running["phase"], "cancelled");
    let queued = cluster.run_command(&format!("wait {}", expected.queued_handle), 0);
    assert_eq!(queued["states"], 4);
    let listing = cluster.run_command("runs", 0);
    assert_eq!(
        listing.as_array().unwrap().len(),
        expected.reports.len() + 2
    );
    for (handle, report) in &expected.reports {
        assert_report(
            &cluster.run_command(&format!("report {handle}"), 0),
            report,
            handle,
        );
        let id = report["run_id"].as_u64().unwrap();
        if expected.ambiguous_ids.contains(&id) {
            let output = cluster.run_command(&format!("report {id}"), 2);
            assert_contains(output["error"].as_str().unwrap(), "is ambiguous");
        } else {
            assert_report(
                &cluster.run_command(&format!("report {id}"), 0),
                report,
                handle,
            );
        }
    }
    for handle in &expected.deleted_handles {
        let output = cluster.run_command(&format!("status {handle}"), 2);
        assert_contains(output["error"].as_str().unwrap(), "was deleted");
    }
    let retry = cluster.run_command("submit model.m --const LIMIT=3 --key nightly", 0);
    assert_eq!(retry["handle"], expected.backup_handles[0]);
}

fn verify_local_log(name: &str) {
    let (sandbox, expected) = unpack_fixture(name);
    let run_command = |command: &str| {
        let output = sandbox.run_command(&format!("{command} --data-dir local --json"), 0);
        output.parse_json()
    };
    let listing = run_command("runs");
    assert_eq!(
        listing.as_array().unwrap().len(),
        expected.local_reports.len()
    );
    assert_eq!(run_command("check model.m")["run_id"], 4);
    for row in listing.as_array().unwrap() {
        let (id, handle) = (row["id"].to_string(), row["handle"].as_str().unwrap());
        assert_contains(handle, &format!("{id}-"));
        assert_report(
            &run_command(&format!("report {handle}")),
            &expected.local_reports[&id],
            handle,
        );
    }
}

/// Restores the file backup into a new cluster, and then the logs of the nodes.
fn verify_restore(name: &str) {
    let (sandbox, expected) = unpack_fixture(name);
    fs::rename(sandbox.get_path("cluster"), sandbox.get_path("old")).unwrap();
    let cluster = TestCluster::start(&sandbox, 1);
    let backup = fs::read(sandbox.get_path("backup/log.redb")).unwrap();
    let output = cluster.run_command("cluster restore backup/log.redb", 0);
    assert_eq!(output["added_count"], expected.backup_handles.len());
    assert_eq!(
        fs::read(sandbox.get_path("backup/log.redb")).unwrap(),
        backup
    );
    for handle in &expected.backup_handles {
        let report = cluster.run_command(&format!("report {handle}"), 0);
        assert_report(&report, &expected.reports[handle], handle);
    }
    cluster.run_command("cluster restore old/node-0/log.redb", 0);
    let output = cluster.run_command("cluster restore old/node-2/log.redb old/node-3/log.redb", 0);
    assert_eq!(output["added_count"], 0);
    assert_runs(&cluster, &expected);
}

/// Gives the nodes a random loopback host, so that concurrent tests can use one fixture's ports.
pub fn move_to_own_host(sandbox: &Sandbox) {
    let [second, third, fourth] = [(); 3].map(|()| fastrand::u8(1..255));
    let host = format!("127.{second}.{third}.{fourth}:");
    let cluster_file = sandbox.read_file("cluster/cluster.toml");
    sandbox.write_file(
        "cluster/cluster.toml",
        cluster_file.replace("127.0.0.1:", &host),
    );
}

/// Starts the members on their old data directories.
fn verify_upgrade(name: &str) {
    let (sandbox, expected) = unpack_fixture(name);
    move_to_own_host(&sandbox);
    let old_log = fs::read(sandbox.get_path("cluster/node-0/log.redb")).unwrap();
    let cluster = TestCluster::start_members(&sandbox, &[0, 2, 3]);
    assert_runs(&cluster, &expected);
    let members = cluster.get_status().members;
    assert!(members.iter().map(|member| member.node_id).eq([0, 2, 3]));
    let last_id = expected.queued_handle.parse::<RunHandle>().unwrap().id;
    assert_eq!(
        cluster.run_command("check model.m", 0)["run_id"],
        last_id + 1
    );
    let output = cluster.run_command(
        "cluster restore backup/log.redb cluster/node-0/log.legacy.redb",
        0,
    );
    assert_eq!(output["added_count"], 0);
    assert_eq!(
        fs::read(sandbox.get_path("cluster/node-0/log.legacy.redb")).unwrap(),
        old_log
    );
}

#[test]
fn a_copy_of_log_redb_is_still_a_current_backup_after_an_upgrade() {
    let (sandbox, _) = unpack_fixture("9e36f78-all");
    move_to_own_host(&sandbox);
    let cluster = TestCluster::start_members(&sandbox, &[0, 2, 3]);
    let later_run = cluster.run_command("check model.m", 0);
    let log_path = cluster.get_log_path(cluster.get_status().leader.node_id as usize);
    drop(cluster);
    let new_sandbox = Sandbox::new("");
    fs::copy(log_path, new_sandbox.get_path("copy.redb")).unwrap();
    let cluster = TestCluster::start(&new_sandbox, 1);
    cluster.run_command("cluster restore copy.redb", 0);
    let report = format!("report {}", later_run["handle"].as_str().unwrap());
    assert_eq!(cluster.run_command(&report, 0), later_run);
}

macro_rules! test_release {
    ($module:ident, $commit:literal) => {
        mod $module {
            #[test]
            fn a_local_log_opens() {
                super::verify_local_log(concat!($commit, "-all"));
            }

            #[test]
            fn a_cluster_that_has_changed_its_nodes_is_upgraded() {
                super::verify_upgrade(concat!($commit, "-all"));
            }

            #[test]
            fn a_cluster_whose_workers_did_not_vote_is_upgraded() {
                super::verify_upgrade(concat!($commit, "-coordinators"));
            }

            #[test]
            fn logs_and_file_backups_are_restored() {
                super::verify_restore(concat!($commit, "-all"));
                super::verify_restore(concat!($commit, "-coordinators"));
            }
        }
    };
}

test_release!(log_format_1, "b8ecdee");
test_release!(log_format_2, "164760f");
test_release!(version_0_2_0, "e242e8c");
test_release!(version_0_3_0, "9e36f78");
