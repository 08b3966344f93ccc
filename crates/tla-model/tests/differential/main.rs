//! Compares lowered models with the reference interpreter, state by state.

mod aggregates;
mod assignments;
mod bags;
mod bounds;
mod channels;
mod generator;
mod keyed;
mod learning;
mod narrow_keys;
mod nesting;
mod orbits;
mod productions;
mod regressions;
mod reuse;
mod shared_trees;
mod splitting;
mod symmetry;
mod tables;

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};
use std::path::PathBuf;
use std::sync::Arc;

use fleetcheck_model::{Expander, Expansion, Fairness, Instance, Model, Outcome, PropertyKind};
use fleetcheck_tla::{
    Builtin, Diagnostic, Expr, ExprKind, Interpreter, Named, Specification, State, Value,
    load_files,
};
use fleetcheck_tla_model::{LoweredSpecification, LoweringOptions, lower_specification};
use itertools::Itertools;

/// The states that are compared per specification.
const STATE_COUNT: usize = 150;
/// The same where every state should be compared.
const MAX_STATE_COUNT: usize = 2_000;

fn load_specification(module: &str, config: &str) -> Specification {
    load_with_libraries(module, config, &[])
}

fn load_with_libraries(module: &str, config: &str, libraries: &[PathBuf]) -> Specification {
    let directory = tempfile::tempdir().unwrap();
    let paths = ["Random.tla", "Random.cfg"].map(|name| directory.path().join(name));
    std::fs::write(&paths[0], module).unwrap();
    std::fs::write(&paths[1], config).unwrap();
    load_files(&paths[0], &paths[1], libraries).unwrap_or_else(|error| panic!("{error}"))
}

struct Reference<'a> {
    specification: &'a Specification,
    interpreter: Interpreter<'a>,
    last_error: RefCell<String>,
}

