//! Runs the product on one machine and compares its result with the reference checker's.

use fleetcheck_engine::{
    DeadlockMode, Engine, Hook, Problem, RandomPlans, Resources, SearchOrder, Summary, TestHooks,
    run_alone,
};
use fleetcheck_job::{
    DoubtName, Job, JobError, PartialOrderReduction, PropertyKind, RunOptions, RunResult, RunSpec,
    Verdict, Violation, prepare,
};
use fleetcheck_murphi::symmetry::{analyze_symmetry, format_scalarset};

use crate::reference::{Cause, Expectation, ExpectedViolation, Options, StateGraph};

pub const ALL_REDUCTIONS: [PartialOrderReduction; 3] = [
    PartialOrderReduction::None,
    PartialOrderReduction::Closure,
    PartialOrderReduction::Stubborn,
];

/// Returns options for one thread in level order, with no reduction and no deadlock detection.
pub fn create_plain_options() -> RunOptions {
    RunOptions {
        por: PartialOrderReduction::None,
        search: Some(SearchOrder::Levels),
        symmetry: Some(false),
        deadlock: Some(DeadlockMode::Off),
        thread_count: Some(1),
        // The reference checker takes the elements in the same order.
        allow: [DoubtName::MultisetOrder].into(),
        ..RunOptions::default()
    }
}

/// Draws hooks under which a small model changes plans, and takes the other paths of a large one.
pub fn draw_hooks(random: &mut fastrand::Rng) -> TestHooks {
    let hooks = [
        Hook::SkewedHash,
        Hook::CollectGarbage,
        Hook::RandomCodecs,
        Hook::ChangeKeys,
        Hook::SampleEveryBatch,
    ];
    TestHooks {
        spill_threshold: None,
        enabled: Vec::from_iter(hooks.into_iter().filter(|_| random.u8(..8) == 0)),
        set_memory_limit: None,
        fixed_plan: None,
        random_plans: Some(RandomPlans {
            seed: random.u64(..),
            level_count: random.u32(..6).saturating_sub(3),
            plan_count: random.choice([0, 1, 1, 1, 2]).expect("there are choices"),
        }),
    }
}

pub fn search_problem(problem: Problem, thread_count: usize) -> Summary {
    let resources = Resources::new(thread_count, 8 << 30);
    let result = Engine::new(problem, resources).and_then(|node| run_alone(&node, &[], drop));
    result.unwrap_or_else(|error| panic!("{error}"))
}

pub fn prepare_job(text: &str, options: &RunOptions) -> Result<Job, JobError> {
    prepare(&RunSpec {
        options: options.clone(),
        ..RunSpec::new("model.m", text)
    })
}

/// Runs the whole product, which includes the replay of any counterexample.
pub fn run_product(text: &str, options: &RunOptions) -> Result<RunResult, JobError> {
    run_searches(text, options, |problem| {
        search_problem(problem, options.thread_count.unwrap_or(1))
    })
}

/// Runs `search` once, and again if fair cycles need a search without symmetry.
pub fn run_searches(
    text: &str,
    options: &RunOptions,
    mut search: impl FnMut(Problem) -> Summary,
) -> Result<RunResult, JobError> {
    let mut spec = RunSpec {
        options: options.clone(),
        ..RunSpec::new("model.m", text)
    };
    loop {
        let job = prepare(&spec)?;
        let result = job.finish(search(job.get_problem()))?;
        match &result.restart {
            Some(adjustments) if adjustments.orbit_count.is_some() => {
                spec.adjustments = adjustments.clone()
            }
            _ => return Ok(result),
        }
    }
}

/// Panics unless `result` is the one that `graph` implies for `options`.
pub fn expect_reference_result(
    graph: &StateGraph,
    options: &RunOptions,
    result: Result<RunResult, JobError>,
) -> RunResult {
    let result = result.unwrap_or_else(|error| panic!("{error}\nwith {options:?}"));
    if let Err(difference) = find_difference(graph, options, &result) {
        panic!("{difference}\nwith {options:?}");
    }
    result
}

macro_rules! require_equal {
    ($actual:expr, $expected:expr) => {
        let (actual, expected) = (&$actual, &$expected);
        if actual != expected {
            return Err(format!(
                "{} is {actual:?}, expected {expected:?}",
                stringify!($actual)
            ));
        }
    };
}

