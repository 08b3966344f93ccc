//! `fleetcheck validate`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use encoding_rs_io::DecodeReaderBytesBuilder;
use fleetcheck_job::{
    Candidate, DoubtName, MODEL_STACK_BYTES, RunSpec, ValidatedModel, ValidationError,
    ValidationOptions, ValidationReport, ValidationStatus, validate_log,
};
use indicatif::HumanCount;
use itertools::Itertools;
use serde::Serialize;

use crate::arguments::{AllowArguments, create_count_parser, parse_assignment};
use crate::console::print_value;
use crate::exit::{CommandError, ExitStatus, mark_invalid};
use crate::model_files::ModelArguments;
use crate::output::values::format_bindings;
use crate::production_logs::{Behaviour, LogFiles, LogLayout};

const TRIAL_STATE_LIMITS: [usize; 4] = [8, 64, 512, 8_192];

#[derive(Args, Debug)]
#[command(
    after_help = r#"Exit code 0 means accepted, 1 rejected, and 3 undecided.
Each line of the log is a JSON object with any of these keys:
  {"rule": "relay loads row", "parameters": {"u": 1}, "state": {"outbox[1]": true}}

Example:
  fleetcheck validate outbox.m service.ndjson --unlogged "process crashes""#
)]
pub struct ValidateArguments {
    #[command(flatten)]
    model: ModelArguments,
    /// The logs of the real system, or - for stdin
    #[arg(value_name = "LOG.ndjson", required = true)]
    logs: Vec<PathBuf>,
    /// Override a constant (repeatable)
    #[arg(long = "const", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    constants: Vec<(String, String)>,
    /// A rule that may fire without a line (repeatable)
    #[arg(long = "unlogged", value_name = "RULE")]
    unlogged_rules: Vec<String>,
    /// The most unlogged steps before one line; without --unlogged, they may be of any rule
    #[arg(long, value_name = "N")]
    max_unlogged_steps: Option<usize>,
    /// The most states to keep after a line
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = create_count_parser(u32::MAX.into()))]
    max_states: usize,
    /// The log may begin in any reachable state, or with a line that has all variables
    #[arg(long)]
    mid_run: bool,
    #[command(flatten)]
    layout: LogLayout,
    #[command(flatten)]
    allow: AllowArguments,
    /// Print one JSON object on stdout
    #[arg(long)]
    json: bool,
}

pub fn run_validate(arguments: &ValidateArguments) -> Result<ExitStatus> {
    let mut spec = arguments.model.create_spec()?;
    spec.assign_constants(&arguments.constants)?;
    spec.options.allow = arguments.allow.parse_names()?;
    spec.refuse_source_doubts()?;
    rayon::ThreadPoolBuilder::new()
        .stack_size(MODEL_STACK_BYTES)
        .build_global()?;
    let layout = &arguments.layout;
    let outcome = match &arguments.logs[..] {
        [path]
            if layout.split_by.is_none()
                && layout.time_key.is_none()
                && layout.bindings.is_empty() =>
        {
            validate_stream(arguments, &spec, path)?
        }
        _ => validate_files(arguments, &spec)?,
    };
    print_value(&outcome, arguments.json, |it| {
        format_outcome(it, &spec.file_name)
    })?;
    Ok(match outcome.report.outcome {
        ValidationStatus::Accepted => ExitStatus::Success,
        ValidationStatus::Rejected => ExitStatus::Violation,
        ValidationStatus::Undecided => ExitStatus::Incomplete,
    })
}

/// Its JSON form is the output of `--json`.
#[derive(Serialize)]
struct Outcome {
    #[serde(flatten)]
    report: ValidationReport,
    /// The log that has the line of `report`.
    file: String,
    /// The value of the key of `--split-by` in that line.
    behaviour: Option<String>,
    behaviour_count: usize,
    failed_behaviour_count: usize,
    /// What the identifiers of that behaviour were renamed to.
    renamings: BTreeMap<String, String>,
}

