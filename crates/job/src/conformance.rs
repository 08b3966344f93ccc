//! Loads a model with its mutants, to generate and run tests of an implementation.

use fleetcheck_frontend::{
    DoubtName, Exchange, GenerationOptions, MutantRole, Mutation, MutationKind, MutationList,
    Outline, TestContext, TestMutant, TestOutcome, TestPlan, TestStep, generate_tests,
};
use fleetcheck_model::CancellationToken;
use itertools::Itertools;
use rayon::prelude::*;

use crate::compilation::language::LoadedModel;
use crate::replay::load_valid_model;
use crate::{JobError, RunSpec};

/// Its methods run on the current pool of `rayon`, whose threads need [`crate::MODEL_STACK_BYTES`].
pub struct TestedModel {
    model: LoadedModel,
    pub mutations: MutationList,
    /// Each has the index of its mutation.
    mutants: Vec<(usize, MutantRole, LoadedModel)>,
    allows_partial_objects: bool,
}

/// Whether `guard` limits something by constants, as `crash_count < CRASH_LIMIT` does.
fn is_upper_bound(guard: &str, outline: &Outline) -> bool {
    let is_constant = |text: &str| {
        let mut words = text
            .split(|it: char| !it.is_alphanumeric() && it != '_')
            .filter(|it| !it.is_empty());
        words.all(|word| {
            word.parse::<u64>().is_ok() || outline.constants.iter().any(|(name, _)| name == word)
        })
    };
    // A term has no comparison, no Boolean operator, and no keyword, which another word would follow.
    let is_term = |text: &str| {
        let is_word = |it: char| it.is_alphanumeric() || it == '_';
        let mut gaps = text.split_whitespace().tuple_windows();
        text.chars()
            .all(|it| is_word(it) || it.is_whitespace() || "[]().,+-*".contains(it))
            && !gaps.any(|(left, right)| left.ends_with(is_word) && right.starts_with(is_word))
    };
    let sides = ["<=", "=<", r"\leq", "<"].map(|it| guard.split_once(it));
    let swapped_sides =
        [">=", r"\geq", ">"].map(|it| guard.split_once(it).map(|(limit, term)| (term, limit)));
    (sides.into_iter().chain(swapped_sides).flatten())
        // A difference, as in `epoch - token <= 0`, compares two values.
        .any(|(term, limit)| {
            !term.contains('-')
                && is_term(term)
                && !limit.ends_with('-')
                && is_term(limit)
                && is_constant(limit)
        })
}

impl TestedModel {
    /// With `tries_bounds`, the implementation must also have the guards that look like bounds of the model.
    pub fn load(
        spec: &RunSpec,
        tries_bounds: bool,
        stop: &CancellationToken,
    ) -> Result<Self, JobError> {
        let model = load_valid_model(spec, stop)?;
        let (mutations, outline) = (model.get_source().list_mutations(stop), model.get_outline());
        let load_mutant = |(index, mutation): (usize, &Mutation)| {
            let role = match mutation.kind {
                MutationKind::Guard
                    if !tries_bounds
                        && is_upper_bound(mutations.get_original_text(mutation), outline) =>
                {
                    MutantRole::Bound
                }
                MutationKind::Guard => MutantRole::Guard,
                MutationKind::Effect => MutantRole::Effect,
                _ => return None,
            };
            let mutant = LoadedModel::load(&spec.create_mutant(&mutations, &[mutation]), stop);
            Some((index, role, mutant.ok()?))
        };
        let mutants = mutations
            .mutations
            .par_iter()
            .enumerate()
            .filter_map(load_mutant)
            .collect();
        let allows_partial_objects = spec.options.allow.contains(&DoubtName::PartialObject);
        Ok(Self {
            model,
            mutations,
            mutants,
            allows_partial_objects,
        })
    }

    pub fn get_outline(&self) -> &Outline {
        self.model.get_outline()
    }

    /// In the order of [`TestPlan::are_distinguished`].
    pub fn iter_mutations(&self) -> impl Iterator<Item = (&Mutation, MutantRole)> {
        (self.mutants.iter()).map(|(index, role, _)| (&self.mutations.mutations[*index], *role))
    }

    fn list_mutants(&self) -> Vec<TestMutant<'_>> {
        let mutants = self.iter_mutations().zip(&self.mutants);
        let mutants = mutants.map(|((mutation, role), (.., model))| TestMutant {
            oracle: model.get_oracle(),
            rules: &mutation.rules,
            role,
        });
        mutants.collect()
    }

    pub fn generate_tests(&self, options: &GenerationOptions) -> TestPlan {
        generate_tests(
            self.model.get_oracle(),
            self.get_outline(),
            &self.list_mutants(),
            options,
        )
    }

    /// See [`TestContext::is_schedule`].
    pub fn run_test(
        &self,
        steps: &[TestStep],
        is_schedule: bool,
        exchange: Exchange,
    ) -> Result<TestOutcome, String> {
        let context = TestContext {
            mutants: &self.list_mutants(),
            is_schedule,
            allows_partial_objects: self.allows_partial_objects,
        };
        self.model.get_oracle().run_test(steps, &context, exchange)
    }
}
