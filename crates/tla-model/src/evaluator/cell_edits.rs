//! Derives a function from one with [cells](crate::layout::CellMap) and record keys, such as a bag of messages, and reads
//! only the cells whose content matters. See `journal/design/bags.md`.

use super::Evaluator;
use super::branches::run_branch;
use super::speculation::Optimization;
use crate::fault::Fallible;
use crate::layout::get_keys;
use crate::lazy::cells::Cells;
use crate::planted::PlantedFault;
use crate::value::Value;
use crate::value::functions::create_function;

/// Maps a key and its item to the new item, or to `Value::NONE` to remove the key.
type ItemMapper<'a> = &'a dyn Fn(&mut Evaluator, Value, Value) -> Fallible<Value>;

/// Applies `map_item` to each entry of `cells`, in any order. The unread cells that `is_copied` accepts stay as they are.
/// Returns `None` if that needs a speculation that is disabled.
pub(super) fn map_entries(
    evaluator: &mut Evaluator,
    mut cells: Cells,
    is_copied: &dyn Fn(&Evaluator, usize) -> bool,
    map_item: ItemMapper,
) -> Fallible<Option<Cells>> {
    for index in 0..cells.count_cells(&evaluator.reader) {
        let old = cells.get_cell(&evaluator.reader, index);
        let common = match old.to_part() {
            Some(_) if is_copied(evaluator, index) => continue,
            Some(shape) => {
                let find = |it: &mut Evaluator| find_common_content(it, cells, shape, map_item);
                match evaluator.run_speculation(Optimization::AbsentValues, find) {
                    Some(Err(fault)) if evaluator.is_recoverable(fault) => None,
                    Some(result) => result?,
                    None => return Ok(None),
                }
            }
            None => None,
        };
        let (old, new) = match common {
            Some(new) => (old, new),
            None => {
                let old = cells.read_cell(&mut evaluator.reader, index)?;
                (old, map_content(evaluator, old, map_item)?)
            }
        };
        if new != old {
            cells = cells.replace_cell(&mut evaluator.reader, index, new);
        }
    }
    Ok(Some(cells))
}

fn map_content(evaluator: &mut Evaluator, content: Value, map_item: ItemMapper) -> Fallible<Value> {
    let mut entries = Vec::new();
    for index in 0..evaluator.get_store().get_items(content).len() {
        let store = evaluator.get_store();
        let (key, item) = (
            get_keys(store, content)[index],
            store.get_items(content)[index],
        );
        let item = map_item(evaluator, key, item)?;
        entries.extend((item != Value::NONE).then_some((key, item)));
    }
    Ok(create_function(evaluator.get_store(), &entries))
}

/// Returns the part `shape`, which is an unread one of `cells`, if `map_item` changes none of its possible contents. Returns
/// the empty function if it removes all.
fn find_common_content(
    evaluator: &mut Evaluator,
    cells: Cells,
    shape: usize,
    map_item: ItemMapper,
) -> Fallible<Option<Value>> {
    let empty = cells.get_map(&evaluator.reader).empty;
    let dictionary = evaluator.reader.inputs.get_slots(shape)[0].dictionary;
    let code_count = evaluator.reader.inputs.codec.dictionaries[dictionary].size;
    let code_count = match PlantedFault::UntestedContent.is_planted() {
        true => code_count.min(2),
        false => code_count,
    };
    let (mut keeps_all, mut removes_all) = (true, true);
    for code in 1..code_count {
        let old = evaluator.reader.inputs.codec.dictionaries[dictionary].get_value(code);
        let mut new = Value::NONE;
        let result = run_branch(evaluator, None, |evaluator| {
            evaluator.reader.assume_content(shape, old);
            map_content(evaluator, old, map_item).map(|content| new = content)
        });
        evaluator.reader.forget_enclosing_parts(cells.shape);
        result?;
        (keeps_all, removes_all) = (keeps_all && new == old, removes_all && new == empty);
        if !keeps_all && !removes_all {
            return Ok(None);
        }
    }
    Ok(Some(if keeps_all {
        Value::from_part(shape)
    } else {
        empty
    }))
}
