//! What random walks have found when a run stops.

use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use fleetcheck_cluster::log::RunPhase;
use rustix::process::{Pid, Signal, kill_process};

use crate::local_cluster::TestCluster;
use crate::support::{COUNTER, Output, Sandbox, read_after_marker, wait_until};

/// Its only schedule has 2,000 slow steps, so shrinking takes a thousand times as long as a walk.
const UNSHRINKABLE: &str = r#"
var epoch: 0 .. 10000; checksum: 0 .. 1000;
function sum_rows(): 0 .. 1000;
var total: 0 .. 1000;
begin
  total := 0;
  for row: 1 .. 2000 do total := (total * 31 + row + epoch) % 997; end;
  return total;
end;
startstate begin epoch := 0; checksum := 0; end;
rule "renew" sum_rows() < 997 ==> begin
  epoch := epoch + 1;
  checksum := (checksum * 31 + epoch * epoch) % 997;
end;
invariant "epoch does not wrap" epoch < 2000;
"#;

impl Sandbox {
    /// Starts the binary with pipes for stdout and stderr.
    pub fn spawn_piped(&self, arguments: &str) -> Child {
        let mut command = self.create_command(arguments);
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command.spawn().unwrap()
    }
}

/// Sends SIGTERM to `child`, and waits for it.
pub fn terminate_child(child: Child) -> Output {
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    Output::from(child.wait_with_output().unwrap())
}

#[test]
fn stop_during_shrinking_keeps_the_violation() {
    for target in ["", "--local-cluster 1"] {
        let sandbox = Sandbox::new(UNSHRINKABLE);
        let mut child = sandbox.spawn_piped(&format!("simulate model.m --walks 1 --json {target}"));
        read_after_marker(child.stderr.take().unwrap(), "found a violation");
        let output = terminate_child(child);
        assert_eq!(output.exit_code, 1, "{output:?}");
        let result = output.parse_json();
        assert_eq!(result["violation"]["length"], 2000);
        assert_eq!(result["saved"], true);
    }
}

#[test]
fn violation_in_the_start_state_is_not_shrunk_further() {
    let sandbox = Sandbox::new(
        r#"var versions: array [0 .. 3] of 0 .. 3; is_delivered: boolean;
        startstate begin clear versions; is_delivered := false; end;
        ruleset p: 0 .. 3; d: 0 .. 3; v: 0 .. 3 do rule begin versions[d] := v; end; end;
        liveness is_delivered;"#,
    );
    let output = sandbox.run_command("simulate model.m --walks 1 --deadline 60s --json", 1);
    let result = output.parse_json();
    assert_eq!(result["violation"]["length"], 0);
    assert!(result["elapsed_seconds"].as_f64().unwrap() < 50.0);
}

#[test]
fn liveness_lookahead_hits_no_cover() {
    let sandbox = Sandbox::new(
        r#"var count: 0 .. 9;
        startstate begin count := 0; end;
        rule begin cover "late" count = 7; count := (count + 1) % 10; end;
        liveness count = 9;"#,
    );
    let output = sandbox.run_command("simulate model.m --walks 1 --max-depth 3 --json", 3);
    assert_eq!(output.parse_json()["covers_never_hit"][0], "late");
}

