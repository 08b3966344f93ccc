//! Parses statements, and expands macros.

use std::rc::Rc;

use super::algorithm::{Assignment, Label, Statement, StatementKind};
use super::expression::Expression;
use super::parser::Parser;
use crate::limits::{NESTING_LIMIT, grow_stack};
use crate::syntax::lexer::TokenKind;
use crate::{Diagnostic, Result, Span};

type Block = Vec<Statement>;

impl Parser<'_> {
    /// Parses `{ ... }`, or `begin ...` and, if there is a `keyword`, `end` and that.
    pub fn parse_body(&mut self, keyword: Option<&str>) -> Result<Block> {
        if self.has_braces && self.cursor.peek_symbol(0) != "{" {
            return Err(self.cursor.report_unexpected("`{`"));
        }
        let block = self.parse_block(Some("begin"))?;
        if let Some(keyword) = keyword.filter(|_| !self.has_braces) {
            self.parse_end(keyword)?;
        }
        Ok(block)
    }

    /// Parses one statement of the syntax with braces, or else `opening` and a sequence of statements.
    fn parse_block(&mut self, opening: Option<&str>) -> Result<Block> {
        if self.has_braces {
            return self.parse_labelled();
        }
        opening.map_or(Ok(()), |word| self.expect_word(word))?;
        let mut block = self.parse_labelled()?;
        while !matches!(self.peek_word(), "end" | "else" | "elsif" | "or") {
            block.extend(self.parse_labelled()?);
        }
        Ok(block)
    }

    /// Returns at least one statement.
    fn parse_labelled(&mut self) -> Result<Block> {
        let mut label = None;
        if self.cursor.peek_symbol(1) == ":" {
            let name = self.cursor.expect_identifier()?;
            self.cursor.advance();
            self.refuse_in_macro("a label", name.span)?;
            if matches!(name.text.as_str(), "Done" | "Error") {
                let message = format!("`{}` is reserved, and cannot be a label", name.text);
                return Err(Diagnostic::invalid(name.span, message));
            }
            label = Some(Label {
                modifier: ["+", "-"]
                    .into_iter()
                    .find(|it| self.cursor.accept_symbol(it)),
                span: self.cursor.extend_span(name.span),
                name: name.text,
            });
        }
        let mut block = self.parse_nested(Self::parse_unlabelled)?;
        self.skip_semicolons();
        if let Some(inner) = label.and_then(|it| block[0].label.replace(it)) {
            return Err(Diagnostic::invalid(
                inner.span,
                "this statement has two labels",
            ));
        }
        Ok(block)
    }

    fn parse_nested(&mut self, parse: fn(&mut Self) -> Result<Block>) -> Result<Block> {
        self.count_tokens(1)?;
        if self.depth == NESTING_LIMIT {
            let feature = format!("nesting of more than {NESTING_LIMIT} statements");
            return Err(Diagnostic::unsupported(self.cursor.get_span(), feature));
        }
        self.depth += 1;
        let block = grow_stack(|| parse(self));
        self.depth -= 1;
        block
    }

    fn refuse_in_macro(&self, construct: &str, span: Span) -> Result<()> {
        match self.is_in_macro_definition {
            true => Err(Diagnostic::invalid(
                span,
                format!("a macro cannot contain {construct}"),
            )),
            false => Ok(()),
        }
    }

    /// Applies `parse` within the parentheses that only the syntax with braces has.
    pub fn parse_header<T>(&mut self, parse: fn(&mut Self) -> Result<T>) -> Result<T> {
        if !self.has_braces {
            return parse(self);
        }
        self.cursor.expect_symbol("(")?;
        let header = parse(self)?;
        self.cursor.expect_symbol(")").map(|()| header)
    }

    fn parse_unlabelled(&mut self) -> Result<Block> {
        let (start, mut blocks) = (self.cursor.get_span(), Vec::new());
        if self.has_braces && self.cursor.accept_symbol("{") {
            while blocks.is_empty() || !self.cursor.accept_symbol("}") {
                blocks.push(self.parse_labelled()?);
            }
            return Ok(blocks.into_iter().flatten().collect());
        }
        let keyword = self.peek_word();
        if keyword.is_empty() {
            return Err(self.cursor.report_unexpected("a statement"));
        }
        let kind = match (self.is_at_reserved_word(), self.cursor.peek_symbol(1)) {
            (true, _) => self.parse_keyword_statement(&mut blocks)?,
            (false, "(") => return self.expand_macro(),
            (false, _) => self.parse_assignments()?,
        };
        if !self.has_braces && !blocks.is_empty() && keyword != "elsif" {
            self.parse_end(keyword)?;
        }
        let span = self.cursor.extend_span(start);
        Ok(vec![Statement {
            kind,
            blocks,
            label: None,
            span,
        }])
    }

    /// Adds the nested blocks of the statement to `blocks`.
    fn parse_keyword_statement(&mut self, blocks: &mut Vec<Block>) -> Result<StatementKind> {
        let (keyword, error) = (
            self.peek_word(),
            self.cursor.report_unexpected("a statement"),
        );
        let span = self.cursor.advance();
        Ok(match keyword {
            "skip" => StatementKind::Skip,
            "return" => StatementKind::Return,
            "await" | "when" => StatementKind::Await(self.parse_expression()?),
            "print" => StatementKind::Print(self.parse_expression()?),
            "assert" => {
                let spans = [span]
                    .into_iter()
                    .chain(self.macro_calls.iter().rev().map(|it| it.1));
                let positions = Vec::from_iter(spans.map(|it| self.format_position(it)));
                let message = format!(
                    "Failure of assertion at {}.",
                    positions.join(" of macro called at ")
                );
                StatementKind::Assert(self.parse_expression()?, message)
            }
            "goto" => StatementKind::Goto(match self.cursor.peek_kind(0) {
                TokenKind::String(label) => self.cursor.take_name(label).text,
                _ => self.parse_name()?,
            }),
            "call" => StatementKind::Call(self.parse_name()?, self.parse_arguments()?),
            "if" | "elsif" if keyword == "if" || !self.has_braces => {
                let test = self.parse_header(Self::parse_expression)?;
                blocks.push(self.parse_block(Some("then"))?);
                blocks.push(match self.peek_word() {
                    "elsif" => self.parse_nested(Self::parse_unlabelled)?,
                    _ if self.accept_word("else") => self.parse_block(None)?,
                    _ => Vec::new(),
                });
                StatementKind::If(test)
            }
            "while" => {
                self.refuse_in_macro("`while`", span)?;
                let test = self.parse_header(Self::parse_expression)?;
                blocks.push(self.parse_block(Some("do"))?);
                match test.is_true() {
                    true => StatementKind::Loop,
                    false => StatementKind::While(test),
                }
            }
            "with" => {
                let declarations = self.parse_header(Self::parse_declarations)?;
                if declarations.is_empty() || declarations.iter().any(|it| it.value.is_none()) {
                    let message = r"`with` needs `name = value` or `name \in set`";
                    return Err(Diagnostic::invalid(self.cursor.extend_span(span), message));
                }
                blocks.push(self.parse_block(Some("do"))?);
                StatementKind::With(declarations)
            }
            "either" => {
                while blocks.is_empty() || self.accept_word("or") {
                    blocks.push(self.parse_block(None)?);
                }
                StatementKind::Either
            }
            _ => return Err(error),
        })
    }

    /// Parses an identifier, which may be a parameter of the macro that is being expanded.
    fn parse_name(&mut self) -> Result<String> {
        let name = self.cursor.expect_identifier()?.text;
        let argument = self.arguments.get(&name).and_then(|it| it.get_name());
        Ok(argument.map_or(name.clone(), str::to_owned))
    }

    fn parse_assignments(&mut self) -> Result<StatementKind> {
        let mut assignments = Vec::new();
        while assignments.is_empty() || self.cursor.accept_symbol("||") {
            let start = self.cursor.get_span();
            let (target, span) = (self.parse_expression()?, self.cursor.extend_span(start));
            let Some((variable, path)) = target.split_target() else {
                let message = "expected a statement; an assignment is `variable := value`";
                return Err(Diagnostic::invalid(
                    self.macro_calls.first().map_or(span, |it| it.1),
                    message,
                ));
            };
            self.cursor.expect_symbol(":=")?;
            let value = self.parse_expression()?;
            assignments.push(Assignment {
                variable,
                path,
                value,
            });
        }
        Ok(StatementKind::Assign(assignments))
    }

    fn parse_arguments(&mut self) -> Result<Vec<Expression>> {
        self.cursor.expect_symbol("(")?;
        let mut arguments = Vec::new();
        while !self.cursor.accept_symbol(")") {
            if !arguments.is_empty() {
                self.cursor.expect_symbol(",")?;
            }
            arguments.push(self.parse_expression()?);
        }
        Ok(arguments)
    }

    /// Parses a call of a macro, and then the macro's body again.
    fn expand_macro(&mut self) -> Result<Block> {
        let start = self.cursor.get_span();
        let (name, arguments) = (self.parse_name()?, self.parse_arguments()?);
        let span = self.cursor.extend_span(start);
        if self.is_in_macro_definition {
            return Ok(vec![Statement {
                kind: StatementKind::Skip,
                blocks: Vec::new(),
                label: None,
                span,
            }]);
        }
        let create_error = |message| Err(Diagnostic::invalid(span, message));
        let Some((parameters, body_index)) = self.macros.get(&name).cloned() else {
            return create_error(format!("`{name}` is no macro; a procedure needs `call`"));
        };
        if parameters.len() != arguments.len() {
            let (expected, actual) = (parameters.len(), arguments.len());
            return create_error(format!(
                "the macro `{name}` takes {expected} arguments, not {actual}"
            ));
        } else if self.macro_calls.iter().any(|it| it.0 == name) {
            return create_error(format!("the macro `{name}` calls itself"));
        }
        // The parameters of an outer macro also replace the free names of an inner one.
        let outer_arguments = self.arguments.clone();
        (self.arguments).extend(
            parameters
                .into_iter()
                .zip(arguments.into_iter().map(Rc::new)),
        );
        self.macro_calls.push((name, span));
        let return_index = std::mem::replace(&mut self.cursor.index, body_index);
        let mut body = self.parse_body(None)?;
        self.macro_calls.pop();
        (self.arguments, self.cursor.index) = (outer_arguments, return_index);
        body.iter_mut().for_each(|it| it.span = span);
        Ok(body)
    }
}
