//! Raises a doubt for each input that the checked formulas ignore, or that TLC may read differently.

use std::collections::{BTreeSet, HashMap, HashSet};

use fleetcheck_frontend::{DoubtName, JavaOperator};

use super::Resolver;
use super::mismatches::ValueChecker;
use super::overrides::AppliedOverride;
use crate::community::Recognition;
use crate::config::{Override, Replacement};
use crate::spelling::is_similar_name;
use crate::{DefinitionId, Expr, ExprKind, Named, Span, Value};

/// `used_ids` has the definitions that the formulas of the configuration call, directly or not.
pub fn check_overrides(
    resolver: &mut Resolver,
    overrides: &[AppliedOverride],
    used_ids: &HashSet<DefinitionId>,
    assumptions: &[Named<Expr>],
) {
    let winners = HashMap::<_, _>::from_iter(
        (overrides.iter()).flat_map(|it| it.targets.iter().map(|&id| (id, it.entry))),
    );
    let checker = ValueChecker::new(
        resolver.specification,
        overrides,
        &winners,
        used_ids,
        assumptions,
    );
    let findings = Vec::from_iter(overrides.iter().map(|applied| match applied.id {
        None => Some(describe_unknown_name(resolver, applied.entry)),
        Some(id) => find_conflict(resolver, applied, winners[&id], used_ids).or_else(|| {
            describe_missing_effect(resolver, applied, &winners, used_ids)
                .or_else(|| checker.describe_mismatch(applied))
                .map(Finding::Doubt)
        }),
    }));
    for (applied, finding) in overrides.iter().zip(findings) {
        let span = applied.entry.name.span;
        match finding {
            Some(Finding::Doubt(message)) => {
                (resolver.specification).add_doubt(DoubtName::IneffectiveInput, span, message);
            }
            Some(Finding::Warning(message)) => resolver.specification.add_warning(span, &message),
            None => {}
        }
    }
}

enum Finding {
    Doubt(String),
    Warning(String),
}

fn describe_unknown_name(resolver: &Resolver, entry: &Override) -> Finding {
    let message = format!("the value of `{}` has no effect", entry.name.text);
    match find_intended_name(resolver, entry) {
        Some(advice) => Finding::Doubt(format!("{message}; {advice}")),
        None => Finding::Warning(format!("{message}, because no module declares it")),
    }
}

/// Reports that `winner` gives the name of `applied` another replacement.
fn find_conflict(
    resolver: &Resolver,
    AppliedOverride { entry, targets, .. }: &AppliedOverride,
    winner: &Override,
    used_ids: &HashSet<DefinitionId>,
) -> Option<Finding> {
    let get_key = |it: &Override| (it.name.text.clone(), it.module.clone().map(|it| it.text));
    if get_key(entry) != get_key(winner) && !entry.is_option
        || !targets.iter().any(|it| used_ids.contains(it))
    {
        return None;
    }
    let message = format!(
        "this entry for `{}` has no effect, because that at {}:{} replaces it",
        entry.name.text,
        resolver.specification.sources[winner.name.span.file as usize].name,
        resolver.specification.get_line_number(winner.name.span)
    );
    match (&entry.replacement, &winner.replacement) {
        (Replacement::Value(own), Replacement::Value(other)) => {
            (own != other).then_some(Finding::Doubt(message))
        }
        (Replacement::Definition(own), Replacement::Definition(other)) => {
            (own.text != other.text).then_some(Finding::Doubt(message))
        }
        (Replacement::Item(..), Replacement::Item(..)) => None,
        // TLC defines that `<-` takes precedence over `=`.
        _ => Some(Finding::Warning(message)),
    }
}

/// Returns advice if `entry`, which names nothing, resembles the name of a module's constant or definition.
fn find_intended_name(resolver: &Resolver, entry: &Override) -> Option<String> {
    let name = entry.name.text.rsplit('!').next()?;
    // `a = a` is harmless beside the entry of a similar model value.
    let is_model_value =
        matches!(&entry.replacement, Replacement::Value(Value::Model(it)) if it.as_str() == name);
    let has_entry = |name: &str| (resolver.config.overrides.iter()).any(|it| it.name.text == name);
    let modules = resolver.module_set.list_project_modules();
    let candidates = modules.flat_map(|module| {
        let declared = module.list_declared_names();
        declared.map(|it| (it != name, it, &module.syntax.name.text))
    });
    let (is_misspelled, intended, module) = candidates
        .filter(|(_, it, _)| is_similar_name(name, it) && !(is_model_value && has_entry(it)))
        .min()?;
    Some(match is_misspelled {
        true => format!("did you mean `{intended}` of the module `{module}`?"),
        false => format!(
            "only a constant or definition that is in scope can have one, and `{name}` belongs to `{module}`"
        ),
    })
}

