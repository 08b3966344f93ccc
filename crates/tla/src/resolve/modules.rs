//! `EXTENDS`, `INSTANCE` and the units of a module.

use std::collections::HashSet;
use std::rc::Rc;

use itertools::Itertools;

use super::Resolver;
use super::constant_levels::has_nonconstant_operator;
use super::expressions::{RecursiveDeclarations, resolve_expression, resolve_operator};
use super::instances::{Instantiation, resolve_instance};
use super::scope::{Scope, ScopeEntry, Target, Visibility};
use crate::community::Recognition;
use crate::library::NON_NATIVE_OPERATORS;
use crate::limits::{ERROR_LIMIT, grow_stack};
use crate::parsed_module::ParsedModule;
use crate::syntax::ast::{self, Module, Name, Unit};
use crate::{Builtin, Diagnostic, Expr, ExprKind, Named, Result};

/// A resolved module.
#[derive(Default)]
pub struct Exports<'a> {
    pub scope: Scope<'a>,
    pub assumptions: Vec<Named<Expr>>,
}

/// Resolves the module that `name` denotes in `scope`.
pub fn import_module<'a>(
    resolver: &mut Resolver<'a>,
    instantiation: &mut Instantiation<'a>,
    scope: &Scope<'a>,
    name: &Name,
) -> Result<Rc<Exports<'a>>> {
    let submodule = scope.find_binding(&format!("MODULE {}", name.text));
    if let Some(Target::Module(module, outer_scope)) = submodule.map(|binding| binding.target) {
        let mut scope = Scope::default();
        for (text, (binding, _)) in &outer_scope.entries {
            scope.import(text, binding, Visibility::Private);
        }
        return Ok(resolve_module(resolver, instantiation, module, scope, None)?.into());
    }
    let parsed = resolver.module_set.find_import(name);
    let message = format!("module `{}` is used before its definition", name.text);
    let parsed = parsed.ok_or_else(|| Diagnostic::invalid(name.span, message))?;
    import_file_module(resolver, instantiation, parsed)
}

pub fn import_file_module<'a>(
    resolver: &mut Resolver<'a>,
    instantiation: &mut Instantiation<'a>,
    parsed: &'a ParsedModule,
) -> Result<Rc<Exports<'a>>> {
    let module = &parsed.syntax;
    let key = module.name.span;
    let (module_set, is_shared) = (resolver.module_set, !has_parameters(resolver, module));
    let mut shared_instantiation = Instantiation::default();
    if is_shared && module_set.uses_enabled(parsed) {
        shared_instantiation.number = match instantiation.number {
            // That instance has no variables of its own.
            Some(number) if instantiation.is_instance_of(module) => {
                resolver.specification.instances[number].parent
            }
            number => number,
        };
    }
    let shared_key = (key, shared_instantiation.number);
    if let Some(exports) =
        (resolver.shared_modules.get(&shared_key)).or(instantiation.modules.get(&key))
    {
        return Ok(exports.clone());
    }
    let mut scope = Scope::default();
    let mut replacements = None;
    if parsed.is_builtin {
        scope.import_natives();
    }
    let is_override = module_set.is_in_override(key);
    if !is_override && let Some(parsed) = module_set.overrides.get(module.name.text.as_str()) {
        replacements = Some(import_file_module(resolver, instantiation, parsed)?);
    }
    let context = match is_shared {
        true => &mut shared_instantiation,
        false => &mut *instantiation,
    };
    let replacements = replacements.as_ref().map(|it| &it.scope);
    let exports = grow_stack(|| resolve_module(resolver, context, module, scope, replacements))?;
    let exports = Rc::new(exports);
    if !is_override {
        (resolver.module_scopes).insert(&module.name.text, exports.clone());
    }
    match is_shared {
        true => resolver.shared_modules.insert(shared_key, exports.clone()),
        false => instantiation.modules.insert(key, exports.clone()),
    };
    Ok(exports)
}

fn has_parameters(resolver: &Resolver, module: &Module) -> bool {
    let mut pending = vec![module];
    let mut visited = HashSet::new();
    while let Some(module) = pending.pop() {
        let is_parameter = |unit: &Unit| matches!(unit, Unit::Constants(_) | Unit::Variables(_));
        if module.units.iter().any(is_parameter) {
            return true;
        }
        if visited.insert(module.name.span) {
            let names = module.extends.iter();
            let extended = names.filter_map(|name| resolver.module_set.find_import(name));
            pending.extend(extended.map(|parsed| &parsed.syntax));
        }
    }
    false
}

