//! Passes over the uses of locals.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::ir::{Access, Base, Effects, Expr, Kind};

/// Removes the stores to locals that nothing in `routine` reads.
pub fn remove_dead_stores<const N: usize>(mut routine: [Expr; N]) -> [Expr; N] {
    while routine
        .iter()
        .any(|expr| expr.get_effects().contains(Effects::WRITE_LOCAL))
    {
        let mut live_locals = FxHashSet::default();
        for expr in &routine {
            visit_local_accesses(expr, |access| {
                if access.is_read {
                    live_locals.extend(access.list_slots());
                }
            });
        }
        let mut has_changed = false;
        routine = routine.map(|expr| keep_live_stores(&expr, &live_locals, &mut has_changed));
        if !has_changed {
            break;
        }
    }
    routine
}

fn keep_live_stores(expr: &Expr, live_locals: &FxHashSet<usize>, has_changed: &mut bool) -> Expr {
    match expr.get_kind() {
        _ if !expr.get_effects().contains(Effects::WRITE_LOCAL) => expr.clone(),
        Kind::Store(location, value)
            if location.base == Base::Local
                && location.is_static()
                && !live_locals.contains(&location.offset) =>
        {
            *has_changed = true;
            Expr::sequence([
                keep_live_stores(value, live_locals, has_changed),
                Expr::skip(),
            ])
        }
        _ => expr.map_operands(|operand| keep_live_stores(operand, live_locals, has_changed)),
    }
}

/// Makes `condition` a single conjunct if one of its conjuncts reads a local that an earlier one
/// writes. Simplification can expose such conjuncts.
pub fn isolate_conjuncts(condition: Expr) -> Expr {
    let mut writers = FxHashMap::default();
    let mut is_shared = false;
    for (index, conjunct) in condition.get_conjuncts().iter().enumerate() {
        visit_local_accesses(conjunct, |access| {
            for local in access.list_slots() {
                is_shared |=
                    access.is_read && writers.get(&local).is_some_and(|writer| *writer != index);
                if access.is_write {
                    writers.entry(local).or_insert(index);
                }
            }
        });
    }
    if is_shared {
        return Expr::branch(condition, Expr::boolean(true), Expr::boolean(false));
    }
    condition
}

fn visit_local_accesses(expr: &Expr, mut visit: impl FnMut(Access)) {
    expr.visit_accesses(|access| {
        if access.location.base == Base::Local {
            visit(access);
        }
    });
}
