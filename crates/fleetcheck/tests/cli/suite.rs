//! `suite` and `init`.

use crate::dashboard::{CLUSTER, start_cluster};
use crate::support::{
    COUNTER, ChildGuard, OUTBOX, Sandbox, assert_contains, encode_for_windows, wait_until,
};

const SUITE: &str = r#"
version = 1

[[run]]
name = "larger"
model = "model.m"
constants = { LIMIT = 5 }
verdict = "verified"
states = 6

[[run]]
name = "<defect> & more"
model = '.\model.m'
constants = { LIMIT = 6 }
verdict = "violation"
property = "count stays small"
length = 6
"#;

#[test]
fn init_writes_a_suite_that_passes_and_overwrites_nothing() {
    let sandbox = Sandbox::new("");
    sandbox.run_command("init new/models", 0);
    assert_contains(
        &sandbox.run_command("suite new/models/suite.toml", 0).stdout,
        "3 passed",
    );
    sandbox.write_file("new/models/outbox.m", "edited");
    sandbox.run_command("init new/models", 2);
    assert_eq!(sandbox.read_file("new/models/outbox.m"), "edited");
}

#[test]
fn runs_go_smallest_first_and_leave_artifacts() {
    let sandbox = Sandbox::new(COUNTER);
    for content in encode_for_windows(SUITE) {
        sandbox.write_file("suite.toml", content);
        let report = sandbox
            .run_command("suite suite.toml --json --artifact-dir out", 0)
            .parse_json();
        assert_eq!(report["runs"][0]["name"], "<defect> & more");
        assert_eq!(report["runs"][1]["name"], "larger");
    }
    sandbox.run_command("replay model.m out/02-defect-more.schedule.json", 1);
    sandbox.run_command("report out/01-larger.json", 0);
}

#[test]
fn only_the_stale_artifacts_of_selected_cases_are_removed() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("suite.toml", SUITE);
    sandbox.run_command("suite suite.toml --artifact-dir out", 0);
    let schedule = sandbox.get_path("out/02-defect-more.schedule.json");
    assert!(schedule.exists());
    sandbox.write_file("out/02-defect-more.txt", "notes");

    sandbox.write_file("model.m", COUNTER.replace("<= 5", "<= 6"));
    sandbox.run_command("suite suite.toml --artifact-dir out --filter defect", 1);
    assert!(!schedule.exists());
    assert_contains(&sandbox.read_file("out/02-defect-more.json"), "verified");
    assert_eq!(sandbox.read_file("out/02-defect-more.txt"), "notes");
    assert!(sandbox.get_path("out/01-larger.json").exists());
}

#[test]
fn each_unexpected_field_fails_the_gate() {
    let sandbox = Sandbox::new(COUNTER);
    for (original, replacement, message) in [
        ("LIMIT = 5", "LIMIT = 7", "expected verdict verified"),
        ("LIMIT = 6", "LIMIT = 2", "expected verdict violation"),
        ("states = 6", "states = 7", "expected states 7, found 6"),
        ("states = 6", "depth = 1", "expected depth 1, found 5"),
        ("length = 6", "length = 5", "expected length 5, found 6"),
        ("stays small", "is even", "expected property"),
    ] {
        sandbox.write_file("suite.toml", SUITE.replace(original, replacement));
        let output = sandbox.run_command("suite suite.toml --junit junit.xml", 1);
        assert_contains(&output.stdout, message);
        let xml = sandbox.read_file("junit.xml");
        let document = roxmltree::Document::parse(&xml).unwrap();
        assert_eq!(document.root_element().attribute("failures"), Some("1"));
        let mut names = document
            .descendants()
            .filter_map(|node| node.attribute("name"));
        assert!(names.any(|name| name == "<defect> & more"));
    }
}

#[test]
fn junit_file_is_valid_xml_for_any_run_name() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file(
        "suite.toml",
        SUITE.replace("larger", r"\u0000\u001b[2J\uffff]]>"),
    );
    sandbox.run_command("suite suite.toml --junit junit.xml", 0);
    let xml = sandbox.read_file("junit.xml");
    let document = roxmltree::Document::parse(&xml).unwrap();
    let mut names = (document.descendants()).filter_map(|node| node.attribute("name"));
    assert!(
        names.any(|name| name == r"\u{0}\u{1b}[2J\u{ffff}]]>"),
        "{xml}"
    );
}

