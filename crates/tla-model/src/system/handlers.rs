//! Splits an action into its *handlers*, so that each has its own coverage: `A` and `B` in
//! `\E m \in S : A(m) \/ B(m)`, in `P /\ (A \/ B)` and in `IF P THEN A ELSE B`.

use std::sync::Arc;

use fleetcheck_tla::{Binder, Builtin, DefinitionId, Specification};
use itertools::Itertools;

use super::System;
use crate::code::Rule;
use crate::code::nodes::{create_builtin, create_constant, create_node, list_operands};
use crate::code::{Closure, Code, Node, NodeKind};
use crate::compiler::is_pattern_test;
use crate::value::Value;

/// Each handler repeats the guards before it, so an action with more is not split there.
const MAX_GUARDED_HANDLER_COUNT: usize = 32;
/// Begins the remark that a handler has fired.
const REMARK_PREFIX: &str = "fired: ";

/// An alternative, and the definitions that enclose it, outermost first.
type Handler = (Code, Vec<DefinitionId>);

fn replace_code(rule: &Rule, code: Code) -> Rule {
    let bindings = rule.action.bindings.clone();
    Rule {
        action: Closure { code, bindings },
        ..rule.clone()
    }
}

/// Splits `rule` into the handlers that name a step, which are those behind no guard.
pub fn split_handlers(rule: &Rule) -> Vec<Rule> {
    let create_rule = |(code, definitions): Handler| Rule {
        definitions: [rule.definitions.clone(), definitions].concat(),
        ..replace_code(rule, code)
    };
    Vec::from_iter(
        list_handlers(&rule.action.code, false)
            .into_iter()
            .map(create_rule),
    )
}

/// Splits `rule` into all of its handlers, which keep its name.
pub fn split_guarded_handlers(rule: &Rule, specification: &Specification) -> Vec<Rule> {
    let handlers = list_handlers(&rule.action.code, true);
    if !(2..=MAX_GUARDED_HANDLER_COUNT).contains(&handlers.len()) {
        return vec![rule.clone()];
    }
    // A definition that is a mere conjunct of another handler may fire there.
    let is_handler = |id: &&DefinitionId| {
        let mut others = handlers.iter().filter(|it| !it.1.contains(id)).peekable();
        others.peek().is_some() && others.all(|(code, _)| !uses_action(code, **id))
    };
    let get_name = |id: &DefinitionId| specification.definitions[*id].name.as_str();
    let step_name = rule.definitions.last().map_or("Next", get_name);
    let create_rule = |(code, definitions): &Handler| Rule {
        handler_names: (definitions.iter().filter(is_handler))
            .map(|id| format!("{} in {step_name}", get_name(id)))
            .collect(),
        ..replace_code(rule, code.clone())
    };
    let rules = Vec::from_iter(handlers.iter().map(create_rule));
    match rules.iter().all(|rule| rule.handler_names.is_empty()) {
        true => vec![rule.clone()],
        false => rules,
    }
}

fn uses_action(code: &Code, definition: DefinitionId) -> bool {
    matches!(code.kind, NodeKind::Action(id, _) if id == definition)
        || (list_operands(&code.kind).into_iter())
            .any(|operand| operand.facts.has_primes && uses_action(operand, definition))
}

