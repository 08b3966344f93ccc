//! Detects a PlusCal translation that does not match its algorithm.

use std::collections::HashSet;

use itertools::{Itertools, iproduct};

use crate::syntax::lexer::{TokenKind, tokenize_text};
use crate::{Span, Specification};

/// The operators that a translation has only where its algorithm has them.
const COPIED_OPERATORS: &[&str] = &[
    "<",
    ">",
    "<=",
    ">=",
    "#",
    "+",
    "-",
    "*",
    "%",
    r"\div",
    r"\notin",
    r"\cap",
    r"\",
    r"\subseteq",
];
/// The words of an algorithm that can precede a sign or a bullet.
const KEYWORDS: &[&str] = &[
    "await", "when", "if", "elsif", "while", "assert", "print", "fair",
];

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
        false => compare_algorithm(&text[..offset], translation)?,
    };
    Some((offset, reason))
}

/// The checksum of the algorithm depends on the translator's syntax tree. So this compares the numbers,
/// strings and assigned names, and the operators with the token on each side. Returns a difference.
fn compare_algorithm(text: &str, translation: &str) -> Option<String> {
    let start = text.find("--algorithm").or_else(|| text.find("--fair"))? + 2;
    let algorithm = text[start..][..find_comment_end(&text[start..])?].replace(';', " ");
    let (mut words, mut macro_words, mut is_in_macro) = (Vec::new(), HashSet::new(), false);
    let all_words = list_words(&algorithm)?;
    // In the C syntax, a brace follows `algorithm Name` or `fair algorithm Name`.
    let (has_braces, mut depth) = (all_words.iter().take(4).contains(&"{"), 0);
    for (word, next) in all_words.into_iter().tuple_windows() {
        depth += i32::from(word == "{") - i32::from(word == "}");
        if [word, next] == ["end", "algorithm"] || has_braces && word == "}" && depth == 0 {
            break;
        }
        is_in_macro = word == "macro" || is_in_macro && !["process", "procedure"].contains(&word);
        match is_in_macro {
            true => drop(macro_words.insert(word)),
            false => words.push(word),
        }
    }
    let translation = translation.replace(';', " ");
    let translated = list_words(&translation)?;
    if let Some(part) = find_untranslated_word(&words, &translated)
        .or_else(|| find_untranslated_operation(&words, &translated))
    {
        return Some(format!(
            "the algorithm has `{part}`, which the translation lacks"
        ));
    }
    // The translator expands macros, which gives their operators other operands. For the label
    // `idle:-` it writes `pc # "idle"`.
    let has_unfair_label = words.windows(2).contains(&[":", "-."][..]);
    let part = find_missing_operation(&translated, &words, |[left, operator, right]| {
        COPIED_OPERATORS.contains(&operator)
            && !macro_words.contains(operator)
            && !(has_unfair_label && ["pc", "]"].contains(&left) && right.starts_with('"'))
    })?;
    Some(format!(
        "the translation has `{part}`, which the algorithm lacks"
    ))
}

/// Lists the tokens of `text` without those that the translator inserts: primes, parentheses and
/// `[self]`. The last is empty.
fn list_words(text: &str) -> Option<Vec<&str>> {
    let (mut words, mut follows_operand) = (Vec::new(), false);
    for token in tokenize_text(text, 0).ok()? {
        match token.kind {
            // A sign, a bullet, or a modifier of a label or of `fair`.
            TokenKind::Symbol("-" | "+" | r"/\" | r"\/") if !follows_operand => words.push("-."),
            TokenKind::Symbol("'" | "(" | ")") => {}
            TokenKind::Symbol("]") if words.ends_with(&["[", "self"]) => {
                words.truncate(words.len() - 2)
            }
            TokenKind::Symbol(symbol) => words.push(symbol),
            _ => words.push(&text[token.span.start as usize..token.span.end as usize]),
        }
        follows_operand = match &token.kind {
            TokenKind::Symbol(symbol) => [")", "]", "}", ">>", "'", "@"].contains(symbol),
            TokenKind::Identifier(word) => !KEYWORDS.contains(&word.as_str()),
            _ => true,
        };
    }
    Some(words)
}

fn find_untranslated_word(words: &[&str], translated: &[&str]) -> Option<String> {
    let known: HashSet<_> = translated.iter().flat_map(|it| list_prefixes(it)).collect();
    let is_missing = |&(&word, &next): &(&&str, &&str)| match word {
        "fair" => !["fair", "WF_", "SF_"].iter().any(|it| known.contains(it)),
        _ => {
            (next == ":=" && word.starts_with(char::is_alphabetic)
                || word.starts_with(|it: char| it == '"' || it.is_ascii_digit()))
                && !known.contains(word)
        }
    };
    let (word, _) = words.iter().chain(&[""]).tuple_windows().find(is_missing)?;
    Some((*word).to_owned())
}

fn find_untranslated_operation(words: &[&str], translated: &[&str]) -> Option<String> {
    let updated: HashSet<_> = (translated.iter().tuple_windows())
        .filter_map(|(name, next)| (*next == "EXCEPT").then_some(remove_suffix(name)))
        .chain(
            (translated.iter().tuple_windows())
                .filter_map(|(dot, field)| (*dot == ".").then_some(remove_suffix(field))),
        )
        .collect();
    find_missing_operation(words, translated, |[left, operator, _]| match operator {
        ":=" => left != "]" && !updated.contains(remove_suffix(left)),
        _ => {
            COPIED_OPERATORS.contains(&operator)
                || [r"\cup", r"\o", r"/\", r"\/"].contains(&operator)
        }
    })
}

/// Returns the first three adjacent `words` that satisfy `is_compared` and are not adjacent in `others`.
/// The translator may replace `self` by any expression, so that matches every operand.
fn find_missing_operation(
    words: &[&str],
    others: &[&str],
    is_compared: impl Fn([&str; 3]) -> bool,
) -> Option<String> {
    fn normalize_operation([left, operator, right]: [&str; 3]) -> [&str; 3] {
        let operator = if operator == ":=" { "=" } else { operator };
        [remove_suffix(left), operator, remove_suffix(right)]
    }
    let known: HashSet<_> = others
        .windows(3)
        .map(|it| normalize_operation([it[0], it[1], it[2]]))
        .collect();
    let is_missing = |operation: &[&str; 3]| {
        let [left, operator, right] = normalize_operation(*operation);
        let mut forms = iproduct!([left, "self"], [right, "self"]);
        is_compared(*operation)
            && !operation.contains(&"self")
            && !forms.any(|(left, right)| known.contains(&[left, operator, right]))
    };
    let mut operations = words.windows(3).map(|it| [it[0], it[1], it[2]]);
    Some(operations.find(is_missing)?.join(" "))
}

/// The translator renames `x` to `x_` and a suffix where names collide.
fn remove_suffix(word: &str) -> &str {
    list_prefixes(word).next().unwrap_or(word)
}

/// Lists the prefixes of `word` that an underscore follows, and then `word`.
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
