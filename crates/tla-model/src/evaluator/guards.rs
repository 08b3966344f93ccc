//! Evaluates the parts of an action that have no primes.

use fleetcheck_tla::{Binder, Builtin};

use super::Evaluator;
use super::binders::evaluate_first_bound;
use super::branches::{
    record_hit, run_branches, run_element_branches, test_any_element, test_nested,
};
use super::calls::enter_reference;
use crate::code::{Node, NodeKind};
use crate::fault::{Fallible, Fault};

/// Evaluates a condition without primes as a part of an action. TLC then evaluates every disjunct,
/// so an error in one is not hidden by an earlier one that is true.
pub(super) fn test_all_branches(evaluator: &mut Evaluator, node: &Node) -> Fallible<bool> {
    let node = evaluator.resolve_node(node, |node| !matches!(node.kind, NodeKind::Cached(..)))?;
    match &node.kind {
        NodeKind::Builtin(Builtin::And, operands) => {
            for operand in operands {
                if !test_all_branches(evaluator, operand)? {
                    return Ok(false);
                }
            }
            Ok(true)
        }
        NodeKind::Builtin(Builtin::Or, operands) => test_nested(evaluator, |evaluator| {
            run_branches(evaluator, operands.len(), |evaluator, index| {
                record_guard(evaluator, &operands[index])
            })
        }),
        NodeKind::Builtin(Builtin::Implies, operands) => Ok(!evaluator
            .evaluate_condition(&operands[0])?
            || test_all_branches(evaluator, &operands[1])?),
        NodeKind::Binder(binder @ (Binder::Exists | Binder::Forall), bounds, body) => {
            let register = &bounds[0].0;
            let set = evaluate_first_bound(evaluator, bounds)?;
            if *binder == Binder::Forall {
                return Ok(!test_any_element(evaluator, set, |evaluator, element| {
                    Ok(!evaluator.bind_register(*register, element, |evaluator| {
                        test_all_branches(evaluator, body)
                    })?)
                })?);
            }
            test_nested(evaluator, |evaluator| {
                run_element_branches(evaluator, set, &mut |evaluator, element| {
                    evaluator.bind_register(*register, element, |evaluator| {
                        record_guard(evaluator, body)
                    })
                })
            })
        }
        NodeKind::Cached(cell, body) if !evaluator.routines.definition_cells.contains(cell) => {
            if let Some(&result) = evaluator.constant_guards.get(cell) {
                return result;
            }
            let result = test_all_branches(evaluator, body);
            if result.err().is_none_or(Fault::is_cacheable) {
                evaluator.constant_guards.insert(*cell, result);
            }
            result
        }
        _ => enter_reference(evaluator, node, test_all_branches)
            .unwrap_or_else(|| evaluator.evaluate_condition(node)),
    }
}

fn record_guard(evaluator: &mut Evaluator, node: &Node) -> Fallible<()> {
    if test_all_branches(evaluator, node)? {
        record_hit(evaluator);
    }
    Ok(())
}
