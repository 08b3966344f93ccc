//! The walks of a check under a `VIEW` or `SYMMETRY`, which they ignore.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::local_cluster::TestCluster;
use crate::support::{COUNTER, Output, Sandbox, assert_contains, wait_until};

const MODULE: &str = r"---- MODULE Hide ----
EXTENDS Naturals
CONSTANTS N, Limit
VARIABLES a, b, c, hidden
Init == a = 0 /\ b = 0 /\ c = 0 /\ hidden = 0
Next == \/ a' = (a + 1) % N /\ UNCHANGED <<b, c, hidden>>
        \/ b' = (b + 1) % N /\ UNCHANGED <<a, c, hidden>>
        \/ c' = (c + 1) % N /\ UNCHANGED <<a, b, hidden>>
        \/ hidden < Limit /\ hidden' = hidden + 1 /\ UNCHANGED <<a, b, c>>
View == <<a, b, c>>
Inv == hidden < Limit
====";

/// Exceeds the age of a check at which its walks start.
const PAUSE: Duration = Duration::from_secs(3);

/// Writes [`MODULE`] with `size`^3 states, and sets a breakpoint before the end of its search.
fn create_finite_sandbox(size: u32) -> Sandbox {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("Hide.tla", MODULE);
    let config =
        format!("INIT Init NEXT Next INVARIANT Inv VIEW View CONSTANTS N = {size} Limit = 3");
    sandbox.write_file("Hide.cfg", config);
    sandbox.set_breakpoint("auditing", 0);
    sandbox
}

/// Checks `size`^3 states, and holds the search for `pause` before its end.
fn check_module(size: u32, options: &str, pause: Duration) -> Value {
    let sandbox = create_finite_sandbox(size);
    let mut command = sandbox.create_command(&format!("check Hide.tla --json {options}"));
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    sandbox.wait_for_hits(1, || child.try_wait().unwrap().is_some());
    std::thread::sleep(pause);
    sandbox.remove_breakpoint();
    Output::from(child.wait_with_output().unwrap()).parse_json()
}

fn assert_same_result_everywhere(size: u32, common_options: &str, expected_verdict: &str) {
    let check = |options, pause| check_module(size, &format!("{common_options} {options}"), pause);
    let expected = check("--threads 1 --memory-limit 128MiB", Duration::ZERO);
    assert_eq!(expected["verdict"], expected_verdict);
    for (options, pause) in [
        ("--threads 2 --memory-limit 1GiB", Duration::ZERO),
        ("--threads 1 --memory-limit 1GiB", PAUSE),
        ("--threads 1 --memory-limit 1GiB --local-cluster 2", PAUSE),
    ] {
        let result = check(options, pause);
        for field in ["verdict", "states", "violation"] {
            assert_eq!(result[field], expected[field], "{field} with {options}");
        }
    }
}

#[test]
fn a_pause_does_not_change_the_verdict_of_a_small_search() {
    assert_same_result_everywhere(5, "", "violation");
}

/// Walks would soon find this violation, which lies beyond the bounded search.
#[test]
fn a_pause_does_not_reveal_a_deep_violation_to_a_small_search() {
    assert_same_result_everywhere(5, "--const Limit=300 --allow view", "verified");
}