#[test]
fn invalid_suite_is_refused_before_any_run() {
    let sandbox = Sandbox::new(COUNTER);
    for (original, replacement, cause) in [
        ("version = 1", "version = 2", "version is 2"),
        ("states = 6", "state = 6", "unknown field `state`"),
        ("LIMIT = 5", "LIMT = 5", "LIMT"),
        ("\"model.m\"", "\"missing.m\"", "missing.m"),
        ("<defect> & more", "larger", "two runs"),
        ("\"verified\"", "\"incomplete\"", "verdict must be"),
        (SUITE, "version = 1", "no [[run]]"),
    ] {
        sandbox.write_file("suite.toml", SUITE.replace(original, replacement));
        let output = sandbox.run_command("suite suite.toml", 2);
        assert_contains(&output.stderr, cause);
        assert_eq!(output.stdout, "");
    }
}

#[test]
fn suite_runs_on_a_local_cluster_and_its_results_outlive_it() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("suite.toml", SUITE);
    let report = sandbox
        .run_command("suite suite.toml --local-cluster 2 --json", 0)
        .parse_json();
    let result = &report["runs"][1]["result"];
    assert_eq!(result["worker_states"].as_array().unwrap().len(), 2);
    assert_eq!(
        &sandbox.run_command("report 2 --json", 0).parse_json(),
        result
    );
}

#[test]
fn deadline_makes_runs_incomplete_and_cancels_them_on_a_cluster() {
    let sandbox = Sandbox::new(OUTBOX);
    let create_entry = |name: &str| {
        format!(
            r#"[[run]]
            name = "{name}"
            model = "model.m"
            constants = {{ CRASH_LIMIT = 2, TIMEOUT_LIMIT = 2 }} # About 10^11 states.
            verdict = "verified"
            "#
        )
    };
    sandbox.write_file(
        "suite.toml",
        format!("version = 1\n{}{}", create_entry("a"), create_entry("b")),
    );
    let (_launcher, _) = start_cluster(&sandbox, "--workers 1");
    for target in ["", CLUSTER] {
        let arguments =
            format!("suite suite.toml --deadline 2s --threads 1 --junit junit.xml {target}");
        let output = sandbox.run_command(&arguments, 3);
        assert_contains(&output.stdout, "Incomplete: the deadline passed;");
        assert_contains(&output.stdout, "2 incomplete");
        assert_contains(&sandbox.read_file("junit.xml"), "errors=\"2\"");
    }
    let runs = sandbox
        .run_command(&format!("runs --json {CLUSTER}"), 0)
        .parse_json();
    assert!(
        runs.as_array()
            .unwrap()
            .iter()
            .all(|run| run["phase"] == "cancelled"),
        "{runs}"
    );
}

const SWEEP: &str = r#"
version = 1
[[run]]
name = "sums"
model = "model.m"
sweep = { LEFT = [3, 1, 2], RIGHT = [1, 2, 3] }
small_bounds_may_miss_covers = true
verdict = "verified"
"#;

const SUM: &str = r#"
const LEFT: 1; RIGHT: 1; MAX_SUM: 6; GOAL: 4;
var sum: 0 .. LEFT + RIGHT;
startstate sum := 0; end;
rule sum := (sum + 1) % (LEFT + RIGHT + 1); end;
invariant "sum is small" sum <= MAX_SUM;
cover "sum reaches the goal" sum = GOAL;
"#;

