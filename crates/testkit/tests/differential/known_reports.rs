//! One model per kind of wrong result that other checkers have reported.
//!
//! Each is compared with the reference under every combination of options, and its expected result
//! is also stated here, so that a fault which the reference shares cannot go unnoticed.

use fleetcheck_engine::{EngineError, Node, Resources, run_alone};
use fleetcheck_job::{
    PartialOrderReduction, PropertyKind, RunOptions, RunResult, Schedule, Verdict,
};
use fleetcheck_murphi::replay::{ReplayOutcome, replay_schedule};
use fleetcheck_testkit::reference::StateGraph;
use fleetcheck_testkit::seeds::Statistics;

use crate::combinations::check_combinations;
use crate::parse_text;
use crate::product::{ALL_REDUCTIONS, create_plain_options, prepare_job, run_product};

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
        por: PartialOrderReduction::EdgeLean,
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

/// Smattr/rumur#51: symmetry inflated a model of 32 states.
#[test]
fn five_symmetric_bits_have_six_orbits() {
    let result = check_model(&create_counters(5, 1, ""));
    assert_eq!((result.states, result.concrete_states), (6, 32));
}

/// Smattr/rumur#12, tlaplus/tlaplus#570 and #206: representatives depended on more than the orbit.
#[test]
fn orbit_counts_of_relations_equal_the_published_ones() {
    let digraphs = "type Node: scalarset(4);
        var edge: array [Node] of array [Node] of boolean;
        startstate begin for a: Node do for b: Node do edge[a][b] := false; end; end; end;
        ruleset a: Node; b: Node do rule a != b ==> begin edge[a][b] := true; end; end;";
    let mappings = "type Node: scalarset(4);
        var next: array [Node] of Node;
        startstate begin for a: Node do next[a] := a; end; end;
        ruleset a: Node; b: Node do rule begin next[a] := b; end; end;";
    // OEIS A000273 and A001372.
    for (text, expected) in [(digraphs, (218, 4096)), (mappings, (19, 256))] {
        let result = check_model(text);
        assert_eq!((result.states, result.concrete_states), expected);
    }
}

/// tlaplus/tlaplus#816, Smattr/rumur#73, #193 and #194: traces mixed permuted and unpermuted steps.
#[test]
fn a_schedule_found_under_symmetry_is_concrete() {
    for comparison in ["count[p] = 3 & count[q] = 1", "count[p] = 1 & count[q] = 3"] {
        let text = create_counters(
            3,
            3,
            &format!("ruleset p: Process; q: Process do invariant !({comparison}); end;"),
        );
        let result = check_model(&text);
        assert!(result.reductions.symmetry);
        expect_violation(&result, PropertyKind::Invariant, 4);
        let schedule =
            Schedule::parse_json(result.violation.unwrap().schedule.unwrap().as_bytes()).unwrap();
        let outcome = replay_schedule(&parse_text(&text), &schedule, 0).outcome;
        assert!(matches!(outcome, ReplayOutcome::Reproduced(_)), "{outcome}");
    }
}

/// tlaplus/tlaplus#59 and #644: symmetry hid or invented liveness violations.
#[test]
fn liveness_per_process_is_not_judged_on_orbits() {
    for (release_guard, expected) in [("false", Verdict::Violation), ("true", Verdict::Verified)] {
        let result = check_model(&format!(
            "type Process: scalarset(3); var owner: Process; startstate begin end;
             rule {release_guard} ==> begin undefine owner; end;
             ruleset p: Process do
               rule isundefined(owner) ==> begin owner := p; end;
               liveness !isundefined(owner) & owner = p;
             end;"
        ));
        assert_eq!(result.verdict, expected);
        assert!(!result.reductions.symmetry && result.reductions.symmetry_off_reason.is_some());
    }
}

/// danwt/specl#56 and #82: symmetry was applied to a model that lacks it.
#[test]
fn a_loop_that_selects_the_last_value_is_not_permuted() {
    let result = check_model(
        "type Process: scalarset(3); var first: Process; last: Process;
         startstate begin end;
         rule begin for p: Process do last := p; end; end;
         rule begin for p: Process do if isundefined(first) then first := p; end; end; end;
         invariant isundefined(first) | isundefined(last) | first != last;",
    );
    assert_eq!(
        (result.verdict, result.states, result.reductions.symmetry),
        (Verdict::Verified, 4, false)
    );
}