#[test]
fn suite_keeps_what_a_time_slice_found() {
    let sandbox = Sandbox::new(
        r#"const HAS_DEFECT: false;
        var a, b: 0 .. 1000002; depth: 0 .. 49;
        startstate begin a := 1; b := 2; depth := 0; end;
        ruleset k: 1 .. 8 do rule begin
          a := (a * 31 + b + k) % 1000003; b := (b * 17 + a) % 1000003; depth := (depth + 1) % 50;
        end; end;
        invariant !HAS_DEFECT | depth < 40;"#,
    );
    let entries = ["false", "false", "true"]
        .iter()
        .zip(0..)
        .map(|(has_defect, index)| {
            format!(
                "[[run]]\nname = '{index}'\nmodel = 'model.m'\nverdict = 'verified'\n\
             constants = {{ HAS_DEFECT = {has_defect} }}\n"
            )
        });
    sandbox.write_file(
        "suite.toml",
        format!("version = 1\n{}", String::from_iter(entries)),
    );
    sandbox.set_breakpoint("exploring", 3);
    let directory = sandbox.get_path("time-slices");
    std::fs::create_dir(&directory).unwrap();
    let mut child = sandbox.spawn_piped(
        "suite suite.toml --threads 3 --space flat --full-width --memory-limit 2GiB --json",
    );
    sandbox.wait_for_hits(1, || child.try_wait().unwrap().is_some());
    wait_until(|| {
        let entries = directory.read_dir().unwrap().flatten();
        let texts = entries.map(|entry| std::fs::read_to_string(entry.path()).unwrap());
        let texts = Vec::from_iter(texts.filter(|it| !it.is_empty() && !it.starts_with('0')));
        texts.len() == 3 && texts.iter().any(|it| it.ends_with("true"))
    });
    // The next hit is that of the first run, which continues after all time slices have ended.
    std::fs::remove_file(sandbox.get_path(&format!("hit-{}", child.id()))).unwrap();
    std::fs::rename(directory, sandbox.get_path("ended-time-slices")).unwrap();
    sandbox.wait_for_hits(1, || child.try_wait().unwrap().is_some());
    let runs = terminate_child(child).parse_json()["runs"].take();
    assert!(runs[1]["result"]["states"].as_u64().unwrap() > 0);
    assert_eq!(runs[2]["status"], "failed");
    assert_eq!(runs[2]["result"]["saved"], true);
}

#[test]
fn the_walk_of_a_stopped_search_does_not_fail_an_expected_length() {
    for (length, expected_status) in [(199, "incomplete"), (200, "incomplete"), (9999, "failed")] {
        let sandbox = Sandbox::new(crate::simulation::DEEP_COUNTER);
        let entry =
            format!("name = 'deep'\nmodel = 'model.m'\nverdict = 'violation'\nlength = {length}");
        sandbox.write_file("suite.toml", format!("version = 1\n[[run]]\n{entry}"));
        sandbox.set_breakpoint("exploring", 3);
        let mut child = sandbox
            .spawn_piped("suite suite.toml --threads 1 --space flat --memory-limit 1GiB --json");
        read_after_marker(child.stderr.take().unwrap(), "A random walk found");
        assert_eq!(
            terminate_child(child).parse_json()["status"],
            expected_status
        );
    }
}

/// Runs `simulate` with `arguments` on a cluster, and cancels it once `is_ready` holds. Asserts that the
/// leader does not wait for the 10 s that it gives the workers after a failover.
fn cancel_simulation(
    sandbox: &Sandbox,
    arguments: &str,
    is_ready: impl Fn(&TestCluster) -> bool,
) -> serde_json::Value {
    let cluster = TestCluster::start(sandbox, 1);
    let (result, duration) = std::thread::scope(|scope| {
        let simulation = scope.spawn(|| cluster.run_command(&format!("simulate {arguments}"), 3));
        wait_until(|| is_ready(&cluster));
        let start_time = Instant::now();
        cluster.cancel_run(1);
        let duration = start_time.elapsed();
        (simulation.join().unwrap(), duration)
    });
    assert!(duration < Duration::from_secs(10), "{duration:?}");
    result
}

#[test]
fn a_simulation_without_steps_is_cancelled_quickly() {
    let result = cancel_simulation(&Sandbox::new(COUNTER), "model.m --max-depth 0", |cluster| {
        let live = cluster.get_status().live;
        let walks = live.get_progress(1).and_then(|it| it.walks.as_ref());
        walks.is_some_and(|walks| walks.walk_count > 0)
    });
    assert_eq!(result["simulation"]["steps"], 0);
    assert_eq!(result["saved"], true);
}

#[test]
fn a_simulation_is_cancelled_quickly_within_its_first_walk() {
    let sandbox = Sandbox::new("");
    let body = r"VARIABLE x
Init == x = 0
Next == (\A i, j, k \in 1..10000 : i + j + k + x > 0) /\ x' = 1 - x";
    sandbox.write_module("Slow", body);
    sandbox.write_file("Slow.cfg", "INIT Init NEXT Next");
    cancel_simulation(&sandbox, "Slow.tla", |cluster| {
        (cluster.get_status().queue.iter()).any(|run| run.phase == RunPhase::Running)
    });
}
