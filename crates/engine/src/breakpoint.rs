//! Holds a member at a named step, so that a test injects its fault exactly there. It exists only
//! with the feature `planted-faults`.
//!
//! `FLEETCHECK_BREAKPOINT_DIR` names a directory. Its file `breakpoint` holds a step's name, such as
//! `sets/exploring`, or `exploring` for either space, or several with `|` between them, and a minimum level. The rounds of a liveness step
//! count as its levels. A member that has computed such a step and sent its batches writes the level
//! to `hit-PID`. It withholds its report until `breakpoint` changes.

use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;

use crate::error::describe_error;
use crate::search::Search;
use crate::search::step::RoundStep;
use crate::space::CompiledProblem;
use crate::{EngineError, Participant, Problem, RandomPlans};

/// The name of the last step of this process, and how many steps in a row had it.
static LAST_STEP: Mutex<(String, u32)> = Mutex::new((String::new(), 0));

/// Returns the space and the phase, in which the liveness check has several parts.
fn get_step_name(search: &Search, compiled: &CompiledProblem) -> String {
    let space = (search.ledger.strategy.plan.as_ref()).map_or("flat", |_| "sets");
    let goal_count = compiled.get_description().liveness.len();
    let phase = match &search.step {
        RoundStep::Inventory => "inventory",
        RoundStep::Seed => "seeding",
        RoundStep::Liveness(check) if check.is_constructing_counterexample() => "counterexample",
        RoundStep::Liveness(check)
            if space == "flat" && check.is_building_graph() && !check.is_pruning() =>
        {
            "linking"
        }
        RoundStep::Liveness(check) if check.is_building_graph() => "liveness-graph",
        RoundStep::Liveness(check) if check.is_pruning() => "pruning",
        RoundStep::Liveness(_) if search.ledger.liveness.decided_count < goal_count => {
            "goal-fixpoint"
        }
        RoundStep::Liveness(_) => "fairness-fixpoint",
        step => step.get_phase(),
    };
    format!("{space}/{phase}")
}

fn get_breakpoint_directory() -> Option<PathBuf> {
    std::env::var_os("FLEETCHECK_BREAKPOINT_DIR").map(PathBuf::from)
}

/// Returns whether the subdirectory `time-slices` exists, which keeps a suite's time slices from ending.
/// Each calling thread has a file there, with its state count and whether walks have found a violation.
pub fn extend_time_slice(participant: &dyn Participant) -> bool {
    get_breakpoint_directory().is_some_and(|directory| {
        let progress = participant.get_progress();
        let has_violation = progress.walks.is_some_and(|it| it.violation.is_some());
        let path = directory.join(format!("time-slices/{:?}", std::thread::current().id()));
        std::fs::write(path, format!("{} {has_violation}", progress.state_count)).is_ok()
    })
}

/// Returns whether the file `held-NAME` exists, which keeps the timer `name` from expiring.
pub fn is_timer_held(name: &str) -> bool {
    get_breakpoint_directory().is_some_and(|it| it.join(format!("held-{name}")).exists())
}

/// If the file `plan.json` exists, makes `problem` move to that plan after its first level.
pub fn apply_fixed_plan(mut problem: Problem) -> Problem {
    let text = get_breakpoint_directory()
        .and_then(|directory| std::fs::read_to_string(directory.join("plan.json")).ok());
    if let Some(text) = text {
        problem.hooks.fixed_plan =
            Some(serde_json::from_str(&text).expect("plan.json holds a plan"));
        problem.hooks.random_plans = Some(RandomPlans {
            seed: 0,
            level_count: 1,
            plan_count: 1,
        });
    }
    problem
}

pub fn wait_at_breakpoint(search: &Search, compiled: &CompiledProblem) -> Result<(), EngineError> {
    let Some(directory) = get_breakpoint_directory() else {
        return Ok(());
    };
    let step_name = get_step_name(search, compiled);
    let round = {
        let last = &mut *LAST_STEP.lock();
        *last = (
            step_name.clone(),
            if last.0 == step_name { last.1 + 1 } else { 0 },
        );
        last.1
    };
    let read_breakpoint = || std::fs::read_to_string(directory.join("breakpoint")).ok();
    let breakpoint = read_breakpoint();
    let Some((name, min_level)) = breakpoint.as_ref().and_then(|text| text.split_once(' ')) else {
        return Ok(());
    };
    let level = match search.step {
        RoundStep::Level(step) => step.level,
        RoundStep::Liveness(_) => round,
        _ => search.ledger.get_level_count(),
    };
    if !name.split('|').any(|it| step_name.ends_with(it))
        || !min_level.parse().is_ok_and(|min| level >= min)
    {
        return Ok(());
    }
    let hit_path = directory.join(format!("hit-{}", std::process::id()));
    std::fs::write(hit_path, format!("{name} {level}\n"))
        .map_err(describe_error("cannot record a breakpoint hit"))?;
    while read_breakpoint() == breakpoint {
        compiled.check_abort()?;
        std::thread::sleep(Duration::from_millis(2));
    }
    Ok(())
}
