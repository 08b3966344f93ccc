//! Reports about symmetry and partial-order reduction.

use fleetcheck_job::{
    PropertyKind, ReplayLimits, ReplayStatus, RunOptions, RunSpec, Schedule, Verdict,
    replay_schedule,
};

use super::{check_model, create_counters, expect_violation};
use fleetcheck_testkit::product::{ALL_REDUCTIONS, create_plain_options, run_product};

/// Smattr/rumur#51: symmetry inflated a model of 32 states.
#[test]
fn five_symmetric_bits_have_six_orbits() {
    let result = check_model(&create_counters(5, 1, ""));
    assert_eq!((result.states, result.concrete_states.unwrap()), (6, 32));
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
        assert_eq!((result.states, result.concrete_states.unwrap()), expected);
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
        let spec = RunSpec::new("model.m", text);
        let report = replay_schedule(&spec, &schedule, &ReplayLimits::default()).unwrap();
        assert_eq!(
            report.outcome,
            ReplayStatus::Reproduced,
            "{}",
            report.message
        );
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
    let [plain, closure, stubborn] = ALL_REDUCTIONS.map(|por| {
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
        (result.states, result.transitions.unwrap())
    });
    assert_eq!([plain, closure, stubborn], [(64, 144), (64, 144), (10, 9)]);
}
