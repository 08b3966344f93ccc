//! `fleetcheck report`.

use anyhow::Result;
use clap::Args;

use crate::arguments::{LogArguments, OutputArguments};
use crate::exit::ExitStatus;
use crate::output::emit_result;
use crate::runner::load_result;

#[derive(Args, Debug)]
#[command(after_help = "\
Examples:
  fleetcheck report 12 --report run.html
  fleetcheck report 12 --cluster cluster.toml --schedule-out schedule.json
  fleetcheck report result.json --itf-out trace.itf.json")]
pub struct ReportArguments {
    /// A run id, or a file that holds the output of --json
    run: String,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    log: LogArguments,
}

pub fn run_report(arguments: &ReportArguments) -> Result<ExitStatus> {
    let result = load_result(&arguments.run, &arguments.log)?;
    emit_result(&result, &arguments.output.with_log(&arguments.log))?;
    Ok(ExitStatus::Success)
}
