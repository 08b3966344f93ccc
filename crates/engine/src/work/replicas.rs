//! Replicated segments: each shard sends its levels to a buddy member, which keeps them on disk
//! and takes the shard over if its owner is lost. A new map discards all replicas.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use parking_lot::Mutex;

use super::Worker;
use super::router::Destinations;
use crate::checksum::mix_prehash;
use crate::error::RoundResult;
use crate::search::Assignment;
use crate::store::{Frontier, Inbox, MemoryBudget, OwnedShard, Run, Shard, Storage};

/// Marks the key of a run that is a replica.
pub const REPLICA_KEY: u64 = 1 << 32;

pub struct Replicas {
    /// Has no memory to give, so its inboxes always spill.
    storage: Storage,
    inboxes: Mutex<HashMap<Range<u64>, Inbox>>,
    /// Every replica holds the levels below this.
    pub level_count: u32,
}

impl Replicas {
    pub fn new(storage: &Storage) -> Self {
        let directory = storage.directory.clone();
        let budget = Arc::new(MemoryBudget::new(u64::MAX, Some(0), directory.is_some()));
        Self {
            storage: Storage { budget, directory },
            inboxes: Mutex::default(),
            level_count: 0,
        }
    }

    pub fn store_runs(&self, range: &Range<u64>, runs: Vec<u64>) -> RoundResult {
        let mut inboxes = self.inboxes.lock();
        let inbox = inboxes.entry(range.clone());
        Ok(
            (inbox.or_insert_with(|| self.storage.create_replica_inbox(range)))
                .push_buffer(runs)?,
        )
    }

    /// Lists one level fewer than the replicas hold, so that a surviving owner is preferred.
    pub fn list_shards(&self, owner: u32) -> Vec<Assignment> {
        let ranges = Vec::from_iter(self.inboxes.lock().keys().cloned());
        let level_count = self.level_count.saturating_sub(1);
        Vec::from_iter(ranges.into_iter().map(|range| Assignment {
            range,
            owner,
            level_count,
        }))
    }
}

impl Worker {
    /// Sends the levels through `level` that the shard's buddy lacks.
    pub(super) fn replicate_shard(
        &mut self,
        shard: &OwnedShard,
        states: &mut Shard,
        level: u32,
        destinations: &Destinations,
    ) -> RoundResult {
        let count = destinations.shards.len();
        let start = mix_prehash(shard.range.start.into()) as usize % count;
        let Some(buddy) = (start..count)
            .chain(0..start)
            .find(|&index| destinations.shards[index].is_none())
        else {
            return Ok(());
        };
        let (table, history) = states.load_table()?;
        let mut frontier = Frontier::default();
        for level in shard.replicated_count.swap(level + 1, Relaxed)..=level {
            history.read_level(level, &mut frontier)?;
            for (_, core, entries) in table.iterate_frontier(&frontier) {
                let run = Run {
                    core,
                    key: REPLICA_KEY | u64::from(level),
                    entries,
                };
                let location = (buddy, self.space.hasher.hash_core(core));
                self.router
                    .send_run(location, run, &mut self.leaves, destinations)?;
            }
        }
        Ok(())
    }

    /// Fills a shard from its replica, if the map expects levels that the shard lacks.
    pub fn adopt_replica(
        &mut self,
        shard: &OwnedShard,
        level_count: u32,
        destinations: &Destinations,
    ) -> RoundResult {
        let replica = destinations.replicas.inboxes.lock().remove(&shard.range);
        if let Some(mut replica) = replica.filter(|_| level_count > shard.level_count.load(Relaxed))
        {
            for buffer in replica.take_buffers()? {
                shard.inboxes[1 - destinations.inbox]
                    .lock()
                    .push_buffer(buffer)?;
            }
            self.install_shard(shard, destinations)?;
            shard.level_count.store(level_count, Relaxed);
            self.report = Default::default();
        }
        Ok(())
    }
}
