//! A violation in TLC's words, and its trace as text and as JSON.

use anyhow::Result;
use fleetcheck_job::tla::SourceRange;
use fleetcheck_job::tla::frontend::CheckedSpecification;
use fleetcheck_job::{Notation, PropertyKind, TraceStep, Value, Violation, list_states};
use itertools::Itertools;
use serde_json::json;

use super::messages::{
    Code, Printer, TlcStatus, format_action, format_range, format_state, get_module_name,
};
use crate::output::trace::describe_failed_step;

pub struct Counterexample<'a> {
    checked: &'a CheckedSpecification,
    violation: &'a Violation,
    /// Each state with the step that leads to it.
    states: Vec<(&'a TraceStep, Value)>,
    /// The last step of a loop, and the index of the state to which it returns.
    back_edge: Option<(&'a TraceStep, usize)>,
}

impl<'a> Counterexample<'a> {
    pub fn new(checked: &'a CheckedSpecification, violation: &'a Violation) -> Self {
        let mut states = violation
            .trace
            .iter()
            .zip(list_states(&violation.trace))
            .collect_vec();
        if describe_failed_step(violation).is_some() {
            states.pop();
        }
        let loop_start = violation.loop_start.filter(|&it| it + 1 < states.len());
        let back_edge = loop_start.and_then(|index| Some((states.pop()?.0, index)));
        Self {
            checked,
            violation,
            states,
            back_edge,
        }
    }

    fn locate_step(&self, step: &TraceStep) -> Option<SourceRange> {
        let index = self.checked.outline.rules.iter().position(|rule| {
            (&rule.name, &rule.location.file, rule.location.line)
                == (&step.rule, &step.file, step.line)
        });
        Some(self.checked.locate_action(Some(index?))?.body)
    }

    fn format_step(&self, step: &TraceStep) -> String {
        let range = self.locate_step(step).map(|it| format_range(&it));
        format!(
            "<{}>",
            [format_action(&step.rule, &step.arguments)]
                .into_iter()
                .chain(range)
                .join(" ")
        )
    }

    fn describe_violation(&self) -> (Code, String, TlcStatus) {
        let Violation {
            kind,
            property,
            detail,
            is_safety_part,
            file,
            line,
            ..
        } = self.violation;
        let initial_state = match &self.states[..] {
            [(_, state)] => Some(format!(
                "is violated by the initial state:\n{}\n",
                format_state(state)
            )),
            _ => None,
        };
        let postcondition = (self.checked.specification.postconditions.iter())
            .find(|it| *property == format!("the postcondition {} does not hold", it.name));
        let file = file
            .as_ref()
            .unwrap_or(&self.checked.specification.sources[0].name);
        let position = line.map(|line| {
            format!(
                "\nThe error is on line {line} of module {}.",
                get_module_name(file)
            )
        });
        let position = position.unwrap_or_default();
        match (kind, is_safety_part, detail, initial_state) {
            (PropertyKind::Invariant, false, Some(error), _) => (
                Code::InvariantEvaluation,
                format!("Evaluating invariant {property} failed.\n{error}"),
                TlcStatus::InvariantEvaluation,
            ),
            (PropertyKind::Invariant, true, Some(error), _) => (
                Code::ActionPropertyEvaluation,
                format!("Evaluating action property {property} failed.\n{error}"),
                TlcStatus::PropertyEvaluation,
            ),
            (PropertyKind::Invariant, false, _, Some(text)) => (
                Code::InitialInvariant,
                format!("Invariant {property} {text}"),
                TlcStatus::Invariant,
            ),
            (PropertyKind::Invariant, true, _, Some(text)) => (
                Code::InitialProperty,
                format!("Property {property} {text}"),
                TlcStatus::Property,
            ),
            (PropertyKind::Invariant, false, ..) => (
                Code::Invariant,
                format!("Invariant {property} is violated."),
                TlcStatus::Invariant,
            ),
            (PropertyKind::Invariant, true, ..) => (
                Code::ActionProperty,
                format!("Action property {property} is violated."),
                TlcStatus::Property,
            ),
            (PropertyKind::Deadlock, ..) => (
                Code::Deadlock,
                "Deadlock reached.".to_owned(),
                TlcStatus::Deadlock,
            ),
            (PropertyKind::Cover, ..) => (
                Code::Postcondition,
                format!("The _POSSIBLE predicate {property} was never witnessed."),
                TlcStatus::Assumption,
            ),
            (PropertyKind::Liveness, ..) => (
                Code::TemporalProperty,
                format!("Temporal property {property} was violated.\n"),
                TlcStatus::Property,
            ),
            _ if let Some(postcondition) = postcondition => {
                let range = self
                    .checked
                    .locate_definition(&postcondition.name)
                    .map(|it| format!(" at {}", format_range(&it)));
                let subject = format!("{}{}", postcondition.name, range.unwrap_or_default());
                match detail {
                    Some(error) => (
                        Code::General,
                        format!("Evaluating postcondition {subject} failed.\n{error}"),
                        TlcStatus::Evaluation,
                    ),
                    None => (
                        Code::Postcondition,
                        format!("Postcondition {subject} is false."),
                        TlcStatus::Assumption,
                    ),
                }
            }
            _ if let Some(message) = property.strip_prefix("assertion failed: ") => {
                let text = format!(
                    "The first argument of Assert evaluated to FALSE; the second argument was:\n{message}"
                );
                (Code::Assertion, text, TlcStatus::Assertion)
            }
            _ => (
                Code::General,
                format!("{property}{position}"),
                TlcStatus::Evaluation,
            ),
        }
    }

    pub fn print_messages(&self, printer: &Printer) -> Result<TlcStatus> {
        let (code, text, status) = self.describe_violation();
        if matches!(code, Code::TemporalProperty) && !printer.is_framed {
            // Many scripts search for the text of earlier versions of TLC.
            printer.print_error(code, "Temporal properties were violated.")?;
        }
        printer.print_error(code, &text)?;
        match code {
            Code::InitialInvariant | Code::InitialProperty => return Ok(status),
            _ if self.states.is_empty() => return Ok(status),
            Code::TemporalProperty => printer.print_error(
                Code::CounterexampleHeader,
                "The following behavior constitutes a counter-example:\n",
            )?,
            _ => printer.print_error(Code::BehaviorHeader, "The behavior up to this point is:")?,
        }
        for ((step, state), number) in self.states.iter().zip(1..) {
            let action = if number == 1 {
                "<Initial predicate>".to_owned()
            } else {
                self.format_step(step)
            };
            printer.print_state(
                Code::State,
                &format!("{number}: {action}\n{}\n", format_state(state)),
            )?;
        }
        if let Some((step, index)) = self.back_edge {
            printer.print_back_edge(index + 1, &self.format_step(step))?;
        } else if self.violation.loop_start.is_some() {
            printer.print_state(
                Code::Stuttering,
                &format!("{}: Stuttering", self.states.len() + 1),
            )?;
        }
        Ok(status)
    }

    /// Returns the content of `-dumpTrace json`, unless there is no trace.
    pub fn create_json(&self) -> Option<serde_json::Value> {
        let (_, Value::Record(variables)) = self.states.first()? else {
            return None;
        };
        let states = (self.states.iter().zip(1..))
            .map(|((_, state), number)| json!([number, convert_value(state)]))
            .collect_vec();
        let steps = (self.states.iter().map(|it| it.0).zip(0..).skip(1)).chain(self.back_edge);
        let actions = steps.zip(&states).map(|((step, target_index), source)| {
            let mut action = json!({"name": step.rule});
            if let Some(SourceRange { file_name, start, end }) = self.locate_step(step) {
                action["location"] = json!({
                    "beginLine": start.0, "beginColumn": start.1, "endLine": end.0, "endColumn": end.1,
                    "module": get_module_name(&file_name),
                });
            }
            if !step.parameters.is_empty() {
                let names = step.parameters.iter().map(|it| it.name.as_str());
                action["context"] = names.clone().zip(step.arguments.iter().map(convert_value)).collect();
                action["parameters"] = names.collect();
            }
            json!([source, action, states[target_index]])
        });
        let variables = variables.iter().map(|it| &*it.0).collect_vec();
        Some(
            json!({"counterexample": {"action": actions.collect_vec(), "state": states}, "vars": variables}),
        )
    }
}

/// Sets and sequences become arrays, and functions objects.
fn convert_value(value: &Value) -> serde_json::Value {
    let format_key = |key: &Value| match key {
        Value::String(text) => text.to_string(),
        other => other.format_text(Notation::Tla),
    };
    match value {
        Value::Undefined => serde_json::Value::Null,
        Value::Boolean(value) => json!(value),
        Value::Integer(value) => json!(value),
        Value::String(text) | Value::Symbol(text) => json!(**text),
        Value::Sequence(items) | Value::Set(items) => items.iter().map(convert_value).collect(),
        Value::Record(fields) => (fields.iter())
            .map(|(name, value)| (&**name, convert_value(value)))
            .collect(),
        Value::Map(entries) => (entries.iter())
            .map(|(key, value)| (format_key(key), convert_value(value)))
            .collect(),
    }
}
