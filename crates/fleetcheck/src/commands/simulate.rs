//! `fleetcheck simulate`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use fleetcheck_engine::DeadlockMode;
use fleetcheck_job::{DEFAULT_MAX_DEPTH, WalkOptions, WalkStrategy};

use super::check::execute_spec;
use crate::arguments::{
    AllowArguments, ResourceArguments, RunArguments, TargetArguments, create_enum_parser,
    parse_assignment,
};
use crate::exit::ExitStatus;
use crate::model_files::ModelArguments;
use crate::output::OutputArguments;

#[derive(Args, Debug)]
// Walks ignore this option, which they share with a search.
#[command(mut_arg("space", |option| option.hide(true)))]
#[command(after_help = "\
Without --deadline and --walks, it runs until it finds a violation or is interrupted.

Exit codes: 1 violation, 2 invalid model or usage, 3 no violation found, 4 internal error.

Examples:
  fleetcheck simulate outbox.m --const UPDATE_COUNT=8 --deadline 2s
  fleetcheck simulate outbox.m --const DEDUPLICATE=false --walks 100000 --seed 7")]
pub struct SimulateArguments {
    #[command(flatten)]
    model: ModelArguments,
    /// Override a constant (repeatable)
    #[arg(long = "const", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    constants: Vec<(String, String)>,
    /// End after this time, such as 90s
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    deadline: Option<Duration>,
    /// End after N walks; the result is then the same on any threads and nodes
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    walks: Option<u64>,
    /// End a walk after N steps
    #[arg(long, value_name = "N", default_value_t = DEFAULT_MAX_DEPTH)]
    max_depth: u32,
    /// Each seed gives other walks
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// How walks choose their steps; the others are baselines for measurements
    #[arg(long, hide = true, default_value = "guided")]
    #[arg(value_parser = create_enum_parser::<WalkStrategy>(&["uniform", "weighted", "guided"]))]
    strategy: WalkStrategy,
    /// Deadlock detection [default: stuttering; TLA+: stuck]
    #[arg(long, value_parser = create_enum_parser::<DeadlockMode>(&["off", "stuck", "stuttering"]))]
    deadlock: Option<DeadlockMode>,
    /// Check safety only
    #[arg(long)]
    skip_liveness: bool,
    #[command(flatten)]
    allow: AllowArguments,
    #[command(flatten)]
    resources: ResourceArguments,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_simulate(arguments: &SimulateArguments) -> Result<ExitStatus> {
    let run = RunArguments {
        model: arguments.model.clone(),
        constants: arguments.constants.clone(),
        deadlock: arguments.deadlock,
        skip_liveness: arguments.skip_liveness,
        allow: arguments.allow.clone(),
        resources: arguments.resources.clone(),
        ..RunArguments::default()
    };
    let spec = run.create_spec()?.create_simulation(WalkOptions {
        seed: arguments.seed,
        walk_count: arguments.walks,
        max_depth: arguments.max_depth,
        strategy: arguments.strategy,
    });
    let (target, output) = (&arguments.target, &arguments.output);
    execute_spec(&spec, &run.resources, arguments.deadline, target, output)
}
