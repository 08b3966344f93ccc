//! Splits `\E m \in S : A(m) \/ B(m)` into one rule per action, so that each has its own coverage.

use std::sync::Arc;

use fleetcheck_tla::{Binder, Builtin, DefinitionId};

use crate::code::{Closure, Code, Node, NodeKind};
use crate::compiler::is_pattern_test;
use crate::system::Rule;

/// A disjunct, and the definitions that enclose it, outermost first.
type Handler = (Code, Vec<DefinitionId>);

pub fn split_handlers(rule: &Rule) -> Vec<Rule> {
    let create_rule = |(code, definitions): Handler| Rule {
        action: Closure {
            code,
            bindings: rule.action.bindings.clone(),
        },
        definitions: [rule.definitions.clone(), definitions].concat(),
    };
    list_handlers(&rule.action.code)
        .into_iter()
        .map(create_rule)
        .collect()
}

fn list_handlers(code: &Code) -> Vec<Handler> {
    // The facts of the whole also cover each part.
    let wrap_handlers = |body: &Code, create_kind: &dyn Fn(Code) -> NodeKind| {
        let wrap = |(body, definitions): Handler| {
            let kind = create_kind(body);
            (Arc::new(Node { kind, ..**code }), definitions)
        };
        list_handlers(body)
            .into_iter()
            .map(wrap)
            .collect::<Vec<_>>()
    };
    match &code.kind {
        NodeKind::Binder(Binder::Exists, bounds, body) => wrap_handlers(body, &|body| {
            NodeKind::Binder(Binder::Exists, bounds.clone(), body)
        }),
        NodeKind::Scope(registers, body) => {
            wrap_handlers(body, &|body| NodeKind::Scope(registers.clone(), body))
        }
        NodeKind::Case(arms, None)
            if let [(test, body)] = &arms[..]
                && is_pattern_test(test) =>
        {
            wrap_handlers(body, &|body| {
                NodeKind::Case(vec![(test.clone(), body)], None)
            })
        }
        NodeKind::Deferred(_, body) if code.facts.has_primes => list_handlers(body),
        NodeKind::Action(definition, body) => {
            let mut handlers = list_handlers(body);
            for (_, definitions) in &mut handlers {
                definitions.insert(0, *definition);
            }
            handlers
        }
        NodeKind::Builtin(Builtin::Or, disjuncts)
            if let handlers = disjuncts.iter().flat_map(list_handlers).collect::<Vec<_>>()
                && handlers
                    .iter()
                    .any(|(_, definitions)| !definitions.is_empty()) =>
        {
            handlers
        }
        _ => vec![(code.clone(), Vec::new())],
    }
}