#[test]
fn a_sweep_names_the_smallest_bounds_at_which_a_property_fails() {
    let sandbox = Sandbox::new(SUM);
    sandbox.write_file("suite.toml", SWEEP);
    let output = sandbox.run_command("suite suite.toml --artifact-dir out", 0);
    assert_contains(&output.stdout, "9 passed");
    assert!(
        sandbox
            .get_path("out/01.9-sums-LEFT-3-RIGHT-3.json")
            .exists()
    );

    sandbox.write_file(
        "suite.toml",
        format!("{SWEEP}constants = {{ MAX_SUM = 4 }}"),
    );
    let (_launcher, _) = start_cluster(&sandbox, "--workers 2");
    for target in ["", CLUSTER] {
        let command = format!("suite suite.toml --junit junit.xml --submitter ci {target}");
        let expected = "sums: \"sum is small\" first fails at LEFT=2 RIGHT=3\n\
                        sums: \"sum is small\" first fails at LEFT=3 RIGHT=2\n6 passed, 3 failed";
        assert_contains(&sandbox.run_command(&command, 1).stdout, expected);
        assert_contains(
            &sandbox.read_file("junit.xml"),
            r#"name="submitter" value="ci""#,
        );
    }
    assert_contains(&sandbox.read_file("junit.xml"), r#"name="queued_ms""#);
}

#[test]
fn only_small_bounds_may_miss_a_cover_and_only_if_the_entry_says_so() {
    let sandbox = Sandbox::new(SUM);
    for (suite, expected) in [
        (
            format!("{SWEEP}constants = {{ GOAL = 7 }}"),
            "8 passed, 1 failed",
        ),
        (SWEEP.replace("true", "false"), "6 passed, 3 failed"),
    ] {
        sandbox.write_file("suite.toml", suite);
        assert_contains(&sandbox.run_command("suite suite.toml", 1).stdout, expected);
    }
    for (suite, cause) in [
        (
            SWEEP.replace("[1, 2, 3]", "[]"),
            "one or more distinct values",
        ),
        (
            SWEEP.replace("[1, 2, 3]", &format!("{:?}", Vec::from_iter(1..9999))),
            "the limit is 10000",
        ),
        (
            format!("{SWEEP}constants = {{ LEFT = 7 }}"),
            "both constants and sweep",
        ),
    ] {
        sandbox.write_file("suite.toml", suite);
        assert_contains(&sandbox.run_command("suite suite.toml", 2).stderr, cause);
    }
}

#[test]
fn finished_runs_and_queued_models_leave_the_memory_to_the_current_run() {
    let comment = format!("-- {}\n", "x".repeat(3 << 20));
    for (step_count, comment) in [(300, ""), (1, &*comment)] {
        let sandbox = Sandbox::new(format!(
            "{comment}const N: 0; var counts: array[1..50] of 0..300;
            startstate clear counts; end;
            rule for i: 1..50 do counts[i] := counts[i] + 1; end; end;
            invariant counts[1] < {step_count};"
        ));
        let sweep = format!(
            "allow = ['ineffective-input']\nsweep = {{ N = {:?} }}",
            Vec::from_iter(0..50)
        );
        let entry = format!("name = 'wide'\nmodel = 'model.m'\nverdict = 'violation'\n{sweep}");
        sandbox.write_file("suite.toml", format!("version = 1\n[[run]]\n{entry}"));
        sandbox.run_command(
            "suite suite.toml --threads 1 --memory-limit 128MiB --junit junit.xml",
            0,
        );
        let mut command =
            sandbox.create_command("suite suite.toml --threads 1 --json --filter N=1");
        assert!(
            command
                .env("TMPDIR", sandbox.get_path("missing"))
                .output()
                .unwrap()
                .status
                .success()
        );
        let last_change = format!("counts[50]: {}", step_count - 1);
        assert!(sandbox.read_file("junit.xml").matches(&last_change).count() >= 50);
    }
}

#[test]
fn a_deadline_ends_the_wait_for_the_lock_of_the_local_log() {
    let sandbox = Sandbox::new(COUNTER);
    std::fs::create_dir(sandbox.get_path("log")).unwrap();
    let lock = std::fs::File::create(sandbox.get_path("log/runs.lock")).unwrap();
    // A new log is first locked to save the run, and an existing one before the search.
    for _ in 0..2 {
        lock.lock().unwrap();
        let mut child =
            ChildGuard(sandbox.spawn_piped("check model.m --data-dir log --deadline 1s"));
        wait_until(|| child.0.try_wait().unwrap().is_some());
        assert_eq!(child.0.wait().unwrap().code(), Some(3));
        lock.unlock().unwrap();
        sandbox.run_command("check model.m --data-dir log", 0);
    }
}
