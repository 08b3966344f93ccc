//! Evaluates the parts of an action that have no primes.

use fleetcheck_tla::{Binder, Builtin};

use super::Evaluator;
use super::binders::{evaluate_first_bound, test_any_binding, test_any_unformed};
use super::branches::{record_hit, record_hits, run_branches, test_nested};
use super::calls::enter_reference;
use super::universal::test_universal;
use crate::code::{Node, NodeKind};
use crate::fault::{Fallible, Fault};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum GuardMode {
    /// TLC evaluates every disjunct, so an error in one is not hidden by an earlier one that is true.
    Exhaustive,
    /// Only one solution is sought, so a disjunction short-circuits.
    Existential,
}

/// Evaluates a condition that assigns nothing as a part of an action.
pub(super) fn evaluate_guard(
    evaluator: &mut Evaluator,
    node: &Node,
    mode: GuardMode,
) -> Fallible<bool> {
    let node = evaluator.resolve_node(node, |node| !matches!(node.kind, NodeKind::Cached(..)))?;
    let test = |evaluator: &mut Evaluator, node: &Node| evaluate_guard(evaluator, node, mode);
    let test_binding = |evaluator: &mut Evaluator, body: &Node| {
        evaluator.count_step().and_then(|()| test(evaluator, body))
    };
    match &node.kind {
        NodeKind::Builtin(Builtin::Or, operands) if mode == GuardMode::Exhaustive => {
            test_nested(evaluator, |evaluator| {
                run_branches(evaluator, operands.len(), |evaluator, index| {
                    record_guard(evaluator, &operands[index])
                })
            })
        }
        NodeKind::Builtin(builtin @ (Builtin::And | Builtin::Or), operands) => {
            let is_disjunction = *builtin == Builtin::Or;
            for operand in operands {
                if test(evaluator, operand)? == is_disjunction {
                    return Ok(is_disjunction);
                }
            }
            Ok(!is_disjunction)
        }
        NodeKind::Builtin(Builtin::KeepVariables, operands) => test(evaluator, &operands[0]),
        NodeKind::Builtin(Builtin::Implies, operands) => {
            Ok(!evaluator.evaluate_condition(&operands[0])? || test(evaluator, &operands[1])?)
        }
        NodeKind::Binder(Binder::Forall, bounds, body) => {
            test_universal(evaluator, bounds, body, &test_binding)
        }
        NodeKind::Binder(Binder::Exists, bounds, body) if mode == GuardMode::Existential => {
            test_any_binding(evaluator, bounds, |evaluator| test_binding(evaluator, body))
        }
        NodeKind::Binder(Binder::Exists, bounds, body) => {
            evaluator.count_step()?;
            let register = &bounds[0].0;
            let test_key =
                |it: &mut Evaluator, key| it.bind_register(*register, key, |it| test(it, body));
            if let Some(is_found) = test_any_unformed(evaluator, bounds, &test_key)? {
                return Ok(is_found);
            }
            let set = evaluate_first_bound(evaluator, bounds)?;
            test_nested(evaluator, |evaluator| {
                record_hits(evaluator, set, &test_key)
            })
        }
        NodeKind::Cached(cell, body) if !evaluator.routines.definition_cells.contains(cell) => {
            if let Some(&result) = evaluator.constant_guards.get(&(*cell, mode)) {
                return result;
            }
            let result = test(evaluator, body);
            if result.err().is_none_or(Fault::is_cacheable) {
                evaluator.constant_guards.insert((*cell, mode), result);
            }
            result
        }
        _ => enter_reference(evaluator, node, test)
            .unwrap_or_else(|| evaluator.evaluate_condition(node)),
    }
}

fn record_guard(evaluator: &mut Evaluator, node: &Node) -> Fallible<()> {
    if evaluate_guard(evaluator, node, GuardMode::Exhaustive)? {
        record_hit(evaluator);
    }
    Ok(())
}
