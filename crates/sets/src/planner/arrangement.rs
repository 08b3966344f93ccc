//! Local search for an order of the fields, by exchanges of neighbors.

use std::ops::Range;

use super::affinity::Matrix;

const MAX_MOVE_DISTANCE: usize = 128;

/// A sequence whose order has a cost.
pub trait Permutable {
    /// Exchanges the elements at `position` and after it.
    fn swap_positions(&mut self, position: usize);

    fn get_objective(&self) -> f32;
}

/// An order of the fields with the load of each cut. An exchange takes constant time.
pub struct Arrangement<'a> {
    costs: &'a Matrix,
    pub order: Vec<usize>,
    /// Per field, its costs to the fields below it minus those from the fields above it.
    balances: Vec<f32>,
    /// Entry `i` is the cost that crosses the cut above position `i`.
    pub loads: Vec<f32>,
    /// The sum of the squared loads. A diagram's size grows faster than the load.
    objective: f32,
    power: i32,
}

impl<'a> Arrangement<'a> {
    pub fn new(costs: &'a Matrix, order: Vec<usize>, power: i32) -> Self {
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
            objective: loads.iter().map(|load: &f32| load.powi(power)).sum(), power,
            costs,
            order,
            balances,
            loads,
        }
    }
}

impl Permutable for Arrangement<'_> {
    #[inline]
    fn swap_positions(&mut self, position: usize) {
        let (upper, lower) = (self.order[position], self.order[position + 1]);
        let both = self.costs[upper][lower] + self.costs[lower][upper];
        self.balances[upper] -= both;
        self.balances[lower] += both;
        self.order.swap(position, position + 1);
        let load = self.loads[position] + self.balances[lower];
        self.objective += load.powi(self.power) - self.loads[position + 1].powi(self.power);
        self.loads[position + 1] = load;
    }

    fn get_objective(&self) -> f32 {
        self.objective
    }
}

/// Moves `block` towards `target` while the objective stays below `max_growth` times the best one,
/// and updates `best` with each objective and start on the way.
fn move_block(
    sequence: &mut impl Permutable,
    block: &mut Range<usize>,
    target: usize,
    max_growth: f32,
    best: &mut (f32, usize),
) {
    while block.start != target && sequence.get_objective() <= max_growth * best.0 {
        if block.start < target {
            block.clone().rev().for_each(|position| sequence.swap_positions(position));
            *block = block.start + 1..block.end + 1;
        } else {
            *block = block.start - 1..block.end - 1;
            block.clone().for_each(|position| sequence.swap_positions(position));
        }
        if sequence.get_objective() < best.0 {
            *best = (sequence.get_objective(), block.start);
        }
    }
}

/// Moves `block` to its best position in a `sequence` of `length` elements.
pub fn sift_block(sequence: &mut impl Permutable, length: usize, mut block: Range<usize>, max_growth: f32) {
    let (start, mut best) = (block.start, (sequence.get_objective(), block.start));
    let last_start = (length - block.len()).min(start + MAX_MOVE_DISTANCE);
    let unlimited = &mut (f32::MAX, 0);
    move_block(sequence, &mut block, start.saturating_sub(MAX_MOVE_DISTANCE), max_growth, &mut best);
    move_block(sequence, &mut block, start, f32::MAX, unlimited);
    move_block(sequence, &mut block, last_start, max_growth, &mut best);
    move_block(sequence, &mut block, best.1, f32::MAX, unlimited);
}

/// Reverses `block` if that lowers the objective.
pub fn try_reversal(sequence: &mut impl Permutable, block: Range<usize>) {
    let objective = sequence.get_objective();
    for _ in 0..2 {
        for end in block.clone().rev() {
            (block.start..end).for_each(|position| sequence.swap_positions(position));
        }
        if sequence.get_objective() < objective {
            break;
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
