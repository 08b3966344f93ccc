//! Drives a search that has one member.

use crate::{Advance, EngineError, LedgerEntry, LedgerUpdate, Outbox, Participant, Summary};

pub struct NoPeers;

impl Outbox for NoPeers {
    fn send_batch(&self, member: usize, _batch: Vec<u8>) -> Result<(), EngineError> {
        Err(EngineError::Internal(format!(
            "a single member sent a batch to member {member}"
        )))
    }
}

/// Runs a whole search on `engine`, and passes the new ledger entries to `on_update`.
pub fn run_alone(
    engine: &dyn Participant,
    committed: &[LedgerEntry],
    mut on_update: impl FnMut(LedgerUpdate),
) -> Result<Summary, EngineError> {
    engine.begin_epoch(0, 1, committed)?;
    loop {
        engine.run_round(&NoPeers)?;
        match engine.advance_round(&engine.take_report())? {
            Advance::Finished(summary) => return Ok(*summary),
            Advance::Continue(update) if update.levels.is_empty() => {}
            Advance::Continue(update) => on_update(update),
        }
    }
}
