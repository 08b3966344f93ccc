//! The operators that read or change few entries of a [bag](crate::layout::BagMap).
//!
//! Each returns `None` unless its operands are regular, and the caller then evaluates the definition of the
//! operator. So only that reports errors.

use fleetcheck_tla::{Binder, Builtin};

use super::Evaluator;
use super::binders::{Bounds, apply_operator, is_candidate};
use super::branches::{collect_elements, record_hits, run_branches, test_nested};
use super::cell_edits::map_entries;
use super::set_operators::MAX_TESTED_ELEMENT_COUNT;
use super::speculation::Optimization;
use crate::code::nodes::remove_caches;
use crate::code::order_sites::{get_site_register, may_read_register};
use crate::code::{BagOperator, Code, Node, NodeKind, Register};
use crate::fault::{Fallible, Fault, require};
use crate::layout::get_keys;
use crate::lazy::StateReader;
use crate::lazy::bags;
use crate::lazy::cells::find_bag_cells;
use crate::lazy::edits::{Entries, list_edits};
use crate::lazy::projection::{self, add_edit, find_item, remove_key};
use crate::memo::ElementList;
use crate::planted::PlantedFault;
use crate::value::Value;
use crate::value::sets::create_singleton;

/// Runs `shortcut` if the layout has bags.
fn attempt_shortcut<T>(
    evaluator: &mut Evaluator,
    shortcut: impl FnOnce(&mut Evaluator) -> Fallible<Option<T>>,
) -> Fallible<Option<T>> {
    if !evaluator.reader.get_layout().has_bags {
        return Ok(None);
    }
    evaluator.attempt_shortcut(shortcut)
}

/// The last of `operands` is the definition of `operator`.
pub(super) fn evaluate_operator(
    evaluator: &mut Evaluator,
    operator: BagOperator,
    operands: &[Code],
) -> Fallible<Value> {
    let shortcut = |evaluator: &mut Evaluator| {
        require(operator != BagOperator::Insertion)?;
        let mut left = evaluator.evaluate_lazily(&operands[0])?;
        if operator == BagOperator::Cardinality {
            let size = bags::measure_bag(&mut evaluator.reader, left, true)?;
            return Ok(size.map(|size| evaluator.get_store().create_integer(size as i32)));
        }
        let mut right = evaluator.evaluate_lazily(&operands[1])?;
        let reader = &mut evaluator.reader;
        if operator == BagOperator::Sum && !bags::is_bag(reader, left) {
            (left, right) = (right, left);
        }
        require(bags::has_positive_counts(reader, left))?;
        add_counts(reader, left, right, operator == BagOperator::Sum).map(Some)
    };
    match attempt_shortcut(evaluator, shortcut)? {
        Some(result) => Ok(result),
        None => evaluator.evaluate_lazily(&operands[operands.len() - 1]),
    }
}

/// Returns `bag (+) other` if `is_sum`, and otherwise `bag (-) other`.
fn add_counts(
    reader: &mut StateReader,
    mut bag: Value,
    other: Value,
    is_sum: bool,
) -> Fallible<Value> {
    let other = reader.force_value(other)?;
    reader.get_store().get_domain(other)?;
    for index in 0..reader.get_store().get_items(other).len() {
        let store = reader.get_store();
        let (key, term) = (get_keys(store, other)[index], store.get_items(other)[index]);
        let term = store.get_integer(term)?;
        require(term > 0)?;
        let old = match find_item(reader, bag, key)? {
            Value::NONE => 0,
            count => {
                let count = reader.force_value(count)?;
                reader.get_store().get_integer(count)?
            }
        };
        let new = old.checked_add(if is_sum { term } else { -term });
        bag = match new.ok_or(Fault::Evaluation)? {
            new @ 1.. => {
                let count = reader.get_store().create_integer(new);
                add_edit(reader, bag, key, count)?
            }
            _ if old > 0 && !PlantedFault::KeptKey.is_planted() => remove_key(reader, bag, key)?,
            _ => bag,
        };
    }
    Ok(bag)
}

