//! Infers whether expressions are constant, state, action or temporal formulas.

use std::collections::HashMap;

use crate::limits::grow_stack;
use crate::{Builtin, Definition, DefinitionId, Expr, ExprKind, Level, LocalId};

/// Sets the level of every definition.
pub(crate) fn assign_levels(definitions: &mut [Definition]) {
    let mut is_changed = true;
    while std::mem::take(&mut is_changed) {
        for id in 0..definitions.len() {
            // A recursive call needs the body, so it is updated as a copy.
            let mut body = definitions[id].body.clone();
            let level = assign_level(&mut body, definitions);
            is_changed |= level > definitions[id].level;
            definitions[id].level = level.max(definitions[id].level);
            definitions[id].body = body;
        }
    }
}

/// Returns the level of `expression`, and sets those of its `LET` definitions.
pub(crate) fn assign_level(expression: &mut Expr, definitions: &[Definition]) -> Level {
    visit_levels(expression, definitions, &mut HashMap::new(), &mut |_, _| {})
}

/// Whether the definition uses parameter `index` only under `ENABLED`.
fn is_only_under_enabled(definitions: &[Definition], id: DefinitionId, index: usize) -> bool {
    let Definition {
        parameters, body, ..
    } = &definitions[id];
    let mut pending = vec![body];
    while let Some(node) = pending.pop() {
        match node.kind {
            ExprKind::Local(local, _) if local == parameters[index] => return false,
            ExprKind::Builtin(Builtin::Enabled, _) => {}
            _ => node.visit_children(|child| pending.push(child)),
        }
    }
    true
}

/// Receives an expression and the levels of its direct subexpressions.
pub(crate) type LevelVisitor<'a> = &'a mut dyn FnMut(&Expr, &[Level]);

/// Like `assign_level`, and calls `visit` on each subexpression, innermost first.
pub(crate) fn visit_levels(
    expression: &mut Expr,
    globals: &[Definition],
    local_levels: &mut HashMap<LocalId, Level>,
    visit: LevelVisitor,
) -> Level {
    let mut level = match &mut expression.kind {
        ExprKind::Let(definitions, body) => {
            let is_recursive = definitions.iter().any(|(_, it)| it.is_recursive);
            loop {
                let mut is_changed = false;
                for (local, definition) in definitions.iter_mut() {
                    definition.level =
                        visit_levels(&mut definition.body, globals, local_levels, visit);
                    is_changed |=
                        local_levels.insert(*local, definition.level) != Some(definition.level);
                }
                if !(is_changed && is_recursive) {
                    return visit_levels(body, globals, local_levels, visit);
                }
            }
        }
        ExprKind::Variable(_) | ExprKind::Builtin(Builtin::MappedVariable, _) => Level::State,
        ExprKind::Call(id, _) => globals[*id].level,
        ExprKind::Local(local, _) => local_levels.get(local).copied().unwrap_or(Level::Constant),
        ExprKind::Builtin(builtin, _) => match builtin {
            Builtin::Prime
            | Builtin::Unchanged
            | Builtin::Compose
            | Builtin::ActionOrStutter
            | Builtin::ActionAndChange => Level::Action,
            Builtin::Always
            | Builtin::Eventually
            | Builtin::LeadsTo
            | Builtin::WeakFairness
            | Builtin::StrongFairness => Level::Temporal,
            _ => Level::Constant,
        },
        _ => Level::Constant,
    };
    let callee = match expression.kind {
        ExprKind::Call(id, _) => Some(id),
        _ => None,
    };
    let mut child_levels = Vec::new();
    grow_stack(|| {
        expression.visit_children_mut(|child| {
            let mut child_level = visit_levels(child, globals, local_levels, visit);
            let index = child_levels.len();
            child_levels.push(child_level);
            if child_level > Level::State
                && callee.is_some_and(|id| is_only_under_enabled(globals, id, index))
            {
                child_level = Level::State;
            }
            level = level.max(child_level);
        });
    });
    visit(expression, &child_levels);
    match expression.kind {
        ExprKind::Builtin(Builtin::Enabled, _) => Level::State,
        _ => level,
    }
}
