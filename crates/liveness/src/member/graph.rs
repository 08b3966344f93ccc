//! One member's part of the graph.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::block::Block;
use super::facts::FactTable;
use super::host::{Host, Record};
use super::index::CoreIndex;
use crate::operation::Register;
use crate::space::{BitColumn, Column};
use crate::{NodeSpace, Result};

/// Own nodes, each with the index of its replica among the nodes of `member`.
pub struct Subscriptions {
    pub member: u32,
    pub pairs: Record<[u32; 2]>,
}

/// The own nodes come first, roughly in breadth-first order, and then the replicas.
pub struct Graph<S: NodeSpace> {
    /// A block has up to `1 << block_shift` nodes.
    pub block_shift: u32,
    pub blocks: Vec<Block>,
    pub node_count: usize,
    pub index: CoreIndex,
    /// By register. A replica has only a region, open states and what is saved of them.
    pub columns: Vec<S::Column>,
    /// In the flat space with goals: bit `i` is set if the own node is known to reach each goal
    /// whose index is `i` modulo 8.
    pub reached_goals: Vec<AtomicU8>,
    /// The table of the last pass of the pruning.
    pub facts: Option<FactTable>,
    /// By query, unless every state is a candidate.
    pub candidates: FxHashMap<usize, S::Column>,
    /// In the layered space: the sweep in which the region or the open states last changed.
    pub versions: Vec<AtomicU32>,
    /// Counts the rounds and sweeps.
    pub version: u32,
    /// Only in the layered space.
    pub replica_cores: Vec<u64>,
    pub has_cyclic_edges: bool,
    pub subscriptions: Mutex<Vec<Subscriptions>>,
    /// The own nodes whose replicas are out of date, unless this member is alone.
    pub changed_nodes: Option<BitColumn>,
    pub has_changed_nodes: AtomicBool,
    /// The levels of the running path search. Each ascends.
    pub levels: Vec<Vec<(u32, S::Set)>>,
    /// The nodes that have received states for its next level.
    pub received_nodes: Vec<u32>,
}

impl<S: NodeSpace> Graph<S> {
    pub fn new(block_shift: u32) -> Self {
        Self {
            block_shift,
            blocks: Vec::new(),
            node_count: 0,
            index: CoreIndex::default(),
            columns: Vec::new(),
            reached_goals: Vec::new(),
            facts: None,
            candidates: FxHashMap::default(),
            versions: Vec::new(),
            version: 0,
            replica_cores: Vec::new(),
            has_cyclic_edges: false,
            subscriptions: Mutex::default(),
            changed_nodes: None,
            has_changed_nodes: false.into(),
            levels: Vec::new(),
            received_nodes: Vec::new(),
        }
    }

    pub fn discard_facts(&mut self, host: &dyn Host<S::Set>) {
        host.release_memory(self.facts.take().map_or(0, |table| table.count_bytes()));
    }

    /// Moves the packed states of a flat graph to disk, block by block, until `has_room`.
    pub fn spill_cores(&mut self, host: &dyn Host<S::Set>, has_room: impl Fn() -> bool) -> Result {
        let is_resident = |block: &&mut Block| S::IS_FLAT && block.cores.get_resident().is_some();
        for block in self.blocks.iter_mut().filter(is_resident) {
            if has_room() || !host.can_spill() {
                break;
            }
            block.cores.spill_values(host)?;
        }
        Ok(())
    }

    #[inline]
    pub fn get_own_count(&self) -> u32 {
        (self.blocks.len() << self.block_shift) as u32
    }

    #[inline]
    pub fn get_block_range(&self, block: usize) -> Range<u32> {
        (block as u32) << self.block_shift..(block as u32 + 1) << self.block_shift
    }

    #[inline]
    pub fn get_column(&self, register: Register) -> &S::Column {
        match register {
            Register::Candidates(query) if let Some(column) = self.candidates.get(&query) => column,
            _ => &self.columns[register.get_index()],
        }
    }

    #[inline]
    pub fn load_set(&self, register: Register, node: u32) -> S::Set {
        self.get_column(register).load(node)
    }

    /// Makes every register up to `last` hold `node_count` nodes. Returns the added bytes.
    pub fn extend_columns(&mut self, last: Register, node_count: usize) -> usize {
        let count_bytes =
            |graph: &Self| graph.columns.len() * graph.node_count * S::Column::BITS_PER_NODE / 8;
        let old_byte_count = count_bytes(self);
        let column_count = self.columns.len().max(last.get_index() + 1);
        self.columns.resize_with(column_count, S::Column::default);
        (self.columns.iter_mut()).for_each(|column| column.extend_nodes(node_count));
        if !S::IS_FLAT {
            self.versions.resize_with(node_count, AtomicU32::default);
        }
        self.node_count = node_count;
        count_bytes(self) - old_byte_count
    }

    /// Returns the core of any node of the layered space, and nothing in the flat space.
    #[inline]
    pub fn get_layered_core(&self, node: u32, word_count: usize) -> &[u64] {
        let (cores, offset) = match node.checked_sub(self.get_own_count()) {
            _ if S::IS_FLAT => return &[],
            Some(offset) => (&self.replica_cores[..], offset),
            None => {
                let cores = self.blocks[(node >> self.block_shift) as usize]
                    .cores
                    .get_resident();
                (
                    cores.expect("it is never spilled"),
                    node & ((1 << self.block_shift) - 1),
                )
            }
        };
        &cores[offset as usize * word_count..][..word_count]
    }

    /// Whether `node` may have changed in or after `min_version`.
    #[inline]
    pub fn is_recent(&self, node: u32, min_version: u32) -> bool {
        S::IS_FLAT || self.versions[node as usize].load(Relaxed) >= min_version
    }

    /// Sets the region and the open states, and returns whether that is a change.
    #[inline]
    pub fn update_node(&self, node: u32, region: S::Set, open: S::Set) -> bool {
        let [regions, opens] = [Register::Region, Register::Open].map(|it| self.get_column(it));
        if regions.load(node) == region && opens.load(node) == open {
            return false;
        }
        regions.store(node, region);
        opens.store(node, open);
        if !S::IS_FLAT {
            self.versions[node as usize].store(self.version, Relaxed);
        }
        if node < self.get_own_count() {
            self.record_changes(node, 1);
        }
        true
    }

    /// Records that the replicas of the own nodes in `mask`, whose lowest bit is `first_node`, are out of date.
    #[inline]
    pub fn record_changes(&self, first_node: u32, mask: u64) {
        if let Some(changed_nodes) = &self.changed_nodes {
            changed_nodes.set_bits(first_node, mask);
            if !self.has_changed_nodes.load(Relaxed) {
                self.has_changed_nodes.store(true, Relaxed);
            }
        }
    }

    /// Lists every set that a garbage collection must keep.
    pub fn list_sets(&self) -> Vec<S::Set> {
        let registers = self.columns.iter().flat_map(|column| {
            (column.iterate_nodes(0..self.node_count as u32)).map(|node| column.load(node))
        });
        let levels = self.levels.iter().flatten().map(|entry| entry.1);
        registers.chain(levels).collect()
    }
}
