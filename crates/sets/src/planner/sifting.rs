//! Improves an order by moving blocks of fields, and of whole layers, through a diagram of states of the model.

use std::ops::Range;
use std::time::Instant;

use fleetcheck_model::CancellationToken;

use super::arrangement::Arrangement;
use super::candidates::{Generator, partition_fields};
use super::diagram::Diagram;

/// A block stops moving once the logarithm of the cost exceeds the least by this.
const MAX_COST_INCREASE: f32 = 0.05;
/// Smaller gains are rounding errors.
const MIN_COST_DECREASE: f32 = 1e-4;
const MAX_BLOCK_LENGTH: usize = 3;
/// The size of a field's level is its edges, less this multiple of its nodes: a field that the ones above it
/// determine costs little in their layer.
const NODE_DISCOUNT: f32 = 0.8;
/// The weight of the static cost, which speaks for the direction of rules and for constant fields.
const STATIC_COST_WEIGHT: f32 = 0.6;
/// The work for a node of a layer, relative to that for an edge.
const NODE_COST: f32 = 2.0;

#[derive(Clone)]
struct Order<'a> {
    diagram: Diagram,
    arrangement: Arrangement<'a>,
    size: f32,
    node_cost: f32,
    deadline: Instant,
    stop: &'a CancellationToken,
}

impl Order<'_> {
    fn measure_levels(&self, positions: Range<usize>) -> f32 {
        let sizes = (self.diagram.levels[positions].iter())
            .map(|level| level.count_edges() as f32 + self.node_cost * level.count_nodes() as f32);
        sizes.sum()
    }

    fn has_time(&self) -> bool {
        Instant::now() < self.deadline && !self.stop.is_cancelled()
    }

    fn compute_cost(&self) -> f32 {
        self.size.max(1.0).ln() + STATIC_COST_WEIGHT * self.arrangement.objective.max(1e-6).ln()
    }

    /// Returns false, and changes nothing, if more than `max_path_count` paths lead through the two levels.
    fn exchange_levels(&mut self, position: usize, max_path_count: usize) -> bool {
        let old_size = self.measure_levels(position..position + 2);
        let mut lengths = self.diagram.levels.iter().map(|level| level.fields.len());
        let start: usize = lengths.by_ref().take(position).sum();
        let [upper_length, lower_length] = [(); 2].map(|()| lengths.next().unwrap_or(0));
        if !self.diagram.exchange_levels(position, max_path_count) {
            return false;
        }
        self.size += self.measure_levels(position..position + 2) - old_size;
        for upper in (start..start + upper_length).rev() {
            (upper..upper + lower_length).for_each(|it| self.arrangement.swap_fields(it));
        }
        true
    }

    /// Moves `block` by one position within `range`, and returns its new positions. After `None`, the order is arbitrary.
    fn move_block(
        &mut self,
        block: Range<usize>,
        range: &Range<usize>,
        is_downward: bool,
        max_path_count: usize,
    ) -> Option<Range<usize>> {
        let exchange_levels = |position| self.exchange_levels(position, max_path_count);
        if is_downward {
            let is_moved = block.end < range.end && block.clone().rev().all(exchange_levels);
            return is_moved.then(|| block.start + 1..block.end + 1);
        }
        let moved = (block.start > range.start).then(|| block.start - 1..block.end - 1)?;
        moved.clone().all(exchange_levels).then_some(moved)
    }

    /// Moves `block` to the best position within `range` that it reaches in time.
    fn sift_block(&mut self, block: Range<usize>, range: &Range<usize>) {
        let (initial, max_path_count) = (self.clone(), 2 * self.diagram.count_edges());
        let mut least_cost = self.compute_cost() - MIN_COST_DECREASE;
        for is_downward in [true, false] {
            let (mut order, mut block) = (initial.clone(), block.clone());
            let mut least_own_cost = order.compute_cost();
            while order.compute_cost() < least_own_cost + MAX_COST_INCREASE
                && self.has_time()
                && let Some(moved) = order.move_block(block, range, is_downward, max_path_count)
            {
                block = moved;
                least_own_cost = least_own_cost.min(order.compute_cost());
                if order.compute_cost() < least_cost {
                    least_cost = order.compute_cost();
                    self.clone_from(&order);
                }
            }
        }
    }

    /// Sifts one block of at most `max_length` levels for each level from `first_position` on, in a random order.
    /// The states say nothing about a constant level, which keeps its position.
    fn sift_levels(
        &mut self,
        first_position: usize,
        max_length: usize,
        random: &mut fastrand::Rng,
    ) {
        let range = first_position..self.diagram.levels.len();
        self.size = self.measure_levels(0..range.end);
        let levels = self.diagram.levels[range.clone()].iter();
        let mut fields = Vec::from_iter(
            levels
                .filter(|it| it.count_nodes() > 0)
                .map(|it| it.fields[0]),
        );
        random.shuffle(&mut fields);
        while self.has_time()
            && let Some(field) = fields.pop()
        {
            let position = self
                .diagram
                .levels
                .iter()
                .position(|it| it.fields[0] == field);
            let start = position.expect("a move keeps the levels");
            self.sift_block(
                start..range.end.min(start + random.usize(1..=max_length)),
                &range,
            );
        }
    }
}

