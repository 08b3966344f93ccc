//! The kinds of rounds.

use fleetcheck_liveness::Check;
use serde::{Deserialize, Serialize};

use super::numbering::{Numbering, RankPhase};
use crate::Summary;

/// What the members do in a round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum RoundStep {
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
    /// Close the next level, and send a sample of the last one to one member. The search then takes `width`, if
    /// there is one.
    Sample {
        width: Option<usize>,
    },
    /// One member proposes a distribution of the flat space from the samples of all.
    Distribute {
        proposer: u32,
        width: Option<usize>,
    },
    MeasureShards(MeasureShardsStep),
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

/// Report shards as pieces of about `piece_size` entries of the levels from `first_level` on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MeasureShardsStep {
    pub piece_size: u64,
    pub first_level: u32,
    pub closes_next_level: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LevelStep {
    pub level: u32,
    /// The level is closed already, so its states need no checks.
    pub is_replay: bool,
    pub is_stealing: bool,
    /// Members may re-encode what they store, to save memory that they do not need yet.
    pub may_change_encoding: bool,
    pub numbering: Numbering,
}

impl RoundStep {
    /// Whether the round closes the next level without expanding it, so that a move of shards can take
    /// that level along and repeats nothing.
    pub fn closes_next_level(&self) -> bool {
        match self {
            Self::MeasureShards(measurement) => measurement.closes_next_level,
            step => matches!(step, Self::Sample { .. }),
        }
    }

    /// Whether the round consumes what earlier ones sent. A planning round keeps that for the next
    /// one, and the others discard it.
    pub fn consumes_traffic(&self) -> bool {
        matches!(
            self,
            Self::Level(_)
                | Self::Rank { .. }
                | Self::Distribute { .. }
                | Self::Install
                | Self::Liveness(_)
        ) || self.closes_next_level()
    }

    /// Returns the name of the step in timelines.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Level(step) if !step.is_replay => "level",
            Self::Rank { .. } => "ranking",
            Self::Inventory | Self::Seed => "starting",
            _ => self.get_phase(),
        }
    }

    /// Returns the name of the phase in progress reports.
    pub fn get_phase(&self) -> &'static str {
        match self {
            Self::Level(step) | Self::Rank { next: step, .. } if step.is_replay => "rebuilding",
            Self::Inventory | Self::Seed | Self::Level(_) | Self::Rank { .. } => "exploring",
            Self::Plan { .. } | Self::Sample { .. } | Self::Distribute { .. } => "planning",
            Self::MeasureShards(_) | Self::Transfer | Self::Install => "rebalancing",
            Self::Audit | Self::Finished(_) => "auditing",
            Self::Liveness(check) if check.is_constructing_counterexample() => "counterexample",
            Self::Liveness(_) => "liveness",
            Self::FindPredecessor { .. } => "counterexample",
        }
    }
}
