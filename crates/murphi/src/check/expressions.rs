//! Expressions, designators and quantifiers.

use super::Checker;
use super::constants::{evaluate_constant, is_constant};
use super::scope::Symbol;
use crate::error::{Diagnostic, Result};
use crate::limits::MAX_NESTING_DEPTH;
use crate::syntax::ast;
use crate::typed::{
    BinaryOperator, Domain, Expression, ExpressionKind, Quantifier, Span, TypeId, TypeKind,
    UnaryOperator, VariableKind, count_interval,
};

fn limit_height(expression: Expression) -> Result<Expression> {
    if expression.height > MAX_NESTING_DEPTH {
        let message =
            format!("the expression exceeds the nesting limit of {MAX_NESTING_DEPTH} levels");
        return Err(Diagnostic::new(expression.span, message));
    }
    Ok(expression)
}

/// Returns the first value, the step and the number of values of an interval with constant bounds.
/// As in Rumur, such an interval does not count down without an explicit step.
pub fn evaluate_interval(
    from: &Expression,
    to: &Expression,
    step: Option<&Expression>,
    span: Span,
) -> Result<(i64, i64, u64)> {
    let (from, to) = (evaluate_constant(from)?, evaluate_constant(to)?);
    let step = step.map_or(Ok(1), evaluate_constant)?;
    let count = count_interval(from, to, step).ok_or_else(|| {
        Diagnostic::new(
            span,
            format!("a step of {step} never leads from {from} to {to}"),
        )
    })?;
    Ok((from, step, count))
}

