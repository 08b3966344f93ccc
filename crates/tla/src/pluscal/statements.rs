//! Parses statements into a control-flow graph, and expands macros.

use super::algorithm::{Block, Label, Statement, StatementId, StatementKind};
use super::parser::{Parser, accept_word, expect_word, peek_word};
use super::term::Term;
use crate::limits::grow_stack;
use crate::syntax::Cursor;
use crate::{Diagnostic, Result, Span};

impl Parser {
    /// Sets the successors of the statements in `block`, which `exit` follows.
    pub fn link_block(&mut self, block: &[StatementId], exit: Option<StatementId>) {
        for (index, &id) in block.iter().enumerate() {
            let statement = &mut self.algorithm.statements[id];
            statement.successor = block.get(index + 1).copied().or(exit);
            let inner_exit = match statement.kind {
                StatementKind::While(_) | StatementKind::Loop => Some(id),
                _ => statement.successor,
            };
            for inner in statement.blocks.clone() {
                grow_stack(|| self.link_block(&inner, inner_exit));
            }
        }
    }

    /// Parses `{ ... }`, or `begin ...` and, if there is a `keyword`, `end` and that.
    pub fn parse_body(&mut self, cursor: &mut Cursor, keyword: Option<&str>) -> Result<Block> {
        let block = self.parse_block(cursor, Some("begin"))?;
        if let Some(keyword) = keyword.filter(|_| !self.has_braces) {
            self.parse_end(cursor, keyword)?;
        }
        Ok(block)
    }

    /// Parses one statement of the syntax with braces, or else `opening` and a sequence of statements.
    fn parse_block(&mut self, cursor: &mut Cursor, opening: Option<&str>) -> Result<Block> {
        if self.has_braces {
            return self.parse_labelled(cursor);
        }
        opening.map_or(Ok(()), |word| expect_word(cursor, word))?;
        let mut block = Vec::new();
        while !matches!(peek_word(cursor), "end" | "else" | "elsif" | "or") {
            block.extend(self.parse_labelled(cursor)?);
        }
        Ok(block)
    }

    fn parse_labelled(&mut self, cursor: &mut Cursor) -> Result<Block> {
        let mut label = None;
        if cursor.peek_symbol(1) == ":" {
            let name = cursor.expect_identifier()?;
            cursor.advance();
            label = Some(Label {
                modifier: ["+", "-"].into_iter().find(|it| cursor.accept_symbol(it)),
                span: cursor.extend_span(name.span),
                name: name.text,
            });
        }
        self.count_nodes(1, cursor.get_span())?;
        let block = cursor.parse_nested(|cursor| self.parse_unlabelled(cursor))?;
        if let Some(&first) = block.first().filter(|_| label.is_some()) {
            self.algorithm.statements[first].label = label;
        }
        Ok(block)
    }

    /// Applies `parse` within the parentheses that only the syntax with braces has.
    fn parse_header<T>(
        &mut self,
        cursor: &mut Cursor,
        parse: fn(&mut Self, &mut Cursor) -> Result<T>,
    ) -> Result<T> {
        if !self.has_braces {
            return parse(self, cursor);
        }
        cursor.expect_symbol("(")?;
        let header = parse(self, cursor)?;
        cursor.expect_symbol(")").map(|()| header)
    }

