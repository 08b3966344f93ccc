//! `fleetcheck check`.

use anyhow::Result;
use clap::Args;

use crate::arguments::{OutputArguments, RunArguments, TargetArguments};
use crate::exit::{CommandError, ExitStatus};
use crate::output::emit_result;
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
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_check(arguments: &CheckArguments) -> Result<ExitStatus> {
    let spec = arguments.run.create_spec()?;
    refuse_overwriting_model(arguments)?;
    // An invalid model is reported before any node starts.
    fleetcheck_job::validate_spec(&spec)?;
    let stop = StopCondition::new(None)?;
    let mut runner = Runner::new(&arguments.target, &arguments.run.resources)?;
    let result = runner.execute_run(&spec, &stop)?;
    emit_result(&result, &arguments.output.with_log(&arguments.target.log))
}

fn refuse_overwriting_model(arguments: &CheckArguments) -> Result<()> {
    let output = &arguments.output;
    for path in [&output.schedule_out, &output.itf_out, &output.report]
        .into_iter()
        .flatten()
    {
        if same_file::is_same_file(path, &arguments.run.model).unwrap_or(false) {
            let message = format!("the output file {} is the model itself", path.display());
            return Err(CommandError::Invalid(message).into());
        }
    }
    Ok(())
}
