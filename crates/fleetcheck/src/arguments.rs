//! Argument groups that several commands share.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, RangedU64ValueParser, TypedValueParser};
use clap::{Args, ValueEnum};
use fleetcheck_cluster::config::ClusterConfig;
use fleetcheck_cluster::log::Submission;
use fleetcheck_engine::{DeadlockMode, SearchOrder, Space, Tuning};
use fleetcheck_job::{DoubtName, PartialOrderReduction, RunOptions, RunSpec};
use itertools::Itertools;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::exit::{CommandError, mark_invalid};
use crate::model_files::ModelArguments;

const MAX_PRIORITY: i64 = fleetcheck_protocol::ClusterOptions::MAX_PRIORITY as i64;
pub const MAX_LOCAL_WORKER_COUNT: u64 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Switch {
    Off,
    On,
}

#[derive(Clone, Copy, Debug, Default, ValueEnum)]
pub enum SpaceArgument {
    #[default]
    Auto,
    Flat,
    Sets,
}

/// A model and everything that goes into its `RunSpec`.
#[derive(Args, Clone, Debug, Default)]
pub struct RunArguments {
    #[command(flatten)]
    pub model: ModelArguments,
    /// Override a constant (repeatable)
    #[arg(long = "const", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    pub constants: Vec<(String, String)>,
    /// Partial-order reduction; stubborn is faster only if processes mostly take private steps
    #[arg(long, default_value = "closure")]
    #[arg(value_parser = create_enum_parser::<PartialOrderReduction>(&["none", "closure", "stubborn"]))]
    pub por: PartialOrderReduction,
    /// Search order; only levels give a depth [default: closure, unless an option needs levels]
    #[arg(long, value_name = "ORDER", value_parser = create_enum_parser::<SearchOrder>(&["closure", "levels"]))]
    pub search: Option<SearchOrder>,
    /// Symmetry reduction [default: on where it is sound]
    #[arg(long, value_enum)]
    pub symmetry: Option<Switch>,
    /// Identify the states that have the same TLA+ VIEW [default: on]
    #[arg(long, value_enum)]
    pub view: Option<Switch>,
    /// Deadlock detection [default: stuttering; TLA+: stuck]
    #[arg(long, value_parser = create_enum_parser::<DeadlockMode>(&["off", "stuck", "stuttering"]))]
    pub deadlock: Option<DeadlockMode>,
    /// Check safety only
    #[arg(long)]
    pub skip_liveness: bool,
    /// Check the states through level N, and expand those below it
    #[arg(long, value_name = "N")]
    pub max_depth: Option<u32>,
    /// Find a shortest schedule that hits this cover or, in TLA+, reaches this state predicate
    #[arg(long, value_name = "COVER")]
    pub witness: Option<String>,
    #[command(flatten)]
    pub allow: AllowArguments,
    #[command(flatten)]
    pub resources: ResourceArguments,
}

#[derive(Args, Clone, Debug, Default, Deserialize)]
#[serde(transparent)]
pub struct AllowArguments {
    /// Accept these doubts; the verdict then states them as assumptions
    #[arg(long = "allow", value_name = "NAME,...", value_delimiter = ',')]
    #[arg(value_parser = PossibleValuesParser::new(list_allow_names()))]
    pub names: Vec<String>,
}

fn list_allow_names() -> impl Iterator<Item = &'static str> {
    DoubtName::ALL.iter().map(Into::into).chain(["all"])
}

impl AllowArguments {
    pub fn parse_names(&self) -> Result<BTreeSet<DoubtName>> {
        let parse_name = |name: &String| match name.parse() {
            Ok(name) => Ok(vec![name]),
            Err(_) if name == "all" => Ok(DoubtName::ALL.to_vec()),
            Err(_) => Err(CommandError::Invalid(format!(
                "allow has the unknown name {name:?}; the names are {}",
                list_allow_names().format(", ")
            ))),
        };
        let names = self.names.iter().map(parse_name);
        Ok(names.flatten_ok().try_collect()?)
    }
}

