//! `fleetcheck eval`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use fleetcheck_job::tla::frontend::evaluate_expression;
use fleetcheck_job::tla::remove_alias;
use fleetcheck_job::{
    JobError, Notation, ReplayLimits, RunSpec, SourceFile, Value, get_default_memory_limit,
    list_states, replay_schedule,
};

use super::replay::{create_schedule_spec, load_schedule};
use crate::arguments::parse_assignment;
use crate::console::print_value;
use crate::exit::{CommandError, ExitStatus};
use crate::model_files::ModelArguments;
use crate::runner::StopCondition;

/// The scope of an expression without a model.
const STANDARD_MODULE: &str = "---- MODULE Standard ----
EXTENDS Integers, Sequences, FiniteSets, Bags, TLC, SequencesExt, FiniteSetsExt, Functions
====";

#[derive(Args, Debug)]
#[command(
    override_usage = "fleetcheck eval [OPTIONS] [SPEC.tla] <EXPRESSION>",
    after_help = "\
Without a module, the expression can use the standard modules, SequencesExt, FiniteSetsExt and Functions.

Examples:
  fleetcheck eval 'SUBSET {1, 2}'
  fleetcheck eval Outbox.tla 'Cardinality(Updates)'
  fleetcheck eval Outbox.tla \"outbox' \\ outbox\" --schedule doubled.json --step 4"
)]
pub struct EvalArguments {
    /// The TLA+ module, if there is one, and the expression
    #[arg(value_name = "EXPRESSION", required = true, num_args = 1..=2, allow_negative_numbers = true)]
    operands: Vec<String>,
    /// The TLC configuration [default: as for check, or that of the schedule]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Also search this directory for TLA+ modules (repeatable)
    #[arg(long = "library", value_name = "DIR")]
    libraries: Vec<PathBuf>,
    /// Override a constant (repeatable)
    #[arg(long = "const", value_name = "NAME=VALUE", value_parser = parse_assignment, conflicts_with = "schedule")]
    constants: Vec<(String, String)>,
    /// Evaluate in a state of this schedule
    #[arg(long, value_name = "FILE")]
    schedule: Option<PathBuf>,
    /// The step after which to evaluate; 0 is the initial state, and primes refer to the next step [default: the last]
    #[arg(long, value_name = "N", requires = "schedule")]
    step: Option<usize>,
    /// Print one JSON object on stdout
    #[arg(long)]
    json: bool,
}

fn create_invalid(message: String) -> anyhow::Error {
    CommandError::Invalid(message).into()
}

/// Returns the specification, and the states of the schedule.
fn load_states(arguments: &EvalArguments, limits: &ReplayLimits) -> Result<(RunSpec, Vec<Value>)> {
    let [path, _] = &arguments.operands[..] else {
        let has_options = arguments.config.is_some()
            || arguments.schedule.is_some()
            || !arguments.constants.is_empty();
        ensure!(
            !has_options,
            create_invalid(
                "--config, --const and --schedule need a module before the expression".to_owned()
            )
        );
        let mut spec = RunSpec::new("Standard.tla", STANDARD_MODULE);
        spec.config = Some(SourceFile::default());
        return Ok((spec, Vec::new()));
    };
    let model = ModelArguments {
        path: path.into(),
        config: arguments.config.clone(),
        libraries: arguments.libraries.clone(),
        prefers_current_directory: false,
    };
    let refusal = || create_invalid(format!("eval needs a TLA+ module, not {path}"));
    ensure!(
        crate::model_files::has_tla_extension(&model.path),
        refusal()
    );
    let Some(schedule_path) = &arguments.schedule else {
        let mut spec = model.create_spec()?;
        spec.assign_constants(&arguments.constants)?;
        return Ok((spec, Vec::new()));
    };
    let schedule = load_schedule(schedule_path, get_default_memory_limit())?.ok_or_else(|| {
        create_invalid(format!(
            "{} does not fit the memory",
            schedule_path.display()
        ))
    })?;
    let mut spec = create_schedule_spec(&model, schedule_path, &schedule)?;
    // A trace shows the `ALIAS` in place of the variables.
    (spec.config.iter_mut()).for_each(|it| it.text = remove_alias(&it.text));
    spec.options.skip_liveness = true;
    let trace = replay_schedule(&spec, &schedule, limits)?.trace;
    spec.environment.extend(schedule.environment);
    Ok((spec, list_states(&trace).collect()))
}

pub fn run_eval(arguments: &EvalArguments) -> Result<ExitStatus> {
    let limits = ReplayLimits {
        // Only the states of the replay matter, not its outcome.
        state_limit: Some(1),
        data_directory: None,
        stop: StopCondition::new(None)?.get_token(),
    };
    let (spec, states) = load_states(arguments, &limits)?;
    let state_count = arguments
        .step
        .map_or(states.len(), |it| it.saturating_add(1));
    let behavior = states.get(..state_count).ok_or_else(|| {
        create_invalid(format!(
            "--step is at most {}, where the schedule ends or no longer applies",
            states.len().saturating_sub(1)
        ))
    })?;
    let expression = arguments.operands.last().expect("an operand is required");
    let value = evaluate_expression(
        &spec.get_sources(),
        expression,
        behavior,
        states.get(state_count),
        &limits.stop,
    );
    let text = value.map_err(JobError::from)?.format_text(Notation::Tla);
    let report = serde_json::json!({"value": text, "step": state_count.checked_sub(1)});
    print_value(report, arguments.json, |_| text.clone())?;
    Ok(ExitStatus::Success)
}
