//! The closed levels of a ledger. Every member holds them and reports carry them, so the levels of a
//! deep search are compressed in *pages*.
//!
//! A compressed page keeps the counts of each level, and one digest of their checksums in order. So a
//! recovery that rebuilds a level of such a page repeats the page from its first level.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::numbering::Numbering;
use super::weight::Weight;
use crate::compressed::Compressed;
use crate::error::ensure;
use crate::{CountChecksum, EngineError};

pub const PAGE_LENGTH: usize = 1 << 10;
/// The first levels are never compressed.
pub const UNCOMPRESSED_LEVEL_COUNT: usize = 32 * PAGE_LENGTH;
/// Neither are the last levels.
const MIN_RECENT_LEVEL_COUNT: usize = 16;

/// One level, or a member's part of it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Level {
    /// The stored states: representatives in the flat space, concrete states in the layered one.
    pub count_checksum: CountChecksum,
    pub entry_count: u64,
    /// The number of orbits times `Ledger::weight_divisor`.
    pub state_weight: Weight,
    /// The most successors of one state, if entries have origins.
    pub max_successor_count: u64,
    /// Set when the ledger closes the level.
    pub numbering: Numbering,
}

impl Level {
    pub fn merge(&mut self, other: Self) {
        self.count_checksum += other.count_checksum;
        self.entry_count += other.entry_count;
        self.state_weight += other.state_weight;
        self.max_successor_count = self.max_successor_count.max(other.max_successor_count);
    }

