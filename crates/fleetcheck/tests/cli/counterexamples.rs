//! Traces, witnesses, replay and exports.

use serde_json::{Value, json};

use crate::support::{COUNTER, LASSO, Sandbox, assert_contains};

fn create_violation() -> Sandbox {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.check_model(
        "--const LIMIT=6 --schedule-out schedule.json --itf-out trace.json",
        1,
    );
    sandbox
}

#[test]
fn trace_shows_rule_line_and_changes_and_its_commands_replay_it() {
    let sandbox = Sandbox::new(COUNTER);
    let output = sandbox.run_command("check model.m --const LIMIT=6 --data-dir 'my data'", 1);
    assert_eq!(
        output.get_first_line(),
        "Violation: invariant \"count stays small\" fails after 6 steps"
    );
    assert_contains(
        &output.stdout,
        "  6. \"counter increments\"  model.m:5\n       count: 5 -> 6\n",
    );

    assert_printed_commands_replay(&sandbox, &output.stdout);
}

#[test]
fn commands_for_a_result_file_do_not_use_its_run_id() {
    let result = Sandbox::new(COUNTER).check_model("--const LIMIT=6", 1);
    let sandbox = Sandbox::new(COUNTER);
    assert_eq!(sandbox.check_model("", 0)["run_id"], result["run_id"]);
    sandbox.write_file("result.json", result.to_string());
    assert_printed_commands_replay(
        &sandbox,
        &sandbox.run_command("report result.json", 0).stdout,
    );
}

fn assert_printed_commands_replay(sandbox: &Sandbox, stdout: &str) {
    let commands: Vec<_> = (stdout.lines())
        .filter_map(|line| line.strip_prefix("  fleetcheck "))
        .collect();
    sandbox.run_command(commands[0], 0);
    let replay = sandbox.run_command(commands[1], 1);
    assert_contains(replay.get_first_line(), "count stays small");
}

#[test]
fn replay_names_the_first_step_that_no_longer_applies() {
    let sandbox = create_violation();
    let corrected = COUNTER.replace("count < LIMIT", "count < 4");
    sandbox.write_file(
        "corrected.m",
        corrected.replace("count = LIMIT", "count = 4"),
    );
    let output = sandbox.run_command("replay corrected.m schedule.json", 0);
    assert_contains(output.get_first_line(), "step 5");
    let replay = sandbox
        .run_command("replay corrected.m schedule.json --json", 0)
        .parse_json();
    assert_eq!(replay["outcome"], "not-applicable");
}

#[test]
fn replay_reports_another_violation_on_the_way() {
    let sandbox = create_violation();
    sandbox.write_file(
        "stricter.m",
        COUNTER.replace("<= 5", "<= 6") + "invariant \"below two\" count < 2;",
    );
    let replay = sandbox
        .run_command("replay stricter.m schedule.json --json", 1)
        .parse_json();
    assert_eq!(replay["outcome"], "other-violation");
    assert_eq!(replay["violation"]["property"], "below two");
    let output = sandbox.run_command("replay stricter.m schedule.json", 1);
    assert_contains(output.get_first_line(), "Another property fails");
}

#[test]
fn itf_trace_has_one_state_per_step() {
    let trace: Value = serde_json::from_str(&create_violation().read_file("trace.json")).unwrap();
    assert_eq!(trace["vars"], json!(["count"]));
    assert_eq!(trace["states"].as_array().unwrap().len(), 7);
    assert_eq!(trace["states"][6]["count"], json!({"#bigint": "6"}));
    assert_eq!(trace["states"][6]["#meta"]["rule"], "counter increments");
}

#[test]
fn failing_statement_is_the_last_step() {
    let sandbox = Sandbox::new(COUNTER.replace(
        "begin count := 0; end;\ninv",
        "begin error \"overflow\"; end;\ninv",
    ));
    let violation = &sandbox.check_model("--schedule-out schedule.json", 1)["violation"];
    assert_eq!(violation["kind"], "assertion");
    assert_contains(violation["property"].as_str().unwrap(), "overflow");
    assert_eq!(violation["length"], 4);
    sandbox.run_command("replay model.m schedule.json", 1);
}