/// Returns `keys \cup operand` if `is_union`, and otherwise `keys \ operand`, if `keys` is the domain of a bag.
pub(super) fn update_keys(
    evaluator: &mut Evaluator,
    keys: Value,
    operand: Value,
    is_union: bool,
) -> Fallible<Option<Value>> {
    let Some(mut bag) = bags::find_key_bag(&evaluator.reader, keys) else {
        return Ok(None);
    };
    attempt_shortcut(evaluator, |evaluator| {
        let reader = &mut evaluator.reader;
        let operand = reader.force_value(operand)?;
        for index in 0..reader.get_store().get_elements(operand)?.len() {
            let key = reader.get_store().get_items(operand)[index];
            bag = match (find_item(reader, bag, key)? == Value::NONE, is_union) {
                // Only the domain is used, so any item will do.
                (true, true) => add_edit(reader, bag, key, Value::TRUE)?,
                (false, false) => remove_key(reader, bag, key)?,
                _ => bag,
            };
        }
        projection::get_keys(reader, bag).map(Some)
    })
}

/// Evaluates `[register \in set |-> body]` as the edits of a bag, if `set` is derived from the domain of one.
pub(super) fn construct_bag(
    evaluator: &mut Evaluator,
    (register, set): (Register, &Node),
    body: &Node,
) -> Fallible<Option<Value>> {
    if set.facts.is_constant() {
        return Ok(None);
    }
    attempt_shortcut(evaluator, |evaluator| {
        let set = evaluator.resolve_node(set, |it| {
            matches!(it.kind, NodeKind::Scope(..) | NodeKind::Deferred(..)) && is_filter(it)
        })?;
        let (keys, filter) = match &set.kind {
            NodeKind::Binder(Binder::Filter, bounds, test) => {
                (&*bounds[0].1, Some((bounds[0].0, test)))
            }
            _ => (set, None),
        };
        require(may_be_keys(keys))?;
        let keys = evaluator.evaluate_lazily(keys)?;
        let domain_bag = bags::find_key_bag(&evaluator.reader, keys).ok_or(Fault::Evaluation)?;
        let compute_item = |evaluator: &mut Evaluator, key| {
            if let Some((register, test)) = filter
                && !evaluator.bind_register(register, key, |it| it.evaluate_condition(test))?
            {
                return Ok(Value::NONE);
            }
            evaluator.bind_register(register, key, |it| it.evaluate(body))
        };
        let source = find_copied_bag(evaluator, register, body)?.filter(|_| filter.is_none());
        if let Some(cells) = find_bag_cells(&evaluator.reader, domain_bag) {
            let source = source.and_then(|it| find_bag_cells(&evaluator.reader, it));
            let is_copied = |evaluator: &Evaluator, index| {
                let reader = &evaluator.reader;
                source.is_some_and(|it| {
                    it.shape == cells.shape && it.get_cell(reader, index).is_lazy()
                })
            };
            let cells = map_entries(evaluator, cells, &is_copied, &|it, key, _| {
                compute_item(it, key)
            })?;
            return Ok(cells.map(|it| it.into_value(&mut evaluator.reader)));
        }
        let shape = bags::find_bag(&evaluator.reader, domain_bag).ok_or(Fault::Evaluation)?;
        let part = Value::from_part(shape);
        let mut edits = list_edits(&evaluator.reader, domain_bag);
        let source = source.filter(|&it| bags::find_bag(&evaluator.reader, it) == Some(shape));
        let other_keys = match source {
            Some(_) if PlantedFault::IgnoredSourceEdits.is_planted() => Entries::new(),
            Some(source) => list_edits(&evaluator.reader, source),
            None if filter.is_none()
                && let Some(entries) = list_changed_keys(evaluator, shape, register, body)? =>
            {
                entries
            }
            None => {
                let is_changed = |evaluator: &mut Evaluator, key| {
                    Ok(edits.iter().all(|edit| edit.0 != key)
                        && compute_item(evaluator, key)?
                            != find_item(&mut evaluator.reader, part, key)?)
                };
                let part_keys = projection::get_keys(&mut evaluator.reader, part)?;
                let keys = collect_elements(evaluator, part_keys, &is_changed)?
                    .ok_or(Fault::Evaluation)?;
                keys.into_iter().map(|key| (key, Value::TRUE)).collect()
            }
        };
        for (key, _) in other_keys {
            if edits.iter().all(|edit| edit.0 != key) {
                edits.push((key, find_item(&mut evaluator.reader, part, key)?));
            }
        }
        let mut result = domain_bag;
        for (key, _) in edits.into_iter().filter(|edit| edit.1 != Value::NONE) {
            result = match compute_item(evaluator, key)? {
                Value::NONE => remove_key(&mut evaluator.reader, result, key)?,
                item => add_edit(&mut evaluator.reader, result, key, item)?,
            };
        }
        Ok(Some(result))
    })
}

