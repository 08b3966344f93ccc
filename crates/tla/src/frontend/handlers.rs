//! The alternatives within the steps of a sequential search, such as `A` and `B` in `P /\ (A \/ B)`.

use indexmap::IndexSet;

use crate::interpreter::steps::split_formula;
use crate::{ActionId, Binder, Builtin, DefinitionId, Expr, ExprKind, Level, Specification};

fn has_primes(specification: &Specification, formula: &Expr) -> bool {
    formula.contains_node(&|node| match node.kind {
        ExprKind::Builtin(Builtin::Prime | Builtin::Unchanged, _) => true,
        ExprKind::Call(id, _) => specification.definitions[id].level >= Level::Action,
        _ => false,
    })
}

/// Lists each action of `next` with each definition that is an alternative within its steps.
pub fn list_handlers(specification: &Specification, next: &Expr) -> Vec<(ActionId, DefinitionId)> {
    let (mut handlers, mut entered) = (IndexSet::new(), IndexSet::new());
    // Each formula has its action and, within a step, whether it is one of several alternatives.
    let mut pending = vec![(next, None, None)];
    while let Some((formula, action, is_alternative)) = pending.pop() {
        if let ExprKind::Call(id, _) = formula.kind
            && !entered.insert((id, action, is_alternative))
        {
            continue;
        }
        if is_alternative.is_none()
            && let Some((parts, inner)) = split_formula(specification, formula, action)
        {
            pending.extend(parts.iter().rev().map(|it| (it, inner, None)));
            continue;
        }
        let parts = match &formula.kind {
            _ if !has_primes(specification, formula) => continue,
            ExprKind::Binder(Binder::Exists, _, body) | ExprKind::Let(_, body) => vec![&**body],
            ExprKind::Builtin(Builtin::Or, disjuncts) => disjuncts.iter().collect(),
            ExprKind::Builtin(Builtin::If, operands) => operands[1..].iter().collect(),
            ExprKind::Case(arms, other) => arms
                .iter()
                .map(|it| &it.1)
                .chain(other.as_deref())
                .collect(),
            ExprKind::Builtin(Builtin::And, conjuncts)
                if let [guards @ .., last] = &conjuncts[..]
                    && !guards.iter().any(|it| has_primes(specification, it)) =>
            {
                vec![last]
            }
            &ExprKind::Call(id, _) if specification.definitions[id].level >= Level::Action => {
                handlers.extend((is_alternative == Some(true)).then_some((action, id)));
                vec![&specification.definitions[id].body]
            }
            _ => continue,
        };
        let is_alternative = Some(is_alternative == Some(true) || parts.len() > 1);
        pending.extend(
            parts
                .into_iter()
                .rev()
                .map(|it| (it, action, is_alternative)),
        );
    }
    Vec::from_iter(handlers)
}
