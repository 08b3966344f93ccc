//! Unions and multisets: the product against the interpreter and a brute-force count of orbits.

use std::panic::{AssertUnwindSafe, catch_unwind};

use fleetcheck_job::{RunOptions, RunResult, Verdict};
use fleetcheck_murphi::interpreter::{Effect, Slot};
use fleetcheck_murphi::symmetry::{
    PlantedFault, analyze_symmetry, analyze_with_fault, describe_scalarsets,
    list_order_dependencies,
};
use fleetcheck_testkit::comparison::compare_with_interpreter;
use fleetcheck_testkit::generator::generate_multiset_model;
use fleetcheck_testkit::product::{create_plain_options, expect_reference_result, run_product};
use fleetcheck_testkit::reference::{Options, StateGraph};
use fleetcheck_testkit::rumur::{DeadlockMode, run_rumur};
use fleetcheck_testkit::seeds::{Statistics, check_seeds};
use itertools::Itertools;

use crate::combinations::check_combinations;
use crate::parse_text;

const STATE_LIMIT: usize = 3_000;
const SAMPLE_SIZE: usize = 100;

/// Asserts that no rule has other effects if the entries of each multiset are reversed.
fn check_order_independence(graph: &StateGraph) {
    let interpreter = &graph.interpreter;
    let list_effects =
        |state: &[Slot]| {
            let effects = interpreter.rules.iter().map(|rule| {
                match interpreter.fire_rule(rule, state).effect {
                    Effect::Fired(successor) => (rule.index, Ok(successor)),
                    effect => (rule.index, Err(effect == Effect::Disabled)),
                }
            });
            effects.sorted().collect_vec()
        };
    for state in graph
        .states
        .iter()
        .step_by(1 + graph.states.len() / SAMPLE_SIZE)
    {
        let mut reversed = state.clone();
        for (offset, entries) in interpreter.model.list_state_multisets() {
            let slots = &mut reversed[offset..][..entries.count_scalars()];
            slots.reverse();
            slots.chunks_mut(entries.length).for_each(<[_]>::reverse);
        }
        assert_eq!(list_effects(&reversed), list_effects(state));
    }
}

#[test]
fn random_models_give_the_reference_result() {
    let statistics = check_seeds(60, |seed, statistics| {
        let model = parse_text(&generate_multiset_model(seed));
        let Some(graph) = StateGraph::explore_model(&model, STATE_LIMIT) else {
            return statistics.count_case("too large");
        };
        compare_with_interpreter(&graph, SAMPLE_SIZE, seed, statistics);
        if list_order_dependencies(&model).is_empty() {
            check_order_independence(&graph);
            statistics.count_case("order independent");
        }
        let options = RunOptions {
            symmetry: None,
            ..create_plain_options()
        };
        let result =
            expect_reference_result(&graph, &options, run_product(&model.source, &options));
        let analysis = analyze_symmetry(&model, true);
        let layout = describe_scalarsets(&model, &analysis.symmetric);
        statistics.count_case(match result.verdict {
            Verdict::Verified if !analysis.asymmetric.is_empty() => "depends on an order",
            Verdict::Verified if !layout.multisets.is_empty() => "orbits of multisets",
            _ => "other verdict",
        });
        if seed % 4 == 0 {
            check_combinations(&graph, seed, 100, statistics);
        }
    });
    statistics.assert_cases_occur(&[
        "fired",
        "failed",
        "order independent",
        "depends on an order",
        "orbits of multisets",
    ]);
}

/// Each seed is the first on which its fault makes a scalarset symmetric that is not.
#[test]
fn the_count_of_orbits_catches_planted_faults() {
    for (fault, seed) in [
        (PlantedFault::IgnoredReuse, 2170),
        (PlantedFault::IgnoredSize, 524),
    ] {
        let model = parse_text(&generate_multiset_model(seed));
        let graph = StateGraph::explore_model(&model, STATE_LIMIT).unwrap();
        let is_refuted = |fault| {
            let options = Options {
                permuted_scalarsets: analyze_with_fault(&model, false, fault).symmetric,
                ..Options::default()
            };
            catch_unwind(AssertUnwindSafe(|| graph.compute_expectation(&options))).is_err()
        };
        assert!(is_refuted(Some(fault)) && !is_refuted(None), "{fault:?}");
    }
}

const DECLARATIONS: &str = "
    type P: scalarset(2); E: enum { A, B }; U: union { E, P }; V: union { P, enum { C }, E }; N: 0 .. 3;
    var p, q: P; e: E; u, w: U; v: V; n, k: N; wide: -1 .. 9; m: multiset [2] of N;
      rows: array [N] of multiset [2] of N; flags: array [P] of boolean;
    function pass_union(value: U): U; begin return value; end;
    procedure set_number(value: N); begin n := value; end;";

