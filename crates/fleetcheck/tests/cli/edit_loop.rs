//! `parse`, `eval`, `profile`, and `--witness` with an expression.

use serde_json::json;

use crate::doubts::create_sandbox;
use crate::support::{Output, Sandbox, assert_contains};

/// Returns the line and the column of each error.
fn list_positions(sandbox: &Sandbox, file: &str) -> serde_json::Value {
    let report = sandbox
        .run_command(&format!("parse {file} --json"), 2)
        .parse_json();
    let errors = report["errors"].as_array().unwrap().iter();
    errors.map(|it| json!([it["line"], it["column"]])).collect()
}

#[test]
fn parse_lists_the_first_error_of_each_definition() {
    let sandbox = Sandbox::new("var x: boolean;\nstartstate x := y; end;\nrule x := z; end;");
    assert_eq!(
        list_positions(&sandbox, "model.m"),
        json!([[2, 17], [3, 11]])
    );
    let write_module =
        |text: &str| sandbox.write_file("M.tla", format!("---- MODULE M ----\n{text}\n===="));
    write_module("A == {1,\nB(x) == x\nC == )\nD == IF A\nE == 1");
    assert_eq!(
        list_positions(&sandbox, "M.tla"),
        json!([[3, 6], [4, 6], [6, 1]])
    );
    write_module("CONSTANT N\nA(x) == y\nB == A(N)\nC == A(N, N)\nASSUME z\nD(x) == x");
    assert_eq!(
        list_positions(&sandbox, "M.tla"),
        json!([[3, 9], [5, 6], [6, 8]])
    );
    write_module("CONSTANT N\nA == N");
    sandbox.run_command("parse M.tla", 0);
}

const COUNTER: &str = r"EXTENDS Naturals CONSTANT Limit VARIABLE count
Init == count = 0
Next == count < Limit /\ count' = count + 2
Shown == [half |-> count \div 2]";
const CONFIG: &str = "INIT Init NEXT Next CONSTANT Limit = 9 ALIAS Shown CHECK_DEADLOCK FALSE";

fn run_arguments(sandbox: &Sandbox, command: &str, last: &str, expected_exit_code: i32) -> String {
    let output = Output::from(sandbox.create_command(command).arg(last).output().unwrap());
    assert_eq!(output.exit_code, expected_exit_code, "{output:?}");
    (output.stdout + &output.stderr).trim().to_owned()
}

#[test]
fn eval_uses_constants_and_the_states_of_a_witness() {
    let sandbox = create_sandbox(COUNTER, CONFIG);
    let run = |command: &str, last: &str, code| run_arguments(&sandbox, command, last, code);
    assert_eq!(run("eval", "Max({1, 2} \\cup {-3})", 0), "2");
    assert_eq!(run("eval Main.tla --const Limit=3", "Limit + 1", 0), "4");
    assert_contains(&run("eval Main.tla", "count", 2), "--schedule");
    assert_contains(&run("eval Main.tla", "1 +", 2), "the expression");
    assert_contains(&run("eval Main.tla", "1 \\div 0", 2), "the expression");

    run("check Main.tla --witness", "count = 3", 1);
    run(
        "check Main.tla --schedule-out s.json --witness",
        "count > 5 /\\ count < Limit",
        0,
    );
    run("replay Main.tla", "s.json", 1);
    assert_eq!(run("eval Main.tla --schedule s.json", "count", 0), "6");
    assert_eq!(
        run(
            "eval Main.tla --schedule s.json --step 1",
            "<<count, count', Next>>",
            0
        ),
        "<<2, 4, TRUE>>"
    );
    assert_contains(
        &run("eval Main.tla --schedule s.json", "count'", 2),
        "--step",
    );
    assert_contains(
        &run("eval Main.tla --schedule s.json --step 4", "count", 2),
        "at most 3",
    );
}

#[test]
fn a_profile_counts_values_and_names_only_an_unbounded_counter() {
    let module = r#"EXTENDS Naturals CONSTANT Limit VARIABLES lease, faults
Init == lease = [held |-> FALSE, epoch |-> 0] /\ faults = 0
Acquire == ~lease.held /\ lease.epoch < Limit /\ lease' = [held |-> TRUE, epoch |-> lease.epoch + 1] /\ UNCHANGED faults
Release == lease.held /\ lease' = [lease EXCEPT !.held = FALSE] /\ UNCHANGED faults
Fail == faults < 2 /\ faults' = faults + 1 /\ UNCHANGED lease
Next == Acquire \/ Release \/ Fail"#;
    let sandbox = create_sandbox(module, "INIT Init NEXT Next CONSTANT Limit = 3");
    let profile = sandbox
        .run_command("profile Main.tla --json", 0)
        .parse_json();
    assert_eq!(profile["variables"], json!([["lease", 7], ["faults", 3]]));
    assert_eq!(profile["rules"][0], json!(["Fail", 14]));
    assert_eq!(
        [&profile["is_complete"], &profile["growths"]],
        [&json!(true), &json!([])]
    );
    let output = sandbox.run_command("profile Main.tla --const Limit=2000000000 --states 100", 0);
    assert_contains(
        &output.stdout,
        "lease.epoch may be unbounded: 1000 repetitions of Acquire (line 4), then Release (line 5)",
    );
    assert_eq!(output.stdout.matches("unbounded").count(), 1);
}

#[test]
fn a_possible_predicate_is_hit_or_missed_or_in_doubt() {
    let module = format!(
        "{COUNTER}\nIsSix == count = 6\nIsOdd == count = 3\nGrows == count' > count\nFailsLate == 1 \\div (8 - count) = 0\nStepFailsLate == 1 \\div (8 - count') = 0\nIsDeep == count = 180000"
    );
    let check = |entries: &str, options: &str, code| {
        let sandbox = create_sandbox(&module, &format!("{CONFIG} _POSSIBLE {entries}"));
        sandbox
            .run_command(&format!("check Main.tla --json {options}"), code)
            .parse_json()
    };
    assert_eq!(
        check("IsSix Grows", "", 0)["covers_hit"],
        json!(["IsSix", "Grows"])
    );
    for name in ["FailsLate", "StepFailsLate"] {
        assert_eq!(check(name, "", 1)["violation"]["length"], 4);
    }
    let violation = &check("IsSix IsOdd", "--local-cluster 2", 1)["violation"];
    assert_eq!(
        [&violation["kind"], &violation["property"]],
        ["cover", "IsOdd"]
    );
    assert_eq!(
        check("IsDeep", "--const Limit=200000", 3)["doubts"][0]["name"],
        "possibility"
    );
}

#[test]
fn tlc_does_not_pass_a_possible_predicate_without_an_initial_state() {
    let module = format!("{COUNTER}\nNoInit == count \\in {{}}");
    let config = "INIT NoInit NEXT Next CONSTANT Limit = 9";
    create_sandbox(&module, config).run_command("tlc Main.tla", 0);
    create_sandbox(&module, &format!("{config} _POSSIBLE Init")).run_command("tlc Main.tla", 255);
}
