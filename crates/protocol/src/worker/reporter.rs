//! What member 0 collects for the leader during an epoch.

use std::sync::Arc;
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
    /// The depth after round 0, in which the members pool what they have.
    inherited_depth: Option<u32>,
    /// Whether the running round is neither round 0 nor a replay.
    is_round_new: bool,
    has_advanced: bool,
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
            inherited_depth: None,
            is_round_new: false,
            has_advanced: false,
            levels: Vec::new(),
            started_at: now,
            round_started_at: now,
        }
    }

    pub fn record_levels(&mut self, update: &LedgerUpdate) -> Result<(), EngineError> {
        extend_ledger(&mut self.ledger, update).map_err(EngineError::Internal)
    }

    pub fn record_round(&mut self, cost: RoundCost, progress: Progress, now: Duration) {
        self.inherited_depth.get_or_insert(progress.depth);
        self.has_advanced |= std::mem::replace(&mut self.is_round_new, !progress.is_replaying);
        let timing = LevelTiming {
            phase: progress.phase,
            depth: progress.depth,
            round_count: 1,
            wall_time: now - std::mem::replace(&mut self.round_started_at, now),
            max_compute_time: Duration::from_micros(cost.max_compute_micros),
            mean_compute_time: Duration::from_micros(cost.total_compute_micros) / self.member_count,
            batch_bytes: cost.batch_bytes,
        };
        append_level_timing(&mut self.levels, timing);
    }

    /// Makes the next update hold the whole ledger, of which a new leader may have any prefix.
    pub fn reset_session(&mut self) {
        self.sent_level_count = 0;
    }

    pub fn take_update(&mut self, run_epoch: RunEpoch, mut progress: Progress) -> RunUpdate {
        // The round of a sole owner lasts until it needs the others, so its levels are logged meanwhile.
        // `record_levels` gets the same entries later, and reports a mismatch.
        progress.ledger_tail = progress.ledger_tail.take().and_then(|mut tail| {
            let update = &mut Arc::make_mut(&mut tail).update;
            extend_ledger(&mut self.ledger, update).ok()?;
            update.first_level += std::mem::take(&mut update.levels).len() as u32;
            Some(tail)
        });
        let first_level = std::mem::replace(&mut self.sent_level_count, self.ledger.len());
        self.has_advanced |= !progress.is_replaying
            && (self.inherited_depth).is_some_and(|depth| progress.depth > depth);
        RunUpdate {
            run_epoch,
            ledger: copy_ledger_suffix(&self.ledger, first_level),
            has_advanced: self.has_advanced,
            progress,
            levels: std::mem::take(&mut self.levels),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_has_advanced_after_its_first_round_that_is_no_replay() {
        let mut reporter = Reporter::new(&[], 2, Duration::ZERO);
        let flags = [true, true, false, false].map(|is_replaying| {
            let progress = Progress {
                is_replaying,
                ..Progress::default()
            };
            reporter.record_round(RoundCost::default(), progress.clone(), Duration::ZERO);
            let run_epoch = RunEpoch {
                run: 1,
                checksum: 0,
                epoch: 1,
            };
            reporter.take_update(run_epoch, progress).has_advanced
        });
        assert_eq!(flags, [false, false, false, true]);
    }
}
