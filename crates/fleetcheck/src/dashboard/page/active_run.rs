//! A run in progress on the live page.

use std::time::Duration;

use fleetcheck_cluster::RunId;
use fleetcheck_protocol::status::{LevelTiming, LiveStatus, RunStatus};
use indicatif::HumanBytes;
use itertools::Itertools;
use maud::{Markup, html};

use crate::console::HumanCount;
use crate::dashboard::monitor::{ListedRun, Monitor};
use crate::output::facts::Fact;
use crate::output::html::render_facts;
use crate::progress::{
    ProgressHistory, Sample, add_worker_usage, format_duration, format_finding, format_forecast,
    get_early_violation, get_simulation_progress, list_execution_details, list_usages,
};

const SHOWN_LEVEL_COUNT: usize = 12;

/// Renders the figures of `run`, if the leader has any yet.
pub fn render_progress(run: &ListedRun, monitor: &Monitor, live: &LiveStatus) -> Markup {
    let id = run.summary.id;
    let status = live.runs.iter().find(|status| status.run == id);
    if let Some(facts) = status.and_then(list_simulation_facts) {
        return render_facts(&facts);
    }
    let status = status.filter(|status| status.progress.state_count > 0);
    let Some((status, history)) = status.zip(monitor.progress.get(&id)) else {
        return html! {
            p { "Its workers have not reported progress yet." }
            (render_facts(&list_fault_facts(id, monitor)))
        };
    };
    html! {
        @if let Some(violation) = get_early_violation(&status.progress) {
            p.failure { b { "A random walk found a violation: " (violation) } }
        }
        @if run.summary.states > status.progress.state_count {
            p { "An earlier search of this run found " (HumanCount(run.summary.states)) " states. These figures are of the current one." }
        }
        div.columns {
            (render_facts(&[list_search_facts(status, history, live), list_fault_facts(id, monitor)].concat()))
            (render_chart(history.get_samples()))
        }
        details { summary { "Where the time of the recent levels went" } (render_levels(&status.levels)) }
    }
}

/// Returns `None` unless `run` is a simulation.
fn list_simulation_facts(run: &RunStatus) -> Option<Vec<Fact>> {
    let walks = get_simulation_progress(&run.progress)?;
    let facts = [
        ("phase", run.progress.phase.clone()),
        ("time", format_duration(run.elapsed.as_secs_f64())),
        ("walks", HumanCount(walks.walk_count).to_string()),
        ("steps", HumanCount(walks.step_count).to_string()),
        ("workers", run.member_count.to_string()),
    ];
    Some(facts.map(|(label, value)| (label, vec![value])).into())
}

fn list_fault_facts(id: RunId, monitor: &Monitor) -> Vec<Fact> {
    let Some(cost) = monitor.faults.costs.get(&id) else {
        return Vec::new();
    };
    let total = format!(
        "{}, which have paused it for {:.1?}",
        cost.fault_count, cost.recovery_time
    );
    let recovery = cost
        .interrupted_at_seconds
        .into_iter()
        .flat_map(|start_seconds| {
            let duration = format_duration(monitor.get_time().as_secs_f64() - start_seconds);
            let forecast = monitor
                .forecasts
                .get(&id)
                .map(|it| format!("last forecast: {it}"));
            [format!("for {duration}")].into_iter().chain(forecast)
        });
    vec![("recovering", recovery.collect()), ("faults", vec![total])]
}

fn list_search_facts(run: &RunStatus, history: &ProgressHistory, live: &LiveStatus) -> Vec<Fact> {
    let members = live.workers.iter().filter(|it| it.runs.contains(&run.run));
    let progress = &add_worker_usage(&run.progress, members);
    let rate = history.compute_rate();
    let rate = rate.map(|rate| format!("{} states per second", HumanCount(rate)));
    let finding = format_finding(progress).unwrap_or_else(|| "no violation".to_owned());
    let finding = get_early_violation(progress).is_none().then_some(finding);
    vec![
        ("phase", vec![progress.phase.clone()]),
        ("time", vec![format_duration(run.elapsed.as_secs_f64())]),
        (
            if progress.has_levels {
                "depth"
            } else {
                "round"
            },
            vec![progress.depth.to_string()],
        ),
        (
            "distinct states",
            vec![HumanCount(progress.state_count).to_string()],
        ),
        ("rate", Vec::from_iter(rate)),
        (
            "forecast",
            Vec::from_iter(format_forecast(progress, history)),
        ),
        ("memory and disk", list_usages(progress)),
        ("so far", Vec::from_iter(finding)),
        (
            "search",
            list_execution_details(progress.execution.as_deref()),
        ),
        ("workers", vec![run.member_count.to_string()]),
    ]
}

/// Renders the distinct states over time. The vertical axis starts at 0.
fn render_chart(samples: &[Sample]) -> Markup {
    let [first, .., last] = samples else {
        return html! {};
    };
    let seconds = (last.time - first.time).as_secs_f64();
    let max_count = samples.iter().map(|sample| sample.state_count).max();
    let max_count = max_count.unwrap_or(0).max(1);
    let format_point = |sample: &Sample| {
        let x = 100.0 * (sample.time - first.time).as_secs_f64() / seconds;
        let y = 100.0 - 98.0 * sample.state_count as f64 / max_count as f64;
        format!("{x:.2},{y:.2}")
    };
    let points = samples.iter().map(format_point).join(" ");
    html! {
        figure {
            figcaption.muted { "Distinct states, from 0 to " (HumanCount(max_count)) }
            svg viewBox="0 0 100 100" preserveAspectRatio="none" role="img" aria-label="Distinct states over time" {
                polygon points={ "0,100 " (points) " 100,100" } {}
                polyline points=(points) {}
            }
            div.axis.muted { span { (format_duration(seconds)) " ago" } span { "now" } }
        }
    }
}

fn render_levels(levels: &[LevelTiming]) -> Markup {
    let render_time =
        |time: Duration| html! { td.number { (HumanCount(time.as_millis() as u64)) " ms" } };
    html! {
        div.scroll { table.levels {
            thead { tr {
                th { "Phase" }
                @for title in ["Depth", "Wall time", "Computation", "Imbalance", "Communication", "Traffic"] {
                    th.number { (title) }
                }
            } }
            @for level in levels.iter().rev().take(SHOWN_LEVEL_COUNT) {
                tr data-key={ (level.phase) (level.depth) } {
                    td { (level.phase) }
                    td.number { (level.depth) }
                    (render_time(level.wall_time))
                    (render_time(level.mean_compute_time))
                    (render_time(level.get_imbalance_time()))
                    (render_time(level.get_communication_time()))
                    td.number { (HumanBytes(level.batch_bytes)) }
                }
            }
        } }
    }
}
