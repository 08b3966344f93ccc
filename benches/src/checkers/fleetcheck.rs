//! `fleetcheck check`, timed from start to saved verdict with the default persistence settings.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use escargot::CargoBuild;
use serde::Deserialize;
use tempfile::TempDir;

use super::{Checker, MODEL_FILE, Workload};
use crate::cases::Case;
use crate::get_workspace_directory;
use crate::process::{Usage, run_command};

pub struct Fleetcheck {
    name: String,
    binary: PathBuf,
    check_arguments: Vec<String>,
}

#[derive(Deserialize)]
struct CheckResult {
    verdict: String,
    saved: bool,
    states: u64,
}

impl Fleetcheck {
    pub fn from_binary(binary: &Path, check_arguments: &[String]) -> Result<Self> {
        let name = binary.display().to_string();
        let binary = binary
            .canonicalize()
            .with_context(|| format!("cannot find binary {name}"))?;
        Ok(Self {
            name,
            binary,
            check_arguments: check_arguments.to_vec(),
        })
    }

    pub fn build_release(check_arguments: &[String]) -> Result<Self> {
        eprintln!("building fleetcheck");
        let build = CargoBuild::new()
            .manifest_path(get_workspace_directory().join("Cargo.toml"))
            .package("fleetcheck")
            .bin("fleetcheck")
            .release()
            .run()?;
        Ok(Self {
            name: "fleetcheck".into(),
            ..Self::from_binary(build.path(), check_arguments)?
        })
    }
}

impl Checker for Fleetcheck {
    fn get_name(&self) -> String {
        self.name.clone()
    }

    fn supports_case(&self, _case: &Case) -> bool {
        true
    }

    fn compile_model(&self, _workload: &Workload) -> Result<Option<Duration>> {
        Ok(None)
    }

    fn run_check(&self, workload: &Workload) -> Result<Usage> {
        let data_directory = TempDir::new()?;
        let mut command = workload.create_command(&self.binary);
        command.args(["check", "--json", "--skip-liveness", "--deadlock", "off"]);
        if let Some(module) = &workload.case.tla_module {
            let constants = workload.case.constants.iter();
            command.arg(module);
            command.args(constants.flat_map(|constant| ["--const", constant]));
        } else {
            command.args([MODEL_FILE, "--symmetry", "off"]);
        }
        command
            .arg("--threads")
            .arg(workload.thread_count.to_string());
        command.arg("--data-dir").arg(data_directory.path());
        let (output, usage) = run_command(command.args(&self.check_arguments))?;
        let result: CheckResult = serde_json::from_str(&output)?;
        ensure!(
            result.verdict == "verified" && result.saved,
            "unexpected result: {output}"
        );
        workload.check_state_count(result.states)?;
        Ok(usage)
    }
}
