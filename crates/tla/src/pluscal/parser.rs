//! Parses the declarations of an algorithm, in either syntax.

use std::collections::HashMap;

use super::algorithm::{Algorithm, Declaration, Fairness, Process, Routine};
use super::expression::{Arguments, Expression};
use crate::limits::EXPANSION_LIMIT;
use crate::syntax::lexer::{Token, TokenKind, tokenize_algorithm};
use crate::syntax::{Cursor, is_comparison_operand, parse_expression, parse_let_unit};
use crate::{Diagnostic, Result, Span};

/// The words that cannot start an expression, a declaration or an assignment.
const RESERVED_WORDS: &str = "assert await begin call define do either else elsif end fair goto if macro or print \
    procedure process return skip then variable variables when while with";

pub struct Parser<'a> {
    pub source: &'a str,
    tokens: &'a [Token],
    pub cursor: Cursor<'a>,
    /// The offsets at which the lines of `source` start.
    line_starts: Vec<usize>,
    pub has_braces: bool,
    /// The parameters of each macro, and the index of the first token of its body.
    pub macros: HashMap<String, (Vec<String>, usize)>,
    /// Those of the macro whose body is being expanded.
    pub arguments: Arguments,
    /// The name and the call of each macro that is being expanded, the outermost first.
    pub macro_calls: Vec<(String, Span)>,
    /// Whether the definition of a macro is being parsed, in which calls are not expanded.
    pub is_in_macro_definition: bool,
    pub depth: usize,
    token_count: usize,
}

/// `start` is the offset in `source` after the `--` of the header.
pub fn parse_algorithm(source: &str, start: usize, file: u32) -> Result<Algorithm> {
    // Any text may follow the algorithm, so an invalid token is an error only if the parser reaches it.
    let (tokens, lexical_error) = tokenize_algorithm(source, start, file);
    let line_ends = source.match_indices('\n').map(|it| it.0 + 1);
    let mut parser = Parser {
        source,
        tokens: &tokens,
        cursor: Cursor::new(&tokens),
        line_starts: [0].into_iter().chain(line_ends).collect(),
        has_braces: false,
        macros: HashMap::new(),
        arguments: Arguments::new(),
        macro_calls: Vec::new(),
        is_in_macro_definition: false,
        depth: 0,
        token_count: 0,
    };
    parser.parse_algorithm().map_err(|error| {
        let is_at_end = error.span == tokens.last().map(|it| it.span);
        lexical_error.filter(|_| is_at_end).unwrap_or(error)
    })
}

