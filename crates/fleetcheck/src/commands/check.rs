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
    let mut spec = arguments.run.create_spec()?;
    refuse_overwriting_model(arguments)?;
    // An invalid model is reported before any node starts.
    fleetcheck_job::validate_spec(&spec)?;
    let stop = StopCondition::new(None)?;
    let mut runner = Runner::start(&arguments.target, &arguments.run.resources)?;
    let mut result = runner.execute_run(&spec, &stop)?;
    if result.needs_run_without_symmetry() {
        let reason = "a quantifier or loop over a scalarset fails for a value that it may skip";
        spec.options.symmetry = Some(false);
        result = runner.execute_run(&spec, &stop)?;
        result.reductions.symmetry_off_reason = Some(reason.to_owned());
    }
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