/// Any behaviour suffices to accept a log, so `validate` is first called with few states, if it `can_repeat`.
fn validate_with_trials<T>(
    arguments: &ValidateArguments,
    spec: &RunSpec,
    can_repeat: bool,
    mut validate: impl FnMut(&ValidationOptions) -> Result<(T, bool)>,
) -> Result<T> {
    let mut limits = TRIAL_STATE_LIMITS
        .into_iter()
        .filter(|&limit| can_repeat && limit < arguments.max_states);
    loop {
        let options = ValidationOptions {
            unlogged_rules: arguments.unlogged_rules.clone(),
            max_unlogged_steps: arguments.max_unlogged_steps,
            max_states: limits.next().unwrap_or(arguments.max_states),
            allows_partial_objects: spec.options.allow.contains(&DoubtName::PartialObject),
            starts_mid_run: arguments.mid_run,
        };
        let (result, needs_more_states) = validate(&options)?;
        if !needs_more_states || options.max_states == arguments.max_states {
            return Ok(result);
        }
    }
}

fn create_read_error(path: &Path) -> CommandError {
    CommandError::Invalid(format!("cannot read {}", path.display()))
}

/// Validates one behaviour while it is read.
fn validate_stream(arguments: &ValidateArguments, spec: &RunSpec, path: &Path) -> Result<Outcome> {
    let (file, is_file) = (
        path.display().to_string(),
        path != Path::new("-") && path.is_file(),
    );
    let report = validate_with_trials(arguments, spec, is_file, |options| {
        let mut log = open_log(path).with_context(|| create_read_error(path))?;
        let report = validate_log(spec, &mut log, options)?
            .with_context(|| CommandError::Invalid(file.clone()))?;
        let needs_more_states = report.has_exceeded_max_states;
        Ok((report, needs_more_states))
    })?;
    let failed_behaviour_count = report.line.iter().len();
    Ok(Outcome {
        report,
        file,
        behaviour: None,
        behaviour_count: 1,
        failed_behaviour_count,
        renamings: BTreeMap::new(),
    })
}

/// Reads all logs, and validates their behaviours in parallel. The outcome is that of the first rejected one, or else
/// of the first undecided one.
fn validate_files(arguments: &ValidateArguments, spec: &RunSpec) -> Result<Outcome> {
    let layout = &arguments.layout;
    ensure!(
        arguments.logs.len() == 1 || layout.time_key.is_some(),
        CommandError::Invalid("several logs need --time-key, which orders their lines".to_owned())
    );
    let read_file = |path: &PathBuf| {
        let mut text = Vec::new();
        (open_log(path).and_then(|mut it| it.read_to_end(&mut text)))
            .with_context(|| create_read_error(path))?;
        anyhow::Ok((path.display().to_string(), text))
    };
    let logs = LogFiles {
        files: arguments.logs.iter().map(read_file).try_collect()?,
    };
    let model = ValidatedModel::load(spec)?;
    let behaviours = logs
        .split_behaviours(layout, model.get_outline())
        .map_err(mark_invalid)?;
    let streams = behaviours
        .values()
        .map(Behaviour::list_streams)
        .collect_vec();
    let locate_error = |error| match error {
        ValidationError::Line(number, message) => {
            let (file, number) = logs.locate_line(number);
            CommandError::Invalid(format!(
                "{file}: {}",
                ValidationError::Line(number, message)
            ))
        }
        error => CommandError::Invalid(error.to_string()),
    };
    let mut reports = validate_with_trials(arguments, spec, true, |options| {
        let reports = model
            .validate_behaviours(&streams, layout.max_skew, options)
            .map_err(locate_error)?;
        let needs_more_states = reports.iter().any(|it| it.has_exceeded_max_states);
        Ok((reports, needs_more_states))
    })?;
    let behaviour_count = reports
        .iter()
        .filter(|it| it.explained_line_count > 0 || it.line.is_some())
        .count();
    ensure!(behaviour_count > 0, locate_error(ValidationError::NoEvent));
    let failed_behaviour_count = reports.iter().filter(|it| it.line.is_some()).count();
    let find_report = |status| reports.iter().position(|it| it.outcome == status);
    let index =
        find_report(ValidationStatus::Rejected).or(find_report(ValidationStatus::Undecided));
    let mut report = reports.remove(index.unwrap_or(0));
    reports.iter().for_each(|it| report.add_counts(it));
    report.ignored_keys.retain(|key| {
        ![&layout.split_by, &layout.time_key, &layout.clock_key].contains(&&Some(key.clone()))
    });
    let (file, line) = logs.locate_line(report.line.unwrap_or(0));
    report.line = report.line.and(Some(line));
    let failed = index.and_then(|it| behaviours.get_index(it));
    Ok(Outcome {
        report,
        file: file.to_owned(),
        behaviour: failed
            .filter(|_| layout.split_by.is_some())
            .map(|(name, _)| name.trim_matches('"').to_owned()),
        behaviour_count,
        failed_behaviour_count,
        renamings: failed
            .into_iter()
            .flat_map(|(_, it)| it.renamings.clone())
            .collect(),
    })
}

