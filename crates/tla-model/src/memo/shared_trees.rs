//! Subtrees to which many paths lead. Each is the only branch of a fork, and the cells of all those paths hold that fork.

use rustc_hash::FxHashMap;

use super::Forest;
use super::nodes::{FORK, UNKNOWN, create_header};
use crate::value::Value;

/// What determines an evaluation besides the state: a number for the code, and the values of its arguments.
pub type SharedTreeKey = (usize, Vec<Value>);

#[derive(Clone, Default)]
pub struct SharedTrees {
    cells: FxHashMap<SharedTreeKey, usize>,
    /// By the cell of each tree, its number.
    numbers: FxHashMap<usize, usize>,
    /// The cells of the trees that have grown since this was last cleared, possibly with repetitions.
    pub grown_cells: Vec<usize>,
}

impl SharedTrees {
    /// Returns the number of the tree in `cell`, if that is shared.
    pub fn find_number(&self, cell: usize) -> Option<usize> {
        self.numbers.get(&cell).copied()
    }

    pub fn count_bytes(&self) -> usize {
        self.cells.len() * 128
    }
}

impl Forest {
    /// Makes `cell` lead to the tree of `key`, and returns the cell of that tree.
    pub(super) fn follow_shared_tree(&mut self, cell: usize, key: SharedTreeKey) -> usize {
        let SharedTrees { cells, numbers, .. } = &mut self.shared_trees;
        let shared_cell = *cells.entry(key).or_insert_with(|| {
            self.nodes.extend([create_header(FORK, 1), UNKNOWN]);
            numbers.insert(self.nodes.len() - 1, numbers.len());
            self.nodes.len() - 1
        });
        let previous = std::mem::replace(&mut self.nodes[cell], shared_cell as u32 - 1);
        assert!(
            previous == UNKNOWN || previous == self.nodes[cell],
            "evaluation depends on more than its queries"
        );
        shared_cell
    }
}
