//! Checks that the log of a real system is a behaviour of a model.

mod batch;
mod diagnosis;
mod event;
pub(crate) mod interleaving;
mod keys;
mod lines;
mod matching;
mod monitor;
mod pattern;
mod prediction;
mod segments;
mod tape;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use fleetcheck_model::CancellationToken;
use rayon::prelude::*;
use serde::{Serialize, Serializer};

use crate::{Binding, Interpreter, Outline};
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
    /// The first line may follow any reachable state, or be a snapshot of all variables.
    pub starts_mid_run: bool,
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
    pub rule_counts: RuleCounts,
}

/// The number of lines that name each action, in the order of [`Outline::get_action`].
#[derive(Clone, Debug)]
pub struct RuleCounts {
    counts: Vec<(String, u64)>,
    /// The later actions only enclose others.
    rule_count: usize,
}

impl RuleCounts {
    /// Returns the count of each name, except for the enclosing actions without a line.
    pub fn sum_by_name(&self) -> BTreeMap<&str, u64> {
        let mut sums = BTreeMap::new();
        for (index, (name, count)) in self.counts.iter().enumerate() {
            if index < self.rule_count || *count > 0 {
                *sums.entry(name.as_str()).or_default() += count;
            }
        }
        sums
    }
}

impl Serialize for RuleCounts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.sum_by_name().serialize(serializer)
    }
}

impl ValidationReport {
    fn new(outline: &Outline) -> Self {
        let actions = outline.rules.iter().chain(&outline.enclosing_actions);
        Self {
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
            rule_counts: RuleCounts {
                counts: actions.map(|it| (it.name.clone(), 0)).collect(),
                rule_count: outline.rules.len(),
            },
        }
    }

    fn add_ignored_key(&mut self, key: &str) {
        if self.ignored_keys.len() < MAX_IGNORED_KEY_COUNT && !self.ignored_keys.contains(key) {
            self.ignored_keys.insert(key.to_owned());
        }
    }

    fn add_line(
        &mut self,
        line: &ParsedLine,
        event: &Result<Option<Event>, String>,
        number: u64,
    ) -> Result<(), ValidationError> {
        if let ParsedLine::Object(line) = line {
            line.ignored_keys
                .iter()
                .for_each(|key| self.add_ignored_key(key));
        }
        match (line, event) {
            (_, Err(message)) => return Err(ValidationError::Line(number, message.clone())),
            (_, Ok(Some(event))) => {
                self.explained_line_count += 1;
                event
                    .find_named_rule()
                    .into_iter()
                    .for_each(|it| self.rule_counts.counts[it].1 += 1);
            }
            (ParsedLine::Object(_), _) => self.ignored_line_count += 1,
            _ => self.is_truncated |= matches!(line, ParsedLine::Truncated),
        }
        Ok(())
    }

    /// Records that no state of `monitor` explains the line `number`.
    fn record_failure(
        &mut self,
        monitor: Monitor<impl Interpreter>,
        number: u64,
        candidates: Vec<Candidate>,
    ) -> Result<(), ValidationError> {
        if let Some(message) = monitor.event_error {
            return Err(ValidationError::Line(number, message));
        }
        self.has_exceeded_max_states = monitor.losses.has_exceeded_max_states;
        self.exhausted_bound = monitor.losses.exhausted_bound;
        self.outcome = match self.exhausted_bound {
            Some(_) => ValidationStatus::Undecided,
            None => ValidationStatus::Rejected,
        };
        (self.line, self.candidates) = (Some(number), candidates);
        Ok(())
    }

    /// Adds the counts of the report of another behaviour.
    pub fn add_counts(&mut self, other: &Self) {
        self.explained_line_count += other.explained_line_count;
        self.ignored_line_count += other.ignored_line_count;
        other
            .ignored_keys
            .iter()
            .for_each(|key| self.add_ignored_key(key));
        self.is_truncated |= other.is_truncated;
        self.max_state_count = self.max_state_count.max(other.max_state_count);
        (self
            .rule_counts
            .counts
            .iter_mut()
            .zip(&other.rule_counts.counts))
        .for_each(|(it, (_, count))| it.1 += count);
    }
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
    let mut report = ValidationReport::new(interpreter.get_outline());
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
            report.add_line(line, event, number)?;
        }
        if let Some((index, candidates)) = failure {
            report.record_failure(monitor, first_number + index as u64, candidates)?;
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
