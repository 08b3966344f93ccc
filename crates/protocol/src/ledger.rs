//! Operations on a copy of the ledger.

use fleetcheck_engine::{LedgerEntry, LedgerUpdate};

/// Appends the new levels of `update`. Levels that `ledger` already holds must be equal.
/// An error describes a broken invariant.
pub fn extend_ledger(ledger: &mut Vec<LedgerEntry>, update: &LedgerUpdate) -> Result<(), String> {
    if update.levels.is_empty() {
        return Ok(());
    }
    let first_level = update.first_level as usize;
    let Some(overlap) = ledger.get(first_level..) else {
        return Err(format!(
            "a ledger update starts at level {first_level}, but the ledger has {} levels",
            ledger.len()
        ));
    };
    if let Some(offset) = overlap
        .iter()
        .zip(&update.levels)
        .position(|(old, new)| old != new)
    {
        return Err(format!(
            "level {} differs from its ledger entry of an earlier epoch",
            first_level + offset
        ));
    }
    let overlap_length = overlap.len();
    ledger.extend(update.levels.iter().skip(overlap_length).cloned());
    Ok(())
}

/// Returns the levels of `ledger` from `first_level` on.
pub fn copy_ledger_suffix(ledger: &[LedgerEntry], first_level: usize) -> LedgerUpdate {
    LedgerUpdate {
        first_level: first_level as u32,
        levels: ledger.get(first_level..).unwrap_or_default().to_vec(),
    }
}
