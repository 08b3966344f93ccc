//! Translates the PlusCal algorithm of a file, and detects a translation that does not match it.

mod algorithm;
mod comparison;
mod context;
mod expression;
mod fairness;
mod insertion;
mod labels;
mod names;
mod options;
mod parser;
mod scope;
mod statements;
mod steps;
mod text;
mod translation;

use std::ops::Range;

use fleetcheck_frontend::DoubtName;
use itertools::Itertools;

use self::comparison::find_differing_definition;
pub(crate) use self::context::DEFAULT_VALUE;
pub use self::insertion::{Insertion, find_line_number};
pub use self::options::has_termination_option;
use self::options::{Options, find_option_words};
use self::text::Text;
use crate::syntax::ast::Unit;
use crate::syntax::lexer::{TokenKind, find_comment_end, tokenize_modules, tokenize_text};
use crate::syntax::{Cursor, parse_module};
use crate::{Diagnostic, Result, Span, Specification};

/// The lines that delimit a translation.
struct Markers {
    begin: Option<Range<usize>>,
    end: Option<Range<usize>>,
}

impl Markers {
    fn find(text: &str) -> Self {
        let begin = find_marker(text, 0, "BEGIN");
        let end = find_marker(text, begin.as_ref().map_or(0, |it| it.end), "END");
        Self { begin, end }
    }

    /// Returns the range between the markers, or `None` if there are none.
    fn get_content(&self, file: u32) -> Result<Option<Range<usize>>> {
        match (&self.begin, &self.end) {
            (Some(begin), Some(end)) => Ok(Some(begin.end..end.start)),
            (None, None) => Ok(None),
            (Some(marker), None) | (None, Some(marker)) => {
                let missing = if self.end.is_none() { "END" } else { "BEGIN" };
                let message = format!(r"the marker `\* {missing} TRANSLATION` is missing");
                Err(Diagnostic::invalid(
                    create_span(file, marker.start),
                    message,
                ))
            }
        }
    }
}

fn create_span(file: u32, offset: usize) -> Span {
    Span {
        file,
        start: offset as u32,
        end: offset as u32,
    }
}

/// Returns the range of the first line from `start` on that is the marker `keyword TRANSLATION`. Prose that
/// names a marker is none.
fn find_marker(text: &str, start: usize, keyword: &str) -> Option<Range<usize>> {
    let mut end = start;
    text[start..].split_inclusive('\n').find_map(|line| {
        end += line.len();
        let words = line.split(|it: char| !it.is_alphanumeric());
        let mut pairs = words.filter(|it| !it.is_empty()).tuple_windows();
        let position = pairs.position(|pair: (_, _)| pair == (keyword, "TRANSLATION"))?;
        (position == 0 || line.trim_start().starts_with("\\*")).then(|| end - line.len()..end)
    })
}

/// Returns the offset after the `--` that begins the algorithm.
fn find_algorithm(file_text: &str) -> Option<usize> {
    let is_header = |text: &str| {
        let rest = text.strip_prefix("fair").map_or(text, str::trim_start);
        (rest.strip_prefix("algorithm")).is_some_and(|it| it.starts_with(char::is_whitespace))
    };
    let mut starts = file_text.match_indices('-').map(|(index, _)| index + 1);
    starts.find(|&it| file_text[..it].ends_with("--") && is_header(&file_text[it..]))
}

pub fn has_algorithm(file_text: &str) -> bool {
    find_algorithm(file_text).is_some()
}

/// Translates the algorithm at the offset `start`. `extra_options` precede those in `file_text`.
fn create_translation(
    file_text: &str,
    file: u32,
    start: usize,
    extra_options: &[&str],
) -> Result<Text> {
    let (offset, words) = find_option_words(file_text).unzip();
    let options = Options::parse_words(
        extra_options
            .iter()
            .copied()
            .chain(words.into_iter().flatten()),
    )
    .map_err(|message| Diagnostic::invalid(offset.map(|it| create_span(file, it)), message))?;
    translation::translate_algorithm(parser::parse_algorithm(file_text, start, file)?, &options)
}

/// Returns `file_text` with `lines` in place of `replaced`, and where they are.
fn insert_lines(
    file_text: &str,
    file: u32,
    replaced: Range<usize>,
    lines: &Text,
) -> (String, Insertion) {
    let is_crlf = file_text
        .split('\n')
        .next()
        .is_some_and(|it| it.ends_with('\r'));
    let mut text = file_text[..replaced.start].to_owned();
    let mut origins = lines.write_lines(&mut text, if is_crlf { "\r\n" } else { "\n" });
    for (_, origin) in origins
        .iter_mut()
        .filter(|it| it.1.start as usize >= replaced.end)
    {
        let shift = |offset: u32| (offset as usize - replaced.end + text.len()) as u32;
        (origin.start, origin.end) = (shift(origin.start), shift(origin.end));
    }
    let range = replaced.start..text.len();
    (
        text + &file_text[replaced.end..],
        Insertion {
            file,
            range,
            origins,
        },
    )
}

/// Returns `file_text` with `translation` and its markers after the comment that ends at `comment_end`.
fn insert_after_comment(
    file_text: &str,
    file: u32,
    comment_end: usize,
    translation: Text,
) -> (String, Insertion) {
    let line_rest = file_text[comment_end..]
        .split_inclusive('\n')
        .next()
        .unwrap_or_default();
    let is_line_end = line_rest.trim().is_empty() && line_rest.ends_with('\n');
    let line_break = (!is_line_end).then(|| "".into());
    let lines = [
        r"\* BEGIN TRANSLATION".into(),
        translation,
        r"\* END TRANSLATION".into(),
    ];
    let offset = comment_end + if is_line_end { line_rest.len() } else { 0 };
    insert_lines(
        file_text,
        file,
        offset..offset,
        &Text::stack_items(line_break.into_iter().chain(lines)),
    )
}

