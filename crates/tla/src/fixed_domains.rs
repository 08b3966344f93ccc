//! Finds the functions in variables whose domain no step changes.

use std::collections::HashSet;

use crate::{Behavior, Binder, Builtin, Expr, ExprKind, Level, Specification, VariableId};

/// Returns, by variable, the number of levels of nested functions whose domains every step visibly keeps.
pub fn list_fixed_depths(specification: &Specification) -> Vec<usize> {
    let mut depths = vec![usize::MAX; specification.variables.len()];
    let Some(behavior) = &specification.behavior else {
        return depths;
    };
    let (mut pending, mut entered) = (vec![&behavior.next], HashSet::new());
    while let Some(node) = pending.pop() {
        match &node.kind {
            ExprKind::Builtin(Builtin::Equal, operands)
                if let Some(variable) = find_primed_variable(&operands[0]) =>
            {
                let depth = measure_fixed_depth(specification, behavior, variable, &operands[1]);
                depths[variable] = depths[variable].min(depth);
                pending.push(&operands[1]);
            }
            ExprKind::Builtin(Builtin::Apply, operands)
                if find_primed_variable(&operands[0]).is_some() =>
            {
                pending.push(&operands[1]);
            }
            _ if let Some(variable) = find_primed_variable(node) => depths[variable] = 0,
            // A parameter or a definition may stand for any variable.
            ExprKind::Builtin(Builtin::Prime, operands)
                if matches!(
                    operands[0].kind,
                    ExprKind::Local(..)
                        | ExprKind::Call(..)
                        | ExprKind::Let(..)
                        | ExprKind::Builtin(Builtin::MappedVariable, _)
                ) =>
            {
                depths.fill(0)
            }
            kind => {
                if let ExprKind::Call(id, _) = *kind {
                    pending.extend(
                        entered
                            .insert(id)
                            .then(|| &specification.definitions[id].body),
                    );
                }
                node.visit_children(|child| pending.push(child));
            }
        }
    }
    depths
}

fn find_variable(expression: &Expr) -> Option<VariableId> {
    match &expression.kind {
        ExprKind::Variable(variable) => Some(*variable),
        ExprKind::Builtin(Builtin::MappedVariable, operands) => find_variable(&operands[0]),
        _ => None,
    }
}

fn find_primed_variable(expression: &Expr) -> Option<VariableId> {
    match &expression.kind {
        ExprKind::Builtin(Builtin::Prime, operands) => find_variable(&operands[0]),
        _ => None,
    }
}

/// Returns the number of levels at which `value` has the domains of `variable`.
fn measure_fixed_depth(
    specification: &Specification,
    behavior: &Behavior,
    variable: VariableId,
    value: &Expr,
) -> usize {
    let measure = |part| measure_fixed_depth(specification, behavior, variable, part);
    match &value.kind {
        _ if find_variable(value) == Some(variable) => usize::MAX,
        ExprKind::Except(base, updates) => updates
            .iter()
            .map(|it| it.path.len())
            .fold(measure(base), usize::min),
        ExprKind::Builtin(Builtin::If, operands) => {
            measure(&operands[1]).min(measure(&operands[2]))
        }
        ExprKind::Let(_, body) => measure(body),
        _ => usize::from(find_domain(value).is_some_and(|domain| match &domain.kind {
            ExprKind::Builtin(Builtin::Domain, operands) => {
                find_variable(&operands[0]) == Some(variable)
            }
            _ => is_initial_domain(specification, behavior, variable, domain),
        })),
    }
}

/// Returns `S` if `function` is `[key \in S |-> item]`.
fn find_domain(function: &Expr) -> Option<&Expr> {
    match &function.kind {
        ExprKind::Binder(Binder::Function, bounds, _) if bounds.len() == 1 => Some(&bounds[0].set),
        _ => None,
    }
}

/// Whether `domain` names a constant over which the initial predicate constructs `variable`.
fn is_initial_domain(
    specification: &Specification,
    behavior: &Behavior,
    variable: VariableId,
    domain: &Expr,
) -> bool {
    let is_constant = match &domain.kind {
        ExprKind::Call(id, arguments) => {
            arguments.is_empty() && specification.definitions[*id].level == Level::Constant
        }
        kind => matches!(kind, ExprKind::Constant(_)),
    };
    let is_assignment = |node: &Expr| {
        matches!(&node.kind, ExprKind::Builtin(Builtin::Equal, operands)
            if find_variable(&operands[0]) == Some(variable)
                && find_domain(&operands[1]).is_some_and(|it| it.kind == domain.kind))
    };
    is_constant
        && specification
            .find_used_node([&behavior.init], is_assignment)
            .is_some()
}
