//! The mutants of a run, and how their behaviours differ from its own.

use std::collections::BTreeSet;

use fleetcheck_frontend::{
    Comparison, ComparisonLimit, DoubtName, Mutation, MutationList, Variant,
};
use fleetcheck_model::CancellationToken;
use rayon::prelude::*;

use crate::compilation::language::LoadedModel;
use crate::{JobError, MODEL_STACK_BYTES, RunSpec};

pub struct ComparedMutant<'a> {
    pub spec: RunSpec,
    /// See [`Mutation::rules`].
    pub rules: &'a BTreeSet<usize>,
    pub limit: ComparisonLimit,
}

impl RunSpec {
    pub fn list_mutations(&self, stop: &CancellationToken) -> Result<MutationList, JobError> {
        let spec = self.clone();
        stop.run_until_cancelled(MODEL_STACK_BYTES, move |stop| {
            Ok(LoadedModel::load(&spec, stop)?
                .get_source()
                .list_mutations(stop))
        })
    }

    /// Returns this specification with `mutations`, which belong to `list`.
    pub fn create_mutant(&self, list: &MutationList, mutations: &[&Mutation]) -> Self {
        let mut spec = self.clone();
        // An edit can remove the last use of an input, and an edited translation differs from its algorithm.
        (spec.options.allow).extend([DoubtName::IneffectiveInput, DoubtName::StaleTranslation]);
        // A sampled set names permuted values, but is closed under the symmetry.
        let is_sampled = mutations.iter().any(|it| it.summary.is_some());
        (spec.options.allow).extend(is_sampled.then_some(DoubtName::Symmetry));
        for (index, source) in list.apply_mutations(mutations) {
            match (
                index,
                spec.modules.iter_mut().find(|it| it.name == source.name),
            ) {
                (0, _) => spec.model_text = source.text,
                (2.., Some(module)) => *module = source,
                _ => spec.config = Some(source),
            }
        }
        spec
    }

    /// Compares the steps of each mutant with this model's, in breadth-first order, until `stop` is cancelled.
    pub fn compare_mutants(
        &self,
        mutants: &[ComparedMutant],
        thread_count: usize,
        stop: &CancellationToken,
    ) -> Result<Vec<Comparison>, JobError> {
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .stack_size(MODEL_STACK_BYTES);
        let pool = pool
            .build()
            .map_err(|error| JobError::Internal(error.to_string()))?;
        pool.install(|| {
            let original = LoadedModel::load(self, stop)?;
            let models = mutants
                .par_iter()
                .map(|it| LoadedModel::load(&it.spec, stop));
            let models = models.collect::<Result<Vec<_>, _>>()?;
            let variants = mutants.iter().zip(&models).map(|(mutant, model)| Variant {
                oracle: model.get_oracle(),
                rules: mutant.rules,
                limit: mutant.limit,
            });
            Ok(original
                .get_oracle()
                .compare_variants(&Vec::from_iter(variants)))
        })
    }
}
