//! Generates traces that reach, for each mutant, a step on which it differs from the model.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use indexmap::IndexMap;
use itertools::Itertools;
use rand::prelude::*;
use rayon::prelude::*;

use super::{MutantRole, TestMutant, TestStep, convert_bindings};
use crate::catalog::Catalogs;
use crate::{Oracle, Outline, Step, Value};

/// The states of the breadth-first search for short tests.
const SEARCHED_STATE_COUNT: usize = 4096;
const CHUNK_LENGTH: usize = 64;
/// Each mutant gets so many short tests, in ever deeper states.
const TESTS_PER_MUTANT: usize = 3;
/// The random steps after each, which reveal a wrong state that the adapter does not report.
const SUFFIX_LENGTH: usize = 10;
/// In each state of a random trace, so many mutants may propose the next step.
const SAMPLED_MUTANT_COUNT: usize = 3;

type State = Vec<Value>;

pub struct GenerationOptions {
    pub seed: u64,
    pub random_trace_count: usize,
    pub max_length: usize,
}

#[derive(Clone)]
pub struct PlannedStep {
    pub step: TestStep,
    pub arguments: BTreeMap<String, Value>,
    pub is_refused: bool,
    /// The values of the variables after the step.
    pub state: State,
}

pub struct TestPlan {
    pub traces: Vec<Vec<PlannedStep>>,
    /// By mutant, whether a trace tells it from the model.
    pub are_distinguished: Vec<bool>,
}

struct Generator<'a> {
    oracle: &'a dyn Oracle,
    outline: &'a Outline,
    catalogs: Catalogs<'a>,
    mutants: &'a [TestMutant<'a>],
}

/// Whether an instance that the model refuses in `state` lacks only a guard that an implementation should have.
pub(super) fn is_refusal_required(
    mutants: &[TestMutant],
    state: &[Value],
    rule: usize,
    arguments: &[Value],
) -> bool {
    let enables_step = |role| {
        let mut mutants = mutants
            .iter()
            .filter(|it| it.role == role && it.rules.contains(&rule));
        mutants.any(|mutant| {
            let steps = mutant.oracle.list_steps(Some(state), &|it| it == rule);
            (steps.iter().flatten()).any(|it| *it.arguments == *arguments && it.has_effect())
        })
    };
    enables_step(MutantRole::Guard) && !enables_step(MutantRole::Bound)
}

/// `outline` is that of `oracle`. It runs on the current pool of `rayon`.
pub fn generate_tests(
    oracle: &dyn Oracle,
    outline: &Outline,
    mutants: &[TestMutant],
    options: &GenerationOptions,
) -> TestPlan {
    let generator = Generator {
        oracle,
        outline,
        catalogs: Catalogs::new(outline),
        mutants,
    };
    let (prefixes, mut are_distinguished) = generator.search_short_tests();
    let missed = Vec::from_iter(are_distinguished.iter().positions(|it| !it));
    let walk_count = prefixes.len() + options.random_trace_count;
    let create_trace = |index: usize| {
        let random = &mut StdRng::seed_from_u64(options.seed ^ ((index as u64) << 32));
        match prefixes.get(index) {
            Some(prefix) => {
                generator.extend_trace(prefix.clone(), SUFFIX_LENGTH, Vec::new(), random)
            }
            None => {
                generator.extend_trace(Vec::new(), options.max_length + 1, missed.clone(), random)
            }
        }
    };
    let (traces, hits): (Vec<_>, Vec<_>) =
        (0..walk_count).into_par_iter().map(create_trace).unzip();
    hits.into_iter()
        .flatten()
        .for_each(|index| are_distinguished[index] = true);
    TestPlan {
        traces,
        are_distinguished,
    }
}

