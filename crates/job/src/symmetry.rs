//! Selects the scalarsets to permute, and maps failures back to the model as written.

use std::collections::HashMap;
use std::sync::Arc;

use fleetcheck_codegen::CompiledModel;
use fleetcheck_engine::{Counterexample, ViolationKind};
use fleetcheck_model::{Model, Outcome, PropertyKind};
use fleetcheck_murphi::TypedModel;
use fleetcheck_murphi::symmetry::{
    analyze_symmetry, describe_scalarsets, format_scalarset, make_iteration_strict,
};
use fleetcheck_reduction::{Permutation, ScalarsetGroup};
use itertools::Itertools;

use crate::compile::Compiled;
use crate::{Job, JobError, Violation};

/// The permutations drawn to expose a failure. One behind `d` nested quantifiers over `n` values
/// needs about `n^d` draws.
const DRAW_COUNT: usize = 4096;

/// Compiles `model` with the symmetry of all scalarsets for which that is sound.
pub(crate) fn compile_symmetric_model(
    model: &TypedModel,
    check_liveness: bool,
    generate_code: impl Fn(&TypedModel) -> Result<Arc<CompiledModel>, JobError>,
) -> Result<Compiled, JobError> {
    let mut analysis = analyze_symmetry(model, check_liveness);
    let (compiled, symmetry) = loop {
        if analysis.symmetric.is_empty() {
            break (generate_code(model)?, None);
        }
        // The strict model is larger, so it can exceed a limit that `model` does not.
        // Any other error may be local to this node, and must not give it another group.
        let compiled = match generate_code(&make_iteration_strict(model, &analysis)) {
            Err(JobError::Invalid(_)) => {
                analysis.reject_scalarsets(|_| true, "the model is too large");
                continue;
            }
            result => result?,
        };
        let Some(start_states) = list_start_states(&compiled) else {
            analysis.reject_scalarsets(|_| true, "a start state may fail");
            continue;
        };
        let layout = describe_scalarsets(model, &analysis.symmetric);
        let group = ScalarsetGroup::new(layout, compiled.get_description());
        let states = start_states.into_keys().collect();
        let is_asymmetric = |scalarset| !group.is_closed(scalarset, &states);
        if !analysis.reject_scalarsets(is_asymmetric, "the start states single out some values") {
            break (compiled, Some(Arc::new(group)));
        }
    };
    let mut reasons = (analysis.asymmetric.iter())
        .map(|(&scalarset, reason)| format!("{}: {reason}", format_scalarset(model, scalarset)));
    let reason = Some(reasons.join("; ")).filter(|text| !text.is_empty());
    Ok(Compiled {
        symmetry,
        ..Compiled::create_unreduced(compiled, reason)
    })
}

/// Maps each start state to the least instance that produces it. `None` if an instance fails.
fn list_start_states(model: &CompiledModel) -> Option<HashMap<Vec<u64>, u32>> {
    let description = model.get_description();
    let mut covers = vec![0; description.covers.len()];
    let mut states = HashMap::new();
    for index in (0..description.start_states.len()).rev() {
        let mut state = vec![0; description.word_count];
        match model.run_start_state(index, &mut state, &mut covers) {
            Outcome::Fired => _ = states.insert(state, index as u32),
            Outcome::Failed(_) => return None,
            Outcome::Disabled | Outcome::Pruned => {}
        }
    }
    Some(states)
}

impl Job {
    /// Confirms `counterexample` or, if it ends in a failure that only strict iteration meets, an
    /// image of it in which the model as written fails too. Returns `None` if it finds no image.
    pub(crate) fn confirm_in_any_order(
        &self,
        counterexample: &Counterexample,
    ) -> Result<Option<Violation>, JobError> {
        let result = self.confirm_counterexample(counterexample);
        let group = match (&result, &self.compiled.symmetry) {
            (Err(JobError::Internal(_)), Some(group)) => group,
            // Strict iteration can also reach an evaluation limit that the model does not.
            (Err(JobError::Invalid(_)), Some(_)) => return Ok(None),
            _ => return result.map(Some),
        };
        let start_states = list_start_states(&self.compiled.model);
        // A `terminal` condition that fails does not hold, which makes its state a deadlock.
        let may_be_failure = counterexample.kind == ViolationKind::Deadlock
            || self.find_failure(counterexample).is_some();
        let Some(start_states) = start_states.filter(|_| may_be_failure) else {
            return result.map(Some);
        };
        let start_state = self.compiled.run_path(counterexample.start_state, &[]);
        let permute_path = |permutation: Permutation| Counterexample {
            kind: counterexample.kind,
            start_state: start_states[&group.permute_state(&permutation, &start_state)],
            rules: (counterexample.rules.iter())
                .map(|&rule| group.permute_rule(&permutation, rule as usize) as u32)
                .collect(),
        };
        let mut images = group.sample_permutations(DRAW_COUNT).map(permute_path);
        Ok(images.find_map(|image| {
            self.list_candidate_kinds(&image)
                .into_iter()
                .find_map(|kind| {
                    let candidate = Counterexample {
                        kind,
                        ..image.clone()
                    };
                    self.confirm_counterexample(&candidate).ok()
                })
        }))
    }

    /// A permutation also renames invariant instances, so any violated one may end `image`.
    fn list_candidate_kinds(&self, image: &Counterexample) -> Vec<ViolationKind> {
        if !matches!(image.kind, ViolationKind::Invariant(_)) {
            return vec![image.kind];
        }
        let model = &self.compiled.model;
        let state = self.compiled.run_path(image.start_state, &image.rules);
        (0..model.get_description().invariants.len())
            .filter(|&index| {
                model.evaluate_property(PropertyKind::Invariant, index, &state) != Ok(true)
            })
            .map(|index| ViolationKind::Invariant(index as u32))
            .collect()
    }
}
