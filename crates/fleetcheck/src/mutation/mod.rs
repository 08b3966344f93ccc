//! Mutation testing: which rules of a model can be broken without a violation.

pub mod accepted;
pub mod campaign;
pub mod html;
pub mod junit;
pub mod text;

use std::collections::HashMap;

use fleetcheck_job::{Comparison, Mutation, MutationKind, MutationList, Violation};
use itertools::Itertools;
use serde::Serialize;

use crate::exit::ExitStatus;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Outcome {
    Killed,
    Equivalent,
    Undecided,
    Survived,
}

#[derive(Debug, Serialize)]
pub struct MutantReport {
    /// It has no line number, so it outlasts edits of other text.
    pub id: String,
    pub kind: MutationKind,
    pub file: String,
    pub line: u32,
    pub declaration: String,
    pub original: String,
    pub replacement: String,
    pub outcome: Outcome,
    pub is_accepted: bool,
    /// The property that kills it.
    pub property: Option<String>,
    pub violation: Option<Violation>,
    /// Of a complete search.
    pub states: Option<u128>,
    pub undecided_reason: Option<String>,
    #[serde(flatten)]
    pub comparison: Option<Comparison>,
    #[serde(skip)]
    pub mutation: Mutation,
}

#[derive(Debug, Serialize)]
pub struct MutationReport {
    pub model_file: String,
    /// Of the run of the unchanged model.
    pub handle: Option<String>,
    pub states: u128,
    pub mutants: Vec<MutantReport>,
    /// The implications in properties, each as a mutant that survives if the premise never holds.
    pub premises: Vec<MutantReport>,
    pub properties_without_kills: Vec<String>,
    /// The accepted ids that name no survivor and no undecided mutant.
    pub stale_ids: Vec<String>,
    pub elapsed_seconds: f64,
}

impl MutantReport {
    /// Creates an undecided report for each mutation.
    pub fn create_reports(list: &MutationList) -> Vec<Self> {
        let mut counts = HashMap::new();
        let create_report = |mutation: &Mutation| {
            let replacement = mutation.summary.as_ref().unwrap_or(&mutation.replacement);
            let [original, replacement] = [list.get_original_text(mutation), replacement]
                .map(|text| text.split_whitespace().join(" "));
            let declaration = mutation.declaration.clone();
            let id = match (mutation.kind, &*replacement) {
                (MutationKind::Premise, _) => format!("{declaration}: premise of {original}"),
                (_, "") => format!("{declaration}: without {original}"),
                _ => format!("{declaration}: {original} -> {replacement}"),
            };
            let count = counts
                .entry(id.clone())
                .and_modify(|it| *it += 1)
                .or_insert(1);
            Self {
                id: if *count == 1 {
                    id
                } else {
                    format!("{id} ({count})")
                },
                kind: mutation.kind,
                file: list.sources[mutation.file].name.clone(),
                line: mutation.line,
                declaration,
                original,
                replacement,
                outcome: Outcome::Undecided,
                is_accepted: false,
                property: None,
                violation: None,
                states: None,
                undecided_reason: None,
                comparison: None,
                mutation: mutation.clone(),
            }
        };
        list.mutations.iter().map(create_report).collect()
    }

    /// Whether it fails the gate unless it is accepted.
    pub fn needs_acceptance(&self) -> bool {
        self.outcome >= Outcome::Undecided
    }

    pub fn is_failure(&self) -> bool {
        self.needs_acceptance() && !self.is_accepted
    }
}

impl MutationReport {
    pub fn iter_entries(&self) -> impl Iterator<Item = &MutantReport> {
        self.mutants.iter().chain(&self.premises)
    }

    pub fn get_exit_status(&self) -> ExitStatus {
        let failures = self.iter_entries().filter(|it| it.is_failure());
        match failures.map(|it| it.outcome).max() {
            Some(Outcome::Survived) => ExitStatus::Violation,
            Some(_) => ExitStatus::Incomplete,
            None => ExitStatus::Success,
        }
    }
}
