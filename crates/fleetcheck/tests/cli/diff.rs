//! Changes that the tokens of a declaration do not show.

use serde_json::{Value, json};

use crate::support::Sandbox;

fn compare_runs(sandbox: &Sandbox, runs: &str) -> Value {
    sandbox
        .run_command(&format!("diff {runs} --json"), 0)
        .parse_json()
}

#[test]
fn headers_and_types_belong_to_a_murphi_declaration() {
    let model = r#"type Some: 1..2;
        var a, b: 0..3;
        startstate begin a := 0; b := 0; end;
        rule "step" begin a := 1 - a; end;
        rule "step" a = 3 ==> begin a := 0; end;
        ruleset u: 0..2 do alias n: a; limit: 3 do
          invariant "small" forall v: Some do n < limit + u + v end;
        end; end;"#;
    let sandbox = Sandbox::new(model);
    sandbox.check_model("", 0);
    let edits = [
        ("0..2", "0..0"),
        ("n: a", "n: b"),
        ("limit: 3", "limit: 4"),
        ("1..2", "2..2"),
        ("do alias", "do\n  alias"),
    ];
    for ((old, new), run_id) in edits.into_iter().zip(2..) {
        sandbox.write_file("model.m", model.replace(old, new));
        sandbox.check_model("", 0);
        let comparison = compare_runs(&sandbox, &format!("1 {run_id}"));
        let expected = Vec::from_iter((!new.contains('\n')).then_some("invariant \"small\""));
        assert_eq!(comparison["changed"], json!(expected), "{new}");
        assert_eq!(comparison["rules_no_longer_fired"], json!([]));
    }
}

#[test]
fn constants_and_the_nesting_of_bullets_belong_to_a_specification() {
    let sandbox = Sandbox::new("");
    sandbox.write_file(
        "Main.cfg",
        "CONSTANT N = 2 INIT Init NEXT Next INVARIANT Small",
    );
    for (margin, column, options) in [(1, 4, ""), (1, 4, "--const N=3"), (1, 1, ""), (5, 8, "")] {
        let body = format!(
            "CONSTANT N VARIABLE x\nInit == x = 0\nNext == x' = (x + 1) % N\nSmall ==\n\
             {0:margin$}\\/ x < 5\n{0:margin$}\\/ ~\n{0:inner$}\\/ x = 1\n{0:column$}\\/ x = 2",
            "",
            inner = margin + 3
        );
        sandbox.write_module("Main", &body);
        sandbox.run_command(&format!("check Main.tla {options}"), 0);
    }
    assert_eq!(
        compare_runs(&sandbox, "1 2")["changed"],
        json!(["definition N"])
    );
    assert_eq!(
        compare_runs(&sandbox, "1 3")["changed"],
        json!(["definition Small"])
    );
    assert_eq!(compare_runs(&sandbox, "1 4")["changed"], json!([]));
}

#[test]
fn counts_of_orbits_are_compared_only_with_each_other() {
    let sandbox = Sandbox::new("");
    let body = r"CONSTANTS N, P VARIABLE x
Init == x = [p \in P |-> 0]
Next == \E p \in P : x' = [x EXCEPT ![p] = (@ + 1) % N]
Group == Permutations(P)";
    sandbox.write_module("Main", body);
    sandbox.write_file(
        "Main.cfg",
        "CONSTANTS N = 5 P = {a, b, c} INIT Init NEXT Next SYMMETRY Group",
    );
    for options in ["--symmetry off", "", "--const N=2"] {
        sandbox.run_command(&format!("check Main.tla {options}"), 0);
    }
    let has_fallen = |runs| {
        compare_runs(&sandbox, runs)["warnings"]
            .to_string()
            .contains("fell")
    };
    assert_eq!(["1 2", "2 3"].map(has_fallen), [false, true]);
}

#[test]
fn type_counts_through_the_types_that_name_it() {
    let sandbox = Sandbox::new("");
    for range in ["0..1", "2..3"] {
        let text = format!(
            r#"type Base: {range}; Middle: Base; Index: Middle; var x: 0..3;
            startstate begin x := 0; end;
            ruleset i: Index do rule "assign" begin x := i; end; end;"#
        );
        sandbox.write_file("model.m", text);
        sandbox.check_model("", 0);
    }
    assert_eq!(
        compare_runs(&sandbox, "1 2")["changed"],
        json!(["rule \"assign\""])
    );
}

