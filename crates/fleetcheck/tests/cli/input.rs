//! Invalid input, and valid input as editors save it.

use crate::support::{COUNTER, Sandbox, assert_contains, encode_for_windows};

#[test]
fn invalid_usage_exits_with_2_and_names_the_cause() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("empty.json", "");
    sandbox.write_file("future.json", "{\"format_version\": 99}");
    for (arguments, cause) in [
        ("check missing.m", "missing.m"),
        ("check empty.json", "no start state"),
        ("check .", "cannot read ."),
        ("check model.m --const LIMIT", "NAME=VALUE"),
        ("check model.m --const LIMITS=4", "LIMITS"),
        ("check model.m --const LIMIT=many", "many"),
        ("check model.m --threads 0", "--threads"),
        ("check model.m --memory-limit lots", "--memory-limit"),
        ("check model.m --tuning unknown=1", "unknown"),
        ("check model.m --data-dir model.m", "model.m"),
        ("check model.m --local-cluster 10001", "--local-cluster"),
        ("check model.m --cluster missing.toml", "missing.toml"),
        ("replay model.m missing.json", "missing.json"),
        ("replay model.m empty.json", "empty.json"),
        ("report 77", "77"),
        ("report empty.json", "empty.json"),
        ("report future.json", "version 99"),
    ] {
        let output = sandbox.run_command(arguments, 2);
        assert_contains(&output.stderr, cause);
        assert_eq!(output.stdout, "", "{arguments}");
    }
}

#[test]
fn model_without_a_state_proves_no_property() {
    for (items, cause) in [
        ("rule x := 0 end; invariant false;", "no start state"),
        ("rule x := x + 5 end;", "no start state"),
        ("rule assert false end;", "no start state"),
        (
            "startstate x := 0 end; assume x = 1;",
            "model.m:1: `assume` discards",
        ),
        (
            "startstate assume false end;",
            "model.m:1: `assume` discards",
        ),
    ] {
        let output = Sandbox::new(format!("var x: 0..1; {items}")).run_command("check model.m", 2);
        assert_contains(&output.stderr, cause);
    }
}

#[test]
fn model_error_shows_file_line_column_and_source() {
    let sandbox = Sandbox::new(COUNTER.replace("count + 1", "cuont + 1"));
    let output = sandbox.run_command("check model.m", 2);
    assert_contains(&output.stderr, "model.m:5:60");
    assert_contains(&output.stderr, "count := cuont + 1");
}

#[test]
fn model_and_schedule_saved_on_windows_give_the_same_results() {
    let sandbox = Sandbox::new(COUNTER);
    let expected = sandbox.check_model("--const LIMIT=6 --schedule-out schedule.json", 1);
    let schedules = encode_for_windows(&sandbox.read_file("schedule.json"));
    for (model, schedule) in encode_for_windows(COUNTER).into_iter().zip(schedules) {
        sandbox.write_file("model.m", model);
        sandbox.write_file("schedule.json", schedule);
        let result = sandbox.check_model("--const LIMIT=6", 1);
        for field in ["model_hash", "state_digest", "violation"] {
            assert_eq!(result[field], expected[field], "{field}");
        }
        sandbox.run_command("replay model.m schedule.json", 1);
    }
}

#[test]
fn comments_may_hold_any_bytes() {
    Sandbox::new([b"-- caf\xe9 \xff\x00\n", COUNTER.as_bytes()].concat()).check_model("", 0);
}

#[test]
fn completions_and_help_list_the_options() {
    let sandbox = Sandbox::new("");
    assert_contains(
        &sandbox.run_command("completions bash", 0).stdout,
        "--schedule-out",
    );
    assert_contains(&sandbox.run_command("check --help", 0).stdout, "Examples:");
}

#[test]
fn misspelled_name_gets_a_suggestion() {
    let sandbox = Sandbox::new(COUNTER);
    let stderr = sandbox
        .run_command("check model.m --const LIMTI=2", 2)
        .stderr;
    assert_contains(&stderr, "did you mean `LIMIT`?");
    sandbox.write_file("model.m", COUNTER.replace("count <= 5", "counts <= 5"));
    assert_contains(
        &sandbox.run_command("check model.m", 2).stderr,
        "did you mean `count`?",
    );
}
