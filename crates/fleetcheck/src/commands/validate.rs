//! `fleetcheck validate`.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use encoding_rs_io::DecodeReaderBytesBuilder;
use fleetcheck_job::{
    Candidate, DoubtName, MODEL_STACK_BYTES, ValidationOptions, ValidationReport, ValidationStatus,
    validate_log,
};
use indicatif::HumanCount;
use itertools::Itertools;

use crate::arguments::{AllowArguments, create_count_parser, parse_assignment};
use crate::console::print_value;
use crate::exit::{CommandError, ExitStatus};
use crate::model_files::ModelArguments;
use crate::output::values::format_bindings;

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
    /// The log of the real system, or - for stdin
    #[arg(value_name = "LOG.ndjson")]
    log: PathBuf,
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
    let log_name = arguments.log.display();
    // Any behaviour suffices to accept a log, so a file is first read with few states.
    let is_file = arguments.log != Path::new("-") && arguments.log.is_file();
    let mut limits = TRIAL_STATE_LIMITS
        .into_iter()
        .filter(|&limit| is_file && limit < arguments.max_states);
    let report = loop {
        let max_states = limits.next().unwrap_or(arguments.max_states);
        let options = ValidationOptions {
            unlogged_rules: arguments.unlogged_rules.clone(),
            max_unlogged_steps: arguments.max_unlogged_steps,
            max_states,
            allows_partial_objects: spec.options.allow.contains(&DoubtName::PartialObject),
        };
        let mut log = open_log(&arguments.log)
            .with_context(|| CommandError::Invalid(format!("cannot read {log_name}")))?;
        let report = validate_log(&spec, &mut log, &options)?
            .with_context(|| CommandError::Invalid(log_name.to_string()))?;
        if !report.has_exceeded_max_states || max_states == arguments.max_states {
            break report;
        }
    };
    print_value(&report, arguments.json, |report| {
        format_report(report, &log_name.to_string(), &spec.file_name)
    })?;
    Ok(match report.outcome {
        ValidationStatus::Accepted => ExitStatus::Success,
        ValidationStatus::Rejected => ExitStatus::Violation,
        ValidationStatus::Undecided => ExitStatus::Incomplete,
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

fn format_report(report: &ValidationReport, log_name: &str, model_file: &str) -> String {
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
