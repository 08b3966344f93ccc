//! The TLA+ values that a JSON value of a log may denote.

use fleetcheck_frontend::Value as NeutralValue;
use itertools::Itertools;

use super::CheckedSpecification;
use crate::Value;

/// JSON tells no set from a sequence. The arrays of each of so many levels may be either, and deeper ones are sets.
const AMBIGUOUS_LEVEL_COUNT: u32 = 3;

/// In `logged`, an array is a sequence, an object a map, and every text a string.
pub fn list_readings(logged: &NeutralValue, checked: &CheckedSpecification) -> Vec<Value> {
    let readings = (0..1 << AMBIGUOUS_LEVEL_COUNT).filter_map(|it| read_value(logged, it, checked));
    readings.unique().collect()
}

/// Each bit of `sequence_levels`, from the lowest, says whether the arrays of one level are sequences.
fn read_value(
    logged: &NeutralValue,
    sequence_levels: u32,
    checked: &CheckedSpecification,
) -> Option<Value> {
    Some(match logged {
        NeutralValue::Boolean(value) => Value::Bool(*value),
        NeutralValue::Integer(value) => Value::Int((*value).try_into().ok()?),
        NeutralValue::String(text) => {
            let unquoted = checked
                .outline
                .constants
                .iter()
                .flat_map(|(_, it)| it.split('"').step_by(2));
            let mut words =
                unquoted.flat_map(|it| it.split(|it: char| !it.is_alphanumeric() && it != '_'));
            let symbol = checked.specification.symbols.get_symbol(text);
            match !text.is_empty() && words.contains(&&**text) {
                true => Value::Model(symbol),
                false => Value::String(symbol),
            }
        }
        NeutralValue::Sequence(items) => {
            let items = items
                .iter()
                .map(|it| read_value(it, sequence_levels >> 1, checked));
            match sequence_levels & 1 {
                0 => Value::create_set(items.collect::<Option<Vec<_>>>()?),
                _ => Value::Tuple(items.collect::<Option<_>>()?),
            }
        }
        NeutralValue::Map(entries) => {
            let read = |it| read_value(it, sequence_levels, checked);
            let pairs = entries
                .iter()
                .map(|(key, value)| read(key).zip(read(value)));
            Value::from_pairs(pairs.collect::<Option<Vec<_>>>()?)
        }
        _ => return None,
    })
}
