//! Copies a memoized tree whose queries read one slot each.

use std::ops::Range;

use fleetcheck_model::{DecisionTree, Exit, Selector};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use crate::fault::{Fault, grow_stack};
use crate::layout::{Bits, Codec};
use crate::memo::{Forest, Inputs, TreeNode};

/// The slots of a closed layout that have bits, as the fields of the description.
pub struct FieldTable {
    /// The bits and the number of codes of each field.
    pub fields: Vec<(Bits, u32)>,
    /// From a word and a shift to a field.
    indexes: FxHashMap<(u32, u32), u32>,
    word_count: u32,
}

impl FieldTable {
    pub fn new(codec: &Codec) -> Self {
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

    pub fn export_tree(&self, forest: &Forest, inputs: &Inputs, cell: usize) -> DecisionTree {
        let export = |cell| grow_stack(|| self.export_tree(forest, inputs, cell));
        let export_cases = |node, code_count| {
            let cells = forest.list_code_cells(node, code_count);
            let cells = cells.into_iter().map(|(code, cell)| (cell, code));
            let groups = cells.sorted_unstable().chunk_by(|&(cell, _)| cell);
            let cases = groups
                .into_iter()
                .map(|(cell, group)| (group.map(|it| it.1).collect(), export(cell)));
            cases.collect()
        };
        match forest.describe_cell(cell, inputs) {
            TreeNode::Unknown => DecisionTree::Unknown,
            TreeNode::Empty => DecisionTree::Empty,
            TreeNode::Fault(Fault::Refuted) => DecisionTree::Exit(Exit::Refuted),
            TreeNode::Fault(Fault::Evaluation) => DecisionTree::Exit(Exit::Error),
            TreeNode::Fault(_) => DecisionTree::Exit(Exit::Fatal),
            TreeNode::Step(step) => DecisionTree::Step(self.list_writes(forest, step)),
            TreeNode::Query(node, bits) => {
                let field = self.find_field(bits.word, bits.shift);
                DecisionTree::Switch(
                    Selector::Code(field),
                    export_cases(node, self.fields[field as usize].1),
                )
            }
            TreeNode::Occupancy(node, shape) => DecisionTree::Switch(
                Selector::Occupancy(self.find_fields(inputs, shape)),
                export_cases(node, 0),
            ),
            TreeNode::Fork(cells) => DecisionTree::Fork(cells.map(export).collect()),
            TreeNode::Each(shape, first_cell) => {
                let fields = self.find_fields(inputs, shape);
                let branches = fields.zip(first_cell..).map(|(field, cell)| {
                    let cases = vec![(vec![0], DecisionTree::Empty), (vec![1], export(cell))];
                    DecisionTree::Switch(Selector::Code(field), cases)
                });
                DecisionTree::Fork(branches.collect())
            }
            TreeNode::Condition(test) => {
                DecisionTree::Condition([0, 1, 2, 3].map(|it| export(test + it)).into())
            }
        }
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

/// Makes the exits of `tree` unknown, except those of the tests of conditions.
pub fn hide_exits(tree: &mut DecisionTree) {
    grow_stack(|| match tree {
        DecisionTree::Exit(_) => *tree = DecisionTree::Unknown,
        DecisionTree::Switch(_, cases) => cases.iter_mut().for_each(|case| hide_exits(&mut case.1)),
        DecisionTree::Fork(branches) => branches.iter_mut().for_each(hide_exits),
        DecisionTree::Condition(parts) => parts[1..].iter_mut().for_each(hide_exits),
        _ => {}
    });
}
