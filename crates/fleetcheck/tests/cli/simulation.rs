//! `simulate`, and the random walks beside a `check`.

use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::local_cluster::TestCluster;
use crate::support::{
    COUNTER, ChildGuard, LASSO, LONG_RUNNING, OUTBOX, Output, Sandbox, TINY, assert_contains,
    read_after_marker, wait_until,
};

/// No search gets to depth 200, because `noise` has a new value after almost every step. A crash
/// resets the counter, so uniform walks do not get there either.
pub const DEEP_COUNTER: &str = r#"
var count: 0 .. 200; noise: 0 .. 2147483646;
startstate count := 0; noise := 1; end;
rule "commit" count < 200 ==> count := count + 1; noise := noise * 48271 % 2147483647; end;
rule "crash" count := 0; end;
ruleset offset: 1 .. 4 do rule "mix" noise := (noise * 16807 + offset) % 2147483647; end; end;
invariant "counter does not wrap" count < 200;
"#;

/// Only deep states have a second kind of value, which no sampled layout holds.
const DEEP_SPECIFICATION: &str = r#"---- MODULE Deep ----
EXTENDS Integers, Sequences
VARIABLES count, noise, log
Init == count = 0 /\ noise = 1 /\ log = <<>>
Commit == /\ count' = count + 1 /\ UNCHANGED noise
          /\ log' = IF count > 300 THEN Append(log, [index |-> count]) ELSE log
Mix == \E offset \in 1..4 : noise' = (noise * 75 + offset) % 65537 /\ UNCHANGED <<count, log>>
Next == Commit \/ Mix
IsShort == Len(log) < 20
====
"#;

#[track_caller]
fn simulate_model(sandbox: &Sandbox, options: &str, expected_exit_code: i32) -> Value {
    let command = format!("simulate model.m --json {options}");
    sandbox
        .run_command(&command, expected_exit_code)
        .parse_json()
}

#[track_caller]
fn assert_same_walks(result: &Value, expected: &Value) {
    for field in ["verdict", "simulation", "rule_coverage", "violation"] {
        assert_eq!(result[field], expected[field], "{field}");
    }
}

#[test]
fn walks_without_a_violation_are_saved_and_never_verify() {
    let sandbox = Sandbox::new(format!(
        "{COUNTER} rule \"dead\" count > 7 ==> count := 0; end;"
    ));
    let result = simulate_model(&sandbox, "--walks 5000 --max-depth 7", 3);
    assert_eq!(result["verdict"], "incomplete");
    assert_eq!(result["saved"], true);
    assert_eq!(result["simulation"]["walks"], 5000);
    assert_eq!(result["simulation"]["max_depth"], 7);
    assert_eq!(result["rules_never_fired"], json!(["dead"]));
    assert_eq!(result["properties_checked"], json!([]));
    let report = sandbox.run_command("report 1", 0).stdout;
    assert_contains(&report, "no violation in 5,000 random walks");

    let result = simulate_model(&sandbox, "--deadline 2s", 3);
    assert_eq!(result["incomplete_reason"], "the deadline passed");
    assert_eq!(result["rules_never_fired"], json!(["dead"]));
    simulate_model(&sandbox, "--const LIMIT=9 --walks 100 --max-depth 5", 3);
    simulate_model(&sandbox, "--const LIMIT=9 --walks 100 --max-depth 6", 1);
}

