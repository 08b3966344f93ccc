//! From a typed model to native code and its reductions.

use std::sync::Arc;

use fleetcheck_codegen::{CompiledModel, compile_program};
use fleetcheck_engine::Reduction;
use fleetcheck_model::Model;
use fleetcheck_murphi::{LowerOptions, TypedModel, lower_model};
use fleetcheck_reduction::{GuardedStubbornSets, ScalarsetGroup, StubbornError};

use crate::settings::Settings;
use crate::symmetry::compile_symmetric_model;
use crate::{JobError, PartialOrderReduction, RunSpec, get_default_thread_count};

pub struct Compiled {
    /// Under symmetry, this is the model with strict iteration over the permuted scalarsets.
    pub model: Arc<CompiledModel>,
    pub reduction: Reduction,
    pub symmetry: Option<Arc<ScalarsetGroup>>,
    /// Why some or all of the model's scalarsets are not permuted.
    pub symmetry_off_reason: Option<String>,
}

pub fn compile_model(
    model: &TypedModel,
    settings: &Settings,
    spec: &RunSpec,
) -> Result<Compiled, JobError> {
    let (options, witness) = (&spec.options, settings.witness);
    let thread_count = (options.thread_count).unwrap_or_else(get_default_thread_count);
    let generate_code = |model: &TypedModel| {
        let program = lower_model(model, &LowerOptions { witness })?;
        let compiled = compile_program(program, thread_count);
        Ok(Arc::new(
            compiled.map_err(|error| JobError::Internal(error.to_string()))?,
        ))
    };
    let disable_symmetry = |reason: &str| {
        let compiled = Compiled::create_unreduced(generate_code(model)?, Some(reason.to_owned()));
        Ok::<_, JobError>(compiled)
    };
    let mut compiled = match (options.symmetry, options.por) {
        _ if spec.adjustments.is_symmetry_undecided => disable_symmetry(
            "a quantifier or loop over a scalarset fails for a value that it may skip",
        )?,
        (Some(false), _) => disable_symmetry("--symmetry off was given")?,
        (None, PartialOrderReduction::Stubborn) => disable_symmetry("--por stubborn was given")?,
        (Some(true), PartialOrderReduction::Stubborn) => {
            return Err(JobError::Invalid(
                "--symmetry on cannot be combined with --por stubborn: \
                 a cycle of orbits could postpone a rule forever"
                    .to_owned(),
            ));
        }
        _ => compile_symmetric_model(model, settings.checks_liveness(), generate_code)?,
    };
    compiled.reduction = match options.por {
        PartialOrderReduction::None => Reduction::None,
        PartialOrderReduction::EdgeLean => Reduction::EdgeLean,
        PartialOrderReduction::Stubborn => {
            let sets = GuardedStubbornSets::new(compiled.model.clone(), settings.checks_liveness());
            Reduction::Stubborn(Arc::new(sets.map_err(|error| match error {
                StubbornError::TooLarge(_) => JobError::Invalid(error.to_string()),
                StubbornError::Compile(_) => JobError::Internal(error.to_string()),
            })?))
        }
    };
    Ok(compiled)
}

impl Compiled {
    pub fn create_unreduced(
        model: Arc<CompiledModel>,
        symmetry_off_reason: Option<String>,
    ) -> Self {
        Self {
            model,
            reduction: Reduction::None,
            symmetry: None,
            symmetry_off_reason,
        }
    }

    /// Returns the state after `start_state` and `rules`, all of which must fire.
    pub fn run_path(&self, start_state: u32, rules: &[u32]) -> Vec<u64> {
        let description = self.model.get_description();
        let mut covers = vec![0; description.covers.len()];
        let mut state = vec![0; description.word_count];
        (self.model).run_start_state(start_state as usize, &mut state, &mut covers);
        for &rule in rules {
            (self.model).fire_rule(rule as usize, &state.clone(), &mut state, &mut covers);
        }
        state
    }
}
