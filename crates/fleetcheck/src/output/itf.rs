//! Traces in the Informal Trace Format (ITF) of Apalache and Quint.

use fleetcheck_job::{RunResult, Violation};
use indexmap::IndexMap;
use itertools::Itertools;
use serde_json::{Map, Value, json};

/// The rest of a field path, such as `[1].phase`, and the value of the field.
type PathValue<'a> = (&'a str, &'a str);

/// Converts the trace of `violation`. Records become objects and arrays become `#map` values.
pub fn create_trace(result: &RunResult, violation: &Violation) -> Value {
    let mut values = IndexMap::new();
    let mut fields: Vec<PathValue> = Vec::new();
    let mut states = Vec::new();
    for (index, step) in violation.trace.iter().enumerate() {
        values.extend((step.changes.iter()).map(|change| (&*change.field, &*change.after)));
        fields = values.clone().into_iter().collect();
        let parameters: Map<_, _> = (step.parameters.iter())
            .map(|binding| (binding.name.clone(), convert_scalar(&binding.value)))
            .collect();
        let mut state = convert_record(&fields);
        state.insert(
            "#meta".to_owned(),
            json!({"index": index, "rule": step.rule, "parameters": parameters, "line": step.line}),
        );
        states.push(state);
    }
    json!({
        "#meta": {
            "format": "ITF",
            "source": result.model_file,
            "description": super::text::format_violation(violation),
        },
        "vars": convert_record(&fields).keys().collect_vec(),
        "states": states,
    })
}

fn convert_value(fields: &[PathValue]) -> Value {
    match fields[0] {
        ("", value) => convert_scalar(value),
        (path, _) if path.starts_with('[') => {
            let entries = convert_children(fields).into_iter();
            let pairs = entries.map(|(index, value)| [convert_scalar(index), value]);
            json!({"#map": pairs.collect_vec()})
        }
        _ => convert_record(fields).into(),
    }
}

fn convert_record(fields: &[PathValue]) -> Map<String, Value> {
    let entries = convert_children(fields).into_iter();
    entries
        .map(|(name, value)| (name.to_owned(), value))
        .collect()
}

/// Groups `fields`, which are in declaration order, by the first component of their paths.
fn convert_children<'a>(fields: &[PathValue<'a>]) -> Vec<(&'a str, Value)> {
    fields
        .chunk_by(|left, right| split_path(left.0).0 == split_path(right.0).0)
        .map(|group| {
            let children = group
                .iter()
                .map(|&(path, value)| (split_path(path).1, value));
            (
                split_path(group[0].0).0,
                convert_value(&children.collect_vec()),
            )
        })
        .collect()
}

/// Splits `path` into its first field name or index, and the rest.
fn split_path(path: &str) -> (&str, &str) {
    let path = path.trim_start_matches(['.', '[']);
    let (component, rest) = path.split_at(path.find(['.', '[']).unwrap_or(path.len()));
    (component.trim_end_matches(']'), rest)
}

fn convert_scalar(text: &str) -> Value {
    match text {
        "true" => true.into(),
        "false" => false.into(),
        "undefined" => json!({"#unserializable": text}),
        _ if text.parse::<i64>().is_ok() => json!({"#bigint": text}),
        _ => text.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_become_nested_records_and_maps() {
        let fields = [
            ("held", "true"),
            ("workers[P_1].phase", "Idle"),
            ("workers[P_1].batch[-1]", "undefined"),
            ("workers[P_1].batch[0]", "-3"),
        ];
        let batch = json!({"#map": [
            [{"#bigint": "-1"}, {"#unserializable": "undefined"}],
            [{"#bigint": "0"}, {"#bigint": "-3"}],
        ]});
        let expected = json!({
            "held": true,
            "workers": {"#map": [["P_1", {"phase": "Idle", "batch": batch}]]},
        });
        assert_eq!(Value::from(convert_record(&fields)), expected);
    }
}
