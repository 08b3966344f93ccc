//! The traversal of decision trees.

use smallvec::SmallVec;

use super::edges::{find_edge, shorten_edge};
use super::forest::{find_first_flag_cell, get_runs};
use super::nodes::DESCRIPTOR_LENGTH;
use super::nodes::*;
use super::{Forest, Inputs, Stop};
use crate::fault::Fault;
use crate::layout::list_bits;
use crate::planted::PlantedFault;
use crate::value::Value;

pub type ElementList = SmallVec<[Value; 8]>;

impl Forest {
    /// Follows the tree in `cell`, and appends the index of each step that it reaches to `steps`.
    #[inline(always)]
    pub fn traverse(
        &mut self,
        cell: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
    ) -> Result<(), Stop> {
        self.trace_cell::<_, false>(cell, inputs, steps, &mut ())
    }

    /// Like `traverse`. With `DEFERS`, `steps` also gets the cells that `tracer` defers.
    #[inline(always)]
    pub fn trace_cell<T: Tracer, const DEFERS: bool>(
        &mut self,
        mut cell: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
        tracer: &mut T,
    ) -> Result<(), Stop> {
        loop {
            let node = match self.nodes[cell] {
                EMPTY => return Ok(()),
                UNKNOWN if DEFERS => {
                    tracer.begin_node();
                    if !tracer.defer_node(cell, true) {
                        return Err(Stop::Unknown);
                    }
                    break;
                }
                UNKNOWN => return Err(Stop::Unknown),
                fault @ ..FIRST_NODE => {
                    return Err(Stop::Fault(Fault::OUTCOMES[(fault - FIRST_FAULT) as usize]));
                }
                node => node as usize,
            };
            if DEFERS {
                tracer.begin_node();
            }
            let next_cell = match get_kind(self.nodes[node]) {
                STEP | WRITES => {
                    steps.push(node as u32);
                    return Ok(());
                }
                FORK => return self.trace_fork::<T, DEFERS>(node, inputs, steps, tracer),
                EACH => {
                    if T::IS_ACTIVE {
                        self.trace_set(node, inputs, tracer);
                    }
                    if DEFERS && tracer.defer_node(cell, false) {
                        break;
                    }
                    return self.trace_elements::<T, DEFERS>(node, inputs, steps, tracer);
                }
                CONDITION => match get_operand(self.nodes[node]) {
                    COLLECTION_OPERAND => {
                        self.follow_collected_elements(node + 1, inputs, steps, tracer)
                    }
                    VALUE_OPERAND => self.follow_value(node + 1, inputs, steps),
                    BAG_OPERAND => self.follow_bag(node, inputs, tracer),
                    _ => self.test_condition(node + 1, inputs, steps, tracer),
                },
                ASSIGNMENT => return self.traverse_assignment(node + 1, inputs, steps),
                _ => {
                    if T::IS_ACTIVE {
                        trace_query(&self.nodes, node, inputs, tracer);
                    }
                    self.follow_answer(node, inputs)
                }
            };
            if DEFERS && tracer.defer_node(cell, next_cell == Err(Stop::Unknown)) {
                break;
            }
            cell = next_cell?;
        }
        steps.push(cell as u32 | DEFERRED_FLAG);
        Ok(())
    }

    /// Returns the cell of the answer to the query at `node`.
    #[inline(always)]
    fn follow_answer(&mut self, node: usize, inputs: &Inputs) -> Result<usize, Stop> {
        match answer_query(&self.nodes, node, inputs) {
            Answer::Cell(cell) => Ok(cell),
            Answer::Edge(descriptor, answer) => {
                shorten_edge(&mut self.nodes, descriptor, answer).ok_or(Stop::Unknown)
            }
        }
    }

    /// Returns the cell that the outcome of the nested tree in `cell` selects.
    #[inline(never)]
    pub(super) fn test_condition<T: Tracer>(
        &mut self,
        cell: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
        tracer: &mut T,
    ) -> Result<usize, Stop> {
        let step_count = steps.len();
        let result = self.trace_cell::<T, false>(cell, inputs, steps, tracer);
        let has_step = steps.drain(step_count..).len() > 0;
        Ok(cell
            + 1
            + match result {
                Err(Stop::Fault(Fault::Refuted)) => 1,
                Err(Stop::Fault(Fault::Evaluation)) => 2,
                result => result.map(|()| usize::from(has_step))?,
            })
    }

