//! Sets as bytes. A stream holds each node once, by content, and refers to nodes by their position.
//!
//! One set is the number of new nodes, those nodes from the bottom up, and the root's position. A
//! node is its edge count, and per edge the increase of its label and its child's position.
//! Positions 0 and 1 are the empty and the unit set. All numbers are variable-length integers.

use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use crate::operations::Scope;
use crate::{SetContext, SetError, SetId, SetResult};

const FIRST_NODE_POSITION: u32 = 2;

fn write_value(value: &(impl Serialize + ?Sized), bytes: &mut Vec<u8>) {
    *bytes = postcard::to_extend(value, std::mem::take(bytes)).expect("a vector accepts all bytes");
}

fn read_value<T: DeserializeOwned>(bytes: &mut &[u8]) -> SetResult<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).map_err(|_| SetError::Malformed)?;
    Ok(value)
}

/// Writes the sets of one stream. It must not outlive a garbage collection.
#[derive(Default)]
pub struct SetEncoder {
    positions: FxHashMap<SetId, u32>,
}

impl SetEncoder {
    pub fn encode_set(
        &mut self,
        context: &mut SetContext,
        set: SetId,
        bytes: &mut Vec<u8>,
    ) -> SetResult<()> {
        let (previous_count, mut nodes) = (self.positions.len(), Vec::new());
        let root =
            context.run_operation(|scope, _| Ok(self.write_new_nodes(scope, set, &mut nodes)))?;
        write_value(&(self.positions.len() - previous_count), bytes);
        bytes.extend(nodes);
        write_value(&root, bytes);
        Ok(())
    }

    /// Returns the position of `set`.
    fn write_new_nodes(&mut self, scope: &mut Scope, set: SetId, bytes: &mut Vec<u8>) -> u32 {
        if set.0 < FIRST_NODE_POSITION {
            return set.0;
        }
        if let Some(&position) = self.positions.get(&set) {
            return position;
        }
        let mut previous_label = 0;
        let edges = scope.get_edges(set).map(|(label, child)| {
            let increase = label - std::mem::replace(&mut previous_label, label);
            (increase, self.write_new_nodes(scope, child, bytes))
        });
        let edges = SmallVec::<[(u32, u32); 16]>::from_iter(edges);
        write_value(&edges[..], bytes);
        let position = FIRST_NODE_POSITION + self.positions.len() as u32;
        self.positions.insert(set, position);
        position
    }
}

/// Reads the sets of one stream, in order. It must not outlive a garbage collection.
#[derive(Default)]
pub struct SetDecoder {
    /// Each node with its layer.
    nodes: Vec<(SetId, usize)>,
}

impl SetDecoder {
    /// Reads one set from the start of `bytes`, which may hold anything, and advances past it.
    pub fn decode_set(&mut self, context: &mut SetContext, bytes: &mut &[u8]) -> SetResult {
        context.run_operation(|scope, set_layer| {
            let mut edges = Vec::new();
            for _ in 0..read_value::<usize>(bytes)? {
                edges.clear();
                for _ in 0..read_value::<usize>(bytes)? {
                    edges.push(read_value(bytes)?);
                }
                let node = (self.decode_node(scope, &edges)).ok_or(SetError::Malformed)??;
                self.nodes.push(node);
            }
            let root = read_value(bytes)?;
            match self.get_node(scope, root) {
                _ if root == SetId::EMPTY.0 => Ok(SetId::EMPTY),
                Some((node, layer)) if layer == set_layer => Ok(node),
                _ => Err(SetError::Malformed),
            }
        })
    }

    fn get_node(&self, scope: &Scope, position: u32) -> Option<(SetId, usize)> {
        match position == SetId::UNIT.0 {
            true => Some((SetId::UNIT, scope.tables.layers.len())),
            false => self
                .nodes
                .get(position.checked_sub(FIRST_NODE_POSITION)? as usize)
                .copied(),
        }
    }

    /// Returns `None` if `edges` are malformed.
    fn decode_node(
        &self,
        scope: &mut Scope,
        edges: &[(u32, u32)],
    ) -> Option<SetResult<(SetId, usize)>> {
        let layer = self.get_node(scope, edges.first()?.1)?.1.checked_sub(1)?;
        let start = scope.begin_node();
        let mut label = 0_u32;
        for (index, &(increase, position)) in edges.iter().enumerate() {
            label = label
                .checked_add(increase)
                .filter(|_| increase > 0 || index == 0)?;
            let (child, child_layer) = self.get_node(scope, position)?;
            if child_layer != layer + 1 || !scope.tables.layers[layer].is_label_valid(label) {
                return None;
            }
            scope.push_edge(label, child);
        }
        scope.add_work(edges.len());
        let node = scope.poll_limits().and_then(|()| scope.finish_node(start));
        Some(node.map(|node| (node, layer)))
    }
}
