//! The self-contained HTML report of a run.

use fleetcheck_job::{RunResult, TraceStep, Verdict, Violation};
use indicatif::HumanCount;
use itertools::Itertools;
use maud::{Markup, PreEscaped, html};

use super::facts::list_facts;
use super::html::{render_bar, render_facts, render_levels, render_page};
use super::text::{format_bindings, format_headline};

const SCRIPT: &str = include_str!("../../web/report.js");

pub fn render_report(result: &RunResult) -> Markup {
    let headline = format_headline(result);
    let class = match result.verdict {
        Verdict::Verified | Verdict::Witness => "success",
        Verdict::Violation => "failure",
        Verdict::Incomplete => "warning",
    };
    let traced = result
        .violation
        .as_ref()
        .filter(|violation| !violation.trace.is_empty());
    let body = html! {
        h1 class=(class) { (headline) }
        @if let Some(violation) = traced { (render_schedule(violation)) }
        section #facts { h2 { "Run" } (render_facts(&list_facts(result))) }
        (render_levels(&result.level_counts))
        @if !result.rule_coverage.is_empty() { (render_coverage(result)) }
    };
    render_page(
        &format!("{}: {headline}", result.model_file),
        &html! {},
        &body,
    )
}

fn render_schedule(violation: &Violation) -> Markup {
    html! {
        section #schedule {
            h2 { "Schedule" }
            @if let Some(source) = violation.line.and_then(|line| violation.sources.get(&line)) {
                pre { (source) }
            }
            p.muted {
                "Select a step with the arrow keys, " kbd { "j" } " and " kbd { "k" } ", "
                kbd { "Home" } " and " kbd { "End" } ", or a click."
            }
            div.columns {
                div.scroll { (render_timeline(&violation.trace)) }
                aside {
                    @for (index, step) in violation.trace.iter().enumerate() {
                        (render_step_detail(index, step))
                    }
                    @for (line, source) in &violation.sources {
                        pre.source data-line=(line) hidden { (source) }
                    }
                    (render_state(&violation.trace[0]))
                }
            }
            script type="module" { (PreEscaped(SCRIPT)) }
        }
    }
}

/// Renders one row per step and one column per actor.
fn render_timeline(trace: &[TraceStep]) -> Markup {
    let actors = trace[1..]
        .iter()
        .map(|step| &step.actor)
        .unique()
        .collect_vec();
    let render_link = |index: usize, step: &TraceStep| {
        html! {
            a href={ "#step-" (index) } {
                (step.rule) " " small { (format_bindings(&step.parameters)) }
            }
        }
    };
    html! {
        table #timeline {
            thead { tr { th { "Step" } @for actor in &actors { th { (actor) } } } }
            tbody {
                tr { th { "0" } td colspan=(actors.len().max(1)) { (render_link(0, &trace[0])) } }
                @for (index, step) in trace.iter().enumerate().skip(1) {
                    tr {
                        th { (index) }
                        @for &actor in &actors {
                            td { @if *actor == step.actor { (render_link(index, step)) } }
                        }
                    }
                }
            }
        }
    }
}

fn render_step_detail(index: usize, step: &TraceStep) -> Markup {
    html! {
        article data-line=(step.line) {
            h3 { "Step " (index) ": " (step.rule) }
            p.muted {
                "line " (step.line)
                @if !step.parameters.is_empty() { ", " (format_bindings(&step.parameters)) }
            }
            @if index == 0 {
                p { "The start state sets the fields that the full state shows." }
            } @else if step.changes.is_empty() {
                p { "No field changes." }
            } @else {
                table.fields {
                    @for change in &step.changes {
                        tr {
                            th { (change.field) }
                            td { del { (change.before) } }
                            td.muted { "→" }
                            td { ins data-field=(change.field) { (change.after) } }
                        }
                    }
                }
            }
        }
    }
}

/// Renders the start state; the script applies the changes up to the selected step.
fn render_state(start: &TraceStep) -> Markup {
    html! {
        details #state {
            summary { "Full state after this step" }
            table.fields {
                @for change in &start.changes {
                    tr { th { (change.field) } td data-field=(change.field) { (change.after) } }
                }
            }
        }
    }
}

fn render_coverage(result: &RunResult) -> Markup {
    let maximum = result
        .rule_coverage
        .iter()
        .map(|rule| rule.fired)
        .max()
        .unwrap_or(0);
    html! {
        section #coverage {
            h2 { "Rule coverage" }
            p.muted { "Firings of all instances of a rule, after reduction." }
            table {
                thead { tr { th { "Rule" } th.number { "Line" } th.number { "Fired" } th {} } }
                @for rule in &result.rule_coverage {
                    tr.missed[rule.fired == 0] {
                        td { (rule.name) }
                        td.number { (rule.line) }
                        td.number { (HumanCount(rule.fired)) }
                        td { (render_bar(rule.fired, maximum)) }
                    }
                }
            }
            @if !result.covers_hit.is_empty() || !result.covers_never_hit.is_empty() {
                h2 { "Covers" }
                table {
                    @for name in &result.covers_hit { tr { td { (name) } td { "hit" } } }
                    @for name in &result.covers_never_hit {
                        tr.missed { td { (name) } td { "not hit" } }
                    }
                }
            }
        }
    }
}
