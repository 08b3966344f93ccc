//! Visits every path of a decision tree, and evaluates it on a synthetic state where it is unknown.

use fleetcheck_model::ir::{Base, Effects, Expr, Interval, Location, Operator};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::create_store;
use super::tree::{Alternative, Tree, list_alternatives, lower_hit};
use crate::fault::{Fault, grow_stack};
use crate::layout::Bits;
use crate::memo::TreeNode;
use crate::tasks::TaskRunner;

/// The budget for completing all trees: in evaluated nodes, and in tree nodes.
const MAX_STEP_COUNT: u64 = 1 << 22;
const MAX_NODE_COUNT: usize = 1 << 16;

struct FieldRange {
    bits: Bits,
    size: u32,
    /// The codes that the current path allows. The synthetic state has the first.
    codes: Vec<u32>,
}

pub(super) struct Explorer {
    runner: TaskRunner,
    fields: Vec<FieldRange>,
    /// From a word and a shift to a field.
    field_indexes: FxHashMap<(u32, u32), usize>,
    /// The cells from the root to the current cell.
    path: Vec<usize>,
    task: usize,
    node_count: usize,
}

impl Explorer {
    pub fn new(mut runner: TaskRunner, field_slots: &[usize]) -> Self {
        runner.evaluator.step_limit = runner.evaluator.step_count + MAX_STEP_COUNT;
        let reader = &mut runner.evaluator.reader;
        reader.reads_single_slots = true;
        reader.inputs.words.fill(0);
        let create_range = |&slot: &usize| {
            let slot = reader.get_layout().slots[slot];
            let size = reader.inputs.codec.dictionaries[slot.dictionary].size;
            FieldRange {
                bits: slot.bits,
                size,
                codes: (0..size).collect(),
            }
        };
        let fields = field_slots.iter().map(create_range).collect_vec();
        Self {
            field_indexes: fields
                .iter()
                .map(|field| (field.bits.word, field.bits.shift))
                .zip(0..)
                .collect(),
            fields,
            runner,
            path: Vec::new(),
            task: 0,
            node_count: 0,
        }
    }

    pub fn lower_predicate(&mut self, task: usize) -> Option<Expr> {
        Some(!lower_hit(&self.explore_task(task)?))
    }

    pub fn lower_rule(&mut self, task: usize) -> Option<Vec<Alternative>> {
        Some(list_alternatives(&self.explore_task(task)?))
    }

    fn explore_task(&mut self, task: usize) -> Option<Tree> {
        self.task = task;
        self.explore_cell(self.runner.get_root(task))
    }

    /// A predicate on the successor reads the second half of the inputs, so both get the state.
    fn restrict_field(&mut self, field: usize, codes: Vec<u32>) -> Vec<u32> {
        let words = &mut self.runner.evaluator.reader.inputs.words;
        let word_count = words.len() / 2;
        for half in words.chunks_mut(word_count) {
            self.fields[field].bits.write_code(half, codes[0]);
        }
        std::mem::replace(&mut self.fields[field].codes, codes)
    }

    fn find_field(&self, bits: Bits) -> usize {
        let word_count = self.runner.evaluator.reader.get_layout().word_count;
        self.field_indexes[&(bits.word % word_count as u32, bits.shift)]
    }

    fn explore_cell(&mut self, cell: usize) -> Option<Tree> {
        self.node_count += 1;
        if self.node_count > MAX_NODE_COUNT {
            return None;
        }
        self.path.push(cell);
        let tree = grow_stack(|| self.explore_node(cell))?;
        self.path.pop();
        Some(tree)
    }

    fn describe_cell(&self, cell: usize) -> TreeNode {
        self.runner
            .get_forest()
            .describe_cell(cell, &self.runner.evaluator.reader.inputs)
    }

