//! `fleetcheck check`.

use anyhow::Result;
use clap::Args;
use fleetcheck_job::RunResult;

use crate::arguments::{OutputArguments, RunArguments, TargetArguments};
use crate::exit::ExitStatus;
use crate::output::emit_result;

#[derive(Args, Debug)]
pub struct CheckArguments {
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_check(arguments: &CheckArguments) -> Result<ExitStatus> {
    let spec = arguments.run.create_spec()?;
    arguments.target.log.get_data_directory()?;
    let reason = "this build has no search engine";
    let result = RunResult::create_incomplete(&spec, &[], reason);
    emit_result(&result, &arguments.output.with_log(&arguments.target.log))
}
