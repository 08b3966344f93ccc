//! Operators, bulleted lists and references.

use super::Cursor;
use super::ast::{Name, Segment, Syntax, SyntaxKind};
use super::brackets::{has_separator, parse_braces, parse_square_brackets, parse_tuple};
use super::keywords::parse_keyword_expression;
use super::lexer::{Token, TokenKind};
use super::operators::{Fixity, Operator, is_operator, is_postfix};
use crate::{Builtin, Diagnostic, Result, Span};

pub fn parse_expression(cursor: &mut Cursor) -> Result<Syntax> {
    parse_operand(cursor, None)
}

/// Whether all of `tokens` would be the right operand of a preceding `=`.
pub fn is_comparison_operand(tokens: &[Token]) -> bool {
    let end = tokens.last().map(|last| Token {
        kind: TokenKind::End,
        ..*last
    });
    let tokens = Vec::from_iter(tokens.iter().cloned().chain(end));
    let mut cursor = Cursor::new(&tokens);
    parse_operand(&mut cursor, Operator::find_infix("=")).is_ok()
        && cursor.index + 1 == tokens.len()
}

/// Parses the right operand of `enclosing`.
pub fn parse_operand(cursor: &mut Cursor, enclosing: Option<Operator>) -> Result<Syntax> {
    cursor.parse_nested(|cursor| {
        let start = cursor.get_span();
        let mut left = parse_prefixed(cursor)?;
        let mut previous_name = "";
        while let Some(operator) = Operator::find_infix(cursor.peek_symbol(0))
            && !(cursor.is_in_statement && matches!(operator.name, ":=" | "||"))
            && binds_tighter(operator, enclosing, cursor.get_span())?
        {
            let name = cursor.take_name(operator.name);
            let right = parse_operand(cursor, Some(operator))?;
            let variadic = match operator.name {
                r"/\" => Some(Builtin::And),
                r"\/" => Some(Builtin::Or),
                r"\X" => Some(Builtin::Product),
                _ => None,
            };
            let kind = match (variadic, left.kind) {
                (Some(_), SyntaxKind::Builtin(builtin, mut operands))
                    if previous_name == operator.name =>
                {
                    operands.push(right);
                    SyntaxKind::Builtin(builtin, operands)
                }
                (_, kind) => {
                    cursor.increase_depth()?;
                    let operands = vec![Syntax { kind, ..left }, right];
                    match variadic {
                        Some(builtin) => SyntaxKind::Builtin(builtin, operands),
                        None => create_reference(name, operands),
                    }
                }
            };
            left = finish_syntax(cursor, start, kind);
            previous_name = operator.name;
        }
        Ok(left)
    })
}

fn binds_tighter(operator: Operator, enclosing: Option<Operator>, span: Span) -> Result<bool> {
    let Some(enclosing) = enclosing else {
        return Ok(true);
    };
    if operator.lowest_precedence > enclosing.highest_precedence {
        return Ok(true);
    }
    // A prefix operator wins a conflict: `SUBSET S \ T` is `(SUBSET S) \ T`.
    if operator.highest_precedence < enclosing.lowest_precedence
        || enclosing.fixity == Fixity::Prefix
        || (enclosing.name == operator.name && operator.fixity == Fixity::LeftAssociative)
    {
        return Ok(false);
    }
    let (left, right) = (enclosing.name, operator.name);
    let message = format!("the precedences of `{left}` and `{right}` conflict; add parentheses");
    Err(Diagnostic::invalid(span, message))
}

pub fn finish_syntax(cursor: &Cursor, start: Span, kind: SyntaxKind) -> Syntax {
    let span = cursor.extend_span(start);
    Syntax { kind, span }
}

fn create_reference(name: Name, arguments: Vec<Syntax>) -> SyntaxKind {
    SyntaxKind::Reference(vec![Segment { name, arguments }])
}