#[test]
fn a_handler_that_no_longer_fires_is_listed() {
    let sandbox = Sandbox::new("");
    sandbox.write_file("Main.cfg", "INIT Init NEXT Receive");
    for (bound, handler) in [(1, "HandleReset"), (9, "HandleReset"), (9, "FALSE")] {
        let body = format!(
            r"VARIABLE n
Init == n = 0
HandleReset == n = {bound} /\ n' = 0
HandleTick == n < 3 /\ n' = (n + 1) % 3
Receive == n < 5 /\ ({handler} \/ HandleTick)"
        );
        sandbox.write_module("Main", &body);
        sandbox.run_command("check Main.tla", 0);
    }
    let expected = json!(["HandleReset in Receive"]);
    assert_eq!(
        compare_runs(&sandbox, "1 2")["rules_no_longer_fired"],
        expected
    );
    assert_eq!(compare_runs(&sandbox, "2 1")["rules_newly_fired"], expected);
    assert_eq!(
        compare_runs(&sandbox, "3 2")["rules_no_longer_fired"],
        json!([])
    );
}

#[test]
fn instances_variables_and_assumptions_are_compared() {
    let sandbox = Sandbox::new("");
    sandbox.write_module("Strict", "VARIABLE z\nOk == z <= 4");
    sandbox.write_module("Loose", "VARIABLE z\nOk == z <= 5");
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next INVARIANT Inv");
    let body = r"VARIABLES x, y
ASSUME 1 < 2
ASSUME Named == 3 < 4
I == INSTANCE Strict WITH z <- x
J == INSTANCE Loose WITH z <- y
K == INSTANCE Strict WITH z <- x
Init == x = 0 /\ y = 0
Next == x' = 1 - x /\ y' = y
Inv == I!Ok /\ J!Ok /\ K!Ok";
    sandbox.write_module("Main", body);
    let mut original = sandbox.run_command("check Main.tla --json", 0).parse_json();
    let edits = [
        ("x\nInit", "y\nInit", vec!["instance K"]),
        (
            "K == INSTANCE Strict",
            "K == INSTANCE Loose",
            vec!["instance K"],
        ),
        ("1 < 2", "1 < 3", vec!["module Main"]),
        ("3 < 4", "3 < 5", vec!["definition Named"]),
        ("WITH z <- y", "WITH (* same *) z<-y", vec![]),
    ];
    for ((old, new, expected), run_id) in edits.into_iter().zip(2..) {
        sandbox.write_module("Main", &body.replace(old, new));
        sandbox.run_command("check Main.tla", 0);
        let comparison = compare_runs(&sandbox, &format!("1 {run_id}"));
        assert_eq!(comparison["changed"], json!(expected), "{new}");
    }
    let hashes = original["declaration_hashes"].as_object_mut().unwrap();
    assert!(hashes.contains_key("variable x"));
    hashes.retain(|label, _| label.starts_with("definition ") || label == "configuration");
    sandbox.write_file("earlier.json", original.to_string());
    assert_eq!(compare_runs(&sandbox, "earlier.json 1")["added"], json!([]));
}

#[test]
fn an_enum_constant_is_compared_by_its_name() {
    let sandbox = Sandbox::new("");
    for (members, value) in [
        ("Safe, Fast", "Safe"),
        ("Fast, Safe", "Fast"),
        ("Fast, Safe", "Safe"),
    ] {
        let text = format!(
            "type Mode: enum {{{members}}}; const MODE: {value}; var x: boolean;
            startstate x := MODE = Safe; end; rule x := !x; end;"
        );
        sandbox.write_file("model.m", text);
        sandbox.check_model("", 0);
    }
    assert_eq!(
        compare_runs(&sandbox, "1 2")["changed"],
        json!(["const MODE"])
    );
    assert_eq!(compare_runs(&sandbox, "1 3")["changed"], json!([]));
}

#[test]
fn a_handler_that_no_longer_fires_is_listed_after_an_edit_of_its_action() {
    let sandbox = Sandbox::new("");
    sandbox.write_file("Main.cfg", "INIT Init NEXT Receive");
    for (bound, guard) in [(1, r"n < 5 /\"), (1, ""), (9, r"n < 6 /\"), (9, "")] {
        let body = format!(
            r"VARIABLE n
Init == n = 0
HandleReset == n = {bound} /\ n' = 0
HandleTick == n < 3 /\ n' = (n + 1) % 3
Receive == {guard} (HandleReset \/ HandleTick)"
        );
        sandbox.write_module("Main", &body);
        sandbox.run_command("check Main.tla", 0);
    }
    for (old, new, expected) in [
        (1, 2, vec![]),
        (1, 3, vec!["HandleReset in Receive"]),
        (2, 3, vec!["HandleReset in Receive"]),
        (1, 4, vec!["HandleReset"]),
        (2, 4, vec!["HandleReset"]),
        (3, 4, vec![]),
    ] {
        let comparison = compare_runs(&sandbox, &format!("{old} {new}"));
        assert_eq!(
            comparison["rules_no_longer_fired"],
            json!(expected),
            "{old} {new}"
        );
        assert_eq!(comparison["rules_newly_fired"], json!([]), "{old} {new}");
    }
}
