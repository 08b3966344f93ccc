//! The operators on sets that need not enumerate an operand.

use fleetcheck_tla::Builtin;

use super::branches::is_large_set;
use super::membership::{open_element, test_validated};
use super::validation::validate_set;
use super::{Evaluator, bags, binders};
use crate::code::nodes::remove_caches;
use crate::code::{Code, Node, NodeKind};
use crate::fault::{Fallible, Fault};
use crate::lazy::cells::{Cells, find_cells};
use crate::lazy::{self, StateReader};
use crate::planted::PlantedFault;
use crate::value::{Kind, Value, sets};

/// A set with at most this many elements is intersected with a large one by tests of membership.
pub(super) const MAX_TESTED_ELEMENT_COUNT: u64 = 16;

pub(super) fn test_finiteness(evaluator: &mut Evaluator, set: &Node) -> Fallible<bool> {
    validate_set(evaluator, set)?;
    let set = evaluator.resolve_node(set, |node| node.is_symbolic)?;
    Ok(match &set.kind {
        NodeKind::Builtin(
            Builtin::Nat | Builtin::Int | Builtin::StringSet | Builtin::AnySet,
            _,
        ) => false,
        NodeKind::Builtin(Builtin::SeqSet, operands) => has_small_set(evaluator, operands, 0)?,
        NodeKind::Builtin(Builtin::PowerSet | Builtin::Union, operands) => {
            are_finite(evaluator, operands)?
        }
        NodeKind::Builtin(Builtin::FunctionSet, operands) => {
            are_finite(evaluator, operands)?
                || has_small_set(evaluator, &operands[..1], 0)?
                || has_small_set(evaluator, &operands[1..], 1)?
        }
        NodeKind::Product(_, factors) => {
            are_finite(evaluator, factors)? || has_small_set(evaluator, factors, 0)?
        }
        NodeKind::Builtin(Builtin::Difference, operands)
            if !test_finiteness(evaluator, &operands[0])?
                && test_finiteness(evaluator, &operands[1])? =>
        {
            false
        }
        _ => {
            let set = evaluator.evaluate_lazily(set)?;
            open_element(evaluator, set, Kind::Set)?.ok_or(Fault::Evaluation)? != Value::NONE
        }
    })
}

fn are_finite(evaluator: &mut Evaluator, sets: &[Code]) -> Fallible<bool> {
    (sets.iter()).try_fold(true, |result, set| {
        Ok(result && test_finiteness(evaluator, set)?)
    })
}

