//! The product against the reference on random models with fairness, under every reduction.

use fleetcheck_engine::{DeadlockMode, Hook, Problem, SearchOrder, Space, TestHooks};
use fleetcheck_job::{PartialOrderReduction, RunOptions};
use fleetcheck_testkit::generator::{
    Profile, generate_model, generate_symmetric_model, generate_temporal_model,
};
use fleetcheck_testkit::product::{
    create_plain_options, draw_hooks, expect_reference_result, find_difference, prepare_job,
    run_searches, search_problem,
};
use fleetcheck_testkit::reference::StateGraph;
use fleetcheck_testkit::seeds::{Statistics, check_seeds};

use crate::{STATE_LIMIT, parse_text};

#[test]
fn leadsto_gives_the_reference_result_and_one_lasso() {
    let statistics = check_seeds(60, |seed, statistics| {
        let text = match seed % 4 {
            0 => generate_model(seed, Profile::Temporal).text,
            _ => generate_temporal_model(seed),
        };
        let model = parse_text(&text);
        let graph = StateGraph::explore_model(&model, STATE_LIMIT);
        let Some(graph) = graph.filter(|graph| !graph.is_vacuous() && !model.leadsto.is_empty())
        else {
            return statistics.count_case("skipped");
        };
        let mut random = fastrand::Rng::with_seed(seed);
        let mut first_lasso = None;
        for (por, symmetry) in [
            (PartialOrderReduction::Stubborn, false),
            (PartialOrderReduction::Closure, true),
            (PartialOrderReduction::None, true),
        ] {
            let options = RunOptions {
                por,
                symmetry: Some(symmetry),
                search: random.choice([SearchOrder::Closure, SearchOrder::Levels]),
                deadlock: Some(DeadlockMode::Off),
                ..create_plain_options()
            };
            let result = run_searches(&text, &options, |problem| {
                let hooks = draw_hooks(&mut random);
                search_problem(Problem { hooks, ..problem }, 1)
            });
            let result = expect_reference_result(&graph, &options, result);
            let lasso = result
                .violation
                .filter(|violation| violation.loop_start.is_some());
            statistics.count_case(if lasso.is_some() { "lasso" } else { "other" });
            if result.reductions.symmetry || !symmetry {
                statistics.count_case(format!("symmetry {symmetry}"));
            }
            if por != PartialOrderReduction::Stubborn {
                let schedule = lasso.and_then(|violation| violation.schedule);
                assert_eq!(*first_lasso.get_or_insert(schedule.clone()), schedule);
            }
        }
    });
    statistics.assert_cases_occur(&["lasso", "other", "symmetry true"]);
}

/// The interpreter rejects the unfair lasso, or the reference its verdict.
#[test]
fn strong_fairness_that_is_treated_as_weak_is_noticed() {
    assert!((0..1000).any(|seed| {
        let (text, options) = (generate_temporal_model(seed), create_plain_options());
        let (model, job) = (parse_text(&text), prepare_job(&text, &options).unwrap());
        let hooks = TestHooks {
            enabled: vec![Hook::WeakenFairness],
            ..TestHooks::default()
        };
        let result = job.finish(search_problem(
            Problem {
                hooks,
                ..job.get_problem()
            },
            1,
        ));
        StateGraph::explore_model(&model, STATE_LIMIT).is_some_and(|graph| {
            !result.is_ok_and(|result| find_difference(&graph, &options, &result).is_ok())
        })
    }));
}

/// Checks a random model with interchangeable processes state by state, and returns whether the result is the reference's.
fn check_orbits(seed: u64, hook: Option<Hook>, statistics: &Statistics) -> bool {
    let text = generate_symmetric_model(seed);
    let model = parse_text(&text);
    let Some(graph) = StateGraph::explore_model(&model, STATE_LIMIT) else {
        return true;
    };
    let options = RunOptions {
        symmetry: Some(true),
        deadlock: Some(DeadlockMode::Off),
        ..create_plain_options()
    };
    let mut search_count = 0;
    let result = run_searches(&text, &options, |mut problem| {
        search_count += 1;
        problem.tuning.space = Some(Space::Flat);
        problem.hooks.enabled.extend(hook);
        search_problem(problem, 1)
    });
    if hook.is_some() {
        return result.is_ok_and(|result| find_difference(&graph, &options, &result).is_ok());
    }
    let result = expect_reference_result(&graph, &options, result);
    if result.reductions.symmetry && Some(result.states) < result.concrete_states {
        let verdict = result.violation.map_or("verified", |_| "violated");
        statistics.count_case(format!("{verdict} in search {search_count}"));
    }
    true
}

#[test]
fn a_symmetric_leadsto_that_holds_needs_no_search_without_symmetry() {
    let statistics = check_seeds(100, |seed, statistics| {
        _ = check_orbits(seed, None, statistics)
    });
    statistics.assert_cases_occur(&[
        "verified in search 1",
        "verified in search 2",
        "violated in search 2",
    ]);
}

#[test]
fn a_cycle_of_orbits_that_is_taken_for_one_of_states_is_noticed() {
    assert!((0..2000).any(|seed| !check_orbits(
        seed,
        Some(Hook::FollowOrbits),
        &Statistics::default()
    )));
}
