//! The planted bugs, which `fleetcheck test` must find.

use std::sync::OnceLock;

use clap::ValueEnum;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Defect {
    /// A commit does not compare its token with the epoch of the lease
    MissingFence,
    /// A commit accepts the token of the previous epoch
    LaxFence,
    /// A renewal does not compare its token with the epoch
    UnfencedRenewal,
    /// A worker that takes its own expired lease keeps the epoch
    ReusedEpoch,
    /// A worker reads a deposit that is already applied
    ReappliedDeposit,
    /// Only the first commit of an empty outbox inserts its row
    MissingRow,
    /// The relay deletes a row when it loads it
    EarlyDeletion,
    /// The relay deletes all rows up to the delivered one
    RangeDeletion,
}

pub static DEFECT: OnceLock<Defect> = OnceLock::new();

impl Defect {
    pub fn is_planted(self) -> bool {
        DEFECT.get() == Some(&self)
    }
}