/// Returns the result on `items`, after comparing it and the native code with the interpreter.
fn check_items(items: &str) -> RunResult {
    let model = parse_text(&format!("{DECLARATIONS} {items}"));
    let graph = StateGraph::explore_model(&model, STATE_LIMIT).unwrap();
    compare_with_interpreter(&graph, SAMPLE_SIZE, 0, &Statistics::default());
    let options = create_plain_options();
    expect_reference_result(&graph, &options, run_product(&model.source, &options))
}

#[test]
fn statements_have_the_documented_meaning() {
    for body in [
        "n := 1; n := k; wide := n; u := e; e := u; p := u; assert isundefined(wide) & isundefined(p)",
        "assert p = q & u = w & u = p & u != A & !IsMember(u, P) & !IsMember(u, E)",
        "u := A; u := pass_union(w); assert isundefined(u); switch u case A: error \"case\" end",
        "n := 1; set_number(UNDEFINED); assert isundefined(n); e := A; e := undefined; assert isundefined(e)",
        "u := B; v := u; e := v; assert e = B & v = u & v != C & IsMember(v, E)",
        "for a: P do v := a; u := v; p := u; assert p = a & IsMember(u, P); flags[v] := true end",
        "n := 0; for a: U; b: V do if a = b then n := (n + 1) % 4; k := n end end; assert n = 0 & k = 0",
        "clear u; assert u = A; n := 0; for a := 1 to n do error \"iteration\" end",
        "MultisetAdd(1, m); MultisetAdd(1, m); assert MultisetCount(i: m, m[i] = 1) = 2",
        "MultisetAdd(1, m); rows[2] := m; clear m; assert MultisetCount(i: m, true) < MultisetCount(i: rows[2], true)",
        "MultisetAdd(1, m); MultisetAdd(1, m); MultisetRemovePred(i: m, MultisetCount(j: m, i != j) > 0);
         assert MultisetCount(i: m, true) = 1",
    ] {
        let result = check_items(&format!(
            "var is_done: boolean; startstate begin end;
             rule isundefined(is_done) ==> begin {body}; is_done := true; end;"
        ));
        assert_eq!((result.verdict, result.states), (Verdict::Verified, 2), "{body}");
    }
}

#[test]
fn loops_over_a_large_multiset_run_without_unrolling() {
    let result = check_items(
        "var large: multiset [3000] of N; startstate begin end;
         rule MultisetCount(i: large, large[i] > 0) != 2 ==> begin
           for a: N do MultisetAdd(3 - a, large) end; MultisetRemovePred(i: large, large[i] = 2) end",
    );
    assert_eq!((result.states, result.transitions), (2, Some(1)));
}

/// Each of the two multisets that are used has 15 values.
#[test]
fn many_multisets_share_a_sort_function() {
    let result = check_items(
        "var many: array [0 .. 299] of multiset [2] of N; startstate begin end;
         ruleset row := 0 to 299 by 299; a: N do
           rule MultisetCount(i: many[row], true) < 2 ==> begin MultisetAdd(a, many[row]) end end",
    );
    assert_eq!(result.states, 15 * 15);
}

#[test]
fn invalid_operations_are_violations() {
    for (body, message) in [
        ("u := A; p := u", "value A is not a member of P in `u`"),
        (
            "v := C; flags[v] := true",
            "value C is not a member of P in `v`",
        ),
        ("flags[u] := true", "read of undefined value `u`"),
        ("u := A; assert u = e", "read of undefined value `e`"),
        (
            "wide := 9; k := wide",
            "assigned value 9 is outside the range 0..3",
        ),
        ("MultisetAdd(k, m)", "read of undefined value `k`"),
        (
            "MultisetAdd(4, m)",
            "added value 4 is outside the range 0..3",
        ),
        (
            "for a: N do MultisetAdd(a, m) end",
            "multiset `m` exceeds its capacity of 2",
        ),
        (
            "MultisetRemove(i, rows[n]); k := rows[n][i]",
            "the element has been removed",
        ),
        (
            "n := 1; MultisetRemove(i, rows[n])",
            "the index ranges over another multiset",
        ),
    ] {
        let result = check_items(&format!(
            "startstate begin n := 0; MultisetAdd(1, rows[0]); MultisetAdd(1, rows[1]); end;
             choose i: rows[n] do rule true ==> begin {body} end end"
        ));
        let violation = result.violation.expect(body);
        assert!(
            violation.property.contains(message),
            "{body}: {}",
            violation.property
        );
    }
}

