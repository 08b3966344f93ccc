//! Liveness under a `VIEW`. The verdicts with `--allow view` are TLC's.

use serde_json::{Value, json};

use crate::doubts::create_sandbox;
use crate::support::assert_contains;

/// `steps` grows without a bound, and `last` has two values.
const MODULE: &str = r#"VARIABLES x, steps, last
vars == <<x, steps, last>>
Init == x = 0 /\ steps = 0 /\ last = "turn"
Turn == x' = (x + 1) % 3 /\ steps' = steps + 1 /\ last' = "turn"
Idle == x' = x /\ steps' = steps + 1 /\ last' = "idle"
Next == Turn \/ Idle
Fair == Init /\ [][Next]_vars /\ WF_vars(Turn)
StronglyFair == Init /\ [][Next]_vars /\ SF_vars(Turn)
Idling == Init /\ [][Next]_vars /\ WF_vars(Next)
Unfair == Init /\ [][Next]_vars
Returns == []<>(x = 2)
Grows == [][steps' > steps]_vars
Shrinks == []<><<steps' < steps>>_steps
View == x
IsEarly == steps' < 50
Bounded == Init /\ [][Next /\ IsEarly]_vars /\ WF_vars(Turn /\ IsEarly)
Arrives == <>(steps > 40)"#;

fn check_model(entries: &str, options: &str, expected_exit_code: i32) -> Value {
    let sandbox = create_sandbox(
        MODULE,
        &format!("VIEW View CHECK_DEADLOCK FALSE SPECIFICATION {entries}"),
    );
    let output = sandbox.run_command(
        &format!("check Main.tla --json {options}"),
        expected_exit_code,
    );
    serde_json::from_str(&output.stdout).unwrap()
}

#[test]
fn a_property_that_holds_on_the_views_of_an_infinite_model_is_in_doubt() {
    let result = check_model("Fair PROPERTY Returns", "", 3);
    assert_eq!(
        [
            &result["doubts"][0]["name"],
            &result["doubts"][0]["property"]
        ],
        ["view", "Returns"]
    );
    assert_contains(&result["properties_not_checked"].to_string(), "Returns");
    for (name, options) in [("Fair", ""), ("StronglyFair", "--local-cluster 2")] {
        let entries = format!("{name} PROPERTIES Returns Grows");
        assert_eq!(
            check_model(&entries, &format!("--allow view {options}"), 0)["states"],
            3
        );
    }
}

#[test]
fn a_fair_cycle_of_views_is_never_verified() {
    // In the first, only hidden variables change. In the second, only the step to a representative satisfies the action.
    for entries in ["Idling PROPERTY Returns", "Fair PROPERTY Shrinks"] {
        let result = check_model(entries, "", 3);
        assert_eq!(result["has_unconfirmed_violation"], true);
        let violation = &check_model(entries, "--allow view", 1)["violation"];
        assert_eq!(
            [&violation["kind"], &violation["schedule"]],
            [&json!("liveness"), &Value::Null]
        );
    }
    let sandbox = create_sandbox(MODULE, "VIEW View SPECIFICATION Idling PROPERTY Returns");
    assert_contains(&sandbox.run_command("tlc Main", 13).stdout, "<same VIEW>");
}

#[test]
fn a_lasso_of_states_has_a_schedule() {
    let sandbox = create_sandbox(MODULE, "VIEW View SPECIFICATION Unfair PROPERTY Returns");
    sandbox.run_command("check Main.tla --schedule-out schedule.json", 1);
    sandbox.run_command("replay Main.tla schedule.json", 1);
}

#[test]
fn a_model_that_is_finite_without_its_view_has_no_doubt() {
    let result = check_model("Bounded PROPERTY Arrives", "", 0);
    assert_eq!(result["states"], 3);
    assert!(
        result["doubts"].as_array().is_none_or(Vec::is_empty),
        "{result}"
    );
}
