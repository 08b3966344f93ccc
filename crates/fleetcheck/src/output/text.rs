//! Results as plain text.

use fleetcheck_job::{
    Binding, PartialOrderReduction, PropertyKind, RunResult, TraceStep, Verdict, Violation,
};
use indicatif::HumanCount;
use itertools::Itertools;

use crate::arguments::OutputArguments;

/// Formats the headline, the trace, the facts and the commands that continue from `result`.
pub fn format_result(result: &RunResult, output: &OutputArguments) -> String {
    let mut sections = vec![format_headline(result)];
    let violation = result.violation.as_ref();
    let traced = violation.filter(|violation| violation.schedule.is_some());
    sections.extend(traced.map(|violation| format_trace(&violation.trace, &result.model_file)));
    sections.push(format_facts(&list_facts(result)));
    sections.extend(traced.map(|_| format_replay_commands(result, output)));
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
    if result.states == 0 {
        return format!("Verified{qualifiers}, but vacuously: the model has no start state");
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
        PropertyKind::Liveness => format!(
            "Violation: liveness {name:?} fails{parameters}: stranded{steps}, no continuation satisfies it"
        ),
        PropertyKind::Cover => format!("Violation: cover {name:?} is never hit"),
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
        lines.push(format!(
            "{index:>3}. {prefix}{rule:?}{parameters}  {model_file}:{line}"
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

const VALUE_WIDTH: usize = 76;

/// A label and its values. A fact without values is not shown.
pub type Fact = (&'static str, Vec<String>);

/// Lists what the text and the HTML report state about `result`.
pub fn list_facts(result: &RunResult) -> Vec<Fact> {
    let overrides = result.constants.iter();
    let defaults = (result.bounds.constants.iter())
        .filter(|constant| !result.constants.contains_key(&constant.name));
    let mut facts = vec![
        (
            "model",
            vec![format!(
                "{} (SHA-256 {:.12})",
                result.model_file, result.model_hash
            )],
        ),
        (
            "overrides",
            join_words(overrides.map(|(name, value)| format!("{name}={value}"))),
        ),
        (
            "other constants",
            join_words(defaults.map(|constant| format!("{}={}", constant.name, constant.value))),
        ),
    ];
    let detail = result
        .violation
        .as_ref()
        .and_then(|violation| violation.detail.clone());
    facts.insert(0, ("detail", detail.into_iter().collect()));
    if result.verdict != Verdict::Incomplete {
        facts.extend(list_search_facts(result));
    }
    let run = match &result.run_id {
        Some(run_id) if result.saved => format!("saved as run {run_id}"),
        _ => "not saved".to_owned(),
    };
    let (seconds, version) = (result.elapsed_seconds, &result.checker_version);
    facts.push((
        "result",
        vec![format!("{run}, {seconds:.2} s, fleetcheck {version}")],
    ));
    facts.retain(|(_, values)| !values.is_empty());
    facts
}

/// Joins `words` into lines of at most `VALUE_WIDTH` bytes, unless a word is longer.
fn join_words(words: impl Iterator<Item = String>) -> Vec<String> {
    let lines = words.coalesce(|line, word| match line.len() + word.len() < VALUE_WIDTH {
        true => Ok(format!("{line} {word}")),
        false => Err((line, word)),
    });
    lines.collect()
}

fn list_search_facts(result: &RunResult) -> Vec<Fact> {
    let mut states = HumanCount(result.states).to_string();
    if result.reductions.symmetry {
        let concrete_count = u64::try_from(result.concrete_states).map_or_else(
            |_| result.concrete_states.to_string(),
            |count| HumanCount(count).to_string(),
        );
        states += &format!(" orbits of {concrete_count} concrete states");
    }
    let checked = result.properties_checked.iter();
    let unchecked = result.properties_not_checked.iter();
    let quote_names = |names: &[String]| names.iter().map(|name| format!("{name:?}")).collect();
    let mut facts = vec![
        ("states", vec![states]),
        (
            "transitions",
            vec![HumanCount(result.transitions).to_string()],
        ),
        ("state digest", vec![result.state_digest.clone()]),
        ("reductions", vec![format_reductions(result)]),
        ("assumptions", quote_names(&result.bounds.assumptions)),
    ];
    // A search that stopped at a counterexample says nothing about the other properties or about
    // coverage.
    if !result.is_partial() {
        facts.extend([
            (
                "checked",
                checked
                    .map(|entry| format_property(entry.kind, &entry.name))
                    .collect(),
            ),
            (
                "not checked",
                unchecked
                    .map(|entry| {
                        format!(
                            "{}: {}",
                            format_property(entry.kind, &entry.name),
                            entry.reason
                        )
                    })
                    .collect(),
            ),
            ("rules never fired", quote_names(&result.rules_never_fired)),
            ("covers never hit", quote_names(&result.covers_never_hit)),
        ]);
    } else {
        facts.extend([
            (
                "rules not yet fired",
                quote_names(&result.rules_never_fired),
            ),
            ("covers not yet hit", quote_names(&result.covers_never_hit)),
        ]);
    }
    facts
}

fn format_property(kind: PropertyKind, name: &str) -> String {
    match kind {
        PropertyKind::Invariant => format!("invariant {name:?}"),
        PropertyKind::Liveness => format!("liveness {name:?}"),
        PropertyKind::Cover | PropertyKind::Witness => format!("cover {name:?}"),
        PropertyKind::Deadlock | PropertyKind::Assertion => name.to_owned(),
    }
}

pub fn format_reductions(result: &RunResult) -> String {
    let por = match result.reductions.por {
        PartialOrderReduction::None => "no partial-order reduction",
        PartialOrderReduction::EdgeLean => "edge-lean",
        PartialOrderReduction::Stubborn => "stubborn sets",
    };
    match &result.reductions.symmetry_off_reason {
        Some(reason) if result.reductions.symmetry => format!("{por}, symmetry (not of {reason})"),
        None if result.reductions.symmetry => format!("{por}, symmetry"),
        Some(reason) => format!("{por}, no symmetry ({reason})"),
        None => por.to_owned(),
    }
}

/// Formats `facts` as two aligned columns, one value per line.
pub fn format_facts(facts: &[Fact]) -> String {
    let width = facts
        .iter()
        .map(|(label, _)| label.len())
        .max()
        .unwrap_or(0);
    facts
        .iter()
        .flat_map(|(label, values)| {
            let labels = std::iter::once(*label).chain(std::iter::repeat(""));
            labels
                .zip(values)
                .map(|(label, value)| format!("  {label:width$}  {value}"))
        })
        .join("\n")
}

fn format_replay_commands(result: &RunResult, output: &OutputArguments) -> String {
    let format_replay = |schedule: &str| format_command(["replay", &result.model_file, schedule]);
    match (&output.schedule_out, &result.run_id) {
        (Some(path), _) => format!("Replay it:\n  {}", format_replay(&path.to_string_lossy())),
        (None, Some(run_id)) => {
            let export = ["report", run_id, "--schedule-out", "schedule.json"];
            let log_options = output.log_options.iter().map(String::as_str);
            let export = format_command(export.into_iter().chain(log_options));
            format!(
                "Replay it:\n  {export}\n  {}",
                format_replay("schedule.json")
            )
        }
        (None, None) => {
            "Pass --schedule-out FILE to get a schedule for `fleetcheck replay`.".to_owned()
        }
    }
}

/// Formats a `fleetcheck` command line for a POSIX shell.
pub fn format_command<'a>(arguments: impl IntoIterator<Item = &'a str>) -> String {
    let words = std::iter::once("fleetcheck").chain(arguments);
    let command = shlex::Quoter::new().allow_nul(true).join(words);
    command.expect("a quoter that allows NUL accepts every word")
}
