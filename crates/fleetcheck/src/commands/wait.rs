//! `fleetcheck wait`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use fleetcheck_cluster::client::DEFAULT_TIMEOUT;
use fleetcheck_cluster::log::RunHandle;

use crate::arguments::LogArguments;
use crate::exit::ExitStatus;
use crate::model_files::list_source_paths;
use crate::output::OutputArguments;
use crate::output::text::ScheduleSource;
use crate::runner::{RunFollower, RunReference, StopCondition, connect_client};

#[derive(Args, Debug)]
#[command(after_help = "\
The exit code is that of `check`.

Example:
  fleetcheck wait 12 --cluster cluster.toml --timeout 1h --report run.html")]
pub struct WaitArguments {
    /// The handle that `submit` printed, or the id of the run
    run: RunHandle,
    /// Report the run as incomplete after this time, such as 90s; the run continues
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    log: LogArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_wait(arguments: &WaitArguments) -> Result<ExitStatus> {
    let WaitArguments {
        run,
        timeout,
        log,
        output,
    } = arguments;
    output.validate_paths(&[])?;
    let result = match &log.cluster {
        Some(file) => RunFollower::Remote(&mut connect_client(file, DEFAULT_TIMEOUT)?, file)
            .wait_for_result(*run, &StopCondition::new(*timeout)?)?,
        None => RunReference::Handle(*run).load_result(log)?,
    };
    // Only the result names the model.
    let sources = list_source_paths(&result, output.list_paths());
    output.validate_paths(&Vec::from_iter(sources.iter().map(PathBuf::as_path)))?;
    output.emit_result(&result, ScheduleSource::Log(log))
}
