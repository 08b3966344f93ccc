//! Output files and streams that cannot or must not be written.

use std::process::Stdio;

use crate::local_cluster::TestCluster;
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
        assert_contains(&output.stderr, "keeps a log");
        sandbox.check_model("", 0);
        let runs = sandbox.run_command("runs --json", 0).parse_json();
        assert_eq!(runs.as_array().unwrap().len(), expected_run_count);
    }
}

#[test]
fn output_cannot_replace_a_kept_file_of_any_directory() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("suite.toml", SUITE);
    sandbox.write_file(
        "result.json",
        sandbox.check_model("--data-dir other", 0).to_string(),
    );
    // The nodes end with the cluster, so that their files no longer change.
    drop(TestCluster::start(&sandbox, 1));
    let segment = "other/segments/0123456789abcdef01234567-0/engine/manifest";
    std::fs::create_dir_all(sandbox.get_path(segment).parent().unwrap()).unwrap();
    sandbox.write_file(segment, "levels");
    let paths = [
        "cluster/cluster.toml",
        "cluster/ca.pem",
        "cluster/node-0.pem",
        "cluster/client.pem",
        "cluster/nodes.json",
        "cluster/node-1/log.redb",
        "cluster/node-1/node.log",
        "other/runs.redb",
        "other/runs.lock",
        segment,
    ];
    for (index, path) in paths.into_iter().enumerate() {
        let link = format!("link-{index}");
        std::os::unix::fs::symlink(path, sandbox.get_path(&link)).unwrap();
        for command in [
            "check model.m --report",
            "report result.json --itf-out",
            "suite suite.toml --junit",
        ] {
            for output in [path, &link] {
                let output = sandbox.run_command(&format!("{command} {output}"), 2);
                assert_contains(&output.stderr, "fleetcheck keeps");
            }
        }
        assert!(
            !std::fs::read(sandbox.get_path(path))
                .unwrap()
                .starts_with(b"<")
        );
    }
    for path in [
        "cluster/cluster.toml",
        "cluster/node-0.pem",
        "other/runs.redb",
    ] {
        std::fs::copy(sandbox.get_path(path), sandbox.get_path("backup")).unwrap();
        sandbox.run_command("report result.json --report backup", 2);
    }
    sandbox.run_command("report 1 --data-dir other --report other/run.html", 0);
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

#[test]
fn an_output_below_another_is_refused_before_the_run() {
    let sandbox = Sandbox::new(COUNTER);
    let output = sandbox.run_command("check model.m --schedule-out out --report out/run.html", 2);
    assert_eq!(output.stdout, "");
}

#[test]
fn an_output_to_a_file_descriptor_keeps_what_its_file_holds() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("ci.log", "earlier\n");
    let log = std::fs::File::options()
        .append(true)
        .open(sandbox.get_path("ci.log"));
    let mut command =
        sandbox.create_command("check model.m --const LIMIT=6 --schedule-out /dev/stdout");
    assert_eq!(
        command.stdout(log.unwrap()).status().unwrap().code(),
        Some(1)
    );
    let text = sandbox.read_file("ci.log");
    assert!(text.starts_with("earlier\nViolation"), "{text}");
    assert_contains(&text, r#""version": 1"#);
}

#[test]
fn later_output_follows_an_output_to_standard_output() {
    let sandbox = Sandbox::new(COUNTER);
    let mut log = std::fs::File::create(sandbox.get_path("ci.log")).unwrap();
    let mut command =
        sandbox.create_command("check model.m --const LIMIT=6 --schedule-out /dev/stdout");
    command.stdout(log.try_clone().unwrap()).status().unwrap();
    std::io::Write::write_all(&mut log, b"later").unwrap();
    let text = sandbox.read_file("ci.log");
    assert!(text.ends_with("}\nlater"), "{text}");
}

#[test]
fn a_failed_output_does_not_prevent_the_others() {
    let sandbox = Sandbox::new(COUNTER);
    let outputs = "--schedule-out /dev/full --itf-out trace.json --report run.html";
    sandbox.run_command(&format!("check model.m --const LIMIT=6 {outputs}"), 2);
    for name in ["trace.json", "run.html"] {
        assert_contains(&sandbox.read_file(name), "counter increments");
    }
}

#[test]
fn a_data_directory_that_cannot_be_written_is_invalid() {
    let output = Sandbox::new(COUNTER).run_command("runs --data-dir model.m", 2);
    assert_contains(&output.stderr, "cannot write model.m/runs.lock");
}

#[test]
fn later_output_follows_an_output_to_any_descriptor() {
    let sandbox = Sandbox::new(COUNTER);
    let check = "check model.m --const LIMIT=6 --data-dir data --schedule-out /dev/fd/3";
    let script = format!("{{ \"$0\" {check}; echo later >&3; }} 3> ci.log");
    let mut command = std::process::Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_fleetcheck")]);
    command.current_dir(sandbox.get_path("")).output().unwrap();
    let text = sandbox.read_file("ci.log");
    assert_contains(&text, "count stays small");
    assert!(text.starts_with('{'), "the schedule was overwritten");
}