    fn explore_node(&mut self, cell: usize) -> Option<Tree> {
        if let TreeNode::Unknown = self.describe_cell(cell) {
            self.runner.evaluator.reader.recorder.guide = Some(self.path.clone());
            // The tree records the outcome.
            let _ = self.runner.extend_tree(self.task);
            self.runner.evaluator.check_stop().ok()?;
        }
        Some(match self.describe_cell(cell) {
            TreeNode::Unknown => unreachable!("the synthetic state reaches the cell"),
            TreeNode::Empty => Tree::Empty,
            TreeNode::Fault(fault) => Tree::Fault(fault),
            TreeNode::Step(step) => self.lower_step(step),
            TreeNode::Query(node, bits) => {
                let field = self.find_field(bits);
                let forest = &mut self.runner.evaluator.reader.recorder.forest;
                let cells = (self.fields[field].codes.iter())
                    .map(|&code| (forest.ensure_code_cell(node, code), code));
                let groups = cells.into_group_map().into_iter().sorted().collect_vec();
                self.explore_groups(
                    field,
                    groups.into_iter().map(|(cell, codes)| (Some(cell), codes)),
                )?
            }
            TreeNode::Fork(cells) => Tree::Fork(
                cells
                    .map(|cell| self.explore_cell(cell))
                    .collect::<Option<_>>()?,
            ),
            TreeNode::Each(shape, first_cell) => {
                let slots = self.runner.evaluator.reader.get_layout().shapes[shape]
                    .slots
                    .clone();
                let explore_flag = |(slot, cell): (usize, usize)| {
                    let field =
                        self.find_field(self.runner.evaluator.reader.get_layout().slots[slot].bits);
                    let codes = self.fields[field].codes.clone().into_iter();
                    self.explore_groups(
                        field,
                        codes.map(|code| ((code == 1).then_some(cell), vec![code])),
                    )
                };
                Tree::Fork(
                    (slots.start..slots.end - 1)
                        .zip(first_cell..)
                        .map(explore_flag)
                        .collect::<Option<_>>()?,
                )
            }
            TreeNode::Condition(nested) => {
                let is_hit = lower_hit(&self.explore_cell(nested)?);
                // The IR cannot continue after a failure.
                if is_hit.get_effects().contains(Effects::FAIL)
                    && self.explore_cell(nested + 3)? != Tree::Fault(Fault::Evaluation)
                {
                    return None;
                }
                match is_hit.get_constant() {
                    Some(value) => self.explore_cell(nested + 1 + value as usize)?,
                    None => Tree::Choice(vec![
                        (is_hit.clone(), self.explore_cell(nested + 2)?),
                        (!is_hit, self.explore_cell(nested + 1)?),
                    ]),
                }
            }
        })
    }

    /// Explores each cell with `field` restricted to its codes, and merges equal subtrees.
    fn explore_groups(
        &mut self,
        field: usize,
        groups: impl Iterator<Item = (Option<usize>, Vec<u32>)>,
    ) -> Option<Tree> {
        let mut cases: Vec<(Vec<u32>, Tree)> = Vec::new();
        for (cell, codes) in groups {
            let saved = self.restrict_field(field, codes);
            let tree = cell.map_or(Some(Tree::Empty), |cell| self.explore_cell(cell))?;
            let codes = self.restrict_field(field, saved);
            match cases.iter_mut().find(|case| case.1 == tree) {
                Some(case) => case.0.extend(codes),
                None => cases.push((codes, tree)),
            }
        }
        if cases.len() == 1 {
            return cases.pop().map(|case| case.1);
        }
        let cases = cases
            .into_iter()
            .map(|(codes, tree)| (self.create_test(field, &codes), tree));
        Some(Tree::Choice(cases.collect()))
    }

    fn create_test(&self, field: usize, codes: &[u32]) -> Expr {
        let range = &self.fields[field];
        let load = Expr::load(
            Location::new(Base::State, field),
            Interval::new(0, i64::from(range.size) - 1),
        );
        let test_any = |codes: &[u32]| {
            Expr::any(codes.iter().map(|&code| {
                Expr::binary(Operator::Equal, load.clone(), Expr::constant(code.into()))
            }))
        };
        let others = range
            .codes
            .iter()
            .copied()
            .filter(|code| !codes.contains(code))
            .collect_vec();
        if others.len() < codes.len() {
            !test_any(&others)
        } else {
            test_any(codes)
        }
    }

    fn lower_step(&self, step: u32) -> Tree {
        let mut stores = Vec::new();
        for (word, mut mask, bits) in self.runner.get_forest().get_step(step).list_patches() {
            while mask != 0 {
                let field = self.field_indexes[&(word as u32, mask.trailing_zeros())];
                let field_bits = self.fields[field].bits;
                stores.push(create_store(
                    field,
                    ((bits & field_bits.get_mask()) >> field_bits.shift) as u32,
                ));
                mask &= !field_bits.get_mask();
            }
        }
        Tree::Step(Expr::sequence(stores))
    }
}
