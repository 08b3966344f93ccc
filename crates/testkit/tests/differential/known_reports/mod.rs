//! One model per kind of wrong result that other checkers have reported.
//!
//! Each is compared with the reference under every combination of options, and its expected result
//! is also stated here, so that a fault which the reference shares cannot go unnoticed.

mod reductions;
mod search;

use fleetcheck_job::{PartialOrderReduction, PropertyKind, RunOptions, RunResult};
use fleetcheck_testkit::reference::StateGraph;
use fleetcheck_testkit::seeds::Statistics;

use crate::combinations::check_combinations;
use crate::parse_text;
use fleetcheck_testkit::product::{create_plain_options, run_product};

/// Checks every combination, and returns the result with edge-lean and symmetry.
fn check_model(text: &str) -> RunResult {
    let model = parse_text(text);
    check_combinations(
        &StateGraph::explore_model(&model, usize::MAX).unwrap(),
        0,
        4,
        &Statistics::default(),
    );
    let options = RunOptions {
        por: PartialOrderReduction::Closure,
        symmetry: Some(true),
        ..create_plain_options()
    };
    run_product(text, &options).unwrap()
}

#[track_caller]
fn expect_violation(result: &RunResult, kind: PropertyKind, length: usize) {
    let violation = result
        .violation
        .as_ref()
        .expect("the model has a violation");
    assert_eq!((violation.kind, violation.length), (kind, Some(length)));
}

/// Returns a model of `process_count` counters from 0 to `limit`, followed by `declarations`.
fn create_counters(process_count: u32, limit: u32, declarations: &str) -> String {
    format!(
        "type Process: scalarset({process_count});
         var count: array [Process] of 0 .. {limit};
         startstate begin for p: Process do count[p] := 0; end; end;
         ruleset p: Process do rule \"step\" count[p] < {limit} ==> begin count[p] := count[p] + 1; end; end;
         {declarations}"
    )
}
