//! How the flat space is spread over the members: the key that selects the owner of a state, and the
//! ids with which states travel. Both come from a sample, and change the cost but never a result.

use fleetcheck_flat::{AgreedParts, KeyBits};
use serde::{Deserialize, Serialize};

use super::forecast::estimate_growth;
use super::ledger::Ledger;
use crate::{Hook, Problem};

/// The first sample of a search that has not widened is taken at this many entries per member.
const MIN_ENTRIES_PER_MEMBER: u64 = 15_000;
/// The next is taken when the search has grown by this factor.
const SAMPLING_GROWTH_FACTOR: u64 = 3;
/// Moving an entry costs this share of exploring it.
const MOVE_COST: f64 = 0.8;

/// Shards of different keys have nothing in common.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnershipKey {
    /// The number of earlier keys of the strategy.
    pub sequence: u32,
    pub bits: KeyBits,
}

impl OwnershipKey {
    pub fn replace_bits(&mut self, bits: KeyBits) {
        self.sequence += u32::from(bits != self.bits);
        self.bits = bits;
    }
}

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
        self.gain * estimate_growth(ledger) > MOVE_COST || problem.hooks.contains(Hook::ChangeKeys)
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
}

impl WireAgreement {
    /// Creates an agreement without parts, which follows the members' `last_generation`.
    pub fn new(last_generation: u32) -> Self {
        Self {
            generation: last_generation + 1,
            ..Self::default()
        }
    }

    pub fn is_sample_due(&self, ledger: &Ledger, member_count: u64, problem: &Problem) -> bool {
        let min_count = match problem.hooks.contains(Hook::ChangeKeys) {
            true => 2 * self.sampled_entry_count,
            false => (SAMPLING_GROWTH_FACTOR * self.sampled_entry_count)
                .max(MIN_ENTRIES_PER_MEMBER * member_count),
        };
        ledger.strategy.plan.is_none() && member_count > 1 && ledger.entry_count > min_count
    }

    /// Adopts the `parts` of a sample of `ledger`, unless the search `is_moving` and has parts: only
    /// those have the values of the earlier levels.
    pub fn record_sample(&mut self, parts: AgreedParts, ledger: &Ledger, is_moving: bool) {
        self.sampled_entry_count = ledger.entry_count;
        if !is_moving || self.parts == AgreedParts::default() {
            (self.generation, self.parts) = (self.generation + 1, parts);
        }
    }
}
