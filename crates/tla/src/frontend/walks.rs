//! Seeded random walks in the reference interpreter. A check of the model reports its errors, which here only end a walk.

use itertools::Itertools;
use rand::prelude::*;

use crate::{ActionId, Interpreter, Specification, State};

/// Receives a state with its predecessor, if it has one. Returns whether to go on.
pub(super) type StepVisitor<'a> = &'a mut dyn FnMut(Option<&State>, &State) -> bool;

/// Whether no constraint excludes the step. It is `None` after an error.
pub(super) fn is_admitted(
    interpreter: &Interpreter,
    specification: &Specification,
    previous: Option<&State>,
    state: &State,
) -> Option<bool> {
    let on_state = specification.constraints.iter().map(|it| (it, state));
    let on_step = specification
        .action_constraints
        .iter()
        .cartesian_product(previous);
    let mut results = (on_state.chain(on_step)).map(|(it, current)| {
        interpreter.evaluate_predicate(&it.formula, Some(current), Some(state))
    });
    results.find(|it| *it != Ok(true)).unwrap_or(Ok(true)).ok()
}

/// Lists the admitted steps from `state`, or returns `None` after an error.
pub(super) fn list_successors(
    interpreter: &Interpreter,
    specification: &Specification,
    state: &State,
) -> Option<Vec<(ActionId, State)>> {
    let (next, mut steps) = (&specification.behavior.as_ref()?.next, Vec::new());
    let result = interpreter.visit_successors(next, state, &mut |label, successor| {
        steps.push((label.action, successor));
        Ok(())
    });
    result.ok()?;
    let test_step = |step: (ActionId, State)| {
        Some(is_admitted(interpreter, specification, Some(state), &step.1)?.then_some(step))
    };
    Some(
        steps
            .into_iter()
            .map(test_step)
            .collect::<Option<Vec<_>>>()?
            .into_iter()
            .flatten()
            .collect(),
    )
}

/// Visits all steps from the states of the walks.
pub(super) fn take_walks(
    interpreter: &Interpreter,
    specification: &Specification,
    [walk_count, walk_length]: [usize; 2],
    visit: StepVisitor,
) {
    let (random, mut starts, mut visited_count) = (&mut StdRng::seed_from_u64(0), Vec::new(), 0);
    _ = interpreter.visit_initial_states(&mut |state| {
        if is_admitted(interpreter, specification, None, &state) == Some(true) {
            visited_count += 1;
            match starts.get_mut(random.random_range(0..visited_count)) {
                Some(slot) if visited_count > walk_count => *slot = state,
                _ => starts.extend((visited_count <= walk_count).then_some(state)),
            }
        }
        Ok(())
    });
    for mut state in starts.iter().cycle().take(walk_count).cloned() {
        for _ in 0..walk_length {
            let mut steps = list_successors(interpreter, specification, &state).unwrap_or_default();
            if !steps.iter().all(|it| visit(Some(&state), &it.1)) {
                return;
            }
            steps.retain(|it| it.1 != state);
            // An action with many instances is no likelier than one with few.
            let action = steps.iter().map(|it| it.0).unique().choose(random);
            match steps
                .into_iter()
                .filter(|it| Some(it.0) == action)
                .choose(random)
            {
                Some(step) => state = step.1,
                None => break,
            }
        }
    }
}