/// Settings that change the cost of a run, but never its result.
#[derive(Args, Clone, Debug, Default)]
pub struct ResourceArguments {
    #[command(flatten)]
    pub node: NodeResourceArguments,
    /// Disk space per node, such as 20GiB [default: half of the free space]
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| text.parse().map(|ByteSize(bytes)| bytes))]
    pub disk_limit: Option<u64>,
    /// Store states one by one, or as sets
    #[arg(long, value_enum, default_value_t)]
    pub space: SpaceArgument,
    /// Spread over every worker from level 0
    #[arg(long)]
    pub full_width: bool,
    /// Each step doubles the share of a cluster's workers, from -10 to 10
    #[arg(
        long,
        value_name = "N",
        default_value_t = 0,
        allow_negative_numbers = true
    )]
    #[arg(value_parser = clap::value_parser!(i8).range(-MAX_PRIORITY..=MAX_PRIORITY))]
    pub priority: i8,
    /// Who shares the cluster with other submitters [default: the user's name]
    #[arg(long, value_name = "NAME", env = "FLEETCHECK_SUBMITTER", value_parser = parse_submitter)]
    pub submitter: Option<String>,
    /// Never evict a worker that delays the run
    #[arg(long)]
    pub keep_slow_workers: bool,
    /// Dimensions of the exchange grid; 1 is a direct all-to-all [default: by worker count]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=4))]
    pub grid_dimensions: Option<u8>,
    /// Set a field of the engine's tuning (repeatable)
    #[arg(long, hide = true, value_name = "KEY=VALUE", value_parser = parse_assignment)]
    pub tuning: Vec<(String, String)>,
}

#[derive(Args, Clone, Debug, Default)]
pub struct NodeResourceArguments {
    /// Threads per node [default: all cores, divided among local workers]
    #[arg(long = "threads", value_name = "N", value_parser = create_count_parser(1024))]
    pub thread_count: Option<usize>,
    /// Memory per node, such as 512MiB [default: 80% of the machine or cgroup, divided likewise]
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| text.parse().map(|ByteSize(bytes)| bytes))]
    pub memory_limit: Option<u64>,
}

/// Where a run executes and where its result is saved.
#[derive(Args, Clone, Debug, Default)]
pub struct TargetArguments {
    /// Start 3 coordinator and N worker processes on loopback, for each run
    #[arg(long, value_name = "N", conflicts_with = "cluster", value_parser = create_count_parser(MAX_LOCAL_WORKER_COUNT))]
    pub local_cluster: Option<usize>,
    /// Return a saved verdict of the same sources, options and build, or follow such a run on the cluster
    #[arg(long)]
    pub reuse: bool,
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

impl RunArguments {
    /// Reads the model file and creates the specification of the run.
    pub fn create_spec(&self) -> Result<RunSpec> {
        let mut spec = self.create_spec_without_constants()?;
        spec.assign_constants(&self.constants)?;
        Ok(spec)
    }

    /// The caller calls [`RunSpec::assign_constants`].
    pub fn create_spec_without_constants(&self) -> Result<RunSpec> {
        let mut spec = self.model.create_spec()?;
        spec.options = RunOptions {
            por: self.por,
            search: self.search,
            symmetry: self.symmetry.map(|switch| switch == Switch::On),
            view: self.view.map(|switch| switch == Switch::On),
            deadlock: self.deadlock,
            skip_liveness: self.skip_liveness,
            max_depth: self.max_depth,
            allow: self.allow.parse_names()?,
            witness: self.witness.clone(),
            simulation: None,
            is_depth_first: false,
            full_width: self.resources.full_width,
            tuning: parse_tuning(&self.resources.tuning)?,
            thread_count: self.resources.node.thread_count,
            memory_limit: self.resources.node.memory_limit,
            disk_limit: self.resources.disk_limit,
            has_version1_defaults: false,
            merges_no_states: false,
        };
        spec.options.tuning.space = match self.resources.space {
            SpaceArgument::Auto => None,
            SpaceArgument::Flat => Some(Space::Flat),
            SpaceArgument::Sets => Some(Space::Sets),
        };
        Ok(spec)
    }
}

impl ResourceArguments {
    pub fn create_submission(&self, spec: RunSpec) -> Submission {
        let mut submission = Submission::new(spec);
        submission.options.grid_dimensions = self.grid_dimensions;
        submission.options.priority = self.priority;
        submission.options.keeps_slow_workers = self.keep_slow_workers;
        submission.submitter = self
            .submitter
            .clone()
            .or(whoami::username().ok())
            .unwrap_or_default();
        submission
    }
}

impl LogArguments {
    pub fn get_data_directory(&self) -> Result<PathBuf> {
        (self.data_dir.clone()).map_or_else(get_default_data_directory, Ok)
    }
}

pub fn load_config(cluster_file: &Path) -> Result<ClusterConfig> {
    ClusterConfig::load(cluster_file).map_err(mark_invalid)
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

/// Parses a count from 1 to `max_count`.
pub fn create_count_parser(max_count: u64) -> RangedU64ValueParser<usize> {
    (1..=max_count).into()
}

/// Parses the serialized `names` of an enum from a crate that does not depend on `clap`.
pub fn create_enum_parser<T: DeserializeOwned + Clone + Send + Sync + 'static>(
    names: &[&'static str],
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

fn parse_submitter(text: &str) -> Result<String, &'static str> {
    let is_valid = (1..=100).contains(&text.len());
    is_valid
        .then(|| text.to_owned())
        .ok_or("expected 1 to 100 bytes")
}

pub fn parse_assignment(text: &str) -> Result<(String, String), String> {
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
