//! How the flat space is spread over the members: the key that selects the owner of a state, and the
//! ids with which states travel. Both come from a sample, and change the cost but never a result.

use fleetcheck_flat::{AgreedParts, KeyBits, NewValues};
use serde::{Deserialize, Serialize};

use super::forecast::estimate_growth;
use super::ledger::Ledger;
use super::parts_delivery::compute_parts_digest;
use crate::{Hook, Problem};

/// The first sample of a search that has not widened is taken at this many entries per member.
const MIN_ENTRIES_PER_MEMBER: u64 = 30_000;
/// A sole member gains from a key too, since similar states compress well, but a small search repays no move.
const MIN_ENTRIES_OF_SOLE_MEMBER: u64 = 500_000;
/// The next is taken when the search has grown by this factor.
const SAMPLING_GROWTH_FACTOR: u64 = 6;
/// Moving an entry costs this share of exploring it.
const MOVE_COST: f64 = 0.8;
/// A key seems this much better on the sample that it was chosen for, and a move has fixed costs.
const MIN_GAIN: f64 = 0.1;
/// A later key rarely saves more than this share of the time.
const MAX_EXPECTED_GAIN: f64 = 0.25;
/// New parts repay their agreement if the rest of the search is this large, relative to the ledger.
const MIN_GROWTH_FOR_PARTS: f64 = 0.5;
/// Likewise for a new encoding of the stores, which is considered after each growth by the factor.
const MIN_GROWTH_FOR_ENCODING: f64 = 2.0;
const ENCODING_GROWTH_FACTOR: u64 = 5;

/// What one member derives from the sample of all.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DistributionProposal {
    pub key: KeyBits,
    /// The share of the time per state that `key` saves over the current one.
    pub gain: f64,
    pub parts: AgreedParts,
}

impl DistributionProposal {
    /// Whether the key saves more in the rest of the search than moving every entry costs.
    pub fn is_worth_moving(&self, ledger: &Ledger, problem: &Problem) -> bool {
        (self.gain - MIN_GAIN) * estimate_growth(ledger) > MOVE_COST
            || problem.hooks.contains(Hook::ChangeKeys)
    }
}

/// The levels before which members may re-encode their stores. All wait for one that does, so they do it
/// together, and only while most of the search lies ahead.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EncodingSchedule {
    last_entry_count: u64,
}

impl EncodingSchedule {
    /// Whether the level after those of `ledger` is one of them.
    pub fn poll(&mut self, ledger: &Ledger) -> bool {
        let is_due = ledger.entry_count >= ENCODING_GROWTH_FACTOR * self.last_entry_count;
        if is_due {
            self.last_entry_count = ledger.entry_count;
        }
        is_due && estimate_growth(ledger) > MIN_GROWTH_FOR_ENCODING
    }
}

/// The ids of one epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WireAgreement {
    /// Names `parts` in a batch. No member has used it for other parts.
    pub generation: u32,
    pub parts: AgreedParts,
    /// The entries of the search at the last sample.
    sampled_entry_count: u64,
    /// The last level had more new values than a round agrees on.
    has_missing_values: bool,
}

/// An agreement in an inventory. Its parts can take megabytes, which each member would send to every neighbor.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WireSummary {
    generation: u32,
    pub parts_digest: u64,
    sampled_entry_count: u64,
    has_missing_values: bool,
}

impl WireAgreement {
    pub fn summarize_agreement(&self) -> WireSummary {
        WireSummary {
            generation: self.generation,
            parts_digest: compute_parts_digest(&self.parts),
            sampled_entry_count: self.sampled_entry_count,
            has_missing_values: self.has_missing_values,
        }
    }

    /// Returns the agreement of a new epoch, which has no parts unless this one has those of `summary`. Members may
    /// have different values of the last generation.
    pub fn into_next_generation(self, summary: &WireSummary) -> Self {
        let parts = Some(self.parts).filter(|it| compute_parts_digest(it) == summary.parts_digest);
        Self {
            generation: summary.generation + 1,
            parts: parts.unwrap_or_default(),
            sampled_entry_count: summary.sampled_entry_count,
            has_missing_values: summary.has_missing_values,
        }
    }

    pub fn is_sample_due(&self, ledger: &Ledger, member_count: u64, problem: &Problem) -> bool {
        let min_count = match problem.hooks.contains(Hook::ChangeKeys) {
            true => 2 * self.sampled_entry_count,
            false => (SAMPLING_GROWTH_FACTOR * self.sampled_entry_count).max(match member_count {
                1 => MIN_ENTRIES_OF_SOLE_MEMBER,
                _ => MIN_ENTRIES_PER_MEMBER * member_count,
            }),
        };
        ledger.strategy.plan.is_none()
            && ledger.sharding.width > 0
            && ledger.entry_count > min_count
            && (problem.hooks.contains(Hook::ChangeKeys)
                || self.is_sample_profitable(ledger, member_count))
    }

    fn is_sample_profitable(&self, ledger: &Ledger, member_count: u64) -> bool {
        let growth = estimate_growth(ledger);
        (MAX_EXPECTED_GAIN - MIN_GAIN) * growth > MOVE_COST
            || member_count > 1 && self.needs_parts() && growth > MIN_GROWTH_FOR_PARTS
    }

    fn needs_parts(&self) -> bool {
        self.has_missing_values || self.parts.is_full() || self.parts == AgreedParts::default()
    }

    /// Gives ids to the `new_values` of a round, which `is_level` or moves shards.
    pub fn add_values(&mut self, new_values: NewValues, is_level: bool) {
        if is_level {
            self.has_missing_values = new_values.is_full();
        }
        self.parts.add_values(new_values);
    }

    /// Adopts the `parts` of a sample of `ledger`, unless the search `is_moving` and has parts: only
    /// those have the values of the earlier levels.
    pub fn record_sample(&mut self, parts: AgreedParts, ledger: &Ledger, is_moving: bool) {
        self.sampled_entry_count = ledger.entry_count;
        if !is_moving && self.needs_parts() || self.parts == AgreedParts::default() {
            (self.generation, self.parts) = (self.generation + 1, parts);
        }
    }
}
