//! Applies the `CONSTANT` entries of the configuration.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;

use super::references::{apply_binding, forward_parameters, get_qualified_binding};
use super::scope::{Binding, Scope, Target, Visibility};
use super::{Origin, Resolver};
use crate::config::{Override, Replacement};
use crate::syntax::ast::{Instance, Name};
use crate::{Builtin, Definition, DefinitionId, Diagnostic, Expr, ExprKind, Result, Span, Value};

pub fn apply_overrides<'a>(resolver: &mut Resolver<'a>, root: &Scope<'a>) -> Result<()> {
    let mut overridden = Vec::new();
    // As in TLC, `<-` takes precedence over `=`, and otherwise the last entry.
    let entries = (resolver.config.overrides.iter())
        .sorted_by_key(|entry| matches!(entry.replacement, Replacement::Definition(_)));
    for entry in entries {
        let targets = match find_targets(resolver, root, entry) {
            Err(_) if !entry.is_required => {
                let name = &entry.name;
                let message = format!(
                    "the value of `{}` has no effect, because no module declares it",
                    name.text
                );
                resolver.specification.add_warning(name.span, &message);
                continue;
            }
            targets => targets?,
        };
        warn_of_unaffected_members(resolver, entry, &targets);
        for id in targets {
            let is_first_entry = !overridden.contains(&id);
            overridden.push(id);
            resolver.origins[id].is_unassigned_constant = false;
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
    let definitions = &mut resolver.specification.definitions;
    for id in overridden {
        definitions[id].is_recursive = is_recursive(definitions, id);
    }
    let unassigned = (resolver.origins.iter()).position(|origin| origin.is_unassigned_constant);
    unassigned.map_or(Ok(()), |id| {
        let name = &resolver.specification.definitions[id].name;
        let message = format!("the configuration gives the constant `{name}` no value");
        Err(Diagnostic::invalid(resolver.origins[id].span, message))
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

/// Warns if `entry` replaces a member of an unnamed instance, whose own references stay as they are.
fn warn_of_unaffected_members(resolver: &mut Resolver, entry: &Override, targets: &[DefinitionId]) {
    let definitions = &resolver.specification.definitions;
    let mut copies = targets
        .iter()
        .filter_map(|&id| resolver.origins[id].original);
    let used_original = copies.find(|&(original, _)| {
        let is_call = |node: &Expr| matches!(node.kind, ExprKind::Call(id, _) if id == original);
        definitions.iter().any(|it| it.body.contains_node(&is_call))
    });
    if let Some((_, module_span)) = used_original {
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
fn is_recursive(definitions: &[Definition], id: DefinitionId) -> bool {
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

/// Returns the overridden definition in every instance of its module.
fn find_targets(resolver: &Resolver, root: &Scope, entry: &Override) -> Result<Vec<DefinitionId>> {
    let name = &entry.name;
    let definitions = &resolver.specification.definitions;
    let origins = &resolver.origins;
    let id = match &entry.module {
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
            Target::Definition(id, _) if name.text.contains('!') => return Ok(vec![id]),
            Target::Definition(id, _) => id,
            _ => {
                let message = format!("`{}` is no constant or definition", name.text);
                return Err(Diagnostic::invalid(name.span, message));
            }
        },
    };
    let ids = 0..definitions.len();
    Ok(ids
        .filter(|&it| {
            origins[it].span == origins[id].span && definitions[it].name == definitions[id].name
        })
        .collect())
}

/// Makes definition `id` call `replacement` with its arguments.
pub fn redirect_definition(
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
pub fn separate_overridden_members(
    resolver: &mut Resolver,
    members: &mut Scope,
    instance: &Instance,
) {
    let span = instance.module.span;
    let entries = &resolver.config.overrides;
    for entry in entries {
        let name = entry.name.text.rsplit('!').next().unwrap_or_default();
        let Some((
            Binding {
                target: Target::Definition(id, _),
                ..
            },
            _,
        )) = members.entries.get_mut(name)
        else {
            continue;
        };
        let origin = resolver.origins[*id].clone();
        let has_module_override = entries
            .iter()
            .any(|it| it.module.is_some() && it.name.text == name);
        if origin.is_instantiated && !has_module_override {
            let definitions = &mut resolver.specification.definitions;
            definitions.push(definitions[*id].clone());
            resolver.origins.push(Origin {
                span,
                original: instance.name.is_none().then_some((*id, span)),
                ..origin
            });
            *id = definitions.len() - 1;
        }
    }
}
