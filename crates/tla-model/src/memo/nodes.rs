//! The format of the nodes of decision trees.
//!
//! A node is a header, the operands of its query, and one *cell* per answer or a table of cells. A
//! cell holds the index of a node, or one of the first constants below.

use super::Inputs;
use super::step::join_halves;
use crate::fault::Fault;
use crate::layout::{BAG_SCALAR_COUNT, Bits, ShapeKind, ValueCodec};
use crate::value::Value;

/// The cell has not been evaluated yet.
pub const UNKNOWN: u32 = 0;
/// The action has no successor here, or the predicate holds.
pub const EMPTY: u32 = 1;
/// Plus the index into [`Fault::OUTCOMES`].
pub const FIRST_FAULT: u32 = 2;
pub const FIRST_NODE: u32 = FIRST_FAULT + Fault::OUTCOMES.len() as u32;
/// The words in which a node describes its edges.
pub const DESCRIPTOR_LENGTH: usize = 2;

// The kinds of nodes, in the lowest bits of the header. The first eight are queries, and the last.
pub const DENSE: u32 = 0;
pub const CLASSES: u32 = 1;
const MASKED: u32 = 2;
const SPARSE: u32 = 3;
pub const SLOT: u32 = 4;
const CONTAINS: u32 = 5;
const UNCHANGED: u32 = 6;
pub const PROJECTION: u32 = 7;
/// One cell per branch.
pub const FORK: u32 = 8;
/// A fork over a set or a domain: a table for the elements without a flag, then per run a mask of
/// the flags whose cell is empty, then one cell per flag.
pub const EACH: u32 = 9;
/// The cell of a nested tree, then the cells for when it misses, hits, and has an evaluation error.
/// It *hits* if it reaches a step or [`Fault::Refuted`].
pub const CONDITION: u32 = 10;
/// A [`CONDITION`] with this operand *collects*: it has the cell of a fork whose steps name elements, the cell
/// for an evaluation error, and a table from the list of those elements to a cell.
pub const COLLECTION_OPERAND: usize = 1;
/// One with this operand is a [`Query::Bag`]: it has the shape, and a table from the list to a cell.
pub const BAG_OPERAND: usize = 2;
/// One with this operand is a *value tree*: it has the cell of a nested tree whose steps name values, the cell for any
/// failure of that, and a table from the value to a cell.
pub const VALUE_OPERAND: usize = 3;
pub const STEP: u32 = 11;
const SUMMARY: u32 = 12;
/// The cell of a nested tree whose leaves are [`WRITES`], then the cells for when it succeeds and when it fails.
/// Each step after its success also makes those writes.
pub const ASSIGNMENT: u32 = 13;
/// Has the form of a [`STEP`].
pub const WRITES: u32 = 14;
pub const OCCUPANCY: u32 = 15;
/// Added to the shape in the operand of an [`OCCUPANCY`] for [`Query::BagSize`].
const BAG_FLAG: usize = 1 << 27;
const WEIGHT_FLAG: usize = 1 << 26;

/// Marks a deferred cell among the steps of a traversal.
pub const DEFERRED_FLAG: u32 = 1 << 30;

/// Wider codes select their cell through a table.
pub const MAX_DENSE_WIDTH: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// The code in the bits, restricted to a mask.
    Code(Bits, u32),
    /// The class (0, 1 or 2) of the code in the bits. The operand has two bits per code.
    Class(Bits, u64),
    /// Whether the code in the bits, restricted to a mask, has the given value.
    Match(Bits, u32, u32),
    /// The dictionary code or local code of a slot.
    Slot(usize),
    /// The result of [`Inputs::test_element`]: false, true or an error.
    Contains(usize, Value),
    /// Like `Contains`, but false in place of true.
    Comparable(usize, Value),
    /// The result of [`Inputs::project_slot`].
    Projection(usize, Value),
    /// The result of [`Inputs::get_summary`].
    Summary(usize, usize),
    /// The result of [`Inputs::compare_slots`], from one slot up to another.
    Unchanged(usize, usize),
    /// The result of [`Inputs::count_occupied_slots`].
    Occupancy(usize),
    /// The result of [`Inputs::measure_bag`].
    BagSize(usize, bool),
    /// The result of [`Inputs::identify_bag`].
    Bag(usize),
}

#[inline]
pub fn create_header(kind: u32, operand: usize) -> u32 {
    kind | (operand as u32) << 4
}

