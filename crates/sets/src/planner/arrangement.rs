//! Local search for an order of the fields in which little cost crosses each cut.

use std::ops::Range;

use super::affinity::Matrix;

const MAX_MOVE_DISTANCE: usize = 128;

/// An order of the fields with the load of each cut. An exchange of neighbors takes constant time.
#[derive(Clone)]
pub struct Arrangement<'a> {
    costs: &'a Matrix,
    pub order: Vec<usize>,
    /// Per field, its costs to the fields below it minus those from the fields above it.
    balances: Vec<f32>,
    /// Entry `i` is the cost that crosses the cut above position `i`.
    pub loads: Vec<f32>,
    /// The sum of the loads.
    pub objective: f32,
}

impl<'a> Arrangement<'a> {
    pub fn new(costs: &'a Matrix, order: Vec<usize>) -> Self {
        let mut balances = vec![0.0; costs.len()];
        let mut loads = vec![0.0];
        for (position, &upper) in order.iter().enumerate() {
            for &lower in &order[position + 1..] {
                balances[upper] += costs[upper][lower];
                balances[lower] -= costs[upper][lower];
            }
            loads.push(loads[position] + balances[upper]);
        }
        Self {
            objective: loads.iter().sum(),
            costs,
            order,
            balances,
            loads,
        }
    }

    /// Exchanges the fields at `position` and below it.
    #[inline]
    pub fn swap_fields(&mut self, position: usize) {
        let (upper, lower) = (self.order[position], self.order[position + 1]);
        let both = self.costs[upper][lower] + self.costs[lower][upper];
        self.balances[upper] -= both;
        self.balances[lower] += both;
        self.order.swap(position, position + 1);
        let load = self.loads[position] + self.balances[lower];
        self.objective += load - std::mem::replace(&mut self.loads[position + 1], load);
    }

    /// Moves `block` to start at `target`, and returns the least objective on the way with its start.
    fn move_block(&mut self, block: &mut Range<usize>, target: usize) -> (f32, usize) {
        let mut best = (self.objective, block.start);
        while block.start != target {
            if block.start < target {
                block
                    .clone()
                    .rev()
                    .for_each(|position| self.swap_fields(position));
                *block = block.start + 1..block.end + 1;
            } else {
                *block = block.start - 1..block.end - 1;
                block
                    .clone()
                    .for_each(|position| self.swap_fields(position));
            }
            if self.objective < best.0 {
                best = (self.objective, block.start);
            }
        }
        best
    }

    /// Moves `block` to its best position.
    pub fn sift_block(&mut self, mut block: Range<usize>) {
        let last_start = (self.order.len() - block.len()).min(block.start + MAX_MOVE_DISTANCE);
        let first_start = block.start.saturating_sub(MAX_MOVE_DISTANCE);
        self.move_block(&mut block, first_start);
        let (_, best_start) = self.move_block(&mut block, last_start);
        self.move_block(&mut block, best_start);
    }

    /// Reverses `block` if that lowers the objective.
    fn try_reversal(&mut self, block: Range<usize>) {
        let objective = self.objective;
        for _ in 0..2 {
            for end in block.clone().rev() {
                (block.start..end).for_each(|position| self.swap_fields(position));
            }
            if self.objective < objective {
                break;
            }
        }
    }

    pub fn improve_order(&mut self, move_count: usize, random: &mut fastrand::Rng) {
        for _ in 0..move_count {
            self.sift_block(draw_block(self.order.len(), 4, random));
            if random.u8(..4) == 0 {
                self.try_reversal(draw_block(self.order.len(), 6, random));
            }
        }
    }
}

/// Returns a block of a sequence of `length` elements. It favors short ones.
pub fn draw_block(length: usize, max_length_bits: u32, random: &mut fastrand::Rng) -> Range<usize> {
    let bound = length.min(1 << random.u32(..=max_length_bits));
    let block_length = random.usize(1..=bound);
    let start = random.usize(..=length - block_length);
    start..start + block_length
}
