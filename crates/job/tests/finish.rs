//! `Job::finish` on summaries that an engine could return, wrong ones included.

use fleetcheck_engine::{CountChecksum, Counterexample, Summary, ViolationKind};
use fleetcheck_job::{JobError, RunResult, RunSpec, Verdict, prepare, prepare_until};
use fleetcheck_model::CancellationToken;

const MODEL: &str = r#"
var count: 0 .. 3;
startstate begin count := 0; end;
rule "increment" count < 3 ==> begin count := count + 1; end;
invariant "below two" count < 2;
"#;

fn finish_with_path(kind: ViolationKind, length: usize) -> Result<RunResult, JobError> {
    prepare(&RunSpec::new("counter.m", MODEL))?.finish(Summary {
        counterexample: Some(Counterexample {
            kind,
            start_state: 0,
            rules: vec![0; length],
            states: (1..=length as u64 + 1).map(|code| vec![code]).collect(),
        }),
        level_counts: Some(vec![1, 1, 1]),
        states: CountChecksum {
            count: 3,
            checksum: u128::MAX,
        },
        concrete_state_count: u128::MAX,
        rule_counts: vec![2],
        ..Summary::default()
    })
}

#[test]
fn result_round_trips_through_postcard_and_json() {
    let result = finish_with_path(ViolationKind::Invariant(0), 2).unwrap();
    assert_eq!(result.verdict, Verdict::Violation);
    let value = (RunSpec::new("counter.m", MODEL), result);
    assert_eq!(
        value,
        postcard::from_bytes(&postcard::to_stdvec(&value).unwrap()).unwrap()
    );
    assert_eq!(
        value,
        serde_json::from_str(&serde_json::to_string(&value).unwrap()).unwrap()
    );
}

#[test]
fn counterexample_that_does_not_replay_is_an_internal_error() {
    for (kind, length) in [
        (ViolationKind::Invariant(0), 1),
        (ViolationKind::Invariant(0), 3),
        (ViolationKind::Deadlock, 1),
    ] {
        let outcome = finish_with_path(kind, length);
        assert!(
            matches!(outcome, Err(JobError::Internal(_))),
            "{kind:?}, {length}: {outcome:?}"
        );
    }
}

#[test]
fn summary_that_does_not_fit_the_model_is_never_verified() {
    let job = prepare(&RunSpec::new("counter.m", MODEL)).unwrap();
    assert!(matches!(
        job.finish(Summary::default()),
        Err(JobError::Internal(_))
    ));
}

#[test]
fn unknown_format_version_is_refused() {
    let spec = RunSpec {
        format_version: 99,
        ..RunSpec::new("counter.m", MODEL)
    };
    assert!(matches!(prepare(&spec), Err(JobError::Invalid(message)) if message.contains("99")));
}

#[test]
fn identity_ignores_resources_but_not_options() {
    let original = RunSpec::new("counter.m", MODEL);
    let mut spec = original.clone();
    spec.options.thread_count = Some(3);
    assert_eq!(spec.compute_identity("1"), original.compute_identity("1"));
    assert_ne!(spec.compute_identity("2"), original.compute_identity("1"));
    spec.options.skip_liveness = true;
    assert_ne!(spec.compute_identity("1"), original.compute_identity("1"));
}

#[test]
fn a_removed_trace_is_derived_again() {
    let expected = finish_with_path(ViolationKind::Invariant(0), 2).unwrap();
    let mut result = expected.clone();
    result.remove_trace();
    assert_ne!(result, expected);
    result
        .restore_trace(&RunSpec::new("counter.m", MODEL))
        .unwrap();
    assert_eq!(result, expected);
}

#[test]
fn a_stopped_compilation_is_no_error_of_the_model() {
    let stop = CancellationToken::default();
    stop.cancel();
    let outcome = prepare_until(&RunSpec::new("counter.m", MODEL), &stop);
    assert_eq!(outcome.err(), Some(JobError::Stopped));
}
