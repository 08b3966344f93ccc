//! Function application. As in TLC, only the applied item of a function constructor needs a value.

use fleetcheck_tla::{AppliedKey, Binder, Builtin};
use smallvec::SmallVec;

use super::binders::{Bounds, evaluate_domain, find_binding};
use super::handlers::apply_update;
use super::mistakes::Mistake;
use super::validation::{evaluate_validated, is_listed, validate_set};
use super::{Evaluator, calls, membership};
use crate::code::{Code, Node, NodeKind, Register};
use crate::fault::{Fallible, Fault, grow_stack};
use crate::lazy::projection;
use crate::value::Value;

pub(super) type Key = AppliedKey<Value>;

/// Receives the node that an application selects, and the keys that remain to be applied.
type ItemVisitor<'a, T> = &'a dyn Fn(&mut Evaluator, &Node, &[Key]) -> Fallible<T>;

/// Evaluates `function[key]`.
#[inline(always)]
pub(super) fn apply_function(
    evaluator: &mut Evaluator,
    function: &Node,
    key: &Node,
) -> Fallible<Value> {
    if function.is_pointwise || calls::Calls::is_thunk(function, &evaluator.registers) {
        let key = evaluate_key(evaluator, key, &[])?;
        return apply_keys(evaluator, function, &[key]);
    }
    match evaluator.attempt_evaluation(|evaluator| evaluator.evaluate_lazily(function)) {
        Ok(function) => {
            let key = evaluator.evaluate(key)?;
            read_item(evaluator, function, key)
        }
        Err(fault) if calls::may_be_unused(evaluator, fault) => {
            let key = evaluate_key(evaluator, key, &[])?;
            apply_failed_function(evaluator, function, &[key], fault)
        }
        Err(fault) => Err(fault),
    }
}

fn evaluate_key(evaluator: &mut Evaluator, key: &Node, later_keys: &[Key]) -> Fallible<Key> {
    Ok(Key::new(
        evaluator.evaluate(key)?,
        key.is_field_name,
        later_keys,
    ))
}

#[inline(always)]
pub(super) fn read_item(evaluator: &mut Evaluator, function: Value, key: Value) -> Fallible<Value> {
    match function.is_lazy() {
        true => projection::read_item(&mut evaluator.reader, function, key),
        false => evaluator.get_store().apply_function(function, key),
    }
}

/// Evaluates `function[keys[0]][keys[1]]...`. The whole function is evaluated only if that value is
/// kept, or if `function` is no constructor and leads to none.
pub(super) fn apply_keys(
    evaluator: &mut Evaluator,
    function: &Node,
    keys: &[Key],
) -> Fallible<Value> {
    if keys.is_empty() {
        return evaluator.evaluate_lazily(function);
    }
    let is_kept = match function.kind {
        NodeKind::Cached(..) | NodeKind::Deferred(..) => !function.is_pointwise,
        NodeKind::Call(index, _) => evaluator.routines.functions[index].is_pure,
        _ => false,
    };
    if !is_kept && let Some(result) = apply_pointwise(evaluator, function, keys) {
        return result;
    }
    let evaluate_whole = |evaluator: &mut Evaluator| match &function.kind {
        NodeKind::Call(index, arguments) => {
            calls::call_for_application(evaluator, *index, arguments)
        }
        _ => evaluator.evaluate_lazily(function),
    };
    match evaluator.attempt_evaluation(evaluate_whole) {
        Ok(whole) => (keys.iter()).try_fold(whole, |function, key| {
            read_item(evaluator, function, key.value)
        }),
        Err(fault) => apply_failed_function(evaluator, function, keys, fault),
    }
}

