//! What members report about a round. Merging is associative and commutative.

use serde::{Deserialize, Serialize};

use super::placement::{Capacity, Piece};
use super::shard_map::Assignment;
use super::{Ledger, Search};
use crate::error::Interruption;
use crate::{Tally, ViolationKind};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub interruption: Option<Interruption>,
    /// Entries sent for the next round.
    pub sent: Tally,
    /// Entries of the previous round that were consumed.
    pub received: Tally,
    /// The states of the level, or in an audit all stored states.
    pub inserted: Tally,
    pub expanded: Tally,
    pub statistics: Statistics,
    pub violation: Option<Candidate>,
    pub failed_start_state: Option<(u32, ViolationKind)>,
    pub predecessor: Option<Vec<u64>>,
    pub load: Load,
    pub stolen_chunk_count: u64,
    /// Liveness: states found to reach every goal, and marks that were added.
    pub resolved_count: u64,
    pub changed_count: u64,
    pub inventories: Vec<Inventory>,
    pub ledger: Option<Box<Ledger>>,
    pub pieces: Vec<Piece>,
    /// In a survey, each member with its effort.
    pub efforts: Vec<(u32, Effort)>,
    pub member_states: Vec<(u32, u64)>,
    /// The search after the rounds that one member ran alone.
    pub search: Option<Box<Search>>,
}

impl Report {
    #[cold]
    pub fn record_violation(&mut self, priority: Priority, kind: ViolationKind, state: &[u64]) {
        let is_least = |least: &Candidate| {
            (priority, state, kind) < (least.priority, &least.state, least.kind)
        };
        if self.violation.as_ref().is_none_or(is_least) {
            self.violation = Some(Candidate {
                priority,
                state: state.to_vec(),
                kind,
            });
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.interruption = self.interruption.max(other.interruption);
        self.sent += other.sent;
        self.received += other.received;
        self.inserted += other.inserted;
        self.expanded += other.expanded;
        self.statistics.merge(&other.statistics);
        keep_least(&mut self.violation, other.violation);
        keep_least(&mut self.failed_start_state, other.failed_start_state);
        keep_least(&mut self.predecessor, other.predecessor);
        self.load.merge(other.load);
        self.stolen_chunk_count += other.stolen_chunk_count;
        self.resolved_count += other.resolved_count;
        self.changed_count += other.changed_count;
        self.inventories.extend(other.inventories);
        let ledgers = self.ledger.take().into_iter().chain(other.ledger);
        self.ledger = ledgers.max_by_key(|ledger| ledger.get_level_count());
        self.pieces.extend(other.pieces);
        self.efforts.extend(other.efforts);
        self.member_states.extend(other.member_states);
        self.search = self.search.take().or(other.search);
    }
}

pub fn keep_least<T: Ord>(least: &mut Option<T>, other: Option<T>) {
    *least = least.take().into_iter().chain(other).min();
}

/// A violation in a level. The least one is reported.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Candidate {
    pub priority: Priority,
    pub state: Vec<u64>,
    pub kind: ViolationKind,
}

/// Properties rank by declaration. A failing rule adds a step to the schedule, so it comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    Property { declaration: u32 },
    PropertyFailed,
    Deadlock,
    StepFailed,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub concrete_state_count: u128,
    pub rule_counts: Vec<u64>,
    pub covers: Vec<u8>,
}

impl Statistics {
    pub fn merge(&mut self, other: &Self) {
        self.add_concrete_states(other.concrete_state_count);
        combine_elements(&mut self.rule_counts, &other.rule_counts, |a, b| a + b);
        combine_elements(&mut self.covers, &other.covers, |a, b| a | b);
    }

    #[inline]
    pub fn add_concrete_states(&mut self, count: u128) {
        self.concrete_state_count = self.concrete_state_count.saturating_add(count);
    }
}

fn combine_elements<T: Copy + Default>(
    target: &mut Vec<T>,
    other: &[T],
    combine: impl Fn(T, T) -> T,
) {
    target.resize(target.len().max(other.len()), T::default());
    for (target, &other) in target.iter_mut().zip(other) {
        *target = combine(*target, other);
    }
}

/// How evenly states and work are spread.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The most states that a member holds above its share, and the greatest such percentage.
    pub excess: u64,
    pub excess_percentage: u64,
    /// The most states that a member holds below half of its share.
    pub shortfall: u64,
    /// The states of the largest shard that keeps its member's other threads idle.
    pub oversized_shard: u64,
    pub max_busy_micros: u64,
    pub total_busy_micros: u64,
    /// The same over all new levels under the current map. Noise in single levels cancels here.
    pub max_effort_micros: u64,
    pub total_effort_micros: u64,
}

/// The new states that a member explored under the current map, and the time that they took.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    pub state_count: u64,
    pub micros: u64,
}

impl Load {
    fn merge(&mut self, other: Self) {
        self.excess = self.excess.max(other.excess);
        self.excess_percentage = self.excess_percentage.max(other.excess_percentage);
        self.shortfall = self.shortfall.max(other.shortfall);
        self.oversized_shard = self.oversized_shard.max(other.oversized_shard);
        self.max_busy_micros = self.max_busy_micros.max(other.max_busy_micros);
        self.total_busy_micros += other.total_busy_micros;
        self.max_effort_micros = self.max_effort_micros.max(other.max_effort_micros);
        self.total_effort_micros += other.total_effort_micros;
    }
}

/// What a member holds at the start of an epoch.
#[derive(Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub member: u32,
    pub capacity: Capacity,
    pub plan_fingerprint: u64,
    pub generation: u32,
    pub shards: Vec<Assignment>,
}
