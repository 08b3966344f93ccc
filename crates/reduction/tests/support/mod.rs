use std::sync::Arc;

use fleetcheck_codegen::{CompiledModel, compile_program};
use fleetcheck_murphi::{LowerOptions, TypedModel, lower_model, parse_model};

pub fn compile_model(text: &str) -> (TypedModel, Arc<CompiledModel>) {
    let typed = parse_model("model.m", text, &[]).unwrap();
    let program = lower_model(&typed, &LowerOptions::default()).unwrap();
    (typed, Arc::new(compile_program(program, 1).unwrap()))
}
