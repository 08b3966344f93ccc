//! The expressions that begin with a keyword or a quantifier, and bound names.

use super::ast::{Bound, Name, SyntaxKind};
use super::expressions::{parse_expression, parse_subscript};
use super::{Cursor, units};
use crate::{Binder, Builtin, Result};

pub fn parse_keyword_expression(cursor: &mut Cursor) -> Result<SyntaxKind> {
    let parse_after = |cursor: &mut Cursor, symbol| {
        cursor.expect_symbol(symbol)?;
        parse_expression(cursor)
    };
    Ok(match cursor.peek_symbol(0) {
        "IF" => {
            let operands = ["IF", "THEN", "ELSE"].into_iter();
            let operands = operands.map(|keyword| parse_after(cursor, keyword));
            SyntaxKind::Builtin(Builtin::If, operands.collect::<Result<_>>()?)
        }
        "CASE" => {
            let mut arms = vec![(parse_after(cursor, "CASE")?, parse_after(cursor, "->")?)];
            let mut other = None;
            while other.is_none() && cursor.accept_symbol("[]") {
                match cursor.accept_symbol("OTHER") {
                    true => other = Some(parse_after(cursor, "->")?.into()),
                    false => arms.push((parse_expression(cursor)?, parse_after(cursor, "->")?)),
                }
            }
            SyntaxKind::Case(arms, other)
        }
        "LET" => {
            cursor.advance();
            let mut definitions = vec![units::parse_let_unit(cursor)?];
            while cursor.peek_symbol(0) != "IN" {
                definitions.push(units::parse_let_unit(cursor)?);
            }
            SyntaxKind::Let(definitions, parse_after(cursor, "IN")?.into())
        }
        "LAMBDA" => {
            cursor.advance();
            let parameters = cursor.parse_list(Cursor::expect_identifier)?;
            SyntaxKind::Lambda(parameters, parse_after(cursor, ":")?.into())
        }
        keyword @ ("WF_" | "SF_") => {
            cursor.advance();
            let subscript = parse_subscript(cursor)?;
            let action = parse_after(cursor, "(")?;
            cursor.expect_symbol(")")?;
            let builtin = match keyword {
                "WF_" => Builtin::WeakFairness,
                _ => Builtin::StrongFairness,
            };
            SyntaxKind::Builtin(builtin, vec![action, subscript])
        }
        keyword @ (r"\A" | r"\E" | r"\AA" | r"\EE" | "CHOOSE") => {
            cursor.advance();
            if cursor.peek_symbol(measure_pattern(cursor)) == ":" {
                parse_pattern(cursor)?;
                parse_after(cursor, ":")?;
                return Ok(SyntaxKind::Unsupported(match keyword {
                    "CHOOSE" => "CHOOSE without a set",
                    r"\A" | r"\E" => "a quantifier without a set",
                    _ => "a temporal quantifier",
                }));
            }
            let (binder, bounds) = match keyword {
                "CHOOSE" => (Binder::Choose, vec![parse_bound(cursor)?]),
                r"\A" => (Binder::Forall, cursor.parse_list(parse_bound)?),
                r"\E" => (Binder::Exists, cursor.parse_list(parse_bound)?),
                _ => return Err(cursor.report_unexpected("names and `:`")),
            };
            SyntaxKind::Binder(binder, bounds, parse_after(cursor, ":")?.into())
        }
        _ => return Err(cursor.report_unexpected("an expression")),
    })
}

/// Counts the tokens of `x, y` or `<<x, y>>` at the cursor. Returns 0 if there is no such pattern.
pub fn measure_pattern(cursor: &Cursor) -> usize {
    let is_tuple = cursor.peek_symbol(0) == "<<";
    let mut distance = usize::from(is_tuple);
    while cursor.is_identifier(distance) {
        match (cursor.peek_symbol(distance + 1), is_tuple) {
            (",", _) => distance += 2,
            (">>", true) => return distance + 2,
            (_, true) => break,
            (_, false) => return distance + 1,
        }
    }
    0
}

/// Returns the names, and whether they form a tuple.
fn parse_pattern(cursor: &mut Cursor) -> Result<(Vec<Name>, bool)> {
    let is_tuple = cursor.accept_symbol("<<");
    let names = cursor.parse_list(Cursor::expect_identifier)?;
    if is_tuple {
        cursor.expect_symbol(">>")?;
    }
    Ok((names, is_tuple))
}

pub fn parse_bound(cursor: &mut Cursor) -> Result<Bound> {
    let (names, is_tuple) = parse_pattern(cursor)?;
    cursor.expect_symbol(r"\in")?;
    let set = parse_expression(cursor)?;
    Ok(Bound {
        names,
        is_tuple,
        set,
    })
}
