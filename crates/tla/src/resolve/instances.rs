//! `INSTANCE`: each one resolves its module again, with the parameters substituted.

use std::collections::HashMap;
use std::rc::Rc;

use super::Resolver;
use super::modules::{Exports, import_module};
use super::overrides::separate_overridden_members;
use super::references::resolve_argument;
use super::scope::{Binding, Captures, Scope, Target, Visibility};
use crate::syntax::ast::{Instance, Name};
use crate::{DefinitionId, Diagnostic, ExprKind, Result, Span};

/// The context in which a module and those that it extends are resolved.
#[derive(Default)]
pub struct Instantiation<'a> {
    pub captures: Captures,
    /// The `INSTANCE` and the scope around it. `None` for the root module.
    site: Option<(&'a Instance, Scope<'a>)>,
    /// The modules that were resolved in this context, by the span of their name.
    pub modules: HashMap<Span, Rc<Exports<'a>>>,
}

impl<'a> Instantiation<'a> {
    pub fn declare_definition(
        &self,
        resolver: &mut Resolver<'a>,
        name: &Name,
        signature: &[usize],
    ) -> Result<(DefinitionId, Binding<'a>)> {
        let (id, binding) = resolver.declare_definition(name, &self.captures, signature)?;
        resolver.origins[id].is_instantiated = self.site.is_some();
        Ok((id, binding))
    }

    /// Returns what stands for the constant or variable `name`, or `None` in the root module.
    pub fn substitute_parameter(
        &mut self,
        resolver: &mut Resolver<'a>,
        name: &Name,
        arity: usize,
    ) -> Result<Option<Binding<'a>>> {
        let Some((instance, scope)) = &mut self.site else {
            return Ok(None);
        };
        let mut substitutions = instance.substitutions.iter();
        let Some((target, syntax)) = substitutions.find(|(it, _)| it.text == name.text) else {
            let binding = scope.find_binding(&name.text);
            let binding = binding.filter(|binding| binding.signature.len() == arity);
            return binding.map(Some).ok_or_else(|| {
                let message = format!("this instance needs `WITH {} <- ...`", name.text);
                Diagnostic::invalid(instance.module.span, message)
            });
        };
        let expression = resolve_argument(resolver, scope, syntax, arity)?;
        let (id, binding) = resolver.declare_definition(target, &self.captures, &vec![0; arity])?;
        match expression.kind {
            ExprKind::Lambda(parameters, body) => resolver.set_body(id, parameters, *body),
            _ => resolver.set_body(id, Vec::new(), expression),
        }
        Ok(Some(binding))
    }
}

/// Returns the binding of `instance`.
pub fn resolve_instance<'a>(
    resolver: &mut Resolver<'a>,
    scope: &Scope<'a>,
    instance: &'a Instance,
) -> Result<Binding<'a>> {
    let mut site_scope = scope.clone();
    let parameters = resolver.bind_parameters(&mut site_scope, &instance.parameters);
    let mut captures = scope.captures.to_vec();
    for (_, binding) in &site_scope.locals {
        if let Target::Local(local) = binding.target {
            captures.push((local, binding.signature.clone()));
        }
    }
    let mut instantiation = Instantiation {
        captures: captures.into(),
        site: Some((instance, site_scope)),
        modules: HashMap::new(),
    };
    let exports = import_module(resolver, &mut instantiation, scope, &instance.module)?;
    for (name, _) in &instance.substitutions {
        let entry = exports.scope.entries.get(&name.text);
        if entry.is_none_or(|(_, visibility)| *visibility != Visibility::Parameter) {
            let (module, text) = (&instance.module.text, &name.text);
            let message = format!("module `{module}` has no constant or variable `{text}`");
            return Err(Diagnostic::invalid(name.span, message));
        }
    }
    let mut members = exports.scope.clone();
    (members.entries).retain(|_, (_, visibility)| *visibility == Visibility::Public);
    separate_overridden_members(resolver, &mut members, instance.module.span);
    let signature = Vec::from_iter(instance.parameters.iter().map(|it| it.arity));
    let target = Target::Instance(parameters.into(), members.into());
    Ok(Binding::new(target, &signature))
}
