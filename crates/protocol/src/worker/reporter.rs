//! What member 0 collects for the leader during an epoch.

use std::time::Duration;

use fleetcheck_engine::{EngineError, LedgerEntry, LedgerUpdate, Progress};

use crate::ledger::{copy_ledger_suffix, extend_ledger};
use crate::message::{RoundCost, RunEpoch, RunUpdate};
use crate::status::{LevelTiming, append_level_timing};

pub struct Reporter {
    member_count: u32,
    ledger: Vec<LedgerEntry>,
    /// Levels of `ledger` that the leader of the current session has.
    sent_level_count: usize,
    /// The length of `ledger` after round 0, in which the members pool what they have.
    inherited_level_count: Option<usize>,
    round_count: u64,
    levels: Vec<LevelTiming>,
    pub started_at: Duration,
    round_started_at: Duration,
}

impl Reporter {
    pub fn new(ledger: &[LedgerEntry], member_count: u32, now: Duration) -> Self {
        Self {
            member_count,
            ledger: ledger.to_vec(),
            sent_level_count: ledger.len(),
            inherited_level_count: None,
            round_count: 0,
            levels: Vec::new(),
            started_at: now,
            round_started_at: now,
        }
    }

    pub fn record_levels(&mut self, update: &LedgerUpdate) -> Result<(), EngineError> {
        extend_ledger(&mut self.ledger, update).map_err(EngineError::Internal)?;
        self.inherited_level_count.get_or_insert(self.ledger.len());
        Ok(())
    }

    pub fn record_round(&mut self, cost: RoundCost, progress: Progress, now: Duration) {
        let timing = LevelTiming {
            phase: progress.phase,
            depth: progress.depth,
            round_count: 1,
            wall_time: now - std::mem::replace(&mut self.round_started_at, now),
            max_compute_time: Duration::from_micros(cost.max_compute_micros),
            mean_compute_time: Duration::from_micros(cost.total_compute_micros) / self.member_count,
            batch_bytes: cost.batch_bytes,
        };
        self.round_count += 1;
        append_level_timing(&mut self.levels, timing);
    }

    /// Makes the next update hold the whole ledger, of which a new leader may have any prefix.
    pub fn reset_session(&mut self) {
        self.sent_level_count = 0;
    }

    pub fn take_update(&mut self, run_epoch: RunEpoch, progress: Progress) -> RunUpdate {
        let first_level = std::mem::replace(&mut self.sent_level_count, self.ledger.len());
        // A simulation has no ledger, and has recovered with the first round after its inventory.
        let is_simulating =
            self.ledger.is_empty() && self.round_count > 1 && !progress.is_replaying;
        RunUpdate {
            run_epoch,
            ledger: copy_ledger_suffix(&self.ledger, first_level),
            has_new_level: is_simulating
                || self
                    .inherited_level_count
                    .is_some_and(|count| self.ledger.len() > count),
            progress,
            levels: std::mem::take(&mut self.levels),
        }
    }
}
