//! A thread's tasks when shards split or move. The ledger checks a transfer like any traffic.

use std::sync::Arc;

use parking_lot::Mutex;

use super::chunk_stream::ChunkStream;
use super::round::Round;
use super::threads::ThreadState;
use crate::error::RoundResult;
use crate::search::placement::ShardPart;
use crate::search::position::Position;
use crate::search::shard_map::Assignment;
use crate::search::step::MeasureShardsStep;
use crate::space::{Form, StateSpace};
use crate::store::OwnedShard;
use crate::store::inbox::Channel;

/// A shard is cut by the placements of at most about this many of its entries.
const MAX_SAMPLE_COUNT: u64 = 1 << 16;

/// Returns the owned shards as parts. All threads sample those that are too large, which may be very few.
pub fn split_shards_into_parts<S: StateSpace>(
    round: &mut Round<S>,
    MeasureShardsStep {
        part_size,
        first_level,
        ..
    }: MeasureShardsStep,
) -> RoundResult<Vec<ShardPart>> {
    let (destinations, space) = (round.destinations, round.destinations.space);
    let (mut tasks, mut entry_counts) = (Vec::new(), Vec::new());
    for (index, shard) in destinations.shards.owned.iter().enumerate() {
        let history = &shard.states.lock().history;
        let entry_count = history.get_entry_count() - history.count_entries_below(first_level)?;
        entry_counts.push(entry_count);
        let (mut position, mut next_level) = (0_usize, first_level);
        while entry_count > part_size.saturating_mul(2)
            && let Some(level) = history.find_next_level(next_level)?
        {
            for chunk in history.list_chunks(level)? {
                position += chunk.range.len();
                tasks.push((index, position - chunk.range.len(), chunk));
            }
            next_level = level + 1;
        }
    }
    let mut samples = round.run_slices(&tasks, |state, (index, position, chunk), _| {
        let (mut entries, mut hashes) = (Vec::new(), Vec::new());
        chunk.read_entries(space, &mut state.context, &mut entries)?;
        let entries = entries.chunks_exact(space.get_entry_length());
        let sampled = sample_chunk(entries, *position, entry_counts[*index]);
        let sampled = Vec::from_iter(sampled.flatten().copied());
        space.hash_cores(&mut state.context, &sampled, &mut hashes);
        let placements = hashes
            .iter()
            .map(|&it| destinations.table.get_placement(it));
        Ok(Vec::from_iter(placements))
    })?;
    round.threads.pool.sort_values(&mut samples);
    let shards = destinations.shards.owned.iter().zip(entry_counts);
    let parts = shards.flat_map(|(shard, entry_count)| {
        let [start, end] = [shard.range.start, shard.range.end]
            .map(|bound| samples.partition_point(|&it| it < bound));
        let whole = ShardPart {
            assignment: Assignment {
                range: shard.range.clone(),
                owner: destinations.shards.member,
                position: Position::default(),
            },
            entry_count,
        };
        split_part(whole, &samples[start..end], part_size)
    });
    Ok(parts.collect())
}

fn compute_sample_stride(entry_count: u64) -> u64 {
    entry_count.div_ceil(MAX_SAMPLE_COUNT)
}

/// Selects those `entries` that belong to the sample of a shard of `entry_count`. The first has `position` in that shard.
fn sample_chunk<T>(
    entries: impl Iterator<Item = T>,
    position: usize,
    entry_count: u64,
) -> impl Iterator<Item = T> {
    let stride = compute_sample_stride(entry_count) as usize;
    (entries.skip(position.next_multiple_of(stride) - position)).step_by(stride)
}

/// Cuts `whole` by the ascending `placements` of its sample. A core is never cut.
fn split_part(whole: ShardPart, placements: &[u64], part_size: u64) -> Vec<ShardPart> {
    let (stride, mut remaining_count) =
        (compute_sample_stride(whole.entry_count), whole.entry_count);
    let create_part = |range, entry_count| ShardPart {
        assignment: Assignment {
            range,
            ..whole.assignment.clone()
        },
        entry_count,
    };
    let (mut parts, mut start, mut entry_count) = (Vec::new(), whole.assignment.range.start, 0);
    for equal_placements in placements.chunk_by(u64::eq) {
        if entry_count >= part_size {
            parts.push(create_part(start..equal_placements[0], entry_count));
            remaining_count -= std::mem::take(&mut entry_count);
            start = equal_placements[0];
        }
        entry_count += stride * equal_placements.len() as u64;
    }
    parts.push(create_part(
        start..whole.assignment.range.end,
        remaining_count,
    ));
    parts
}

