//! Improves an order by moving blocks of fields through a diagram of states of the model.

use std::ops::Range;
use std::time::Instant;

use super::affinity::Matrix;
use super::arrangement::{Arrangement, draw_block};
use super::candidates::partition_fields;
use super::diagram::Diagram;
use crate::SymbolicModel;

/// A block stops moving once the logarithm of the cost exceeds the least by this.
const MAX_COST_INCREASE: f32 = 0.2;
/// Smaller gains are rounding errors.
const MIN_COST_DECREASE: f32 = 1e-4;
const MAX_BLOCK_LENGTH_BITS: u32 = 2;
/// The size of a level is its edges, less this multiple of its nodes: a field that the ones above it
/// determine costs little in their layer. No value suits all models, so each attempt draws one.
const NODE_DISCOUNTS: [f32; 3] = [0.5, 0.8, 1.0];
/// The weights of the static cost, which speaks for the direction of rules and for constant fields.
const STATIC_COST_WEIGHTS: [f32; 3] = [0.2, 0.6, 1.5];
/// The work for a node of a layer, relative to that for an edge.
const NODE_COST: f32 = 2.0;

#[derive(Clone)]
struct Order<'a> {
    diagram: Diagram,
    /// It knows a field by its position in the initial diagram.
    arrangement: Arrangement<'a>,
    size: f32,
    node_discount: f32,
    static_cost_weight: f32,
}

impl Order<'_> {
    fn measure_levels(&self, positions: Range<usize>) -> f32 {
        let sizes = (self.diagram.levels[positions].iter()).map(|level| {
            level.count_edges() as f32 - self.node_discount * level.count_nodes() as f32
        });
        sizes.sum()
    }

    fn compute_cost(&self) -> f32 {
        self.size.max(1.0).ln()
            + self.static_cost_weight * self.arrangement.objective.max(1e-6).ln()
    }

    fn exchange_fields(&mut self, position: usize) {
        self.size -= self.measure_levels(position..position + 2);
        self.diagram.exchange_fields(position);
        self.size += self.measure_levels(position..position + 2);
        self.arrangement.swap_fields(position);
    }

    /// Moves `block` to the best position that it reaches before `deadline`.
    fn sift_block(&mut self, block: Range<usize>, deadline: Instant) {
        let (initial, field_count) = (self.clone(), self.diagram.fields.len());
        let mut least_cost = self.compute_cost() - MIN_COST_DECREASE;
        for is_downward in [true, false] {
            let (mut order, mut block) = (initial.clone(), block.clone());
            while order.compute_cost() < least_cost + MAX_COST_INCREASE && Instant::now() < deadline
            {
                if is_downward && block.end < field_count {
                    (block.clone().rev()).for_each(|position| order.exchange_fields(position));
                    block = block.start + 1..block.end + 1;
                } else if !is_downward && block.start > 0 {
                    block = block.start - 1..block.end - 1;
                    (block.clone()).for_each(|position| order.exchange_fields(position));
                } else {
                    break;
                }
                if order.compute_cost() < least_cost {
                    least_cost = order.compute_cost();
                    self.clone_from(&order);
                }
            }
        }
    }
}

/// Moves random blocks until `deadline`. `costs` are the static costs of all fields of the model.
pub fn sift_fields(
    diagram: Diagram,
    costs: &Matrix,
    random: &mut fastrand::Rng,
    deadline: Instant,
) -> Diagram {
    let select_row = |&upper: &u32| {
        let row = &costs[upper as usize];
        Vec::from_iter(diagram.fields.iter().map(|&lower| row[lower as usize]))
    };
    let costs = Vec::from_iter(diagram.fields.iter().map(select_row));
    let mut order = Order {
        arrangement: Arrangement::new(&costs, (0..costs.len()).collect()),
        diagram,
        size: 0.0,
        node_discount: NODE_DISCOUNTS[random.usize(..NODE_DISCOUNTS.len())],
        static_cost_weight: STATIC_COST_WEIGHTS[random.usize(..STATIC_COST_WEIGHTS.len())],
    };
    order.size = order.measure_levels(0..costs.len());
    while Instant::now() < deadline {
        order.sift_block(
            draw_block(costs.len(), MAX_BLOCK_LENGTH_BITS, random),
            deadline,
        );
    }
    order.diagram
}

/// Returns the layers for which the nodes and edges of `diagram` cost least.
pub fn cut_layers(diagram: &Diagram, model: &SymbolicModel) -> Vec<Vec<u32>> {
    let (fields, levels) = (&diagram.fields, &diagram.levels);
    let list_costs = |end: usize| {
        let mut counts = vec![1.0; levels.get(end).map_or(1, |level| level.count_nodes())];
        (0..end).rev().map(move |start| {
            counts = levels[start].count_paths(&counts);
            counts.iter().sum::<f32>() + NODE_COST * counts.len() as f32
        })
    };
    partition_fields(model, fields, list_costs)
}
