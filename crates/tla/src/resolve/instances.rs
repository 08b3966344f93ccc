//! `INSTANCE`: each one resolves its module again, with the parameters substituted.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use super::Resolver;
use super::modules::{Exports, import_module};
use super::overrides::separate_overridden_members;
use super::references::{expand_operator, resolve_argument};
use super::scope::{Captures, Scope, ScopeEntry, Target, Visibility};
use crate::specification::ModuleInstance;
use crate::syntax::ast::{Instance, Module, Name};
use crate::{Builtin, DefinitionId, Diagnostic, Expr, ExprKind, Result, Span};

/// The context in which a module and those that it extends are resolved.
#[derive(Default)]
pub struct Instantiation<'a> {
    pub captures: Captures,
    /// Unique in the specification. `None` for the root module.
    pub number: Option<usize>,
    /// The `INSTANCE` and the scope around it. `None` for the root module.
    site: Option<(&'a Instance, Scope<'a>)>,
    /// The modules that were resolved in this context, by the span of their name.
    pub modules: HashMap<Span, Rc<Exports<'a>>>,
    /// The definitions that replace its constants.
    constants: Vec<DefinitionId>,
    /// Whether it has a variable, an action or a temporal formula.
    pub is_nonconstant: bool,
}

impl<'a> Instantiation<'a> {
    pub fn is_instance_of(&self, module: &Module) -> bool {
        (self.site.as_ref()).is_some_and(|(instance, _)| instance.module.text == module.name.text)
    }

    /// Returns what stands for the constant of `arity`, or the variable, `name`. Returns `None` in
    /// the root module.
    pub fn substitute_parameter(
        &mut self,
        resolver: &mut Resolver<'a>,
        name: &Name,
        arity: Option<usize>,
    ) -> Result<Option<ScopeEntry<'a>>> {
        let (Some((instance, scope)), Some(number)) = (&mut self.site, self.number) else {
            return Ok(None);
        };
        let signature = vec![0; arity.unwrap_or(0)];
        let mut substitutions = instance.substitutions.iter();
        let mut expression = match substitutions.find(|(it, _)| it.text == name.text) {
            Some((_, syntax)) => resolve_argument(resolver, scope, syntax, signature.len())?,
            None => {
                let span = instance.module.span;
                let binding = scope.find_binding(&name.text);
                let Some(binding) = binding.filter(|it| it.signature.len() == signature.len())
                else {
                    let message = format!("this instance needs `WITH {} <- ...`", name.text);
                    return Err(Diagnostic::invalid(span, message));
                };
                // The definition is used directly, so that an override can name it in the module.
                if let (Some(_), Target::Definition(id, captures)) = (arity, &binding.target)
                    && captures.is_empty()
                {
                    self.constants.push(*id);
                    return Ok(Some(binding));
                }
                expand_operator(resolver, &binding, &HashMap::new(), span)?
            }
        };
        let span = expression.span;
        if arity.is_none() {
            self.is_nonconstant = true;
            if let ExprKind::Variable(variable) = expression.kind
                && resolver.specification.variables[variable] == name.text
            {
                return Ok(Some(ScopeEntry::new(Target::Variable(variable), &[])));
            }
            resolver.specification.instances[number].has_mapped_variables = true;
            let (index, _) = resolver
                .mapped_variable_names
                .insert_full(name.text.clone());
            let indexes = [number, index].map(|it| Expr::create_index(it, span));
            let operands = [expression].into_iter().chain(indexes).collect();
            expression = Expr::new(ExprKind::Builtin(Builtin::MappedVariable, operands), span);
        }
        let name = Name {
            span,
            ..name.clone()
        };
        let (id, binding) = resolver.declare_definition(&name, &self.captures, &signature)?;
        resolver.origins[id].instance = Some(number);
        match expression.kind {
            ExprKind::Lambda(parameters, body) => resolver.set_body(id, parameters, *body),
            _ => resolver.set_body(id, Vec::new(), expression),
        }
        self.constants.extend(arity.map(|_| id));
        Ok(Some(binding))
    }
}

/// Returns the binding of `instance`.
pub fn resolve_instance<'a>(
    resolver: &mut Resolver<'a>,
    scope: &Scope<'a>,
    instance: &'a Instance,
) -> Result<ScopeEntry<'a>> {
    let mut site_scope = scope.clone();
    let parameters = resolver.bind_parameters(&mut site_scope, &instance.parameters)?;
    let mut captures = scope.captures.to_vec();
    for (_, binding) in &site_scope.locals {
        if let Target::Local(local) = binding.target {
            captures.push((local, binding.signature.clone()));
        }
    }
    let instances = &mut resolver.specification.instances;
    instances.push(ModuleInstance {
        parent: scope.instance,
        has_mapped_variables: false,
    });
    let mut instantiation = Instantiation {
        number: Some(instances.len() - 1),
        captures: captures.into(),
        site: Some((instance, site_scope)),
        ..Instantiation::default()
    };
    let exports = import_module(resolver, &mut instantiation, scope, &instance.module)?;
    if instantiation.is_nonconstant {
        (resolver.constant_substitutions).extend(instantiation.constants);
    }
    let mut substituted_names = HashSet::new();
    for (name, _) in &instance.substitutions {
        if !substituted_names.insert(&name.text) {
            let message = format!("`{}` is substituted twice", name.text);
            return Err(Diagnostic::invalid(name.span, message));
        }
        let entry = exports.scope.entries.get(&name.text);
        if entry.is_none_or(|(_, visibility)| *visibility != Visibility::Parameter) {
            let (module, text) = (&instance.module.text, &name.text);
            let message = format!("module `{module}` has no constant or variable `{text}`");
            return Err(Diagnostic::invalid(name.span, message));
        }
    }
    let mut members = exports.scope.clone();
    (members.entries).retain(|_, (_, visibility)| *visibility == Visibility::Public);
    separate_overridden_members(resolver, &mut members, instance, scope);
    let signature = Vec::from_iter(instance.parameters.iter().map(|it| it.arity));
    let target = Target::Instance(parameters.into(), members.into());
    Ok(ScopeEntry::new(target, &signature))
}