impl Reference<'_> {
    fn log_error(&self, error: &Diagnostic) {
        let source = error.span.map(|it| self.specification.get_source_line(it));
        self.last_error.replace(format!("{error} at {source:?}"));
    }

    /// Returns `None` after an evaluation error.
    fn evaluate_formula(
        &self,
        formula: &Expr,
        state: &[Value],
        next: Option<&[Value]>,
    ) -> Option<bool> {
        let value = self.interpreter.evaluate(formula, &[], Some(state), next);
        Some(value.inspect_err(|error| self.log_error(error)).ok()? == Value::Bool(true))
    }

    fn evaluate_all(
        &self,
        formulas: &[Named<Expr>],
        state: &[Value],
        next: Option<&[Value]>,
    ) -> Option<bool> {
        let mut results = formulas
            .iter()
            .map(|named| self.evaluate_formula(&named.formula, state, next));
        results
            .find(|&result| result != Some(true))
            .unwrap_or(Some(true))
    }

    /// Returns the successors within the constraints and whether there are others, or `None` if a
    /// step fails or violates a property.
    fn expand_state(&self, state: &State) -> Option<(Vec<State>, bool)> {
        let specification = self.specification;
        let mut successors = Vec::new();
        let next = &specification.behavior.as_ref().unwrap().next;
        let result = self
            .interpreter
            .visit_successors(next, state, &mut |_, successor| {
                successors.push(successor);
                Ok(())
            });
        result.inspect_err(|error| self.log_error(error)).ok()?;
        let (mut kept, mut has_pruned) = (Vec::new(), false);
        for successor in successors {
            let mut is_stuttering = true;
            for property in &specification.action_properties {
                // Unlike TLC, the model does not evaluate A in [A]_v if v is unchanged.
                if let ExprKind::Builtin(Builtin::ActionOrStutter, operands) =
                    &property.formula.kind
                {
                    let unchanged = Expr::new(
                        ExprKind::Builtin(Builtin::Unchanged, operands[1..].to_vec()),
                        property.formula.span,
                    );
                    // As in TLC, a subscript that cannot be compared is an error only if A is false.
                    is_stuttering &=
                        self.evaluate_formula(&unchanged, state, Some(&successor)) == Some(true);
                }
            }
            if !is_stuttering {
                self.evaluate_all(&specification.action_properties, state, Some(&successor))?
                    .then_some(())?;
            }
            if self.evaluate_all(&specification.constraints, &successor, None)?
                && self.evaluate_all(&specification.action_constraints, state, Some(&successor))?
            {
                if let Some(view) = &specification.view {
                    self.evaluate_formula(view, &successor, None)?;
                }
                kept.push(successor);
            } else {
                self.evaluate_all(&specification.invariants, &successor, None)?
                    .then_some(())?;
                has_pruned = true;
            }
        }
        Some((kept, has_pruned))
    }

    fn has_fairness_error(&self, state: &State, successors: &[State]) -> bool {
        let conditions = &self.specification.behavior.as_ref().unwrap().fairness;
        (conditions.iter().cartesian_product(successors)).any(|(it, next)| {
            self.evaluate_formula(&it.action, state, Some(next))
                .is_none()
        })
    }

    fn compare_properties(
        &self,
        model: &dyn Model,
        expander: &mut dyn Expander,
        encoded: &[u64],
        state: &State,
    ) {
        let mut are_all_true = true;
        for (index, invariant) in self.specification.invariants.iter().enumerate() {
            let expected = self.evaluate_formula(&invariant.formula, state, None);
            let actual = expander
                .evaluate_property(PropertyKind::Invariant, index, encoded)
                .ok();
            // Conjuncts over a set may run in another order, and then fail in another way.
            assert_eq!(
                actual == Some(true),
                expected == Some(true),
                "{}, last error {}, in {}",
                invariant.name,
                self.last_error.borrow(),
                state.iter().format(" | ")
            );
            are_all_true &= expected == Some(true);
        }
        assert_eq!(expander.check_state(encoded, &mut []), Ok(are_all_true));
        let fairness = &self.specification.behavior.as_ref().unwrap().fairness;
        for (condition, source) in model.get_description().fairness.iter().zip(fairness) {
            let enabled = Expr::new(
                ExprKind::Builtin(Builtin::Enabled, vec![source.action.clone()]),
                source.action.span,
            );
            let actual = match condition.enabled {
                Some(predicate) => expander
                    .evaluate_property(PropertyKind::Predicate, predicate, encoded)
                    .ok(),
                None => self
                    .list_fair_successors(expander, condition, encoded)
                    .map(|it| !it.is_empty()),
            };
            if let (Some(actual), Some(expected)) =
                (actual, self.evaluate_formula(&enabled, state, None))
            {
                assert_eq!(actual, expected, "ENABLED {} in {state:?}", source.name);
            }
        }
    }

    /// Lists the other states to which the rules of `fairness` lead. Returns `None` after a failure,
    /// and if one encoding stands for several states.
    fn list_fair_successors(
        &self,
        expander: &mut dyn Expander,
        fairness: &Fairness,
        encoded: &[u64],
    ) -> Option<Vec<Vec<u64>>> {
        (self.specification.symmetry.is_empty() && self.specification.view.is_none())
            .then_some(())?;
        let mut expansion = Expansion::default();
        expander.expand_states(encoded, None, &mut expansion, &mut []);
        let steps = expansion
            .get_transitions()
            .iter()
            .zip(expansion.get_successors().chunks(encoded.len()));
        let steps = steps
            .filter(|step| fairness.rules.contains(&(step.0.rule as usize)) && step.1 != encoded);
        (expansion.failures.is_empty()).then(|| steps.map(|step| step.1.to_vec()).collect())
    }

    fn compare_labels(
        &self,
        model: &dyn Model,
        expander: &mut dyn Expander,
        encoded: [&[u64]; 2],
        states: [&State; 2],
    ) {
        let (conditions, mut labels) = (&model.get_description().fairness, [0]);
        // The liveness graph has no edge for a stuttering step, so such a step has no labels.
        if conditions.is_empty()
            || states[0] == states[1]
            || expander
                .label_step(encoded[0], encoded[1], &mut labels)
                .is_err()
        {
            return;
        }
        for (condition, source) in conditions
            .iter()
            .zip(&self.specification.behavior.as_ref().unwrap().fairness)
        {
            let actual = match condition.taken {
                Some(predicate) => labels[0] >> predicate & 1 != 0,
                None => match self.list_fair_successors(expander, condition, encoded[0]) {
                    Some(successors) => successors.iter().any(|it| it == encoded[1]),
                    None => continue,
                },
            };
            let expected = self.evaluate_formula(&source.action, states[0], Some(states[1]));
            // An action that the model runs is not tested on the steps of other actions.
            if expected.is_some() || condition.taken.is_some() {
                assert_eq!(Some(actual), expected, "{} on {states:?}", source.name);
            }
        }
    }

    /// Compares up to `state_count` states that a random search of `model` reaches, and returns whether
    /// those are all. Fails with a state that overflows.
    fn compare_model(
        &self,
        lowered: &LoweredSpecification,
        model: Arc<dyn Model>,
        state_count: usize,
    ) -> Result<bool, Vec<u64>> {
        let description = model.get_description();
        let mut pending = Vec::new();
        for index in 0..description.start_states.len() {
            let mut state = vec![0; description.word_count];
            if model.run_start_state(index, &mut state, &mut []) == Outcome::Fired {
                pending.push(state);
            }
        }
        let mut known: HashSet<Vec<u64>> = pending.iter().cloned().collect();
        let (mut expander, mut expansion) = (model.clone().create_expander(), Expansion::default());
        let mut random = fastrand::Rng::with_seed(0);
        for _ in 0..state_count {
            if pending.is_empty() {
                break;
            }
            let encoded =
                pending.swap_remove(random.usize(pending.len().saturating_sub(20)..pending.len()));
            let state = lowered.decode_state(&encoded);
            let key_length = description.key_word_count.unwrap_or(encoded.len());
            self.compare_encoding(lowered, &encoded[..key_length], &state);
            self.compare_properties(&*model, &mut *expander, &encoded, &state);
            expander.expand_states(&encoded, None, &mut expansion, &mut []);
            if expansion
                .failures
                .iter()
                .any(|failure| lowered.is_overflow(failure.1))
            {
                return Err(encoded);
            }
            // The model may evaluate a fair action as a part of a step.
            let expected = self.expand_state(&state).filter(|(successors, _)| {
                expansion.failures.is_empty() || !self.has_fairness_error(&state, successors)
            });
            assert_eq!(
                expansion.failures.is_empty(),
                expected.is_some(),
                "{:?}, last error {}, in {}",
                expansion.failures,
                self.last_error.borrow(),
                state.iter().format(" | ")
            );
            let actual: BTreeSet<_> = expansion
                .get_successors()
                .chunks(description.word_count)
                .map(<[u64]>::to_vec)
                .collect();
            if let Some((successors, has_pruned)) = expected {
                let encode = |successor: &State| lowered.encode_state(successor).unwrap();
                let normalized = actual
                    .iter()
                    .map(|successor| encode(&lowered.decode_state(successor)));
                assert_eq!(
                    BTreeSet::from_iter(normalized),
                    successors.iter().map(encode).collect(),
                    "the successors of {state:?}"
                );
                assert_eq!(!expansion.pruned.is_empty(), has_pruned, "{state:?}");
                for successor in &successors {
                    let decoded = lowered.decode_state(&encode(successor));
                    assert!(decoded == *successor || !self.specification.symmetry.is_empty());
                    self.compare_labels(
                        &*model,
                        &mut *expander,
                        [&encoded, &encode(successor)],
                        [&state, &decoded],
                    );
                }
            }
            pending.extend(
                actual
                    .into_iter()
                    .filter(|successor| known.insert(successor.clone())),
            );
        }
        Ok(pending.is_empty())
    }

    /// A state and its images under the symmetry have one key.
    fn compare_encoding(&self, lowered: &LoweredSpecification, key: &[u64], state: &State) {
        assert!(lowered.encode_state(state).unwrap().starts_with(key));
        // Under a view, the key also holds the value of the invariants that read hidden variables, which may be asymmetric.
        let specification = self.specification;
        let hidden_invariants = specification.list_hidden_invariants();
        let evaluate_invariants = |state: &State| {
            let invariants = hidden_invariants
                .iter()
                .map(|&index| &specification.invariants[index]);
            Vec::from_iter(invariants.map(|it| self.evaluate_formula(&it.formula, state, None)))
        };
        let invariant_values = evaluate_invariants(state);
        for permutation in &specification.symmetry {
            let image = symmetry::permute_state(permutation, state);
            if evaluate_invariants(&image) == invariant_values {
                assert!(lowered.encode_state(&image).unwrap().starts_with(key));
            }
        }
    }
}

