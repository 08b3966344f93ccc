//! Runs that end at a deadline or are cancelled.

use serde_json::json;

use crate::local_cluster::TestCluster;
use crate::support::{ChildGuard, LONG_RUNNING, OUTBOX, Sandbox, assert_contains, wait_until};

#[test]
fn run_that_reaches_its_deadline_is_listed_with_its_report() {
    let sandbox = Sandbox::new(LONG_RUNNING);
    let result = sandbox.check_model("--threads 1 --deadline 1s", 3);
    assert_eq!(result["incomplete_reason"], "the deadline passed");
    assert_eq!(
        (&result["saved"], &result["run_id"]),
        (&json!(false), &json!(1))
    );
    // Each state has two successors.
    let state_count = result["states"].as_u64().unwrap();
    let firing_count = json!((state_count > 0).then_some(2 * state_count));
    assert_eq!(result["transitions"], firing_count);
    assert_eq!(result["rule_coverage"][0]["fired"], firing_count);
    assert_eq!(result["properties_checked"], json!([]));

    let runs = sandbox.run_command("runs --json", 0).parse_json();
    assert_eq!(
        (&runs[0]["phase"], &runs[0]["states"]),
        (&json!("incomplete"), &result["states"])
    );
    let report = sandbox.run_command("report 1 --json", 0).parse_json();
    for field in ["transitions", "elapsed_seconds", "properties_not_checked"] {
        assert_eq!(report[field], result[field]);
    }
}

/// The third level has 50 slow rules in each of 2,000 states. Its first batch alone takes minutes.
#[test]
fn deadline_ends_a_batch_of_rules_that_have_become_slow() {
    let sandbox = Sandbox::new(
        "var stage: 0 .. 2; key: 0 .. 2000; value: 0 .. 1000002;
         startstate stage := 0; key := 0; value := 1; end;
         ruleset k: 1 .. 2000 do rule stage = 0 ==> stage := 1; key := k; end; end;
         rule stage = 1 ==> stage := 2; end;
         ruleset offset: 1 .. 50 do rule stage = 2 ==> var index: 0 .. 9000000; begin
           index := 0;
           while index < 9000000 do
             value := (value * 31 + offset + index) % 1000003; index := index + 1;
           end;
         end; end;",
    );
    let mut check = ChildGuard(
        sandbox
            .create_command("check model.m --threads 1 --deadline 2s")
            .spawn()
            .unwrap(),
    );
    wait_until(|| check.0.try_wait().unwrap().is_some());
    assert_eq!(check.0.wait().unwrap().code(), Some(3));
}

#[test]
fn run_that_exceeds_its_disk_limit_is_incomplete_and_names_its_files() {
    let options = "--space flat --threads 2 --memory-limit 96MiB --disk-limit 64KiB";
    let output = Sandbox::new(OUTBOX).run_command(&format!("check model.m {options}"), 3);
    assert_contains(&output.stdout, "--disk-limit");
    assert_contains(&output.stderr, "data/segments/");
}

#[test]
fn cancelled_run_reports_its_time_constants_and_counts() {
    let sandbox = Sandbox::new(LONG_RUNNING);
    let cluster = TestCluster::start(&sandbox, 1);
    let run = cluster.submit_run("");
    wait_until(|| cluster.get_status().live.get_progress(run).is_some());
    cluster.cancel_run(run);
    let result = cluster.run_command(&format!("report {run}"), 0);
    assert!(result["elapsed_seconds"].as_f64().unwrap() > 0.0);
    assert_eq!(
        result["transitions"],
        2 * result["states"].as_u64().unwrap()
    );
    assert_eq!(cluster.run_command(&format!("report {run}"), 0), result);
    let command = format!("report {run} --cluster cluster/cluster.toml");
    let text = sandbox.run_command(&command, 0).stdout;
    assert_contains(&text, "MULTIPLIER=48271");
    assert_contains(&text, "deadlock: no violation in the states found so far");
}

