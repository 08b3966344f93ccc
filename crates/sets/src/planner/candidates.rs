//! Plans that are worth a trial: new ones, and variations of a good one.

use super::affinity::{Affinities, Weights};
use super::arrangement::{Arrangement, Permutable, draw_block, sift_block, try_reversal};
use super::diagram::Diagram;
use crate::term::MAX_LAYER_WIDTH;
use crate::{Plan, SymbolicModel};

pub fn knob(name: &str, default: f32) -> f32 { std::env::var(name).map_or(default, |v| v.parse().unwrap()) }

pub struct Generator<'a> {
    pub model: &'a SymbolicModel,
    pub affinities: &'a Affinities,
    pub random: fastrand::Rng,
}

/// A diagram whose size is weighed with the static costs, which know the fields that have not varied yet.
struct GuidedDiagram<'a> {
    diagram: Diagram,
    arrangement: Arrangement<'a>,
    exponent: f32,
}

impl Permutable for GuidedDiagram<'_> {
    fn swap_positions(&mut self, position: usize) {
        self.diagram.swap_positions(position);
        self.arrangement.swap_positions(position);
    }

    fn get_objective(&self) -> f32 {
        self.diagram.get_objective() * self.arrangement.get_objective().max(1e-9).powf(self.exponent)
    }
}

fn list_order(plan: &Plan) -> Vec<usize> {
    plan.layers.iter().flatten().map(|&field| field as usize).collect()
}