fn parse_prefixed(cursor: &mut Cursor) -> Result<Syntax> {
    let start = cursor.get_span();
    if let Some(operator) = Operator::find_prefix(cursor.peek_symbol(0)) {
        let name = cursor.take_name(operator.name);
        let operand = parse_operand(cursor, Some(operator))?;
        let kind = create_reference(name, vec![operand]);
        return Ok(finish_syntax(cursor, start, kind));
    }
    let mut operand = parse_primary(cursor)?;
    loop {
        let kind = match cursor.peek_symbol(0) {
            "[" | "." => SyntaxKind::Builtin(Builtin::Apply, vec![operand, parse_key(cursor)?]),
            symbol if is_postfix(symbol) => {
                create_reference(cursor.take_name(symbol), vec![operand])
            }
            _ => return Ok(operand),
        };
        cursor.increase_depth()?;
        operand = finish_syntax(cursor, start, kind);
    }
}

/// Parses `.field`, `[key]` or `[a, b]`.
pub fn parse_key(cursor: &mut Cursor) -> Result<Syntax> {
    let start = cursor.get_span();
    if cursor.accept_symbol(".") {
        let field = parse_field_name(cursor)?;
        return Ok(finish_syntax(cursor, start, SyntaxKind::String(field.text)));
    }
    cursor.expect_symbol("[")?;
    let mut keys = cursor.parse_list(parse_expression)?;
    cursor.expect_symbol("]")?;
    Ok(match keys.len() {
        1 => keys.remove(0),
        _ => finish_syntax(cursor, start, SyntaxKind::Builtin(Builtin::Tuple, keys)),
    })
}

/// A field may be named like a keyword.
pub fn parse_field_name(cursor: &mut Cursor) -> Result<Name> {
    match cursor.peek_symbol(0) {
        keyword if keyword.starts_with(char::is_alphabetic) => Ok(cursor.take_name(keyword)),
        _ => cursor.expect_identifier(),
    }
}

