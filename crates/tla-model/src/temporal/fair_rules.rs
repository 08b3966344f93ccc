//! Turns a fair action that is no disjunction of rules into rules of its own, for a search on sets.
//!
//! Those add no edge, because each of their steps is one of the next-state action: by its form, or else by a test
//! that fails otherwise. See `journal/design/fair-rules.md`.

use std::sync::Arc;

use fleetcheck_tla::{Binder, Builtin};

use crate::code::nodes::{create_builtin, create_constant, create_node};
use crate::code::{Closure, Code, Node, NodeKind, Rule};
use crate::value::sets::create_singleton;
use crate::value::{Store, Value};

/// Lists actions that `action` implies, because it adds conjuncts to them.
pub fn list_weaker_actions(action: &Code) -> Vec<Code> {
    let wrap_actions = |body: &Code, create_kind: &dyn Fn(Code) -> NodeKind| {
        let kinds = list_weaker_actions(body).into_iter().map(create_kind);
        kinds
            .map(|kind| Arc::new(Node { kind, ..**action }))
            .collect()
    };
    match &action.kind {
        NodeKind::Deferred(_, body) | NodeKind::Action(_, body) => list_weaker_actions(body),
        NodeKind::Scope(registers, body) => {
            wrap_actions(body, &|it| NodeKind::Scope(registers.clone(), it))
        }
        NodeKind::Binder(Binder::Exists, bounds, body) => wrap_actions(body, &|it| {
            NodeKind::Binder(Binder::Exists, bounds.clone(), it)
        }),
        NodeKind::Builtin(Builtin::And, conjuncts) => (conjuncts.iter())
            .filter(|it| it.facts.has_primes)
            .flat_map(|it| [vec![it.clone()], list_weaker_actions(it)].concat())
            .collect(),
        _ => Vec::new(),
    }
}

/// Returns `rule` with the additional conjunct `condition`, which assigns no variable.
pub fn restrict_rule(rule: &Rule, condition: Code) -> Rule {
    let code = create_builtin(Builtin::And, [rule.action.code.clone(), condition]);
    let bindings = rule.action.bindings.clone();
    Rule {
        action: Closure { code, bindings },
        ..rule.clone()
    }
}

/// Returns `part` in a form that fails on a step which none of `rules` takes. If some of those have a
/// definition of `part`, it tests only them.
pub fn require_inclusion(store: &mut Store, part: &Rule, rules: &[Rule]) -> Rule {
    let is_related =
        |rule: &&Rule| (rule.definitions.last()).is_some_and(|it| part.definitions.contains(it));
    let has_related = rules.iter().any(|it| is_related(&it));
    let mut bind_value = |body, &(register, value): &(usize, Value)| {
        let set = create_constant(create_singleton(store, value));
        create_node(NodeKind::Binder(
            Binder::Exists,
            vec![(register, set)],
            body,
        ))
    };
    let tests = (rules.iter().filter(|it| !has_related || is_related(it))).map(|rule| {
        let Closure { code, bindings } = &rule.action;
        create_node(NodeKind::Attempt(
            bindings.iter().rev().fold(code.clone(), &mut bind_value),
        ))
    });
    let is_included = create_builtin(Builtin::Or, tests.collect::<Vec<_>>());
    let arms = vec![(is_included, create_constant(Value::TRUE))];
    restrict_rule(part, create_node(NodeKind::Case(arms, None)))
}