const DEEP_COUNTER: &str = "var count: 0 .. 1000000000; startstate count := 0; end;
rule count < 1000000000 ==> count := count + 1; end;";

/// Asserts that `result` lists the first `level_count` levels of `DEEP_COUNTER`.
#[track_caller]
fn assert_deep_levels(result: &serde_json::Value, level_count: u32) {
    let counts = result["level_counts"].as_array().unwrap();
    assert_eq!(counts.len(), level_count as usize);
    assert!(counts.iter().all(|count| count == 1));
    assert_eq!(result["states"], level_count);
    assert_eq!(result["transitions"], level_count);
    assert_eq!(result["depth"], level_count - 1);
}

#[test]
fn a_cancelled_deep_search_lists_every_closed_level() {
    for worker_count in [1, 2] {
        let sandbox = Sandbox::new(DEEP_COUNTER);
        let cluster = TestCluster::start(&sandbox, worker_count);
        sandbox.set_breakpoint("exploring", 40_000);
        let run = cluster.submit_run("--search levels --space flat");
        let (_, level) = sandbox.wait_for_hits(1, || false).pop_first().unwrap();
        let get_depth = || Some(cluster.get_status().live.get_progress(run)?.depth);
        wait_until(|| get_depth() == Some(level - 1));
        cluster.cancel_run(run);
        assert_deep_levels(&cluster.run_command(&format!("report {run}"), 0), level);
    }
}

#[test]
fn a_run_cancelled_during_recovery_keeps_its_depth() {
    assert_depth_survives_restart(false);
}

#[test]
#[should_panic(expected = "the result omits levels that the status has shown")]
fn known_issue_a_run_cancelled_after_the_loss_of_its_leader_keeps_its_depth() {
    assert_depth_survives_restart(true);
}

/// The log holds only whole pages of deep levels, and the restarted worker replaces the live status.
fn assert_depth_survives_restart(restarts_every_node: bool) {
    let sandbox = Sandbox::new(DEEP_COUNTER);
    let mut cluster = TestCluster::start(&sandbox, 1);
    sandbox.set_breakpoint("exploring", 40_000);
    let run = cluster.submit_run("--search levels --space flat");
    let (_, level) = sandbox.wait_for_hits(1, || false).pop_first().unwrap();
    let get_depth =
        |cluster: &TestCluster| Some(cluster.get_status().live.get_progress(run)?.depth);
    wait_until(|| get_depth(&cluster) == Some(level - 1));
    let nodes = match restarts_every_node {
        true => Vec::from_iter(0..cluster.nodes.len()),
        false => cluster.workers.clone(),
    };
    nodes.iter().for_each(|&node| cluster.kill_node(node));
    sandbox.set_breakpoint("inventory", 0);
    nodes.iter().for_each(|&node| cluster.restart_node(node));
    wait_until(|| get_depth(&cluster) < Some(level - 1));
    cluster.cancel_run(run);
    assert_eq!(
        cluster.run_command(&format!("report {run}"), 0)["depth"],
        level - 1,
        "the result omits levels that the status has shown"
    );
}

#[test]
fn a_count_overflow_on_a_cluster_reports_the_states_before_it() {
    let sandbox = Sandbox::new(
        "var flags: array [1 .. 170] of boolean; startstate clear flags; end;
         ruleset index: 1 .. 170 do rule !flags[index] ==> flags[index] := true; end; end;",
    );
    let cluster = TestCluster::start(&sandbox, 2);
    for order in ["closure", "levels"] {
        let options = format!("--search {order} --space sets --deadlock off --memory-limit 500MiB");
        let result = cluster.run_command(&format!("check model.m --threads 2 {options}"), 3);
        let reason = result["incomplete_reason"].as_str().unwrap();
        assert_contains(reason, "exceeds 2^128");
        assert!(
            result["states"].as_f64() > Some(1e36),
            "{order}: {}",
            result["states"]
        );
    }
}
