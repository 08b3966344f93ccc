//! Seeded fuzzing of the decoders of batches and reports.

use std::sync::atomic::{AtomicBool, Ordering};

use fleetcheck_engine::{EngineError, Outbox, Participant, Tuning};
use fleetcheck_testkit::mutation::mutate_bytes;
use fleetcheck_testkit::seeds::check_seeds;

use crate::cluster::{Cluster, assert_same_result, search_alone};
use crate::models::{HOLDING_LIVENESS, create_counters};

/// Damages the first batch that passes through it.
struct MutatingOutbox<'a> {
    cluster: &'a Cluster,
    seed: u64,
    has_mutated: AtomicBool,
}

impl Outbox for MutatingOutbox<'_> {
    fn send_batch(&self, member: usize, mut batch: Vec<u8>) -> Result<(), EngineError> {
        if !self.has_mutated.swap(true, Ordering::Relaxed) {
            mutate_bytes(&mut batch, self.seed);
        }
        self.cluster.send_batch(member, batch)
    }
}

#[test]
fn a_mutated_batch_stops_the_search_or_changes_nothing() {
    let problems = [false, true].map(|uncompressed_batches| {
        let tuning = Tuning {
            uncompressed_batches,
            stealing: Some(false),
            no_sender_log: true,
            ..Tuning::default()
        };
        create_counters(HOLDING_LIVENESS, tuning)
    });
    let expected = search_alone(&problems[0]);
    let statistics = check_seeds(100, |seed, statistics| {
        let mut cluster = Cluster::new(&problems[seed as usize % 2], 2);
        let mut fault_free = (0..seed / 2 % 40).map(|_| cluster.run_round().unwrap());
        if fault_free.any(|summary| summary.is_some()) {
            return;
        }
        let outbox = MutatingOutbox {
            cluster: &cluster,
            seed,
            has_mutated: AtomicBool::new(false),
        };
        let report = cluster.compute_round_through(&outbox).unwrap();
        let result = match cluster.close_round(&report).unwrap() {
            Some(summary) => Ok(summary),
            None => cluster.finish_search(),
        };
        match result {
            Ok(summary) => assert_same_result(&summary, &expected),
            Err(EngineError::Internal(_)) => statistics.count_case("detected"),
            Err(error) => panic!("{error}"),
        }
    });
    statistics.assert_cases_occur(&["detected"]);
}

/// Reports have no checksum of their own, because TLS protects them.
#[test]
fn a_mutated_report_is_refused_or_decoded() {
    let mut cluster = Cluster::new(&create_counters(HOLDING_LIVENESS, Tuning::default()), 2);
    let mut reports = Vec::new();
    loop {
        let report = cluster.compute_round().unwrap();
        reports.push(report.clone());
        if cluster.close_round(&report).unwrap().is_some() {
            break;
        }
        // An inventory report holds a ledger and a shard list.
        if reports.len() == 10 {
            cluster.begin_epoch();
        }
    }
    let statistics = check_seeds(20_000, |seed, statistics| {
        let mut report = reports[seed as usize % reports.len()].clone();
        mutate_bytes(&mut report, seed);
        let result = cluster.members[0].node.merge_reports(&[report]);
        statistics.count_case(if result.is_ok() { "decoded" } else { "refused" });
    });
    statistics.assert_cases_occur(&["decoded", "refused"]);
}
