//! Read and write sets are tight, and filters keep every rule that may fail.

use std::sync::Arc;

use fleetcheck_codegen::{CompiledModel, compile_program};
use fleetcheck_model::{Expansion, Model, Outcome};
use fleetcheck_murphi::{LowerOptions, lower_model, parse_model};

const DECLARATIONS: &str = "
    type Cell: record key: 0..3; value: 0..3; end;
    var index: 0..1; cells: array [0..3] of Cell; count: 0..3; unset: 0..3;
    startstate begin clear index; clear cells; clear count; end;
    startstate begin index := 1; clear cells; count := 3; end;";

fn compile_rules(rules: &str) -> CompiledModel {
    let model = parse_model("test.m", format!("{DECLARATIONS}{rules}"), &[]).unwrap();
    compile_program(lower_model(&model, &LowerOptions::default()).unwrap(), 2).unwrap()
}

/// Returns the names of the fields that the first rule reads, and of those that it writes.
fn list_footprint(rules: &str) -> [String; 2] {
    let model = compile_rules(rules);
    let description = model.get_description();
    [
        &description.rules[0].read_mask,
        &description.rules[0].write_mask,
    ]
    .map(|mask| {
        let fields = description
            .fields
            .iter()
            .filter(|field| field.get_code(mask) != 0);
        fields
            .map(|field| field.name.as_str())
            .collect::<Vec<_>>()
            .join(" ")
    })
}

fn get_start_state(model: &CompiledModel) -> [u64; 1] {
    let mut state = [0];
    assert_eq!(
        model.run_start_state(0, &mut state, &mut []),
        Outcome::Fired
    );
    state
}

/// Returns whether the expander finds a failure in the start state, where no rule fires.
fn has_failure(rules: &str) -> bool {
    let (model, mut expansion) = (Arc::new(compile_rules(rules)), Expansion::default());
    let state = get_start_state(&model);
    (model.create_expander()).expand_states(&state, None, &mut expansion, &mut []);
    assert!(expansion.get_transitions().is_empty());
    !expansion.failures.is_empty()
}

#[test]
fn dynamic_index_touches_only_reachable_fields() {
    let footprint = list_footprint("rule begin cells[index + 1].value := count; end;");
    assert_eq!(footprint, ["index count", "cells[1].value cells[2].value"]);
}

#[test]
fn guard_narrows_dynamic_index() {
    let footprint = list_footprint("rule count >= 3 ==> begin cells[count].key := 1; end;");
    assert_eq!(footprint, ["count", "cells[3].key"]);
}

#[test]
fn divisor_that_a_guard_narrows_to_zero_writes_nothing() {
    let rule = "rule count = 0 ==> cells[(index * 100) % count].key := 1 end;";
    assert_eq!(list_footprint(rule)[1], "");
}

#[test]
fn local_copy_of_aggregate_touches_only_changed_fields() {
    let rule = "rule var next: array [0..3] of Cell; begin next := cells; next[2].key := next[0].value; cells := next; end;";
    assert_eq!(list_footprint(rule), ["cells[0].value", "cells[2].key"]);
}

#[test]
fn rule_reads_inputs_of_affected_assumptions_only() {
    let rules = "rule begin count := 1; end; assume count >= index; assume cells[0].key < 2;";
    assert_eq!(list_footprint(rules), ["index count", "count"]);
}

#[test]
fn field_that_a_rule_undefines_keeps_its_check() {
    let model = compile_rules(
        "rule begin undefine cells[1]; end; rule begin cells[0] := cells[1]; end; rule begin count := cells[0].key; end;",
    );
    let mut state = get_start_state(&model);
    let outcomes = [0, 1, 2].map(|rule| model.fire_rule(rule, &state.clone(), &mut state, &mut []));
    assert!(
        matches!(
            outcomes,
            [Outcome::Fired, Outcome::Fired, Outcome::Failed(_)]
        ),
        "{outcomes:?}"
    );
}

#[test]
fn false_conjunct_excludes_rule_unless_earlier_one_may_fail() {
    assert!(!has_failure("rule count = 1 & unset = 2 ==> begin end;"));
    assert!(!has_failure(
        "rule (isundefined(unset) | count = 2) & count = 1 ==> begin end;"
    ));
    assert!(!has_failure(
        "rule !isundefined(unset) & unset = 1 ==> begin end;"
    ));
    assert!(has_failure("rule unset = 1 & count = 1 ==> begin end;"));
    assert!(has_failure("rule unset = count & index = 1 ==> begin end;"));
}

#[test]
fn predicates_are_evaluated_independently() {
    let model = compile_rules("rule count = 1 & unset = 1 & index = 0 ==> begin end;");
    let predicates = model
        .compile_predicates(model.get_program().rules[0].guard.get_conjuncts())
        .unwrap();
    let (mut false_set, mut failing_set) = ([0], [0]);
    predicates.evaluate_predicates(&get_start_state(&model), &mut false_set, &mut failing_set);
    assert_eq!((false_set, failing_set), ([0b001], [0b010]));
}

#[test]
fn rules_that_wait_for_a_constant_field_are_removed_with_their_writes() {
    let source = "
        var flags: array [0..399] of boolean; count: 0..3;
        startstate begin for i: 0..399 do flags[i] := false; end; count := 0; end;
        ruleset i: 0..398 do rule i != 2 & flags[i] ==> begin flags[i + 1] := true; end; end;
        rule count = 3 ==> begin flags[0] := true; end;
        rule count < 3 ==> begin count := count + 1; end;";
    let model = parse_model("test.m", source, &[]).unwrap();
    let model = compile_program(lower_model(&model, &LowerOptions::default()).unwrap(), 2).unwrap();
    let (description, rules) = (model.get_description(), &model.get_program().rules);
    let live_rules = (0..rules.len()).filter(|&rule| rules[rule].guard.get_constant() != Some(0));
    assert_eq!(Vec::from_iter(live_rules), [0, 1, 399, 400]);
    let varying_words = (0..13).filter(|&word| description.constant_words[word].is_none());
    assert_eq!(Vec::from_iter(varying_words), [0, 12]);

    let (mut state, mut successor, mut expansion) = ([0; 13], [0; 13], Expansion::default());
    model.run_start_state(0, &mut state, &mut []);
    assert_eq!(
        model.fire_rule(400, &state, &mut successor, &mut []),
        Outcome::Fired
    );
    assert!(successor[..12] == state[..12] && successor[12] != state[12]);
    (Arc::new(model).create_expander()).expand_states(&state, None, &mut expansion, &mut []);
    assert_eq!(expansion.get_successors(), successor);
}
