//! The [numbers](crate::search::numbering) of a member's states in one level.
//!
//! Ranks are computed in *slices* of the origins, but needed in pieces of the rows. So if a level has several
//! slices, its rows are cut into equal fractions, the *cells*. The ranks of each are stored apart, and loaded in turn.

use std::ops::Range;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::round::Round;
use crate::error::{RoundResult, describe_error};
use crate::search::numbering::{Numbering, ORIGIN_WORD_COUNT};
use crate::search::position::WHOLE;
use crate::space::StateSpace;
use crate::store::Storage;
use crate::store::chunk::ChunkSlice;
use crate::store::directory::Importance;
use crate::store::memory::{MemoryAccount, describe_spill_error};
use crate::store::record_file::RecordFile;
use crate::{EngineError, Hook};

/// The bits below an origin that hold its cell while it is sorted.
const CELL_BITS: u32 = 16;
/// A lookup first searches one of this many origins, which stay in the cache.
const SEARCH_STRIDE: usize = 32;

/// Ascending values, as their differences.
#[derive(Default, Serialize, Deserialize)]
pub struct AscendingValues {
    differences: Vec<u128>,
    #[serde(skip)]
    last: u128,
}

impl AscendingValues {
    fn push_value(&mut self, value: u128) {
        (self.differences).push(value - std::mem::replace(&mut self.last, value));
    }

    pub fn iterate_values(&self) -> impl Iterator<Item = u128> {
        self.differences.iter().scan(0_u128, |value, &difference| {
            *value = value.wrapping_add(difference);
            Some(*value)
        })
    }
}

impl FromIterator<u128> for AscendingValues {
    fn from_iter<I: IntoIterator<Item = u128>>(items: I) -> Self {
        let mut values = Self::default();
        items.into_iter().for_each(|it| values.push_value(it));
        values
    }
}

/// A member's origins in one slice.
pub struct SliceOrigins {
    /// In ascending order.
    pub origins: Vec<u128>,
    /// The cell of each, if there are several.
    cells: Vec<u16>,
    _memory: MemoryAccount,
}

/// The origins and the ranks of one cell in one slice.
enum CellRecord {
    Resident(Vec<u8>),
    /// Its offset in the file.
    Spilled(u64),
}

#[derive(Default)]
pub struct LevelNumbers {
    pub numbering: Numbering,
    /// By cell and slice. Empty if the level has one cell.
    records: Vec<Vec<CellRecord>>,
    file: Option<RecordFile>,
    loaded_cell: Option<usize>,
    /// Those of the loaded cell, in ascending order.
    origins: Vec<u128>,
    sampled_origins: Vec<u128>,
    /// The rank of each of `origins`. `None` if that is its index.
    ranks: Option<Vec<u64>>,
    memory: Option<MemoryAccount>,
}

impl Drop for LevelNumbers {
    fn drop(&mut self) {
        self.file.iter_mut().for_each(RecordFile::remove);
    }
}

impl LevelNumbers {
    /// Creates the numbers of a level that is not ranked, or whose slices are still to be added.
    pub fn new(numbering: Numbering) -> Self {
        let mut numbers = Self::default();
        numbers.numbering = numbering;
        numbers
    }

    /// `entries` are a whole level.
    pub fn from_entries(space: &impl StateSpace, numbering: Numbering, entries: &[u64]) -> Self {
        let mut numbers = Self::new(numbering);
        if numbering.is_ranked() {
            let mut origins = list_origins(space, numbering, entries);
            origins.sort_unstable();
            numbers.set_origins(origins, None);
        }
        numbers
    }

    /// Ranks the closed `level`, of which the member has all entries, in one slice. No step runs on one thread, and no origin
    /// is copied.
    pub fn rank_whole_level<S: StateSpace>(
        &mut self,
        round: &mut Round<S>,
        level: u32,
    ) -> RoundResult {
        let (space, chunks) = (round.destinations.space, round.list_piece(level, 0..WHOLE)?);
        let mut origins = vec![0; chunks.iter().map(|chunk| chunk.range.len()).sum()];
        let mut remaining = &mut origins[..];
        let tasks = Vec::from_iter(chunks.iter().map(|chunk| {
            let targets = remaining.split_off_mut(..chunk.range.len());
            (
                chunk,
                Mutex::new(targets.expect("every entry has an origin")),
            )
        }));
        round.run_slices(&tasks, |state, (chunk, targets), _| {
            let mut entries = Vec::new();
            chunk.read_entries(space, &mut state.context, &mut entries)?;
            (targets.lock()).copy_from_slice(&list_origins(space, self.numbering, &entries));
            Ok(())
        })?;
        round.threads.pool.sort_values(&mut origins);
        self.set_slice_count(1, &round.destinations.shards.storage);
        let is_faulty = (space.get_compiled().problem.hooks).contains(Hook::ReverseRanks);
        let ranks = is_faulty.then(|| (0..origins.len() as u64).rev().collect());
        self.set_origins(origins, ranks);
        Ok(())
    }

