//! One set per node.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crossbeam_utils::atomic::AtomicCell;
use fleetcheck_model::{create_low_mask, iterate_bits};

/// The sets of one register. Threads may change different nodes at once.
pub trait Column<Set>: Default + Send + Sync {
    const BITS_PER_NODE: usize;

    /// Adds nodes with the empty set, up to `node_count`.
    fn extend_nodes(&mut self, node_count: usize);
    fn load(&self, node: u32) -> Set;
    fn store(&self, node: u32, set: Set);
    /// Gives `sets` to the nodes from `first_node` on, whose sets must be empty.
    fn store_sets(&self, first_node: u32, sets: &[Set]);
    /// Stores `new` if the node still has `old`, and returns whether it had.
    fn replace(&self, node: u32, old: Set, new: Set) -> bool;
    /// Lists the nodes of `range` whose set is not empty.
    fn iterate_nodes(&self, range: Range<u32>) -> impl Iterator<Item = u32>;
    /// Gives the nodes of `range` their sets in `source`, or else the empty set.
    fn copy_nodes(&self, source: Option<&Self>, range: Range<u32>);

    /// Returns `None` unless the space is flat.
    fn as_bits(&self) -> Option<&BitColumn> {
        None
    }
}

#[derive(Default)]
pub struct BitColumn(Vec<AtomicU64>);

/// A *mask* has `first_node` in its lowest bit. Its nodes must lie in one word.
impl BitColumn {
    #[inline]
    pub fn load_bits(&self, first_node: u32, node_count: u32) -> u64 {
        self.0[first_node as usize / 64].load(Relaxed) >> (first_node % 64)
            & create_low_mask(node_count)
    }

    #[inline]
    pub fn set_bits(&self, first_node: u32, mask: u64) {
        self.0[first_node as usize / 64].fetch_or(mask << (first_node % 64), Relaxed);
    }

    #[inline]
    pub fn toggle_bits(&self, first_node: u32, mask: u64) {
        if mask != 0 {
            self.0[first_node as usize / 64].fetch_xor(mask << (first_node % 64), Relaxed);
        }
    }

    /// Lists the words of `range`, each with the mask of its nodes.
    #[inline]
    fn iterate_words(range: Range<u32>) -> impl Iterator<Item = (usize, u64)> {
        let (start, end) = (range.start as usize, range.end as usize);
        (start / 64..end.div_ceil(64)).map(move |word| {
            let low_mask = u64::MAX << start.saturating_sub(word * 64);
            (
                word,
                low_mask & u64::MAX >> ((word + 1) * 64).saturating_sub(end),
            )
        })
    }
}

impl Column<bool> for BitColumn {
    const BITS_PER_NODE: usize = 1;

    #[inline]
    fn as_bits(&self) -> Option<&BitColumn> {
        Some(self)
    }

    fn extend_nodes(&mut self, node_count: usize) {
        self.0
            .resize_with(node_count.div_ceil(64), AtomicU64::default);
    }

    #[inline]
    fn load(&self, node: u32) -> bool {
        self.0[node as usize / 64].load(Relaxed) >> (node % 64) & 1 == 1
    }

    #[inline]
    fn store(&self, node: u32, set: bool) {
        self.replace(node, !set, set);
    }

    fn store_sets(&self, first_node: u32, sets: &[bool]) {
        for (word, mask) in Self::iterate_words(first_node..first_node + sets.len() as u32) {
            let bits = iterate_bits(mask).filter(|bit| sets[word * 64 + bit - first_node as usize]);
            self.0[word].fetch_or(bits.fold(0, |union, bit| union | 1 << bit), Relaxed);
        }
    }

    #[inline]
    fn replace(&self, node: u32, old: bool, new: bool) -> bool {
        let (word, mask) = (&self.0[node as usize / 64], 1 << (node % 64));
        match (self.load(node), new) {
            (current, _) if current != old || old == new => current == old,
            (_, true) => word.fetch_or(mask, Relaxed) & mask == 0,
            (_, false) => word.fetch_and(!mask, Relaxed) & mask != 0,
        }
    }

    #[inline]
    fn iterate_nodes(&self, range: Range<u32>) -> impl Iterator<Item = u32> {
        Self::iterate_words(range).flat_map(|(word, mask)| {
            iterate_bits(self.0[word].load(Relaxed) & mask).map(move |bit| (word * 64 + bit) as u32)
        })
    }

    fn copy_nodes(&self, source: Option<&Self>, range: Range<u32>) {
        for (word, mask) in Self::iterate_words(range) {
            let bits = source.map_or(0, |source| source.0[word].load(Relaxed));
            let difference = (self.0[word].load(Relaxed) ^ bits) & mask;
            if difference != 0 {
                self.0[word].fetch_xor(difference, Relaxed);
            }
        }
    }
}

#[derive(Default)]
pub struct SetColumn<Set>(Vec<AtomicCell<Set>>);

impl<Set: Copy + Default + Eq + Send> Column<Set> for SetColumn<Set> {
    const BITS_PER_NODE: usize = 8 * size_of::<Set>();

    fn extend_nodes(&mut self, node_count: usize) {
        self.0.resize_with(node_count, AtomicCell::default);
    }

    #[inline]
    fn load(&self, node: u32) -> Set {
        self.0[node as usize].load()
    }

    #[inline]
    fn store(&self, node: u32, set: Set) {
        self.0[node as usize].store(set);
    }

    fn store_sets(&self, first_node: u32, sets: &[Set]) {
        (sets.iter().zip(first_node..)).for_each(|(&set, node)| self.store(node, set));
    }

    fn replace(&self, node: u32, old: Set, new: Set) -> bool {
        self.0[node as usize].compare_exchange(old, new).is_ok()
    }

    fn iterate_nodes(&self, range: Range<u32>) -> impl Iterator<Item = u32> {
        range.filter(|&node| self.load(node) != Set::default())
    }

    fn copy_nodes(&self, source: Option<&Self>, range: Range<u32>) {
        for node in range {
            self.store(
                node,
                source.map_or(Set::default(), |source| source.load(node)),
            );
        }
    }
}