#[test]
fn each_kind_of_violation_has_a_short_schedule_that_replays() {
    let prefix = "var x: 0 .. 9; y: boolean; startstate x := 0; y := false; end;
        rule x < 9 ==> x := x + 1; end; rule x < 9 ==> y := !y; end;";
    let with_reset = format!("{prefix} rule x = 9 ==> y := !y; end;");
    for (model, kind, length) in [
        (format!("{with_reset} invariant x < 5;"), "invariant", 5),
        (
            format!("{with_reset} rule x = 4 ==> error \"bad\"; end;"),
            "assertion",
            5,
        ),
        (prefix.to_owned(), "deadlock", 9),
        (format!("{with_reset} liveness x < 6;"), "liveness", 6),
        (LASSO.to_owned(), "liveness", 3),
        (
            format!("{with_reset} liveness x / (x - 1) >= 0;"),
            "assertion",
            1,
        ),
        (
            "var x: 0 .. 1; startstate x := 1; x := x + 1; end;".to_owned(),
            "assertion",
            0,
        ),
    ] {
        let sandbox = Sandbox::new(&model);
        let result = simulate_model(&sandbox, "--walks 10000 --schedule-out bug.json", 1);
        let violation = &result["violation"];
        let actual = json!([
            violation["kind"],
            violation["length"],
            violation["is_shortest"]
        ]);
        assert_eq!(actual, json!([kind, length, false]), "{model}");
        assert_contains(
            &sandbox.run_command("replay model.m bug.json", 1).stdout,
            "Reproduced",
        );
    }
    let fair_model = LASSO.replace("rule \"server", "fair rule \"server");
    simulate_model(&Sandbox::new(fair_model), "--walks 10000", 3);
    let no_start_state = "var x: boolean; startstate x := true; end; assume !x;";
    simulate_model(&Sandbox::new(no_start_state), "--walks 1", 2);
}

#[test]
fn walks_reach_a_deep_defect_and_widen_the_layout() {
    let result = simulate_model(&Sandbox::new(DEEP_COUNTER), "--walks 100000", 1);
    assert_eq!(result["violation"]["length"], 200);
    let sandbox = Sandbox::new("");
    sandbox.write_file("Deep.tla", DEEP_SPECIFICATION);
    sandbox.write_file("Deep.cfg", "INIT Init NEXT Next INVARIANT IsShort");
    let output = sandbox.run_command("simulate Deep.tla --walks 100000", 1);
    assert_contains(&output.stdout, "\"IsShort\" fails after 321 steps");
    assert_contains(&output.stdout, "not necessarily the shortest");
}

#[test]
fn one_walk_checks_all_of_many_successors_and_the_actions_of_temporal_properties() {
    let fixtures = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/tla-regressions"
    );
    let command = format!("simulate {fixtures}/many_successors.tla --walks 1");
    let output = Sandbox::new("").run_command(&command, 1);
    assert_contains(&output.stdout, "\"Inv\" fails after 1 step");
    let command = format!("simulate {fixtures}/step_predicate_error.tla --walks 1");
    let output = Sandbox::new("").run_command(&command, 1);
    assert_contains(&output.stdout, "the divisor 0 is not positive");
}

/// A walk from the start state opens the lock with a probability of 4^-40, whatever its weights are.
#[test]
fn walks_continue_from_new_values() {
    let sandbox = Sandbox::new(
        "var count: 0 .. 40; startstate count := 0; end; invariant count < 40;
         ruleset key: 0 .. 3 do rule count := key = count * 7 / 3 % 4 ? count + 1 : 0; end; end;",
    );
    let result = simulate_model(&sandbox, "--walks 20000", 1);
    assert_eq!(result["violation"]["length"], 40);
    simulate_model(&sandbox, "--walks 20000 --strategy weighted", 3);
}

#[test]
fn a_number_of_walks_gives_one_result_on_any_threads_and_workers() {
    let sandbox = Sandbox::new(OUTBOX);
    let options = format!("{TINY} --walks 20000 --seed 5");
    let expected = simulate_model(&sandbox, &format!("{options} --threads 1"), 3);
    for target in ["--threads 3", "--local-cluster 2 --full-width"] {
        let result = simulate_model(&sandbox, &format!("{options} {target}"), 3);
        assert_same_walks(&result, &expected);
    }
    let other = simulate_model(&sandbox, &format!("{TINY} --walks 20000 --seed 6"), 3);
    assert_ne!(other["rule_coverage"], expected["rule_coverage"]);
}

