//! The Murphi language: parser, type checker, diagnostics and lowering to the IR.

mod check;
mod error;
mod export;
mod frontend;
pub mod interpreter;
pub mod limits;
mod lower;
mod outline;
pub mod symmetry;
mod syntax;
pub mod typed;

use fleetcheck_model::ir::{Program, RECURSION_STACK_BYTES};

pub use error::ModelError;
pub use export::{ExportError, export_model};
pub use frontend::{MurphiModel, load_model};
pub use lower::LowerOptions;
pub use outline::outline_model;
pub use typed::TypedModel;

/// Parses and type-checks a model. `constants` holds `(name, value)` overrides of top-level
/// `const` declarations. `text` may hold any bytes in comments.
pub fn parse_model(
    file_name: &str,
    text: impl AsRef<[u8]>,
    constants: &[(String, String)],
) -> Result<TypedModel, ModelError> {
    let source = syntax::decode_source(text.as_ref())
        .map_err(|diagnostic| diagnostic.render(file_name, ""))?;
    let model = stacker::grow(RECURSION_STACK_BYTES, || {
        check::check_model(&syntax::parse_items(&source)?, constants)
    })
    .map_err(|diagnostics| error::render_diagnostics(&diagnostics, file_name, &source))?;
    Ok(TypedModel {
        file_name: file_name.to_owned(),
        source,
        ..model
    })
}

/// Lowers a model to the guarded-command IR. It fails only if the model exceeds a size limit.
pub fn lower_model(model: &TypedModel, options: &LowerOptions) -> Result<Program, ModelError> {
    stacker::grow(RECURSION_STACK_BYTES, || {
        lower::lower_program(model, options)
    })
    .map_err(|diagnostic| diagnostic.render(&model.file_name, &model.source))
}

/// Runs `step` with enough machine stack for one more level of a recursive walk.
fn ensure_stack<T>(step: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(64 << 10, 1 << 20, step)
}
