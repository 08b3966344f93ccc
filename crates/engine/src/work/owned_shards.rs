//! The shards that a member holds, and how they follow the shard map.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;

use super::audited_parts::AuditedParts;
use crate::Hook;
use crate::search::position::Position;
use crate::search::report::ChainInventory;
use crate::search::shard_map::{ChainId, ShardMap};
use crate::search::shard_report::{RECENT_LEVEL_COUNT, ShardSize};
use crate::space::StateSpace;
use crate::store::chunk::ChunkSlice;
use crate::store::shard::Shard;
use crate::store::{OwnedShard, Storage};

pub struct OwnedShards<S: StateSpace> {
    pub space: Arc<S>,
    pub storage: Storage,
    /// The [`ChainId::layout`] of the shards in `owned`.
    layout: u64,
    pub map: Arc<ShardMap>,
    /// The index of this member in `map`.
    pub member: u32,
    /// While a liveness graph refers to sets, only its owner may collect garbage.
    pub has_liveness_graph: AtomicBool,
    /// In the order of `map`.
    pub owned: Vec<Arc<OwnedShard<S>>>,
    /// The shards that `map` no longer has, until they are transferred.
    pub retired: Vec<Arc<OwnedShard<S>>>,
    pub audits: Mutex<AuditedParts<S>>,
}

fn measure_size<S: StateSpace>(shard: &Shard<S>) -> ShardSize {
    let first_level = shard.get_level_count().saturating_sub(RECENT_LEVEL_COUNT);
    let entry_count = shard.history.get_entry_count();
    ShardSize {
        recent_entry_count: entry_count
            - shard.history.count_entries_below(first_level).unwrap_or(0),
        entry_count,
        is_warming: shard.should_warm(),
    }
}

impl<S: StateSpace> OwnedShards<S> {
    pub fn new(space: Arc<S>, storage: Storage) -> Self {
        Self {
            space,
            storage,
            layout: 0,
            map: Arc::default(),
            member: 0,
            has_liveness_graph: false.into(),
            owned: Vec::new(),
            retired: Vec::new(),
            audits: Mutex::default(),
        }
    }

    pub fn create_chain_id(&self, range: &Range<u64>) -> ChainId {
        ChainId {
            layout: self.layout,
            range: range.clone(),
        }
    }

    pub fn list_owned_chains(&self) -> Vec<ChainId> {
        Vec::from_iter(self.owned.iter().map(|it| self.create_chain_id(&it.range)))
    }

    /// Lists the owned shards, and the other chains of the member.
    pub fn list_chains(&self) -> Vec<ChainInventory> {
        let mut chains = Vec::from_iter(self.owned.iter().map(|shard| {
            let states = shard.states.lock();
            ChainInventory {
                id: self.create_chain_id(&shard.range),
                position: states.get_position(),
                is_owner: true,
                size: measure_size(&states),
            }
        }));
        let owned_ids = HashSet::from_iter(self.list_owned_chains());
        let store = &self.storage.chains;
        for (id, position) in store.list_positions() {
            if !owned_ids.contains(&id) {
                let first_level = position.level_count.saturating_sub(RECENT_LEVEL_COUNT);
                let size = ShardSize {
                    recent_entry_count: store.count_level_rows(&id, first_level),
                    entry_count: store.count_level_rows(&id, 0),
                    is_warming: true,
                };
                chains.push(ChainInventory {
                    id,
                    position,
                    is_owner: false,
                    size,
                });
            }
        }
        chains
    }

    /// Keeps the shards that `map` gives to `member` unchanged, opens its others, and retires the rest.
    /// Another `layout` retires all. Returns the opened shards.
    pub fn apply_map(
        &mut self,
        map: &Arc<ShardMap>,
        layout: u64,
        member: u32,
    ) -> Vec<Arc<OwnedShard<S>>> {
        if std::mem::replace(&mut self.layout, layout) != layout {
            self.retired.append(&mut self.owned);
        }
        let previous = self.owned.drain(..);
        let mut previous = HashMap::from_iter(previous.map(|shard| (shard.range.clone(), shard)));
        (self.map, self.member) = (Arc::clone(map), member);
        let mut opened = Vec::new();
        for assignment in map.shards.iter().filter(|shard| shard.owner == member) {
            let range = assignment.range.clone();
            self.owned.push(previous.remove(&range).unwrap_or_else(|| {
                let shard = (self.storage).open_shard(&self.space, ChainId { layout, range });
                opened.push(Arc::clone(&shard));
                shard
            }));
        }
        self.storage.budget.set_shard_count(self.owned.len());
        self.measure_shards();
        self.retired.extend(previous.into_values());
        self.retired.sort_by_key(|shard| shard.range.start);
        opened
    }

    /// Lowers each shard and each copy to the intact part of its chain.
    pub fn recover_shards(&mut self) {
        self.audits.get_mut().parts.clear();
        self.storage.chains.remove_damaged_copies();
        for shard in &self.owned {
            shard.states.lock().recover_from_chain();
            shard.inbox.lock().clear();
        }
    }

    pub fn commit_position(&self, position: Position) {
        for shard in &self.owned {
            shard.states.lock().commit(position);
        }
    }

    /// Lists the size of each shard with its index in the map.
    pub fn list_sizes(&self) -> Vec<(u32, ShardSize)> {
        Vec::from_iter(self.owned.iter().map(|shard| {
            let index = self.map.find_shard(shard.range.start) as u32;
            (index, measure_size(&shard.states.lock()))
        }))
    }

    /// Returns the entries of each shard, and the stored states of all. Tells the budget their sum.
    pub fn measure_shards(&self) -> (Vec<u64>, u128) {
        let mut state_count = 0_u128;
        let entry_counts = Vec::from_iter(self.owned.iter().map(|shard| {
            let history = &shard.states.lock().history;
            state_count = state_count.saturating_add(history.get_total().count);
            history.get_entry_count()
        }));
        (self.storage.budget).set_entry_count(entry_counts.iter().sum());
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
