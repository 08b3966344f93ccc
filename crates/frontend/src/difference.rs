//! Finds the shortest behaviours that tell a model from its mutants.
//!
//! One breadth-first search of the model serves all mutants: until their first difference, they have its states.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use indexmap::IndexMap;
use rayon::prelude::*;
use rustc_hash::FxBuildHasher;
use serde::Serialize;

use crate::replay::path::{Path, PathStep};
use crate::value::grow_stack;
use crate::{Effect, Firing, Interpreter, Notation, Oracle, TraceStep, Value};

/// The number of states that are compared in parallel.
const CHUNK_LENGTH: usize = 1024;

pub struct Variant<'a> {
    pub oracle: &'a dyn Oracle,
    /// The indexes of the rules that may differ.
    pub rules: &'a BTreeSet<usize>,
    pub limit: ComparisonLimit,
}

#[derive(Clone, Copy)]
pub enum ComparisonLimit {
    StateCount(usize),
    Deadline(Instant),
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Comparison {
    /// The number of states whose steps are equal.
    pub compared_states: usize,
    /// Those are all reachable states.
    pub is_exhaustive: bool,
    pub difference: Option<Difference>,
}

/// A behaviour of which only the last step is not common to both models.
#[derive(Clone, Debug, Serialize)]
pub struct Difference {
    /// Only the original has it. Otherwise only the variant does.
    pub is_lost: bool,
    pub trace: Vec<TraceStep>,
}

type State = Vec<Value>;

/// The order of TLA+ strings and fields depends on the text of the specification, so it differs between mutants.
fn describe_state<I: Interpreter>(interpreter: &I, state: &I::State) -> State {
    let mut values = interpreter.describe_state(state);
    if interpreter.get_outline().notation != Notation::Murphi {
        values.iter_mut().for_each(sort_value);
    }
    values
}

fn sort_value(value: &mut Value) {
    grow_stack(|| match value {
        Value::Sequence(items) => items.iter_mut().for_each(sort_value),
        Value::Set(elements) => {
            elements.iter_mut().for_each(sort_value);
            elements.sort_unstable();
        }
        Value::Record(fields) => {
            fields.iter_mut().for_each(|(_, it)| sort_value(it));
            fields.sort_unstable();
        }
        Value::Map(entries) => {
            (entries.iter_mut().flat_map(|(key, it)| [key, it])).for_each(sort_value);
            entries.sort_unstable();
        }
        _ => {}
    });
}

/// Counts `values` with all their parts.
pub(crate) fn count_values(values: &[Value]) -> usize {
    let (mut pending, mut count) = (Vec::from_iter(values), 0);
    while let Some(value) = pending.pop() {
        count += 1;
        match value {
            Value::Sequence(items) | Value::Set(items) => pending.extend(items),
            Value::Record(fields) => pending.extend(fields.iter().map(|it| &it.1)),
            Value::Map(entries) => pending.extend(entries.iter().flat_map(|(key, it)| [key, it])),
            _ => {}
        }
    }
    count
}

/// A firing that is not disabled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    /// The index of the rule, or of the start state.
    pub rule: usize,
    pub arguments: Arc<[Value]>,
    /// `None` if the step fails, or a constraint discards it.
    pub successor: Option<State>,
    pub is_stuttering: bool,
    pub has_failed: bool,
}

impl Step {
    pub(crate) fn changes_state(&self) -> bool {
        self.successor.is_some() && !self.is_stuttering
    }

    /// Whether the guards have let it pass to an effect, or to a partial operation such as `Head(<<>>)`.
    pub(crate) fn has_effect(&self) -> bool {
        self.changes_state() || self.has_failed
    }

    pub(crate) fn has_same_instance(&self, other: &Self) -> bool {
        self.rule == other.rule && self.arguments == other.arguments
    }
}

/// Fires the rules, or without a `state` the start states, that `is_selected` accepts by index. Each step comes with
/// its successor. Returns `None` at a limit of the interpreter, or if the successors have more than `max_value_count` values.
fn fire_rules<I: Interpreter>(
    interpreter: &I,
    state: Option<&I::State>,
    is_selected: impl Fn(usize) -> bool,
    mut max_value_count: Option<usize>,
) -> Option<Vec<(Step, Option<I::State>)>> {
    let outline = interpreter.get_outline();
    let count = state.map_or(outline.start_states.len(), |_| outline.rules.len());
    let mut steps = Vec::new();
    for rule in (0..count).filter(|&it| is_selected(it)) {
        for Firing {
            arguments, effect, ..
        } in interpreter.fire_declaration(rule, &[], state)
        {
            let has_failed = matches!(effect, Effect::Failed(_));
            let next = match effect {
                Effect::Disabled => continue,
                Effect::Failed(error) if error.is_limit => return None,
                Effect::Fired(next) => Some(next),
                _ => None,
            };
            let successor = next.as_ref().map(|it| describe_state(interpreter, it));
            if let Some((count, values)) = max_value_count.as_mut().zip(successor.as_ref()) {
                *count = count.checked_sub(count_values(values))?;
            }
            let is_stuttering = state
                .zip(next.as_ref())
                .is_some_and(|(it, next)| interpreter.is_stuttering(it, next));
            steps.push((
                Step {
                    rule,
                    arguments,
                    successor,
                    is_stuttering,
                    has_failed,
                },
                next,
            ));
        }
    }
    Some(steps)
}

