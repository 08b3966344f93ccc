//! Finds the shortest behaviours that tell a model from its mutants.
//!
//! One breadth-first search of the model serves all mutants: until their first difference, they have its states.

use std::collections::BTreeSet;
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

/// Fires the rules, or without a `state` the start states, that `is_selected` accepts by index.
pub(crate) fn fire_declarations<I: Interpreter>(
    interpreter: &I,
    state: Option<&I::State>,
    is_selected: impl Fn(usize) -> bool,
) -> Vec<(usize, Firing<I::State>)> {
    let outline = interpreter.get_outline();
    let count = state.map_or(outline.start_states.len(), |_| outline.rules.len());
    let fire = |index| {
        let firings = interpreter.fire_declaration(index, &[], state);
        firings.into_iter().map(move |firing| (index, firing))
    };
    (0..count)
        .filter(|&it| is_selected(it))
        .flat_map(fire)
        .collect()
}

/// As [`fire_declarations`], for the successors alone. Returns `None` if an evaluation fails.
fn list_successors<I: Interpreter>(
    interpreter: &I,
    state: Option<&I::State>,
    is_selected: impl Fn(usize) -> bool,
) -> Option<Vec<(PathStep, I::State)>> {
    let mut successors = Vec::new();
    for (
        declaration,
        Firing {
            arguments, effect, ..
        },
    ) in fire_declarations(interpreter, state, is_selected)
    {
        match effect {
            Effect::Fired(next) if state.is_none_or(|it| !interpreter.is_stuttering(it, &next)) => {
                successors.push((
                    PathStep {
                        declaration,
                        arguments,
                    },
                    next,
                ));
            }
            Effect::Failed(_) => return None,
            _ => {}
        }
    }
    Some(successors)
}

pub(crate) fn describe_successors<I: Interpreter>(
    interpreter: &I,
    values: Option<&[Value]>,
    is_selected: &dyn Fn(usize) -> bool,
) -> Option<BTreeSet<State>> {
    let state = values.map_or(Some(None), |it| interpreter.create_state(it).map(Some))?;
    let successors = list_successors(interpreter, state.as_ref(), is_selected)?;
    Some(BTreeSet::from_iter(
        successors
            .iter()
            .map(|(_, it)| describe_state(interpreter, it)),
    ))
}

pub(crate) fn trace_states<I: Interpreter>(
    interpreter: &I,
    states: &[State],
) -> Option<Vec<TraceStep>> {
    let mut path = Path::default();
    for values in states {
        let expected = interpreter.create_state(values)?;
        let successors = list_successors(interpreter, path.states.last(), |_| true)?;
        let (step, state) = successors.into_iter().find(|(_, it)| *it == expected)?;
        path.steps.push(step);
        path.states.push(state);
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

/// `successors` holds the rule and the result of each step of the original from `state`.
fn compare_steps(
    variant: &Variant,
    state: Option<&[Value]>,
    successors: &[(usize, State)],
) -> StepComparison {
    let is_changed = |rule: usize| state.is_none() || variant.rules.contains(&rule);
    let Some(others) = variant.oracle.list_successors(state, &is_changed) else {
        return StepComparison::Unknown;
    };
    let is_original = |next: &State| successors.iter().any(|(_, it)| it == next);
    let is_kept = |next: &State| {
        others.contains(next)
            || (successors.iter()).any(|(rule, it)| !is_changed(*rule) && it == next)
    };
    let added = others.iter().find(|it| !is_original(it)).cloned();
    let lost = || {
        successors
            .iter()
            .find(|(rule, it)| is_changed(*rule) && !is_kept(it))
    };
    (added.map(StepComparison::Added))
        .or_else(|| lost().map(|(_, next)| StepComparison::Lost(next.clone())))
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
            let successors = list_successors(interpreter, state, |_| true)?;
            let values = state.map(|it| describe_state(interpreter, it));
            let described = (successors.iter())
                .map(|(step, next)| (step.declaration, describe_state(interpreter, next)));
            let described = Vec::from_iter(described);
            let compare =
                |&index: &usize| compare_steps(&variants[index], values.as_deref(), &described);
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
            for (_, next) in successors {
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
