//! Drives a search that has one member.

use crate::{Advance, EngineError, LedgerUpdate, Node, Outbox, Participant, Summary, Tally};

struct NoPeers;

impl Outbox for NoPeers {
    fn send_batch(&self, member: usize, _batch: Vec<u8>) -> Result<(), EngineError> {
        Err(EngineError::Internal(format!(
            "a single member sent a batch to member {member}"
        )))
    }
}

/// Runs a whole search on `node`, and passes each newly closed level to `on_update`.
pub fn run_alone(
    node: &Node,
    committed: &[Tally],
    mut on_update: impl FnMut(LedgerUpdate),
) -> Result<Summary, EngineError> {
    node.begin_epoch(0, 1, committed)?;
    loop {
        node.run_round(&NoPeers)?;
        match node.advance_round(&node.take_report())? {
            Advance::Finished(summary) => return Ok(*summary),
            Advance::Continue(update) if update.levels.is_empty() => {}
            Advance::Continue(update) => on_update(update),
        }
    }
}
