//! The ledger: the evidence from which a verdict is computed.

use serde::{Deserialize, Serialize};

use super::report::{Candidate, Report, Statistics};
use crate::error::ensure;
use crate::{EngineError, Tally};

/// The closed levels. A ledger is a function of the problem and its own length, so the longest
/// one that any member holds is valid for all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub levels: Vec<Tally>,
    pub total: Tally,
    pub statistics: Statistics,
    /// The least violation of the last level. No level follows one that has a violation.
    pub violation: Option<Candidate>,
}

impl Ledger {
    pub fn get_level_count(&self) -> u32 {
        self.levels.len() as u32
    }

    /// Checks a level's report. A new, non-empty level is appended. A level that was closed before,
    /// in this ledger or in the `committed` one, must have exactly the same states.
    pub fn close_level(
        &mut self,
        level: u32,
        is_expanded: bool,
        report: Report,
        committed: &[Tally],
    ) -> Result<(), EngineError> {
        let inserted = report.inserted;
        ensure!(
            !is_expanded || report.expanded == inserted,
            "ledger imbalance at level {level}: inserted {inserted:?}, but expanded {:?}",
            report.expanded
        );
        for recorded in [&self.levels, committed].map(|levels| levels.get(level as usize)) {
            ensure!(
                recorded.is_none_or(|recorded| *recorded == inserted),
                "ledger imbalance at level {level}: recorded {recorded:?}, but rebuilt {inserted:?}"
            );
        }
        if level == self.get_level_count() && inserted.count > 0 {
            self.levels.push(inserted);
            self.total += inserted;
            self.statistics.merge(&report.statistics);
            self.violation = report.violation;
        }
        Ok(())
    }

    /// Checks a scan of every visited set against the levels.
    pub fn check_audit(&self, stored: Tally) -> Result<(), EngineError> {
        let expected: Tally = self.levels.iter().copied().sum();
        ensure!(
            stored == expected && self.total == expected,
            "ledger imbalance: the levels hold {expected:?}, but the store holds {stored:?}"
        );
        Ok(())
    }
}
