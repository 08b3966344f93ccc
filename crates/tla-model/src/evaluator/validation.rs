//! Finds the errors in a set that is not enumerated. As in TLC, they do not depend on which
//! elements are tested.

use fleetcheck_tla::{Binder, Builtin};

use super::binders::{self, Bounds};
use super::membership::open_element;
use super::{Evaluator, calls};
use crate::code::nodes::remove_caches;
use crate::code::{Code, Node, NodeKind};
use crate::fault::{Fallible, Fault};
use crate::lazy::projection::find_keys_shape;
use crate::value::{Kind, Value};

/// Returns a lazy value that the caller may leave unused. The `DOMAIN` of a projected slot is forced,
/// because only that reports a slot that holds no function.
#[inline]
pub(super) fn evaluate_validated(evaluator: &mut Evaluator, node: &Node) -> Fallible<Value> {
    let value = evaluator.evaluate_lazily(node)?;
    match find_keys_shape(&evaluator.reader, value) {
        Some(_) => evaluator.reader.force_value(value),
        None => Ok(value),
    }
}

/// Evaluates the operands of the constructors of `set`, if it is symbolic.
#[inline]
pub(super) fn validate_set(evaluator: &mut Evaluator, set: &Node) -> Fallible<()> {
    if set.is_symbolic {
        validate_operand(evaluator, set)?;
    }
    Ok(())
}

/// Whether the form of `set` shows that it cannot be enumerated.
fn is_infinite(set: &Code) -> bool {
    use Builtin::{AnySet, Difference, Int, Nat, StringSet, Union};
    match &remove_caches(set).kind {
        NodeKind::Builtin(Nat | Int | StringSet | AnySet, _) => true,
        NodeKind::Builtin(Union, operands) => operands.iter().any(is_infinite),
        NodeKind::Builtin(Difference, operands) => is_infinite(&operands[0]),
        NodeKind::Binder(Binder::Filter, bounds, _) => is_infinite(&bounds[0].1),
        _ => false,
    }
}

/// Evaluates the sets of `bounds`, whose elements are not needed.
pub(super) fn validate_bounds(evaluator: &mut Evaluator, bounds: &Bounds) -> Fallible<()> {
    for (_, set) in bounds {
        if set.is_symbolic {
            validate_operand(evaluator, set)?;
            if is_infinite(set) {
                return Err(Fault::InfiniteSet);
            }
        } else {
            let set = evaluator.evaluate_lazily(set)?;
            open_element(evaluator, set, Kind::Set)?.ok_or(Fault::Evaluation)?;
        }
    }
    Ok(())
}

/// Whether TLC holds `set` as a list of elements or an interval. A union tests such an operand first.
pub(super) fn is_listed(evaluator: &mut Evaluator, set: &Node) -> Fallible<bool> {
    let set = evaluator.resolve_node(set, |node| node.is_symbolic)?;
    let mut test = |operand| is_listed(evaluator, operand);
    Ok(match &set.kind {
        _ if !set.is_symbolic => true,
        NodeKind::Builtin(Builtin::Range, _) => true,
        NodeKind::Builtin(Builtin::Union, operands) => test(&operands[1])? && test(&operands[0])?,
        NodeKind::Builtin(Builtin::Intersection, operands) => {
            test(&operands[0])? || test(&operands[1])?
        }
        NodeKind::Builtin(Builtin::Difference, operands) => test(&operands[0])?,
        NodeKind::Binder(Binder::Filter, bounds, _) => test(&bounds[0].1)?,
        _ => false,
    })
}

/// Returns whether TLC lists the elements of `set`, and so applies a filter to all of them.
fn validate_operand(evaluator: &mut Evaluator, set: &Node) -> Fallible<bool> {
    if !set.is_symbolic {
        return validate_value(evaluator, set);
    }
    if let NodeKind::Cached(cell, body) = &set.kind {
        if let Some(result) = evaluator.validations[*cell] {
            return result;
        }
        let result = validate_operand(evaluator, body);
        evaluator.validations[*cell] =
            (result.err().is_none_or(Fault::is_cacheable)).then_some(result);
        return result;
    }
    if let Some(inner) = evaluator.find_inner_node(set)? {
        return validate_operand(evaluator, inner);
    }
    match &set.kind {
        NodeKind::Builtin(Builtin::Range, limits) => {
            for limit in limits {
                let limit = evaluator.evaluate(limit)?;
                evaluator.get_store().get_integer(limit)?;
            }
            Ok(true)
        }
        NodeKind::Builtin(
            builtin @ (Builtin::Union | Builtin::Intersection | Builtin::Difference),
            operands,
        ) => {
            let is_left_listed = validate_operand(evaluator, &operands[0])?;
            let is_right_listed = validate_operand(evaluator, &operands[1])?;
            match (builtin, is_left_listed, is_right_listed) {
                // TLC tests every listed element against the other operand.
                (Builtin::Union, true, true)
                | (Builtin::Intersection, false, true)
                | (Builtin::Intersection | Builtin::Difference, true, false) => {
                    validate_value(evaluator, set)
                }
                _ => Ok(is_left_listed && is_right_listed),
            }
        }
        NodeKind::Builtin(Builtin::BigUnion, operands) => {
            match &evaluator.resolve_node(&operands[0], |_| true)?.kind {
                NodeKind::Binder(Binder::Map, bounds, body) => {
                    binders::find_binding(evaluator, bounds, &mut |evaluator| {
                        validate_operand(evaluator, body).map(|_| false)
                    })
                }
                NodeKind::Builtin(_, members) => validate_all(evaluator, members),
                _ => unreachable!("the compiler marks only these unions as symbolic"),
            }
        }
        NodeKind::Binder(Binder::Filter, bounds, _) => {
            Ok(validate_operand(evaluator, &bounds[0].1)? && validate_value(evaluator, set)?)
        }
        NodeKind::Builtin(_, operands) | NodeKind::Product(_, operands) => {
            validate_all(evaluator, operands)
        }
        _ => validate_value(evaluator, set),
    }
}

fn validate_all(evaluator: &mut Evaluator, operands: &[Code]) -> Fallible<bool> {
    for operand in operands {
        validate_operand(evaluator, operand)?;
    }
    Ok(false)
}

/// Evaluates `node`. It may exceed a limit of the checker, or be a literal such as `{1, "a"}`.
fn validate_value(evaluator: &mut Evaluator, node: &Node) -> Fallible<bool> {
    let fault = match evaluator.attempt_evaluation(|it| evaluate_validated(it, node)) {
        Ok(_) => return Ok(true),
        Err(fault) if evaluator.is_recoverable(fault) => fault,
        Err(fault) => return Err(fault),
    };
    let node = evaluator.resolve_node(node, |_| true)?;
    if let NodeKind::Builtin(Builtin::SetLiteral, members) = &node.kind {
        return validate_all(evaluator, members);
    }
    let outcome = if fault.is_limit() {
        Ok(false)
    } else {
        Err(fault)
    };
    calls::enter_thunk(evaluator, node, validate_operand).unwrap_or(outcome)
}
