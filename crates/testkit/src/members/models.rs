//! Models with a known shape.

use std::ops::Range;

use fleetcheck_engine::{DeadlockMode, Problem, RandomPlans, SearchOrder, Summary, Tuning};
use fleetcheck_job::{RunSpec, prepare};

use super::search_alone;
use crate::generator::{Profile, generate_model};
use crate::reference::StateGraph;

/// 4,096 states in 19 levels, with local rules and rules that couple all counters.
const COUNTERS: &str = "
    var counters: array [0 .. 5] of 0 .. 3;
    startstate clear counters; end;
    ruleset i: 0 .. 5 do rule counters[i] < 3 ==> counters[i] := counters[i] + 1; end; end;
    rule forall i: 0 .. 3 do counters[i] = 3 end & counters[4] = 1 ==> clear counters; end;";

/// 28,000 states, of which the 27,000 serving ones differ only in their independent counters.
pub const HOT_CORE: &str = "
    var steps: array [0 .. 2] of 0 .. 9; is_serving: boolean; counts: array [0 .. 2] of 0 .. 29;
    startstate clear steps; is_serving := false; clear counts; end;
    ruleset i: 0 .. 2 do
      rule steps[i] < 9 ==> steps[i] := steps[i] + 1; end;
      rule is_serving ==> counts[i] := (counts[i] + 1) % 30; end;
    end;
    rule !is_serving & forall i: 0 .. 2 do steps[i] = 9 end ==> is_serving := true; end;";

pub const HOLDING_LIVENESS: &str = "liveness counters[0] = 3;";
pub const FAILING_LIVENESS: &str = "liveness counters[4] < 2;";
pub const FAILING_INVARIANT: &str = "invariant counters[0] + counters[3] + counters[5] < 9;";

/// Returns a problem that uses every member from level 0, in level order and without a plan.
pub fn create_problem(text: &str, tuning: Tuning) -> Problem {
    let mut spec = RunSpec::new("model.m", text);
    spec.options.thread_count = Some(1);
    spec.options.deadlock = Some(DeadlockMode::Off);
    spec.options.full_width = true;
    spec.options.tuning = tuning;
    spec.options.search = Some(SearchOrder::Levels);
    let mut problem = prepare(&spec).unwrap().get_problem();
    problem.hooks.random_plans = Some(RandomPlans::default());
    problem
}

/// Returns the random problem of `seed` and its result, if the interpreter finds a number of states in `state_range`.
pub fn generate_problem(seed: u64, state_range: Range<usize>) -> Option<(Problem, Summary)> {
    let text = generate_model(seed, Profile::Full).text;
    let model = fleetcheck_murphi::parse_model("model.m", &text, &[]).unwrap();
    let state_count = StateGraph::explore_model(&model, state_range.end)?
        .states
        .len();
    let problem = state_range
        .contains(&state_count)
        .then(|| create_problem(&text, Tuning::default()))?;
    let expected = search_alone(&problem);
    if expected.counterexample.is_none() {
        assert_eq!(expected.concrete_state_count, state_count as u128, "{text}");
    }
    Some((problem, expected))
}

pub fn create_counters(property: &str, tuning: Tuning) -> Problem {
    create_problem(&format!("{COUNTERS}{property}"), tuning)
}

/// Makes `problem` adopt `plan_count` random plans, each after `level_count` levels of the last.
pub fn add_plans(mut problem: Problem, seed: u64, level_count: u32, plan_count: u32) -> Problem {
    problem.hooks.random_plans = Some(RandomPlans {
        seed,
        level_count,
        plan_count,
    });
    problem
}
