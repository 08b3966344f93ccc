//! The shards that a member holds, and how they follow the shard map.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;

use crate::search::{Assignment, ShardMap};
use crate::space::Space;
use crate::store::{OwnedShard, Storage};

#[derive(Default)]
pub struct Holdings {
    pub map: Arc<ShardMap>,
    /// For each shard of `map`, the shard itself if this member owns it.
    pub by_index: Vec<Option<Arc<OwnedShard>>>,
    /// The owned shards with their indexes in `map`.
    pub owned: Vec<(usize, Arc<OwnedShard>)>,
}

impl Holdings {
    /// Holds shards that no map names yet.
    pub fn from_shards(shards: Vec<Arc<OwnedShard>>) -> Self {
        Self {
            owned: shards.into_iter().enumerate().collect(),
            ..Self::default()
        }
    }

    pub fn iterate_shards(&self) -> impl Iterator<Item = &Arc<OwnedShard>> {
        self.owned.iter().map(|(_, shard)| shard)
    }

    pub fn list_shards(&self, owner: u32) -> Vec<Assignment> {
        let assignments = self.iterate_shards().map(|shard| Assignment {
            range: shard.range.clone(),
            owner,
            level_count: shard.level_count.load(Relaxed),
        });
        assignments.collect()
    }

    /// Keeps the shards that `map` gives to `member` unchanged, creates its others empty, and
    /// returns the shards that it no longer owns.
    pub fn apply_map(
        &mut self,
        map: &Arc<ShardMap>,
        member: u32,
        storage: &Storage,
        space: &Arc<Space>,
    ) -> Vec<Arc<OwnedShard>> {
        let mut previous = HashMap::from_iter(
            self.owned
                .drain(..)
                .map(|(_, shard)| (shard.range.clone(), shard)),
        );
        self.map = Arc::clone(map);
        self.by_index = vec![None; map.shards.len()];
        for (index, assignment) in map
            .shards
            .iter()
            .enumerate()
            .filter(|(_, shard)| shard.owner == member)
        {
            let kept = previous.remove(&assignment.range);
            let shard =
                kept.unwrap_or_else(|| storage.create_shard(space, assignment.range.clone()));
            shard.level_count.fetch_min(assignment.level_count, Relaxed);
            self.by_index[index] = Some(Arc::clone(&shard));
            self.owned.push((index, shard));
        }
        let mut retired = Vec::from_iter(previous.into_values());
        retired.sort_by_key(|shard| shard.range.start);
        retired
    }

    pub fn clear_shards(&self) {
        self.iterate_shards().for_each(|shard| shard.clear());
    }

    pub fn discard_traffic(&self) {
        let inboxes = self.iterate_shards().flat_map(|shard| &shard.inboxes);
        inboxes.for_each(|inbox| inbox.lock().clear());
    }

    /// Records that every shard holds the levels below `level_count`.
    pub fn complete_levels(&self, level_count: u32) {
        for shard in self.iterate_shards() {
            shard.level_count.fetch_max(level_count, Relaxed);
        }
    }

    pub fn get_shard_sizes(&self) -> Vec<u64> {
        self.iterate_shards()
            .map(|shard| shard.state_count.load(Relaxed))
            .collect()
    }
}
