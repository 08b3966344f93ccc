//! The self-contained HTML report of a run.

use std::io::{self, Write};

use fleetcheck_job::{RunResult, Verdict};
use maud::{Markup, html};

use super::facts::list_facts;
use super::html::{REPORT_ASSETS, render_bar, render_facts, render_levels, render_page};
use super::schedule_viewer::{render_schedule, write_steps};
use super::text::{format_headline, format_printed_text};

use crate::console::HumanCount;

pub fn write_report(writer: &mut dyn Write, result: &RunResult) -> io::Result<()> {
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
        div.first-screen {
            h1 class=(class) { (headline) }
            @if let Some(violation) = traced { (render_schedule(violation)) }
        }
        section #facts { h2 { "Run" } (render_facts(&list_facts(result))) }
        @if let Some(text) = format_printed_text(result) { pre #printed { (text) } }
        (render_levels(result.level_counts.as_deref().unwrap_or_default()))
        @if !result.rule_coverage.is_empty() { (render_coverage(result)) }
    };
    let title = format!("{}: {headline}", result.model_file);
    let page = render_page(&title, &REPORT_ASSETS, &body).into_string();
    match traced {
        Some(violation) => write_steps(writer, &page, violation, &result.model_file),
        None => writer.write_all(page.as_bytes()),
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
                thead { tr { th { "Rule" } th.number { "Line" } th.number { "Fired" } th.wide-only {} } }
                @for rule in &result.rule_coverage {
                    tr.missed[rule.fired == 0] {
                        td { (rule.name) }
                        td.number { (rule.line) }
                        td.number { (HumanCount(rule.fired)) }
                        td.wide-only { (render_bar(rule.fired, maximum)) }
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
