//! Decides the "stays possible" properties at the end of a path, if few states follow it.

use fleetcheck_engine::{Counterexample, ViolationKind};
use fleetcheck_model::PropertyKind;

use crate::search_tree::SearchTree;
use crate::stepper::{Ending, Stepper};

/// Returns `path` as a counterexample if it leads to at most about `max_state_count` states, and none
/// of them satisfies some goal.
pub fn find_stranded_goal(
    stepper: &mut Stepper,
    path: &Counterexample,
    max_state_count: usize,
) -> Option<Counterexample> {
    let mut goals = Vec::from_iter(0..stepper.get_description().liveness.len());
    let mut tree = SearchTree::default();
    // Depth-first order meets a distant goal sooner.
    let mut pending = Vec::from_iter(tree.insert_state(path.states.last()?, None, 0));
    while let Some(index) = pending.pop() {
        let state = tree.get_state(index);
        goals.retain(|&goal| {
            let result = stepper.test_condition(PropertyKind::Liveness, goal, state);
            matches!(result, Ok(false))
        });
        if goals.is_empty()
            || tree.count_states() > max_state_count
            || stepper.check_stop().is_err()
        {
            return None;
        }
        stepper.expand_state(state).ok()?;
        for (rule, successor) in stepper.list_steps(state) {
            pending.extend(tree.insert_state(&successor, Some(index), rule));
        }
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
