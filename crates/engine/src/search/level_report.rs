//! What members report about the levels of a round.

use fleetcheck_flat::CodecSummary;
use serde::{Deserialize, Serialize};

use super::findings::Findings;
use super::levels::Level;
use super::load::Load;
use super::merge::Merge;
use super::weight::Weight;
use crate::CountChecksum;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LevelReport {
    /// For each level of the round, what was inserted and what the round has expanded. Only a search on a
    /// single shard has more than one.
    pub levels: Vec<(Level, CountChecksum)>,
    /// The entries of the piece by its owners, and by the members that have expanded them.
    pub listed_entry_count: u64,
    pub expanded_entry_count: u64,
    /// The longest time that a member took for those, without closing and saving its shards.
    pub expansion_micros: u64,
    pub findings: Findings,
    /// The firings from all `levels` but the last, if `Problem::omits_last_firings`.
    pub earlier_rule_weights: Vec<Weight>,
    pub weight_divisor: u128,
    pub load: Load,
    /// The greatest of the members' codecs.
    pub codec: Option<CodecSummary>,
    pub stolen_chunk_count: u64,
}

impl Merge for LevelReport {
    fn merge(&mut self, mut other: Self) {
        let level_count = self.levels.len().max(other.levels.len());
        self.levels.resize_with(level_count, Default::default);
        for (level, (inserted, expanded)) in self.levels.iter_mut().zip(other.levels) {
            level.0.merge(inserted);
            level.1 += expanded;
        }
        self.listed_entry_count += other.listed_entry_count;
        self.expanded_entry_count += other.expanded_entry_count;
        self.expansion_micros = self.expansion_micros.max(other.expansion_micros);
        self.findings.drain_from(&mut other.findings);
        (self.earlier_rule_weights).append(&mut other.earlier_rule_weights);
        self.weight_divisor = self.weight_divisor.max(other.weight_divisor);
        self.load.merge(other.load);
        self.codec = self.codec.take().max(other.codec);
        self.stolen_chunk_count += other.stolen_chunk_count;
    }
}
