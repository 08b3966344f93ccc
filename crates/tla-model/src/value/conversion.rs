//! Conversion from and to the values of the front end.

use fleetcheck_tla::Value as SourceValue;

use super::{Kind, Store, Value};

pub fn import_value(store: &mut Store, value: &SourceValue) -> Value {
    let start = store.stack.len();
    let push_items = |store: &mut Store, items: &[SourceValue]| {
        for item in items {
            let item = import_value(store, item);
            store.stack.push(item);
        }
    };
    match value {
        SourceValue::Model(name) => store.create_symbol(Kind::Model, name),
        SourceValue::String(text) => store.create_symbol(Kind::String, text),
        SourceValue::Bool(value) => Value::from_boolean(*value),
        SourceValue::Int(value) => store.create_integer(*value),
        SourceValue::Set(elements) => {
            push_items(store, elements);
            store.finish_sorted_set(start)
        }
        SourceValue::Tuple(items) => {
            push_items(store, items);
            store.finish_sequence(start)
        }
        SourceValue::Function(function) => {
            push_items(store, &function.keys);
            let domain = store.finish_sorted_set(start);
            push_items(store, &function.values);
            store.finish_function(domain, start)
        }
    }
}

pub fn export_value(store: &Store, value: Value) -> SourceValue {
    let export_items =
        |value| (store.get_items(value).iter()).map(|&item| export_value(store, item));
    if let Ok(integer) = store.get_integer(value) {
        return SourceValue::Int(integer);
    }
    if let Ok(domain) = store.get_domain(value) {
        let keys = export_items(domain).collect();
        return SourceValue::create_function(keys, export_items(value).collect());
    }
    match store.get_kind(value) {
        Kind::Model => SourceValue::Model(store.get_symbol(value).clone()),
        Kind::String => SourceValue::String(store.get_symbol(value).clone()),
        Kind::Set => SourceValue::Set(export_items(value).collect()),
        _ => SourceValue::Bool(value == Value::TRUE),
    }
}
