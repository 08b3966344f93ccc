//! The shards that a member holds, and how they follow the shard map.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Hook;
use crate::search::shard_map::{Assignment, OwnershipKey, ShardMap};
use crate::space::StateSpace;
use crate::store::history::ChunkSlice;
use crate::store::{OwnedShard, Storage};

pub struct OwnedShards<S: StateSpace> {
    pub space: Arc<S>,
    pub storage: Storage,
    /// Identifies the strategy in segments.
    identity: u64,
    /// The key of the shards in `owned`.
    pub key: OwnershipKey,
    pub map: Arc<ShardMap>,
    /// The index of this member in `map`.
    pub member: u32,
    /// While a liveness graph refers to sets, only its owner may collect garbage.
    pub has_liveness_graph: AtomicBool,
    /// In the order of `map`.
    pub owned: Vec<Arc<OwnedShard<S>>>,
    /// The shards that `map` no longer has, until they are transferred.
    pub retired: Vec<Arc<OwnedShard<S>>>,
}

impl<S: StateSpace> OwnedShards<S> {
    pub fn new(space: Arc<S>, storage: Storage, identity: u64) -> Self {
        Self {
            space,
            storage,
            identity,
            key: OwnershipKey::default(),
            map: Arc::default(),
            member: 0,
            has_liveness_graph: false.into(),
            owned: Vec::new(),
            retired: Vec::new(),
        }
    }

    pub fn create_shard(&self, range: Range<u64>) -> Arc<OwnedShard<S>> {
        let key = postcard::to_stdvec(&self.key).expect("a key is serializable");
        let identity = xxh3_64_with_seed(&key, self.identity);
        (self.storage).create_shard(&self.space, range, self.key.sequence, identity)
    }

    pub fn list_assignments(&self, owner: u32) -> Vec<Assignment> {
        let assignments = self.owned.iter().map(|shard| Assignment {
            range: shard.range.clone(),
            owner,
            level_count: shard.level_count.load(Relaxed),
        });
        assignments.collect()
    }

    /// Keeps the shards that `map` gives to `member` unchanged, creates its others empty, and
    /// retires the rest. Another `key` retires all.
    pub fn apply_map(&mut self, map: &Arc<ShardMap>, key: &OwnershipKey, member: u32) {
        if self.key != *key {
            self.key = key.clone();
            self.retired.append(&mut self.owned);
        }
        let previous = self.owned.drain(..);
        let mut previous = HashMap::from_iter(previous.map(|shard| (shard.range.clone(), shard)));
        (self.map, self.member) = (Arc::clone(map), member);
        for assignment in map.shards.iter().filter(|shard| shard.owner == member) {
            let kept = previous.remove(&assignment.range);
            let shard = kept.unwrap_or_else(|| self.create_shard(assignment.range.clone()));
            shard.level_count.fetch_min(assignment.level_count, Relaxed);
            self.owned.push(shard);
        }
        self.retired.extend(previous.into_values());
        self.retired.sort_by_key(|shard| shard.range.start);
    }

    pub fn clear_retired_shards(&mut self) {
        self.retired.drain(..).for_each(|shard| shard.clear());
    }

    pub fn clear_all_shards(&mut self) {
        self.owned.iter().for_each(|shard| shard.clear());
        self.clear_retired_shards();
    }

    /// Records that every shard holds the levels below `level_count`.
    pub fn complete_levels(&self, level_count: u32) {
        for shard in &self.owned {
            shard.level_count.fetch_max(level_count, Relaxed);
        }
    }

    /// Returns the entries of each shard, and the stored states of all.
    pub fn measure_shards(&self) -> (Vec<u64>, u128) {
        let mut state_count = 0_u128;
        let entry_counts = Vec::from_iter(self.owned.iter().map(|shard| {
            let history = &shard.states.lock().history;
            state_count = state_count.saturating_add(history.get_total().count);
            history.get_entry_count()
        }));
        (entry_counts, state_count)
    }

    /// Returns the chunks of `level` in all owned shards.
    pub fn list_chunks(&self, level: u32) -> io::Result<Vec<ChunkSlice>> {
        let mut chunks = Vec::new();
        for shard in &self.owned {
            chunks.extend(shard.states.lock().history.list_chunks(level)?);
        }
        Ok(chunks)
    }

    /// Frees the sets that no shard refers to. No task may be running.
    pub fn collect_garbage(&self, context: &mut S::Context) {
        if !self.has_liveness_graph.load(Relaxed) {
            self.collect_sets(context, None);
        }
    }

    /// The same, but it also keeps `graph_roots` and the edges of their graph.
    pub fn collect_sets(&self, context: &mut S::Context, graph_roots: Option<Vec<S::Set>>) {
        let space = &*self.space;
        let forgets_roots = (space.get_compiled().problem.hooks).contains(Hook::ForgetRoots);
        space.collect_garbage(graph_roots.is_some(), || {
            let mut sets = graph_roots.unwrap_or_default();
            for shard in self.owned.iter().chain(&self.retired) {
                if !forgets_roots {
                    shard.states.lock().list_sets(context, &mut sets);
                }
                shard.inbox.lock().list_sets(space, context, &mut sets);
            }
            sets
        });
    }
}
