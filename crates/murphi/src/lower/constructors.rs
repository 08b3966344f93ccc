//! Constructors of IR expressions that several parts of the lowering use.

use fleetcheck_model::FailureId;
use fleetcheck_model::ir::{Domain, Effects, Expr, Kind, Operator};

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

/// Returns the code in `target` of the value that has `code` in `source`, and fails if there is none.
/// Undefined stays undefined. If the domains differ, `code` is evaluated twice.
pub fn convert_code(code: Expr, source: Domain, target: Domain, failure: FailureId) -> Expr {
    if source == target {
        return code;
    }
    Expr::branch(
        compare_constant(Operator::Equal, &code, 0),
        Expr::constant(0),
        target.encode_value(source.decode_value(code, failure), failure),
    )
}

pub fn compare_constant(operator: Operator, value: &Expr, constant: i64) -> Expr {
    Expr::binary(operator, value.clone(), Expr::constant(constant))
}