pub(crate) fn list_steps<I: Interpreter>(
    interpreter: &I,
    values: Option<&[Value]>,
    is_selected: &dyn Fn(usize) -> bool,
    max_value_count: Option<usize>,
) -> Option<Vec<Step>> {
    let state = values.map_or(Some(None), |it| interpreter.create_state(it).map(Some))?;
    let steps = fire_rules(interpreter, state.as_ref(), is_selected, max_value_count)?;
    Some(steps.into_iter().map(|(step, _)| step).collect())
}

pub(crate) fn trace_states<I: Interpreter>(
    interpreter: &I,
    states: &[State],
) -> Option<Vec<TraceStep>> {
    let mut path = Path::default();
    for values in states {
        let steps = fire_rules(interpreter, path.states.last(), |_| true, None)?;
        let (step, state) = steps
            .into_iter()
            .find(|(it, _)| it.successor.as_ref() == Some(values))?;
        path.steps.push(PathStep {
            declaration: step.rule,
            arguments: step.arguments,
        });
        path.states.extend(state);
    }
    path.create_trace(interpreter)
}

/// How a variant behaves in one state.
enum StepComparison {
    Equal,
    Added(State),
    Lost(State),
    Unknown,
}

/// `steps` are those of the original from `state`.
fn compare_steps(variant: &Variant, state: Option<&[Value]>, steps: &[Step]) -> StepComparison {
    let is_changed = |rule: usize| state.is_none() || variant.rules.contains(&rule);
    let Some(others) = variant.oracle.list_steps(state, &is_changed) else {
        return StepComparison::Unknown;
    };
    let all_others = others
        .iter()
        .chain(steps.iter().filter(|it| !is_changed(it.rule)));
    let added = (others.iter()).find(|other| {
        other.changes_state() && steps.iter().all(|it| it.successor != other.successor)
    });
    let lost = steps.iter().find(|step| {
        is_changed(step.rule)
            && step.changes_state()
            && all_others.clone().all(|it| it.successor != step.successor)
    });
    let get_successor = |step: Option<&Step>| step?.successor.clone();
    (get_successor(added).map(StepComparison::Added))
        .or(get_successor(lost).map(StepComparison::Lost))
        .unwrap_or(StepComparison::Equal)
}

/// Searches until every variant has differed or reached its limit, or the interpreter is stopped. It runs on the
/// current pool of `rayon`.
pub(crate) fn compare_variants<I: Interpreter>(
    interpreter: &I,
    variants: &[Variant],
) -> Vec<Comparison> {
    let mut comparisons = vec![Comparison::default(); variants.len()];
    let mut open_indexes = Vec::from_iter(0..variants.len());
    // Each state has the index of its parent. The root precedes the start states.
    let mut tree = IndexMap::<Option<I::State>, usize, FxBuildHasher>::default();
    tree.insert(None, 0);
    let mut start = 0;
    while !open_indexes.is_empty() && start < tree.len() {
        let end = tree.len().min(start + CHUNK_LENGTH);
        let expand_state = |index: usize| {
            let state = tree.get_index(index)?.0.as_ref();
            let (steps, successors): (Vec<_>, Vec<_>) =
                fire_rules(interpreter, state, |_| true, None)?
                    .into_iter()
                    .unzip();
            let values = state.map(|it| describe_state(interpreter, it));
            let compare =
                |&index: &usize| compare_steps(&variants[index], values.as_deref(), &steps);
            Some((Vec::from_iter(open_indexes.iter().map(compare)), successors))
        };
        let Some(expansions): Option<Vec<_>> =
            (start..end).into_par_iter().map(expand_state).collect()
        else {
            return comparisons;
        };
        let list_states = |index: usize, last: &State| {
            let indexes = std::iter::successors(Some(index), |&it| (it > 0).then(|| tree[it]));
            let states = indexes.filter_map(|it| tree.get_index(it)?.0.as_ref());
            let mut states = Vec::from_iter(states.map(|it| describe_state(interpreter, it)));
            states.reverse();
            states.push(last.clone());
            states
        };
        let mut columns = 0..;
        open_indexes.retain(|&variant_index| {
            let (variant, comparison) = (&variants[variant_index], &mut comparisons[variant_index]);
            let column = columns.next().unwrap_or_default();
            for (index, (results, _)) in (start..).zip(&expansions) {
                let (is_lost, trace) = match &results[column] {
                    StepComparison::Equal => {
                        comparison.compared_states = index;
                        continue;
                    }
                    StepComparison::Unknown => return false,
                    StepComparison::Added(next) => (
                        false,
                        variant.oracle.trace_states(&list_states(index, next)),
                    ),
                    StepComparison::Lost(next) => {
                        (true, trace_states(interpreter, &list_states(index, next)))
                    }
                };
                comparison.difference = trace.map(|trace| Difference { is_lost, trace });
                return false;
            }
            match variant.limit {
                ComparisonLimit::StateCount(count) => end < count,
                ComparisonLimit::Deadline(time) => Instant::now() < time,
            }
        });
        for (index, (_, successors)) in (start..).zip(expansions) {
            for next in successors.into_iter().flatten() {
                tree.entry(Some(next)).or_insert(index);
            }
        }
        start = end;
    }
    for index in open_indexes {
        comparisons[index].is_exhaustive = true;
    }
    comparisons
}
