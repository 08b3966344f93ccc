//! From a typed model to native code and its reductions.

use std::sync::Arc;

use fleetcheck_engine::Reduction;
use fleetcheck_model::{Model, Symmetry};
use fleetcheck_murphi::{LowerOptions, TypedModel, lower_model};

use crate::settings::Settings;
use crate::{JobError, PartialOrderReduction, RunOptions, get_default_thread_count};

pub struct Compiled {
    pub model: Arc<dyn Model>,
    pub reduction: Reduction,
    pub symmetry: Option<Arc<dyn Symmetry>>,
    /// Why `symmetry` is `None`.
    pub symmetry_off_reason: Option<String>,
}

pub fn compile_model(
    model: &TypedModel,
    settings: &Settings,
    options: &RunOptions,
) -> Result<Compiled, JobError> {
    let program = lower_model(
        model,
        &LowerOptions {
            witness: settings.witness,
        },
    )?;
    let thread_count = options
        .thread_count
        .unwrap_or_else(get_default_thread_count);
    let compiled = fleetcheck_codegen::compile_program(program, thread_count)
        .map_err(|error| JobError::Internal(error.to_string()))?;
    let reduction = match options.por {
        PartialOrderReduction::None => Reduction::None,
        PartialOrderReduction::EdgeLean => Reduction::EdgeLean,
        PartialOrderReduction::Stubborn => {
            return Err(JobError::Invalid(
                "this build does not support --por stubborn".to_owned(),
            ));
        }
    };
    Ok(Compiled {
        model: Arc::new(compiled),
        reduction,
        symmetry: None,
        symmetry_off_reason: Some("this build does not support it".to_owned()),
    })
}
