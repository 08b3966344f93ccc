//! Deadlines, signals and cancellations that arrive during a TLA+ evaluation.

use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use crate::local_cluster::TestCluster;
use crate::support::{ChildGuard, Output, Sandbox, assert_contains, wait_until};

const FIXTURES: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/fixtures/tla-regressions"
);
const ENDLESS_SITES: [&str; 7] = [
    "load",
    "assume",
    "init",
    "first_step",
    "deep_step",
    "invariant",
    "liveness",
];

/// Nearly all of its time is spent in the evaluation of the formula that `Site` names.
const SLOW: &str = r#"---- MODULE Slow ----
EXTENDS Integers
CONSTANT Site
VARIABLE x
Work(site, n) == Site = site => \A i, j \in 1..150 : i + j + n > 0
Init == x = 0
Next == x < 600 /\ Work("step", x) /\ x' = x + 1
Invariant == Work("invariant", x)
Constraint == Work("constraint", x')
Spec == Init /\ [][Next]_x /\ WF_x(Next)
Property == <>(Work("liveness", x) /\ x = 600)
====
"#;
const SLOW_CONFIG: &str = "SPECIFICATION Spec INVARIANT Invariant PROPERTY Property
    ACTION_CONSTRAINT Constraint CHECK_DEADLOCK FALSE CONSTANT Site = \"none\"";

#[test]
fn run_that_is_stopped_repeatedly_resumes_to_its_verdict() {
    for site in ["step", "invariant", "constraint", "liveness"] {
        let sandbox = Sandbox::new("");
        sandbox.write_file("Slow.tla", SLOW);
        sandbox.write_file("Slow.cfg", SLOW_CONFIG);
        let command = format!("check Slow.tla --threads 2 --json --const 'Site=\"{site}\"'");
        for deadline in ["150ms", "300ms", "450ms"] {
            let mut command = sandbox.create_command(&format!("{command} --deadline {deadline}"));
            let output = Output::from(command.output().unwrap());
            assert!(matches!(output.exit_code, 0 | 3), "{site}: {output:#?}");
            assert_eq!(output.parse_json()["has_unconfirmed_violation"], false);
        }
        assert_eq!(sandbox.run_command(&command, 0).parse_json()["states"], 601);
    }
}

#[test]
fn deadline_ends_an_endless_evaluation_at_every_site() {
    std::thread::scope(|scope| {
        for site in ENDLESS_SITES {
            scope.spawn(move || {
                let command = format!(
                    "check {FIXTURES}/Endless.tla --const 'Site=\"{site}\"' --deadline 2s --threads 1"
                );
                let output = Sandbox::new("").run_command(&command, 3);
                assert_contains(&output.stdout, "Incomplete: the deadline passed");
                assert!(!output.stdout.contains("counterexample"), "{output:#?}");
            });
        }
    });
}

#[test]
fn endless_step_predicate_stays_within_the_memory_limit() {
    let command = format!(
        "check {FIXTURES}/Endless.tla --const 'Site=\"liveness\"' --deadline 3s --threads 1 \
         --memory-limit 256MiB"
    );
    let output = Sandbox::new("").run_command(&command, 3);
    assert_contains(&output.stdout, "Incomplete: the deadline passed");
}

#[test]
fn signal_ends_an_endless_invariant() {
    let sandbox = Sandbox::new("");
    let command = format!("check {FIXTURES}/Endless.tla --const 'Site=\"invariant\"'");
    let mut check = ChildGuard(sandbox.create_command(&command).spawn().unwrap());
    wait_until(|| sandbox.get_path("data/segments").exists());
    // The search usually reaches the endless evaluation within this time.
    std::thread::sleep(Duration::from_secs(2));
    kill_process(Pid::from_child(&check.0), Signal::TERM).unwrap();
    wait_until(|| check.0.try_wait().unwrap().is_some());
    assert_eq!(check.0.wait().unwrap().code(), Some(3));
}

/// A worker deletes the files of a run only after all of its computations have returned.
#[test]
fn cancellation_ends_an_endless_invariant_on_a_worker() {
    let sandbox = Sandbox::new("");
    let cluster = TestCluster::start(&sandbox, 1);
    let submission = format!("submit {FIXTURES}/Endless.tla --const 'Site=\"invariant\"'");
    let run = cluster.run_command(&submission, 0)["run_id"]
        .as_u64()
        .unwrap();
    wait_until(|| {
        let status = cluster.get_status();
        (status.live.get_progress(run)).is_some_and(|progress| progress.state_count > 133_000)
    });
    let segments = cluster.get_segment_directory(cluster.workers[0]);
    let has_files = || segments.read_dir().unwrap().next().is_some();
    assert!(has_files());
    cluster.cancel_run(run);
    wait_until(|| !has_files());
}
