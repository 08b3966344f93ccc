//! Finds the node of a core.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustc_hash::FxBuildHasher;

/// The node of a core that the index lacks.
pub const NO_NODE: u32 = u32::MAX;

/// The cores of a member's nodes, and a hash table over them that threads fill together.
#[derive(Default)]
pub struct CoreIndex {
    pub word_count: usize,
    pub cores: Vec<u64>,
    /// Each is 0, or the low half of a hash above 1 plus a node. There are more than nodes.
    pub slots: Vec<AtomicU64>,
}

impl CoreIndex {
    #[inline]
    pub fn get_core(&self, node: u32) -> &[u64] {
        &self.cores[node as usize * self.word_count..][..self.word_count]
    }

    /// Returns the first slot and the tag of `core`.
    #[inline]
    fn locate_core(&self, core: &[u64]) -> (usize, u64) {
        let product = u128::from(FxBuildHasher.hash_one(core)) * 0x9e37_79b9_7f4a_7c15;
        let hash = product as u64 ^ (product >> 64) as u64;
        let slot = (u128::from(hash) * self.slots.len() as u128) >> 64;
        (slot as usize, hash << 32)
    }

    /// Returns the first slot from `slot` on that is empty or has `tag`, and its content.
    #[inline]
    fn probe_slots(&self, mut slot: usize, tag: u64) -> (usize, u64) {
        loop {
            slot = if slot == self.slots.len() { 0 } else { slot };
            let content = self.slots[slot].load(Relaxed);
            if content == 0 || (content ^ tag) >> 32 == 0 {
                return (slot, content);
            }
            slot += 1;
        }
    }

    /// Finds `core` from `slot` on. If it is absent, adds `new_node` unless that is `NO_NODE`.
    #[inline]
    fn find_or_insert(&self, core: &[u64], (mut slot, tag): (usize, u64), new_node: u32) -> u32 {
        loop {
            let content;
            (slot, content) = self.probe_slots(slot, tag);
            if content != 0 {
                if self.get_core(content as u32 - 1).iter().eq(core) {
                    return content as u32 - 1;
                }
                slot += 1;
            } else if new_node == NO_NODE
                || (self.slots[slot].compare_exchange(
                    0,
                    tag | u64::from(new_node + 1),
                    Relaxed,
                    Relaxed,
                ))
                .is_ok()
            {
                return new_node;
            }
        }
    }

    /// Locates `cores` and loads their first slots, so that the cache misses overlap.
    fn locate_cores<'a>(&self, cores: impl Iterator<Item = &'a [u64]>) -> Vec<(usize, u64)> {
        let locations = Vec::from_iter(cores.map(|core| self.locate_core(core)));
        let contents = locations
            .iter()
            .map(|&(slot, _)| self.slots[slot].load(Relaxed));
        std::hint::black_box(contents.fold(0, |sum, content| sum ^ content));
        locations
    }

    /// Adds `nodes`, and returns those whose core another node has, each with that node.
    pub fn insert_nodes(&self, nodes: std::ops::Range<u32>) -> Vec<(u32, u32)> {
        let locations = self.locate_cores(nodes.clone().map(|node| self.get_core(node)));
        let insert_node = |(node, location)| {
            (
                node,
                self.find_or_insert(self.get_core(node), location, node),
            )
        };
        nodes
            .zip(locations)
            .map(insert_node)
            .filter(|(node, first)| node != first)
            .collect()
    }

    /// Returns the node of each of `cores`, or `NO_NODE`.
    pub fn find_nodes<'a>(&self, cores: impl Iterator<Item = &'a [u64]> + Clone) -> Vec<u32> {
        let locations = self.locate_cores(cores.clone());
        let candidates = locations
            .iter()
            .map(|&(slot, tag)| self.probe_slots(slot, tag).1 as u32);
        let candidates = Vec::from_iter(candidates.filter_map(|content| content.checked_sub(1)));
        std::hint::black_box(
            candidates
                .iter()
                .fold(0, |sum, &node| sum ^ self.get_core(node)[0]),
        );
        let find_node = |(core, location)| self.find_or_insert(core, location, NO_NODE);
        cores.zip(locations).map(find_node).collect()
    }
}
