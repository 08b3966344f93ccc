//! `fleetcheck wait`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use fleetcheck_cluster::RunId;

use crate::arguments::{LogArguments, OutputArguments};
use crate::exit::ExitStatus;
use crate::output::emit_result;
use crate::runner::{RunFollower, StopCondition, connect_client, load_result};

#[derive(Args, Debug)]
#[command(after_help = "\
The exit code is that of `check`.

Example:
  fleetcheck wait 12 --cluster cluster.toml --timeout 1h --report run.html")]
pub struct WaitArguments {
    /// The id that `submit` printed
    run: RunId,
    /// Report the run as incomplete after this time, such as 90s; the run continues
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    log: LogArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_wait(arguments: &WaitArguments) -> Result<ExitStatus> {
    let result = match &arguments.log.cluster {
        Some(file) => RunFollower::Remote(&mut connect_client(file)?, file)
            .wait_for_result(arguments.run, &StopCondition::new(arguments.timeout)?)?,
        None => load_result(&arguments.run.to_string(), &arguments.log)?,
    };
    emit_result(&result, &arguments.output.with_log(&arguments.log))
}
