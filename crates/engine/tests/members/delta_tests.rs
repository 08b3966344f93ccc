//! Planted defects that lose candidates of the open level. Each must end the search as an internal error.

use fleetcheck_engine::{EngineError, Hook, Problem, Summary, Tuning};
use fleetcheck_testkit::members::models::{add_plans, create_counters};
use fleetcheck_testkit::members::{Cluster, assert_same_result, search_alone};

use crate::flat_tests::create_viewed_problem;

/// Returns a problem for each form of a delta: states, states with origins, and sets.
fn list_problems() -> [(&'static str, Problem); 3] {
    let create_flat = || create_counters("", Tuning::default());
    let mut problems = [
        ("flat", create_flat()),
        ("viewed", create_viewed_problem(18)),
        ("sets", add_plans(create_flat(), 3, 1, 1)),
    ];
    for (_, problem) in &mut problems {
        let hooks = [
            Hook::RandomPieces,
            Hook::FewShards,
            Hook::WriteSynchronously,
        ];
        problem.hooks.enabled.extend(hooks);
        problem.tuning.ignore_speeds = true;
        problem.tuning.checkpoint_interval_ms = Some(0);
    }
    problems
}

/// Loses a member in the round after `round_count`, so that holders restore its deltas and the others keep the
/// insertions of an aborted round.
fn search_with_loss(problem: &Problem, round_count: usize) -> Result<Summary, EngineError> {
    let mut cluster = Cluster::new(problem, 3);
    cluster.is_copying = true;
    for _ in 0..round_count {
        if let Some(summary) = cluster.run_round()? {
            return Ok(summary);
        }
    }
    cluster.compute_round()?;
    cluster.remove_member(round_count % 3);
    cluster.finish_search()
}

/// Asserts that searches with `hook` and ever later losses are right until one fails with `symptom`.
fn assert_detected(name: &str, mut problem: Problem, hook: Hook, symptom: &str) {
    let expected = search_alone(&problem);
    problem.hooks.enabled.push(hook);
    for round_count in 8..40 {
        // Only some plans have levels of many cores.
        (problem.hooks.random_plans.iter_mut()).for_each(|plans| plans.seed = round_count as u64);
        match search_with_loss(&problem, round_count) {
            Ok(summary) => assert_same_result(&summary, &expected),
            Err(EngineError::Internal(message)) if message.contains(symptom) => return,
            Err(error) => panic!("{name} with {hook:?}, round {round_count}: {error}"),
        }
    }
    panic!("{name} with {hook:?} is not detected");
}

#[test]
fn a_restored_shard_detects_missing_candidates() {
    for (hook, symptom) in [
        (Hook::ForgetAbortedInserts, "as unsaved"),
        (Hook::OmitEncodedEntry, "ledger imbalance"),
        (Hook::OmitSavedDeltas, "the deltas of"),
    ] {
        for (name, problem) in list_problems() {
            assert_detected(name, problem, hook, symptom);
        }
    }
}

#[test]
fn a_cold_shard_detects_missing_candidates() {
    for (hook, symptom) in [
        (Hook::OmitEncodedEntry, "a merge has read"),
        (Hook::SkipMergedSection, "a merge has read"),
        (Hook::SkipBufferedChunk, "but it has buffered"),
        (Hook::OmitSavedDeltas, "the deltas of level"),
    ] {
        for (name, mut problem) in list_problems().into_iter().take(2) {
            problem.hooks.spill_threshold = Some(0);
            problem.full_width = true;
            assert_detected(name, problem, hook, symptom);
        }
    }
}
