//! One thread's outgoing messages.
//!
//! Successors for a local shard are inserted as soon as a buffer of them is full, so only new
//! states wait for the next round.

use fleetcheck_flat::specialize_constant;
use fleetcheck_model::{MemoryTracker, memory_shares};

use super::frontier::Frontier;
use super::owned_shards::OwnedShards;
use super::wire;
use crate::error::{RoundResult, ensure};
use crate::search::position::Position;
use crate::search::report::Traffic;
use crate::search::shard_map::{HASH_LIMIT, ShardMap};
use crate::space::{Form, StateSpace};
use crate::store::inbox::Channel;
use crate::store::memory::{MemoryBudget, Pressure};
use crate::{Hook, Outbox};

/// The words in one thread's buffers for local shards, and the bounds on each buffer.
const LOCAL_WORDS: usize = 1 << 16;
const LOCAL_FLUSH_WORDS: (usize, usize) = (256, 4096);
/// If the memory allows, a buffer of long entries has this many, so that their lookups overlap and share one lock.
const MIN_LOCAL_FLUSH_COUNT: usize = 128;
/// The words in one thread's buffers for other members, and the bounds on each buffer.
const REMOTE_WORDS: usize = 1 << 18;
const REMOTE_FLUSH_WORDS: (usize, usize) = (4096, 1 << 15);
/// A thread waits for a busy shard only once its full buffers have this many words, or have used up their share of the
/// memory. A large visited set takes a second to grow, and all threads have successors for it.
const MAX_DEFERRED_WORDS: usize = 1 << 21;

/// Maps a core hash to its buffer. The buffers are those of the owned shards, then those of the
/// members, and then one for messages that are not needed.
pub struct RoutingTable<'a> {
    map: &'a ShardMap,
    buffer_indexes: Vec<u32>,
    owned_count: usize,
    member_count: usize,
    pub is_all_local: bool,
    is_skewed: bool,
}

impl<'a> RoutingTable<'a> {
    /// The shards that have reached the position `end` get nothing.
    pub fn new<S: StateSpace>(
        shards: &'a OwnedShards<S>,
        member_count: usize,
        end: Option<Position>,
    ) -> Self {
        let (map, owned_count) = (&*shards.map, shards.owned.len());
        let mut owned_indexes = 0..;
        let buffer_indexes = map.shards.iter().map(|shard| {
            let index = match shard.owner == shards.member {
                true => owned_indexes.next().expect("the range is unbounded"),
                false => owned_count as u32 + shard.owner,
            };
            match end.is_some_and(|end| shard.position >= end) {
                true => (owned_count + member_count) as u32,
                false => index,
            }
        });
        let buffer_indexes = Vec::from_iter(buffer_indexes);
        let hooks = &shards.space.get_compiled().problem.hooks;
        Self {
            map,
            is_all_local: (buffer_indexes.iter()).all(|&index| (index as usize) < owned_count),
            buffer_indexes,
            owned_count,
            member_count,
            is_skewed: hooks.contains(Hook::SkewedHash),
        }
    }

    /// Returns the position of a core in the shard map.
    #[inline(always)]
    pub fn get_placement(&self, hash: u64) -> u64 {
        match cfg!(feature = "planted-faults") && self.is_skewed && !hash.is_multiple_of(16) {
            true => hash >> 32,
            false => hash >> (64 - HASH_LIMIT.ilog2()),
        }
    }

    #[inline(always)]
    fn find_buffer(&self, hash: u64) -> usize {
        self.buffer_indexes[self.map.find_shard(self.get_placement(hash))] as usize
    }
}

/// Where a round's messages go.
pub struct Destinations<'a, S: StateSpace> {
    pub space: &'a S,
    pub shards: &'a OwnedShards<S>,
    pub table: RoutingTable<'a>,
    pub outbox: &'a dyn Outbox,
    pub budget: &'a MemoryBudget,
}

