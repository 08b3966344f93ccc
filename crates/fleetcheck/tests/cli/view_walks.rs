//! The walks of a check under a `VIEW` or `SYMMETRY`, which they ignore.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::local_cluster::{CLUSTER, TestCluster};
use crate::support::{COUNTER, Output, Sandbox};

const MODULE: &str = r"---- MODULE Hide ----
EXTENDS Naturals
CONSTANT N
VARIABLES a, b, c, hidden
Init == a = 0 /\ b = 0 /\ c = 0 /\ hidden = 0
Next == \/ a' = (a + 1) % N /\ UNCHANGED <<b, c, hidden>>
        \/ b' = (b + 1) % N /\ UNCHANGED <<a, c, hidden>>
        \/ c' = (c + 1) % N /\ UNCHANGED <<a, b, hidden>>
        \/ hidden < 3 /\ hidden' = hidden + 1 /\ UNCHANGED <<a, b, c>>
View == <<a, b, c>>
Inv == hidden < 3
====";

/// Exceeds the age of a check at which its walks start.
const PAUSE: Duration = Duration::from_secs(3);

/// Checks `size`^3 states, and holds the search for `pause` before its end.
fn check_module(size: u32, options: &str, pause: Duration) -> Value {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("Hide.tla", MODULE);
    let config = format!("INIT Init NEXT Next INVARIANT Inv VIEW View CONSTANT N = {size}");
    sandbox.write_file("Hide.cfg", config);
    sandbox.set_breakpoint("auditing", 0);
    let mut command = sandbox.create_command(&format!("check Hide.tla --json {options}"));
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    sandbox.wait_for_hits(1, || child.try_wait().unwrap().is_some());
    std::thread::sleep(pause);
    sandbox.remove_breakpoint();
    Output::from(child.wait_with_output().unwrap()).parse_json()
}

fn assert_same_result_everywhere(size: u32, expected_verdict: &str) {
    let expected = check_module(size, "--threads 1 --memory-limit 128MiB", Duration::ZERO);
    assert_eq!(expected["verdict"], expected_verdict);
    for (options, pause) in [
        ("--threads 2 --memory-limit 1GiB", Duration::ZERO),
        ("--threads 1 --memory-limit 1GiB", PAUSE),
        ("--threads 1 --memory-limit 1GiB --local-cluster 2", PAUSE),
    ] {
        let result = check_module(size, options, pause);
        for field in ["verdict", "states", "violation"] {
            assert_eq!(result[field], expected[field], "{field} with {options}");
        }
    }
}

#[test]
fn a_pause_does_not_change_the_verdict_of_a_small_search() {
    assert_same_result_everywhere(5, "verified");
}

#[test]
fn a_pause_does_not_change_the_verdict_of_a_large_search() {
    assert_same_result_everywhere(60, "verified");
}

/// Checks 2^17 states with a `VIEW` that hides the variable `hidden`, and returns the verdict.
fn check_hidden_variable(initial_value: &str, next_value: &str, invariant: &str) -> Value {
    let sandbox = Sandbox::new("");
    let body = format!(
        r"VARIABLES bits, hidden
Init == bits = [i \in 1..17 |-> 0] /\ hidden = {initial_value}
Next == \E i \in 1..17 : bits' = [bits EXCEPT ![i] = 1 - @] /\ hidden' = {next_value}
View == bits
Inv == {invariant}"
    );
    sandbox.write_module("Bits", &body);
    sandbox.write_file("Bits.cfg", "INIT Init NEXT Next INVARIANT Inv VIEW View");
    let arguments = "check Bits.tla --threads 2 --memory-limit 448MiB --deadline 300s --json";
    Output::from(sandbox.create_command(arguments).output().unwrap()).parse_json()["verdict"].take()
}

#[test]
fn walks_through_a_growing_history_do_not_prevent_the_verdict() {
    for (initial_value, next_value, invariant) in [
        ("<<>>", "<<i, hidden>>", "bits[1] < 2"),
        // This overflows only beyond the depth of the search.
        ("1", "2 * hidden", "bits[1] < 2"),
        (
            "[count |-> 0, entries |-> {}]",
            r"[count |-> hidden.count + 1, entries |-> hidden.entries \cup {<<hidden.count, i, 0>>}]",
            r"\A a, b, c \in hidden.entries : a[2] + b[2] + c[2] > 0",
        ),
    ] {
        assert_eq!(
            check_hidden_variable(initial_value, next_value, invariant),
            "verified"
        );
    }
}

