//! What members report about a round. Merging is associative and commutative.

use std::collections::BTreeSet;
use std::ops::{AddAssign, SubAssign};

use fleetcheck_flat::NewValues;
use fleetcheck_liveness::LeastState;
use serde::{Deserialize, Serialize};

use super::delta_schedule::DeltaSchedule;
use super::distribution::{DistributionProposal, EncodingSchedule, WireSummary};
use super::findings::Findings;
use super::holders::Location;
use super::ledger::Ledger;
use super::level_report::LevelReport;
use super::load::{Costs, Effort};
use super::merge::Merge;
use super::numbering::RankReport;
use super::placement::{Capacity, ShardPart};
use super::planning::{PlanReport, PlanningSchedule};
use super::position::Position;
use super::shard_map::{ChainId, Sharding};
use super::shard_report::{ShardReport, ShardSize};
use super::stop::StopReport;
use crate::error::Interruption;
use crate::{CountChecksum, EngineError, ViolationKind};

/// The number of messages between shards, and a checksum of the batches that carry them between
/// members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub count: u64,
    pub checksum: u64,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.count = self.count.wrapping_add(other.count);
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}

impl SubAssign for Traffic {
    fn sub_assign(&mut self, other: Self) {
        self.count = self.count.wrapping_sub(other.count);
        self.checksum = self.checksum.wrapping_sub(other.checksum);
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub interruption: Option<Interruption>,
    /// What was sent for the next round.
    pub sent: Traffic,
    /// What was consumed of the previous round.
    pub received: Traffic,
    /// The longest time that a member took for the step.
    pub busy_micros: u64,
    /// The values of parts that were sent without an id.
    pub new_values: NewValues,
    pub costs: Costs,
    /// Of the screening that has ended during the round.
    pub screening: Option<Box<PlanReport>>,
    pub stop: StopReport,
    pub shards: ShardReport,
    pub result: StepResult,
}

/// The result of each kind of step.
#[derive(Debug, Default, Serialize, Deserialize)]
pub enum StepResult {
    /// The step has no result, or the member took no part in it.
    #[default]
    None,
    Inventory(Box<InventoryReport>),
    Seed(SeedReport),
    Level(LevelReport),
    /// The indexes of the moving shards whose targets have the runs that the step asks for.
    Copies(Vec<u32>),
    Rank(RankReport),
    Plan(PlanReport),
    Distribution(DistributionProposal),
    Measurements(ShardMeasurements),
    Audit(AuditReport),
    Liveness(fleetcheck_liveness::Report),
    Predecessor(LeastState),
    /// The encoded search after the rounds that one member ran alone, and the entries that it has
    /// published meanwhile if the ledger of that search may never log them.
    Solo(Vec<u8>, Vec<crate::LedgerEntry>),
}

impl Report {
    pub fn merge(&mut self, other: Self) -> Result<(), EngineError> {
        use StepResult::*;
        self.interruption = self.interruption.max(other.interruption);
        self.busy_micros = self.busy_micros.max(other.busy_micros);
        self.new_values.merge(other.new_values);
        self.screening = self.screening.take().or(other.screening);
        self.costs.merge(other.costs);
        self.stop.merge(other.stop);
        self.shards.merge(other.shards);
        self.sent += other.sent;
        self.received += other.received;
        match (&mut self.result, other.result) {
            (_, None) => {}
            (result @ None, other) => *result = other,
            (Inventory(result), Inventory(other)) => result.merge(*other),
            (Level(result), Level(other)) => result.merge(other),
            (Copies(result), Copies(other)) => result.extend(other),
            (Rank(result), Rank(other)) => result.merge(other),
            (Plan(result), Plan(other)) => result.merge(other),
            (Measurements(result), Measurements(other)) => result.merge(other),
            (Audit(result), Audit(other)) => result.merge(other),
            (Liveness(result), Liveness(other)) => result.merge(other),
            (Predecessor(result), Predecessor(other)) => result.merge(other),
            _ => {
                let message = "the members reported different steps";
                return Err(EngineError::Internal(message.into()));
            }
        }
        Ok(())
    }
}

/// What the members hold at the start of an epoch.
#[derive(Debug, Serialize, Deserialize)]
pub struct InventoryReport {
    pub ledger: Ledger,
    pub planning: Box<PlanningSchedule>,
    /// The one of the greatest generation.
    pub wire: WireSummary,
    /// Those of the member with `ledger`.
    pub estimates: Estimates,
    /// Those that the ledgers of the greatest strategy name.
    pub shardings: BTreeSet<Sharding>,
    pub members: Vec<MemberInventory>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MemberInventory {
    pub index: u32,
    pub capacity: Capacity,
    pub location: Location,
    /// The factor by which its speed scaled its share in the last epoch.
    pub speed_factor: f64,
    pub chains: Vec<ChainInventory>,
    /// A level, and the shards of which the member has all ranks in it.
    pub ranked_shards: Option<(u32, Vec<ChainId>)>,
    /// Of its agreed parts.
    pub parts_digest: u64,
    /// Of its compiled problem.
    pub fingerprint: u64,
}

/// What an epoch has measured, and the next would otherwise need several pieces to learn.
#[derive(Debug, Serialize, Deserialize)]
pub struct Estimates {
    pub micros_per_entry: Option<f64>,
    pub costs: Costs,
    pub may_steal: bool,
    /// What the last save has written.
    pub saved: Position,
    pub deltas: DeltaSchedule,
    /// The epoch was about to stop at a commit, so a missing owner is no loss.
    pub was_stopping: bool,
    pub encoding: EncodingSchedule,
}

/// What a member holds of one shard.
#[derive(Debug, Serialize, Deserialize)]
pub struct ChainInventory {
    pub id: ChainId,
    pub position: Position,
    /// The member has the shard in memory. Otherwise it has only files.
    pub is_owner: bool,
    pub size: ShardSize,
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a report is serializable")
}

impl InventoryReport {
    fn merge(&mut self, mut other: Self) {
        self.members.append(&mut other.members);
        *self.planning = std::mem::take(&mut *self.planning).select_latest(*other.planning);
        // Members merge in different orders, so no two different values may tie.
        if self.wire < other.wire {
            self.wire = other.wire;
        }
        if self.ledger.strategy < other.ledger.strategy {
            self.shardings.clear();
        }
        if self.ledger.strategy <= other.ledger.strategy {
            self.shardings.append(&mut other.shardings);
        }
        let get_rank = |ledger: &Ledger| {
            let progress = (
                ledger.levels.len(),
                ledger.is_explored,
                ledger.partial_level.fraction,
                (ledger.trace.states.len(), ledger.trace.fraction),
                ledger.liveness.decided_count,
                ledger.elapsed_micros,
            );
            let choices = (&ledger.previous_sharding, &ledger.sharding, &ledger.codec);
            let findings = (&ledger.statistics, &ledger.partial_level, &ledger.trace);
            (
                ledger.strategy.clone(),
                progress,
                encode_value(&(choices, findings)),
            )
        };
        if (get_rank(&self.ledger), encode_value(&self.estimates))
            < (get_rank(&other.ledger), encode_value(&other.estimates))
        {
            (self.ledger, self.estimates) = (other.ledger, other.estimates);
        }
    }
}

/// The report of the one member that runs the start states.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SeedReport {
    pub covers: Vec<u8>,
    pub failed_start_state: Option<(u32, ViolationKind)>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ShardMeasurements {
    pub parts: Vec<ShardPart>,
    pub efforts: Vec<(u32, Effort)>,
}

impl Merge for ShardMeasurements {
    fn merge(&mut self, other: Self) {
        self.parts.extend(other.parts);
        self.efforts.extend(other.efforts);
    }
}

/// A scan of visited sets.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuditReport {
    /// Comparable with the levels of the ledger.
    pub stored: CountChecksum,
    /// The concrete states with their digest, unless the pieces have counted them.
    pub concrete: CountChecksum,
    /// If the space counts only in the audit, these replace the weight and firings of the levels.
    pub findings: Option<Findings>,
    /// Each member with the count of its part of `stored`.
    pub member_states: Vec<(u32, u128)>,
}

impl Merge for AuditReport {
    fn merge(&mut self, other: Self) {
        self.stored += other.stored;
        self.concrete += other.concrete;
        if let Some(mut findings) = other.findings {
            self.findings
                .get_or_insert_default()
                .drain_from(&mut findings);
        }
        self.member_states.extend(other.member_states);
    }
}
