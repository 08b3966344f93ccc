//! Canonical forms for any layout, by individualization and refinement.
//!
//! A node of the search tree is an ordered partition of the elements, refined by signatures that
//! are invariant under permutation. A cell is *homogeneous* if all of its permutations are
//! automorphisms. A node branches on its first other cell, with one child for each element whose
//! individualization gives the least invariant. At a *terminal*
//! every cell is homogeneous, so the order within the cells does not affect the image. The
//! representative is the least image of a terminal; the set of those depends only on the orbit.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use fleetcheck_model::{CancellationToken, Canonicalizer};

use super::family::{Family, FamilySet};
use super::hashing::mix_hash;
use super::partition::Partition;
use super::{Action, divide_assignment_count};

pub(super) struct SearchCanonicalizer {
    action: Arc<Action>,
    families: Arc<FamilySet>,
    /// One cell per scalarset.
    root: Partition,
    stop: CancellationToken,
}

#[derive(Default)]
struct Node {
    partition: Partition,
    /// The cell to branch on; `None` at a terminal. A probe sets this and the following fields.
    branch_cell: Option<Range<usize>>,
    /// The order of the elements in the first terminal below this node.
    terminal_order: Vec<u8>,
    /// The image of that terminal.
    image: Vec<u64>,
}

/// The result of the search below a node.
struct Subtree {
    /// A terminal with the least image.
    least: Node,
    /// The number of terminals with that image, pruned ones included.
    least_count: u128,
    /// Of the automorphisms that were found below the node. These keep its partition.
    orbits: Orbits,
}

/// Children of one node that automorphisms map to each other.
struct ChildClass {
    first_child: Node,
    subtree: Subtree,
    child_count: u128,
}

/// A union-find structure that maps elements to their parents. An element beyond its length is a root.
#[derive(Default)]
struct Orbits(Vec<u8>);

impl Orbits {
    fn find_root(&self, mut element: u8) -> u8 {
        while let Some(&parent) = self
            .0
            .get(usize::from(element))
            .filter(|&&it| it != element)
        {
            element = parent;
        }
        element
    }

    fn unite_pairs(&mut self, pairs: impl Iterator<Item = (u8, u8)>) {
        for (left, right) in pairs.filter(|(left, right)| left != right) {
            let (left, right) = (self.find_root(left), self.find_root(right));
            let child = usize::from(left.max(right));
            self.0
                .extend((self.0.len()..=child).map(|element| element as u8));
            self.0[child] = left.min(right);
        }
    }
}

/// Buffers that a thread reuses, so that a search without branches allocates nothing after the first.
#[derive(Default)]
struct Workspace {
    free_nodes: Vec<Node>,
    signatures: Vec<u64>,
    labeling: Vec<u8>,
}

thread_local! {
    static WORKSPACE: RefCell<Workspace> = RefCell::default();
}

/// Its methods return `None` if `stop` ends them.
struct Search<'a> {
    stop: &'a CancellationToken,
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
            stop: CancellationToken::default(),
        }
    }

    /// Returns the result of `read` on the search tree of `state`, unless the search is stopped.
    fn search_tree<State: AsRef<[u64]>, R>(
        &self,
        state: State,
        read: impl FnOnce(State, &Subtree) -> R,
    ) -> Option<R> {
        WORKSPACE.with_borrow_mut(|workspace| {
            workspace.signatures.resize(self.root.order.len(), 0);
            workspace.labeling.resize(self.root.order.len(), 0);
            let mut search = Search {
                stop: &self.stop,
                families: &self.families,
                state: state.as_ref(),
                workspace,
            };
            let mut root = search.create_node(&self.root);
            search.refine_node(&mut root, |_| true);
            root.branch_cell = search.find_inhomogeneous_cell(&root);
            let tree = if root.branch_cell.is_none() {
                search.write_image(&mut root);
                Subtree::from_terminal(root)
            } else {
                let tree = search.visit_node(&root)?;
                search.workspace.free_nodes.push(root);
                tree
            };
            let result = read(state, &tree);
            workspace.free_nodes.push(tree.least);
            Some(result)
        })
    }
}

impl Canonicalizer for SearchCanonicalizer {
    fn set_cancellation_token(&mut self, stop: CancellationToken) {
        self.stop = stop;
    }

    fn canonicalize_state(&self, state: &mut [u64]) {
        self.search_tree(state, |state, tree| {
            state.copy_from_slice(&tree.least.image)
        });
    }

    /// The automorphisms correspond to the labelings that give the least image: `least_count`
    /// terminals, times the orders within their cells.
    fn count_orbit(&self, state: &[u64]) -> u128 {
        let count = self.search_tree(state, |_, tree| {
            let continues_cell = |position| tree.least.partition.continues_cell(position);
            divide_assignment_count(&self.action, continues_cell, tree.least_count)
        });
        count.unwrap_or(0)
    }
}

impl Subtree {
    fn from_terminal(terminal: Node) -> Self {
        Self {
            least: terminal,
            least_count: 1,
            orbits: Orbits::default(),
        }
    }
}

