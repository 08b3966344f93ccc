//! Consecutive own nodes, which one thread at a time works on, with their cores and edges.

use std::borrow::Cow;
use std::cell::{Cell, OnceCell};
use std::sync::OnceLock;

use super::Round;
use super::host::Record;
use crate::operation::Steps;
use crate::space::Usage;
use crate::{NodeSpace, Result};

/// Bound on the nodes of a member, replicas included.
pub const MAX_NODE_COUNT: usize = 1 << USAGE_SHIFT;
const USAGE_SHIFT: u32 = 30;
/// Unpacking a whole block costs about as much as unpacking this many states one by one.
const MAX_SINGLE_UNPACK_COUNT: u32 = 16;

/// The [`Usage`] above the target node, and the label.
#[derive(Clone, Copy)]
pub struct Edge(pub [u32; 2]);

impl Edge {
    #[inline]
    pub fn new(target: u32, usage: Usage, label: u32) -> Self {
        Self([(usage as u32) << USAGE_SHIFT | target, label])
    }

    #[inline]
    pub fn get_target(self) -> u32 {
        self.0[0] & (MAX_NODE_COUNT as u32 - 1)
    }

    #[inline]
    pub fn get_label(self) -> u32 {
        self.0[1]
    }

    #[inline]
    pub fn is_followed(self, steps: &Steps) -> bool {
        let usage = match steps.is_cyclic {
            true => Usage::Cyclic,
            false => Usage::General,
        };
        self.0[0] >> USAGE_SHIFT & usage as u32 != 0
    }
}

pub struct Block {
    pub node_count: u32,
    /// Its level, above the fraction of the member's part of that level that precedes it.
    pub position: u64,
    /// Only the flat space packs and spills these.
    pub cores: Record<u64>,
    /// The index of each node's first edge and the end of the last, followed by the edges. It is
    /// empty without edges.
    pub edges: OnceLock<Record<u32>>,
}

impl Block {
    pub fn is_resident(&self) -> bool {
        self.cores.get_resident().is_some()
            && self.edges.get().and_then(Record::get_resident).is_some()
    }
}

/// Returns the edges of the node at `offset` of a block whose edges are `words`.
#[inline]
fn select_edges(words: &[u32], offset: usize) -> &[[u32; 2]] {
    match words.get(offset..offset + 2) {
        Some(&[start, end]) => words[start as usize..end as usize].as_chunks().0,
        _ => &[],
    }
}

/// Reads each part of a block from disk at most once.
pub struct BlockView<'a, S: NodeSpace> {
    round: Round<'a, S>,
    block: &'a Block,
    pub first_node: u32,
    packed_cores: OnceCell<Cow<'a, [u64]>>,
    cores: OnceCell<Vec<u64>>,
    single_unpack_count: Cell<u32>,
    edges: OnceCell<Cow<'a, [u32]>>,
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
    pub fn get_edge_words(&self) -> Result<&[u32]> {
        if let Some(words) = self.edges.get() {
            return Ok(words);
        }
        let record = self.block.edges.get().expect("the graph is linked");
        let words = record.load(self.round.host)?;
        Ok(self.edges.get_or_init(|| words))
    }

    #[inline]
    pub fn get_edges(&self, node: u32) -> Result<&[[u32; 2]]> {
        Ok(select_edges(
            self.get_edge_words()?,
            (node - self.first_node) as usize,
        ))
    }

    #[inline]
    pub fn iterate_edges(&self, node: u32) -> Result<impl Iterator<Item = Edge> + Clone> {
        Ok(self.get_edges(node)?.iter().copied().map(Edge))
    }
}
