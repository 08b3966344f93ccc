//! Restores the breadth-first order of entries with origins, which sharding and sorted blocks destroy.
//!
//! In that order a batch has siblings, whose common successors the expander drops, and a thread keeps the descendants
//! of its states, which use its cache entries. Only speed depends on it. The entries are sorted in *runs*, and each
//! *bucket* merges one range of parents from all runs. See `journal/design/origin-order.md`.

use fleetcheck_flat::Rows;

use super::round::Round;
use crate::error::RoundResult;
use crate::search::numbering::get_origin;
use crate::space::StateSpace;
use crate::store::chunk::ChunkSlice;
use crate::store::memory::MemoryAccount;

/// A run or a bucket is sorted within the processor's cache.
const MAX_SORTED_WORDS: usize = 1 << 18;
/// Every bucket unpacks a range of every run, and each of those has a fixed cost.
const MIN_RUN_LENGTH: usize = 2048;
const BUCKETS_PER_THREAD: usize = 16;
const MIN_BUCKET_LENGTH: usize = 256;
const SAMPLES_PER_BUCKET: usize = 64;
/// A bucket reads from every run, so longer windows would be merged in very short ranges.
const MAX_RUN_COUNT: usize = 1 << 11;

struct Run {
    packed: Box<[u64]>,
    /// Per bucket the index of its first entry, and then the length of the run.
    bucket_starts: Vec<u32>,
}

/// The entries of some chunks, divided into buckets of ascending origins.
pub struct OrderedEntries {
    runs: Vec<Run>,
    pub bucket_count: usize,
    _memory: MemoryAccount,
}

fn get_max_run_length(space: &impl StateSpace) -> usize {
    MAX_SORTED_WORDS.div_ceil(space.get_entry_length())
}

/// Cuts `chunks` into groups that end as soon as they have `min_length` entries.
fn group_chunks(chunks: &[ChunkSlice], min_length: usize) -> Vec<&[ChunkSlice]> {
    let mut length = 0;
    let is_last = |chunk: &ChunkSlice| {
        length += chunk.range.len();
        let is_full = length >= min_length;
        length *= usize::from(!is_full);
        is_full
    };
    chunks.split_inclusive(is_last).collect()
}

/// Cuts `chunks` into *windows*, each of which can be ordered in the available memory.
pub fn list_windows<'a, S: StateSpace>(
    round: &Round<S>,
    chunks: &'a [ChunkSlice],
) -> Vec<&'a [ChunkSlice]> {
    let (space, budget) = (round.destinations.space, round.destinations.budget);
    let max_length = budget.get_undivided_bytes() / (8 * space.get_entry_length() as u64 + 8);
    let max_length = max_length.min((MAX_RUN_COUNT * get_max_run_length(space)) as u64);
    group_chunks(chunks, max_length as usize)
}

/// Overwrites `sorted` with `entries` in the order of their origins. A sort key has one word, so it may ignore their last bits.
fn sort_entries(entries: Rows<&[u64]>, sorted: &mut Vec<u64>) {
    let origins = entries.words.chunks_exact(entries.stride).map(get_origin);
    let (mut min_parent, mut max_parent, mut index_bits) = (u64::MAX, 0, 0);
    for [parent, index] in origins.clone() {
        (min_parent, max_parent) = (min_parent.min(parent), max_parent.max(parent));
        index_bits |= index;
    }
    let [parent_width, index_width, row_width] = [
        max_parent.saturating_sub(min_parent),
        index_bits,
        entries.get_row_count() as u64,
    ]
    .map(|it| u64::BITS - it.leading_zeros());
    let ignored_width = (parent_width + index_width + row_width).saturating_sub(u64::BITS);
    let mut keys = Vec::from_iter(origins.zip(0..).map(|([parent, index], row)| {
        let origin = u128::from(parent - min_parent) << index_width | u128::from(index);
        ((origin >> ignored_width) as u64) << row_width | row
    }));
    keys.sort_unstable();
    let rows = Vec::from_iter(keys.iter().map(|&key| (key % (1 << row_width)) as u32));
    sorted.clear();
    entries.gather_rows(&rows, sorted);
}

