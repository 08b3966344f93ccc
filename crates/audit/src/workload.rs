//! The models and options that clients submit, and their fault-free results.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::Deserialize;
use serde_json::Value;

use crate::command::{Program, format_path};

const REFERENCE_TIMEOUT: Duration = Duration::from_secs(3600);

/// Workloads by name.
pub type Workloads = BTreeMap<String, Workload>;

/// The output of `check --json` on one machine, by workload name.
pub type References = BTreeMap<String, Value>;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// In a file, this path is relative to that file.
    pub model: PathBuf,
    #[serde(default)]
    constants: Vec<String>,
    #[serde(default)]
    options: Vec<String>,
}

impl Workload {
    /// Returns the arguments that `check` and `submit` share.
    pub(crate) fn build_arguments(&self) -> Result<Vec<&str>> {
        let mut arguments = vec![format_path(&self.model)?];
        arguments.extend(
            self.constants
                .iter()
                .flat_map(|constant| ["--const", constant]),
        );
        arguments.extend(self.options.iter().map(String::as_str));
        Ok(arguments)
    }

    fn compute_reference(&self, binary: &Program) -> Result<Value> {
        let data_directory = tempfile::tempdir()?;
        let mut arguments = vec!["check", "--json", "--threads", "1"];
        arguments.extend(["--data-dir", format_path(data_directory.path())?]);
        arguments.extend(self.build_arguments()?);
        let response = binary.run_command(&arguments, REFERENCE_TIMEOUT)?;
        ensure!(
            response.output["saved"] == true,
            "the fault-free run has no result: {response:?}"
        );
        Ok(response.output)
    }
}

pub fn read_workloads(path: &Path) -> Result<Workloads> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    let mut workloads: Workloads = toml::from_str(&text)?;
    ensure!(!workloads.is_empty(), "{path:?} has no workload");
    for workload in workloads.values_mut() {
        workload.model = path.with_file_name(&workload.model);
    }
    Ok(workloads)
}

/// Checks every workload on one thread, without a cluster.
pub fn compute_references(binary: &Program, workloads: &Workloads) -> Result<References> {
    workloads
        .par_iter()
        .map(|(name, workload)| Ok((name.clone(), workload.compute_reference(binary)?)))
        .collect()
}
