//! The local log, `report`, `diff` and resumption.

use std::path::Path;
use std::process::Stdio;

use fleetcheck_cluster::launcher::LaunchedNode;
use serde_json::json;

use crate::support::{COUNTER, OUTBOX, Output, SMALL, Sandbox, assert_contains};

const EVERY_LEVEL: &str = "--tuning checkpoint_interval_ms=0";

fn count_entries(directory: &Path) -> usize {
    std::fs::read_dir(directory).map_or(0, Iterator::count)
}

#[test]
fn report_returns_the_saved_result() {
    let sandbox = Sandbox::new(COUNTER);
    let result = sandbox.check_model("--const LIMIT=6 --schedule-out first.json", 1);
    let run_id = &result["run_id"];
    let runs = sandbox.run_command("runs --json", 0).parse_json();
    assert_eq!(&runs[0]["id"], run_id);
    let output = sandbox.run_command(
        &format!("report {run_id} --json --schedule-out second.json"),
        0,
    );
    assert_eq!(output.parse_json(), result);
    assert_eq!(
        sandbox.read_file("first.json"),
        sandbox.read_file("second.json")
    );
    assert_eq!(count_entries(&sandbox.get_path("data/segments")), 0);
}

#[test]
fn damaged_log_is_refused_before_the_search_and_is_kept() {
    let sandbox = Sandbox::new(COUNTER);
    sandbox.check_model("", 0);
    let damaged = "x".repeat(8192);
    sandbox.write_file("data/runs.redb", &damaged);
    assert_contains(&sandbox.run_command("check model.m", 2).stderr, "runs.redb");
    assert_eq!(count_entries(&sandbox.get_path("data/segments")), 0);
    assert_eq!(sandbox.read_file("data/runs.redb"), damaged);
}

#[test]
fn concurrent_checks_share_a_data_directory() {
    let sandbox = Sandbox::new(COUNTER);
    let mut run_ids: Vec<String> = std::thread::scope(|scope| {
        let threads = [(); 6].map(|()| scope.spawn(|| sandbox.check_model("", 0)));
        threads
            .map(|thread| thread.join().unwrap()["run_id"].to_string())
            .into()
    });
    run_ids.sort();
    run_ids.dedup();
    assert_eq!(run_ids.len(), 6);
}

#[test]
fn diff_lists_changed_rules_and_lost_witnesses() {
    let model = format!("{COUNTER} cover \"reaches three\" count = 3;");
    let sandbox = Sandbox::new(&model);
    sandbox.check_model("", 0);
    let edited = model
        .replace("count < LIMIT", "count < 2")
        .replace("count <= 5", "count   <= /* layout only */ 5")
        + "rule \"clock rewinds\" count = 2 ==> begin count := 0; end;";
    sandbox.write_file("model.m", edited);
    sandbox.write_file("new.json", sandbox.check_model("", 1).to_string());

    let comparison = sandbox
        .run_command("diff 1 new.json --json", 0)
        .parse_json();
    assert_eq!(
        comparison["changed"],
        json!(["rule \"counter increments\""])
    );
    assert_eq!(comparison["added"], json!(["rule \"clock rewinds\""]));
    assert_eq!(comparison["states"], json!({"old": 4, "new": 3}));
    assert_eq!(comparison["rules_no_longer_fired"], json!(["clock resets"]));
    assert_eq!(comparison["witnesses_lost"], json!(["reaches three"]));
    assert_contains(
        &sandbox.run_command("diff 1 2", 0).stdout,
        "4 -> 3 (-25.0%)",
    );
}

#[test]
fn interrupted_run_is_incomplete_and_resumes() {
    let murphi = format!("model.m {SMALL}");
    let tla = concat!(env!("CARGO_MANIFEST_DIR"), "/../../models/Outbox.tla");
    for model in [&murphi, tla] {
        for space in ["flat", "sets"] {
            let arguments = format!("{model} --threads 2 --search levels --space {space}");
            interrupt_and_resume(&arguments, (space, 10), 1);
        }
    }
    interrupt_and_resume("model.m --symmetry off --threads 2", ("sets", 5), 1);
}

