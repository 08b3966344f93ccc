//! Suites that end early, and the selection and judgement of the runs of a sweep.

use crate::doubts::{create_sandbox, write_suite};
use crate::support::{COUNTER, Sandbox, assert_contains};

const HEADER: &str = "version = 1\n[[run]]\nname = 'counter'\n";
const COMMAND: &str = "suite suite.toml --junit junit.xml --artifact-dir out";

fn create_suite(model_text: &str, keys: &str) -> Sandbox {
    let sandbox = Sandbox::new(model_text);
    sandbox.write_file("suite.toml", format!("{HEADER}model = 'model.m'\n{keys}"));
    sandbox
}

#[test]
fn invalid_suite_leaves_no_output_of_an_earlier_one() {
    let missing_model = format!("{HEADER}model = 'missing.m'\nverdict = 'verified'");
    for (name, content, has_run_names) in [
        ("model.m", "var count: Missing;", true),
        ("suite.toml", &missing_model, true),
        ("suite.toml", "[[", false),
    ] {
        let sandbox = create_suite(COUNTER, "verdict = 'verified'");
        sandbox.run_command(COMMAND, 0);
        sandbox.write_file(name, content);
        sandbox.run_command(COMMAND, 2);
        assert!(!sandbox.get_path("junit.xml").exists(), "{content}");
        let has_artifact = sandbox.get_path("out/01-counter.json").exists();
        assert_eq!(has_artifact, !has_run_names, "{content}");
    }
}

#[test]
fn full_stdout_does_not_suppress_the_files() {
    let sandbox = create_suite(COUNTER, "verdict = 'verified'\nconstants = { LIMIT = 6 }");
    let full_device = std::fs::File::create("/dev/full").unwrap();
    let output = sandbox.create_command(COMMAND).stdout(full_device).output();
    assert_eq!(output.unwrap().status.code(), Some(4));
    assert_contains(&sandbox.read_file("junit.xml"), "<failure");
    sandbox.run_command("replay model.m out/01-counter.schedule.json", 1);
}

#[test]
fn deadline_ends_the_evaluation_of_constants() {
    let sandbox = Sandbox::new("");
    sandbox.write_file(
        "suite.toml",
        format!("{HEADER}model = 'Slow.tla'\nverdict = 'verified'"),
    );
    sandbox.write_file("Slow.cfg", "INIT Init NEXT Next CONSTANT Holds <- AllHold");
    let module = r"---- MODULE Slow ----
EXTENDS Naturals
CONSTANT Holds
VARIABLE x
AllHold == \A a, b, c \in 1..100000 : a + b + c > 0
Init == x = 0
Next == Holds /\ x' = 1 - x
====";
    sandbox.write_file("Slow.tla", module);
    sandbox.run_command(&format!("{COMMAND} --deadline 300ms"), 3);
    assert_contains(&sandbox.read_file("junit.xml"), "the deadline passed");
}

#[test]
fn small_bounds_of_a_sweep_may_miss_a_witness() {
    let keys = "verdict = 'witness'\nwitness = 'two'\nsweep = { LIMIT = [1, 2] }\n\
        small_bounds_may_miss_covers = true";
    for (count, expected_exit_code) in [(2, 0), (3, 1)] {
        let sandbox = create_suite(&format!("{COUNTER} cover \"two\" count = {count};"), keys);
        sandbox.run_command(COMMAND, expected_exit_code);
    }
}

#[test]
fn filter_matches_the_printed_name_of_a_combination() {
    let sandbox = create_suite(COUNTER, "verdict = 'verified'\nsweep = { LIMIT = [2, 6] }");
    let output = sandbox.run_command("suite suite.toml --filter 'counter [LIMIT=2]'", 0);
    assert_contains(&output.stdout, "1 passed");
}

#[test]
fn output_cannot_replace_the_model_of_an_unselected_run() {
    let keys =
        "verdict = 'verified'\n[[run]]\nname = 'other'\nmodel = 'other.m'\nverdict = 'verified'";
    let sandbox = create_suite(COUNTER, keys);
    sandbox.write_file("other.m", COUNTER);
    sandbox.run_command("suite suite.toml --filter counter --junit other.m", 2);
    assert_eq!(sandbox.read_file("other.m"), COUNTER);
}

#[test]
fn filter_that_matches_a_name_ignores_the_values_of_sweeps() {
    let keys = "verdict = 'verified'\nsweep = { LIMIT = [2, 6] }\n\
        [[run]]\nname = 'K6'\nmodel = 'model.m'\nverdict = 'verified'";
    let output = create_suite(COUNTER, keys).run_command("suite suite.toml --filter 6", 0);
    assert_contains(&output.stdout, "1 passed");
}

#[test]
fn a_tolerated_cover_does_not_hide_a_doubt() {
    let module = r"EXTENDS Naturals
CONSTANT N
VARIABLE f
Init == f = [i \in 1..N |-> 0]
Next == f' = [f EXCEPT ![2] = 1]
Hit == \E i \in 1..N : f[i] = 1";
    let sandbox = create_sandbox(module, "CONSTANT N = 2 INIT Init NEXT Next _POSSIBLE Hit");
    let keys = "sweep = { N = [1, 2] }\nsmall_bounds_may_miss_covers = true";
    write_suite(&sandbox, keys);
    let output = sandbox.run_command(COMMAND, 3);
    assert_contains(&output.stdout, "a doubt is unsettled (missing-key)");
    write_suite(&sandbox, &format!("{keys}\nallow = ['missing-key']"));
    sandbox.run_command(COMMAND, 0);
}

#[test]
fn each_combination_of_a_sweep_reads_its_own_json_file() {
    let module = r"EXTENDS Json
CONSTANT Name
VARIABLE x
Init == x = JsonDeserialize(Name).value
Next == UNCHANGED x
IsOne == x = 1";
    let config = r#"CONSTANT Name = "a.json" INIT Init NEXT Next INVARIANT IsOne"#;
    let sandbox = create_sandbox(module, config);
    write_suite(&sandbox, r#"sweep = { Name = ['"a.json"', '"b.json"'] }"#);
    sandbox.write_file("a.json", r#"{"value": 1}"#);
    for (value, expected_exit_code) in [(1, 0), (2, 1)] {
        sandbox.write_file("b.json", format!(r#"{{"value": {value}}}"#));
        sandbox.run_command(COMMAND, expected_exit_code);
    }
    sandbox.run_command("suite suite.toml --junit b.json", 2);
    assert_eq!(sandbox.read_file("b.json"), r#"{"value": 2}"#);
}
