//! Statements.

use super::Checker;
use crate::error::{Diagnostic, Result};
use crate::syntax::ast;
use crate::typed::{Cover, CoverId, Expression, Span, Statement, StatementKind, TypeId};

impl Checker<'_> {
    pub(super) fn check_statements(&mut self, syntax: &[ast::Statement]) -> Result<Vec<Statement>> {
        let mut statements = Vec::with_capacity(syntax.len());
        for statement in syntax {
            let span = statement.span;
            let kind = self.check_statement(statement);
            let kind = self.recover_from_error(kind)?.flatten();
            statements.extend(kind.map(|kind| Statement { kind, span }));
        }
        Ok(statements)
    }

    /// Returns `None` for a statement that does nothing.
    fn check_statement(&mut self, syntax: &ast::Statement) -> Result<Option<StatementKind>> {
        Ok(Some(match &syntax.node {
            ast::StatementKind::Assign(target, value) => {
                let target = self.check_target(target)?;
                if self.check_undefined(value) {
                    return Ok(Some(StatementKind::Undefine(target)));
                }
                let value = self.check_expression_as(target.type_id, value)?;
                StatementKind::Assign { target, value }
            }
            ast::StatementKind::Clear(target) => StatementKind::Clear(self.check_target(target)?),
            ast::StatementKind::Undefine(target) => {
                StatementKind::Undefine(self.check_target(target)?)
            }
            ast::StatementKind::If(branches, otherwise) => StatementKind::If {
                branches: branches
                    .iter()
                    .map(|(condition, body)| self.check_branch(condition, body))
                    .collect::<Result<_>>()?,
                otherwise: self.check_statements(otherwise)?,
            },
            ast::StatementKind::Switch(value, cases, otherwise) => {
                self.check_switch(value, cases, otherwise)?
            }
            ast::StatementKind::For(quantifier, body) => self.with_scope(|checker| {
                Ok(StatementKind::For {
                    quantifier: checker.check_quantifier(quantifier)?.into(),
                    body: checker.check_statements(body)?,
                })
            })?,
            ast::StatementKind::While(condition, body) => {
                let (condition, body) = self.check_branch(condition, body)?;
                StatementKind::While { condition, body }
            }
            ast::StatementKind::Alias(aliases, body) => self.with_scope(|checker| {
                Ok(StatementKind::Alias {
                    aliases: checker.check_aliases(aliases)?,
                    body: checker.check_statements(body)?,
                })
            })?,
            ast::StatementKind::MultisetRemovePred(selection, predicate) => {
                self.check_remove_matching(selection, predicate, syntax.span)?
            }
            ast::StatementKind::Call(call) if self.calls_predefined(call, "multisetadd") => {
                self.check_add(call)?
            }
            ast::StatementKind::Call(call) if self.calls_predefined(call, "multisetremove") => {
                self.check_remove(call, syntax.span)?
            }
            ast::StatementKind::Call(call) => StatementKind::Call(self.check_call(call)?),
            ast::StatementKind::Return(value) => {
                StatementKind::Return(self.check_return(value.as_ref(), syntax.span)?)
            }
            ast::StatementKind::Property(property) => {
                self.check_property_statement(property, syntax.span)?
            }
            ast::StatementKind::Error(message) => StatementKind::Error(message.clone()),
            ast::StatementKind::Put(None) => return Ok(None),
            ast::StatementKind::Put(Some(value)) => return self.check_put(value),
        }))
    }

    fn check_branch(
        &mut self,
        condition: &ast::Expression,
        body: &[ast::Statement],
    ) -> Result<(Expression, Vec<Statement>)> {
        Ok((
            self.check_expression_as(TypeId::BOOLEAN, condition)?,
            self.check_statements(body)?,
        ))
    }

    fn check_switch(
        &mut self,
        value: &ast::Expression,
        syntax_cases: &[(Vec<ast::Expression>, Vec<ast::Statement>)],
        otherwise: &[ast::Statement],
    ) -> Result<StatementKind> {
        let value = self.check_expression(value)?;
        self.require_scalar(&value)?;
        let mut cases = Vec::new();
        for (labels, body) in syntax_cases {
            let labels = labels
                .iter()
                .map(|label| self.check_expression_as(value.type_id, label))
                .collect::<Result<_>>()?;
            cases.push((labels, self.check_statements(body)?));
        }
        Ok(StatementKind::Switch {
            value,
            cases,
            otherwise: self.check_statements(otherwise)?,
        })
    }

    fn check_return(
        &mut self,
        value: Option<&ast::Expression>,
        span: Span,
    ) -> Result<Option<Expression>> {
        let return_type = self
            .current_function
            .and_then(|function| self.model.functions[function].return_type);
        match (return_type, value) {
            (Some(type_id), Some(value)) => self.check_expression_as(type_id, value).map(Some),
            (None, None) => Ok(None),
            (Some(type_id), None) => Err(Diagnostic::new(
                span,
                format!("the function must return {}", self.describe_type(type_id)),
            )),
            (None, Some(value)) => Err(Diagnostic::new(
                value.span,
                "only a function with a return type can return a value",
            )),
        }
    }

    fn check_property_statement(
        &mut self,
        syntax: &ast::Property,
        span: Span,
    ) -> Result<StatementKind> {
        let condition = self.check_predicate(&syntax.condition)?;
        match syntax.kind {
            ast::PropertyKind::Assertion => Ok(StatementKind::Assert {
                condition,
                message: syntax.name.clone(),
            }),
            ast::PropertyKind::Assumption => {
                self.record_assumption(Some(span.line));
                Ok(StatementKind::Assume(condition))
            }
            ast::PropertyKind::Cover => {
                let cover = self.add_cover(syntax, span, 1);
                self.record_covers([cover]);
                Ok(StatementKind::Cover { cover, condition })
            }
            ast::PropertyKind::Liveness | ast::PropertyKind::Terminal => Err(Diagnostic::new(
                span,
                "`liveness` is allowed only at top level or in a ruleset",
            )),
        }
    }

    pub(super) fn add_cover(
        &mut self,
        syntax: &ast::Property,
        span: Span,
        instance_count: usize,
    ) -> CoverId {
        let cover = self.model.covers.len();
        let name = syntax
            .name
            .clone()
            .unwrap_or_else(|| format!("cover {}", cover + 1));
        let first = (self.model.covers.last()).map_or(0, |last| last.instances.end);
        let instances = first..first + instance_count;
        self.model.covers.push(Cover {
            name,
            instances,
            span,
        });
        cover
    }

    /// `put` prints nothing, but a function in its operand still runs, since it may write.
    fn check_put(&mut self, syntax: &ast::Expression) -> Result<Option<StatementKind>> {
        let call_count = self.call_count;
        let value = self.check_expression(syntax)?;
        Ok(
            (self.call_count > call_count).then(|| StatementKind::Alias {
                aliases: vec![self.create_alias("put", syntax.span, value)],
                body: Vec::new(),
            }),
        )
    }
}
