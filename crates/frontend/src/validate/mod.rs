//! Checks that the log of a real system is a behaviour of a model.

mod batch;
mod diagnosis;
mod event;
mod keys;
mod lines;
mod matching;
mod monitor;
mod pattern;
mod prediction;
mod segments;
mod tape;

use std::collections::BTreeSet;
use std::io::Read;

use fleetcheck_model::CancellationToken;
use rayon::prelude::*;
use serde::Serialize;

use crate::{Binding, Interpreter};
use batch::{EventBatch, create_chunks};
pub(crate) use event::{Event, Names};
use lines::{LineReader, ParsedLine};
use monitor::Monitor;
use prediction::Predictor;
use segments::apply_batch;

/// The fewest lines that are worth a task of their own.
const CHUNK_LINES: usize = 64;
/// The most ignored keys that a report lists.
const MAX_IGNORED_KEY_COUNT: usize = 32;

#[derive(Clone, Debug)]
pub struct ValidationOptions {
    /// The rules that may fire without a line. If it is empty and `max_unlogged_steps` is given,
    /// all may.
    pub unlogged_rules: Vec<String>,
    /// The most unlogged steps before one line.
    pub max_unlogged_steps: Option<usize>,
    /// The most states that are kept after a line, and that unlogged steps add to them.
    pub max_states: usize,
    /// Every object may omit keys, as if it were marked partial.
    pub allows_partial_objects: bool,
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
    /// Whether a larger `max_states` could change the outcome.
    pub has_exceeded_max_states: bool,
    pub explained_line_count: u64,
    /// Objects without a rule, parameters or state.
    pub ignored_line_count: u64,
    /// The first keys other than `rule`, `parameters` and `state`.
    pub ignored_keys: BTreeSet<String>,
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
    log: &mut dyn Read,
    options: &ValidationOptions,
    stop: &CancellationToken,
) -> Result<ValidationReport, ValidationError> {
    let names = Names::new(interpreter, options.allows_partial_objects, "the log");
    let mut monitor = Monitor::new(interpreter, options, list_unlogged_rules(&names, options)?);
    let mut report = ValidationReport {
        outcome: ValidationStatus::Accepted,
        line: None,
        candidates: Vec::new(),
        exhausted_bound: None,
        has_exceeded_max_states: false,
        explained_line_count: 0,
        ignored_line_count: 0,
        ignored_keys: BTreeSet::new(),
        is_truncated: false,
        max_state_count: 0,
    };
    let mut predictor = Predictor::new(interpreter.get_outline().notation);
    let mut reader = LineReader::new(log);
    while let Some((first_number, texts)) = reader.read_batch()? {
        let lines = create_chunks(texts.len());
        let batch = EventBatch {
            names: &names,
            texts: &texts,
            lines: &lines,
            events: create_chunks(texts.len()),
        };
        let failure = apply_batch(interpreter, &mut monitor, &mut predictor, &batch, stop).err();
        report.max_state_count = monitor.max_state_count;
        let end = failure.as_ref().map_or(texts.len(), |(index, _)| *index);
        for ((line, event), number) in batch
            .list_lines(0..lines.len())
            .zip(first_number..)
            .take(end)
        {
            if let ParsedLine::Object(line) = line {
                let keys = &mut report.ignored_keys;
                for key in &line.ignored_keys {
                    if keys.len() < MAX_IGNORED_KEY_COUNT && !keys.contains(&**key) {
                        keys.insert(key.to_string());
                    }
                }
            }
            match (line, event) {
                (_, Err(message)) => return Err(ValidationError::Line(number, message.clone())),
                (_, Ok(Some(_))) => report.explained_line_count += 1,
                (ParsedLine::Object(_), _) => report.ignored_line_count += 1,
                _ => report.is_truncated |= matches!(line, ParsedLine::Truncated),
            }
        }
        if let Some((index, candidates)) = failure {
            if let Some(message) = monitor.event_error {
                return Err(ValidationError::Line(first_number + index as u64, message));
            }
            report.has_exceeded_max_states = monitor.losses.has_exceeded_max_states;
            report.exhausted_bound = monitor.losses.exhausted_bound;
            report.outcome = match report.exhausted_bound {
                Some(_) => ValidationStatus::Undecided,
                None => ValidationStatus::Rejected,
            };
            (report.line, report.candidates) = (Some(first_number + index as u64), candidates);
            return Ok(report);
        }
        batch.events.into_par_iter().for_each(drop);
        lines.into_par_iter().for_each(drop);
    }
    match report.explained_line_count {
        0 => Err(ValidationError::NoEvent),
        _ => Ok(report),
    }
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
            (_, declarations @ [_, ..]) => rules.extend(declarations),
            _ => {
                return Err(ValidationError::UnloggedRule(format!(
                    "{name:?} is a start state"
                )));
            }
        }
    }
    Ok(rules)
}