fn resolve_module<'a>(
    resolver: &mut Resolver<'a>,
    instantiation: &mut Instantiation<'a>,
    module: &'a Module,
    mut scope: Scope<'a>,
    replacements: Option<&Scope<'a>>,
) -> Result<Exports<'a>> {
    scope.captures = instantiation.captures.clone();
    scope.instance = instantiation.number;
    scope.has_parameters = has_parameters(resolver, module);
    let mut builder = ModuleBuilder {
        resolver,
        is_instantiated: instantiation.is_instance_of(module),
        instantiation,
        replacements,
        units: &module.units,
        recursive: RecursiveDeclarations::default(),
        exports: Exports {
            scope,
            ..Exports::default()
        },
    };
    for name in &module.extends {
        builder.add_extended_module(name)?;
    }
    let (mut errors, local_count) = (Vec::new(), builder.exports.scope.locals.len());
    for unit in &module.units {
        match (builder.add_unit(unit), unit) {
            (Err(error), Unit::Definition(_) | Unit::Assumption(..))
                if builder.resolver.config.allows_unassigned_constants
                    && errors.len() < ERROR_LIMIT =>
            {
                errors.push(*error);
                builder.declare_invalid_unit(unit, local_count);
            }
            (Err(error), _) => {
                errors.push(*error);
                break;
            }
            (Ok(()), _) => {}
        }
    }
    if !errors.is_empty() {
        let first = errors.remove(0);
        builder.resolver.specification.later_errors.extend(errors);
        return Err(first.into());
    }
    builder.recursive.check_all_defined()?;
    Ok(builder.exports)
}

struct ModuleBuilder<'a, 'b> {
    resolver: &'b mut Resolver<'a>,
    instantiation: &'b mut Instantiation<'a>,
    /// Whether the `INSTANCE` names this module, and not one that extends it.
    is_instantiated: bool,
    /// The built-in definitions that replace those of a standard or community module.
    replacements: Option<&'b Scope<'a>>,
    units: &'a [Unit],
    recursive: RecursiveDeclarations<'a>,
    exports: Exports<'a>,
}

