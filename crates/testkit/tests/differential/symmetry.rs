//! Which scalarsets a run permutes, and the failures that a representative can hide.

use fleetcheck_job::{JobError, PartialOrderReduction, RunOptions, RunResult, Verdict};
use fleetcheck_testkit::product::{create_plain_options, prepare_job, run_product};

fn run_model(
    text: &str,
    symmetry: Option<bool>,
    por: PartialOrderReduction,
) -> Result<RunResult, JobError> {
    run_product(
        text,
        &RunOptions {
            symmetry,
            por,
            ..create_plain_options()
        },
    )
}

/// Checks that default options agree with no reduction, and returns their result.
fn compare_with_unreduced(text: &str) -> RunResult {
    let expected = run_model(text, Some(false), PartialOrderReduction::None).unwrap();
    let result = run_model(text, None, PartialOrderReduction::Closure).unwrap();
    let get_length = |result: &RunResult| result.violation.as_ref().map(|entry| entry.length);
    assert_eq!(
        (result.verdict, get_length(&result)),
        (expected.verdict, get_length(&expected))
    );
    if expected.verdict == Verdict::Verified {
        assert_eq!(result.concrete_states, Some(expected.states));
    }
    result
}

const BITS: &str = "type P: scalarset(5); var bits: array [P] of boolean;
    ruleset p: P do rule begin bits[p] := !bits[p]; end; end;";

#[test]
fn permutes_only_the_scalarsets_with_symmetric_start_states() {
    let result = compare_with_unreduced(&format!(
        "{BITS} type Q: scalarset(2); var q: Q; startstate begin clear bits; clear q; end;"
    ));
    assert_eq!(result.states, 6);
    let reason = result.reductions.symmetry_off_reason.unwrap();
    assert_eq!(reason, "Q: the start states single out some values");
}

/// Each pair of values gives the failing element another rank in the representative.
#[test]
fn exposes_a_failure_that_the_representative_hides() {
    for (witness, failing) in [(0, 2), (2, 0), (1, 2), (2, 1)] {
        let condition = format!("x[q] = {witness} | (x[q] = {failing} & unset)");
        let is_ready = format!("count = 2 & (exists q: P do {condition} end)");
        for item in [
            format!("rule {is_ready} ==> begin end;"),
            format!("invariant count < 2 | {is_ready};"),
            format!("ruleset p: P do invariant x[p] != {failing} | {is_ready}; end;"),
            format!("cover \"ready\" {is_ready};"),
            format!(
                "function find_witness(): boolean; begin
                   for q: P do if {condition} then return true; end; end; return false; end;
                 invariant count < 2 | find_witness();"
            ),
        ] {
            let result = compare_with_unreduced(&format!(
                "type P: scalarset(6); var x: array [P] of 0..3; count: 0..2; unset: boolean;
                 ruleset first: P do startstate begin
                   for p: P do x[p] := 3; end; x[first] := {witness}; count := 1; end; end;
                 ruleset p: P do rule count = 1 & x[p] = 3 ==> begin
                   x[p] := {failing}; count := 2; end; end;
                 {item}"
            ));
            assert_eq!(result.verdict, Verdict::Violation, "{item}");
            assert!(result.reductions.symmetry, "{item}");
        }
    }
}

/// The pair `p = q` always comes first and decides, so no order reads `unset`.
#[test]
fn gives_no_verdict_on_a_failure_that_every_order_hides() {
    let text = format!(
        "{BITS} var unset: boolean; startstate begin clear bits; end;
         invariant exists p: P do exists q: P do p = q | unset end end;"
    );
    let result = run_model(&text, None, PartialOrderReduction::Closure).unwrap();
    assert_eq!(result.verdict, Verdict::Incomplete);
    assert!(result.restart.as_ref().unwrap().is_symmetry_undecided);
    assert!(result.incomplete_reason.unwrap().contains("--symmetry off"));
}

#[test]
fn combines_stubborn_sets_only_with_no_symmetry() {
    let text = format!("{BITS} startstate begin clear bits; end;");
    let result = run_model(&text, None, PartialOrderReduction::Stubborn).unwrap();
    assert_eq!(result.verdict, Verdict::Verified);
    assert!(result.states < 32 && !result.reductions.symmetry);
    let refusal = run_model(&text, Some(true), PartialOrderReduction::Stubborn);
    assert!(
        matches!(refusal, Err(JobError::Invalid(message)) if message.contains("--symmetry on"))
    );
}

const OUTBOX: &str = include_str!("../../../../models/outbox.m");

#[test]
fn permutes_processes_under_every_defect_of_the_outbox_model() {
    let switches: Vec<_> = OUTBOX.match_indices(": true;").collect();
    assert!(switches.len() >= 10, "{switches:?}");
    for (offset, switch) in switches {
        let mut text = OUTBOX.to_owned();
        text.replace_range(offset..offset + switch.len(), ": false;");
        let job = prepare_job(&text, &RunOptions::default()).unwrap();
        assert!(
            job.get_problem().symmetry.is_some(),
            "switch at byte {offset}"
        );
    }
}
