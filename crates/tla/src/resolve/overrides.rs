//! Applies the `CONSTANT` entries of the configuration.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use super::references::{apply_binding, forward_parameters, get_qualified_binding};
use super::scope::{Binding, Scope, Target, Visibility};
use super::{Origin, Resolver};
use crate::config::{Override, Replacement};
use crate::syntax::ast::{Instance, Name};
use crate::{Builtin, Definition, DefinitionId, Diagnostic, Expr, ExprKind, Result, Span, Value};

pub fn apply_overrides<'a>(resolver: &mut Resolver<'a>, root: &Scope<'a>) -> Result<()> {
    let mut entries = Vec::new();
    for entry in &resolver.config.overrides {
        let id = match find_definition(resolver, root, entry) {
            Err(_) if !entry.is_required => {
                let name = &entry.name;
                let message = format!(
                    "the value of `{}` has no effect, because no module declares it",
                    name.text
                );
                resolver.specification.add_warning(name.span, &message);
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
            precedence,
            matches!(entry.replacement, Replacement::Definition(_)),
        )
    });
    let mut overridden = HashMap::new();
    for &(precedence, entry, id) in &entries {
        for id in find_targets(resolver, entry, id) {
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
    }
    for (_, entry, id) in entries {
        if let Some((original, module_span)) = resolver.origins[id].original
            && !overridden.contains_key(&original)
        {
            warn_of_unaffected_members(resolver, entry, original, module_span);
        }
    }
    let definitions = &mut resolver.specification.definitions;
    for id in overridden.into_keys() {
        definitions[id].is_recursive = is_recursive(definitions, id);
    }
    let unassigned = (resolver.origins.iter()).position(|origin| origin.is_unassigned_constant);
    unassigned.map_or(Ok(()), |id| {
        let name = &resolver.specification.definitions[id].name;
        let message = format!("the configuration gives the constant `{name}` no value");
        Err(Diagnostic::invalid(resolver.origins[id].path[0], message))
    })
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

/// Warns if a definition uses `original`, of which `entry` replaces only an unnamed instance's copy.
fn warn_of_unaffected_members(
    resolver: &mut Resolver,
    entry: &Override,
    original: DefinitionId,
    module_span: Span,
) {
    let definitions = &resolver.specification.definitions;
    let is_call = |node: &Expr| matches!(node.kind, ExprKind::Call(id, _) if id == original);
    if definitions.iter().any(|it| it.body.contains_node(&is_call)) {
        let (name, module) = (
            &entry.name.text,
            resolver.specification.get_source_text(module_span),
        );
        let message = format!(
            "replacing `{name}` has no effect within the instance of `{module}`; \
             write `{name} <- [{module}] ...` for that"
        );
        resolver
            .specification
            .add_warning(entry.name.span, &message);
    }
}

/// Whether definition `id` calls itself, which an override can cause without `RECURSIVE`.
pub fn is_recursive(definitions: &[Definition], id: DefinitionId) -> bool {
    let (mut pending, mut callees) = (vec![&definitions[id].body], HashSet::new());
    while let Some(node) = pending.pop() {
        if let ExprKind::Call(callee, _) = node.kind
            && callees.insert(callee)
        {
            pending.push(&definitions[callee].body);
        }
        node.visit_children(|child| pending.push(child));
    }
    callees.contains(&id)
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

/// Returns definition `id` in every instance of its module and, if `entry` names a module, the
/// copies that instances have made of it.
fn find_targets(resolver: &Resolver, entry: &Override, id: DefinitionId) -> Vec<DefinitionId> {
    let (origins, origin) = (&resolver.origins, &resolver.origins[id]);
    let is_target = |other: &Origin| match entry.module {
        Some(_) => other
            .substitution_path
            .starts_with(&origin.substitution_path),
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
    replacement: &Binding,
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
    origin.original = instance.name.is_none().then_some((id, span));
    resolver.origins.push(origin);
    let definitions = &mut resolver.specification.definitions;
    definitions.push(definitions[id].clone());
    definitions.len() - 1
}
