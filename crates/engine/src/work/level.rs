//! A member's part of a level: it closes the level in every shard, and then expands it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use super::ranking::LevelNumbers;
use super::round::Round;
use super::router::Destinations;
use super::stealing::ChunkQueue;
use super::threads::ThreadState;
use super::wire;
use crate::Tally;
use crate::error::{RoundResult, ensure};
use crate::search::ledger::Level;
use crate::search::report::LevelReport;
use crate::search::step::LevelStep;
use crate::search::width::get_widening_threshold;
use crate::space::{StateSpace, Visit};
use crate::store::OwnedShard;
use crate::store::history::ChunkSlice;
use crate::store::inbox::Channel;
use crate::store::sender_log::Replay;

/// A search on a single shard ends its round after about this many entries, so that it reports
/// progress, plans and saves checkpoints.
const MAX_NARROW_ENTRIES: u64 = 1 << 14;
const MAX_NARROW_TIME: std::time::Duration = std::time::Duration::from_millis(20);

pub static PENDING: Mutex<std::collections::VecDeque<ChunkSlice>> = Mutex::new(std::collections::VecDeque::new());
pub static DEADLINE: Mutex<Option<std::time::Instant>> = Mutex::new(None);
pub static EXPANDED: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);

/// Inserts what waits in the inbox of `shard`, and closes `level`. Returns it with its entries. If it
/// `may_pause`, it returns `None` when garbage should be collected first.
fn close_level<S: StateSpace>(
    state: &mut ThreadState<S>,
    space: &S,
    shard: &OwnedShard<S>,
    level: u32,
    may_pause: bool,
) -> RoundResult<Option<(Level, Vec<u64>)>> {
    let (mut states, mut inbox) = (shard.states.lock(), shard.inbox.lock());
    let (context, _workspace) = (&mut state.context, states.reserve_workspace());
    while let Some(entries) = inbox.pop_buffer(space, context, Channel::Successors(level))? {
        space.get_compiled().check_abort()?;
        states.insert_entries(context, &entries)?;
    }
    if may_pause && !states.prepare_level(context)? {
        return Ok(None);
    }
    state.router.received.count += states.get_open_count();
    let closed = states.close_level(context, level, false)?;
    states.spill_if_over_budget(context)?;
    Ok(Some(closed))
}

/// Lets the space change the form of entries, unless a shard still holds some.
fn update_encoding<S: StateSpace>(destinations: &Destinations<S>, level: u32) {
    let has_entries = |shard: &Arc<OwnedShard<S>>| {
        shard.states.lock().get_open_count() > 0 || shard.inbox.lock().get_first_channel().is_some()
    };
    if !destinations.shards.owned.iter().any(has_entries) {
        (destinations.space).update_encoding(destinations.budget.get_available_bytes(), level);
    }
}

/// Checks and expands `entries`, which belong to `step`. Returns their tally.
fn expand_entries<S: StateSpace>(
    state: &mut ThreadState<S>,
    entries: &[u64],
    step: LevelStep,
    destinations: &Destinations<S>,
) -> RoundResult<Tally> {
    let (space, table) = (destinations.space, &destinations.table);
    let ThreadState {
        context,
        router,
        pacer,
        sampler,
        findings,
        ..
    } = state;
    let visit = Visit {
        is_checked: !step.is_replay,
        is_expanded: space.get_compiled().problem.max_depth != Some(step.level),
    };
    router.select_channel(Channel::Successors(step.level + 1), context, destinations)?;
    pacer.run_batches(space, entries, |batch| {
        space.expand_entries(context, batch, visit, findings, |hashes, entries| {
            router.push_messages(table, hashes, entries);
        })?;
        router.flush_full_buffers(context, destinations)
    })?;
    let tally = space.tally_entries(context, entries)?;
    if visit.is_checked && !entries.is_empty() {
        space.count_entries(context, entries, tally, visit, findings)?;
        // The interpreter replays a violation anyway.
        if findings.violation.is_none() {
            sampler.sample_entries(space, context, entries, visit, pacer.busy_time)?;
        }
    }
    Ok(tally)
}

fn expand_encoded_chunk<S: StateSpace>(
    state: &mut ThreadState<S>,
    chunk: &[u8],
    step: LevelStep,
    destinations: &Destinations<S>,
) -> RoundResult<Tally> {
    let mut entries = Vec::new();
    wire::decode_batch(destinations.space, &mut state.context, chunk, &mut entries)?;
    expand_entries(state, &entries, step, destinations)
}

/// Creates the report of one level, with the findings of all threads.
fn create_report<S: StateSpace>(
    round: &mut Round<S>,
    mut inserted: Level,
    expanded: Tally,
) -> LevelReport {
    let mut report = LevelReport::default();
    for state in round.threads.iterate_states() {
        report.findings.drain_from(&mut state.findings);
    }
    inserted.state_weight = report.findings.state_weight;
    inserted.max_successor_count = report.findings.max_successor_count;
    report.levels.push((inserted, expanded));
    report
}

