//! A run from a log of version 1 checks what it was submitted to check.

use fleetcheck_engine::{Engine, Resources, run_alone};
use fleetcheck_job::{RunSpec, Verdict, decode_json, prepare};

const FINITE_COUNTER: &str = "var x: 0..3; startstate begin x := 0; end;
rule x < 3 ==> begin x := x + 1; end;";

/// Decodes `text` with the default options of version 1, and migrates it to JSON.
fn migrate_spec(text: &str) -> RunSpec {
    const EDGE_LEAN: u8 = 1;
    // No constants. The other 20 options and the adjustment are `None` or `false`.
    let record = (1u32, "model.m", text, 0u8, EDGE_LEAN, [0u8; 21]);
    let spec: RunSpec = postcard::from_bytes(&postcard::to_stdvec(&record).unwrap()).unwrap();
    decode_json(&serde_json::to_vec(&spec).unwrap()).unwrap()
}

fn compute_verdict(spec: &RunSpec) -> Verdict {
    let job = prepare(spec).unwrap();
    let engine = Engine::new(job.get_problem(), Resources::new(1, u64::MAX)).unwrap();
    (job.finish(run_alone(&engine, &[], drop).unwrap()).unwrap()).verdict
}

#[test]
fn liveness_turns_deadlock_detection_off_only_in_a_run_of_version_1() {
    let text = format!("{FINITE_COUNTER} liveness x = 3;");
    let (migrated, current) = (migrate_spec(&text), RunSpec::new("model.m", &text));
    assert_eq!(compute_verdict(&migrated), Verdict::Verified);
    assert_eq!(compute_verdict(&current), Verdict::Violation);
    assert_eq!(
        compute_verdict(&migrate_spec(FINITE_COUNTER)),
        Verdict::Violation
    );
    assert!(migrated.is_same_request(&current));
}

#[test]
fn a_run_that_was_stored_without_its_libraries_matches_its_retry() {
    let stored = migrate_spec(FINITE_COUNTER);
    let mut retry = RunSpec {
        libraries: vec!["library".to_owned()],
        ..stored.clone()
    };
    assert!(stored.is_same_request(&retry));
    retry.model_text.push('\n');
    assert!(!stored.is_same_request(&retry));
}
