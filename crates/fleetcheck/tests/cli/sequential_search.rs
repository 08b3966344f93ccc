//! Specifications whose meaning depends on the order of TLC's search. The expected counts are TLC's, with one worker.

use serde_json::{Value, json};

use crate::doubts::create_sandbox;
use crate::support::assert_contains;

/// `x` must follow `Log`, and `y` is not logged.
const MODULE: &str = r#"EXTENDS Naturals, Sequences, TLC, TLCExt
CONSTANT Last
ASSUME TLCGet("config").mode = "bfs" /\ TLCGet("config").worker = 1
VARIABLES x, y, line, y
Log == <<1, 2, Last>>
Init == x = 0 /\ y = 0 /\ line = 1
Next == /\ line <= Len(Log) /\ line' = line + 1
        /\ x' = x + 1 /\ x' = Log[line] /\ y' \in {y, y + 1}
Spec == Init /\ [][Next]_<<x, y, line>>
Greatest == TLCGetOrDefault(0, 0)
RecordLine == line > Greatest => TLCSet(0, line)
IsAccepted == TLCGet(0) = Len(Log) + 1
IsMatched == [](line <= Len(Log) => [](TLCGet("queue") > 0 \/ line > Len(Log)))
Exit == line > Len(Log) => TLCSet("exit", TRUE)
IsFew == TLCGet("distinct") < 5
HasValue == TLCGet(7) = 0
Finishes == <>(line > Len(Log))"#;

fn check_log(entries: &str, options: &str, expected_exit_code: i32) -> Value {
    let config = format!("SPECIFICATION Spec CONSTANT Last = 3 CHECK_DEADLOCK FALSE {entries}");
    let command = format!("check Main.tla --json {options}");
    let output = create_sandbox(MODULE, &config).run_command(&command, expected_exit_code);
    serde_json::from_str(&output.stdout).unwrap_or(output.stderr.into())
}

#[test]
fn a_register_reaches_the_postcondition() {
    let entries = "CONSTRAINT RecordLine POSTCONDITION IsAccepted";
    for options in ["", "--local-cluster 2"] {
        let result = check_log(entries, options, 0);
        assert_eq!(result["level_counts"], json!([1, 2, 3, 4]));
        assert_contains(&result["warnings"].to_string(), "Main.tla:");
    }
    let result = check_log(entries, "--const Last=9", 1);
    assert_contains(&result["violation"]["property"].to_string(), "IsAccepted");
}

#[test]
fn an_empty_queue_rejects_a_log_at_its_first_wrong_line() {
    assert_eq!(check_log("PROPERTY IsMatched", "", 0)["states"], 10);
    let violation = &check_log("PROPERTY IsMatched", "--const Last=9", 1)["violation"];
    assert_eq!(
        [&violation["kind"], &violation["length"]],
        [&json!("liveness"), &json!(2)]
    );
}

#[test]
fn an_exit_that_leaves_states_unexplored_is_a_doubt() {
    let result = check_log("CONSTRAINT Exit", "", 3);
    assert_eq!(result["doubts"][0]["name"], "early-exit");
    assert_eq!(
        check_log("CONSTRAINT Exit", "--allow early-exit", 0)["states"],
        8
    );
}

#[test]
fn an_invariant_a_deadlock_and_an_error_have_traces() {
    for (entries, options, kind, length) in [
        ("INVARIANT IsFew", "", "invariant", 2),
        ("CONSTRAINT RecordLine", "--deadlock stuck", "deadlock", 3),
        ("CONSTRAINT HasValue", "", "assertion", 0),
    ] {
        let violation = &check_log(entries, options, 1)["violation"];
        assert_eq!(
            [&violation["kind"], &violation["length"]],
            [&json!(kind), &json!(length)]
        );
    }
}

#[test]
fn other_temporal_properties_and_simulations_are_refused() {
    let refusal = check_log("CONSTRAINT RecordLine PROPERTY Finishes", "", 2);
    assert_contains(&refusal.to_string(), "Finishes");
    let sandbox = create_sandbox(MODULE, "SPECIFICATION Spec CONSTANT Last = 3");
    assert_contains(
        &sandbox.run_command("simulate Main.tla", 2).stderr,
        "in a simulation",
    );
}
