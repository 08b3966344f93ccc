//! Conversions between TLA+ values and the language-neutral ones.

use fleetcheck_frontend::Value as NeutralValue;

use crate::limits::grow_stack;
use crate::{SymbolTable, Value};

pub fn export_value(value: &Value) -> NeutralValue {
    let export_all =
        |values: &[Value]| grow_stack(|| Vec::from_iter(values.iter().map(export_value)));
    match value {
        Value::Model(name) => NeutralValue::Symbol(name.as_str().into()),
        Value::Bool(value) => NeutralValue::Boolean(*value),
        Value::Int(value) => NeutralValue::Integer((*value).into()),
        Value::String(text) => NeutralValue::String(text.as_str().into()),
        Value::Set(elements) => NeutralValue::Set(export_all(elements)),
        Value::Tuple(elements) => NeutralValue::Sequence(export_all(elements)),
        Value::Function(function) => {
            let values = export_all(&function.values);
            match function.get_field_names() {
                Some(names) => {
                    NeutralValue::Record(names.into_iter().map(Into::into).zip(values).collect())
                }
                None => {
                    NeutralValue::Map(export_all(&function.keys).into_iter().zip(values).collect())
                }
            }
        }
    }
}

/// Returns `None` for a value that TLA+ lacks.
pub fn import_value(value: &NeutralValue, symbols: &SymbolTable) -> Option<Value> {
    let import = |value| grow_stack(|| import_value(value, symbols));
    let create_string = |text| Value::String(symbols.get_symbol(text));
    let pairs: Option<Vec<_>> = match value {
        NeutralValue::Undefined => return None,
        NeutralValue::Boolean(value) => return Some(Value::Bool(*value)),
        NeutralValue::Integer(value) => return (*value).try_into().ok().map(Value::Int),
        NeutralValue::String(text) => return Some(create_string(text)),
        NeutralValue::Symbol(name) => return Some(Value::Model(symbols.get_symbol(name))),
        NeutralValue::Sequence(items) => {
            return items
                .iter()
                .map(import)
                .collect::<Option<_>>()
                .map(Value::Tuple);
        }
        NeutralValue::Set(items) => {
            return items
                .iter()
                .map(import)
                .collect::<Option<Vec<_>>>()
                .map(Value::create_set);
        }
        NeutralValue::Record(fields) => fields
            .iter()
            .map(|(name, value)| Some((create_string(name), import(value)?)))
            .collect(),
        NeutralValue::Map(entries) => entries
            .iter()
            .map(|(key, value)| import(key).zip(import(value)))
            .collect(),
    };
    pairs.map(Value::from_pairs)
}