/// Applies a `function` whose evaluation as a whole has failed with `fault`.
#[cold]
fn apply_failed_function(
    evaluator: &mut Evaluator,
    function: &Node,
    keys: &[Key],
    fault: Fault,
) -> Fallible<Value> {
    if !calls::may_be_unused(evaluator, fault) {
        return Err(fault);
    }
    let NodeKind::Except(base, _) = &function.kind else {
        return apply_pointwise(evaluator, function, keys).unwrap_or(Err(fault));
    };
    // If the base has a value, the fault is one of an update.
    match evaluator.attempt_evaluation(|evaluator| evaluator.evaluate_lazily(base)) {
        Ok(_) => return Err(fault),
        Err(other) if !evaluator.is_recoverable(other) => return Err(other),
        Err(_) => {}
    }
    let item = read_updated_items(evaluator, function, &keys[..1])?[0].ok_or(Fault::Evaluation)?;
    (keys[1..].iter()).try_fold(item, |function, key| {
        read_item(evaluator, function, key.value)
    })
}

/// Returns the items of `function` at `keys`, or `None` for a key outside its domain. As in TLC, every update of
/// an `EXCEPT` is evaluated, and so is the item that it replaces.
fn read_updated_items(
    evaluator: &mut Evaluator,
    function: &Node,
    keys: &[Key],
) -> Fallible<Vec<Option<Value>>> {
    let read_items = |evaluator: &mut Evaluator, function: &Node, keys: &[Key]| {
        grow_stack(|| read_updated_items(evaluator, function, keys))
    };
    let NodeKind::Except(base, updates) = &function.kind else {
        if let Some(inner) = evaluator.find_inner_node(function)? {
            return read_items(evaluator, inner, keys);
        }
        let read_item = |evaluator: &mut Evaluator, key: Key| match &function.kind {
            NodeKind::Binder(Binder::Function, bounds, _)
                if split_key(evaluator, bounds, key.value)?.is_none() =>
            {
                Ok(None)
            }
            _ => apply_keys(evaluator, function, &[key]).map(Some),
        };
        return calls::enter_reference(evaluator, function, |it, body| read_items(it, body, keys))
            .unwrap_or_else(|| keys.iter().map(|&key| read_item(evaluator, key)).collect());
    };
    let mut all_keys = keys.to_vec();
    for update in updates {
        all_keys.push(Key::new(evaluator.evaluate(&update.path[0])?, false, &[]));
    }
    let mut items = read_items(evaluator, base, &all_keys)?;
    for (update, index) in updates.iter().zip(keys.len()..) {
        let Some(old_item) = items[index] else {
            evaluator.record_mistake(Mistake::MissingKey(update.span))?;
            continue;
        };
        let new_item = apply_update(evaluator, old_item, update, 1)?;
        for (key, item) in all_keys.iter().zip(&mut items) {
            if (evaluator.get_store()).test_equality(key.value, all_keys[index].value)? {
                *item = Some(new_item);
            }
        }
    }
    items.truncate(keys.len());
    Ok(items)
}

#[inline(never)]
fn apply_pointwise(
    evaluator: &mut Evaluator,
    function: &Node,
    keys: &[Key],
) -> Option<Fallible<Value>> {
    calls::enter_reference(evaluator, function, |it, body| apply_keys(it, body, keys))
        .or_else(|| enter_item(evaluator, function, keys, &apply_keys))
}

/// Runs `visit` on the node of the item of `function` at `keys`, which may be an infinite set, and on its
/// constructor. Fails with `fault` unless constructors lead to that node.
pub(super) fn enter_applied_item<T>(
    evaluator: &mut Evaluator,
    (function, keys): (&Node, &[Key]),
    fault: Fault,
    visit: &dyn Fn(&mut Evaluator, &Node, &Node) -> Fallible<T>,
) -> Fallible<T> {
    let descend = |evaluator: &mut Evaluator, item: &Node, keys: &[Key]| match keys {
        [] => visit(evaluator, item, function),
        _ => enter_applied_item(evaluator, (item, keys), fault, visit),
    };
    calls::enter_reference(evaluator, function, |it, body| descend(it, body, keys))
        .or_else(|| enter_item(evaluator, function, keys, &descend))
        .unwrap_or(Err(fault))
}