/// Writes a specification whose search never ends, and in which walks soon violate `Low` and `Defined`.
fn create_endless_sandbox(declarations: &str) -> Sandbox {
    let sandbox = Sandbox::new(COUNTER);
    let body = r"CONSTANT Nodes
VARIABLES owner, counts
Init == owner \in Nodes /\ counts = [i \in 1..12 |-> 0]
Next == owner' \in Nodes /\ \E i \in 1..12 : counts' = [counts EXCEPT ![i] = (@ + 1) % 64]
View == counts
Swaps == {f \in [Nodes -> Nodes] : \A node \in Nodes : f[node] # node}
Low == counts[1] < 60
Defined == 1 \div (60 - counts[1]) < 2
Asymmetric == Low \/ owner = CHOOSE node \in Nodes : TRUE";
    sandbox.write_module("Endless", body);
    let config = format!("INIT Init NEXT Next CONSTANT Nodes = {{a, b}} {declarations}");
    sandbox.write_file("Endless.cfg", config);
    sandbox.write_file("endless-walks", "");
    sandbox.set_breakpoint("exploring", 3);
    sandbox
}

const ENDLESS_CHECK: &str = "check Endless.tla --threads 1 --memory-limit 1GiB --json";

/// Starts the check, and returns once its search waits at the breakpoint.
fn start_endless_check(sandbox: &Sandbox, options: &str) -> Child {
    let mut command = sandbox.create_command(&format!("{ENDLESS_CHECK} {options}"));
    let command = command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    sandbox.wait_for_hits(1, || child.try_wait().unwrap().is_some());
    child
}

fn assert_saved_walk_violation(child: Child) {
    let output = Output::from(child.wait_with_output().unwrap());
    assert_eq!(output.exit_code, 1, "{output:?}");
    assert_eq!(output.parse_json()["saved"], true);
    assert_eq!(output.parse_json()["violation"]["is_shortest"], false);
}

#[test]
fn walks_follow_an_interrupted_search() {
    for (declarations, options) in [
        ("VIEW View INVARIANT Low", ""),
        ("VIEW View INVARIANT Low", "--local-cluster 1"),
        ("SYMMETRY Swaps INVARIANT Asymmetric", ""),
        ("SYMMETRY Swaps INVARIANT Defined", ""),
    ] {
        let sandbox = create_endless_sandbox(declarations);
        let child = start_endless_check(&sandbox, options);
        std::thread::sleep(PAUSE);
        kill_process(Pid::from_child(&child), Signal::INT).unwrap();
        assert_saved_walk_violation(child);
    }
}

#[test]
fn a_cluster_takes_walks_after_the_deadline_of_a_search() {
    let sandbox = create_endless_sandbox("VIEW View INVARIANT Low");
    let cluster = TestCluster::start(&sandbox, 1);
    let result = cluster.run_command("check Endless.tla --deadline 15s", 1);
    let saved_result = cluster.wait_for_result(result["run_id"].as_u64().unwrap(), 1);
    assert_eq!(saved_result["violation"], result["violation"]);
    assert!(result["states"].as_u64() > Some(0), "{result}");
    assert!(result["elapsed_seconds"].as_f64() > Some(14.0), "{result}");
}

#[test]
#[should_panic(expected = "the run of the search lacks the violation")]
fn known_issue_the_run_of_a_search_has_the_violation_of_its_final_walks() {
    let sandbox = create_endless_sandbox("VIEW View INVARIANT Low");
    let cluster = TestCluster::start(&sandbox, 1);
    cluster.run_command("check Endless.tla --deadline 15s", 1);
    let mut command = sandbox.create_command(&format!("wait 1 {CLUSTER} --json"));
    let result = Output::from(command.output().unwrap()).parse_json();
    assert!(
        result["verdict"] == "violation",
        "the run of the search lacks the violation"
    );
}

#[test]
fn walks_run_beside_a_search_whose_symmetry_is_proved() {
    let sandbox = create_endless_sandbox("SYMMETRY Swaps INVARIANT Low");
    let mut child = start_endless_check(&sandbox, "--deadline 120s");
    let mut lines = BufReader::new(child.stderr.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("A random walk found a violation")));
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_saved_walk_violation(child);
}
