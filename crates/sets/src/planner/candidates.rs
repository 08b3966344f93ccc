//! Plans that are worth a trial: new ones, and variations of a good one.

use super::affinity::Affinities;
use super::arrangement::{Arrangement, draw_block};
use crate::term::MAX_LAYER_WIDTH;
use crate::{Plan, SymbolicModel};

const WIDE_FIELD_BITS: u32 = 7;

/// More fields than this get no more moves in the search for an order.
const MAX_EFFORT_FIELD_COUNT: usize = 256;

pub struct Generator<'a> {
    pub model: &'a SymbolicModel,
    pub affinities: &'a Affinities,
    pub random: fastrand::Rng,
}

impl Generator<'_> {
    /// Returns a generator whose random sequence depends on this one's and on `index`.
    pub fn fork_generator(&self, index: u64) -> Self {
        Self {
            random: fastrand::Rng::with_seed(self.random.clone().u64(..) ^ index),
            ..*self
        }
    }

    /// Returns a plan from the static costs alone. It has no parts.
    pub fn create_plan(&mut self) -> Plan {
        let (costs, count) = (
            self.affinities.draw_costs(&mut self.random),
            self.model.fields.len(),
        );
        let effort = count.min(MAX_EFFORT_FIELD_COUNT);
        let mut forward = Arrangement::new(&costs, (0..count).collect());
        forward.improve_order(6 * effort, &mut self.random);
        let mut reversed = Arrangement::new(&costs, forward.order.iter().rev().copied().collect());
        forward.improve_order(effort, &mut self.random);
        reversed.improve_order(effort, &mut self.random);
        self.cut_layers(if reversed.objective < forward.objective {
            &reversed
        } else {
            &forward
        })
    }

    /// Returns `layers`, with each field that they lack at its best position.
    pub fn complete_plan(&mut self, mut layers: Vec<Vec<u32>>) -> Plan {
        let costs = self.affinities.draw_costs(&mut self.random);
        let required = self.model.list_required_fields(&layers.concat());
        (layers.iter_mut()).for_each(|layer| layer.retain(|field| required.contains(field)));
        let mut order = Vec::from_iter(layers.iter().flatten().map(|&field| field as usize));
        let required = required.into_iter().map(|field| field as usize);
        let missing = Vec::from_iter(required.filter(|field| !order.contains(field)));
        order.extend(&missing);
        let mut arrangement = Arrangement::new(&costs, order);
        for field in missing.iter().chain(&missing) {
            let position = arrangement.order.iter().position(|other| other == field);
            position
                .into_iter()
                .for_each(|position| arrangement.sift_block(position..position + 1));
        }
        // A new field joins the layer of the field above it.
        let mut index = 0;
        for &field in &arrangement.order {
            match layers
                .iter()
                .position(|layer| layer.contains(&(field as u32)))
            {
                Some(found) => index = found,
                None => layers[index].push(field as u32),
            }
        }
        self.fit_layers(&layers)
    }

    /// Returns a random neighbor of `plan`.
    pub fn mutate_plan(&mut self, plan: &Plan) -> Plan {
        let mut layers = plan.layers.clone();
        let random = &mut self.random;
        match random.u8(..7) {
            0 | 1 => {
                let moved = Vec::from_iter(layers.drain(draw_block(layers.len(), 2, random)));
                let target = random.usize(..=layers.len());
                layers.splice(target..target, moved);
            }
            2 => {
                let count = random.usize(..layers.len());
                layers.rotate_left(count);
            }
            3 => {
                // Fields join a layer of a field that they are related to.
                let source = random.usize(..layers.len());
                let block = draw_block(layers[source].len(), 2, random);
                let moved = Vec::from_iter(layers[source].drain(block));
                let related = self
                    .affinities
                    .draw_related_field(self.model.get_origin(moved[0]) as usize, random)
                    as u32;
                let target = layers.iter().position(|layer| layer.contains(&related));
                let target = target.filter(|&target| target != source);
                let target = target.unwrap_or_else(|| random.usize(..layers.len()));
                layers[target].extend(moved);
            }
            4 => {
                let [start, end] = [0; 2].map(|_| random.usize(..layers.len()));
                let block = &mut layers[start.min(end)..=start.max(end)];
                block.reverse();
                block.iter_mut().for_each(|layer| layer.reverse());
            }
            _ => {
                let costs = self.affinities.draw_costs(random);
                let order = layers.iter().flatten().map(|&field| field as usize);
                let mut arrangement = Arrangement::new(&costs, order.collect());
                arrangement.improve_order(
                    costs.len().min(MAX_EFFORT_FIELD_COUNT) >> random.u32(..4),
                    random,
                );
                return self.cut_layers(&arrangement);
            }
        }
        self.fit_layers(&layers)
    }

    /// Trials of a learned model meet few of the codes of a wide field, so they miss that the labels
    /// of two such fields multiply.
    fn separate_wide_fields<'b>(&self, layer: &'b [u32]) -> Vec<&'b [u32]> {
        let is_wide = |&field: &u32| {
            self.model.version.is_some() && self.model.get_width(field) >= WIDE_FIELD_BITS
        };
        let mut has_wide_field = layer.first().is_some_and(is_wide);
        let parts = layer
            .chunk_by(|_, next| !(is_wide(next) && std::mem::replace(&mut has_wide_field, true)));
        parts.collect()
    }

    /// Drops the empty layers, and splits those that are too wide.
    pub fn fit_layers(&self, layers: &[Vec<u32>]) -> Plan {
        let layers = layers
            .iter()
            .flat_map(|layer| self.separate_wide_fields(layer))
            .flat_map(|layer| Plan::group_fields(self.model, layer, MAX_LAYER_WIDTH));
        Plan {
            layers: layers.collect(),
            core_layer_count: 0,
            has_key: false,
        }
    }

    /// Cuts an order where the load is low, into layers of a few bits of entropy.
    pub(super) fn cut_layers(&mut self, arrangement: &Arrangement) -> Plan {
        let layer_bits = [-1.0, 0.0, 2.0][self.random.usize(..3)];
        let fields = Vec::from_iter(arrangement.order.iter().map(|&field| field as u32));
        let order = &Vec::from_iter(fields.iter().map(|&it| self.model.get_origin(it) as usize));
        let information = &self.affinities.information;
        let mean_load = (arrangement.objective / order.len() as f32).max(1e-6);
        let list_costs = |end: usize| {
            let mut entropy = 0.0;
            (0..end).rev().map(move |start| {
                let row = &information[order[start]];
                let known = order[start + 1..end].iter().map(|&other| row[other]);
                entropy += row[order[start]] - known.fold(0.0, f32::max);
                let node_cost = (arrangement.loads[start] / mean_load).powi(2) + 0.1;
                node_cost + 0.3 * ((entropy - layer_bits) * 0.7_f32).exp2()
            })
        };
        self.fit_layers(&partition_fields(self.model, &fields, list_costs))
    }
}

/// Cuts `fields` into the layers with the least total cost. `list_costs` gives the costs of the layers
/// that end before a position, the shortest first.
pub fn partition_fields<I: Iterator<Item = f32>>(
    model: &SymbolicModel,
    fields: &[u32],
    list_costs: impl Fn(usize) -> I,
) -> Vec<Vec<u32>> {
    // Entry `end` has the least cost of the first `end` fields, and the start of their last layer.
    let mut best = vec![(0.0, 0)];
    for end in 1..=fields.len() {
        let mut width = 0;
        let starts = (0..end).rev().take_while(|&start| {
            width += model.get_width(fields[start]);
            width <= MAX_LAYER_WIDTH
        });
        let costs =
            (starts.zip(list_costs(end))).map(|(start, cost)| (best[start].0 + cost, start));
        let least = costs.min_by(|left: &(f32, usize), right| left.0.total_cmp(&right.0));
        best.push(least.expect("every field fits in a layer"));
    }
    let (mut layers, mut end) = (Vec::new(), fields.len());
    while end > 0 {
        layers.push(fields[best[end].1..end].to_vec());
        end = best[end].1;
    }
    layers.reverse();
    layers
}