/// Returns `file_text` with the current translation of its algorithm.
pub(crate) fn update_translation(file_text: &str, extra_options: &[&str]) -> Result<String> {
    let start = find_algorithm(file_text).ok_or_else(|| {
        Diagnostic::invalid(
            None,
            "it has no PlusCal algorithm, which starts with `--algorithm`",
        )
    })?;
    let translation = create_translation(file_text, 0, start, extra_options)?;
    let (markers, span) = (Markers::find(file_text), create_span(0, start));
    let (Some(content), Some(begin)) = (markers.get_content(0)?, markers.begin) else {
        let message = r"the algorithm is in no comment of the module, so add the lines `\* BEGIN TRANSLATION` and `\* END TRANSLATION`";
        let end = find_comment_end(file_text, start, 0)?
            .ok_or_else(|| Diagnostic::invalid(span, message))?;
        return Ok(insert_after_comment(file_text, 0, end, translation).0);
    };
    if content.contains(&start) {
        return Err(Diagnostic::invalid(
            span,
            "the algorithm is between the markers of its translation",
        ));
    }
    // Checksums of an earlier translation would make other tools report this one as stale.
    let header = file_text[begin.clone()].trim_end();
    let (replaced, lines) = match header
        .split_once("(chksum(")
        .filter(|it| it.1.contains('"'))
    {
        Some((marker, _)) => (
            begin.start..content.end,
            Text::stack_items([marker.trim_end().into(), translation]),
        ),
        None => (content, translation),
    };
    Ok(insert_lines(file_text, 0, replaced, &lines).0)
}

/// If the source `file` has an algorithm without a translation, inserts that into its text.
pub(crate) fn insert_missing_translation(
    specification: &mut Specification,
    file: usize,
) -> Result<()> {
    let (text, file) = (&specification.sources[file].text, file as u32);
    let (Some(start), Ok(content)) = (find_algorithm(text), Markers::find(text).get_content(file))
    else {
        return Ok(());
    };
    let (new_text, insertion) = match content {
        Some(content)
            if tokenize_text(&text[content.clone()], file).is_ok_and(|it| it.len() == 1) =>
        {
            insert_lines(
                text,
                file,
                content.end..content.end,
                &create_translation(text, file, start, &[])?,
            )
        }
        Some(_) => return Ok(()),
        None => {
            let modules = tokenize_modules(text, file)?;
            let mut tokens = modules.iter().take(1).flatten();
            // In a module with its own variables, an algorithm is documentation.
            let has_variables =
                tokens.any(|it| matches!(it.kind, TokenKind::Symbol("VARIABLE" | "VARIABLES")));
            let Some(comment_end) = find_comment_end(text, start, file)?.filter(|_| !has_variables)
            else {
                return Ok(());
            };
            let line_start = text[..start].rsplit(['\n', '*']).next().unwrap_or_default();
            match create_translation(text, file, start, &[]) {
                Err(_) if line_start.contains(char::is_alphanumeric) => return Ok(()),
                translation => insert_after_comment(text, file, comment_end, translation?),
            }
        }
    };
    specification.sources[file as usize].text = new_text;
    specification.insertions.push(insertion);
    Ok(())
}

/// Adds a doubt for each source file whose translation is stale.
pub(crate) fn check_translations(specification: &mut Specification) {
    for file in 0..specification.sources.len() as u32 {
        let text = &specification.sources[file as usize].text;
        let Some(start) = find_algorithm(text)
            .filter(|_| specification.insertions.iter().all(|it| it.file != file))
        else {
            continue;
        };
        let markers = Markers::find(text);
        let reason = match markers.get_content(file) {
            Ok(content) => content.and_then(|it| describe_difference(text, start, &text[it])),
            Err(error) => Some(error.message),
        };
        if let Some((reason, marker)) = reason.zip(markers.begin.or(markers.end)) {
            let message =
                format!("{reason}; only the translation is checked, so run `fleetcheck translate`");
            specification.add_doubt(
                DoubtName::StaleTranslation,
                create_span(file, marker.start),
                message,
            );
        }
    }
}

/// Returns a difference between `actual` and the translation of the algorithm at the offset `start`.
fn describe_difference(file_text: &str, start: usize, actual: &str) -> Option<String> {
    const HEADER: &str = "---- MODULE Translation ----\n";
    let parse_units = |text: &str| -> Result<Vec<Unit>> {
        Ok(parse_module(&mut Cursor::new(&tokenize_text(
            &format!("{text}\n===="),
            0,
        )?))?
        .units)
    };
    let get_line = |span: Span| find_line_number(file_text, &[], span);
    // The labels may have been added by an option on the translator's command line.
    let translation = match create_translation(file_text, 0, start, &["label"]) {
        Ok(translation) => translation,
        Err(error) => {
            let line = get_line(error.span.unwrap_or_default());
            return Some(format!(
                "the algorithm has an error on line {line}: {}",
                error.message
            ));
        }
    };
    let mut expected = HEADER.to_owned();
    let origins = translation.write_lines(&mut expected, "\n");
    let insertion = Insertion {
        file: 0,
        range: 0..expected.len(),
        origins,
    };
    let (Ok(expected), Ok(actual)) = (
        parse_units(&expected),
        parse_units(&format!("{HEADER}{actual}")),
    ) else {
        return Some("the translation cannot be parsed by itself".to_owned());
    };
    let (name, span) = find_differing_definition(&expected, &actual)?;
    let line = get_line(insertion.find_origin(span).unwrap_or_default());
    Some(format!(
        "the algorithm defines `{name}` from line {line} on, where the translation differs"
    ))
}
