//! Finds the functions that apply themselves through other definitions. Those have no value as a
//! whole until their items have one, so they must be applied key by key.

use std::collections::HashSet;

use crate::limits::grow_stack;
use crate::rewrite::is_recursive;
use crate::{Binder, Definition, Expr, ExprKind, LocalId};

fn is_unmarked_function(definition: &Definition) -> bool {
    !definition.is_recursive
        && definition.parameters.is_empty()
        && matches!(definition.body.kind, ExprKind::Binder(Binder::Function, ..))
}

/// Sets `is_recursive` of each global or local function on a cycle of references.
pub(super) fn mark_recursive_functions(definitions: &mut [Definition]) {
    for id in 0..definitions.len() {
        if is_unmarked_function(&definitions[id]) {
            definitions[id].is_recursive = is_recursive(definitions, id);
        }
        mark_local_functions(&mut definitions[id].body);
    }
}

fn mark_local_functions(expression: &mut Expr) {
    if let ExprKind::Let(definitions, _) = &mut expression.kind {
        for index in 0..definitions.len() {
            if is_unmarked_function(&definitions[index].1) {
                definitions[index].1.is_recursive = is_on_local_cycle(definitions, index);
            }
        }
    }
    grow_stack(|| expression.visit_children_mut(mark_local_functions));
}

/// Whether `definitions[index]` refers to itself through the definitions of its `LET`.
fn is_on_local_cycle(definitions: &[(LocalId, Definition)], index: usize) -> bool {
    let (mut pending, mut referenced) = (vec![&definitions[index].1.body], HashSet::new());
    while let Some(node) = pending.pop() {
        if let ExprKind::Local(local, _) = node.kind
            && referenced.insert(local)
        {
            let callee = definitions.iter().find(|it| it.0 == local);
            pending.extend(callee.map(|it| &it.1.body));
        }
        node.visit_children(|child| pending.push(child));
    }
    referenced.contains(&definitions[index].0)
}