/// If `body` is `IF register \in S THEN e ELSE bag[register]`, or has `register = k` as its condition, where `bag` is derived
/// from the part `shape`, returns the only keys for which it may differ from that part. Their items are arbitrary.
fn list_changed_keys(
    evaluator: &mut Evaluator,
    shape: usize,
    register: Register,
    body: &Node,
) -> Fallible<Option<Entries>> {
    let NodeKind::Builtin(Builtin::If, operands) = &body.kind else {
        return Ok(None);
    };
    let NodeKind::Builtin(relation @ (Builtin::In | Builtin::Equal), compared) = &operands[0].kind
    else {
        return Ok(None);
    };
    let is_key = |code: &Code| matches!(code.kind, NodeKind::Local(it) if it == register);
    let listed = match &compared[..] {
        [left, right] if is_key(left) => right,
        [left, right] if is_key(right) && *relation == Builtin::Equal => left,
        _ => return Ok(None),
    };
    if listed.is_symbolic || may_read_register(listed, register) {
        return Ok(None);
    }
    let list_keys = |evaluator: &mut Evaluator| {
        let source = find_copied_bag(evaluator, register, &operands[2])?;
        let source = source.filter(|&it| bags::find_bag(&evaluator.reader, it) == Some(shape));
        let mut entries = list_edits(&evaluator.reader, source.ok_or(Fault::Evaluation)?);
        let mut keys = evaluator.evaluate(listed)?;
        if *relation == Builtin::Equal {
            keys = create_singleton(evaluator.get_store(), keys);
        }
        require(evaluator.count_elements(keys) <= MAX_TESTED_ELEMENT_COUNT)?;
        let keys = evaluator.get_store().get_elements(keys)?.iter();
        let keys = keys.skip(PlantedFault::SkippedListedKey.is_planted().into());
        entries.extend(keys.map(|&key| (key, Value::TRUE)));
        Ok(entries)
    };
    // The definition evaluates neither operand if the domain is empty.
    evaluator.attempt_shortcut(|it| {
        (it.run_speculation(Optimization::AbsentValues, list_keys)).transpose()
    })
}

fn is_filter(set: &Node) -> bool {
    match &set.kind {
        NodeKind::Scope(_, inner) | NodeKind::Deferred(_, inner) => is_filter(inner),
        kind => matches!(kind, NodeKind::Binder(Binder::Filter, ..)),
    }
}

/// Returns false if `set` is not worth an evaluation that the definition may have to repeat.
fn may_be_keys(set: &Node) -> bool {
    match &set.kind {
        NodeKind::Scope(_, inner) | NodeKind::Deferred(_, inner) => may_be_keys(inner),
        NodeKind::Builtin(Builtin::Union | Builtin::Difference, operands) => {
            operands.iter().any(|it| may_be_keys(it))
        }
        kind => matches!(kind, NodeKind::Builtin(Builtin::Domain, _)),
    }
}

