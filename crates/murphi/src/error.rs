//! Diagnostics for invalid models.

use fleetcheck_frontend::{SourceExcerpt, render_diagnostic};

use crate::typed::Span;

/// Errors that one report shows at most.
pub(crate) const MAX_ERROR_COUNT: usize = 10;

/// An invalid model or constant override. `Display` gives the whole report.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{report}")]
pub struct ModelError {
    /// The first cause, without a location. Control characters are escaped.
    pub message: String,
    /// 1-based line and column, if the error has a source location.
    pub position: Option<(u32, u32)>,
    /// Each message with the file name, line, column and source line.
    pub report: String,
    /// The further causes of `report`.
    pub later_errors: Vec<ModelError>,
}

/// An error that has not been rendered against its source yet.
#[derive(Clone, Debug)]
pub(crate) struct Diagnostic {
    pub message: String,
    pub span: Option<Span>,
    /// An earlier error caused this one, so it is not reported.
    pub is_consequence: bool,
}

pub(crate) type Result<T> = std::result::Result<T, Diagnostic>;

impl Diagnostic {
    pub fn new(span: Span, message: impl Into<String>) -> Self {
        Self {
            message: message.into(),
            span: Some(span),
            is_consequence: false,
        }
    }

    pub fn without_span(message: impl Into<String>) -> Self {
        Self {
            message: message.into(),
            span: None,
            is_consequence: false,
        }
    }

    pub fn render(&self, file_name: &str, source: &str) -> ModelError {
        let range = self.span.map(|span| span.start as usize..span.end as usize);
        let line = self.span.map_or(0, |span| span.line);
        let excerpt = range.map(|range| SourceExcerpt {
            source,
            range,
            line,
        });
        let rendered = render_diagnostic(&self.message, file_name, excerpt);
        ModelError {
            message: rendered.message,
            position: rendered.column.map(|column| (line, column)),
            report: rendered.report,
            later_errors: Vec::new(),
        }
    }
}

/// Renders `diagnostics`, which are not empty, as one error.
pub(crate) fn render_diagnostics(
    diagnostics: &[Diagnostic],
    file_name: &str,
    source: &str,
) -> ModelError {
    let errors = (diagnostics.iter()).map(|diagnostic| diagnostic.render(file_name, source));
    let combined = errors.reduce(|first, next| ModelError {
        report: format!("{}\n\n{}", first.report, next.report),
        later_errors: [first.later_errors, vec![next]].concat(),
        ..first
    });
    combined.expect("a failure has a diagnostic")
}
