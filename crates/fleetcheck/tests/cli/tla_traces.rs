//! Schedules, traces and logs of a TLA+ specification.

use serde_json::{Value, json};

use crate::support::{Sandbox, assert_contains};

const QUEUE: &str = r#"---- MODULE Queue ----
EXTENDS Naturals, Sequences
CONSTANT Workers
VARIABLES queue, seen, owner
Init == queue = <<>> /\ seen = {} /\ owner \in Workers
Send == Len(queue) < 2 /\ \E value \in 1..3 : queue' = Append(queue, [id |-> value]) /\ UNCHANGED <<seen, owner>>
Receive(w) ==
  /\ queue # <<>>
  /\ owner = w
  /\ seen' = seen \cup {Head(queue).id}
  /\ queue' = Tail(queue)
  /\ UNCHANGED owner
Next == Send \/ \E w \in Workers : Receive(w)
NeverTwo == 2 \notin seen
====
"#;

fn create_sandbox() -> Sandbox {
    let sandbox = Sandbox::new("");
    sandbox.write_file("Queue.tla", QUEUE);
    sandbox.write_file(
        "Queue.cfg",
        "CONSTANT Workers = {a, b}\nINIT Init\nNEXT Next\nINVARIANT NeverTwo\n",
    );
    sandbox
}

#[test]
fn a_schedule_records_its_choices_and_replays_on_edits() {
    let sandbox = create_sandbox();
    sandbox.run_command(
        "check Queue.tla --schedule-out schedule.json --itf-out trace.json",
        1,
    );
    let read_json = |name| serde_json::from_str::<Value>(&sandbox.read_file(name)).unwrap();
    assert_eq!(
        read_json("schedule.json")["steps"][0]["choice"],
        json!({"queue": "<<[id |-> 2]>>"})
    );
    let states = &read_json("trace.json")["states"];
    assert_eq!(states[1]["queue"], json!([{"id": {"#bigint": "2"}}]));
    assert_eq!(states[2]["seen"], json!({"#set": [{"#bigint": "2"}]}));
    for (old, new, outcome, exit_code) in [
        ("1..3", "0..4", "reproduced", 1),
        (
            "owner = w",
            "owner = w /\\ Head(queue).id # 2",
            "not-applicable",
            0,
        ),
        ("{Head(queue).id}", "{0}", "gone", 0),
        (
            "{Head(queue).id}",
            "{Head(queue).name}",
            "other-violation",
            1,
        ),
        ("Receive", "Take", "undecided", 3),
        ("queue", "buffer", "undecided", 3),
        ("id", "key", "undecided", 3),
    ] {
        sandbox.write_file("Queue.tla", QUEUE.replace(old, new));
        let report = sandbox.run_command("replay Queue.tla schedule.json --json", exit_code);
        assert_eq!(report.parse_json()["outcome"], outcome, "{new}");
    }
}

#[test]
fn a_log_is_validated_against_a_specification() {
    let sandbox = create_sandbox();
    let lines = [
        r#"{"rule": "Send"}"#,
        r#"{"rule": "Send", "state": {"queue[2].id": 3}}"#,
        r#"{"rule": "Receive", "parameters": {"w": "b"}, "state": {"seen": [1], "queue": [{"id": 3}]}}"#,
        r#"{"rule": "Receive", "parameters": {"w": "a"}}"#,
    ];
    sandbox.write_file("log.ndjson", lines[..3].join("\n"));
    sandbox.run_command("validate Queue.tla log.ndjson", 0);
    sandbox.write_file("log.ndjson", lines.join("\n"));
    let stdout = sandbox
        .run_command("validate Queue.tla log.ndjson", 1)
        .stdout;
    assert_contains(&stdout, "line 4 of log.ndjson");
    assert_contains(&stdout, "Queue.tla:9\n       `owner = w` is false");
}

#[test]
fn a_schedule_carries_its_configuration() {
    let sandbox = Sandbox::new("");
    let fixtures = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/tla-regressions"
    );
    let (model, config) = (
        format!("{fixtures}/ReplayConfig.tla"),
        format!("--config {fixtures}/ReplayConfigBug.cfg"),
    );
    sandbox.run_command(
        &format!("check {model} {config} --schedule-out bug.json"),
        1,
    );
    let get_outcome = |options: &str, exit_code| {
        let command = format!("replay {model} bug.json --json {options}");
        sandbox.run_command(&command, exit_code).parse_json()["outcome"].clone()
    };
    let fixed_config = format!("--config {fixtures}/ReplayConfig.cfg --deadlock off");
    assert_eq!(get_outcome("", 1), "reproduced");
    assert_eq!(get_outcome(&fixed_config, 0), "gone");

    let mut schedule: serde_json::Value = sandbox.read_file("bug.json").parse().unwrap();
    schedule.as_object_mut().unwrap().remove("config").unwrap();
    sandbox.write_file("bug.json", schedule.to_string());
    assert_eq!(get_outcome("", 3), "undecided");
    assert_eq!(get_outcome(&config, 1), "reproduced");
    assert_eq!(get_outcome(&fixed_config, 0), "gone");
}

/// Such a log is validated in chunks of 64 lines, each from the state that the line before it gives.
#[test]
fn a_long_log_of_whole_states_is_rejected_at_its_first_wrong_line() {
    let (mut seen, mut events) = (std::collections::BTreeSet::new(), Vec::new());
    for index in 0..3000 {
        let id = index / 700 % 3 + 1;
        let state = json!({"queue": [{"id": id}], "seen": seen, "owner": "b"});
        events.push(json!({"rule": "Send", "state": state}));
        seen.insert(id);
        events.push(json!({"rule": "Receive", "state": {"queue": [], "seen": seen, "owner": "b"}}));
    }
    let sandbox = create_sandbox();
    let validate_events = |events: &[Value], exit_code| {
        let lines = Vec::from_iter(events.iter().map(Value::to_string));
        sandbox.write_file("log.ndjson", lines.join("\n"));
        let output = sandbox.run_command("validate Queue.tla log.ndjson --json", exit_code);
        output.parse_json()
    };
    assert_eq!(validate_events(&events, 0)["explained_line_count"], 6000);
    for index in [1, 63, 64, 4095, 4096, 5055, 5056, 5057, 5999] {
        // The lines from `index` on agree with each other, so every later chunk is valid by itself.
        let mut edited = events.clone();
        (edited[index..].iter_mut()).for_each(|event| event["state"]["owner"] = json!("a"));
        assert_eq!(validate_events(&edited, 1)["line"], index + 1);
        edited[index - 1]["rule"] = json!("Unknown");
        let error = validate_events(&edited, 2)["error"].to_string();
        assert_contains(&error, &format!("line {index}:"));
    }
    // The variable changes in the model, and its text in the log does not.
    events[5059]["state"]["queue"] = events[5058]["state"]["queue"].clone();
    assert_eq!(validate_events(&events, 1)["line"], 5060);
}
