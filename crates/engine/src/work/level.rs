//! A member's part of a level: it closes the level in every shard, and then expands it in pieces.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fleetcheck_model::memory_shares;
use parking_lot::Mutex;

use super::dictionary_bound::{DictionaryGrowth, can_clear_dictionaries};
use super::executor::RoundInput;
use super::frontier::{Frontier, TaskQueues};
use super::level_numbers::LevelNumbers;
use super::origin_order::{OrderedEntries, list_windows};
use super::round::Round;
use super::router::Destinations;
use super::threads::ThreadState;
use super::wire;
use crate::CountChecksum;
use crate::error::{Interruption, RoundResult, ensure};
use crate::search::forecast::estimate_growth;
use crate::search::ledger::Ledger;
use crate::search::level_report::LevelReport;
use crate::search::levels::Level;
use crate::search::position::{Position, WHOLE};
use crate::search::step::LevelStep;
use crate::search::width::{get_widening_threshold, predicts_wide_level};
use crate::space::{Form, StateSpace, Visit};
use crate::store::OwnedShard;
use crate::store::chunk::ChunkSlice;
use crate::store::encoding::get_chunk_length;
use crate::store::inbox::Channel;
use crate::store::memory::{MemoryAccount, Pressure};

/// A search on a single shard ends its round after about this many entries, so that it reports
/// progress, plans and saves checkpoints.
const MAX_NARROW_ENTRIES: u64 = 1 << 14;
const MAX_NARROW_TIME: std::time::Duration = std::time::Duration::from_millis(20);
/// Clearing small dictionaries often costs less than a codec with more columns, so a choice assumes this much memory.
const MIN_CHOICE_BYTES: u64 = 128 << 20;
/// A new codec converts all stored states. Unless the dictionaries outgrow their memory, that pays only if the rest of the
/// search is this large, relative to the ledger.
const MIN_GROWTH_FOR_CODEC_CHOICE: f64 = 0.9;

/// Closes `level` of `shard`. Returns it with its entries. If it
/// `may_pause`, it returns `None` when garbage should be collected first.
fn close_level<S: StateSpace>(
    state: &mut ThreadState<S>,
    shard: &OwnedShard<S>,
    level: u32,
    may_pause: bool,
) -> RoundResult<Option<(Level, Vec<u64>)>> {
    let mut states = shard.states.lock();
    ensure!(
        states.get_level_count() == level,
        "a shard with {} levels cannot close level {level}",
        states.get_level_count()
    );
    let _workspace = states.reserve_workspace();
    state.router.received.count += states.take_inserted_count();
    let context = &mut state.context;
    if may_pause && !states.prepare_level(context)? {
        return Ok(None);
    }
    let closed = states.close_level(context, level, false)?;
    states.spill_if_over_budget(context)?;
    Ok(Some(closed))
}

/// Lets the space change the form of entries, unless a shard still holds some.
fn update_encoding<S: StateSpace>(
    destinations: &Destinations<S>,
    step: LevelStep,
    ledger: &Ledger,
) {
    let has_entries = |shard: &Arc<OwnedShard<S>>| {
        shard.states.lock().has_open_entries() || shard.inbox.lock().get_first_channel().is_some()
    };
    if !destinations.shards.owned.iter().any(has_entries) {
        let (available_bytes, free_bytes) = (
            destinations.budget.get_available_bytes(),
            destinations.budget.get_free_bytes(),
        );
        let is_due = step.may_change_encoding
            || free_bytes
                < memory_shares::MIN_FREE_WITHOUT_CODEC_CHOICE.compute_bytes(available_bytes);
        let is_due = is_due && estimate_growth(ledger) > MIN_GROWTH_FOR_CODEC_CHOICE;
        let available_bytes = match can_clear_dictionaries(destinations.shards) {
            true => available_bytes.max(MIN_CHOICE_BYTES),
            false => available_bytes,
        };
        (destinations.space).update_encoding(available_bytes, step.level, is_due);
    }
}

