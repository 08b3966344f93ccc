//! Verdicts, their bounds, and the defaults of options.

use serde_json::{Value, json};

use crate::local_cluster::TestCluster;
use crate::support::{COUNTER, OUTBOX, Sandbox, assert_contains};

/// Stops at `done = true`, which is a deadlock unless a liveness property judges it.
const TERMINATING: &str = r#"
var done: boolean;
startstate begin done := false; end;
rule "finish" !done ==> begin done := true; end;
"#;

fn list_unchecked_kinds(result: &Value) -> Vec<&str> {
    let properties = result["properties_not_checked"].as_array().unwrap();
    properties
        .iter()
        .map(|property| property["kind"].as_str().unwrap())
        .collect()
}

#[test]
fn verified_result_has_the_contract_fields() {
    let result = Sandbox::new(COUNTER).check_model("--const LIMIT=4 --por none --search levels", 0);
    let expected = json!({
        "verdict": "verified",
        "saved": true,
        "states": 5,
        "transitions": 5,
        "depth": 4,
        "level_counts": [1, 1, 1, 1, 1],
        "worker_states": [5],
        "violation": null,
        "constants": {"LIMIT": "4"},
        "deadlock": "stuttering",
        "properties_not_checked": [],
        "rules_never_fired": [],
        "checker_version": env!("CARGO_PKG_VERSION"),
    });
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(&result[field], value, "{field}");
    }
    assert_eq!(result["state_digest"].as_str().unwrap().len(), 32);
    assert_eq!(result["model_hash"].as_str().unwrap().len(), 64);
}

#[test]
fn result_states_default_constants_and_assumptions() {
    let sandbox = Sandbox::new(format!("{COUNTER} assume \"below three\" count < 3;"));
    let bounds = &sandbox.check_model("", 0)["bounds"];
    assert_eq!(
        bounds["constants"],
        json!([{"name": "LIMIT", "value": "3"}])
    );
    assert_eq!(bounds["assumptions"], json!(["below three"]));
}

#[test]
fn liveness_is_not_checked_after_a_safety_violation() {
    let sandbox = Sandbox::new(format!("{COUNTER} liveness \"resets\" count = 0;"));
    assert_eq!(
        list_unchecked_kinds(&sandbox.check_model("--const LIMIT=9", 1)),
        ["liveness", "assertion", "deadlock"]
    );
}

#[test]
fn exhausted_memory_is_incomplete_and_names_the_resource() {
    let output = Sandbox::new(OUTBOX).run_command("check model.m --json --memory-limit 1MiB", 3);
    assert_contains(&output.stderr, "raise --memory-limit");
    let result = output.parse_json();
    assert_eq!(result["saved"], false);
    assert_contains(result["incomplete_reason"].as_str().unwrap(), "memory");
}

#[test]
fn failure_of_a_rule_is_confirmed_beside_an_unchecked_liveness_condition_that_fails_alike() {
    let sandbox = Sandbox::new(
        "var x: boolean; y: boolean; startstate y := true; end; liveness x; rule y := x; end;",
    );
    assert_eq!(sandbox.check_model("", 1)["violation"]["length"], 0);
    assert_eq!(
        sandbox.check_model("--skip-liveness", 1)["violation"]["length"],
        1
    );
}

#[test]
fn depth_bound_is_exact_and_stated() {
    let sandbox = Sandbox::new(COUNTER);
    let output = sandbox.run_command("check model.m --const LIMIT=9 --max-depth 5", 0);
    assert_eq!(
        output.get_first_line(),
        "Verified through depth 5: 6 states, depth 5"
    );
    let result = sandbox.check_model("--const LIMIT=9 --max-depth 6", 1);
    assert_eq!(result["violation"]["length"], 6);
}

#[test]
fn deadlock_is_checked_unless_the_state_is_terminal() {
    let sandbox = Sandbox::new(TERMINATING);
    assert_eq!(sandbox.check_model("", 1)["violation"]["kind"], "deadlock");
    assert_eq!(
        list_unchecked_kinds(&sandbox.check_model("--deadlock off", 0)),
        ["deadlock"]
    );

    sandbox.write_file("model.m", format!("{TERMINATING} terminal \"ends\" done;"));
    assert_eq!(sandbox.check_model("", 0)["deadlock"], "stuttering");
}