/// Evaluates `DOMAIN function`. As in TLC, a function constructor needs no values if it is an item of a tuple or
/// record within the left operand of `[key]`, which `is_selected` tells.
#[inline(always)]
pub(super) fn evaluate_keys(
    evaluator: &mut Evaluator,
    function: &Node,
    is_selected: bool,
) -> Fallible<Value> {
    match evaluator.attempt_evaluation(|evaluator| evaluator.evaluate_lazily(function)) {
        Err(Fault::Evaluation) => evaluate_partial_keys(evaluator, function, is_selected),
        result => projection::get_keys(&mut evaluator.reader, result?),
    }
}

/// As [`evaluate_keys`], for a `function` that has no value as a whole. The result is not lazy.
#[cold]
fn evaluate_partial_keys(
    evaluator: &mut Evaluator,
    function: &Node,
    is_selected: bool,
) -> Fallible<Value> {
    let descend = |evaluator: &mut Evaluator, inner: &Node, is_selected| {
        let keys = grow_stack(|| evaluate_keys(evaluator, inner, is_selected))?;
        evaluator.reader.force_value(keys)
    };
    match &function.kind {
        NodeKind::Binder(Binder::Function, bounds, _) if is_selected => {
            evaluate_domain(evaluator, bounds)
        }
        NodeKind::Record(domain, _) if is_selected => {
            check_item(evaluator, function, false).map(|()| *domain)
        }
        NodeKind::Builtin(Builtin::Apply, operands) => {
            if operands[1].is_field_name {
                descend(evaluator, &operands[0], is_selected)?;
            }
            let visit = |evaluator: &mut Evaluator, item: &Node, container: &Node| {
                let is_body = matches!(container.kind, NodeKind::Binder(..));
                descend(evaluator, item, is_selected || !is_body)
            };
            enter_applied_item(evaluator, (function, &[]), Fault::Evaluation, &visit)
        }
        _ => match evaluator.find_inner_node(function)? {
            Some(inner) => descend(evaluator, inner, is_selected),
            None => calls::enter_reference(evaluator, function, |it, body| {
                descend(it, body, is_selected)
            })
            .unwrap_or(Err(Fault::Evaluation)),
        },
    }
}

/// Moves one step from `function` towards the node of its item at `keys`. Returns `None` if
/// `function` is no constructor, application, conditional or wrapper.
pub(super) fn enter_item<T>(
    evaluator: &mut Evaluator,
    function: &Node,
    keys: &[Key],
    visit: ItemVisitor<T>,
) -> Option<Fallible<T>> {
    Some(match (&function.kind, keys) {
        (NodeKind::Builtin(Builtin::Apply, operands), _) => {
            evaluate_key(evaluator, &operands[1], keys).and_then(|key| {
                let mut all_keys = SmallVec::<[Key; 4]>::from_slice(keys);
                all_keys.insert(0, key);
                visit(evaluator, &operands[0], &all_keys)
            })
        }
        (NodeKind::Binder(Binder::Function, bounds, body), [key, other_keys @ ..]) => {
            if key.is_field
                && let Err(fault) = check_values(evaluator, bounds, body, key.is_eager)
            {
                return Some(Err(fault));
            }
            split_key(evaluator, bounds, key.value).and_then(|values| {
                let values = values.ok_or(Fault::Evaluation)?;
                bind_values(evaluator, bounds, &values, &|it| {
                    visit(it, body, other_keys)
                })
            })
        }
        (NodeKind::Record(domain, items), [key, ..]) => {
            let index = evaluator.get_store().find_element(*domain, key.value)?;
            let mut others = items
                .iter()
                .enumerate()
                .filter(|(other, _)| *other != index);
            let item_keys = SmallVec::<[Key; 4]>::from_iter(Key::list_item_keys(keys));
            (others.try_for_each(|(_, item)| check_item(evaluator, item, key.is_eager)))
                .and_then(|()| visit(evaluator, &items[index], &item_keys))
        }
        _ => (evaluator.find_inner_node(function).transpose()?)
            .and_then(|inner| grow_stack(|| visit(evaluator, inner, keys))),
    })
}

