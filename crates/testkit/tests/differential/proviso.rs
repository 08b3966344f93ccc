//! Shows that the comparison can fail: it catches stubborn sets without their proviso.

use std::sync::Arc;

use fleetcheck_codegen::compile_program;
use fleetcheck_engine::{Problem, Reduction};
use fleetcheck_job::{PartialOrderReduction, RunOptions};
use fleetcheck_murphi::{LowerOptions, lower_model};
use fleetcheck_reduction::GuardedStubbornSets;
use fleetcheck_testkit::generator::{Profile, generate_model};
use fleetcheck_testkit::reference::StateGraph;
use fleetcheck_testkit::seeds::check_seeds;

use crate::{STATE_LIMIT, parse_text};
use fleetcheck_testkit::product::{
    create_plain_options, find_difference, prepare_job, search_problem,
};

#[test]
fn a_removed_proviso_is_caught() {
    let statistics = check_seeds(100, |seed, statistics| {
        let model = parse_text(&generate_model(seed, Profile::Full).text);
        let graph = StateGraph::explore_model(&model, STATE_LIMIT);
        let Some(graph) = graph.filter(|graph| !graph.is_vacuous()) else {
            return;
        };
        let options = RunOptions {
            por: PartialOrderReduction::Stubborn,
            skip_liveness: true,
            ..create_plain_options()
        };
        let job = prepare_job(&model.source, &options).unwrap();
        let compiled =
            compile_program(lower_model(&model, &LowerOptions::default()).unwrap(), 1).unwrap();
        let unsound_sets = GuardedStubbornSets::new(Arc::new(compiled), false)
            .unwrap()
            .remove_proviso();
        let problem = Problem {
            reduction: Reduction::Stubborn(Arc::new(unsound_sets)),
            ..job.get_problem()
        };
        let result = job.finish(search_problem(problem, 1)).unwrap();
        if find_difference(&graph, &options, &result).is_err() {
            statistics.count_case(format!("wrongly {:?}", result.verdict));
        }
    });
    statistics.assert_cases_occur(&["wrongly Verified"]);
}
