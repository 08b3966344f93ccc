//! Schedules the sweeps that check liveness: from every state, a goal state is reachable.
//!
//! A state is *marked* once it is a goal or has a marked successor. For each property, sweeps over
//! the levels add marks until every state has one, or until a sweep adds none. No edge is stored.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::findings::{Candidate, keep_least};
use super::ledger::Ledger;
use super::report::{Merge, Traffic};
use crate::EngineError;
use crate::error::ensure;

/// One round of a sweep.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SweepStep {
    /// The liveness instance.
    pub property: usize,
    pub clears_marks: bool,
    /// `None` while the last queries and replies are in flight.
    pub level: Option<u32>,
    /// Whether to report the least unmarked state instead of sending queries.
    pub is_final: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SweepReport {
    /// The states that gained a mark.
    pub marked_count: u128,
    pub unmarked: Option<Candidate>,
}

impl Merge for SweepReport {
    fn merge(&mut self, other: Self) {
        self.marked_count += other.marked_count;
        keep_least(&mut self.unmarked, other.unmarked);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Liveness {
    /// The instances that have not been started.
    properties: Range<usize>,
    is_ascending: bool,
    /// The levels that this sweep has not visited yet.
    remaining: Range<u32>,
    marked_count: u128,
    marked_before_sweep: u128,
    /// The least state that cannot reach a goal, with its level, over the finished properties.
    pub violation: Option<(u32, Candidate)>,
}

impl Liveness {
    pub fn new(property_count: usize) -> Self {
        Self {
            properties: 0..property_count,
            ..Self::default()
        }
    }

    /// Starts the next property, if one is left.
    pub fn start_property(&mut self, ledger: &Ledger) -> Option<SweepStep> {
        let property = self.properties.next().filter(|_| ledger.total.count > 0)?;
        (self.marked_count, self.is_ascending) = (0, false);
        Some(SweepStep {
            property,
            clears_marks: true,
            level: self.start_sweep(ledger),
            is_final: false,
        })
    }

    /// Returns the step after `step`, or `None` once every property is decided.
    pub fn advance(
        &mut self,
        mut step: SweepStep,
        report: SweepReport,
        in_flight: Traffic,
        ledger: &Ledger,
    ) -> Result<Option<SweepStep>, EngineError> {
        self.marked_count += report.marked_count;
        ensure!(
            self.marked_count <= ledger.total.count,
            "liveness marked {} of {} states",
            self.marked_count,
            ledger.total.count
        );
        if let Some(violation) = step.level.zip(report.unmarked) {
            keep_least(&mut self.violation, Some(violation));
            return Ok(self.start_property(ledger));
        }
        step.clears_marks = false;
        if self.marked_count == ledger.total.count && in_flight.count == 0 {
            return Ok(self.start_property(ledger));
        }
        step.level = if !self.remaining.is_empty() || in_flight.count > 0 {
            self.take_level()
        } else {
            ensure!(!step.is_final, "liveness found no unmarked state");
            step.is_final = self.marked_count == self.marked_before_sweep;
            self.is_ascending = step.is_final || !self.is_ascending;
            self.start_sweep(ledger)
        };
        Ok(Some(step))
    }

    fn start_sweep(&mut self, ledger: &Ledger) -> Option<u32> {
        tracing::debug!(self.marked_count, "starting a liveness sweep");
        self.marked_before_sweep = self.marked_count;
        self.remaining = 0..ledger.get_level_count();
        self.take_level()
    }

    fn take_level(&mut self) -> Option<u32> {
        match self.is_ascending {
            true => self.remaining.next(),
            false => self.remaining.next_back(),
        }
    }
}