    /// Returns the numbering of the next level, if this one has `numbering`.
    pub fn get_next_numbering(&self, numbering: Numbering) -> Numbering {
        numbering.advance_level(self.count_checksum.count, self.max_successor_count)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CompressedPage {
    /// Their checksums are 0.
    levels: Compressed<Level>,
    /// Of the counts of `levels`, with their checksums.
    pub digest: u128,
    total: CountChecksum,
    entry_count: u64,
}

fn extend_digest(digest: u128, count_checksum: CountChecksum) -> u128 {
    let parts = [digest, count_checksum.count, count_checksum.checksum].map(u128::to_le_bytes);
    xxh3_128(parts.as_flattened())
}

impl CompressedPage {
    fn new(mut levels: Vec<Level>) -> Self {
        let count_checksums = levels.iter().map(|level| level.count_checksum);
        let (digest, total) = (
            count_checksums.clone().fold(0, extend_digest),
            count_checksums.sum(),
        );
        levels
            .iter_mut()
            .for_each(|level| level.count_checksum.checksum = 0);
        Self {
            levels: Compressed::new(&levels),
            digest,
            total,
            entry_count: levels.iter().map(|level| level.entry_count).sum(),
        }
    }

    /// Returns the levels without their checksums.
    pub fn decompress_levels(&self) -> Vec<Level> {
        self.levels.decompress_values()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Page {
    Uncompressed(Arc<[Level]>),
    Compressed(Arc<CompressedPage>),
}

/// A compressed page whose levels are being rebuilt.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct RebuiltPage {
    page_index: usize,
    levels: Vec<Level>,
    rebuilt_count: usize,
    /// Of the first `rebuilt_count` levels.
    digest: u128,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Levels {
    pages: Vec<Page>,
    /// The levels after `pages`.
    recent: Vec<Level>,
    rebuilt_page: Option<Box<RebuiltPage>>,
}

impl Levels {
    pub fn len(&self) -> usize {
        self.pages.len() * PAGE_LENGTH + self.recent.len()
    }

    pub fn is_empty(&self) -> bool {
        self.recent.is_empty()
    }

    pub fn last(&self) -> Option<&Level> {
        self.recent.last()
    }

    pub fn last_chunk<const N: usize>(&self) -> Option<&[Level; N]> {
        const { assert!(N <= MIN_RECENT_LEVEL_COUNT) };
        self.recent.last_chunk()
    }

    /// Returns at least the last `MIN_RECENT_LEVEL_COUNT` levels, or all.
    pub fn get_recent_levels(&self) -> &[Level] {
        &self.recent
    }

    pub fn push(&mut self, level: Level) {
        self.recent.push(level);
        if self.recent.len() == PAGE_LENGTH + MIN_RECENT_LEVEL_COUNT {
            let levels = Vec::from_iter(self.recent.drain(..PAGE_LENGTH));
            let page = match self.pages.len() * PAGE_LENGTH < UNCOMPRESSED_LEVEL_COUNT {
                true => Page::Uncompressed(levels.into()),
                false => Page::Compressed(CompressedPage::new(levels).into()),
            };
            self.pages.push(page);
        }
    }

    /// Returns the page of the level at `index`, if that is compressed.
    pub fn get_compressed_page(&self, index: usize) -> Option<&Arc<CompressedPage>> {
        match self.pages.get(index / PAGE_LENGTH)? {
            Page::Uncompressed(_) => None,
            Page::Compressed(page) => Some(page),
        }
    }

    /// The recent levels count as the page after the last.
    fn read_page(&self, page_index: usize) -> Cow<'_, [Level]> {
        match (self.pages.get(page_index), &self.rebuilt_page) {
            (None, _) => self.recent[..].into(),
            (Some(Page::Uncompressed(levels)), _) => levels[..].into(),
            (_, Some(page)) if page.page_index == page_index => page.levels[..].into(),
            (Some(Page::Compressed(page)), _) => page.decompress_levels().into(),
        }
    }

    /// Returns the level at `index`, without its checksum if it is compressed.
    pub fn read_level(&self, index: usize) -> Level {
        let page_index = (index / PAGE_LENGTH).min(self.pages.len());
        self.read_page(page_index)[index - page_index * PAGE_LENGTH]
    }

    /// Iterates over the results of [`Self::read_level`].
    pub fn iterate_levels(&self) -> impl Iterator<Item = Level> {
        (0..=self.pages.len()).flat_map(|page_index| self.read_page(page_index).into_owned())
    }

    /// Returns the entries of the level at `index`, or the mean of its page if that is compressed.
    pub fn estimate_entry_count(&self, index: usize) -> u64 {
        match self.get_compressed_page(index) {
            Some(page) => page.entry_count / PAGE_LENGTH as u64,
            None => self.read_level(index).entry_count,
        }
    }

    pub fn sum_count_checksums(&self) -> CountChecksum {
        let sum_page = |page_index| match self.get_compressed_page(page_index * PAGE_LENGTH) {
            Some(page) => page.total,
            None => self
                .read_page(page_index)
                .iter()
                .map(|it| it.count_checksum)
                .sum(),
        };
        (0..=self.pages.len()).map(sum_page).sum()
    }

    /// Returns the numbering of `level`, whose predecessors are closed.
    pub fn get_numbering(&self, level: usize) -> Numbering {
        let previous = level.checked_sub(1).map(|index| self.read_level(index));
        previous.map_or_else(Numbering::default, |it| it.get_next_numbering(it.numbering))
    }

    /// Returns the level at which a recovery must begin in order to check `level`.
    pub fn get_replay_start(&self, level: u32) -> u32 {
        match self.get_compressed_page(level as usize) {
            Some(_) => level - level % PAGE_LENGTH as u32,
            None => level,
        }
    }

    /// Checks that the closed level at `index` has the count and checksum `rebuilt`. The checksum of a compressed level
    /// is checked with the last level of its page, which the recent levels always follow.
    pub fn check_rebuilt_level(
        &mut self,
        index: usize,
        rebuilt: CountChecksum,
    ) -> Result<(), EngineError> {
        let Some(page) = self.get_compressed_page(index).cloned() else {
            let recorded = self.read_level(index).count_checksum;
            ensure!(
                recorded == rebuilt,
                "ledger imbalance at level {index}: recorded {recorded:?}, but rebuilt {rebuilt:?}"
            );
            return Ok(());
        };
        let (page_index, offset) = (index / PAGE_LENGTH, index % PAGE_LENGTH);
        let mut progress = match self.rebuilt_page.take() {
            Some(progress) if offset > 0 => progress,
            _ => Box::new(RebuiltPage {
                page_index,
                levels: page.decompress_levels(),
                rebuilt_count: 0,
                digest: 0,
            }),
        };
        ensure!(
            (progress.page_index, progress.rebuilt_count) == (page_index, offset),
            "level {index} was rebuilt without the earlier levels of its page"
        );
        let recorded_count = progress.levels[offset].count_checksum.count;
        ensure!(
            recorded_count == rebuilt.count,
            "ledger imbalance at level {index}: recorded {recorded_count} states, but rebuilt {rebuilt:?}"
        );
        progress.rebuilt_count += 1;
        progress.digest = extend_digest(progress.digest, rebuilt);
        let is_complete = progress.rebuilt_count == PAGE_LENGTH;
        ensure!(
            !is_complete || progress.digest == page.digest,
            "ledger imbalance in levels {} to {index}: recorded the digest {:x}, but rebuilt {:x}",
            index - offset,
            page.digest,
            progress.digest
        );
        self.rebuilt_page = (!is_complete).then_some(progress);
        Ok(())
    }
}

impl FromIterator<Level> for Levels {
    fn from_iter<I: IntoIterator<Item = Level>>(items: I) -> Self {
        let mut levels = Self::default();
        items.into_iter().for_each(|level| levels.push(level));
        levels
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEVEL_COUNT: usize = UNCOMPRESSED_LEVEL_COUNT + 3 * PAGE_LENGTH + 5;

    fn create_count_checksums() -> Vec<CountChecksum> {
        let mut random = fastrand::Rng::with_seed(1);
        let create_count_checksum = |index| CountChecksum {
            count: 1 + index as u128 % 2,
            checksum: random.u64(..).into(),
        };
        (0..LEVEL_COUNT).map(create_count_checksum).collect()
    }

    fn rebuild_levels(first_level: usize, rebuilt: &[CountChecksum]) -> Result<(), EngineError> {
        let mut levels = Levels::from_iter(create_count_checksums().into_iter().map(
            |count_checksum| Level {
                count_checksum,
                ..Level::default()
            },
        ));
        assert_eq!(
            levels.sum_count_checksums(),
            create_count_checksums().into_iter().sum()
        );
        (first_level..LEVEL_COUNT)
            .try_for_each(|index| levels.check_rebuilt_level(index, rebuilt[index]))
    }

    #[test]
    fn every_difference_in_a_rebuilt_level_is_an_error() {
        rebuild_levels(0, &create_count_checksums()).unwrap();
        let offsets = [
            0,
            1,
            PAGE_LENGTH - 1,
            2 * PAGE_LENGTH - 1,
            3 * PAGE_LENGTH + 4,
        ];
        let indexes = offsets.map(|offset| UNCOMPRESSED_LEVEL_COUNT + offset);
        for index in indexes.into_iter().chain([2]) {
            let corruptions: [fn(&mut [CountChecksum], usize); 3] = [
                |count_checksums, index| count_checksums[index].count += 1,
                |count_checksums, index| count_checksums[index].checksum ^= 1,
                |count_checksums, index| count_checksums.swap(index, index - 2),
            ];
            for corrupt_count_checksums in corruptions {
                let mut rebuilt = create_count_checksums();
                corrupt_count_checksums(&mut rebuilt, index);
                assert!(rebuild_levels(0, &rebuilt).is_err(), "level {index}");
            }
        }
    }

    #[test]
    fn a_compressed_page_is_rebuilt_only_from_its_first_level() {
        rebuild_levels(
            UNCOMPRESSED_LEVEL_COUNT + PAGE_LENGTH,
            &create_count_checksums(),
        )
        .unwrap();
        assert!(rebuild_levels(UNCOMPRESSED_LEVEL_COUNT + 1, &create_count_checksums()).is_err());
    }
}
