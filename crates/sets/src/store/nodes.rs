//! The hash-consed nodes of the decision diagrams.
//!
//! A node is a header word with its edge count, followed by its edges in ascending order of label.
//! No edge leads to the empty set, and every path visits every layer below the node.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use super::{UniqueTable, mix_bits};
use crate::SetError;

const CHUNK_BITS: u32 = 16;
const CHUNK_WORDS: u32 = 1 << CHUNK_BITS;
/// Shorter gaps between live nodes stay unused.
const MIN_SPAN_LENGTH: usize = 16;
const MAX_CHUNK_COUNT: u64 = (1 << (32 - CHUNK_BITS)) - 1;

/// A set of values of the layers from some layer down. Equal ids denote equal sets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SetId(pub(crate) u32);

impl SetId {
    pub const EMPTY: Self = Self(0);
    /// The non-empty set below the last layer.
    pub(crate) const UNIT: Self = Self(1);

    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self == Self::EMPTY
    }

    /// Lets an id be stored among plain words.
    #[inline(always)]
    pub fn to_bits(self) -> u32 {
        self.0
    }

    /// The inverse of [`Self::to_bits`].
    #[inline(always)]
    pub fn from_bits(bits: u32) -> Self {
        Self(bits)
    }

    fn is_node(self) -> bool {
        self.0 > Self::UNIT.0
    }
}

/// A label in the high half and a child in the low half, so that edges sort by label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Edge(u64);

impl Edge {
    #[inline(always)]
    pub fn new(label: u32, child: SetId) -> Self {
        Self(u64::from(label) << 32 | u64::from(child.0))
    }

    #[inline(always)]
    pub fn get_label(self) -> u32 {
        (self.0 >> 32) as u32
    }

    #[inline(always)]
    pub fn get_child(self) -> SetId {
        SetId(self.0 as u32)
    }
}

/// The edges of a node. Iteration gives each label with its child.
#[derive(Clone, Copy)]
pub struct Edges<'a>(&'a [AtomicU64]);

impl Edges<'_> {
    #[inline(always)]
    pub fn peek_edge(&self) -> Option<Edge> {
        self.0.first().map(|word| Edge(word.load(Relaxed)))
    }

    /// Returns the empty set if no edge has `label`.
    #[inline]
    pub fn find_child(&self, label: u32) -> SetId {
        let load_edge = |word: &AtomicU64| Edge(word.load(Relaxed));
        let index = (self.0).binary_search_by_key(&label, |word| load_edge(word).get_label());
        index.map_or(SetId::EMPTY, |index| load_edge(&self.0[index]).get_child())
    }
}

impl Iterator for Edges<'_> {
    type Item = (u32, SetId);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let edge = self.peek_edge()?;
        self.0 = &self.0[1..];
        Some((edge.get_label(), edge.get_child()))
    }

    #[inline(always)]
    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.0.len(), Some(self.0.len()))
    }
}

impl ExactSizeIterator for Edges<'_> {}

/// Unused words of one chunk, from which one thread allocates.
pub type Span = Range<u32>;

#[derive(Default)]
struct FreeSpace {
    spans: Vec<Span>,
    chunks: Vec<usize>,
}

impl FreeSpace {
    fn add_span(&mut self, span: Span) {
        self.spans
            .extend((span.len() >= MIN_SPAN_LENGTH).then_some(span));
    }
}

pub struct NodeStore {
    /// An id is the index of a chunk and an offset. A node that exceeds a chunk gets a larger one.
    chunks: Box<[OnceLock<Box<[AtomicU64]>>]>,
    free_space: Mutex<FreeSpace>,
    unique: UniqueTable,
    /// The words of the nodes, and of the spans that threads hold.
    used_word_count: AtomicU64,
}

impl NodeStore {
    pub fn new(max_bytes: u64, shard_count: usize) -> Self {
        let chunk_count = ((max_bytes >> (CHUNK_BITS + 3)) + 256).min(MAX_CHUNK_COUNT) as usize;
        Self {
            chunks: (0..chunk_count).map(|_| OnceLock::new()).collect(),
            free_space: Mutex::new(FreeSpace {
                spans: Vec::new(),
                // The first chunk stays unused, so that `EMPTY` and `UNIT` are no nodes.
                chunks: (1..chunk_count).rev().collect(),
            }),
            unique: UniqueTable::new(shard_count),
            used_word_count: 0.into(),
        }
    }

    #[inline(always)]
    fn get_words(&self, id: u32) -> &[AtomicU64] {
        let chunk = self.chunks[(id >> CHUNK_BITS) as usize].get();
        &chunk.expect("a set id refers to a stored node")[(id % CHUNK_WORDS) as usize..]
    }

