//! Schedules and traces of models in which something besides the violation cannot be evaluated.

use serde_json::Value;

use crate::support::{Sandbox, assert_contains};

fn create_sandbox(definitions: &str, config: &str) -> Sandbox {
    let sandbox = Sandbox::new("");
    let body = format!(
        r"VARIABLES n, rows
Init == n = 0 /\ rows = [i \in 1..1100 |-> FALSE]
Increment == n < 3 /\ n' = n + 1 /\ UNCHANGED rows
Small == n < 3
Unsupported == <>(\E k \in Nat : n = 2 * k + 1)
{definitions}"
    );
    sandbox.write_module("Main", &body);
    sandbox.write_file("Main.cfg", format!("INIT Init NEXT {config}"));
    sandbox
}

/// Returns the violation of `command`, after asserting that it replays and has its whole trace. The
/// trace is too long for the log, so it is derived from the schedule.
#[track_caller]
fn find_violation(sandbox: &Sandbox, command: &str, expected_exit_code: i32) -> Value {
    let command = format!("{command} Main.tla --json --schedule-out schedule.json");
    let violation = sandbox
        .run_command(&command, expected_exit_code)
        .parse_json()["violation"]
        .take();
    let step_count = violation["trace"].as_array().unwrap().len() as u64;
    assert_eq!(step_count, violation["length"].as_u64().unwrap() + 1);
    let report = sandbox.run_command("replay Main.tla schedule.json --json", 1);
    assert_eq!(report.parse_json()["outcome"], "reproduced");
    violation
}

#[test]
fn failure_of_a_witness_predicate_replays() {
    let sandbox = create_sandbox(r"Ratio == 9 \div (2 - n) = 0", "Increment");
    assert_eq!(
        find_violation(&sandbox, "check --witness Ratio", 1)["length"],
        2
    );
}

#[test]
fn witness_outside_the_constraint_has_a_trace() {
    let sandbox = create_sandbox("Full == n = 3", "Increment CONSTRAINT Small");
    assert_eq!(
        find_violation(&sandbox, "check --witness Full", 0)["length"],
        3
    );
}

#[test]
fn skipped_property_does_not_hide_a_violation() {
    for (config, expected) in [("INVARIANT Small", "invariant"), ("", "deadlock")] {
        let sandbox = create_sandbox("", &format!("Increment PROPERTY Unsupported {config}"));
        for command in ["check --skip-liveness", "check --max-depth 9"] {
            assert_eq!(find_violation(&sandbox, command, 1)["kind"], expected);
        }
    }
}

#[test]
fn failure_of_a_skipped_property_does_not_replace_that_of_a_step() {
    let definitions = r#"Next == Increment \/ (Assert(FALSE, "of the step") /\ UNCHANGED <<n, rows>>)
Live == <>(1 \div (1 - n) = 5)"#;
    let sandbox = create_sandbox(definitions, "Next PROPERTY Live");
    let violation = find_violation(&sandbox, "check --skip-liveness", 1);
    assert_contains(violation["property"].as_str().unwrap(), "of the step");
}

#[test]
fn skipped_property_that_fails_in_every_state_does_not_select_the_failed_step() {
    let definitions = r#"Fail == Assert(FALSE, "of the step") /\ UNCHANGED <<n, rows>>
Named == Increment \/ Fail
Inline == (n' = 1 - n /\ UNCHANGED rows) \/ (n' = Assert(FALSE, "of the step") /\ UNCHANGED rows)
Live == <>(1 \div (n - n) = 5)"#;
    for action in ["Named", "Inline"] {
        let sandbox = create_sandbox(definitions, &format!("{action} PROPERTY Live"));
        let violation = find_violation(&sandbox, "check --skip-liveness", 1);
        assert_contains(violation["property"].as_str().unwrap(), "of the step");
    }
}

#[test]
fn walk_may_pass_a_state_in_which_another_disjunct_fails() {
    let (increment, failure) = ("n' = n + 1", r"n > 0 /\ n' = 1 \div 0");
    for step in [
        format!(r"({increment} /\ UNCHANGED rows) \/ ({failure} /\ UNCHANGED rows)"),
        format!(r"UNCHANGED rows /\ (({failure}) \/ {increment})"),
        format!(r"(\E k \in 2..(1 \div (1 - n)) : FALSE) \/ ({increment} /\ UNCHANGED rows)"),
    ] {
        let sandbox = create_sandbox(
            &format!("Step == {step}\nOnce == n < 2"),
            "Step INVARIANT Once",
        );
        for seed in 0..6 {
            find_violation(&sandbox, &format!("simulate --walks 10 --seed {seed}"), 1);
        }
    }
}

