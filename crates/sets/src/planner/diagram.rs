//! A copy of a set with one *level* per group of fields, in which adjacent levels are cheap to exchange.
//!
//! Every path visits every level, so an exchange renumbers only the nodes between the two. A level with only one
//! label has no nodes, and paths skip it.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::operations::{Scope, Tables};
use crate::{SetId, SetResult, SymbolicModel};

/// The nodes that branch on the labels of some fields.
#[derive(Clone)]
pub struct Level {
    /// The first has the lowest bits of a label.
    pub fields: Vec<u32>,
    /// The only label, of a level without nodes.
    constant: Option<u32>,
    /// Node `i` has the edges from entry `i` up to entry `i + 1`, whose labels ascend.
    starts: Vec<u32>,
    /// A label in the high half, and the index of a node of the next level that has any in the low half.
    edges: Vec<u64>,
}

fn create_edge(label: u32, child: u32) -> u64 {
    u64::from(label) << 32 | u64::from(child)
}

fn split_edge(edge: u64) -> (u32, u32) {
    ((edge >> 32) as u32, edge as u32)
}

impl Level {
    fn new(fields: Vec<u32>, edge_capacity: usize) -> Self {
        let mut starts = Vec::with_capacity(edge_capacity + 1);
        starts.push(0);
        Self {
            fields,
            constant: None,
            starts,
            edges: Vec::with_capacity(edge_capacity),
        }
    }

    fn create_constant(fields: Vec<u32>, label: u32) -> Self {
        Self {
            constant: Some(label),
            ..Self::new(fields, 0)
        }
    }

