//! The tools with which a TLC user debugs a specification. The counts are those of TLC.

use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::support::{Sandbox, assert_contains};

const MODULE: &str = r#"---- MODULE Bag ----
EXTENDS Integers, FiniteSets, TLC
CONSTANT Size
VARIABLE items
ASSUME PrintT(<<"size", Size>>)
Init == items = {}
Add(n) == n \notin items /\ items' = items \cup {n}
Swap == 1 \in items /\ items' = (items \ {1}) \cup {2}
Next == (\E n \in 1..Size : Add(n)) \/ Swap
IsFull == Cardinality(items) = Size
IsOverfull == Cardinality(items) > Size
IsNotFull == ~IsFull \/ Print("full", FALSE)
IsSmall == \A n \in items : n > 0 /\ n < 3
IsTyped == items \subseteq Nat
ShowPairs == Cardinality(items) = 2 => PrintT(items)
IsShallow == TLCGet("level") <= 3
HasLevel == IsShallow => TLCGet("level") = Cardinality(items) + 1
HasCounts == TLCGet("distinct") = 8 /\ TLCGet("stats").diameter = 4
OnlyGrows == Init /\ [][items \subseteq items']_items
IsAlwaysTyped == [][IsTyped']_items
HasGenerated == TLCGet("generated") > 0
ShowFull == IsFull => PrintT("full")
====
"#;

fn create_sandbox(config: &str) -> Sandbox {
    let sandbox = Sandbox::new("");
    sandbox.write_file("Bag.tla", MODULE);
    sandbox.write_file("Bag.cfg", format_config(config));
    sandbox
}

fn format_config(config: &str) -> String {
    format!("CONSTANT Size = 3 INIT Init NEXT Next\n{config}\n")
}

#[track_caller]
fn check_json(config: &str, options: &str, exit_code: i32) -> Value {
    let command = format!("check Bag.tla --json {options}");
    (create_sandbox(config).run_command(&command, exit_code)).parse_json()
}

#[test]
fn printed_lines_are_shown_in_the_order_of_the_search() {
    let output = create_sandbox("INVARIANT ShowPairs").run_command("check Bag.tla", 0);
    let expected = "Printed:\n  <<\"size\", 3>>\n  {1, 2}\n  {1, 3}\n  {2, 3}\n";
    assert_contains(&output.stdout, expected);
}

#[test]
fn a_line_is_shown_that_only_a_late_state_prints() {
    let printed = &check_json("INVARIANT ShowFull", "--const Size=11", 0)["printed"];
    assert_eq!(printed["lines"], json!(["<<\"size\", 11>>", "\"full\""]));
}

#[test]
fn printing_is_bounded_but_covers_the_violation() {
    let printed = &check_json("INVARIANTS ShowPairs IsNotFull", "--const Size=14", 1)["printed"];
    assert!(printed["state_count"].as_u64() < Some(1 << 14));
    let lines = printed["lines"].as_array().unwrap();
    assert_eq!(lines.last().unwrap(), "\"full\"  FALSE");
    let printed = &check_json("INVARIANT ShowPairs", "--const Size=22 --max-depth 2", 0)["printed"];
    assert_eq!(printed["lines"].as_array().unwrap().len(), 200);
}

#[test]
fn a_long_check_takes_no_walks_that_would_see_other_levels() {
    let sandbox = Sandbox::new("");
    sandbox.write_file("Grid.cfg", "INIT Init NEXT Next INVARIANT HasLevel");
    sandbox.write_file(
        "Grid.tla",
        r#"---- MODULE Grid ----
EXTENDS Naturals, TLC
VARIABLES x, y
Init == x = 0 /\ y = 0
Next == x' \in {0, x + 1} /\ y' \in {0, y + 1} /\ x' + y' > 0
HasLevel == TLCGet("level") = 1 + IF x > y THEN x ELSE y
===="#,
    );
    sandbox.run_command("check Grid.tla --threads 1 --deadline 5s", 3);
}

#[test]
fn a_fair_action_may_test_another_action_beside_a_level_constraint() {
    let sandbox = Sandbox::new("");
    let body = r#"VARIABLES x, y
Increase == x < 3 /\ x' = x + 1 /\ y' = y
Toggle == y' = 1 - y /\ x' = x
Fair == x < 3 /\ x' = x + 1 /\ y' = y /\ ~Toggle
Safe == x = 0 /\ y = 0 /\ [][Increase \/ Toggle]_<<x, y>>
Spec == Safe /\ WF_<<x, y>>(Fair)
Property == <>(x = 3) /\ SF_<<x, y>>(Fair)
Bound == TLCGet("level") < 20"#;
    sandbox.write_module("Fairness", body);
    sandbox.write_file(
        "Fairness.cfg",
        "SPECIFICATION Spec CONSTRAINT Bound PROPERTY Property",
    );
    sandbox.run_command("simulate Fairness.tla --threads 1 --walks 1000", 3);
}

#[test]
fn level_is_that_of_a_shortest_path() {
    let result = check_json(
        "CONSTRAINT IsShallow INVARIANT HasLevel",
        "--const Size=5",
        0,
    );
    assert_eq!(result["states"], 16);
    assert_eq!(result["rule_coverage"][0]["name"], "Add");
    let violation = &check_json("INVARIANT IsShallow", "", 1)["violation"];
    assert_eq!(violation["length"], 3);
}

#[test]
fn postcondition_sees_the_counts_of_the_search() {
    check_json("POSTCONDITION HasCounts", "", 0);
    let violation = &check_json("POSTCONDITION HasCounts", "--const Size=4", 1)["violation"];
    assert_eq!(
        violation["property"],
        "the postcondition HasCounts does not hold"
    );
    let bounded = check_json("POSTCONDITION HasCounts", "--max-depth 1", 0);
    assert_contains(
        &bounded["properties_not_checked"].to_string(),
        "postcondition HasCounts",
    );
    assert_eq!(check_json("POSTCONDITION HasGenerated", "", 0)["states"], 8);
}

#[test]
fn configuration_may_follow_the_module() {
    let sandbox = Sandbox::new("");
    let write_module = |config: &str| {
        let config = format_config(config);
        sandbox.write_file(
            "Bag.tla",
            format!("{MODULE}\n---- CONFIG Bag ----\n{config}====\n"),
        );
    };
    write_module("INVARIANT IsNotFull");
    sandbox.run_command("check Bag.tla", 1);
    sandbox.run_command("check Bag.tla --config Bag.tla", 1);
    write_module("INVARIANT IsMissing");
    assert_contains(
        &sandbox.run_command("check Bag.tla", 2).stderr,
        "Bag.tla:27:11",
    );
}

#[test]
fn witness_takes_the_name_of_a_predicate() {
    for config in ["INVARIANT IsTyped", "CONSTRAINT IsNotFull"] {
        let sandbox = create_sandbox(config);
        let output = sandbox.run_command("check Bag.tla --witness IsFull --schedule-out s.json", 0);
        assert_eq!(
            output.get_first_line(),
            "Witness: cover \"IsFull\" is hit after 3 steps"
        );
        let replay = sandbox
            .create_command("replay Bag.tla s.json")
            .output()
            .unwrap();
        assert_contains(
            &String::from_utf8_lossy(&replay.stdout),
            "cover \"IsFull\" is hit",
        );
    }
    let result = check_json("", "--witness IsOverfull", 1);
    assert_eq!(result["covers_never_hit"], json!(["IsOverfull"]));
    let violation = &check_json("INVARIANT IsSmall", "--witness IsFull", 1)["violation"];
    assert_eq!(violation["property"], "IsSmall");
    for name in ["IsMissing", "Next"] {
        let error = check_json("", &format!("--witness {name}"), 2);
        assert_contains(error["error"].as_str().unwrap(), name);
    }
}

#[test]
fn result_names_its_files_the_false_conjunct_and_the_changed_elements() {
    let sandbox = create_sandbox("INVARIANT IsSmall");
    let text = sandbox.run_command("check Bag.tla", 1).stdout;
    for name in ["Bag.tla", "Bag.cfg"] {
        let hash = hex::encode(Sha256::digest(sandbox.read_file(name)));
        assert_contains(&text, &format!("{name} (SHA-256 {hash:.12})"));
    }
    assert_contains(&text, "items: added {3}\n");
    assert_contains(&text, "`n < 3` is false for n = 3  Bag.tla:13");
}

#[test]
fn diff_names_an_invariant_that_the_configuration_drops() {
    let sandbox = create_sandbox("INVARIANTS IsTyped ShowPairs");
    sandbox.run_command("check Bag.tla", 0);
    sandbox.write_file("Bag.cfg", format_config("INVARIANT ShowPairs"));
    sandbox.run_command("check Bag.tla", 0);
    let comparison = sandbox.run_command("diff 1 2 --json", 0).parse_json();
    assert_eq!(comparison["removed"], json!(["invariant \"IsTyped\""]));
}

#[test]
fn a_property_of_steps_is_not_called_an_invariant() {
    let output = create_sandbox("PROPERTY OnlyGrows").run_command("check Bag.tla", 1);
    assert_eq!(
        output.get_first_line(),
        "Violation: property \"OnlyGrows\" fails after 2 steps"
    );
    assert!(!output.stdout.contains("invariant"), "{}", output.stdout);
    let sandbox = create_sandbox("PROPERTY IsAlwaysTyped INVARIANT IsTyped");
    let output = sandbox.run_command("check Bag.tla", 0);
    assert_contains(&output.stdout, "property \"IsAlwaysTyped\"");
    assert_contains(&output.stdout, "invariant \"IsTyped\"");
    let output = sandbox.run_command("simulate Bag.tla --walks 10", 3);
    assert_contains(&output.stdout, "property \"IsAlwaysTyped\": random walks");
}

#[test]
fn failed_refinement_names_the_closest_abstract_step() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../models/Outbox.tla");
    let command = format!("check {path} --const FenceCommits=FALSE");
    let output = Sandbox::new("").run_command(&command, 1);
    assert_contains(&output.stdout, "in which `applied[u] = 0` is false");
}
