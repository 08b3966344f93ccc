//! The benchmark cases: a model, its constants and its expected state count.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fleetcheck_benchmark::model_text;
use serde::Deserialize;

use crate::get_workspace_directory;

const OUTBOX_TABLE: &str = include_str!("../../models/expected/sizes.tsv");
const MODEL_TABLE: &str = include_str!("../cases.tsv");
/// Prefix of a `model` path that is relative to the corpus instead of the workspace.
const CORPUS_PREFIX: &str = "corpus:";

pub struct Case {
    pub name: String,
    /// Murphi source with the constants applied and without liveness and cover properties.
    pub model_text: String,
    /// A TLA+ case has this in place of `model_text`. Only fleetcheck runs it, with its own configuration.
    pub tla_module: Option<PathBuf>,
    /// `NAME=VALUE` overrides.
    pub constants: Vec<String>,
    pub promela_twin: Option<PathBuf>,
    pub state_count: u64,
}

#[derive(Deserialize)]
struct Row {
    name: String,
    /// Absent in the table of outbox sizes.
    #[serde(default)]
    model: Option<String>,
    constants: String,
    states: u64,
}

fn parse_rows() -> csv::Result<Vec<Row>> {
    [OUTBOX_TABLE, MODEL_TABLE]
        .into_iter()
        .flat_map(|table| {
            let mut builder = csv::ReaderBuilder::new();
            builder
                .delimiter(b'\t')
                .from_reader(table.as_bytes())
                .into_deserialize()
        })
        .collect()
}

fn load_case(row: &Row, corpus: Option<&Path>) -> Result<Case> {
    let workspace = get_workspace_directory();
    let path = match row.model.as_deref() {
        None => workspace.join("models/outbox.m"),
        Some(model) => match model.strip_prefix(CORPUS_PREFIX) {
            Some(model) => corpus.context("the model needs --corpus DIR")?.join(model),
            None => workspace.join(model),
        },
    };
    let source =
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let constants: Vec<String> = row
        .constants
        .split_whitespace()
        .filter(|&constant| constant != "-")
        .map(String::from)
        .collect();
    let is_tla = path.extension().is_some_and(|extension| extension == "tla");
    let source = match is_tla {
        true => String::new(),
        false => model_text::override_constants(&source, &constants)?,
    };
    Ok(Case {
        name: row.name.clone(),
        model_text: model_text::remove_reachability_properties(&source),
        tla_module: is_tla.then_some(path),
        constants,
        promela_twin: row
            .model
            .is_none()
            .then(|| workspace.join("benches/models/outbox.pml")),
        state_count: row.states,
    })
}

/// Loads the cases called `names`, in that order.
pub fn load_cases(names: &[String], corpus: Option<&Path>) -> Result<Vec<Case>> {
    let rows = parse_rows()?;
    let known_names: Vec<&str> = rows.iter().map(|row| row.name.as_str()).collect();
    names
        .iter()
        .map(|name| {
            let row = rows.iter().find(|row| row.name == *name).with_context(|| {
                format!(
                    "unknown case `{name}`; the cases are {}",
                    known_names.join(", ")
                )
            })?;
            load_case(row, corpus).with_context(|| format!("case `{name}`"))
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cases_load_and_corpus_cases_ask_for_the_corpus() {
        for row in parse_rows().unwrap() {
            let result = load_case(&row, None);
            if row
                .model
                .is_some_and(|model| model.starts_with(CORPUS_PREFIX))
            {
                assert!(result.err().unwrap().to_string().contains("--corpus"));
            } else if result.as_ref().unwrap().tla_module.is_none() {
                let text = result.unwrap().model_text;
                assert!(text.contains("invariant \""), "{}", row.name);
                assert!(!text.contains("liveness \"") && !text.contains("cover \""));
            }
        }
    }

    #[test]
    fn unknown_case_lists_the_known_cases() {
        let error = load_cases(&["huge".into()], None).err().unwrap();
        assert!(error.to_string().contains("tiny, small"));
    }
}
