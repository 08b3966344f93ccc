//! `validate` on logs as services write them.

use serde_json::{Value, json};

use crate::support::{OUTBOX, Sandbox, TINY, assert_contains, encode_for_windows};

const LEASE: &str = r#"
type Worker: scalarset(2);
var epoch: 0 .. 3; holder: Worker;
  workers: array [Worker] of record phase: enum { Idle, Active }; token: 0 .. 3; end;
startstate "boot" epoch := 0; clear workers; end;
ruleset w: Worker do
  rule "acquire" epoch < 3 ==>
    epoch := epoch + 1; holder := w; workers[w].phase := Active; workers[w].token := epoch;
  end;
  rule "commit" workers[w].phase = Active & workers[w].token = epoch ==> workers[w].phase := Idle; end;
end;
"#;

const ACQUIRE: &str = r#"{"rule": "acquire", "parameters": {"w": 0}}"#;
const TAKE_OVER: &str = r#"{"rule": "acquire", "parameters": {"w": "Worker_1"}}"#;
const COMMIT: &str = r#"{"rule": "commit", "parameters": {"w": 0}}"#;

#[track_caller]
fn validate_lines(lines: &[&str], options: &str, exit_code: i32) -> Value {
    let sandbox = Sandbox::new(LEASE);
    sandbox.write_file("log.ndjson", lines.join("\n") + "\n");
    let output = sandbox.run_command(
        &format!("validate model.m log.ndjson --json {options}"),
        exit_code,
    );
    let report = output.parse_json();
    report.get("error").cloned().unwrap_or(report)
}

#[test]
fn a_stale_commit_is_rejected_at_its_line_with_the_false_conjunct() {
    validate_lines(&[ACQUIRE, COMMIT, TAKE_OVER], "", 0);
    let report = validate_lines(&[ACQUIRE, "", TAKE_OVER, COMMIT, ACQUIRE], "", 1);
    assert_eq!(
        (&report["line"], &report["explained_line_count"]),
        (&json!(4), &json!(2))
    );
    let expected = json!([{
        "rule": "commit", "parameters": [{"name": "w", "value": "Worker_0"}], "file": null, "line": 10,
        "conjunct": "workers[w].token = epoch", "cause": "`workers[w].token = epoch` is false",
    }]);
    assert_eq!(report["candidates"], expected);
}