#[inline]
pub fn get_kind(header: u32) -> u32 {
    header & 15
}

#[inline]
pub fn get_operand(header: u32) -> usize {
    (header >> 4) as usize
}

fn pack_bits(kind: u32, bits: Bits) -> u32 {
    kind | bits.shift << 4 | bits.width << 10 | bits.word << 16
}

#[inline]
pub fn unpack_bits(header: u32) -> Bits {
    Bits {
        word: header >> 16,
        shift: header >> 4 & 63,
        width: header >> 10 & 63,
    }
}

impl Query {
    /// Calls `create` with the header and operands of the node, and the length of its other words.
    #[inline]
    pub fn encode_node<T>(self, create: impl FnOnce(&[u32], usize) -> T) -> T {
        match self {
            Self::Code(bits, mask)
                if bits.width <= MAX_DENSE_WIDTH && mask.trailing_ones() >= bits.width =>
            {
                create(&[pack_bits(DENSE, bits)], 1 << bits.width)
            }
            Self::Code(bits, mask) => create(&[pack_bits(SPARSE, bits), mask], DESCRIPTOR_LENGTH),
            Self::Class(bits, classes) => create(
                &[
                    pack_bits(CLASSES, bits),
                    classes as u32,
                    (classes >> 32) as u32,
                ],
                3,
            ),
            Self::Match(bits, mask, code) => create(&[pack_bits(MASKED, bits), mask, code], 2),
            Self::Slot(slot) => create(&[create_header(SLOT, slot)], DESCRIPTOR_LENGTH),
            Self::Contains(slot, element) => {
                create(&[create_header(CONTAINS, slot), element.0, 1], 3)
            }
            Self::Comparable(slot, element) => {
                create(&[create_header(CONTAINS, slot), element.0, 0], 3)
            }
            Self::Projection(slot, key) => {
                create(&[create_header(PROJECTION, slot), key.0], DESCRIPTOR_LENGTH)
            }
            Self::Summary(slot, register) => create(
                &[create_header(SUMMARY, slot), register as u32],
                DESCRIPTOR_LENGTH,
            ),
            Self::Occupancy(shape) => create(&[create_header(OCCUPANCY, shape)], DESCRIPTOR_LENGTH),
            Self::Bag(shape) => create(
                &[create_header(CONDITION, BAG_OPERAND), shape as u32],
                DESCRIPTOR_LENGTH,
            ),
            Self::BagSize(shape, is_weighted) => {
                let operand = shape | BAG_FLAG | if is_weighted { WEIGHT_FLAG } else { 0 };
                create(&[create_header(OCCUPANCY, operand)], DESCRIPTOR_LENGTH)
            }
            Self::Unchanged(start, end) => {
                create(&[create_header(UNCHANGED, start), end as u32], 3)
            }
        }
    }
}

/// Returns the shape of an [`OCCUPANCY`] with `operand`, if that is a weighted [`Query::BagSize`].
pub fn find_weighted_shape(operand: usize) -> Option<usize> {
    (operand & WEIGHT_FLAG != 0).then_some(operand % WEIGHT_FLAG)
}

pub enum Answer {
    Cell(usize),
    /// The descriptor of a table, and the key to look up.
    Edge(usize, u32),
}

#[inline]
pub fn find_class_cell(nodes: &[u32], node: usize, code: u32) -> usize {
    node + 3 + (join_halves(nodes[node + 1], nodes[node + 2]) >> (code * 2) & 3) as usize
}

