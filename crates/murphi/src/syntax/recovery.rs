//! Parses a model, and continues after a syntax error to find the next ones. A known mistake is
//! repaired; after any other error, parsing resumes at the next rule, property or function.

use super::ast::Item;
use super::grammar::parse_tokens;
use super::lexer::{Token, TokenKind, tokenize_source};
use super::mistakes::list_mistakes;
use super::tokens::SyntaxError;
use crate::error::{Diagnostic, MAX_ERROR_COUNT};

/// Recovery ends once its attempts have had this many tokens as input, so a large file is refused quickly.
const MAX_RECOVERY_TOKEN_COUNT: usize = 1 << 21;

#[rustfmt::skip]
const ITEM_KEYWORDS: [&str; 7] =
    ["rule", "ruleset", "startstate", "invariant", "liveness", "function", "procedure"];
const GROUP_CLOSERS: [&str; 3] = ["end", "endruleset", "endalias"];

/// Returns the items of `source`, or at least one error.
pub fn parse_items(source: &str) -> Result<Vec<Item>, Vec<Diagnostic>> {
    let tokens = tokenize_source(source).map_err(|diagnostic| vec![diagnostic])?;
    parse_tokens(&tokens).map_err(|error| {
        let mut recovery = Recovery {
            tokens,
            diagnostics: Vec::new(),
            parsed_token_count: 0,
            has_skipped_tokens: false,
        };
        let mut next_error = Some(error);
        while let Some(error) = next_error {
            next_error = recovery.recover_from_error(error).filter(|_| {
                recovery.diagnostics.len() < MAX_ERROR_COUNT
                    && recovery.parsed_token_count < MAX_RECOVERY_TOKEN_COUNT
            });
        }
        recovery.diagnostics
    })
}

struct Recovery<'a> {
    /// The repaired input, from where parsing last resumed.
    tokens: Vec<Token<'a>>,
    diagnostics: Vec<Diagnostic>,
    parsed_token_count: usize,
    /// If so, `tokens` may begin within a ruleset, whose `end` is then no error.
    has_skipped_tokens: bool,
}

impl Recovery<'_> {
    /// Reports `error`, changes the tokens so that it is gone, and returns the next error.
    fn recover_from_error(&mut self, error: SyntaxError) -> Option<SyntaxError> {
        let index = error.token_index;
        // The parser may accept the first token of a mistake, as a name or as a keyword.
        let starts = (index.saturating_sub(1)..=index).rev();
        let mistakes = Vec::from_iter(starts.flat_map(|start| list_mistakes(&self.tokens, start)));
        for mistake in mistakes {
            let [first, last] = [mistake.range.start, mistake.range.end - 1];
            let span = (self.tokens[first].span).extend_to(self.tokens[last].span);
            let mut repaired = self.tokens.clone();
            repaired.splice(mistake.range, mistake.replacement);
            self.parsed_token_count += repaired.len();
            let next_error = parse_tokens(&repaired).err();
            let get_offset = |error: &SyntaxError| repaired[error.token_index].span.start;
            let end = span.end.max(self.tokens[index].span.end);
            if next_error
                .as_ref()
                .is_none_or(|next| get_offset(next) >= end)
            {
                self.tokens = repaired;
                // A keyword that was declared as a name is reported once, not at each use.
                let is_name =
                    (mistake.replacement).is_some_and(|token| token.kind == TokenKind::Identifier);
                if !(is_name
                    && self
                        .diagnostics
                        .iter()
                        .any(|old| old.message == mistake.message))
                {
                    self.diagnostics
                        .push(Diagnostic::new(span, mistake.message));
                }
                return next_error;
            }
        }
        self.skip_to_next_item(error)
    }

    fn skip_to_next_item(&mut self, error: SyntaxError) -> Option<SyntaxError> {
        let is_keyword = |token: &Token, keywords: &[&str]| {
            token.kind == TokenKind::Symbol && keywords.contains(&token.text)
        };
        let closes_group = is_keyword(&self.tokens[error.token_index], &GROUP_CLOSERS);
        if !(self.has_skipped_tokens && error.is_top_level && closes_group) {
            self.diagnostics.push(error.diagnostic);
        }
        let start = (error.token_index.max(1)..self.tokens.len())
            .find(|&index| is_keyword(&self.tokens[index], &ITEM_KEYWORDS))?;
        self.tokens.drain(..start);
        self.has_skipped_tokens = true;
        self.parsed_token_count += self.tokens.len();
        parse_tokens(&self.tokens).err()
    }
}
