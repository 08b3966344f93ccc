//! The Murphi language: parser, type checker, diagnostics and lowering to the IR.

mod error;
pub mod interpreter;
pub mod limits;
pub mod replay;
pub mod schedule;
pub mod symmetry;
pub mod typed;

pub use error::ModelError;
pub use typed::TypedModel;

/// Parses and type-checks a model. `constants` holds `(name, value)` overrides of top-level
/// `const` declarations. `text` may hold any bytes in comments.
pub fn parse_model(
    file_name: &str,
    text: impl AsRef<[u8]>,
    constants: &[(String, String)],
) -> Result<TypedModel, ModelError> {
    let _ = (text, constants);
    Err(ModelError {
        message: "the parser is not implemented".to_owned(),
        position: None,
        report: format!("{file_name}: the parser is not implemented"),
    })
}
