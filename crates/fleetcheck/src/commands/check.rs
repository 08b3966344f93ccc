//! `fleetcheck check`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use fleetcheck_engine::MemoryPool;
use fleetcheck_job::{JobError, RunSpec, get_default_memory_limit};

use crate::arguments::{ResourceArguments, RunArguments, TargetArguments};
use crate::exit::ExitStatus;
use crate::model_files::list_model_paths;
use crate::output::OutputArguments;
use crate::output::text::ScheduleSource;
use crate::runner::{Runner, StopCondition};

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
    execute_spec(
        &run.create_spec()?,
        &run.resources,
        *deadline,
        target,
        output,
    )
}

/// Reports invalid input before any node starts. If `stop` or the memory limit ends the check, the
/// run meets the same cause and reports it.
fn validate_input(
    spec: &RunSpec,
    resources: &ResourceArguments,
    stop: &StopCondition,
) -> Result<()> {
    let stop_flag = stop.create_run_flag();
    let memory_limit = resources
        .node
        .memory_limit
        .unwrap_or_else(get_default_memory_limit);
    let _lease = MemoryPool::new(memory_limit).create_lease(memory_limit, &stop_flag);
    match fleetcheck_job::validate_until(spec, &stop_flag) {
        Err(JobError::Stopped) => Ok(()),
        result => Ok(result?),
    }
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
    validate_input(spec, resources, &stop)?;
    output.validate_paths(&Vec::from_iter(list_model_paths(spec)))?;
    let result = Runner::new(target, resources)?.execute_run(spec, &stop)?;
    output.emit_result(&result, ScheduleSource::Log(&target.log))
}
