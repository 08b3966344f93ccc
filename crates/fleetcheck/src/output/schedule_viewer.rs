//! The part of the HTML report that steps through a schedule. `web/report.js` selects the step.

use fleetcheck_job::{TraceStep, Violation};
use indexmap::IndexSet;
use maud::{Markup, html};

use super::explanation::{format_explanation, list_causes};
use super::text::format_violation;
use super::trace::{describe_failed_step, describe_loop, format_elements};
use super::values::format_bindings;

/// With more actors than this, lanes would be too narrow, so the timeline is a plain list.
const MAX_LANE_COUNT: usize = 7;

/// Renders the viewer. `violation.trace` is not empty.
pub fn render_schedule(violation: &Violation, model_file: &str) -> Markup {
    let locations: IndexSet<_> = violation.trace.iter().map(get_location).collect();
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
                @for (index, step) in violation.trace.iter().enumerate() {
                    article data-source=[locations.get_index_of(&get_location(step))] {
                        @if index + 1 == violation.trace.len() {
                            @for cause in list_causes(violation, model_file) { pre.cause { (cause) } }
                        }
                        (render_step_detail(violation, index))
                        @if index + 1 == violation.trace.len() { (render_outcome(violation, model_file)) }
                    }
                }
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

fn get_location(step: &TraceStep) -> (Option<&str>, u32) {
    (step.file.as_deref(), step.line)
}

/// Renders one row per step and one lane per actor. A step starts in its lane and is two wide.
fn render_timeline(violation: &Violation) -> Markup {
    let trace = &violation.trace;
    let actors: IndexSet<&str> = trace[1..].iter().map(|step| &*step.actor).collect();
    let has_lanes = (2..=MAX_LANE_COUNT).contains(&actors.len());
    let loop_notes = describe_loop(violation);
    html! {
        div #timeline.lanes[has_lanes] style={ "--column-count:" (actors.len() + 1) } {
            header { b { "Step" } @for actor in &actors { b title=(actor) { (actor) } } }
            @for (index, step) in trace.iter().enumerate() {
                @let lane = actors.get_index_of(&*step.actor).filter(|_| index > 0);
                a.step.repeated[violation.loop_start.is_some_and(|start| index > start)] href={ "#step-" (index) } {
                    b { (index) }
                    span.card style=[lane.map(|lane| format!("--columns:{}/span 2", lane + 2))] {
                        (step.rule) " " small { (format_bindings(&step.parameters)) }
                    }
                }
                @for notes in loop_notes.iter().filter(|notes| notes.start_index == index) {
                    @if let Some(note) = notes.start { div.loop-note { (note) } }
                }
            }
            @if let Some(notes) = &loop_notes { div.loop-note { (notes.end) } }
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
