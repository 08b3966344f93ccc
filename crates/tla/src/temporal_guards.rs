//! Lets a predicate of a temporal formula be undefined in the states in which TLC does not evaluate it.
//!
//! A counterexample to `[]P => F` or `[]P ~> F` has `P` wherever `F` matters, and one to `F ~> Q` has `~Q`.
//! So replacing a predicate `R` of `F` by the conjunction of that *guard* and `R` keeps the formula's value.

use crate::levels::assign_level;
use crate::{Builtin, Definition, Expr, ExprKind, Level, Temporal};

pub(crate) fn guard_operands(
    builtin: Builtin,
    operands: &mut [Temporal],
    definitions: &[Definition],
) {
    use Temporal::{Always, And, Eventually, Or, State};
    let (mut parts, guard);
    match (builtin, operands) {
        (Builtin::LeadsTo, [Always(premise), conclusion]) if let State(it) = &**premise => {
            (parts, guard) = (vec![conclusion], it.clone());
        }
        // TLC tests a predicate outside the temporal operators first, and fairness in every state.
        (Builtin::Implies, [Always(premise), conclusion]) if let State(it) = &**premise => {
            guard = it.clone();
            parts = list_parts(conclusion, &|it| matches!(it, And(_) | Or(_)));
            parts.retain(|it| {
                matches!(it, Always(_) | Eventually(_)) && !it.is_fairness_condition()
            });
        }
        // TLC first tests the predicates that the premise requires at once.
        (Builtin::LeadsTo, [premise, State(it)]) => {
            guard = Expr::new(ExprKind::Builtin(Builtin::Not, vec![it.clone()]), it.span);
            parts = list_parts(premise, &|it| matches!(it, And(_) | Always(_)));
            parts.retain(|it| matches!(it, Or(_) | Eventually(_)));
        }
        _ => return,
    }
    for atom in parts.into_iter().flat_map(|it| list_parts(it, &|_| true)) {
        // A constant predicate may decide a junction.
        if let State(predicate) = atom
            && assign_level(predicate, definitions) == Level::State
        {
            let operands = vec![guard.clone(), predicate.clone()];
            predicate.kind = ExprKind::Builtin(Builtin::And, operands);
        }
    }
}

/// Returns the outermost parts of `formula` that have no operands, or that `is_entered` rejects.
fn list_parts<'a>(
    formula: &'a mut Temporal,
    is_entered: &impl Fn(&Temporal) -> bool,
) -> Vec<&'a mut Temporal> {
    if !is_entered(formula) {
        return vec![formula];
    }
    match formula {
        Temporal::State(_) | Temporal::Action(_) => vec![formula],
        Temporal::Not(operand) | Temporal::Always(operand) | Temporal::Eventually(operand) => {
            list_parts(operand, is_entered)
        }
        Temporal::And(operands) | Temporal::Or(operands) => Vec::from_iter(
            operands
                .iter_mut()
                .flat_map(|it| list_parts(it, is_entered)),
        ),
    }
}