#[test]
fn a_pause_does_not_change_the_verdict_of_a_large_search() {
    assert_same_result_everywhere(60, "", "violation");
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
    let arguments =
        "check Bits.tla --threads 2 --memory-limit 448MiB --allow view --deadline 300s --json";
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

/// Asserts that a check finds the hidden violation of `Inv`, although the action `scale` is possible.
fn assert_ticks_are_found(scale: &str) {
    let sandbox = Sandbox::new("");
    let body = r"INSTANCE FiniteSets
VARIABLES a, b, c, ticks
Init == a = 0 /\ b = 0 /\ c = 0 /\ ticks = 0
A == a' = (a + 1) % 25 /\ UNCHANGED <<b, c, ticks>>
B == b' = (b + 1) % 25 /\ UNCHANGED <<a, c, ticks>>
C == c' = (c + 1) % 25 /\ UNCHANGED <<a, b, ticks>>
Tick == ticks' = ticks + 1 /\ UNCHANGED <<a, b, c>>
Scale == SCALE /\ UNCHANGED <<a, b, c>>
Next == A \/ B \/ C \/ Tick \/ Scale
View == <<a, b, c>>
Inv == ticks < 300";
    sandbox.write_module("Ticks", &body.replace("SCALE", scale));
    sandbox.write_file("Ticks.cfg", "INIT Init NEXT Next VIEW View INVARIANT Inv");
    let output = sandbox.run_command(
        "check Ticks.tla --threads 1 --memory-limit 128MiB --json",
        1,
    );
    assert_eq!(output.parse_json()["violation"]["property"], "Inv");
    assert_eq!(output.parse_json()["states"], 15_625);
}

#[test]
fn a_shorter_path_to_an_overflow_does_not_replace_a_hidden_violation() {
    assert_ticks_are_found(r"<<a, b, c, ticks>> = <<2, 2, 0, 3>> /\ ticks' = ticks * 1000000000");
}

#[test]
fn an_overflow_does_not_end_the_later_walks() {
    let sandbox = Sandbox::new("");
    let body = r"INSTANCE Integers
VARIABLES a, b, c, h
Init == a = 0 /\ b = 0 /\ c = 0 /\ h = 0
Next == \/ a' = (a + 1) % 21 /\ UNCHANGED <<b, c, h>>
        \/ b' = (b + 1) % 21 /\ UNCHANGED <<a, c, h>>
        \/ c' = (c + 1) % 21 /\ UNCHANGED <<a, b, h>>
        \/ h' = h + 1 /\ UNCHANGED <<a, b, c>>
        \/ h' = h - 1 /\ UNCHANGED <<a, b, c>>
        \/ h' = (IF a = 3 THEN h * h ELSE h) /\ UNCHANGED <<a, b, c>>
        \/ h' = h + a /\ UNCHANGED <<a, b, c>>
        \/ h' = (h * 7 + b) % 1000 /\ UNCHANGED <<a, b, c>>
        \/ h' = h * 1000 /\ UNCHANGED <<a, b, c>>
View == <<a, b, c>>
Inv == h < 110 \/ h > 310 \/ a # c";
    sandbox.write_module("Scaled", body);
    sandbox.write_file("Scaled.cfg", "INIT Init NEXT Next VIEW View INVARIANT Inv");
    let output = sandbox.run_command("check Scaled.tla --threads 1 --json", 1);
    assert_eq!(output.parse_json()["violation"]["property"], "Inv");
}

#[test]
fn an_expensive_guard_on_its_path_does_not_hide_a_violation() {
    assert_ticks_are_found(
        r"ticks = 280 /\ Cardinality({set \in SUBSET (1..ticks - 259) : 1 \in set}) = 0 /\ ticks' = 0",
    );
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
    sandbox.set_breakpoint("exploring", 7);
    sandbox
}

const ENDLESS_CHECK: &str = "check Endless.tla --threads 1 --memory-limit 1GiB --json";

/// Starts the command `arguments`. Returns once its search waits at the breakpoint and its walks have a violation.
fn start_check(sandbox: &Sandbox, arguments: &str) -> Child {
    let mut command = sandbox.create_command(&format!("{arguments} --deadline 300s"));
    command.env("FLEETCHECK_LOG", "fleetcheck::progress=debug");
    let command = command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    sandbox.wait_for_hits(1, || child.try_wait().unwrap().is_some());
    let mut lines = BufReader::with_capacity(1, child.stderr.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("the random walks have a violation")));
    child
}

/// Interrupts the check once its walks have a violation, which must become the verdict. Returns whether it was announced.
fn interrupt_endless_check(declarations: &str, options: &str) -> bool {
    let sandbox = create_endless_sandbox(declarations);
    let child = start_check(&sandbox, &format!("{ENDLESS_CHECK} {options}"));
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let output = Output::from(child.wait_with_output().unwrap());
    assert_eq!(output.exit_code, 1, "{output:?}");
    assert_eq!(output.parse_json()["saved"], true);
    assert_eq!(output.parse_json()["violation"]["is_shortest"], false);
    output.stderr.contains("A random walk found a violation")
}

#[test]
fn an_interrupted_search_has_the_violation_of_its_walks() {
    for (declarations, options) in [
        ("VIEW View INVARIANT Low", ""),
        ("VIEW View INVARIANT Low", "--local-cluster 1"),
        ("SYMMETRY Swaps INVARIANT Asymmetric", ""),
        ("SYMMETRY Swaps INVARIANT Defined", ""),
    ] {
        assert!(
            interrupt_endless_check(declarations, options),
            "{declarations} {options}"
        );
    }
}

#[test]
fn a_finished_search_has_the_violation_of_its_walks() {
    for options in ["", "--local-cluster 1"] {
        let sandbox = create_finite_sandbox(25);
        let arguments = format!("check Hide.tla --json --threads 1 --memory-limit 1GiB {options}");
        let child = start_check(&sandbox, &arguments);
        sandbox.remove_breakpoint();
        let output = Output::from(child.wait_with_output().unwrap());
        assert_eq!(output.exit_code, 1, "{output:?}");
        assert_contains(&output.stderr, "A random walk found");
        assert_contains(
            &output.parse_json()["warnings"].to_string(),
            "hides a violation",
        );
    }
}