    /// Follows the assignment whose nested tree is in `cell`. In `steps`, its writes precede each step after it.
    /// Only the trees of a learner, which has no tracer, have assignments.
    #[inline(never)]
    fn traverse_assignment(
        &mut self,
        cell: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
    ) -> Result<(), Stop> {
        let start = steps.len();
        if let Err(stop) = self.traverse(cell, inputs, steps) {
            steps.truncate(start);
            return match stop {
                Stop::Unknown => Err(stop),
                Stop::Fault(_) => self.traverse(cell + 2, inputs, steps),
            };
        }
        let middle = steps.len();
        self.traverse(cell + 1, inputs, steps)?;
        let mut index = middle;
        let mut end = steps.len();
        while index < end {
            if self.is_step(steps[index]) && index + 1 < end {
                steps.extend_from_within(start..middle);
                steps[index + 1..].rotate_right(middle - start);
                (index, end) = (index + middle - start, end + middle - start);
            }
            index += 1;
        }
        if end == middle {
            steps.truncate(start);
        }
        Ok(())
    }

    /// Returns the value that the nested tree of a value tree names, or `None` if it fails.
    /// Only the trees of a learner, which has no tracer, have value trees.
    #[inline(never)]
    pub(super) fn find_value(
        &mut self,
        cell: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
    ) -> Result<Option<Value>, Stop> {
        let step_count = steps.len();
        let result = self.traverse(cell, inputs, steps);
        let leaf = steps.drain(step_count..).next();
        match result {
            Err(Stop::Fault(_)) => Ok(None),
            result => result.map(|()| {
                Some(
                    self.get_step(leaf.expect("a value tree has a leaf"))
                        .get_element(),
                )
            }),
        }
    }

    /// Returns the cell that the outcome of the nested tree of a value tree selects.
    #[inline(never)]
    fn follow_value(
        &mut self,
        cell: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
    ) -> Result<usize, Stop> {
        match self.find_value(cell, inputs, steps)? {
            Some(value) => find_edge(&self.nodes, cell + 2, value.0).ok_or(Stop::Unknown),
            None => Ok(cell + 1),
        }
    }

    /// Returns the elements that the fork in `cell` names, or `None` if it has an evaluation error.
    pub(super) fn collect_elements<T: Tracer>(
        &mut self,
        cell: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
        tracer: &mut T,
    ) -> Result<Option<ElementList>, Stop> {
        let step_count = steps.len();
        let result = self.trace_cell::<T, false>(cell, inputs, steps, tracer);
        let elements = steps
            .drain(step_count..)
            .map(|step| self.get_step(step).get_element());
        match result {
            Err(Stop::Fault(Fault::Evaluation)) => Ok(None),
            result => result.map(|()| Some(elements.collect())),
        }
    }

    /// Returns the cell that the elements of the fork in `cell` select.
    #[inline(never)]
    fn follow_collected_elements<T: Tracer>(
        &mut self,
        cell: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
        tracer: &mut T,
    ) -> Result<usize, Stop> {
        let Some(elements) = self.collect_elements(cell, inputs, steps, tracer)? else {
            return Ok(cell + 1);
        };
        let is_truncated = elements.len() > 1 && PlantedFault::TruncatedCollection.is_planted();
        let length = if is_truncated { 1 } else { elements.len() };
        self.find_list_cell(cell + 2, &elements[..length])
    }

    /// Returns the cell that the value of the bag selects at the `node` of a [`Query::Bag`].
    #[inline(never)]
    fn follow_bag(
        &self,
        node: usize,
        inputs: &Inputs,
        tracer: &mut impl Tracer,
    ) -> Result<usize, Stop> {
        let shape = self.nodes[node + 1] as usize;
        trace_bag(shape, inputs, tracer);
        self.find_list_cell(node + 2, &inputs.identify_bag(shape))
    }

    pub(super) fn find_list_cell(&self, descriptor: usize, list: &[Value]) -> Result<usize, Stop> {
        let index = self.element_lists.get(list).ok_or(Stop::Unknown)?;
        find_edge(&self.nodes, descriptor, *index).ok_or(Stop::Unknown)
    }

    fn trace_fork<T: Tracer, const DEFERS: bool>(
        &mut self,
        node: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
        tracer: &mut T,
    ) -> Result<(), Stop> {
        for cell in node + 1..node + 1 + get_operand(self.nodes[node]) {
            self.trace_cell::<T, DEFERS>(cell, inputs, steps, tracer)?;
        }
        Ok(())
    }

    fn trace_elements<T: Tracer, const DEFERS: bool>(
        &mut self,
        node: usize,
        inputs: &Inputs,
        steps: &mut Vec<u32>,
        tracer: &mut T,
    ) -> Result<(), Stop> {
        self.visit_element_cells(node, inputs, |forest, cell| {
            forest.trace_cell::<T, DEFERS>(cell, inputs, steps, tracer)
        })
    }

