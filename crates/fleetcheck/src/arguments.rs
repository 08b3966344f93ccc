//! Argument groups that several commands share.

use std::path::PathBuf;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use fleetcheck_cluster::log::Submission;
use fleetcheck_engine::{DeadlockMode, Tuning};
use fleetcheck_job::{PartialOrderReduction, RunOptions, RunSpec};
use serde::Deserialize;

use crate::exit::CommandError;
use crate::output::read_text_file;

#[derive(Clone, Copy, Debug, Default, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Por {
    None,
    #[default]
    EdgeLean,
    Stubborn,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Switch {
    Off,
    On,
}

#[derive(Clone, Copy, Debug, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Deadlock {
    Off,
    Stuck,
    Stuttering,
}

/// A model and everything that goes into its `RunSpec`.
#[derive(Args, Clone, Debug, Default)]
pub struct RunArguments {
    /// The Murphi file
    #[arg(value_name = "MODEL.m")]
    pub model: PathBuf,
    /// Override a const declaration (repeatable)
    #[arg(long = "const", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    pub constants: Vec<(String, String)>,
    /// Partial-order reduction
    #[arg(long, value_enum, default_value_t)]
    pub por: Por,
    /// Symmetry reduction [default: on where it is sound]
    #[arg(long, value_enum)]
    pub symmetry: Option<Switch>,
    /// Deadlock detection [default: stuttering, or off if the model declares liveness]
    #[arg(long, value_enum)]
    pub deadlock: Option<Deadlock>,
    /// Check safety only
    #[arg(long)]
    pub skip_liveness: bool,
    /// Check the states through level N, and expand those below it
    #[arg(long, value_name = "N")]
    pub max_depth: Option<u32>,
    /// Find a shortest schedule that hits this cover
    #[arg(long, value_name = "COVER")]
    pub witness: Option<String>,
    #[command(flatten)]
    pub resources: ResourceArguments,
}

/// Settings that change the cost of a run, but never its result.
#[derive(Args, Clone, Debug, Default)]
pub struct ResourceArguments {
    /// Threads per node [default: all cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub threads: Option<u16>,
    /// Memory per node, such as 512MiB [default: 80% of the machine or cgroup]
    #[arg(long, value_name = "SIZE")]
    pub memory_limit: Option<ByteSize>,
    /// Spread over every worker from level 0
    #[arg(long)]
    pub full_width: bool,
    /// Dimensions of the exchange grid; 1 is a direct all-to-all [default: by worker count]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=4))]
    pub grid_dimensions: Option<u8>,
    /// Set a field of the engine's tuning (repeatable)
    #[arg(long, hide = true, value_name = "KEY=VALUE", value_parser = parse_assignment)]
    pub tuning: Vec<(String, String)>,
}

/// Where a run executes and where its result is saved.
#[derive(Args, Clone, Debug, Default)]
pub struct TargetArguments {
    /// Start 3 coordinator and N worker processes on loopback, for each run
    #[arg(long, value_name = "N", conflicts_with = "cluster", value_parser = clap::value_parser!(u16).range(1..))]
    pub local_cluster: Option<u16>,
    #[command(flatten)]
    pub log: LogArguments,
}

/// The log that holds saved runs.
#[derive(Args, Clone, Debug, Default)]
pub struct LogArguments {
    /// Use the running cluster that this file describes
    #[arg(long, value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// Directory for logs and segments [default: $FLEETCHECK_DATA_DIR, or the user's state directory]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
}

/// How a result is shown and exported.
#[derive(Args, Clone, Debug, Default)]
pub struct OutputArguments {
    /// Write the schedule of a violation or witness, for `replay`
    #[arg(long, value_name = "FILE")]
    pub schedule_out: Option<PathBuf>,
    /// Write the trace of a violation or witness in the Informal Trace Format
    #[arg(long, value_name = "FILE")]
    pub itf_out: Option<PathBuf>,
    /// Write a self-contained HTML report
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Print one JSON object on stdout; progress goes to stderr
    #[arg(long)]
    pub json: bool,
    /// The options with which a printed `report` command finds the saved run.
    #[arg(skip)]
    pub log_options: Vec<String>,
}

