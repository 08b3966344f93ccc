//! Results as plain text.

use std::ffi::OsStr;
use std::path::Path;

use fleetcheck_job::{DoubtName, PropertyKind, RunResult, Verdict, Violation};
use itertools::Itertools;

use super::explanation::{format_explanation, list_causes};
use super::facts::format_property;
use super::facts::{format_facts, list_facts};
use super::trace::format_trace;
use super::values::format_bindings;
use crate::arguments::LogArguments;
use crate::console::HumanCount;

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
    sections.extend(
        traced.map(|violation| format_trace(&violation.trace, Some(violation), &result.model_file)),
    );
    let causes = traced.map(|violation| list_causes(violation, &result.model_file).join("\n"));
    sections.extend(causes.filter(|text| !text.is_empty()));
    sections.extend(traced.and_then(|violation| format_explanation(violation, &result.model_file)));
    sections.extend(format_printed_text(result));
    sections.push(format_facts(&list_facts(result)));
    sections.extend(traced.map(|_| format_replay_commands(result, source)));
    sections.extend(result.is_in_doubt.then(|| {
        let names = result.list_unsettled_doubts().join(",");
        format!("Remove the cause of each doubt, or accept it with --allow {names}.")
    }));
    sections.join("\n\n")
}

/// Formats the output of `Print` and `PrintT`, and says which states it covers.
pub fn format_printed_text(result: &RunResult) -> Option<String> {
    let printed = result.printed.as_ref()?;
    let extent = printed.state_count.map(|count| {
        let last_step = result.get_schedule().map(|_| " and in the last step");
        format!(
            " in the first {} states{}",
            HumanCount(count as u64),
            last_step.unwrap_or_default()
        )
    });
    let extent = extent.unwrap_or_default();
    Some(match &printed.lines[..] {
        [] => format!("Nothing was printed{extent}."),
        lines => format!("Printed{extent}:\n  {}", lines.join("\n  ")),
    })
}

/// Formats the first line: the verdict with its bounds, or the property with its parameters.
pub fn format_headline(result: &RunResult) -> String {
    if let Some(violation) = &result.violation {
        return match result.verdict {
            Verdict::Witness => format_violation(violation) + &format_assumptions(result),
            _ => format_violation(violation),
        };
    }
    let extent = match result.states {
        1 => "1 state".to_owned(),
        count => format!("{} states", HumanCount(count)),
    };
    if result.verdict != Verdict::Verified {
        let reason = result.incomplete_reason.as_deref().unwrap_or_default();
        let is_safe = (result.properties_checked.iter())
            .any(|property| property.kind == PropertyKind::Assertion);
        let mut extent = match (result.states, result.depth) {
            _ if let Some(simulation) = &result.simulation => {
                let walks = format!("{} random walks", HumanCount(simulation.walks));
                match result.has_unconfirmed_violation {
                    true => format!("took {walks}"),
                    false => format!("no violation in {walks}, which proves nothing"),
                }
            }
            _ if result.is_in_doubt => format!("no violation in {extent}"),
            (0, _) => "no level is finished".to_owned(),
            _ if is_safe => format!("safety holds in all {extent}"),
            (_, Some(depth)) => format!("finished depth {depth} with {extent}"),
            (_, None) => format!("found {extent}"),
        };
        if result.has_unconfirmed_violation {
            extent += "; a possible counterexample was not confirmed yet";
        }
        return format!("Incomplete: {reason}; {extent}");
    }
    let mut qualifiers = String::new();
    if let Some(max_depth) = result.bounds.max_depth {
        qualifiers += &format!(" through depth {max_depth}");
    }
    if result.bounds.safety_only {
        qualifiers += ", safety only";
    }
    qualifiers += &format_assumptions(result);
    let depth = result.depth.map(|depth| format!(", depth {depth}"));
    format!(
        "Verified{qualifiers}: {extent}{}",
        depth.unwrap_or_default()
    )
}

/// Formats the part of a headline that states the allowed doubts.
fn format_assumptions(result: &RunResult) -> String {
    let format_doubt = |name: DoubtName| format!("{} [{name}]", name.describe_assumption());
    match result.list_allowed_doubts().map(format_doubt).join(" and ") {
        text if text.is_empty() => text,
        text => format!(", assuming that {text}"),
    }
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
            let property = format_property(violation.kind, violation.is_safety_part, name);
            format!("Violation: {property} fails{parameters}{steps}")
        }
        PropertyKind::Liveness if violation.is_finite_prefix => {
            format!("Violation: liveness {name:?} fails{parameters}{steps}, whatever follows")
        }
        PropertyKind::Liveness if let Some(start) = violation.loop_start => {
            let length = violation.length.unwrap_or_default();
            let ending = match length.saturating_sub(start) {
                0 => format!("the system may stop{steps}"),
                1 => format!("a fair loop of 1 step begins after step {start}"),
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

fn format_replay_commands(result: &RunResult, source: ScheduleSource) -> String {
    let model = Path::new(&result.model_file);
    let libraries = (result.libraries.iter()).flat_map(|path| ["--library", path].map(Path::new));
    let format_replay = |schedule| {
        format_command(
            "replay",
            [model, schedule].into_iter().chain(libraries.clone()),
        )
    };
    let reference = result.get_reference();
    let mut report_arguments = Vec::new();
    match source {
        ScheduleSource::File(path) => return format!("Replay it:\n  {}", format_replay(path)),
        ScheduleSource::ResultFile(path) => report_arguments.push(path),
        ScheduleSource::Log(log) => {
            report_arguments.extend(reference.as_deref().map(Path::new));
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