/// Returns the lazy value of `function` if `body` is `function[register]`, where `function` has no use of `register`.
fn find_copied_bag(
    evaluator: &mut Evaluator,
    register: Register,
    body: &Node,
) -> Fallible<Option<Value>> {
    let NodeKind::Builtin(Builtin::Apply, operands) = &body.kind else {
        return Ok(None);
    };
    // A `LET` or an inlined call within the constructor would be a `Scope`, so a deferred expression is defined outside.
    let is_independent = match operands[0].kind {
        NodeKind::Variable(_) | NodeKind::Primed(_) | NodeKind::Deferred(..) => true,
        NodeKind::Local(other) => other != register,
        _ => false,
    };
    let is_copy =
        is_independent && matches!(operands[1].kind, NodeKind::Local(it) if it == register);
    is_copy
        .then(|| evaluator.evaluate_lazily(&operands[0]))
        .transpose()
}

/// Evaluates a quantifier over the union of the domains of two bags without forming it: returns whether `test`
/// holds for a key. It tests every key, so no order has another result.
pub(super) fn test_any_key(
    evaluator: &mut Evaluator,
    bounds: &Bounds,
    test: &dyn Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<Option<bool>> {
    let (NodeKind::Builtin(Builtin::Union, operands), [_]) =
        (&remove_caches(&bounds[0].1).kind, bounds)
    else {
        return Ok(None);
    };
    if !operands.iter().all(|it| may_be_keys(it)) {
        return Ok(None);
    }
    attempt_shortcut(evaluator, |evaluator| {
        let left = evaluator.evaluate_lazily(&operands[0])?;
        let right = evaluator.evaluate_lazily(&operands[1])?;
        let shape = bags::find_unread_keys(&evaluator.reader, left).ok_or(Fault::Evaluation)?;
        require(bags::find_unread_keys(&evaluator.reader, right).is_some())?;
        let test_right = |evaluator: &mut Evaluator, key| {
            if !PlantedFault::UncomparedKeys.is_planted() {
                bags::check_key(&mut evaluator.reader, shape, key)?;
            }
            test(evaluator, key)
        };
        let test_both = |evaluator: &mut Evaluator| {
            test_nested(evaluator, |evaluator| {
                run_branches(evaluator, 2, |evaluator, index| match index {
                    0 => record_hits(evaluator, left, test),
                    _ => record_hits(evaluator, right, &test_right),
                })
            })
        };
        (evaluator.run_speculation(Optimization::AbsentValues, test_both)).transpose()
    })
}

/// If `sequence` lists the domain of a bag for a fold, returns the keys for which the operator with `registers`
/// and `body` may change its accumulator.
pub(super) fn collect_folded_keys(
    evaluator: &mut Evaluator,
    registers: &[Register],
    body: &Node,
    sequence: &Code,
) -> Fallible<Option<ElementList>> {
    let NodeKind::Builtin(Builtin::SetToSeq, operands) = &remove_caches(sequence).kind else {
        return Ok(None);
    };
    // Whether the order of all keys is a doubt must not depend on the layout.
    let is_watched = |site| {
        (evaluator.asymmetries).is_watched(get_site_register(
            &evaluator.reader.inputs.codec.store,
            site,
        ))
    };
    if !may_be_keys(&operands[0]) || operands.get(1).is_some_and(is_watched) {
        return Ok(None);
    }
    attempt_shortcut(evaluator, |evaluator| {
        let keys = evaluator.evaluate_lazily(&operands[0])?;
        let shape = bags::find_unread_keys(&evaluator.reader, keys).ok_or(Fault::Evaluation)?;
        let changes_accumulator = |evaluator: &mut Evaluator, key| {
            let accumulator = evaluator.reader.create_opaque_value();
            let result = apply_operator(evaluator, registers, body, &[accumulator, key]);
            match result {
                Err(Fault::UnknownInput) if PlantedFault::SkippedKey.is_planted() => Ok(false),
                result => Ok(result? != accumulator),
            }
        };
        collect_elements(evaluator, keys, &|evaluator, key| {
            bags::read_count(&mut evaluator.reader, shape, key)?;
            is_candidate(evaluator, key, &changes_accumulator)
        })
    })
}