/// How often a comparison met each path of lowering.
#[derive(Debug, Default)]
struct Coverage {
    widening_count: usize,
    refused_count: usize,
    learned_count: usize,
    /// The specifications that were compared in every state.
    exhaustive_count: usize,
    scenario: Arc<learning::Scenario>,
}

fn compare_specification(specification: &Specification, seed: u64, coverage: &mut Coverage) {
    compare_states(specification, seed, STATE_COUNT, coverage);
}

fn compare_states(
    specification: &Specification,
    seed: u64,
    state_count: usize,
    coverage: &mut Coverage,
) {
    let reference = Reference {
        specification,
        interpreter: Interpreter::new(specification),
        last_error: RefCell::default(),
    };
    let mut options = LoweringOptions {
        checks_liveness: true,
        uses_symmetry: true,
        // A small sample leaves most values to the overflow area.
        sampling_steps: Some([200, 5_000, 300_000][seed as usize % 3]),
        miss_window: [None, Some(4)][seed as usize % 2],
        warmup_row_count: if seed % 7 == 6 { 24 } else { 0 },
        ..LoweringOptions::default()
    };
    loop {
        let lowered = match lower_specification(specification, &options, &|_| Instance::default()) {
            // A value of the wrong type can escape the bound of its variable.
            Err(error)
                if ["outgrow", "a state of more than", "is nested deeper than"]
                    .iter()
                    .any(|it| error.to_string().contains(it))
                    && generator::get_error_percentage(seed) > 0 =>
            {
                coverage.refused_count += 1;
                return;
            }
            result => result.unwrap(),
        };
        if let Some(is_equal) =
            learning::compare_learned_model(&lowered.get_model(), seed, &coverage.scenario)
        {
            assert!(is_equal, "the learned rules differ from the evaluator");
            coverage.learned_count += 1;
        }
        assert!(
            tables::compare_tables(&lowered.get_model(), state_count),
            "the tables differ from the evaluator"
        );
        match reference.compare_model(&lowered, lowered.get_model(), state_count) {
            Ok(is_exhaustive) => return coverage.exhaustive_count += usize::from(is_exhaustive),
            Err(state) => options.layout_hint = lowered.widen_layout(&state),
        }
        coverage.widening_count += 1;
    }
}