/// A state whose successors take more words is too slow to compare, and the attempt would need their memory again.
const MAX_COMPARED_SUCCESSOR_WORDS: usize = 1 << 19;

/// Checks and expands `entries`, which belong to `step`. Returns their count and checksum.
fn expand_entries<S: StateSpace>(
    state: &mut ThreadState<S>,
    entries: &[u64],
    step: LevelStep,
    destinations: &Destinations<S>,
) -> RoundResult<CountChecksum> {
    let (space, table) = (destinations.space, &destinations.table);
    let ThreadState {
        context,
        router,
        batch_sizer,
        sampler,
        findings,
        costs,
        expanded_count,
        ..
    } = state;
    let visit = Visit {
        is_checked: !step.is_replay,
        is_expanded: space.get_compiled().problem.max_depth != Some(step.level),
    };
    router.select_channel(Channel::Successors(step.level + 1), context, destinations)?;
    let (form, previous_time) = (router.get_form(), batch_sizer.busy_time);
    let mut has_large_expansion = false;
    batch_sizer.run_batches(space, entries, |batch| {
        space.expand_entries(context, batch, visit, form, findings, |hashes, rows| {
            has_large_expansion |= rows.len()
                > MAX_COMPARED_SUCCESSOR_WORDS * (batch.len() / space.get_entry_length());
            router.push_rows(table, hashes, rows);
        })?;
        router.flush_full_buffers(context, destinations)
    })?;
    costs.expansion_nanos += (batch_sizer.busy_time - previous_time).as_nanos() as u64;
    let entry_count = (entries.len() / space.get_entry_length()) as u64;
    costs.expanded_count += entry_count;
    *expanded_count += entry_count;
    let count_checksum = space.checksum_entries(context, entries)?;
    if visit.is_checked && !entries.is_empty() {
        space.count_entries(context, entries, count_checksum, visit, findings)?;
        // The interpreter replays a violation anyway.
        if findings.violation.is_none() && !has_large_expansion {
            sampler.compare_small_search(space, context, entries, visit, count_checksum.count)?;
            sampler.sample_entries(space, context, entries, visit, batch_sizer.busy_time)?;
        }
    }
    Ok(count_checksum)
}

fn expand_encoded_chunk<S: StateSpace>(
    state: &mut ThreadState<S>,
    chunk: &[u8],
    step: LevelStep,
    destinations: &Destinations<S>,
) -> RoundResult<CountChecksum> {
    let (_, messages) = wire::decode_batch(destinations.space, &mut state.context, chunk)?;
    let entries = (destinations.space).convert_rows(&mut state.context, &messages, Form::Entries);
    expand_entries(state, &entries, step, destinations)
}

/// Creates the report of one level, with the findings of all threads.
fn create_report<S: StateSpace>(
    round: &mut Round<S>,
    mut inserted: Level,
    expanded: CountChecksum,
) -> LevelReport {
    let mut report = LevelReport::default();
    for state in round.threads.pool.iterate_states() {
        report.findings.drain_from(&mut state.findings);
        report.expanded_entry_count += std::mem::take(&mut state.expanded_count);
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
        ..create_report(round, Level::default(), expanded)
    })
}

/// Closes `level` in the shards that do not hold it yet.
pub fn close_shards<S: StateSpace>(round: &mut Round<S>, level: u32) -> RoundResult {
    let (space, shards) = (round.destinations.space, &round.destinations.shards.owned);
    let is_open = |shard: &&Arc<OwnedShard<S>>| shard.states.lock().get_level_count() <= level;
    let mut pending = Vec::from_iter(shards.iter().rev().filter(is_open));
    // The merges need the memory of all buffers.
    if pending.iter().any(|shard| !shard.states.lock().is_warm()) {
        round.run_tasks(&pending, |state, shard| {
            shard.states.lock().compress_buffer(&mut state.context)
        })?;
    }
    // The longest merges are taken first, so that the threads finish together.
    pending.sort_by_cached_key(|shard| {
        let states = shard.states.lock();
        (!states.is_warm()).then(|| states.estimate_closing_cost())
    });
    let pending = Mutex::new(pending);
    let shard_count = pending.lock().len();
    (round.threads).run_until_idle(shard_count, round.destinations, |state| {
        let shard = pending.lock().pop()?;
        let result = (space.get_compiled().check_abort().map_err(Into::into))
            .and_then(|()| close_level(state, shard, level, true));
        Some(result.map(|closed| pending.lock().extend(closed.is_none().then_some(shard))))
    })
}

