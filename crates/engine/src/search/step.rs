//! The kinds of rounds.

use fleetcheck_liveness::Check;
use serde::{Deserialize, Serialize};

use super::numbering::{Numbering, RankPhase};
use crate::Summary;

/// What the members do in a round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Step {
    /// Report the surviving shards and ledgers.
    #[default]
    Inventory,
    /// Send the start states.
    Seed,
    Level(LevelStep),
    /// Rank the states of `next` on several members.
    Rank {
        next: LevelStep,
        phase: RankPhase,
    },
    /// Propose a better plan. Without one, the search goes on with `next`.
    Plan {
        next: LevelStep,
    },
    /// Report a sample of the last closed level. The search then takes `width`, if there is one.
    Sample {
        width: Option<usize>,
    },
    /// One member proposes a distribution of the flat space from the `samples` of all.
    Distribute {
        width: Option<usize>,
        samples: Samples,
    },
    /// Report shards as pieces of about this many entries.
    Survey {
        piece_size: u64,
    },
    /// Send the entries of the shards that the new map splits or moves.
    Transfer,
    /// Insert the transferred entries.
    Install,
    /// Scan the visited sets.
    Audit,
    /// Run the operation of the check.
    Liveness(Box<Check>),
    /// Find the least state of `level` that has `target` as a successor.
    FindPredecessor {
        level: u32,
        target: Vec<u64>,
    },
    Finished(Box<Summary>),
}

/// The encoded entries of each member.
#[derive(Clone, Serialize, Deserialize)]
pub struct Samples(pub Vec<Vec<u8>>);

impl std::fmt::Debug for Samples {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} samples", self.0.len())
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LevelStep {
    pub level: u32,
    /// The level is closed already, so its states need no checks.
    pub is_replay: bool,
    pub is_stealing: bool,
    pub numbering: Numbering,
}

impl Step {
    /// Whether the round leaves what earlier ones sent to the next one.
    pub fn keeps_traffic(&self) -> bool {
        matches!(
            self,
            Self::Plan { .. } | Self::Sample { .. } | Self::Distribute { .. }
        )
    }

    /// Whether the round consumes what earlier ones sent. One that neither keeps nor consumes that
    /// discards it.
    pub fn consumes_traffic(&self) -> bool {
        matches!(
            self,
            Self::Level(_) | Self::Rank { .. } | Self::Install | Self::Liveness(_)
        )
    }

    /// Returns the name of the phase in progress reports.
    pub fn get_phase(&self) -> &'static str {
        match self {
            Self::Level(step) | Self::Rank { next: step, .. } if step.is_replay => "rebuilding",
            Self::Inventory | Self::Seed | Self::Level(_) | Self::Rank { .. } => "exploring",
            Self::Plan { .. } | Self::Sample { .. } | Self::Distribute { .. } => "planning",
            Self::Survey { .. } | Self::Transfer | Self::Install => "rebalancing",
            Self::Audit | Self::Finished(_) => "auditing",
            Self::Liveness(check) if check.is_constructing_counterexample() => "counterexample",
            Self::Liveness(_) => "liveness",
            Self::FindPredecessor { .. } => "counterexample",
        }
    }
}
