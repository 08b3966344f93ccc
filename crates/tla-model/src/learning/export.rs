//! Copies a memoized tree whose queries read one slot each.

use std::ops::Range;
use std::sync::Arc;

use fleetcheck_model::{CancellationToken, DecisionTree, Exit, Selector, SharedTree, poll_memory};
use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::fault::{Fault, grow_stack};
use crate::layout::{Bits, ValueCodec};
use crate::memo::{Forest, Inputs, TreeNode};
use crate::planted::PlantedFault;
use crate::value::Value;

/// The new trees between two checks of the memory limit.
const POLL_INTERVAL: usize = 1 << 8;

/// The slots of a closed layout that have bits, as the fields of the description.
pub struct FieldTable {
    /// The bits and the number of codes of each field.
    pub fields: Vec<(Bits, u32)>,
    /// From a word and a shift to a field.
    indexes: FxHashMap<(u32, u32), u32>,
    word_count: u32,
}

impl FieldTable {
    pub fn new(codec: &ValueCodec) -> Self {
        let slots = codec.layout.slots[..codec.layout.count_slots()].iter();
        let fields = (slots.filter(|slot| slot.bits.width > 0))
            .map(|slot| (slot.bits, codec.dictionaries[slot.dictionary].size))
            .collect_vec();
        Self {
            indexes: fields
                .iter()
                .map(|(bits, _)| (bits.word, bits.shift))
                .zip(0..)
                .collect(),
            fields,
            word_count: codec.layout.word_count as u32,
        }
    }

    /// A slot of the successor has the field of the same slot of the state.
    pub fn find_field(&self, word: u32, shift: u32) -> u32 {
        self.indexes[&(word % self.word_count, shift)]
    }

    /// Returns the fields of `shape`, whose first slot has bits.
    pub fn find_fields(&self, inputs: &Inputs, shape: usize) -> Range<u32> {
        let slots = inputs.get_slots(shape);
        let first = self.find_field(slots[0].bits.word, slots[0].bits.shift);
        first..first + slots.iter().filter(|slot| slot.bits.width > 0).count() as u32
    }

    fn list_writes(&self, forest: &Forest, step: u32) -> Vec<(u32, u32)> {
        let mut writes = Vec::new();
        for (word, mut mask, codes) in forest.get_step(step).list_patches() {
            while mask != 0 {
                let field = self.find_field(word as u32, mask.trailing_zeros());
                let bits = self.fields[field as usize].0;
                writes.push((field, ((codes & bits.get_mask()) >> bits.shift) as u32));
                mask &= !bits.get_mask();
            }
        }
        writes.sort_unstable();
        writes
    }
}

/// Lists the count that each code of each cell of the bag `shape` has.
fn list_weights(inputs: &Inputs, shape: usize) -> Arc<[Vec<u32>]> {
    let ValueCodec {
        store,
        dictionaries,
        ..
    } = &inputs.codec;
    let get_count = |cell| {
        let counts = store.get_items(cell).iter();
        (counts.map(|&it| store.get_integer(it).expect("a count is an integer") as u32)).sum()
    };
    let cells = inputs
        .get_slots(shape)
        .iter()
        .map(|slot| &dictionaries[slot.dictionary]);
    (cells.map(|it| {
        (0..it.size)
            .map(|code| get_count(it.get_value(code)))
            .collect()
    }))
    .collect()
}

/// The trees of all exports, without duplicates.
#[derive(Default)]
pub struct TreeInterner {
    trees: FxHashSet<Arc<DecisionTree>>,
    /// The codes of [`DecisionTree::Value`].
    value_codes: FxHashMap<Value, u32>,
}

impl TreeInterner {
    fn intern_tree(&mut self, tree: DecisionTree) -> SharedTree {
        SharedTree(self.trees.get(&tree).cloned().unwrap_or_else(|| {
            if self.trees.len().is_multiple_of(POLL_INTERVAL) {
                poll_memory();
            }
            let tree = Arc::new(tree);
            self.trees.insert(tree.clone());
            tree
        }))
    }

    fn intern_value(&mut self, value: Value) -> u32 {
        let next_code = self.value_codes.len() as u32;
        *self.value_codes.entry(value).or_insert(next_code)
    }

    /// Forgets the trees that nothing else refers to.
    pub fn remove_unused_trees(&mut self) {
        self.trees.retain(|tree| Arc::strong_count(tree) > 1);
    }
}

/// A Bloom filter of the numbers of shared trees.
pub type SharedTreeMask = u128;

/// Returns the mask of the tree in `cell`, which is 0 unless that is shared.
pub fn compute_mask(forest: &Forest, cell: usize) -> SharedTreeMask {
    (forest.shared_trees.find_number(cell)).map_or(0, |it| 1 << (it as u32 % SharedTreeMask::BITS))
}

