//! Debian's `rumur`, the reference checker and the product give the same result on random models.

use fleetcheck_engine::DeadlockMode;
use fleetcheck_job::RunOptions;
use fleetcheck_murphi::TypedModel;
use fleetcheck_testkit::generator::{Profile, generate_model};
use fleetcheck_testkit::reference::{Cause, Expectation, Options, StateGraph};
use fleetcheck_testkit::rumur::{RumurResult, run_rumur};
use fleetcheck_testkit::seeds::check_seeds;

use crate::{STATE_LIMIT, parse_text};
use fleetcheck_testkit::product::{create_plain_options, expect_reference_result, run_product};

/// Panics if `actual` differs from `expected`, and returns the kind of agreement.
fn compare_with_rumur(
    model: &TypedModel,
    expected: &Expectation,
    actual: &RumurResult,
) -> &'static str {
    let context = format!("{actual:?}, expected {expected:?}");
    let is_liveness = |cause: &Cause| matches!(cause, Cause::Liveness(_));
    match &expected.violation {
        None => {
            let counts = (expected.concrete_state_count, expected.transition_count);
            assert_eq!(
                (actual.state_count, actual.transition_count),
                counts,
                "{context}"
            );
            assert!(actual.errors.is_empty(), "{context}");
            for (index, cover) in model.covers.iter().enumerate() {
                let is_hit = !actual.missed_covers.contains(&cover.name);
                let is_expected = expected.covers_partly_hit.contains(&index);
                // Rumur 2022 also counts statements in firings that are then discarded.
                let may_differ = is_hit
                    && model.source.contains("assume")
                    && model.cover_properties.iter().all(|(id, _)| *id != index);
                assert!(
                    is_hit == is_expected || may_differ,
                    "{}, {context}",
                    cover.name
                );
            }
            "equal counts"
        }
        Some(violation) if violation.causes.iter().all(is_liveness) => {
            // Rumur skips liveness after a missed cover.
            let is_reported = actual.errors.iter().any(|error| error.contains("liveness"));
            assert!(is_reported || !actual.missed_covers.is_empty(), "{context}");
            "liveness violation"
        }
        Some(violation) => {
            // Rumur may report an error in a successor before a deadlock in the same level.
            let extra_length = usize::from(violation.causes.contains(&Cause::Deadlock));
            let lengths = violation.length..=violation.length + extra_length;
            assert!(
                actual
                    .trace_length
                    .is_some_and(|length| lengths.contains(&length)),
                "{context}"
            );
            "equal trace length"
        }
    }
}

#[test]
#[ignore = "needs rumur and a C compiler"]
fn rumur_agrees_on_generated_models() {
    let statistics = check_seeds(120, |seed, statistics| {
        let text = generate_model(seed, Profile::Rumur).text;
        let model = parse_text(&text);
        let Some(graph) = StateGraph::explore_model(&model, STATE_LIMIT) else {
            return statistics.count_case("too large");
        };
        if graph.is_vacuous() {
            return statistics.count_case("no start state");
        }
        let deadlock = match seed % 4 {
            0 | 1 => DeadlockMode::Off,
            2 => DeadlockMode::Stuck,
            _ => DeadlockMode::Stuttering,
        };
        let expected = graph.compute_expectation(&Options {
            deadlock,
            check_liveness: true,
            ..Options::default()
        });
        let options = RunOptions {
            deadlock: Some(deadlock),
            ..create_plain_options()
        };
        expect_reference_result(&graph, &options, run_product(&text, &options));
        let actual = run_rumur(&text, deadlock);
        statistics.count_case(compare_with_rumur(&model, &expected, &actual));
    });
    statistics.assert_cases_occur(&["equal counts", "liveness violation", "equal trace length"]);
}

#[test]
#[ignore = "needs rumur and a C compiler"]
fn rumur_agrees_on_exported_models() {
    for (items, state_count) in [
        ("rule begin x := (x | 2) & 3; end;", 2),
        (
            "rule begin x := exists j := 2 to take() by 1 do true end ? 3 : x + 1; end; invariant x < 2;",
            2,
        ),
        (
            "rule begin x := exists j := 0 to take() by 1 do j = 1 end ? 1 : 3; end; invariant x < 2;",
            2,
        ),
        (
            "rule begin owner := 1; end; terminal (owner) = 1 & a[owner + 1] = 1 / x;",
            2,
        ),
        (
            "rule begin a[0] := 1; end; terminal forall i: 0..1 do a[i] = 1 end;",
            2,
        ),
        (
            "ruleset i: 0..1 do rule begin end; liveness x = i leadsto x = 0 /* Note */; end;",
            1,
        ),
    ] {
        let model = parse_text(&format!(
            "type Value: 0..3; var x, owner: Value; a: array [0..1] of Value;
            function take(): Value; begin x := 0; return 1; end;
            startstate begin x := 0; end; {items}"
        ));
        let result = run_rumur(&fleetcheck_murphi::export_model(&model), DeadlockMode::Off);
        assert_eq!(
            (result.state_count, result.errors),
            (state_count, Vec::new()),
            "{items}"
        );
    }
}