#[test]
fn violating_successor_may_precede_a_failure_of_its_action() {
    let definitions = r"Share == \E k \in 1..2 : n' = 10 \div (2 - k) /\ UNCHANGED rows
SmallSteps == [][n' < 3]_n";
    for config in ["PROPERTY SmallSteps", "INVARIANT Small CONSTRAINT Small"] {
        let sandbox = create_sandbox(definitions, &format!("Share {config}"));
        assert_eq!(find_violation(&sandbox, "check", 1)["length"], 1);
    }
}

#[test]
fn the_confirmation_of_an_unreachable_goal_fits_the_memory_of_its_search() {
    let sandbox = Sandbox::new(
        "var bits: array [1 .. 13] of boolean; table: array [1 .. 500] of boolean; phase: 0 .. 2;
        startstate begin clear bits; clear table; phase := 0; end;
        ruleset index: 1 .. 13 do rule begin bits[index] := !bits[index]; end; end;
        rule begin phase := 1 - phase; end;
        liveness phase = 2;",
    );
    let [small, large] = ["80MiB", "1GiB"].map(|limit| {
        let options = format!("--threads 2 --memory-limit {limit}");
        sandbox.check_model(&options, 1)["violation"].take()
    });
    assert_eq!(small, large);
}

#[test]
fn the_interpreter_confirms_a_goal_that_a_large_region_lacks() {
    let sandbox = Sandbox::new(
        "var count: 0 .. 19999; is_done: boolean;
        startstate begin count := 0; is_done := false; end;
        rule begin count := (count + 1) % 20000; end;
        rule begin count := 2 * count % 20000; end;
        liveness is_done;",
    );
    let result = sandbox.run_command("check model.m --json", 1).parse_json();
    let detail = result["violation"]["detail"].as_str().unwrap();
    assert_contains(detail, "(20000 explored)");
}

/// Each step of the cycle takes the interpreter about 0.1 s, so 5,000 of them exceed the deadline.
#[test]
fn the_interpreter_does_not_repeat_a_slow_cycle() {
    let sandbox = Sandbox::new(
        "var count: 0 .. 15000; is_done: boolean; turn: 0 .. 1;
        startstate begin count := 0; is_done := false; turn := 0; end;
        rule count < 15000 ==> begin count := count + 1; end;
        rule count = 15000 ==> var sum: 0 .. 6; begin
          sum := 0;
          for i: 1 .. 1000 do for j: 1 .. 1000 do sum := (sum + i + j) % 7; end; end;
          turn := (turn + 1 + 2 * sum) % 2;
        end;
        liveness is_done;",
    );
    sandbox.check_model("--threads 1 --memory-limit 500MiB --deadline 120s", 1);
}

/// Returns the detail of the violation of a model with 24 bits, which `statement` changes.
fn describe_stranded_bits(statement: &str) -> String {
    let sandbox = Sandbox::new(format!(
        "var bits: array[0 .. 23] of boolean; phase: 0 .. 2; is_done: boolean;
        startstate begin clear bits; phase := 0; is_done := false; end;
        ruleset i: 0 .. 23 do rule begin {statement} end; end;
        rule begin phase := (phase + 1) % 3; end;
        liveness is_done;"
    ));
    let result = sandbox.run_command("check model.m --json", 1).parse_json();
    result["violation"]["detail"].as_str().unwrap().to_owned()
}

#[test]
fn the_interpreter_proves_a_violation_whose_large_region_ends_in_few_states() {
    let detail = describe_stranded_bits("bits[i] := true;");
    assert_contains(&detail, "proved that for a later state (3 explored)");
}

#[test]
#[should_panic(expected = "cross-checked a sample")]
fn known_issue_the_interpreter_proves_a_violation_in_a_large_cycle() {
    let detail = describe_stranded_bits("bits[i] := !bits[i];");
    assert_contains(&detail, " explored)");
}