    pub fn count_nodes(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn count_edges(&self) -> usize {
        self.edges.len()
    }

    #[inline]
    fn get_edges(&self, node: u32) -> &[u64] {
        &self.edges[self.starts[node as usize] as usize..self.starts[node as usize + 1] as usize]
    }

    #[inline]
    fn finish_node(&mut self) {
        self.starts.push(self.edges.len() as u32);
    }

    /// Returns for each node its number of paths, given those of the nodes of the next level.
    pub fn count_paths(&self, lower_counts: Vec<f32>) -> Vec<f32> {
        let count_paths = |node| {
            let edges = self.get_edges(node).iter();
            edges.map(|&edge| lower_counts[edge as u32 as usize]).sum()
        };
        match self.constant {
            Some(_) => lower_counts,
            None => (0..self.count_nodes() as u32).map(count_paths).collect(),
        }
    }

    /// Returns two levels with the nodes of this one in the upper one, and `path_count` paths through both.
    /// `list_paths` appends the paths of a node, each as its upper label and its lower edge.
    fn create_pair(
        &self,
        fields: [Vec<u32>; 2],
        path_count: usize,
        mut list_paths: impl FnMut(&[u64], &mut Vec<(u32, u64)>),
    ) -> [Self; 2] {
        let [mut upper, mut lower] = fields.map(|fields| Self::new(fields, path_count));
        // An open-addressing table of the lower nodes. An entry is the index of one plus 1.
        let index_bits = (path_count + path_count / 2).ilog2() + 1;
        let (mut paths, mut table) = (Vec::new(), vec![0_u32; 1 << index_bits]);
        for node in 0..self.count_nodes() as u32 {
            paths.clear();
            list_paths(self.get_edges(node), &mut paths);
            // The lower edges of one upper label ascend already.
            if !paths.is_sorted_by_key(|path| path.0) {
                paths.sort_by_key(|path| path.0);
            }
            for paths in paths.chunk_by(|left, right| left.0 == right.0) {
                let edges = paths.iter().map(|path| path.1);
                let hash = (edges.clone()).fold(0_u64, |hash, edge| {
                    (hash.rotate_left(23) ^ edge).wrapping_mul(0x9e37_79b9_7f4a_7c15)
                });
                let mut index = (hash >> (64 - index_bits)) as usize;
                while table[index] != 0
                    && !(lower.get_edges(table[index] - 1).iter().copied()).eq(edges.clone())
                {
                    index = (index + 1) & (table.len() - 1);
                }
                if table[index] == 0 {
                    lower.edges.extend(edges);
                    lower.finish_node();
                    table[index] = lower.count_nodes() as u32;
                }
                upper.edges.push(create_edge(paths[0].0, table[index] - 1));
            }
            upper.finish_node();
        }
        [upper, lower]
    }

    fn count_pair_paths(&self, lower: &Self) -> usize {
        (self
            .edges
            .iter()
            .map(|&edge| lower.get_edges(edge as u32).len()))
        .sum()
    }

    /// Returns the level of the first field, which has `width` bits, and that of the others.
    fn split_first_field(&self, width: u32) -> [Self; 2] {
        let (mask, fields) = (
            (1 << width) - 1,
            [&self.fields[..1], &self.fields[1..]].map(Vec::from),
        );
        let [upper, lower] = fields.clone();
        if let Some(label) = self.constant {
            return [
                Self::create_constant(upper, label & mask),
                Self::create_constant(lower, label >> width),
            ];
        }
        let mut codes = self.edges.iter().map(|&edge| split_edge(edge).0 & mask);
        let first_code = codes.next().expect("a level has an edge");
        if codes.all(|code| code == first_code) {
            let edges = (self.edges.iter().copied().map(split_edge))
                .map(|(label, child)| create_edge(label >> width, child));
            let lower = Self {
                fields: lower,
                edges: edges.collect(),
                ..self.clone()
            };
            return [Self::create_constant(upper, first_code), lower];
        }
        self.create_pair(fields, self.count_edges(), |edges, paths| {
            let edges = edges.iter().copied().map(split_edge);
            paths.extend(
                edges.map(|(label, child)| (label & mask, create_edge(label >> width, child))),
            );
        })
    }

    /// Returns one level for this one, whose labels have `width` bits, and `lower`.
    fn merge_level(&self, width: u32, lower: &Self) -> Self {
        let fields = [&self.fields[..], &lower.fields].concat();
        let relabel = |level: &Self, convert: &dyn Fn(u32) -> u32| Self {
            fields: fields.clone(),
            constant: level.constant.map(convert),
            starts: level.starts.clone(),
            edges: Vec::from_iter(
                level
                    .edges
                    .iter()
                    .map(|&edge| create_edge(convert(split_edge(edge).0), edge as u32)),
            ),
        };
        match (self.constant, lower.constant) {
            (Some(low), _) => return relabel(lower, &|high| high << width | low),
            (_, Some(high)) => return relabel(self, &|low| high << width | low),
            _ => {}
        }
        let mut merged = Self::new(fields, self.count_pair_paths(lower));
        for node in 0..self.count_nodes() as u32 {
            let start = merged.edges.len();
            for (low, middle) in self.get_edges(node).iter().copied().map(split_edge) {
                let edges = lower.get_edges(middle).iter().copied().map(split_edge);
                (merged.edges)
                    .extend(edges.map(|(high, child)| create_edge(high << width | low, child)));
            }
            merged.edges[start..].sort_unstable();
            merged.finish_node();
        }
        merged
    }

    /// Drops the nodes if they have only one label. They then have one edge each, to distinct children.
    fn remove_constant_nodes(self, upper_levels: &mut [Self]) -> Self {
        let label = self.edges.first().map(|&edge| split_edge(edge).0);
        let Some(label) =
            label.filter(|&it| self.edges.iter().all(|&edge| split_edge(edge).0 == it))
        else {
            return self;
        };
        let parent = upper_levels.iter_mut().rfind(|it| it.constant.is_none());
        for edge in parent.into_iter().flat_map(|it| &mut it.edges) {
            *edge = create_edge(
                split_edge(*edge).0,
                self.edges[*edge as u32 as usize] as u32,
            );
        }
        Self::create_constant(self.fields, label)
    }
}

/// Cloning shares the levels.
#[derive(Clone)]
pub struct Diagram {
    pub levels: Vec<Arc<Level>>,
}

impl Diagram {
    /// Copies the non-empty set `root`, which begins at the top layer, with one level per layer.
    pub fn new(tables: &Tables, root: SetId) -> Self {
        let (mut nodes, mut levels) = (vec![root], Vec::new());
        for fields in &tables.plan.layers {
            let (mut level, mut indexes) = (Level::new(fields.clone(), 0), FxHashMap::default());
            for node in std::mem::take(&mut nodes) {
                for (label, child) in tables.nodes.get_edges(node) {
                    let index = *indexes.entry(child).or_insert_with(|| {
                        nodes.push(child);
                        nodes.len() as u32 - 1
                    });
                    level.edges.push(create_edge(label, index));
                }
                level.finish_node();
            }
            levels.push(Arc::new(level));
        }
        Self { levels }
    }