/// Expands the piece `step` of a closed level on all threads.
pub fn explore_piece<S: StateSpace>(
    round: &mut Round<S>,
    input: RoundInput,
    step: LevelStep,
    numbers: &mut LevelNumbers,
    growth: &mut DictionaryGrowth,
) -> RoundResult<LevelReport> {
    let destinations = round.destinations;
    let (shards, level) = (destinations.shards, step.level);
    growth.bound_dictionaries(round, level)?;
    let get_codec =
        || (destinations.space.get_key_form()).map(|form| std::ptr::from_ref(form.codec));
    let previous_codec = get_codec();
    update_encoding(destinations, step, &input.search.ledger);
    if get_codec() != previous_codec && destinations.budget.get_available_bytes() < MIN_CHOICE_BYTES
    {
        growth.forget_rate();
    }
    let mut inserted = Level::default();
    for shard in &shards.owned {
        let history = &shard.states.lock().history;
        let mut count_checksum = history.get_total_below(level + 1)?;
        if count_checksum.count == u128::MAX {
            return Err(Interruption::CountOverflow.into());
        }
        count_checksum -= history.get_total_below(level)?;
        inserted.count_checksum += count_checksum;
        inserted.entry_count +=
            history.count_entries_below(level + 1)? - history.count_entries_below(level)?;
    }
    let mut frontiers = take_frontiers(round, level, inserted.entry_count);
    let (mut listed_entry_count, mut expansion_time) = (0, Duration::ZERO);
    let (mut expanded, mut from) = (CountChecksum::default(), step.from);
    let mut is_last = false;
    // An empty piece has one interval too, which completes the queue of chunks.
    while !is_last {
        let interval =
            growth.select_interval(destinations, (level, inserted.entry_count), from..step.to);
        let (is_whole, previous_bytes) = (
            interval == (0..WHOLE),
            destinations.space.get_dictionary_bytes(),
        );
        (from, is_last) = (interval.end, interval.end == step.to);
        let list_cell = |(cell, fractions)| Ok((cell, round.list_piece(level, fractions)?));
        let cells = numbers.list_cells(interval).into_iter().map(list_cell);
        let cells = cells.collect::<RoundResult<Vec<_>>>()?;
        let chunks = cells.iter().flat_map(|(_, chunks)| chunks);
        let entry_count = chunks.map(|chunk| chunk.range.len() as u64).sum();
        let (frontiers, start) = (frontiers.take(), Instant::now());
        let uses_frontiers = destinations.space.uses_frontiers()
            && destinations.table.is_all_local
            && shards.owned.len() > 1
            && is_whole
            && !step.is_replay
            && destinations.budget.get_pressure() == Pressure::None;
        expanded += match uses_frontiers {
            true => {
                let chunks = cells.into_iter().flat_map(|(_, chunks)| chunks);
                expand_frontiers(round, frontiers, chunks.collect(), step)?
            }
            false => expand_chunks(round, input, cells, (step, is_last), numbers)?,
        };
        listed_entry_count += entry_count;
        growth.record_interval(destinations.space, previous_bytes, entry_count);
        if !is_last {
            growth.bound_dictionaries(round, level)?;
        }
        expansion_time += start.elapsed();
    }
    Ok(LevelReport {
        listed_entry_count,
        expansion_micros: expansion_time.as_micros() as u64,
        ..create_report(round, inserted, expanded)
    })
}