/// Submits `file_name`, and returns the id of its run once the leader has a violation of its walks.
fn submit_check(cluster: &TestCluster, file_name: &str) -> u64 {
    let run_id = cluster.submit_model(file_name);
    wait_until(|| {
        (cluster.get_status().live.get_progress(run_id)).is_some_and(|it| it.walks.is_some())
    });
    let status = cluster.run_command(&format!("status {run_id}"), 3);
    assert_eq!(status["has_unconfirmed_violation"], true);
    run_id
}

#[test]
fn the_run_of_a_cancelled_search_has_the_violation_of_its_walks() {
    let sandbox = create_endless_sandbox("VIEW View INVARIANT Low");
    let cluster = TestCluster::start(&sandbox, 1);
    let run_id = submit_check(&cluster, "Endless.tla");
    cluster.cancel_run(run_id);
    let result = cluster.wait_for_result(run_id, 1);
    assert_eq!(result["saved"], true);
    assert!(result["states"].as_u64() > Some(0), "{result}");
    assert_eq!(cluster.run_command("runs", 0)[0]["phase"], "violation");
}

#[test]
fn a_logged_violation_is_the_verdict_of_a_finished_search() {
    let sandbox = create_finite_sandbox(25);
    let cluster = TestCluster::start(&sandbox, 1);
    let run_id = submit_check(&cluster, "Hide.tla");
    sandbox.remove_breakpoint();
    let result = cluster.wait_for_result(run_id, 1);
    assert_eq!(result["warnings"].as_array().unwrap().len(), 1, "{result}");
    assert_eq!(cluster.run_command("runs", 0)[0]["phase"], "violation");
}

#[test]
fn the_deadline_of_a_search_on_a_cluster_saves_the_violation_of_its_walks() {
    let sandbox = create_endless_sandbox("VIEW View INVARIANT Low");
    let cluster = TestCluster::start(&sandbox, 2);
    sandbox.hold_timer("deadline");
    let result = std::thread::scope(|scope| {
        let check = scope.spawn(|| cluster.run_command("check Endless.tla --deadline 15s", 1));
        let waiter = scope.spawn(|| {
            wait_until(|| {
                (cluster.get_status().live.get_progress(1)).is_some_and(|it| it.walks.is_some())
            });
        });
        // The check must end even if the wait fails.
        let outcome = waiter.join();
        sandbox.release_timer("deadline");
        outcome.unwrap();
        check.join().unwrap()
    });
    assert_eq!(
        cluster.wait_for_result(1, 1)["violation"],
        result["violation"]
    );
    assert!(result["states"].as_u64() > Some(0), "{result}");
    assert!(result["elapsed_seconds"].as_f64() > Some(14.0), "{result}");
}

#[test]
fn walks_run_beside_a_search_whose_symmetry_is_proved() {
    assert!(interrupt_endless_check("SYMMETRY Swaps INVARIANT Low", ""));
}

#[test]
fn walks_that_exhaust_the_memory_do_not_end_the_search() {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLES bits, history
Init == bits = [i \in 1..14 |-> 0] /\ history = 1
Next == \E i \in 1..14 : bits' = [bits EXCEPT ![i] = 1 - @] /\ history' = history + 1
View == bits
Inv == \A s \in SUBSET (1..(history \div 4)) : 0 \notin s";
    sandbox.write_module("Bits", body);
    sandbox.write_file("Bits.cfg", "INIT Init NEXT Next INVARIANT Inv VIEW View");
    for memory_limit in ["512MiB", "128MiB"] {
        let options = format!("--threads 20 --memory-limit {memory_limit} --deadline 300s");
        sandbox.run_command(&format!("check Bits.tla {options} --allow view"), 0);
    }
}

#[test]
fn a_suite_names_the_hidden_violation() {
    let sandbox = create_finite_sandbox(25);
    sandbox.write_file(
        "suite.toml",
        "version = 1\n[[run]]\nname = 'hide'\nmodel = 'Hide.tla'\nverdict = 'verified'",
    );
    let child = start_check(&sandbox, "suite suite.toml --threads 1 --memory-limit 1GiB");
    sandbox.remove_breakpoint();
    assert_contains(
        &Output::from(child.wait_with_output().unwrap()).stdout,
        "hides a violation",
    );
}

/// Writes a specification whose hidden violation is slow to shrink.
fn create_history_sandbox() -> Sandbox {
    let sandbox = Sandbox::new("");
    let body = r"INSTANCE FiniteSets
VARIABLES a, b, c, seen
Init == a = 0 /\ b = 0 /\ c = 0 /\ seen = {}
Next == \/ a' = (a + 1) % 26 /\ UNCHANGED <<b, c, seen>>
        \/ b' = (b + 1) % 26 /\ UNCHANGED <<a, c, seen>>
        \/ c' = (c + 1) % 26 /\ UNCHANGED <<a, b, seen>>
        \/ seen' = seen \cup {<<a, b>>} /\ UNCHANGED <<a, b, c>>
View == <<a, b, c>>
Inv == Cardinality(seen) < 60";
    sandbox.write_module("Seen", body);
    sandbox.write_file("Seen.cfg", "INIT Init NEXT Next VIEW View INVARIANT Inv");
    sandbox
}

