//! The compiled model against the interpreter, in every reachable state and for every rule.

use fleetcheck_testkit::comparison::compare_with_interpreter;
use fleetcheck_testkit::generator::{Profile, generate_model};
use fleetcheck_testkit::reference::StateGraph;
use fleetcheck_testkit::seeds::{Statistics, check_seeds};
use itertools::iproduct;

use crate::{STATE_LIMIT, parse_text};

/// States per model; larger graphs are sampled.
const SAMPLE_SIZE: usize = 400;

#[test]
fn compiled_code_agrees_with_the_interpreter() {
    let statistics = check_seeds(400, |seed, statistics| {
        let model = parse_text(&generate_model(seed, Profile::Full).text);
        match StateGraph::explore_model(&model, STATE_LIMIT) {
            Some(graph) => compare_with_interpreter(&graph, SAMPLE_SIZE, seed, statistics),
            None => statistics.count_case("too large"),
        }
    });
    statistics.assert_cases_occur(&["disabled", "fired", "pruned", "failed"]);
    statistics.assert_cases_occur(&["loops not unrolled", "calls not inlined"]);
}

/// The magnitude of `i64::MIN` is not a valid literal.
fn format_value(value: i64) -> String {
    if value < 0 {
        format!("({} - 1)", value + 1)
    } else {
        value.to_string()
    }
}

/// Returns a model that applies every operator to every pair from `left` and `right`.
fn create_operator_model(left: &[i64], right: &[i64]) -> String {
    let mut text = "var high: -0x80000000 .. 0x7fffffff; low: 0 .. 0xffffffff;\n".to_owned();
    for (name, values) in [("a", left), ("b", right)] {
        text += &format!(
            "var {name}: {} .. {};\n",
            format_value(values[0]),
            format_value(values[values.len() - 1])
        );
    }
    for (&a, &b) in iproduct!(left, right) {
        text += &format!(
            "startstate begin a := {}; b := {}; end;\n",
            format_value(a),
            format_value(b)
        );
    }
    let operands = ["b".to_owned()]
        .into_iter()
        .chain(right.iter().filter(|&&b| b != 0).map(|&b| format_value(b)));
    let operations = iproduct!(
        ["+", "-", "*", "/", "%", "<<", ">>", "&", "|", "^"],
        operands
    );
    let operations = operations.map(|(operator, operand)| format!("(a {operator} {operand})"));
    let others = [
        "(-a)",
        "(~a)",
        "(a + 1 < b ? 1 : 0)",
        "(a - 1 >= 0 ? 1 : 0)",
        "((a + 2) - 2)",
    ];
    for value in operations.chain(others.map(str::to_owned)) {
        text += &format!(
            "rule isundefined(low) ==> begin high := {value} >> 32; low := {value} & 0xffffffff; end;\n"
        );
    }
    text
}

#[test]
fn operators_agree_on_extreme_operands() {
    let operand_types: [&[i64]; 4] = [
        &[i64::MIN, i64::MIN + 1, -(1 << 32), -65, -2],
        &[-65, -64, -63, -1, 0, 1, 2, 63, 64, 65],
        &[0, 1, 3],
        &[1, 2, 1 << 31, 3_037_000_500, i64::MAX - 1, i64::MAX],
    ];
    let statistics = Statistics::default();
    for (left, right) in iproduct!(operand_types, operand_types) {
        let model = parse_text(&create_operator_model(left, right));
        compare_with_interpreter(
            &StateGraph::explore_model(&model, usize::MAX).unwrap(),
            usize::MAX,
            0,
            &statistics,
        );
    }
    assert!(statistics.get_count("fired") > 0 && statistics.get_count("failed") > 0);
}