/// Sends every level of the shards that the map no longer has. Their chains stay.
pub fn redistribute_shards<S: StateSpace>(round: &mut Round<S>) -> RoundResult {
    let (destinations, retired) = (round.destinations, &round.destinations.shards.retired);
    round.run_tasks(retired, |state, shard| {
        let mut states = shard.states.lock();
        states.discard_open_level(&mut state.context);
        states.discard_table();
        Ok(())
    })?;
    // A change of level flushes every buffer, so all shards go through the levels together.
    let chunks = Mutex::new(ChunkStream::new(retired)?);
    let count_entries = |shard: &Arc<OwnedShard<S>>| shard.states.lock().history.get_entry_count();
    let entry_count: u64 = retired.iter().map(count_entries).sum();
    let take_chunks = || Ok(chunks.lock().take_block_chunks()?);
    round.run_task_stream(
        entry_count as usize,
        take_chunks,
        |state, (level, chunks)| {
            let (context, mut entries) = (&mut state.context, Vec::new());
            chunks.iter().try_for_each(|chunk| {
                chunk.read_entries(destinations.space, context, &mut entries)?;
                let channel = Channel::Transfers(level);
                (state.router).send_rows(channel, (&entries, Form::Entries), context, destinations)
            })
        },
    )
}

/// Inserts the transferred levels of a new shard, which then has `level_count`.
pub fn install_shard<S: StateSpace>(
    ThreadState {
        context, router, ..
    }: &mut ThreadState<S>,
    shard: &OwnedShard<S>,
    level_count: u32,
) -> RoundResult {
    let (mut states, mut inbox) = (shard.states.lock(), shard.inbox.lock());
    while let Some(channel @ Channel::Transfers(level)) = inbox.get_first_channel() {
        // After an abort, the entries would otherwise stay as candidates of an earlier, empty level.
        if states.get_level_count() < level {
            states.close_level(context, level - 1, true)?;
        }
        states.insert_inbox(context, &mut inbox, channel)?;
        router.received.count += states.take_inserted_count();
        states.close_level(context, level, true)?;
        states.spill_closed_levels(context)?;
    }
    if states.get_level_count() < level_count {
        states.close_level(context, level_count - 1, true)?;
    }
    states.spill_if_over_budget(context)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A core with many entries, and cores with one each, in chunks that are shorter and longer than the stride.
    #[test]
    fn a_shard_that_is_sampled_by_chunks_is_cut_into_parts_of_the_requested_size() {
        let (entry_count, part_size, hot_placement) = (1_000_003, 50_000, 1 << 19);
        let random = &mut fastrand::Rng::with_seed(0);
        let placements = Vec::from_iter((0..entry_count).map(|_| match random.u8(..5) {
            0 => hot_placement,
            _ => random.u64(..1 << 20),
        }));
        let (mut samples, mut position) = (Vec::new(), 0);
        while position < placements.len() {
            let chunk = placements[position..].iter().take(random.usize(1..40));
            samples.extend(sample_chunk(chunk.clone(), position, entry_count));
            position += chunk.len();
        }
        let stride = compute_sample_stride(entry_count) as usize;
        assert!(stride > 1 && samples.iter().eq(placements.iter().step_by(stride)));
        samples.sort_unstable();
        let assignment = Assignment {
            range: 0..1 << 20,
            owner: 0,
            position: Position::default(),
        };
        let parts = split_part(
            ShardPart {
                assignment,
                entry_count,
            },
            &samples,
            part_size,
        );
        assert_eq!(
            parts.iter().map(|it| it.entry_count).sum::<u64>(),
            entry_count
        );
        let mut end = 0;
        for part in &parts {
            let range = &part.assignment.range;
            assert_eq!(range.start, std::mem::replace(&mut end, range.end));
            let actual_count = placements.iter().filter(|it| range.contains(it)).count() as u64;
            assert!(
                actual_count.abs_diff(part.entry_count) < part_size / 10,
                "{part:?} has {actual_count} entries"
            );
            assert!(
                range.contains(&hot_placement) || part.entry_count < part_size * 101 / 100,
                "{part:?}"
            );
        }
        assert_eq!(end, 1 << 20);
    }
}
