//! Parses the declarations of an algorithm, in either syntax.

use std::collections::HashMap;

use super::algorithm::{Algorithm, Declaration, Routine};
use super::term::{Arguments, Term, convert_syntax, convert_unit};
use crate::limits::EXPANSION_LIMIT;
use crate::syntax::lexer::{Token, TokenKind};
use crate::syntax::{Cursor, parse_expression, parse_let_unit};
use crate::{Builtin, Diagnostic, Result, Span};

#[derive(Default)]
pub struct Parser {
    pub algorithm: Algorithm,
    pub has_braces: bool,
    /// The parameters of each macro, and the index of the first token of its body.
    pub macros: HashMap<String, (Vec<String>, usize)>,
    /// Those of the macro whose body is being expanded.
    pub arguments: Arguments,
    /// Whether the definition of a macro is being parsed, in which calls are not expanded.
    pub is_in_macro_definition: bool,
    node_count: usize,
}

/// `tokens` start after the `--` of the header.
pub fn parse_algorithm(tokens: &[Token]) -> Result<Algorithm> {
    let (cursor, mut parser) = (&mut Cursor::new(tokens), Parser::default());
    parser.algorithm.is_fair = accept_word(cursor, "fair");
    expect_word(cursor, "algorithm")?;
    cursor.advance();
    parser.algorithm.span = cursor.extend_span(tokens[0].span);
    parser.has_braces = cursor.accept_symbol("{");
    parser.algorithm.variables = parser.parse_variables(cursor)?;
    if accept_word(cursor, "define") {
        parser.parse_definitions(cursor)?;
    }
    loop {
        let routines = &parser.algorithm.routines;
        if accept_word(cursor, "macro") {
            parser.parse_macro(cursor)?;
        } else if routines.last().is_none_or(|it| it.is_procedure)
            || matches!(peek_word(cursor), "fair" | "process")
        {
            parser.parse_routine(cursor)?;
        } else {
            parser.parse_end(cursor, "algorithm")?;
            return Ok(parser.algorithm);
        }
    }
}

/// Returns the empty string for a token that is no identifier.
pub fn peek_word<'a>(cursor: &Cursor<'a>) -> &'a str {
    match cursor.peek_kind(0) {
        TokenKind::Identifier(word) => word,
        _ => "",
    }
}

pub fn accept_word(cursor: &mut Cursor, word: &str) -> bool {
    (peek_word(cursor) == word)
        .then(|| cursor.advance())
        .is_some()
}

pub fn expect_word(cursor: &mut Cursor, word: &str) -> Result<()> {
    match accept_word(cursor, word) {
        true => Ok(()),
        false => Err(cursor.report_unexpected(&format!("`{word}`"))),
    }
}

impl Parser {
    /// Counts `count` nodes towards the limit on the expansion of macros.
    pub fn count_nodes(&mut self, count: usize, span: Span) -> Result<()> {
        self.node_count = self.node_count.saturating_add(count);
        if self.node_count > EXPANSION_LIMIT {
            let feature = format!("comparing more than {EXPANSION_LIMIT} expressions");
            return Err(Diagnostic::unsupported(span, feature));
        }
        Ok(())
    }

    pub fn parse_term(&mut self, cursor: &mut Cursor) -> Result<Term> {
        let syntax = parse_expression(cursor)?;
        let term = convert_syntax(&syntax, &self.arguments);
        self.count_nodes(term.node_count, syntax.span)?;
        Ok(term)
    }

    /// Parses `}`, or `end` and `keyword`.
    pub fn parse_end(&self, cursor: &mut Cursor, keyword: &str) -> Result<()> {
        match self.has_braces {
            true => cursor.expect_symbol("}"),
            false => expect_word(cursor, "end").and_then(|()| expect_word(cursor, keyword)),
        }
    }

