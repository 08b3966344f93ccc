//! Chooses the layout from sampled states, and carries the states that overflowed earlier layouts.

use std::sync::Arc;

use fleetcheck_tla::{Specification, State, SymbolTable};
use itertools::Itertools;

use super::overflow_search::Findings;
use super::sampling::{MAX_TRIVIAL_DEPTH, Sampler, list_successors};
use crate::evaluator::Evaluator;
use crate::fault::{Fallible, Fault, MAX_VALUE_DEPTH};
use crate::layout::{
    Formats, Inference, LayoutRequest, Samples, UNIVERSAL_FORMAT, ValueCodec, build_layout,
    infer_templates,
};
use crate::memo::Inputs;
use crate::system::System;
use crate::value::{Store, Value, check_tree_sizes, import_value};

/// Sampling raises its budget, in evaluated nodes, between these bounds until it is saturated.
const MIN_SAMPLING_STEPS: u64 = 1 << 19;
const MAX_SAMPLING_STEPS: u64 = 1 << 22;
/// It begins with this budget, and goes on only while it has no violation within
/// [`MAX_TRIVIAL_DEPTH`]; from `MIN_SAMPLING_STEPS` on, within this depth.
const FIRST_SAMPLING_STEPS: u64 = 1 << 16;
const MAX_SHALLOW_DEPTH: u32 = 10;
/// Fewer expansions never count as saturated.
const MIN_EXPANSION_COUNT: usize = 1500;
/// With more late values the budget doubles. Otherwise it grows by a quarter.
const MAX_NEARLY_SATURATED_COUNT: usize = 16;

/// Begins each line of a layout hint. Lines in another format are skipped, which only repeats an overflow.
const HINT_LINE_PREFIX: &str = "2:";

/// Converts between states and the lines of a layout hint. Symbols are written as text, because a
/// restart may compile other formulas, and so have another store.
pub struct HintFormat(Formats);

impl HintFormat {
    pub fn new(symbols: &SymbolTable) -> Self {
        Self(Formats::new(&Store::default(), symbols.clone()))
    }

    pub fn format_state(&self, store: &Store, state: Value) -> String {
        let bytes = self.0.encode_value(store, UNIVERSAL_FORMAT, state);
        format!("{HINT_LINE_PREFIX}{}\n", hex::encode(bytes))
    }

    pub fn parse_states(&self, store: &mut Store, hint: &str) -> Option<Vec<Value>> {
        let parse_line = |line| {
            Some(
                self.0
                    .decode_value(store, UNIVERSAL_FORMAT, &hex::decode(line).ok()?),
            )
        };
        let lines = hint
            .lines()
            .filter_map(|it| it.strip_prefix(HINT_LINE_PREFIX));
        lines.map(parse_line).collect()
    }
}

/// What sampling has found out about the states of a specification.
pub struct LayoutSamples {
    /// Sampling has visited every reachable state, and each value has a code.
    pub is_exhaustive: bool,
    evaluator: Evaluator,
    /// See [`Sampler::failed_rule`].
    failed_rule: Option<usize>,
    /// The same before sampling, without its store.
    unsampled_evaluator: Evaluator,
    /// By variable.
    samples: Vec<Samples>,
    inference: Inference,
    request: LayoutRequest,
}

/// Lists the variables of each segment, and appends the derived variables to `names`.
fn list_segments(system: &System, names: &mut Vec<String>) -> Vec<Vec<usize>> {
    let mut variables = (0..names.len()).collect_vec();
    let Some(view) = &system.view else {
        return vec![variables];
    };
    variables.retain(|variable| !view.variables.contains(variable));
    let derived = names.len()..names.len() + view.expressions.len();
    names.resize(derived.end, "VIEW".to_owned());
    vec![
        view.variables.iter().copied().chain(derived).collect(),
        variables,
    ]
}

pub fn describe_asymmetry(cause: String) -> String {
    format!("{cause}; sets may run with --symmetry off")
}

fn create_formats(evaluator: &mut Evaluator) -> Formats {
    let routines = evaluator.routines.clone();
    let mut formats = Formats::new(evaluator.get_store(), routines.symbols.clone());
    formats.list_domains(routines.record_domains.iter().copied().collect());
    formats
}

fn raise_headroom(percent: usize) -> usize {
    (percent * 3 / 2).min(1 << 24)
}