/// utwente-fmt/ltsmin#222 and #169, danwt/specl#60: partial-order reduction hid a violation.
#[test]
fn an_invisible_cycle_hides_no_violation() {
    for (property, kind) in [
        ("invariant", PropertyKind::Invariant),
        ("liveness", PropertyKind::Liveness),
    ] {
        let result = check_model(&format!(
            "var spin: boolean; x: 0 .. 3; y: 0 .. 2;
             startstate begin spin := false; x := 0; y := 0; end;
             rule begin spin := !spin; end;
             rule x < 3 & y != 2 ==> begin x := x + 1; end;
             rule y < 2 & x = 3 ==> begin y := y + 1; end;
             {property} y < 2;"
        ));
        expect_violation(&result, kind, 5);
    }
}

/// utwente-fmt/ltsmin#141: a wrong read set made dependent rules look independent.
#[test]
fn accesses_through_aliases_parameters_and_indexes_are_dependencies() {
    let result = check_model(
        "type Cells: array [0 .. 1] of boolean;
         var cells: Cells; cursor: 0 .. 1; copy: 0 .. 2;
         function read_cell(): boolean; begin alias cell: cells[cursor] do return cell; end; end;
         procedure set_cell(var cell: boolean); begin cell := true; end;
         startstate begin clear cells; cursor := 0; copy := 0; end;
         rule copy = 0 ==> begin copy := read_cell() ? 2 : 1; end;
         rule begin set_cell(cells[1]); end;
         rule begin cursor := 1; end;
         invariant copy != 2;",
    );
    expect_violation(&result, PropertyKind::Invariant, 3);
}

/// danwt/specl#22: the reduction was silently off with several threads or more than 64 actions.
#[test]
fn reductions_work_above_64_rules_on_several_threads() {
    let text = "var count: array [0 .. 2] of 0 .. 3;
        startstate begin clear count; end;
        ruleset p: 0 .. 2; k: 0 .. 69 do rule count[p] + 66 = k & k < 69 ==> begin count[p] := count[p] + 1; end; end;";
    check_model(text);
    let [plain, edge_lean, stubborn] = ALL_REDUCTIONS.map(|por| {
        let result = run_product(
            text,
            &RunOptions {
                por,
                thread_count: Some(4),
                ..create_plain_options()
            },
        )
        .unwrap();
        assert_eq!(result.reductions.por, por);
        (result.states, result.transitions)
    });
    assert_eq!([plain, edge_lean, stubborn], [(64, 144), (64, 63), (10, 9)]);
}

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
                por: PartialOrderReduction::EdgeLean,
                thread_count: Some(thread_count),
                ..create_plain_options()
            };
            options.tuning.widening_threshold = Some(16);
            run_product(&text, &options).unwrap()
        });
        assert_eq!((results[0].states, results[0].depth), (7u64.pow(5), 30));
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
        options.tuning.skewed_hash,
        options.tuning.whole_state_placement,
    ) = (true, true);
    (
        options.tuning.widening_threshold,
        options.tuning.rebalance_threshold,
    ) = (Some(1), Some(100));
    let result = run_product(&text, &options).unwrap();
    assert_eq!(
        (result.states, result.state_digest),
        (8u64.pow(5), expected_digest)
    );
}

/// tlaplus/tlaplus#1 and #636: running out of memory did not stop the search, or stalled it.
#[test]
fn exhausted_memory_gives_no_verdict() {
    let text = create_counters(12, 15, "liveness true;");
    let problem = prepare_job(&text, &create_plain_options())
        .unwrap()
        .get_problem();
    let resources = Resources {
        thread_count: 1,
        memory_limit: 1 << 20,
        directory: None,
        identity: [0; 32],
    };
    let result = Node::new(problem, resources).and_then(|node| run_alone(&node, &[], drop));
    assert!(
        matches!(&result, Err(EngineError::Exhausted(reason)) if reason.contains("memory")),
        "{result:?}"
    );
}