/// `winners` has the entry that applies to each overridden definition.
fn describe_missing_effect(
    resolver: &Resolver,
    AppliedOverride { entry, id, targets }: &AppliedOverride,
    winners: &HashMap<DefinitionId, &Override>,
    used_ids: &HashSet<DefinitionId>,
) -> Option<String> {
    let (specification, origins) = (&*resolver.specification, &resolver.origins);
    let (id, name) = ((*id)?, &entry.name.text);
    let is_used = targets.iter().any(|it| used_ids.contains(it));
    // An instance exports a copy of a member, but its other members call the original.
    let is_unaffected = |id: &DefinitionId| used_ids.contains(id) && !winners.contains_key(id);
    let mut sources = std::iter::successors(origins[id].source, |&it| origins[it].source);
    let is_partial =
        (entry.is_option || !name.contains('!')) && sources.any(|it| is_unaffected(&it));
    let is_bypassed = !is_used
        && (used_ids.iter())
            .any(|it| is_unaffected(it) && origins[*it].path[0] == origins[id].path[0]);
    if is_partial || is_bypassed {
        let (member, module) = (
            &specification.definitions[id].name,
            resolver.module_set.get_module_name(origins[id].path[0]),
        );
        let advice = match entry.is_option {
            true => format!("--const {member}=..."),
            false => format!("{member} <- [{module}] ..."),
        };
        return Some(format!(
            "replacing `{name}` has no effect within the instance of `{module}`; write `{advice}` for that"
        ));
    }
    (entry.is_option && !is_used).then(|| {
        format!("the value of `{name}` has no effect, because nothing that is checked uses it")
    })
}

/// `used_ids` has the definitions that any evaluation can call.
pub fn check_java_operators(
    resolver: &mut Resolver,
    java_operators: &[JavaOperator],
    overrides: &[AppliedOverride],
    used_ids: &HashSet<DefinitionId>,
) {
    let overridden = HashSet::from_iter(overrides.iter().flat_map(|it| it.targets.iter().copied()));
    let mut visited = HashSet::new();
    for &id in BTreeSet::from_iter(used_ids.difference(&overridden)) {
        let definition = &resolver.specification.definitions[id];
        let (name, span) = (definition.name.clone(), definition.span);
        let module = resolver.module_set.get_module_name(span);
        if !visited.insert(span) {
            continue;
        }
        let project_operator =
            (java_operators.iter()).find(|it| it.module == module && it.operator == name);
        let message = match (
            project_operator,
            resolver.module_set.recognitions.get(&span),
        ) {
            (Some(JavaOperator { file, .. }), _) => {
                format!(
                    "TLC may run {file} for `{name}`, but fleetcheck can evaluate only this definition"
                )
            }
            (_, Some(Recognition::Edited)) => format!(
                "TLC with the community modules runs Java code for `{name}`, but this definition is not \
                 recognized, so fleetcheck evaluates it as written"
            ),
            (_, Some(Recognition::Unrelated)) => {
                let message = format!(
                    "`{name}` is evaluated as written, because this is not the community module `{module}`, \
                     whose Java code TLC would run if that were on its class path"
                );
                resolver.specification.add_warning(span, &message);
                continue;
            }
            _ => match find_ignored_change(resolver, span, &overridden) {
                Some(change) => format!(
                    "`{name}` is built in, as in TLC with the community modules, so it ignores {change}"
                ),
                None => continue,
            },
        };
        (resolver.specification).add_doubt(DoubtName::JavaOperator, span, message);
    }
}

/// Describes an override or an edit of a definition that the text at `span` uses, if a built-in operator
/// replaces that text.
fn find_ignored_change(
    resolver: &Resolver,
    span: Span,
    overridden: &HashSet<DefinitionId>,
) -> Option<String> {
    let (definitions, module_set) = (&resolver.specification.definitions, resolver.module_set);
    let (mut pending, mut visited) = (vec![resolver.replaced_bodies.get(&span)?], HashSet::new());
    while let Some(node) = pending.pop() {
        node.visit_children(|child| pending.push(child));
        let ExprKind::Call(id, _) = node.kind else {
            continue;
        };
        let callee = &definitions[id];
        // An override of `Nat` or `Seq` only makes the text evaluable.
        if module_set.is_in_standard_module(callee.span) || !visited.insert(id) {
            continue;
        }
        if overridden.contains(&id) {
            return Some(format!("the override of `{}`", callee.name));
        }
        if module_set.recognitions.get(&callee.span) != Some(&Recognition::Published) {
            let module = module_set.get_module_name(callee.span);
            return Some(format!(
                "that `{}` of `{module}` is of no published version",
                callee.name
            ));
        }
        pending.push(
            resolver
                .replaced_bodies
                .get(&callee.span)
                .unwrap_or(&callee.body),
        );
    }
    None
}