/// Removes the frontier of each thread. Returns them if they hold all `entry_count` entries of `level`.
fn take_frontiers<S: StateSpace>(
    round: &mut Round<S>,
    level: u32,
    entry_count: u64,
) -> Option<Vec<Option<Frontier>>> {
    let mut frontiers = Vec::from_iter((0..round.threads.pool.get_thread_count()).map(|_| None));
    for state in round.threads.pool.iterate_states() {
        frontiers[state.index] = state.frontier.take().filter(|it| it.level == level);
    }
    let tasks = frontiers.iter().flatten().flat_map(|it| &it.tasks);
    (tasks.map(|task| task.range.len() as u64).sum::<u64>() == entry_count).then_some(frontiers)
}

/// Expands `frontiers`, or else `chunks`, and records the next frontiers. Returns the count and checksum of the level.
fn expand_frontiers<S: StateSpace>(
    round: &mut Round<S>,
    mut frontiers: Option<Vec<Option<Frontier>>>,
    chunks: Vec<ChunkSlice>,
    step: LevelStep,
) -> RoundResult<CountChecksum> {
    let (destinations, space) = (round.destinations, round.destinations.space);
    let mut lists = vec![Vec::new(); round.threads.pool.get_thread_count()];
    match &mut frontiers {
        None => lists[0] = round.split_chunks(chunks),
        Some(frontiers) => {
            for (list, frontier) in lists.iter_mut().zip(frontiers) {
                list.extend(frontier.iter_mut().flat_map(|it| it.tasks.drain(..)));
            }
        }
    }
    let (queues, shards) = (TaskQueues::new(lists.into_iter()), destinations.shards);
    let has_started =
        Vec::from_iter((0..round.threads.pool.get_thread_count()).map(|_| AtomicBool::new(false)));
    let result = (round.threads).run_until_idle(usize::MAX, destinations, |state| {
        let (task, mut entries) = (queues.pop_task(state.index)?, Vec::new());
        if !has_started[state.index].swap(true, Relaxed) {
            let memory = MemoryAccount::new(&shards.storage.budget);
            state.router.frontier = Some(Frontier::new(step.level + 1, shards.owned.len(), memory));
        }
        let mut expand_task = || {
            if state.router.is_frontier_run_full() {
                (state.router).flush_all_buffers(&mut state.context, destinations)?;
            }
            task.read_entries(space, &mut state.context, &mut entries)?;
            expand_entries(state, &entries, step, destinations)
        };
        Some(expand_task())
    });
    for state in round.threads.pool.iterate_states() {
        state.frontier = state.router.frontier.take().filter(|_| result.is_ok());
    }
    result
}

/// Inserts what has arrived for the next level. Otherwise all would wait while the slowest member does that.
fn insert_early_batches<S: StateSpace>(
    state: &mut ThreadState<S>,
    input: RoundInput,
    destinations: &Destinations<S>,
) -> RoundResult {
    while input.search.sends_flat_entries()
        && let batches = (input.take_early_batches)()
        && !batches.is_empty()
    {
        destinations.space.get_compiled().check_abort()?;
        (batches.iter()).try_for_each(|batch| state.insert_early_batch(batch, destinations))?;
    }
    Ok(())
}