/// Answers the query at `node`.
#[inline(always)]
pub fn answer_query(nodes: &[u32], node: usize, inputs: &Inputs) -> Answer {
    let header = nodes[node];
    let read_code = || unpack_bits(header).read_code(&inputs.words);
    let slot = get_operand(header);
    Answer::Cell(match get_kind(header) {
        DENSE => node + 1 + read_code() as usize,
        CLASSES => find_class_cell(nodes, node, read_code()),
        MASKED => node + 3 + usize::from(read_code() & nodes[node + 1] == nodes[node + 2]),
        SPARSE => return Answer::Edge(node + 2, read_code() & nodes[node + 1]),
        SLOT => return Answer::Edge(node + 1, inputs.get_code(slot)),
        OCCUPANCY if slot & BAG_FLAG != 0 => {
            let size = inputs.measure_bag(slot % WEIGHT_FLAG, slot & WEIGHT_FLAG != 0);
            return Answer::Edge(node + 1, size.map_or(u32::MAX, u32::from));
        }
        OCCUPANCY => {
            return Answer::Edge(node + 1, inputs.count_occupied_slots(get_operand(header)));
        }
        PROJECTION => {
            let answer = inputs.project_slot(slot, Value(nodes[node + 1]));
            return Answer::Edge(node + 2, answer.map_or(Value::NONE.0 - 1, |item| item.0));
        }
        SUMMARY => {
            return Answer::Edge(
                node + 2,
                inputs.get_summary(slot, nodes[node + 1] as usize).0,
            );
        }
        CONTAINS => {
            let answer = inputs.test_element(slot, Value(nodes[node + 1]));
            node + 3 + answer.map_or(2, |it| usize::from(it) & nodes[node + 2] as usize)
        }
        _ => {
            node + 2 + (inputs.compare_slots(slot..nodes[node + 1] as usize)).map_or(2, usize::from)
        }
    })
}

/// Learns what a traversal reads.
pub trait Tracer {
    const IS_ACTIVE: bool;

    /// `mask` restricts the code in `bits`.
    fn read_bits(&mut self, _bits: Bits, _mask: u32) {}

    /// The traversal reads the dictionary code or local code of `slot`.
    fn read_slot(&mut self, _slot: usize) {}

    /// The traversal reads whether `element` is comparable with those of the set in `slot`.
    fn read_comparability(&mut self, _codec: &ValueCodec, _slot: usize, _element: Value) {}

    /// The traversal reads the flags of a fork that are not yet known to have an empty subtree.
    fn read_flags_of_fork(&mut self) {}

    /// Whether the tracer's owner knows the answer to a [`Query::BagSize`], which then reads nothing.
    fn knows_size(&mut self, _shape: usize, _is_weighted: bool) -> bool {
        false
    }

    /// Precedes the reads of a node that can be deferred, which include those of its nested tree.
    fn begin_node(&mut self) {}

    /// Follows the reads of the node in `cell`. Returns whether the tracer's owner follows that cell itself, and then
    /// forgets those reads. `is_unknown` if the tree does not cover the state there.
    fn defer_node(&mut self, _cell: usize, _is_unknown: bool) -> bool {
        false
    }
}

impl Tracer for () {
    const IS_ACTIVE: bool = false;
}

pub fn trace_bag(shape: usize, inputs: &Inputs, tracer: &mut impl Tracer) {
    let shape = &inputs.codec.layout.shapes[shape];
    (shape.kind.get_runs().iter()).for_each(|run| tracer.read_bits(run.bits, u32::MAX));
    let scalar_count = match shape.kind {
        ShapeKind::Cells(_) => shape.slots.len(),
        ShapeKind::Set { .. } => 1,
        _ => BAG_SCALAR_COUNT,
    };
    (shape.slots.end - scalar_count..shape.slots.end).for_each(|slot| tracer.read_slot(slot));
}

/// Tells `tracer` what [`answer_query`] reads.
pub fn trace_query(nodes: &[u32], node: usize, inputs: &Inputs, tracer: &mut impl Tracer) {
    let header = nodes[node];
    match get_kind(header) {
        DENSE | CLASSES => tracer.read_bits(unpack_bits(header), u32::MAX),
        MASKED | SPARSE => tracer.read_bits(unpack_bits(header), nodes[node + 1]),
        OCCUPANCY if get_operand(header) & BAG_FLAG != 0 => {
            let (shape, is_weighted) = (
                get_operand(header) % WEIGHT_FLAG,
                get_operand(header) & WEIGHT_FLAG != 0,
            );
            if !tracer.knows_size(shape, is_weighted) {
                trace_bag(shape, inputs, tracer);
            }
        }
        OCCUPANCY => (inputs.get_slots(get_operand(header)).iter())
            .for_each(|slot| tracer.read_bits(slot.bits, u32::MAX)),
        CONTAINS if nodes[node + 2] == 0 => {
            tracer.read_comparability(&inputs.codec, get_operand(header), Value(nodes[node + 1]));
        }
        SLOT | PROJECTION | CONTAINS | SUMMARY => tracer.read_slot(get_operand(header)),
        _ => {
            for slot in get_operand(header)..nodes[node + 1] as usize {
                tracer.read_slot(slot);
                tracer.read_slot(slot + inputs.codec.layout.count_slots());
            }
        }
    }
}
