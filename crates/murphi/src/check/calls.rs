//! Calls and writable designators.

use std::collections::BTreeSet;

use super::Checker;
use super::scope::Symbol;
use crate::error::{Diagnostic, Result};
use crate::syntax::ast;
use crate::typed::{
    Call, CoverId, Expression, ExpressionKind, Function, FunctionId, VariableId, VariableKind,
};

fn create_arity_error(syntax: &ast::Call, expected: usize) -> Diagnostic {
    let (name, found) = (&syntax.name.node, syntax.arguments.len());
    let message =
        format!("wrong number of arguments for `{name}`: expected {expected}, found {found}");
    Diagnostic::new(syntax.name.span, message)
}

/// Returns the two arguments of a predefined operation.
pub(super) fn split_arguments(syntax: &ast::Call) -> Result<&[ast::Expression; 2]> {
    (syntax.arguments[..].try_into()).map_err(|_| create_arity_error(syntax, 2))
}

impl Checker<'_> {
    /// Whether `syntax` calls the predefined `operation`, and not a function of the model.
    pub(super) fn calls_predefined(&self, syntax: &ast::Call, operation: &str) -> bool {
        let current_name = (self.current_function).map(|id| &self.model.functions[id].name);
        self.scopes.is_predefined(&syntax.name, operation)
            && current_name != Some(&syntax.name.node)
    }

    /// Whether `syntax` is CMurphi's `UNDEFINED`.
    pub(super) fn check_undefined(&mut self, syntax: &ast::Expression) -> bool {
        let is_undefined =
            (syntax.get_name()).is_some_and(|name| self.scopes.is_predefined(name, "undefined"));
        if is_undefined {
            self.record_cmurphi_construct("`UNDEFINED`", syntax.span);
        }
        is_undefined
    }

    /// A function enters the symbol table after its body, which can nevertheless call it.
    fn resolve_function(&self, name: &ast::Name) -> Result<FunctionId> {
        match self.current_function {
            Some(function) if self.model.functions[function].name == name.node => Ok(function),
            _ => self
                .scopes
                .resolve_name(name, "function or procedure", |symbol| match symbol {
                    Symbol::Function(function) => Some(function),
                    _ => None,
                }),
        }
    }

    pub(super) fn check_call(&mut self, syntax: &ast::Call) -> Result<Call> {
        let function = self.resolve_function(&syntax.name)?;
        let parameters = self.model.functions[function].parameters.clone();
        if parameters.len() != syntax.arguments.len() {
            return Err(create_arity_error(syntax, parameters.len()));
        }
        let is_recursive = self.current_function == Some(function);
        self.model.functions[function].is_recursive |= is_recursive;
        self.call_count += 1;
        self.record_assumption(self.model.functions[function].assumption_line);
        self.record_covers(self.model.functions[function].covers.clone());
        let arguments = parameters
            .into_iter()
            .zip(&syntax.arguments)
            .map(|(parameter, argument)| self.check_argument(parameter, argument))
            .collect::<Result<_>>()?;
        Ok(Call {
            function,
            arguments,
        })
    }

    /// Records that the current function, if there is one, can reach an `assume` on `line`.
    pub(super) fn record_assumption(&mut self, line: Option<u32>) {
        if let Some(function) = self.current_function {
            let function = &mut self.model.functions[function];
            function.assumption_line = function.assumption_line.or(line);
        }
    }

    /// Records that the current function, if there is one, can reach the statements `covers`.
    pub(super) fn record_covers(&mut self, covers: impl IntoIterator<Item = CoverId>) {
        if let Some(function) = self.current_function {
            self.model.functions[function].covers.extend(covers);
        }
    }

    /// Adds to `covers` the statements that `expression`, a part of a property, can reach. Refuses
    /// a call that can reach an `assume` statement: a property has no step to discard, and no value
    /// if the assumption is false.
    pub(super) fn check_property_calls(
        &self,
        expression: &Expression,
        covers: &mut BTreeSet<CoverId>,
    ) -> Result<()> {
        if let ExpressionKind::Call(call) = &expression.kind {
            covers.extend(&self.model.functions[call.function].covers);
        }
        if let ExpressionKind::Call(call) = &expression.kind
            && let Function {
                name,
                assumption_line: Some(line),
                ..
            } = &self.model.functions[call.function]
        {
            let message = format!(
                "a property cannot call `{name}`, which reaches the `assume` statement on line {line}; use `->` in the property, or a top-level `assume`"
            );
            return Err(Diagnostic::new(expression.span, message));
        }
        let mut operands = expression.kind.list_operands().into_iter();
        operands.try_for_each(|operand| self.check_property_calls(operand, covers))
    }

    fn check_argument(
        &mut self,
        parameter: VariableId,
        syntax: &ast::Expression,
    ) -> Result<Expression> {
        let type_id = self.model.variables[parameter].type_id;
        if self.model.variables[parameter].kind == VariableKind::ValueParameter {
            if self.check_undefined(syntax) {
                return Ok(Expression::new(
                    ExpressionKind::Undefined,
                    type_id,
                    syntax.span,
                ));
            }
            return self.check_expression_as(type_id, syntax);
        }
        let argument = self.check_expression(syntax)?;
        self.require_writable(&argument, "be passed as a `var` parameter")?;
        self.require_same_shape(type_id, &argument)?;
        Ok(argument)
    }

    /// Checks the target of an assignment, `clear` or `undefine`.
    pub(super) fn check_target(&mut self, syntax: &ast::Expression) -> Result<Expression> {
        let target = self.check_expression(syntax)?;
        self.require_writable(&target, "be modified")?;
        Ok(target)
    }

    pub(super) fn require_writable(&self, target: &Expression, action: &str) -> Result<()> {
        let subject = match self
            .model
            .find_root(target)
            .map(|root| &self.model.variables[root])
        {
            None => "a constant or computed value".to_owned(),
            Some(variable) => match variable.kind {
                VariableKind::ValueParameter => {
                    format!("`{}` is a parameter without `var` and", variable.name)
                }
                VariableKind::Quantifier => {
                    format!("`{}` is a loop or ruleset variable and", variable.name)
                }
                VariableKind::ValueAlias => {
                    format!("`{}` is an alias of a computed value and", variable.name)
                }
                _ => return Ok(()),
            },
        };
        Err(Diagnostic::new(
            target.span,
            format!("{subject} cannot {action}"),
        ))
    }
}
