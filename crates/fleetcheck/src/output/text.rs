//! Results as plain text.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::path::Path;

use fleetcheck_job::{Binding, PropertyKind, RunOptions, RunResult, TraceStep, Verdict, Violation};
use indicatif::HumanCount;
use itertools::Itertools;
use serde_json::{Value, json};

use super::explanation::format_explanation;
use super::facts::{format_facts, list_facts};
use crate::arguments::LogArguments;

/// Where the printed `replay` command gets its schedule.
#[derive(Clone, Copy)]
pub enum ScheduleSource<'a> {
    /// A schedule file.
    File(&'a Path),
    /// A file that holds the result. Its `run_id` may belong to the log of another machine.
    ResultFile(&'a Path),
    /// The log that holds the run.
    Log(&'a LogArguments),
}

/// Formats the headline, the trace, the facts and the commands that continue from `result`.
pub fn format_result(result: &RunResult, source: ScheduleSource) -> String {
    let mut sections = vec![format_headline(result)];
    let violation = result.violation.as_ref();
    let traced = violation.filter(|violation| violation.schedule.is_some());
    sections.extend(traced.map(|violation| format_counterexample(violation, &result.model_file)));
    sections.extend(traced.and_then(|violation| format_explanation(violation, &result.model_file)));
    sections.push(format_facts(&list_facts(result)));
    sections.extend(traced.map(|_| format_replay_commands(result, source)));
    sections.join("\n\n")
}

/// Formats the first line: the verdict with its bounds, or the property with its parameters.
pub fn format_headline(result: &RunResult) -> String {
    if let Some(violation) = &result.violation {
        return format_violation(violation);
    }
    let extent = match result.states {
        1 => "1 state".to_owned(),
        count => format!("{} states", HumanCount(count)),
    };
    if result.verdict != Verdict::Verified {
        let reason = result.incomplete_reason.as_deref().unwrap_or_default();
        return if result.level_counts.is_empty() {
            format!("Incomplete: {reason}; no level is finished")
        } else {
            format!(
                "Incomplete: {reason}; finished depth {} with {extent}",
                result.depth
            )
        };
    }
    let mut qualifiers = String::new();
    if let Some(max_depth) = result.bounds.max_depth {
        qualifiers += &format!(" through depth {max_depth}");
    }
    if result.bounds.safety_only {
        qualifiers += ", safety only";
    }
    format!("Verified{qualifiers}: {extent}, depth {}", result.depth)
}

pub fn format_violation(violation: &Violation) -> String {
    let name = &violation.property;
    let parameters = match format_bindings(&violation.parameters) {
        bindings if bindings.is_empty() => bindings,
        bindings => format!(" for {bindings}"),
    };
    let steps = match violation.length {
        Some(0) => " in the start state".to_owned(),
        Some(1) => " after 1 step".to_owned(),
        Some(length) => format!(" after {length} steps"),
        None => String::new(),
    };
    match violation.kind {
        PropertyKind::Invariant => {
            format!("Violation: invariant {name:?} fails{parameters}{steps}")
        }
        PropertyKind::Liveness if let Some(start) = violation.loop_start => {
            let length = violation.length.unwrap_or_default();
            let ending = match length.saturating_sub(start) {
                0 => format!("the system may stop{steps}"),
                count => format!("a fair loop of {count} steps begins after step {start}"),
            };
            format!("Violation: liveness {name:?} fails{parameters}: {ending}")
        }
        PropertyKind::Liveness => format!(
            "Violation: liveness {name:?} fails{parameters}: stranded{steps}, no continuation satisfies it"
        ),
        PropertyKind::Cover => format!("Violation: cover {name:?} is never hit{parameters}"),
        PropertyKind::Deadlock => format!("Violation: deadlock{steps}"),
        PropertyKind::Assertion => {
            let location = violation.line.map(|line| format!(" at line {line}"));
            format!(
                "Violation: {name:?}{}{parameters}{steps}",
                location.unwrap_or_default()
            )
        }
        PropertyKind::Witness => format!("Witness: cover {name:?} is hit{parameters}{steps}"),
    }
}

pub fn format_bindings(bindings: &[Binding]) -> String {
    bindings
        .iter()
        .map(|binding| format!("{} = {}", binding.name, binding.value))
        .join(", ")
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

fn format_counterexample(violation: &Violation, model_file: &str) -> String {
    let mut text = format_trace(&violation.trace, model_file);
    if let Some(failure) = describe_failed_step(violation) {
        text += &format!("\n       {failure}");
    }
    text
}

/// Formats each step with its rule, parameters, source line and changed fields. The fields of the
/// start state are left out, because the first change of a field shows its initial value.
pub fn format_trace(trace: &[TraceStep], model_file: &str) -> String {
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
                format!(
                    "       {}: {} -> {}",
                    change.field, change.before, change.after
                )
            }));
        }
    }
    lines.join("\n")
}

fn format_replay_commands(result: &RunResult, source: ScheduleSource) -> String {
    let model = Path::new(&result.model_file);
    let format_replay = |schedule| format_command("replay", [model, schedule]);
    let run_id = result.run_id.map(|id| id.to_string());
    let mut report_arguments = Vec::new();
    match source {
        ScheduleSource::File(path) => return format!("Replay it:\n  {}", format_replay(path)),
        ScheduleSource::ResultFile(path) => report_arguments.push(path),
        ScheduleSource::Log(log) => {
            report_arguments.extend(run_id.as_deref().map(Path::new));
            for (option, value) in [("--cluster", &log.cluster), ("--data-dir", &log.data_dir)] {
                report_arguments.extend(value.iter().flat_map(|path| [Path::new(option), path]));
            }
        }
    }
    let schedule = Path::new("schedule.json");
    report_arguments.extend([Path::new("--schedule-out"), schedule]);
    let export = format_command("report", report_arguments);
    format!("Replay it:\n  {export}\n  {}", format_replay(schedule))
}

/// Formats a `fleetcheck` command line for a POSIX shell.
pub fn format_command(name: &str, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> String {
    let quoter = shlex::Quoter::new().allow_nul(true);
    let mut words = arguments.into_iter().map(|argument| {
        let text = argument.as_ref().to_string_lossy();
        let word = quoter.quote(&text);
        word.expect("a quoter that allows NUL accepts every word")
            .into_owned()
    });
    format!("fleetcheck {name} {}", words.join(" "))
}

/// Formats each override of a constant as `NAME=VALUE`.
pub fn format_overrides(constants: &BTreeMap<String, String>) -> impl Iterator<Item = String> {
    (constants.iter()).map(|(name, value)| format!("{name}={value}"))
}

/// Lists the options that can change a result and differ from their defaults, as `check` takes them.
pub fn list_changed_options(options: &RunOptions) -> Vec<String> {
    let [values, defaults] = [options, &RunOptions::default()].map(|options| json!(options));
    let names = [
        "por",
        "symmetry",
        "deadlock",
        "skip_liveness",
        "max_depth",
        "witness",
    ];
    let format_option = |name: &str| match (name, &values[name]) {
        ("symmetry", Value::Bool(true)) => "--symmetry on".to_owned(),
        ("symmetry", _) => "--symmetry off".to_owned(),
        (_, Value::Bool(_)) => format!("--{}", name.replace('_', "-")),
        (_, Value::String(text)) if name != "witness" => format!("--{name} {text}"),
        (_, value) => format!("--{} {value}", name.replace('_', "-")),
    };
    let changed = (names.into_iter()).filter(|name| values[name] != defaults[name]);
    changed.map(format_option).collect()
}
