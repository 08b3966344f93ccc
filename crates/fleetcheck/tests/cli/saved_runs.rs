//! The local log, `report`, `diff` and resumption.

use std::path::Path;
use std::process::Stdio;

use fleetcheck_cluster::launcher::LaunchedNode;
use serde_json::json;

use crate::support::{COUNTER, OUTBOX, Output, Sandbox, assert_contains, wait_until};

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
    interrupt_and_resume("--threads 2");
}

#[test]
fn interrupted_local_cluster_resumes_on_the_same_nodes() {
    let [interrupted, resumed] =
        interrupt_and_resume("--local-cluster 2 --threads 1").map(|nodes| {
            let nodes: Vec<LaunchedNode> = serde_json::from_str(&nodes.unwrap()).unwrap();
            nodes
                .into_iter()
                .map(|node| node.address)
                .collect::<Vec<_>>()
        });
    assert_eq!(interrupted, resumed);
}

/// Returns the content of `nodes.json`, if any, after each of the two commands.
fn interrupt_and_resume(target: &str) -> [Option<String>; 2] {
    let sandbox = Sandbox::new(OUTBOX);
    let read_nodes = || std::fs::read_to_string(sandbox.get_path("data/nodes.json")).ok();
    // Smaller bounds end before the signal arrives.
    let options = &format!("--symmetry off --skip-liveness {target}");
    let mut command = sandbox.create_command(&format!("check model.m --json {options}"));
    let mut child = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let segments = sandbox.get_path("data/segments");
    wait_until(|| count_entries(&segments) > 0 || child.try_wait().unwrap().is_some());
    let process_id = rustix::process::Pid::from_child(&child);
    rustix::process::kill_process(process_id, rustix::process::Signal::INT).unwrap();
    let output = Output::from(child.wait_with_output().unwrap());
    assert_eq!(output.exit_code, 3, "{output:?}");
    assert_eq!(output.parse_json()["verdict"], "incomplete");
    assert_contains(&output.stderr, "resume");
    assert_eq!(count_entries(&segments), 1);
    let interrupted_nodes = read_nodes();

    assert_eq!(sandbox.check_model(options, 0)["states"], 3_629_693_235_u64);
    assert_eq!(count_entries(&segments), 0);
    [interrupted_nodes, read_nodes()]
}
