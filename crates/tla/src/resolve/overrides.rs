//! Applies the `CONSTANT` entries of the configuration.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use itertools::Itertools;

use super::references::{apply_binding, forward_parameters, get_qualified_binding};
use super::scope::{Scope, ScopeEntry, Target, Visibility};
use super::{Origin, Resolver};
use crate::config::{Override, Replacement};
use crate::pluscal::{DEFAULT_VALUE, has_algorithm};
use crate::rewrite::is_recursive;
use crate::syntax::ast::{Instance, Name};
use crate::{Builtin, DefinitionId, Diagnostic, Expr, ExprKind, Result, Span, Value};

/// An entry of the configuration, or a `--const`.
pub struct AppliedOverride<'a> {
    pub entry: &'a Override,
    /// The definition that it names, if there is one.
    pub id: Option<DefinitionId>,
    pub targets: Vec<DefinitionId>,
}

/// Returns the overrides in the order of their application.
pub fn apply_overrides<'a>(
    resolver: &mut Resolver<'a>,
    root: &Scope<'a>,
) -> Result<Vec<AppliedOverride<'a>>> {
    let (mut entries, mut applied) = (Vec::new(), Vec::new());
    for entry in &resolver.config.overrides {
        let id = match find_definition(resolver, root, entry) {
            Err(error) if entry.is_option => {
                find_hidden_definition(resolver, &entry.name.text).ok_or(error)?
            }
            // TLC ignores a value for an unknown name.
            Err(_) if !matches!(entry.replacement, Replacement::Definition(_)) => {
                let (id, targets) = (None, Vec::new());
                applied.push(AppliedOverride { entry, id, targets });
                continue;
            }
            id => id?,
        };
        // As in TLC, an entry without a module takes precedence, and then that of the outermost instance.
        let precedence = match entry.module {
            Some(_) => resolver.origins[id].substitution_path.len(),
            None => usize::MAX,
        };
        entries.push((precedence, entry, id));
    }
    // Among the others `<-` takes precedence over `=`, and otherwise the last entry.
    entries.sort_by_key(|&(precedence, entry, _)| {
        (
            entry.is_option,
            precedence,
            matches!(entry.replacement, Replacement::Definition(_)),
        )
    });
    let mut overridden = HashMap::new();
    for &(precedence, entry, id) in &entries {
        let targets = find_targets(resolver, entry, id);
        for &id in &targets {
            let is_first_entry = overridden.insert(id, precedence) != Some(precedence);
            resolver.origins[id].is_unassigned_constant = false;
            resolver.origins[id].instance = None;
            match &entry.replacement {
                Replacement::Value(value) => {
                    resolver.specification.definitions[id].body =
                        Expr::new(ExprKind::Constant(value.clone()), entry.name.span);
                }
                Replacement::Item(arguments, value) => {
                    add_item(
                        resolver,
                        id,
                        &entry.name,
                        (arguments, value),
                        is_first_entry,
                    )?;
                }
                Replacement::Definition(name) => {
                    redirect_definition(
                        resolver,
                        id,
                        &get_qualified_binding(root, name)?,
                        name.span,
                    )?;
                }
            }
        }
        let id = Some(id);
        applied.push(AppliedOverride { entry, id, targets });
    }
    let definitions = &mut resolver.specification.definitions;
    for id in overridden.into_keys() {
        definitions[id].is_recursive = is_recursive(definitions, id);
    }
    assign_default_values(resolver);
    let unassigned = (resolver.origins.iter()).position(|origin| origin.is_unassigned_constant);
    let unassigned = unassigned.filter(|_| !resolver.config.allows_unassigned_constants);
    unassigned.map_or(Ok(applied), |id| {
        let name = &resolver.specification.definitions[id].name;
        let message = format!("the configuration gives the constant `{name}` no value");
        Err(Diagnostic::invalid(resolver.origins[id].path[0], message))
    })
}