    /// `node` is neither `EMPTY` nor `UNIT`.
    #[inline(always)]
    pub fn get_edges(&self, node: SetId) -> Edges<'_> {
        let words = self.get_words(node.0);
        Edges(&words[1..=words[0].load(Relaxed) as usize])
    }

    /// Returns the node with `edges`, whose labels ascend and whose children are not empty.
    #[inline]
    pub fn intern_node(&self, edges: &[Edge], span: &mut Span) -> Result<SetId, SetError> {
        if edges.is_empty() {
            return Ok(SetId::EMPTY);
        }
        let is_equal = |id| {
            let stored = self.get_edges(SetId(id)).0;
            stored.len() == edges.len()
                && (stored.iter().zip(edges)).all(|(word, edge)| word.load(Relaxed) == edge.0)
        };
        let create_id = || {
            let id = self.allocate_words(edges.len() as u32 + 1, span)?;
            let words = self.get_words(id);
            words[0].store(edges.len() as u64, Relaxed);
            for (word, edge) in words[1..].iter().zip(edges) {
                word.store(edge.0, Relaxed);
            }
            Ok(id)
        };
        let hash = hash_edges(edges.iter().copied());
        self.unique
            .find_or_insert(hash, is_equal, create_id)
            .map(SetId)
    }

    #[inline(always)]
    fn allocate_words(&self, word_count: u32, span: &mut Span) -> Result<u32, SetError> {
        while span.len() < word_count as usize {
            *span = self.take_span(word_count)?;
        }
        span.start += word_count;
        Ok(span.start - word_count)
    }

    #[cold]
    fn take_span(&self, word_count: u32) -> Result<Span, SetError> {
        let mut free_space = self.free_space.lock();
        let span = match free_space.spans.pop_if(|_| word_count < CHUNK_WORDS / 16) {
            Some(span) => span,
            None => {
                let chunk = free_space.chunks.pop().ok_or(SetError::OutOfMemory)?;
                drop(free_space);
                let length = word_count.max(CHUNK_WORDS);
                self.chunks[chunk].get_or_init(|| (0..length).map(|_| 0.into()).collect());
                let start = (chunk as u32) << CHUNK_BITS;
                start..start.checked_add(length).ok_or(SetError::OutOfMemory)?
            }
        };
        self.used_word_count.fetch_add(span.len() as u64, Relaxed);
        Ok(span)
    }

    /// Counts one entry of the unique table for every 6 words.
    pub fn get_used_bytes(&self) -> u64 {
        self.used_word_count.load(Relaxed) * (8 + UniqueTable::ENTRY_BYTES / 6)
    }

    /// Returns for each chunk a bit set of the offsets of the nodes that `roots` reach. It is empty
    /// if there are none.
    fn mark_nodes(&self, roots: impl IntoIterator<Item = SetId>) -> Vec<Vec<u64>> {
        let mut marks = vec![Vec::new(); self.chunks.len()];
        let mut mark_node = |node: &SetId| {
            let (bits, offset) = (
                &mut marks[(node.0 >> CHUNK_BITS) as usize],
                node.0 % CHUNK_WORDS,
            );
            bits.resize(CHUNK_WORDS as usize / 64, 0);
            let (word, mask) = (&mut bits[offset as usize / 64], 1 << (offset % 64));
            std::mem::replace(word, *word | mask) & mask == 0
        };
        let mut is_new = |node: &SetId| node.is_node() && mark_node(node);
        let mut pending = Vec::from_iter(roots.into_iter().filter(&mut is_new));
        while let Some(node) = pending.pop() {
            pending.extend((self.get_edges(node).map(|edge| edge.1)).filter(&mut is_new));
        }
        marks
    }

    /// Frees every node that `roots` do not reach. The spans that threads hold become invalid.
    pub fn retain_nodes(&mut self, roots: impl IntoIterator<Item = SetId>) {
        self.unique = UniqueTable::new(self.unique.shards.len());
        let marks = self.mark_nodes(roots);
        let mut free_space = FreeSpace::default();
        let mut used_word_count = 0;
        for (bits, chunk) in marks.iter().zip(0..).filter(|(bits, _)| !bits.is_empty()) {
            let mut start = chunk << CHUNK_BITS;
            let offsets = (0..CHUNK_WORDS)
                .filter(|offset| bits[*offset as usize / 64] >> (offset % 64) & 1 == 1);
            for node in offsets.map(|offset| SetId(chunk << CHUNK_BITS | offset)) {
                let edges = self.get_edges(node);
                let hash = hash_edges(edges.map(|(label, child)| Edge::new(label, child)));
                let Ok(_) = (self.unique).find_or_insert(
                    hash,
                    |_| false,
                    || Ok::<_, std::convert::Infallible>(node.0),
                );
                free_space.add_span(start..node.0);
                start = node.0 + edges.len() as u32 + 1;
                used_word_count += edges.len() as u64 + 1;
            }
            free_space.add_span(start..(chunk + 1) << CHUNK_BITS);
        }
        for chunk in (1..self.chunks.len())
            .rev()
            .filter(|&chunk| marks[chunk].is_empty())
        {
            self.chunks[chunk].take();
            free_space.chunks.push(chunk);
        }
        self.free_space = free_space.into();
        self.used_word_count = used_word_count.into();
    }
}

#[inline(always)]
fn hash_edges(edges: impl Iterator<Item = Edge>) -> u64 {
    let add_edge =
        |hash: u64, edge: Edge| (hash.rotate_left(23) ^ edge.0).wrapping_mul(0xf135_7aea_2e62_a9c5);
    mix_bits(edges.fold(0, add_edge))
}
