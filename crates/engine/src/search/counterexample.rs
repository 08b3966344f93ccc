//! Turns a path of stored states into a concrete schedule.

use fleetcheck_model::{Expander, Expansion, Outcome};

use crate::space::CompiledProblem;
use crate::{Counterexample, EngineError, ViolationKind};

/// Follows `path`, which leads from a start state to a violation of `kind`, with the first rule
/// that fits at each step. Under symmetry `path` holds representatives, so the states that the
/// rules really reach are permutations of it, and the violation is identified again at the end.
/// A lasso is concrete already.
pub fn build_counterexample(
    compiled: &CompiledProblem,
    path: &[Vec<u64>],
    mut kind: ViolationKind,
) -> Result<Counterexample, EngineError> {
    let description = compiled.get_description();
    // A stop makes the canonicalizer miss representatives.
    let describe_gap = || match compiled.check_abort() {
        Ok(()) => EngineError::Internal("the counterexample's path is not connected".into()),
        Err(error) => error,
    };
    let is_lasso = matches!(kind, ViolationKind::FairCycle { .. });
    let is_represented_by = |state: &[u64], representative: &[u64]| {
        let mut state = state.to_vec();
        if !is_lasso {
            compiled.canonicalize_states(&mut state);
        }
        state == representative
    };
    let covers = &mut vec![0; description.covers.len()];
    let mut state = vec![0; description.word_count];
    let (mut expander, mut expansion) = (compiled.create_expander(), Expansion::default());
    let counting = description.orbit_counting.as_ref();
    let start_count = counting.map_or(description.start_states.len(), |it| it.declared_start_count);
    let mut find_start_state = |first: &[u64]| {
        (0..start_count).find(|&index| {
            (compiled.problem.model).run_start_state(index, &mut state, covers) == Outcome::Fired
                && is_represented_by(&state, first)
        })
    };
    let (start_state, path) = match find_start_state(&path[0]) {
        Some(index) => (index, path.to_vec()),
        None => find_image(&mut *expander, path, find_start_state).ok_or_else(describe_gap)?,
    };
    let start_state = start_state as u32;
    let (mut rules, mut states) = (Vec::new(), vec![state.clone()]);
    let has_images = expander.permute_state(&state, 0).is_some();
    for next in &path[1..] {
        // The search may have evaluated another state of this orbit, which skips an error.
        if has_images && expander.check_state(&state, covers) == Ok(false) {
            kind = ViolationKind::Invariant(0);
            break;
        }
        expander.expand_states(&state, None, &mut expansion, covers);
        compiled.check_abort()?;
        if let Some(&(_, failure)) = expansion.failures.first().filter(|_| has_images) {
            kind = ViolationKind::StepFailed(failure);
            break;
        }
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

/// Returns the first image of `path` that begins in a start state, after the index of that. The start states of a
/// model with its own symmetry need not be closed under it.
fn find_image(
    expander: &mut dyn Expander,
    path: &[Vec<u64>],
    mut find_start_state: impl FnMut(&[u64]) -> Option<usize>,
) -> Option<(usize, Vec<Vec<u64>>)> {
    let (index, permutation) = (0..)
        .map_while(|permutation| expander.permute_state(&path[0], permutation))
        .zip(0..)
        .find_map(|(first, permutation)| Some((find_start_state(&first)?, permutation)))?;
    let image = path
        .iter()
        .map(|it| expander.permute_state(it, permutation));
    Some((index, image.collect::<Option<_>>()?))
}
