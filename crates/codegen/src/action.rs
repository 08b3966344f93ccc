//! Compiled rules and start states.

use fleetcheck_model::analysis::Footprint;
use fleetcheck_model::ir::Effects;
use fleetcheck_model::{Expansion, Transition};

use crate::emit::Status;
use crate::native::NativeCommand;

/// A rule or a start state.
pub struct Action {
    pub command: NativeCommand,
    /// Indexes of the global assumptions that the command can falsify.
    pub assumptions: Box<[usize]>,
    /// Whether the command has neither assumptions nor covers, so that its status is the outcome.
    pub is_plain: bool,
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
    pub fn fire_optimistically<'a>(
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
