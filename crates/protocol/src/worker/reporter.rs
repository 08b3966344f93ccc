//! What member 0 collects for the leader during an epoch.

use std::sync::Arc;
use std::time::Duration;

use fleetcheck_engine::{EngineError, LedgerEntry, LedgerUpdate, Progress, is_in_unlogged_page};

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
    /// The depth after round 0.
    inherited_depth: Option<u32>,
    /// The depth after the last round, if it exceeds `inherited_depth`.
    new_depth: Option<u32>,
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
            inherited_depth: None,
            new_depth: None,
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
        let inherited_depth = *self.inherited_depth.get_or_insert(progress.depth);
        self.new_depth = (progress.depth > inherited_depth).then_some(progress.depth);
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
        // A simulation has no ledger, and has recovered with the first round after its inventory.
        let is_simulating =
            self.ledger.is_empty() && self.round_count > 1 && !progress.is_replaying;
        RunUpdate {
            run_epoch,
            ledger: copy_ledger_suffix(&self.ledger, first_level),
            has_new_level: is_simulating
                || (self.new_depth).is_some_and(|depth| is_in_unlogged_page(&self.ledger, depth))
                || self
                    .inherited_level_count
                    .is_some_and(|count| self.ledger.len() > count),
            progress,
            levels: std::mem::take(&mut self.levels),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `has_new_level` after rounds that end at `depths` and add no entry to the log.
    fn list_new_level_flags(logged_count: usize, depths: [u32; 3]) -> [bool; 3] {
        let ledger = vec![LedgerEntry::Level(Default::default()); logged_count];
        let mut reporter = Reporter::new(&ledger, 2, Duration::ZERO);
        depths.map(|depth| {
            let progress = Progress {
                depth,
                ..Progress::default()
            };
            reporter.record_round(RoundCost::default(), progress.clone(), Duration::ZERO);
            let empty_update = copy_ledger_suffix(&ledger, logged_count);
            reporter.record_levels(&empty_update).unwrap();
            let run_epoch = RunEpoch {
                run: 1,
                checksum: 0,
                epoch: 1,
            };
            reporter.take_update(run_epoch, progress).has_new_level
        })
    }

    #[test]
    fn a_level_is_new_before_its_page_is_logged() {
        let flags = list_new_level_flags(32_768, [32_800, 32_800, 32_801]);
        assert_eq!(flags, [false, false, true]);
    }

    #[test]
    fn a_recomputed_level_of_the_log_is_not_new() {
        let flags = list_new_level_flags(32_768, [0, 32_767, 32_768]);
        assert_eq!(flags, [false, false, true]);
    }
}
