//! A result with deeply nested values can be saved, read and deleted.

use std::io::Read;

use crate::local_cluster::{CLUSTER, TestCluster};
use crate::support::{Sandbox, assert_contains};

/// Reaches a list of `Depth` nested records in one step.
const LIST: &str = r"---- MODULE List ----
EXTENDS Naturals
CONSTANT Depth
VARIABLES list, is_built
RECURSIVE Nest(_)
Nest(depth) == IF depth = 0 THEN <<>> ELSE [next |-> Nest(depth - 1)]
Init == list = <<>> /\ is_built = FALSE
Build(value) == list' = value /\ is_built' = TRUE
Next == \E value \in {Nest(Depth)} : Build(value)
IsEmpty == ~is_built
====
";

fn create_sandbox() -> Sandbox {
    let sandbox = Sandbox::new("");
    sandbox.write_file("List.tla", LIST);
    sandbox.write_file(
        "List.cfg",
        "CONSTANT Depth = 1 INIT Init NEXT Next INVARIANT IsEmpty",
    );
    sandbox
}

#[track_caller]
fn assert_depth(json: &str, depth: usize) {
    assert!(json.contains(&"[next |-> ".repeat(depth)));
    assert!(json.matches("\"record\"").count() >= depth);
}

#[test]
fn a_local_log_and_a_result_file_hold_any_depth() {
    let sandbox = create_sandbox();
    for (id, depth) in [(1, 45), (2, 600)] {
        sandbox.run_command(&format!("check List.tla --const Depth={depth}"), 1);
        let json = sandbox
            .run_command(&format!("status {id} --json"), 1)
            .stdout;
        assert_depth(&json, depth);
        sandbox.write_file("result.json", json);
        let report = "report result.json --json --report run.html --itf-out run.json";
        assert_depth(&sandbox.run_command(report, 0).stdout, depth);
        sandbox.run_command(&format!("delete {id}"), 0);
    }
}

#[test]
fn a_cluster_saves_any_depth_and_restarts() {
    let sandbox = create_sandbox();
    let mut cluster = TestCluster::start(&sandbox, 1);
    let depths = [37, 38, 39, 40, 600];
    for depth in depths {
        sandbox.run_command(
            &format!("check List.tla --const Depth={depth} {CLUSTER}"),
            1,
        );
    }
    (0..4).for_each(|node| cluster.kill_node(node));
    (0..4).for_each(|node| cluster.restart_node(node));
    for (id, depth) in (1..).zip(depths) {
        let output = sandbox.run_command(&format!("wait {id} --json {CLUSTER}"), 1);
        assert_depth(&output.stdout, depth);
    }
}

/// Version 0.2.0 wrote the log with `check Stack.tla --const Limit=70`, and could not read it.
#[test]
fn a_nested_result_of_an_earlier_version_opens() {
    let sandbox = create_sandbox();
    let archive = include_bytes!("../fixtures/version-2/nested-runs.redb.gz");
    let mut log = Vec::new();
    (flate2::read::GzDecoder::new(&archive[..]).read_to_end(&mut log)).unwrap();
    std::fs::create_dir(sandbox.get_path("data")).unwrap();
    sandbox.write_file("data/runs.redb", log);
    assert_contains(
        &sandbox.run_command("status 1 --json", 1).stdout,
        "<<69, <<68, ",
    );
    assert_contains(
        &sandbox.run_command("delete --older-than 0s", 0).stdout,
        "deleted run 1",
    );
}
