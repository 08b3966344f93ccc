//! Quantifiers, comprehensions and higher-order operators.

use fleetcheck_tla::{Binder, Builtin};
use itertools::Itertools;
use smallvec::SmallVec;

use super::Evaluator;
use super::bags;
use super::branches::{
    collect_elements, confirm, find_recorded_cells, test_any_element, test_each_element,
    test_nested,
};
use super::filter_chains::{filter_chain, test_any_in_chain};
use super::filters::{filter_lazily, map_lazily};
use super::speculation::Optimization;
use super::validation::{evaluate_validated, validate_bounds};
use crate::code::nodes::remove_caches;
use crate::code::order_sites::{FoldStep, find_fold_step};
use crate::code::{Code, Node, NodeKind, Register};
use crate::fault::{Fallible, Fault, MAX_SET_SIZE};
use crate::lazy::bags::find_unread_keys;
use crate::lazy::edits::find_keys;
use crate::lazy::sets as lazy_sets;
use crate::value::{Value, sets};

pub(super) type Bounds = [(Register, Code)];

/// A quantifier that skips subsets of more permuted values is a doubt.
const MAX_WATCHED_BASE_SIZE: u64 = 12;

/// Returns false if `test` is false for `element` in every state.
pub(super) fn is_candidate(
    evaluator: &mut Evaluator,
    element: Value,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<bool> {
    let was_speculating = std::mem::replace(&mut evaluator.reader.recorder.is_speculating, true);
    let result = evaluator.run_speculation(Optimization::AbsentValues, |it| test(it, element));
    evaluator.reader.recorder.is_speculating = was_speculating;
    match result {
        Some(Err(Fault::Stopped)) => Err(Fault::Stopped),
        _ => Ok(result != Some(Ok(false))),
    }
}

/// Returns a subset of the lazy `set` that has every element for which `test` is not false. It omits
/// the flags of the elements for which that is known without reading the state.
fn read_candidates(
    evaluator: &mut Evaluator,
    set: Value,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<Value> {
    if let Some(cells) = find_recorded_cells(evaluator, set) {
        let (map, mut indexes) = (cells.get_map(&evaluator.reader).clone(), Vec::new());
        for (index, keys) in map.cell_keys.iter().enumerate() {
            let mut results = keys.iter().map(|&key| is_candidate(evaluator, key, test));
            indexes.extend(
                results
                    .find(|it| *it != Ok(false))
                    .transpose()?
                    .map(|_| index),
            );
        }
        return cells.read_keys(&mut evaluator.reader, indexes);
    }
    let part = lazy_sets::find_unread_set(&evaluator.reader, set);
    let Some(part) = part.filter(|_| !evaluator.reader.recorder.is_speculating) else {
        let set = evaluator.reader.force_value(set)?;
        return evaluator.get_store().get_elements(set).map(|_| set);
    };
    let mut masks = SmallVec::<[u32; 8]>::new();
    for run_index in 0..lazy_sets::get_runs(&evaluator.reader, part.shape).len() {
        let run = lazy_sets::get_runs(&evaluator.reader, part.shape)[run_index];
        masks.push(0);
        for bit in 0..run.bits.width as usize {
            let element = evaluator.get_store().get_items(part.universe)[run.first_index + bit];
            masks[run_index] |= u32::from(is_candidate(evaluator, element, test)?) << bit;
        }
    }
    lazy_sets::read_elements(&mut evaluator.reader, part.shape, |run| masks[run])
}

fn find_element(
    evaluator: &mut Evaluator,
    set: Value,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<Option<Value>> {
    for index in 0..evaluator.get_store().get_elements(set)?.len() {
        let element = evaluator.get_store().get_items(set)[index];
        if test(evaluator, element)? {
            return Ok(Some(element));
        }
    }
    Ok(None)
}

/// Whether another element of `set` than `chosen` satisfies or fails `test` while a permutation changes either.
fn may_have_tie(
    evaluator: &mut Evaluator,
    set: Value,
    chosen: Value,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<bool> {
    let (asymmetries, store) = (&evaluator.asymmetries, evaluator.reader.get_store());
    let rivals = asymmetries.list_swappable_elements(store, set, chosen);
    if rivals == Value::EMPTY_SET {
        return Ok(false);
    }
    let find_other = |it: &mut Evaluator| find_element(it, rivals, test);
    Ok(evaluator.attempt_skipped_elements(find_other)? != Some(None))
}

/// Returns `S` if `set` is `SUBSET S`, and is too large to be built for one search.
#[inline]
pub(super) fn find_large_power_set(
    evaluator: &mut Evaluator,
    set: &Node,
) -> Fallible<Option<Value>> {
    let max_base_size = if set.facts.is_constant() { 12 } else { 4 };
    let set = evaluator.resolve_node(set, |node| node.is_symbolic)?;
    let NodeKind::Builtin(Builtin::PowerSet, operands) = &set.kind else {
        return Ok(None);
    };
    let base = evaluator.evaluate(&operands[0])?;
    Ok((evaluator.get_store().get_elements(base)?.len() > max_base_size).then_some(base))
}

/// Returns the least subset of `base` that satisfies `test`.
pub(super) fn find_subset(
    evaluator: &mut Evaluator,
    base: Value,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<Option<Value>> {
    let elements = evaluator.get_store().get_items(base).to_vec();
    let mut subsets = elements.into_iter().powerset();
    for subset in subsets.by_ref().take(MAX_SET_SIZE) {
        evaluator.count_step()?;
        // `test` may also create the complement.
        evaluator.charge_budget(|it| it.count_elements(base))?;
        let store = evaluator.get_store();
        let start = store.stack.len();
        store.stack.extend(subset);
        let subset = store.finish_sorted_set(start);
        if test(evaluator, subset)? {
            return Ok(Some(subset));
        }
    }
    subsets.next().map_or(Ok(None), |_| Err(Fault::SetSize))
}

/// Returns the result of [`collect_elements`] as a set.
pub(super) fn collect_subset(
    evaluator: &mut Evaluator,
    set: Value,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<Option<Value>> {
    Ok(collect_elements(evaluator, set, test)?.map(|elements| {
        let store = evaluator.get_store();
        let start = store.stack.len();
        store.stack.extend(elements);
        store.finish_sorted_set(start)
    }))
}

/// Returns the elements of the lazy `set` that satisfy `test`.
pub(super) fn filter_elements(
    evaluator: &mut Evaluator,
    set: Value,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<Value> {
    if let Some(filtered) = filter_lazily(evaluator, set, test)? {
        return Ok(filtered);
    }
    if let Some(filtered) = collect_subset(evaluator, set, test)? {
        return Ok(filtered);
    }
    let set = read_candidates(evaluator, set, test)?;
    filter_values(evaluator, set, test)
}

/// Returns the elements of `set`, which is not lazy, that satisfy `test`.
pub(super) fn filter_values(
    evaluator: &mut Evaluator,
    set: Value,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<Value> {
    let start = evaluator.get_store().stack.len();
    for index in 0..evaluator.get_store().get_items(set).len() {
        let element = evaluator.get_store().get_items(set)[index];
        // In a tree that often misses, the paths then branch on the results, and not on what they read.
        let is_kept = match evaluator.reader.is_projecting {
            true => test_nested(evaluator, |it| confirm(!test(it, element)?))?,
            false => test(evaluator, element)?,
        };
        if is_kept {
            evaluator.get_store().stack.push(element);
        }
    }
    Ok(evaluator.get_store().finish_sorted_set(start))
}

/// Binds the registers of `bounds` to each combination of elements until `visit` returns true.
pub(super) fn find_binding(
    evaluator: &mut Evaluator,
    bounds: &Bounds,
    visit: &mut impl FnMut(&mut Evaluator) -> Fallible<bool>,
) -> Fallible<bool> {
    let Some(((register, set), rest)) = bounds.split_first() else {
        return visit(evaluator);
    };
    let set = evaluator.evaluate(set)?;
    if set == Value::EMPTY_SET {
        validate_bounds(evaluator, rest)?;
    }
    for index in 0..evaluator.get_store().get_elements(set)?.len() {
        let element = evaluator.get_store().get_items(set)[index];
        if evaluator.bind_register(*register, element, |evaluator| {
            find_binding(evaluator, rest, visit)
        })? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the lazy value of the first set of `bounds`. If that may be empty, an error in another
/// set is reported at once.
#[inline]
pub(super) fn evaluate_first_bound(evaluator: &mut Evaluator, bounds: &Bounds) -> Fallible<Value> {
    let set = evaluator.evaluate_lazily(&bounds[0].1)?;
    if bounds.len() > 1 && (set == Value::EMPTY_SET || set.is_lazy()) {
        validate_bounds(evaluator, &bounds[1..])?;
    }
    Ok(set)
}

pub(super) fn evaluate_binder(
    evaluator: &mut Evaluator,
    binder: Binder,
    bounds: &Bounds,
    body: &Node,
) -> Fallible<Value> {
    if matches!(binder, Binder::Map | Binder::Function) {
        return evaluate_comprehension(evaluator, binder, bounds, body);
    }
    if matches!(binder, Binder::Forall | Binder::Exists) {
        let is_negated = binder == Binder::Forall;
        let test = |it: &mut Evaluator| Ok(it.evaluate_condition(body)? != is_negated);
        let is_found = test_any_binding(evaluator, bounds, test)?;
        return Ok(Value::from_boolean(is_found != is_negated));
    }
    let (register, set) = &bounds[0];
    let test = |evaluator: &mut Evaluator, element| {
        evaluator.bind_register(*register, element, |it| it.evaluate_condition(body))
    };
    if binder == Binder::Choose
        && let Some(base) = find_large_power_set(evaluator, set)?
    {
        evaluator.watch_subset_choice(*register, base)?;
        return find_subset(evaluator, base, &test)?.ok_or(Fault::Evaluation);
    }
    if binder == Binder::Filter
        && let Some(subset) = filter_chain(evaluator, set, &test)?
    {
        return Ok(subset);
    }
    let set = evaluate_first_bound(evaluator, bounds)?;
    match binder {
        Binder::Filter => filter_elements(evaluator, set, &test),
        _ => {
            // The elements after the chosen one need not be tested.
            let collect = |it: &mut Evaluator| collect_subset(it, set, &test);
            let subset = find_unread_keys(&evaluator.reader, set)
                .and_then(|_| evaluator.run_speculation(Optimization::AbsentValues, collect));
            let set = match subset {
                Some(Ok(Some(subset))) => subset,
                Some(Err(fault)) if !evaluator.is_recoverable(fault) => return Err(fault),
                _ => read_candidates(evaluator, set, &test)?,
            };
            let chosen = find_element(evaluator, set, &test)?.ok_or(Fault::Evaluation)?;
            if evaluator.asymmetries.is_watched(*register)
                && may_have_tie(evaluator, set, chosen, &test)?
            {
                evaluator.record_asymmetry(*register)?;
            }
            Ok(chosen)
        }
    }
}

/// Whether `test` holds for an element of the first of the `bounds` of a quantifier.
#[inline]
pub(super) fn test_any_binding(
    evaluator: &mut Evaluator,
    bounds: &Bounds,
    test: impl Fn(&mut Evaluator) -> Fallible<bool>,
) -> Fallible<bool> {
    let (register, set) = &bounds[0];
    let test = |it: &mut Evaluator, element| it.bind_register(*register, element, &test);
    if let Some(base) = find_large_power_set(evaluator, set)? {
        return test_any_subset(evaluator, *register, base, &test);
    }
    if let Some(is_found) = test_any_unformed(evaluator, bounds, &test)? {
        return Ok(is_found);
    }
    let set = evaluate_first_bound(evaluator, bounds)?;
    if !evaluator.asymmetries.is_watched(*register) {
        return test_any_element(evaluator, set, test);
    }
    watch_any_element(evaluator, *register, set, test)
}

/// Returns whether `test` holds for an element of the first of `bounds`, if that is decided without forming the set.
#[inline]
pub(super) fn test_any_unformed(
    evaluator: &mut Evaluator,
    bounds: &Bounds,
    test: &dyn Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<Option<bool>> {
    match bags::test_any_key(evaluator, bounds, test)? {
        None => test_any_in_chain(evaluator, bounds, test),
        is_found => Ok(is_found),
    }
}

/// Like [`test_any_element`], for the watched site at `register`.
#[inline]
pub(super) fn watch_any_element(
    evaluator: &mut Evaluator,
    register: Register,
    set: Value,
    test: impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<bool> {
    let recorder = &evaluator.reader.recorder;
    if !recorder.is_recording() || recorder.is_speculating {
        return test_nested(evaluator, |it| {
            confirm(!watch_elements(it, register, set, &test)?)
        });
    }
    let find_all = |it: &mut Evaluator| test_each_element(it, set, &test);
    let find_first = |it: &mut Evaluator| test_any_element(it, set, &test);
    evaluator.watch_quantifier(register, &[set], &find_all, &find_first)
}

/// Does the work of [`Evaluator::watch_quantifier`] in one pass over the lazy `set`, where no fork is recorded.
fn watch_elements(
    evaluator: &mut Evaluator,
    register: Register,
    set: Value,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<bool> {
    let set = evaluator.reader.force_value(set)?;
    let length = evaluator.get_store().get_elements(set)?.len();
    let test_index = |evaluator: &mut Evaluator, index: usize| {
        let element = evaluator.get_store().get_items(set)[index];
        test(evaluator, element)
    };
    for index in 0..length {
        if !test_index(evaluator, index)? {
            continue;
        }
        let test_rest = |it: &mut Evaluator| {
            (index + 1..length).try_for_each(|index| test_index(it, index).map(drop))
        };
        if index + 1 < length
            && evaluator.has_moved_element(set)?
            && evaluator.attempt_skipped_elements(test_rest)?.is_none()
        {
            evaluator.record_asymmetry(register)?;
        }
        return Ok(true);
    }
    Ok(false)
}

/// Whether `test` holds for a subset of `base`, which is bound to `register`.
pub(super) fn test_any_subset(
    evaluator: &mut Evaluator,
    register: Register,
    base: Value,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<bool> {
    let is_found = find_subset(evaluator, base, test)?.is_some();
    if is_found
        && evaluator.asymmetries.is_watched(register)
        && evaluator.has_moved_element(base)?
    {
        let test_each = |it: &mut Evaluator| {
            find_subset(it, base, &|it, subset| test(it, subset).map(|_| false))
        };
        if evaluator.count_elements(base) > MAX_WATCHED_BASE_SIZE
            || evaluator.attempt_skipped_elements(test_each)?.is_none()
        {
            evaluator.record_asymmetry(register)?;
        }
    }
    Ok(is_found)
}

/// Returns the domain of a function constructor with `bounds`.
pub(super) fn evaluate_domain(evaluator: &mut Evaluator, bounds: &Bounds) -> Fallible<Value> {
    if let [(_, set)] = bounds {
        return evaluator.evaluate(set);
    }
    let factors = bounds.iter().map(|(_, set)| evaluator.evaluate(set));
    let factors = factors.collect::<Fallible<Vec<_>>>()?;
    let indexes = evaluator.get_store().get_index_set(factors.len());
    evaluator.create_product(indexes, &factors)
}

/// Whether `body` is a conditional with `register` as a branch.
pub(super) fn may_keep_element(body: &Node, register: Register) -> bool {
    match &body.kind {
        NodeKind::Scope(_, inner) | NodeKind::Deferred(_, inner) => {
            may_keep_element(inner, register)
        }
        NodeKind::Builtin(Builtin::If, operands) => {
            (operands[1..].iter()).any(|it| may_keep_element(it, register))
        }
        kind => matches!(*kind, NodeKind::Local(it) if it == register),
    }
}

fn evaluate_comprehension(
    evaluator: &mut Evaluator,
    binder: Binder,
    bounds: &Bounds,
    body: &Node,
) -> Fallible<Value> {
    if let (Binder::Function, [(register, set)]) = (binder, bounds)
        && let Some(bag) = bags::construct_bag(evaluator, (*register, set), body)?
    {
        return Ok(bag);
    }
    if let (Binder::Map, [(register, set)]) = (binder, bounds)
        && evaluator.reader.reads_single_slots
        && may_keep_element(body, *register)
    {
        let set = evaluator.evaluate_lazily(set)?;
        let map = |it: &mut Evaluator, element| {
            it.bind_register(*register, element, |it| it.evaluate(body))
        };
        if find_keys(&evaluator.reader, set).is_none()
            && let Some(image) = map_lazily(evaluator, set, &map)?
        {
            return Ok(image);
        }
    }
    let start = evaluator.get_store().stack.len();
    find_binding(evaluator, bounds, &mut |evaluator| {
        let item = match binder {
            Binder::Map => evaluator.evaluate(body)?,
            _ => evaluate_validated(evaluator, body)?,
        };
        evaluator.get_store().stack.push(item);
        Ok(false)
    })?;
    if binder == Binder::Map {
        return sets::finish_checked_set(evaluator.get_store(), start);
    }
    let domain = evaluate_domain(evaluator, bounds)?;
    Ok(evaluator.reader.finish_function(domain, start))
}

pub(super) fn apply_operator(
    evaluator: &mut Evaluator,
    registers: &[Register],
    body: &Node,
    arguments: &[Value],
) -> Fallible<Value> {
    match registers.split_first() {
        None => evaluator.evaluate_lazily(body),
        Some((&register, rest)) => evaluator.bind_register(register, arguments[0], |evaluator| {
            apply_operator(evaluator, rest, body, &arguments[1..])
        }),
    }
}

/// Folds the sorted elements `items` of a set by `apply`, whose step is `operator`. Records an
/// asymmetry if that may fail in another order.
fn watch_fold(
    evaluator: &mut Evaluator,
    operator: Builtin,
    base: Value,
    items: &[Value],
    apply: &dyn Fn(&mut Evaluator, Value, Value) -> Fallible<Value>,
) -> Fallible<Value> {
    let store = evaluator.get_store();
    let start = store.stack.len();
    store.stack.extend(items);
    let (set, mut accumulator) = (store.finish_sorted_set(start), base);
    for &item in items {
        let result = apply(evaluator, accumulator, item)?;
        let store = evaluator.get_store();
        if let (Builtin::Add | Builtin::Multiply, Ok(old), Ok(new)) = (
            operator,
            store.get_integer(accumulator),
            store.get_integer(result),
        ) {
            // The factor after a product of 0 is unknown, so any other than 0 and 1 stands for it.
            let (old, new) = (i64::from(old), i64::from(new));
            let operand = match operator {
                Builtin::Add => new - old,
                _ => new.checked_div(old).unwrap_or(2),
            };
            evaluator.watch_arithmetic(operator, [old, operand], set)?;
        }
        accumulator = result;
    }
    // No accumulator makes these operators evaluate more than `base` does, and any item may be the first.
    if matches!(operator, Builtin::And | Builtin::Or | Builtin::Intersection) && accumulator != base
    {
        evaluator.watch_skipped_elements(set, |it| {
            (items.iter()).try_for_each(|&item| apply(it, base, item).map(drop))
        })?;
    }
    Ok(accumulator)
}

pub(super) fn evaluate_higher_order(
    evaluator: &mut Evaluator,
    builtin: Builtin,
    registers: &[Register],
    body: &Code,
    operands: &[Code],
) -> Fallible<Value> {
    let is_set_fold = builtin == Builtin::FoldLeft
        && matches!(
            remove_caches(&operands[1]).kind,
            NodeKind::Builtin(Builtin::SetToSeq, _)
        );
    let step = (is_set_fold && evaluator.is_strict()).then(|| find_fold_step(body, registers[0]));
    let watched_operator = match step {
        Some(Some(FoldStep::Builtin(operator))) => Some(operator),
        _ => None,
    };
    let mut base = Value::NONE;
    if builtin == Builtin::FoldLeft {
        base = evaluator.evaluate_lazily(&operands[0])?;
        base = evaluator.reader.force_unless_opaque(base)?;
    }
    let sequence = &operands[operands.len() - 1];
    let keys = (is_set_fold && watched_operator.is_none())
        .then(|| bags::collect_folded_keys(evaluator, registers, body, sequence));
    let items: SmallVec<[Value; 16]> = match keys.transpose()?.flatten() {
        Some(keys) => keys[..].into(),
        None => {
            let sequence = evaluator.evaluate(sequence)?;
            evaluator.get_store().get_sequence(sequence)?.into()
        }
    };
    if let Some(operator) = watched_operator {
        let apply = |evaluator: &mut Evaluator, accumulator, item| {
            let result = apply_operator(evaluator, registers, body, &[accumulator, item])?;
            evaluator.reader.force_value(result)
        };
        let base = evaluator.reader.force_value(base)?;
        return watch_fold(evaluator, operator, base, &items, &apply);
    }
    if builtin == Builtin::FoldLeft {
        return items.iter().try_fold(base, |accumulator, &item| {
            let result = apply_operator(evaluator, registers, body, &[accumulator, item])?;
            evaluator.reader.force_unless_opaque(result)
        });
    }
    let mut apply = |arguments: &[Value]| {
        let result = apply_operator(evaluator, registers, body, arguments)?;
        evaluator.reader.force_value(result)
    };
    let mut result = SmallVec::<[Value; 16]>::new();
    for item in items {
        if builtin == Builtin::SortSeq {
            let mut index = result.len();
            while index > 0 && apply(&[item, result[index - 1]])?.to_boolean()? {
                index -= 1;
            }
            result.insert(index, item);
        } else if apply(&[item])?.to_boolean()? {
            result.push(item);
        }
    }
    let store = evaluator.get_store();
    let start = store.stack.len();
    store.stack.extend(result);
    Ok(store.finish_sequence(start))
}
