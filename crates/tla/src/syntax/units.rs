//! Modules, declarations and definitions.

use super::ast::{Definition, Instance, Module, Name, Parameter, SyntaxKind, Unit};
use super::expressions::{finish_syntax, parse_argument, parse_expression};
use super::keywords::parse_bound;
use super::lexer::TokenKind;
use super::operators::{Operator, is_postfix};
use super::{Cursor, proofs};
use crate::limits::ERROR_LIMIT;
use crate::{Binder, Result};

pub fn parse_module(cursor: &mut Cursor) -> Result<Module> {
    cursor.expect_symbol("----")?;
    cursor.expect_symbol("MODULE")?;
    let name = cursor.expect_identifier()?;
    cursor.expect_symbol("----")?;
    let extends = match cursor.accept_symbol("EXTENDS") {
        true => cursor.parse_list(Cursor::expect_identifier)?,
        false => Vec::new(),
    };
    let (mut units, is_top_level) = (Vec::new(), cursor.depth == 0);
    while !cursor.accept_symbol("====") {
        let start = cursor.index;
        match parse_unit(cursor) {
            Ok(unit) => units.extend(unit),
            Err(error) => {
                if is_top_level {
                    find_later_errors(cursor, start);
                }
                return Err(error);
            }
        }
    }
    Ok(Module {
        name,
        extends,
        units,
    })
}

/// Parses on after the invalid unit at the token `start`, from the next definition that is not indented further.
fn find_later_errors(cursor: &mut Cursor, mut start: usize) {
    while cursor.later_errors.len() < ERROR_LIMIT {
        (cursor.index, cursor.bullet_column, cursor.depth) = (start, 0, 0);
        let column = cursor.get_token(0).column;
        loop {
            cursor.advance();
            let is_definition =
                cursor.is_identifier(0) && matches!(cursor.peek_symbol(1), "==" | "(" | "[");
            match cursor.peek_kind(0) {
                TokenKind::End | TokenKind::Symbol("====") => return,
                _ if is_definition && cursor.get_token(0).column <= column => break,
                _ => {}
            }
        }
        let error = loop {
            start = cursor.index;
            if cursor.peek_symbol(0) == "====" {
                return;
            } else if let Err(error) = parse_unit(cursor) {
                break error;
            }
        };
        cursor.later_errors.push(*error);
    }
}

/// Returns `None` for a unit that does not affect model checking.
fn parse_unit(cursor: &mut Cursor) -> Result<Option<Unit>> {
    Ok(match cursor.peek_symbol(0) {
        "----" if cursor.peek_symbol(1) == "MODULE" => {
            Some(Unit::Module(cursor.parse_nested(parse_module)?))
        }
        "----" => {
            cursor.advance();
            None
        }
        "CONSTANT" | "CONSTANTS" => {
            cursor.advance();
            Some(Unit::Constants(cursor.parse_list(parse_parameter)?))
        }
        "VARIABLE" | "VARIABLES" => {
            cursor.advance();
            let names = cursor.parse_list(Cursor::expect_identifier)?;
            Some(Unit::Variables(names))
        }
        "ASSUME" | "ASSUMPTION" | "AXIOM" => {
            let is_axiom = cursor.peek_symbol(0) == "AXIOM";
            let name = parse_statement_name(cursor)?;
            let formula = parse_expression(cursor)?;
            match is_axiom {
                true => name.map(|name| Unit::Theorem(name, formula)),
                false => Some(Unit::Assumption(name, formula)),
            }
        }
        "THEOREM" | "LEMMA" | "PROPOSITION" | "COROLLARY" => {
            let name = parse_statement_name(cursor)?;
            let statement = proofs::parse_statement(cursor)?;
            proofs::skip_proof(cursor)?;
            name.map(|name| Unit::Theorem(name, statement))
        }
        "USE" | "HIDE" => {
            cursor.advance();
            proofs::skip_facts(cursor)?;
            None
        }
        _ => {
            let is_local = cursor.accept_symbol("LOCAL");
            Some(match cursor.peek_symbol(0) {
                "INSTANCE" => parse_instance(cursor, None, Vec::new(), is_local)?,
                "RECURSIVE" => parse_let_unit(cursor)?,
                _ => parse_definition(cursor, is_local, "a definition or `====`")?,
            })
        }
    })
}

/// Skips the keyword of an assumption or theorem, and parses the optional `Name ==` after it.
fn parse_statement_name(cursor: &mut Cursor) -> Result<Option<Name>> {
    cursor.advance();
    if cursor.peek_symbol(1) != "==" {
        return Ok(None);
    }
    let name = cursor.expect_identifier()?;
    cursor.advance();
    Ok(Some(name))
}