impl LayoutSamples {
    /// Every layout of the result holds `initial_states` and the successors of `witnesses`.
    pub fn new(
        specification: &Specification,
        system: &System,
        mut evaluator: Evaluator,
        initial_states: &[Value],
        witnesses: &[Value],
        sampling_steps: Option<u64>,
        (max_depth, checks_deadlock): (Option<u32>, bool),
    ) -> Fallible<Self> {
        let mut names = specification.variables.clone();
        let segments = list_segments(system, &mut names);
        let store = std::mem::take(evaluator.get_store());
        let unsampled_evaluator = evaluator.clone();
        *evaluator.get_store() = store;
        let mut sampler = Sampler::new(system, evaluator, initial_states, witnesses);
        sampler.max_depth = max_depth;
        let first_step = sampler.evaluator.step_count;
        let mut budget = sampling_steps.unwrap_or(FIRST_SAMPLING_STEPS);
        let max_budget = sampling_steps.unwrap_or(MAX_SAMPLING_STEPS)
            << witnesses.len().saturating_sub(1).min(2);
        let (samples, inference, is_exhaustive) = loop {
            let is_exhaustive =
                sampler.sample_states(first_step + budget, first_step + 2 * max_budget)?;
            // A search that ends early needs no saturated layout, unless it has overflowed one.
            let max_depth = if budget < MIN_SAMPLING_STEPS {
                MAX_TRIVIAL_DEPTH
            } else {
                MAX_SHALLOW_DEPTH
            };
            let ends_early =
                witnesses.is_empty() && sampler.get_violation_depth(checks_deadlock) <= max_depth;
            let mut increment = budget / 4;
            let is_last = is_exhaustive || ends_early || budget >= max_budget || sampler.is_full();
            if is_last
                || budget >= MIN_SAMPLING_STEPS && sampler.expansion_count >= MIN_EXPANSION_COUNT
            {
                let samples = sampler.collect_samples(names.len(), is_exhaustive);
                let values = samples.iter().flat_map(Samples::list_values);
                check_tree_sizes(sampler.evaluator.get_store(), values, MAX_VALUE_DEPTH)?;
                let formats = create_formats(&mut sampler.evaluator);
                let inference = infer_templates(
                    sampler.evaluator.get_store(),
                    formats,
                    &system.group,
                    &samples,
                    false,
                );
                if is_last || inference.late_count == 0 {
                    break (samples, inference, is_exhaustive);
                }
                if inference.late_count > MAX_NEARLY_SATURATED_COUNT {
                    increment = budget;
                }
            }
            budget = max_budget.min(budget + increment.max(1));
        };
        let mut evaluator = sampler.evaluator;
        evaluator.asymmetries.ignore_known_ties();
        evaluator.get_store().share_values();
        // Samples that are far from saturated also lack the largest values.
        let first_headroom = if inference.late_count * 4 > inference.value_count {
            150
        } else {
            100
        };
        Ok(Self {
            is_exhaustive: is_exhaustive && inference.is_complete,
            evaluator,
            failed_rule: sampler.failed_rule,
            unsampled_evaluator,
            samples,
            inference,
            request: LayoutRequest {
                names,
                segments,
                headroom: (witnesses.iter())
                    .fold(first_headroom, |percent, _| raise_headroom(percent)),
                has_symmetry: !system.group.is_trivial(),
            },
        })
    }

    pub fn widen_overflow_areas(&mut self) {
        self.request.headroom = raise_headroom(self.request.headroom);
    }

    /// Returns why the samples show that a search on sets would not end.
    pub fn find_set_obstacle(&self, system: &System) -> Option<String> {
        let fair_rule = (self.failed_rule).and_then(|it| it.checked_sub(system.excluded_rules.end));
        let cause = "this fair action has a step that the next-state action lacks, or does not assign every variable";
        (self
            .evaluator
            .asymmetries
            .find_known_tie()
            .map(describe_asymmetry))
        .or_else(|| {
            Some(format!(
                "{}: {cause}",
                system.fair_rule_locations[fair_rule?]
            ))
        })
    }

    /// Returns the name of the variable with the most late values.
    pub fn find_growing_variable(&self) -> Option<&str> {
        let counts = self.samples.iter().map(Samples::count_late_values);
        let (count, name) = counts.zip(&self.request.names).max()?;
        (count > 0).then_some(name)
    }

    pub fn has_late_values(&self) -> bool {
        self.inference.late_count > 0
    }

    /// Adds the states of `findings` and the successors that overflowed to the samples. Returns the
    /// former as tuples, or `None` if a step reaches a limit.
    pub fn add_findings(&mut self, system: &System, findings: &Findings) -> Option<Vec<Value>> {
        let store = self.evaluator.get_store();
        let import_state =
            |state: &State| import_value(store, &fleetcheck_tla::Value::Tuple(state[..].into()));
        let states = findings
            .overflowing_states
            .iter()
            .chain(&findings.novel_states);
        let states = states.map(import_state).collect_vec();
        let mut successors = Vec::new();
        for &state in states[..findings.overflowing_states.len()].iter().unique() {
            for rule in &system.rules {
                let (states, result) =
                    list_successors(&mut self.evaluator, &rule.action, Some(state));
                (!result.is_err_and(Fault::is_limit)).then_some(())?;
                successors.extend(states);
            }
        }
        for (variable, samples) in self.samples.iter_mut().enumerate() {
            for &state in states.iter().chain(&successors) {
                samples.add_value(self.evaluator.get_store().get_items(state)[variable], false);
            }
        }
        Some(states)
    }

    /// Makes the layout hold the samples and the values that they predict. It must then be closed.
    pub fn predict_values(&mut self, system: &System) {
        let formats = create_formats(&mut self.evaluator);
        self.inference = infer_templates(
            self.evaluator.get_store(),
            formats,
            &system.group,
            &self.samples,
            true,
        );
    }

    /// Returns an evaluator for an open or a closed layout.
    pub fn create_evaluator(&self, is_open: bool) -> Evaluator {
        let mut evaluator = self.evaluator.clone();
        let store = std::mem::take(evaluator.get_store());
        // A sample may be no state of the search. The search must find its mistakes again, which caches would prevent.
        if evaluator.mistakes.count_mistakes() > self.unsampled_evaluator.mistakes.count_mistakes()
        {
            evaluator = self.unsampled_evaluator.clone();
            evaluator.asymmetries = self.evaluator.asymmetries.clone();
        }
        evaluator.mistakes.unshare_mistakes();
        let layout = build_layout(&store, &self.inference, &self.request, is_open);
        evaluator.reader.replace_inputs(Inputs::new(ValueCodec {
            layout: Arc::new(layout),
            store,
            dictionaries: self.inference.dictionaries.clone(),
        }));
        evaluator
    }
}