#[derive(Default)]
struct Buffer {
    /// Entries for a local shard, and otherwise messages.
    rows: Vec<u64>,
    /// A multiple of the length of a row.
    flush_length: usize,
}

#[derive(Default)]
pub struct MessageRouter {
    /// `None` while all buffers are empty.
    channel: Option<Channel>,
    buffers: Vec<Buffer>,
    full_indexes: Vec<usize>,
    max_deferred_words: usize,
    /// The form in which rows are pushed on `channel`.
    form: Form,
    /// The buffer of each row of a batch.
    indexes: Vec<u32>,
    /// The messages for local shards that are not entries yet, and the buffer of each.
    local_messages: Vec<u64>,
    local_indexes: Vec<u32>,
    /// Present only while a level is expanded into local shards.
    pub frontier: Option<Frontier>,
    /// The messages that were sent to other members.
    pub remote_count: u64,
    pub sent: Traffic,
    pub received: Traffic,
}

impl MessageRouter {
    /// Discards what an interrupted round left behind.
    pub fn reset(&mut self) {
        if self.channel.take().is_some() {
            self.buffers.clear();
            self.full_indexes.clear();
            self.local_messages.clear();
            self.local_indexes.clear();
        }
    }

    pub fn get_form(&self) -> Form {
        self.form
    }

    /// Sets the channel of the following messages.
    pub fn select_channel<S: StateSpace>(
        &mut self,
        channel: Channel,
        context: &mut S::Context,
        destinations: &Destinations<S>,
    ) -> RoundResult {
        if self.channel == Some(channel) {
            return Ok(());
        }
        self.flush_all_buffers(context, destinations)?;
        self.channel = Some(channel);
        let table = &destinations.table;
        let entry_length = destinations.space.get_entry_length();
        let member_count = table.member_count.max(1);
        let [mut local_length, mut remote_length] = [
            (LOCAL_WORDS / table.owned_count.max(1), LOCAL_FLUSH_WORDS),
            (REMOTE_WORDS / member_count, REMOTE_FLUSH_WORDS),
        ]
        .map(|(length, (min, max))| length.clamp(min, max).next_multiple_of(entry_length));
        self.form = Form::Entries;
        let cache_bytes = destinations.budget.get_thread_cache_limit();
        let max_words = memory_shares::MESSAGE_BUFFERS.compute_bytes(cache_bytes) as usize / 8;
        self.max_deferred_words = (max_words / 2).min(MAX_DEFERRED_WORDS);
        let affordable_count = self.max_deferred_words / (entry_length * table.owned_count.max(1));
        local_length = local_length.max(entry_length * affordable_count.min(MIN_LOCAL_FLUSH_COUNT));
        if let (Some(length), false) = (destinations.space.get_message_length(), table.is_all_local)
        {
            // Messages can be longer than entries, and their buffers grow with that.
            let max_length = (max_words / member_count).max(remote_length);
            remote_length = (remote_length / entry_length * length)
                .min(max_length)
                .next_multiple_of(length);
            self.form = Form::Messages;
        }
        (self.buffers).resize_with(table.owned_count + table.member_count + 1, Buffer::default);
        let (local, remote) = self.buffers.split_at_mut(table.owned_count);
        local
            .iter_mut()
            .for_each(|buffer| buffer.flush_length = local_length);
        remote
            .iter_mut()
            .for_each(|buffer| buffer.flush_length = remote_length);
        Ok(())
    }