impl Generator<'_> {
    fn draw_value(&mut self, values: &[f32]) -> f32 {
        values[self.random.usize(..values.len())]
    }

    pub fn draw_weights(&mut self) -> Weights {
        Weights {
            information: self.draw_value(&[0.0, 0.5, 1.5]),
            neighbor_count: self.draw_value(&[3.0, 6.0]) as usize,
            footprint: self.draw_value(&[0.05, 0.5]),
            guard: self.draw_value(&[0.5, 1.0, 2.0]),
            source: self.draw_value(&[0.3, 1.0]),
            guard_direction: self.draw_value(&[0.5, 0.9]),
            source_direction: self.draw_value(&[0.5, 0.9]),
            kinship: self.draw_value(&[0.0]),
            normalization: self.draw_value(&[1.0]),
            power: self.draw_value(&[1.0]) as i32,
            effort: self.draw_value(&[6.0]) as usize,
            layer_bits: self.draw_value(&[0.0, 1.0, 3.0]),
        }
    }

    /// Returns a plan from the static costs alone.
    pub fn create_plan(&mut self) -> Plan {
        let weights = self.draw_weights();
        let costs = self.affinities.combine_costs(&weights);
        let field_count = self.model.fields.len();
        let mut arrangement = Arrangement::new(&costs, (0..field_count).collect(), weights.power);
        self.improve_order(&mut arrangement, weights.effort * field_count);
        let mut reversed = Arrangement::new(&costs, arrangement.order.iter().rev().copied().collect(), weights.power);
        self.improve_order(&mut arrangement, field_count);
        self.improve_order(&mut reversed, field_count);
        if reversed.get_objective() < arrangement.get_objective() {
            arrangement = reversed;
        }
        self.cut_by_entropy(&arrangement, weights.layer_bits)
    }

    fn improve_order(&mut self, arrangement: &mut Arrangement, move_count: usize) {
        let length = arrangement.order.len();
        for _ in 0..move_count {
            sift_block(arrangement, length, draw_block(length, 4, &mut self.random), 2.0);
            if self.random.u8(..4) == 0 {
                try_reversal(arrangement, draw_block(length, 6, &mut self.random));
            }
        }
    }

    /// Cuts an order into layers of a few bits of entropy, where the load is low.
    fn cut_by_entropy(&mut self, arrangement: &Arrangement, layer_bits: f32) -> Plan {
        let (order, information) = (&arrangement.order, &self.affinities.information);
        let mean_load = (arrangement.loads.iter().sum::<f32>() / order.len() as f32).max(f32::MIN_POSITIVE);
        self.cut_order(order, |start| {
            let node_cost = (arrangement.loads[start] / mean_load).powi(2) + 0.1;
            (start..order.len()).scan(0.0, move |entropy, end| {
                let row = &information[order[end]];
                *entropy += row[order[end]] - order[start..end].iter().map(|&other| row[other]).fold(0.0, f32::max);
                Some(node_cost + 0.3 * ((*entropy - layer_bits) * 0.7).exp2())
            })
        })
    }

    /// Cuts `order` into the layers of least total cost. `list_costs` gives the costs of the layers
    /// that begin at a position, from the shortest.
    fn cut_order<I: Iterator<Item = f32>>(&self, order: &[usize], list_costs: impl Fn(usize) -> I) -> Plan {
        // Entry `end` has the least cost of the first `end` positions, and the start of their last layer.
        let mut best = vec![(f32::INFINITY, 0); order.len() + 1];
        best[0].0 = 0.0;
        for start in 0..order.len() {
            let mut width = 0;
            let ends = (start + 1..=order.len()).take_while(|end| {
                width += self.model.fields[order[end - 1]].width;
                width <= MAX_LAYER_WIDTH
            });
            for (end, cost) in ends.zip(list_costs(start)) {
                if end == start + 1 && best[end].0.is_infinite() || best[start].0 + cost < best[end].0 {
                    best[end] = (best[start].0 + cost, start);
                }
            }
        }
        let (mut layers, mut end) = (Vec::new(), order.len());
        while end > 0 {
            layers.push(order[best[end].1..end].iter().map(|&field| field as u32).collect());
            end = best[end].1;
        }
        layers.reverse();
        Plan {
            layers,
            core_layer_count: 0,
        }
    }

    /// Reorders `diagram`, which follows `plan`, with about `work_limit` of its own work.
    pub fn sift_plan(&mut self, plan: &Plan, diagram: Diagram, work_limit: u64) -> Plan {
        let weights = self.draw_weights();
        let costs = self.affinities.combine_costs(&weights);
        let mut guided = GuidedDiagram {
            diagram,
            arrangement: Arrangement::new(&costs, list_order(plan), weights.power),
            exponent: knob("EXPO", 0.5),
        };
        let length = self.model.fields.len();
        let (bits, growth) = (knob("BITS", 2.0) as u32, knob("GROWTH", 1.2));
        for _ in 0..knob("MOVES", 4.0) as usize * length {
            if guided.diagram.work > work_limit { break; }
            sift_block(&mut guided, length, draw_block(length, bits, &mut self.random), growth);
        }
        let node_cost = knob("NODE", 3.0);
        self.cut_order(&guided.arrangement.order, |start| {
            let (node_count, edge_counts) = guided.diagram.measure_layers(start);
            edge_counts.map(move |edge_count| edge_count + node_cost * node_count)
        })
    }

    /// Returns a random neighbor of `plan`.
    pub fn mutate_plan(&mut self, plan: &Plan, kind: usize) -> Plan {
        let mut layers = plan.layers.clone();
        let random = &mut self.random;
        match kind {
            0 => {
                let moved = Vec::from_iter(layers.drain(draw_block(layers.len(), 2, random)));
                let target = random.usize(..=layers.len());
                layers.splice(target..target, moved);
            }
            1 => {
                let [start, end] = [0; 2].map(|_| random.usize(..layers.len()));
                let block = &mut layers[start.min(end)..=start.max(end)];
                block.reverse();
                block.iter_mut().for_each(|layer| layer.reverse());
            }
            2 => {
                let source = random.usize(..layers.len());
                let block = draw_block(layers[source].len(), 2, random);
                let moved = Vec::from_iter(layers[source].drain(block));
                let target = random.usize(..layers.len());
                layers[target].extend(moved);
            }
            3 => {
                let weights = self.draw_weights();
                let costs = self.affinities.combine_costs(&weights);
                let mut arrangement = Arrangement::new(&costs, list_order(plan), weights.power);
                let move_count = self.model.fields.len() >> self.random.u32(..4);
                self.improve_order(&mut arrangement, move_count);
                return self.cut_by_entropy(&arrangement, weights.layer_bits);
            }
            _ => {
                let index = random.usize(..layers.len());
                let next = (index + 1 < layers.len()).then(|| layers.remove(index + 1));
                layers[index].extend(next.into_iter().flatten());
                let cut = random.usize(..=layers[index].len());
                let lower = layers[index].split_off(cut);
                layers.insert(index + 1, lower);
            }
        }
        let layers = layers.iter().flat_map(|layer| Plan::group_fields(self.model, layer, MAX_LAYER_WIDTH));
        Plan {
            layers: layers.collect(),
            core_layer_count: 0,
        }
    }
}
