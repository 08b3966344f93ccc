//! Debian's `rumur`, the reference checker and the product give the same result on random models.

use fleetcheck_engine::DeadlockMode;
use fleetcheck_job::RunOptions;
use fleetcheck_testkit::generator::{Profile, generate_model};
use fleetcheck_testkit::reference::{Cause, Deadlock, Options, StateGraph};
use fleetcheck_testkit::rumur::run_rumur;
use fleetcheck_testkit::seeds::check_seeds;

use crate::{STATE_LIMIT, parse_text};
use fleetcheck_testkit::product::{create_plain_options, expect_reference_result, run_product};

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
        let (deadlock, mode) = match seed % 4 {
            0 | 1 => (Deadlock::Off, DeadlockMode::Off),
            2 => (Deadlock::Stuck, DeadlockMode::Stuck),
            _ => (Deadlock::Stuttering, DeadlockMode::Stuttering),
        };
        let expected = graph.compute_expectation(&Options {
            deadlock,
            check_liveness: true,
            ..Options::default()
        });
        let options = RunOptions {
            deadlock: Some(mode),
            ..create_plain_options()
        };
        expect_reference_result(&graph, &options, run_product(&text, &options));
        let actual = run_rumur(&text, deadlock);
        let context = format!("seed {seed}: {actual:?}, expected {expected:?}");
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
                    let is_expected = expected.covers_hit.contains(&index);
                    // Rumur 2022 also counts statements in firings that are then discarded.
                    let may_differ = is_hit
                        && text.contains("assume")
                        && model.cover_properties.iter().all(|(id, _)| *id != index);
                    assert!(
                        is_hit == is_expected || may_differ,
                        "{}, {context}",
                        cover.name
                    );
                }
                statistics.count_case("equal counts");
            }
            Some(violation) if violation.causes.iter().all(is_liveness) => {
                // Rumur skips liveness after a missed cover.
                let is_reported = actual.errors.iter().any(|error| error.contains("liveness"));
                assert!(is_reported || !actual.missed_covers.is_empty(), "{context}");
                statistics.count_case("liveness violation");
            }
            Some(violation) => {
                // Rumur may report an error in a successor before a deadlock in the same level.
                let slack = usize::from(violation.causes.contains(&Cause::Deadlock));
                let lengths = violation.length..=violation.length + slack;
                assert!(
                    actual
                        .trace_length
                        .is_some_and(|length| lengths.contains(&length)),
                    "{context}"
                );
                statistics.count_case("equal trace length");
            }
        }
    });
    statistics.assert_cases_occur(&["equal counts", "liveness violation", "equal trace length"]);
}
