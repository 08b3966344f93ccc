//! One thread's outgoing messages.
//!
//! Successors for a local shard are inserted as soon as a buffer of them is full, so only new
//! states wait for the next round.

use fleetcheck_flat::specialize_constant;

use super::owned_shards::OwnedShards;
use super::wire;
use crate::error::{RoundResult, ensure};
use crate::search::report::Traffic;
use crate::search::shard_map::{HASH_LIMIT, ShardMap};
use crate::space::StateSpace;
use crate::store::inbox::Channel;
use crate::store::memory::{MemoryBudget, Pressure};
use crate::store::sender_log::SenderLog;
use crate::{Hook, Outbox};

/// The words in one thread's buffers for local shards, and the bounds on each buffer.
const LOCAL_WORDS: usize = 1 << 16;
const LOCAL_FLUSH_WORDS: (usize, usize) = (256, 4096);
/// Likewise for other members.
const REMOTE_WORDS: usize = 1 << 18;
const REMOTE_FLUSH_WORDS: (usize, usize) = (4096, 1 << 15);
/// A thread waits for a shard's lock only once its buffer is this many times too full.
const MAX_OVERFLOW_FACTOR: usize = 4;

/// Maps a core hash to its buffer. The buffers are those of the owned shards, then those of the
/// members, and then one for messages that are not needed.
pub struct RoutingTable<'a> {
    map: &'a ShardMap,
    buffer_indexes: Vec<u32>,
    owned_count: usize,
    member_count: usize,
    is_skewed: bool,
}