    /// Tells `tracer` what decides the elements of the fork `node` whose cells are not empty.
    fn trace_set(&self, node: usize, inputs: &Inputs, tracer: &mut impl Tracer) {
        let shape = get_operand(self.nodes[node]);
        let (layout, last_slot) = (
            &inputs.codec.layout,
            inputs.codec.layout.shapes[shape].slots.end - 1,
        );
        tracer.read_slot(last_slot);
        if layout.slots[last_slot].is_bag_scalar {
            tracer.read_slot(last_slot - 1);
        }
        tracer.read_flags_of_fork();
        let empty_masks = &self.nodes[node + 1 + DESCRIPTOR_LENGTH..];
        for (run, empty_mask) in get_runs(inputs, shape).iter().zip(empty_masks) {
            tracer.read_bits(run.bits, !empty_mask);
        }
    }

    /// Appends the cells of the fork `node` over a set that are not empty, up to the first unknown
    /// element. For the domain of a function, these are the cells after the reads of its items.
    #[inline]
    pub fn list_element_cells(
        &mut self,
        node: usize,
        inputs: &Inputs,
        cells: &mut Vec<u32>,
    ) -> Result<(), Stop> {
        let slot = inputs.codec.layout.shapes[get_operand(self.nodes[node])]
            .slots
            .end
            - 1;
        self.visit_element_cells(node, inputs, |forest, cell| {
            let cell = forest
                .follow_slot(cell, slot, inputs)
                .ok_or(Stop::Unknown)?;
            cells.extend((forest.nodes[cell] != EMPTY).then_some(cell as u32));
            Ok(())
        })
    }

    /// Follows the queries from `cell` on that read a part of `slot`. Returns the first other cell.
    #[inline]
    fn follow_slot(&mut self, mut cell: usize, slot: usize, inputs: &Inputs) -> Option<usize> {
        while let node @ FIRST_NODE.. = self.nodes[cell]
            && self.nodes[node as usize] == create_header(PROJECTION, slot)
            && let Answer::Edge(descriptor, answer) =
                answer_query(&self.nodes, node as usize, inputs)
        {
            cell = shorten_edge(&mut self.nodes, descriptor, answer)?;
        }
        Some(cell)
    }

    /// Calls `visit` in the order of the elements. It may skip empty cells.
    #[inline(always)]
    fn visit_element_cells(
        &mut self,
        node: usize,
        inputs: &Inputs,
        mut visit: impl FnMut(&mut Self, usize) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        let shape = get_operand(self.nodes[node]);
        let runs = get_runs(inputs, shape);
        let first_flag_cell = find_first_flag_cell(node, runs);
        let others = inputs.get_unflagged_elements(shape).map_err(Stop::Fault)?;
        let find_cell =
            |forest: &Self, element: Value| find_edge(&forest.nodes, node + 1, element.0);
        if runs.is_empty() {
            for &element in others {
                visit(self, find_cell(self, element).ok_or(Stop::Unknown)?)?;
            }
            return Ok(());
        }
        // Only elements with a subtree need to be merged with the flags. An unknown one has no cell.
        let (store, rare_keys) = (&inputs.codec.store, inputs.get_rare_keys(shape));
        let mut pending = SmallVec::<[(Value, Option<usize>); 8]>::new();
        for &element in others.iter().chain(rare_keys) {
            let cell = find_cell(self, element);
            if cell.is_none_or(|cell| self.nodes[cell] != EMPTY) {
                pending.push((element, cell));
            }
        }
        if !rare_keys.is_empty() {
            pending.sort_unstable_by(|left, right| store.compare_values(left.0, right.0));
        }
        let mut pending = &pending[..];
        for (run, mask_index) in runs.iter().zip(node + 1 + DESCRIPTOR_LENGTH..) {
            for bit in list_bits(run.bits.read_code(&inputs.words) & !self.nodes[mask_index]) {
                let cell = first_flag_cell + run.first_index + bit;
                if self.nodes[cell] == EMPTY {
                    self.nodes[mask_index] |= 1 << bit;
                    continue;
                }
                while let [(element, other_cell), rest @ ..] = pending
                    && let flagged = inputs.get_flagged_element(shape, run.first_index + bit)
                    && store.compare_values(*element, flagged).is_lt()
                    && !PlantedFault::UnmergedElement.is_planted()
                {
                    visit(self, other_cell.ok_or(Stop::Unknown)?)?;
                    pending = rest;
                }
                visit(self, cell)?;
            }
        }
        (pending.iter()).try_for_each(|(_, cell)| visit(self, cell.ok_or(Stop::Unknown)?))
    }
}
