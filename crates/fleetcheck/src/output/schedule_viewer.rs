//! The part of the HTML report that steps through a schedule. `web/report.js` selects the step.

use std::io::{self, Write};

use fleetcheck_job::{TraceStep, Violation};
use indexmap::IndexSet;
use itertools::{Itertools, chain};
use maud::{Markup, PreEscaped, html};

use super::explanation::{format_explanation, list_causes};
use super::text::format_violation;
use super::trace::{describe_failed_step, describe_loop, format_elements};
use super::values::format_bindings;

/// With more actors than this, lanes would be too narrow, so the timeline is a plain list.
const MAX_LANE_COUNT: usize = 7;

/// Stands for each part that has an element per step. Text from a model is escaped, so it has no such comment.
const PLACEHOLDER: PreEscaped<&str> = PreEscaped("<!--steps-->");

/// Writes `page`, which holds the result of [`render_schedule`], with the steps of `violation`. They
/// are rendered one by one, since all of them would take more memory than the trace.
pub fn write_steps(
    writer: &mut dyn Write,
    page: &str,
    violation: &Violation,
    model_file: &str,
) -> io::Result<()> {
    let (head, middle, tail) =
        (page.split(PLACEHOLDER.0).collect_tuple()).expect("the viewer has two placeholders");
    let (actors, locations) = (list_actors(violation), list_locations(violation));
    let indexes = 0..violation.trace.len();
    let cards = (indexes.clone()).map(|index| render_card(violation, index, &actors).0);
    let articles = indexes.map(|index| render_article(violation, index, &locations, model_file).0);
    chain!(
        [head.to_owned()],
        cards,
        [middle.to_owned()],
        articles,
        [tail.to_owned()]
    )
    .try_for_each(|text| writer.write_all(text.as_bytes()))
}

/// Renders the viewer for [`write_steps`]. `violation.trace` is not empty.
pub fn render_schedule(violation: &Violation) -> Markup {
    let locations = list_locations(violation);
    html! {
        section #schedule aria-label="Schedule" {
            nav {
                button #previous type="button" { "← Previous" }
                output #position {}
                button #next type="button" { "Next →" }
                span.muted.wide-only {
                    "Or use " kbd { "←" } ", " kbd { "→" } ", " kbd { "j" } ", " kbd { "k" } ", "
                    kbd { "Home" } " and " kbd { "End" } "."
                }
            }
            (render_timeline(violation))
            aside {
                (PLACEHOLDER)
                @for (index, &(file, line)) in locations.iter().enumerate() {
                    @if let Some(source) = violation.get_source(file, line) {
                        pre.source data-source=(index) hidden { (source) }
                    }
                }
                (render_state(&violation.trace[0]))
            }
        }
    }
}

/// The file and the line of a step's rule.
type Location<'a> = (Option<&'a str>, u32);

fn get_location(step: &TraceStep) -> Location<'_> {
    (step.file.as_deref(), step.line)
}

fn list_locations(violation: &Violation) -> IndexSet<Location<'_>> {
    violation.trace.iter().map(get_location).collect()
}

/// Beside the lanes of processes, the actions that name none share this lane.
const OTHER_LANE: &str = "other";

fn list_actors(violation: &Violation) -> IndexSet<&str> {
    let names_process = |step: &TraceStep| step.parameters.iter().any(|it| it.value == step.actor);
    let has_processes = violation.trace.iter().any(names_process);
    let lanes =
        violation.trace[1..]
            .iter()
            .map(|step| match has_processes && step.actor == step.rule {
                true => OTHER_LANE,
                false => &*step.actor,
            });
    lanes.collect()
}

/// Renders one row per step and one lane per actor.
fn render_timeline(violation: &Violation) -> Markup {
    let actors = list_actors(violation);
    let has_lanes = (2..=MAX_LANE_COUNT).contains(&actors.len());
    html! {
        div #timeline.lanes[has_lanes] style={ "--column-count:" (actors.len() + 1) } {
            header { b { "Step" } @for actor in &actors { b title=(actor) { (actor) } } }
            (PLACEHOLDER)
            @if let Some(notes) = describe_loop(violation) { div.loop-note { (notes.end) } }
        }
    }
}

/// Renders the row of a step in the timeline. It starts in its lane and is two wide.
fn render_card(violation: &Violation, index: usize, actors: &IndexSet<&str>) -> Markup {
    let step = &violation.trace[index];
    let lane = (actors
        .get_index_of(&*step.actor)
        .or(actors.get_index_of(OTHER_LANE)))
    .filter(|_| index > 0);
    let loop_notes = describe_loop(violation).filter(|notes| notes.start_index == index);
    html! {
        a.step.repeated[violation.loop_start.is_some_and(|start| index > start)] href={ "#step-" (index) } {
            b { (index) }
            span.card style=[lane.map(|lane| format!("--columns:{}/span 2", lane + 2))] {
                (step.rule) " " small { (format_bindings(&step.parameters)) }
            }
        }
        @if let Some(note) = loop_notes.and_then(|notes| notes.start) { div.loop-note { (note) } }
    }
}

fn render_article(
    violation: &Violation,
    index: usize,
    locations: &IndexSet<Location>,
    model_file: &str,
) -> Markup {
    let is_last = index + 1 == violation.trace.len();
    html! {
        article data-source=[locations.get_index_of(&get_location(&violation.trace[index]))] {
            @if is_last {
                @for cause in list_causes(violation, model_file) { pre.cause { (cause) } }
            }
            (render_step_detail(violation, index))
            @if is_last { (render_outcome(violation, model_file)) }
        }
    }
}

fn render_step_detail(violation: &Violation, index: usize) -> Markup {
    let step = &violation.trace[index];
    let is_last = index + 1 == violation.trace.len();
    let failure = describe_failed_step(violation).filter(|_| is_last);
    html! {
        h3 { "Step " (index) ": " (step.rule) }
        p.muted {
            @if let Some(file) = &step.file { (file) ", " }
            "line " (step.line)
            @if !step.parameters.is_empty() { ", " (format_bindings(&step.parameters)) }
        }
        @if let Some(failure) = &failure {
            p.failure { (failure) }
        } @else if index == 0 {
            p { "The start state sets the fields that the full state shows." }
        } @else if step.changes.is_empty() {
            p { "No field changes." }
        } @else {
            @for change in &step.changes {
                div.field {
                    span { (change.field) }
                    span.value {
                        @if let Some(elements) = format_elements(change) {
                            (elements)
                        } @else {
                            del { (change.before) } span.arrow { " → " }
                        }
                        ins data-field=(change.field) hidden[change.elements.is_some()] { (change.after) }
                    }
                }
            }
        }
    }
}

/// Renders what follows the last step: the violation, its cause and the source of the property.
fn render_outcome(violation: &Violation, model_file: &str) -> Markup {
    let source =
        (violation.line).and_then(|line| violation.get_source(violation.file.as_deref(), line));
    html! {
        div.outcome {
            @if describe_failed_step(violation).is_none() { b { (format_violation(violation)) } }
            @if let Some(text) = format_explanation(violation, model_file) { pre #explanation { (text) } }
            @if let Some(detail) = &violation.detail { p { (detail) } }
            @if let Some(source) = source { pre { (source) } }
        }
    }
}

/// Renders the start state; the script applies the changes up to the selected step.
fn render_state(start: &TraceStep) -> Markup {
    html! {
        details #state {
            summary { "Full state after this step" }
            @for change in &start.changes {
                div.field {
                    span { (change.field) }
                    span.value data-field=(change.field) { (change.after) }
                }
            }
        }
    }
}