/// Evaluates an unused item of a record or tuple, except for its infinite sets and the values of the function
/// constructors that TLC defers.
fn check_item(evaluator: &mut Evaluator, item: &Node, is_eager: bool) -> Fallible<()> {
    match &item.kind {
        NodeKind::Binder(Binder::Function, bounds, body) => {
            check_function(evaluator, bounds, body, is_eager)
        }
        NodeKind::Record(_, items) => {
            (items.iter()).try_for_each(|it| check_item(evaluator, it, is_eager))
        }
        _ => match evaluator.attempt_evaluation(|it| evaluate_validated(it, item)) {
            Err(Fault::InfiniteSet | Fault::SetSize)
                if item.is_symbolic && !evaluator.is_aborted =>
            {
                validate_set(evaluator, item)
            }
            Err(fault) if evaluator.is_recoverable(fault) => {
                match evaluator.find_inner_node(item)? {
                    Some(inner) => check_item(evaluator, inner, is_eager),
                    None => calls::enter_reference(evaluator, item, |it, body| {
                        check_item(it, body, is_eager)
                    })
                    .unwrap_or(Err(fault)),
                }
            }
            result => result.map(drop),
        },
    }
}

/// With `is_eager`, TLC defers only a recursive function definition, and a function on a set that is not listed.
fn check_function(
    evaluator: &mut Evaluator,
    bounds: &Bounds,
    body: &Node,
    is_eager: bool,
) -> Fallible<()> {
    let functions = &evaluator.routines.functions;
    let mut needs_values = is_eager
        && !matches!(body.kind, NodeKind::Call(index, _) if functions[index].is_function_item);
    for (_, set) in bounds {
        match set.is_symbolic {
            true => validate_set(evaluator, set)?,
            false => check_item(evaluator, set, false)?,
        }
        needs_values = needs_values && is_listed(evaluator, set)?;
    }
    if needs_values {
        check_values(evaluator, bounds, body, true)?;
    }
    Ok(())
}

/// Runs [`check_item`] on each value of a function constructor.
fn check_values(
    evaluator: &mut Evaluator,
    bounds: &Bounds,
    body: &Node,
    is_eager: bool,
) -> Fallible<()> {
    let check = &mut |it: &mut Evaluator| check_item(it, body, is_eager).map(|()| false);
    find_binding(evaluator, bounds, check).map(drop)
}

/// Returns the value of each of `bounds` at `key`. Returns `None` if `key` is not in their domain.
fn split_key(
    evaluator: &mut Evaluator,
    bounds: &[(Register, Code)],
    key: Value,
) -> Fallible<Option<SmallVec<[Value; 4]>>> {
    let values: SmallVec<_> = match bounds.len() {
        1 => SmallVec::from_slice(&[key]),
        _ => (evaluator.get_store().get_sequence(key)).map_or_else(|_| SmallVec::new(), Into::into),
    };
    if values.len() != bounds.len() {
        return Ok(None);
    }
    for ((_, set), &value) in bounds.iter().zip(&values) {
        if !membership::test_membership(evaluator, value, set)? {
            return Ok(None);
        }
    }
    Ok(Some(values))
}

fn bind_values<T>(
    evaluator: &mut Evaluator,
    bounds: &[(Register, Code)],
    values: &[Value],
    body: &dyn Fn(&mut Evaluator) -> Fallible<T>,
) -> Fallible<T> {
    match bounds.split_first() {
        None => body(evaluator),
        Some(((register, _), others)) => evaluator.bind_register(*register, values[0], |it| {
            bind_values(it, others, &values[1..], body)
        }),
    }
}