fn list_handlers(code: &Code, enters_guards: bool) -> Vec<Handler> {
    let wrap_handlers = |body: &Code, wrap: &dyn Fn(Code) -> Code| {
        let handlers = list_handlers(body, enters_guards).into_iter();
        Vec::from_iter(handlers.map(|(body, definitions)| (wrap(body), definitions)))
    };
    // The facts of the whole also cover each part.
    let replace_kind = |kind| Arc::new(Node { kind, ..**code });
    let disabled = || create_constant(Value::FALSE);
    let handlers = match &code.kind {
        _ if !code.facts.has_primes => Vec::new(),
        NodeKind::Binder(Binder::Exists, bounds, body) => wrap_handlers(body, &|body| {
            replace_kind(NodeKind::Binder(Binder::Exists, bounds.clone(), body))
        }),
        NodeKind::Scope(registers, body) => wrap_handlers(body, &|body| {
            replace_kind(NodeKind::Scope(registers.clone(), body))
        }),
        NodeKind::Deferred(_, body) => list_handlers(body, enters_guards),
        NodeKind::Action(definition, body) => {
            let mut handlers = list_handlers(body, enters_guards);
            for (_, definitions) in &mut handlers {
                definitions.insert(0, *definition);
            }
            handlers
        }
        NodeKind::Builtin(Builtin::Or, disjuncts) => Vec::from_iter(
            disjuncts
                .iter()
                .flat_map(|it| list_handlers(it, enters_guards)),
        ),
        NodeKind::Builtin(Builtin::And, conjuncts)
            if let [guards @ .., action] = &conjuncts[..]
                && enters_guards
                && !guards.iter().any(|guard| guard.facts.has_primes) =>
        {
            wrap_handlers(action, &|action| {
                create_builtin(Builtin::And, [guards, &[action]].concat())
            })
        }
        NodeKind::Builtin(Builtin::If, operands) if enters_guards => {
            let select_branch = |index: usize, body| {
                let mut operands = [operands[0].clone(), disabled(), disabled()];
                operands[index] = body;
                create_builtin(Builtin::If, operands)
            };
            [1, 2]
                .map(|index| wrap_handlers(&operands[index], &|body| select_branch(index, body)))
                .concat()
        }
        NodeKind::Case(arms, other)
            if enters_guards
                || matches!((&arms[..], other), ([(test, _)], None) if is_pattern_test(test)) =>
        {
            let select_arm = |selected: usize, body: Code| {
                let get_body = |index| {
                    if index == selected {
                        body.clone()
                    } else {
                        disabled()
                    }
                };
                let tests = arms.iter().map(|(test, _)| test.clone());
                let other = other.as_ref().map(|_| get_body(arms.len()));
                create_node(NodeKind::Case(
                    tests.zip((0..).map(get_body)).collect(),
                    other,
                ))
            };
            let bodies = arms.iter().map(|(_, body)| body).chain(other).enumerate();
            Vec::from_iter(
                bodies.flat_map(|(index, body)| wrap_handlers(body, &|it| select_arm(index, it))),
            )
        }
        _ => Vec::new(),
    };
    match handlers
        .iter()
        .any(|(_, definitions)| !definitions.is_empty())
    {
        true => handlers,
        false => vec![(code.clone(), Vec::new())],
    }
}

/// Returns the remarks that the handlers of `probe` have fired.
pub fn create_remarks(probe: &Rule) -> Vec<String> {
    Vec::from_iter(
        probe
            .handler_names
            .iter()
            .map(|name| format!("{REMARK_PREFIX}{name}")),
    )
}

/// Lists the handlers that name no step, each with whether it has fired. Removes the `remarks` that tell so.
pub fn list_handler_coverage(
    system: &System,
    rule_counts: &[u128],
    remarks: &mut Vec<String>,
) -> Vec<(String, bool)> {
    let remarks = Vec::from_iter(remarks.extract_if(.., |it| it.starts_with(REMARK_PREFIX)));
    let fired_rules = (system.rules.iter().zip(rule_counts)).filter(|(_, count)| **count > 0);
    let fired_names = (fired_rules
        .flat_map(|(rule, _)| &rule.handler_names)
        .map(String::as_str))
    .chain(remarks.iter().map(|remark| &remark[REMARK_PREFIX.len()..]));
    let fired_names = rustc_hash::FxHashSet::from_iter(fired_names);
    let rules = (system.rules.iter()).chain(system.handler_probes.iter().flatten());
    let names = rules.flat_map(|rule| &rule.handler_names).unique();
    names
        .map(|name| (name.clone(), fired_names.contains(name.as_str())))
        .collect()
}