#[test]
fn killing_a_third_of_the_workers_changes_neither_the_schedule_nor_the_counts() {
    let sandbox = Sandbox::new(format!(
        "{LONG_RUNNING} invariant value = 1 | value > 2000;"
    ));
    let options = "--walks 1000000 --max-depth 60";
    let expected = simulate_model(&sandbox, options, 1);
    let cluster = TestCluster::start(&sandbox, 3);
    let result = std::thread::scope(|scope| {
        let command = format!("simulate model.m --full-width --keep-slow-workers {options}");
        let (cluster, worker) = (&cluster, cluster.workers[0]);
        let simulation = scope.spawn(move || cluster.run_command(&command, 1));
        wait_until(|| !cluster.get_status().queue.is_empty());
        cluster.step_run_until(worker, |run| {
            let walks = run.progress.walks.as_ref();
            run.member_count == 3 && walks.is_some_and(|walks| walks.walk_count > 1000)
        });
        cluster.kill_node(worker);
        simulation.join().unwrap()
    });
    assert_same_walks(&result, &expected);
    assert_eq!(result["saved"], true);
}

#[test]
fn a_simulation_that_is_cancelled_on_a_cluster_reports_its_walks() {
    let sandbox = Sandbox::new(COUNTER);
    let cluster = TestCluster::start(&sandbox, 1);
    let result = std::thread::scope(|scope| {
        let simulation = scope.spawn(|| cluster.run_command("simulate model.m", 3));
        wait_until(|| {
            let live = cluster.get_status().live;
            let walks = live.get_progress(1).and_then(|it| it.walks.as_ref());
            walks.is_some_and(|walks| walks.walk_count > 0)
        });
        cluster.cancel_run(1);
        simulation.join().unwrap()
    });
    assert!(result["simulation"]["steps"].as_u64().unwrap() > 0);
    assert_eq!(result["saved"], true);
    assert_same_walks(&cluster.run_command("report 1", 0), &result);
}

#[test]
fn a_suite_has_simulations() {
    let sandbox = Sandbox::new(COUNTER);
    let create_suite = |verdict: &str| {
        format!(
            "version = 1
            [[run]]\nname = 'safe'\nmodel = 'model.m'\nwalks = 2000\nverdict = '{verdict}'
            [[run]]\nname = 'wraps'\nmodel = 'model.m'\nwalks = 2000\nseed = 3
            constants = {{ LIMIT = 9 }}\nverdict = 'violation'\nlength = 6"
        )
    };
    for (verdict, exit_code) in [("incomplete", 0), ("violation", 1), ("verified", 2)] {
        sandbox.write_file("suite.toml", create_suite(verdict));
        sandbox.run_command("suite suite.toml", exit_code);
    }
}

