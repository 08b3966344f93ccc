//! Filters a set without reading it, by testing every element that its slots can hold.
//!
//! The tree of `s' = {x \in s : P(x)}` then has no path for each value of `s`. The tests cost too
//! much for a flat search, so only a learner makes them.

use fleetcheck_tla::Builtin;

use super::Evaluator;
use super::binders::filter_values;
use super::cell_edits::map_entries;
use super::set_operators::update_lazily;
use super::speculation::Optimization;
use crate::fault::Fallible;
use crate::lazy::cells::{Cells, find_bag_cells, find_cells};
use crate::lazy::edits::find_keys;
use crate::lazy::projection::get_keys;
use crate::lazy::sets::{SetPart, find_set_part, update_part};
use crate::planted::PlantedFault;
use crate::value::{Value, sets};

/// Returns the lazy subset of the lazy `set` that satisfies `test`, or `None` if `set` must be read.
pub(super) fn filter_lazily(
    evaluator: &mut Evaluator,
    set: Value,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<Option<Value>> {
    let (reader, recorder) = (&evaluator.reader, &evaluator.reader.recorder);
    if !reader.reads_single_slots || !recorder.is_recording() || recorder.is_speculating {
        return Ok(None);
    }
    let result = match (find_set_part(reader, set), find_cells(reader, set)) {
        (Some(part), _) if part.universe != Value::EMPTY_SET => evaluator
            .run_speculation(Optimization::AbsentValues, |it| {
                filter_flags(it, part, test)
            }),
        (_, Some(cells)) if cells.is_set => evaluator
            .run_speculation(Optimization::AbsentValues, |it| {
                filter_cells(it, cells, test)
            }),
        _ if let Some(cells) = find_keys(reader, set).and_then(|it| find_bag_cells(reader, it)) => {
            let map_item = |it: &mut Evaluator, key, item| {
                test(it, key).map(|is_kept| if is_kept { item } else { Value::NONE })
            };
            let filter = |it: &mut Evaluator| map_entries(it, cells, &|_, _| false, &map_item);
            (evaluator.attempt_evaluation(filter).transpose()).map(|cells| {
                let function = cells?.into_value(&mut evaluator.reader);
                get_keys(&mut evaluator.reader, function)
            })
        }
        _ => return Ok(None),
    };
    match result {
        // The element on which `test` fails may be absent.
        Some(Err(fault)) if evaluator.is_recoverable(fault) => Ok(None),
        result => result.transpose(),
    }
}

/// Returns the lazy image of the lazy `set` under `map`, and reads only whether it has the elements that `map` changes.
/// Returns `None` if `set` must be read.
pub(super) fn map_lazily(
    evaluator: &mut Evaluator,
    set: Value,
    map: &impl Fn(&mut Evaluator, Value) -> Fallible<Value>,
) -> Fallible<Option<Value>> {
    let is_changed = |it: &mut Evaluator, element| Ok(map(it, element)? != element);
    let Some(changed) = filter_lazily(evaluator, set, &is_changed)? else {
        return Ok(None);
    };
    let Some(kept) = filter_lazily(evaluator, set, &|it, element| Ok(!is_changed(it, element)?))?
    else {
        return Ok(None);
    };
    let changed = evaluator.reader.force_value(changed)?;
    let start = evaluator.get_store().stack.len();
    for index in 0..evaluator.get_store().get_items(changed).len() {
        let element = evaluator.get_store().get_items(changed)[index];
        let image = map(evaluator, element)?;
        (evaluator.get_store().stack)
            .extend((!PlantedFault::DroppedImage.is_planted()).then_some(image));
    }
    let Ok(images) = sets::finish_checked_set(evaluator.get_store(), start) else {
        evaluator.get_store().stack.truncate(start);
        return Ok(None);
    };
    update_lazily(&mut evaluator.reader, Builtin::Union, kept, images)
}

fn filter_flags(
    evaluator: &mut Evaluator,
    part: SetPart,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<Value> {
    let store = evaluator.get_store();
    let candidates = sets::update_set(store, part.universe, part.added, part.removed);
    let rejected = filter_values(evaluator, candidates, &|it, element| {
        Ok(!test(it, element)?)
    })?;
    update_part(&mut evaluator.reader, part, rejected, false)
}

fn filter_cells(
    evaluator: &mut Evaluator,
    mut cells: Cells,
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<Value> {
    let map = cells.get_map(&evaluator.reader).clone();
    for (index, keys) in map.cell_keys.iter().enumerate() {
        let is_unread = cells.get_cell(&evaluator.reader, index).is_lazy();
        let common_result = match is_unread {
            true => test_all_keys(evaluator, keys, test)?,
            false => None,
        };
        let content = match common_result {
            Some(true) => continue,
            Some(false) => map.empty,
            None => {
                let cell = cells.read_cell(&mut evaluator.reader, index)?;
                filter_values(evaluator, cell, test)?
            }
        };
        cells = cells.replace_cell(&mut evaluator.reader, index, content);
    }
    Ok(cells.into_value(&mut evaluator.reader))
}

/// Returns the result of `test`, if it is the same for all `keys`.
fn test_all_keys(
    evaluator: &mut Evaluator,
    keys: &[Value],
    test: &impl Fn(&mut Evaluator, Value) -> Fallible<bool>,
) -> Fallible<Option<bool>> {
    let mut common_result = None;
    for &key in keys {
        let result = test(evaluator, key)?;
        if common_result.replace(result) == Some(!result) {
            return Ok(None);
        }
    }
    Ok(common_result)
}
