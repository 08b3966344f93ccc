//! Results on a cluster that distributed checkers are reported to have got wrong.

use crate::local_cluster::{TestCluster, assert_same_result, list_worker_states};
use crate::support::{
    COUNTER, OUTBOX, SMALL, SMALL_FLAT, Sandbox, assert_contains, remove_leadsto, wait_until,
};

/// No breakpoint holds the workers, so the kill can leave a checkpoint partly written.
#[test]
fn a_run_that_is_killed_while_it_writes_checkpoints_resumes_on_fewer_workers() {
    let sandbox = Sandbox::new(remove_leadsto(OUTBOX));
    let options =
        format!("{SMALL_FLAT} --const SCAN_OUTBOX=false --tuning checkpoint_interval_ms=0");
    let expected = sandbox.check_model(&options, 1);
    let mut cluster = TestCluster::start(&sandbox, 4);
    let run = cluster.submit_run(&options);
    cluster.step_run_until(6, |run| {
        run.progress.depth >= 15 && run.progress.disk_bytes > 0
    });
    (0..7).for_each(|node| cluster.kill_node(node));
    (0..6).for_each(|node| cluster.restart_node(node));
    let result = cluster.wait_for_result(run, 1);
    assert_same_result(&result, &expected);
    assert_eq!(list_worker_states(&result).len(), 3);
}

/// tlaplus/tlaplus#22, #1113, #1444 and commit 078405c22: a resumed run skipped liveness, failed to
/// load its checkpoint, depended on the worker count, or resumed from an inconsistent cut.
#[test]
fn a_run_that_is_killed_between_checkpoints_resumes_on_fewer_workers() {
    for space in ["flat", "sets"] {
        let sandbox = Sandbox::new(remove_leadsto(OUTBOX));
        let options = format!(
            "{SMALL} --const SCAN_OUTBOX=false --search levels --space {space} \
             --tuning checkpoint_interval_ms=0 --tuning ignore_speeds=true"
        );
        let expected = sandbox.check_model(&options, 1);
        let mut cluster = TestCluster::start(&sandbox, 4);
        sandbox.set_breakpoint(&format!("{space}/exploring"), 15);
        let run = cluster.submit_run(&options);
        cluster.wait_for_hits(4);
        (0..7).for_each(|node| cluster.kill_node(node));
        sandbox.set_breakpoint(&format!("{space}/rebuilding"), 0);
        (0..6).for_each(|node| cluster.restart_node(node));
        cluster.wait_for_hits(3);
        // Only one level has been repeated, so the survivors have these states from their chains.
        let levels = &expected["level_counts"].as_array().unwrap()[..14];
        let saved_count: u64 = levels.iter().map(|count| count.as_u64().unwrap()).sum();
        wait_until(|| {
            let workers = cluster.get_status().live.workers.into_iter();
            let owned_count: u128 = workers.map(|worker| worker.metrics.owned_state_count).sum();
            2 * owned_count >= u128::from(saved_count)
        });
        sandbox.remove_breakpoint();
        let result = cluster.wait_for_result(run, 1);
        assert_same_result(&result, &expected);
        assert_eq!(list_worker_states(&result).len(), 3);
    }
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
