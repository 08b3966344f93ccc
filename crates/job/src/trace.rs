//! Converts a replay into the violation and trace of a result.

use std::collections::BTreeMap;

use fleetcheck_murphi::TypedModel;
use fleetcheck_murphi::replay::{self, Replay, ReplayStep, Scalar, ViolationKind};
use fleetcheck_murphi::typed::{Header, Span};

use crate::{Binding, Change, PropertyKind, TraceStep, Violation};

/// Describes `violation`, which `replay` shows. The caller adds the schedule.
pub fn describe_violation(
    model: &TypedModel,
    replay: &Replay,
    violation: &replay::Violation,
) -> Violation {
    let mut trace = create_trace(model, replay);
    trace.truncate(violation.length + 1);
    let lines = trace.iter().map(|step| step.line).chain(violation.line);
    Violation {
        kind: match violation.kind {
            ViolationKind::Invariant => PropertyKind::Invariant,
            ViolationKind::Liveness => PropertyKind::Liveness,
            ViolationKind::Deadlock => PropertyKind::Deadlock,
            ViolationKind::Failure => PropertyKind::Assertion,
            ViolationKind::Cover => PropertyKind::Witness,
        },
        property: violation.property.clone(),
        parameters: create_bindings(&violation.parameters),
        line: violation.line,
        detail: violation.detail.clone(),
        length: Some(violation.length),
        schedule: None,
        sources: collect_sources(model, lines),
        trace,
    }
}

pub fn describe_missed_cover(model: &TypedModel, instance: usize) -> Violation {
    let cover = &model.list_cover_instances()[instance];
    Violation {
        kind: PropertyKind::Cover,
        property: cover.name.clone(),
        parameters: create_bindings(&cover.parameters),
        line: Some(cover.line),
        detail: None,
        length: None,
        schedule: None,
        sources: collect_sources(model, [cover.line]),
        trace: Vec::new(),
    }
}

pub fn create_trace(model: &TypedModel, replay: &Replay) -> Vec<TraceStep> {
    let create_change = |field: usize, before: &Scalar, after: &Scalar| Change {
        field: replay.field_names[field].clone(),
        before: before.to_string(),
        after: after.to_string(),
    };
    let steps = replay.steps.iter().enumerate().map(|(index, step)| {
        let (rules, changes) = if index == 0 {
            let fields = step.state.iter().enumerate();
            let changes =
                fields.map(|(field, value)| create_change(field, &Scalar::Undefined, value));
            (&model.start_states, changes.collect())
        } else {
            let changes = (step.changes.iter())
                .map(|change| create_change(change.field, &change.before, &change.after));
            (&model.rules, changes.collect())
        };
        let instance = &step.instance;
        TraceStep {
            rule: instance.name.clone(),
            parameters: create_bindings(&instance.parameters),
            line: instance.line,
            actor: get_actor(model, &rules[instance.declaration as usize].header, step).to_owned(),
            changes,
        }
    });
    steps.collect()
}

fn get_actor<'a>(model: &TypedModel, header: &Header, step: &'a ReplayStep) -> &'a str {
    let scalarset_index = (header.parameters.iter()).position(|parameter| {
        model
            .types
            .is_scalarset(model.variables[parameter.variable].type_id)
    });
    match scalarset_index {
        Some(index) => &step.instance.parameters[index].1,
        None => step
            .instance
            .name
            .split_whitespace()
            .next()
            .unwrap_or_default(),
    }
}

fn create_bindings(parameters: &[(String, String)]) -> Vec<Binding> {
    let pairs = parameters.iter().cloned();
    pairs.map(|(name, value)| Binding { name, value }).collect()
}

/// Returns, for each of `lines`, the declarations that start on it, or else the line itself.
fn collect_sources(
    model: &TypedModel,
    lines: impl IntoIterator<Item = u32>,
) -> BTreeMap<u32, String> {
    let rules = model
        .start_states
        .iter()
        .chain(&model.rules)
        .map(|rule| rule.header.span);
    let properties = model
        .invariants
        .iter()
        .chain(&model.liveness)
        .map(|property| property.header.span);
    let covers = model.covers.iter().map(|cover| cover.span);
    let spans: Vec<Span> = rules.chain(properties).chain(covers).collect();
    let mut sources = BTreeMap::new();
    for line in lines {
        sources.entry(line).or_insert_with(|| {
            let declarations = spans.iter().filter(|span| span.line == line);
            let line_count = declarations
                .map(|span| model.get_text(*span).lines().count())
                .max();
            let source_lines = model.source.lines().skip((line as usize).saturating_sub(1));
            itertools::join(source_lines.take(line_count.unwrap_or(1)), "\n")
        });
    }
    sources
}
