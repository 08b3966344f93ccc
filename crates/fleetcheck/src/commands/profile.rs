//! `fleetcheck profile`, and its warning beside a long check.

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use fleetcheck_job::{CancellationToken, MODEL_STACK_BYTES, Profile, RunSpec};
use itertools::Itertools;

use crate::arguments::parse_assignment;
use crate::console::{HumanCount, print_stderr, print_value};
use crate::exit::ExitStatus;
use crate::model_files::ModelArguments;
use crate::output::facts::format_facts;
use crate::runner::StopCondition;

/// A check looks for unbounded values once it has run for this long, in so many states.
const DIAGNOSIS_DELAY: Duration = Duration::from_secs(10);
const DIAGNOSIS_STATE_COUNT: usize = 1000;
/// Its states count against the memory limit of the check. These take about 4 MiB.
const DIAGNOSIS_VALUE_COUNT: usize = 1 << 17;

#[derive(Args, Debug)]
#[command(after_help = "\
It searches the first states in the interpreter, without a SYMMETRY or VIEW, and checks no property.

Example:
  fleetcheck profile outbox.m --const UPDATE_COUNT=3")]
pub struct ProfileArguments {
    #[command(flatten)]
    model: ModelArguments,
    /// Override a constant (repeatable)
    #[arg(long = "const", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    constants: Vec<(String, String)>,
    /// The states to search
    #[arg(long, value_name = "N", default_value_t = 20_000)]
    states: usize,
    /// Print one JSON object on stdout
    #[arg(long)]
    json: bool,
}

pub fn run_profile(arguments: &ProfileArguments) -> Result<ExitStatus> {
    let mut spec = arguments.model.create_spec()?;
    spec.assign_constants(&arguments.constants)?;
    let profile = spec.create_profile(
        arguments.states,
        None,
        &StopCondition::new(None)?.get_token(),
    )?;
    print_value(&profile, arguments.json, format_profile)?;
    Ok(ExitStatus::Success)
}

fn format_profile(profile: &Profile) -> String {
    let format_counts = |counts: &[(String, usize)]| {
        (counts
            .iter()
            .map(|(name, count)| format!("{:>7}  {name}", HumanCount(*count as u64).to_string())))
        .collect_vec()
    };
    let facts = [
        (
            "warnings",
            profile.growths.iter().map(ToString::to_string).collect(),
        ),
        ("distinct values", format_counts(&profile.variables)),
        ("new states", format_counts(&profile.rules)),
    ];
    let extent = if profile.is_complete {
        "All"
    } else {
        "The first"
    };
    format!(
        "{extent} {} states\n\n{}",
        HumanCount(profile.states as u64),
        format_facts(&facts)
    )
}

/// Calls `run_check`. If that takes long, it prints the values of `spec` that seem unbounded.
pub fn diagnose_growth<T>(spec: &RunSpec, run_check: impl FnOnce() -> T) -> T {
    let (stop, (sender, receiver)) = (CancellationToken::default(), channel::<()>());
    let (spec, token) = (spec.clone(), stop.clone());
    let diagnose = move || {
        if receiver.recv_timeout(DIAGNOSIS_DELAY) == Err(RecvTimeoutError::Timeout)
            && spec.options.max_depth.is_none()
            && let Ok(profile) =
                spec.create_profile(DIAGNOSIS_STATE_COUNT, Some(DIAGNOSIS_VALUE_COUNT), &token)
        {
            let growths = profile.growths.iter().filter(|_| !token.is_cancelled());
            growths.for_each(|it| print_stderr(&format!("note: {it}")));
        }
    };
    // The check does not depend on this thread.
    _ = std::thread::Builder::new()
        .stack_size(MODEL_STACK_BYTES)
        .spawn(diagnose);
    let result = run_check();
    stop.cancel();
    drop(sender);
    result
}