    /// Returns the set in the space of `scope`, whose layers are the levels.
    pub fn create_set(&self, scope: &mut Scope) -> SetResult {
        let mut sets = vec![SetId::UNIT];
        for level in self.levels.iter().rev() {
            let create_node = |node: usize| {
                let start = scope.begin_node();
                match level.constant {
                    Some(label) => scope.push_edge(label, sets[node]),
                    None => (level.get_edges(node as u32).iter().copied().map(split_edge))
                        .for_each(|(label, child)| scope.push_edge(label, sets[child as usize])),
                }
                scope.finish_node(start)
            };
            let node_count = level.constant.map_or(level.count_nodes(), |_| sets.len());
            sets = (0..node_count).map(create_node).collect::<SetResult<_>>()?;
        }
        Ok(sets[0])
    }

    pub fn count_edges(&self) -> usize {
        self.levels.iter().map(|level| level.count_edges()).sum()
    }

    pub fn list_layers(&self) -> Vec<Vec<u32>> {
        Vec::from_iter(self.levels.iter().map(|level| level.fields.clone()))
    }

    /// Returns the diagram with one level per field.
    pub fn split_levels(&self, model: &SymbolicModel) -> Self {
        let mut levels = Vec::new();
        for level in &self.levels {
            let mut level = Level::clone(level);
            while let [field, _, ..] = level.fields[..] {
                let upper;
                [upper, level] = level.split_first_field(model.get_width(field));
                levels.push(upper);
            }
            let level = level.remove_constant_nodes(&mut levels);
            levels.push(level);
        }
        Self {
            levels: levels.into_iter().map(Arc::new).collect(),
        }
    }

    /// Merges levels of one field each into `layers`, which have the same order.
    pub fn merge_levels(&self, model: &SymbolicModel, layers: &[Vec<u32>]) -> Self {
        let mut levels = self.levels.iter();
        let merge_layer = |layer: &Vec<u32>| {
            let parts = Vec::from_iter(levels.by_ref().take(layer.len()).cloned());
            let merged = parts.into_iter().rev().reduce(|lower, upper| {
                let width = model.get_width(upper.fields[0]);
                upper.merge_level(width, &lower).into()
            });
            merged.expect("a layer has a field")
        };
        Self {
            levels: layers.iter().map(merge_layer).collect(),
        }
    }

    /// Exchanges the levels at `position` and below it, unless more than `max_path_count` paths lead through them.
    pub fn exchange_levels(&mut self, position: usize, max_path_count: usize) -> bool {
        let (upper, lower) = (&self.levels[position], &self.levels[position + 1]);
        if upper.constant.is_some() || lower.constant.is_some() {
            self.levels.swap(position, position + 1);
            return true;
        }
        let path_count = upper.count_pair_paths(lower);
        if path_count > max_path_count {
            return false;
        }
        let fields = [lower, upper].map(|level| level.fields.clone());
        let [upper, lower] = upper.create_pair(fields, path_count, |edges, paths| {
            for (label, middle) in edges.iter().copied().map(split_edge) {
                let edges = lower.get_edges(middle).iter().copied().map(split_edge);
                paths.extend(
                    edges.map(|(lower_label, child)| (lower_label, create_edge(label, child))),
                );
            }
        });
        (self.levels[position], self.levels[position + 1]) = (upper.into(), lower.into());
        true
    }
}
