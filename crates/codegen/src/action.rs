//! Compiled rules and start states.

use fleetcheck_model::analysis::Footprint;
use fleetcheck_model::ir::Effects;
use fleetcheck_model::{Expansion, FailureId, Outcome, Transition};
use smallvec::SmallVec;

use crate::emit::Status;
use crate::native::{NativeCommand, NativeCondition};

/// A rule or a start state.
pub struct Action {
    command: NativeCommand,
    /// Indexes of the global assumptions that the command can falsify.
    assumptions: Box<[usize]>,
    /// Whether the command has neither assumptions nor covers, so that its status is the outcome.
    is_plain: bool,
}

impl Action {
    pub fn new(command: NativeCommand, footprint: &Footprint, assumptions: Vec<usize>) -> Self {
        Self {
            command,
            is_plain: assumptions.is_empty() && !footprint.effects.contains(Effects::COVER),
            assumptions: assumptions.into(),
        }
    }

    /// Records the successors and returns true, unless a firing fails or `is_valid` rejects the covers.
    #[inline(always)]
    fn fire_optimistically<'a>(
        &self,
        firings: impl ExactSizeIterator<Item = (Transition, &'a [u64])>,
        expansion: &mut Expansion,
        covers: &mut [u8],
        is_valid: impl FnOnce(&[u8]) -> bool,
    ) -> bool {
        let (transitions, successors) = expansion.reserve_successors(firings.len());
        let mut count = 0;
        for (transition, state) in firings {
            transitions[count] = transition;
            match self
                .command
                .run_command(state, &mut successors[count * state.len()..], covers)
            {
                Status::Failed(_) => return false,
                status => count += usize::from(status == Status::True),
            }
        }
        let is_valid = is_valid(covers);
        expansion.commit_successors(if is_valid { count } else { 0 });
        is_valid
    }
}

/// Runs actions together with the global assumptions and the witness.
pub struct ActionRunner {
    pub word_count: usize,
    pub assumptions: Vec<NativeCondition>,
    pub witness: Option<(usize, FailureId)>,
}

impl ActionRunner {
    #[inline]
    pub fn run_action(
        &self,
        action: &Action,
        state: &[u64],
        successor: &mut [u64],
        covers: &mut [u8],
    ) -> Outcome {
        if action.is_plain {
            return convert_status(action.command.run_command(state, successor, covers));
        }
        self.run_with_assumptions(action, state, successor, covers)
    }

    /// Cover hits count only if the command fires and no assumption discards its successor.
    #[inline(never)]
    fn run_with_assumptions(
        &self,
        action: &Action,
        state: &[u64],
        successor: &mut [u64],
        covers: &mut [u8],
    ) -> Outcome {
        let mut hits = SmallVec::<[u8; 64]>::from_slice(covers);
        if let Some((cover, _)) = self.witness {
            hits[cover] = 0;
        }
        let outcome = convert_status(action.command.run_command(state, successor, &mut hits));
        if outcome != Outcome::Fired {
            return outcome;
        }
        for index in &action.assumptions {
            match self.assumptions[*index]
                .evaluate_condition(successor)
                .into_truth()
            {
                Ok(true) => {}
                Ok(false) => return Outcome::Pruned,
                Err(failure) => return Outcome::Failed(failure),
            }
        }
        if let Some((cover, failure)) = self.witness
            && hits[cover] != 0
        {
            return Outcome::Failed(failure);
        }
        covers.copy_from_slice(&hits);
        Outcome::Fired
    }

    /// Fires `rule` in the states with the indexes `sources`.
    #[inline]
    pub fn fire_in_batch(
        &self,
        (rule, action): (usize, &Action),
        states: &[u64],
        sources: impl ExactSizeIterator<Item = usize> + Clone,
        expansion: &mut Expansion,
        covers: &mut [u8],
    ) {
        let word_count = self.word_count;
        let firings = sources.map(|source| {
            let transition = Transition {
                source: source as u32,
                rule: rule as u32,
            };
            (transition, &states[source * word_count..][..word_count])
        });
        let is_done = if action.is_plain {
            action.fire_optimistically(firings.clone(), expansion, covers, |_| true)
        } else {
            let mut hits = SmallVec::<[u8; 64]>::from_slice(covers);
            if let Some((cover, _)) = self.witness {
                hits[cover] = 0;
            }
            let is_unchanged = |hits: &[u8]| {
                hits == covers && self.witness.is_none_or(|(cover, _)| hits[cover] == 0)
            };
            action.assumptions.is_empty()
                && action.fire_optimistically(firings.clone(), expansion, &mut hits, is_unchanged)
        };
        if !is_done {
            for (transition, state) in firings {
                expansion.record_firing(transition, |successor| {
                    self.run_action(action, state, successor, covers)
                });
            }
        }
    }
}

#[inline]
pub fn convert_status(status: Status) -> Outcome {
    match status {
        Status::True => Outcome::Fired,
        Status::False => Outcome::Disabled,
        Status::Failed(failure) => Outcome::Failed(failure),
    }
}
