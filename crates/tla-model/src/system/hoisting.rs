//! Tests the conjuncts of a handler that read no state before those that do. See `journal/design/splitting.md`.
//!
//! In `\E s \in Servers : \E m \in messages : P(m) /\ s = m.dest /\ ...`, each instance for `s` evaluates `P` on
//! every message. Where `s = m.dest` is false, only the errors of `P` matter, and the first instance finds those.

use std::sync::Arc;

use fleetcheck_tla::{Binder, Builtin};
use rustc_hash::FxHashSet;

use crate::code::nodes::{create_builtin, create_node, list_operands};
use crate::code::signature::SignatureWriter;
use crate::code::{Closure, Code, Node, NodeKind, Register, Rule};
use crate::planted::PlantedFault;

/// A hoisted guard has at most this many nodes.
const MAX_GUARD_NODE_COUNT: usize = 64;

/// Returns the actions of `rules`. Together they have the same steps, and the first that fails is the same.
pub fn hoist_guards(rules: &[Rule]) -> Vec<Closure> {
    let (mut writer, mut known_prefixes) = (SignatureWriter::default(), FxHashSet::default());
    let hoist_rule = |Rule { action, .. }: &Rule| {
        let bindings = &action.bindings;
        let mut is_known = |code: Code| {
            let bindings = bindings.clone();
            let signature = writer.write_closure(&Closure { code, bindings });
            signature.is_some_and(|it| !known_prefixes.insert(it))
        };
        Closure {
            code: hoist_handler(&action.code, &mut is_known).unwrap_or_else(|| action.code.clone()),
            bindings: bindings.clone(),
        }
    };
    rules.iter().map(hoist_rule).collect()
}

/// `is_known` tells whether an earlier rule begins with the given quantifier.
fn hoist_handler(code: &Code, is_known: &mut impl FnMut(Code) -> bool) -> Option<Code> {
    let NodeKind::Binder(Binder::Exists, bounds, body) = &code.kind else {
        return None;
    };
    let replace_body = |body| {
        let kind = NodeKind::Binder(Binder::Exists, bounds.clone(), body);
        Arc::new(Node { kind, ..**code })
    };
    let (mut conjuncts, mut registers) = (Vec::new(), Vec::new());
    list_guards(body, &mut conjuncts, &mut registers);
    let (mut guards, mut are_known, mut is_useful) = (Vec::new(), true, false);
    for (index, conjunct) in conjuncts.iter().enumerate() {
        if !is_plain_test(conjunct) {
            are_known &= is_known(replace_body(create_builtin(
                Builtin::And,
                &conjuncts[..=index],
            )));
        } else if are_known || PlantedFault::UncoveredGuard.is_planted() {
            is_useful |= guards.len() < index;
            guards.push(conjunct.clone());
        }
    }
    is_useful.then_some(())?;
    // Where a guard fails, the original conjuncts decide whether that is an error.
    let negate = |condition| create_builtin(Builtin::Not, [condition]);
    let guard = create_node(NodeKind::Scope(
        registers,
        create_builtin(Builtin::And, guards),
    ));
    let test = negate(create_node(NodeKind::Attempt(negate(guard))));
    Some(replace_body(create_builtin(
        Builtin::And,
        [test, body.clone()],
    )))
}

/// Appends the leading conjuncts of `code` that have no primes, and the registers of their scopes. Returns whether
/// they are all of `code`.
fn list_guards(code: &Code, conjuncts: &mut Vec<Code>, registers: &mut Vec<Register>) -> bool {
    match &code.kind {
        NodeKind::Builtin(Builtin::And, operands) => {
            (operands.iter()).all(|operand| list_guards(operand, conjuncts, registers))
        }
        NodeKind::Scope(own_registers, body) => {
            registers.extend(own_registers);
            list_guards(body, conjuncts, registers)
        }
        NodeKind::Action(_, body) => list_guards(body, conjuncts, registers),
        _ => {
            conjuncts.extend((!code.facts.has_primes).then(|| code.clone()));
            !code.facts.has_primes
        }
    }
}

/// Whether `code` reads no state, and its evaluation is short and raises no doubt.
fn is_plain_test(code: &Code) -> bool {
    use Builtin::*;
    let mut pending = vec![code];
    for _ in 0..MAX_GUARD_NODE_COUNT {
        let Some(code) = pending.pop() else {
            return true;
        };
        match code.kind {
            NodeKind::Constant(_)
            | NodeKind::Local(_)
            | NodeKind::Cached(..)
            | NodeKind::Deferred(..)
            | NodeKind::Scope(..)
            | NodeKind::Builtin(
                And | Or | Not | Equal | NotEqual | In | NotIn | SetLiteral | Apply | Less
                | LessEqual | Greater | GreaterEqual,
                _,
            ) => pending.extend(list_operands(&code.kind)),
            _ => return false,
        }
    }
    false
}
