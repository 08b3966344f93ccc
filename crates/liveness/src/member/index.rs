//! Finds the node of a core, without storing the cores.
//!
//! Only cores that have a node are looked up. A slot holds 32 bits of a hash, and a node whose probe
//! sequence meets its own bits goes to an exact map instead. So every lookup is exact, and one of a
//! core without a node is still noticed except with a probability of about 2^-30.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

/// The node of a core that the index lacks.
pub const NO_NODE: u32 = u32::MAX;

/// A hash table that threads fill together.
#[derive(Default)]
pub struct CoreIndex {
    /// Each is 0, or the low half of a hash above 1 plus a node. There are more than nodes.
    pub slots: Vec<AtomicU64>,
    collisions: FxHashMap<Box<[u64]>, u32>,
    /// The tags of `collisions`, so that other cores are hashed only once.
    colliding_tags: FxHashSet<u64>,
}

impl CoreIndex {
    pub fn count_slots(node_count: usize) -> usize {
        node_count + node_count / 4 + 1
    }

    pub fn set_collisions(&mut self, collisions: FxHashMap<Box<[u64]>, u32>) {
        self.colliding_tags = (collisions.keys().map(|core| self.locate_core(core).1)).collect();
        self.collisions = collisions;
    }

    /// Returns the first slot and the tag of `core`.
    #[inline]
    fn locate_core(&self, core: &[u64]) -> (usize, u64) {
        let product = u128::from(FxBuildHasher.hash_one(core)) * 0x9e37_79b9_7f4a_7c15;
        let hash = product as u64 ^ (product >> 64) as u64;
        let slot = (u128::from(hash) * self.slots.len() as u128) >> 64;
        (slot as usize, hash << 32)
    }

    /// Finds `tag` from `slot` on. If it is absent, adds `new_node` unless that is `NO_NODE`.
    #[inline]
    fn find_or_insert(&self, (mut slot, tag): (usize, u64), new_node: u32) -> u32 {
        loop {
            slot = if slot == self.slots.len() { 0 } else { slot };
            let new_content = tag | u64::from(new_node.wrapping_add(1));
            match self.slots[slot].load(Relaxed) {
                0 if new_node == NO_NODE => return NO_NODE,
                0 => {
                    if (self.slots[slot].compare_exchange(0, new_content, Relaxed, Relaxed)).is_ok()
                    {
                        return new_node;
                    }
                }
                content if (content ^ tag) >> 32 == 0 => return content as u32 - 1,
                _ => slot += 1,
            }
        }
    }

    /// Locates `cores` and loads their first slots, so that the cache misses overlap.
    fn locate_cores<'a>(&self, cores: impl Iterator<Item = &'a [u64]>) -> Vec<(usize, u64)> {
        let locations = cores.map(|core| self.locate_core(core));
        (locations.inspect(|it| fleetcheck_flat::prefetch_element(&self.slots, it.0))).collect()
    }

    /// Adds the nodes of `cores`, which count from `first_node`. Returns those that it could not
    /// add, each with the node that has its tag.
    pub fn insert_nodes<'a>(
        &self,
        first_node: u32,
        cores: impl Iterator<Item = &'a [u64]>,
    ) -> Vec<(u32, u32)> {
        let locations = self.locate_cores(cores).into_iter().zip(first_node..);
        let pairs = locations.map(|(location, node)| (node, self.find_or_insert(location, node)));
        pairs.filter(|(node, other)| node != other).collect()
    }

    /// Returns the node of each of `cores`, or `NO_NODE`.
    pub fn find_nodes<'a>(&self, cores: impl Iterator<Item = &'a [u64]> + Clone) -> Vec<u32> {
        let locations = self.locate_cores(cores.clone());
        let find_node = |(core, location): (_, (usize, u64))| {
            let may_collide = self.colliding_tags.contains(&location.1);
            match may_collide.then(|| self.collisions.get(core)).flatten() {
                Some(&node) => node,
                None => self.find_or_insert(location, NO_NODE),
            }
        };
        cores.zip(locations).map(find_node).collect()
    }
}
