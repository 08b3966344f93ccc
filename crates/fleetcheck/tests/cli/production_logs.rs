//! `validate` on logs as services write them. Each correct log has a faulty variant.

use serde_json::{Value, json};

use crate::doubts::create_sandbox;
use crate::support::{Sandbox, assert_contains};

const QUEUE: &str = r#"EXTENDS Naturals
CONSTANT Updates
VARIABLES status, outbox, version
Init == status = [u \in Updates |-> "new"] /\ outbox = {} /\ version = 0
Commit(u) == status[u] = "new" /\ status' = [status EXCEPT ![u] = "committed"] /\ outbox' = outbox \cup {u} /\ version' = version + 1
Send(u) == u \in outbox /\ status' = [status EXCEPT ![u] = "sent"] /\ outbox' = outbox \ {u} /\ UNCHANGED version
Edit == version' = version + 1 /\ UNCHANGED <<status, outbox>>
Next == Edit \/ \E u \in Updates : Commit(u) \/ Send(u)"#;

fn create_queue() -> Sandbox {
    create_sandbox(QUEUE, "INIT Init NEXT Next CONSTANT Updates = {u1, u2}")
}

fn create_line(rule: &str, update: &str, mut others: Value) -> Value {
    (others["rule"], others["parameters"]) = (rule.into(), json!({"u": update}));
    others
}

fn write_log(sandbox: &Sandbox, name: &str, lines: &[Value]) {
    sandbox.write_file(
        name,
        String::from_iter(lines.iter().map(|it| format!("{it}\n"))),
    );
}

fn validate(sandbox: &Sandbox, arguments: &str, expected_exit_code: i32) -> Value {
    let command = format!("validate Main.tla {arguments} --json");
    sandbox
        .run_command(&command, expected_exit_code)
        .parse_json()
}

#[test]
fn interleaved_spaces_are_separate_behaviours() {
    let sandbox = create_queue();
    let steps = [
        ("Commit", "a"),
        ("Commit", "b"),
        ("Send", "b"),
        ("Send", "a"),
        ("Send", "b"),
    ];
    let lines = steps.map(|(rule, space)| create_line(rule, "u1", json!({"space": space})));
    write_log(&sandbox, "log", &lines[..4]);
    validate(&sandbox, "log", 1);
    let report = validate(&sandbox, "log --split-by space", 0);
    assert_eq!(
        report["rule_counts"],
        json!({"Commit": 2, "Edit": 0, "Send": 2})
    );
    assert_contains(
        &sandbox
            .run_command("validate Main.tla log --split-by space", 0)
            .stdout,
        "No line names \"Edit\"",
    );
    assert_contains(
        validate(&sandbox, "log --split-by spcae", 2)["error"]
            .as_str()
            .unwrap(),
        "log: line 1: it lacks the key",
    );
    write_log(&sandbox, "log", &lines);
    let report = validate(&sandbox, "log --split-by space", 1);
    assert_eq!(
        (&report["line"], &report["behaviour"]),
        (&5.into(), &"b".into())
    );
}

#[test]
fn lines_of_two_clocks_may_swap_within_the_skew() {
    let sandbox = create_queue();
    let create_timed = |rule, update, host, millisecond: u32| {
        create_line(
            rule,
            update,
            json!({"host": host, "time": format!("2026-01-01T01:00:00.{millisecond:03}+01:00")}),
        )
    };
    let store = [
        create_timed("Commit", "u1", "store", 100),
        create_timed("Commit", "u2", "store", 130),
    ];
    let relay = [
        create_timed("Send", "u2", "relay", 90),
        create_timed("Send", "u1", "relay", 95),
    ];
    write_log(&sandbox, "store", &store);
    write_log(&sandbox, "relay", &relay);
    write_log(&sandbox, "merged", &[relay.clone(), store].concat());
    validate(&sandbox, "store relay", 2);
    for logs in ["store relay", "merged --clock-key host"] {
        validate(
            &sandbox,
            &format!("{logs} --time-key time --max-skew 50ms"),
            0,
        );
        validate(
            &sandbox,
            &format!("{logs} --time-key time --max-skew 30ms"),
            1,
        );
    }
    write_log(&sandbox, "relay", &[relay[0].clone(), relay[0].clone()]);
    let report = validate(&sandbox, "store relay --time-key time --max-skew 1h", 1);
    assert_eq!(
        (&report["file"], &report["line"]),
        (&"relay".into(), &2.into())
    );
    // The lines of one clock never swap.
    validate(&sandbox, "merged --time-key time --max-skew 1h", 1);
}

#[test]
fn identifiers_are_bound_to_the_values_of_the_model() {
    let sandbox = create_queue();
    let mut lines = vec![
        create_line(
            "Commit",
            "9f-2c",
            json!({"state": {"outbox": ["9f-2c"], "status": {"9f-2c": "committed", "07-aa": "new"}}}),
        ),
        create_line("Commit", "07-aa", json!({})),
        create_line("Send", "9f-2c", json!({"state": {"status[9f-2c]": "sent"}})),
    ];
    write_log(&sandbox, "log", &lines);
    validate(&sandbox, "log", 1);
    validate(&sandbox, "log --bind u=Updates", 0);
    for option in ["u", "v=Updates", "u=Missing"] {
        validate(&sandbox, &format!("log --bind {option}"), 2);
    }
    lines.push(lines[2].clone());
    write_log(&sandbox, "log", &lines);
    assert_contains(
        &sandbox
            .run_command("validate Main.tla log --bind u=Updates", 1)
            .stdout,
        "u1 stands for \"9f-2c\"",
    );
    lines.push(create_line("Commit", "third", json!({})));
    write_log(&sandbox, "log", &lines);
    assert_contains(
        validate(&sandbox, "log --bind u=Updates", 2)["error"]
            .as_str()
            .unwrap(),
        "raise the constant",
    );
}

