//! Files that version 0.1.0 wrote open whole.

use std::fs::{self, File};

use serde_json::Value;

use crate::local_cluster::TestCluster;
use crate::support::Sandbox;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-1");

fn unpack_fixtures() -> Sandbox {
    let sandbox = Sandbox::new("");
    let archive = File::open(format!("{FIXTURES}/data.tar.gz")).unwrap();
    let mut archive = tar::Archive::new(flate2::read::GzDecoder::new(archive));
    archive.set_preserve_ownerships(false);
    archive.unpack(sandbox.get_path("")).unwrap();
    sandbox
}

/// Asserts that `actual` has every field of `expected`, with the same value.
#[track_caller]
pub fn assert_includes(actual: &Value, expected: &Value, path: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            for (name, field) in fields {
                assert_includes(&actual[name], field, &format!("{path}.{name}"));
            }
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            for (actual, expected) in actual.iter().zip(expected) {
                assert_includes(actual, expected, &format!("{path}[]"));
            }
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

/// Asserts that `command` prints everything that version 0.1.0 printed into `results/NAME.json`.
#[track_caller]
fn assert_output(sandbox: &Sandbox, command: &str, name: &str) {
    let expected = sandbox.read_file(&format!("results/{name}.json"));
    let actual = sandbox.run_command(&format!("{command} --json"), 0);
    let mut expected: Value = serde_json::from_str(&expected).unwrap();
    // The log holds neither count for an incomplete run. Version 1 printed 0 for them.
    if expected["verdict"] == "incomplete" && command.contains("--cluster") {
        for field in ["transitions", "concrete_states"] {
            assert_eq!(expected[field].take(), 0);
        }
    }
    assert_includes(&actual.parse_json(), &expected, name);
}

#[test]
fn result_files_open() {
    let sandbox = unpack_fixtures();
    let local = (1..=5).map(|id| format!("local-{id}"));
    for name in local.chain((20..=29).map(|id| format!("cluster-{id}"))) {
        let command = format!("report results/{name}.json --report run.html --itf-out run.json");
        assert_output(&sandbox, &command, &name);
    }
}

#[test]
fn a_local_log_opens_and_accepts_new_runs() {
    let sandbox = unpack_fixtures();
    assert_output(&sandbox, "runs --data-dir local", "local-runs");
    let check = format!("check {FIXTURES}/counter.m --data-dir local --json");
    assert_eq!(sandbox.run_command(&check, 0).parse_json()["run_id"], 6);
    for id in 1..=5 {
        let command = format!("report {id} --data-dir local");
        assert_output(&sandbox, &command, &format!("local-{id}"));
    }
}

#[test]
fn a_cluster_keeps_its_runs_and_finishes_the_unfinished_ones() {
    // The logs hold the ports, so concurrent test processes take turns.
    let lock = File::create(std::env::temp_dir().join("fleetcheck-version-1-ports.lock")).unwrap();
    lock.lock().unwrap();
    let sandbox = unpack_fixtures();
    fs::rename(sandbox.get_path("fleet"), sandbox.get_path("cluster")).unwrap();
    let cluster = TestCluster::start(&sandbox, 2);
    assert_eq!(cluster.wait_for_result(30, 0)["states"], 101 * 101 * 101);
    assert_eq!(cluster.wait_for_result(31, 0)["states"], 15);
    for id in 1..=29 {
        let command = format!("report {id} --cluster cluster");
        assert_output(&sandbox, &command, &format!("cluster-{id}"));
    }
    let expected: Vec<Value> =
        serde_json::from_str(&sandbox.read_file("results/cluster-runs.json")).unwrap();
    let actual = cluster.run_command("runs", 0).as_array().unwrap()[2..].into();
    assert_includes(&actual, &expected[2..].into(), "runs");

    // A retry must have the file name that the first submission had.
    fs::copy(
        format!("{FIXTURES}/counter.m"),
        sandbox.get_path("counter.m"),
    )
    .unwrap();
    let receipt = cluster.run_command("submit counter.m --key first-7", 0);
    assert_eq!(receipt["run_id"], 7);
    assert_eq!(cluster.run_command("check counter.m", 0)["run_id"], 32);
}

#[test]
fn a_suite_passes() {
    let command = format!("suite {FIXTURES}/suite.toml --json");
    let report = Sandbox::new("").run_command(&command, 0).parse_json();
    assert_eq!(report["runs"].as_array().unwrap().len(), 4);
}

#[test]
fn schedules_replay() {
    for (model, schedule) in [
        ("counter", "overflow"),
        ("counter", "witness"),
        ("stuck", "liveness"),
    ] {
        let command =
            format!("replay {FIXTURES}/{model}.m {FIXTURES}/schedules/{schedule}.json --json");
        let report = Sandbox::new("").run_command(&command, 1).parse_json();
        assert_eq!(report["outcome"], "reproduced", "{schedule}");
    }
}