/// Expands the chunks of `cells`, except those that thieves take meanwhile. Returns their count and checksum.
/// Only the interval that `ends_piece` offers chunks to them.
fn expand_chunks<S: StateSpace>(
    round: &mut Round<S>,
    input: RoundInput,
    cells: Vec<(usize, Vec<ChunkSlice>)>,
    (step, ends_piece): (LevelStep, bool),
    numbers: &mut LevelNumbers,
) -> RoundResult<CountChecksum> {
    let (destinations, space, queue) = (round.destinations, round.destinations.space, input.chunks);
    let (mut expanded, is_stealing) = (CountChecksum::default(), step.is_stealing && ends_piece);
    // A sole shard keeps a level in order until it is cut into pieces.
    let needs_ordering = (space.get_compiled().get_description().key_word_count).is_some()
        && (destinations.shards.map.shards.len() > 1 || !step.is_whole());
    for (cell, chunks) in cells {
        numbers.load_cell(cell)?;
        let run_task = |state: &mut ThreadState<S>, entries: &mut [u64], remaining_count| {
            insert_early_batches(state, input, destinations)?;
            numbers.number_entries(space, entries)?;
            if !is_stealing || !queue.needs_chunk(remaining_count) {
                return expand_entries(state, entries, step, destinations);
            }
            let (context, channel) = (&mut state.context, Channel::Successors(step.level));
            let messages = space.convert_rows(context, entries, Form::Messages);
            queue.push_chunk(wire::encode_batch(space, context, channel, &messages)?);
            Ok(CountChecksum::default())
        };
        if !needs_ordering {
            let tasks = round.split_chunks(chunks);
            expanded += round.run_slices(&tasks, |state, task, remaining_count| {
                let mut entries = Vec::new();
                task.read_entries(space, &mut state.context, &mut entries)?;
                run_task(state, &mut entries, remaining_count)
            })?;
            continue;
        }
        for window in list_windows(round, &chunks) {
            let ordered = OrderedEntries::new(round, window)?;
            let buckets = Vec::from_iter(0..ordered.bucket_count);
            expanded += round.run_slices(&buckets, |state, &bucket, remaining_count| {
                let mut entries = ordered.read_bucket(space, &mut state.context, bucket);
                let tasks = entries.chunks_mut(get_chunk_length(space) * space.get_entry_length());
                let remaining_counts = (0..(remaining_count + 1) * tasks.len()).rev();
                let tasks = tasks.zip(remaining_counts);
                (tasks.map(|(entries, count)| run_task(state, entries, count))).sum()
            })?;
        }
    }
    if is_stealing {
        queue.mark_complete();
        expanded += (round.threads).run_until_idle(usize::MAX, destinations, |state| {
            let chunk = queue.pop_chunk()?;
            Some(expand_encoded_chunk(state, &chunk, step, destinations))
        })?;
    }
    Ok(expanded)
}

/// Whether `step` is a new level that the only shard has not closed yet. That of a cold shard may exceed the memory.
pub fn is_narrow<S: StateSpace>(round: &Round<S>, input: RoundInput, step: LevelStep) -> bool {
    let is_open = |shard: &Arc<OwnedShard<S>>| {
        let states = shard.states.lock();
        states.is_warm() && states.get_position() <= Position::new(step.level, WHOLE, 0)
    };
    input.search.ledger.sharding.width == 0
        && !step.is_replay
        && step.is_whole()
        && round.destinations.shards.owned.iter().all(is_open)
}

/// Runs new levels from `step` on, on the only shard and the calling thread, until one is wide,
/// has a violation or has no successors. A level then costs no barrier, report or task.
pub fn explore_narrow_levels<S: StateSpace>(
    round: &mut Round<S>,
    input: RoundInput,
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
    let start = Instant::now();
    loop {
        let previous_count = state.router.received.count;
        let (mut inserted, mut entries) =
            close_level(state, shard, step.level, false)?.expect("it does not pause");
        if report.levels.is_empty() && !entries.is_empty() {
            let (context, entry_count) = (&mut state.context, inserted.entry_count as usize);
            let packed = space.pack_entries(context, &std::mem::take(&mut entries));
            update_encoding(destinations, step, &input.search.ledger);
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
            || !shard.states.lock().is_warm()
            || inserted.entry_count >= wide_count
            || entry_count >= MAX_NARROW_ENTRIES
            || report.levels.len() >= max_level_count
            || is_timed && start.elapsed() > MAX_NARROW_TIME
            || is_timed && predicts_wide_level(inserted.entry_count, state.router.sent.count)
        {
            report.findings.drain_from(&mut state.findings);
            report.listed_entry_count = entry_count;
            report.expanded_entry_count = std::mem::take(&mut state.expanded_count);
            report.expansion_micros = start.elapsed().as_micros() as u64;
            return Ok(report);
        }
        if problem.omits_last_firings() {
            (report.earlier_rule_weights).clone_from(&state.findings.statistics.rule_weights);
        }
    }
}
