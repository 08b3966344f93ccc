//! The product against the reference on random models, under every permitted set of options.

use std::collections::HashMap;

use fleetcheck_engine::{
    DeadlockMode, Engine, Resources, SearchOrder, Tuning, find_current_levels, run_alone,
};
use fleetcheck_job::{JobError, PartialOrderReduction, RunOptions, RunResult, Verdict};
use fleetcheck_murphi::TypedModel;
use fleetcheck_murphi::symmetry::analyze_symmetry;
use fleetcheck_testkit::generator::{Profile, generate_model};
use fleetcheck_testkit::members::models::add_plans;
use fleetcheck_testkit::members::{assert_same_result, search_alone};
use fleetcheck_testkit::reference::{Options, StateGraph};
use fleetcheck_testkit::seeds::{Statistics, check_seeds};
use itertools::iproduct;

use crate::job_cache::JobCache;
use crate::{STATE_LIMIT, parse_text};
use fleetcheck_testkit::product::{
    ALL_REDUCTIONS, create_plain_options, draw_hooks, expect_reference_result, prepare_job,
    run_product,
};

/// Lists every permitted combination that can make a difference to `model`.
fn list_combinations(model: &TypedModel, max_depth: u32) -> Vec<RunOptions> {
    let has_symmetry = !analyze_symmetry(model, false).symmetric.is_empty();
    let deadlock_modes = [
        DeadlockMode::Off,
        DeadlockMode::Stuck,
        DeadlockMode::Stuttering,
    ];
    let bounds = [(false, None), (true, None), (false, Some(max_depth))];
    iproduct!(ALL_REDUCTIONS, [false, true], deadlock_modes, bounds)
        .filter(|&(por, symmetry, _, (skip_liveness, max_depth))| {
            let is_refused =
                por == PartialOrderReduction::Stubborn && (symmetry || max_depth.is_some());
            let is_redundant =
                (symmetry && !has_symmetry) || (skip_liveness && model.liveness.is_empty());
            !is_refused && !is_redundant
        })
        .map(
            |(por, symmetry, deadlock, (skip_liveness, max_depth))| RunOptions {
                por,
                symmetry: Some(symmetry),
                deadlock: Some(deadlock),
                skip_liveness,
                max_depth,
                ..create_plain_options()
            },
        )
        .collect()
}

/// Draws settings under which a small model takes the paths of a large one.
fn draw_tuning(random: &mut fastrand::Rng) -> Tuning {
    Tuning {
        widening_threshold: (random.u8(..4) == 0).then(|| random.u64(1..50)),
        rebalance_threshold: (random.u8(..8) == 0).then(|| random.u64(5..200)),
        ..Tuning::default()
    }
}

/// Compares the product with `graph` under each combination, with random tuning. About one run in
/// `unshared_period` takes the exact path of `fleetcheck check`: its own job and the planner.
pub fn check_combinations(
    graph: &StateGraph,
    seed: u64,
    unshared_period: u32,
    statistics: &Statistics,
) {
    let model = graph.interpreter.model;
    let mut random = fastrand::Rng::with_seed(seed);
    let mut jobs = JobCache::new(model);
    let mut canonical_outputs = HashMap::new();
    for mut options in list_combinations(model, random.u32(..7)) {
        options.thread_count = Some(if random.u8(..16) == 0 { 3 } else { 1 });
        options.search = random.choice([
            SearchOrder::Closure,
            SearchOrder::Closure,
            SearchOrder::Levels,
        ]);
        let result = if random.u32(..unshared_period) == 0 {
            statistics.count_case("unshared runs");
            run_product(&model.source, &options)
        } else {
            options.tuning = draw_tuning(&mut random);
            jobs.run_product(&options, draw_hooks(&mut random))
        };
        let result = expect_reference_result(graph, &options, result);
        count_result(graph, &result, statistics);
        if options.por != PartialOrderReduction::Stubborn && !result.reductions.symmetry {
            let output = match result.violation.and_then(|violation| violation.schedule) {
                // A shared job states its own options, and labels every deadlock as stuttering.
                Some(text) => {
                    let mut schedule =
                        fleetcheck_job::Schedule::parse_json(text.as_bytes()).unwrap();
                    (schedule.deadlock, schedule.skip_liveness) = (None, false);
                    (schedule.to_json()).replace("\"stuttering\": false", "\"stuttering\": true")
                }
                None => result.state_digest,
            };
            let key = format!(
                "{:?}",
                (options.deadlock, options.skip_liveness, options.max_depth)
            );
            let first_output = canonical_outputs.entry(key).or_insert(output.clone());
            assert_eq!(
                output, *first_output,
                "the digest or schedule varies with {options:?}"
            );
        }
    }
}

fn count_result(graph: &StateGraph, result: &RunResult, statistics: &Statistics) {
    statistics.count_case("runs");
    statistics.count_case(match &result.violation {
        Some(violation) => format!("{:?}", violation.kind),
        None => format!("{:?}", result.verdict),
    });
    if result.verdict == Verdict::Verified
        && !result.bounds.reached_max_depth
        && result.states < graph.states.len() as u128
    {
        statistics.count_case(if result.reductions.symmetry {
            "reduced by symmetry"
        } else {
            "reduced by stubborn sets"
        });
    }
}

