//! Decides the "stays possible" properties at the end of a path, if few states follow it.

use fleetcheck_engine::{Counterexample, ViolationKind};
use fleetcheck_model::PropertyKind;
use rustc_hash::FxHashSet;

use crate::stepper::{Ending, Stepper};

/// Returns `path` as a counterexample if it leads to at most about `max_state_count` states, and none
/// of them satisfies some goal.
pub fn find_stranded_goal(
    stepper: &mut Stepper,
    path: &Counterexample,
    max_state_count: usize,
) -> Option<Counterexample> {
    let mut goals = Vec::from_iter(0..stepper.get_description().liveness.len());
    let mut pending = vec![path.states.last()?.clone()];
    let mut visited = FxHashSet::from_iter(pending.clone());
    while let Some(state) = pending.pop() {
        goals.retain(|&goal| {
            let result = stepper.test_condition(PropertyKind::Liveness, goal, &state);
            matches!(result, Ok(false))
        });
        if goals.is_empty() || visited.len() > max_state_count || stepper.check_stop().is_err() {
            return None;
        }
        stepper.expand_state(&state).ok()?;
        let successors = stepper.list_steps(&state).into_iter().map(|step| step.1);
        pending.extend(successors.filter(|successor| visited.insert(successor.clone())));
    }
    let ending = Ending::from(ViolationKind::Liveness(goals[0] as u32));
    Some(ending.end_path(path, path.states.len()))
}

/// Returns the shortest prefix of `path` at whose end the evaluation of a goal fails.
pub fn find_failing_goal(stepper: &mut Stepper, path: &Counterexample) -> Option<Counterexample> {
    let goal_count = stepper.get_description().liveness.len();
    path.states
        .iter()
        .zip(1..)
        .find_map(|(state, state_count)| {
            let test_goal =
                |goal| (stepper.test_condition(PropertyKind::Liveness, goal, state)).err();
            Some(
                (0..goal_count)
                    .find_map(test_goal)?
                    .end_path(path, state_count),
            )
        })
}
