//! `fleetcheck check`.

use anyhow::Result;
use clap::Args;
use fleetcheck_job::RunResult;

use crate::arguments::{OutputArguments, RunArguments, TargetArguments};
use crate::exit::{CommandError, ExitStatus};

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
    if arguments.output.json {
        let result = RunResult::create_incomplete(&spec, &[], reason);
        println!("{}", serde_json::to_string(&result)?);
    }
    Err(CommandError::Incomplete(reason.to_owned()).into())
}
