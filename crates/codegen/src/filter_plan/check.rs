//! Fuses the invariants and cover declarations.
//!
//! A clause such as `a = 1 -> b = 2` is violated exactly when the guard `a = 1 & b != 2` holds or
//! fails. So the clauses over narrow fields share the lookup tables of a filter plan.

use fleetcheck_model::Field;
use fleetcheck_model::ir::Expr;

use super::plan::{self, Guard, Plan};
use super::table::find_input_bits;

/// A routine takes no further condition once it has this many nodes.
const MAX_CHECK_SIZE: usize = 4_000;

/// The work of one routine, in evaluation order.
#[derive(Default)]
pub struct Check {
    /// Its guards are the negations of invariant clauses.
    pub violations: Option<Plan>,
    pub invariants: Vec<Expr>,
    /// Each condition with the index of its cover.
    pub covers: Vec<(usize, Expr)>,
    size: usize,
}

/// Returns routines to run in order. No invariant comes after a cover.
pub fn create_checks(
    fields: &[Field],
    invariants: Vec<&Expr>,
    covers: Vec<(usize, &Expr)>,
) -> Vec<Check> {
    let mut violations = Vec::new();
    let mut others = Vec::new();
    for invariant in invariants {
        match negate_narrow_clause(fields, invariant) {
            Some(guard) => violations.push(guard),
            None => others.push(invariant),
        }
    }
    let plans = plan::create_plans(fields, &violations).into_iter();
    let mut checks = plans
        .map(|plan| Check {
            violations: Some(plan),
            ..Check::default()
        })
        .collect();
    for invariant in others {
        reserve_check(&mut checks, invariant)
            .invariants
            .push(invariant.clone());
    }
    for (index, condition) in covers {
        reserve_check(&mut checks, condition)
            .covers
            .push((index, condition.clone()));
    }
    checks
}

/// Returns the last check, or a new one if that is full, and counts `condition` towards its size.
fn reserve_check<'a>(checks: &'a mut Vec<Check>, condition: &Expr) -> &'a mut Check {
    let mut check = checks
        .pop_if(|check| check.size < MAX_CHECK_SIZE)
        .unwrap_or_default();
    check.size += condition.get_size();
    checks.push_mut(check)
}

/// Returns the negation of `clause` if tables can evaluate it. With two conjuncts that may fail, a
/// plan reports more failures than there are, so such a clause is left out.
fn negate_narrow_clause(fields: &[Field], clause: &Expr) -> Option<Guard> {
    let conjuncts = (!clause.clone()).get_conjuncts().to_vec();
    let is_narrow = conjuncts
        .iter()
        .all(|conjunct| find_input_bits(fields, conjunct).is_some());
    let is_exact = conjuncts
        .iter()
        .filter(|conjunct| plan::can_fail(conjunct))
        .count()
        <= 1;
    (is_narrow && is_exact).then_some(Guard { conjuncts })
}
