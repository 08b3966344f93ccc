//! The engine's batches, reports, checkpoints and tuning, in a search of two members.

use std::fs;
use std::path::PathBuf;
use std::sync::{LazyLock, Mutex};

use fleetcheck_engine::{EngineError, Outbox, Participant, Problem, Summary, Tuning};
use fleetcheck_testkit::members::models::{HOLDING_LIVENESS, create_counters};
use fleetcheck_testkit::members::{Cluster, assert_same_result, search_alone};

use crate::{Target, describe_acceptance};

const SAVED_LEVEL_COUNT: usize = 6;

/// A replaced batch stops the search or changes nothing. An input is a byte that selects the
/// compression and the round, and the batch.
pub const BATCH: Target = Target {
    name: "batch",
    generate_input: generate_batch,
    check_input: check_batch,
};

/// A report is merged or refused. Reports have no checksum, because TLS protects them.
pub const REPORT: Target = Target {
    name: "report",
    generate_input: generate_report,
    check_input: check_report,
};

/// A replaced manifest or file of a chain changes nothing. An input is a byte that selects the file, and
/// its contents.
pub const CHECKPOINT: Target = Target {
    name: "checkpoint",
    generate_input: |seed| {
        let (_cluster, path) = save_checkpoint(seed as u8);
        [vec![seed as u8], fs::read(path).unwrap()].concat()
    },
    check_input: check_checkpoint,
};

/// No tuning that a client can send changes the states that are found.
pub const TUNING: Target = Target {
    name: "tuning",
    generate_input: |seed| {
        let tuning = Tuning {
            rebalance_threshold: Some(seed),
            widening_threshold: Some(seed % 3),
            ..Tuning::default()
        };
        postcard::to_stdvec(&tuning).unwrap()
    },
    check_input: |input| describe_acceptance(postcard::from_bytes(input).map(check_tuning).is_ok()),
};

/// The same search with and without compression.
static PROBLEMS: LazyLock<[Problem; 2]> = LazyLock::new(|| {
    [false, true].map(|uncompressed_batches| {
        let tuning = Tuning {
            uncompressed_batches,
            stealing: Some(false),
            ignore_speeds: true,
            checkpoint_interval_ms: Some(u64::MAX),
            ..Tuning::default()
        };
        create_counters(HOLDING_LIVENESS, tuning)
    })
});
static EXPECTED: LazyLock<Summary> = LazyLock::new(|| search_alone(&PROBLEMS[0]));
/// The rounds of the search before its last one.
static ROUND_COUNT: LazyLock<usize> = LazyLock::new(|| {
    let mut cluster = Cluster::new(&PROBLEMS[0], 2);
    cluster.expect_result(&EXPECTED);
    cluster.phases.len() - 1
});

/// Returns a search after the rounds that `selector` selects.
fn start_search(selector: u8) -> Cluster {
    let mut cluster = Cluster::new(&PROBLEMS[usize::from(selector % 2)], 2);
    cluster.run_until(|cluster| cluster.phases.len() == usize::from(selector / 2) % *ROUND_COUNT);
    cluster
}

/// Passes the first batch to `edit_batch`.
struct EditingOutbox<'a, F> {
    cluster: &'a Cluster,
    edit_batch: Mutex<Option<F>>,
}

impl<F: FnOnce(&mut Vec<u8>) + Send> Outbox for EditingOutbox<'_, F> {
    fn send_batch(&self, member: usize, mut batch: Vec<u8>) -> Result<(), EngineError> {
        if let Some(edit_batch) = self.edit_batch.lock().unwrap().take() {
            edit_batch(&mut batch);
        }
        self.cluster.send_batch(member, batch)
    }
}

fn compute_edited_round(
    cluster: &Cluster,
    edit: impl FnOnce(&mut Vec<u8>) + Send,
) -> Result<Vec<u8>, EngineError> {
    let edit_batch = Mutex::new(Some(edit));
    let outbox = EditingOutbox {
        cluster,
        edit_batch,
    };
    cluster.compute_round_through(&outbox)
}

fn generate_batch(seed: u64) -> Vec<u8> {
    let mut input = vec![seed as u8];
    compute_edited_round(&start_search(seed as u8), |batch| input.extend(&*batch)).unwrap();
    input
}

fn check_batch(input: &[u8]) -> String {
    let (&selector, replacement) = input.split_first().unwrap_or((&0, &[]));
    let mut cluster = start_search(selector);
    let mut is_changed = false;
    let report = compute_edited_round(&cluster, |batch| {
        is_changed = batch != replacement;
        *batch = replacement.to_vec();
    });
    let result = report.and_then(|report| {
        assert_eq!(cluster.close_round(&report).unwrap(), None);
        cluster.finish_search()
    });
    match &result {
        Ok(summary) => assert_same_result(summary, &EXPECTED),
        Err(error) => assert!(
            is_changed && matches!(error, EngineError::Internal(_)),
            "{error}"
        ),
    }
    describe_acceptance(result.is_ok())
}

fn generate_report(seed: u64) -> Vec<u8> {
    let mut cluster = start_search(seed as u8);
    // The first report of an epoch holds a ledger and a shard list.
    if seed % 8 == 7 {
        cluster.begin_epoch();
    }
    cluster.compute_round().unwrap()
}

fn check_report(input: &[u8]) -> String {
    static CLUSTER: LazyLock<Cluster> = LazyLock::new(|| start_search(0));
    let result = CLUSTER.members[0].engine.merge_reports(&[input.to_vec()]);
    describe_acceptance(result.is_ok())
}

/// Returns a search with a checkpoint, and the file of it that `selector` selects.
fn save_checkpoint(selector: u8) -> (Cluster, PathBuf) {
    let mut cluster = start_search(0);
    cluster.run_levels(SAVED_LEVEL_COUNT);
    (cluster.members.iter()).for_each(|member| member.engine.save_checkpoint());
    let mut paths = cluster.list_files(0, "");
    paths.sort();
    (
        cluster,
        paths.swap_remove(usize::from(selector) % paths.len()),
    )
}

fn check_checkpoint(input: &[u8]) -> String {
    let (&selector, contents) = input.split_first().unwrap_or((&0, &[]));
    let (mut cluster, path) = save_checkpoint(selector);
    fs::write(path, contents).unwrap();
    cluster.restart_members();
    cluster.expect_result(&EXPECTED);
    // An intact checkpoint repeats only its last level.
    describe_acceptance(cluster.count_rounds("rebuilding") == 1)
}

fn check_tuning(tuning: Tuning) {
    let problem = Problem {
        tuning,
        ..PROBLEMS[0].clone()
    };
    let summary = Cluster::new(&problem, 2).finish_search().unwrap();
    assert_eq!(summary.states, EXPECTED.states);
    assert_eq!(summary.level_counts, EXPECTED.level_counts);
    assert_eq!(summary.counterexample, EXPECTED.counterexample);
}
