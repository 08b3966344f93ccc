//! Expressions in braces, square brackets and angle brackets.

use super::Cursor;
use super::ast::{Name, Syntax, SyntaxKind};
use super::expressions::{parse_expression, parse_field_name, parse_key, parse_subscript};
use super::keywords::{measure_pattern, parse_bound};
use super::lexer::TokenKind;
use crate::{Binder, Builtin, Result};

/// Whether the cursor is at a bound that `separator` follows before the enclosing bracket closes.
fn is_bound_before(cursor: &Cursor, separator: &str) -> bool {
    let pattern_length = measure_pattern(cursor);
    pattern_length > 0
        && cursor.peek_symbol(pattern_length) == r"\in"
        && has_separator(cursor, pattern_length, separator)
}

/// Whether `separator` occurs at least `start` tokens ahead and before the enclosing bracket closes,
/// outside other brackets, the bounds of quantifiers and the definitions of a `LET`.
pub fn has_separator(cursor: &Cursor, start: usize, separator: &str) -> bool {
    let (mut depth, mut open_quantifier_count) = (0, 0);
    for distance in start.. {
        match cursor.peek_symbol(distance) {
            // A field may be named like a keyword.
            "LET" | "IN" | "CHOOSE"
                if cursor.peek_symbol(distance - 1) == "."
                    || matches!(cursor.peek_symbol(distance + 1), "|->" | ":") => {}
            "(" | "[" | "{" | "<<" | "LET" => depth += 1,
            ")" | "]" | "]_" | "}" | ">>" | ">>_" | "IN" if depth > 0 => depth -= 1,
            ")" | "]" | "]_" | "}" | ">>" | ">>_" => break,
            "" if *cursor.peek_kind(distance) == TokenKind::End => break,
            _ if depth > 0 => {}
            r"\A" | r"\E" | "CHOOSE" => open_quantifier_count += 1,
            ":" if open_quantifier_count > 0 => open_quantifier_count -= 1,
            symbol if symbol == separator && open_quantifier_count == 0 => return true,
            _ => {}
        }
    }
    false
}

pub fn parse_braces(cursor: &mut Cursor) -> Result<SyntaxKind> {
    cursor.expect_symbol("{")?;
    let kind = if cursor.peek_symbol(0) == "}" {
        SyntaxKind::Builtin(Builtin::SetLiteral, Vec::new())
    } else if is_bound_before(cursor, ":") {
        let bound = parse_bound(cursor)?;
        cursor.expect_symbol(":")?;
        let predicate = parse_expression(cursor)?;
        SyntaxKind::Binder(Binder::Filter, vec![bound], predicate.into())
    } else {
        let first_string = cursor.strings.len();
        let mut elements = cursor.parse_list(parse_expression)?;
        if elements.len() == 1 && cursor.accept_symbol(":") {
            // TLC ranks the strings of the bounds before those of the element.
            let element_strings = cursor.strings.split_off(first_string);
            let bounds = cursor.parse_list(parse_bound)?;
            cursor.strings.extend(element_strings);
            SyntaxKind::Binder(Binder::Map, bounds, elements.remove(0).into())
        } else {
            SyntaxKind::Builtin(Builtin::SetLiteral, elements)
        }
    };
    cursor.expect_symbol("}")?;
    Ok(kind)
}

pub fn parse_tuple(cursor: &mut Cursor) -> Result<SyntaxKind> {
    cursor.expect_symbol("<<")?;
    let mut elements = match cursor.peek_symbol(0) {
        ">>" => Vec::new(),
        _ => cursor.parse_list(parse_expression)?,
    };
    if elements.len() == 1 && cursor.accept_symbol(">>_") {
        elements.push(parse_subscript(cursor)?);
        return Ok(SyntaxKind::Builtin(Builtin::ActionAndChange, elements));
    }
    cursor.expect_symbol(">>")?;
    Ok(SyntaxKind::Builtin(Builtin::Tuple, elements))
}

pub fn parse_square_brackets(cursor: &mut Cursor) -> Result<SyntaxKind> {
    cursor.expect_symbol("[")?;
    let kind = if cursor.peek_symbol(1) == "|->" {
        SyntaxKind::Record(parse_fields(cursor, "|->")?)
    } else if cursor.peek_symbol(1) == ":" {
        SyntaxKind::RecordSet(parse_fields(cursor, ":")?)
    } else if is_bound_before(cursor, "|->") {
        let bounds = cursor.parse_list(parse_bound)?;
        cursor.expect_symbol("|->")?;
        SyntaxKind::Binder(Binder::Function, bounds, parse_expression(cursor)?.into())
    } else {
        let first = parse_expression(cursor)?;
        if cursor.accept_symbol("]_") {
            let operands = vec![first, parse_subscript(cursor)?];
            return Ok(SyntaxKind::Builtin(Builtin::ActionOrStutter, operands));
        } else if cursor.accept_symbol("->") {
            SyntaxKind::Builtin(Builtin::FunctionSet, vec![first, parse_expression(cursor)?])
        } else if cursor.accept_symbol("EXCEPT") {
            SyntaxKind::Except(first.into(), cursor.parse_list(parse_update)?)
        } else {
            return Err(cursor.report_unexpected("`EXCEPT`, `->` or `]_`"));
        }
    };
    cursor.expect_symbol("]")?;
    Ok(kind)
}

fn parse_fields(cursor: &mut Cursor, separator: &str) -> Result<Vec<(Name, Syntax)>> {
    cursor.parse_list(|cursor| {
        let name = parse_field_name(cursor)?;
        cursor.expect_symbol(separator)?;
        Ok((name, parse_expression(cursor)?))
    })
}

fn parse_update(cursor: &mut Cursor) -> Result<(Vec<Syntax>, Syntax)> {
    cursor.expect_symbol("!")?;
    let mut path = vec![parse_key(cursor)?];
    while !cursor.accept_symbol("=") {
        path.push(parse_key(cursor)?);
    }
    Ok((path, parse_expression(cursor)?))
}
