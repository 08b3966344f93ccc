//! The steps of a schedule as plain text, and the notes on them that the HTML report shares.

use fleetcheck_job::{Change, ElementChanges, PropertyKind, TraceStep, Violation};
use itertools::Itertools;

use super::values::format_bindings;

/// What marks the loop of a lasso.
pub struct LoopNotes {
    /// The step whose state the last step returns to.
    pub start_index: usize,
    /// Follows that step, unless the loop is empty.
    pub start: Option<&'static str>,
    /// Follows the last step.
    pub end: String,
}

pub fn describe_loop(violation: &Violation) -> Option<LoopNotes> {
    let start_index = violation.loop_start?;
    let is_empty = violation.length == Some(start_index);
    Some(LoopNotes {
        start_index,
        start: (!is_empty).then_some("The loop begins"),
        end: match is_empty {
            true => "No further step is taken".to_owned(),
            false => format!("Back to the state after step {start_index}"),
        },
    })
}

/// Describes the run-time error that ends the last step of `violation` before it has a successor.
pub fn describe_failed_step(violation: &Violation) -> Option<String> {
    let last_step = violation.trace.get(1..)?.last()?;
    // An error in a property follows a step that is complete, and that changes the state.
    (violation.kind == PropertyKind::Assertion && last_step.changes.is_empty()).then(|| {
        let location = violation.line.map(|line| format!(" at line {line}"));
        let location = location.unwrap_or_default();
        format!("This step fails{location}: {}", violation.property)
    })
}

/// Formats the change of a set as `added {a}, removed {b}`.
pub fn format_elements(change: &Change) -> Option<String> {
    let ElementChanges { added, removed } = change.elements.as_ref()?;
    let parts = [("added", added), ("removed", removed)].into_iter();
    let mut parts = parts
        .filter(|(_, elements)| !elements.is_empty())
        .map(|(verb, elements)| format!("{verb} {{{}}}", elements.join(", ")));
    Some(parts.join(", "))
}

/// Formats each step with its rule, parameters, source line and changed fields. The fields of the
/// start state are left out, because the first change of a field shows its initial value.
pub fn format_trace(
    trace: &[TraceStep],
    violation: Option<&Violation>,
    model_file: &str,
) -> String {
    let loop_notes = violation.and_then(describe_loop);
    let mut lines = Vec::new();
    for (index, step) in trace.iter().enumerate() {
        let prefix = if index == 0 { "start state " } else { "" };
        let parameters = match format_bindings(&step.parameters) {
            bindings if bindings.is_empty() => bindings,
            bindings => format!(" ({bindings})"),
        };
        let (rule, line) = (&step.rule, step.line);
        let file = step.file.as_deref().unwrap_or(model_file);
        lines.push(format!(
            "{index:>3}. {prefix}{rule:?}{parameters}  {file}:{line}"
        ));
        if index > 0 {
            lines.extend(step.changes.iter().map(|change| {
                let text = format_elements(change);
                let text = text.unwrap_or_else(|| format!("{} -> {}", change.before, change.after));
                format!("       {}: {text}", change.field)
            }));
        }
        let start_note = (loop_notes.iter()).filter(|notes| notes.start_index == index);
        lines.extend(
            start_note
                .flat_map(|notes| notes.start)
                .map(|note| format!("     ---- {note}")),
        );
    }
    lines.extend(
        violation
            .and_then(describe_failed_step)
            .map(|note| format!("       {note}")),
    );
    lines.extend(loop_notes.map(|notes| format!("     ---- {}", notes.end)));
    lines.join("\n")
}
