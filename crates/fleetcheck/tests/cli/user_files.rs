//! Commands read the files that the user means, and change none but the outputs that they name.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use crate::support::{COUNTER, OUTBOX, Output, SMALL, Sandbox, assert_contains};

const MODULE: &str = "---- MODULE Main ----
EXTENDS Base
VARIABLE x
Init == x = 0
Next == x' = (x + 1) % 4
Bounded == x < 3
====
";

fn create_tla_sandbox() -> Sandbox {
    let sandbox = Sandbox::new("");
    sandbox.write_file("Main.tla", MODULE);
    sandbox.write_file("Base.tla", "---- MODULE Base ----\nEXTENDS Naturals\n====");
    sandbox
}

#[test]
fn only_directories_of_runs_are_removed_to_free_disk_space() {
    let sandbox = Sandbox::new(COUNTER);
    let disk = rustix::fs::statvfs(sandbox.get_path("")).unwrap();
    let run_name = "0123456789abcdef01234567-0";
    let paths = ["recordings", &format!("{run_name}.copy"), run_name].map(|name| {
        let directory = sandbox.get_path(&format!("data/segments/{name}"));
        fs::create_dir_all(&directory).unwrap();
        let sparse_file = File::create(directory.join("large")).unwrap();
        sparse_file.set_len(disk.f_blocks * disk.f_frsize).unwrap();
        directory
    });
    sandbox.check_model("", 0);
    assert_eq!(paths.map(|path| path.exists()), [true, true, false]);
}

#[test]
fn only_stored_plans_are_removed_from_the_plan_directory() {
    let sandbox = Sandbox::new(OUTBOX);
    fs::create_dir_all(sandbox.get_path("data/plans")).unwrap();
    for index in 0..70 {
        sandbox.write_file(&format!("data/plans/release-{index}.plan"), "text");
    }
    sandbox.check_model(&format!("{SMALL} --space sets --skip-liveness"), 0);
    let entries = sandbox.get_path("data/plans").read_dir().unwrap();
    assert_eq!(entries.count(), 71);
}

#[test]
fn local_cluster_keeps_the_nodes_file_of_the_data_directory() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("nodes.json", "[]");
    sandbox.check_model("--local-cluster 1 --data-dir .", 0);
    assert_eq!(sandbox.read_file("nodes.json"), "[]");
}

#[test]
fn output_cannot_replace_a_source_of_a_saved_run() {
    let sandbox = create_tla_sandbox();
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next");
    let result = sandbox.run_command("check Main.tla --json", 0).stdout;
    sandbox.write_file("result.json", result);
    for command in ["report 1", "wait 1", "report result.json"] {
        for name in ["Main.cfg", "Base.tla", "missing/../Base.tla"] {
            let output = sandbox.run_command(&format!("{command} --report {name}"), 2);
            assert_contains(&output.stderr, "an input");
        }
    }
}

#[test]
fn output_cannot_replace_a_source_of_a_run_from_another_directory() {
    let sandbox = create_tla_sandbox();
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next");
    sandbox.write_file("model.m", COUNTER);
    sandbox.run_command("check Main.tla", 0);
    sandbox.run_command("check model.m", 0);
    sandbox.write_file("Main.cfg", "INIT Init NEXT Next INVARIANT Bounded");
    let directory = sandbox.get_path("reports");
    fs::create_dir(&directory).unwrap();
    symlink("../Main.cfg", directory.join("symbolic")).unwrap();
    fs::hard_link(sandbox.get_path("model.m"), directory.join("hard")).unwrap();
    for name in ["report", "wait"] {
        for (run_id, path, expected_exit_code) in [
            (1, "../Main.tla", 2),
            (1, "../Main.cfg", 2),
            (1, "../Base.tla", 2),
            (1, "symbolic", 2),
            (2, "../model.m", 2),
            (2, "hard", 2),
            (1, "missing-1/../../Base.tla", 2),
            (2, "missing-2/../../model.m", 2),
            (2, "run.html", 0),
        ] {
            let arguments = format!("{name} {run_id} --data-dir ../data --report {path}");
            let output = sandbox
                .create_command(&arguments)
                .current_dir(&directory)
                .output();
            let output = Output::from(output.unwrap());
            assert_eq!(output.exit_code, expected_exit_code, "{arguments}");
            assert_eq!(output.stderr.contains("an input"), expected_exit_code == 2);
        }
    }
}

