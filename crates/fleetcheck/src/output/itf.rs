//! Traces in the Informal Trace Format (ITF) of Apalache and Quint.

use std::collections::BTreeMap;
use std::io::{self, Write};

use fleetcheck_job::{Itf, RunResult, Selector, Violation, list_states};
use itertools::Itertools;
use serde::Serialize;
use serde_json::{Value, json};

#[derive(Serialize)]
struct State<'a> {
    #[serde(rename = "#meta")]
    meta: Value,
    #[serde(flatten)]
    variables: Itf<'a>,
}

/// Writes the trace of `violation` with one state per line. Only one state is in memory at a time.
pub fn write_trace(
    writer: &mut dyn Write,
    result: &RunResult,
    violation: &Violation,
) -> io::Result<()> {
    let trace = &violation.trace;
    let meta = json!({
        "format": "ITF",
        "source": result.model_file,
        "description": super::text::format_violation(violation),
    });
    let start_changes = trace.iter().take(1).flat_map(|step| &step.changes);
    let variables = start_changes.filter_map(|change| match change.path.first()? {
        Selector::Field(name) => Some(name),
        _ => None,
    });
    let variables = json!(variables.dedup().sorted().collect_vec());
    write!(
        writer,
        "{{\n  \"#meta\": {meta},\n  \"vars\": {variables},\n"
    )?;
    if let Some(start) = violation.loop_start {
        writeln!(writer, "  \"loop\": {start},")?;
    }
    write!(writer, "  \"states\": [")?;
    // The last step of a loop returns to a state that is already listed.
    let is_closed =
        (violation.loop_start).is_some_and(|start| start < trace.len().saturating_sub(1));
    let steps = (trace.iter().zip(list_states(trace))).take(trace.len() - usize::from(is_closed));
    let mut line = Vec::new();
    for (index, (step, state)) in steps.enumerate() {
        let parameters: BTreeMap<_, _> = (step.parameters.iter().zip(&step.arguments))
            .map(|(binding, value)| (&binding.name, Itf(value)))
            .collect();
        let meta =
            json!({"index": index, "rule": step.rule, "parameters": parameters, "line": step.line});
        line.clear();
        serde_json::to_writer(
            &mut line,
            &State {
                meta,
                variables: Itf(&state),
            },
        )?;
        write!(writer, "{}\n    ", if index == 0 { "" } else { "," })?;
        writer.write_all(&line)?;
    }
    writeln!(writer, "\n  ]\n}}")
}
