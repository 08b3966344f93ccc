//! Tests of the parser, the type checker and the lowering.

mod diagnostics;
mod documentation;
mod input;
mod limits;
mod lowering;

use fleetcheck_model::ir::Program;
use fleetcheck_murphi::{LowerOptions, ModelError, lower_model, parse_model};

/// A model that uses every construct of the language.
const DIALECT: &str = include_str!("dialect.m");

fn compile_source(source: impl AsRef<[u8]>) -> Result<Program, ModelError> {
    lower_model(
        &parse_model("model.m", source, &[])?,
        &LowerOptions::default(),
    )
}
