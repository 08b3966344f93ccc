//! Splits modules and configuration files into tokens.

use super::operators::SYMBOLS;
use crate::{Diagnostic, Result, Span};

const KEYWORDS: &str = "ASSUME ASSUMPTION AXIOM BY CASE CHOOSE CONSTANT CONSTANTS COROLLARY DEF \
    DEFS DOMAIN ELSE ENABLED EXCEPT EXTENDS HIDE IF IN INSTANCE LAMBDA LEMMA LET LOCAL MODULE NEW \
    OBVIOUS OMITTED ONLY OTHER PROOF PROPOSITION PROVE QED RECURSIVE SUBSET THEN THEOREM \
    UNCHANGED UNION USE VARIABLE VARIABLES WITH";
/// The length of the longest symbol that is no backslash word, in characters.
const SYMBOL_CHARACTERS: usize = 4;
const TAB_WIDTH: u32 = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TokenKind {
    Identifier(String),
    /// `None` if the number is no 32-bit integer.
    Number(Option<i32>),
    String(String),
    /// A keyword, or punctuation or an operator in its canonical spelling.
    Symbol(&'static str),
    /// The label of a proof step.
    Step,
    End,
}

#[derive(Clone, Debug)]
pub struct Token {
    pub kind: TokenKind,
    pub span: Span,
    /// 1-based, in UTF-16 code units as in TLC.
    pub column: u32,
    /// Whether the token is `\land` or `\lor`, which continues no list of `/\` or `\/` bullets.
    pub is_junction_word: bool,
}

/// Returns the tokens of each top-level module of a file. Text outside modules is ignored.
pub fn tokenize_modules(text: &str, file: u32) -> Result<Vec<Vec<Token>>> {
    let mut lexer = Lexer::new(text, file);
    let mut modules = Vec::new();
    while let Some(offset) = find_module_header(lexer.get_rest()) {
        lexer.advance(offset);
        match lexer.read_module() {
            Ok(tokens) => modules.push(tokens),
            Err(error) if modules.is_empty() => return Err(error),
            // Free text after the first module can resemble a header.
            Err(_) => break,
        }
    }
    Ok(modules)
}

/// Returns all tokens of `text`, and then `TokenKind::End`.
pub fn tokenize_text(text: &str, file: u32) -> Result<Vec<Token>> {
    let mut lexer = Lexer::new(text, file);
    let mut tokens = vec![lexer.read_token()?];
    while tokens[tokens.len() - 1].kind != TokenKind::End {
        tokens.push(lexer.read_token()?);
    }
    Ok(tokens)
}

/// Returns the tokens of `text` from the offset `start` on, with those for `;`. They end with `TokenKind::End`
/// at the first invalid one, whose error is also returned.
pub fn tokenize_algorithm(
    text: &str,
    start: usize,
    file: u32,
) -> (Vec<Token>, Option<Box<Diagnostic>>) {
    let (mut lexer, mut tokens) = (Lexer::new(text, file), Vec::new());
    lexer.advance(start);
    loop {
        let result = lexer.read_token();
        let create_token = |kind, length| Token {
            kind,
            span: lexer.get_span(length),
            column: lexer.column + 1,
            is_junction_word: false,
        };
        match result {
            Ok(token) if token.kind != TokenKind::End => tokens.push(token),
            Err(_) if lexer.get_rest().starts_with(';') => {
                tokens.push(create_token(TokenKind::Symbol(";"), 1));
                lexer.advance(1);
            }
            result => {
                tokens.push(create_token(TokenKind::End, 0));
                return (tokens, result.err());
            }
        }
    }
}

/// If `offset` lies in a comment `(* ... *)` of the first module of `text`, returns the offset after that.
pub fn find_comment_end(text: &str, offset: usize, file: u32) -> Result<Option<usize>> {
    let tokens = tokenize_modules(text, file)?
        .into_iter()
        .next()
        .unwrap_or_default();
    let index = tokens.partition_point(|it| (it.span.start as usize) < offset);
    if index == 0 || index == tokens.len() {
        return Ok(None);
    }
    let mut lexer = Lexer::new(text, file);
    lexer.offset = tokens[index - 1].span.end as usize;
    let mut is_block_comment = false;
    while lexer.offset < offset {
        lexer.advance(take_while(lexer.get_rest(), is_blank).len());
        is_block_comment = lexer.get_rest().starts_with("(*");
        if !lexer.skip_comment()? {
            return Ok(None);
        }
    }
    Ok(is_block_comment.then_some(lexer.offset))
}

fn find_module_header(text: &str) -> Option<usize> {
    text.match_indices("MODULE").find_map(|(offset, _)| {
        let before = text[..offset].trim_end_matches([' ', '\t']);
        before.ends_with("----").then(|| before.len() - 4)
    })
}

fn is_blank(character: char) -> bool {
    character.is_whitespace() || character == '\u{feff}'
}

fn is_name_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

fn take_while(text: &str, predicate: impl Fn(char) -> bool) -> &str {
    &text[..text.len() - text.trim_start_matches(predicate).len()]
}

struct Lexer<'a> {
    text: &'a str,
    file: u32,
    offset: usize,
    /// 0-based.
    column: u32,
}

