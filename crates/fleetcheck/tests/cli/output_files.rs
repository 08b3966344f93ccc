//! Output files and streams that cannot or must not be written.

use std::process::Stdio;

use crate::support::{COUNTER, Sandbox, assert_contains};

const SUITE: &str = r#"
version = 1
[[run]]
name = "counter"
model = "model.m"
verdict = "verified"
"#;

#[test]
fn unusable_output_is_refused_before_the_run_and_changes_no_file() {
    let sandbox = Sandbox::new(COUNTER);
    let result = sandbox.check_model("--const LIMIT=6", 1).to_string();
    let files = [
        ("model.m", COUNTER),
        ("suite.toml", SUITE),
        ("result.json", &result),
    ];
    for (name, content) in files {
        sandbox.write_file(name, content);
    }
    std::os::unix::fs::symlink("model.m", sandbox.get_path("01-counter.html")).unwrap();
    for (arguments, cause) in [
        ("check model.m --report ./model.m", "an input"),
        ("check model.m --report new --itf-out ./new", "same file"),
        ("check model.m --schedule-out data", "directory"),
        (
            "check model.m --report model.m/report.html",
            "model.m/report.html",
        ),
        ("report result.json --schedule-out result.json", "an input"),
        ("report 1 --report model.m", "an input"),
        ("wait 1 --itf-out model.m", "an input"),
        ("suite suite.toml --junit suite.toml", "an input"),
        ("suite suite.toml --junit model.m", "an input"),
        ("suite suite.toml --junit data", "directory"),
        ("suite suite.toml --artifact-dir .", "an input"),
        (
            "suite suite.toml --artifact-dir model.m",
            "model.m/01-counter.json",
        ),
    ] {
        let output = sandbox.run_command(arguments, 2);
        assert_contains(&output.stderr, cause);
        assert_eq!(output.stdout, "", "{arguments}");
    }
    for (name, content) in files {
        assert_eq!(sandbox.read_file(name), content);
    }
    assert!(!sandbox.get_path("new").exists());
    assert_eq!(
        sandbox.run_command("runs --json", 0).parse_json()[0]["id"],
        1
    );
}

#[test]
fn output_cannot_replace_the_local_log() {
    let sandbox = Sandbox::new(COUNTER);
    // The log does not exist in the first iteration.
    for expected_run_count in 1..=2 {
        let output = sandbox.run_command("check model.m --report data/runs.redb", 2);
        assert_contains(&output.stderr, "an input");
        sandbox.check_model("", 0);
        let runs = sandbox.run_command("runs --json", 0).parse_json();
        assert_eq!(runs.as_array().unwrap().len(), expected_run_count);
    }
}

#[test]
fn output_cannot_replace_the_cluster_file_or_a_credential() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("result.json", sandbox.check_model("", 0).to_string());
    sandbox.run_command("cluster init fleet", 0);
    for name in ["cluster.toml", "ca.pem", "node.pem", "client.pem"] {
        let path = format!("fleet/{name}");
        let expected_content = sandbox.read_file(&path);
        for cluster in ["fleet", "fleet/cluster.toml"] {
            let arguments = format!("report result.json --cluster {cluster} --report {path}");
            assert_contains(&sandbox.run_command(&arguments, 2).stderr, "an input");
            assert_eq!(sandbox.read_file(&path), expected_content);
        }
    }
}

#[test]
fn result_without_a_schedule_keeps_the_old_file_and_says_so() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("old.json", "old");
    let output = sandbox.run_command(
        "check model.m --schedule-out old.json --itf-out new.json",
        0,
    );
    assert_contains(&output.stderr, "old.json was not written");
    assert_eq!(sandbox.read_file("old.json"), "old");
    assert!(!sandbox.get_path("new.json").exists());
}

#[test]
fn files_are_written_although_stdout_is_closed_or_full() {
    let sandbox = Sandbox::new(COUNTER);
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let full_device = std::fs::File::create("/dev/full").unwrap();
    for (stdout, expected_exit_code) in [(Stdio::from(closed_pipe), 1), (full_device.into(), 4)] {
        let name = format!("{expected_exit_code}.json");
        let mut command = sandbox.create_command(&format!(
            "check model.m --const LIMIT=6 --schedule-out {name}"
        ));
        let output = command.stdout(stdout).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_exit_code));
        sandbox.run_command(&format!("replay model.m {name}"), 1);
    }
}
