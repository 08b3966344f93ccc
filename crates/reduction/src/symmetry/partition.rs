//! Ordered partitions of the elements.

use std::ops::Range;

/// A sequence of disjoint *cells* of elements. Within a cell the elements ascend.
#[derive(Default)]
pub(super) struct Partition {
    /// The elements, cell by cell.
    pub order: Vec<u8>,
    /// Per element, the position in `order` at which its cell starts.
    pub colors: Vec<u8>,
    cell_count: usize,
}

impl Partition {
    /// Creates the partition whose cells are the consecutive `ranges`.
    pub fn new(ranges: &[Range<usize>]) -> Self {
        let cells = ranges.iter().cloned();
        Self {
            order: cells.clone().flatten().map(|index| index as u8).collect(),
            colors: cells
                .flat_map(|range| std::iter::repeat_n(range.start as u8, range.len()))
                .collect(),
            cell_count: ranges.len(),
        }
    }

    /// Copies `source`, reusing this partition's buffers.
    pub fn copy_from(&mut self, source: &Self) {
        self.order.clone_from(&source.order);
        self.colors.clone_from(&source.colors);
        self.cell_count = source.cell_count;
    }

    /// Whether every cell has one element.
    pub fn is_discrete(&self) -> bool {
        self.cell_count == self.order.len()
    }

    /// Whether `position` belongs to the same cell as the position before it.
    pub fn continues_cell(&self, position: usize) -> bool {
        usize::from(self.colors[usize::from(self.order[position])]) != position
    }

    /// Returns the positions of each cell that has several elements.
    pub fn list_tied_cells(&self) -> impl Iterator<Item = Range<usize>> {
        let length = self.order.len();
        let mut start = 0;
        (1..=length)
            .filter(move |&end| end == length || !self.continues_cell(end))
            .map(move |end| std::mem::replace(&mut start, end)..end)
            .filter(|cell| cell.len() > 1)
    }

    /// Sorts each cell by `signatures` and splits it between different ones. Returns whether any
    /// cell was split.
    pub fn split_cells(&mut self, signatures: &[u64]) -> bool {
        let get_signature = |element: u8| signatures[usize::from(element)];
        // An insertion sort is stable, allocates nothing, and is the fastest on short cells.
        for position in 1..self.order.len() {
            let element = self.order[position];
            let cell_start = usize::from(self.colors[usize::from(element)]);
            let mut target = position;
            while target > cell_start
                && get_signature(self.order[target - 1]) > get_signature(element)
            {
                self.order[target] = self.order[target - 1];
                target -= 1;
            }
            self.order[target] = element;
        }
        let old_cell_count = self.cell_count;
        for position in 1..self.order.len() {
            if self.continues_cell(position) {
                let (previous, element) = (self.order[position - 1], self.order[position]);
                let is_split = get_signature(previous) != get_signature(element);
                self.cell_count += usize::from(is_split);
                self.colors[usize::from(element)] = match is_split {
                    true => position as u8,
                    false => self.colors[usize::from(previous)],
                };
            }
        }
        self.cell_count > old_cell_count
    }

    /// Moves the element at `position` into a cell of its own, before the rest of `cell`.
    pub fn individualize_element(&mut self, cell: Range<usize>, position: usize) {
        self.order[cell.start..=position].rotate_right(1);
        for &element in &self.order[cell.start + 1..cell.end] {
            self.colors[usize::from(element)] += 1;
        }
        self.cell_count += 1;
    }

    /// Overwrites `labeling` with the map from each element to its position.
    pub fn write_labeling(&self, labeling: &mut [u8]) {
        for (position, &element) in self.order.iter().enumerate() {
            labeling[usize::from(element)] = position as u8;
        }
    }
}
