//! Canonical forms for any layout, by individualization and refinement.
//!
//! A node of the search tree is an ordered partition of the elements, refined by signatures that
//! are invariant under permutation. A cell is *homogeneous* if all of its permutations are
//! automorphisms. A node branches on its first other cell, one child per element. At a *terminal*
//! every cell is homogeneous, so the order within the cells does not affect the image. The
//! representative is the least image of a terminal; the set of those depends only on the orbit.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use fleetcheck_model::Canonicalizer;

use super::family::{Family, FamilySet};
use super::partition::Partition;
use super::{Action, divide_assignment_count};

pub(super) struct SearchCanonicalizer {
    action: Arc<Action>,
    families: Arc<FamilySet>,
    /// One cell per scalarset.
    root: Partition,
}

#[derive(Default)]
struct Node {
    partition: Partition,
    /// The cell to branch on; `None` at a terminal.
    branch_cell: Option<Range<usize>>,
    /// The image of the first terminal below this node, once it has been probed.
    image: Vec<u64>,
}

/// Buffers that a thread reuses, so that a search allocates nothing after the first few.
#[derive(Default)]
struct Workspace {
    free_nodes: Vec<Node>,
    signatures: Vec<u64>,
    labeling: Vec<u8>,
    /// The terminal with the least image so far.
    best: Node,
    /// The number of terminals whose image equals that of `best`, pruned ones included.
    best_count: u128,
}

thread_local! {
    static WORKSPACE: RefCell<Workspace> = RefCell::default();
}

struct Search<'a> {
    families: &'a FamilySet,
    state: &'a [u64],
    workspace: &'a mut Workspace,
}

impl SearchCanonicalizer {
    pub fn new(action: Arc<Action>, families: Arc<FamilySet>) -> Self {
        Self {
            root: Partition::new(&action.element_ranges),
            action,
            families,
        }
    }

    /// Leaves the least terminal of `state` in `workspace.best`.
    fn find_least_terminal(&self, state: &[u64], workspace: &mut Workspace) {
        workspace.signatures.resize(self.root.order.len(), 0);
        workspace.labeling.resize(self.root.order.len(), 0);
        workspace.best_count = 0;
        let mut search = Search {
            families: &self.families,
            state,
            workspace,
        };
        let mut root = search.create_node(&self.root);
        search.refine_node(&mut root, |_| true);
        root.branch_cell = search.find_inhomogeneous_cell(&root);
        if root.branch_cell.is_none() {
            search.probe_node(&mut root);
        }
        search.visit_node(root, 1);
    }
}

impl Canonicalizer for SearchCanonicalizer {
    fn canonicalize_state(&self, state: &mut [u64]) {
        WORKSPACE.with_borrow_mut(|workspace| {
            self.find_least_terminal(state, workspace);
            state.copy_from_slice(&workspace.best.image);
        })
    }

    /// The automorphisms correspond to the labelings that give the least image: `best_count`
    /// terminals, times the orders within their cells.
    fn count_orbit(&self, state: &[u64]) -> u128 {
        WORKSPACE.with_borrow_mut(|workspace| {
            self.find_least_terminal(state, workspace);
            let partition = &workspace.best.partition;
            let continues_cell = |position| partition.continues_cell(position);
            divide_assignment_count(&self.action, continues_cell, workspace.best_count)
        })
    }
}

impl Search<'_> {
    fn create_node(&mut self, partition: &Partition) -> Node {
        let mut node = self.workspace.free_nodes.pop().unwrap_or_default();
        node.partition.copy_from(partition);
        node
    }

    fn create_child(&mut self, parent: &Node, cell: Range<usize>, position: usize) -> Node {
        let mut child = self.create_node(&parent.partition);
        child.partition.individualize_element(cell, position);
        self.refine_node(&mut child, Family::is_relation);
        child.branch_cell = self.find_inhomogeneous_cell(&child);
        child
    }

    /// Splits cells by the families that satisfy `is_included`, then by relations to a fixed point.
    fn refine_node(&mut self, node: &mut Node, mut is_included: fn(&Family) -> bool) {
        let (families, partition) = (self.families, &mut node.partition);
        let signatures = &mut self.workspace.signatures;
        while !partition.is_discrete() && !families.families.is_empty() {
            let has_relation =
                families.compute_signatures(is_included, self.state, &partition.colors, signatures);
            if !partition.split_cells(signatures) || !has_relation {
                break;
            }
            is_included = Family::is_relation;
        }
    }

    fn find_inhomogeneous_cell(&mut self, node: &Node) -> Option<Range<usize>> {
        let families = self.families;
        if node.partition.is_discrete() || families.families.is_empty() {
            return None;
        }
        let labeling = &mut self.workspace.labeling;
        let mut is_cycle_automorphism = |cycle: &[u8]| {
            (labeling.iter_mut().enumerate()).for_each(|(index, label)| *label = index as u8);
            for pair in cycle.windows(2) {
                labeling.swap(pair[0].into(), pair[1].into());
            }
            families.is_automorphism(labeling, self.state)
        };
        // A transposition and a full cycle generate all permutations of a cell.
        node.partition.list_tied_cells().find(|cell| {
            let elements = &node.partition.order[cell.clone()];
            !is_cycle_automorphism(&elements[..2])
                || (elements.len() > 2 && !is_cycle_automorphism(elements))
        })
    }

    /// Sets `node.image` by following first children down to a terminal.
    fn probe_node(&mut self, node: &mut Node) {
        if let Some(cell) = node.branch_cell.clone() {
            let mut child = self.create_child(node, cell.clone(), cell.start);
            self.probe_node(&mut child);
            std::mem::swap(&mut node.image, &mut child.image);
            return self.workspace.free_nodes.push(child);
        }
        let labeling = &mut self.workspace.labeling;
        node.partition.write_labeling(labeling);
        self.state.clone_into(&mut node.image);
        (self.families).write_image(labeling, self.state, &mut node.image);
    }

    /// Visits a subtree that stands for `weight` isomorphic ones. A terminal must have its image.
    fn visit_node(&mut self, node: Node, weight: u128) {
        let Some(cell) = node.branch_cell.clone() else {
            return self.record_terminal(node, weight);
        };
        let mut first = self.create_child(&node, cell.clone(), cell.start);
        self.probe_node(&mut first);
        let mut first_count = 1;
        for position in cell.start + 1..cell.end {
            let mut child = self.create_child(&node, cell.clone(), position);
            self.probe_node(&mut child);
            if child.image == first.image {
                // The two labelings differ by an automorphism, which maps one subtree to the other.
                first_count += 1;
                self.workspace.free_nodes.push(child);
            } else {
                self.visit_node(child, weight);
            }
        }
        self.visit_node(first, weight.saturating_mul(first_count));
        self.workspace.free_nodes.push(node);
    }

    fn record_terminal(&mut self, mut node: Node, weight: u128) {
        let ordering = match self.workspace.best_count {
            0 => Ordering::Less,
            _ => node.image.cmp(&self.workspace.best.image),
        };
        let workspace = &mut *self.workspace;
        match ordering {
            Ordering::Less => {
                std::mem::swap(&mut workspace.best, &mut node);
                workspace.best_count = weight;
            }
            Ordering::Equal => workspace.best_count = workspace.best_count.saturating_add(weight),
            Ordering::Greater => {}
        }
        workspace.free_nodes.push(node);
    }
}
