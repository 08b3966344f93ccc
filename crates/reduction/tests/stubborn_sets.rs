//! Compares searches under stubborn sets with full searches, on models that unsound reductions get wrong.

mod support;

use std::collections::{BTreeSet, HashSet};

use fleetcheck_codegen::CompiledModel;
use fleetcheck_model::{Model, Outcome, PropertyKind, StubbornSets};
use fleetcheck_reduction::{GuardedStubbornSets, StubbornError};

/// Two counters that no property reads, so that most states have a reduced set.
const BACKGROUND: &str = "
    var ticks: array [0..1] of 0..3;
    ruleset i: 0..1 do rule ticks[i] < 3 ==> begin ticks[i] := ticks[i] + 1; end; end;";

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Finding {
    Failure,
    Invariant(usize),
    Goal(usize),
    Cover,
    Deadlock(Vec<u64>),
}

/// Explores past violations, and returns everything found and the number of states.
fn explore_model(
    model: &CompiledModel,
    sets: Option<&GuardedStubbornSets>,
) -> (BTreeSet<Finding>, usize) {
    let description = model.get_description();
    let mut covers = vec![0; description.covers.len()];
    let mut successor = vec![0; description.word_count];
    model.run_start_state(0, &mut successor, &mut covers);
    let mut visited = HashSet::from([successor.clone()]);
    let mut stack = vec![successor.clone()];
    let mut findings = BTreeSet::new();
    while let Some(state) = stack.pop() {
        let invariants = (0..description.invariants.len()).filter(|&index| {
            model.evaluate_property(PropertyKind::Invariant, index, &state) != Ok(true)
        });
        let goals = (0..description.liveness.len()).filter(|&index| {
            model.evaluate_property(PropertyKind::Liveness, index, &state) == Ok(true)
        });
        findings.extend(
            invariants
                .map(Finding::Invariant)
                .chain(goals.map(Finding::Goal)),
        );
        let mut selected = vec![u64::MAX; description.rules.len().div_ceil(64)];
        if let Some(sets) = sets {
            sets.select_rules(&state, &mut selected);
        }
        let mut is_deadlock = true;
        for rule in (0..description.rules.len()).filter(|r| selected[r / 64] >> (r % 64) & 1 != 0) {
            match model.fire_rule(rule, &state, &mut successor, &mut covers) {
                Outcome::Fired => {
                    is_deadlock &= successor == state;
                    if visited.insert(successor.clone()) {
                        stack.push(successor.clone());
                    }
                }
                Outcome::Pruned => is_deadlock = false,
                Outcome::Failed(_) => _ = findings.insert(Finding::Failure),
                Outcome::Disabled => {}
            }
        }
        findings.extend(is_deadlock.then_some(Finding::Deadlock(state)));
    }
    findings.extend(covers.contains(&1).then_some(Finding::Cover));
    (findings, visited.len())
}

/// Checks that the reduced search is smaller, and finds what the full one does, `expected` included.
fn check_reduction(items: &str, expected: Finding) {
    let (_, model) = support::compile_model(&format!(
        "var x, y, z: 0..3; u: 0..1; cells: array [0..3] of 0..3; {BACKGROUND}
         startstate begin clear x; clear y; clear z; clear u; clear cells; clear ticks; end;
         {items}"
    ));
    let sets = GuardedStubbornSets::new(model.clone(), true).unwrap();
    let (full_findings, full_count) = explore_model(&model, None);
    let (findings, count) = explore_model(&model, Some(&sets));
    assert!(full_findings.contains(&expected), "{full_findings:?}");
    assert_eq!(findings, full_findings);
    assert!(count < full_count, "{count} of {full_count} states");
}

const POSTPONED_RULE: &str = "rule begin x := (x + 1) % 4; end;
    rule y = 0 ==> begin y := 1; z := 1; end; rule y = 0 ==> begin y := 2; end; invariant z = 0;";

#[test]
fn fires_a_rule_that_a_cycle_could_postpone() {
    check_reduction(POSTPONED_RULE, Finding::Invariant(0));
}

