//! Prepares the conjunctions around `A \cdot B`.
//!
//! A variable that `A` does not assign has a value in `B` only if an earlier conjunct has assigned
//! it. In TLC, a later `UNCHANGED` has the same effect, so the conjuncts before it are marked.

use std::collections::HashSet;

use crate::limits::grow_stack;
use crate::{Builtin, DefinitionId, Expr, ExprKind, LocalId, Specification, VariableId};

pub(crate) fn is_composition(node: &Expr) -> bool {
    matches!(node.kind, ExprKind::Builtin(Builtin::Compose, _))
}

/// Wraps the first conjunct of `(A \cdot B) /\ UNCHANGED v` in [`Builtin::KeepVariables`].
pub(crate) fn mark_kept_variables(specification: &mut Specification) {
    let definitions = &specification.definitions;
    if !(definitions.iter()).any(|it| it.body.contains_node(&is_composition)) {
        return;
    }
    for id in 0..definitions.len() {
        let mut body = specification.definitions[id].body.clone();
        rewrite_conjunctions(specification, &mut body, &mut Vec::new());
        specification.definitions[id].body = body;
    }
}

/// `composed_locals` are the `LET` definitions that use a composition.
fn rewrite_conjunctions(
    specification: &Specification,
    expression: &mut Expr,
    composed_locals: &mut Vec<LocalId>,
) {
    let uses_composition = |root: &Expr, locals: &[LocalId]| {
        let is_match = |node: &Expr| match node.kind {
            ExprKind::Local(local, _) => locals.contains(&local),
            _ => is_composition(node),
        };
        specification.find_used_node([root], is_match).is_some()
    };
    if let ExprKind::Let(definitions, _) = &expression.kind {
        for (local, definition) in definitions {
            if uses_composition(&definition.body, composed_locals) {
                composed_locals.push(*local);
            }
        }
    }
    grow_stack(|| {
        expression.visit_children_mut(|it| rewrite_conjunctions(specification, it, composed_locals))
    });
    let ExprKind::Builtin(Builtin::And, conjuncts) = &mut expression.kind else {
        return;
    };
    let (mut later, mut entered) = (Vec::new(), HashSet::new());
    for conjunct in conjuncts.iter_mut().rev() {
        let later_count = later.len();
        collect_unchanged(specification, conjunct, &mut entered, &mut later);
        if later_count > 0 && uses_composition(conjunct, composed_locals) {
            let indexes = later[..later_count].iter();
            let indexes = indexes.map(|&variable| Expr::create_index(variable, conjunct.span));
            let operands = std::iter::once(conjunct.clone()).chain(indexes).collect();
            conjunct.kind = ExprKind::Builtin(Builtin::KeepVariables, operands);
        }
    }
}

/// Appends the variables that a conjunct of `action` keeps to `output`.
fn collect_unchanged(
    specification: &Specification,
    action: &Expr,
    entered: &mut HashSet<DefinitionId>,
    output: &mut Vec<VariableId>,
) {
    let mut collect = |part| grow_stack(|| collect_unchanged(specification, part, entered, output));
    let kept = match &action.kind {
        ExprKind::Builtin(Builtin::And, conjuncts) => return conjuncts.iter().for_each(collect),
        ExprKind::Builtin(Builtin::KeepVariables, operands) => return collect(&operands[0]),
        ExprKind::Let(_, body) => return collect(body),
        ExprKind::Call(id, _) => {
            if entered.insert(*id) {
                let body = &specification.definitions[*id].body;
                grow_stack(|| collect_unchanged(specification, body, entered, output));
            }
            return;
        }
        ExprKind::Builtin(Builtin::Unchanged, operands) => &operands[0],
        ExprKind::Builtin(Builtin::Equal, operands)
            if let ExprKind::Builtin(Builtin::Prime, primed) = &operands[0].kind
                && let Some(variable) = find_variable(&primed[0])
                && find_variable(&operands[1]) == Some(variable) =>
        {
            &operands[1]
        }
        _ => return,
    };
    collect_variables(specification, kept, output);
}

fn find_variable(expression: &Expr) -> Option<VariableId> {
    match &expression.kind {
        ExprKind::Variable(variable) => Some(*variable),
        ExprKind::Builtin(Builtin::MappedVariable, operands) => find_variable(&operands[0]),
        _ => None,
    }
}

/// Appends the variables that are `subscript`, or items of its nested tuples, to `output`.
fn collect_variables(
    specification: &Specification,
    subscript: &Expr,
    output: &mut Vec<VariableId>,
) {
    grow_stack(|| match &subscript.kind {
        ExprKind::Builtin(Builtin::Tuple, items) => {
            (items.iter()).for_each(|it| collect_variables(specification, it, output))
        }
        ExprKind::Call(id, _) if !specification.definitions[*id].is_recursive => {
            collect_variables(specification, &specification.definitions[*id].body, output)
        }
        _ => output.extend(find_variable(subscript)),
    })
}
