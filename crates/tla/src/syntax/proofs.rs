//! Theorem statements, and the skipping of proofs.

use super::ast::{Syntax, SyntaxKind};
use super::expressions::{finish_syntax, parse_argument, parse_expression};
use super::lexer::TokenKind;
use super::{Cursor, units};
use crate::Result;

/// Parses an expression or `ASSUME ... PROVE ...`.
pub fn parse_statement(cursor: &mut Cursor) -> Result<Syntax> {
    let start = cursor.get_span();
    if cursor.is_identifier(0) && cursor.peek_symbol(1) == "::" {
        cursor.advance();
        cursor.advance();
    }
    if !cursor.accept_symbol("ASSUME") {
        return parse_expression(cursor);
    }
    cursor.parse_list(|cursor| cursor.parse_nested(skip_hypothesis))?;
    cursor.expect_symbol("PROVE")?;
    parse_expression(cursor)?;
    let kind = SyntaxKind::Unsupported("ASSUME ... PROVE");
    Ok(finish_syntax(cursor, start, kind))
}

fn skip_hypothesis(cursor: &mut Cursor) -> Result<()> {
    let is_new = cursor.accept_symbol("NEW");
    let has_level = match cursor.peek_kind(0) {
        TokenKind::Symbol(keyword) => matches!(*keyword, "CONSTANT" | "VARIABLE"),
        TokenKind::Identifier(word) => matches!(word.as_str(), "STATE" | "ACTION" | "TEMPORAL"),
        _ => false,
    };
    if has_level {
        cursor.advance();
    } else if !is_new {
        return parse_statement(cursor).map(drop);
    }
    units::parse_parameter(cursor)?;
    if cursor.accept_symbol(r"\in") {
        parse_expression(cursor)?;
    }
    Ok(())
}

/// Skips the proof at the cursor, if there is one. A structured proof ends with the proof of a
/// `QED` step that no further step follows.
pub fn skip_proof(cursor: &mut Cursor) -> Result<()> {
    loop {
        cursor.accept_symbol("PROOF");
        if cursor.accept_symbol("BY") {
            skip_facts(cursor)?;
        } else if matches!(cursor.peek_symbol(0), "OBVIOUS" | "OMITTED") {
            cursor.advance();
        }
        if *cursor.peek_kind(0) != TokenKind::Step {
            return Ok(());
        }
        while !cursor.accept_symbol("QED") {
            if let TokenKind::End | TokenKind::Symbol("====" | "THEOREM" | "LEMMA") =
                cursor.peek_kind(0)
            {
                return Err(cursor.report_unexpected("a `QED` step"));
            }
            cursor.advance();
        }
    }
}

/// Skips what follows `BY`, `USE` or `HIDE`.
pub fn skip_facts(cursor: &mut Cursor) -> Result<()> {
    let skip_fact = |cursor: &mut Cursor| {
        cursor.accept_symbol("MODULE");
        parse_argument(cursor)
    };
    cursor.accept_symbol("ONLY");
    if !matches!(cursor.peek_symbol(0), "DEF" | "DEFS") {
        cursor.parse_list(skip_fact)?;
    }
    if cursor.accept_symbol("DEF") || cursor.accept_symbol("DEFS") {
        cursor.parse_list(skip_fact)?;
    }
    Ok(())
}