/// There are 15 multisets of at most 2 of 4 values. They have 24 elements, and 5 of them have room for 4 additions.
#[test]
fn the_order_of_elements_is_no_part_of_a_state() {
    let result = check_items(
        "startstate begin end;
         ruleset a: N do rule MultisetCount(i: m, true) < 2 ==> begin MultisetAdd(a, m) end end;
         choose i: m do alias element: m[i] do rule true ==> begin MultisetRemove(i, m); element := 3 end end end",
    );
    assert_eq!((result.states, result.transitions), (15, Some(44)));
}

#[test]
fn only_the_enabled_rules_with_the_lowest_priority_number_fire() {
    for (priorities, state_count) in [
        (["10", "20"], 2),
        (["20", "10"], 5),
        (["", "0"], 8),
        (["", "1"], 2),
    ] {
        let [first, second] = priorities;
        let result = check_items(&format!(
            "startstate begin n := 0; k := 0 end;
             rule {first} \"first\" n = 0 ==> begin n := 1 end;
             rule {second} \"second\" n = 0 & k < 3 ==> begin k := k + 1 end"
        ));
        assert_eq!(result.states, state_count, "{priorities:?}");
    }
}

#[test]
fn the_words_of_cmurphi_remain_valid_names() {
    let model = parse_text(
        "type union: 0 .. 1; var multiset, choose: union; endchoose, undefined: boolean;
         function ismember(a, b: union): boolean; begin return a = b end;
         function multisetcount(a, b: union): union; begin return a end;
         procedure MultisetAdd(var a: union; b: union); begin a := b end;
         startstate multiset := 1; MultisetAdd(choose, multisetcount(multiset, 0));
           undefined := true; endchoose := undefined; end;
         invariant ismember(multiset, choose) & endchoose;",
    );
    assert_eq!(model.cmurphi_construct, None);
    let result = run_product(&model.source, &create_plain_options()).unwrap();
    assert_eq!(result.verdict, Verdict::Verified);
}

/// The encoding has a counter for each possible message, and a pair of variables for the union.
#[test]
fn rumur_counts_the_same_states_in_an_encoding() {
    let model = "type P: scalarset(3); Node: union { enum { Home }, P }; Bit: 0 .. 1;
          Message: record target: P; bit: Bit; end;
        var net: multiset [4] of Message; owner: Node; bits: array [P] of Bit;
        startstate owner := Home; clear bits; end;
        ruleset p: P do rule owner != p & MultisetCount(i: net, true) < 4 ==> var message: Message; begin
          message.target := p; message.bit := bits[p]; bits[p] := 1 - bits[p]; MultisetAdd(message, net); end; end;
        choose i: net do rule net[i].bit = 1 ==> begin owner := net[i].target; MultisetRemove(i, net); end; end;
        rule IsMember(owner, P) ==> begin MultisetRemovePred(i: net, net[i].target = owner); owner := Home; end;";
    let encoding = "type P: scalarset(3); Bit: 0 .. 1;
        var net: array [P] of array [Bit] of 0 .. 4; size: 0 .. 4; is_home: boolean; owner: P; bits: array [P] of Bit;
        startstate clear net; size := 0; is_home := true; clear bits; end;
        ruleset p: P do rule (is_home | owner != p) & size < 4 ==> begin
          net[p][bits[p]] := net[p][bits[p]] + 1; size := size + 1; bits[p] := 1 - bits[p]; end; end;
        ruleset p: P; copy: 1 .. 4 do rule net[p][1] >= copy ==> begin
          is_home := false; owner := p; net[p][1] := net[p][1] - 1; size := size - 1; end; end;
        rule !is_home ==> begin
          size := size - net[owner][0] - net[owner][1]; clear net[owner]; is_home := true; undefine owner; end;";
    let [actual, encoded] = [model, encoding].map(|text| {
        [false, true].map(|symmetry| {
            let options = RunOptions {
                symmetry: Some(symmetry),
                ..create_plain_options()
            };
            let result = run_product(text, &options).unwrap();
            (result.states, result.transitions.unwrap())
        })
    });
    assert_eq!(actual, encoded);
    assert!(actual[1].0 < actual[0].0 / 4, "{actual:?}");
    let expected = run_rumur(encoding, DeadlockMode::Off);
    assert_eq!(
        actual[0],
        (
            expected.state_count.into(),
            expected.transition_count.into()
        )
    );
}
