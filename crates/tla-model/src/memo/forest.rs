//! The storage and the traversal of decision trees.
//!
//! A node is a header, the operands of its query, and one *cell* per answer. A cell holds the index
//! of a node, or one of the constants below.

use rustc_hash::FxHashMap;

use super::step::join_halves;
use super::{Inputs, Step, StepBuilder};
use crate::fault::Fault;
use crate::layout::{Bits, ShapeKind, list_bits};

/// The cell has not been evaluated yet.
pub(super) const UNKNOWN: u32 = 0;
/// The action has no successor here, or the predicate holds.
pub(super) const EMPTY: u32 = 1;
/// Plus the index into [`Fault::OUTCOMES`].
pub(super) const FIRST_FAULT: u32 = 2;
const FIRST_NODE: u32 = FIRST_FAULT + Fault::OUTCOMES.len() as u32;

const DENSE: u32 = 0;
const CLASSES: u32 = 1;
const MASKED: u32 = 2;
const SPARSE: u32 = 3;
const ESCAPED: u32 = 4;
const CONTAINS: u32 = 5;
const UNCHANGED: u32 = 6;
const FORK: u32 = 7;
const EACH: u32 = 8;
const STEP: u32 = 9;
const CONDITION: u32 = 10;
const KIND_WIDTH: u32 = 4;

/// Wider codes select their cell through a hash table.
const MAX_DENSE_WIDTH: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// The code in the bits, restricted to a mask.
    Code(Bits, u32),
    /// The class (0, 1 or 2) of the code in the bits. The operand has two bits per code.
    Class(Bits, u64),
    /// Whether the code in the bits, restricted to a mask, has the given value.
    Match(Bits, u32, u32),
    /// The local code of an escaped slot.
    Escape(usize),
    /// Whether the set in a slot has an element.
    Contains(usize, crate::value::Value),
    /// Whether the successor equals the state from one slot up to another.
    Unchanged(usize, usize),
}

/// Why a traversal ended early.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    Unknown,
    Fault(Fault),
}

/// The content of a cell in a tree that has only dense codes and classes as queries.
pub enum TreeNode {
    Unknown,
    Empty,
    Fault(Fault),
    Step(u32),
    /// The node, and the bits that it reads.
    Query(usize, Bits),
    /// The cells of the branches.
    Fork(std::ops::Range<usize>),
    /// The shape of a set, and the cell of its first flag.
    Each(usize, usize),
    /// The cell of a nested tree. The cells for a miss, a hit and an evaluation error follow it.
    Condition(usize),
}

#[derive(Clone)]
pub struct Forest {
    pub(super) nodes: Vec<u32>,
    /// From a node and an answer to a cell.
    edges: FxHashMap<(u32, u32), u32>,
}

fn pack_bits(kind: u32, bits: Bits) -> u32 {
    kind | bits.shift << KIND_WIDTH | bits.width << 10 | bits.word << 16
}

#[inline]
fn unpack_bits(header: u32) -> Bits {
    Bits {
        word: header >> 16,
        shift: header >> KIND_WIDTH & 63,
        width: header >> 10 & 63,
    }
}

impl Default for Forest {
    fn default() -> Self {
        Self {
            nodes: vec![UNKNOWN; FIRST_NODE as usize],
            edges: FxHashMap::default(),
        }
    }
}

impl Forest {
    pub fn count_bytes(&self) -> usize {
        self.nodes.len() * 4 + self.edges.len() * 24
    }

    /// Returns a new unknown cell.
    pub fn add_cell(&mut self) -> usize {
        self.nodes.push(UNKNOWN);
        self.nodes.len() - 1
    }

