//! `fleetcheck replay`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use fleetcheck_engine::{DeadlockMode, MemoryPool};
use fleetcheck_job::{
    CancellationToken, ReplayLimits, ReplayReport, ReplayStatus, RunSpec, Schedule, SourceFile,
    get_default_memory_limit, replay_schedule,
};

use crate::arguments::{
    AllowArguments, NodeResourceArguments, create_enum_parser, get_default_data_directory,
};
use crate::console::print_value;
use crate::exit::{CommandError, ExitStatus};
use crate::files::read_schedule_file;
use crate::model_files::ModelArguments;
use crate::output::explanation::format_explanation;
use crate::output::text::format_violation;
use crate::output::trace::format_trace;
use crate::runner::StopCondition;

#[derive(Args, Debug)]
#[command(after_help = "\
Exit code 1 means that a violation occurs, 0 that the schedule no longer shows one, and 3 that the
schedule does not fit the model or a limit was reached.

Example:
  fleetcheck check outbox.m --const DEDUPLICATE=false --schedule-out doubled.json
  fleetcheck replay outbox.m doubled.json")]
pub struct ReplayArguments {
    #[command(flatten)]
    model: ModelArguments,
    /// A file from --schedule-out; it holds the constants, the configuration and the options
    schedule: PathBuf,
    /// Deadlock detection, unless the schedule ends in a deadlock [default: as in its run]
    #[arg(long, value_parser = create_enum_parser::<DeadlockMode>(&["off", "stuck", "stuttering"]))]
    deadlock: Option<DeadlockMode>,
    /// Check no liveness property but the one that the schedule names
    #[arg(long)]
    skip_liveness: bool,
    /// The most states to explore for a liveness property [default: no limit, but a timeout for
    /// other properties if a step is blocked], or to exclude moved steps [default: 20000000]
    #[arg(long, value_name = "N")]
    state_limit: Option<usize>,
    #[command(flatten)]
    resources: NodeResourceArguments,
    /// Directory for states that exceed the memory [default: as for check]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    allow: AllowArguments,
    /// Print one JSON object on stdout
    #[arg(long)]
    json: bool,
}

pub fn run_replay(arguments: &ReplayArguments) -> Result<ExitStatus> {
    let memory_limit = (arguments.resources.memory_limit).unwrap_or_else(get_default_memory_limit);
    let Some(schedule) = load_schedule(&arguments.schedule, memory_limit)? else {
        let report = ReplayReport::create_undecided(&format!(
            "out of memory: {} does not fit the memory limit of {memory_limit} bytes",
            arguments.schedule.display()
        ));
        print_value(&report, arguments.json, |report| format_report(report, ""))?;
        return Ok(ExitStatus::Incomplete);
    };
    let mut spec = create_schedule_spec(&arguments.model, &arguments.schedule, &schedule)?;
    spec.options.allow = arguments.allow.parse_names()?;
    spec.options.deadlock = arguments.deadlock;
    spec.options.skip_liveness = arguments.skip_liveness;
    spec.options.thread_count = arguments.resources.thread_count;
    spec.options.memory_limit = arguments.resources.memory_limit;
    let limits = ReplayLimits {
        state_limit: arguments.state_limit,
        data_directory: (arguments.data_dir.clone()).or_else(|| get_default_data_directory().ok()),
        stop: StopCondition::new(None)?.get_token(),
    };
    let mut report = replay_schedule(&spec, &schedule, &limits)?;
    if let Some(config) = &spec.config
        && schedule.config.is_none()
        && arguments.model.config.is_none()
        && matches!(
            report.outcome,
            ReplayStatus::NotApplicable | ReplayStatus::Gone
        )
    {
        report.outcome = ReplayStatus::Undecided;
        report.message = format!(
            "undecided: the schedule does not hold its configuration, so name that with --config; \
             with {}, {}",
            config.name, report.message
        );
    }
    print_value(&report, arguments.json, |report| {
        format_report(report, &spec.file_name)
    })?;
    Ok(match report.outcome {
        ReplayStatus::Reproduced | ReplayStatus::OtherViolation => ExitStatus::Violation,
        ReplayStatus::NotApplicable | ReplayStatus::Gone => ExitStatus::Success,
        ReplayStatus::Undecided => ExitStatus::Incomplete,
    })
}

/// Reads `model` with the configuration and the constants of `schedule`, which is the file at `path`.
pub(super) fn create_schedule_spec(
    model: &ModelArguments,
    path: &Path,
    schedule: &Schedule,
) -> Result<RunSpec> {
    let saved_config = schedule.config.as_ref().map(|lines| SourceFile {
        name: format!(
            "the configuration in {} (--config replaces it)",
            path.display()
        ),
        text: lines.join("\n"),
    });
    let mut spec = model.create_spec_with_config(saved_config)?;
    // An edited model may name variables that the schedule lacks.
    spec.constants.clone_from(&schedule.constants);
    spec.read_environment()?;
    Ok(spec)
}

/// Returns `None` if the schedule needs more than `memory_limit` bytes.
pub(super) fn load_schedule(path: &Path, memory_limit: u64) -> Result<Option<Schedule>> {
    let Some(text) = read_schedule_file(path, memory_limit)? else {
        return Ok(None);
    };
    let stop = CancellationToken::default();
    let lease = MemoryPool::new(memory_limit).create_lease(memory_limit, &stop);
    match Schedule::parse_json_until(text.as_bytes(), &stop) {
        Err(_) if lease.describe_exhaustion().is_some() => Ok(None),
        result => {
            (result.map(Some)).with_context(|| CommandError::Invalid(path.display().to_string()))
        }
    }
}

fn format_report(report: &ReplayReport, model_file: &str) -> String {
    let headline = match (&report.violation, report.outcome) {
        (Some(violation), ReplayStatus::Reproduced) => {
            format!("Reproduced. {}", format_violation(violation))
        }
        (Some(violation), _) => format!("Another property fails. {}", format_violation(violation)),
        (None, ReplayStatus::Undecided) => report.message.replacen("undecided", "Undecided", 1),
        (None, _) => format!("Not reproduced: {}", report.message),
    };
    let violation = report.violation.as_ref();
    let explanation = violation.and_then(|violation| format_explanation(violation, model_file));
    let sections = [headline, format_trace(&report.trace, violation, model_file)]
        .into_iter()
        .chain(explanation);
    itertools::join(sections.filter(|section| !section.is_empty()), "\n\n")
}
