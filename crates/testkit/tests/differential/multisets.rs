//! Unions and multisets: the product against the interpreter and a brute-force count of orbits.

use fleetcheck_job::{RunOptions, Verdict};
use fleetcheck_murphi::symmetry::{analyze_symmetry, describe_scalarsets};
use fleetcheck_testkit::comparison::compare_with_interpreter;
use fleetcheck_testkit::generator::generate_multiset_model;
use fleetcheck_testkit::product::{create_plain_options, expect_reference_result, run_product};
use fleetcheck_testkit::reference::StateGraph;
use fleetcheck_testkit::seeds::check_seeds;

use crate::combinations::check_combinations;
use crate::parse_text;

const STATE_LIMIT: usize = 3_000;
const SAMPLE_SIZE: usize = 100;

#[test]
fn random_models_give_the_reference_result() {
    let statistics = check_seeds(100, |seed, statistics| {
        let model = parse_text(&generate_multiset_model(seed));
        let Some(graph) = StateGraph::explore_model(&model, STATE_LIMIT) else {
            return statistics.count_case("too large");
        };
        compare_with_interpreter(&graph, SAMPLE_SIZE, seed, statistics);
        let options = RunOptions {
            symmetry: None,
            ..create_plain_options()
        };
        let result =
            expect_reference_result(&graph, &options, run_product(&model.source, &options));
        let analysis = analyze_symmetry(&model, true);
        let layout = describe_scalarsets(&model, &analysis.symmetric);
        statistics.count_case(match result.verdict {
            Verdict::Verified if !analysis.asymmetric.is_empty() => "depends on an order",
            Verdict::Verified if !layout.multisets.is_empty() => "orbits of multisets",
            _ => "other verdict",
        });
        if seed % 4 == 0 {
            check_combinations(&graph, seed, 100, statistics);
        }
    });
    statistics.assert_cases_occur(&[
        "fired",
        "failed",
        "depends on an order",
        "orbits of multisets",
    ]);
}
