//! The shape of the IR. Differential tests against the interpreter check its meaning.

use std::collections::BTreeSet;

use fleetcheck_model::ir::{Base, Effects, Expr, Kind, Program};
use fleetcheck_murphi::{LowerOptions, lower_model, parse_model};

use crate::{DIALECT, compile_source};

const DECLARATIONS: &str = "const ENABLED: false; type Id: 0..2;
    var workers: array [Id] of record busy: boolean; token: Id end; leader: Id; flag: boolean;
    function is_busy(id: Id): boolean; begin return workers[id].busy end;
    function is_current(token: Id): boolean; begin return flag & leader = token end;
    procedure toggle(var value: boolean); begin value := !value end;";

fn compile_rules(rules: &str) -> Program {
    compile_source(format!("{DECLARATIONS} {rules}")).unwrap()
}

/// Returns the names of the fields that `expr` accesses, in alphabetical order.
fn list_fields(program: &Program, expr: &Expr) -> String {
    let mut names = BTreeSet::new();
    expr.visit_accesses(|access| {
        if access.location.base == Base::State {
            names.extend(
                access
                    .list_slots()
                    .map(|slot| program.layout.get_fields()[slot].name.as_str()),
            );
        }
    });
    Vec::from_iter(names).join(" ")
}

fn list_conjunct_fields(program: &Program, rule: usize) -> Vec<String> {
    let conjuncts = program.rules[rule].guard.get_conjuncts();
    conjuncts
        .iter()
        .map(|conjunct| list_fields(program, conjunct))
        .collect()
}

#[test]
fn instantiates_rulesets_with_the_last_parameter_fastest() {
    let program = compile_rules("ruleset a: boolean; b := 4 to 1 by -2 do rule end end");
    let values: Vec<_> = program
        .rules
        .iter()
        .map(|rule| {
            let [(_, a), (_, b)] = &rule.instance.parameters[..] else {
                panic!("expected two parameters")
            };
            format!("{a} {b}")
        })
        .collect();
    assert_eq!(values, ["false 4", "false 2", "true 4", "true 2"]);
}

#[test]
fn accesses_one_element_through_calls_and_aliases() {
    let program = compile_rules(
        "ruleset id: Id do alias worker: workers[id] do rule is_busy(id) ==> toggle(worker.busy) end end end",
    );
    assert_eq!(
        list_fields(&program, &program.rules[1].guard),
        "workers[1].busy"
    );
    assert_eq!(
        list_fields(&program, &program.rules[1].body),
        "workers[1].busy"
    );
    assert!(program.functions.is_empty());
}

#[test]
fn removes_branches_on_constants() {
    let program = compile_rules(
        "rule ENABLED -> flag ==> for id: Id do if id = 2 | ENABLED then toggle(workers[id].busy) end end end",
    );
    assert!(program.rules[0].guard.get_conjuncts().is_empty());
    assert_eq!(
        list_fields(&program, &program.rules[0].body),
        "workers[2].busy"
    );
}

#[test]
fn splits_guards_through_functions_and_quantifiers() {
    let program = compile_rules(
        "rule is_current(workers[0].token) & !exists id: Id do id > 0 & is_busy(id) end ==> end",
    );
    assert_eq!(
        list_conjunct_fields(&program, 0),
        [
            "flag",
            "leader workers[0].token",
            "workers[1].busy",
            "workers[2].busy"
        ]
    );
}

#[test]
fn splits_guards_under_an_alias_with_a_dynamic_index() {
    let program =
        compile_rules("alias worker: workers[leader] do rule flag & worker.busy ==> end end");
    assert_eq!(
        list_conjunct_fields(&program, 0),
        [
            "leader",
            "flag",
            "leader workers[0].busy workers[1].busy workers[2].busy"
        ]
    );
}

#[test]
fn keeps_large_loops_and_recursion_for_run_time() {
    let program = compile_rules(
        "procedure recurse(); recurse() end; rule for i: 0..1000000 do toggle(flag) end end; rule recurse() end",
    );
    assert!(
        program.rules[0]
            .body
            .get_effects()
            .contains(Effects::REPEAT)
    );
    assert!(program.rules[0].body.get_size() < 100);
    let mut limits = Vec::new();
    program.functions[0].body.visit_nodes(&mut |node| {
        if let Kind::Call(0, _, limit) = node.get_kind() {
            limits.push(program.failures[*limit as usize].is_limit);
        }
    });
    assert_eq!(limits, [true]);
}

#[test]
fn turns_a_witness_cover_into_a_violation() {
    let model = parse_model("model.m", DIALECT, &[]).unwrap();
    let lower_witness = |cover| {
        lower_model(
            &model,
            &LowerOptions {
                witness: Some(cover),
            },
        )
        .unwrap()
    };

    let statement = lower_witness(0);
    assert!(matches!(statement.witness, Some((0, _))));

    let declaration = lower_witness(1);
    let condition = &statement.cover_conditions[0].1;
    assert!(declaration.cover_conditions.is_empty());
    assert_eq!(declaration.invariants[1].instance.name, "done");
    assert_eq!(declaration.invariants[1].value.get_conjuncts().len(), 2);
    assert!(matches!(condition.value.get_kind(), Kind::Any(_)));
}
