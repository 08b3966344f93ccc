//! Traces in the Informal Trace Format (ITF) of Apalache and Quint.

use fleetcheck_job::{RunResult, Selector, Violation, list_states};
use itertools::Itertools;
use serde_json::{Map, Value, json};

/// Converts the trace of `violation`. The last state of a lasso is followed by the one at `loop`.
pub fn create_trace(result: &RunResult, violation: &Violation) -> Value {
    let trace = &violation.trace;
    // The last step of a loop returns to a state that is already listed.
    let is_closed = violation
        .loop_start
        .is_some_and(|start| start + 1 < trace.len());
    let steps = trace
        .iter()
        .zip(list_states(trace))
        .take(trace.len() - usize::from(is_closed));
    let states = steps.enumerate().map(|(index, (step, state))| {
        let parameters: Map<_, _> = (step.parameters.iter().zip(&step.arguments))
            .map(|(binding, value)| (binding.name.clone(), value.to_itf()))
            .collect();
        let mut state = state.to_itf();
        if state.is_object() {
            state["#meta"] = json!({"index": index, "rule": step.rule, "parameters": parameters, "line": step.line});
        }
        state
    });
    let start_changes = trace.iter().take(1).flat_map(|step| &step.changes);
    let variables = start_changes.filter_map(|change| match change.path.first()? {
        Selector::Field(name) => Some(name),
        _ => None,
    });
    let mut document = json!({
        "#meta": {
            "format": "ITF",
            "source": result.model_file,
            "description": super::text::format_violation(violation),
        },
        "vars": variables.dedup().collect_vec(),
        "states": states.collect_vec(),
    });
    if let Some(start) = violation.loop_start {
        document["loop"] = start.into();
    }
    document
}