    /// Parses a declaration, and the optional comma after it.
    pub fn parse_declaration(&mut self, cursor: &mut Cursor) -> Result<Declaration> {
        let name = cursor.expect_identifier()?;
        let is_membership = cursor.accept_symbol(r"\in");
        let value = match is_membership || cursor.accept_symbol("=") {
            true => self.parse_term(cursor)?,
            false => Term::create_reference("defaultInitValue", []),
        };
        let span = cursor.extend_span(name.span);
        cursor.accept_symbol(",");
        Ok(Declaration {
            name: name.text,
            is_membership,
            value,
            span,
        })
    }

    /// Parses declarations up to a symbol or a keyword.
    pub fn parse_declarations(&mut self, cursor: &mut Cursor) -> Result<Vec<Declaration>> {
        let mut declarations = Vec::new();
        while !matches!(
            peek_word(cursor),
            "" | "define" | "macro" | "procedure" | "fair" | "process" | "begin" | "do"
        ) {
            declarations.push(self.parse_declaration(cursor)?);
        }
        Ok(declarations)
    }

    fn parse_variables(&mut self, cursor: &mut Cursor) -> Result<Vec<Declaration>> {
        match accept_word(cursor, "variable") || accept_word(cursor, "variables") {
            true => self.parse_declarations(cursor),
            false => Ok(Vec::new()),
        }
    }

    /// Parses the name and the parameters of a macro or procedure.
    fn parse_signature(&mut self, cursor: &mut Cursor) -> Result<(String, Vec<Declaration>)> {
        let name = cursor.expect_identifier()?.text;
        cursor.expect_symbol("(")?;
        let parameters = self.parse_declarations(cursor)?;
        cursor.expect_symbol(")")?;
        Ok((name, parameters))
    }

    fn parse_definitions(&mut self, cursor: &mut Cursor) -> Result<()> {
        cursor.accept_symbol("{");
        while cursor.peek_symbol(0) != "}" && peek_word(cursor) != "end" {
            let start = cursor.get_span();
            let definition = convert_unit(&parse_let_unit(cursor)?, &self.arguments);
            (self.algorithm.definitions)
                .extend(definition.map(|it| (it, cursor.extend_span(start))));
        }
        self.parse_end(cursor, "define")
    }

    fn parse_macro(&mut self, cursor: &mut Cursor) -> Result<()> {
        let (name, parameters) = self.parse_signature(cursor)?;
        let parameters = parameters.into_iter().map(|it| it.name).collect();
        self.macros.insert(name, (parameters, cursor.index));
        let statement_count = self.algorithm.statements.len();
        self.is_in_macro_definition = true;
        self.parse_body(cursor, Some("macro"))?;
        self.is_in_macro_definition = false;
        self.algorithm.statements.truncate(statement_count);
        Ok(())
    }

    fn parse_routine(&mut self, cursor: &mut Cursor) -> Result<()> {
        let (start, mut routine) = (cursor.get_span(), Routine::default());
        routine.fairness = accept_word(cursor, "fair").then(|| match cursor.accept_symbol("+") {
            true => Builtin::StrongFairness,
            false => Builtin::WeakFairness,
        });
        let keyword = ["procedure", "process"]
            .into_iter()
            .find(|it| accept_word(cursor, it));
        routine.is_procedure = keyword == Some("procedure");
        if routine.is_procedure {
            (routine.name, routine.variables) = self.parse_signature(cursor)?;
        } else if keyword.is_some() {
            cursor.accept_symbol("(");
            let process = self.parse_declaration(cursor)?;
            cursor.accept_symbol(")");
            (routine.name, routine.process) = (process.name.clone(), Some(process));
        } else {
            routine.name = "Next".to_owned();
        }
        routine.span = keyword.map_or(self.algorithm.span, |_| cursor.extend_span(start));
        routine.variables.extend(self.parse_variables(cursor)?);
        let body = self.parse_body(cursor, keyword)?;
        routine.entry = body.first().copied();
        self.link_block(&body, None);
        self.algorithm.routines.push(routine);
        Ok(())
    }
}