    /// Prepares for `slice_count` calls of [`Self::add_slice`].
    pub fn set_slice_count(&mut self, slice_count: usize, storage: &Storage) {
        self.memory = Some(MemoryAccount::new(&storage.budget));
        if slice_count > 1 {
            (self.records).resize_with(slice_count.min(1 << CELL_BITS), Vec::new);
            self.file = storage.create_temporary_file("ranks");
        }
    }

    fn set_origins(&mut self, origins: Vec<u128>, ranks: Option<Vec<u64>>) {
        let byte_count = size_of_val(&origins[..]) + ranks.as_deref().map_or(0, size_of_val);
        (self.memory.iter_mut()).for_each(|memory| memory.set_bytes(byte_count));
        self.sampled_origins = origins.iter().step_by(SEARCH_STRIDE).copied().collect();
        (self.origins, self.ranks) = (origins, ranks);
    }

    /// Returns each cell that the piece `fractions` overlaps, with that overlap.
    pub fn list_cells(&self, fractions: Range<u32>) -> Vec<(usize, Range<u32>)> {
        let cell_count = self.records.len().max(1);
        let get_start = |cell: usize| (cell as u64 * u64::from(WHOLE) / cell_count as u64) as u32;
        let overlaps = (0..cell_count).map(|cell| {
            get_start(cell).max(fractions.start)..get_start(cell + 1).min(fractions.end)
        });
        overlaps.enumerate().filter(|it| !it.1.is_empty()).collect()
    }

    /// Reads the origins in `slice` of the closed `level`.
    pub fn read_slice<S: StateSpace>(
        &self,
        round: &mut Round<S>,
        level: u32,
        slice: Range<u128>,
    ) -> RoundResult<SliceOrigins> {
        let mut origins = Vec::new();
        for (cell, fractions) in self.list_cells(0..WHOLE) {
            let chunks = round.list_piece(level, fractions)?;
            origins.append(&mut read_origins(
                round,
                &chunks,
                self.numbering,
                |origin| (slice.contains(&origin)).then_some(origin << CELL_BITS | cell as u128),
            )?);
        }
        round.threads.pool.sort_values(&mut origins);
        let tagged = origins.iter().filter(|_| !self.records.is_empty());
        let cells = Vec::from_iter(tagged.map(|&origin| origin as u16));
        origins.iter_mut().for_each(|origin| *origin >>= CELL_BITS);
        let mut memory = MemoryAccount::new(&round.destinations.shards.storage.budget);
        memory.set_bytes(size_of_val(&origins[..]) + size_of_val(&cells[..]));
        Ok(SliceOrigins {
            origins,
            cells,
            _memory: memory,
        })
    }

    /// Adds the next slice, with the rank of each of its origins.
    pub fn add_slice(&mut self, slice: SliceOrigins, ranks: Vec<u64>) -> RoundResult {
        if self.records.is_empty() {
            self.set_origins(slice.origins, Some(ranks));
            return Ok(());
        }
        for (cell, records) in self.records.iter_mut().enumerate() {
            let mut columns = <[AscendingValues; 2]>::default();
            let indexes = (0..ranks.len()).filter(|&index| usize::from(slice.cells[index]) == cell);
            for index in indexes {
                columns[0].push_value(slice.origins[index]);
                columns[1].push_value(ranks[index].into());
            }
            let bytes = postcard::to_stdvec(&columns).expect("integers are serializable");
            records.push(match &mut self.file {
                None => CellRecord::Resident(bytes),
                Some(file) => {
                    let offset = file.append_record(&bytes, Importance::Required);
                    CellRecord::Spilled(offset.map_err(describe_spill_error)?)
                }
            });
        }
        Ok(())
    }