fn open_log(path: &Path) -> std::io::Result<impl Read> {
    let input: Box<dyn Read> = match path.to_str() {
        Some("-") => Box::new(std::io::stdin().lock()),
        _ => Box::new(File::open(path)?),
    };
    Ok((DecodeReaderBytesBuilder::new()
        .utf8_passthru(true)
        .strip_bom(true))
    .build(input))
}

fn format_outcome(outcome: &Outcome, model_file: &str) -> String {
    let (report, log_name) = (&outcome.report, &outcome.file);
    let mut lines = vec![match (report.line, &report.exhausted_bound) {
        (None, _) => match report.explained_line_count {
            1 => "Accepted: a behaviour of the model explains 1 line".to_owned(),
            count => format!(
                "Accepted: a behaviour of the model explains {} lines",
                HumanCount(count)
            ),
        },
        (Some(line), None) => {
            format!("Rejected: no behaviour of the model explains line {line} of {log_name}")
        }
        (Some(line), Some(bound)) => {
            format!("Undecided: no behaviour within {bound} explains line {line} of {log_name}")
        }
    }];
    lines.extend(
        (report.candidates.iter()).map(|candidate| format_candidate(candidate, model_file)),
    );
    if report.line.is_some() && report.candidates.is_empty() {
        lines.push("  No instance of the rule has these parameter values.".to_owned());
    }
    match (&outcome.behaviour, outcome.behaviour_count) {
        (Some(name), count) => lines.push(format!(
            "The line is in the behaviour {name:?}; {} of {count} are not explained.",
            outcome.failed_behaviour_count
        )),
        (None, count @ 2..) => lines.push(format!("Behaviours: {}", HumanCount(count as u64))),
        _ => {}
    }
    let renamings = outcome.renamings.iter().filter(|(_, value)| {
        report
            .candidates
            .iter()
            .flat_map(|it| &it.parameters)
            .any(|it| it.value.contains(value.as_str()))
    });
    lines
        .extend(renamings.map(|(identifier, value)| format!("{value} stands for {identifier:?}.")));
    let (logged, others): (Vec<_>, Vec<_>) = report
        .rule_counts
        .sum_by_name()
        .into_iter()
        .partition(|(_, count)| *count > 0);
    if report.line.is_none() && !logged.is_empty() && !others.is_empty() {
        lines.push(format!(
            "No line names {:?}",
            others.iter().map(|(name, _)| name).format(", ")
        ));
    }
    if report.ignored_line_count > 0 {
        let count = HumanCount(report.ignored_line_count);
        lines.push(format!(
            "Lines ignored because they have no rule, parameters or state: {count}"
        ));
    }
    if !report.ignored_keys.is_empty() {
        lines.push(format!(
            "Ignored keys: {:?}",
            report.ignored_keys.iter().format(", ")
        ));
    }
    if report.is_truncated {
        lines.push("The last line is cut off, and was ignored.".to_owned());
    }
    lines.join("\n")
}

fn format_candidate(candidate: &Candidate, model_file: &str) -> String {
    let Candidate {
        rule, line, cause, ..
    } = candidate;
    let parameters = match format_bindings(&candidate.parameters) {
        bindings if bindings.is_empty() => bindings,
        bindings => format!(" ({bindings})"),
    };
    let file = candidate.file.as_deref().unwrap_or(model_file);
    format!("  {rule:?}{parameters}  {file}:{line}\n       {cause}")
}
