//! `RandomElement` and `Randomization`: a search of a random sample is never a plain "verified".

use serde_json::Value;

use crate::doubts::create_sandbox;
use crate::support::{Sandbox, assert_contains};

const MODULE: &str = r"INSTANCE Randomization
INSTANCE FiniteSets
VARIABLES n, pick
Drawn == RandomElement(1..1000000)
Pair == <<Drawn, Drawn>>
Init == n = 0 /\ pick = Drawn
SampledInit == n = 0 /\ pick \in RandomSubset(5, [1..40 -> [a : SUBSET (1..9), b : BOOLEAN \X (1..3)]])
Count == n < 3 /\ n' = n + 1 /\ UNCHANGED pick
Store(value) == n < 3 /\ n' = n + 1 /\ pick' = value
Draw == Store(RandomElement(1..1000000))
Spec == Init /\ [][Count]_<<n, pick>> /\ WF_n(Count)
IsDrawnOnce == pick = Drawn /\ Pair = <<pick, pick>>
IsTyped == pick \in [1..40 -> [a : SUBSET (1..9), b : BOOLEAN \X (1..3)]]
IsSmall == n < 2
Ends == <>(n = 3)";

fn create_random_sandbox(config: &str) -> Sandbox {
    create_sandbox(MODULE, &format!("{config} CHECK_DEADLOCK FALSE"))
}

fn check_model(config: &str, options: &str, expected_exit_code: i32) -> Value {
    let command = format!("check Main.tla --json {options}");
    let output = create_random_sandbox(config).run_command(&command, expected_exit_code);
    serde_json::from_str(&output.stdout).unwrap()
}

#[test]
fn a_random_constant_an_initial_sample_and_a_random_step_are_a_doubt() {
    for (config, expected_count) in [
        ("SPECIFICATION Spec INVARIANT IsDrawnOnce PROPERTY Ends", 4),
        ("INIT SampledInit NEXT Count INVARIANT IsTyped", 20),
        ("INIT Init NEXT Draw", 4),
    ] {
        let result = check_model(config, "", 3);
        assert_eq!(result["doubts"][0]["name"], "random-sample");
        let result = check_model(config, "--allow random-sample --local-cluster 2", 0);
        assert_eq!(result["states"], expected_count);
    }
}

#[test]
fn an_unused_random_operator_is_no_doubt() {
    let body = "VARIABLE n Init == n = 0 Next == UNCHANGED n Unused == RandomElement({1})";
    create_sandbox(body, "INIT Init NEXT Next").run_command("check Main.tla", 0);
}

#[test]
fn the_seed_selects_the_sample_and_a_schedule_keeps_it() {
    let sandbox = create_random_sandbox("INIT Init NEXT Count INVARIANT IsSmall");
    let run_check = |seed: &str| {
        let mut command =
            sandbox.create_command("check Main.tla --json --schedule-out schedule.json");
        let output = command
            .env("FLEETCHECK_RANDOM_SEED", seed)
            .output()
            .unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["violation"]["trace"].clone()
    };
    assert_eq!(run_check("1"), run_check("1"));
    assert_ne!(run_check("1"), run_check("2"));
    sandbox.run_command("replay Main.tla schedule.json", 1);
    assert_contains(
        &sandbox.run_command("tlc -seed 7 Main", 12).stdout,
        "FLEETCHECK_RANDOM_SEED=7",
    );
}

#[test]
fn a_trace_shows_no_argument_that_the_step_has_not_drawn() {
    let result = check_model("INIT Init NEXT Draw INVARIANT IsSmall", "", 1);
    let step = &result["violation"]["trace"][1];
    assert_contains(&step["parameters"].to_string(), "RandomElement");
}

#[test]
fn a_sample_has_its_size_and_an_impossible_one_is_an_error() {
    for (assumption, expected_exit_code, expected_text) in [
        (
            r"RandomSubset(9, 1..3) = 1..3 /\ RandomSubset(0, {}) = {}",
            3,
            "random-sample",
        ),
        (
            r"Cardinality(RandomSubset(8, SUBSET (1..3))) = 8",
            3,
            "random-sample",
        ),
        (
            r"RandomSetOfSubsets(2, 3, 1..3) = {1..3}",
            3,
            "random-sample",
        ),
        (
            r"Cardinality({RandomElement(1..2) : i \in 1..99}) = 2",
            3,
            "random-sample",
        ),
        ("RandomElement([{1} -> {}]) = 0", 2, "the empty set"),
        ("RandomSubset(0 - 1, {1}) = {}", 2, "a natural number"),
        ("RandomSetOfSubsets(1, 4, 1..3) = {}", 2, "cannot draw"),
        ("RandomElement(Nat) = 0", 2, "infinite set"),
    ] {
        let body = format!("INSTANCE Randomization INSTANCE FiniteSets ASSUME {assumption}");
        let output = create_sandbox(&body, "").run_command("check Main.tla", expected_exit_code);
        assert_contains(&(output.stdout + &output.stderr), expected_text);
    }
}

/// Returns the exit code for a queue whose steps empty it and have `condition`.
fn check_condition(condition: &str) -> i32 {
    let module = format!(
        r"EXTENDS Integers, Sequences, TLC
VARIABLE queue
Init == queue = <<1, 2>>
Next == queue' = (IF queue = <<>> THEN queue ELSE Tail(queue)) /\ {condition}"
    );
    let sandbox = create_sandbox(&module, "INIT Init NEXT Next");
    let output = sandbox.create_command("check Main.tla").output().unwrap();
    output.status.code().unwrap()
}

#[test]
fn a_register_or_a_random_operator_in_a_message_is_evaluated() {
    for (message, expected_exit_code) in [
        ("TLCGet(7)", 1),
        ("TLCSet(1, Head(queue))", 1),
        ("RandomElement({1, 2}) + Head(queue)", 1),
        ("TLCSet(1, RandomElement(1..1000))", 3),
        (r#"TLCGet("distinct")"#, 0),
    ] {
        let exit_code = check_condition(&format!("PrintT({message})"));
        assert_eq!(exit_code, expected_exit_code, "{message}");
    }
}

#[test]
fn a_register_in_a_message_of_a_postcondition_is_evaluated() {
    let module = r"EXTENDS TLC
VARIABLE x
Init == x = 0
Next == UNCHANGED x
Report == PrintT(TLCGet(7))";
    let sandbox = create_sandbox(module, "INIT Init NEXT Next POSTCONDITION Report");
    sandbox.run_command("check Main.tla", 1);
}

#[test]
fn an_infinite_member_hides_no_error_of_another() {
    let check_member = |member| {
        check_condition(&format!(
            r"(\E type \in {{Nat, {member}}} : 0 \in type) = TRUE"
        ))
    };
    assert_eq!(check_member("1..2"), 0);
    assert_ne!(check_member(r"1..(1 \div 0)"), 0);
    assert_ne!(check_member(r"Seq(1..(1 \div 0))"), 0);
}

#[test]
#[should_panic(expected = "left: 0")]
fn known_issue_a_missing_key_in_an_enumerated_initial_predicate_is_a_doubt() {
    let module = r#"VARIABLE x
Init == x = [[a |-> 1] EXCEPT !["b"] = 2] /\ ENABLED (x' = 1)
Next == UNCHANGED x"#;
    create_sandbox(module, "INIT Init NEXT Next").run_command("check Main.tla", 3);
}
