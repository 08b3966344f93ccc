//! A thread's tasks when shards split or move. The ledger checks a transfer like any traffic.

use std::sync::Arc;

use parking_lot::Mutex;

use super::chunk_stream::ChunkStream;
use super::round::Round;
use super::router::Destinations;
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

/// Returns a shard as parts. A core is never cut.
pub fn split_shard_into_parts<S: StateSpace>(
    context: &mut S::Context,
    shard: &OwnedShard<S>,
    MeasureShardsStep {
        part_size,
        first_level,
        ..
    }: MeasureShardsStep,
    destinations: &Destinations<S>,
) -> RoundResult<Vec<ShardPart>> {
    let (space, history) = (destinations.space, &shard.states.lock().history);
    let mut remaining_count =
        history.get_entry_count() - history.count_entries_below(first_level)?;
    let stride = remaining_count.div_ceil(MAX_SAMPLE_COUNT);
    let (mut placements, mut entries, mut position) = (Vec::new(), Vec::new(), 0..);
    let mut hashes = Vec::new();
    let (mut chunks, mut next_level) = (Vec::new(), first_level);
    while remaining_count > part_size.saturating_mul(2)
        && let Some(level) = history.find_next_level(next_level)?
    {
        chunks.extend(history.list_chunks(level)?);
        next_level = level + 1;
    }
    for chunk in chunks {
        space.get_compiled().check_abort()?;
        chunk.read_entries(space, context, &mut entries)?;
        space.hash_cores(context, &entries, &mut hashes);
        for (&hash, _) in
            (hashes.iter().zip(&mut position)).filter(|(_, position)| position % stride == 0)
        {
            placements.push(destinations.table.get_placement(hash));
        }
    }
    placements.sort_unstable();

    let create_part = |range, entry_count| ShardPart {
        assignment: Assignment {
            range,
            owner: destinations.shards.member,
            position: Position::default(),
        },
        entry_count,
    };
    let (mut parts, mut start, mut entry_count) = (Vec::new(), shard.range.start, 0);
    for equal_placements in placements.chunk_by(u64::eq) {
        if entry_count >= part_size {
            parts.push(create_part(start..equal_placements[0], entry_count));
            remaining_count -= std::mem::take(&mut entry_count);
            start = equal_placements[0];
        }
        entry_count += stride * equal_placements.len() as u64;
    }
    parts.push(create_part(start..shard.range.end, remaining_count));
    Ok(parts)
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
    let take_chunk = || Ok(chunks.lock().take_chunk()?);
    round.run_task_stream(entry_count as usize, take_chunk, |state, (level, chunk)| {
        let (context, mut entries) = (&mut state.context, Vec::new());
        chunk.read_entries(destinations.space, context, &mut entries)?;
        let channel = Channel::Transfers(level);
        (state.router).send_rows(channel, (&entries, Form::Entries), context, destinations)
    })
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
