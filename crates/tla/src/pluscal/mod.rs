//! Detects a PlusCal translation that does not match its algorithm.

mod algorithm;
mod declarations;
mod fairness;
mod labels;
mod matcher;
mod parser;
mod statements;
mod steps;
mod term;

use std::ops::Range;

use fleetcheck_frontend::DoubtName;
use itertools::Itertools;

use self::matcher::Matcher;
use crate::syntax::lexer::{TokenKind, tokenize_text};
use crate::syntax::{Cursor, parse_module};
use crate::{Span, Specification};

/// The number of characters of the algorithm that a doubt quotes.
const EXCERPT_LENGTH: usize = 60;

/// Adds a doubt for each source file whose translation is stale.
pub(crate) fn check_translations(specification: &mut Specification) {
    for file in 0..specification.sources.len() {
        if let Some((offset, reason)) = find_mismatch(&specification.sources[file].text) {
            let span = Span {
                file: file as u32,
                start: offset as u32,
                end: offset as u32,
            };
            let message = format!(
                "{reason}; only the translation is checked, so run the PlusCal translator again"
            );
            specification.add_doubt(DoubtName::StaleTranslation, span, message);
        }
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

/// Returns the offset of the translation's header, and why the translation is stale.
fn find_mismatch(text: &str) -> Option<(usize, String)> {
    let begin = find_marker(text, 0, "BEGIN");
    let end = find_marker(text, begin.as_ref().map_or(0, |it| it.end), "END");
    let Some((begin, end)) = begin.clone().zip(end.clone()) else {
        let reason =
            "a marker of the translation is missing, so it cannot be compared with the algorithm";
        return find_algorithm(text)
            .and(begin.or(end))
            .map(|it| (it.start, reason.to_owned()));
    };
    let (offset, header) = (begin.start, &text[begin.clone()]);
    let translation = text[begin.end..end.start]
        .strip_suffix('\n')
        .unwrap_or_default();
    let checksum = crc32fast::hash(translation.lines().collect::<String>().as_bytes());
    let recorded = (header.split_once("chksum(tla) = \""))
        .and_then(|(_, digits)| u32::from_str_radix(digits.split('"').next()?, 16).ok());
    let reason = match recorded.is_some_and(|recorded| recorded != checksum) {
        true => "the translation does not have its checksum".to_owned(),
        false => compare_algorithm(text, translation)?,
    };
    Some((offset, reason))
}

/// Returns a difference between `translation` and the algorithm in `file_text`. The recorded checksum of
/// the algorithm is of no use, because it depends on the translator's internal syntax tree.
fn compare_algorithm(file_text: &str, translation: &str) -> Option<String> {
    let start = find_algorithm(file_text)?;
    // TLA+ has no token for `;`, and the statements are unambiguous without it.
    let text = file_text[start..].replace(';', " ");
    let module_text =
        format!("---- MODULE Translation ----\n{translation}\n====").replace(';', " ");
    let module = parse_module(&mut Cursor::new(&tokenize_text(&module_text, 0).ok()?)).ok()?;
    // Any text may follow the algorithm.
    let tokens = tokenize_text(&text, 0)
        .or_else(|error| tokenize_text(&text[..error.span.map_or(0, |it| it.start as usize)], 0));
    let mut tokens = tokens.ok()?;
    for token in &mut tokens {
        // As identifiers, these end an expression.
        if let TokenKind::Symbol(symbol @ (":=" | "||")) = token.kind {
            token.kind = TokenKind::Identifier(symbol.to_owned());
        }
    }
    let count_lines = |span: Span| {
        file_text[..start + span.start as usize]
            .matches('\n')
            .count()
            + 1
    };
    let algorithm = match parser::parse_algorithm(&tokens) {
        Ok(algorithm) => algorithm,
        Err(error) => {
            let (line, message) = (count_lines(error.span?), error.message);
            return Some(format!(
                "the algorithm has an error on line {line}: {message}"
            ));
        }
    };
    let matcher = Matcher::new(&algorithm, &module.units, list_options(file_text));
    let span = declarations::compare_declarations(&matcher)
        .and_then(|()| steps::compare_steps(&matcher))
        .and_then(|()| fairness::compare_fairness(&matcher))
        .err()?;
    let excerpt = text[span.start as usize..span.end as usize]
        .split_whitespace()
        .join(" ");
    Some(format!(
        "the algorithm has `{excerpt:.EXCERPT_LENGTH$}` on line {}, where the translation differs",
        count_lines(span)
    ))
}

/// Lists the options after the first occurrence of the words `PlusCal options`. Of several options for
/// fairness, the translator applies the first.
fn list_options(file_text: &str) -> Vec<&str> {
    let is_separator = |it: char| !it.is_alphanumeric() && it != '_';
    let words = file_text.split(is_separator).filter(|it| !it.is_empty());
    let keyword = (words.tuple_windows()).find(|&it| it == ("PlusCal", "options"));
    let list = keyword.and_then(|(_, word)| {
        let end = word.as_ptr().addr() - file_text.as_ptr().addr() + word.len();
        file_text[end..]
            .trim_start()
            .strip_prefix('(')?
            .split(')')
            .next()
    });
    let mut has_fairness = false;
    (list.unwrap_or_default().split(is_separator))
        .filter(|it| match *it {
            "wf" | "sf" | "wfNext" | "nof" => !std::mem::replace(&mut has_fairness, true),
            word => !word.is_empty(),
        })
        .collect()
}
