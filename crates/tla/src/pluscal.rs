//! Detects a PlusCal translation that does not match its algorithm.

use std::collections::HashSet;

use crate::syntax::lexer::{Token, TokenKind, tokenize_text};
use crate::{Span, Specification};

/// Adds a warning for each source file whose translation is stale.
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
            specification.add_warning(span, &message);
        }
    }
}

/// Returns the offset of the translation's header, and why the translation is stale.
fn find_mismatch(text: &str) -> Option<(usize, String)> {
    let offset = text.find("BEGIN TRANSLATION")?;
    let (header, rest) = text[offset..].split_once('\n')?;
    let translation = &rest[..rest[..rest.find("END TRANSLATION")?].rfind('\n')?];
    let checksum = crc32fast::hash(translation.lines().collect::<String>().as_bytes());
    let recorded = (header.split_once("chksum(tla) = \""))
        .and_then(|(_, digits)| u32::from_str_radix(digits.split('"').next()?, 16).ok());
    let reason = match recorded.is_some_and(|recorded| recorded != checksum) {
        true => "the translation does not have its checksum".to_owned(),
        false => {
            let word = find_untranslated_word(&text[..offset], translation)?;
            format!("the algorithm has `{word}`, which the translation lacks")
        }
    };
    Some((offset, reason))
}

/// The checksum of the algorithm depends on the translator's syntax tree. So this compares the
/// numbers, strings and assigned names, except in macros, which the translator expands or drops.
fn find_untranslated_word<'a>(text: &'a str, translation: &str) -> Option<&'a str> {
    let start = text.find("--algorithm").or_else(|| text.find("--fair"))? + 2;
    let algorithm = &text[start..][..find_comment_end(&text[start..])?];
    let tokens = tokenize_text(&algorithm.replace(';', " "), 0).ok()?;
    let words: Vec<_> = tokens.iter().map(|it| get_word(algorithm, it)).collect();
    let translated_tokens = tokenize_text(translation, 0).ok()?;
    let known: HashSet<_> = (translated_tokens.iter())
        // The translator renames `x` to `x_` and a suffix where names collide.
        .flat_map(|token| list_prefixes(get_word(translation, token)))
        .collect();
    let mut is_in_macro = false;
    let pairs = words
        .windows(2)
        .take_while(|pair| *pair != ["end", "algorithm"]);
    for (token, pair) in tokens.iter().zip(pairs) {
        is_in_macro =
            pair[0] == "macro" || is_in_macro && !["process", "procedure"].contains(&pair[0]);
        let is_translated = match token.kind {
            TokenKind::Number(_) | TokenKind::String(_) => true,
            TokenKind::Identifier(_) => pair[1] == ":=",
            _ => false,
        };
        if is_translated && !is_in_macro && !known.contains(pair[0]) {
            return Some(pair[0]);
        }
    }
    None
}

fn get_word<'a>(text: &'a str, token: &Token) -> &'a str {
    text[token.span.start as usize..token.span.end as usize].trim_matches('"')
}

/// Lists `word`, and its prefixes that an underscore follows.
fn list_prefixes(word: &str) -> impl Iterator<Item = &str> {
    (word.match_indices('_').map(|(index, _)| &word[..index])).chain([word])
}

/// Returns the offset of the `*)` that closes the comment in which `text` starts.
fn find_comment_end(text: &str) -> Option<usize> {
    let mut depth = 1;
    text.as_bytes().windows(2).position(|pair| {
        depth += i32::from(pair == b"(*") - i32::from(pair == b"*)");
        depth == 0
    })
}
