//! `fleetcheck replay`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use fleetcheck_job::{ReplayReport, ReplayStatus, Schedule, replay_schedule};

use crate::console::print_value;
use crate::exit::{CommandError, ExitStatus};
use crate::files::read_text_file;
use crate::output::text::{format_trace, format_violation};

#[derive(Args, Debug)]
#[command(after_help = "\
Exit code 1 means that a violation occurs, and 0 that the schedule no longer shows one.

Example:
  fleetcheck check outbox.m --const DEDUPLICATE=false --schedule-out doubled.json
  fleetcheck replay outbox.m doubled.json")]
pub struct ReplayArguments {
    /// The Murphi file; it may have been edited since the schedule was written
    #[arg(value_name = "MODEL.m")]
    model: PathBuf,
    /// A file from --schedule-out; it holds the constants
    schedule: PathBuf,
    /// The most states to explore to confirm a liveness violation
    #[arg(long, value_name = "N", default_value_t = 5_000_000)]
    state_limit: usize,
    /// Print one JSON object on stdout
    #[arg(long)]
    json: bool,
}

pub fn run_replay(arguments: &ReplayArguments) -> Result<ExitStatus> {
    let model_text = read_text_file(&arguments.model)?;
    let schedule = Schedule::parse_json(read_text_file(&arguments.schedule)?.as_bytes())
        .with_context(|| CommandError::Invalid(arguments.schedule.display().to_string()))?;
    let file_name = arguments.model.to_string_lossy();
    let report = replay_schedule(&file_name, &model_text, &schedule, arguments.state_limit)?;
    print_value(&report, arguments.json, |report| {
        let trace = format_trace(&report.trace, &file_name);
        format!("{}\n\n{trace}", format_outcome(report))
            .trim_end()
            .to_owned()
    })?;
    Ok(match report.outcome {
        ReplayStatus::Reproduced | ReplayStatus::OtherViolation => ExitStatus::Violation,
        ReplayStatus::NotApplicable | ReplayStatus::Gone => ExitStatus::Success,
        ReplayStatus::Undecided => ExitStatus::Incomplete,
    })
}

fn format_outcome(report: &ReplayReport) -> String {
    match (&report.violation, report.outcome) {
        (Some(violation), ReplayStatus::Reproduced) => {
            format!("Reproduced. {}", format_violation(violation))
        }
        (Some(violation), _) => {
            format!("Another property fails. {}", format_violation(violation))
        }
        _ => format!("Not reproduced: {}", report.message),
    }
}
