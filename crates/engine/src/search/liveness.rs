//! Schedules the sweeps that check liveness: from every state, a goal state is reachable.
//!
//! A state is *marked* once it is a goal or has a marked successor. Sweeps over the levels add
//! marks until every state has them, or until a sweep adds none. No edge is stored.
//!
//! *Coarse* sweeps look only at each group's sinks: one state of each terminal component of the
//! local rules. Every state of a group reaches a sink, so marked sinks mark the whole group. That
//! is sound but not complete, so *exact* sweeps over single states follow if coarse ones stall.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Ledger;
use super::report::{Candidate, Report, keep_least};
use crate::EngineError;
use crate::error::ensure;

/// A mark is one byte, so properties are checked 8 at a time.
const BATCH_SIZE: usize = 8;
/// Coarse sweeps end after this many in a row that each resolve under a tenth of what is left.
const MAX_SLOW_SWEEPS: u32 = 4;
/// When less than an average level is unresolved, barriers cost more than the order of the levels
/// gains. This many coarse sweeps may then visit all levels in one round.
const MAX_MERGED_SWEEPS: u32 = 16;

/// One round of a sweep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SweepStep {
    /// The batch of liveness instances.
    pub properties: Range<usize>,
    pub clears_marks: bool,
    pub is_exact: bool,
    /// The levels to visit. Empty while the last queries and replies are in flight.
    pub levels: Range<u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Liveness {
    properties: Range<usize>,
    is_exact: bool,
    is_ascending: bool,
    slow_sweep_count: u32,
    merged_sweep_count: u32,
    is_merged: bool,
    /// The levels that this sweep has not visited yet.
    remaining: Range<u32>,
    /// States with every mark. Exact sweeps recount them; coarse sweeps accumulate.
    resolved_count: u64,
    resolved_before_sweep: u64,
    changed_count: u64,
    /// The least unmarked state of this sweep, with its level.
    unmarked: Option<(u32, Candidate)>,
    /// The least state that cannot reach a goal, over the finished batches.
    pub stranded: Option<(u32, Candidate)>,
}

impl Liveness {
    /// Starts the next batch of `property_count` properties, if one is left.
    pub fn start_batch(&mut self, property_count: usize, ledger: &Ledger) -> Option<SweepStep> {
        let start = self.properties.end;
        *self = Self {
            properties: start..property_count.min(start + BATCH_SIZE),
            stranded: self.stranded.take(),
            ..Self::default()
        };
        (!self.properties.is_empty() && ledger.total.count > 0).then(|| SweepStep {
            clears_marks: true,
            ..self.start_sweep(ledger)
        })
    }

    /// Returns the step after `step`, or `None` once every property is decided.
    pub fn advance(
        &mut self,
        step: &SweepStep,
        report: Report,
        property_count: usize,
        ledger: &Ledger,
    ) -> Result<Option<SweepStep>, EngineError> {
        self.resolved_count += report.resolved_count;
        self.changed_count += report.changed_count;
        keep_least(
            &mut self.unmarked,
            report.violation.map(|state| (step.levels.start, state)),
        );
        if !self.remaining.is_empty() || report.sent.count > 0 {
            return Ok(Some(self.take_levels()));
        }
        ensure!(
            self.resolved_count <= ledger.total.count,
            "liveness resolved {} of {} states",
            self.resolved_count,
            ledger.total.count
        );
        if self.resolved_count == ledger.total.count {
            return Ok(self.start_batch(property_count, ledger));
        }
        if self.is_exact && self.changed_count == 0 {
            ensure!(self.unmarked.is_some(), "liveness found no unmarked state");
            keep_least(&mut self.stranded, self.unmarked.take());
            return Ok(self.start_batch(property_count, ledger));
        }
        if self.is_exact {
            self.is_ascending = !self.is_ascending;
        } else {
            let gain = self.resolved_count - self.resolved_before_sweep;
            let is_slow =
                !self.is_merged && 10 * gain < ledger.total.count - self.resolved_before_sweep;
            self.slow_sweep_count = if is_slow {
                self.slow_sweep_count + 1
            } else {
                0
            };
            self.is_exact = self.changed_count == 0 || self.slow_sweep_count == MAX_SLOW_SWEEPS;
        }
        Ok(Some(self.start_sweep(ledger)))
    }

    fn start_sweep(&mut self, ledger: &Ledger) -> SweepStep {
        tracing::debug!(
            self.is_exact,
            self.resolved_count,
            "starting a liveness sweep"
        );
        if self.is_exact {
            self.resolved_count = 0;
        }
        self.resolved_before_sweep = self.resolved_count;
        self.changed_count = 0;
        self.unmarked = None;
        self.remaining = 0..ledger.get_level_count();
        let mean_level_size = ledger.total.count / u64::from(ledger.get_level_count());
        self.is_merged = !self.is_exact
            && self.merged_sweep_count < MAX_MERGED_SWEEPS
            && ledger.total.count - self.resolved_count < mean_level_size;
        self.merged_sweep_count += u32::from(self.is_merged);
        self.take_levels()
    }

    fn take_levels(&mut self) -> SweepStep {
        let take_level = |level: Option<u32>| level.map_or(0..0, |level| level..level + 1);
        let levels = match (self.is_merged, self.is_ascending) {
            (true, _) => std::mem::take(&mut self.remaining),
            (false, true) => take_level(self.remaining.next()),
            (false, false) => take_level(self.remaining.next_back()),
        };
        SweepStep {
            properties: self.properties.clone(),
            clears_marks: false,
            is_exact: self.is_exact,
            levels,
        }
    }
}