impl OutputArguments {
    /// Returns a copy whose printed commands refer to `log`.
    pub fn with_log(&self, log: &LogArguments) -> Self {
        let options = [("--cluster", &log.cluster), ("--data-dir", &log.data_dir)];
        let log_options = options
            .into_iter()
            .filter_map(|(name, path)| {
                Some([name.to_owned(), path.as_ref()?.display().to_string()])
            })
            .flatten()
            .collect();
        Self {
            log_options,
            ..self.clone()
        }
    }
}

impl RunArguments {
    /// Reads the model file and creates the specification of the run.
    pub fn create_spec(&self) -> Result<RunSpec> {
        let mut spec = RunSpec::new(
            self.model.display().to_string(),
            read_text_file(&self.model)?,
        );
        spec.constants = self.constants.iter().cloned().collect();
        spec.options = RunOptions {
            por: match self.por {
                Por::None => PartialOrderReduction::None,
                Por::EdgeLean => PartialOrderReduction::EdgeLean,
                Por::Stubborn => PartialOrderReduction::Stubborn,
            },
            symmetry: self.symmetry.map(|switch| switch == Switch::On),
            deadlock: self.deadlock.map(|mode| match mode {
                Deadlock::Off => DeadlockMode::Off,
                Deadlock::Stuck => DeadlockMode::Stuck,
                Deadlock::Stuttering => DeadlockMode::Stuttering,
            }),
            skip_liveness: self.skip_liveness,
            max_depth: self.max_depth,
            witness: self.witness.clone(),
            full_width: self.resources.full_width,
            tuning: parse_tuning(&self.resources.tuning)?,
            thread_count: self.resources.threads.map(usize::from),
            memory_limit: self.resources.memory_limit.map(|size| size.as_u64()),
        };
        Ok(spec)
    }
}

impl ResourceArguments {
    pub fn create_submission(&self, spec: RunSpec) -> Submission {
        let mut submission = Submission::new(spec);
        submission.options.grid_dimensions = self.grid_dimensions;
        submission
    }
}

impl LogArguments {
    pub fn get_data_directory(&self) -> Result<PathBuf> {
        self.data_dir
            .clone()
            .map_or_else(get_default_data_directory, Ok)
    }
}

/// Returns `FLEETCHECK_DATA_DIR`, or `fleetcheck` in the user's state directory.
pub fn get_default_data_directory() -> Result<PathBuf> {
    let variable = std::env::var_os("FLEETCHECK_DATA_DIR").filter(|value| !value.is_empty());
    let state_directory = dirs::state_dir().or_else(dirs::data_local_dir);
    (variable.map(PathBuf::from))
        .or(state_directory.map(|directory| directory.join("fleetcheck")))
        .context(CommandError::Invalid(
            "the user has no state directory; pass --data-dir".to_owned(),
        ))
}

fn parse_assignment(text: &str) -> Result<(String, String), String> {
    match text
        .split_once('=')
        .map(|(name, value)| (name.trim(), value.trim()))
    {
        Some((name, value)) if !name.is_empty() && !value.is_empty() => {
            Ok((name.to_owned(), value.to_owned()))
        }
        _ => Err("expected NAME=VALUE".to_owned()),
    }
}

/// Sets the fields of the default tuning from keys and JSON values.
fn parse_tuning(assignments: &[(String, String)]) -> Result<Tuning> {
    let mut fields = serde_json::to_value(Tuning::default())?;
    for (key, value) in assignments {
        let create_error = || CommandError::Invalid(format!("invalid --tuning {key}={value}"));
        *fields.get_mut(key).with_context(create_error)? =
            serde_json::from_str(value).with_context(create_error)?;
    }
    serde_json::from_value(fields).context(CommandError::Invalid("invalid --tuning".to_owned()))
}