#[test]
fn a_murphi_parameter_is_bound_to_its_type() {
    let model = "var done: array [0..1] of boolean; startstate begin clear done; end;
                 ruleset u: 0..1 do rule \"Commit\" !done[u] ==> begin done[u] := true; end; end;";
    let sandbox = Sandbox::new(model);
    for (second, expected_exit_code) in [("y", 0), ("x", 1)] {
        write_log(
            &sandbox,
            "log",
            &["x", second].map(|it| {
                create_line(
                    "Commit",
                    it,
                    json!({"state": {format!("done[{it}]"): true}}),
                )
            }),
        );
        sandbox.run_command("validate model.m log --bind u", expected_exit_code);
    }
}

#[test]
fn a_log_may_start_in_mid_run() {
    let sandbox = create_queue();
    let send = create_line("Send", "u1", json!({}));
    write_log(&sandbox, "log", std::slice::from_ref(&send));
    validate(&sandbox, "log", 1);
    validate(&sandbox, "log --mid-run", 0);
    // The versions are unbounded, so only a snapshot decides.
    write_log(&sandbox, "log", &[send.clone(), send.clone()]);
    validate(&sandbox, "log --mid-run --max-states 100", 3);
    let snapshot = json!({"state": {"status": {"u1": "committed", "u2": "new"}, "outbox": ["u1"], "version": 1_000_000}});
    write_log(&sandbox, "log", &[snapshot.clone(), send.clone()]);
    validate(&sandbox, "log --mid-run", 0);
    write_log(&sandbox, "log", &[snapshot, send.clone(), send]);
    assert_eq!(validate(&sandbox, "log --mid-run", 1)["line"], 3);
}

#[test]
fn a_logged_subset_is_not_enumerated() {
    let body = r"EXTENDS Naturals
VARIABLE outbox
Init == outbox = 1..40
Send(rows) == outbox' = outbox \ rows
Relay(batch) == Send(batch)
Next == \E rows \in SUBSET outbox : Relay(rows)";
    let sandbox = create_sandbox(body, "INIT Init NEXT Next");
    let create_send = |rows: Value| json!({"rule": "Send", "parameters": {"rows": rows}});
    write_log(
        &sandbox,
        "log",
        &[create_send(json!([2, 1])), create_send(json!([3]))],
    );
    validate(&sandbox, "log", 0);
    write_log(
        &sandbox,
        "log",
        &[create_send(json!([2, 1])), create_send(json!([2]))],
    );
    assert_eq!(validate(&sandbox, "log", 1)["line"], 2);
}

#[test]
fn two_spellings_of_a_key_are_one_behaviour() {
    let sandbox = create_queue();
    for spellings in [
        [r#""é""#, r#""\u00e9""#],
        [r#"{"a":1,"b":2}"#, r#"{"b": 2, "a": 1}"#],
    ] {
        let lines = spellings.map(|it| {
            format!(r#"{{"rule": "Commit", "parameters": {{"u": "u1"}}, "space": {it}}}"#)
        });
        sandbox.write_file("log", lines.join("\n"));
        assert_eq!(validate(&sandbox, "log --split-by space", 1)["line"], 2);
    }
}

#[test]
fn times_keep_their_nanoseconds_and_order_rotated_files() {
    let sandbox = create_queue();
    let start = 1_800_000_000_000_000_000_u64;
    for (commit_time, expected_exit_code) in [(start, 0), (start + 2, 1)] {
        for (rule, time) in [("Commit", commit_time), ("Send", start + 1)] {
            write_log(
                &sandbox,
                rule,
                &[create_line(rule, "u1", json!({"t": time, "host": "a"}))],
            );
        }
        validate(&sandbox, "Send Commit --time-key t", expected_exit_code);
        validate(
            &sandbox,
            "Send Commit --time-key t --clock-key host",
            expected_exit_code,
        );
    }
}

#[test]
fn a_bound_identifier_is_not_merged_with_one_that_spells_its_value() {
    let sandbox = create_queue();
    for (row, expected_exit_code) in [("u2", 0), ("u1", 1)] {
        write_log(
            &sandbox,
            "log",
            &[create_line(
                "Commit",
                "u2",
                json!({"state": {"outbox": [row]}}),
            )],
        );
        validate(&sandbox, "log --bind u=Updates", expected_exit_code);
    }
}

#[test]
fn a_numeric_identifier_is_never_confused_with_a_value_of_the_model() {
    let sandbox = create_sandbox(QUEUE, "INIT Init NEXT Next CONSTANT Updates = {1, 2, 3}");
    for (identifier, state, expected_exit_code) in [
        (3, json!({"outbox": [3]}), 0),
        (3, json!({"outbox": [1]}), 1),
        (1002, json!({}), 0),
        (1002, json!({"outbox": [1]}), 2),
        (1002, json!({"outbox": [1002]}), 2),
    ] {
        let line = json!({"rule": "Commit", "parameters": {"u": identifier}, "state": state});
        write_log(&sandbox, "log", &[line]);
        validate(&sandbox, "log --bind u=Updates", expected_exit_code);
    }
}
