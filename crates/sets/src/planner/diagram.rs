//! A private copy of a set with one level per field, whose levels can be exchanged.

use hashbrown::HashTable;
use rustc_hash::FxHashMap;

use super::arrangement::Permutable;
use crate::SetId;
use crate::operations::Tables;
use crate::store::mix_bits;

/// Codes are renumbered to fit in 16 bits, so a larger diagram is not copied.
const MAX_EDGE_COUNT: usize = 1 << 16;

/// The nodes of one field. An edge is a code in the high half and a node of the next level.
#[derive(Clone, Default)]
struct Level {
    /// Where the edges of each node end.
    ends: Vec<u32>,
    edges: Vec<u64>,
}

impl Level {
    #[inline(always)]
    fn get_edges(&self, node: usize) -> &[u64] {
        let start = node.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.edges[start as usize..self.ends[node] as usize]
    }

    fn iterate_nodes(&self) -> impl Iterator<Item = &[u64]> {
        (0..self.ends.len()).map(|node| self.get_edges(node))
    }

    fn clear_nodes(&mut self) {
        self.ends.clear();
        self.edges.clear();
    }

    fn get_size(&self) -> usize {
        self.ends.len() + self.edges.len()
    }
}

/// Builds two levels from the paths through them.
#[derive(Default)]
struct Builder {
    upper: Level,
    lower: Level,
    unique: HashTable<(u64, u32)>,
    /// Of one upper node. Each is the upper code, the lower code and the child, in 16, 16 and 32 bits.
    paths: Vec<u64>,
}

impl Builder {
    fn begin_levels(&mut self) {
        self.upper.clear_nodes();
        self.lower.clear_nodes();
        self.unique.clear();
    }

    /// Adds the upper node that has `paths`.
    fn finish_node(&mut self) {
        self.paths.sort_unstable();
        for paths in self.paths.chunk_by(|left, right| left >> 48 == right >> 48) {
            let edges = paths.iter().map(|path| path << 16 >> 16);
            let hash = edges.clone().fold(0, |hash, edge| mix_bits(hash ^ edge));
            // A collision only distorts an estimate, so the edges are not compared.
            let entry = (self.unique).entry(hash, |entry| entry.0 == hash, |entry| entry.0);
            let entry = entry.or_insert_with(|| {
                self.lower.edges.extend(edges);
                self.lower.ends.push(self.lower.edges.len() as u32);
                (hash, self.lower.ends.len() as u32 - 1)
            });
            self.upper.edges.push(paths[0] >> 48 << 32 | u64::from(entry.get().1));
        }
        self.upper.ends.push(self.upper.edges.len() as u32);
        self.paths.clear();
    }
}

pub struct Diagram {
    levels: Vec<Level>,
    builder: Builder,
    size: usize,
    /// The edges that exchanges have visited.
    pub work: u64,
}

impl Diagram {
    /// Copies `set`, which spans all layers. Its levels are the plan's fields in order.
    pub fn copy_set(tables: &Tables, set: SetId) -> Option<Self> {
        let (mut levels, mut builder) = (Vec::new(), Builder::default());
        let mut nodes = vec![set];
        for fields in &tables.plan.layers {
            let mut children = FxHashMap::default();
            let mut level = Level::default();
            for &node in &nodes {
                for (label, child) in tables.nodes.get_edges(node) {
                    let count = children.len() as u64;
                    level.edges.push(u64::from(label) << 32 | *children.entry(child).or_insert(count));
                }
                level.ends.push(level.edges.len() as u32);
            }
            if level.edges.len() >= MAX_EDGE_COUNT {
                return None;
            }
            nodes.resize(children.len(), SetId::EMPTY);
            (children.into_iter()).for_each(|(child, index)| nodes[index as usize] = child);
            for &field in fields {
                let mask = tables.memos.terms.get_position(field).mask;
                levels.push(split_level(&mut level, mask, &mut builder));
            }
            // What is left has one edge per node, which leads to the child.
            for edge in &mut levels.last_mut()?.edges {
                *edge = *edge >> 32 << 32 | level.get_edges(*edge as u32 as usize)[0];
            }
        }
        Some(Self {
            size: levels.iter().map(Level::get_size).sum(),
            work: 0,
            levels,
            builder,
        })
    }

    /// Returns the nodes at `start`, and for each `end` from there on, the edges that they would have
    /// if the levels `start..=end` were one layer.
    pub fn measure_layers(&self, start: usize) -> (f32, impl Iterator<Item = f32>) {
        let mut path_counts = vec![1.0; self.levels[start].ends.len()];
        let node_count = path_counts.len() as f32;
        let edge_counts = (start..self.levels.len()).map(move |index| {
            let mut next = vec![0.0; self.levels.get(index + 1).map_or(1, |level| level.ends.len())];
            for (edges, count) in self.levels[index].iterate_nodes().zip(&path_counts) {
                edges.iter().for_each(|&edge| next[edge as u32 as usize] += count);
            }
            path_counts = next;
            path_counts.iter().sum()
        });
        (node_count, edge_counts)
    }
}

/// Removes the bits of `mask` from the codes of `level`, and returns the level above it that has them.
fn split_level(level: &mut Level, mask: u32, builder: &mut Builder) -> Level {
    let mut numbers = [FxHashMap::default(), FxHashMap::default()];
    builder.begin_levels();
    for edges in level.iterate_nodes() {
        for &edge in edges {
            let [upper, lower] = [(0, mask), (1, !mask)].map(|(side, mask)| {
                let count = numbers[side].len() as u64;
                *numbers[side].entry((edge >> 32) as u32 & mask).or_insert(count)
            });
            builder.paths.push(upper << 48 | lower << 32 | u64::from(edge as u32));
        }
        builder.finish_node();
    }
    let mut labels = vec![0; numbers[1].len()];
    (numbers[1].iter()).for_each(|(&label, &number)| labels[number as usize] = u64::from(label));
    *level = std::mem::take(&mut builder.lower);
    for edge in &mut level.edges {
        *edge = labels[(*edge >> 32) as usize] << 32 | u64::from(*edge as u32);
    }
    std::mem::take(&mut builder.upper)
}

impl Permutable for Diagram {
    fn swap_positions(&mut self, position: usize) {
        let [upper, lower] = &mut self.levels[position..position + 2] else {
            unreachable!("the range has two levels");
        };
        self.builder.begin_levels();
        for edges in upper.iterate_nodes() {
            for &edge in edges {
                let paths = (lower.get_edges(edge as u32 as usize).iter())
                    .map(|next| next >> 32 << 48 | edge >> 32 << 32 | u64::from(*next as u32));
                self.builder.paths.extend(paths);
            }
            self.work += self.builder.paths.len() as u64;
            self.builder.finish_node();
        }
        self.size -= upper.get_size() + lower.get_size();
        std::mem::swap(upper, &mut self.builder.upper);
        std::mem::swap(lower, &mut self.builder.lower);
        self.size += upper.get_size() + lower.get_size();
    }

    fn get_objective(&self) -> f32 {
        self.size as f32
    }
}
