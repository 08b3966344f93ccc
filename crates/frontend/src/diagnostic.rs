//! Renders an error in a source file, and escapes text for terminals.

use std::ops::Range;

use miette::{
    GraphicalReportHandler, GraphicalTheme, LabeledSpan, MietteError, MietteSpanContents,
    SourceCode, SourceSpan, SpanContents,
};

/// Characters of the source line that are shown on each side of the error, and of the error itself.
const EXCERPT_CHARACTERS: usize = 100;
/// Characters of a message that are shown. Messages quote names of unbounded length.
const MESSAGE_CHARACTERS: usize = 500;

/// The text that a diagnostic refers to.
pub struct SourceExcerpt<'a> {
    /// The whole file.
    pub source: &'a str,
    /// In bytes.
    pub range: Range<usize>,
    /// The 1-based line on which `range` starts.
    pub line: u32,
}

/// Control characters are escaped.
pub struct RenderedDiagnostic {
    pub message: String,
    /// 1-based.
    pub column: Option<u32>,
    /// The message with the file name, line, column and source line.
    pub report: String,
}

pub fn render_diagnostic(
    message: &str,
    file_name: &str,
    excerpt: Option<SourceExcerpt>,
) -> RenderedDiagnostic {
    let message = escape_line(take_prefix(message, MESSAGE_CHARACTERS));
    let file_name = escape_line(file_name);
    let Some(excerpt) = excerpt else {
        return RenderedDiagnostic {
            report: format!("{file_name}: {message}"),
            message,
            column: None,
        };
    };
    let excerpt = Excerpt::new(file_name, excerpt, message);
    let mut report = String::new();
    GraphicalReportHandler::new_themed(GraphicalTheme::unicode_nocolor())
        .with_wrap_lines(false)
        .render_report(&mut report, &excerpt)
        .expect("the label lies within the excerpt");
    RenderedDiagnostic {
        message: excerpt.message,
        column: Some(excerpt.column as u32 + 1),
        report: report.trim_end().to_owned(),
    }
}

/// Escapes `text` for one line of a report, in which a tab takes one column.
fn escape_line(text: &str) -> String {
    escape_controls(text)
        .replace('\t', " ")
        .replace('\n', "\\n")
}

/// Escapes control and bidirectional formatting characters except newline and tab, so that text
/// from a model cannot send commands to a terminal. Also escapes the two non-characters that XML
/// forbids.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '\n' | '\t' => escaped.push(character),
            '\0'..='\x1f'
            | '\x7f'..='\u{9f}'
            | '\u{2028}'..='\u{202e}'
            | '\u{2066}'..='\u{2069}'
            | '\u{fffe}'
            | '\u{ffff}' => {
                escaped.extend(character.escape_default());
            }
            _ => escaped.push(character),
        }
    }
    escaped
}

fn take_prefix(text: &str, character_count: usize) -> &str {
    let end = text.char_indices().nth(character_count);
    &text[..end.map_or(text.len(), |(index, _)| index)]
}

/// The escaped part of one source line around an error, with its position in the file.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct Excerpt {
    message: String,
    file_name: String,
    text: String,
    label: SourceSpan,
    /// 0-based.
    line: usize,
    /// 0-based, in characters.
    column: usize,
}

impl Excerpt {
    fn new(file_name: String, excerpt: SourceExcerpt, message: String) -> Self {
        let SourceExcerpt {
            source,
            range,
            line,
        } = excerpt;
        let (head, tail) = source.split_at(range.start);
        let before = head.rsplit('\n').next().unwrap_or_default();
        let rest = tail.lines().next().unwrap_or_default();
        let length = rest.len().min(range.len());
        let marked = take_prefix(&rest[..length], EXCERPT_CHARACTERS);
        let after = take_prefix(&rest[marked.len()..], EXCERPT_CHARACTERS);
        let column = before.chars().count();
        let omitted = take_prefix(before, column.saturating_sub(EXCERPT_CHARACTERS));
        let [before, marked, after] = [&before[omitted.len()..], marked, after].map(escape_line);
        Self {
            message,
            file_name,
            label: (before.len(), marked.len()).into(),
            text: format!("{before}{marked}{after}\n"),
            line: line as usize - 1,
            column,
        }
    }
}

impl SourceCode for Excerpt {
    fn read_span<'a>(
        &'a self,
        _span: &SourceSpan,
        _lines_before: usize,
        _lines_after: usize,
    ) -> std::result::Result<Box<dyn SpanContents<'a> + 'a>, MietteError> {
        Ok(Box::new(MietteSpanContents::new_named(
            self.file_name.clone(),
            self.text.as_bytes(),
            (0, self.text.len()).into(),
            self.line,
            self.column,
            1,
        )))
    }
}

impl miette::Diagnostic for Excerpt {
    fn source_code(&self) -> Option<&dyn SourceCode> {
        Some(self)
    }

    fn labels(&self) -> Option<Box<dyn Iterator<Item = LabeledSpan> + '_>> {
        Some(Box::new([LabeledSpan::underline(self.label)].into_iter()))
    }
}
