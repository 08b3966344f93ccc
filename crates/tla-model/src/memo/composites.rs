//! The nodes whose result depends on many independent parts of a state. A table can follow those one by one.

use super::edges::find_edge;
use super::nodes::*;
use super::{Forest, Stop};
use crate::fault::Fault;
use crate::value::Value;

/// Each has the index of its node.
#[derive(Clone, Copy)]
pub enum CompositeNode {
    /// Its nested tree is in the next cell. The cells for a miss, a hit and an evaluation error follow that.
    Condition(usize),
    /// Its fork is in the next cell. The cell for an evaluation error follows that.
    Collection(usize),
    /// With the shape whose elements it visits.
    Each(usize, usize),
}

pub enum CellContent {
    Empty,
    Stop(Stop),
    Step(u32),
    Subtree,
}

impl Forest {
    #[inline]
    pub fn get_content(&self, cell: usize) -> CellContent {
        match self.nodes[cell] {
            EMPTY => CellContent::Empty,
            UNKNOWN => CellContent::Stop(Stop::Unknown),
            fault @ ..FIRST_NODE => {
                CellContent::Stop(Stop::Fault(Fault::OUTCOMES[(fault - FIRST_FAULT) as usize]))
            }
            node if self.is_step(node) => CellContent::Step(node),
            _ => CellContent::Subtree,
        }
    }

    pub fn find_composite_node(&self, cell: usize) -> Option<CompositeNode> {
        let node = Some(self.nodes[cell]).filter(|&node| node >= FIRST_NODE)? as usize;
        let header = self.nodes[node];
        match (get_kind(header), get_operand(header)) {
            (CONDITION, COLLECTION_OPERAND) => Some(CompositeNode::Collection(node)),
            (CONDITION, 0) => Some(CompositeNode::Condition(node)),
            (EACH, shape) => Some(CompositeNode::Each(node, shape)),
            _ => None,
        }
    }

    /// Returns the cell for `elements` of the `node` of a [`CompositeNode::Collection`].
    #[inline]
    pub fn find_collection_cell(&self, node: usize, elements: &[Value]) -> Result<usize, Stop> {
        self.find_list_cell(node + 3, elements)
    }

    /// Returns the cell for an `element` without a flag of the `node` of a [`CompositeNode::Each`]. For a key of the remainder
    /// of a bag, `count` is that slot and the count, and the cell is the one after its read.
    pub fn find_element_cell(
        &self,
        node: usize,
        element: Value,
        count: Option<(usize, Value)>,
    ) -> Option<usize> {
        let cell = find_edge(&self.nodes, node + 1, element.0)?;
        match (self.nodes[cell], count) {
            (node @ FIRST_NODE.., Some((slot, count)))
                if self.nodes[node as usize..]
                    .starts_with(&[create_header(PROJECTION, slot), element.0]) =>
            {
                find_edge(&self.nodes, node as usize + 2, count.0)
            }
            _ => Some(cell),
        }
    }
}