impl Checker<'_> {
    pub(super) fn check_expression_as(
        &mut self,
        expected: TypeId,
        syntax: &ast::Expression,
    ) -> Result<Expression> {
        let expression = self.check_expression(syntax)?;
        self.convert_expression(expected, expression)
    }

    /// Checks a guard or the condition of a property. One with an error is replaced by `false`.
    pub(super) fn check_predicate(&mut self, syntax: &ast::Expression) -> Result<Expression> {
        let result = self.check_truth_value(syntax);
        let placeholder =
            Expression::new(ExpressionKind::Constant(0), TypeId::BOOLEAN, syntax.span);
        Ok(self.recover_from_error(result)?.unwrap_or(placeholder))
    }

    /// Rumur takes a non-zero integer as true.
    fn check_truth_value(&mut self, syntax: &ast::Expression) -> Result<Expression> {
        let expression = self.check_expression(syntax)?;
        if self.model.types.is_integer(expression.type_id) {
            let zero = Expression::new(ExpressionKind::Constant(0), TypeId::INTEGER, syntax.span);
            return self.check_operator(
                ast::Operator::Binary(BinaryOperator::NotEqual),
                expression,
                zero,
            );
        }
        self.require_type(TypeId::BOOLEAN, &expression)?;
        Ok(expression)
    }

    pub(super) fn check_expression(&mut self, syntax: &ast::Expression) -> Result<Expression> {
        let (kind, type_id) = match &syntax.node {
            ast::ExpressionKind::Integer(value) => {
                (ExpressionKind::Constant(*value), TypeId::INTEGER)
            }
            ast::ExpressionKind::Boolean(value) => {
                (ExpressionKind::Constant((*value).into()), TypeId::BOOLEAN)
            }
            ast::ExpressionKind::Designator(name, selectors) => {
                let root = self.check_name(name)?;
                return selectors.iter().try_fold(root, |base, selector| {
                    limit_height(self.check_selector(base, selector)?)
                });
            }
            ast::ExpressionKind::Parenthesized(inner) => {
                return Ok(Expression {
                    span: syntax.span,
                    ..self.check_expression(inner)?
                });
            }
            ast::ExpressionKind::Chain(first, links) => {
                let (first, links) = match self.check_index_comparison(first, &links[0])? {
                    Some(comparison) => (comparison, &links[1..]),
                    None => (self.check_expression(first)?, &links[..]),
                };
                return links.iter().try_fold(first, |left, (operator, right)| {
                    let right = self.check_expression(right)?;
                    limit_height(self.check_operator(*operator, left, right)?)
                });
            }
            ast::ExpressionKind::Unary(operator, operand) => {
                let type_id = match operator {
                    UnaryOperator::Not => TypeId::BOOLEAN,
                    UnaryOperator::Negate | UnaryOperator::BitNot => TypeId::INTEGER,
                };
                let operand = self.check_expression_as(type_id, operand)?;
                (ExpressionKind::Unary(*operator, operand.into()), type_id)
            }
            ast::ExpressionKind::Conditional(operands) => {
                let chained = (operands.iter())
                    .filter(|it| matches!(it.node, ast::ExpressionKind::Conditional(_)));
                (self.model.chained_conditionals).extend(chained.map(|it| it.span));
                self.check_conditional(operands)?
            }
            ast::ExpressionKind::Forall(quantifier, body) => {
                self.check_quantified(ExpressionKind::Forall, quantifier, body)?
            }
            ast::ExpressionKind::Exists(quantifier, body) => {
                self.check_quantified(ExpressionKind::Exists, quantifier, body)?
            }
            ast::ExpressionKind::MultisetCount(selection, predicate) => {
                let (quantifier, predicate) = self.check_filter(selection, predicate)?;
                (
                    ExpressionKind::Count(quantifier.into(), predicate.into()),
                    TypeId::INTEGER,
                )
            }
            ast::ExpressionKind::Call(call) if self.calls_predefined(call, "ismember") => {
                (self.check_is_member(call)?, TypeId::BOOLEAN)
            }
            ast::ExpressionKind::Call(call) => self.check_function_call(call)?,
            ast::ExpressionKind::IsUndefined(operand) => self.check_is_undefined(operand)?,
        };
        limit_height(Expression::new(kind, type_id, syntax.span))
    }

    fn check_function_call(&mut self, syntax: &ast::Call) -> Result<(ExpressionKind, TypeId)> {
        let call = self.check_call(syntax)?;
        let Some(type_id) = self.model.functions[call.function].return_type else {
            let message = format!("procedure `{}` returns no value", syntax.name.node);
            return Err(Diagnostic::new(syntax.name.span, message));
        };
        Ok((ExpressionKind::Call(call), type_id))
    }

    fn check_is_undefined(&mut self, syntax: &ast::Expression) -> Result<(ExpressionKind, TypeId)> {
        let operand = self.check_expression(syntax)?;
        if !operand.is_designator() {
            let message = "`isundefined` takes a variable, not a constant";
            return Err(Diagnostic::new(operand.span, message));
        }
        self.require_scalar(&operand)?;
        Ok((ExpressionKind::IsUndefined(operand.into()), TypeId::BOOLEAN))
    }

    fn check_name(&self, name: &ast::Name) -> Result<Expression> {
        let value = self.resolve_value(name)?;
        if (value.find_variable()).is_some_and(|id| self.model.index_sources.contains_key(&id)) {
            let message = format!(
                "`{}` is the index of a multiset, which has no order; it can only select an element, \
                 or be compared with another index by `=` or `!=`",
                name.node
            );
            return Err(Diagnostic::new(name.span, message));
        }
        Ok(value)
    }

    pub(super) fn resolve_value(&self, name: &ast::Name) -> Result<Expression> {
        let (kind, type_id) = self
            .scopes
            .resolve_name(name, "variable or constant", |symbol| match symbol {
                Symbol::Constant(type_id, value) => {
                    Some((ExpressionKind::Constant(value), type_id))
                }
                Symbol::Variable(id) => Some((
                    ExpressionKind::Variable(id),
                    self.model.variables[id].type_id,
                )),
                Symbol::Type(_) | Symbol::Function(_) => None,
            })?;
        Ok(Expression::new(kind, type_id, name.span))
    }

    fn check_selector(
        &mut self,
        base: Expression,
        selector: &ast::Spanned<ast::Selector>,
    ) -> Result<Expression> {
        let span = base.span.extend_to(selector.span);
        let (kind, type_id) = match (&selector.node, &self.model.types[base.type_id].kind) {
            (ast::Selector::Field(name), TypeKind::Record { fields }) => {
                let field = fields
                    .iter()
                    .position(|field| field.name == name.node)
                    .ok_or_else(|| {
                        let record = self.describe_type(base.type_id);
                        Diagnostic::new(name.span, format!("{record} has no field `{}`", name.node))
                    })?;
                (
                    ExpressionKind::Field {
                        record: base.into(),
                        field,
                    },
                    fields[field].type_id,
                )
            }
            (ast::Selector::Index(syntax), &TypeKind::Array { index, element }) => {
                let index = self.check_expression_as(index, syntax)?.into();
                (
                    ExpressionKind::Index {
                        array: base.into(),
                        index,
                    },
                    element,
                )
            }
            (ast::Selector::Index(index), TypeKind::Multiset { .. }) => {
                return self.check_element(base, index, span);
            }
            (ast::Selector::Field(_), _) => return Err(self.create_mismatch("a record", &base)),
            (ast::Selector::Index(_), _) => return Err(self.create_mismatch("an array", &base)),
        };
        Ok(Expression::new(kind, type_id, span))
    }

    fn check_conditional(
        &mut self,
        [condition, if_true, if_false]: &[ast::Expression; 3],
    ) -> Result<(ExpressionKind, TypeId)> {
        let condition = self.check_expression_as(TypeId::BOOLEAN, condition)?;
        let if_true = self.check_expression(if_true)?;
        let if_false = self.check_expression(if_false)?;
        let is_integer = self.model.types.is_integer(if_true.type_id);
        let type_id = if is_integer {
            TypeId::INTEGER
        } else {
            self.unify_types(if_true.type_id, if_false.type_id, if_false.span)?
        };
        let if_true = self.convert_expression(type_id, if_true)?;
        let if_false = self.convert_expression(type_id, if_false)?;
        let operands = Box::new([condition, if_true, if_false]);
        Ok((ExpressionKind::Conditional(operands), type_id))
    }

    fn check_quantified(
        &mut self,
        create_kind: fn(Box<Quantifier>, Box<Expression>) -> ExpressionKind,
        quantifier: &ast::Quantifier,
        body: &ast::Expression,
    ) -> Result<(ExpressionKind, TypeId)> {
        self.with_scope(|checker| {
            let quantifier = checker.check_quantifier(quantifier)?;
            let body = checker.check_expression_as(TypeId::BOOLEAN, body)?;
            Ok((create_kind(quantifier.into(), body.into()), TypeId::BOOLEAN))
        })
    }

    /// Declares the quantifier's variable in the current scope.
    pub(super) fn check_quantifier(&mut self, syntax: &ast::Quantifier) -> Result<Quantifier> {
        let span = syntax.name.span.extend_to(syntax.domain.span);
        if syntax.is_chained {
            self.record_cmurphi_construct("a loop header with several variables", span);
        }
        let (domain, type_id) = match &syntax.domain.node {
            ast::Domain::Type(domain) => (Domain::Type, self.check_scalar_type(domain)?.0),
            ast::Domain::Interval { from, to, step } => {
                let mut check_integer = |syntax| self.check_expression_as(TypeId::INTEGER, syntax);
                let (from, to) = (check_integer(from)?, check_integer(to)?);
                let step = step.as_deref().map(check_integer).transpose()?;
                let default_step = (self.model.has_cmurphi_semantics)
                    .then(|| Expression::new(ExpressionKind::Constant(1), TypeId::INTEGER, span));
                let step = step.or(default_step);
                // With `by`, a loop may be empty, so only a step of 0 is invalid.
                let can_be_invalid = match &step {
                    Some(step) => is_constant(step) && evaluate_constant(step)? == 0,
                    None => true,
                };
                if can_be_invalid && is_constant(&from) && is_constant(&to) {
                    evaluate_interval(&from, &to, step.as_ref(), span)?;
                }
                (Domain::Interval { from, to, step }, TypeId::INTEGER)
            }
        };
        let variable = self.declare_variable(&syntax.name, type_id, VariableKind::Quantifier)?;
        Ok(Quantifier {
            variable,
            domain,
            span,
        })
    }
}