impl<'a> Parser<'a> {
    /// Returns the empty string for a token that is no identifier.
    pub fn peek_word(&self) -> &'a str {
        match self.cursor.peek_kind(0) {
            TokenKind::Identifier(word) => word,
            _ => "",
        }
    }

    pub fn is_at_reserved_word(&self) -> bool {
        RESERVED_WORDS.split(' ').any(|it| it == self.peek_word())
    }

    pub fn accept_word(&mut self, word: &str) -> bool {
        (self.peek_word() == word)
            .then(|| self.cursor.advance())
            .is_some()
    }

    pub fn expect_word(&mut self, word: &str) -> Result<()> {
        match self.accept_word(word) {
            true => Ok(()),
            false => Err(self.cursor.report_unexpected(&format!("`{word}`"))),
        }
    }

    pub fn skip_semicolons(&mut self) {
        while self.cursor.accept_symbol(";") {}
    }

    pub fn format_position(&self, span: Span) -> String {
        let line = self
            .line_starts
            .partition_point(|&it| it <= span.start as usize);
        let index = self.tokens.partition_point(|it| it.span.start < span.start);
        format!("line {line}, column {}", self.tokens[index].column)
    }

    /// Counts `count` tokens towards the limit on the expansion of macros.
    pub fn count_tokens(&mut self, count: usize) -> Result<()> {
        self.token_count = self.token_count.saturating_add(count);
        if self.token_count > EXPANSION_LIMIT {
            let feature =
                format!("an algorithm that expands to more than {EXPANSION_LIMIT} tokens");
            return Err(Diagnostic::unsupported(self.cursor.get_span(), feature));
        }
        Ok(())
    }

    /// Returns the tokens from the index `start` to the cursor.
    fn take_expression(&mut self, start: usize) -> Result<Expression> {
        let tokens = &self.tokens[start..self.cursor.index];
        let expression = Expression::new(tokens, self.source, &self.arguments);
        self.count_tokens(expression.token_count)?;
        Ok(expression)
    }

    pub fn parse_expression(&mut self) -> Result<Expression> {
        if self.is_at_reserved_word() {
            return Err(self.cursor.report_unexpected("an expression"));
        }
        let start = self.cursor.index;
        self.cursor.is_in_statement = true;
        parse_expression(&mut self.cursor)?;
        self.cursor.is_in_statement = false;
        let mut expression = self.take_expression(start)?;
        expression.needs_parentheses =
            !is_comparison_operand(&self.tokens[start..self.cursor.index]);
        Ok(expression)
    }

    /// Parses `}`, or `end` and `keyword`.
    pub fn parse_end(&mut self, keyword: &str) -> Result<()> {
        match self.has_braces {
            true => self.cursor.expect_symbol("}"),
            false => self
                .expect_word("end")
                .and_then(|()| self.expect_word(keyword)),
        }
    }

    fn parse_declaration(&mut self) -> Result<Declaration> {
        let name = self.cursor.expect_identifier()?;
        let is_membership = self.cursor.accept_symbol(r"\in");
        let has_value = is_membership || self.cursor.accept_symbol("=");
        let argument = self.arguments.get(&name.text).and_then(|it| it.get_name());
        Ok(Declaration {
            name: argument.map_or(name.text.clone(), str::to_owned),
            is_membership,
            value: has_value.then(|| self.parse_expression()).transpose()?,
            span: self.cursor.extend_span(name.span),
        })
    }

    /// Parses declarations up to a symbol or a reserved word.
    pub fn parse_declarations(&mut self) -> Result<Vec<Declaration>> {
        let mut declarations = Vec::new();
        while self.cursor.is_identifier(0) && !self.is_at_reserved_word() {
            declarations.push(self.parse_declaration()?);
            if !self.cursor.accept_symbol(",") && !self.cursor.accept_symbol(";") {
                break;
            }
        }
        Ok(declarations)
    }

    fn parse_variables(&mut self) -> Result<Vec<Declaration>> {
        match self.accept_word("variable") || self.accept_word("variables") {
            true => self.parse_declarations(),
            false => Ok(Vec::new()),
        }
    }

    /// Parses the name and the parameters of a macro or procedure.
    fn parse_signature(&mut self) -> Result<(String, Vec<Declaration>)> {
        let name = self.cursor.expect_identifier()?.text;
        self.cursor.expect_symbol("(")?;
        let parameters = self.parse_declarations()?;
        self.cursor.expect_symbol(")")?;
        Ok((name, parameters))
    }

    fn parse_algorithm(&mut self) -> Result<Algorithm> {
        let (start, mut algorithm) = (self.cursor.get_span(), Algorithm::default());
        algorithm.is_fair = self.accept_word("fair");
        self.expect_word("algorithm")?;
        self.cursor.expect_identifier()?;
        algorithm.span = self.cursor.extend_span(start);
        self.has_braces = self.cursor.accept_symbol("{");
        algorithm.variables = self.parse_variables()?;
        if self.accept_word("define") {
            algorithm.definitions = self.parse_definitions()?;
        }
        loop {
            self.skip_semicolons();
            let last = algorithm.routines.last();
            let is_process = self.peek_word() == "process"
                || self.peek_word() == "fair"
                    && (1..=2).any(|it| {
                        *self.cursor.peek_kind(it) == TokenKind::Identifier("process".to_owned())
                    });
            if self.accept_word("macro") {
                self.parse_macro()?;
            } else if last.is_none_or(|it| it.is_procedure || it.process.is_some() && is_process) {
                algorithm.routines.push(self.parse_routine(algorithm.span)?);
            } else {
                // In version 1.5 of PlusCal, `fair` precedes the body of an algorithm without processes.
                algorithm.is_fair |=
                    last.is_some_and(|it| it.process.is_none() && it.fairness.is_some());
                return self.parse_end("algorithm").map(|()| algorithm);
            }
        }
    }

    fn parse_definitions(&mut self) -> Result<Expression> {
        if self.has_braces {
            self.cursor.expect_symbol("{")?;
        }
        let start = self.cursor.index;
        while !matches!(self.cursor.peek_symbol(0), "}" | ";") && self.peek_word() != "end" {
            self.cursor.accept_symbol("LOCAL");
            parse_let_unit(&mut self.cursor)?;
        }
        let definitions = self.take_expression(start)?;
        self.skip_semicolons();
        self.parse_end("define").map(|()| definitions)
    }

    fn parse_macro(&mut self) -> Result<()> {
        let span = self.cursor.get_span();
        let (name, parameters) = self.parse_signature()?;
        let definition = (
            parameters.into_iter().map(|it| it.name).collect(),
            self.cursor.index,
        );
        if self.macros.insert(name.clone(), definition).is_some() {
            return Err(Diagnostic::invalid(
                span,
                format!("the macro `{name}` is defined twice"),
            ));
        }
        self.is_in_macro_definition = true;
        self.parse_body(Some("macro"))?;
        self.is_in_macro_definition = false;
        Ok(())
    }

    /// `header` is that of the algorithm.
    fn parse_routine(&mut self, header: Span) -> Result<Routine> {
        let (start, mut routine) = (self.cursor.get_span(), Routine::default());
        routine.fairness = self
            .accept_word("fair")
            .then(|| match self.cursor.accept_symbol("+") {
                true => Fairness::Strong,
                false => Fairness::Weak,
            });
        let keyword = ["procedure", "process"]
            .into_iter()
            .find(|it| self.accept_word(it));
        if routine.fairness.is_some() && keyword == Some("procedure") {
            return Err(Diagnostic::invalid(
                start,
                "a procedure cannot be `fair`; it has the fairness of its caller",
            ));
        }
        routine.is_procedure = keyword == Some("procedure");
        if routine.is_procedure {
            (routine.name, routine.variables) = self.parse_signature()?;
            routine.parameter_count = routine.variables.len();
        } else if keyword.is_some() {
            let process = self.parse_header(Self::parse_declaration)?;
            let message = r"a process needs `= identifier` or `\in set`";
            routine.process = Some(Process {
                is_set: process.is_membership,
                identifiers: process
                    .value
                    .ok_or(Diagnostic::invalid(process.span, message))?,
            });
            routine.name = process.name;
        }
        routine.span = keyword.map_or(header, |_| self.cursor.extend_span(start));
        if keyword.is_some() {
            routine.variables.extend(self.parse_variables()?);
        }
        if let Some(variable) =
            (routine.variables.iter()).find(|it| routine.is_procedure && it.is_membership)
        {
            let message =
                r"a variable of a procedure cannot be declared with `\in`; use `with` in its body";
            return Err(Diagnostic::invalid(variable.span, message));
        }
        routine.body = self.parse_body(keyword)?;
        Ok(routine)
    }
}