/// Returns the cost of a diagram whose levels are layers.
pub fn measure_diagram(diagram: &Diagram) -> f32 {
    let node_count: usize = diagram.levels.iter().map(|level| level.count_nodes()).sum();
    (diagram.count_edges() as f32 + NODE_COST * node_count as f32).max(1.0)
}

/// Reorders all but the first `fixed_count` levels of `diagram` until `deadline`, and cuts them into new layers.
pub fn sift_diagram(
    diagram: &Diagram,
    fixed_count: usize,
    generator: &mut Generator,
    (deadline, stop): (Instant, &CancellationToken),
) -> Diagram {
    let (model, layers) = (generator.model, diagram.list_layers());
    let costs = generator.affinities.draw_costs(&mut generator.random);
    let fixed_layers = &layers[..fixed_count];
    let mut order = Order {
        arrangement: Arrangement::new(
            &costs,
            layers.iter().flatten().map(|&it| it as usize).collect(),
        ),
        diagram: diagram.clone(),
        size: 0.0,
        node_cost: 0.0,
        deadline,
        stop,
    };
    for max_length in (1..=MAX_BLOCK_LENGTH).cycle() {
        (order.diagram, order.node_cost) = (order.diagram.split_levels(model), -NODE_DISCOUNT);
        order.sift_levels(
            fixed_layers.concat().len(),
            max_length,
            &mut generator.random,
        );
        let layers = cut_layers(&order.diagram, fixed_layers, generator);
        (order.diagram, order.node_cost) = (order.diagram.merge_levels(model, &layers), NODE_COST);
        if !order.has_time() {
            break;
        }
        order.sift_levels(fixed_count, MAX_BLOCK_LENGTH, &mut generator.random);
    }
    order.diagram
}

/// Returns `fixed_layers`, and then the layers for which the other levels of `diagram`, which have one field each, cost least.
fn cut_layers(
    diagram: &Diagram,
    fixed_layers: &[Vec<u32>],
    generator: &Generator,
) -> Vec<Vec<u32>> {
    let levels = &diagram.levels[fixed_layers.concat().len()..];
    let list_costs = |end: usize| {
        let mut node_counts = levels[end..].iter().map(|level| level.count_nodes());
        let mut counts = vec![1.0; node_counts.find(|&count| count > 0).unwrap_or(1)];
        (0..end).rev().map(move |start| {
            counts = levels[start].count_paths(std::mem::take(&mut counts));
            counts.iter().sum::<f32>() + NODE_COST * counts.len() as f32
        })
    };
    let fields = Vec::from_iter(levels.iter().map(|level| level.fields[0]));
    let layers = generator
        .fit_layers(&partition_fields(generator.model, &fields, list_costs))
        .layers;
    [fixed_layers, &layers].concat()
}