#[test]
fn a_check_announces_the_violation_of_a_walk_and_returns_it_when_it_is_stopped() {
    let sandbox = Sandbox::new(DEEP_COUNTER);
    sandbox.hold_timer("early-report");
    let mut command = sandbox.create_command("check model.m --json --threads 1 --space flat");
    let stdout = std::fs::File::create(sandbox.get_path("result.json")).unwrap();
    let mut check = ChildGuard(
        command
            .stdout(stdout)
            .stderr(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let stderr = check.0.stderr.take().unwrap();
    let announcement = read_after_marker(stderr, "A random walk found a violation");
    assert_contains(&announcement, "counter does not wrap");
    kill_process(Pid::from_child(&check.0), Signal::TERM).unwrap();
    assert_eq!(check.0.wait().unwrap().code(), Some(1));
    let result: Value = sandbox.read_file("result.json").parse().unwrap();
    assert_eq!(result["saved"], true);
    assert_eq!(result["violation"]["is_shortest"], false);
    assert_eq!(result["violation"]["trace"].as_array().unwrap().len(), 201);
}

fn wait_for_announcement(sandbox: &Sandbox, run: u64) {
    let command = format!("status {run} --cluster cluster/cluster.toml");
    wait_until(|| {
        let status = Output::from(sandbox.create_command(&command).output().unwrap());
        (status.stdout).contains("a random walk shows that invariant \"counter does not wrap\"")
    });
}

#[test]
fn an_announced_violation_outlives_its_worker_and_its_leader() {
    let sandbox = Sandbox::new(DEEP_COUNTER);
    sandbox.hold_timer("early-report");
    let mut cluster = TestCluster::start(&sandbox, 2);
    let run = cluster.submit_run("--space flat");
    wait_for_announcement(&sandbox, run);
    (0..5).for_each(|node| cluster.kill_node(node));
    // With so little memory the workers take no walks, and so cannot find it again.
    let options = "--cluster cluster --memory-limit 256MiB";
    (0..3).for_each(|coordinator| cluster.restart_node(coordinator));
    (3..5).for_each(|worker| cluster.restart_node_with_options(worker, options));
    cluster.cancel_run(run);
    let result = cluster.wait_for_result(run, 1);
    assert_eq!(result["violation"]["trace"].as_array().unwrap().len(), 201);
}

#[test]
fn a_cancelled_check_on_a_cluster_saves_the_violation_of_a_walk() {
    let sandbox = Sandbox::new(DEEP_COUNTER);
    sandbox.hold_timer("early-report");
    let cluster = TestCluster::start(&sandbox, 2);
    let run = cluster.submit_run("--space flat");
    wait_for_announcement(&sandbox, run);
    let unsaved = cluster.run_command(&format!("wait {run} --timeout 1s"), 3);
    assert_eq!(unsaved["verdict"], "incomplete");
    assert_eq!(unsaved["saved"], false);
    assert_eq!(unsaved["has_unconfirmed_violation"], true);
    cluster.cancel_run(run);
    let result = cluster.wait_for_result(run, 1);
    assert_eq!(result["saved"], true);
    assert_eq!(result["violation"]["trace"].as_array().unwrap().len(), 201);
    assert_eq!(cluster.run_command("runs", 0)[0]["phase"], "violation");
}

/// With uniform choices, a walk writes one key 24 times with a probability of 4^-23. The keys have no
/// counters of their own that would guide it.
#[test]
fn walks_prefer_values_of_parameters() {
    let sandbox = Sandbox::new(
        "type Key: 0 .. 3; var count: 0 .. 24; keys: array [0 .. 23] of Key;
         startstate count := 0; clear keys; end;
         ruleset key: Key do rule count < 24 ==> keys[count] := key; count := count + 1; end; end;
         invariant count < 24 | exists index: 0 .. 23 do keys[index] != 2 end;",
    );
    simulate_model(
        &sandbox,
        "--walks 40000 --deadlock off --strategy weighted",
        1,
    );
    simulate_model(
        &sandbox,
        "--walks 40000 --deadlock off --strategy uniform",
        3,
    );
}

#[test]
fn walks_end_once_they_only_repeat_states() {
    let sandbox =
        Sandbox::new("var x: 0 .. 3; startstate x := 0; end; rule x := (x + 1) % 4; end;");
    let result = simulate_model(&sandbox, "--walks 1000", 3);
    let summary = &result["simulation"];
    assert!(summary["max_depth"].as_u64() < Some(50), "{summary}");
}

/// Each commit competes with 40 crash actions, and the violation needs one crash to remain.
#[test]
fn walks_replay_an_earlier_path_without_one_step() {
    let mut model = "var count: 0 .. 30; crash_count: 0 .. 3;
        startstate count := 0; crash_count := 0; end;
        rule \"commit\" count < 30 ==> count := count + 1; end;
        invariant count < 30 | crash_count = 3;"
        .to_owned();
    model.extend((0..40).map(|index| {
        format!("rule \"crash {index}\" crash_count < 3 ==> crash_count := crash_count + 1; end;")
    }));
    let result = simulate_model(&Sandbox::new(model), "--walks 30000 --deadlock off", 1);
    assert_eq!(result["violation"]["length"], 30);
}