/// Makes the `defaultInitValue` of a PlusCal translation a model value, unless it has another value.
fn assign_default_values(resolver: &mut Resolver) {
    let specification = &mut *resolver.specification;
    for (id, origin) in resolver.origins.iter_mut().enumerate() {
        if origin.is_unassigned_constant
            && specification.definitions[id].name == DEFAULT_VALUE
            && let span = origin.path[0]
            && has_algorithm(&specification.sources[span.file as usize].text)
        {
            let value = Value::Model(specification.symbols.declare_symbol(DEFAULT_VALUE));
            specification.definitions[id].body = Expr::new(ExprKind::Constant(value), span);
            origin.is_unassigned_constant = false;
        }
    }
}

/// Makes definition `id` a table that maps `arguments` to `value`. As in TLC, the first entry for
/// the same arguments takes precedence.
fn add_item(
    resolver: &mut Resolver,
    id: DefinitionId,
    name: &Name,
    (arguments, value): (&[Value], &Value),
    is_first_entry: bool,
) -> Result<()> {
    let origin = &resolver.origins[id];
    if *origin.signature != vec![0; arguments.len()] {
        let (text, count) = (&name.text, arguments.len());
        let message = format!("`{text}` does not take {count} values as arguments");
        return Err(Diagnostic::invalid(name.span, message));
    }
    let definition = &mut resolver.specification.definitions[id];
    let create = |kind| Expr::new(kind, name.span);
    let parameters = &definition.parameters[origin.capture_count..];
    let tests = parameters.iter().zip(arguments).map(|(&local, argument)| {
        let operands = [
            ExprKind::Local(local, Vec::new()),
            ExprKind::Constant(argument.clone()),
        ];
        create(ExprKind::Builtin(
            Builtin::Equal,
            operands.map(create).into(),
        ))
    });
    let condition = create(ExprKind::Builtin(Builtin::And, tests.collect()));
    let arm = (condition, create(ExprKind::Constant(value.clone())));
    match &mut definition.body.kind {
        ExprKind::Case(arms, None) if !is_first_entry => arms.push(arm),
        _ => definition.body = create(ExprKind::Case(vec![arm], None)),
    }
    Ok(())
}

/// Returns the only definition with `name` in the project's modules, for a `--const` that the root module
/// does not see.
fn find_hidden_definition(resolver: &Resolver, name: &str) -> Option<DefinitionId> {
    let modules = resolver.module_set.list_project_modules();
    let definitions = modules.flat_map(|module| module.list_definitions());
    let span = definitions
        .filter(|it| it.name.text == name)
        .exactly_one()
        .ok()?
        .span;
    (resolver.specification.definitions.iter()).position(|it| it.span == span)
}

/// Returns the definition that `entry` names.
fn find_definition(resolver: &Resolver, root: &Scope, entry: &Override) -> Result<DefinitionId> {
    let name = &entry.name;
    let definitions = &resolver.specification.definitions;
    Ok(match &entry.module {
        Some(module) => {
            let visible = resolver.module_scopes.get(module.text.as_str());
            let entry = visible.and_then(|exports| exports.scope.entries.get(&name.text));
            match entry.map(|(binding, visibility)| (&binding.target, visibility)) {
                // A parameter that an instance substitutes is bound to its substitute.
                Some((&Target::Definition(id, _), visibility))
                    if !matches!(visibility, Visibility::Parameter)
                        || resolver.specification.constants.contains(&id)
                            && definitions[id].name == name.text =>
                {
                    id
                }
                _ => {
                    let message = format!("no module `{}` defines `{}`", module.text, name.text);
                    return Err(Diagnostic::invalid(name.span, message));
                }
            }
        }
        None => match get_qualified_binding(root, name)?.target {
            Target::Definition(id, _) => id,
            _ => {
                let message = format!("`{}` is no constant or definition", name.text);
                return Err(Diagnostic::invalid(name.span, message));
            }
        },
    })
}

