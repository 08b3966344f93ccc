//! Constructors of IR expressions that several parts of the lowering use.

use fleetcheck_model::ir::{Effects, Expr, Kind, Operator};

/// Runs `prelude`, then has the value of `value`. A conjunction stays one unless it may read a
/// local that `prelude` writes.
pub fn attach_prelude(prelude: Vec<Expr>, value: Expr) -> Expr {
    let only_checks = prelude
        .iter()
        .all(|statement| Effects::FAIL.contains(statement.get_effects()));
    if only_checks && matches!(value.get_kind(), Kind::All(_)) {
        let checks = prelude
            .into_iter()
            .map(|check| Expr::sequence([check, Expr::boolean(true)]));
        return Expr::all(checks.chain([value]));
    }
    Expr::sequence(prelude.into_iter().chain([value]))
}

pub fn compare_constant(operator: Operator, value: &Expr, constant: i64) -> Expr {
    Expr::binary(operator, value.clone(), Expr::constant(constant))
}
