//! The Murphi language: parser, type checker, diagnostics and lowering to the IR.

mod check;
mod error;
pub mod interpreter;
pub mod limits;
mod lower;
mod outline;
pub mod replay;
pub mod schedule;
pub mod symmetry;
mod syntax;
pub mod typed;

pub use error::ModelError;
pub use lower::LowerOptions;
pub use outline::outline_model;
pub use typed::TypedModel;

/// Stack size for recursion over a tree of depth [`limits::MAX_NESTING_DEPTH`], in any build
/// profile. Pages are committed only when they are used.
const STACK_BYTES: usize = 256 << 20;

/// Parses and type-checks a model. `constants` holds `(name, value)` overrides of top-level
/// `const` declarations. `text` may hold any bytes in comments.
pub fn parse_model(
    file_name: &str,
    text: impl AsRef<[u8]>,
    constants: &[(String, String)],
) -> Result<TypedModel, ModelError> {
    let source = syntax::decode_source(text.as_ref())
        .map_err(|diagnostic| diagnostic.render(file_name, ""))?;
    let model = stacker::grow(STACK_BYTES, || {
        check::check_model(&syntax::parse_items(&source)?, constants)
    })
    .map_err(|diagnostic| diagnostic.render(file_name, &source))?;
    Ok(TypedModel {
        file_name: file_name.to_owned(),
        source,
        ..model
    })
}

/// Lowers a model to the guarded-command IR. It fails only if the model exceeds a size limit.
pub fn lower_model(
    model: &TypedModel,
    options: &LowerOptions,
) -> Result<fleetcheck_model::ir::Program, ModelError> {
    stacker::grow(STACK_BYTES, || lower::lower_program(model, options))
        .map_err(|diagnostic| diagnostic.render(&model.file_name, &model.source))
}
