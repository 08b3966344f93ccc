//! Shards that change their owner without a transfer.
//!
//! The *target* of a move becomes a holder of the shard's chain, and catches up while the search goes on.
//! Then the moving shards save after a commit, and all members wait until the targets have those last runs. A shard whose
//! target is late stays with its owner, so a move never repeats a piece.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::position::Position;
use super::shard_map::ShardMap;

/// A target that has caught up with no shard after this many saves has no room for its copies.
const MAX_SAVE_COUNT: u32 = 30;
/// The members wait for the last runs in at most this many rounds.
const MAX_ATTEMPT_COUNT: u32 = 50;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Moves {
    /// By the index of the shard.
    targets: BTreeMap<u32, u32>,
    /// The shards whose targets lacked only the last runs in the last round.
    ready_shards: Vec<u32>,
    /// Per target, the saves since it has last caught up with a shard.
    save_counts: BTreeMap<u32, u32>,
    last_saved: Position,
    /// The members that get no shard in this epoch, because they were late with one.
    refusers: BTreeSet<u32>,
}

impl Moves {
    /// Takes the target of each shard of `balanced` that `map` gives to another member.
    pub fn new(map: &ShardMap, balanced: &ShardMap) -> Self {
        let shards = (0..).zip(map.shards.iter().zip(&balanced.shards));
        let moved = shards.filter(|(_, (shard, target))| shard.owner != target.owner);
        Self {
            targets: moved.map(|(index, (_, it))| (index, it.owner)).collect(),
            ..Self::default()
        }
    }

    pub fn is_empty(&self) -> bool {
        self.targets.is_empty()
    }

    pub fn has_targets_of(&self, other: &Self) -> bool {
        self.targets == other.targets
    }

    pub fn get_target(&self, shard_index: usize) -> Option<u32> {
        self.targets.get(&(shard_index as u32)).copied()
    }

    /// Iterates over the indexes of the shards that move to `member`.
    pub fn iterate_incoming_shards(&self, member: u32) -> impl Iterator<Item = u32> {
        let targets = self.targets.iter();
        targets.filter_map(move |(&index, &target)| (target == member).then_some(index))
    }

    pub fn is_ready(&self, shard_index: u32) -> bool {
        self.ready_shards.binary_search(&shard_index).is_ok()
    }

    pub fn get_refusers(&self) -> &BTreeSet<u32> {
        &self.refusers
    }

    pub fn set_targets(&mut self, targets: BTreeMap<u32, u32>) {
        self.targets = targets;
    }

    /// Takes the shards whose targets had caught up at a commit. The last save has written `saved`.
    pub fn record_commit(&mut self, ready_shards: &[u32], saved: Position) {
        let increment = u32::from(std::mem::replace(&mut self.last_saved, saved) != saved);
        let mut counts = BTreeMap::from_iter(self.targets.values().map(|&target| {
            (
                target,
                self.save_counts.get(&target).unwrap_or(&0) + increment,
            )
        }));
        (ready_shards.iter()).for_each(|shard| _ = counts.remove(&self.targets[shard]));
        let late = counts.iter().filter(|(_, count)| **count > MAX_SAVE_COUNT);
        self.refusers.extend(late.map(|(&target, _)| target));
        self.targets.retain(|_, it| !self.refusers.contains(it));
        self.save_counts = counts;
    }

    /// Returns whether `shards` has any, which then move now.
    pub fn select_shards(&mut self, mut shards: Vec<u32>) -> bool {
        shards.sort_unstable();
        self.ready_shards = shards;
        !self.ready_shards.is_empty()
    }

    /// Whether the members wait another round after `attempt`, in which the `arrived_shards` were complete.
    pub fn should_wait(&self, attempt: u32, arrived_shards: &[u32]) -> bool {
        arrived_shards.len() < self.ready_shards.len() && attempt + 1 < MAX_ATTEMPT_COUNT
    }

    /// Returns `map` with the `arrived_shards` at their targets, which have them up to `position`. The
    /// other targets get no more shards, since they would delay every further attempt.
    pub fn complete_moves(
        &mut self,
        map: &ShardMap,
        arrived_shards: &[u32],
        position: Position,
    ) -> ShardMap {
        let mut shards = map.shards.clone();
        for index in arrived_shards {
            let shard = &mut shards[*index as usize];
            (shard.owner, shard.position) = (self.targets[index], position);
        }
        for index in std::mem::take(&mut self.ready_shards) {
            let target = self.targets.remove(&index);
            (self.refusers).extend(target.filter(|&target| shards[index as usize].owner != target));
        }
        ShardMap::new(shards)
    }
}
