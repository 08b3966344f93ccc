//! The ledger as the replicated log holds it: an append-only list of strategies and levels.

use std::fmt;
use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};
use std::sync::Arc;

use fleetcheck_model::{add_checksums, subtract_checksums};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::SearchOrder;
use crate::compressed::Compressed;
use crate::search::levels::{PAGE_LENGTH, UNCOMPRESSED_LEVEL_COUNT};

/// Precedes a page where a level has its count. A search ends before a count reaches it.
const PAGE_MARKER: u128 = u128::MAX;

/// A count and an order-independent checksum of a set of states. The count saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountChecksum {
    pub count: u128,
    pub checksum: u128,
}

impl AddAssign for CountChecksum {
    fn add_assign(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        self.checksum = add_checksums(self.checksum, other.checksum);
    }
}

impl SubAssign for CountChecksum {
    fn sub_assign(&mut self, other: Self) {
        self.count = self.count.wrapping_sub(other.count);
        self.checksum = subtract_checksums(self.checksum, other.checksum);
    }
}

impl Sum for CountChecksum {
    fn sum<I: Iterator<Item = Self>>(count_checksums: I) -> Self {
        let mut total = Self::default();
        count_checksums.for_each(|count_checksum| total += count_checksum);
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
    Level(CountChecksum),
    /// The next levels of a deep search.
    Page(Arc<LevelPage>),
}

impl LedgerEntry {
    fn get_count_checksum(&self) -> Option<CountChecksum> {
        match self {
            Self::Strategy(_) => None,
            Self::Level(count_checksum) => Some(*count_checksum),
            Self::Page(page) => Some(page.count_checksum),
        }
    }
}

/// Consecutive levels that share one checksum.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LevelPage {
    /// The sum of `counts`, and a digest of the sequence of the levels.
    count_checksum: CountChecksum,
    counts: Compressed<u128>,
}

impl LevelPage {
    pub(crate) fn new(counts: &[u128], digest: u128) -> Self {
        let count_checksum = CountChecksum {
            count: counts.iter().copied().fold(0, u128::saturating_add),
            checksum: digest,
        };
        let counts = Compressed::new(counts);
        Self {
            count_checksum,
            counts,
        }
    }
}

/// The ledger entries from the index `first_level` on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerUpdate {
    pub first_level: u32,
    pub levels: Vec<LedgerEntry>,
}

/// The closed levels of a search that the receiver's ledger may lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerTail {
    pub update: LedgerUpdate,
    /// The levels after `update`. They form no page yet, so the log cannot hold them.
    pub unpaged_levels: Vec<CountChecksum>,
}

impl LedgerTail {
    /// Returns `entries` with these levels, unless there is a gap or `entries` has more. The result
    /// is only for counting.
    pub fn complete_entries(&self, entries: &[LedgerEntry]) -> Option<Vec<LedgerEntry>> {
        let (prefix, overlap) = entries.split_at_checked(self.update.first_level as usize)?;
        let unpaged = self.unpaged_levels.iter().copied().map(LedgerEntry::Level);
        let paged = prefix.iter().chain(&self.update.levels).cloned();
        (self.update.levels.starts_with(overlap)).then(|| paged.chain(unpaged).collect())
    }
}

/// Returns the last strategy of `entries`, and the entries that follow it.
pub(crate) fn find_current_entries(
    entries: &[LedgerEntry],
) -> (Option<&Arc<Strategy>>, &[LedgerEntry]) {
    for (index, entry) in entries.iter().enumerate().rev() {
        if let LedgerEntry::Strategy(strategy) = entry {
            return (Some(strategy), &entries[index + 1..]);
        }
    }
    (None, entries)
}

/// Returns the last strategy of `entries`, and the count and checksum of each level or page that follows it.
pub fn find_current_levels(
    entries: &[LedgerEntry],
) -> (Option<&Arc<Strategy>>, Vec<CountChecksum>) {
    let (strategy, entries) = find_current_entries(entries);
    let count_checksums = entries.iter().filter_map(LedgerEntry::get_count_checksum);
    (strategy, count_checksums.collect())
}

fn find_furthest_entries(entries: &[LedgerEntry]) -> &[LedgerEntry] {
    let searches = entries.split(|entry| matches!(entry, LedgerEntry::Strategy(_)));
    (searches.max_by_key(|levels| count_ledger_states(levels))).unwrap_or_default()
}

/// Returns the count and checksum of each level or page of the strategy of `entries` that has found the most states.
pub fn find_furthest_levels(entries: &[LedgerEntry]) -> Vec<CountChecksum> {
    find_current_levels(find_furthest_entries(entries)).1
}

/// Returns the count of each level of that strategy.
pub fn find_furthest_level_counts(entries: &[LedgerEntry]) -> Vec<u128> {
    let mut counts = Vec::new();
    for entry in find_furthest_entries(entries) {
        match entry {
            LedgerEntry::Page(page) => counts.extend(page.counts.decompress_values()),
            other => counts.extend(
                other
                    .get_count_checksum()
                    .map(|count_checksum| count_checksum.count),
            ),
        }
    }
    counts
}

/// Returns the number of levels of all strategies of `entries`.
pub fn count_ledger_levels(entries: &[LedgerEntry]) -> usize {
    let count_levels = |entry: &LedgerEntry| match entry {
        LedgerEntry::Strategy(_) => 0,
        LedgerEntry::Level(_) => 1,
        LedgerEntry::Page(_) => PAGE_LENGTH,
    };
    entries.iter().map(count_levels).sum()
}

/// Whether the last strategy of `entries` logs only whole pages, and none holds the level at `depth`.
pub fn is_in_unlogged_page(entries: &[LedgerEntry], depth: u32) -> bool {
    let logged_count = count_ledger_levels(find_current_entries(entries).1);
    (UNCOMPRESSED_LEVEL_COUNT..=depth as usize).contains(&logged_count)
}

/// Returns the states that the last strategy of `entries` has found.
pub fn count_ledger_states(entries: &[LedgerEntry]) -> u128 {
    let (_, levels) = find_current_levels(entries);
    levels.into_iter().sum::<CountChecksum>().count
}

/// A level is a count and a checksum, as in version 1 of the log. A count of 0 precedes a strategy.
impl Serialize for LedgerEntry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Strategy(strategy) => (0_u128, strategy).serialize(serializer),
            Self::Page(page) => (PAGE_MARKER, page).serialize(serializer),
            Self::Level(count_checksum) => {
                (count_checksum.count, count_checksum.checksum).serialize(serializer)
            }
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
            Some(PAGE_MARKER) => elements.next_element()?.map(LedgerEntry::Page),
            Some(count) => (elements.next_element()?)
                .map(|checksum| LedgerEntry::Level(CountChecksum { count, checksum })),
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