fn compare_random_specifications(seeds: std::ops::Range<u64>) {
    let mut coverage = Coverage::default();
    let max_refused_count = (seeds.end - seeds.start) as usize / 500;
    let failing_seeds = seeds.filter(|&seed| {
        let (module, config) = generator::generate_specification(seed);
        let specification = load_specification(&module, &config);
        let compare = std::panic::AssertUnwindSafe(|| {
            compare_specification(&specification, seed, &mut coverage)
        });
        let is_failing = std::panic::catch_unwind(compare).is_err();
        if is_failing {
            println!("seed {seed}:\n{module}\n{config}");
        }
        is_failing
    });
    assert_eq!(failing_seeds.collect_vec(), [0; 0]);
    let dropped_count = tables::DROPPED_COUNT.take();
    println!("{coverage:?}, {dropped_count} dropped successors");
    assert!(dropped_count > 1000, "{dropped_count}");
    assert!(coverage.refused_count <= max_refused_count, "{coverage:?}");
    assert!(
        coverage.widening_count > 0 && coverage.learned_count > 0,
        "{coverage:?}"
    );
}

#[test]
fn rare_forms_agree_with_the_interpreter() {
    let specification = load_specification(
        include_str!("RareForms.tla"),
        "INIT Init NEXT Next INVARIANT Invariant",
    );
    for seed in 0..6 {
        compare_specification(&specification, seed, &mut Coverage::default());
    }
}