fn check_history(sandbox: &Sandbox, memory_limit: &str) -> Value {
    let check = format!("check Seen.tla --threads 1 --json --memory-limit {memory_limit}");
    sandbox.run_command(&check, 1).parse_json()["violation"]["schedule"].take()
}

#[test]
fn the_schedule_of_a_hidden_violation_does_not_depend_on_the_memory_limit() {
    let sandbox = create_history_sandbox();
    assert!(check_history(&sandbox, "64MiB") == check_history(&sandbox, "1GiB"));
}

#[test]
fn the_schedule_of_a_hidden_violation_survives_the_loss_of_a_worker() {
    let sandbox = create_history_sandbox();
    let expected = check_history(&sandbox, "1GiB");
    let cluster = TestCluster::start(&sandbox, 2);
    sandbox.set_breakpoint("auditing", 0);
    let run_id = submit_check(&cluster, "Seen.tla");
    cluster.kill_node(cluster.workers[0]);
    sandbox.remove_breakpoint();
    assert!(cluster.wait_for_result(run_id, 1)["violation"]["schedule"] == expected);
}

/// Checks a specification with the formula `next`, in which `Idle` has an expensive guard in hidden states.
fn check_with_expensive_guard(next: &str, deadline: &str) -> Output {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLES a, b, c, ticks
Init == a = 0 /\ b = 0 /\ c = 0 /\ ticks = 0
A == a' = (a + 1) % 25 /\ UNCHANGED <<b, c, ticks>>
B == b' = (b + 1) % 25 /\ UNCHANGED <<a, c, ticks>>
C == c' = (c + 1) % 25 /\ UNCHANGED <<a, b, ticks>>
Tick == ticks' = ticks + 1 /\ UNCHANGED <<a, b, c>>
Jump == ticks > 290 /\ a = 2 /\ b = 3 /\ ticks' \in Nat /\ UNCHANGED <<a, b, c>>
Idle == ticks > 5 /\ (\A i \in 1..1200, j \in 1..1200 : i + j + ticks > 0) /\ ticks' = ticks /\ UNCHANGED <<a, b, c>>
Next == NEXT
View == <<a, b, c>>
Inv == ticks < 300";
    sandbox.write_module("Ticks", &body.replace("NEXT", next));
    sandbox.write_file("Ticks.cfg", "INIT Init NEXT Next VIEW View INVARIANT Inv");
    let arguments = format!("check Ticks.tla --threads 1 --json --deadline {deadline}");
    Output::from(sandbox.create_command(&arguments).output().unwrap())
}

#[test]
fn a_walk_beside_an_expensive_guard_is_confirmed_quickly() {
    let output = check_with_expensive_guard(r"B \/ Idle \/ C \/ Jump \/ Tick \/ A", "30s");
    assert_eq!(output.exit_code, 1, "{output:?}");
    assert_eq!(output.parse_json()["violation"]["property"], "Inv");
}

/// A schedule tells a step from all others of its action, so the interpreter evaluates every disjunct of `Next`.
#[test]
#[should_panic(expected = "the check has no verdict")]
fn known_issue_a_walk_beside_an_expensive_guard_of_its_own_action_is_confirmed_quickly() {
    let disjuncts = ["B", "Idle", "C", "Jump", "Tick", "A"].map(|it| format!(r"(a >= 0 /\ {it})"));
    let output = check_with_expensive_guard(&disjuncts.join(r" \/ "), "5s");
    assert_ne!(output.exit_code, 3, "the check has no verdict");
}

#[test]
#[should_panic(expected = "the check is refused")]
fn known_issue_liveness_is_checked_beside_a_level_constraint() {
    let sandbox = Sandbox::new("");
    let text = r#"---- MODULE Level ----
EXTENDS Naturals, TLC
VARIABLE x
Spec == x = 0 /\ [][x' = (x + 1) % 3]_x /\ WF_x(x' = (x + 1) % 3)
Bound == TLCGet("level") < 20
Live == <>(x = 2)
===="#;
    sandbox.write_file("Level.tla", text);
    sandbox.write_file(
        "Level.cfg",
        "SPECIFICATION Spec CONSTRAINT Bound PROPERTY Live",
    );
    let output = Output::from(sandbox.create_command("check Level.tla").output().unwrap());
    assert!(
        !output.stderr.contains("liveness is not supported"),
        "the check is refused"
    );
    assert_eq!(output.exit_code, 0, "{output:?}");
}
