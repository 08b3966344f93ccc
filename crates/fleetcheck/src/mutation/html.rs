//! A mutation report as the annotated source of the model.

use fleetcheck_job::{MutationKind, SourceFile};
use itertools::Itertools;
use maud::{Markup, html};

use super::text::{describe_outcome, format_headline, list_notes};
use super::{MutantReport, MutationReport, Outcome};
use crate::exit::ExitStatus;
use crate::output::html::{MUTATION_ASSETS, render_page};

pub fn render_report(report: &MutationReport, sources: &[SourceFile]) -> String {
    let headline = format_headline(report);
    let class = match report.get_exit_status() {
        ExitStatus::Success => "success",
        ExitStatus::Violation => "failure",
        _ => "warning",
    };
    let mutants = report
        .iter_entries()
        .into_group_map_by(|it| (&it.file, it.line));
    let body = html! {
        h1 class=(class) { (headline) }
        @for note in list_notes(report) { p { (note) } }
        p.muted { "Each mutant follows the line that it edits. Select one for its trace." }
        @for source in sources.iter().filter(|source| mutants.keys().any(|it| *it.0 == source.name)) {
            h2 { (source.name) }
            @for (line, text) in (1..).zip(source.text.lines()) {
                div.line { span.number.muted { (line) } code { (text) } }
                @for mutant in mutants.get(&(&source.name, line)).into_iter().flatten() {
                    (render_mutant(mutant, report))
                }
            }
        }
    };
    render_page(
        &format!("{}: {headline}", report.model_file),
        &MUTATION_ASSETS,
        &body,
    )
    .into_string()
}

fn render_mutant(mutant: &MutantReport, report: &MutationReport) -> Markup {
    let class = match mutant.outcome {
        _ if mutant.is_accepted => "muted",
        Outcome::Killed => "success",
        Outcome::Equivalent => "muted",
        Outcome::Undecided => "warning",
        Outcome::Survived => "failure",
    };
    let is_premise = mutant.kind == MutationKind::Premise;
    html! {
        details.mutant {
            summary {
                span class=(class) {
                    @match mutant.outcome {
                        Outcome::Survived if is_premise => "vacuous",
                        Outcome::Killed if is_premise => "premise holds",
                        outcome => (outcome),
                    }
                    @if mutant.is_accepted { ", accepted" }
                }
                " " code {
                    @if is_premise { (mutant.original) } @else { s { (mutant.original) } " " (mutant.replacement) }
                }
                @if let Some(property) = mutant.property.as_ref().filter(|_| !is_premise) { small { " by " (property) } }
            }
            pre { (describe_outcome(mutant, report, true)) }
        }
    }
}