    /// Queues each of `rows`, which have the router's form, for the shard of the core with its hash.
    #[inline]
    pub fn push_rows(&mut self, table: &RoutingTable, hashes: &[u64], rows: &[u64]) {
        self.sent.count = self.sent.count.wrapping_add(hashes.len() as u64);
        if let ([index], Form::Entries) = (&table.buffer_indexes[..], self.form) {
            return self.append_words(*index as usize, rows);
        }
        // With all indexes known first, the processor sees early which rows share a buffer.
        let mut indexes = std::mem::take(&mut self.indexes);
        indexes.clear();
        indexes.extend(hashes.iter().map(|&hash| table.find_buffer(hash) as u32));
        if let Some(frontier) = &mut self.frontier {
            frontier.record_successors(&indexes);
        }
        match self.form {
            Form::Entries => self.append_rows(&indexes, rows),
            Form::Messages => {
                let messages = rows.chunks_exact((rows.len() / indexes.len().max(1)).max(1));
                for (&index, message) in indexes.iter().zip(messages) {
                    if (index as usize) < table.owned_count {
                        self.local_messages.extend_from_slice(message);
                        self.local_indexes.push(index);
                    } else {
                        self.append_words(index as usize, message);
                    }
                }
            }
        }
        self.indexes = indexes;
    }

    #[inline]
    fn append_rows(&mut self, indexes: &[u32], rows: &[u64]) {
        let length = (rows.len() / indexes.len().max(1)).max(1);
        specialize_constant!(length, LENGTH in 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 => {
            let rows = rows.chunks_exact(if LENGTH == 0 { length } else { LENGTH });
            for (&index, row) in indexes.iter().zip(rows) {
                self.append_words(index as usize, row);
            }
        });
    }

    #[inline(always)]
    fn append_words(&mut self, index: usize, words: &[u64]) {
        let buffer = &mut self.buffers[index];
        let missing_length = buffer.flush_length.wrapping_sub(buffer.rows.len() + 1);
        buffer.rows.extend_from_slice(words);
        if missing_length < words.len() {
            self.full_indexes.push(index);
        }
    }

    /// Sends `rows`, which have `form`, on `channel`.
    pub fn send_rows<S: StateSpace>(
        &mut self,
        channel: Channel,
        (rows, form): (&[u64], Form),
        context: &mut S::Context,
        destinations: &Destinations<S>,
    ) -> RoundResult {
        self.select_channel(channel, context, destinations)?;
        let (space, mut hashes) = (destinations.space, Vec::new());
        let rows = match form == self.form {
            true => rows.into(),
            false => space.convert_rows(context, rows, self.form),
        };
        match self.form {
            Form::Entries => space.hash_cores(context, &rows, &mut hashes),
            Form::Messages => space.hash_messages(context, &rows, &mut hashes),
        }
        self.push_rows(&destinations.table, &hashes, &rows);
        self.flush_full_buffers(context, destinations)
    }

    /// Passes on `messages` for local shards, which their sender has counted. Returns their number.
    pub fn receive_messages<S: StateSpace>(
        &mut self,
        channel: Channel,
        messages: &[u64],
        context: &mut S::Context,
        destinations: &Destinations<S>,
    ) -> RoundResult<u64> {
        self.select_channel(channel, context, destinations)?;
        let (space, table, mut hashes) = (destinations.space, &destinations.table, Vec::new());
        space.hash_messages(context, messages, &mut hashes);
        let indexes = Vec::from_iter(hashes.iter().map(|&hash| table.find_buffer(hash) as u32));
        ensure!(
            (indexes.iter()).all(|&index| (index as usize) < table.owned_count),
            "received a message for a shard that another member owns"
        );
        self.append_rows(
            &indexes,
            &space.convert_rows(context, messages, Form::Entries),
        );
        self.flush_full_buffers(context, destinations)?;
        Ok(indexes.len() as u64)
    }

    /// Sends `bytes`, which hold no entries, to another `member`.
    pub fn send_opaque_batch<S: StateSpace>(
        &mut self,
        member: u32,
        bytes: Vec<u8>,
        destinations: &Destinations<S>,
    ) -> RoundResult {
        let batch = wire::compress_batch(destinations.space, bytes);
        self.sent += wire::checksum_opaque_batch(&batch);
        Ok(destinations.outbox.send_batch(member as usize, batch)?)
    }