pub fn find_difference(
    graph: &StateGraph,
    options: &RunOptions,
    result: &RunResult,
) -> Result<(), String> {
    let expected = graph.compute_expectation(&translate_options(graph, options, result));
    let is_stubborn = options.por == PartialOrderReduction::Stubborn;
    let counterexample = result
        .violation
        .as_ref()
        .filter(|violation| violation.length.is_some());
    match (&expected.violation, counterexample) {
        // The documented limit of symmetry: no single order of values shows the failure.
        (Some(_), None) if result.verdict == Verdict::Incomplete && result.reductions.symmetry => {
            Ok(())
        }
        (Some(expected), Some(actual)) if is_stubborn => {
            require_equal!(actual.length >= Some(expected.length), true);
            Ok(())
        }
        (Some(expected), Some(actual)) => compare_violation(graph, expected, actual),
        // The interpreter has confirmed the lasso.
        (None, _) if let Some(index) = expected.violated_leadsto => {
            let instance = graph.interpreter.leadsto[index]
                .0
                .describe_instance(graph.interpreter.model);
            let actual =
                counterexample.map(|actual| (&actual.property, actual.loop_start.is_some()));
            require_equal!(actual, Some((&instance.name, true)));
            Ok(())
        }
        (None, None) => {
            compare_covers(graph, &expected, result)?;
            if is_stubborn {
                Ok(())
            } else {
                compare_counts(&expected, options, result)
            }
        }
        (expected, actual) => Err(format!(
            "the violation is {:?}, expected {expected:?}",
            actual.map(|actual| (&actual.property, actual.length))
        )),
    }
}

fn translate_options(graph: &StateGraph, options: &RunOptions, result: &RunResult) -> Options {
    let check_liveness = !options.skip_liveness && options.max_depth.is_none();
    let model = graph.interpreter.model;
    let mut permuted_scalarsets = analyze_symmetry(model, check_liveness).symmetric;
    // The product also drops a scalarset for its start states, and then names it in the reason.
    let reason = result
        .reductions
        .symmetry_off_reason
        .as_deref()
        .unwrap_or_default();
    permuted_scalarsets.retain(|&scalarset| {
        result.reductions.symmetry
            && !reason.contains(&format!("{}: ", format_scalarset(model, scalarset)))
    });
    Options {
        deadlock: options.deadlock.expect("the tests select a deadlock mode"),
        check_liveness,
        max_depth: options.max_depth.map(|depth| depth as usize),
        permuted_scalarsets,
    }
}

fn compare_violation(
    graph: &StateGraph,
    expected: &ExpectedViolation,
    actual: &Violation,
) -> Result<(), String> {
    require_equal!(actual.length, Some(expected.length));
    // Causes are ordered, so the first one of a kind is the earliest declaration.
    let name = expected
        .causes
        .iter()
        .find_map(|cause| match (*cause, actual.kind) {
            (Cause::Invariant(index), PropertyKind::Invariant) => {
                Some(&graph.interpreter.invariants[index].declaration.header.name)
            }
            (Cause::Liveness(index), PropertyKind::Liveness) => {
                Some(&graph.interpreter.liveness[index].declaration.header.name)
            }
            (Cause::Failure, PropertyKind::Assertion)
            | (Cause::Deadlock, PropertyKind::Deadlock) => Some(&actual.property),
            _ => None,
        });
    if name == Some(&actual.property) {
        return Ok(());
    }
    Err(format!(
        "the violation is {:?} {:?}, expected {expected:?}",
        actual.kind, actual.property
    ))
}

fn compare_covers(
    graph: &StateGraph,
    expected: &Expectation,
    result: &RunResult,
) -> Result<(), String> {
    let covers = &graph.interpreter.model.covers;
    let names: Vec<_> = expected
        .covers_hit
        .iter()
        .map(|&cover| covers[cover].name.clone())
        .collect();
    require_equal!(result.covers_hit, names);
    let misses_cover = names.len() < covers.len() && result.bounds.max_depth.is_none();
    require_equal!(
        result.verdict,
        if misses_cover {
            Verdict::Violation
        } else {
            Verdict::Verified
        }
    );
    Ok(())
}

fn compare_counts(
    expected: &Expectation,
    options: &RunOptions,
    result: &RunResult,
) -> Result<(), String> {
    let level_counts = Vec::from_iter(expected.level_counts.iter().map(|&count| u128::from(count)));
    require_equal!(result.states, level_counts.iter().sum::<u128>());
    let has_levels = options.select_order() == SearchOrder::Levels;
    require_equal!(result.level_counts, has_levels.then_some(level_counts));
    require_equal!(
        result.concrete_states,
        Some(expected.concrete_state_count.into())
    );
    require_equal!(
        result.bounds.reached_max_depth,
        expected.reached_depth_bound
    );
    require_equal!(result.transitions, Some(expected.transition_count.into()));
    Ok(())
}
