//! Diagnostics for invalid models.

/// An invalid model or constant override. `Display` gives the whole report.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{report}")]
pub struct ModelError {
    /// The cause, without a location. Control characters are escaped.
    pub message: String,
    /// 1-based line and column, if the error has a source location.
    pub position: Option<(u32, u32)>,
    /// The message with the file name, line, column and source line.
    pub report: String,
}