impl<'a> Lexer<'a> {
    fn new(text: &'a str, file: u32) -> Self {
        Self {
            text,
            file,
            offset: 0,
            column: 0,
        }
    }

    fn get_rest(&self) -> &'a str {
        &self.text[self.offset..]
    }

    fn advance(&mut self, byte_count: usize) {
        for character in self.get_rest()[..byte_count].chars() {
            self.column = match character {
                '\n' | '\r' => 0,
                '\u{feff}' if self.column == 0 => 0,
                '\t' => (self.column / TAB_WIDTH + 1) * TAB_WIDTH,
                _ => self.column + character.len_utf16() as u32,
            };
        }
        self.offset += byte_count;
    }

    fn get_span(&self, byte_count: usize) -> Span {
        Span {
            file: self.file,
            start: self.offset as u32,
            end: (self.offset + byte_count) as u32,
        }
    }

    fn read_module(&mut self) -> Result<Vec<Token>> {
        let mut tokens: Vec<Token> = Vec::new();
        let mut depth = 0;
        loop {
            let token = self.read_token()?;
            let follows_separator =
                (tokens.last()).is_some_and(|last| last.kind == TokenKind::Symbol("----"));
            let is_last = match token.kind {
                TokenKind::Symbol("MODULE") if follows_separator => {
                    depth += 1;
                    false
                }
                TokenKind::Symbol("====") => {
                    depth -= 1;
                    depth <= 0
                }
                TokenKind::End => true,
                _ => false,
            };
            let end = Token {
                kind: TokenKind::End,
                ..token
            };
            tokens.push(token);
            if is_last {
                tokens.push(end);
                return Ok(tokens);
            }
        }
    }

    fn skip_whitespace_and_comments(&mut self) -> Result<()> {
        loop {
            self.advance(take_while(self.get_rest(), is_blank).len());
            if !self.skip_comment()? {
                return Ok(());
            }
        }
    }

    /// Returns whether a comment starts at the current offset.
    fn skip_comment(&mut self) -> Result<bool> {
        let rest = self.get_rest();
        if rest.starts_with(r"\*") {
            self.advance(rest.find(['\n', '\r']).unwrap_or(rest.len()));
        } else if rest.starts_with("(*") {
            let (mut depth, mut length) = (1, 2);
            while depth > 0 {
                (depth, length) = match rest.as_bytes().get(length..length + 2) {
                    Some(b"(*") => (depth + 1, length + 2),
                    Some(b"*)") => (depth - 1, length + 2),
                    Some(_) => (depth, length + 1),
                    None => return Err(self.create_error(2, "this comment has no `*)`")),
                };
            }
            self.advance(length);
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn create_error(&self, byte_count: usize, message: &str) -> Box<Diagnostic> {
        Diagnostic::invalid(self.get_span(byte_count), message)
    }

    fn read_token(&mut self) -> Result<Token> {
        self.skip_whitespace_and_comments()?;
        let rest = self.get_rest();
        let (kind, length) = match rest.chars().next() {
            None => (TokenKind::End, 0),
            Some('"') => self.scan_string()?,
            Some('ℕ') => (TokenKind::Identifier("Nat".into()), 'ℕ'.len_utf8()),
            Some('ℤ') => (TokenKind::Identifier("Int".into()), 'ℤ'.len_utf8()),
            Some('ℝ') => (TokenKind::Identifier("Real".into()), 'ℝ'.len_utf8()),
            Some(first) if is_name_character(first) => scan_word(rest),
            Some(first) => scan_symbol(rest).ok_or_else(|| {
                self.create_error(first.len_utf8(), &format!("unexpected character {first:?}"))
            })?,
        };
        let token = Token {
            kind,
            span: self.get_span(length),
            column: self.column + 1,
            is_junction_word: matches!(&rest[..length], r"\land" | r"\lor"),
        };
        self.advance(length);
        Ok(token)
    }

    fn scan_string(&self) -> Result<(TokenKind, usize)> {
        let mut value = String::new();
        let mut characters = self.get_rest().char_indices().skip(1);
        while let Some((offset, character)) = characters.next() {
            match character {
                '"' => return Ok((TokenKind::String(value), offset + 1)),
                '\n' | '\r' => break,
                '\\' => value.push(match characters.next() {
                    Some((_, 'n')) => '\n',
                    Some((_, 't')) => '\t',
                    Some((_, 'r')) => '\r',
                    Some((_, 'f')) => '\x0c',
                    Some((_, escaped @ ('"' | '\\'))) => escaped,
                    _ => return Err(self.create_error(offset + 1, "unknown escape sequence")),
                }),
                _ => value.push(character),
            }
        }
        Err(self.create_error(1, "this string has no closing quotation mark"))
    }
}

fn scan_word(text: &str) -> (TokenKind, usize) {
    let word = take_while(text, is_name_character);
    if let Some(prefix) = ["WF_", "SF_"].into_iter().find(|&it| word.starts_with(it)) {
        return (TokenKind::Symbol(prefix), prefix.len());
    }
    if word.bytes().all(|byte| byte.is_ascii_digit()) {
        let fraction = text[word.len()..].strip_prefix('.').unwrap_or_default();
        return match take_while(fraction, |character| character.is_ascii_digit()).len() {
            0 => (TokenKind::Number(word.parse().ok()), word.len()),
            digit_count => (TokenKind::Number(None), word.len() + 1 + digit_count),
        };
    }
    let is_uppercase = word.len() > 1 && word.bytes().all(|byte| byte.is_ascii_uppercase());
    let keyword = is_uppercase.then(|| KEYWORDS.split(' ').find(|&keyword| keyword == word));
    let kind = match keyword.flatten() {
        Some(keyword) => TokenKind::Symbol(keyword),
        None if word == "_" => TokenKind::Symbol("_"),
        None => TokenKind::Identifier(word.into()),
    };
    (kind, word.len())
}

fn scan_symbol(text: &str) -> Option<(TokenKind, usize)> {
    for (rule, character) in [("----", '-'), ("====", '=')] {
        if text.starts_with(rule) {
            let length = take_while(text, |next| next == character).len();
            return Some((TokenKind::Symbol(rule), length));
        }
    }
    if let Some(length) = scan_step_label(text) {
        return Some((TokenKind::Step, length));
    }
    let mut longest = (text.char_indices().nth(SYMBOL_CHARACTERS)).map_or(text.len(), |it| it.0);
    if let Some(rest) = text.strip_prefix('\\') {
        let radix = match rest.chars().next() {
            Some('b' | 'B') => Some(2),
            Some('o' | 'O') => Some(8),
            Some('h' | 'H') => Some(16),
            _ => None,
        };
        if let Some(radix) = radix
            && let digits = take_while(&rest[1..], |character| character.is_digit(radix))
            && !digits.is_empty()
        {
            let value = i32::from_str_radix(digits, radix).ok();
            return Some((TokenKind::Number(value), digits.len() + 2));
        }
        let word = take_while(rest, |character| character.is_ascii_alphabetic());
        longest = longest.max(word.len().min(r"\sqsubseteq".len()) + 1);
    }
    (1..=longest).rev().find_map(|length| {
        let symbol = SYMBOLS.get(text.get(..length)?)?;
        Some((TokenKind::Symbol(symbol), length))
    })
}

/// Returns the length of a label such as `<1>a.` at the start of `text`.
fn scan_step_label(text: &str) -> Option<usize> {
    let rest = text.strip_prefix('<')?;
    let level = match rest.chars().next()? {
        '*' | '+' => &rest[..1],
        _ => take_while(rest, |character| character.is_ascii_digit()),
    };
    let rest = rest[level.len()..].strip_prefix('>')?;
    if level.is_empty() || rest.starts_with('>') {
        return None;
    }
    let rest = rest.trim_start_matches(is_name_character);
    Some(text.len() - rest.trim_start_matches('.').len())
}