    fn parse_unlabelled(&mut self, cursor: &mut Cursor) -> Result<Block> {
        let (start, mut blocks) = (cursor.get_span(), Vec::new());
        if cursor.accept_symbol("{") {
            while !cursor.accept_symbol("}") {
                blocks.push(self.parse_labelled(cursor)?);
            }
            return Ok(blocks.concat());
        }
        let keyword = cursor.expect_identifier()?.text;
        let kind = match keyword.as_str() {
            "skip" => StatementKind::Skip,
            "return" => StatementKind::Return,
            "await" | "when" => StatementKind::Await(self.parse_term(cursor)?),
            "assert" => StatementKind::Assert(self.parse_term(cursor)?),
            "print" => StatementKind::Print(self.parse_term(cursor)?),
            "goto" => {
                let target = self.parse_term(cursor)?;
                let name = target.get_name().or(target.get_string());
                StatementKind::Goto(name.unwrap_or_default().to_owned())
            }
            "call" => {
                let name = cursor.expect_identifier()?.text;
                StatementKind::Call(Term::create_reference(&name, self.parse_arguments(cursor)?))
            }
            "if" | "elsif" => {
                let test = self.parse_header(cursor, Self::parse_term)?;
                blocks.push(self.parse_block(cursor, Some("then"))?);
                blocks.push(match peek_word(cursor) {
                    "elsif" => self.parse_labelled(cursor)?,
                    _ if accept_word(cursor, "else") => self.parse_block(cursor, None)?,
                    _ => Vec::new(),
                });
                StatementKind::If(test)
            }
            "while" => {
                let test = self.parse_header(cursor, Self::parse_term)?;
                blocks.push(self.parse_block(cursor, Some("do"))?);
                match test.get_name() == Some("TRUE") {
                    true => StatementKind::Loop,
                    false => StatementKind::While(test),
                }
            }
            "with" => {
                let declarations = self.parse_header(cursor, Self::parse_declarations)?;
                blocks.push(self.parse_block(cursor, Some("do"))?);
                StatementKind::With(declarations)
            }
            "either" => {
                while blocks.is_empty() || accept_word(cursor, "or") {
                    blocks.push(self.parse_block(cursor, None)?);
                }
                StatementKind::Either
            }
            _ if cursor.peek_symbol(0) == "(" => return self.expand_macro(cursor, &keyword, start),
            _ => {
                cursor.index -= 1;
                let mut assignments = Vec::new();
                while assignments.is_empty() || accept_word(cursor, "||") {
                    let target = self.parse_term(cursor)?;
                    expect_word(cursor, ":=")?;
                    assignments.push((target, self.parse_term(cursor)?));
                }
                StatementKind::Assign(assignments)
            }
        };
        if !self.has_braces && !blocks.is_empty() && keyword != "elsif" {
            self.parse_end(cursor, &keyword)?;
        }
        self.algorithm.statements.push(Statement {
            kind,
            blocks,
            label: None,
            successor: None,
            routine_index: self.algorithm.routines.len(),
            span: cursor.extend_span(start),
        });
        Ok(vec![self.algorithm.statements.len() - 1])
    }

    fn parse_arguments(&mut self, cursor: &mut Cursor) -> Result<Vec<Term>> {
        cursor.expect_symbol("(")?;
        let mut arguments = Vec::new();
        while !cursor.accept_symbol(")") {
            arguments.push(self.parse_term(cursor)?);
            cursor.accept_symbol(",");
        }
        Ok(arguments)
    }

    /// Parses the arguments of a call of the macro `name` at `span`, and then its body again.
    fn expand_macro(&mut self, cursor: &mut Cursor, name: &str, span: Span) -> Result<Block> {
        let arguments = self.parse_arguments(cursor)?;
        if self.is_in_macro_definition {
            return Ok(Vec::new());
        }
        let definition = (self.macros.get(name)).filter(|it| it.0.len() == arguments.len());
        let Some((parameters, body_index)) = definition.cloned() else {
            let message = format!("no macro `{name}` takes {} arguments", arguments.len());
            return Err(Diagnostic::invalid(span, message));
        };
        // The parameters of an outer macro also replace the free names of an inner one.
        let arguments = self
            .arguments
            .clone()
            .into_iter()
            .chain(parameters.into_iter().zip(arguments))
            .collect();
        let outer_arguments = std::mem::replace(&mut self.arguments, arguments);
        let return_index = std::mem::replace(&mut cursor.index, body_index);
        let body = self.parse_body(cursor, None);
        (self.arguments, cursor.index) = (outer_arguments, return_index);
        body
    }
}