#[test]
fn interrupted_local_cluster_resumes_on_the_same_nodes() {
    // Workers save no checkpoint when they are interrupted, so only periodic ones can be resumed.
    let width = "--full-width --keep-slow-workers";
    let levels = format!("{SMALL} {EVERY_LEVEL} --search levels {width} --space");
    for (options, step, member_count) in [
        (format!("{levels} flat"), ("flat", 10), 2),
        (format!("{levels} sets"), ("sets", 10), 2),
        (format!("--symmetry off {EVERY_LEVEL}"), ("sets", 5), 1),
        ("--symmetry off".into(), ("sets", 5), 1),
    ] {
        let arguments = format!("model.m --local-cluster 2 --threads 1 {options}");
        let [interrupted, resumed] =
            interrupt_and_resume(&arguments, step, member_count).map(|nodes| {
                let nodes: Vec<LaunchedNode> = serde_json::from_str(&nodes.unwrap()).unwrap();
                Vec::from_iter(nodes.into_iter().map(|node| node.address))
            });
        assert_eq!(interrupted, resumed);
    }
}

/// Interrupts a check from `level` of `space` on, and requires that the next one begins near that level.
/// Returns the content of `nodes.json`, if any, during each of the two commands.
fn interrupt_and_resume(
    arguments: &str,
    (space, level): (&str, u32),
    member_count: usize,
) -> [Option<String>; 2] {
    let command = format!("check {arguments} --json --skip-liveness");
    let expected = Sandbox::new(OUTBOX).run_command(&command, 0).parse_json();
    let sandbox = Sandbox::new(OUTBOX);
    if !arguments.contains("--search levels") {
        // In closure order the number of rounds depends on the plan, which the planner selects by timing.
        sandbox.write_file("plan.json", include_str!("../fixtures/outbox-plan.json"));
    }
    let segments = sandbox.get_path("data/segments");
    let read_nodes = || {
        let run_directory = segments.read_dir().unwrap().next().unwrap().unwrap().path();
        std::fs::read_to_string(run_directory.join("nodes.json")).ok()
    };
    // Returns the process, and the level at which its members wait.
    let start_check = |step: &str, min_level: u32| {
        sandbox.set_breakpoint(step, min_level);
        let mut command = sandbox.create_command(&command);
        let mut child = (command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn())
        .unwrap();
        let hits = sandbox.wait_for_hits(member_count, || child.try_wait().unwrap().is_some());
        (child, hits.into_values().min().unwrap())
    };

    let (child, interrupted_level) = start_check(&format!("{space}/exploring"), level);
    let process_id = rustix::process::Pid::from_child(&child);
    rustix::process::kill_process(process_id, rustix::process::Signal::INT).unwrap();
    let output = Output::from(child.wait_with_output().unwrap());
    assert_eq!(output.exit_code, 3, "{output:?}");
    assert_eq!(output.parse_json()["verdict"], "incomplete");
    assert_contains(&output.stderr, "resume");
    assert_eq!(count_entries(&segments), 1);
    let interrupted_nodes = read_nodes();

    let child = if arguments.contains("--local-cluster") && !arguments.contains(EVERY_LEVEL) {
        start_check("inventory", 0).0
    } else {
        // Nothing is repeated if the last piece was committed.
        let (child, resumed_level) =
            start_check(&format!("{space}/rebuilding|{space}/exploring"), 0);
        assert!(
            resumed_level + 2 >= interrupted_level,
            "{command}: resumed at {resumed_level}"
        );
        child
    };
    // The workers resume the run by themselves, possibly before the launcher has seen all nodes.
    crate::support::wait_until(|| interrupted_nodes.is_none() || read_nodes().is_some());
    let resumed_nodes = read_nodes();
    sandbox.remove_breakpoint();
    let output = Output::from(child.wait_with_output().unwrap());
    assert_eq!(output.exit_code, 0, "{output:?}");
    for field in ["states", "level_counts", "state_digest"] {
        assert_eq!(output.parse_json()[field], expected[field], "{field}");
    }
    assert_eq!(count_entries(&segments), 0);
    [interrupted_nodes, resumed_nodes]
}
