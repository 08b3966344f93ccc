//! The state layout, interval arithmetic and the folding constructors.

use fleetcheck_model::Layout;
use fleetcheck_model::ir::{Base, Domain, Effects, Expr, Interval, Kind, Location, Operator};
use itertools::{chain, iproduct};

fn load_code(field: usize, domain: Domain) -> Expr {
    Expr::load(Location::new(Base::State, field), domain.get_codes())
}

#[test]
fn fields_never_straddle_a_word() {
    let mut layout = Layout::default();
    for (low, high) in [(0, 0), (-3, 3), (1, 1 << 59), (0, 1), (i64::MIN, -2)] {
        layout.add_field(String::new(), Domain::new(low, high).unwrap());
    }
    let positions: Vec<_> = layout
        .get_fields()
        .iter()
        .map(|field| (field.word, field.shift, field.width))
        .collect();
    assert_eq!(
        positions,
        [(0, 0, 1), (0, 1, 3), (0, 4, 60), (1, 0, 2), (2, 0, 63)]
    );
    let values = [Some(0), Some(-3), None, Some(1), Some(-2)];
    let state = layout.pack_state(values);
    assert_eq!(state, [0b11, 2, i64::MAX as u64]);
    assert_eq!(layout.unpack_state(&state), values);
}

/// Calls `check` with each operator and each pair of runs of consecutive boundary values.
fn visit_operand_runs(check: impl Fn(Operator, &[i64], &[i64])) {
    use Operator::*;
    const MIN: i64 = i64::MIN;
    const MAX: i64 = i64::MAX;
    let values = [
        MIN,
        MIN + 1,
        -65,
        -7,
        -2,
        -1,
        0,
        1,
        2,
        5,
        63,
        64,
        MAX - 1,
        MAX,
    ];
    let runs = (1..=values.len()).flat_map(|length| values.windows(length));
    let arithmetic = [Add, Subtract, Multiply, Divide, Remainder];
    let bitwise = [BitAnd, BitOr, BitXor, ShiftLeft, ShiftRight];
    let comparisons = [Equal, NotEqual, Less, LessEqual, Greater, GreaterEqual];
    let operators = chain!(arithmetic, bitwise, comparisons);
    for (operator, lefts, rights) in iproduct!(operators, runs.clone(), runs) {
        check(operator, lefts, rights);
    }
}

fn evaluate_runs(operator: Operator, lefts: &[i64], rights: &[i64]) -> (Interval, bool) {
    let [left, right] = [lefts, rights].map(|run| Interval::new(run[0], run[run.len() - 1]));
    operator.evaluate_range(left, right)
}

#[test]
fn ranges_contain_every_result() {
    visit_operand_runs(|operator, lefts, rights| {
        let (range, can_fail) = evaluate_runs(operator, lefts, rights);
        for (&left, &right) in iproduct!(lefts, rights) {
            let result = operator.evaluate(left, right);
            let is_covered = result.map_or(can_fail, |result| range.contains(result));
            assert!(
                is_covered,
                "{left} {operator:?} {right} is outside {range:?}"
            );
        }
    });
}

#[test]
fn narrower_operands_never_widen_a_range() {
    visit_operand_runs(|operator, lefts, rights| {
        let (range, can_fail) = evaluate_runs(operator, lefts, rights);
        let [left_parts, right_parts] =
            [lefts, rights].map(|run| run.windows(run.len().max(2) - 1).chain([run]));
        for (lefts, rights) in iproduct!(left_parts, right_parts) {
            let (part_range, can_part_fail) = evaluate_runs(operator, lefts, rights);
            assert!(
                part_range.is_subset(range) && can_part_fail <= can_fail,
                "{lefts:?} {operator:?} {rights:?}"
            );
        }
    });
}

#[test]
fn comparison_with_constant_uses_code() {
    let domain = Domain::new(10, 20).unwrap();
    let value = domain.decode_value(load_code(0, domain), 0);
    let checked_code = load_code(0, domain).check_range(Interval::new(1, 11), 0);
    let expected = Expr::binary(Operator::Less, checked_code, Expr::constant(6));
    assert_eq!(
        Expr::binary(Operator::Less, value, Expr::constant(15)),
        expected
    );
}

#[test]
fn folding_keeps_failures_of_earlier_operands() {
    let flag = Domain::BOOLEAN.decode_value(load_code(0, Domain::BOOLEAN), 0);
    let conjunction = Expr::all([flag.clone(), Expr::boolean(false), Expr::fail(1)]);
    assert_eq!(
        conjunction.get_conjuncts(),
        [flag.clone(), Expr::boolean(false)]
    );
    assert_eq!(
        Expr::all([Expr::boolean(false), flag]),
        Expr::boolean(false)
    );
}

#[test]
fn block_absorbs_only_its_own_exits() {
    let is_undefined = Expr::binary(
        Operator::Equal,
        load_code(0, Domain::BOOLEAN),
        Expr::constant(0),
    );
    let exit_early = |label| {
        Expr::branch(
            is_undefined.clone(),
            Expr::exit(label, Expr::constant(7)),
            Expr::skip(),
        )
    };
    let body = |label| {
        Expr::sequence([
            exit_early(label),
            Expr::cover(0),
            Expr::exit(0, Expr::constant(3)),
        ])
    };
    let closed = Expr::block(0, body(0));
    assert_eq!(
        (closed.get_range(), closed.get_effects()),
        (Interval::new(3, 7), Effects::COVER)
    );
    let open = Expr::block(0, body(1));
    assert!(matches!(open.get_kind(), Kind::Sequence(_)));
    assert_eq!(open.get_effects(), Effects::COVER | Effects::EXIT);
}
