//! `fleetcheck delete`.

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use serde_json::{Value, json};

use crate::local_cluster::TestCluster;
use crate::replicated_log::wait_for_voters;
use crate::support::{COUNTER, Sandbox, assert_contains, wait_until};

const MODEL_BYTES: u64 = 1 << 20;

/// The model has a comment that does not compress.
fn create_sandbox() -> Sandbox {
    let comment = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(0), MODEL_BYTES as usize);
    let sandbox = Sandbox::new(format!("{COUNTER}-- {comment}"));
    sandbox.write_file("small.m", COUNTER);
    sandbox
}

fn list_ids(runs: Value) -> Vec<u64> {
    let rows = runs.as_array().unwrap().iter();
    rows.map(|row| row["id"].as_u64().unwrap()).collect()
}

#[test]
fn local_runs_are_deleted_by_id_or_age_and_their_space_returns() {
    let sandbox = create_sandbox();
    let run_command = |command: &str, code| {
        sandbox
            .run_command(&format!("{command} --json"), code)
            .parse_json()
    };
    (0..4).for_each(|_| _ = sandbox.check_model("", 0));
    for refused in ["delete", "delete 1 9", "delete 1 --older-than 1d"] {
        run_command(refused, 2);
    }
    run_command("delete 1-00000000", 3);
    assert_eq!(
        run_command("delete --older-than 1d", 0)["deleted"],
        json!([])
    );
    assert_eq!(run_command("delete 4 2", 0)["deleted"], json!([2, 4]));
    assert_eq!(run_command("delete 2", 0)["deleted"], json!([]));
    run_command("report 2", 2);
    assert_eq!(run_command("check small.m", 0)["run_id"], 5);
    assert_eq!(list_ids(run_command("runs", 0)), [5, 3, 1]);

    assert_eq!(
        run_command("delete --older-than 0s", 0)["deleted"],
        json!([1, 3, 5])
    );
    assert!(sandbox.get_path("data/runs.redb").metadata().unwrap().len() < MODEL_BYTES);
    assert_eq!(run_command("check small.m", 0)["run_id"], 6);
}

#[test]
fn a_deletion_reaches_every_node_and_frees_its_space() {
    let sandbox = create_sandbox();
    let mut cluster = TestCluster::start(&sandbox, 1);
    let kept = cluster.run_command("check small.m", 0);
    for key in ["a", "b", "c"] {
        cluster.wait_for_result(cluster.submit_run(&format!("--key {key}")), 0);
    }
    // This node returns with rows that the others have removed.
    cluster.kill_node(2);
    assert_eq!(
        cluster.run_command("delete 2 3 4", 0)["deleted"],
        json!([2, 3, 4])
    );
    let error = cluster.run_command("status 3", 2);
    assert_contains(error["error"].as_str().unwrap(), "run 3 was deleted");
    assert_eq!(
        cluster.run_command("submit small.m --key a", 0)["run_id"],
        5
    );
    cluster.wait_for_result(5, 0);
    let is_small = |cluster: &TestCluster, node| {
        cluster.get_log_path(node).metadata().unwrap().len() < MODEL_BYTES
    };
    wait_until(|| [0, 1, 3].into_iter().all(|node| is_small(&cluster, node)));
    cluster.restart_node(2);
    wait_until(|| is_small(&cluster, 2));
    wait_for_voters(&mut cluster.create_client(), 4);

    (0..4).for_each(|node| cluster.kill_node(node));
    std::fs::remove_file(cluster.get_log_path(0)).unwrap();
    (0..4).for_each(|node| cluster.restart_node(node));
    assert_eq!(list_ids(cluster.run_command("runs", 0)), [5, 1]);
    assert_eq!(cluster.wait_for_result(1, 0), kept);
    assert_eq!(
        cluster.run_command("submit small.m --key a", 0)["run_id"],
        5
    );
}

#[test]
fn a_run_that_has_not_ended_is_never_deleted() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    cluster.kill_node(3);
    let run = cluster.submit_run("");
    let error = cluster.run_command(&format!("delete {run}"), 2);
    assert_contains(error["error"].as_str().unwrap(), "cancel it first");
    assert_eq!(
        cluster.run_command("delete --older-than 0s", 0)["deleted"],
        json!([])
    );
    assert_eq!(list_ids(cluster.run_command("runs", 0)), [run]);
}
