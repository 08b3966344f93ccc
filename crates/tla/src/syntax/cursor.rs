//! A position in a list of tokens, with the column rule of bulleted lists.

use super::ast::Name;
use super::lexer::{Token, TokenKind};
use crate::limits::{NESTING_LIMIT, grow_stack};
use crate::{Diagnostic, Result, Span};

pub struct Cursor<'a> {
    /// Ends with `TokenKind::End`.
    tokens: &'a [Token],
    pub(crate) index: usize,
    /// The column of the innermost bulleted list. A token at or left of it ends the list item.
    pub(super) bullet_column: u32,
    pub(super) depth: usize,
    /// Within a PlusCal statement, `:=` and `||` end an expression.
    pub is_in_statement: bool,
    /// The consumed string literals, in the order in which TLC ranks them.
    pub strings: Vec<String>,
    /// The errors of a module after the one that its parser returns.
    pub later_errors: Vec<Diagnostic>,
}

impl<'a> Cursor<'a> {
    pub fn new(tokens: &'a [Token]) -> Self {
        Self {
            tokens,
            index: 0,
            bullet_column: 0,
            depth: 0,
            is_in_statement: false,
            strings: Vec::new(),
            later_errors: Vec::new(),
        }
    }

    /// Ignores the column rule.
    pub fn get_token(&self, distance: usize) -> &'a Token {
        &self.tokens[(self.index + distance).min(self.tokens.len() - 1)]
    }

    pub fn peek_kind(&self, distance: usize) -> &'a TokenKind {
        let token = self.get_token(distance);
        match token.column > self.bullet_column {
            true => &token.kind,
            false => &TokenKind::End,
        }
    }

    /// Returns the empty string for a token that is no symbol.
    pub fn peek_symbol(&self, distance: usize) -> &'static str {
        match self.peek_kind(distance) {
            TokenKind::Symbol(symbol) => symbol,
            _ => "",
        }
    }

    pub fn is_identifier(&self, distance: usize) -> bool {
        matches!(self.peek_kind(distance), TokenKind::Identifier(_))
    }

    pub fn get_span(&self) -> Span {
        self.get_token(0).span
    }

    /// Extends `start` to the end of the last consumed token.
    pub fn extend_span(&self, start: Span) -> Span {
        let end = self.tokens[self.index.saturating_sub(1)].span.end;
        Span {
            end: end.max(start.end),
            ..start
        }
    }

    pub fn advance(&mut self) -> Span {
        let span = self.get_span();
        if let TokenKind::String(text) = &self.get_token(0).kind {
            self.strings.push(text.clone());
        }
        self.index = (self.index + 1).min(self.tokens.len() - 1);
        span
    }

    pub fn accept_symbol(&mut self, symbol: &str) -> bool {
        let is_present = self.peek_symbol(0) == symbol;
        if is_present {
            self.advance();
        }
        is_present
    }

    pub fn expect_symbol(&mut self, symbol: &str) -> Result<()> {
        match self.accept_symbol(symbol) {
            true => Ok(()),
            false => Err(self.report_unexpected(&format!("`{symbol}`"))),
        }
    }

    pub fn expect_identifier(&mut self) -> Result<Name> {
        match self.peek_kind(0) {
            TokenKind::Identifier(text) => Ok(self.take_name(text)),
            _ => Err(self.report_unexpected("a name")),
        }
    }

    /// Consumes the next token as a name with `text`.
    pub fn take_name(&mut self, text: &str) -> Name {
        Name {
            text: text.to_owned(),
            span: self.advance(),
        }
    }

    pub fn report_unexpected(&self, expected: &str) -> Box<Diagnostic> {
        let token = self.get_token(0);
        let found = match &token.kind {
            TokenKind::Identifier(text) => format!("`{text}`"),
            TokenKind::Symbol(text) => format!("`{text}`"),
            TokenKind::Number(_) => "a number".to_owned(),
            TokenKind::String(_) => "a string".to_owned(),
            TokenKind::Step => "a proof step".to_owned(),
            TokenKind::End => "the end of the file".to_owned(),
        };
        let mut message = format!("expected {expected}, found {found}");
        if token.column <= self.bullet_column && token.kind != TokenKind::End {
            let column = self.bullet_column;
            message += &format!(", which is not indented past the list bullet in column {column}");
        }
        Diagnostic::invalid(token.span, message)
    }

    /// Parses one or more items that commas separate.
    pub fn parse_list<T>(&mut self, parse: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![parse(self)?];
        while self.accept_symbol(",") {
            items.push(parse(self)?);
        }
        Ok(items)
    }

    /// Counts one more level of the tree, until the enclosing `parse_nested` returns.
    pub fn increase_depth(&mut self) -> Result<()> {
        self.depth += 1;
        if self.depth > NESTING_LIMIT {
            let feature = format!("nesting of more than {NESTING_LIMIT} levels");
            return Err(Diagnostic::unsupported(self.get_span(), feature));
        }
        Ok(())
    }

    pub fn parse_nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let depth = self.depth;
        self.increase_depth()?;
        let result = grow_stack(|| parse(self));
        self.depth = depth;
        result
    }
}