#[test]
fn filters_agree_with_the_interpreter() {
    let specification = load_specification(
        include_str!("Filters.tla"),
        "INIT Init NEXT Next CONSTANTS a = a b = b INVARIANT HasNoZero",
    );
    let mut coverage = Coverage::default();
    for seed in 0..6 {
        compare_specification(&specification, seed, &mut coverage);
    }
    assert!(coverage.learned_count > 0, "{coverage:?}");
}

#[test]
fn cells_agree_with_the_interpreter() {
    let specification = load_specification(
        include_str!("Cells.tla"),
        "SPECIFICATION Spec CONSTANTS a = a b = b CONSTRAINT Bound
        INVARIANTS TypeOK HasSmallValue PROPERTY Drains",
    );
    let [closed, open] = [false, true].map(|skips_overflow_search| {
        let options = LoweringOptions {
            sampling_steps: Some(300_000),
            skips_overflow_search,
            ..LoweringOptions::default()
        };
        lower_specification(&specification, &options, &|_| Instance::default()).unwrap()
    });
    let model = closed.get_model();
    let names = model
        .get_description()
        .fields
        .iter()
        .map(|it| &it.name)
        .collect_vec();
    for prefix in ["messages[", "queue["] {
        assert!(names.iter().any(|it| it.starts_with(prefix)), "{names:?}");
    }
    let (mut expander, mut expansion) = (model.clone().create_expander(), Expansion::default());
    let (mut encoded, mut random) = (
        vec![0; model.get_description().word_count],
        fastrand::Rng::with_seed(0),
    );
    model.run_start_state(0, &mut encoded, &mut []);
    for _ in 0..STATE_COUNT {
        let state = closed.decode_state(&encoded);
        let [actual, expected] = [&closed, &open].map(|lowered| {
            let mut expander = lowered.get_model().create_expander();
            let term = expander
                .compute_checksum(&lowered.encode_state(&state)?)
                .unwrap();
            Some(fleetcheck_model::multiply_checksums(
                term,
                lowered.get_digest_factor(),
            ))
        });
        assert_eq!(actual, expected, "the digest of {state:?}");
        expander.expand_states(&encoded, None, &mut expansion, &mut []);
        encoded = random
            .choice(expansion.get_successors().chunks(encoded.len()))
            .unwrap()
            .to_vec();
    }
    for seed in [2, 5] {
        let mut coverage = Coverage::default();
        compare_specification(&specification, seed, &mut coverage);
        assert!(coverage.learned_count > 0, "{coverage:?}");
    }
}

#[test]
fn random_specifications_agree_with_the_interpreter() {
    compare_random_specifications(0..90);
}

#[test]
#[ignore = "takes half a minute"]
fn many_random_specifications_agree_with_the_interpreter() {
    compare_random_specifications(90..1500);
}
