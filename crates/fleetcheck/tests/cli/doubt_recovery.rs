//! A doubt survives the loss of the process that found it, and its settling does not depend on the memory limit.

use serde_json::Value;

use crate::doubts::create_sandbox;
use crate::local_cluster::TestCluster;
use crate::resumption::stop_at_step;
use crate::support::Sandbox;

/// `clock` has this value in one state of level 123, which no sample reaches.
const LATE: &str = "clock = <<62, 2, 59>>";
const LATER_LEVEL: u32 = 140;
const TIE: &str = r"(CHOOSE node \in Nodes : clock[1] > 0) \in Nodes";
const MISSING_KEY: &str = "[clock EXCEPT ![4] = 0] = clock";
const OPTIONS: &str = "--search levels --tuning checkpoint_interval_ms=0";

/// The model has `(max_count + 1)^3` states, and evaluates `formula`, on line 6, only in a late one.
fn create_clock_sandbox(formula: &str, max_count: u32, config: &str) -> Sandbox {
    let body = format!(
        r"CONSTANT Nodes VARIABLE clock
Init == clock = <<0, 0, 0>>  Swaps == Permutations(Nodes)
Tick == \E i \in 1..3 : clock[i] < {max_count} /\ clock' = [clock EXCEPT ![i] = @ + 1]
Next == Tick \/ ({LATE} /\ {formula} /\ UNCHANGED clock)"
    );
    let common = "INIT Init NEXT Next CHECK_DEADLOCK FALSE CONSTANT Nodes = {a, b}";
    create_sandbox(&body, &format!("{common} {config}"))
}

/// Lists the sandbox, the space and the name of the doubt of each case.
fn list_cases() -> [(Sandbox, &'static str, &'static str); 3] {
    [
        (TIE, "SYMMETRY Swaps", "flat", "symmetry"),
        (MISSING_KEY, "", "flat", "missing-key"),
        (MISSING_KEY, "", "sets", "missing-key"),
    ]
    .map(|(formula, config, space, name)| (create_clock_sandbox(formula, 66, config), space, name))
}

#[track_caller]
fn assert_only_doubt(result: &Value, name: &str) {
    assert_eq!(result["states"], 67 * 67 * 67);
    let doubts = result["doubts"].as_array().expect("the result has doubts");
    let doubts = Vec::from_iter(doubts.iter().map(|it| (&it["name"], &it["line"])));
    assert_eq!(doubts, [(&name.into(), &6.into())]);
}

#[test]
fn a_doubt_survives_the_resumption_from_a_later_checkpoint() {
    for (sandbox, space, name) in list_cases() {
        let command =
            format!("check Main.tla --json --threads 2 --full-width --space {space} {OPTIONS}");
        let step = format!("{space}/exploring");
        stop_at_step(&sandbox, &command, &step, LATER_LEVEL);
        let resumed_level = stop_at_step(&sandbox, &command, &step, 0);
        assert!(resumed_level > 130, "{space}: {resumed_level}");
        assert_only_doubt(&sandbox.run_command(&command, 3).parse_json(), name);
    }
}

#[test]
fn a_doubt_survives_the_loss_of_every_worker_that_may_have_found_it() {
    for (sandbox, space, name) in list_cases() {
        let mut cluster = TestCluster::start(&sandbox, 2);
        sandbox.set_breakpoint(&format!("{space}/exploring"), LATER_LEVEL);
        let run = cluster.submit_model(&format!("Main.tla --space {space} {OPTIONS}"));
        cluster.wait_for_hits(2);
        let workers = cluster.workers.clone();
        workers.iter().for_each(|&node| cluster.kill_node(node));
        sandbox.remove_breakpoint();
        cluster.restart_node(workers[0]);
        assert_only_doubt(&cluster.wait_for_result(run, 3), name);
    }
}

#[test]
fn settling_does_not_depend_on_the_memory_limit() {
    // The bounded search can reach 63^3 states, but not 67^3.
    let (small, large) = (62, 66);
    for limit in ["64MiB", "96MiB", "128MiB"] {
        let command = format!("check Main.tla --json --threads 2 --memory-limit {limit}");
        let check = |max_count, exit_code| {
            let sandbox = create_clock_sandbox(TIE, max_count, "SYMMETRY Swaps");
            sandbox.run_command(&command, exit_code).parse_json()
        };
        assert_eq!(
            check(small, 0)["reductions"]["unreduced_states"],
            63 * 63 * 63
        );
        assert_only_doubt(&check(large, 3), "symmetry");
    }
}