#[test]
fn misses_the_postponed_rule_without_the_proviso() {
    let (_, model) = support::compile_model(&format!(
        "var x, y, z: 0..3; startstate begin x := 0; y := 0; z := 0; end; {POSTPONED_RULE}"
    ));
    let sets = GuardedStubbornSets::new(model.clone(), true).unwrap();
    assert!(
        explore_model(&model, Some(&sets.remove_proviso()))
            .0
            .is_empty()
    );
}

#[test]
fn waits_for_a_rule_that_another_process_enables() {
    let items = "rule x = 0 ==> begin x := 1; end; rule y < 3 ==> begin y := y + 1; end;
                 rule y = 3 & x = 0 ==> begin error \"reached\"; end;";
    check_reduction(items, Finding::Failure);
}

#[test]
fn visits_an_intermediate_state_that_a_property_observes() {
    let rules = "rule x < 3 ==> begin x := x + 1; end; rule y < 3 ==> begin y := y + 1; end;";
    check_reduction(
        &format!("{rules} invariant !(x = 1 & y = 2);"),
        Finding::Invariant(0),
    );
    check_reduction(
        &format!("{rules} invariant x - y != -3;"),
        Finding::Invariant(0),
    );
    check_reduction(
        &format!("{rules} liveness x = 1 & y = 2;"),
        Finding::Goal(0),
    );
    let cover = "rule x = 1 ==> begin cover \"both\" y = 2; end;";
    check_reduction(&format!("{rules} {cover}"), Finding::Cover);
}

/// The last conjunct stays false, yet the guard fails once `u` is undefined.
#[test]
fn finds_a_failure_before_a_false_conjunct() {
    let items = "rule x = 0 ==> begin x := 1; end; rule y = 0 ==> begin y := 1; undefine u; end;
                 rule x = 0 & u = 0 & z = 1 ==> begin z := 0; end;";
    check_reduction(items, Finding::Failure);
}

#[test]
fn follows_a_dynamic_index() {
    let items = "rule cells[2] = 0 ==> begin cells[2] := 1; end;
                 rule y < 2 ==> begin y := y + 1; end;
                 rule y = 2 & z = 0 ==> begin z := 2 - cells[y]; end; invariant z != 2;";
    check_reduction(items, Finding::Invariant(0));
}

#[test]
fn keeps_the_only_order_that_an_assumption_allows() {
    let items = "rule x = 0 ==> begin x := 1; end; rule y < 2 ==> begin y := y + 1; end;
                 assume !(x = 1 & y = 1); invariant y != 2;";
    check_reduction(items, Finding::Invariant(0));
    let items = "rule x = 0 ==> begin x := 1; end; rule y = 0 ==> begin y := 1; end;
                 rule z = 0 ==> begin assume y = 1 & x = 0; z := 1; end; invariant z = 0;";
    check_reduction(items, Finding::Invariant(0));
}

#[test]
fn selects_among_more_than_64_rules() {
    let items =
        "ruleset i: 0..99 do rule x = i % 4 & y = i / 25 ==> begin x := (x + 1) % 4; end; end;
                 rule y < 3 & x = 3 ==> begin y := y + 1; end; invariant y != 3;";
    check_reduction(items, Finding::Invariant(0));
}

/// The second invariant reads every `step`, but distinguishes only the critical one.
#[test]
fn reduces_loosely_coupled_processes_tenfold() {
    for invariant in [
        "forall p: P do forall q: P do step[p] = 9 & step[q] = 9 -> p = q end end",
        "count_holders() <= 1",
    ] {
        let (_, model) = support::compile_model(&format!(
            "type P: 0..4; var step: array [P] of 0..9; is_locked: boolean;
             function count_holders(): 0..5; var total: 0..5; begin
               total := 0; for p: P do if step[p] = 9 then total := total + 1; end; end;
               return total; end;
             startstate begin clear step; is_locked := false; end;
             ruleset p: P do
               rule step[p] < 8 ==> begin step[p] := step[p] + 1; end;
               rule !is_locked & step[p] = 8 ==> begin is_locked := true; step[p] := 9; end;
               rule step[p] = 9 ==> begin is_locked := false; step[p] := 0; end;
             end;
             invariant {invariant};"
        ));
        let sets = GuardedStubbornSets::new(model.clone(), true).unwrap();
        let (full_findings, full_count) = explore_model(&model, None);
        let (findings, count) = explore_model(&model, Some(&sets));
        assert_eq!(findings, full_findings);
        assert!(10 * count <= full_count, "{count} of {full_count} states");
    }
}