/// Whether one of `sets` has at most `max_count` elements, which is 0 or 1.
fn has_small_set(evaluator: &mut Evaluator, sets: &[Code], max_count: usize) -> Fallible<bool> {
    for set in sets {
        if count_saturating(evaluator, set)? <= max_count {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the number of elements of `set`, or 2 if it has more.
fn count_saturating(evaluator: &mut Evaluator, set: &Node) -> Fallible<usize> {
    let set = evaluator.resolve_node(set, |node| node.is_symbolic)?;
    let mut count = |operand: &Node| count_saturating(evaluator, operand);
    let result = match &set.kind {
        NodeKind::Builtin(Builtin::PowerSet, operands) => count(&operands[0])? + 1,
        NodeKind::Builtin(Builtin::FunctionSet, operands) => {
            count(&operands[1])?.pow(count(&operands[0])? as u32)
        }
        NodeKind::Product(_, factors) => {
            (factors.iter()).try_fold(1, |product, it| count(it).map(|it| (product * it).min(2)))?
        }
        NodeKind::Builtin(Builtin::Range, bounds) => {
            let bounds = evaluator.evaluate_all(bounds)?;
            let store = evaluator.get_store();
            (store.get_integer(bounds[0])?..=store.get_integer(bounds[1])?)
                .take(2)
                .count()
        }
        _ if !test_finiteness(evaluator, set)? => 2,
        _ => {
            let set = evaluator.evaluate(set)?;
            evaluator.get_store().get_elements(set)?.len()
        }
    };
    Ok(result.min(2))
}

/// Evaluates a union, an intersection or a difference.
pub(super) fn combine_sets(
    evaluator: &mut Evaluator,
    builtin: Builtin,
    operands: &[Code],
) -> Fallible<Value> {
    let (mut left, mut right) = (&operands[0], &operands[1]);
    if builtin == Builtin::Intersection
        && left.is_symbolic
        && !(right.is_symbolic && is_enumerable(left))
    {
        (left, right) = (right, left);
    }
    let mut left = evaluator.evaluate_lazily(left)?;
    let left_part = lazy::sets::find_set_part(&evaluator.reader, left);
    if builtin != Builtin::Union && right.is_symbolic {
        validate_set(evaluator, right)?;
        return binders::filter_elements(evaluator, left, &|evaluator, element| {
            Ok(test_validated(evaluator, element, right)? == (builtin == Builtin::Intersection))
        });
    }
    let mut right = evaluator.evaluate_lazily(right)?;
    let (small, large) = match builtin == Builtin::Intersection && left.is_lazy() {
        true => (right, left),
        false => (left, right),
    };
    if builtin != Builtin::Union
        && let Some(result) = restrict_by_membership(evaluator, builtin, small, large)?
    {
        return Ok(result);
    }
    if builtin != Builtin::Difference
        && left_part.is_none()
        && find_cells(&evaluator.reader, left).is_none()
        && lazy::bags::find_key_bag(&evaluator.reader, left).is_none()
    {
        (left, right) = (right, left);
    }
    if builtin != Builtin::Intersection
        && let Some(keys) = bags::update_keys(evaluator, left, right, builtin == Builtin::Union)?
    {
        return Ok(keys);
    }
    let reader = &mut evaluator.reader;
    if builtin != Builtin::Intersection
        && let Some(result) = update_lazily(reader, builtin, left, right)?
    {
        return Ok(result);
    }
    combine_values(reader, builtin, left, right)
}

/// Returns the intersection or the difference of the sets `small` and `large`, and reads only the elements of `small` in `large`.
/// Returns `None` unless `large` is an unread set with many flags or the domain of a bag, and after an error.
fn restrict_by_membership(
    evaluator: &mut Evaluator,
    builtin: Builtin,
    small: Value,
    large: Value,
) -> Fallible<Option<Value>> {
    let reader = &evaluator.reader;
    if small.is_lazy()
        || !(is_large_set(reader, large) || lazy::bags::find_key_bag(reader, large).is_some())
        || evaluator.count_elements(small) > MAX_TESTED_ELEMENT_COUNT
    {
        return Ok(None);
    }
    evaluator.attempt_shortcut(|evaluator| {
        evaluator.get_store().get_elements(small)?;
        let is_kept =
            (builtin == Builtin::Intersection) || PlantedFault::InvertedRestriction.is_planted();
        let (reader, mut elements) = (&mut evaluator.reader, Vec::new());
        for element in reader.get_store().get_items(small).to_vec() {
            if lazy::sets::test_membership(reader, element, large)? == is_kept {
                elements.push(element);
            }
        }
        let store = reader.get_store();
        store.stack.extend(&elements);
        Ok(Some(
            store.finish_sorted_set(store.stack.len() - elements.len()),
        ))
    })
}

/// Returns the union or the difference of two lazy sets, unless that must read all of `left`.
pub(super) fn update_lazily(
    reader: &mut StateReader,
    builtin: Builtin,
    left: Value,
    right: Value,
) -> Fallible<Option<Value>> {
    if let Some(part) = lazy::sets::find_set_part(reader, left) {
        let operand = reader.force_value(right)?;
        if lazy::sets::are_comparable(reader, part, operand)? {
            return lazy::sets::update_part(reader, part, operand, builtin == Builtin::Union)
                .map(Some);
        }
    }
    match find_cells(reader, left).filter(|cells| cells.is_set) {
        Some(cells) => update_cells(reader, builtin, cells, right),
        None => Ok(None),
    }
}

/// Returns `None` unless each element of the lazy set `operand` has one of `cells`.
fn update_cells(
    reader: &mut StateReader,
    builtin: Builtin,
    mut cells: Cells,
    operand: Value,
) -> Fallible<Option<Value>> {
    let operand = reader.force_value(operand)?;
    for element in reader.get_store().get_elements(operand)?.to_vec() {
        let Some(index) = cells.find_cell(reader, element) else {
            return Ok(None);
        };
        let singleton = sets::create_singleton(reader.get_store(), element);
        let cell = combine_values(reader, builtin, cells.get_cell(reader, index), singleton)?;
        cells = cells.replace_cell(reader, index, cell);
    }
    Ok(Some(cells.into_value(reader)))
}

fn combine_values(
    reader: &mut StateReader,
    builtin: Builtin,
    left: Value,
    right: Value,
) -> Fallible<Value> {
    let (left, right) = (reader.force_value(left)?, reader.force_value(right)?);
    match builtin {
        Builtin::Union => sets::unite_sets(reader.get_store(), right, left),
        _ => sets::restrict_set(
            reader.get_store(),
            left,
            right,
            builtin == Builtin::Intersection,
        ),
    }
}

fn is_enumerable(set: &Code) -> bool {
    use Builtin::{AnySet, Difference, Int, Nat, SeqSet, StringSet};
    !matches!(
        remove_caches(set).kind,
        NodeKind::Builtin(Nat | Int | StringSet | AnySet | SeqSet | Difference, _)
    )
}
