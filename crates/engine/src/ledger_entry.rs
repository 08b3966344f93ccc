//! The ledger as the replicated log holds it: an append-only list of strategies and levels.

use std::fmt;
use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};
use std::sync::Arc;

use fleetcheck_model::{add_checksums, subtract_checksums};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::SearchOrder;

/// A count and an order-independent checksum of a set of states. The count saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub count: u128,
    pub checksum: u128,
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        self.checksum = add_checksums(self.checksum, other.checksum);
    }
}

impl SubAssign for Tally {
    fn sub_assign(&mut self, other: Self) {
        self.count = self.count.wrapping_sub(other.count);
        self.checksum = subtract_checksums(self.checksum, other.checksum);
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        let mut total = Self::default();
        tallies.for_each(|tally| total += tally);
        total
    }
}

/// Everything besides the problem that determines the levels of a search. Each change restarts the
/// search, and makes the strategy greater.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Strategy {
    /// The number of earlier strategies of the run.
    pub sequence: u32,
    /// The encoded plan of the layered space. `None` selects the flat space.
    pub plan: Option<Vec<u8>>,
    pub order: SearchOrder,
    /// Identifies the build and the compiled program. No other may use the strategy or its levels.
    pub fingerprint: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LedgerEntry {
    /// The levels after this entry count from 0.
    Strategy(Arc<Strategy>),
    /// The next level, which is never empty. It is a function of the problem and the strategy.
    Level(Tally),
}

/// The ledger entries from the index `first_level` on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerUpdate {
    pub first_level: u32,
    pub levels: Vec<LedgerEntry>,
}

/// Returns the last strategy of `entries`, and the levels that follow it.
pub fn find_current_levels(entries: &[LedgerEntry]) -> (Option<&Arc<Strategy>>, Vec<Tally>) {
    let (mut strategy, mut levels) = (None, Vec::new());
    for entry in entries {
        match entry {
            LedgerEntry::Strategy(next) => (strategy, levels) = (Some(next), Vec::new()),
            LedgerEntry::Level(tally) => levels.push(*tally),
        }
    }
    (strategy, levels)
}

/// Returns the levels of the strategy of `entries` that has found the most states.
pub fn find_furthest_levels(entries: &[LedgerEntry]) -> Vec<Tally> {
    let searches = entries.split(|entry| matches!(entry, LedgerEntry::Strategy(_)));
    let furthest = searches.max_by_key(|levels| count_ledger_states(levels));
    find_current_levels(furthest.unwrap_or_default()).1
}

/// Returns the states that the last strategy of `entries` has found.
pub fn count_ledger_states(entries: &[LedgerEntry]) -> u128 {
    let (_, levels) = find_current_levels(entries);
    levels.into_iter().sum::<Tally>().count
}

/// A level is a count and a checksum, as in version 1 of the log. A count of 0 precedes a strategy.
impl Serialize for LedgerEntry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Strategy(strategy) => (0_u128, strategy).serialize(serializer),
            Self::Level(tally) => (tally.count, tally.checksum).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for LedgerEntry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, EntryVisitor)
    }
}

struct EntryVisitor;

impl<'de> Visitor<'de> for EntryVisitor {
    type Value = LedgerEntry;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a count, followed by a checksum or a strategy")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<LedgerEntry, A::Error> {
        let entry = match elements.next_element()? {
            None => None,
            Some(0) => elements.next_element()?.map(LedgerEntry::Strategy),
            Some(count) => (elements.next_element()?)
                .map(|checksum| LedgerEntry::Level(Tally { count, checksum })),
        };
        entry.ok_or_else(|| A::Error::custom("a ledger entry has fewer than 2 elements"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_1_ledger_opens_and_can_be_extended() {
        let bytes = postcard::to_stdvec(&vec![(1_u64, u128::MAX), (u64::MAX, 7)]).unwrap();
        let mut entries: Vec<LedgerEntry> = postcard::from_bytes(&bytes).unwrap();
        assert_eq!(count_ledger_states(&entries), 1 << 64);
        entries.push(LedgerEntry::Strategy(Arc::default()));
        entries.push(entries[0].clone());
        assert_eq!(count_ledger_states(&entries), 1);
        let bytes = postcard::to_stdvec(&entries).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok(entries));
    }
}