#[test]
fn witness_is_a_shortest_schedule_that_hits_the_cover() {
    let sandbox = Sandbox::new(format!(
        "{COUNTER}
        cover \"reaches two\" count = 2;
        cover \"reaches nine\" count = 9;
        rule \"observer reads\" count = 3 ==> begin cover \"is read\" true; end;"
    ));
    for (cover, length) in [("reaches two", 2), ("is read", 4)] {
        let result = sandbox.check_model(
            &format!("--witness '{cover}' --schedule-out witness.json"),
            0,
        );
        assert_eq!(result["verdict"], "witness");
        assert_eq!(result["violation"]["property"], cover);
        assert_eq!(result["violation"]["length"], length);
        sandbox.run_command("replay model.m witness.json", 1);
    }
    let result = sandbox.check_model("--witness 'reaches nine'", 1);
    assert_eq!(result["violation"]["property"], "reaches nine");
    let output = sandbox.run_command("check model.m --witness unknown", 2);
    assert_contains(&output.stderr, "\"reaches two\"");
}

#[test]
fn witness_search_reports_an_earlier_violation_and_ignores_a_discarded_recursive_hit() {
    let sandbox = Sandbox::new(format!(
        "{COUNTER}
        cover \"reaches seven\" count = 7;
        procedure read(n: 0..1); begin cover \"is read\" true; if n > 0 then read(0); end; end;
        rule \"observer reads\" count = 1 ==> begin read(1); assume false; end;"
    ));
    let result = sandbox.check_model("--const LIMIT=9 --witness 'reaches seven'", 1);
    assert_eq!(result["violation"]["property"], "count stays small");
    let result = sandbox.check_model("--witness 'is read'", 1);
    assert_eq!(result["violation"]["kind"], "cover");
}

#[test]
fn witness_skips_hits_in_steps_that_an_assumption_discards() {
    let sandbox = Sandbox::new(
        "var x: 0..9; startstate x := 0 end; assume x != 2;
        ruleset n: 1..3 do rule x < 6 ==>
          cover \"hit\" x > 0 | n < 3; x := x + n; assume x != 1;
        end end;",
    );
    let result = sandbox.check_model("--witness hit --deadlock off", 0);
    assert_eq!(result["violation"]["length"], 2);
}

#[test]
fn control_characters_of_a_model_are_escaped_in_the_terminal() {
    let sandbox = Sandbox::new(
        COUNTER
            .replace("counter increments", "\x1b[2Jcounter")
            .replace("small", "\u{9b}31m"),
    );
    let output = sandbox.run_command("check model.m --const LIMIT=6", 1);
    assert_contains(&output.stdout, "\\u{1b}[2Jcounter");
    assert!(!output.stdout.contains(['\x1b', '\u{9b}']));
}

#[test]
fn loop_of_a_lasso_is_marked_between_its_steps() {
    let sandbox = Sandbox::new(LASSO);
    let schedule = json!({
        "version": 1,
        "constants": {},
        "violation": {"lasso": {"property": {"name": "request is served"}, "loop_start": 1}},
        "start_state": {"name": "idle"},
        "steps": [{"name": "client requests"}, {"name": "clock ticks"}, {"name": "clock ticks"}],
    });
    sandbox.write_file("lasso.json", schedule.to_string());
    let stdout = sandbox.run_command("replay model.m lasso.json", 1).stdout;
    assert_contains(&stdout, "---- The loop begins\n  2. \"clock ticks\"");
    assert_contains(
        &stdout,
        "true -> false\n     ---- Back to the state after step 1",
    );

    sandbox.check_model("--itf-out lasso.itf.json", 1);
    let trace: Value = serde_json::from_str(&sandbox.read_file("lasso.itf.json")).unwrap();
    assert_eq!(trace["loop"], 1);
    assert_eq!(trace["states"].as_array().unwrap().len(), 3);
}
