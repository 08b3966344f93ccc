//! `fleetcheck check`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use fleetcheck_job::RunSpec;

use crate::arguments::{ResourceArguments, RunArguments, TargetArguments};
use crate::exit::ExitStatus;
use crate::model_files::list_model_paths;
use crate::output::OutputArguments;
use crate::output::text::ScheduleSource;
use crate::runner::{Runner, StopCondition, validate_input};

#[derive(Args, Debug)]
#[command(after_help = "\
Exit codes: 0 verified, 1 violation, 2 invalid model or usage, 3 incomplete, 4 internal error.

Examples:
  fleetcheck check outbox.m --const UPDATE_COUNT=1
  fleetcheck check outbox.m --const DEDUPLICATE=false --report doubled.html
  fleetcheck check outbox.m --const UPDATE_COUNT=1 --local-cluster 4
  fleetcheck check outbox.m --cluster cluster.toml --json")]
pub struct CheckArguments {
    #[command(flatten)]
    run: RunArguments,
    /// End the run as incomplete after this time, such as 90s, and report what holds so far
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    deadline: Option<Duration>,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_check(arguments: &CheckArguments) -> Result<ExitStatus> {
    let CheckArguments {
        run,
        deadline,
        target,
        output,
    } = arguments;
    let spec = &run.create_spec()?;
    super::profile::diagnose_growth(spec, || {
        execute_spec(spec, &run.resources, *deadline, target, output)
    })
}

/// Executes a run, and prints and writes its result.
pub(super) fn execute_spec(
    spec: &RunSpec,
    resources: &ResourceArguments,
    deadline: Option<Duration>,
    target: &TargetArguments,
    output: &OutputArguments,
) -> Result<ExitStatus> {
    let stop = StopCondition::new(deadline)?;
    validate_input(spec, &stop)?;
    output.validate_paths(&Vec::from_iter(list_model_paths(spec)))?;
    let result = Runner::new(target, resources, &stop)?.execute_run(spec, &stop)?;
    output.emit_result(&result, ScheduleSource::Log(&target.log))
}