impl Generator<'_> {
    fn list_steps(&self, state: Option<&State>) -> Vec<Step> {
        (self.oracle.list_steps(state.map(Vec::as_slice), &|_| true)).unwrap_or_default()
    }

    /// Describes `step` from `state`, whose steps are `steps`. Without a successor, the model refuses it.
    fn plan_step(&self, state: Option<&State>, steps: &[Step], step: &Step) -> PlannedStep {
        let (catalog, outline) = (
            self.catalogs.get_step_catalog(state.iter().len()),
            self.outline,
        );
        let names = catalog.get_parameter_keys(step.rule).iter().cloned();
        let arguments = BTreeMap::from_iter(names.zip(step.arguments.iter().cloned()));
        let alternatives = steps
            .iter()
            .filter(|it| it.has_same_instance(step))
            .flat_map(|it| &it.successor);
        let next = step
            .successor
            .as_ref()
            .or(state)
            .cloned()
            .unwrap_or_default();
        let choice = (outline.variables.iter().zip(&next).enumerate())
            .filter(|(index, (_, value))| alternatives.clone().any(|it| it[*index] != **value));
        let test_step = TestStep {
            rule: catalog.declarations[step.rule].name.clone(),
            parameters: convert_bindings(&arguments, outline.notation),
            choice: convert_bindings(choice.map(|(_, it)| it), outline.notation),
        };
        PlannedStep {
            step: test_step,
            arguments,
            is_refused: step.successor.is_none(),
            state: next,
        }
    }

    /// Lists the steps from `state` on which an implementation that behaves like the mutant would diverge.
    fn list_differences(&self, mutant_index: usize, state: &State, steps: &[Step]) -> Vec<Step> {
        let mutant = &self.mutants[mutant_index];
        let others = mutant
            .oracle
            .list_steps(Some(state), &|it| mutant.rules.contains(&it));
        let Some(others) = others else {
            return Vec::new();
        };
        let changed = steps.iter().filter(|step| {
            mutant.rules.contains(&step.rule) && step.successor.is_some() && !others.contains(step)
        });
        let refused = others.iter().filter(|other| {
            mutant.role == MutantRole::Guard
                && other.has_effect()
                && !steps.iter().any(|it| it.has_same_instance(other))
                && is_refusal_required(self.mutants, state, other.rule, &other.arguments)
        });
        let refused = refused.map(|it| Step {
            successor: None,
            ..it.clone()
        });
        changed.cloned().chain(refused).collect()
    }

    /// Returns the short tests, with the first of each mutant before the others, and whether each mutant has one.
    fn search_short_tests(&self) -> (Vec<Vec<PlannedStep>>, Vec<bool>) {
        // Each state has the index of its parent, and the step from that.
        let mut tree =
            IndexMap::<Option<State>, Option<(usize, Arc<Vec<Step>>, usize)>>::from([(None, None)]);
        let mut hits = vec![Vec::<(usize, PlannedStep)>::new(); self.mutants.len()];
        let mut start = 0;
        while start < tree.len().min(SEARCHED_STATE_COUNT) {
            let end = tree.len().min(start + CHUNK_LENGTH);
            let is_due = |hits: &[(usize, _)], index: usize| {
                hits.len() < TESTS_PER_MUTANT
                    && hits.last().is_none_or(|(last, _)| index > 4 * last)
            };
            let expand_state = |index: usize| {
                let state = tree.get_index(index).and_then(|(it, _)| it.as_ref());
                let steps = self.list_steps(state);
                let find_hit = |mutant_index: usize| {
                    let step = self
                        .list_differences(mutant_index, state?, &steps)
                        .into_iter()
                        .next()?;
                    Some((mutant_index, self.plan_step(state, &steps, &step)))
                };
                let found = Vec::from_iter(
                    hits.iter()
                        .positions(|it| is_due(it, index))
                        .filter_map(find_hit),
                );
                (Arc::new(steps), found)
            };
            let expansions: Vec<_> = (start..end).into_par_iter().map(expand_state).collect();
            for (index, (steps, found)) in (start..).zip(expansions) {
                for (mutant_index, step) in found {
                    if is_due(&hits[mutant_index], index) {
                        hits[mutant_index].push((index, step));
                    }
                }
                for (step_index, step) in steps
                    .iter()
                    .enumerate()
                    .filter(|(_, it)| it.successor.is_some())
                {
                    if tree.len() < SEARCHED_STATE_COUNT {
                        tree.entry(step.successor.clone()).or_insert(Some((
                            index,
                            steps.clone(),
                            step_index,
                        )));
                    }
                }
            }
            start = end;
        }
        let create_prefix = |(mut index, last): (usize, PlannedStep)| {
            let mut trace = vec![last];
            while let Some((parent, steps, step_index)) = &tree[index] {
                let state = tree.get_index(*parent).and_then(|(it, _)| it.as_ref());
                trace.push(self.plan_step(state, steps, &steps[*step_index]));
                index = *parent;
            }
            trace.reverse();
            trace
        };
        let are_distinguished = hits.iter().map(|it| !it.is_empty()).collect();
        let ranked = hits.into_iter().flat_map(|it| it.into_iter().enumerate());
        let tests = ranked
            .sorted_by_key(|(rank, (index, _))| (*rank, *index))
            .map(|(_, it)| it);
        let tests =
            tests.unique_by(|(index, last)| (*index, serde_json::to_string(&last.step).ok()));
        (tests.map(create_prefix).collect(), are_distinguished)
    }

    /// Appends at most `step_count` random steps. Also returns the mutants that they tell from the model. It prefers those in `missed`.
    fn extend_trace(
        &self,
        mut trace: Vec<PlannedStep>,
        step_count: usize,
        mut missed: Vec<usize>,
        random: &mut StdRng,
    ) -> (Vec<PlannedStep>, BTreeSet<usize>) {
        let mut hits = BTreeSet::new();
        for _ in 0..step_count {
            let state = trace.last().map(|it| &it.state);
            let steps = self.list_steps(state);
            let sample_count = SAMPLED_MUTANT_COUNT * usize::from(random.random_bool(0.5));
            let sampled = (0..self.mutants.len()).choose_multiple(random, sample_count);
            let find_hit = |index: usize| {
                Some((
                    index,
                    self.list_differences(index, state?, &steps)
                        .choose(random)?
                        .clone(),
                ))
            };
            let step = match missed.iter().copied().chain(sampled).find_map(find_hit) {
                Some((index, step)) => {
                    missed.retain(|&it| it != index);
                    hits.insert(index);
                    step
                }
                None => {
                    // A rule with many instances is no likelier than one with few.
                    let enabled = steps.iter().filter(|it| it.successor.is_some());
                    let rule = enabled.clone().map(|it| it.rule).dedup().choose(random);
                    let Some(step) = enabled.filter(|it| Some(it.rule) == rule).choose(random)
                    else {
                        break;
                    };
                    step.clone()
                }
            };
            trace.push(self.plan_step(state, &steps, &step));
        }
        (trace, hits)
    }
}
