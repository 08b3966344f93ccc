//! Workers that leave or vanish while others hold copies of their chains.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;

use rustix::process::Signal;

use crate::local_cluster::{TestCluster, assert_same_result, list_worker_states};
use crate::support::{OUTBOX, Sandbox, TINY, wait_until};

const FLAT: &str = "--skip-liveness --search levels --space flat --tuning checkpoint_interval_ms=0";
const WORKERS: [usize; 3] = [3, 4, 5];
const FAULT_LEVEL: u32 = 15;

/// Returns the size of each file of closed levels on `worker`.
fn measure_level_files(cluster: &TestCluster, worker: usize) -> BTreeMap<OsString, u64> {
    let runs = fs::read_dir(cluster.get_segment_directory(worker)).unwrap();
    let files = runs.flat_map(|run| {
        fs::read_dir(run.unwrap().path())
            .into_iter()
            .flatten()
            .flatten()
    });
    let files = files.filter(|file| file.path().extension() == Some("levels".as_ref()));
    (files.filter_map(|file| Some((file.file_name(), file.metadata().ok()?.len())))).collect()
}

/// Runs the outbox on three workers, and calls `inject_fault` once each of them has all closed levels.
/// Returns the number of workers at the end, and the least level that was replayed.
fn run_with_fault(inject_fault: impl FnOnce(&mut TestCluster, &Sandbox)) -> (usize, Option<u32>) {
    let (sandbox, options) = (Sandbox::new(OUTBOX), format!("{TINY} {FLAT}"));
    let expected = sandbox.check_model(&options, 0);
    let mut cluster = TestCluster::start(&sandbox, WORKERS.len());
    sandbox.set_breakpoint("flat/exploring", FAULT_LEVEL);
    let run = cluster.submit_run(&options);
    cluster.wait_for_hits(WORKERS.len());
    wait_until(|| {
        let sizes = WORKERS.map(|worker| measure_level_files(&cluster, worker));
        !sizes[0].is_empty() && sizes[0] == sizes[1] && sizes[1] == sizes[2]
    });
    inject_fault(&mut cluster, &sandbox);
    sandbox.remove_breakpoint();
    let result = cluster.wait_for_result(run, 0);
    assert_same_result(&result, &expected);
    let levels = cluster.get_status().live.run.unwrap().levels.into_iter();
    let replayed = levels
        .filter(|it| it.phase == "rebuilding")
        .map(|it| it.depth);
    (list_worker_states(&result).len(), replayed.min())
}

#[track_caller]
fn assert_recent(replayed_level: Option<u32>) {
    assert!(
        replayed_level.is_none_or(|level| level + 4 >= FAULT_LEVEL),
        "{replayed_level:?}"
    );
}

#[test]
fn a_terminated_worker_of_the_cluster_file_is_drained() {
    let outcome = run_with_fault(|cluster, sandbox| {
        cluster.signal_node(4, Signal::TERM);
        let log_path = cluster.get_log_path(4).with_file_name("node.log");
        cluster.wait_for_stop_request(4);
        sandbox.set_breakpoint("flat/auditing", 0);
        wait_until(|| {
            fs::read_to_string(&log_path)
                .unwrap()
                .contains("left the cluster")
        });
        assert_eq!(cluster.list_evictions(), []);
    });
    assert_eq!(outcome, (2, None));
}

#[test]
fn the_shards_of_a_killed_worker_are_restored_from_their_copies() {
    let (worker_count, replayed_level) = run_with_fault(|cluster, _| cluster.kill_node(4));
    assert_eq!(worker_count, 2);
    assert_recent(replayed_level);
}

#[test]
fn one_worker_that_returns_with_its_disk_restores_all_shards() {
    let (_, replayed_level) = run_with_fault(|cluster, _| {
        (WORKERS.iter()).for_each(|&worker| cluster.signal_node(worker, Signal::STOP));
        WORKERS.iter().for_each(|&worker| cluster.kill_node(worker));
        cluster.restart_node(5);
    });
    assert_recent(replayed_level);
}
