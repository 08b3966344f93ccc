//! A run that is parsed and compiled.

use std::collections::BTreeMap;

use fleetcheck_engine::{Problem, Tally};
use fleetcheck_murphi::TypedModel;
use itertools::Itertools;
use sha2::{Digest, Sha256};

use crate::compile::{Compiled, compile_model};
use crate::settings::Settings;
use crate::{Binding, JobError, RunResult, RunSpec, check_format_version};

/// A run that is ready for the engine.
pub struct Job {
    pub(crate) spec: RunSpec,
    pub(crate) typed_model: TypedModel,
    pub(crate) settings: Settings,
    pub(crate) compiled: Compiled,
}

/// Parses and compiles the model of `spec`, and resolves its options.
pub fn prepare(spec: &RunSpec) -> Result<Job, JobError> {
    let (typed_model, settings) = parse_spec(spec)?;
    let compiled = compile_model(&typed_model, &settings, spec)?;
    Ok(Job {
        spec: spec.clone(),
        typed_model,
        settings,
        compiled,
    })
}

/// Type-checks the model and the options of `spec` without compiling. Returns the number of
/// fields of a state.
pub fn validate_spec(spec: &RunSpec) -> Result<usize, JobError> {
    Ok(parse_spec(spec)?.0.list_state_scalars().len())
}

fn parse_spec(spec: &RunSpec) -> Result<(TypedModel, Settings), JobError> {
    check_format_version("run specification", spec.format_version)?;
    let model = parse_model(&spec.file_name, &spec.model_text, &spec.constants)?;
    if model.start_states.is_empty() {
        let message = format!(
            "{}: the model has no start state; declare one with `startstate begin ... end`",
            spec.file_name
        );
        return Err(JobError::Invalid(message));
    }
    let settings = Settings::resolve(&model, &spec.options)?;
    Ok((model, settings))
}

pub(crate) fn parse_model(
    file_name: &str,
    text: &str,
    constants: &BTreeMap<String, String>,
) -> Result<TypedModel, JobError> {
    let overrides = constants.clone().into_iter().collect_vec();
    Ok(fleetcheck_murphi::parse_model(file_name, text, &overrides)?)
}

impl Job {
    pub fn get_problem(&self) -> Problem {
        let options = &self.spec.options;
        Problem {
            model: self.compiled.model.clone(),
            reduction: self.compiled.reduction.clone(),
            symmetry: self.compiled.symmetry.clone().map(|group| group as _),
            deadlock: self.settings.deadlock,
            check_liveness: self.settings.checks_liveness(),
            max_depth: options.max_depth,
            full_width: options.full_width,
            tuning: options.tuning.clone(),
        }
    }

    /// Creates the result of a run that ended after the ledger entries in `levels`.
    pub fn create_incomplete(&self, levels: &[Tally], reason: impl Into<String>) -> RunResult {
        let mut result = RunResult::create_incomplete(&self.spec, levels, reason);
        let model = &self.typed_model;
        let constants = model.constants.iter().map(|constant| Binding {
            name: constant.name.clone(),
            value: model.types.format_value(constant.type_id, constant.value),
        });
        result.bounds.constants = constants.collect();
        let assumptions = model.assumptions.iter();
        result.bounds.assumptions = assumptions
            .map(|property| property.header.name.clone())
            .collect();
        result.bounds.safety_only = self.settings.is_safety_only();
        result.reductions.symmetry = self.compiled.symmetry.is_some();
        result.reductions.symmetry_off_reason = self.compiled.symmetry_off_reason.clone();
        result.deadlock = self.settings.deadlock;
        result.declaration_hashes = hash_declarations(model);
        result
    }
}

fn hash_declarations(model: &TypedModel) -> BTreeMap<String, String> {
    let declarations = fleetcheck_murphi::outline_model(model).into_iter();
    declarations
        .map(|(label, text)| (label, hex::encode(&Sha256::digest(text)[..8])))
        .collect()
}