pub struct Exporter<'a> {
    pub fields: &'a FieldTable,
    pub forest: &'a Forest,
    pub inputs: &'a Inputs,
    pub interner: &'a mut TreeInterner,
    /// By cell, its last export.
    pub exported: &'a mut Vec<Option<SharedTree>>,
    /// By exported cell, the shared trees below it, if there are any.
    pub masks: &'a mut FxHashMap<usize, SharedTreeMask>,
    /// The cells of the shared trees that have grown since their last export, and their mask.
    pub grown_cells: FxHashSet<usize>,
    pub grown_mask: SharedTreeMask,
    /// The cells of the shared trees that this exporter has brought up to date.
    pub current_cells: FxHashSet<usize>,
    /// The shared trees that the current export has met.
    pub visited_mask: SharedTreeMask,
    /// The current subtree may have grown anywhere.
    pub ignores_exports: bool,
    /// Once it is set, the remaining subtrees are unknown.
    pub stop: &'a CancellationToken,
}

impl Exporter<'_> {
    /// With `hides_exits`, the exits are unknown, except those of the nested trees of conditions and assignments.
    /// Since its last export, the tree has grown only on the paths of `states`, and in shared trees.
    pub fn export_tree(&mut self, cell: usize, hides_exits: bool, states: &[&[u64]]) -> SharedTree {
        let (fields, inputs) = (self.fields, self.inputs);
        let node = self.forest.describe_cell(cell, inputs);
        // All trees may share the cell of a fault, whose export depends on `hides_exits`.
        if let (Some(tree), []) = (&self.exported[cell], states)
            && !matches!(node, TreeNode::Fault(_))
            && let mask = self.masks.get(&cell).copied().unwrap_or(0)
            && mask & self.grown_mask == 0
            && !self.ignores_exports
        {
            self.visited_mask |= mask;
            return tree.clone();
        }
        let outer_mask = std::mem::take(&mut self.visited_mask);
        let tree = grow_stack(|| match node {
            _ if self.stop.is_cancelled() => DecisionTree::Unknown,
            TreeNode::Unknown => DecisionTree::Unknown,
            TreeNode::Empty => DecisionTree::Empty,
            TreeNode::Fault(_) if hides_exits => {
                match PlantedFault::IgnoredHiddenFailure.is_planted() {
                    true => DecisionTree::Empty,
                    false => DecisionTree::Unknown,
                }
            }
            TreeNode::Fault(Fault::Refuted) => DecisionTree::Exit(Exit::Refuted),
            TreeNode::Fault(Fault::Evaluation) => DecisionTree::Exit(Exit::Error),
            TreeNode::Fault(_) => DecisionTree::Exit(Exit::Fatal),
            TreeNode::Step(step) => DecisionTree::Step(fields.list_writes(self.forest, step)),
            TreeNode::Writes(node) => DecisionTree::Writes(fields.list_writes(self.forest, node)),
            TreeNode::Value(value) => DecisionTree::Value(self.interner.intern_value(value)),
            TreeNode::ValueTree(cell) => self.export_value_tree(cell, hides_exits, states),
            TreeNode::Assignment(nested) => DecisionTree::Assignment(
                [0, 1, 2]
                    .map(|part| self.export_tree(nested + part, hides_exits && part > 0, states)),
            ),
            TreeNode::Query(node, bits) => {
                let field = fields.find_field(bits.word, bits.shift);
                let cases = self.export_cases(
                    node,
                    Some(fields.fields[field as usize]),
                    hides_exits,
                    states,
                );
                DecisionTree::Switch(Selector::Code(field), cases)
            }
            TreeNode::Occupancy(node, shape) => {
                let range = fields.find_fields(inputs, shape);
                let mut cases = self.export_cases(node, None, hides_exits, states);
                if range.len() > 1 {
                    return DecisionTree::Switch(Selector::Occupancy(range), cases);
                }
                // The cases of a code tell the subtrees what the field may hold.
                let code_count = fields.fields[range.start as usize].1;
                (cases.iter_mut().filter(|case| case.0.contains(&1)))
                    .for_each(|case| case.0.extend(2..code_count));
                DecisionTree::Switch(Selector::Code(range.start), cases)
            }
            TreeNode::Sum(node, shape) => {
                let first = fields.find_fields(inputs, shape).start;
                let selector = Selector::Sum(first, list_weights(inputs, shape));
                DecisionTree::Switch(selector, self.export_cases(node, None, hides_exits, states))
            }
            TreeNode::Fork(cells) if let mask @ 1.. = compute_mask(self.forest, cells.start) => {
                self.visited_mask |= mask;
                let tree = self.export_shared_tree(cells.start);
                DecisionTree::Fork(Vec::from_iter(
                    (*tree != DecisionTree::Empty).then_some(tree),
                ))
            }
            TreeNode::Fork(cells) => {
                let branches = cells.map(|cell| self.export_tree(cell, hides_exits, states));
                DecisionTree::Fork(branches.filter(|it| **it != DecisionTree::Empty).collect())
            }
            TreeNode::Each(shape, first_cell) => {
                let flags = fields.find_fields(inputs, shape).zip(first_cell..);
                let branches = flags.map(|(field, cell)| {
                    let cases = vec![
                        (vec![0], self.interner.intern_tree(DecisionTree::Empty)),
                        (vec![1], self.export_tree(cell, hides_exits, states)),
                    ];
                    (self.interner).intern_tree(DecisionTree::Switch(Selector::Code(field), cases))
                });
                DecisionTree::Fork(branches.collect())
            }
            TreeNode::Condition(test) => DecisionTree::Condition(
                [0, 1, 2, 3]
                    .map(|part| self.export_tree(test + part, hides_exits && part > 0, states)),
            ),
        });
        let tree = self.interner.intern_tree(match tree {
            DecisionTree::Fork(branches) if branches.is_empty() => DecisionTree::Empty,
            tree => tree,
        });
        (self.masks).extend((self.visited_mask != 0).then_some((cell, self.visited_mask)));
        self.visited_mask |= outer_mask;
        self.exported[cell] = Some(tree.clone());
        tree
    }

    /// A shared tree lies within a nested one, so its exits are not hidden. Only its first link exports it.
    fn export_shared_tree(&mut self, cell: usize) -> SharedTree {
        if let Some(tree) = &self.exported[cell]
            && self.current_cells.contains(&cell)
        {
            self.visited_mask |= self.masks.get(&cell).copied().unwrap_or(0);
            return tree.clone();
        }
        let has_grown = self.grown_cells.remove(&cell);
        let has_outer_grown = std::mem::replace(&mut self.ignores_exports, has_grown);
        let tree = self.export_tree(cell, false, &[]);
        self.ignores_exports = has_outer_grown;
        self.current_cells.insert(cell);
        tree
    }

    fn export_value_tree(
        &mut self,
        cell: usize,
        hides_exits: bool,
        states: &[&[u64]],
    ) -> DecisionTree {
        let nested = self.export_tree(cell, false, states);
        let mut cases = FxHashMap::<SharedTree, Vec<u32>>::default();
        for (value, case_cell) in self.forest.list_value_cells(cell) {
            let tree = self.export_tree(case_cell, hides_exits, states);
            (cases.entry(tree).or_default()).push(self.interner.intern_value(value));
        }
        let switch = DecisionTree::Switch(Selector::Value(nested.clone()), sort_cases(cases));
        let fallback = self.export_tree(cell + 1, hides_exits, states);
        DecisionTree::Assignment([nested, self.interner.intern_tree(switch), fallback])
    }

    /// Codes with equal subtrees share a case. The cases ascend by their least code.
    /// `field` is the entry of [`FieldTable::fields`] on whose code `node` branches, if it does.
    fn export_cases(
        &mut self,
        node: usize,
        field: Option<(Bits, u32)>,
        hides_exits: bool,
        states: &[&[u64]],
    ) -> Vec<(Vec<u32>, SharedTree)> {
        let mut cells = self
            .forest
            .list_code_cells(node, field.map_or(0, |it| it.1));
        let states_by_code = field.map(|(bits, _)| {
            let mut groups = FxHashMap::<u32, Vec<&[u64]>>::default();
            for &state in states {
                groups.entry(bits.read_code(state)).or_default().push(state);
            }
            groups
        });
        cells.sort_unstable_by_key(|&(code, cell)| (cell, code));
        let mut cases = FxHashMap::<SharedTree, Vec<u32>>::default();
        for group in cells.chunk_by(|left, right| left.1 == right.1) {
            if !matches!(
                self.forest.describe_cell(group[0].1, self.inputs),
                TreeNode::Unknown
            ) {
                let own_states = states_by_code.as_ref().map(|states| {
                    Vec::from_iter(
                        group
                            .iter()
                            .flat_map(|it| states.get(&it.0))
                            .flatten()
                            .copied(),
                    )
                });
                let states = own_states.as_deref().unwrap_or(states);
                let codes = cases.entry(self.export_tree(group[0].1, hides_exits, states));
                codes.or_default().extend(group.iter().map(|it| it.0));
            }
        }
        sort_cases(cases)
    }
}

fn sort_cases(cases: FxHashMap<SharedTree, Vec<u32>>) -> Vec<(Vec<u32>, SharedTree)> {
    let cases = cases.into_iter().map(|(tree, mut codes)| {
        codes.sort_unstable();
        (codes, tree)
    });
    cases.sorted_unstable_by_key(|case| case.0[0]).collect()
}
