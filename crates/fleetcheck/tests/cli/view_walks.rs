//! The walks of a check whose `VIEW` hides a violation from the search.

use std::process::Stdio;
use std::time::Duration;

use serde_json::Value;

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
fn the_walks_of_a_large_search_end_before_its_verdict() {
    assert_same_result_everywhere(60, "violation");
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

/// Known issue: the fixed sequence of walks misses a rare violation that a `VIEW` hides.
#[test]
#[should_panic(expected = "verified")]
fn walks_find_a_rare_violation_that_a_view_hides() {
    let next_value = r"IF hidden < 30 \/ i = 1 + ((hidden * 7) % 17) THEN hidden + 1 ELSE 30";
    assert_eq!(
        check_hidden_variable("0", next_value, "hidden < 60"),
        "violation"
    );
}
