//! The live page. `web/live.js` fetches it again and applies the difference; it identifies the
//! elements of a list by their `id`.

mod active_run;
mod nodes;

use std::time::{Duration, UNIX_EPOCH};

use fleetcheck_cluster::log::RunPhase;
use itertools::Itertools;
use maud::{Markup, html};

use self::active_run::render_progress;
use self::nodes::{render_health, render_nodes, render_outage};
use super::monitor::{ListedRun, Monitor, Outage};
use crate::output::html::{LIVE_ASSETS, render_page};
use crate::output::values::format_overrides;
use crate::progress::format_duration;

/// Renders the page. Links get `query`, which holds the token.
pub fn render_live_page(monitor: &Monitor, outage: Option<&Outage>, query: Option<&str>) -> Markup {
    let status = monitor.last_status.as_ref();
    let list_runs = |phase| (monitor.runs.iter()).filter(move |run| run.summary.phase == phase);
    let (running, queued) = (list_runs(RunPhase::Running), list_runs(RunPhase::Queued));
    let ended = monitor.runs.iter().filter(|run| run.headline.is_some());
    let body = html! {
        p #offline.failure hidden { "This page's server does not answer. The figures below are out of date." }
        main {
            @if let Some(outage) = outage {
                (render_outage(outage, status.is_some()))
            } @else if let Some(status) = status {
                h1 { (running.clone().count()) " running, " (status.queue.len().saturating_sub(running.clone().count())) " queued" }
                (render_health(status))
            }
            @if let Some(status) = status {
                @for run in running {
                    section.active.stale[outage.is_some()] id={ "run-" (run.summary.id) } {
                        h2 { "Run " (run.summary.id) @if outage.is_some() { " was" } @else { " is" } " running: " (run.summary.model_file) }
                        (render_submission(run))
                        (render_progress(run, monitor, &status.live))
                    }
                }
            }
            div #lists.columns {
                (render_runs("queued", "Queued runs", &queued.collect_vec(), query))
                (render_runs("ended", "Ended runs", &ended.collect_vec(), query))
                (render_faults(monitor))
            }
            @if let Some(status) = status { (render_nodes(status, outage)) }
        }
    };
    render_page("fleetcheck", &LIVE_ASSETS, &body)
}

fn render_runs(id: &str, title: &str, runs: &[&ListedRun], query: Option<&str>) -> Markup {
    html! {
        section id=(id) {
            h2 { (title) }
            div.scroll {
                @if runs.is_empty() { p.muted { "None." } }
                @for run in runs { (render_run(run, query)) }
            }
        }
    }
}

fn render_run(run: &ListedRun, query: Option<&str>) -> Markup {
    let summary = &run.summary;
    let class = match summary.phase {
        RunPhase::Verified | RunPhase::Witness => "success",
        RunPhase::Violation | RunPhase::Failed => "failure",
        _ => "warning",
    };
    let has_report = run.headline.is_some() && summary.phase != RunPhase::Failed;
    html! {
        div.run id={ "run-" (summary.id) } {
            b { "Run " (summary.id) ": " (summary.model_file) }
            @if has_report {
                " " a href={ "runs/" (summary.handle) @if let Some(query) = query { "?" (query) } } { "Report" }
            }
            @if let Some(headline) = &run.headline { div class=(class) { (headline) } }
            (render_submission(run))
        }
    }
}

/// Renders what distinguishes a run from others of its model.
fn render_submission(run: &ListedRun) -> Markup {
    let mut settings = format_overrides(&run.summary.constants).chain(run.options.iter().cloned());
    let submitted_at = UNIX_EPOCH + Duration::from_millis(run.summary.submitted_at_ms);
    html! {
        div { (settings.join(" ")) }
        small {
            "submitted " (humantime::format_rfc3339_seconds(submitted_at))
            @if !run.summary.submitter.is_empty() { " by " (run.summary.submitter) }
            @if run.summary.priority != 0 { ", priority " (run.summary.priority) }
        }
    }
}

fn render_faults(monitor: &Monitor) -> Markup {
    let now_seconds = monitor.get_time().as_secs_f64();
    html! {
        section #events {
            h2 { "Faults and recovery" }
            div.scroll { table { tbody {
                @for entry in monitor.faults.entries.iter().rev() {
                    tr.failure[entry.is_fault] id={ "event-" (entry.id) } {
                        td.number { (format_duration(now_seconds - entry.time_seconds)) " ago" }
                        td { (entry.description) }
                    }
                }
            } } }
        }
    }
}