#[test]
fn refuses_too_many_rules() {
    let (_, model) = support::compile_model(
        "var x: boolean; startstate begin end; ruleset i: 0..20000 do rule begin end; end;",
    );
    let result = GuardedStubbornSets::new(model, true);
    assert!(matches!(result, Err(StubbornError::TooLarge(20001))));
}

/// Generates a model in which each rule mostly touches the variable of one process.
fn generate_model(random: &mut fastrand::Rng) -> String {
    let generate_atom = |random: &mut fastrand::Rng| {
        let [i, j, value] = [(); 3].map(|()| random.usize(..4));
        match random.usize(..12) {
            0 => format!("v[v[{i}]] != {value}"),
            1 => format!("v[{i}] != v[{j}]"),
            2 => format!("count_values({value}) < 2"),
            3 => format!("(v[{i}] < {value} | u = 0)"),
            4 => format!("(v[{i}] = {value} ? v[{j}] : 0) != 1"),
            5..8 => format!("v[{i}] <= {value}"),
            _ => format!("v[{i}] != {value}"),
        }
    };
    let mut text = "var v: array [0..3] of 0..3; u: 0..1;
        function count_values(value: 0..3): 0..4; var total: 0..4; begin total := 0;
          for i: 0..3 do if v[i] = value then total := total + 1; end; end; return total; end;
        startstate begin for i: 0..3 do v[i] := i % 2; end; u := 0; end;"
        .to_owned();
    for rule in 0..random.usize(8..16) {
        let (own, other, next) = (rule % 4, random.usize(..4), random.usize(..4));
        let (current, atom) = ((rule / 4 + own % 2) % 4, generate_atom(random));
        let step = format!("v[{own}] := (v[{own}] + 1) % 4;");
        let (guard, body) = match random.usize(..24) {
            0 => ("true", format!("{step} undefine u;")),
            1 => ("true", format!("{step} v[{other}] := {next};")),
            2 => ("true", format!("assume {atom}; {step}")),
            3 => ("true", format!("assert {atom}; {step}")),
            4 => ("true", format!("v[{own}] := v[{other}];")),
            5 | 6 => ("true", format!("if {atom} then {step} end;")),
            7..12 => (&atom[..], step),
            12..16 => ("true", format!("v[{own}] := {next};")),
            _ => ("true", step),
        };
        text += &format!("rule v[{own}] = {current} & {guard} ==> begin {body} end;\n");
    }
    let [a, b, c, d, e] = [(); 5].map(|()| generate_atom(random));
    text + &match random.usize(..4) {
        0 => format!("invariant ({a} | {b}) & ({c} | {d} | {e});"),
        1 => format!("invariant {a} | {b} | {c}; assume {d} | {e};"),
        2 => format!("liveness !({a}) & !({b}) & {c};"),
        _ => format!("invariant {a} | {b}; invariant {c} | {d};"),
    }
}

#[test]
fn preserves_all_findings_of_random_models() {
    let seed_count =
        std::env::var("FLEETCHECK_SEED_COUNT").map_or(300, |text| text.parse().unwrap());
    let mut reduced_count = 0;
    for seed in 0..seed_count {
        let text = generate_model(&mut fastrand::Rng::with_seed(seed));
        let (_, model) = support::compile_model(&text);
        let sets = GuardedStubbornSets::new(model.clone(), true).unwrap();
        let (expected, full_count) = explore_model(&model, None);
        let (findings, count) = explore_model(&model, Some(&sets));
        assert_eq!(findings, expected, "seed {seed}: {text}");
        reduced_count += u64::from(count < full_count);
    }
    assert!(
        2 * reduced_count > seed_count,
        "{reduced_count} models were reduced"
    );
}