#[test]
fn a_line_may_give_any_part_of_a_step() {
    for (line, exit_code) in [
        (r#"{"rule": "acquire"}"#, 0),
        (r#"{"parameters": {"w": "1"}}"#, 0),
        (r#"{"state": {"epoch": 0, "holder": null}}"#, 0),
        (
            r#"{"state": {"epoch": 1.0, "workers[Worker_1].phase": "Active"}}"#,
            0,
        ),
        (
            r#"{"state": {"workers": {"1": {"token": 1, "...": "..."}, "...": "..."}, "holder": 1}}"#,
            0,
        ),
        (
            r#"{"state": {"workers": [{"token": 0, "...": "..."}, {"token": 1, "...": "..."}]}}"#,
            0,
        ),
        (r#"{"state": {"workers": [{"token": 0}, {"token": 1}]}}"#, 1),
        (r#"{"state": {"workers": [{"token": 0, "...": "..."}]}}"#, 1),
        (r#"{"state": {"workers[2].token": 0}}"#, 1),
        (r#"{"state": {"epoch": 2}}"#, 1),
        (r#"{"rule": "acquire", "state": {"epoch": 0}}"#, 1),
        (r#"{"rule": "acquire", "parameters": {"w": 2}}"#, 1),
    ] {
        validate_lines(&[line], "", exit_code);
    }
    // The second line decides which worker the first one meant.
    validate_lines(&[r#"{"rule": "acquire"}"#, COMMIT], "", 0);
    let line =
        r#"{"rule": "acquire", "parameters": {"w": 0}, "state": {"workers": {"0": {"token": 2}}}}"#;
    assert_eq!(
        validate_lines(&[line], "", 1)["candidates"][0]["cause"],
        "after it, workers[Worker_0].token is 1 in the model, but 2 in the log"
    );
}

#[test]
fn a_start_state_begins_a_new_behaviour() {
    let episode = [r#"{"rule": "boot"}"#, ACQUIRE, ACQUIRE, ACQUIRE];
    validate_lines(&episode.repeat(3), "", 0);
    validate_lines(&[ACQUIRE; 4], "", 1);
}

#[test]
fn an_exhausted_bound_is_undecided() {
    let late_commit = r#"{"rule": "commit", "state": {"epoch": 3}}"#;
    for (lines, options, exit_code) in [
        (&[late_commit][..], "", 1),
        (&[late_commit], "--unlogged acquire", 0),
        (&[late_commit], "--max-unlogged-steps 3", 0),
        (&[late_commit], "--max-unlogged-steps 2", 3),
        (&[late_commit], "--unlogged acquire --max-states 2", 3),
        (
            &[late_commit],
            "--unlogged commit --max-unlogged-steps 2",
            1,
        ),
        (&[late_commit, COMMIT, COMMIT], "--unlogged acquire", 1),
    ] {
        validate_lines(lines, options, exit_code);
    }
}

#[test]
fn a_log_is_read_as_services_write_it() {
    let sandbox = Sandbox::new(LEASE);
    let noisy = r#"{"time": 1.5, "rule": "commit", "context": {"rule": 3}, "state": null}"#;
    let text = format!("{ACQUIRE}\n\n{{\"message\": \"ready\"}}\n  {noisy}\n{{\"rule\": \"comm");
    for bytes in encode_for_windows(&text)
        .into_iter()
        .chain([text.clone().into()])
    {
        sandbox.write_file("log.ndjson", bytes);
        let report = (sandbox.run_command("validate model.m log.ndjson --json", 0)).parse_json();
        let counts = (
            &report["explained_line_count"],
            &report["ignored_line_count"],
        );
        assert_eq!(counts, (&json!(2), &json!(1)));
        assert_eq!(report["is_truncated"], true);
    }
}

#[test]
fn a_malformed_line_is_refused_with_its_number() {
    for (line, expected) in [
        (r#"{"rule": "comm"#, "line 2: "),
        ("server started", "line 2: expected a JSON object"),
        (
            r#"["commit", null, null]"#,
            "line 2: expected a JSON object",
        ),
        (
            r#"{"rule": "comit"}"#,
            r#"line 2: the model has no rule "comit"; did you mean "commit"?"#,
        ),
        (r#"{"rule": 3}"#, "expected a string"),
        (
            r#"{"rule": "commit", "parameters": {"v": 0}}"#,
            r#"does not have the parameters "v""#,
        ),
        (
            r#"{"state": {"term": 0}}"#,
            r#"line 2: the model has no variable "term""#,
        ),
        (r#"{"state": [0]}"#, "expected an object"),
    ] {
        assert_contains(
            validate_lines(&[ACQUIRE, line], "", 2).as_str().unwrap(),
            expected,
        );
    }
    assert_contains(
        validate_lines(&[r#"{"event": "commit"}"#], "", 2)
            .as_str()
            .unwrap(),
        "no line has",
    );
    assert_contains(
        validate_lines(&[ACQUIRE], "--unlogged crash", 2)
            .as_str()
            .unwrap(),
        "--unlogged",
    );
}

#[test]
fn the_trace_of_a_defect_is_accepted_only_by_the_defective_model() {
    let sandbox = Sandbox::new(OUTBOX);
    let defect = format!("{TINY} --const DEDUPLICATE=false");
    let result = sandbox.check_model(&defect, 1);
    let collect_pairs = |list: &Value, key: &str, value: &str| -> Value {
        let items = list.as_array().unwrap().iter();
        items
            .map(|item| (item[key].as_str().unwrap(), item[value].clone()))
            .collect()
    };
    let lines = result["violation"]["trace"]
        .as_array()
        .unwrap()
        .iter()
        .map(|step| {
            let (parameters, state) = (
                collect_pairs(&step["parameters"], "name", "value"),
                collect_pairs(&step["changes"], "field", "after"),
            );
            format!(
                "{}\n",
                json!({"rule": step["rule"], "parameters": parameters, "state": state})
            )
        });
    sandbox.write_file("log.ndjson", lines.collect::<String>());
    sandbox.run_command(&format!("validate model.m log.ndjson {defect}"), 0);
    let sparse_log = itertools::join(sandbox.read_file("log.ndjson").lines().step_by(3), "\n");
    sandbox.write_file("sparse.ndjson", sparse_log);
    sandbox.run_command(
        &format!("validate model.m sparse.ndjson {defect} --max-unlogged-steps 2"),
        0,
    );
    let output = sandbox.run_command(&format!("validate model.m log.ndjson {TINY}"), 1);
    assert_contains(
        &output.stdout,
        "\"receiver handles delivery\" (u = 0)  model.m:",
    );
}

#[test]
fn ignored_keys_are_reported_and_misspelled_ones_refused() {
    let noisy = r#"{"rule": "commit", "time": 3, "stats": {"sent": 1}, "role": "leader"}"#;
    let report = validate_lines(&[ACQUIRE, noisy], "", 0);
    assert_eq!(report["ignored_keys"], json!(["role", "stats", "time"]));
    for (line, expected) in [
        (r#"{"rule": "commit", "sate": {"epoch": 3}}"#, "state"),
        (r#"{"rule": "commit", "State": {"epoch": 3}}"#, "state"),
        (r#"{"rule": "commit", "params": {"w": 1}}"#, "parameters"),
        (r#"{"rules": "commit"}"#, "rule"),
    ] {
        let error = validate_lines(&[ACQUIRE, line], "", 2);
        assert_contains(
            error.as_str().unwrap(),
            &format!("did you mean {expected:?}?"),
        );
    }
}