/// Returns the least parent of each bucket but the first. Each list of `parents` ascends.
fn select_boundaries<'a>(
    parents: impl Iterator<Item = &'a [u64]>,
    bucket_length: usize,
) -> Vec<u64> {
    let (stride, mut random) = (
        bucket_length.div_ceil(SAMPLES_PER_BUCKET),
        fastrand::Rng::with_seed(0),
    );
    // With equal offsets, the samples of all runs would be the same few quantiles.
    let samples = parents.flat_map(|it| it.iter().skip(random.usize(..stride)).step_by(stride));
    let mut samples = Vec::from_iter(samples.copied());
    samples.sort_unstable();
    let boundaries = samples.into_iter().step_by(bucket_length / stride);
    boundaries.skip(1).collect()
}

impl OrderedEntries {
    pub fn new<S: StateSpace>(round: &mut Round<S>, chunks: &[ChunkSlice]) -> RoundResult<Self> {
        let (space, stride) = (
            round.destinations.space,
            round.destinations.space.get_entry_length(),
        );
        let entry_count: usize = chunks.iter().map(|chunk| chunk.range.len()).sum();
        let thread_count = round.threads.pool.get_thread_count();
        let divide_entries = |count: usize, min_length: usize| {
            (entry_count / count)
                .max(min_length)
                .min(get_max_run_length(space))
        };
        let run_length = divide_entries(thread_count, MIN_RUN_LENGTH);
        let bucket_length = divide_entries(BUCKETS_PER_THREAD * thread_count, MIN_BUCKET_LENGTH);
        let sorted_runs =
            round.run_slices(&group_chunks(chunks, run_length), |state, chunks, _| {
                let (mut entries, mut buffer) = (Vec::new(), Vec::new());
                entries.reserve_exact(chunks.iter().map(|it| it.range.len() * stride).sum());
                for chunk in *chunks {
                    chunk.read_entries(space, &mut state.context, &mut buffer)?;
                    entries.extend_from_slice(&buffer);
                }
                sort_entries(Rows::new(&entries, stride), &mut buffer);
                let parents =
                    Vec::from_iter(buffer.chunks_exact(stride).map(|it| get_origin(it)[0]));
                let packed = space.pack_entries(&mut state.context, &buffer);
                Ok(vec![(packed, parents)])
            })?;
        let (packed_runs, parents): (Vec<_>, Vec<_>) = sorted_runs.into_iter().unzip();
        let boundaries = select_boundaries(parents.iter().map(|it| &it[..]), bucket_length);
        let indexes = Vec::from_iter(0..parents.len());
        let mut starts = round.run_tasks(&indexes, |_, &index| {
            let (parents, mut start) = (&parents[index], 0);
            let inner_starts = boundaries.iter().map(|&boundary| {
                start += (parents[start..].iter().take_while(|&&it| it < boundary)).count();
                start as u32
            });
            let starts = [0].into_iter().chain(inner_starts);
            let starts = Vec::from_iter(starts.chain([parents.len() as u32]));
            Ok(vec![(index, starts)])
        })?;
        starts.sort_unstable_by_key(|&(index, _)| index);
        let runs = packed_runs.into_iter().zip(starts);
        let runs = Vec::from_iter(runs.map(|(packed, (_, bucket_starts))| Run {
            packed,
            bucket_starts,
        }));
        let count_bytes = |it: &Run| size_of_val(&*it.packed) + size_of_val(&*it.bucket_starts);
        let mut memory = MemoryAccount::new(&round.destinations.shards.storage.budget);
        memory.set_bytes(runs.iter().map(count_bytes).sum());
        Ok(Self {
            runs,
            bucket_count: boundaries.len() + 1,
            _memory: memory,
        })
    }

    /// Returns the entries of `bucket` in the order of their origins.
    pub fn read_bucket<S: StateSpace>(
        &self,
        space: &S,
        context: &mut S::Context,
        bucket: usize,
    ) -> Vec<u64> {
        let get_range =
            |run: &Run| run.bucket_starts[bucket] as usize..run.bucket_starts[bucket + 1] as usize;
        let (stride, mut sorted) = (space.get_entry_length(), Vec::new());
        let mut entries = Vec::with_capacity(
            self.runs
                .iter()
                .map(|it| get_range(it).len() * stride)
                .sum(),
        );
        for run in self.runs.iter().filter(|run| !get_range(run).is_empty()) {
            space.unpack_entries(context, &run.packed, get_range(run), &mut entries);
        }
        sort_entries(Rows::new(&entries, stride), &mut sorted);
        sorted
    }
}