#[test]
fn unchecked_liveness_is_never_reported_as_verified() {
    let sandbox = Sandbox::new(format!(
        "{TERMINATING} terminal done; liveness \"restarts\" !done;"
    ));
    assert_eq!(sandbox.check_model("", 1)["violation"]["kind"], "liveness");
    for option in ["--skip-liveness", "--max-depth 9"] {
        let result = sandbox.check_model(option, 0);
        assert_eq!(list_unchecked_kinds(&result), ["liveness"]);
        let output = sandbox.run_command(&format!("check model.m {option}"), 0);
        assert_contains(output.get_first_line(), "safety only");
    }
}

#[test]
fn cover_that_is_never_hit_is_a_violation_except_under_a_depth_bound() {
    let sandbox = Sandbox::new(format!("{COUNTER} cover \"reaches four\" count = 4;"));
    let result = sandbox.check_model("", 1);
    assert_eq!(result["violation"]["kind"], "cover");
    assert_eq!(result["covers_never_hit"], json!(["reaches four"]));

    let result = sandbox.check_model("--const LIMIT=4 --max-depth 2", 0);
    assert_eq!(result["covers_never_hit"], json!(["reaches four"]));
    assert_eq!(list_unchecked_kinds(&result), ["cover"]);

    assert_eq!(
        sandbox.check_model("--const LIMIT=4", 0)["covers_hit"],
        json!(["reaches four"])
    );
}

#[test]
fn rule_that_never_fires_is_listed() {
    let sandbox = Sandbox::new(format!(
        "{COUNTER} rule \"unreachable\" count > 7 ==> begin count := 0; end;"
    ));
    assert_eq!(
        sandbox.check_model("", 0)["rules_never_fired"],
        json!(["unreachable"])
    );
}

#[test]
fn unsound_symmetry_is_turned_off_with_a_reason() {
    let sandbox = Sandbox::new(
        r#"
        type Process: scalarset(3);
        var owner: Process;
        startstate begin for p: Process do owner := p; end; end;
        ruleset p: Process do rule "take" owner != p ==> begin owner := p; end; end;
        ruleset p: Process do liveness "can own" owner = p; end;
        "#,
    );
    for option in ["", "--symmetry on"] {
        let result = sandbox.check_model(option, 0);
        assert_eq!(result["states"], 3);
        assert_eq!(result["reductions"]["symmetry"], false);
        assert!(result["reductions"]["symmetry_off_reason"].is_string());
    }
}

#[test]
fn stubborn_sets_with_a_depth_bound_are_refused() {
    let output = Sandbox::new(COUNTER).run_command("check model.m --por stubborn --max-depth 2", 2);
    assert_contains(&output.stderr, "--max-depth");
}

#[test]
fn endless_loop_is_an_invalid_model() {
    let sandbox = Sandbox::new(format!(
        "{COUNTER} rule \"spins\" count = 2 ==> begin while count > 0 do count := 1; end; end;"
    ));
    assert_contains(&sandbox.run_command("check model.m", 2).stderr, "model.m:8");
}

/// The pair `p = q` comes first in every order and decides, so `unset` is never read.
#[test]
fn a_step_limit_that_only_symmetry_reaches_repeats_the_run_without_it() {
    let (open, close) = ("exists q: P do ".repeat(16), " end".repeat(16));
    let sandbox = Sandbox::new(format!(
        "type P: scalarset(5); var owner: P; n: 0..1;
         ruleset p: P do startstate owner := p; n := 1 end; rule owner := p end end;
         invariant {open} 1 / n = 1 {close};"
    ));
    assert_eq!(sandbox.check_model("", 0)["states"], 5);
}

#[test]
fn a_failure_that_symmetry_cannot_decide_repeats_the_run_without_it() {
    let sandbox = Sandbox::new(
        "type P: scalarset(3); var bits: array [P] of boolean; unset: boolean;
         startstate begin clear bits; end;
         ruleset p: P do rule begin bits[p] := !bits[p]; end; end;
         invariant exists p: P do exists q: P do p = q | unset end end;",
    );
    for options in ["", "--local-cluster 2"] {
        let result = sandbox.check_model(options, 0);
        assert_eq!(result["states"], 8);
        assert_eq!(result["reductions"]["symmetry"], false);
        let reason = &result["reductions"]["symmetry_off_reason"];
        assert_contains(reason.as_str().unwrap(), "may skip");
    }
    let cluster = TestCluster::start(&sandbox, 2);
    let run = cluster.submit_run("--key once");
    assert_eq!(cluster.wait_for_result(run, 0)["states"], 8);
    assert_eq!(cluster.submit_run("--key once"), run);
}