impl Search<'_> {
    fn create_node(&mut self, partition: &Partition) -> Node {
        let mut node = self.workspace.free_nodes.pop().unwrap_or_default();
        node.partition.copy_from(partition);
        node
    }

    /// Individualizes each element of `cell`, and returns the refined nodes with the least invariant.
    fn create_children(&mut self, parent: &Node, cell: Range<usize>) -> Option<Vec<Node>> {
        let (mut children, mut least_invariant) = (Vec::with_capacity(cell.len()), u64::MAX);
        for position in cell.clone() {
            if self.stop.is_cancelled() {
                return None;
            }
            let mut child = self.create_node(&parent.partition);
            child
                .partition
                .individualize_element(cell.clone(), position);
            self.refine_node(&mut child, Family::is_relation);
            let invariant = self.compute_invariant(&child.partition);
            if invariant < least_invariant {
                self.workspace.free_nodes.append(&mut children);
                least_invariant = invariant;
            }
            match invariant == least_invariant {
                true => children.push(child),
                false => self.workspace.free_nodes.push(child),
            }
        }
        Some(children)
    }

    /// Returns a hash of the `partition` that was refined last, which no permutation changes.
    fn compute_invariant(&self, partition: &Partition) -> u64 {
        // Refinement computes no signatures for a partition that is discrete already.
        if partition.is_discrete() {
            return 0;
        }
        let elements = self.workspace.signatures.iter().zip(&partition.colors);
        let hashes = elements.map(|(&signature, &color)| mix_hash(signature, color.into()));
        hashes.fold(0, u64::wrapping_add)
    }

    /// Splits cells by the families that satisfy `is_included`, then by relations to a fixed point.
    fn refine_node(&mut self, node: &mut Node, mut is_included: fn(&Family) -> bool) {
        let (families, partition) = (self.families, &mut node.partition);
        let signatures = &mut self.workspace.signatures;
        while !partition.is_discrete() && !families.is_empty() {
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
        if node.partition.is_discrete() || families.is_empty() {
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

    fn write_image(&mut self, terminal: &mut Node) {
        let labeling = &mut self.workspace.labeling;
        terminal.partition.write_labeling(labeling);
        self.state.clone_into(&mut terminal.image);
        (self.families).write_image(labeling, self.state, &mut terminal.image);
    }

    /// Follows first children down to a terminal.
    fn probe_node(&mut self, node: &mut Node) -> Option<()> {
        node.branch_cell = self.find_inhomogeneous_cell(node);
        if let Some(cell) = node.branch_cell.clone() {
            let mut children = self.create_children(node, cell)?;
            self.probe_node(&mut children[0])?;
            std::mem::swap(&mut node.image, &mut children[0].image);
            std::mem::swap(&mut node.terminal_order, &mut children[0].terminal_order);
            self.workspace.free_nodes.append(&mut children);
        } else {
            node.terminal_order.clone_from(&node.partition.order);
            self.write_image(node);
        }
        Some(())
    }

    /// Searches below `node`, which must have its `branch_cell`, and its image if it is a terminal.
    fn visit_node(&mut self, node: &Node) -> Option<Subtree> {
        let Some(cell) = node.branch_cell.clone() else {
            let mut terminal = self.create_node(&node.partition);
            terminal.image.clone_from(&node.image);
            return Some(Subtree::from_terminal(terminal));
        };
        let get_element = |child: &Node| child.partition.order[cell.start];
        let (mut classes, mut orbits) = (Vec::<ChildClass>::new(), Orbits::default());
        for mut child in self.create_children(node, cell.clone())? {
            let root = orbits.find_root(get_element(&child));
            let mut class = (classes.iter_mut())
                .find(|class| orbits.find_root(get_element(&class.first_child)) == root);
            if class.is_none() {
                self.probe_node(&mut child)?;
                class = (classes.iter_mut()).find(|class| class.first_child.image == child.image);
                if let Some(ChildClass { first_child, .. }) = class {
                    // The two labelings differ by an automorphism, which maps one subtree to the other.
                    let images = first_child.terminal_order.iter().copied();
                    orbits.unite_pairs(child.terminal_order.iter().copied().zip(images));
                }
            }
            if let Some(class) = class {
                class.child_count += 1;
                self.workspace.free_nodes.push(child);
                continue;
            }
            let subtree = self.visit_node(&child)?;
            orbits.unite_pairs(subtree.orbits.0.iter().copied().zip(0..=u8::MAX));
            classes.push(ChildClass {
                first_child: child,
                subtree,
                child_count: 1,
            });
        }
        Some(self.merge_classes(classes, orbits))
    }

    fn merge_classes(&mut self, classes: Vec<ChildClass>, orbits: Orbits) -> Subtree {
        let (mut least, mut least_count) = (None::<Node>, 0_u128);
        for class in classes {
            let count = (class.subtree.least_count).saturating_mul(class.child_count);
            let image = &class.subtree.least.image;
            let ordering = (least.as_ref()).map_or(Ordering::Less, |least| image.cmp(&least.image));
            let mut terminal = Some(class.subtree.least);
            match ordering {
                Ordering::Less => {
                    std::mem::swap(&mut least, &mut terminal);
                    least_count = count;
                }
                Ordering::Equal => least_count = least_count.saturating_add(count),
                Ordering::Greater => {}
            }
            (self.workspace.free_nodes).extend(terminal.into_iter().chain([class.first_child]));
        }
        Subtree {
            least: least.expect("a node that branches has a child"),
            least_count,
            orbits,
        }
    }
}
