//! Turns a path of stored states into a concrete schedule.

use fleetcheck_model::{Model, Outcome, PropertyKind};

use super::report::Priority;
use crate::plan::Plan;
use crate::{Counterexample, EngineError, ViolationKind};

/// Returns the first declared invariant that is false or fails in `state`.
pub fn find_violated_invariant(
    model: &dyn Model,
    state: &[u64],
) -> Option<(Priority, ViolationKind)> {
    let invariants = model.get_description().invariants.iter().enumerate();
    let violated = invariants.filter(|(index, _)| {
        model.evaluate_property(PropertyKind::Invariant, *index, state) != Ok(true)
    });
    let violations = violated.map(|(index, invariant)| {
        let declaration = invariant.instance.declaration;
        (
            Priority::Property { declaration },
            ViolationKind::Invariant(index as u32),
        )
    });
    violations.min()
}

/// Follows `path`, which leads from a start state to a violation of `kind`, with the first rule
/// that fits at each step. Under symmetry `path` holds representatives, so the states that the
/// rules really reach are permutations of it, and the violation is identified again at the end.
pub fn build_counterexample(
    model: &dyn Model,
    plan: &Plan,
    path: &[Vec<u64>],
    kind: ViolationKind,
) -> Result<Counterexample, EngineError> {
    let description = model.get_description();
    let describe_gap =
        || EngineError::Internal("the counterexample's path is not connected".into());
    let is_represented_by = |state: &[u64], representative: &[u64]| {
        let mut state = state.to_vec();
        if let Some(canonicalizer) = &plan.canonicalizer {
            canonicalizer.canonicalize_state(&mut state, None);
        }
        state == representative
    };
    let covers = &mut vec![0; description.covers.len()];
    let mut state = vec![0; description.word_count];
    let start_state = (0..description.start_states.len()).find(|&index| {
        model.run_start_state(index, &mut state, covers) == Outcome::Fired
            && is_represented_by(&state, &path[0])
    });
    let start_state = start_state.ok_or_else(describe_gap)? as u32;

    let mut rules = Vec::new();
    let mut successor = state.clone();
    for next in &path[1..] {
        let rule = (0..description.rules.len()).find(|&rule| {
            model.fire_rule(rule, &state, &mut successor, covers) == Outcome::Fired
                && is_represented_by(&successor, next)
        });
        rules.push(rule.ok_or_else(describe_gap)? as u32);
        state.copy_from_slice(&successor);
    }
    let kind = match kind {
        ViolationKind::Invariant(_) => find_violated_invariant(model, &state).map(|(_, kind)| kind),
        ViolationKind::StepFailed(_) => (0..description.rules.len()).find_map(|rule| {
            let Outcome::Failed(failure) = model.fire_rule(rule, &state, &mut successor, covers)
            else {
                return None;
            };
            rules.push(rule as u32);
            Some(ViolationKind::StepFailed(failure))
        }),
        other => Some(other),
    };
    Ok(Counterexample {
        kind: kind.ok_or_else(describe_gap)?,
        start_state,
        rules,
    })
}
