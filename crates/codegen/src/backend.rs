//! Runs Cranelift: from an emitter to machine code, and from machine code to executable memory.

use std::cell::RefCell;
use std::fmt::Display;

use cranelift_codegen::isa::{OwnedTargetIsa, TargetIsa};
use cranelift_codegen::settings::{self, Configurable};
use cranelift_codegen::{Context, control::ControlPlane};
use cranelift_frontend::{FunctionBuilder, FunctionBuilderContext};
use cranelift_jit::JITModule;
use cranelift_module::Module;
use fleetcheck_model::CompileError;
use fleetcheck_model::ir::RECURSION_STACK_BYTES;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::emit::Emitter;
use crate::runtime::Runtime;

/// Two frames of this size and `MAX_RECURSION_BYTES` fit `EVALUATION_STACK_BYTES`.
const MAX_FRAME_BYTES: u32 = 3 << 20;

fn convert_error(error: impl Display) -> CompileError {
    CompileError(error.to_string())
}

/// Creates threads whose stacks are deep enough for recursion over the IR.
pub fn create_thread_pool(thread_count: usize) -> Result<ThreadPool, CompileError> {
    ThreadPoolBuilder::new()
        .num_threads(thread_count.max(1))
        .thread_name(|_| "codegen".into())
        .stack_size(RECURSION_STACK_BYTES)
        .build()
        .map_err(convert_error)
}

/// Returns machine code without relocations: the emitter calls only through addresses.
pub fn compile_routine(
    isa: &dyn TargetIsa,
    runtime: &Runtime,
    emit: impl FnOnce(&mut Emitter),
) -> Result<Vec<u8>, CompileError> {
    thread_local! {
        static CONTEXTS: RefCell<(Context, FunctionBuilderContext)> = RefCell::new((Context::new(), FunctionBuilderContext::new()));
    }
    CONTEXTS.with_borrow_mut(|(context, builder_context)| {
        context.clear();
        context.func.signature.call_conv = isa.default_call_conv();
        let builder = FunctionBuilder::new(&mut context.func, builder_context);
        let mut emitter = Emitter::new(builder, runtime);
        emit(&mut emitter);
        emitter.finish_routine(isa.frontend_config());
        generate_code(isa, context)
    })
}

fn generate_code(isa: &dyn TargetIsa, context: &mut Context) -> Result<Vec<u8>, CompileError> {
    let frame_bytes = context.func.fixed_stack_size();
    if frame_bytes > MAX_FRAME_BYTES {
        return Err(CompileError(format!(
            "the local variables of one rule or function take {frame_bytes} bytes; the limit is {MAX_FRAME_BYTES}"
        )));
    }
    let code = context
        .compile(isa, &mut ControlPlane::default())
        .map_err(|error| CompileError(format!("{error:?}")))?;
    assert!(
        code.buffer.relocs().is_empty(),
        "generated code has relocations"
    );
    Ok(code.code_buffer().to_vec())
}

/// Selects the features of the CPU that the process runs on.
pub fn create_host_isa() -> Result<OwnedTargetIsa, CompileError> {
    let mut flags = settings::builder();
    for (name, value) in [
        ("opt_level", "speed"),
        ("enable_verifier", "true"),
        ("unwind_info", "false"),
        ("enable_probestack", "true"),
        ("probestack_strategy", "inline"),
    ] {
        flags.set(name, value).map_err(convert_error)?;
    }
    cranelift_native::builder()
        .map_err(convert_error)?
        .finish(settings::Flags::new(flags))
        .map_err(convert_error)
}

/// Returns the address of each of `codes` in `module`.
pub fn load_codes(
    module: &mut JITModule,
    codes: Vec<Result<Vec<u8>, CompileError>>,
) -> Result<Vec<*const u8>, CompileError> {
    let signature = module.make_signature();
    let mut ids = Vec::new();
    for code in codes {
        let id = module
            .declare_anonymous_function(&signature)
            .map_err(convert_error)?;
        module
            .define_function_bytes(id, 32, &code?, &[])
            .map_err(convert_error)?;
        ids.push(id);
    }
    module.finalize_definitions().map_err(convert_error)?;
    Ok(ids
        .into_iter()
        .map(|id| module.get_finalized_function(id))
        .collect())
}
