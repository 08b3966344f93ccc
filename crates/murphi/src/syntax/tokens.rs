//! The parser's input: a token sequence with a nesting counter and a fatal error.

use std::cell::{Cell, OnceCell};

use peg::RuleResult;

use super::lexer::{Token, TokenKind};
use crate::error::Diagnostic;
use crate::limits::MAX_NESTING_DEPTH;
use crate::typed::Span;

/// The first error in a sequence of tokens.
pub struct SyntaxError {
    pub diagnostic: Diagnostic,
    pub token_index: usize,
    /// The error is between two top-level items.
    pub is_top_level: bool,
}

pub struct TokenStream<'a> {
    tokens: &'a [Token<'a>],
    depth: Cell<usize>,
    /// Once it is set, no token matches, so the parser unwinds without trying alternatives.
    fatal_error: OnceCell<Diagnostic>,
}

impl<'a> TokenStream<'a> {
    /// `tokens` ends with [`TokenKind::End`].
    pub fn new(tokens: &'a [Token<'a>]) -> Self {
        Self {
            tokens,
            depth: Cell::new(0),
            fatal_error: OnceCell::new(),
        }
    }

    fn get_token(&self, index: usize) -> Option<&Token<'a>> {
        self.tokens
            .get(index)
            .filter(|_| self.fatal_error.get().is_none())
    }

    /// Returns the span of the tokens `start..end`, which is not empty.
    pub fn get_span(&self, start: usize, end: usize) -> Span {
        self.tokens[start].span.extend_to(self.tokens[end - 1].span)
    }

    pub fn abort_parse(&self, span: Span, message: String) -> &'static str {
        self.fatal_error
            .get_or_init(|| Diagnostic::new(span, message));
        "valid input"
    }

    pub fn get_fatal_error(&self) -> Option<SyntaxError> {
        let diagnostic = self.fatal_error.get()?.clone();
        let offset = diagnostic.span.map_or(0, |span| span.start);
        Some(SyntaxError {
            diagnostic,
            token_index: (self.tokens).partition_point(|token| token.span.start < offset),
            is_top_level: false,
        })
    }

    pub fn enter_nesting(&self, index: usize) -> Result<(), &'static str> {
        if self.depth.get() == MAX_NESTING_DEPTH {
            let message = format!("nesting exceeds the limit of {MAX_NESTING_DEPTH} levels");
            return Err(self.abort_parse(self.tokens[index].span, message));
        }
        self.depth.set(self.depth.get() + 1);
        Ok(())
    }

    pub fn leave_nesting(&self) {
        self.depth.set(self.depth.get() - 1);
    }

    pub fn describe_error(&self, error: &peg::error::ParseError<usize>) -> SyntaxError {
        let token_index = error.location.min(self.tokens.len() - 1);
        let token = self.tokens[token_index];
        let found = match token.kind {
            TokenKind::End => "the end of the file".to_owned(),
            TokenKind::String => "a string".to_owned(),
            _ => format!("`{}`", token.text),
        };
        let mut expected: Vec<_> = error
            .expected
            .tokens()
            .filter(|text| !text.is_empty())
            .map(|text| text.replace('"', "`"))
            .collect();
        let last = expected.pop().unwrap_or_default();
        let separator = if expected.is_empty() { "" } else { " or " };
        let others = expected.join(", ");
        let message = format!("expected {others}{separator}{last}, found {found}");
        SyntaxError {
            diagnostic: Diagnostic::new(token.span, message),
            token_index,
            is_top_level: error.expected.tokens().any(|text| text == "a declaration"),
        }
    }
}

impl peg::Parse for TokenStream<'_> {
    type PositionRepr = usize;

    fn start(&self) -> usize {
        0
    }

    fn is_eof(&self, index: usize) -> bool {
        index >= self.tokens.len()
    }

    fn position_repr(&self, index: usize) -> usize {
        index
    }
}

impl<'input, 'a> peg::ParseElem<'input> for TokenStream<'a> {
    type Element = Token<'a>;

    fn parse_elem(&'input self, index: usize) -> RuleResult<Token<'a>> {
        match self.get_token(index) {
            Some(&token) => RuleResult::Matched(index + 1, token),
            None => RuleResult::Failed,
        }
    }
}

impl peg::ParseLiteral for TokenStream<'_> {
    fn parse_string_literal(&self, index: usize, literal: &str) -> RuleResult<()> {
        match self.get_token(index) {
            Some(token) if token.kind == TokenKind::Symbol && token.text == literal => {
                RuleResult::Matched(index + 1, ())
            }
            _ => RuleResult::Failed,
        }
    }
}
