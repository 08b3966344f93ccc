//! Checks that the log of a real system is a behaviour of a model.

mod event;
mod monitor;
mod pattern;

use std::io::{BufRead, Read};

use serde::Serialize;

use crate::{Binding, Interpreter};
use event::{Line, Names};
use monitor::Monitor;

const MAX_LINE_BYTES: u64 = 16 << 20;

#[derive(Clone, Debug)]
pub struct ValidationOptions {
    /// The rules that may fire without a line. If it is empty and `max_unlogged_steps` is given,
    /// all may.
    pub unlogged_rules: Vec<String>,
    /// The most unlogged steps before one line.
    pub max_unlogged_steps: Option<usize>,
    /// The most states that are tracked at once.
    pub max_states: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum ValidationStatus {
    /// A behaviour explains every line.
    Accepted,
    /// No behaviour explains `line`.
    Rejected,
    /// No behaviour within the bounds explains `line`, and a bound excluded some.
    Undecided,
}

/// Its JSON form is the output of `validate --json`.
#[derive(Clone, Debug, Serialize)]
pub struct ValidationReport {
    pub outcome: ValidationStatus,
    /// The first line that is not explained; 1-based.
    pub line: Option<u64>,
    pub candidates: Vec<Candidate>,
    /// The bound that made the outcome undecided.
    pub exhausted_bound: Option<String>,
    pub explained_line_count: u64,
    /// Objects without a rule, parameters or state.
    pub ignored_line_count: u64,
    /// The last line was cut off, and is ignored.
    pub is_truncated: bool,
    /// The most states that were possible at once.
    pub max_state_count: usize,
}

/// A rule instance that fits the rule and the parameters of a line, and why it cannot explain it.
#[derive(Clone, Debug, Serialize)]
pub struct Candidate {
    pub rule: String,
    pub parameters: Vec<Binding>,
    /// The imported file that `line` is in; `None` is the model file.
    pub file: Option<String>,
    pub line: u32,
    /// The false conjunct of the guard, if that is the cause.
    pub conjunct: Option<String>,
    pub cause: String,
}

#[derive(Debug, thiserror::Error)]
pub enum ValidationError {
    #[error("line {0}: {1}")]
    Line(u64, String),
    #[error("invalid --unlogged: {0}")]
    UnloggedRule(String),
    #[error("no line has a \"rule\", \"parameters\" or \"state\"")]
    NoEvent,
    #[error(transparent)]
    Read(#[from] std::io::Error),
}

pub(crate) fn validate_log(
    interpreter: &impl Interpreter,
    log: &mut dyn BufRead,
    options: &ValidationOptions,
) -> Result<ValidationReport, ValidationError> {
    let names = Names::new(interpreter.get_outline());
    let mut monitor = Monitor::new(interpreter, options, list_unlogged_rules(&names, options)?);
    let mut report = ValidationReport {
        outcome: ValidationStatus::Accepted,
        line: None,
        candidates: Vec::new(),
        exhausted_bound: None,
        explained_line_count: 0,
        ignored_line_count: 0,
        is_truncated: false,
        max_state_count: 0,
    };
    let mut bytes = Vec::new();
    for number in 1.. {
        bytes.clear();
        let create_error = |message| ValidationError::Line(number, message);
        match log.take(MAX_LINE_BYTES).read_until(b'\n', &mut bytes)? as u64 {
            0 if report.explained_line_count == 0 => return Err(ValidationError::NoEvent),
            0 => break,
            MAX_LINE_BYTES => {
                return Err(create_error(format!(
                    "it has {} MiB or more",
                    MAX_LINE_BYTES >> 20
                )));
            }
            _ if bytes.trim_ascii().is_empty() => continue,
            _ => {}
        }
        let line: Line = match serde_json::from_slice(&bytes) {
            Err(error) if error.is_eof() && !bytes.ends_with(b"\n") => {
                report.is_truncated = true;
                continue;
            }
            _ if !bytes.trim_ascii_start().starts_with(b"{") => {
                return Err(create_error("expected a JSON object".to_owned()));
            }
            line => line.map_err(|error| {
                create_error(error.to_string().replace(" line 1 column", " column"))
            })?,
        };
        let Some(event) = names.resolve_line(&line).map_err(create_error)? else {
            report.ignored_line_count += 1;
            continue;
        };
        if let Err(candidates) = monitor.apply_event(&event) {
            report.exhausted_bound = monitor.exhausted_bound;
            report.outcome = match report.exhausted_bound {
                Some(_) => ValidationStatus::Undecided,
                None => ValidationStatus::Rejected,
            };
            (report.line, report.candidates) = (Some(number), candidates);
            break;
        }
        report.explained_line_count += 1;
    }
    report.max_state_count = monitor.max_state_count;
    Ok(report)
}

fn list_unlogged_rules(
    names: &Names,
    options: &ValidationOptions,
) -> Result<Vec<usize>, ValidationError> {
    if options.unlogged_rules.is_empty() && options.max_unlogged_steps.is_some() {
        return Ok(names.all_rules.clone());
    }
    let mut rules = Vec::new();
    for name in &options.unlogged_rules {
        match names
            .find_declarations(name)
            .map_err(ValidationError::UnloggedRule)?
        {
            (false, declarations) => rules.extend(declarations),
            _ => {
                return Err(ValidationError::UnloggedRule(format!(
                    "{name:?} is a start state"
                )));
            }
        }
    }
    Ok(rules)
}
