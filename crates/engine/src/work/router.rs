//! One thread's outgoing runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::MutexGuard;

use super::wire;
use crate::bits::fix_length;
use crate::checksum::CoreHash;
use crate::error::RoundResult;
use crate::search::ShardMap;
use crate::space::{LeafTable, Space};
use crate::store::{Inbox, OwnedShard, Run, SenderLog};
use crate::{EngineError, Outbox, Tally};

/// The memory of one thread's buffers for local shards, and likewise for other members.
const BUFFER_BYTES: usize = 1 << 20;
const MIN_FLUSH_BYTES: usize = 2 << 10;
const MAX_FLUSH_BYTES: usize = 128 << 10;
/// Longer runs are cut, to bound the size of a batch.
const MAX_REMOTE_RUN_LENGTH: usize = 1 << 14;

/// Where a round's runs go.
#[derive(Clone, Copy)]
pub struct Destinations<'a> {
    pub map: &'a ShardMap,
    /// For each shard of the map, the shard itself if this member owns it.
    pub shards: &'a [Option<Arc<OwnedShard>>],
    pub owned_count: usize,
    pub member_count: usize,
    /// The index of the inboxes to fill.
    pub inbox: usize,
    pub outbox: &'a dyn Outbox,
    pub log: &'a SenderLog,
    pub is_aborted: &'a AtomicBool,
}

impl Destinations<'_> {
    /// Locks the inbox that the previous round filled for `shard`.
    pub fn lock_arrivals<'a>(&self, shard: &'a OwnedShard) -> MutexGuard<'a, Inbox> {
        shard.inboxes[1 - self.inbox].lock()
    }

    #[inline(always)]
    pub fn check_abort(&self) -> Result<(), EngineError> {
        match self.is_aborted.load(Relaxed) {
            true => Err(EngineError::Aborted),
            false => Ok(()),
        }
    }
}

/// Buffers by destination, and which of them may hold data.
#[derive(Default)]
struct Buffers<T> {
    buffers: Vec<Vec<T>>,
    used: Vec<usize>,
    flush_length: usize,
}

impl<T> Buffers<T> {
    fn reset(&mut self, index_count: usize, destination_count: usize) {
        self.used
            .drain(..)
            .for_each(|index| self.buffers[index].clear());
        self.buffers.resize_with(index_count, Vec::new);
        let bytes = BUFFER_BYTES / destination_count.max(1);
        self.flush_length = bytes.clamp(MIN_FLUSH_BYTES, MAX_FLUSH_BYTES) / size_of::<T>();
    }

    #[inline(always)]
    fn get_buffer(&mut self, index: usize) -> &mut Vec<T> {
        if self.buffers[index].is_empty() {
            self.used.push(index);
        }
        &mut self.buffers[index]
    }
}

pub struct Router {
    space: Arc<Space>,
    local: Buffers<u64>,
    remote: Buffers<u8>,
    pub sent: Tally,
}

impl Router {
    pub fn new(space: Arc<Space>) -> Self {
        Self {
            space,
            local: Buffers::default(),
            remote: Buffers::default(),
            sent: Tally::default(),
        }
    }

    /// Discards what an interrupted round left behind.
    pub fn reset(&mut self, destinations: &Destinations) {
        self.local
            .reset(destinations.shards.len(), destinations.owned_count);
        self.remote
            .reset(destinations.member_count, destinations.member_count);
    }

    /// Returns the shard of a core.
    #[inline(always)]
    pub fn locate_core(&self, core: &[u64], destinations: &Destinations) -> (usize, CoreHash) {
        let hash = self.space.hasher.hash_core(core);
        (
            destinations
                .map
                .find_shard(self.space.hasher.get_placement(hash)),
            hash,
        )
    }

    /// Sends states of level `run.key` to their shard, unless it holds that level already. `W` is
    /// the length of the core, as in [`fix_length`].
    #[inline(never)]
    pub fn send_states<const W: usize>(
        &mut self,
        mut run: Run,
        leaves: &mut LeafTable,
        destinations: &Destinations,
    ) -> RoundResult {
        run.core = fix_length::<W, _>(run.core);
        let (shard, hash) = self.locate_core(run.core, destinations);
        if u64::from(destinations.map.shards[shard].level_count) > run.key {
            return Ok(());
        }
        self.send_run((shard, hash), run, leaves, destinations)
    }

    #[inline(always)]
    pub fn send_run(
        &mut self,
        (shard, hash): (usize, CoreHash),
        run: Run,
        leaves: &mut LeafTable,
        destinations: &Destinations,
    ) -> RoundResult {
        if destinations.shards[shard].is_some() {
            return self.send_local_run((shard, hash), run, destinations);
        }
        self.send_remote_run(shard, run, leaves, destinations)
    }

    fn send_remote_run(
        &mut self,
        shard: usize,
        run: Run,
        leaves: &mut LeafTable,
        destinations: &Destinations,
    ) -> RoundResult {
        let member = destinations.map.shards[shard].owner as usize;
        for entries in run.entries.chunks(MAX_REMOTE_RUN_LENGTH) {
            let buffer = self.remote.get_buffer(member);
            self.sent +=
                wire::encode_run(&self.space, leaves, shard, Run { entries, ..run }, buffer);
            if buffer.len() >= self.remote.flush_length {
                self.flush_member(member, destinations)?;
            }
        }
        Ok(())
    }

    #[inline(always)]
    pub fn send_local_run(
        &mut self,
        (shard, hash): (usize, CoreHash),
        run: Run,
        destinations: &Destinations,
    ) -> RoundResult {
        self.sent += run.compute_tally(hash);
        let buffer = self.local.get_buffer(shard);
        run.append_to(buffer);
        if buffer.len() >= self.local.flush_length {
            self.flush_shard(shard, destinations)?;
        }
        Ok(())
    }

    pub fn flush_buffers(&mut self, destinations: &Destinations) -> RoundResult {
        while let Some(shard) = self.local.used.pop() {
            self.flush_shard(shard, destinations)?;
        }
        while let Some(member) = self.remote.used.pop() {
            self.flush_member(member, destinations)?;
        }
        Ok(())
    }

    fn flush_shard(
        &mut self,
        shard: usize,
        destinations: &Destinations,
    ) -> Result<(), EngineError> {
        let buffer = &mut self.local.buffers[shard];
        let Some(owned) = destinations.shards[shard]
            .as_ref()
            .filter(|_| !buffer.is_empty())
        else {
            return Ok(());
        };
        let contents = buffer.clone();
        buffer.clear();
        buffer.shrink_to(2 * self.local.flush_length);
        owned.inboxes[destinations.inbox]
            .lock()
            .push_buffer(contents)
    }

    fn flush_member(
        &mut self,
        member: usize,
        destinations: &Destinations,
    ) -> Result<(), EngineError> {
        let buffer = &mut self.remote.buffers[member];
        if buffer.is_empty() {
            return Ok(());
        }
        let batch = wire::seal_batch(&self.space, buffer);
        buffer.clear();
        destinations.log.append_batch(member, &batch);
        destinations.outbox.send_batch(member, batch)
    }
}
