//! Consecutive own nodes, which one thread at a time works on, with their cores and edges.

use std::borrow::Cow;
use std::cell::{Cell, OnceCell};
use std::sync::OnceLock;

use parking_lot::Mutex;

use super::Round;
use super::edges::{Edge, EdgeList};
use super::host::Record;
use crate::{NodeSpace, Result};

/// A flat block amortizes its buffers, and few edges lie between the blocks that threads link at
/// the same time.
pub const MAX_BLOCK_SHIFT: u32 = 9;
/// Bound on the nodes of a member, replicas included. The greatest ids have other meanings.
pub const MAX_NODE_COUNT: usize = (1 << u32::BITS) - (2 << MAX_BLOCK_SHIFT);
/// The bits of the fraction in [`Block::position`].
pub const FRACTION_BITS: u32 = 24;
/// Unpacking a whole block costs about as much as unpacking this many states one by one.
const MAX_SINGLE_UNPACK_COUNT: u32 = 16;

/// The value of a predicate in each node of a block.
pub type PredicateBits = [u64; (1 << MAX_BLOCK_SHIFT) / 64];

pub struct Block {
    pub node_count: u32,
    /// Its level, above the fraction of the member's part of that level that precedes it.
    pub position: u64,
    /// Only the flat space packs and spills these.
    pub cores: Record<u64>,
    /// See [`EdgeList`].
    pub edges: OnceLock<Record<u8>>,
    /// In the flat space, some predicates with their values.
    pub predicates: Mutex<Vec<(usize, PredicateBits)>>,
}

impl Block {
    /// Returns the level of its first node.
    pub fn get_level(&self) -> u32 {
        (self.position >> FRACTION_BITS) as u32
    }

    pub fn is_resident(&self) -> bool {
        self.cores.get_resident().is_some()
            && self.edges.get().and_then(Record::get_resident).is_some()
    }
}

/// Reads each part of a block from disk at most once.
pub struct BlockView<'a, S: NodeSpace> {
    round: Round<'a, S>,
    pub block: &'a Block,
    pub first_node: u32,
    packed_cores: OnceCell<Cow<'a, [u64]>>,
    cores: OnceCell<Vec<u64>>,
    single_unpack_count: Cell<u32>,
    edges: OnceCell<Cow<'a, [u8]>>,
}

impl<'a, S: NodeSpace> BlockView<'a, S> {
    /// Opens the block of `node`.
    #[inline]
    pub fn new(round: Round<'a, S>, node: u32) -> Self {
        let index = node >> round.graph.block_shift;
        Self {
            round,
            block: &round.graph.blocks[index as usize],
            first_node: index << round.graph.block_shift,
            packed_cores: OnceCell::new(),
            cores: OnceCell::new(),
            single_unpack_count: Cell::new(0),
            edges: OnceCell::new(),
        }
    }

    /// Switches to the block of `node`, if that is another one.
    #[inline]
    pub fn select_block(&mut self, node: u32) {
        if (node ^ self.first_node) >> self.round.graph.block_shift != 0 {
            *self = Self::new(self.round, node);
        }
    }

    #[inline]
    pub fn get_packed_cores(&self) -> Result<&[u64]> {
        if let Some(cores) = self.packed_cores.get() {
            return Ok(cores);
        }
        let cores = self.block.cores.load(self.round.host)?;
        Ok(self.packed_cores.get_or_init(|| cores))
    }

    #[inline]
    pub fn get_cores(&self) -> Result<&[u64]> {
        let packed = self.get_packed_cores()?;
        let unpack = || (self.round.host).unpack_states(packed, 0..self.block.node_count as usize);
        Ok(match S::IS_FLAT {
            true => self.cores.get_or_init(unpack),
            false => packed,
        })
    }

    /// Returns the states of a flat block, without keeping them.
    pub fn unpack_states(&self) -> Result<Cow<'_, [u64]>> {
        Ok(match self.cores.get() {
            Some(states) => states.into(),
            None => (self.round.host)
                .unpack_states(self.get_packed_cores()?, 0..self.block.node_count as usize)
                .into(),
        })
    }

    /// Returns the state of a flat `node`, and leaves the other states of the block packed.
    pub fn unpack_state(&self, node: u32) -> Result<Vec<u64>> {
        let offset = (node - self.first_node) as usize;
        Ok((self.round.host).unpack_states(self.get_packed_cores()?, offset..offset + 1))
    }

    #[inline]
    pub fn get_core(&self, node: u32) -> Result<Cow<'_, [u64]>> {
        let (word_count, count) = (self.round.word_count, self.single_unpack_count.get());
        if S::IS_FLAT && count < MAX_SINGLE_UNPACK_COUNT && self.cores.get().is_none() {
            self.single_unpack_count.set(count + 1);
            return self.unpack_state(node).map(Cow::Owned);
        }
        let offset = (node - self.first_node) as usize;
        Ok(self.get_cores()?[offset * word_count..][..word_count].into())
    }

    #[inline]
    pub fn get_edge_bytes(&self) -> Result<&[u8]> {
        if let Some(bytes) = self.edges.get() {
            return Ok(bytes);
        }
        let record = self.block.edges.get().expect("the graph is linked");
        let bytes = record.load(self.round.host)?;
        Ok(self.edges.get_or_init(|| bytes))
    }

    #[inline]
    pub fn get_edges(&self) -> Result<EdgeList<'_>> {
        self.get_edge_bytes().map(EdgeList::new)
    }

    #[inline]
    pub fn iterate_edges(&self, node: u32) -> Result<impl Iterator<Item = Edge> + Clone> {
        let edges = self.get_edges()?;
        Ok((edges.get_range(node - self.first_node)).map(move |index| edges.get_edge(index)))
    }
}
