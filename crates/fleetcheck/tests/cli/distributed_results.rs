//! Results on a cluster that distributed checkers are reported to have got wrong.

use fleetcheck_cluster::log::Submission;
use fleetcheck_job::RunSpec;
use rustix::process::Signal;

use crate::local_cluster::{CLUSTER, TestCluster, assert_same_result, list_worker_states};
use crate::support::{COUNTER, OUTBOX, SMALL_FLAT, Sandbox, assert_contains, remove_leadsto};

/// tlaplus/tlaplus commit ed3aed8f3 and #971: lost shards and several workers hid violations.
#[test]
fn killing_workers_during_the_liveness_phase_keeps_the_schedule() {
    let sandbox = Sandbox::new(remove_leadsto(OUTBOX));
    let options = format!("{SMALL_FLAT} --const SCAN_OUTBOX=false");
    let expected = sandbox.check_model(&format!("{options} --schedule-out expected.json"), 1);
    let cluster = TestCluster::start(&sandbox, 16);
    let run = cluster.submit_run(&options);
    cluster.step_run_until(cluster.workers[15], |run| run.progress.phase == "liveness");
    for index in [0, 3, 7, 11, 15] {
        cluster.signal_node(cluster.workers[index], Signal::KILL);
    }
    let result = cluster.wait_for_result(run, 1);
    assert_same_result(&result, &expected);
    assert_eq!(list_worker_states(&result).len(), 11);
    sandbox.run_command(
        &format!("wait {run} {CLUSTER} --schedule-out actual.json"),
        1,
    );
    assert_eq!(
        sandbox.read_file("actual.json"),
        sandbox.read_file("expected.json")
    );
}

/// tlaplus/tlaplus#22, #1113, #1444 and commit 078405c22: a resumed run skipped liveness, failed to
/// load its checkpoint, depended on the worker count, or resumed from an inconsistent cut.
#[test]
fn a_run_that_is_killed_while_it_writes_checkpoints_resumes_on_fewer_workers() {
    let sandbox = Sandbox::new(remove_leadsto(OUTBOX));
    let expected = sandbox.check_model(&format!("{SMALL_FLAT} --const SCAN_OUTBOX=false"), 1);
    let mut spec = RunSpec::new("model.m", remove_leadsto(OUTBOX));
    let constants = [("UPDATE_COUNT", "1"), ("SCAN_OUTBOX", "false")];
    (spec.constants).extend(constants.map(|(name, value)| (name.into(), value.into())));
    spec.options.symmetry = Some(false);
    spec.options.full_width = true;
    spec.options.search = Some(fleetcheck_engine::SearchOrder::Levels);
    spec.options.tuning.space = Some(fleetcheck_engine::Space::Flat);
    spec.options.tuning.checkpoint_interval_ms = Some(0);
    let mut cluster = TestCluster::start(&sandbox, 4);
    let submission = Submission::new(spec);
    let run = cluster.create_client().submit_run(&submission).unwrap().id;
    cluster.step_run_until(6, |run| {
        run.progress.depth >= 15 && run.progress.disk_bytes > 0
    });
    (0..7).for_each(|node| cluster.kill_node(node));
    (0..6).for_each(|node| cluster.restart_node(node));
    let result = cluster.wait_for_result(run, 1);
    assert_same_result(&result, &expected);
    assert_eq!(list_worker_states(&result).len(), 3);
}

/// tlaplus/tlaplus#752, #50 and #1516: the distributed mode omitted the deadlock message,
/// mishandled coverage, and had other exit codes.
#[test]
fn deadlocks_covers_and_exit_codes_equal_those_of_one_machine() {
    let sandbox = Sandbox::new("");
    for (model, exit_code, summary) in [
        (
            COUNTER.replace("count := 0; end;\ninvariant", "end;\ninvariant"),
            1,
            "deadlock",
        ),
        (
            format!("{COUNTER} cover \"wraps\" count = LIMIT;"),
            0,
            "wraps",
        ),
        (
            format!("{COUNTER} cover \"overflows\" count > LIMIT;"),
            1,
            "overflows",
        ),
    ] {
        sandbox.write_file("model.m", model);
        let cluster = "--local-cluster 3 --full-width";
        let [expected, result] =
            ["", cluster].map(|options| sandbox.check_model(options, exit_code));
        for field in [
            "violation",
            "states",
            "rule_coverage",
            "covers_hit",
            "covers_never_hit",
        ] {
            assert_eq!(result.get(field), Some(&expected[field]), "{field}");
        }
        let output = sandbox.run_command(&format!("check model.m {cluster}"), exit_code);
        assert_contains(&output.stdout.to_lowercase(), summary);
    }
}
