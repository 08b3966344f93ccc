//! Several runs on one cluster at the same time.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use fleetcheck_cluster::client::ClientError;
use fleetcheck_cluster::log::{MAX_QUEUE_MIB, Submission};
use fleetcheck_job::RunSpec;
use fleetcheck_protocol::status::EventKind;
use serde_json::json;

use crate::local_cluster::{CLUSTER, TestCluster};
use crate::support::{COUNTER, ChildGuard, Sandbox, assert_contains, wait_until};

/// Its levels have one state each, so it runs for hours on any machine and needs little memory.
const ENDLESS: &str = "
var count: 0 .. 999999999; sum: 0 .. 999;
startstate count := 0; sum := 0; end;
rule count < 999999999 ==> begin
  count := count + 1;
  for i := 1 to 100000 do sum := (sum * 7 + i) % 997; end;
end;";

fn count_members(cluster: &TestCluster, run: u64) -> usize {
    let mut runs = cluster.get_status().live.runs.into_iter();
    runs.find(|status| status.run == run)
        .map_or(0, |status| status.member_count)
}

#[test]
fn a_small_check_passes_large_runs_and_failing_ones() {
    let sandbox = Sandbox::new(ENDLESS);
    sandbox.write_file("small.m", COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    let [first, second] = [(); 2].map(|()| cluster.submit_run("--submitter nightly"));
    let urgent = cluster.submit_run("--submitter release --priority 2");
    let count_all = || [first, second, urgent].map(|run| count_members(&cluster, run));
    wait_until(|| count_all() == [1, 0, 1]);
    assert_eq!(cluster.run_command("check small.m", 0)["states"], 4);
    assert_eq!(
        cluster.run_command("check small.m --const LIMIT=6", 1)["saved"],
        true
    );

    let status = cluster.run_command(&format!("status {second}"), 3);
    assert_eq!(
        (&status["phase"], &status["submitter"]),
        (&json!("queued"), &json!("nightly"))
    );
    assert!(status["queue_position"] == 1 && status["queued_ms"].is_u64());
    assert_contains(
        &sandbox.run_command(&format!("runs {CLUSTER}"), 0).stdout,
        "release",
    );

    cluster.cancel_run(first);
    wait_until(|| count_all() == [0, 1, 1]);
}

#[test]
fn a_wide_run_hands_half_of_its_workers_to_another_submitter() {
    let sandbox = Sandbox::new(ENDLESS);
    let cluster = TestCluster::start(&sandbox, 4);
    let first = cluster.submit_run("--submitter first");
    wait_until(|| count_members(&cluster, first) == 4);
    let second = cluster.submit_run("--submitter second");
    wait_until(|| [first, second].map(|run| count_members(&cluster, run)) == [2, 2]);
    cluster.cancel_run(first);
    wait_until(|| count_members(&cluster, second) == 4);
    assert_eq!(cluster.list_evictions(), []);
}

#[test]
fn a_liveness_check_hands_half_of_its_workers_over() {
    // The properties need over 100 passes, during which the leaving members hand their chains over.
    let sandbox = Sandbox::new(
        "var digits: array [0 .. 3] of 0 .. 5; startstate clear digits; end;
         ruleset index: 0 .. 3 do
           fair rule true ==> digits[index] := (digits[index] + 1) % 6; end;
           ruleset copy: 1 .. 400 do liveness digits[index] = 0 leadsto digits[index] = 5; end;
         end;",
    );
    sandbox.write_file("endless.m", ENDLESS);
    let cluster = TestCluster::start(&sandbox, 4);
    sandbox.set_breakpoint("liveness-graph", 0);
    let first = cluster.submit_run("--space flat --submitter first");
    cluster.wait_for_hits(4);
    let second = cluster.submit_model("endless.m --submitter second");
    wait_until(|| count_members(&cluster, second) > 0);
    (cluster.workers.iter()).for_each(|&worker| cluster.wait_for_stop_request(worker));
    // The run cannot finish in a new epoch before its members are counted.
    sandbox.set_breakpoint("flat/inventory", 0);
    wait_until(|| count_members(&cluster, first) == 2);
    sandbox.remove_breakpoint();
    assert_eq!(cluster.wait_for_result(first, 0)["states"], 1296);
    assert_eq!(cluster.list_evictions(), []);
}

#[test]
fn a_simulation_that_has_grown_hands_a_worker_over() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("endless.m", ENDLESS);
    let cluster = TestCluster::start(&sandbox, 2);
    let mut command = sandbox.create_command(&format!("simulate model.m {CLUSTER}"));
    let _simulation = ChildGuard(command.spawn().unwrap());
    wait_until(|| count_members(&cluster, 1) == 2);
    let check = cluster.submit_model("endless.m");
    wait_until(|| [1, check].map(|run| count_members(&cluster, run)) == [1, 1]);
}

#[test]
fn a_run_that_exhausts_its_memory_beside_another_is_repeated_alone() {
    let sandbox = Sandbox::new(ENDLESS);
    let cluster = TestCluster::start(&sandbox, 1);
    let other = cluster.submit_run("");
    wait_until(|| count_members(&cluster, other) == 1);
    let limited = cluster.run_command("submit model.m --memory-limit 32KiB", 0)["run_id"].as_u64();
    wait_until(|| {
        let mut events = cluster.get_status().live.events.into_iter();
        events.any(|event| event.run == limited && event.kind == EventKind::RunSuspended)
    });
    assert_eq!(
        cluster.run_command(&format!("status {other}"), 3)["phase"],
        "running"
    );
    cluster.cancel_run(other);
    let result = cluster.wait_for_result(limited.unwrap(), 3);
    assert_contains(result["incomplete_reason"].as_str().unwrap(), "memory");
}

#[test]
fn a_full_queue_is_incomplete_and_not_invalid() {
    let padding = " ".repeat((MAX_QUEUE_MIB << 20) / 5 - COUNTER.len());
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    cluster.kill_node(3);
    let mut client = cluster.create_client();
    let spec = RunSpec::new("model.m", format!("{COUNTER}{padding}"));
    let mut submit = || client.submit_run(&Submission::new(spec.clone()));
    (0..5).for_each(|_| _ = submit().unwrap());
    assert!(matches!(submit(), Err(ClientError::Overloaded(_))));
    let error = cluster.run_command("submit model.m", 3);
    assert_contains(error["error"].as_str().unwrap(), "the queue is full");
}

#[test]
fn a_suite_waits_while_the_queue_is_full() {
    let sandbox = Sandbox::new(COUNTER);
    let suite = "version = 1\n[[run]]\nname = 'counter'\nmodel = 'model.m'\nverdict = 'verified'";
    sandbox.write_file("suite.toml", suite);
    let mut cluster = TestCluster::start(&sandbox, 1);
    cluster.kill_node(3);
    let mut client = cluster.create_client();
    let padding = " ".repeat((MAX_QUEUE_MIB << 20) / 5 - COUNTER.len());
    let spec = RunSpec::new("model.m", format!("{COUNTER}{padding}"));
    let handles = [(); 5].map(|()| client.submit_run(&Submission::new(spec.clone())).unwrap());

    let mut command = sandbox.create_command(&format!("suite suite.toml --deadline 10m {CLUSTER}"));
    let command = command.stdout(Stdio::null()).stderr(Stdio::piped());
    let mut suite = ChildGuard(command.spawn().unwrap());
    let mut lines = BufReader::new(suite.0.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Waiting: the queue is full")));
    for handle in handles {
        client.cancel_run(handle).unwrap();
    }
    cluster.restart_node(3);
    assert_eq!(suite.0.wait().unwrap().code(), Some(0));
}