    /// Lets [`Self::number_entries`] take the entries of `cell`.
    pub fn load_cell(&mut self, cell: usize) -> RoundResult {
        if self.records.is_empty() || self.loaded_cell == Some(cell) {
            return Ok(());
        }
        self.loaded_cell = None;
        self.set_origins(Vec::new(), None);
        let (mut origins, mut ranks) = (Vec::new(), Vec::new());
        for record in &self.records[cell] {
            let bytes = match *record {
                CellRecord::Resident(ref bytes) => bytes,
                CellRecord::Spilled(mut offset) => {
                    let file = self.file.as_ref().expect("a spilled record has a file");
                    &file.read_record(&mut offset)?
                }
            };
            let columns: [AscendingValues; 2] =
                postcard::from_bytes(bytes).map_err(describe_error("malformed ranks"))?;
            origins.extend(columns[0].iterate_values());
            ranks.extend(columns[1].iterate_values().map(|rank| rank as u64));
        }
        self.set_origins(origins, Some(ranks));
        self.loaded_cell = Some(cell);
        Ok(())
    }

    pub fn has_cells(&self) -> bool {
        !self.records.is_empty()
    }

    /// Adds origins with their ranks to the only cell.
    pub fn merge_ranks(&mut self, mut pairs: Vec<(u128, u64)>) {
        if pairs.is_empty() {
            return;
        }
        let ranks = self.ranks.take().unwrap_or_default();
        pairs.extend(std::mem::take(&mut self.origins).into_iter().zip(ranks));
        // It merges the sorted parts.
        pairs.sort();
        pairs.dedup();
        let (origins, ranks) = pairs.into_iter().unzip();
        self.set_origins(origins, Some(ranks));
    }

    /// Returns the ascending origins of the only cell, and their ranks.
    pub fn get_ranked_origins(&self) -> (&[u128], &[u64]) {
        (&self.origins, self.ranks.as_deref().unwrap_or_default())
    }

    pub fn get_rank(&self, origin: u128) -> RoundResult<u64> {
        let describe_absence = || EngineError::Internal(format!("the origin {origin} has no rank"));
        Ok(self.find_rank(origin).ok_or_else(describe_absence)?)
    }

    fn find_rank(&self, origin: u128) -> Option<u64> {
        let sample_count = self
            .sampled_origins
            .partition_point(|&other| other <= origin);
        let start = SEARCH_STRIDE * sample_count.checked_sub(1)?;
        let mut candidates = self.origins[start..].iter().take(SEARCH_STRIDE);
        let index = start + candidates.position(|&other| other == origin)?;
        Some(self.ranks.as_ref().map_or(index as u64, |it| it[index]))
    }

    /// Replaces the number of the parent in each of `entries` by the entry's own number.
    pub fn number_entries(&self, space: &impl StateSpace, entries: &mut [u64]) -> RoundResult {
        let description = space.get_compiled().get_description();
        if description.key_word_count.is_none() {
            return Ok(());
        }
        let length = space.get_entry_length();
        for entry in entries.chunks_exact_mut(length) {
            let origin = self.numbering.combine_origin(entry);
            entry[length - ORIGIN_WORD_COUNT] = match self.numbering.is_ranked() {
                false => origin as u64,
                true => self.get_rank(origin)?,
            };
        }
        Ok(())
    }
}

/// Returns the results of `select` for the origins of `chunks`.
pub fn read_origins<S: StateSpace>(
    round: &mut Round<S>,
    chunks: &[ChunkSlice],
    numbering: Numbering,
    select: impl Fn(u128) -> Option<u128> + Sync,
) -> RoundResult<Vec<u128>> {
    let space = round.destinations.space;
    round.run_slices(chunks, |state, chunk, _| {
        let mut entries = Vec::new();
        chunk.read_entries(space, &mut state.context, &mut entries)?;
        let origins = list_origins(space, numbering, &entries).into_iter();
        Ok(origins.filter_map(&select).collect())
    })
}

fn list_origins(space: &impl StateSpace, numbering: Numbering, entries: &[u64]) -> Vec<u128> {
    let entries = entries.chunks_exact(space.get_entry_length());
    entries
        .map(|entry| numbering.combine_origin(entry))
        .collect()
}
