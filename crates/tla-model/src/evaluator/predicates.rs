//! Checks predicates, with one branch per conjunct.

use fleetcheck_tla::{Binder, Builtin};

use super::binders::{evaluate_first_bound, test_any_unformed};
use super::branches::{confirm, run_branches, run_element_branches};
use super::validation::{evaluate_validated, validate_set};
use super::{Evaluator, membership};
use crate::code::{Node, NodeKind};
use crate::fault::{Fallible, Fault};
use crate::lazy::bags::find_unread_keys;
use crate::lazy::cells::find_key_cells;
use crate::lazy::sets::find_unread_set;
use crate::value::Value;

/// Fails with [`Fault::Refuted`] unless `node` has the value `expected`.
pub fn check_predicate(evaluator: &mut Evaluator, node: &Node, expected: bool) -> Fallible<()> {
    if !node.facts.reads_state || !evaluator.reader.recorder.is_recording() {
        return confirm(evaluator.evaluate_condition(node)? == expected);
    }
    let node = evaluator.resolve_node(node, |node| node.facts.reads_state)?;
    match &node.kind {
        NodeKind::Builtin(builtin @ (Builtin::And | Builtin::Or), operands) => {
            if (*builtin == Builtin::And) == expected {
                return run_branches(evaluator, operands.len(), |evaluator, index| {
                    check_predicate(evaluator, &operands[index], expected)
                });
            }
            let (last, others) = operands.split_last().ok_or(Fault::Refuted)?;
            for operand in others {
                if evaluator.evaluate_condition(operand)? == expected {
                    return Ok(());
                }
            }
            check_predicate(evaluator, last, expected)
        }
        NodeKind::Builtin(Builtin::Not, operands) => {
            check_predicate(evaluator, &operands[0], !expected)
        }
        NodeKind::Builtin(Builtin::Implies, operands) if expected => {
            match evaluator.evaluate_condition(&operands[0])? {
                true => check_predicate(evaluator, &operands[1], true),
                false => Ok(()),
            }
        }
        NodeKind::Builtin(builtin @ (Builtin::In | Builtin::SubsetEq), operands) if expected => {
            let value = match builtin {
                Builtin::In => evaluate_validated(evaluator, &operands[0])?,
                _ => evaluator.evaluate_lazily(&operands[0])?,
            };
            validate_set(evaluator, &operands[1])?;
            match builtin {
                Builtin::In => check_membership(evaluator, value, &operands[1]),
                _ => check_subset(evaluator, value, &operands[1]),
            }
        }
        NodeKind::Binder(binder @ (Binder::Forall | Binder::Exists), bounds, body)
            if (*binder == Binder::Forall) == expected =>
        {
            let register = &bounds[0].0;
            let refutes = |it: &mut Evaluator, key| {
                it.bind_register(*register, key, |it| {
                    Ok(it.evaluate_condition(body)? != expected)
                })
            };
            if let Some(is_refuted) = test_any_unformed(evaluator, bounds, &refutes)? {
                return confirm(!is_refuted);
            }
            let set = evaluate_first_bound(evaluator, bounds)?;
            run_element_branches(evaluator, set, &mut |evaluator, element| {
                evaluator.count_step()?;
                evaluator.bind_register(*register, element, |evaluator| {
                    check_predicate(evaluator, body, expected)
                })
            })
        }
        _ => confirm(evaluator.evaluate_condition(node)? == expected),
    }
}

fn check_membership(evaluator: &mut Evaluator, element: Value, set: &Node) -> Fallible<()> {
    let set = evaluator.resolve_node(set, |node| element.is_lazy() && node.is_symbolic)?;
    let domain = evaluator
        .reader
        .find_domain(element)
        .filter(|_| element.is_lazy());
    let (domain, factors) = match (&set.kind, domain) {
        (NodeKind::Builtin(Builtin::PowerSet, operands), _)
            if find_unread_set(&evaluator.reader, element).is_some()
                || find_unread_keys(&evaluator.reader, element).is_some()
                || find_key_cells(&evaluator.reader, element).is_some() =>
        {
            return check_subset(evaluator, element, &operands[0]);
        }
        (NodeKind::Builtin(Builtin::FunctionSet, operands), Some(domain))
            if evaluator.evaluate(&operands[0])? == domain =>
        {
            (domain, &operands[1..])
        }
        (NodeKind::Product(expected, factors), Some(domain)) if *expected == domain => {
            (domain, &factors[..])
        }
        _ => return confirm(membership::test_validated(evaluator, element, set)?),
    };
    let length = evaluator.get_store().get_items(domain).len();
    run_branches(evaluator, length, |evaluator, index| {
        let item = evaluator.reader.get_item(element, index);
        check_membership(evaluator, item, &factors[index % factors.len()])
    })
}

fn check_subset(evaluator: &mut Evaluator, subset: Value, set: &Node) -> Fallible<()> {
    let superset = membership::open_superset(evaluator, set)?;
    run_element_branches(evaluator, subset, &mut |evaluator, element| {
        confirm(membership::test_inclusion(
            evaluator, element, set, superset,
        )?)
    })
}