#[test]
fn output_cannot_replace_a_model_whose_path_is_not_utf8() {
    let sandbox = Sandbox::new("");
    let directory = sandbox.get_path("").join(OsStr::from_bytes(b"entw\xfcrfe"));
    let path = directory.join(OsStr::from_bytes(b"z\xe4hler.m"));
    fs::create_dir(directory).unwrap();
    fs::write(&path, COUNTER).unwrap();
    let mut command = sandbox.create_command("check --report");
    let output = Output::from(command.args([&path, &path]).output().unwrap());
    assert_contains(&output.stderr, "an input");
    assert_eq!(fs::read_to_string(path).unwrap(), COUNTER);
}

#[test]
fn hard_linked_outputs_are_refused() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("first", "");
    fs::hard_link(sandbox.get_path("first"), sandbox.get_path("second")).unwrap();
    let output = sandbox.run_command("check model.m --report first --itf-out second", 2);
    assert_contains(&output.stderr, "same file");
}

#[test]
fn failed_write_keeps_the_previous_content_and_leaves_no_file() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.write_file("result.json", sandbox.check_model("", 0).to_string());
    fs::create_dir(sandbox.get_path("out")).unwrap();
    sandbox.write_file("out/report.html", "previous");
    for arguments in ["report result.json --report out/report.html", "init out"] {
        let script = format!("trap '' XFSZ; ulimit -f 1; exec \"$0\" {arguments}");
        let mut command = Command::new("sh");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_fleetcheck")]);
        let output = Output::from(command.current_dir(sandbox.get_path("")).output().unwrap());
        assert_contains(&output.stderr, "cannot write out/");
        assert_eq!(sandbox.read_file("out/report.html"), "previous");
        assert_eq!(sandbox.get_path("out").read_dir().unwrap().count(), 1);
    }
    sandbox.run_command("init out", 0);
}

#[test]
fn output_keeps_its_symbolic_link_and_permissions() {
    let sandbox = Sandbox::new(COUNTER);
    let target = sandbox.get_path("target.html");
    symlink("target.html", sandbox.get_path("link.html")).unwrap();
    sandbox.check_model("--report link.html", 0);
    sandbox.write_file("target.html", "previous");
    fs::set_permissions(&target, Permissions::from_mode(0o640)).unwrap();
    sandbox.check_model("--report link.html", 0);
    assert_contains(&sandbox.read_file("target.html"), "<html");
    assert_eq!(
        target.metadata().unwrap().permissions().mode() & 0o777,
        0o640
    );
    let output = sandbox.run_command("report 1 --report /dev/stdout", 0);
    assert_contains(&output.stdout, "<html");
}

#[test]
fn init_overwrites_nothing_behind_a_missing_directory() {
    let sandbox = Sandbox::new("");
    sandbox.write_file("outbox.m", COUNTER);
    sandbox.run_command("init missing/..", 2);
    assert_eq!(sandbox.read_file("outbox.m"), COUNTER);
}

#[test]
fn config_section_is_selected_by_the_name_of_its_file() {
    let sandbox = create_tla_sandbox();
    for (name, expected_exit_code) in [("Main", 1), ("Full", 2)] {
        let sections = format!(
            "---- CONFIG Smoke ----\nINIT Init NEXT Next\n====\n\
             ---- CONFIG {name} ----\nINIT Init NEXT Next INVARIANT Bounded\n====\n"
        );
        sandbox.write_file("Main.tla", format!("{MODULE}{sections}"));
        sandbox.run_command("check Main.tla", expected_exit_code);
        sandbox.run_command("check Main.tla --config Main.tla", expected_exit_code);
    }
}

#[test]
fn json_escapes_the_c1_controls_of_a_model() {
    let sandbox = Sandbox::new(COUNTER.replace("clock resets", "clock\u{9b}2J"));
    let output = sandbox.run_command("check model.m --json", 0);
    assert!(!output.stdout.contains('\u{9b}'));
    assert_eq!(
        output.parse_json()["rule_coverage"][1]["name"],
        "clock\u{9b}2J"
    );
}