/// In a model with no violation, each cover that the reference hits has a witness.
fn check_witnesses(graph: &StateGraph, statistics: &Statistics) {
    let (model, expected) = (
        graph.interpreter.model,
        graph.compute_expectation(&Options::default()),
    );
    for &cover in expected
        .covers_partly_hit
        .iter()
        .filter(|_| expected.violation.is_none())
    {
        let options = RunOptions {
            witness: Some(model.covers[cover].name.clone()),
            por: ALL_REDUCTIONS[cover % ALL_REDUCTIONS.len()],
            symmetry: None,
            ..create_plain_options()
        };
        let result = run_product(&model.source, &options).unwrap();
        assert_eq!(result.verdict, Verdict::Witness, "{options:?}");
        statistics.count_case("Witness");
    }
}

#[test]
fn every_combination_gives_the_reference_result() {
    let statistics = check_seeds(200, |seed, statistics| {
        let model = parse_text(&generate_model(seed, Profile::Full).text);
        let Some(graph) = StateGraph::explore_model(&model, STATE_LIMIT) else {
            return statistics.count_case("too large");
        };
        if graph.is_vacuous() {
            let result = run_product(&model.source, &create_plain_options());
            return assert!(matches!(result, Err(JobError::Invalid(_))), "{result:?}");
        }
        check_combinations(&graph, seed, 100, statistics);
        check_witnesses(&graph, statistics);
    });
    let kinds = [
        "Verified",
        "Invariant",
        "Assertion",
        "Deadlock",
        "Liveness",
        "Cover",
        "Witness",
    ];
    statistics.assert_cases_occur(&kinds);
    statistics.assert_cases_occur(&["reduced by symmetry", "reduced by stubborn sets"]);
}

/// One set of options per model, so that a campaign can cover many models.
#[test]
fn random_plans_give_the_reference_result_in_both_orders() {
    let statistics = check_seeds(100, |seed, statistics| {
        let seed = seed + (1 << 32);
        let model = parse_text(&generate_model(seed, Profile::Full).text);
        let graph = StateGraph::explore_model(&model, STATE_LIMIT);
        let Some(graph) = graph.filter(|graph| !graph.is_vacuous()) else {
            return statistics.count_case("skipped");
        };
        let mut random = fastrand::Rng::with_seed(seed);
        let mut combinations = list_combinations(&model, random.u32(..7));
        combinations.retain(|options| options.por == PartialOrderReduction::Closure);
        let mut options = random.choice(combinations).unwrap();
        options.tuning = draw_tuning(&mut random);
        let job = prepare_job(&model.source, &options).unwrap();
        let flat = search_alone(&job.get_problem());
        expect_reference_result(&graph, &options, job.finish(flat.clone()));
        for order in [SearchOrder::Closure, SearchOrder::Levels] {
            let mut problem = job.get_problem();
            problem.hooks = draw_hooks(&mut random);
            let mut problem = add_plans(problem, random.u64(..), 0, 1);
            problem.order = options.max_depth.map_or(order, |_| SearchOrder::Levels);
            let engine = Engine::new(problem, Resources::new(1, 1 << 40)).unwrap();
            let mut ledger = Vec::new();
            let mut summary =
                run_alone(&engine, &[], |update| ledger.extend(update.levels)).unwrap();
            if order == SearchOrder::Closure && summary.level_counts.is_none() {
                summary.level_counts.clone_from(&flat.level_counts);
            }
            assert_same_result(&summary, &flat);
            let is_layered = find_current_levels(&ledger)
                .0
                .is_some_and(|last| last.plan.is_some());
            statistics.count_case(if is_layered { "layered" } else { "flat" });
        }
    });
    statistics.assert_cases_occur(&["layered"]);
}

#[test]
fn witnesses_agree_with_covers_in_functions_that_are_not_inlined() {
    let cases = [
        ("cover \"reached\" true;", "invariant recurse(1);"),
        ("cover \"reached\" true;", "assume recurse(1);"),
        (
            "cover \"reached\" true;",
            "rule recurse(1) ==> begin assume false; end;",
        ),
        (
            "cover \"reached\" true;",
            "rule recurse(1) ==> begin x := 2; end; assume x < 2;",
        ),
    ];
    for (statement, property) in cases {
        let model = parse_text(&format!(
            "var x: 0 .. 2; startstate begin x := 0; end;
             function recurse(depth: 0 .. 1): boolean;
             begin {statement} return depth = 0 | recurse(0); end;
             rule x = 0 | recurse(1) ==> begin x := 1; end;
             {property}"
        ));
        let statistics = Statistics::default();
        check_witnesses(&StateGraph::explore_model(&model, 3).unwrap(), &statistics);
        assert_eq!(statistics.get_count("Witness"), 1);
    }
}
