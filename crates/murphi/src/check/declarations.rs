//! Constants, types, variables, aliases and functions.

use super::Checker;
use super::constants::{evaluate_constant, is_constant};
use super::scope::Symbol;
use crate::error::{Diagnostic, Result};
use crate::limits::MAX_SCALAR_COUNT;
use crate::syntax::ast;
use crate::typed::{
    Alias, Constant, Expression, Function, Span, Statement, TypeId, Variable, VariableId,
    VariableKind,
};

impl Checker<'_> {
    /// Returns the variables that the section declares.
    pub(super) fn check_section(&mut self, section: &ast::Section) -> Result<Vec<VariableId>> {
        let mut variables = Vec::new();
        match section {
            ast::Section::Constants(bindings) => bindings
                .iter()
                .try_for_each(|binding| self.declare_constants(binding))?,
            ast::Section::Types(bindings) => bindings
                .iter()
                .try_for_each(|binding| self.declare_types(binding))?,
            ast::Section::Variables(bindings) => {
                for binding in bindings {
                    let Some(type_id) = self.check_bound_value(binding, Self::check_type)? else {
                        continue;
                    };
                    for name in &binding.names {
                        let kind = self.allocate_storage(name, type_id)?;
                        variables.push(self.declare_variable(name, type_id, kind)?);
                    }
                }
            }
        }
        Ok(variables)
    }

    fn declare_constants(&mut self, binding: &ast::NameGroup<ast::Expression>) -> Result<()> {
        let Some(declared) = self.check_bound_value(binding, Self::check_expression)? else {
            return Ok(());
        };
        for name in &binding.names {
            let (type_id, value) = (declared.type_id, self.resolve_constant(name, &declared)?);
            self.scopes
                .declare_symbol(name, Symbol::Constant(type_id, value))?;
            if self.scopes.is_global() {
                self.model.constants.push(Constant {
                    name: name.node.clone(),
                    type_id,
                    value,
                });
            }
        }
        Ok(())
    }

    fn declare_types(&mut self, binding: &ast::NameGroup<ast::Type>) -> Result<()> {
        let Some(type_id) = self.check_bound_value(binding, Self::check_type)? else {
            return Ok(());
        };
        for name in &binding.names {
            self.model.types.0[type_id.0]
                .name
                .get_or_insert_with(|| name.node.clone());
            self.scopes.declare_symbol(name, Symbol::Type(type_id))?;
        }
        Ok(())
    }

    fn allocate_storage(&mut self, name: &ast::Name, type_id: TypeId) -> Result<VariableKind> {
        if !self.scopes.is_global() {
            return Ok(VariableKind::Local);
        }
        let offset = self.state_scalar_count;
        self.state_scalar_count += self.model.types[type_id].scalar_count;
        if self.state_scalar_count > MAX_SCALAR_COUNT {
            let message = format!(
                "with `{}`, the state exceeds the limit of {MAX_SCALAR_COUNT} scalars",
                name.node
            );
            return Err(Diagnostic::new(name.span, message));
        }
        Ok(VariableKind::Global { offset })
    }

    pub(super) fn add_variable(
        &mut self,
        name: &str,
        span: Span,
        type_id: TypeId,
        kind: VariableKind,
    ) -> VariableId {
        self.model.variables.push(Variable {
            name: name.to_owned(),
            type_id,
            kind,
            span,
        });
        self.model.variables.len() - 1
    }

    pub(super) fn declare_variable(
        &mut self,
        name: &ast::Name,
        type_id: TypeId,
        kind: VariableKind,
    ) -> Result<VariableId> {
        let variable = self.add_variable(&name.node, name.span, type_id, kind);
        self.scopes
            .declare_symbol(name, Symbol::Variable(variable))?;
        Ok(variable)
    }

    pub(super) fn create_alias(&mut self, name: &str, span: Span, value: Expression) -> Alias {
        let root = self.model.find_root(&value);
        let kind = if root.is_some() {
            VariableKind::ReferenceAlias
        } else {
            VariableKind::ValueAlias
        };
        let variable = self.add_variable(name, span, value.type_id, kind);
        self.model
            .alias_roots
            .extend(root.map(|root| (variable, root)));
        Alias { variable, value }
    }

    /// Declares the aliases in the current scope and returns those that are bound at run time.
    pub(super) fn check_aliases(
        &mut self,
        bindings: &[ast::NameGroup<ast::Expression>],
    ) -> Result<Vec<Alias>> {
        let mut aliases = Vec::new();
        for binding in bindings {
            let value = self.check_expression(&binding.value)?;
            let constant = evaluate_constant(&value)
                .ok()
                .filter(|_| is_constant(&value));
            let symbol = match constant {
                Some(constant) => Symbol::Constant(value.type_id, constant),
                None => {
                    let name = &binding.names[0];
                    let alias = self.create_alias(&name.node, name.span, value);
                    Symbol::Variable(aliases.push_mut(alias).variable)
                }
            };
            for name in &binding.names {
                self.scopes.declare_symbol(name, symbol)?;
            }
        }
        Ok(aliases)
    }

    /// Declares the locals in the current scope, and returns them with the statements.
    pub(super) fn check_body(
        &mut self,
        body: &ast::Body,
    ) -> Result<(Vec<VariableId>, Vec<Statement>)> {
        let mut locals = Vec::new();
        for section in &body.sections {
            locals.extend(self.check_section(section)?);
        }
        Ok((locals, self.check_statements(&body.statements)?))
    }

    pub(super) fn check_function(&mut self, syntax: &ast::Function, span: Span) -> Result<()> {
        let function = self.model.functions.len();
        self.with_scope(|checker| {
            let parameters = checker.check_parameters(&syntax.parameters)?;
            let return_type = syntax
                .return_type
                .as_ref()
                .map(|result| checker.check_type(result))
                .transpose()?;
            checker.model.functions.push(Function {
                name: syntax.name.node.clone(),
                parameters,
                return_type,
                locals: Vec::new(),
                body: Vec::new(),
                is_recursive: false,
                assumption_line: None,
                covers: Default::default(),
                span,
            });
            checker.current_function = Some(function);
            let (locals, body) = checker.check_body(&syntax.body)?;
            checker.model.functions[function].locals = locals;
            checker.model.functions[function].body = body;
            Ok(())
        })?;
        self.current_function = None;
        self.scopes
            .declare_symbol(&syntax.name, Symbol::Function(function))
    }

    fn check_parameters(&mut self, syntax: &[ast::Parameter]) -> Result<Vec<VariableId>> {
        let mut parameters = Vec::new();
        for ast::Parameter {
            is_reference,
            binding,
        } in syntax
        {
            let kind = if *is_reference {
                VariableKind::ReferenceParameter
            } else {
                VariableKind::ValueParameter
            };
            let type_id = self.check_type(&binding.value)?;
            for name in &binding.names {
                parameters.push(self.declare_variable(name, type_id, kind)?);
            }
        }
        Ok(parameters)
    }
}
