//! A mutation report as plain text.

use fleetcheck_job::MutationKind;
use itertools::Itertools;

use super::{MutantReport, MutationReport, Outcome};
use crate::console::HumanCount;
use crate::output::text::format_violation;
use crate::output::trace::format_trace;

/// Formats the entries that fail the gate, and then the summary.
pub fn format_report(report: &MutationReport) -> String {
    let failures = report.iter_entries().filter(|it| it.is_failure());
    let format_failure = |it: &MutantReport| {
        format!(
            "{}:{}: {}\n{}",
            it.file,
            it.line,
            it.id,
            describe_outcome(it, report, false)
        )
    };
    let mut sections = failures
        .sorted_by_key(|it| it.outcome)
        .map(format_failure)
        .collect_vec();
    sections.push(
        list_notes(report)
            .into_iter()
            .chain([format_headline(report)])
            .join("\n"),
    );
    sections.join("\n\n")
}

pub fn format_headline(report: &MutationReport) -> String {
    let outcomes = report
        .mutants
        .iter()
        .map(|it| it.outcome)
        .sorted()
        .dedup_with_count();
    let mut counts = Vec::from_iter(outcomes.map(|(count, outcome)| format!("{count} {outcome}")));
    let vacuous_count = report
        .premises
        .iter()
        .filter(|it| it.outcome == Outcome::Survived)
        .count();
    let accepted_count = report.iter_entries().filter(|it| it.is_accepted).count();
    counts.extend((vacuous_count > 0).then(|| format!("{vacuous_count} vacuous")));
    counts.extend((accepted_count > 0).then(|| format!("{accepted_count} of them accepted")));
    let (count, seconds) = (report.mutants.len(), report.elapsed_seconds);
    format!(
        "{count} mutants in {seconds:.1} s{}",
        counts
            .iter()
            .enumerate()
            .map(|(index, it)| format!("{} {it}", if index == 0 { ':' } else { ',' }))
            .join("")
    )
}

pub fn list_notes(report: &MutationReport) -> Vec<String> {
    let properties = (report.properties_without_kills.iter())
        .map(|name| format!("The property {name:?} kills no mutant."));
    let ids = (report.stale_ids.iter()).map(|id| format!("An accepted id names no survivor: {id}"));
    properties.chain(ids).collect()
}

/// Describes the outcome of `mutant`, with its trace. Unless `is_detailed`, only the last step of a difference shows its changes.
pub fn describe_outcome(
    mutant: &MutantReport,
    report: &MutationReport,
    is_detailed: bool,
) -> String {
    let comparison = mutant.comparison.clone().unwrap_or_default();
    let compared_count = HumanCount(comparison.compared_states as u128);
    let [states, original_states] = [mutant.states.unwrap_or(0), report.states].map(HumanCount);
    let survival = format!("Survived, with {states} states against {original_states}.");
    match (
        mutant.outcome,
        mutant.kind,
        &mutant.violation,
        &comparison.difference,
    ) {
        (Outcome::Undecided, ..) => format!(
            "Undecided: {}",
            mutant.undecided_reason.as_deref().unwrap_or_default()
        ),
        (Outcome::Survived, MutationKind::Premise, ..) => {
            "Vacuous: the premise never holds.".to_owned()
        }
        (_, MutationKind::Premise, ..) => "The premise holds in some state.".to_owned(),
        (_, _, Some(violation), _) => {
            let trace = format_trace(&violation.trace, Some(violation), &report.model_file);
            format!("Killed: {}\n{trace}", format_violation(violation))
        }
        (_, MutationKind::Fairness, ..) => {
            "Survived: no property needs this much fairness.".to_owned()
        }
        (.., Some(difference)) => {
            let owner = if difference.is_lost {
                "the original"
            } else {
                "the mutant"
            };
            let mut steps = difference.trace.clone();
            (steps.iter_mut().rev().skip(1).filter(|_| !is_detailed))
                .for_each(|it| it.changes.clear());
            let trace = format_trace(&steps, None, &report.model_file);
            format!("{survival} Only {owner} can take the last step:\n{trace}")
        }
        (Outcome::Equivalent, ..) if comparison.is_exhaustive => {
            "Equivalent: it has the same states and steps.".to_owned()
        }
        (Outcome::Equivalent, ..) => format!(
            "Equivalent: it has the same states, and the same steps in the first {compared_count}."
        ),
        _ => format!(
            "{survival} Its steps are the same in the first {compared_count}; use smaller constants, or raise --mutant-deadline."
        ),
    }
}