    /// Must follow `push_rows`.
    #[inline]
    pub fn flush_full_buffers<S: StateSpace>(
        &mut self,
        context: &mut S::Context,
        destinations: &Destinations<S>,
    ) -> RoundResult {
        if !self.local_indexes.is_empty() {
            let (mut messages, mut indexes) = (
                std::mem::take(&mut self.local_messages),
                std::mem::take(&mut self.local_indexes),
            );
            self.append_rows(
                &indexes,
                &destinations
                    .space
                    .convert_rows(context, &messages, Form::Entries),
            );
            messages.clear();
            indexes.clear();
            (self.local_messages, self.local_indexes) = (messages, indexes);
        }
        let mut deferred_words = 0;
        for position in (0..self.full_indexes.len()).rev() {
            let index = self.full_indexes[position];
            let word_count = self.buffers[index].rows.len();
            if self.flush_buffer(index, false, context, destinations)?
                || deferred_words + word_count > self.max_deferred_words
                    && self.flush_buffer(index, true, context, destinations)?
            {
                self.full_indexes.swap_remove(position);
            } else {
                deferred_words += word_count;
            }
        }
        Ok(())
    }

    /// Whether the frontier should finish its run, which waits for all busy shards.
    pub fn is_frontier_run_full(&self) -> bool {
        (self.frontier.as_ref()).is_some_and(|it| it.is_run_full(!self.full_indexes.is_empty()))
    }

    pub fn flush_all_buffers<S: StateSpace>(
        &mut self,
        context: &mut S::Context,
        destinations: &Destinations<S>,
    ) -> RoundResult {
        if self.channel.is_none() {
            return Ok(());
        }
        // Threads finish together. Without the first pass they would queue at each shard in turn.
        for may_wait in [false, true] {
            for index in 0..self.buffers.len() {
                if !self.buffers[index].rows.is_empty() {
                    self.flush_buffer(index, may_wait, context, destinations)?;
                }
            }
        }
        self.full_indexes.clear();
        self.channel = None;
        if let Some(frontier) = &mut self.frontier {
            frontier.finish_run(destinations.space, context);
        }
        Ok(())
    }

    /// Returns false if the buffer's shard is busy, unless the thread `may_wait`.
    fn flush_buffer<S: StateSpace>(
        &mut self,
        index: usize,
        may_wait: bool,
        context: &mut S::Context,
        destinations: &Destinations<S>,
    ) -> RoundResult<bool> {
        let channel = self.channel.expect("messages have a channel");
        let (space, table) = (destinations.space, &destinations.table);
        let buffer = &mut self.buffers[index];
        let rows = &buffer.rows[..];
        let count_messages = || {
            (rows.len()
                / space
                    .get_message_length()
                    .unwrap_or_else(|| space.get_entry_length())) as u64
        };
        if let Some(shard) = destinations.shards.owned.get(index) {
            let mut knows_new_rows = false;
            if matches!(channel, Channel::Successors(_)) {
                let states =
                    (shard.states.try_lock()).or_else(|| may_wait.then(|| shard.states.lock()));
                let Some(mut states) = states else {
                    return Ok(false);
                };
                states.insert_entries(context, rows)?;
                knows_new_rows = states.is_warm();
            } else {
                (shard.inbox.lock()).push_buffer(space, context, channel, rows)?;
            }
            match &mut self.frontier {
                Some(frontier)
                    if knows_new_rows && destinations.budget.get_pressure() == Pressure::None =>
                {
                    frontier.record_insertion(index, rows, space.list_new_rows(context));
                }
                frontier => *frontier = None,
            }
        } else if index < table.owned_count + table.member_count {
            let member = index - table.owned_count;
            let batch = wire::encode_batch(space, context, channel, rows)?;
            self.remote_count += count_messages();
            self.sent += wire::checksum_batch(&batch);
            destinations.outbox.send_batch(member, batch)?;
        } else {
            self.sent.count = self.sent.count.wrapping_sub(count_messages());
        }
        buffer.rows.clear();
        buffer.rows.shrink_to(2 * buffer.flush_length);
        Ok(true)
    }
}
