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
        ("ruleset i := 1 to 2 do rule begin x := i; end; end;", 3),
        (
            "ruleset i := 3 to 0 by -2; j := 0 to 0 do rule begin x := i + j; end; endruleset;",
            3,
        ),
        ("ruleset i := 0 to 1 do end;", 1),
        ("rule x := 1; end;", 2),
        (
            "rule const LAST: false ? 1 : true ? 2 : 3; var p, q: array [0..1] of enum { On };
            for i: 0..(false ? 0 : true ? LAST : 0) do x := i; end; end;",
            2,
        ),
        (
            "const LEAST: -9223372036854775807 - 1; invariant LEAST < 0;",
            1,
        ),
    ] {
        let model = parse_text(&format!(
            "type Value: 0..3; var x, owner: Value; a: array [0..1] of Value;
            function take(): Value; begin x := 0; return 1; end;
            startstate begin x := 0; end; {items}"
        ));
        let result = run_rumur(
            &fleetcheck_murphi::export_model(&model).unwrap(),
            DeadlockMode::Off,
        );
        assert_eq!(
            (result.state_count, result.errors),
            (state_count, Vec::new()),
            "{items}"
        );
    }
}

#[test]
#[ignore = "needs rumur and a C compiler"]
fn an_exported_terminal_holds_in_rumur_only_if_it_does_not_fail() {
    let in_function = |body: &str| {
        format!(
            "function test(v: 0..1): 0..1; var copy: 0..1; begin {body} end; terminal test(x) = 0;"
        )
    };
    for (items, holds) in [
        (in_function("return a[v];"), true),
        (in_function("return a[v + 1];"), false),
        (
            in_function("alias k: 1; e: a[v + k + k] do return 0; end;"),
            false,
        ),
        (in_function("alias n: v + 0; m: n do return m; end;"), true),
        (
            in_function("for i: 0..1 do alias m: i do return m; end; end;"),
            true,
        ),
        (in_function("return v + 2;"), false),
        (in_function("copy := v + 2; return 0;"), false),
        (in_function("if v = 1 then return 0; end;"), false),
        (in_function("assert v = 1; return 0;"), false),
        (in_function("error \"no\"; return 0;"), false),
        (in_function("load(copy, 0); return copy;"), true),
        (in_function("load(copy, 1); return 0;"), false),
        (in_function("return v = 0 ? test(2) : 0;"), false),
        (in_function("return v = 0 ? test(1) : 0;"), true),
        (
            in_function("switch v case 0: return 0; case a[1]: end;"),
            true,
        ),
        (in_function("switch v case a[1], 0: return 0; end;"), false),
        (
            in_function("alias i: v + 2; e: a[i] do return 0; end;"),
            false,
        ),
        (
            in_function("copy := 0; while a[copy] = 0 do copy := 1; end; return 0;"),
            false,
        ),
        // A second call of `flip` would have another result.
        (in_function("copy := 1; return flip(copy, 0);"), true),
        (in_function("copy := 1; return flip(copy, 1);"), false),
        (in_function("copy := 1; return a[flip(copy, 0)];"), true),
        (in_function("copy := 0; return a[flip(copy, 0)];"), false),
        (
            in_function("copy := 1; return v = 0 ? flip(copy, 0) : flip(copy, 1);"),
            true,
        ),
        (
            in_function(
                "copy := 1; if flip(copy, 0) = 1 then elsif a[copy] = 0 | flip(copy, 1) = 0 then return 0; end;",
            ),
            true,
        ),
        (
            in_function("copy := 0; if flip(copy, 0) = 1 & a[copy] = 0 then end; return 0;"),
            false,
        ),
        (
            in_function("copy := 0; while flip(copy, 0) = 1 do end; return a[copy];"),
            true,
        ),
        (
            in_function("copy := 1; switch flip(copy, 0) case 0: return 0; end;"),
            true,
        ),
        (
            in_function("copy := 1; return exists i: 0..1 do flip(copy, i) = 0 end ? 0 : 1;"),
            true,
        ),
        (
            in_function("copy := 1; return forall i: 0..1 do flip(copy, i) = 0 end ? 0 : 0;"),
            false,
        ),
        (
            in_function("alias r: get_array() do return r[v]; end;"),
            true,
        ),
        (
            in_function("alias r: get_array() do return r[v + 1]; end;"),
            false,
        ),
        (
            "alias r: get_array() do terminal r[0] = 0; end;".to_owned(),
            true,
        ),
        (
            "alias r: get_array() do terminal r[1] = 0; end;".to_owned(),
            false,
        ),
        (
            "alias r: x = 0 ? a : a do rule false ==> begin end; terminal r[1] = 0; end;"
                .to_owned(),
            false,
        ),
        ("terminal flip(x, 1) = 1;".to_owned(), false),
        ("terminal exists i: 0..1 do a[i] = 0 end;".to_owned(), true),
        (
            "terminal exists i: 0..1 do a[1 - i] = 0 end;".to_owned(),
            false,
        ),
        ("alias e: a[a[0]] do terminal e = 0; end;".to_owned(), true),
        ("alias e: a[a[1]] do terminal true; end;".to_owned(), false),
    ] {
        let text = format!(
            "var x: 0..1; a: array [0..1] of 0..1;
            procedure load(var target: 0..1; index: 0..1); begin target := a[index]; end;
            function flip(var bit: 0..1; index: 0..1): 0..1; begin bit := 1 - bit + a[index]; return bit; end;
            function get_array(): array [0..1] of 0..1; begin return a; end;
            startstate begin x := 0; a[0] := 0; end; {items}"
        );
        let model = parse_text(&text);
        let graph = StateGraph::explore_model(&model, STATE_LIMIT).unwrap();
        let expected = graph.compute_expectation(&Options {
            deadlock: DeadlockMode::Stuck,
            ..Options::default()
        });
        assert_eq!(expected.violation.is_none(), holds, "{items}");
        let result = run_rumur(
            &fleetcheck_murphi::export_model(&model).unwrap(),
            DeadlockMode::Stuck,
        );
        let expected_errors = Vec::from_iter((!holds).then_some("deadlock"));
        assert_eq!(result.errors, expected_errors, "{items}");
    }
}
