//! Turns a path of stored states into a concrete schedule.

use fleetcheck_model::{Expansion, Outcome};

use crate::space::CompiledProblem;
use crate::{Counterexample, EngineError, ViolationKind};

/// Follows `path`, which leads from a start state to a violation of `kind`, with the first rule
/// that fits at each step. Under symmetry `path` holds representatives, so the states that the
/// rules really reach are permutations of it, and the violation is identified again at the end.
/// A lasso is concrete already.
pub fn build_counterexample(
    compiled: &CompiledProblem,
    path: &[Vec<u64>],
    kind: ViolationKind,
) -> Result<Counterexample, EngineError> {
    let description = compiled.get_description();
    // A stop makes the canonicalizer miss representatives.
    let describe_gap = || match compiled.check_abort() {
        Ok(()) => EngineError::Internal("the counterexample's path is not connected".into()),
        Err(error) => error,
    };
    let is_represented_by = |state: &[u64], representative: &[u64]| {
        let mut state = state.to_vec();
        if !matches!(kind, ViolationKind::FairCycle { .. }) {
            compiled.canonicalize_states(&mut state);
        }
        state == representative
    };
    let covers = &mut vec![0; description.covers.len()];
    let mut state = vec![0; description.word_count];
    let start_state = (0..description.start_states.len()).find(|&index| {
        compiled
            .problem
            .model
            .run_start_state(index, &mut state, covers)
            == Outcome::Fired
            && is_represented_by(&state, &path[0])
    });
    let start_state = start_state.ok_or_else(describe_gap)? as u32;

    let (mut expander, mut expansion) = (compiled.create_expander(), Expansion::default());
    let (mut rules, mut states) = (Vec::new(), vec![state.clone()]);
    for next in &path[1..] {
        expander.expand_states(&state, None, &mut expansion, covers);
        compiled.check_abort()?;
        let successors = expansion.get_successors().chunks_exact(state.len());
        let steps = expansion.get_transitions().iter().zip(successors);
        let step = steps.filter(|(_, successor)| is_represented_by(successor, next));
        let (transition, successor) = step.min().ok_or_else(describe_gap)?;
        rules.push(transition.rule);
        state.copy_from_slice(successor);
        states.push(state.clone());
    }
    let kind = match kind {
        ViolationKind::Invariant(_) => {
            let violation = compiled.find_violated_invariant(&mut *expander, &state);
            violation.map(|(_, kind)| kind)
        }
        ViolationKind::StepFailed(_) => {
            expander.expand_states(&state, None, &mut expansion, covers);
            (expansion.failures.iter().min()).map(|&(transition, failure)| {
                rules.push(transition.rule);
                ViolationKind::StepFailed(failure)
            })
        }
        other => Some(other),
    };
    compiled.check_abort()?;
    Ok(Counterexample {
        kind: kind.ok_or_else(describe_gap)?,
        start_state,
        rules,
        states,
    })
}