/// Expands the chunks that this member took from another.
pub fn expand_stolen_chunks<S: StateSpace>(
    round: &mut Round<S>,
    chunks: &[Vec<u8>],
    step: LevelStep,
) -> RoundResult<LevelReport> {
    let destinations = round.destinations;
    let expanded = round.run_tasks(chunks, |state, chunk| {
        expand_encoded_chunk(state, chunk, step, destinations)
    })?;
    Ok(LevelReport {
        stolen_chunk_count: 1,
        ..create_report(round, Level::default(), if DEADLINE.lock().is_some() { Tally::default() } else { expanded })
    })
}

/// Sends what the log holds of the level of `step`. Returns the replay if it was complete.
fn replay_level<S: StateSpace>(
    round: &mut Round<S>,
    step: LevelStep,
) -> RoundResult<Option<Replay>> {
    let (destinations, space) = (round.destinations, round.destinations.space);
    let replay = (destinations.log).plan_replay(step.level, &destinations.shards.map);
    // A level that is new to the ledger must be checked, even if this member has logged it.
    let Some(replay) = replay.filter(|_| step.is_replay) else {
        return Ok(None);
    };
    let is_damaged = AtomicBool::new(false);
    // Re-expansion repeats the successors that were read before the damage, which is harmless.
    round.run_tasks(replay.get_offsets(), |state, &offset| {
        let batches = replay.read_batches(offset);
        is_damaged.fetch_or(batches.is_err(), Relaxed);
        let mut entries = Vec::new();
        for batch in batches.unwrap_or_default() {
            let context = &mut state.context;
            match wire::decode_batch(space, context, &batch, &mut entries)? {
                channel if channel == Channel::Successors(step.level) => {
                    expand_entries(state, &entries, step, destinations)?;
                }
                channel => {
                    (state.router).send_messages(channel, &entries, false, context, destinations)?
                }
            }
        }
        Ok(())
    })?;
    Ok((!is_damaged.into_inner()).then_some(replay))
}

/// Closes `level` in the shards that do not hold it yet.
pub fn close_shards<S: StateSpace>(round: &mut Round<S>, level: u32) -> RoundResult {
    let (space, shards) = (
        round.destinations.space,
        round.destinations.shards.owned.iter(),
    );
    let pending = Mutex::new(Vec::from_iter(
        shards
            .rev()
            .filter(|shard| shard.level_count.load(Relaxed) <= level),
    ));
    let shard_count = pending.lock().len();
    (round.threads).run_until_idle(shard_count, round.destinations, |state| {
        let shard = pending.lock().pop()?;
        let result = (space.get_compiled().check_abort().map_err(Into::into))
            .and_then(|()| close_level(state, space, shard, level, true));
        Some(result.map(|closed| pending.lock().extend(closed.is_none().then_some(shard))))
    })
}

/// Expands the closed level of `step` on all threads. If members steal, they share its entries
/// through `queue`.
pub fn explore_level<S: StateSpace>(
    round: &mut Round<S>,
    step: LevelStep,
    numbers: &LevelNumbers,
    queue: &ChunkQueue,
) -> RoundResult<LevelReport> {
    let destinations = round.destinations;
    let (shards, level) = (destinations.shards, step.level);
    update_encoding(destinations, level);
    let replay = replay_level(round, step)?;
    let (mut inserted, mut expanded, mut chunks) = (Level::default(), Tally::default(), Vec::new());
    for shard in &shards.owned {
        let history = &shard.states.lock().history;
        let mut tally = history.get_total_below(level + 1);
        tally -= history.get_total_below(level);
        inserted.tally += tally;
        match &replay {
            Some(replay) if replay.covers_range(&shard.range) => expanded += tally,
            _ => chunks.extend(history.list_chunks(level)),
        }
    }
    inserted.entry_count = chunks.iter().map(|chunk| chunk.range.len() as u64).sum();

    let sends_every_successor =
        replay.is_none() && (shards.map.shards.iter()).all(|shard| shard.level_count <= level + 1);
    if sends_every_successor && shards.map.get_sole_owner().is_none() {
        destinations.log.open_level(&shards.map, shards.member);
    }
    let result = expand_chunks(round, chunks, step, numbers, queue);
    let stolen_chunks = queue.take_stolen_chunks();
    for chunk in stolen_chunks.iter().flatten() {
        destinations.log.append_batch(shards.member as usize, chunk);
    }
    (destinations.log).close_level(level, result.is_ok() && stolen_chunks.is_some());
    expanded += result?;
    if DEADLINE.lock().is_some() {
        expanded = inserted.tally;
    }
    Ok(create_report(round, inserted, expanded))
}