pub fn parse_let_unit(cursor: &mut Cursor) -> Result<Unit> {
    match cursor.accept_symbol("RECURSIVE") {
        true => Ok(Unit::Recursive(cursor.parse_list(parse_parameter)?)),
        false => parse_definition(cursor, false, "a definition or `IN`"),
    }
}

/// Parses `x`, `Op(_, _)`, `_ + _`, `-. _` or `_ ^+`.
pub fn parse_parameter(cursor: &mut Cursor) -> Result<Parameter> {
    if let Some(operator) = Operator::find_prefix(cursor.peek_symbol(0)) {
        let name = cursor.take_name(operator.name);
        cursor.expect_symbol("_")?;
        return Ok(Parameter { name, arity: 1 });
    }
    if cursor.accept_symbol("_") {
        let symbol = cursor.peek_symbol(0);
        if !is_postfix(symbol) && Operator::find_infix(symbol).is_none() {
            return Err(cursor.report_unexpected("an infix or postfix operator"));
        }
        let name = cursor.take_name(symbol);
        let arity = match is_postfix(symbol) {
            true => 1,
            false => cursor.expect_symbol("_").map(|()| 2)?,
        };
        return Ok(Parameter { name, arity });
    }
    let name = cursor.expect_identifier()?;
    let mut arity = 0;
    if cursor.accept_symbol("(") {
        arity = cursor.parse_list(|cursor| cursor.expect_symbol("_"))?.len();
        cursor.expect_symbol(")")?;
    }
    Ok(Parameter { name, arity })
}

fn parse_definition(cursor: &mut Cursor, is_local: bool, expected: &str) -> Result<Unit> {
    let start = cursor.get_span();
    let parse_operand = |cursor: &mut Cursor| -> Result<Parameter> {
        let name = cursor.expect_identifier()?;
        Ok(Parameter { name, arity: 0 })
    };
    let mut bounds = None;
    let (name, parameters) = match cursor.peek_symbol(1) {
        _ if cursor.peek_symbol(0) == "-." => {
            (cursor.take_name("-."), vec![parse_operand(cursor)?])
        }
        _ if !cursor.is_identifier(0) => return Err(cursor.report_unexpected(expected)),
        symbol if is_postfix(symbol) => {
            let operand = parse_operand(cursor)?;
            (cursor.take_name(symbol), vec![operand])
        }
        symbol if Operator::find_infix(symbol).is_some() && cursor.peek_symbol(3) == "==" => {
            let left = parse_operand(cursor)?;
            (cursor.take_name(symbol), vec![left, parse_operand(cursor)?])
        }
        _ => {
            let name = cursor.expect_identifier()?;
            let mut parameters = Vec::new();
            if cursor.accept_symbol("(") {
                parameters = cursor.parse_list(parse_parameter)?;
                cursor.expect_symbol(")")?;
            } else if cursor.accept_symbol("[") {
                bounds = Some(cursor.parse_list(parse_bound)?);
                cursor.expect_symbol("]")?;
            }
            (name, parameters)
        }
    };
    cursor.expect_symbol("==")?;
    if bounds.is_none() && cursor.peek_symbol(0) == "INSTANCE" {
        return parse_instance(cursor, Some(name), parameters, is_local);
    }
    let mut body = parse_expression(cursor)?;
    let is_function = bounds.is_some();
    if let Some(bounds) = bounds {
        let kind = SyntaxKind::Binder(Binder::Function, bounds, body.into());
        body = finish_syntax(cursor, start, kind);
    }
    Ok(Unit::Definition(Definition {
        name,
        parameters,
        body,
        span: cursor.extend_span(start),
        is_function,
        is_local,
    }))
}

fn parse_instance(
    cursor: &mut Cursor,
    name: Option<Name>,
    parameters: Vec<Parameter>,
    is_local: bool,
) -> Result<Unit> {
    cursor.expect_symbol("INSTANCE")?;
    let module = cursor.expect_identifier()?;
    let mut substitutions = Vec::new();
    if cursor.accept_symbol("WITH") {
        substitutions = cursor.parse_list(|cursor| {
            let parameter = match cursor.peek_symbol(0) {
                "" => cursor.expect_identifier()?,
                symbol => cursor.take_name(symbol),
            };
            cursor.expect_symbol("<-")?;
            Ok((parameter, parse_argument(cursor)?))
        })?;
    }
    Ok(Unit::Instance(Instance {
        name,
        parameters,
        module,
        substitutions,
        is_local,
    }))
}
