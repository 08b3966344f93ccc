//! A thread's tasks when shards split or move. The ledger checks a transfer like any traffic.

use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use super::chunk_stream::ChunkStream;
use super::round::Round;
use super::router::Destinations;
use super::threads::ThreadState;
use crate::error::RoundResult;
use crate::search::placement::Piece;
use crate::search::shard_map::Assignment;
use crate::search::step::MeasureShardsStep;
use crate::space::{Form, StateSpace};
use crate::store::OwnedShard;
use crate::store::inbox::Channel;

/// A shard is cut by the placements of at most about this many of its entries.
const MAX_SAMPLE_COUNT: u64 = 1 << 16;

/// Returns a shard as pieces. A core is never cut.
pub fn split_shard_into_pieces<S: StateSpace>(
    context: &mut S::Context,
    shard: &OwnedShard<S>,
    MeasureShardsStep {
        piece_size,
        first_level,
        ..
    }: MeasureShardsStep,
    destinations: &Destinations<S>,
) -> RoundResult<Vec<Piece>> {
    let (space, history) = (destinations.space, &shard.states.lock().history);
    let indexes = history.count_chunks_below(first_level)?..history.get_chunk_count();
    let mut remaining_count =
        history.get_entry_count() - history.count_entries_below(first_level)?;
    let stride = remaining_count.div_ceil(MAX_SAMPLE_COUNT);
    let (mut placements, mut entries, mut position) = (Vec::new(), Vec::new(), 0..);
    let mut hashes = Vec::new();
    for index in indexes.filter(|_| remaining_count > 2 * piece_size) {
        space.get_compiled().check_abort()?;
        history
            .get_chunk(index)?
            .read_entries(space, context, &mut entries)?;
        space.hash_cores(context, &entries, &mut hashes);
        for (&hash, _) in
            (hashes.iter().zip(&mut position)).filter(|(_, position)| position % stride == 0)
        {
            placements.push(destinations.table.get_placement(hash));
        }
    }
    placements.sort_unstable();

    let create_piece = |range, entry_count| Piece {
        assignment: Assignment {
            range,
            owner: destinations.shards.member,
            level_count: shard.level_count.load(Relaxed),
        },
        entry_count,
    };
    let (mut pieces, mut start, mut entry_count) = (Vec::new(), shard.range.start, 0);
    for equal_placements in placements.chunk_by(u64::eq) {
        if entry_count >= piece_size {
            pieces.push(create_piece(start..equal_placements[0], entry_count));
            remaining_count -= std::mem::take(&mut entry_count);
            start = equal_placements[0];
        }
        entry_count += stride * equal_placements.len() as u64;
    }
    pieces.push(create_piece(start..shard.range.end, remaining_count));
    Ok(pieces)
}

/// Sends every level of the shards that the map no longer has, and empties them.
pub fn redistribute_shards<S: StateSpace>(round: &mut Round<S>) -> RoundResult {
    let (destinations, retired) = (round.destinations, &round.destinations.shards.retired);
    (retired.iter()).for_each(|shard| shard.states.lock().discard_table());
    // A change of level flushes every buffer, so all shards go through the levels together.
    let chunks = ChunkStream::new(retired)?;
    let (chunk_count, chunks) = (chunks.chunk_count, Mutex::new(chunks));
    let take_chunk = || Ok(chunks.lock().take_chunk()?);
    round.run_task_stream(chunk_count, take_chunk, |state, (level, chunk)| {
        let (context, mut entries) = (&mut state.context, Vec::new());
        chunk.read_entries(destinations.space, context, &mut entries)?;
        let channel = Channel::Transfers(level);
        (state.router).send_rows(channel, (&entries, Form::Entries), context, destinations)
    })?;
    retired.iter().for_each(|shard| shard.clear());
    Ok(())
}

/// Inserts the transferred levels of a new shard.
pub fn install_shard<S: StateSpace>(
    ThreadState {
        context, router, ..
    }: &mut ThreadState<S>,
    shard: &OwnedShard<S>,
) -> RoundResult {
    let (mut states, mut inbox) = (shard.states.lock(), shard.inbox.lock());
    while let Some(channel @ Channel::Transfers(level)) = inbox.get_first_channel() {
        states.insert_inbox(context, &mut inbox, channel)?;
        router.received.count += states.get_open_count();
        states.close_level(context, level, true)?;
        states.spill_closed_levels(context)?;
    }
    states.spill_if_over_budget(context)
}
