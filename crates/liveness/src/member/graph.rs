//! One member's part of the graph.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, AtomicU32};

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;

use super::Entries;
use super::index::CoreIndex;
use crate::operation::{Scope, Steps};
use crate::space::Usage;

/// Bound on the nodes of a member, replicas included.
pub const MAX_NODE_COUNT: usize = 1 << USAGE_SHIFT;
const USAGE_SHIFT: u32 = 30;

/// Only `region`, `open`, `cycles` and `version` are meaningful in a replica.
#[derive(Default)]
pub struct Node<Set> {
    /// The reachable states. It is empty if another node has the same core.
    pub states: AtomicCell<Set>,
    pub region: AtomicCell<Set>,
    pub open: AtomicCell<Set>,
    pub cycles: AtomicCell<Set>,
    /// The states in the levels of the running path search.
    pub visited: AtomicCell<Set>,
    /// The candidates for its next level.
    pub received: AtomicCell<Set>,
    /// Bit `i` is set if the node is known to reach each goal whose index is `i` modulo 8.
    pub reached_goals: AtomicU8,
    /// The sweep in which `region` or `open` last changed.
    pub version: AtomicU32,
}

impl<Set: Copy> Node<Set> {
    #[inline]
    pub fn get_scope(&self, scope: Scope) -> Set {
        match scope {
            Scope::All => self.states.load(),
            Scope::Region => self.region.load(),
            Scope::Cycles => self.cycles.load(),
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Edge {
    /// The [`Usage`] above the target node.
    bits: u32,
    pub label: u32,
}

impl Edge {
    #[inline]
    pub fn new(target: u32, usage: Usage, label: u32) -> Self {
        let bits = (usage as u32) << USAGE_SHIFT | target;
        Self { bits, label }
    }

    #[inline]
    pub fn get_target(self) -> u32 {
        self.bits & (MAX_NODE_COUNT as u32 - 1)
    }

    #[inline]
    pub fn is_followed(self, steps: Steps) -> bool {
        let usage = if steps.is_cyclic {
            Usage::Cyclic
        } else {
            Usage::General
        };
        self.bits >> USAGE_SHIFT & usage as u32 != 0
    }
}

/// The edges of the nodes of one block.
#[derive(Default)]
pub struct EdgeList {
    /// The index of each node's first edge, and the edge count. It is empty without edges.
    pub offsets: Box<[u32]>,
    pub edges: Box<[Edge]>,
}

/// Consecutive own nodes, which one thread at a time works on. Both lists ascend.
#[derive(Default)]
pub struct Block {
    pub edges: OnceLock<EdgeList>,
    /// The nodes whose region is not empty.
    pub region_nodes: Mutex<Vec<u32>>,
    /// The nodes that have open states.
    pub open_nodes: Mutex<Vec<u32>>,
}

/// A replica of an own node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subscription {
    pub node: u32,
    pub member: u32,
    /// The index of the replica among the nodes of `member`.
    pub replica: u32,
}

#[derive(Default)]
pub struct Graph<Set> {
    /// The states that have no node yet.
    pub entries: Mutex<Vec<Entries<Set>>>,
    /// The own nodes, roughly in breadth-first order, and then the replicas.
    pub nodes: Vec<Node<Set>>,
    pub own_count: usize,
    /// Only in the layered space do its cores include those of the replicas.
    pub index: CoreIndex,
    /// A block has `1 << block_shift` nodes.
    pub block_shift: u32,
    pub blocks: Vec<Block>,
    /// Sorted.
    pub subscriptions: Vec<Subscription>,
    /// The levels of the running path search.
    pub levels: Vec<Vec<(u32, Set)>>,
    /// The nodes that have received states for its next level.
    pub received_nodes: Vec<u32>,
    /// Counts the rounds and sweeps.
    pub version: u32,
}

impl<Set: Copy + Default + Eq> Graph<Set> {
    #[inline]
    pub fn get_node(&self, node: u32) -> &Node<Set> {
        &self.nodes[node as usize]
    }

    pub fn get_block_range(&self, block: usize) -> Range<u32> {
        let get_start = |block: usize| (block << self.block_shift).min(self.own_count) as u32;
        get_start(block)..get_start(block + 1)
    }

    #[inline]
    pub fn get_edges(&self, node: u32) -> &[Edge] {
        let block = &self.blocks[(node >> self.block_shift) as usize];
        let list = block.edges.get().expect("the graph is linked");
        let index = (node & ((1 << self.block_shift) - 1)) as usize;
        match list.offsets.get(index..index + 2) {
            Some(&[start, end]) => &list.edges[start as usize..end as usize],
            _ => &[],
        }
    }

    /// Lists every set that a garbage collection must keep.
    pub fn list_sets(&self) -> Vec<Set> {
        let registers = self.nodes.iter().flat_map(|node| {
            let Node {
                states,
                region,
                open,
                cycles,
                visited,
                received,
                ..
            } = node;
            [states, region, open, cycles, visited, received].map(AtomicCell::load)
        });
        let mut sets = Vec::from_iter(registers.filter(|&set| set != Set::default()));
        sets.extend(self.levels.iter().flatten().map(|entry| entry.1));
        sets.extend(self.entries.lock().iter().flat_map(|entries| &entries.sets));
        sets
    }
}
