//! The successors that a cold shard has received since its last delta. The sort of a delta finds their duplicates, so
//! they need no visited set. See `journal/design/cold-buffers.md`.

use fleetcheck_flat::{RankedRows, RowFormat, RowSorter};

use crate::Hook;
use crate::error::{RoundResult, ensure};
use crate::space::{KeyForm, StateSpace};

/// The memory of a chunk besides its words.
const CHUNK_BYTES: usize = 40;
/// The memory that sorts an entry: its key, digits and indexes, and a copy of most of it.
const SORTING_BYTES: u64 = 32;
const SORTING_BYTES_PER_WORD: u64 = 5;
/// The same if the sort needs a dictionary of its own for each word, whose values may not recur.
const RANKING_BYTES_PER_WORD: u64 = 48;

#[derive(Default)]
pub struct SuccessorBuffer {
    /// Packed entries, each with their number.
    chunks: Vec<(Box<[u64]>, usize)>,
    entry_count: u64,
    byte_count: usize,
    /// Of the hashes of all entries, as they were appended.
    hash_sum: u128,
}

impl SuccessorBuffer {
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn get_entry_count(&self) -> u64 {
        self.entry_count
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the memory that [`Self::sort_entries`] takes.
    pub fn estimate_sorting_bytes(&self, space: &impl StateSpace) -> u64 {
        let word_bytes = match space.get_key_form() {
            Some(form) if RowFormat::ranks_each_word(form.codec) => RANKING_BYTES_PER_WORD,
            _ => SORTING_BYTES_PER_WORD,
        };
        self.entry_count * (SORTING_BYTES + word_bytes * space.get_entry_length() as u64)
    }

    pub fn append_entries<S: StateSpace>(
        &mut self,
        (space, context): (&S, &mut S::Context),
        entries: &[u64],
    ) {
        let (packed, mut hashes) = (space.pack_entries(context, entries), Vec::new());
        space.hash_states(context, entries, &mut hashes);
        self.hash_sum += hashes.iter().map(|&hash| u128::from(hash)).sum::<u128>();
        self.entry_count += hashes.len() as u64;
        self.byte_count += CHUNK_BYTES + size_of_val(&*packed);
        self.chunks.push((packed, hashes.len()));
    }

    /// Returns the distinct states, each with its least origin, and their hashes. `form` is that of `space`.
    pub fn sort_entries<S: StateSpace>(
        &self,
        (space, context): (&S, &mut S::Context),
        form: KeyForm,
    ) -> RoundResult<(RankedRows, Vec<u64>)> {
        let mut sorter = RowSorter::new(form.codec, form.payload_length, self.entry_count as usize);
        let is_faulty = (space.get_compiled().problem.hooks).contains(Hook::SkipBufferedChunk);
        let mut entries = Vec::new();
        for (packed, entry_count) in self.chunks.iter().skip(usize::from(is_faulty)) {
            entries.clear();
            space.unpack_entries(context, packed, 0..*entry_count, &mut entries);
            sorter.append_rows(&entries);
        }
        let (rows, copy_counts) = sorter.sort_distinct_rows(form.rank_length);
        let (hashes, mut sorted) = (rows.hash_states(), (0, 0));
        for (&hash, copy_count) in hashes.iter().zip(copy_counts) {
            sorted.0 += u64::from(copy_count);
            sorted.1 += u128::from(hash) * u128::from(copy_count);
        }
        let appended = (self.entry_count, self.hash_sum);
        ensure!(
            sorted == appended,
            "ledger imbalance: the sorted successors of a shard have the count and checksum {sorted:?}, but it has buffered {appended:?}"
        );
        Ok((rows, hashes))
    }
}