fn parse_primary(cursor: &mut Cursor) -> Result<Syntax> {
    let start = cursor.get_span();
    let kind = match cursor.peek_kind(0) {
        TokenKind::Identifier(_) => parse_reference_or_label(cursor)?,
        TokenKind::Symbol(r"/\") => parse_junction(cursor, Builtin::And)?,
        TokenKind::Symbol(r"\/") => parse_junction(cursor, Builtin::Or)?,
        TokenKind::Symbol("@") => create_reference(cursor.take_name("@"), Vec::new()),
        TokenKind::Symbol("(") => {
            cursor.advance();
            let inner = parse_expression(cursor)?;
            cursor.expect_symbol(")")?;
            return Ok(inner);
        }
        TokenKind::Symbol("{") => parse_braces(cursor)?,
        TokenKind::Symbol("[") => parse_square_brackets(cursor)?,
        TokenKind::Symbol("<<") => parse_tuple(cursor)?,
        TokenKind::Symbol(symbol) if is_operator(symbol) && cursor.peek_symbol(1) == "(" => {
            create_reference(cursor.take_name(symbol), parse_arguments(cursor)?)
        }
        TokenKind::Symbol(_) | TokenKind::End => parse_keyword_expression(cursor)?,
        TokenKind::Step => {
            cursor.advance();
            parse_selectors(cursor, Vec::new())?;
            SyntaxKind::Unsupported("a reference to a proof step")
        }
        TokenKind::Number(value) => {
            cursor.advance();
            let unsupported = SyntaxKind::Unsupported("a number that is no 32-bit integer");
            value.map_or(unsupported, SyntaxKind::Integer)
        }
        TokenKind::String(text) => SyntaxKind::String(cursor.take_name(text).text),
    };
    Ok(finish_syntax(cursor, start, kind))
}

/// Parses `\land(a, b)`, `\lor(a, b)` or a bulleted list.
fn parse_junction(cursor: &mut Cursor, builtin: Builtin) -> Result<SyntaxKind> {
    let is_application = cursor.get_token(0).is_junction_word
        && cursor.peek_symbol(1) == "("
        && has_separator(cursor, 2, ",");
    if !is_application {
        return parse_bulleted_list(cursor, builtin);
    }
    let span = cursor.advance();
    let operands = parse_arguments(cursor)?;
    if operands.len() != 2 {
        let message = format!("this operator takes 2 arguments, not {}", operands.len());
        return Err(Diagnostic::invalid(span, message));
    }
    Ok(SyntaxKind::Builtin(builtin, operands))
}

fn parse_bulleted_list(cursor: &mut Cursor, builtin: Builtin) -> Result<SyntaxKind> {
    let bullet = cursor.get_token(0);
    let outer_column = std::mem::replace(&mut cursor.bullet_column, bullet.column);
    let mut items = Vec::new();
    // TLC refuses a list that starts with `\land` or `\lor`, so that has no other reading.
    let is_bullet = |token: &Token| {
        (token.column, &token.kind) == (bullet.column, &bullet.kind)
            && (bullet.is_junction_word || !token.is_junction_word)
    };
    while is_bullet(cursor.get_token(0)) {
        cursor.advance();
        items.push(parse_expression(cursor)?);
    }
    cursor.bullet_column = outer_column;
    Ok(SyntaxKind::Builtin(builtin, items))
}

fn parse_reference_or_label(cursor: &mut Cursor) -> Result<SyntaxKind> {
    let name = cursor.expect_identifier()?;
    let arguments = parse_arguments(cursor)?;
    if cursor.accept_symbol("::") {
        return Ok(SyntaxKind::Label(name, parse_expression(cursor)?.into()));
    }
    parse_selectors(cursor, vec![Segment { name, arguments }])
}

fn parse_selectors(cursor: &mut Cursor, mut segments: Vec<Segment>) -> Result<SyntaxKind> {
    while cursor.accept_symbol("!") {
        let name = match cursor.peek_kind(0) {
            TokenKind::Number(Some(index)) => cursor.take_name(&index.to_string()),
            TokenKind::Symbol("(") => Name {
                text: String::new(),
                span: cursor.get_span(),
            },
            TokenKind::Symbol(symbol) => cursor.take_name(symbol),
            _ => cursor.expect_identifier()?,
        };
        let arguments = parse_arguments(cursor)?;
        segments.push(Segment { name, arguments });
    }
    Ok(SyntaxKind::Reference(segments))
}

fn parse_arguments(cursor: &mut Cursor) -> Result<Vec<Syntax>> {
    if !cursor.accept_symbol("(") {
        return Ok(Vec::new());
    }
    let arguments = cursor.parse_list(parse_argument)?;
    cursor.expect_symbol(")")?;
    Ok(arguments)
}

/// Parses an expression or an operator symbol without operands.
pub fn parse_argument(cursor: &mut Cursor) -> Result<Syntax> {
    let symbol = cursor.peek_symbol(0);
    let can_begin_expression = Operator::find_prefix(symbol).is_some()
        || matches!(symbol, r"/\" | r"\/")
        || cursor.peek_symbol(1) == "(";
    let is_last = matches!(cursor.peek_symbol(1), "," | ")" | "====" | "----");
    if is_operator(symbol) && (is_last || !can_begin_expression) {
        let start = cursor.get_span();
        let kind = create_reference(cursor.take_name(symbol), Vec::new());
        return Ok(finish_syntax(cursor, start, kind));
    }
    parse_expression(cursor)
}

/// Parses the `v` of `[A]_v` or `WF_v(A)`.
pub fn parse_subscript(cursor: &mut Cursor) -> Result<Syntax> {
    if !cursor.is_identifier(0) {
        return cursor.parse_nested(parse_primary);
    }
    let start = cursor.get_span();
    let mut segments = Vec::new();
    loop {
        let name = cursor.expect_identifier()?;
        // Parentheses that no `!` follows hold the action of `WF_v(A)`.
        let arguments = match cursor.peek_symbol(measure_parentheses(cursor)) {
            "!" => parse_arguments(cursor)?,
            _ => Vec::new(),
        };
        segments.push(Segment { name, arguments });
        if !cursor.accept_symbol("!") {
            let kind = SyntaxKind::Reference(segments);
            return Ok(finish_syntax(cursor, start, kind));
        }
    }
}

/// Counts the tokens of the parenthesized text at the cursor.
fn measure_parentheses(cursor: &Cursor) -> usize {
    let (mut depth, mut distance) = (0, 0);
    loop {
        match cursor.peek_kind(distance) {
            TokenKind::Symbol("(") if depth > 0 || distance == 0 => depth += 1,
            TokenKind::End => return distance,
            _ if depth == 0 => return distance,
            TokenKind::Symbol(")") => depth -= 1,
            _ => {}
        }
        distance += 1;
    }
}
