//! The kinds of rounds.

use std::ops::Range;

use fleetcheck_liveness::Check;
use serde::{Deserialize, Serialize};

use super::numbering::{Numbering, RankPhase};
use super::parts_delivery::PartsDelivery;
use super::position::WHOLE;
use crate::Summary;

/// What the members do in a round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum RoundStep {
    /// Report the surviving shards and ledgers.
    #[default]
    Inventory,
    /// Give all members the agreed parts, and go on with `next`.
    ShareParts {
        delivery: PartsDelivery,
        next: Box<RoundStep>,
    },
    /// Send the start states.
    Seed,
    /// Close a level in the shards that lack it, and expand a piece of it.
    Level(LevelStep),
    /// Insert the last successors of the piece `previous`, so that the ledger can check its traffic.
    Commit {
        previous: LevelStep,
    },
    /// The members that leave save, and wait until others hold their chains. After this round, every
    /// member has the last commit.
    Stop,
    /// The epoch has ended, and so many of the leaving members are drained.
    Stopped(usize),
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
    /// Save the moving shards, and report those whose targets have all runs. `previous` was the last piece.
    Move {
        attempt: u32,
        previous: LevelStep,
    },
    /// Send the entries of the shards that the new map splits or moves.
    Transfer,
    /// Insert the transferred entries.
    Install,
    /// Scan the visited sets.
    Audit,
    /// Run the operation of the check.
    Liveness(Box<Check>),
    /// Find the least state in the piece `fractions` of `level` that has `target` as a successor.
    FindPredecessor {
        level: u32,
        fractions: Range<u32>,
        target: Vec<u64>,
    },
    Finished(Box<Summary>),
}

/// Report shards as parts of about `part_size` entries of the levels from `first_level` on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MeasureShardsStep {
    pub part_size: u64,
    pub first_level: u32,
    pub closes_next_level: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LevelStep {
    pub level: u32,
    /// The fractions at which the piece starts and ends.
    pub from: u32,
    pub to: u32,
    /// No other piece of the level precedes it in this epoch, so the states have no numbers yet.
    pub is_first: bool,
    /// The shards save their candidates before they close the level.
    pub follows_long_level: bool,
    /// The ledger has the piece already, so its states need no checks.
    pub is_replay: bool,
    pub is_stealing: bool,
    /// Members may re-encode what they store, to save memory that they do not need yet.
    pub may_change_encoding: bool,
    pub numbering: Numbering,
}

impl LevelStep {
    pub fn is_whole(&self) -> bool {
        (self.from, self.to) == (0, WHOLE)
    }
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
                | Self::Commit { .. }
                | Self::Rank { .. }
                | Self::Distribute { .. }
                | Self::Install
                | Self::Liveness(_)
        ) || self.closes_next_level()
    }

    /// Whether all shards may append to their chains in the round, before its other work.
    pub fn may_save(&self) -> bool {
        matches!(
            self,
            Self::Level(_) | Self::Audit | Self::Liveness(_) | Self::FindPredecessor { .. }
        )
    }

    /// Returns the piece that the round prepares, expands or commits.
    pub fn get_piece(&self) -> Option<LevelStep> {
        match *self {
            Self::Level(step) | Self::Commit { previous: step } | Self::Rank { next: step, .. } => {
                Some(step)
            }
            _ => None,
        }
    }

    /// Returns the name of the step in timelines.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Level(step) if !step.is_replay => "level",
            Self::Commit { .. } => "commit",
            Self::Stop | Self::Stopped(_) => "stop",
            Self::Move { .. } => "move",
            Self::Rank { .. } => "ranking",
            Self::Inventory | Self::ShareParts { .. } | Self::Seed => "starting",
            _ => self.get_phase(),
        }
    }

    /// Returns the name of the phase in progress reports.
    pub fn get_phase(&self) -> &'static str {
        match self {
            _ if self.get_piece().is_some_and(|step| step.is_replay) => "rebuilding",
            Self::Inventory | Self::ShareParts { .. } | Self::Seed => "exploring",
            Self::Stop | Self::Stopped(_) => "exploring",
            Self::Level(_) | Self::Commit { .. } | Self::Rank { .. } => "exploring",
            Self::Plan { .. } | Self::Sample { .. } | Self::Distribute { .. } => "planning",
            Self::MeasureShards(_) | Self::Move { .. } | Self::Transfer | Self::Install => {
                "rebalancing"
            }
            Self::Audit | Self::Finished(_) => "auditing",
            Self::Liveness(check) if check.is_constructing_counterexample() => "counterexample",
            Self::Liveness(_) => "liveness",
            Self::FindPredecessor { .. } => "counterexample",
        }
    }
}