/// Expands `chunks`, except those that thieves take from `queue` meanwhile. Returns their tally.
fn expand_chunks<S: StateSpace>(
    round: &mut Round<S>,
    chunks: Vec<ChunkSlice>,
    step: LevelStep,
    numbers: &LevelNumbers,
    queue: &ChunkQueue,
) -> RoundResult<Tally> {
    let (destinations, space) = (round.destinations, round.destinations.space);
    PENDING.lock().extend(round.split_chunks(chunks));
    let deadline = *DEADLINE.lock();
    let minimum = std::time::Instant::now() + std::time::Duration::from_millis(5);
    let mut expanded = round.threads.run_until_idle(usize::MAX, destinations, |state| {
        if deadline.is_some_and(|deadline| std::time::Instant::now() > deadline.max(minimum)) {
            return None;
        }
        let (slice, remaining_count) = { let mut pending = PENDING.lock(); (pending.pop_front()?, pending.len()) };
        Some((|| {
        let (context, mut entries) = (&mut state.context, Vec::new());
        slice.read_entries(space, context, &mut entries)?;
        numbers.number_entries(space, &mut entries)?;
        if !step.is_stealing || !queue.needs_chunk(remaining_count) {
            EXPANDED.fetch_add(slice.range.len() as u64, Relaxed);
            return expand_entries(state, &entries, step, destinations);
        }
        let channel = Channel::Successors(step.level);
        queue.push_chunk(wire::encode_batch(space, context, channel, &entries)?);
        Ok(Tally::default())
        })())
    })?;
    if step.is_stealing {
        queue.mark_complete();
        expanded += (round.threads).run_until_idle(usize::MAX, destinations, |state| {
            let chunk = queue.pop_chunk()?;
            Some(expand_encoded_chunk(state, &chunk, step, destinations))
        })?;
    }
    Ok(expanded)
}

/// Runs new levels from `step` on, on the only shard and the calling thread, until one is wide,
/// has a violation or has no successors. A level then costs no barrier, report or task.
pub fn explore_narrow_levels<S: StateSpace>(
    round: &mut Round<S>,
    mut step: LevelStep,
) -> RoundResult<LevelReport> {
    let destinations = round.destinations;
    let (space, shard) = (destinations.space, &destinations.shards.owned[0]);
    let problem = &space.get_compiled().problem;
    let wide_count = get_widening_threshold(&problem.tuning);
    // With a fixed threshold, the rounds of a search do not depend on the clock.
    let is_timed = problem.tuning.widening_threshold.is_none();
    let max_level_count = match problem.hooks.get_random_plans() {
        Some(plans) => plans.level_count.max(1) as usize,
        None => usize::MAX,
    };
    let state = round.threads.get_first_state(space);
    state.router.reset();
    let (mut report, mut entry_count) = (LevelReport::default(), 0);
    let start = std::time::Instant::now();
    loop {
        let previous_count = state.router.received.count;
        let (mut inserted, mut entries) =
            close_level(state, space, shard, step.level, false)?.expect("it does not pause");
        if report.levels.is_empty() && !entries.is_empty() {
            let (context, entry_count) = (&mut state.context, inserted.entry_count as usize);
            let packed = space.pack_entries(context, &std::mem::take(&mut entries));
            update_encoding(destinations, step.level);
            space.unpack_entries(context, &packed, 0..entry_count, &mut entries);
        }
        if !report.levels.is_empty() {
            let sent_count = std::mem::take(&mut state.router.sent.count);
            let received_count =
                std::mem::replace(&mut state.router.received.count, previous_count)
                    - previous_count;
            ensure!(
                sent_count == received_count,
                "ledger imbalance before {step:?}: sent {sent_count}, but received {received_count}"
            );
        }
        LevelNumbers::from_entries(space, step.numbering, &entries)
            .number_entries(space, &mut entries)?;
        let expanded = expand_entries(state, &entries, step, destinations)?;
        (state.router).flush_all_buffers(&mut state.context, destinations)?;
        inserted.state_weight = std::mem::take(&mut state.findings.state_weight);
        inserted.max_successor_count = std::mem::take(&mut state.findings.max_successor_count);
        step.numbering = inserted.get_next_numbering(step.numbering);
        report.levels.push((inserted, expanded));
        entry_count += inserted.entry_count;
        step.level += 1;
        if state.router.sent.count == 0
            || state.findings.violation.is_some()
            || inserted.entry_count >= wide_count
            || entry_count >= MAX_NARROW_ENTRIES
            || report.levels.len() >= max_level_count
            || is_timed && start.elapsed() > MAX_NARROW_TIME
        {
            report.findings.drain_from(&mut state.findings);
            return Ok(report);
        }
    }
}