/// Returns definition `id` in every instance of its module and, if `entry` names a module or is an option,
/// the copies that instances have made of it. An option `Instance!Op` applies throughout that instance.
fn find_targets(resolver: &Resolver, entry: &Override, id: DefinitionId) -> Vec<DefinitionId> {
    let (origins, origin) = (&resolver.origins, &resolver.origins[id]);
    if entry.is_option && entry.name.text.contains('!') {
        // All instances share the definitions of a module without parameters.
        let find_source = |&it: &DefinitionId| {
            origins[it]
                .source
                .filter(|&it| origins[it].has_module_parameters)
        };
        return std::iter::successors(Some(id), find_source).collect();
    }
    let is_target = |other: &Origin| match entry.module {
        Some(_) => other
            .substitution_path
            .starts_with(&origin.substitution_path),
        None if entry.is_option => other.path[0] == origin.path[0],
        None => other.path == origin.path,
    };
    (0..origins.len())
        .filter(|&it| is_target(&origins[it]))
        .collect()
}

/// Makes definition `id` call `replacement` with its arguments.
fn redirect_definition(
    resolver: &mut Resolver,
    id: DefinitionId,
    replacement: &ScopeEntry,
    span: Span,
) -> Result<()> {
    let definition = &resolver.specification.definitions[id];
    let parameters = definition.parameters[resolver.origins[id].capture_count..].to_vec();
    if *replacement.signature != *resolver.origins[id].signature {
        let message = format!("`{}` and its replacement differ in arity", definition.name);
        return Err(Diagnostic::invalid(span, message));
    }
    let arguments = forward_parameters(resolver, &parameters, &replacement.signature, span)?;
    let body = apply_binding(resolver, replacement, &HashMap::new(), arguments, span)?;
    resolver.set_body(id, parameters, body);
    Ok(())
}

/// Gives an instance its own copy of each member with an overridden name. In TLC, an override of
/// `Op` affects the references to `Op` within every instance of its module, but not `Instance!Op`,
/// and an override of `Instance!Op` affects nothing else. `Op <- [Module] ...` affects both.
/// `site` is the scope of `instance`.
pub fn separate_overridden_members(
    resolver: &mut Resolver,
    members: &mut Scope,
    instance: &Instance,
    site: &Scope,
) {
    let has_parameters = members.has_parameters;
    let mut separated_names = HashSet::new();
    for entry in &resolver.config.overrides {
        let segments = Vec::from_iter(entry.name.text.split('!'));
        for start in 0..segments.len() {
            if separated_names.insert(segments[start..].to_vec())
                && let Some(id) = find_member(members, &segments[start..])
            {
                *id = copy_member(resolver, *id, (instance, site), has_parameters);
            }
        }
    }
}

/// Returns the definition with the qualified name `segments`, in bindings that only `members` has.
fn find_member<'a>(members: &'a mut Scope, segments: &[&str]) -> Option<&'a mut DefinitionId> {
    let (name, rest) = segments.split_first()?;
    match &mut members.entries.get_mut(*name)?.0.target {
        Target::Definition(id, _) if rest.is_empty() => Some(id),
        Target::Instance(_, inner) => find_member(Rc::make_mut(inner), rest),
        _ => None,
    }
}

/// Returns the definition that `instance` exports for its member `id`. `has_parameters` tells whether the
/// instantiated module has constants or variables.
fn copy_member(
    resolver: &mut Resolver,
    id: DefinitionId,
    (instance, site): (&Instance, &Scope),
    has_parameters: bool,
) -> DefinitionId {
    let (mut origin, span) = (resolver.origins[id].clone(), instance.module.span);
    let is_substituted = has_parameters && origin.has_module_parameters;
    // Such an instance imports the definition itself, like `EXTENDS`.
    if !is_substituted && instance.name.is_none() && !instance.is_local {
        return id;
    }
    origin.path.push(span);
    origin.has_module_parameters = site.has_parameters;
    if is_substituted {
        origin.substitution_path.push(span);
    }
    origin.source = Some(id);
    resolver.origins.push(origin);
    let definitions = &mut resolver.specification.definitions;
    definitions.push(definitions[id].clone());
    definitions.len() - 1
}
