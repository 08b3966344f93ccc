//! Reports about threads, liveness, state storage and memory.

use fleetcheck_engine::{Engine, EngineError, Hook, Resources, run_alone};
use fleetcheck_job::{PartialOrderReduction, PropertyKind, RunOptions, Verdict};

use super::{check_model, create_counters, expect_violation};
use fleetcheck_testkit::product::{create_plain_options, prepare_job, run_product, search_problem};

/// tlaplus/tlaplus#361, #971, #45 and #572, Smattr/rumur#131: threads changed counts, the diameter,
/// the trace or the liveness verdict, and trace reconstruction inflated the counts.
#[test]
fn thread_counts_change_no_result() {
    let goal = "exists p: Process do count[p] < 6 end;";
    for (declarations, length) in [
        (String::new(), None),
        (format!("invariant {goal}"), Some(30)),
        (format!("liveness {goal}"), Some(30)),
    ] {
        let text = create_counters(5, 6, &declarations);
        let results = [1, 2, 7].map(|thread_count| {
            let mut options = RunOptions {
                por: PartialOrderReduction::Closure,
                thread_count: Some(thread_count),
                ..create_plain_options()
            };
            options.tuning.widening_threshold = Some(16);
            let mut result = run_product(&text, &options).unwrap();
            // `execution` reports the worker count and the planning time, which are not results.
            result.execution = None;
            result
        });
        assert_eq!(
            (results[0].states, results[0].depth),
            (7u128.pow(5), Some(30))
        );
        assert_eq!(
            results[0]
                .violation
                .as_ref()
                .and_then(|violation| violation.length),
            length
        );
        assert!(results.iter().all(|result| *result == results[0]));
    }
}

/// tlaplus/tlaplus#22: liveness checking skipped the initial states.
#[test]
fn liveness_is_checked_in_start_states() {
    let result = check_model(
        "var x: 0 .. 2; ruleset i: 0 .. 1 do startstate begin x := i; end; end;
         rule x = 0 ==> begin x := 2; end; liveness x = 2;",
    );
    expect_violation(&result, PropertyKind::Liveness, 0);
}

/// stateright/stateright#84 and commit 2c2138f: liveness missed cycles and joins, and a later
/// terminal state overwrote the counterexample.
#[test]
fn liveness_handles_cycles_joins_and_later_terminal_states() {
    let create_graph = |edges: &[(u32, u32)]| {
        let rules = edges
            .iter()
            .map(|(from, to)| format!("rule x = {from} ==> begin x := {to}; end;"));
        format!(
            "var x: 0 .. 9; startstate begin x := 0; end; liveness x = 9; {}",
            rules.collect::<String>()
        )
    };
    let closed_cycle = [(0, 9), (0, 1), (1, 2), (2, 1)];
    expect_violation(
        &check_model(&create_graph(&closed_cycle)),
        PropertyKind::Liveness,
        1,
    );
    let join_after_goal = [(0, 9), (9, 3), (0, 1), (1, 3), (3, 4)];
    expect_violation(
        &check_model(&create_graph(&join_after_goal)),
        PropertyKind::Liveness,
        1,
    );
    let exit_through_back_edges = [
        (0, 9),
        (0, 1),
        (1, 2),
        (2, 3),
        (3, 4),
        (4, 2),
        (2, 1),
        (1, 0),
    ];
    assert_eq!(
        check_model(&create_graph(&exit_through_back_edges)).verdict,
        Verdict::Verified
    );
}

/// stateright commit 3eb69ab: a skipped property counted as passed.
#[test]
fn a_skipped_property_is_reported_as_not_checked() {
    let text = create_counters(2, 1, "liveness \"never\" false;");
    for (skip_liveness, max_depth) in [(true, None), (false, Some(9))] {
        let result = run_product(
            &text,
            &RunOptions {
                skip_liveness,
                max_depth,
                ..create_plain_options()
            },
        )
        .unwrap();
        assert!(result.bounds.safety_only);
        assert!(
            result
                .properties_checked
                .iter()
                .all(|property| property.name != "never")
        );
        assert!(
            result
                .properties_not_checked
                .iter()
                .any(|property| property.name == "never")
        );
    }
}

/// stateright commit 80600a2: `({1}, {})` and `({}, {1})` had the same hash.
#[test]
fn states_that_differ_in_the_position_of_a_value_are_distinct() {
    let result = check_model(
        "var cells: array [0 .. 7] of 0 .. 0x3fffffffffffffff; startstate begin end;
         ruleset i: 0 .. 7 do rule begin cells[i] := 0; end; end;",
    );
    assert_eq!(result.states, 256);
}

/// tlaplus/tlaplus#1112 and #591: extreme hash values broke the table index.
#[test]
fn a_skewed_hash_loses_no_state() {
    let text = create_counters(5, 7, "");
    let mut options = create_plain_options();
    let expected_digest = run_product(&text, &options).unwrap().state_digest;
    (
        options.tuning.widening_threshold,
        options.tuning.rebalance_threshold,
    ) = (Some(1), Some(100));
    let job = prepare_job(&text, &options).unwrap();
    let mut problem = job.get_problem();
    problem.hooks.enabled.push(Hook::SkewedHash);
    let result = job.finish(search_problem(problem, 1)).unwrap();
    assert_eq!(
        (result.states, result.state_digest),
        (8u128.pow(5), expected_digest)
    );
}

/// tlaplus/tlaplus#1 and #636: running out of memory did not stop the search, or stalled it.
#[test]
fn exhausted_memory_gives_no_verdict() {
    let text = create_counters(12, 15, "liveness true;");
    let problem = prepare_job(&text, &create_plain_options())
        .unwrap()
        .get_problem();
    let resources = Resources::new(1, 1 << 20);
    let result = Engine::new(problem, resources).and_then(|node| run_alone(&node, &[], drop));
    assert!(
        matches!(&result, Err(EngineError::Exhausted(reason)) if reason.contains("memory")),
        "{result:?}"
    );
}