impl<'a> RoutingTable<'a> {
    /// The shards that already hold `level` get nothing.
    pub fn new<S: StateSpace>(
        shards: &'a OwnedShards<S>,
        member_count: usize,
        level: Option<u32>,
    ) -> Self {
        let (map, owned_count) = (&*shards.map, shards.owned.len());
        let mut owned_indexes = 0..;
        let buffer_indexes = map.shards.iter().map(|shard| {
            let index = match shard.owner == shards.member {
                true => owned_indexes.next().expect("the range is unbounded"),
                false => owned_count as u32 + shard.owner,
            };
            match level.is_some_and(|level| shard.level_count > level) {
                true => (owned_count + member_count) as u32,
                false => index,
            }
        });
        let hooks = &shards.space.get_compiled().problem.hooks;
        Self {
            map,
            buffer_indexes: buffer_indexes.collect(),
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

    pub fn is_local(&self, hash: u64) -> bool {
        self.find_buffer(hash) < self.owned_count
    }
}

/// Where a round's messages go.
pub struct Destinations<'a, S: StateSpace> {
    pub space: &'a S,
    pub shards: &'a OwnedShards<S>,
    pub table: RoutingTable<'a>,
    pub outbox: &'a dyn Outbox,
    pub log: &'a SenderLog,
    pub budget: &'a MemoryBudget,
}

#[derive(Default)]
struct Buffer {
    entries: Vec<u64>,
    /// A multiple of the length of a message.
    flush_length: usize,
}

#[derive(Default)]
pub struct Router {
    /// `None` while all buffers are empty.
    channel: Option<Channel>,
    buffers: Vec<Buffer>,
    full_indexes: Vec<usize>,
    /// The buffer of each message of a batch.
    indexes: Vec<u32>,
    pub sent: Traffic,
    pub received: Traffic,
}

impl Router {
    /// Discards what an interrupted round left behind.
    pub fn reset(&mut self) {
        if self.channel.take().is_some() {
            self.buffers.clear();
            self.full_indexes.clear();
        }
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
        let message_length = destinations.space.get_entry_length();
        let [local_length, remote_length] = [
            (LOCAL_WORDS / table.owned_count.max(1), LOCAL_FLUSH_WORDS),
            (REMOTE_WORDS / table.member_count.max(1), REMOTE_FLUSH_WORDS),
        ]
        .map(|(length, (min, max))| length.clamp(min, max).next_multiple_of(message_length));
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

    /// Queues each of `messages` for the shard of the core with its hash.
    #[inline]
    pub fn push_messages(&mut self, table: &RoutingTable, hashes: &[u64], messages: &[u64]) {
        self.sent.count = self.sent.count.wrapping_add(hashes.len() as u64);
        if let [index] = table.buffer_indexes[..] {
            return self.append_words(index as usize, messages);
        }
        // With all indexes known first, the processor sees early which messages share a buffer.
        let mut indexes = std::mem::take(&mut self.indexes);
        indexes.clear();
        indexes.extend(hashes.iter().map(|&hash| table.find_buffer(hash) as u32));
        let length = (messages.len() / hashes.len().max(1)).max(1);
        specialize_constant!(length, LENGTH in 1 | 2 | 3 | 4 | 5 | 6 => {
            let messages = messages.chunks_exact(if LENGTH == 0 { length } else { LENGTH });
            for (&index, message) in indexes.iter().zip(messages) {
                self.append_words(index as usize, message);
            }
        });
        self.indexes = indexes;
    }

    #[inline(always)]
    fn append_words(&mut self, index: usize, words: &[u64]) {
        let buffer = &mut self.buffers[index];
        let missing_length = buffer.flush_length.wrapping_sub(buffer.entries.len() + 1);
        buffer.entries.extend_from_slice(words);
        if missing_length < words.len() {
            self.full_indexes.push(index);
        }
    }

    /// Sends `messages` on `channel`. If they `have_arrived`, all must be for local shards, and
    /// their sender has counted them.
    pub fn send_messages<S: StateSpace>(
        &mut self,
        channel: Channel,
        messages: &[u64],
        have_arrived: bool,
        context: &mut S::Context,
        destinations: &Destinations<S>,
    ) -> RoundResult {
        self.select_channel(channel, context, destinations)?;
        let (space, table) = (destinations.space, &destinations.table);
        let previous_count = self.sent.count;
        let mut hashes = Vec::new();
        space.hash_cores(context, messages, &mut hashes);
        ensure!(
            !have_arrived || hashes.iter().all(|&hash| table.is_local(hash)),
            "received a message for a shard that another member owns"
        );
        self.push_messages(table, &hashes, messages);
        if have_arrived {
            self.sent.count = previous_count;
        }
        self.flush_full_buffers(context, destinations)
    }

    /// Sends `bytes`, which hold no entries, to another `member`.
    pub fn send_opaque_batch<S: StateSpace>(
        &mut self,
        member: u32,
        bytes: Vec<u8>,
        destinations: &Destinations<S>,
    ) -> RoundResult {
        let batch = wire::compress_batch(destinations.space, bytes);
        self.sent += wire::tally_opaque_batch(&batch);
        Ok(destinations.outbox.send_batch(member as usize, batch)?)
    }

    #[inline]
    pub fn flush_full_buffers<S: StateSpace>(
        &mut self,
        context: &mut S::Context,
        destinations: &Destinations<S>,
    ) -> RoundResult {
        for position in (0..self.full_indexes.len()).rev() {
            let index = self.full_indexes[position];
            let buffer = &self.buffers[index];
            let may_wait = buffer.entries.len() >= MAX_OVERFLOW_FACTOR * buffer.flush_length;
            if self.flush_buffer(index, may_wait, context, destinations)? {
                self.full_indexes.swap_remove(position);
            }
        }
        Ok(())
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
                if !self.buffers[index].entries.is_empty() {
                    self.flush_buffer(index, may_wait, context, destinations)?;
                }
            }
        }
        self.full_indexes.clear();
        self.channel = None;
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
        let entries = &buffer.entries[..];
        if let Some(shard) = destinations.shards.owned.get(index) {
            let mut states = None;
            if matches!(channel, Channel::Successors(_))
                && destinations.budget.update_pressure()? < Pressure::Tables
            {
                states =
                    (shard.states.try_lock()).or_else(|| may_wait.then(|| shard.states.lock()));
                if states.is_none() {
                    return Ok(false);
                }
            }
            match states.filter(|states| states.is_loaded()) {
                Some(mut states) => states.insert_entries(context, entries)?,
                None => (shard.inbox.lock()).push_buffer(space, context, channel, entries)?,
            }
        } else if index < table.owned_count + table.member_count {
            let member = index - table.owned_count;
            let batch = wire::encode_batch(space, context, channel, entries)?;
            self.sent += wire::tally_batch(&batch);
            destinations.log.append_batch(member, &batch);
            destinations.outbox.send_batch(member, batch)?;
        } else {
            let count = entries.len() / space.get_entry_length();
            self.sent.count = self.sent.count.wrapping_sub(count as u64);
        }
        buffer.entries.clear();
        buffer.entries.shrink_to(2 * buffer.flush_length);
        Ok(true)
    }
}