    #[inline]
    pub fn get_step(&self, index: u32) -> Step<'_> {
        Step::new(&self.nodes[index as usize + 1..])
    }

    pub(super) fn add_step(&mut self, step: &StepBuilder) -> u32 {
        let index = self.nodes.len() as u32;
        self.nodes.push(STEP);
        step.write_step(&mut self.nodes);
        index
    }

    /// Returns the node in `cell`, which is created if the cell is unknown.
    #[inline]
    fn ensure_node(&mut self, cell: usize, operands: &[u32], cell_count: usize) -> usize {
        if self.nodes[cell] == UNKNOWN {
            self.nodes[cell] = self.nodes.len() as u32;
            self.nodes.extend_from_slice(operands);
            self.nodes.resize(self.nodes.len() + cell_count, UNKNOWN);
        }
        let node = self.nodes[cell] as usize;
        let is_same = self.nodes[node..]
            .iter()
            .zip(operands)
            .all(|(old, new)| old == new);
        assert!(is_same, "evaluation depends on more than its queries");
        node
    }

    /// Makes `query` the node in `cell`, and returns the cell of the answer that `inputs` give.
    pub(super) fn follow_query(&mut self, cell: usize, query: Query, inputs: &Inputs) -> usize {
        let pack_slot = |kind, slot: usize| kind | (slot as u32) << KIND_WIDTH;
        let node = match query {
            Query::Code(bits, mask)
                if bits.width <= MAX_DENSE_WIDTH && mask.trailing_ones() >= bits.width =>
            {
                self.ensure_node(cell, &[pack_bits(DENSE, bits)], 1 << bits.width)
            }
            Query::Code(bits, mask) => self.ensure_node(cell, &[pack_bits(SPARSE, bits), mask], 0),
            Query::Class(bits, classes) => {
                let operands = [
                    pack_bits(CLASSES, bits),
                    classes as u32,
                    (classes >> 32) as u32,
                ];
                self.ensure_node(cell, &operands, 3)
            }
            Query::Match(bits, mask, code) => {
                self.ensure_node(cell, &[pack_bits(MASKED, bits), mask, code], 2)
            }
            Query::Escape(slot) => self.ensure_node(cell, &[pack_slot(ESCAPED, slot)], 0),
            Query::Contains(slot, element) => {
                self.ensure_node(cell, &[pack_slot(CONTAINS, slot), element.0], 2)
            }
            Query::Unchanged(start, end) => {
                self.ensure_node(cell, &[pack_slot(UNCHANGED, start), end as u32], 2)
            }
        };
        (self.select_cell(node, inputs)).unwrap_or_else(|answer| self.ensure_edge(node, answer))
    }

    /// Makes a fork the node in `cell`, and returns the first cell of its branches.
    pub(super) fn follow_fork(&mut self, cell: usize, branch_count: usize) -> usize {
        let header = FORK | (branch_count as u32) << KIND_WIDTH;
        self.ensure_node(cell, &[header], branch_count) + 1
    }

    /// Makes the node in `cell` a fork over the elements of a set, and returns that node. It holds
    /// per run a mask of the flags whose cell is empty, and then one cell per flag.
    pub(super) fn follow_each(&mut self, cell: usize, shape: usize, length: usize) -> usize {
        self.ensure_node(cell, &[EACH | (shape as u32) << KIND_WIDTH], length)
    }

    /// Makes the node in `cell` branch on whether a nested tree *hits*: it reaches a step or
    /// [`Fault::Refuted`]. Returns the cell of that tree. The cells for a miss, a hit and an
    /// evaluation error, which the evaluator may handle, follow it.
    pub(super) fn follow_condition(&mut self, cell: usize) -> usize {
        self.ensure_node(cell, &[CONDITION], 4) + 1
    }

    /// Returns the cell that the outcome of the nested tree in `cell` selects.
    #[inline(never)]
    pub(super) fn test_condition(
        &mut self,
        cell: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
    ) -> Result<usize, Stop> {
        let step_count = steps.len();
        let outcome = match self.traverse(cell, inputs, steps) {
            Err(Stop::Fault(Fault::Refuted)) => 1,
            Err(Stop::Fault(Fault::Evaluation)) => 2,
            result => result.map(|()| usize::from(steps.len() > step_count))?,
        };
        steps.truncate(step_count);
        Ok(cell + 1 + outcome)
    }

    pub(super) fn ensure_edge(&mut self, node: usize, answer: u32) -> usize {
        *self.edges.entry((node as u32, answer)).or_insert_with(|| {
            self.nodes.push(UNKNOWN);
            self.nodes.len() as u32 - 1
        }) as usize
    }

    #[inline]
    fn find_edge(&self, node: usize, answer: u32) -> Result<usize, u32> {
        let cell = self.edges.get(&(node as u32, answer));
        cell.map(|&cell| cell as usize).ok_or(answer)
    }

    /// Returns the cell of the answer to the query at `node`, or the answer if it has no cell.
    #[inline(always)]
    fn select_cell(&self, node: usize, inputs: &Inputs) -> Result<usize, u32> {
        let header = self.nodes[node];
        let read_code = || unpack_bits(header).read_code(&inputs.words);
        let get_operand = |index: usize| self.nodes[node + 1 + index];
        let slot = (header >> KIND_WIDTH) as usize;
        Ok(match header & 15 {
            DENSE => node + 1 + read_code() as usize,
            CLASSES => {
                let classes = join_halves(get_operand(0), get_operand(1));
                node + 3 + (classes >> (read_code() * 2) & 3) as usize
            }
            MASKED => node + 3 + usize::from(read_code() & get_operand(0) == get_operand(1)),
            SPARSE => self.find_edge(node, read_code() & get_operand(0))?,
            ESCAPED => self.find_edge(node, inputs.local_codes[slot])?,
            CONTAINS => {
                node + 2
                    + usize::from(inputs.has_element(slot, crate::value::Value(get_operand(0))))
            }
            _ => node + 2 + usize::from(inputs.is_unchanged(slot..get_operand(0) as usize)),
        })
    }

    /// Follows the tree in `cell`, and appends the index of each step that it reaches to `steps`.
    #[inline(always)]
    pub fn traverse(
        &mut self,
        mut cell: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
    ) -> Result<(), Stop> {
        loop {
            let node = self.nodes[cell];
            if node < FIRST_NODE {
                return match node {
                    EMPTY => Ok(()),
                    UNKNOWN => Err(Stop::Unknown),
                    _ => Err(Stop::Fault(Fault::OUTCOMES[(node - FIRST_FAULT) as usize])),
                };
            }
            match self.nodes[node as usize] & 15 {
                STEP => {
                    steps.push(node);
                    return Ok(());
                }
                FORK => return self.traverse_fork(node as usize, inputs, steps),
                EACH => return self.traverse_each(node as usize, inputs, steps),
                CONDITION => cell = self.test_condition(node as usize + 1, inputs, steps)?,
                _ => cell = (self.select_cell(node as usize, inputs)).map_err(|_| Stop::Unknown)?,
            }
        }
    }

    fn traverse_fork(
        &mut self,
        node: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
    ) -> Result<(), Stop> {
        let branch_count = (self.nodes[node] >> KIND_WIDTH) as usize;
        for cell in node + 1..node + 1 + branch_count {
            self.traverse(cell, inputs, steps)?;
        }
        Ok(())
    }

    fn traverse_each(
        &mut self,
        node: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
    ) -> Result<(), Stop> {
        let shape = &inputs.codec.layout.shapes[(self.nodes[node] >> KIND_WIDTH) as usize];
        let ShapeKind::Set { runs, .. } = &shape.kind else {
            unreachable!("the node iterates over a set");
        };
        for (run, mask_index) in runs.iter().zip(node + 1..) {
            for bit in list_bits(run.bits.read_code(&inputs.words) & !self.nodes[mask_index]) {
                let cell = node + 1 + runs.len() + run.first_index + bit;
                if self.nodes[cell] == EMPTY {
                    self.nodes[mask_index] |= 1 << bit;
                }
                self.traverse(cell, inputs, steps)?;
            }
        }
        for element in inputs
            .codec
            .store
            .get_items(inputs.get_value(shape.slots.end - 1))
        {
            let cell = self.find_edge(node, element.0).map_err(|_| Stop::Unknown)?;
            self.traverse(cell, inputs, steps)?;
        }
        Ok(())
    }

    pub fn describe_cell(&self, cell: usize, inputs: &Inputs) -> TreeNode {
        let node = match self.nodes[cell] {
            UNKNOWN => return TreeNode::Unknown,
            EMPTY => return TreeNode::Empty,
            fault @ ..FIRST_NODE => {
                return TreeNode::Fault(Fault::OUTCOMES[(fault - FIRST_FAULT) as usize]);
            }
            node => node as usize,
        };
        let header = self.nodes[node];
        let operand = (header >> KIND_WIDTH) as usize;
        match header & 15 {
            STEP => TreeNode::Step(node as u32),
            FORK => TreeNode::Fork(node + 1..node + 1 + operand),
            EACH if let ShapeKind::Set { runs, .. } = &inputs.codec.layout.shapes[operand].kind => {
                TreeNode::Each(operand, node + 1 + runs.len())
            }
            CONDITION => TreeNode::Condition(node + 1),
            DENSE | SPARSE | CLASSES => TreeNode::Query(node, unpack_bits(header)),
            kind => unreachable!("node kind {kind} reads several slots"),
        }
    }

    /// Returns the cell for `code` of the node of a [`TreeNode::Query`].
    pub fn ensure_code_cell(&mut self, node: usize, code: u32) -> usize {
        match self.nodes[node] & 15 {
            DENSE => node + 1 + code as usize,
            SPARSE => self.ensure_edge(node, code),
            _ => {
                node + 3
                    + (join_halves(self.nodes[node + 1], self.nodes[node + 2]) >> (code * 2) & 3)
                        as usize
            }
        }
    }
}
