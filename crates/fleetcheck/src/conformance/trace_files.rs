//! Saved divergences, and generated traces in the Informal Trace Format.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fleetcheck_job::{ExecutedStep, Itf, PlannedStep, TestStep};
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::exit::CommandError;
use crate::files::{read_text_file, write_file};

pub fn read_trace(path: &Path) -> Result<Vec<TestStep>> {
    let create_error = || {
        CommandError::Invalid(format!(
            "{} is no trace of `fleetcheck test`",
            path.display()
        ))
    };
    let text = read_text_file(path)?;
    let steps = serde_json::Deserializer::from_str(&text).into_iter();
    let steps = steps
        .collect::<Result<Vec<_>, _>>()
        .with_context(create_error)?;
    ensure!(!steps.is_empty(), create_error());
    Ok(steps)
}

/// Writes `steps` to `path` or, without one, to a file in `data_directory` that is named by its content.
pub fn save_trace(
    steps: &[ExecutedStep],
    path: Option<&Path>,
    data_directory: impl FnOnce() -> Result<PathBuf>,
) -> Result<PathBuf> {
    let text = String::from_iter(
        steps
            .iter()
            .map(|it| format!("{}\n", serde_json::to_string(&it.step).unwrap_or_default())),
    );
    let path = match path {
        Some(path) => path.to_owned(),
        None => data_directory()?.join(format!(
            "divergences/{}.ndjson",
            hex::encode(&Sha256::digest(&text)[..6])
        )),
    };
    write_file(&path, &text)?;
    Ok(path)
}

pub fn write_itf_traces(
    directory: &Path,
    traces: &[Vec<PlannedStep>],
    model_file: &str,
    variables: &[String],
) -> Result<()> {
    for (number, trace) in (1..).zip(traces) {
        let states = trace.iter().enumerate().map(|(index, step)| {
            let parameters = BTreeMap::from_iter(step.arguments.iter().map(|(name, it)| (name, Itf(it))));
            let mut state = json!(BTreeMap::from_iter(variables.iter().zip(step.state.iter().map(Itf))));
            state["#meta"] = json!({"index": index, "rule": step.step.rule, "parameters": parameters, "refused": step.is_refused});
            state
        });
        let meta = json!({"format": "ITF", "source": model_file});
        let document = json!({"#meta": meta, "vars": variables, "states": Vec::from_iter(states)});
        write_file(
            &directory.join(format!("trace-{number:04}.itf.json")),
            &format!("{document}\n"),
        )?;
    }
    Ok(())
}
