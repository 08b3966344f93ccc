//! A copy of some sets with one *level* per field, in which adjacent fields are cheap to exchange.
//!
//! Every path visits every level, so an exchange renumbers only the nodes between the two fields.

use std::sync::Arc;

use hashbrown::HashTable;
use rustc_hash::FxHashMap;

use crate::SetId;
use crate::operations::Tables;
use crate::store::mix_bits;

/// The nodes that branch on one field. An edge has a code in its high half, and the index of a node of
/// the next level in its low half.
#[derive(Default)]
pub struct Level {
    /// Entry `i` is the end of the edges of node `i`, whose codes ascend.
    ends: Vec<u32>,
    edges: Vec<u64>,
}

fn create_edge(code: u32, child: u32) -> u64 {
    u64::from(code) << 32 | u64::from(child)
}

fn split_edge(edge: u64) -> (u32, u32) {
    ((edge >> 32) as u32, edge as u32)
}

impl Level {
    pub fn count_nodes(&self) -> usize {
        self.ends.len()
    }

    pub fn count_edges(&self) -> usize {
        self.edges.len()
    }

    #[inline]
    fn get_edges(&self, node: u32) -> &[u64] {
        let start = node
            .checked_sub(1)
            .map_or(0, |last| self.ends[last as usize]);
        &self.edges[start as usize..self.ends[node as usize] as usize]
    }

    /// Returns for each node its number of paths, given those of the nodes of the next level.
    pub fn count_paths(&self, lower_counts: &[f32]) -> Vec<f32> {
        let count_paths = |node| {
            let edges = self.get_edges(node).iter();
            edges.map(|&edge| lower_counts[edge as u32 as usize]).sum()
        };
        (0..self.ends.len() as u32).map(count_paths).collect()
    }

    /// Returns two levels with `node_count` nodes in the upper one. `list_paths` appends the paths of a
    /// node, each as its upper code and its lower edge.
    fn create_pair(
        node_count: usize,
        mut list_paths: impl FnMut(u32, &mut Vec<(u32, u64)>),
    ) -> [Self; 2] {
        let [mut upper, mut lower] = [(); 2].map(|()| Self {
            ends: Vec::with_capacity(2 * node_count),
            edges: Vec::with_capacity(4 * node_count),
        });
        let (mut paths, mut nodes) = (Vec::new(), HashTable::with_capacity(2 * node_count));
        for node in 0..node_count as u32 {
            paths.clear();
            list_paths(node, &mut paths);
            // The lower edges of one upper code ascend already.
            paths.sort_by_key(|path| path.0);
            for paths in paths.chunk_by(|left, right| left.0 == right.0) {
                let edges = paths.iter().map(|path| path.1);
                let hash = edges.clone().fold(0, |hash, edge| mix_bits(hash ^ edge));
                let is_equal = |&(_, other): &(u64, u32)| {
                    lower.get_edges(other).iter().copied().eq(edges.clone())
                };
                let entry = nodes.entry(hash, is_equal, |entry| entry.0);
                let entry = entry.or_insert_with(|| {
                    lower.edges.extend(edges);
                    lower.ends.push(lower.edges.len() as u32);
                    (hash, lower.ends.len() as u32 - 1)
                });
                upper.edges.push(create_edge(paths[0].0, entry.get().1));
            }
            upper.ends.push(upper.edges.len() as u32);
        }
        [upper, lower]
    }

    /// Returns the levels with the field of `lower` above that of this one.
    fn exchange_fields(&self, lower: &Self) -> [Self; 2] {
        Self::create_pair(self.count_nodes(), |node, paths| {
            for (code, middle) in self.get_edges(node).iter().copied().map(split_edge) {
                let edges = lower.get_edges(middle).iter().copied().map(split_edge);
                paths.extend(
                    edges.map(|(lower_code, child)| (lower_code, create_edge(code, child))),
                );
            }
        })
    }

    /// Returns the levels for the bits of the codes in `mask`, and for the others.
    fn split_codes(&self, mask: u32) -> [Self; 2] {
        Self::create_pair(self.count_nodes(), |node, paths| {
            let edges = self.get_edges(node).iter().copied().map(split_edge);
            paths
                .extend(edges.map(|(code, child)| (code & mask, create_edge(code & !mask, child))));
        })
    }
}

/// Cloning shares the levels.
#[derive(Clone)]
pub struct Diagram {
    pub fields: Vec<u32>,
    pub levels: Vec<Arc<Level>>,
}

impl Diagram {
    /// Copies the non-empty sets `roots`, which begin at `first_layer`.
    pub fn new(tables: &Tables, roots: &[SetId], first_layer: usize) -> Self {
        let (mut nodes, mut levels) = (roots.to_vec(), Vec::new());
        nodes.sort_unstable();
        nodes.dedup();
        let layers = &tables.plan.layers[first_layer..];
        for fields in layers {
            let (mut level, mut indexes) = (Level::default(), FxHashMap::default());
            for node in std::mem::take(&mut nodes) {
                for (label, child) in tables.nodes.get_edges(node) {
                    let index = *indexes.entry(child).or_insert_with(|| {
                        nodes.push(child);
                        nodes.len() as u32 - 1
                    });
                    level.edges.push(create_edge(label, index));
                }
                level.ends.push(level.edges.len() as u32);
            }
            for &field in &fields[..fields.len() - 1] {
                let upper;
                [upper, level] = level.split_codes(tables.memos.terms.get_position(field).mask);
                levels.push(Arc::new(upper));
            }
            levels.push(Arc::new(level));
        }
        Self {
            fields: layers.concat(),
            levels,
        }
    }

    /// Exchanges the fields at `position` and below it.
    pub fn exchange_fields(&mut self, position: usize) {
        let [upper, lower] = self.levels[position].exchange_fields(&self.levels[position + 1]);
        (self.levels[position], self.levels[position + 1]) = (upper.into(), lower.into());
        self.fields.swap(position, position + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the diagram of the four states in which fields 2 and 3 are copies of fields 0 and 1.
    fn create_copy_diagram() -> Diagram {
        let labels = [0b0000, 0b0101, 0b1010, 0b1111];
        let mut level = Level {
            ends: vec![4],
            edges: labels.map(|label| create_edge(label, 0)).into(),
        };
        let mut levels = Vec::new();
        for field in 0..3 {
            let upper;
            [upper, level] = level.split_codes(1 << field);
            levels.push(Arc::new(upper));
        }
        levels.push(Arc::new(level));
        Diagram {
            fields: vec![0, 1, 2, 3],
            levels,
        }
    }

    #[test]
    fn an_exchange_keeps_the_states_and_shares_equal_nodes() {
        let measure_diagram = |diagram: &Diagram| {
            let levels = diagram.levels.iter();
            let counts =
                (levels.clone().rev()).fold(vec![1.0], |counts, level| level.count_paths(&counts));
            (
                counts[0],
                Vec::from_iter(levels.map(|level| level.count_nodes())),
            )
        };
        let mut diagram = create_copy_diagram();
        assert_eq!(measure_diagram(&diagram), (4.0, vec![1, 2, 4, 2]));
        diagram.exchange_fields(1);
        assert_eq!(diagram.fields, [0, 2, 1, 3]);
        assert_eq!(measure_diagram(&diagram), (4.0, vec![1, 2, 1, 2]));
        diagram.exchange_fields(1);
        assert_eq!(measure_diagram(&diagram), (4.0, vec![1, 2, 4, 2]));
    }
}
