//! Chooses the layout from sampled states, and carries the states that overflowed earlier layouts.

use std::sync::Arc;

use fleetcheck_tla::{Specification, SymbolTable};
use itertools::Itertools;

use crate::evaluator::Evaluator;
use crate::fault::Fallible;
use crate::layout::{
    Codec, Formats, LayoutRequest, UNIVERSAL_FORMAT, build_layout, infer_templates,
};
use crate::memo::Inputs;
use crate::sampling::Sampler;
use crate::system::System;
use crate::value::{Store, Value};

/// Sampling doubles its budget, in evaluated nodes, between these bounds until it is saturated.
const MIN_SAMPLING_STEPS: u64 = 1 << 19;
const MAX_SAMPLING_STEPS: u64 = 1 << 23;
/// Fewer expansions never count as saturated.
const MIN_EXPANSION_COUNT: usize = 256;
/// After this many overflows, the layout is open even if the samples are saturated.
const MAX_CLOSED_ATTEMPTS: usize = 3;

/// Converts between states and the lines of a layout hint.
pub struct HintFormat(Formats);

impl HintFormat {
    /// `store` must be the same in every compilation.
    pub fn new(store: &Store, symbols: &SymbolTable) -> Self {
        Self(Formats::new(store, symbols.clone()))
    }

    pub fn format_state(&self, store: &Store, state: Value) -> String {
        hex::encode(self.0.encode_value(store, UNIVERSAL_FORMAT, state)) + "\n"
    }

    pub fn parse_states(&self, store: &mut Store, hint: &str) -> Option<Vec<Value>> {
        let parse_line = |line| {
            Some(
                self.0
                    .decode_value(store, UNIVERSAL_FORMAT, &hex::decode(line).ok()?),
            )
        };
        hint.lines().map(parse_line).collect()
    }
}

/// Returns an evaluator with a layout that holds `initial_states` and the successors of `witnesses`,
/// and whether sampling has visited every reachable state.
pub fn choose_layout(
    specification: &Specification,
    system: &System,
    evaluator: Evaluator,
    initial_states: &[Value],
    witnesses: &[Value],
    sampling_steps: Option<u64>,
) -> Fallible<(Evaluator, bool)> {
    let mut names = specification.variables.clone();
    let mut segments = vec![(0..names.len()).collect_vec()];
    if let Some(view) = &system.view {
        segments[0].retain(|variable| !view.variables.contains(variable));
        let derived = names.len()..names.len() + view.expressions.len();
        segments.insert(
            0,
            view.variables
                .iter()
                .copied()
                .chain(derived.clone())
                .collect(),
        );
        names.resize(derived.end, "VIEW".to_owned());
    }
    let first_step = evaluator.step_count;
    let mut sampler = Sampler::new(system, evaluator, initial_states, witnesses);
    let budget_shift = witnesses.len().min(2);
    let [mut budget, max_budget] = [MIN_SAMPLING_STEPS, MAX_SAMPLING_STEPS]
        .map(|steps| sampling_steps.unwrap_or(steps) << budget_shift);
    let (inference, is_exhaustive) = loop {
        let is_exhaustive = sampler.sample_states(first_step + budget)?;
        let samples = sampler.collect_samples(names.len(), is_exhaustive);
        let mut inference = infer_templates(
            sampler.evaluator.get_store(),
            &specification.symbols,
            &system.group,
            &samples,
        );
        inference.is_saturated &= is_exhaustive || sampler.expansion_count >= MIN_EXPANSION_COUNT;
        if inference.is_saturated || is_exhaustive || budget >= max_budget {
            break (inference, is_exhaustive);
        }
        budget *= 2;
    };
    let is_closed =
        inference.is_saturated && inference.is_complete && witnesses.len() < MAX_CLOSED_ATTEMPTS;
    let headroom = (!is_closed)
        .then(|| (witnesses.iter()).fold(100, |percent: usize, _| (percent * 3 / 2).min(1 << 24)));
    let states = sampler.list_values();
    let mut evaluator = sampler.evaluator;
    let mut store = std::mem::take(evaluator.get_store());
    let choices = evaluator.arbitrary_choices.take().unwrap_or_default();
    let is_symmetry_broken = choices
        .iter()
        .any(|&choice| !system.group.fixes_value(&mut store, choice));
    let request = LayoutRequest {
        names,
        segments,
        headroom,
        has_lineage: is_symmetry_broken || system.view.is_some(),
    };
    let (layout, dictionaries) = build_layout(&mut store, inference, &request, &states);
    let layout = Arc::new(layout);
    evaluator.reader.replace_inputs(Inputs::new(Codec {
        layout,
        store,
        dictionaries,
    }));
    Ok((evaluator, is_exhaustive))
}