impl<'a> ModuleBuilder<'a, '_> {
    fn add_extended_module(&mut self, name: &Name) -> Result<()> {
        let exports = &mut self.exports;
        let extended = import_module(self.resolver, self.instantiation, &exports.scope, name)?;
        for (text, (binding, visibility)) in &extended.scope.entries {
            if *visibility != Visibility::Private {
                // Before the first unit, only the names around a submodule and the native operators are private.
                // As in TLC, an extended module hides them.
                if let Some((_, Visibility::Private)) = exports.scope.entries.get(text) {
                    exports.scope.entries.remove(text);
                }
                exports.scope.import(text, binding, *visibility);
            }
        }
        for assumption in &extended.assumptions {
            if !(exports.assumptions.iter()).any(|it| it.formula == assumption.formula) {
                exports.assumptions.push(assumption.clone());
            }
        }
        Ok(())
    }

    /// Lets later units use the name of a `unit` that has an error, so that they report only their own.
    fn declare_invalid_unit(&mut self, unit: &Unit, local_count: usize) {
        self.exports.scope.locals.truncate(local_count);
        if let Unit::Definition(definition) = unit
            && let Ok((_, binding)) = self.declare(&definition.name, &definition.get_signature())
        {
            _ = (self.exports.scope).declare(&definition.name, binding, Visibility::Public);
        }
    }

    fn add_unit(&mut self, unit: &'a Unit) -> Result<()> {
        match unit {
            Unit::Constants(constants) => (constants.iter())
                .try_for_each(|constant| self.add_parameter(&constant.name, Some(constant.arity))),
            // TLC accepts a name that a declaration repeats.
            Unit::Variables(names) => (names.iter().unique_by(|it| &it.text))
                .try_for_each(|it| self.add_parameter(it, None)),
            Unit::Recursive(operators) => operators.iter().try_for_each(|operator| {
                let signature = operator.find_recursive_signature(self.units);
                let (id, binding) = self.declare(&operator.name, &signature)?;
                self.resolver.specification.definitions[id].is_recursive = true;
                self.recursive.0.push((operator, id));
                (self.exports.scope).declare(&operator.name, binding, Visibility::Public)
            }),
            Unit::Definition(definition) => self.add_definition(definition),
            Unit::Instance(instance) => self.add_instance(instance),
            Unit::Assumption(name, syntax) => {
                let formula = resolve_expression(self.resolver, &mut self.exports.scope, syntax)?;
                self.exports.assumptions.push(Named {
                    name: name.as_ref().map_or("ASSUME", |it| &it.text).to_owned(),
                    formula: formula.clone(),
                });
                (name.as_ref()).map_or(Ok(()), |name| self.add_statement(name, formula))
            }
            Unit::Theorem(name, syntax) => {
                // A theorem may use operators of TLAPS, which are not declared.
                let formula = resolve_expression(self.resolver, &mut self.exports.scope, syntax)
                    .unwrap_or_else(|_| self.resolver.create_unsupported("a theorem", syntax.span));
                self.add_statement(name, formula)
            }
            Unit::Module(module) => {
                let scope = &mut self.exports.scope;
                let binding = ScopeEntry::new(Target::Module(module, scope.clone().into()), &[]);
                let key = format!("MODULE {}", module.name.text);
                scope.import(&key, &binding, Visibility::Parameter);
                Ok(())
            }
        }
    }

    fn declare(&mut self, name: &Name, signature: &[usize]) -> Result<(usize, ScopeEntry<'a>)> {
        let scope = &self.exports.scope;
        let (id, binding) = (self.resolver).declare_definition(name, &scope.captures, signature)?;
        self.resolver.origins[id].has_module_parameters = scope.has_parameters;
        self.resolver.origins[id].instance = scope.instance;
        Ok((id, binding))
    }

    fn add_statement(&mut self, name: &Name, formula: Expr) -> Result<()> {
        let (id, binding) = self.declare(name, &[])?;
        self.resolver.set_body(id, Vec::new(), formula);
        (self.exports.scope).import(&name.text, &binding, Visibility::Public);
        Ok(())
    }

    /// Declares a constant of `arity`, or a variable.
    fn add_parameter(&mut self, name: &Name, arity: Option<usize>) -> Result<()> {
        let substitution = (self.instantiation).substitute_parameter(self.resolver, name, arity)?;
        let binding = match (substitution, arity) {
            (Some(binding), _) => binding,
            (None, Some(arity)) => {
                let (id, binding) = self.declare(name, &vec![0; arity])?;
                self.resolver.origins[id].is_unassigned_constant = true;
                self.resolver.specification.constants.push(id);
                binding
            }
            (None, None) => {
                let variables = &mut self.resolver.specification.variables;
                variables.push(name.text.clone());
                ScopeEntry::new(Target::Variable(variables.len() - 1), &[])
            }
        };
        (self.exports.scope).declare(name, binding, Visibility::Parameter)
    }

    fn add_definition(&mut self, definition: &'a ast::Definition) -> Result<()> {
        let name = &definition.name;
        let signature = definition.get_signature();
        let visibility = get_visibility(definition.is_local);
        let mut late_binding = None;
        let id = match self.recursive.take_declaration(definition)? {
            Some(id) => {
                let entry = self.exports.scope.entries.get_mut(&name.text);
                entry.expect("RECURSIVE declared the name").1 = visibility;
                id
            }
            None => {
                let (id, binding) = self.declare(name, &signature)?;
                match definition.is_function {
                    true => self.exports.scope.declare(name, binding, visibility)?,
                    false => late_binding = Some(binding),
                }
                id
            }
        };
        self.resolver.specification.definitions[id].span = definition.span;
        let module_set = self.resolver.module_set;
        let is_published =
            module_set.recognitions.get(&definition.span) == Some(&Recognition::Published);
        let replacement = (self.replacements.and_then(|it| it.entries.get(&name.text))).filter(
            |(binding, visibility)| {
                *visibility == Visibility::Public
                    && *binding.signature == *signature
                    && !NON_NATIVE_OPERATORS.contains(&name.text.as_str())
                    && (is_published || module_set.is_in_standard_module(name.span))
            },
        );
        if let Some(&Target::Definition(native, _)) = replacement.map(|(it, _)| &it.target) {
            let native = self.resolver.specification.definitions[native].clone();
            // A refused operator has no result that could differ.
            if is_published
                && !matches!(native.body.kind, ExprKind::Builtin(Builtin::Unsupported, _))
            {
                let (_, body) =
                    resolve_operator(self.resolver, &mut self.exports.scope, definition)?;
                self.resolver.replaced_bodies.insert(definition.span, body);
            }
            self.resolver.set_body(id, native.parameters, native.body);
        } else {
            let scope = &mut self.exports.scope;
            let (parameters, body) = resolve_operator(self.resolver, scope, definition)?;
            let is_self = |it: &Expr| matches!(it.kind, ExprKind::Call(callee, _) if callee == id);
            self.resolver.specification.definitions[id].is_recursive |=
                definition.is_function && body.contains_node(&is_self);
            self.instantiation.is_nonconstant |= (!definition.is_local || self.is_instantiated)
                && has_nonconstant_operator(&body, &self.resolver.specification.definitions);
            self.resolver.set_body(id, parameters, body);
        }
        late_binding.map_or(Ok(()), |it| {
            self.exports.scope.declare(name, it, visibility)
        })
    }

    fn add_instance(&mut self, instance: &'a ast::Instance) -> Result<()> {
        let scope = &mut self.exports.scope;
        let binding = resolve_instance(self.resolver, scope, instance)?;
        let visibility = get_visibility(instance.is_local);
        if let Some(name) = &instance.name {
            return scope.declare(name, binding, visibility);
        }
        let Target::Instance(_, members) = binding.target else {
            unreachable!("an instance has an instance binding");
        };
        for (text, (member, _)) in &members.entries {
            self.exports.scope.import(text, member, visibility);
        }
        Ok(())
    }
}

fn get_visibility(is_local: bool) -> Visibility {
    match is_local {
        true => Visibility::Private,
        false => Visibility::Public,
    }
}
