//! Finds the overrides of constants that nothing checked uses.

use std::collections::HashSet;

use crate::syntax::ast::{Item, ItemKind, Name, NameGroup, Section, Spanned};
use crate::typed::Span;

fn list_bindings<T>(bindings: &[NameGroup<Spanned<T>>]) -> Vec<(&[Name], Span)> {
    (bindings.iter().map(|it| (&it.names[..], it.value.span))).collect()
}

/// Returns the name and the line of each overridden constant that no variable, rule or property depends on.
/// `global_uses` has each use of a global name, with its offset.
pub fn list_unused_overrides(
    items: &[Item],
    overrides: &[(String, String)],
    mut global_uses: Vec<(u32, String)>,
) -> Vec<(String, u32)> {
    let declarations = Vec::from_iter(items.iter().flat_map(|item| match &item.node {
        ItemKind::Section(Section::Constants(bindings)) => list_bindings(bindings),
        ItemKind::Section(Section::Types(bindings)) => list_bindings(bindings),
        ItemKind::Function(function) => vec![(std::slice::from_ref(&function.name), item.span)],
        _ => Vec::new(),
    }));
    let is_overridden = |name: &Name| overrides.iter().any(|(it, _)| *it == name.node);
    let mut used_names = HashSet::new();
    // A declaration precedes its uses, so one pass from the end decides.
    global_uses.sort();
    for (offset, name) in global_uses.into_iter().rev() {
        let index = declarations.partition_point(|(_, span)| span.end <= offset);
        let enclosing = declarations
            .get(index)
            .filter(|(_, span)| span.start <= offset);
        let is_evaluated = |it: &Name| used_names.contains(&it.node) && !is_overridden(it);
        if enclosing.is_none_or(|(names, _)| names.iter().any(is_evaluated)) {
            used_names.insert(name);
        }
    }
    let names = declarations.iter().flat_map(|(names, _)| *names);
    let unused = names.filter(|it| is_overridden(it) && !used_names.contains(&it.node));
    unused.map(|it| (it.node.clone(), it.span.line)).collect()
}
