//! Source files and locations.

pub use fleetcheck_frontend::SourceFile;

/// A byte range of `Specification::sources[file]`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Span {
    pub file: u32,
    pub start: u32,
    pub end: u32,
}

/// The first and the last character of a part of a file, as 1-based lines and columns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SourceRange {
    pub file_name: String,
    pub start: (u32, u32),
    pub end: (u32, u32),
}

/// An error that has not been rendered against its source yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Diagnostic {
    pub kind: ErrorKind,
    pub message: String,
    pub span: Option<Span>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// A syntax, configuration or evaluation error.
    Invalid,
    /// Valid TLA+ that is not supported, or that exceeds a limit.
    Unsupported,
    /// The condition of a `TLC!Assert` is false.
    AssertionFailed,
    /// An `ASSUME` is false.
    AssumptionFailed,
    /// The recursion limit was reached, or the cancellation token was set.
    Exhausted,
}

/// Boxed, so that results are no larger than values.
pub type Result<T> = std::result::Result<T, Box<Diagnostic>>;

impl Diagnostic {
    #[cold]
    pub fn create(
        kind: ErrorKind,
        span: impl Into<Option<Span>>,
        message: impl Into<String>,
    ) -> Box<Self> {
        Box::new(Self {
            kind,
            message: message.into(),
            span: span.into(),
        })
    }

    /// Whether the error says nothing about the correctness of the specification.
    pub fn is_limit(&self) -> bool {
        matches!(self.kind, ErrorKind::Unsupported | ErrorKind::Exhausted)
    }

    pub fn invalid(span: impl Into<Option<Span>>, message: impl Into<String>) -> Box<Self> {
        Self::create(ErrorKind::Invalid, span, message)
    }

    pub fn unsupported(span: impl Into<Option<Span>>, feature: impl AsRef<str>) -> Box<Self> {
        let message = format!("{} is not supported", feature.as_ref());
        Self::create(ErrorKind::Unsupported, span, message)
    }
}

/// The start of the file name of a built-in module.
pub(crate) const BUILTIN_DIRECTORY: &str = "<built-in>/";

pub fn is_builtin_source(source: &SourceFile) -> bool {
    source.name.starts_with(BUILTIN_DIRECTORY)
}
