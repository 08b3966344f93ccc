//! Syntax errors that come from the habits of other languages, with their explanation and repair.

use std::ops::Range;

use super::lexer::{Token, TokenKind};

/// A word, and the operator that Murphi has for it.
const OPERATOR_WORDS: [(&str, &str); 7] = [
    ("and", "&"),
    ("or", "|"),
    ("not", "!"),
    ("xor", "!="),
    ("implies", "->"),
    ("div", "/"),
    ("mod", "%"),
];

const SET_ADVICE: &str =
    "Murphi has no set type; write `array [T] of boolean`, with one flag for each element of `T`";
const MULTISET_ADVICE: &str = "a multiset needs a capacity; write `multiset [N] of T`";
const SEQUENCE_ADVICE: &str = "Murphi has no sequence type; write a record with a length and \
    `array [0 .. N - 1] of T`";

/// A likely cause of a syntax error. Replacing `range` with `replacement` removes it.
pub struct Mistake<'a> {
    pub message: String,
    pub range: Range<usize>,
    pub replacement: Option<Token<'a>>,
}

/// Lists the mistakes that may start at `tokens[index]`.
pub fn list_mistakes<'a>(tokens: &[Token<'a>], index: usize) -> impl Iterator<Item = Mistake<'a>> {
    [find_operator_word, find_collection_type, find_keyword_name]
        .into_iter()
        .filter_map(move |find| find(tokens, index))
}

/// Returns the explanation and the operator if `word` is an operator of other languages.
pub fn explain_operator_word(word: &str) -> Option<(String, &'static str)> {
    let (_, operator) =
        (OPERATOR_WORDS.iter()).find(|(name, _)| name.eq_ignore_ascii_case(word))?;
    let message = format!("`{word}` is not an operator in Murphi; write `{operator}`");
    Some((message, operator))
}

fn is_symbol(token: Option<&Token>, texts: &[&str]) -> bool {
    token.is_some_and(|token| token.kind == TokenKind::Symbol && texts.contains(&token.text))
}

fn find_operator_word<'a>(tokens: &[Token<'a>], index: usize) -> Option<Mistake<'a>> {
    let token = Some(tokens[index]).filter(|token| token.kind == TokenKind::Identifier)?;
    let (message, text) = explain_operator_word(token.text)?;
    let kind = TokenKind::Symbol;
    Some(Mistake {
        message,
        range: index..index + 1,
        replacement: Some(Token {
            kind,
            text,
            ..token
        }),
    })
}

/// Finds `set of` and `list [N] of`, and the like. The repair leaves the type of the elements.
fn find_collection_type<'a>(tokens: &[Token<'a>], index: usize) -> Option<Mistake<'a>> {
    let token = Some(tokens[index]).filter(|token| token.kind == TokenKind::Identifier)?;
    let advice = match &*token.text.to_ascii_lowercase() {
        "set" => SET_ADVICE,
        "multiset" | "bag" => MULTISET_ADVICE,
        "sequence" | "seq" | "list" | "queue" => SEQUENCE_ADVICE,
        _ => return None,
    };
    let mut end = index + 1;
    if token.text.eq_ignore_ascii_case("multiset") && is_symbol(tokens.get(end), &["["]) {
        return None;
    }
    if is_symbol(tokens.get(end), &["["]) {
        end += 1 + (tokens[end..].iter()).position(|token| is_symbol(Some(token), &["]"]))?;
    }
    is_symbol(tokens.get(end), &["of"]).then(|| Mistake {
        message: advice.to_owned(),
        range: index..end + 1,
        replacement: None,
    })
}

/// Finds a keyword whose neighbors are those of a name.
fn find_keyword_name<'a>(tokens: &[Token<'a>], index: usize) -> Option<Mistake<'a>> {
    let token = tokens[index];
    let is_keyword = token.kind == TokenKind::Symbol && token.text.starts_with(char::is_alphabetic);
    let is_selected = is_symbol(tokens[..index].last(), &["."]);
    let is_declared = is_symbol(tokens.get(index + 1), &[":", ",", "}", ":="]);
    let name = token.text;
    let example = match name {
        "to" => "target".to_owned(),
        "type" => "kind".to_owned(),
        _ => format!("{name}_"),
    };
    let kind = TokenKind::Identifier;
    (is_keyword && (is_selected || is_declared)).then(|| Mistake {
        message: format!(
            "`{name}` is a keyword, so it cannot be a name; use another, such as `{example}`"
        ),
        range: index..index + 1,
        replacement: Some(Token { kind, ..token }),
    })
}
